//! Proposals, reads and compaction, on intact disks.

use std::fs;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use futures_util::future::join_all;
use tokio::time::timeout;

use super::cluster::{Cluster, ELECTION_TIMEOUT};
use super::{History, TEST_TIMEOUT, check_concurrently, wait_until};
use crate::{MAX_ENTRY_BYTES, ProposeError, read_stopped_node};

#[tokio::test]
async fn entries_and_raft_ids_survive_a_restart_of_every_process() {
    check_concurrently([1, 3, 5], async |voter_count| {
        let mut cluster = Cluster::start(voter_count).await;
        cluster.write_entries(20).await;
        let list_raft_ids = |cluster: &Cluster| (0..voter_count).map(|index| cluster.get_raft_id(index)).collect();
        let raft_ids: Vec<_> = list_raft_ids(&cluster);
        let term = cluster.get_status(cluster.wait_for_leader().await).term;
        cluster.kill_stores(0..voter_count).await;
        cluster.start_stores(0..voter_count).await;
        assert!(cluster.get_status(cluster.wait_for_leader().await).term > term, "a term was led twice");
        cluster.wait_until_converged().await;
        assert_eq!(raft_ids, list_raft_ids(&cluster));
    })
    .await;
}

#[tokio::test]
async fn a_restarted_majority_needs_no_other_voter() {
    let mut cluster = Cluster::start(3).await;
    cluster.kill_stores(0..3).await;
    cluster.start_stores([1, 2]).await;
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn concurrent_proposals_get_their_own_outputs() {
    let cluster = Cluster::start(1).await;
    let contents: Vec<Bytes> = (0..3000).map(|number| number.to_string().into()).collect();
    let outputs = join_all(contents.iter().map(|content| cluster.get_consensus(0).propose(content.clone()))).await;
    let history = &cluster.get_process(0).history;
    for (content, output) in contents.into_iter().zip(outputs) {
        assert_eq!(history.entries.lock().as_ref().unwrap()[output.unwrap()].1, Some(content));
    }
    cluster.get_consensus(0).propose_detached("detached".into());
    wait_until("the detached entry is applied", || history.get_contents().contains(&"detached".into())).await;
}

#[tokio::test]
async fn refused_proposals_are_not_appended() {
    let mut cluster = Cluster::start(3).await;
    cluster.kill_stores([0, 1]).await;
    wait_until("store 2 does not lead", || !cluster.get_status(2).is_leader).await;
    assert_eq!(cluster.get_consensus(2).propose("refused".into()).await, Err(ProposeError::NotLeader));
    let too_large = cluster.get_consensus(2).propose(vec![0; MAX_ENTRY_BYTES + 1].into()).await;
    assert_eq!(too_large, Err(ProposeError::TooLarge(MAX_ENTRY_BYTES + 1)));
    cluster.start_stores([0, 1]).await;
    cluster.wait_until_converged().await;
    assert!(!cluster.get_process(2).history.get_contents().contains(&"refused".into()));
}

#[tokio::test]
async fn the_largest_entry_reaches_a_follower_from_the_leaders_disk() {
    let mut cluster = Cluster::start_with_stable_leader().await;
    cluster.kill_stores([2]).await;
    // It exceeds the cache, which evicts it and everything before it.
    for length in [100, 100_000, MAX_ENTRY_BYTES, 100] {
        cluster.write_entry(length).await;
    }
    cluster.start_stores([2]).await;
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn compaction_deletes_segments_and_a_lagging_follower_gets_the_snapshot() {
    let mut cluster = Cluster::create(3, 3).await;
    cluster.set_snapshot_threshold(100_000);
    let mut cluster = cluster.start_all().await;
    cluster.kill_stores([2]).await;
    let has_first_segments = |cluster: &Cluster, index| {
        let names = fs::read_dir(cluster.get_data_directory(index)).unwrap().map(|entry| entry.unwrap().file_name());
        names.into_iter().any(|name| name == "log-1-000000000001")
    };
    for round in 0.. {
        assert!(round < 500, "the first segments were not deleted");
        cluster.write_entry(50_000).await;
        if round > 40 && !has_first_segments(&cluster, 0) && !has_first_segments(&cluster, 1) {
            break;
        }
        tokio::time::sleep(ELECTION_TIMEOUT / 10).await;
    }
    cluster.start_stores([2]).await;
    cluster.wait_until_converged().await;
    cluster.kill_stores(0..3).await;
    cluster.start_stores([0, 2]).await;
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn a_read_barrier_waits_for_entries_committed_before_it() {
    let mut cluster = Cluster::start_with_stable_leader().await;
    cluster.get_process(1).history.is_stalled.store(true, Ordering::SeqCst);
    cluster.write_entry(0).await;
    let barrier = timeout(3 * ELECTION_TIMEOUT, cluster.get_consensus(1).wait_for_read_barrier()).await;
    assert!(!matches!(barrier, Ok(Ok(()))), "the barrier passed before the entry was applied");
    cluster.get_process(1).history.is_stalled.store(false, Ordering::SeqCst);
    for index in 0..3 {
        cluster.get_consensus(index).wait_for_read_barrier().await.unwrap();
        assert!(cluster.get_process(index).history.get_contents().contains(&cluster.get_last_content()));
    }
    cluster.isolate_store(0);
    assert!(!matches!(
        timeout(4 * ELECTION_TIMEOUT, cluster.get_consensus(0).wait_for_read_barrier()).await,
        Ok(Ok(()))
    ));
}

#[tokio::test]
async fn a_data_directory_has_one_user_and_one_cluster() {
    let mut cluster = Cluster::start(1).await;
    cluster.write_entries(5).await;
    let expected = cluster.get_process(0).history.get_contents();
    let history = History::default();
    let error = read_stopped_node(cluster.get_data_directory(0), &history).unwrap_err();
    assert!(error.to_string().contains("locked by another store process"), "{error}");
    cluster.kill_stores([0]).await;
    let error = cluster.initialize_store(0, 2, 1).unwrap_err();
    assert!(error.to_string().contains("already holds a store's data"), "{error}");
    read_stopped_node(cluster.get_data_directory(0), &history).unwrap();
    assert_eq!(history.get_contents(), expected);
}

#[tokio::test]
async fn voters_find_each_other_at_new_addresses() {
    let mut cluster = Cluster::start(3).await;
    cluster.kill_stores(0..3).await;
    for index in 0..3 {
        cluster.change_address(index).await;
    }
    cluster.start_stores(0..3).await;
    cluster.wait_until_converged().await;
    let expected: Vec<_> =
        cluster.stores.iter().map(|store| (store.proxy.address.to_string(), format!("https://{}", store.id))).collect();
    let list_members = || cluster.get_status(0).members.into_iter().map(|member| (member.address, member.api_url));
    wait_until("the membership has the new addresses", || list_members().eq(expected.clone())).await;
}

#[tokio::test]
async fn entries_that_wait_for_a_slow_state_machine_leave_memory() {
    let cluster = Cluster::start(1).await;
    let history = &cluster.get_process(0).history;
    history.is_stalled.store(true, Ordering::SeqCst);
    let contents: Vec<Bytes> = (0..12).map(|number| vec![number; 4 << 20].into()).collect();
    let node = &cluster.get_consensus(0).node;
    let first_index = node.create_report().last_log_id.unwrap().index + 1;
    for (content, index) in contents.iter().zip(first_index..) {
        cluster.get_consensus(0).propose_detached(content.clone());
        let wait = node.get_instance().unwrap().raft.wait(Some(TEST_TIMEOUT));
        wait.committed_index_at_least(Some(index), "commit").await.unwrap();
    }
    // The first entry is inside `apply`, and the cache holds the last seven.
    wait_until("the other entries are evicted", || contents[1..5].iter().all(Bytes::is_unique)).await;
    history.is_stalled.store(false, Ordering::SeqCst);
    wait_until("every entry is applied", || history.get_contents().ends_with(&contents)).await;
}
