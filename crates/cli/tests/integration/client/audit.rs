//! The audit trail.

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
