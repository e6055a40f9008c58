//! A VM's counters and recent drops, through the API.

use epochwall_harness::cluster::ClusterConfig;
use epochwall_harness::probe::{Prober, build_frame, create_tcp_header};
use epochwall_policy::Direction;
use serde_json::{Value, json};

use super::fixture::{RUNTIME, SHARED, TestCluster, User, assert_contains, create_rule, wait_until};

fn create_deny_rule(port: u16) -> Value {
    let mut rule = create_rule(port);
    rule["action"] = "deny".into();
    rule
}

/// Returns the sequence, destination port, reason, policy and rule of each drop.
fn list_drops(user: &User, vm: &str) -> Vec<String> {
    let format_drop = |drop: &Value| {
        let port = &drop["header"]["destination_port"];
        format!("{} {port} {} {} {}", drop["sequence"], drop["reason"], drop["policy"], drop["rule"]).replace('"', "")
    };
    user.get(&format!("/v1/vms/{vm}/drops"))["drops"].as_array().unwrap().iter().map(format_drop).collect()
}

#[test]
fn tenant_sees_why_its_packets_were_dropped_across_migrations() {
    SHARED.create_vm("dr1", "host-0");
    let (operator, tenant) = (SHARED.get_operator(), SHARED.create_tenant("dr1"));
    operator.send("PUT /v1/policies/dr1-guard", json!({"rules": [create_deny_rule(25)]})).expect(200);
    operator.send("PATCH /v1/vms/dr1-vm", json!({"operator_policies": ["dr1-guard"]})).expect(200);
    tenant.send("PATCH /v1/policies/dr1.web", json!({"add": [create_deny_rule(22)]})).expect(200);
    assert_eq!([80, 22].map(|port| SHARED.is_forwarded("host-0", "dr1-vm", port)), [true, false]);
    operator.run("vm migrate dr1-vm --to host-1").expect(0, "open on host-1");
    wait_until("host-1 has the drops of host-0", || list_drops(&operator, "dr1-vm").len() == 1);
    // A drop on an earlier host keeps the name of its rule.
    tenant.send("PATCH /v1/policies/dr1.web", json!({"remove": ["port-22"]})).expect(200);
    assert!(!SHARED.is_forwarded("host-1", "dr1-vm", 25));
    operator.run("vm migrate dr1-vm --to host-0").expect(0, "open on host-0");
    assert!(!SHARED.is_forwarded("host-0", "dr1-vm", 23));
    wait_until("host-0 has the drops of host-1", || list_drops(&operator, "dr1-vm").len() == 3);

    assert_eq!(list_drops(&operator, "dr1-vm")[1], "2 25 denied_by_rule dr1-guard port-25");
    let expected = [
        "1 22 denied_by_rule dr1.web port-22",
        "2 25 denied_by_rule dr1-guard null",
        "3 23 no_matching_rule null null",
    ];
    for store in ["store-0", "store-1", "store-2"] {
        assert_eq!(list_drops(&tenant.with_store(store), "dr1-vm"), expected);
    }
    let traffic = tenant.get("/v1/vms/dr1-vm/drops");
    assert_eq!(traffic["ingress"], json!({"forwarded": 1, "dropped": {"denied_by_rule": 2, "no_matching_rule": 1}}));
    assert_eq!((&traffic["host"], &traffic["is_forwarding"]), (&json!("host-0"), &json!(true)));
    assert_eq!(traffic["ports"][0]["state"], "probe_only");
    let run = tenant.run("vm drops dr1-vm");
    assert_contains(&run.expect(0, "tcp 203.0.113.9:50000 > 10.0.0.5:22").stdout, "denied_by_rule=2");
    SHARED.create_tenant("dr2").run("vm drops dr1-vm").expect(3, "does not exist");

    // A new VM with the same id on the same host inherits nothing.
    operator.send("DELETE /v1/vms/dr1-vm", Value::Null).expect(200);
    operator.send("PUT /v1/vms/dr1-vm", json!({"tenant": "dr2", "policies": []})).expect(200);
    operator.send("GET /v1/vms/dr1-vm/drops", Value::Null).expect_problem(409, "not placed");
    operator.send("POST /v1/vms/dr1-vm/place", json!({"host": "host-0"})).expect(200);
    assert_eq!(list_drops(&operator, "dr1-vm"), Vec::<String>::new());
}

#[test]
fn queries_are_limited_for_each_tenant_and_name_a_silent_host() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 1));
    cluster.create_vm("acme", "host-0");
    cluster.create_vm("globex", "host-0");
    let (operator, acme, globex) =
        (cluster.get_operator(), cluster.create_tenant("acme"), cluster.create_tenant("globex"));
    let refusal = std::iter::repeat_with(|| acme.send("GET /v1/vms/acme-vm/drops", Value::Null))
        .take(10_000)
        .find(|reply| reply.status != 200);
    refusal.unwrap().expect_problem(429, "queries of hosts per second");
    globex.get("/v1/vms/globex-vm/drops");

    cluster.pause_node("host-0").unwrap();
    let problem = globex.send("GET /v1/vms/globex-vm/drops", Value::Null).expect_problem(502, "host-0, which does not");
    assert!(!problem.to_string().contains("127."), "{problem}");
    cluster.kill_node("host-0").unwrap();
    operator.run("vm drops globex-vm").expect(7, "does not answer at 127.");
}

#[test]
fn explain_gives_the_ports_verdict_in_a_tracked_and_in_a_revoked_connection() {
    // A reply in a tracked connection is no SYN.
    const TCP_FLAGS_OFFSET: usize = 47;
    const TCP_ACK: u8 = 0x10;
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 1).with_lease_ms(60_000));
    cluster.create_vm("acme", "host-0");
    let operator = cluster.get_operator();
    operator
        .send("PUT /v1/vms/acme-vm", json!({"tenant": "acme", "policies": ["acme.web"], "source_check": false}))
        .expect(200);
    let explain_reply = |port: u16| {
        let ends = format!("source=10.0.0.5&source_port=80&destination=203.0.113.9&destination_port={port}");
        operator.get(&format!("/v1/vms/acme-vm/explain?direction=egress&protocol=tcp&{ends}"))
    };
    let prober = RUNTIME.block_on(Prober::new(cluster.get_manifest())).unwrap();
    let check_reply = |port: u16, expected: &str| {
        let explanation = explain_reply(port);
        let header = create_tcp_header(([10, 0, 0, 5], 80), ([203, 0, 113, 9], port));
        let mut frame = build_frame(&header).unwrap();
        if port == 50_000 {
            frame[TCP_FLAGS_OFFSET] = TCP_ACK;
        }
        let reply = RUNTIME.block_on(prober.send_frame("host-0", "acme-vm", Direction::Egress, &frame)).unwrap();
        assert_eq!(
            [explanation["verdict"] == "forward", reply.is_forwarded()],
            [expected == "forward"; 2],
            "{explanation}"
        );
        assert_eq!(explanation["drop_reason"].as_str().unwrap_or("forward"), expected);
        explanation
    };
    assert!(cluster.is_forwarded("host-0", "acme-vm", 80));
    assert_eq!(check_reply(50_000, "forward")["rule"]["id"], "port-80");
    check_reply(50_001, "no_matching_rule");

    let egress_rule = json!({"id": "egress", "priority": 1, "direction": "egress", "action": "allow"});
    operator.send("PUT /v1/policies/acme.web", json!({"rules": [egress_rule]})).expect(200);
    check_reply(50_000, "connection_revoked");
    // The second packet has an entry that the VM opened.
    for _ in 0..2 {
        assert_eq!(check_reply(50_001, "forward")["rule"]["id"], "egress");
    }

    cluster.pause_node("host-0").unwrap();
    assert_contains(explain_reply(50_000)["reason"].as_str().unwrap(), "connection table was not available");
}
