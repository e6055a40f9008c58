//! Transactions and shared address sets, through the API, the commands and the probe port.

use serde_json::{Value, json};

use super::fixture::{SHARED, create_rule, list_fields};

fn create_set_rule(port: u16, set: &str) -> Value {
    let mut rule = create_rule(port);
    rule["source_set"] = set.into();
    rule
}

fn create_write(request: &str, body: Value) -> Value {
    let (method, path) = request.split_once(' ').unwrap();
    json!({"method": method, "path": path, "body": body})
}

#[test]
fn transaction_takes_effect_at_one_revision_and_once() {
    SHARED.create_vm("atomic", "host-1");
    let tenant = SHARED.create_tenant("atomic");
    let version = tenant.get("/v1/policies/atomic.web")["version"].clone();
    // The rule precedes the set that it names.
    let transaction = json!({"writes": [
        {"method": "PATCH", "path": "/v1/policies/atomic.web", "if_match": version,
            "body": {"add": [create_set_rule(22, "atomic.office")], "remove": ["port-80"]}},
        create_write("PUT /v1/address-sets/atomic.office", json!({"addresses": ["192.0.2.1"]})),
    ]});
    let repeater = tenant.with_header("idempotency-key", "first");
    let change = repeater.send("POST /v1/transactions", transaction.clone()).expect(200);
    let probe = || [22, 80].map(|port| SHARED.is_forwarded_from("host-1", "atomic-vm", [192, 0, 2, 1], port));
    assert_eq!(probe(), [true, false]);
    for path in ["policies/atomic.web", "address-sets/atomic.office", "vms/atomic-vm"] {
        assert_eq!(tenant.get(&format!("/v1/{path}"))["version"], change["revision"]);
    }
    assert_eq!(repeater.send("POST /v1/transactions", transaction.clone()).expect(200), change);
    tenant.send("POST /v1/transactions", transaction).expect_problem(412, "policy atomic.web");

    let transaction = json!({"writes": [
        create_write("DELETE /v1/address-sets/atomic.office", Value::Null),
        create_write("PUT /v1/policies/atomic.web", json!({"rules": [create_rule(80)]})),
    ]});
    tenant.run_with_input("transaction apply -", &format!("\u{feff}{transaction}\r\n")).expect(0, "2 writes: revision");
    assert_eq!(probe(), [false, true]);
    let records = &tenant.get("/v1/audit?resource=address-sets/atomic.office")["items"];
    assert_eq!(list_fields(records, "path"), ["/v1/transactions"; 2]);
}

#[test]
fn refused_transaction_changes_nothing() {
    SHARED.create_vm("none", "host-0");
    let tenant = SHARED.create_tenant("none");
    let first = create_write("PATCH /v1/policies/none.web", json!({"add": [create_rule(22)]}));
    let before = tenant.get("/v1/policies");
    let many_rules = Vec::from_iter((1..=1024).map(create_rule));
    for (request, body, status, detail) in [
        ("PUT /v1/policies/other.web", json!({"rules": []}), 403, "named none.*"),
        ("PUT /v1/address-sets/blocked", json!({"addresses": []}), 403, "named none.*"),
        ("PUT /v1/policies/none.db", json!({"rules": [create_set_rule(1, "other.set")]}), 422, "other.set"),
        ("PUT /v1/policies/none.db", json!({"rules": [{"id": "x"}]}), 400, "writes[1]"),
        ("PUT /v1/policies/none.db", json!({"rules": many_rules}), 413, "1024 rules"),
        ("PUT /v1/policies/none.db", Value::Null, 400, "JSON object"),
        ("PATCH /v1/policies/none.db", json!({}), 404, "none.db"),
        ("PATCH /v1/policies/none.web", json!({}), 400, "earlier write"),
        ("DELETE /v1/policies/none.db", json!({"dry_run": true}), 400, "no body"),
        ("DELETE /v1/vms/none-vm", Value::Null, 400, "use /v1/policies/ID"),
        ("PUT /v1/policies/none.web/rollback", json!({}), 400, "use /v1/policies/ID"),
        ("POST /v1/policies/none.db", json!({}), 400, "PATCH"),
    ] {
        let transaction = json!({"writes": [first, create_write(request, body)]});
        tenant.send("POST /v1/transactions", transaction).expect_problem(status, detail);
    }
    tenant.send("POST /v1/transactions", json!({"writes": []})).expect_problem(400, "1 to 64");
    tenant.send("POST /v1/transactions", json!({"writes": vec![first; 65]})).expect_problem(400, "limit is 64");
    assert_eq!(tenant.get("/v1/policies"), before);
}

#[test]
fn tenant_reads_and_names_only_a_shared_set() {
    SHARED.create_vm("share", "host-2");
    SHARED.create_vm("share2", "host-0");
    let (tenant, operator, path) = (SHARED.create_tenant("share"), SHARED.get_operator(), "/v1/address-sets/checkers");
    let first =
        operator.send(&format!("PUT {path}"), json!({"addresses": ["192.0.2.9"]})).expect(200)["revision"].clone();
    let patch = json!({"add": [create_set_rule(22, "checkers")]});
    tenant.send("PATCH /v1/policies/share.web", patch.clone()).expect(422);
    tenant.send(&format!("GET {path}"), Value::Null).expect(403);

    // A set of this size is uploaded in chunks.
    let addresses = Vec::from_iter((0..20_000).map(|index| format!("10.1.{}.{}", index >> 8, index & 255)));
    operator.send(&format!("PUT {path}"), json!({"addresses": addresses, "is_shared": true})).expect(200);
    operator.send(&format!("PUT {path}"), json!({"addresses": ["192.0.2.1"]})).expect(200);
    tenant.send("PATCH /v1/policies/share.web", patch.clone()).expect(200);
    operator.send("PATCH /v1/policies/share2.web", patch).expect(200);
    assert!(SHARED.is_forwarded_from("host-2", "share-vm", [192, 0, 2, 1], 22));
    let list_counts = |set: Value| ["policy_count", "host_count"].map(|field| set[field].clone());
    assert_eq!([list_counts(tenant.get(path)), list_counts(operator.get(path))], [[1, 1], [2, 2]]);
    tenant.run("address-set list --shared").expect(0, "checkers");
    tenant.run("address-set get checkers").expect(0, "192.0.2.1/32");
    for request in [format!("GET {path}?version={first}"), format!("GET {path}/history"), format!("DELETE {path}")] {
        tenant.send(&request, Value::Null).expect(403);
    }
    tenant.send(&format!("PATCH {path}"), json!({"add": ["10.0.0.1"]})).expect(403);
    tenant
        .send("PUT /v1/address-sets/share.own", json!({"addresses": [], "is_shared": true}))
        .expect_problem(400, "dot");

    operator.run("address-set share checkers --off").expect(0, "not shared");
    tenant.send(&format!("GET {path}"), Value::Null).expect(403);
    tenant.send("PUT /v1/policies/share.db", json!({"rules": [create_set_rule(22, "checkers")]})).expect(422);
    operator.send(&format!("PATCH {path}"), json!({"remove": ["192.0.2.1"]})).expect(200);
    assert!(!SHARED.is_forwarded_from("host-2", "share-vm", [192, 0, 2, 1], 22));
}
