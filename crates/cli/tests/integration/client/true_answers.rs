//! Lists, explanations and exports that must agree with what the hosts and the store hold.

use epochwall_harness::cluster::ClusterConfig;
use serde_json::json;

use super::fixture::{SHARED, TestCluster, create_rule, wait_until};

#[test]
fn released_vm_is_described_by_its_target_or_not_at_all() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 2).with_lease_ms(60_000));
    let operator = cluster.get_operator();
    cluster.create_vm("acme", "host-0");
    operator.send("PATCH /v1/vms/acme-vm", json!({"source_check": false})).expect(200);
    let epoch =
        operator.send("POST /v1/vms/acme-vm/migration", json!({"target": "host-1"})).expect(200)["epoch"].take();
    assert_eq!(operator.get("/v1/vms/acme-vm/ports")["host"], "host-0");
    let directory = &cluster.get_manifest().find_node("host-0").unwrap().data_directory;
    operator
        .run(&format!("local release acme-vm --epoch {epoch} --data-directory {}", directory.display()))
        .expect(0, "");
    wait_until("host-1 forwards", || cluster.is_forwarded("host-1", "acme-vm", 80));

    let packet = "direction=ingress&protocol=tcp&source=203.0.113.9&destination=10.0.0.5&destination_port=80";
    let explain_packet = || operator.get(&format!("/v1/vms/acme-vm/explain?{packet}"));
    let (ports, drops) = (operator.get("/v1/vms/acme-vm/ports"), operator.get("/v1/vms/acme-vm/drops"));
    assert_eq!([&ports["host"], &drops["host"]], ["host-1"; 2]);
    assert_eq!((&drops["is_forwarding"], &explain_packet()["verdict"]), (&json!(true), &json!("forward")));

    cluster.kill_node("host-1").unwrap();
    operator.send("GET /v1/vms/acme-vm/ports", json!(null)).expect_problem(502, "host host-1");
    operator.send("GET /v1/vms/acme-vm/drops", json!(null)).expect_problem(502, "host host-1");
    assert_eq!(explain_packet()["port_state"], json!(null));
}

#[test]
fn group_lists_only_the_nics_with_its_policy() {
    let operator = SHARED.get_operator();
    for policy in ["members.web", "members.ssh", "members-guard"] {
        operator.send(&format!("PUT /v1/policies/{policy}"), json!({"rules": []})).expect(200);
    }
    let nic = json!({"id": "mgmt", "addresses": ["10.9.0.5"], "policies": ["members.ssh"]});
    let spec = json!({"tenant": "members", "policies": ["members.web"], "operator_policies": ["members-guard"],
        "addresses": ["10.0.0.5"], "additional_nics": [nic]});
    operator.send("PUT /v1/vms/members-vm", spec).expect(200);
    let count_addresses = |policy| {
        let members = operator.run(&format!("policy members {policy}")).expect(0, "members-vm").stdout.clone();
        ["10.0.0.5", "10.9.0.5"].map(|address| members.matches(address).count())
    };
    assert_eq!(["members.web", "members.ssh", "members-guard"].map(count_addresses), [[1, 0], [0, 1], [1, 1]]);
}

#[test]
fn json_export_with_every_field_is_valid_input() {
    let operator = SHARED.get_operator();
    for (command, collection, body) in [
        ("policy", "policies", json!({"rules": [create_rule(80)], "source_revision": 4})),
        ("address-set", "address-sets", json!({"addresses": ["192.0.2.1"], "source_revision": 4, "is_shared": true})),
    ] {
        operator.send(&format!("PUT /v1/{collection}/exported"), body).expect(200);
        let export = operator.run(&format!("{command} get exported --json")).expect_json().to_string();
        operator.run_with_input(&format!("{command} apply exported-copy -"), &export).expect(0, "1 ");
    }
}
