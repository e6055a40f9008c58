//! What a voter that kept running knows, or fails to know, when the others return.

use std::sync::atomic::Ordering;
use std::time::Duration;

use super::cluster::Cluster;
use super::{check_concurrently, wait_until};

/// Store 0 leads, and every store has passed its first read barrier.
async fn start_caught_up(voter_count: usize) -> Cluster {
    let mut cluster = Cluster::create(voter_count, voter_count).await;
    cluster.stores.iter_mut().for_each(|store| store.config.election_timeout_ms = 1000);
    let mut cluster = cluster.start_all().await;
    cluster.move_leadership(0).await;
    cluster.wait_until_converged().await;
    wait_until("all have caught up", || (0..voter_count).all(|index| cluster.get_status(index).has_caught_up)).await;
    cluster
}

#[tokio::test]
async fn recovery_does_not_wait_for_an_address_that_a_running_voter_saw_retired() {
    check_concurrently([3, 4, 5], async |voter_count| {
        let mut cluster = start_caught_up(voter_count).await;
        if voter_count == 3 {
            // A machine is replaced under its id.
            cluster.power_off_stores([2]).await;
            cluster.erase_disk(2);
            cluster.change_address(2).await;
            cluster.start_stores([2]).await;
        } else {
            // With five voters, store 3 keeps running after its removal, and lists store 4.
            for index in 3..voter_count {
                cluster.move_leadership(0).await;
                cluster.get_consensus(0).remove_voter(&cluster.stores[index].id).await.unwrap();
            }
            cluster.kill_stores([voter_count - 1]).await;
        }
        cluster.check_histories(&[0, 1, 2]).await;
        cluster.stores.iter_mut().for_each(|store| store.listed_indexes.truncate(3));
        cluster.power_off_stores([1, 2]).await;
        wait_until("store 0 does not lead", || !cluster.get_status(0).is_leader).await;
        cluster.start_stores([1, 2]).await;
        cluster.check_histories(&[0, 1, 2]).await;
    })
    .await;
}

#[tokio::test]
async fn a_removal_from_before_the_start_retires_no_address() {
    let mut cluster = start_caught_up(4).await;
    cluster.get_consensus(0).remove_voter(&cluster.stores[3].id).await.unwrap();
    cluster.kill_stores([1, 3]).await;
    cluster.start_stores([1]).await;
    cluster.wait_until_converged().await;
    assert_eq!([0, 1].map(|index| cluster.get_consensus(index).node.list_awaited_addresses().len()), [3, 4]);
}

#[tokio::test]
async fn the_wait_for_every_voter_outlasts_the_lag_of_a_running_one() {
    let mut cluster = Cluster::start_with_stable_leader().await;
    cluster.get_disk_faults(2).is_stalled.store(true, Ordering::SeqCst);
    cluster.write_entry(0).await;
    let mut wait = Box::pin(cluster.get_consensus(0).wait_for_every_voter());
    let stall = Duration::from_millis(cluster.stores[0].config.election_timeout_ms + 300);
    assert!(tokio::time::timeout(stall, &mut wait).await.is_err());
    cluster.get_disk_faults(2).is_stalled.store(false, Ordering::SeqCst);
    assert!(wait.await);
}

#[tokio::test]
async fn a_voter_confirms_a_durable_entry_outside_its_append_stream() {
    let mut cluster = Cluster::start_with_stable_leader().await;
    cluster.get_disk_faults(2).is_stalled.store(true, Ordering::SeqCst);
    cluster.write_entry(0).await;
    let [leader, follower] = [0, 2].map(|index| &cluster.get_consensus(index).node);
    let log_id = leader.storage.log.shared.get_position().1.unwrap();
    wait_until("store 2 has received the entry", || follower.storage.log.contains(log_id)).await;
    assert!(!follower.synchronize_entry(crate::types::create_log_id(log_id.leader_id.term, log_id.index + 1)).await);
    let mut query = Box::pin(leader.query_until_durable(&follower.own_peer, 1, log_id));
    assert!(tokio::time::timeout(Duration::from_secs(1), &mut query).await.is_err());
    cluster.get_disk_faults(2).is_stalled.store(false, Ordering::SeqCst);
    tokio::time::timeout(super::TEST_TIMEOUT, query).await.unwrap();
}

#[tokio::test]
async fn only_a_member_that_has_applied_beyond_the_previewed_log_disproves_a_revocation() {
    let mut cluster = start_caught_up(3).await;
    let serials = ["committed", "uncommitted"].map(str::to_owned);
    cluster.get_consensus(0).propose(serials[0].clone().into()).await.unwrap();
    cluster.wait_until_converged().await;
    cluster.kill_stores([1, 2]).await;
    let get_log_id = || cluster.get_consensus(0).node.storage.log.shared.get_position().1;
    let old_log_id = get_log_id();
    cluster.get_consensus(0).propose_detached(serials[1].clone().into());
    wait_until("the entry is appended", || get_log_id() > old_log_id || !cluster.get_status(0).is_leader).await;
    cluster.kill_stores([0]).await;

    // Store 0 can ask store 2, but receives no entry, and no vote request.
    cluster.block_connections(&[1, 2], &[0]);
    cluster.block_connections(&[0], &[1, 2]);
    cluster.start_stores([1, 2]).await;
    cluster.wait_until_converged().await;
    cluster.heal_network();
    cluster.block_connections(&[1, 2], &[0]);
    cluster.block_connections(&[0], &[1]);
    cluster.start_stores([0]).await;
    wait_until("store 0 knows the members", || !cluster.get_status(0).members.is_empty()).await;
    assert_eq!(cluster.get_consensus(0).list_unrevoked_serials(serials.to_vec()).await, serials[1..]);

    let future_log_id = Some(crate::types::create_log_id(u64::MAX, 0));
    assert!(
        cluster.get_consensus(2).node.applier.list_unrevoked_serials(serials.into(), future_log_id).await.is_empty()
    );
}

#[tokio::test]
async fn a_voter_that_kept_running_learns_the_vacated_addresses() {
    let mut cluster = start_caught_up(3).await;
    let members = cluster.get_status(0).members;
    cluster.power_off_stores([1, 2]).await;
    wait_until("store 0 does not lead", || !cluster.get_status(0).is_leader).await;
    cluster.change_address(1).await;
    cluster.change_address(2).await;
    cluster.start_stores([1, 2]).await;
    cluster.wait_until_converged().await;
    let expected: Vec<_> = members[1..].iter().map(|member| (member.id.clone(), member.address.clone())).collect();
    assert_eq!(cluster.get_consensus(0).list_vacated_addresses().await, expected);
}

#[tokio::test]
async fn a_voter_that_had_begun_to_join_records_the_vacated_addresses() {
    let mut cluster = start_caught_up(3).await;
    let member = cluster.get_status(0).members[1].clone();
    cluster.power_off_stores([1]).await;
    cluster.change_address(1).await;
    // Store 1 can ask the leader, but receives no entry, so its new Raft id does not become a voter.
    cluster.block_connections(&[0, 2], &[1]);
    cluster.start_stores([1]).await;
    wait_until("store 1 has a new Raft id", || cluster.get_raft_id(1).is_some()).await;
    // Store 2 lacks the report of store 1, so it cannot recover first.
    cluster.power_off_stores([2]).await;
    cluster.start_stores([2]).await;
    let get_vacated_addresses = || cluster.get_consensus(1).node.vacated_addresses.lock().voters.clone();
    wait_until("store 1 has recorded a vacated address", || !get_vacated_addresses().is_empty()).await;
    assert_eq!(get_vacated_addresses(), [(member.id, member.address)]);
}

#[tokio::test]
async fn the_wait_for_every_voter_ends_although_a_matched_index_stands_still() {
    let mut cluster = Cluster::start_with_stable_leader().await;
    // Each reply of store 2 comes after the append stream's timeout, for as long as new entries arrive.
    *cluster.get_disk_faults(2).latency.lock() = Duration::from_secs(3);
    cluster.write_entry(0).await;
    let leader = cluster.get_consensus(0).clone();
    let write_entries = async {
        loop {
            cluster.write_entry(0).await;
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::select! {
        result = tokio::time::timeout(super::TEST_TIMEOUT, leader.wait_for_every_voter()) => assert_eq!(result, Ok(true)),
        never = write_entries => never,
    }
    *cluster.get_disk_faults(2).latency.lock() = Duration::ZERO;
}
