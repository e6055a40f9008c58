//! Large writes that are abandoned.

use std::thread;
use std::time::{Duration, Instant};

use epochwall_harness::cluster::ClusterConfig;
use epochwall_state::Tables;
use serde_json::json;

use super::fixture::{TestCluster, create_rule, wait_until};

#[test]
fn upload_that_is_abandoned_while_the_leader_has_no_majority_is_freed() {
    let cluster = TestCluster::start(&ClusterConfig::new(3, 0, 1));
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
    let body = json!({"rules": Vec::from_iter((1..=10_000).map(create_rule))}).to_string();
    let deadline = Instant::now() + Duration::from_secs(10);
    let write_policies = |index: u64| {
        while Instant::now() < deadline {
            let path = format!("/v1/policies/p{index}?timeout_ms={}", 300 + 40 * index);
            drop(operator.send_bytes(&format!("PUT {path}"), body.clone().into_bytes()));
            drop(operator.send_bytes(&format!("DELETE {path}"), Vec::new()));
        }
    };
    thread::scope(|scope| {
        (0..6).for_each(|index| drop(scope.spawn(move || write_policies(index))));
        while Instant::now() < deadline {
            // The leader loses its lease after 300 ms, and steps down a little later, which also frees every upload.
            followers.clone().for_each(|id| cluster.pause_node(id).unwrap());
            thread::sleep(Duration::from_millis(450));
            followers.clone().for_each(|id| cluster.resume_node(id).unwrap());
            thread::sleep(Duration::from_millis(400));
        }
    });
    wait_until("the uploads are freed", || count_uploads() == 0);
}
