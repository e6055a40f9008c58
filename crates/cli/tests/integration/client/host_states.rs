//! Fences of hosts, and the states that each client is shown.

use epochwall_client::UNKNOWN_STATE_HEADER;
use epochwall_harness::cluster::{ClusterConfig, RestartDisk};
use epochwall_harness::workload::PartitionDirection;
use serde_json::json;

use super::fixture::*;

#[test]
fn repeated_fence_succeeds_after_a_new_session_and_after_a_removal() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 1).with_lease_ms(1000));
    let operator = cluster.get_operator();
    let get_state = || operator.get("/v1/hosts/host-0")["state"].clone();
    let body = json!({"session": operator.get("/v1/hosts/host-0")["session"]});
    let send_fence =
        |key| operator.with_header("idempotency-key", key).send("POST /v1/hosts/host-0/fence", body.clone());
    // The first ends the session, and the second finds it ended.
    let send_fences = || ["first", "second"].map(|key| send_fence(key).expect(200));
    cluster.kill_node("host-0").unwrap();
    wait_until("host-0 is silent", || get_state() == "silent");
    send_fences();
    cluster.restart_node("host-0", RestartDisk::Current).unwrap();
    wait_until("host-0 is live", || get_state() == "live");
    send_fences();
    send_fence("new").expect_problem(409, "has session");
    cluster.stop_node("host-0").unwrap();
    operator.run("host remove host-0").expect(0, "");
    send_fences();
}

#[test]
fn unknown_host_is_live_only_for_a_client_that_cannot_read_that_state() {
    // The crashed host is unknown for this long.
    let cluster = TestCluster::start(&ClusterConfig::new(3, 0, 1).with_lease_ms(60_000));
    let operator = cluster.get_operator().with_store(&cluster.find_leader_and_follower().1);
    cluster.kill_node("host-0").unwrap();
    wait_until("host-0 is unknown", || operator.get("/v1/hosts/host-0")["state"] == "unknown");
    operator.run("host list").expect(0, "unknown");
    let previous = operator.with_header(UNKNOWN_STATE_HEADER, "false");
    for host in [&previous.get("/v1/hosts/host-0"), &previous.get("/v1/hosts")["items"][0]] {
        assert!(host["state"] == "live" && host["applied_revision"].is_u64(), "{host}");
    }
    for state in ["live", "silent"] {
        assert_eq!(previous.get(&format!("/v1/hosts?state={state}"))["items"], json!([]));
    }
}

#[test]
fn hosts_whose_witnesses_the_leader_does_not_reach_are_evacuated_but_not_cold() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 2).with_lease_ms(2000).with_proxies());
    cluster.create_vm("acme", "host-0");
    let operator = cluster.get_operator();
    let witnesses = ["witness-0", "witness-1", "witness-2"];
    let _partition = cluster.partition_links(&witnesses, &["store-0"], PartitionDirection::Both).unwrap();
    wait_until("both hosts are unknown", || operator.get("/v1/cluster")["unknown_host_count"] == 2);
    operator.run("host evacuate host-0 --cold --timeout-ms 2000").expect(1, "nothing was changed");
    let started_at = std::time::Instant::now();
    operator.run("host evacuate host-0 --hook true --timeout-ms 10000").expect(0, "host-1");
    assert!(started_at.elapsed().as_secs() >= 2, "the command did not wait for the states of the hosts");
    assert!(cluster.is_forwarded("host-1", "acme-vm", 80));
}
