//! A VM's connections and rule hits, through the API and the CLI.

use epochwall_harness::cluster::ClusterConfig;
use serde_json::{Value, json};

use super::fixture::{SHARED, TestCluster, User, create_rule, wait_until};

/// Returns `fields` of each item, separated by spaces.
pub fn format_rows(items: &Value, fields: &[&str]) -> Vec<String> {
    let format_row = |item: &Value| Vec::from_iter(fields.iter().map(|&field| item[field].to_string())).join(" ");
    items.as_array().unwrap().iter().map(|item| format_row(item).replace('"', "")).collect()
}

fn list_connections(user: &User, vm: &str) -> Vec<String> {
    let page = user.run(&format!("vm connections {vm} --all --json")).expect_json();
    let mut rows = format_rows(&page["items"], &["destination_port", "verdict", "policy", "rule"]);
    rows.sort();
    rows
}

fn list_hits(user: &User, vm: &str) -> Vec<String> {
    let page = user.run(&format!("vm rule-hits {vm} --all --json")).expect_json();
    format_rows(&page["items"], &["policy", "rule", "hits"])
}

#[test]
fn tenant_sees_its_connections_and_hits_but_no_rule_of_the_operator() {
    SHARED.create_vm("ls1", "host-0");
    let (operator, tenant, other) = (SHARED.get_operator(), SHARED.create_tenant("ls1"), SHARED.create_tenant("ls2"));
    operator.send("PUT /v1/policies/ls1-guard", json!({"rules": [create_rule(25)]})).expect(200);
    operator.send("PATCH /v1/vms/ls1-vm", json!({"operator_policies": ["ls1-guard"]})).expect(200);
    tenant.send("PATCH /v1/policies/ls1.web", json!({"add": [create_rule(81)]})).expect(200);
    assert_eq!([25, 80, 81, 82].map(|port| SHARED.is_forwarded("host-0", "ls1-vm", port)), [true, true, true, false]);
    let hits = ["ls1-guard port-25 1", "ls1.web port-80 1", "ls1.web port-81 1"];
    assert_eq!(list_hits(&operator, "ls1-vm"), hits);
    assert_eq!(list_hits(&tenant, "ls1-vm"), hits[1..]);
    let page = operator.get("/v1/vms/ls1-vm/rule-hits?limit=1&after=ls1-guard/port-25");
    assert_eq!((&page["items"][0]["rule"], &page["next"]), (&json!("port-80"), &json!("ls1.web/port-80")));

    tenant.send("PATCH /v1/policies/ls1.web", json!({"remove": ["port-81"]})).expect(200);
    assert_eq!(list_connections(&operator, "ls1-vm")[0], "25 allow ls1-guard port-25");
    let expected = ["25 allow ls1-guard null", "80 allow ls1.web port-80", "81 drop null null"];
    assert_eq!(list_connections(&tenant.with_store("store-1"), "ls1-vm"), expected);
    tenant.run("vm connections ls1-vm").expect(0, "tcp 203.0.113.9:50000 > 10.0.0.5:80");
    other.run("vm connections ls1-vm").expect(3, "does not exist");
    other.run("vm rule-hits ls1-vm").expect(3, "does not exist");

    let page = tenant.get("/v1/vms/ls1-vm/connections?limit=2");
    let request = format!("GET /v1/vms/ls1-vm/connections?after={}", page["next"].as_str().unwrap());
    assert_eq!(format_rows(&tenant.send(&request, Value::Null).expect(200)["items"], &["destination_port"]), ["81"]);
    tenant.send("GET /v1/vms/ls1-vm/connections?after=x", Value::Null).expect_problem(400, "previous page");
    operator.run("vm migrate ls1-vm --to host-1").expect(0, "open on host-1");
    tenant.send(&request, Value::Null).expect_problem(409, "start again");
    wait_until("host-1 has the table", || operator.get("/v1/vms/ls1-vm/connections")["is_complete"] == true);
    assert_eq!(list_connections(&tenant, "ls1-vm"), expected);
}

#[test]
fn next_tenant_of_a_vm_sees_no_connection_or_hit_of_the_previous_one() {
    SHARED.create_vm("ls3", "host-0");
    let (operator, successor) = (SHARED.get_operator(), SHARED.create_tenant("ls4"));
    operator.send("PUT /v1/policies/ls3-guard", json!({"rules": [create_rule(25)]})).expect(200);
    operator.send("PATCH /v1/vms/ls3-vm", json!({"operator_policies": ["ls3-guard"]})).expect(200);
    assert!(SHARED.is_forwarded("host-0", "ls3-vm", 25));
    operator.send("PATCH /v1/vms/ls3-vm", json!({"tenant": "ls4", "policies": [], "source_check": false})).expect(200);
    assert!(list_connections(&successor, "ls3-vm").is_empty() && list_hits(&operator, "ls3-vm").is_empty());
    assert_eq!(list_connections(&operator, "ls3-vm").len(), 1);
    let explain_reply = |user: &User, remote_port: u16| {
        let packet = "direction=egress&protocol=tcp&source=10.0.0.5&source_port=25&destination=203.0.113.9";
        user.get(&format!("/v1/vms/ls3-vm/explain?{packet}&destination_port={remote_port}"))
    };
    assert_ne!(explain_reply(&operator, 50000), explain_reply(&operator, 50001));
    assert_eq!(explain_reply(&successor, 50000), explain_reply(&successor, 50001));
}

#[test]
fn state_of_a_silent_host_is_unknown() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 1));
    cluster.create_vm("acme", "host-0");
    let tenant = cluster.create_tenant("acme");
    cluster.kill_node("host-0").unwrap();
    let problem = tenant.send("GET /v1/vms/acme-vm/rule-hits", Value::Null).expect_problem(502, "are unknown");
    assert!(!problem.to_string().contains("127."), "{problem}");
    tenant.run("vm connections acme-vm").expect(7, "the connections of VM acme-vm are unknown: host host-0");
}
