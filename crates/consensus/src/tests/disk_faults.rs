//! Stalled and full disks.

use std::sync::atomic::Ordering;

use tokio::time::timeout;

use super::cluster::{Cluster, ELECTION_TIMEOUT};
use super::{TEST_TIMEOUT, wait_until};
use crate::MembershipError;

#[tokio::test]
async fn commits_do_not_wait_for_one_followers_disk() {
    let mut cluster = Cluster::start_with_stable_leader().await;
    let get_last_index = |cluster: &Cluster| cluster.get_consensus(2).node.create_report().last_log_id.unwrap().index;
    let first_index = get_last_index(&cluster);
    cluster.get_disk_faults(2).is_stalled.store(true, Ordering::SeqCst);
    for _ in 0..30 {
        cluster.write_entry(1 << 20).await;
    }
    assert!(get_last_index(&cluster) - first_index <= 20, "the follower buffers more than one window");
    cluster.get_disk_faults(2).is_stalled.store(false, Ordering::SeqCst);
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn nothing_commits_before_a_majority_has_synchronized_it() {
    for stalled_indexes in [[1, 2], [0, 1]] {
        let cluster = Cluster::start_with_stable_leader().await;
        stalled_indexes
            .iter()
            .for_each(|index| cluster.get_disk_faults(*index).is_stalled.store(true, Ordering::SeqCst));
        let proposal = timeout(3 * ELECTION_TIMEOUT, cluster.get_consensus(0).propose("early".into())).await;
        assert!(!matches!(proposal, Ok(Ok(_))));
    }
}

#[tokio::test]
async fn a_leader_with_a_stalled_disk_commits_and_then_hands_over() {
    let mut cluster = Cluster::start_with_stable_leader().await;
    cluster.get_disk_faults(0).is_stalled.store(true, Ordering::SeqCst);
    cluster.get_consensus(0).propose("stalled".into()).await.unwrap();
    wait_until("another store leads", || cluster.find_leader().is_some_and(|leader| leader != 0)).await;
    assert!(cluster.get_consensus(0).confirm_leadership().await.is_err());
    wait_until("store 0 knows it", || !cluster.get_status(0).is_leader).await;
    cluster.write_entries(5).await;
    // The unsynchronized entries are lost, and the mark never covered them.
    let raft_id = cluster.get_raft_id(0);
    cluster.kill_stores([0]).await;
    cluster.start_stores([0]).await;
    cluster.wait_until_converged().await;
    assert_eq!(cluster.get_raft_id(0), raft_id);
}

#[tokio::test]
async fn a_full_disk_stops_one_node_and_loses_nothing() {
    let mut cluster = Cluster::start(3).await;
    for full_index in [0, 1] {
        cluster.move_leadership(0).await;
        cluster.get_disk_faults(full_index).is_full.store(true, Ordering::SeqCst);
        cluster.write_entries(5).await;
        let failure = cluster.wait_for_failure(full_index).await;
        assert!(failure.contains("cannot write the log: No space left on device"), "{failure}");
        cluster.write_entries(5).await;
        cluster.kill_stores([full_index]).await;
        cluster.start_stores([full_index]).await;
        cluster.wait_until_converged().await;
    }
}

#[tokio::test]
async fn disks_slower_than_the_election_timeout_still_elect_a_leader() {
    let mut cluster = Cluster::start(5).await;
    (0..5).for_each(|index| *cluster.get_disk_faults(index).latency.lock() = 2 * ELECTION_TIMEOUT);
    cluster.kill_stores([cluster.wait_for_leader().await]).await;
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn a_disk_too_full_for_a_snapshot_keeps_its_log_and_its_node() {
    let mut cluster = Cluster::create(1, 1).await;
    cluster.set_snapshot_threshold(10_000);
    let mut cluster = cluster.start_all().await;
    let history = cluster.get_process(0).history.clone();
    *history.failed_snapshot_count.lock() = Some(0);
    for count in 1..=2 {
        cluster.write_entry(20_000).await;
        wait_until("a snapshot has failed", || *history.failed_snapshot_count.lock() >= Some(count)).await;
    }
    *history.failed_snapshot_count.lock() = None;
    cluster.write_entry(20_000).await;
    let snapshots = &cluster.get_consensus(0).node.storage.snapshots;
    wait_until("a snapshot is written", || snapshots.get_current().unwrap().length > 60_000).await;
    cluster.kill_stores([0]).await;
    cluster.start_stores([0]).await;
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn a_removal_does_not_count_a_voter_whose_disk_is_stalled() {
    let mut cluster = Cluster::start_with_stable_leader().await;
    cluster.get_disk_faults(2).is_stalled.store(true, Ordering::SeqCst);
    let id = cluster.stores[1].id.clone();
    assert_eq!(cluster.get_consensus(0).remove_voter(&id).await, Err(MembershipError::QuorumAtRisk(id)));
    cluster.write_entries(3).await;
}

#[tokio::test]
async fn a_rebooted_voter_whose_disk_is_slower_than_the_election_timeout_is_admitted_under_load() {
    let mut cluster = Cluster::start(3).await;
    cluster.power_off_stores([2]).await;
    cluster.block_connections(&[0, 1], &[2]);
    cluster.start_stores([2]).await;
    *cluster.get_disk_faults(2).latency.lock() = 2 * ELECTION_TIMEOUT;
    cluster.heal_network();
    let write_until_admitted = async {
        while !cluster.get_status(2).is_admitted {
            cluster.write_entry(0).await;
            tokio::time::sleep(ELECTION_TIMEOUT / 30).await;
        }
    };
    timeout(TEST_TIMEOUT, write_until_admitted).await.expect("store 2 was not admitted");
}

fn encode_metrics(cluster: &Cluster, index: usize) -> String {
    let (mut registry, mut text) = (prometheus_client::registry::Registry::default(), String::new());
    cluster.get_consensus(index).register_metrics(&mut registry);
    prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
    text
}

#[tokio::test]
async fn a_follower_that_stores_nothing_is_reported_by_itself_and_by_its_leader() {
    let mut cluster = Cluster::start_with_stable_leader().await;
    for is_stalled in [true, false] {
        cluster.get_disk_faults(2).is_stalled.store(is_stalled, Ordering::SeqCst);
        cluster.write_entry(0).await;
        wait_until("the status has changed", || cluster.get_status(2).is_lagging == is_stalled).await;
        let expected = format!("raft_voter_is_lagging{{voter=\"store-2\"}} {}", u8::from(is_stalled));
        wait_until("the metric has changed", || encode_metrics(&cluster, 0).contains(&expected)).await;
    }
}

#[tokio::test]
async fn the_first_scrape_after_a_restart_has_the_term() {
    let mut cluster = Cluster::start(3).await;
    cluster.kill_stores(0..3).await;
    cluster.start_stores([0]).await;
    assert!(!encode_metrics(&cluster, 0).contains("raft_term 0\n"));
}
