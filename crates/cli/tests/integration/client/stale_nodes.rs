//! A store node without a majority cannot tell whether a token is revoked or a change reverted.

use epochwall_harness::cluster::ClusterConfig;
use serde_json::Value::Null;
use serde_json::json;

use super::fixture::{TestCluster, wait_until};

#[test]
fn node_without_a_majority_serves_no_token() {
    let cluster = TestCluster::start(&ClusterConfig::new(3, 0, 1));
    let change = cluster.get_operator().send("PUT /v1/policies/web", json!({"rules": []})).expect(200);
    let (leader, _) = cluster.find_leader_and_follower();
    let operator = cluster.get_operator().with_store(&leader);
    for id in ["store-0", "store-1", "store-2"].into_iter().filter(|id| *id != leader) {
        cluster.kill_node(id).unwrap();
    }
    // The node still takes itself for the leader, unless this test has stalled.
    let reply = operator.send(&format!("GET /v1/changes/{}?timeout_ms=300", change["revision"]), Null);
    assert!([503, 504].contains(&reply.status), "{}", reply.text);
    operator.send("GET /metrics", Null).expect(503);

    wait_until("the node has no leader", || operator.send("GET /readyz", Null).status == 503);
    let voters = format!("node {leader} has no leader; its voters are store-0, store-1, store-2");
    operator.send("GET /v1/cluster?timeout_ms=300", Null).expect_problem(503, &voters);
    cluster.get_operator().run("cluster status").expect(7, &voters);
}
