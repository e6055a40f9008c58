//! Fences of hosts, and the states that each client is shown.

use epochwall_client::UNKNOWN_STATE_HEADER;
use epochwall_harness::cluster::{ClusterConfig, RestartDisk};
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
