//! The connections that a change would cut, through the API and the CLI.

use epochwall_harness::cluster::ClusterConfig;
use serde_json::{Value, json};

use super::fixture::{SHARED, TestCluster, create_rule};
use super::live_state::format_rows;

fn create_deny_rule(field: &str, value: &str) -> Value {
    json!({"id": "block", "priority": 1, "direction": "ingress", "action": "deny", field: value})
}

#[test]
fn preview_names_the_connections_that_the_change_then_cuts_and_changes_nothing() {
    SHARED.create_vm("pv1", "host-0");
    let (operator, tenant) = (SHARED.get_operator(), SHARED.create_tenant("pv1"));
    let reader = SHARED.create_user(json!({"id": "pv1-reader", "role": "read_only", "tenant": "pv1"}));
    let specification =
        json!({"tenant": "pv1", "policies": ["pv1.web"], "addresses": ["203.0.113.9"], "source_check": false});
    operator.send("PUT /v1/vms/pv1-second", specification).expect(200);
    operator.send("POST /v1/vms/pv1-second/place", json!({"host": "host-1"})).expect(200);
    tenant.send("PUT /v1/address-sets/pv1.peers", json!({"addresses": ["203.0.113.0/24"]})).expect(200);
    let version =
        tenant.send("PATCH /v1/policies/pv1.web", json!({"add": [create_rule(81)]})).expect(200)["revision"].clone();
    let connections = [("host-0", "pv1-vm", 80), ("host-0", "pv1-vm", 81), ("host-1", "pv1-second", 81)];
    let list_verdicts = || connections.map(|(host, vm, port)| SHARED.is_forwarded(host, vm, port));
    assert_eq!(list_verdicts(), [true; 3]);

    let preview = reader
        .with_store("store-1")
        .send("POST /v1/policies/pv1.web/preview", json!({"remove": ["port-81"]}))
        .expect(200);
    assert_eq!(
        json!([preview["cut_connection_count"], preview["is_complete"], preview["policy_version"]]),
        json!([2, true, version])
    );
    let fields = ["vm", "host", "connection_count", "cut_connection_count"];
    assert_eq!(format_rows(&preview["vms"], &fields), ["pv1-second host-1 1 1", "pv1-vm host-0 2 1"]);
    assert_eq!(format_rows(&preview["vms"][1]["samples"], &["destination_port", "verdict"]), ["81 drop"]);
    // No host has this set or this group yet.
    for rule in [create_deny_rule("source_set", "pv1.peers"), create_deny_rule("source_group", "pv1.web")] {
        let preview = operator.send("POST /v1/policies/pv1.web/preview?vms=pv1-vm", json!({"add": [rule]})).expect(200);
        assert_eq!(format_rows(&preview["vms"][0]["samples"], &["destination_port", "rule"]), ["80 block", "81 block"]);
        assert_eq!(preview["is_complete"], false);
    }
    let rules = json!([create_rule(80)]).to_string();
    tenant
        .run_with_input("policy apply pv1.web - --dry-run --connections", &rules)
        .expect(0, "would cut 2 connections");
    assert_eq!((&tenant.get("/v1/policies/pv1.web")["version"], list_verdicts()), (&version, [true; 3]));
    tenant.run_with_input("policy apply pv1.web - --connections", &rules).expect(2, "--dry-run");
    tenant.run_with_input("policy apply pv1.web -", &rules).expect(0, "enforced");
    assert_eq!(list_verdicts(), [true, false, false]);
}

#[test]
fn preview_reveals_nothing_of_another_tenant() {
    ["pv2", "pv3"].into_iter().for_each(|tenant| SHARED.create_vm(tenant, "host-0"));
    let tenant = SHARED.create_tenant("pv2");
    SHARED.get_operator().send("PUT /v1/address-sets/pv3.peers", json!({"addresses": []})).expect(200);
    tenant.send("POST /v1/policies/pv3.web/preview", json!({})).expect(403);
    tenant.send("POST /v1/policies/pv2.web/preview?vms=pv3-vm", json!({})).expect_problem(404, "does not exist");
    let patch = json!({"add": [create_deny_rule("source_set", "pv3.peers")]});
    let refusals = ["POST /v1/policies/pv2.web/preview", "PATCH /v1/policies/pv2.web"]
        .map(|request| tenant.send(request, patch.clone()).status);
    assert!(refusals[0] == refusals[1] && refusals[0] >= 400, "{refusals:?}");
}

#[test]
fn silent_host_makes_a_preview_incomplete_and_delays_no_change() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 2).with_lease_ms(60_000));
    cluster.create_vm("acme", "host-0");
    cluster.create_vm("globex", "host-1");
    let operator = cluster.get_operator();
    cluster.pause_node("host-0").unwrap();
    std::thread::scope(|scope| {
        let preview = scope
            .spawn(|| operator.send("POST /v1/policies/acme.web/preview", json!({"remove": ["port-80"]})).expect(200));
        operator.send("PATCH /v1/policies/globex.web", json!({"add": [create_rule(81)]})).expect(200);
        assert!(!preview.is_finished());
        let preview = preview.join().unwrap();
        assert_eq!(
            json!([preview["is_complete"], preview["vms"][0]["is_complete"], preview["vms"][0]["epoch"]]),
            json!([false, false, null])
        );
    });
    cluster.kill_node("host-0").unwrap();
    operator.run_with_input("policy apply acme.web - --dry-run --connections", "[]").expect(7, "incomplete");
}
