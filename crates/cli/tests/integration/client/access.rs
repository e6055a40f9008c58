//! Roles, tenant isolation, quotas and rate limits.

use serde_json::Value::Null;
use serde_json::json;

use super::fixture::{SHARED, User, create_rule, list_fields};

/// Returns every documented operation that needs a token, on resources of the tenant `owner`.
pub fn list_requests(user: &User) -> Vec<String> {
    let document = user.get("/openapi.json");
    let paths = document["paths"].as_object().unwrap().iter().filter(|(path, _)| path.starts_with("/v1/"));
    let requests = paths.flat_map(|(path, item)| {
        let id = match path.split('/').nth(2).unwrap() {
            "policies" | "address-sets" => "owner.web",
            "vms" => "owner-vm",
            "hosts" if path.ends_with("/cordon") => "host-9",
            "hosts" => "host-0",
            _ => "owner",
        };
        let query = "/explain?direction=ingress&protocol=47&source=10.0.0.1&destination=10.0.0.2";
        let path = path.replace("{id}", id).replace("{revision}", "1").replace("/explain", query);
        let path = path.replace("/reach", "/reach?destination_vm=other&port=1");
        item.as_object().unwrap().keys().map(move |method| format!("{} {path}", method.to_uppercase()))
    });
    requests.collect()
}

#[test]
fn token_flags_override_the_token_variable() {
    let (operator, tenant) = (SHARED.get_operator(), SHARED.create_tenant("flag"));
    let token_file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&token_file, &tenant.token).unwrap();
    // `run` puts the operator's token in EPOCHWALL_TOKEN.
    operator.run("host list").expect(0, "host-0");
    operator.run(&format!("host list --token {}", tenant.token)).expect(5, "operator or orchestrator");
    operator.run(&format!("host list --token-file {}", token_file.path().display())).expect(5, "operator or");
}

#[test]
fn tenant_is_told_that_it_cannot_create_a_vm() {
    SHARED.create_tenant("maker").run("vm create maker-vm --tenant maker").expect(3, "only an operator token");
}

#[test]
fn each_operation_refuses_the_roles_that_it_is_not_for() {
    SHARED.create_vm("owner", "host-0");
    let (operator, owner, tenant) =
        (SHARED.get_operator(), SHARED.create_tenant("owner"), SHARED.create_tenant("owne"));
    let orchestrator = SHARED.create_user(json!({"id": "scheduler", "role": "orchestrator"}));
    let mut anonymous = operator.clone();
    anonymous.token = "ew_0".into();
    let read_resources =
        || [owner.get("/v1/policies/owner.web"), owner.get("/v1/vms/owner-vm"), owner.get("/v1/quotas/owner")];
    let before = read_resources();
    // Only the requests that pass the role check parse this body.
    let body = json!({"tenant": "owne", "policies": []});
    let list_permitted = |user: &User| -> Vec<_> {
        // The orchestrator may write VMs, so its writes name one that does not exist, with a body that is refused.
        let is_orchestrator = user.token == orchestrator.token;
        let send_request = |request: String| match is_orchestrator && !request.starts_with("GET") {
            true => (user.send(&request.replace("owner-vm", "absent"), json!({"unknown": 0})).status, request),
            false => (user.send(&request, body.clone()).status, request),
        };
        let replies = list_requests(user).into_iter().map(send_request);
        let permitted = replies.filter(|(status, _)| ![401, 403].contains(status));
        permitted.map(|(status, request)| format!("{} {status}", request.split('?').next().unwrap())).collect()
    };
    assert_eq!(list_permitted(&anonymous), Vec::<String>::new());
    assert_eq!(
        list_permitted(&tenant),
        [
            "GET /v1/address-sets 200",
            "GET /v1/audit 200",
            "GET /v1/changes/1 200",
            "GET /v1/identity 200",
            "GET /v1/policies 200",
            "POST /v1/transactions 400",
            "GET /v1/vms 200",
            "GET /v1/vms/owner-vm 404",
            "PATCH /v1/vms/owner-vm 404",
            "PUT /v1/vms/owner-vm 404",
            "GET /v1/vms/owner-vm/connections 404",
            "GET /v1/vms/owner-vm/drops 404",
            "GET /v1/vms/owner-vm/explain 404",
            "PATCH /v1/vms/owner-vm/nics 400",
            "GET /v1/vms/owner-vm/ports 404",
            "GET /v1/vms/owner-vm/reach 404",
            "GET /v1/vms/owner-vm/rule-hits 404",
        ]
    );
    assert_eq!(
        list_permitted(&orchestrator),
        [
            "POST /v1/bulk 400",
            "GET /v1/changes 200",
            "GET /v1/changes/1 200",
            "GET /v1/cluster 200",
            "GET /v1/hosts 200",
            "GET /v1/hosts/host-0 200",
            "DELETE /v1/hosts/host-9/cordon 400",
            "PUT /v1/hosts/host-9/cordon 400",
            "GET /v1/identity 200",
            "GET /v1/vms 200",
            "DELETE /v1/vms/owner-vm 400",
            "GET /v1/vms/owner-vm 200",
            "PATCH /v1/vms/owner-vm 400",
            "PUT /v1/vms/owner-vm 400",
            "POST /v1/vms/owner-vm/migration 400",
            "POST /v1/vms/owner-vm/migration/abort 400",
            "POST /v1/vms/owner-vm/migration/cutover 400",
            "PATCH /v1/vms/owner-vm/nics 400",
            "POST /v1/vms/owner-vm/place 400",
            "GET /v1/vms/owner-vm/ports 200",
            "POST /v1/vms/owner-vm/unplace 400",
        ]
    );
    for path in ["/v1/policies", "/v1/vms", "/v1/vms?host=host-0", "/v1/vms?policy=owner.web"] {
        assert_eq!(tenant.get(path)["items"], json!([]), "{path}");
    }
    tenant.send("GET /v1/vms?tenant=owner", Null).expect(403);
    tenant.send("GET /v1/policies?tenant=owner", Null).expect(403);
    assert_eq!(list_fields(&owner.get("/v1/policies")["items"], "id"), ["owner.web"]);
    assert_eq!(read_resources(), before);
}

#[test]
fn tenant_changes_only_the_policy_list_of_its_vm() {
    SHARED.create_vm("editor", "host-2");
    let (operator, tenant) = (SHARED.get_operator(), SHARED.create_tenant("editor"));
    let mut rule = create_rule(25);
    rule["action"] = "deny".into();
    operator.send("PUT /v1/policies/no-mail", json!({"rules": [rule]})).expect(200);
    operator.run("vm update editor-vm --operator-policies no-mail").expect(0, "enforced");
    let put_vm = |field: &str, value| {
        let mut spec = json!({"tenant": "editor", "policies": []});
        spec[field] = value;
        tenant.send("PUT /v1/vms/editor-vm", spec)
    };
    put_vm("operator_policies", json!([])).expect_problem(403, "operator_policies");
    put_vm("source_check", json!(false)).expect_problem(403, "source_check");
    put_vm("addresses", json!(["0.0.0.0/0"])).expect_problem(403, "addresses");
    put_vm("mac", json!("52:54:00:00:00:01")).expect_problem(403, "mac");
    put_vm("additional_macs", json!(["52:54:00:00:00:02"])).expect_problem(403, "additional_macs");
    put_vm("dhcp_servers", json!(["10.0.0.1"])).expect_problem(403, "dhcp_servers");
    put_vm("serves_dhcp", json!(true)).expect_problem(403, "serves_dhcp");
    put_vm("advertises_routers", json!(true)).expect_problem(403, "advertises_routers");
    let flags = "--additional-macs 52:54:00:00:00:02 --dhcp-servers 10.0.0.1,2001:db8::1 --serves-dhcp true";
    operator.run(&format!("vm update editor-vm {flags}")).expect(0, "enforced");
    let vm = tenant.get("/v1/vms/editor-vm");
    assert_eq!(
        json!([vm["additional_macs"], vm["dhcp_servers"], vm["serves_dhcp"], vm["advertises_routers"]]),
        json!([["52:54:00:00:00:02"], ["10.0.0.1", "2001:db8::1"], true, false])
    );
    put_vm("tenant", json!("other")).expect(403);
    put_vm("policies", json!(["no-mail"])).expect_problem(403, "no-mail");
    tenant.send("PUT /v1/vms/editor-new", json!({"tenant": "editor", "policies": []})).expect(404);

    tenant.send("PUT /v1/policies/editor.mail", json!({"rules": [create_rule(25), create_rule(587)]})).expect(200);
    put_vm("policies", json!(["editor.mail"])).expect(200);
    assert_eq!([80, 25, 587].map(|port| SHARED.is_forwarded("host-2", "editor-vm", port)), [false, false, true]);
    let explain = "vm explain editor-vm --source 203.0.113.9 --destination 10.0.0.5 --destination-port 25 --json";
    let explanation = tenant.run(explain).expect_json();
    assert_eq!(
        [&explanation["verdict"], &explanation["policy"], &explanation["rule"]],
        [&json!("drop"), &json!("no-mail"), &Null]
    );
    assert_eq!(operator.run(explain).expect_json()["rule"]["id"], "port-25");
    let explain = "vm explain editor-vm --source 2001:db8::9 --destination 2001:db8::5 --protocol 51";
    operator.run(explain).expect(4, "IPv6 extension header");
    tenant.run("vm update editor-vm --policies editor.web").expect(0, "enforced");
    assert!(SHARED.is_forwarded("host-2", "editor-vm", 80));
}

#[test]
fn revoked_token_is_refused_by_every_store() {
    let operator = SHARED.get_operator();
    operator.run("token create dotted --tenant a.b").expect(4, "'.'");
    let mut tenant = operator.clone();
    tenant.token = operator.run("token create temporary --tenant revoked").expect(0, "ew_").stdout.trim().to_owned();
    tenant.run("token whoami").expect(0, "temporary");
    assert!(!operator.run("token list --json").expect(0, "temporary").stdout.contains(&tenant.token));
    let backup = operator.send("GET /v1/cluster/backup", Null).text;
    assert!(backup.contains("temporary") && !backup.contains(&tenant.token));
    operator.run("token revoke temporary").expect(0, "revoked");
    for store in ["store-0", "store-1", "store-2"] {
        tenant.with_store(store).send("PUT /v1/policies/revoked.web", json!({"rules": []})).expect(401);
        tenant.with_store(store).send("GET /v1/policies", Null).expect(401);
    }
    tenant.run("policy list").expect(5, "revoked");
    let own_id = operator.get("/v1/identity")["id"].as_str().unwrap().to_owned();
    operator.run(&format!("token revoke {own_id}")).expect(4, "last operator token");
}

#[test]
fn quotas_limit_size_and_rate_of_one_tenant() {
    let (operator, tenant, neighbor) =
        (SHARED.get_operator(), SHARED.create_tenant("small"), SHARED.create_tenant("large"));
    operator.run("quota set small --max-policies 1 --max-rules 2").expect(0, "0 of 2");
    let put_rules = |policy: &str, count| {
        tenant
            .send(&format!("PUT /v1/policies/{policy}"), json!({"rules": Vec::from_iter((1..=count).map(create_rule))}))
    };
    put_rules("small.a", 3).expect_problem(409, "3 rules");
    put_rules("small.a", 2).expect(200);
    put_rules("small.b", 0).expect_problem(409, "2 policies");
    tenant.run("quota get small").expect(0, "2 of 2");
    tenant.run("quota reset small").expect(5, "operator");

    operator.run("quota set small --changes-per-second 1").expect(0, "small");
    let refusal = (0..100).map(|_| put_rules("small.a", 1)).find(|reply| reply.status != 200).unwrap();
    refusal.expect_problem(429, "1 changes per second");
    assert!(refusal.headers["retry-after"].to_str().unwrap().parse::<u64>().unwrap() >= 1);
    neighbor.send("PUT /v1/policies/large.a", json!({"rules": []})).expect(200);
    operator.send("PUT /v1/policies/small.b", json!({"rules": []})).expect(200);
    // The command waits for the rate limit.
    tenant.run("policy delete small.b").expect(0, "deleted");
    operator.run("quota list").expect(0, "small");
    operator.run("quota reset small").expect(0, "1 of 10000");
}
