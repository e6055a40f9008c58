//! Large writes that are abandoned.

use std::thread;

use epochwall_harness::cluster::ClusterConfig;
use epochwall_protocol::state::Tables;
use serde_json::json;

use super::fixture::{TestCluster, create_rule, wait_until};

#[test]
fn upload_that_is_abandoned_while_the_leader_has_no_majority_is_freed() {
    let cluster = TestCluster::start(&ClusterConfig::new(3, 0, 1).with_lease_ms(60_000));
    cluster.create_vm("acme", "host-0");
    let (leader, _) = cluster.find_leader_and_follower();
    let operator = cluster.get_operator().with_store(&leader);
    let followers = ["store-0", "store-1", "store-2"].into_iter().filter(|id| *id != leader);
    let count_uploads = || {
        operator.run("cluster backup backup").expect(0, "wrote");
        Tables::read_snapshot(&mut std::fs::File::open(cluster.get_directory().join("backup")).unwrap())
            .unwrap()
            .uploads
            .len()
    };
    // The upload stays open while the host is to stage it.
    cluster.pause_node("host-0").unwrap();
    let body = json!({"rules": Vec::from_iter((1..=20_000).map(create_rule))});
    thread::scope(|scope| {
        let write = scope.spawn(|| operator.send("PUT /v1/policies/acme.web?timeout_ms=4000", body).status);
        wait_until("the upload has begun", || write.is_finished() || count_uploads() == 1);
        followers.clone().for_each(|id| cluster.pause_node(id).unwrap());
        assert_ne!(write.join().unwrap(), 200);
    });
    followers.chain(["host-0"]).for_each(|id| cluster.resume_node(id).unwrap());
    wait_until("the upload is freed", || count_uploads() == 0);
}
