//! The audit trail.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use epochwall_harness::cluster::{ClusterConfig, RestartDisk};
use serde_json::{Value, json};

use super::fixture::{BINARY, SHARED, TestCluster, User, assert_contains, create_rule, wait_until};

/// Returns the author, method and resources of each record.
fn list_records(user: &User, query: &str) -> Vec<String> {
    let format_record = |record: &Value| {
        let resources: Vec<_> = record["resources"].as_array().unwrap().iter().flat_map(Value::as_str).collect();
        format!("{} {} {}", record["author"], record["method"], resources.join(",")).replace('"', "")
    };
    user.get(&format!("/v1/audit?{query}"))["items"].as_array().unwrap().iter().map(format_record).collect()
}

#[test]
fn deleted_policy_leaves_a_trace_that_only_its_tenant_and_operators_see() {
    let (operator, tenant, other) = (SHARED.get_operator(), SHARED.create_tenant("au1"), SHARED.create_tenant("au2"));
    let name = operator.get("/v1/identity")["id"].as_str().unwrap().to_owned();
    let vms = json!([{"id": "au1-vm", "tenant": "au1", "policies": [], "host": "host-0"},
        {"id": "au2-vm", "tenant": "au2", "policies": []}]);
    operator.send("POST /v1/bulk", json!({"vms": vms, "policies": [{"id": "au2.web", "rules": []}]})).expect(200);
    let keyed_tenant = tenant.with_header("idempotency-key", "once");
    let rules = json!({"rules": [create_rule(22)]});
    let created = keyed_tenant.send("PUT /v1/policies/au1%2Edoor", rules.clone()).expect(200);
    // A repeat, a write that changes nothing and a refusal are not recorded.
    keyed_tenant.send("PUT /v1/policies/au1%2Edoor", rules.clone()).expect(200);
    tenant.send("PUT /v1/policies/au1.door", rules.clone()).expect(200);
    tenant.send("PATCH /v1/vms/au1-vm", json!({"policies": ["au1.missing"]})).expect(422);
    // An upload takes several log entries.
    tenant.send("PUT /v1/policies/au1.door", json!({"rules": Vec::from_iter((1..2000).map(create_rule))})).expect(200);
    tenant.send("PATCH /v1/vms/au1-vm", json!({"policies": ["au1.door"]})).expect(200);
    operator.send("DELETE /v1/vms/au1-vm", Value::Null).expect(200);
    tenant.send("DELETE /v1/policies/au1.door", Value::Null).expect(200);

    let expected = [
        &format!("{name} POST vms/au1-vm"),
        "au1 PUT policies/au1.door",
        "au1 PUT policies/au1.door",
        "au1 PATCH vms/au1-vm",
        &format!("{name} DELETE vms/au1-vm"),
        "au1 DELETE policies/au1.door",
    ];
    assert_eq!(list_records(&tenant, ""), expected);
    assert_eq!(list_records(&operator, "tenant=au1"), expected);
    assert_eq!(list_records(&operator, "resource=policies/au1.door"), [expected[1], expected[2], expected[5]]);
    assert_eq!(list_records(&tenant, "resource=vms&author=au1"), [expected[3]]);
    assert_eq!(list_records(&other, ""), [format!("{name} POST policies/au2.web,vms/au2-vm")]);
    other.send("GET /v1/audit?tenant=au1", Value::Null).expect(403);
    tenant.send("GET /v1/audit?after=x", Value::Null).expect_problem(400, "after");

    let first = tenant.get("/v1/audit?limit=2");
    assert_eq!((&first["has_more"], &first["dropped_through"]), (&json!(true), &Value::Null));
    assert_eq!(first["items"][0]["body"], "", "the bulk load's body names another tenant's VM");
    let record = &first["items"][1];
    assert_eq!((&record["revision"], &record["body"]), (&created["revision"], &json!(rules.to_string())));
    let rest = tenant.get(&format!("/v1/audit?after={}", first["next"]));
    assert_eq!((&rest["has_more"], &rest["items"][0]["is_body_truncated"]), (&json!(false), &json!(true)));
    assert_eq!(rest["items"].as_array().unwrap().len(), 4);

    let run = tenant.run("audit list --since 1h --resource vms/au1-vm");
    assert_eq!(run.expect(0, r#"au1  PATCH /v1/vms/au1-vm  {"policies":["au1.door"]}"#).stdout.lines().count(), 3);
    assert_eq!(tenant.run("audit list --limit 1 --json").expect_json(), first["items"][0]);
}

#[test]
fn each_documented_write_leaves_a_record() {
    let cluster = TestCluster::start(&ClusterConfig::new(3, 0, 3).with_lease_ms(1000));
    let operator = cluster.get_operator();
    let (leader, follower) = cluster.find_leader_and_follower();
    let name = operator.get("/v1/identity")["id"].as_str().unwrap().to_owned();
    let mut untested_operations = BTreeSet::new();
    for (path, item) in operator.get("/openapi.json")["paths"].as_object().unwrap() {
        let methods = item.as_object().unwrap().keys().filter(|method| *method != "get");
        untested_operations.extend(methods.map(|method| format!("{} {path}", method.to_uppercase())));
    }
    // It is a read.
    untested_operations.remove("POST /v1/policies/{id}/preview");
    // The last segment of `resources` replaces `{id}`. `filter` is a query that must select the record.
    let mut check_write = |operation: &str, resources: &str, filter: &str, body: Value| {
        untested_operations.remove(operation);
        let after = operator.get("/v1/audit")["next"].take();
        let reply = operator.send(&operation.replace("{id}", resources.rsplit('/').next().unwrap()), body);
        assert!((200..300).contains(&reply.status), "{operation}: {}", reply.expect(reply.status));
        let method = operation.split(' ').next().unwrap();
        let records = list_records(&operator, &format!("after={after}&{filter}"));
        assert_eq!(records, [format!("{name} {method} {resources}")], "{operation}");
        reply.expect(reply.status)
    };
    let tenant = "tenant=acme";
    for (collection, content, item) in [
        ("policies", json!({"rules": []}), create_rule(80)),
        ("address-sets", json!({"addresses": []}), json!("10.0.0.1")),
    ] {
        let (path, resource) = (format!("/v1/{collection}/{{id}}"), format!("{collection}/acme.web"));
        let created = check_write(&format!("PUT {path}"), &resource, tenant, content);
        check_write(&format!("PATCH {path}"), &resource, tenant, json!({"add": [item]}));
        check_write(&format!("POST {path}/rollback"), &resource, tenant, json!({"version": created["revision"]}));
        check_write(&format!("DELETE {path}"), &resource, tenant, Value::Null);
    }
    let bulk =
        json!({"address_sets": [{"id": "acme.office", "addresses": []}], "policies": [{"id": "guard", "rules": []}]});
    check_write("POST /v1/bulk", "address-sets/acme.office", tenant, bulk);
    check_write("PUT /v1/vms/{id}", "vms/web", tenant, json!({"tenant": "acme", "policies": []}));
    check_write("PATCH /v1/vms/{id}", "vms/web", tenant, json!({"source_check": false}));
    check_write("PATCH /v1/vms/{id}/nics", "vms/web", tenant, json!({"nic": "storage"}));
    check_write("POST /v1/vms/{id}/place", "vms/web", tenant, json!({"host": "host-0"}));
    let list = check_write(
        "PUT /v1/fleet-policies?revert_after_ms=3600000",
        "fleet-policies",
        "",
        json!({"policies": ["guard"]}),
    );
    check_write("POST /v1/fleet-policies/confirm", "fleet-policies/confirm", "", json!({"revision": list["revision"]}));
    check_write("PUT /v1/fleet-policies", "fleet-policies", "", json!({"policies": []}));
    let deletion = json!({"writes": [{"method": "DELETE", "path": "/v1/address-sets/acme.office"}]});
    check_write("POST /v1/transactions", "address-sets/acme.office", tenant, deletion);
    for decision in ["abort", "cutover"] {
        let staged = check_write("POST /v1/vms/{id}/migration", "vms/web", tenant, json!({"target": "host-1"}));
        let operation = format!("POST /v1/vms/{{id}}/migration/{decision}");
        check_write(&operation, "vms/web", tenant, json!({"epoch": staged["epoch"]}));
    }
    let unplacement = json!({"expected_epoch": operator.get("/v1/vms/web")["latest_epoch"]});
    check_write("POST /v1/vms/{id}/unplace", "vms/web", tenant, unplacement);
    check_write("DELETE /v1/vms/{id}", "vms/web", tenant, Value::Null);
    let quota = json!({"max_policies": 5, "max_rules": 5, "changes_per_second": 5});
    check_write("PUT /v1/quotas/{id}", "quotas/acme", tenant, quota);
    check_write("PATCH /v1/quotas/{id}", "quotas/acme", tenant, json!({"max_rules": 6}));
    check_write("DELETE /v1/quotas/{id}", "quotas/acme", tenant, Value::Null);

    let session = operator.get("/v1/hosts/host-2")["session"].take();
    cluster.kill_node("host-2").unwrap();
    wait_until("host-2 is silent", || operator.get("/v1/hosts/host-2")["state"] == "silent");
    let voter = format!("cluster/voters/{follower}");
    for (operation, resource, body) in [
        // The revocation below would end the session by itself, and leave the fence nothing to change.
        ("POST /v1/hosts/{id}/fence", "hosts/host-2", json!({"session": session})),
        ("POST /v1/tokens", "tokens", json!({"id": "scheduler", "role": "orchestrator"})),
        ("POST /v1/tokens/{id}/approve", "tokens/scheduler", Value::Null),
        ("POST /v1/suspended-tokens/approve", "suspended-tokens/approve", Value::Null),
        ("DELETE /v1/suspended-tokens", "suspended-tokens", Value::Null),
        ("POST /v1/cluster/release-sessions", "cluster/release-sessions", Value::Null),
        ("DELETE /v1/tokens/{id}", "tokens/scheduler", Value::Null),
        ("POST /v1/revoked-certificates", "revoked-certificates", json!({"serial": "0badcafe"})),
        ("PUT /v1/hosts/{id}/cordon", "hosts/host-2", Value::Null),
        ("DELETE /v1/hosts/{id}/cordon", "hosts/host-2", Value::Null),
        ("DELETE /v1/hosts/{id}", "hosts/host-2", Value::Null),
        ("PUT /v1/cluster/lease", "cluster/lease", json!({"duration_ms": 4000})),
        (
            "PUT /v1/cluster/witness-slots",
            "cluster/witness-slots",
            json!({"slots": [], "are_old_images_destroyed": true}),
        ),
        ("PUT /v1/cluster/leader", "cluster/leader", json!({"leader": leader})),
        ("DELETE /v1/cluster/voters/{id}", &voter, Value::Null),
        ("PUT /v1/cluster/voters/{id}", &voter, Value::Null),
    ] {
        check_write(operation, resource, "", body);
    }
    // It changes nothing.
    untested_operations.remove("POST /v1/fleet-policies/preview");
    // These need a restore or a stopped witness, so reconciliation.rs, released_data.rs, witness_slots.rs and zones.rs check their records.
    assert_eq!(
        Vec::from_iter(untested_operations),
        [
            "POST /v1/cluster/witness-sets/{id}/fence",
            "POST /v1/cluster/witness-slots/{id}/replace",
            "POST /v1/cluster/zones/{id}/fence",
            "POST /v1/reconciliation",
            "POST /v1/reconciliation/accept"
        ]
    );
}

#[test]
fn trail_survives_an_election_and_empty_disks_while_it_is_followed() {
    let cluster = TestCluster::start(&ClusterConfig::new(3, 0, 1));
    let operator = cluster.get_operator();
    let mut follow = Command::new(BINARY);
    follow.args(["audit", "follow", "--json", "--after", "0", "--fail-on-gap", "--dir"]).arg(cluster.get_directory());
    let mut follow = follow.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let mut lines = BufReader::new(follow.stdout.take().unwrap()).lines();

    operator.run("token create alice --tenant acme").expect(0, "ew_");
    assert_contains(&lines.next().unwrap().unwrap(), "alice");
    operator.run("quota set acme --max-rules 5").expect(0, "");
    operator.run("cluster set-lease 4000").expect(0, "");
    let (leader, follower) = cluster.find_leader_and_follower();
    cluster.kill_node(&follower).unwrap();
    cluster.restart_node(&follower, RestartDisk::Empty).unwrap();
    cluster.wait_until_ready().unwrap();
    wait_until("the emptied node leads", || {
        operator.send("PUT /v1/cluster/leader", json!({"leader": follower})).status == 200
    });
    cluster.kill_node(&leader).unwrap();
    operator.run("token revoke alice").expect(0, "");

    let mut paths = Vec::new();
    while paths.last() != Some(&json!("/v1/tokens/alice")) {
        paths.push(serde_json::from_str::<Value>(&lines.next().unwrap().unwrap()).unwrap()["path"].take());
    }
    follow.kill().and_then(|()| follow.wait()).unwrap();
    let page = operator.with_store(&follower).get("/v1/audit");
    let stored_paths: Vec<_> = page["items"].as_array().unwrap().iter().map(|item| item["path"].clone()).collect();
    assert_eq!(stored_paths[1..], paths);
    paths.dedup();
    assert_eq!(paths, ["/v1/quotas/acme", "/v1/cluster/lease", "/v1/cluster/leader", "/v1/tokens/alice"]);
    assert!(!page.to_string().contains("ew_"), "a token's secret is recorded");
}
