//! Elections, partitions and transfers.

use std::sync::atomic::Ordering;

use az::SaturatingAs;
use tokio::time::timeout;

use super::cluster::{Cluster, ELECTION_TIMEOUT};
use super::{TEST_TIMEOUT, wait_until};
use crate::{MembershipError, ProposeError};

#[tokio::test]
async fn an_isolated_leader_confirms_nothing_and_its_entries_are_replaced() {
    let mut cluster = Cluster::start(3).await;
    cluster.move_leadership(0).await;
    cluster.write_entry(0).await;
    let (old_leader, term) = (cluster.get_consensus(0).clone(), cluster.get_status(0).term);
    assert_eq!(old_leader.confirm_leadership().await, Ok(term));
    cluster.isolate_store(0);
    let proposal = timeout(TEST_TIMEOUT, old_leader.propose("lost".into()));
    let (confirmation, proposal) = tokio::join!(old_leader.confirm_leadership(), proposal);
    assert!(confirmation.is_err());
    assert!(matches!(proposal, Ok(Err(ProposeError::OutcomeUnknown | ProposeError::NotLeader))));
    wait_until("store 0 has stepped down", || !cluster.get_status(0).is_leader).await;
    cluster.write_entries(5).await;
    cluster.heal_network();
    cluster.wait_until_converged().await;
    assert!(!cluster.get_process(0).history.get_contents().contains(&"lost".into()));
    // The truncation is durable, and the mark has followed it.
    cluster.kill_stores(0..3).await;
    cluster.start_stores([0, 1]).await;
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn an_isolated_or_restarted_node_does_not_raise_its_term() {
    let mut cluster = Cluster::start(3).await;
    cluster.move_leadership(0).await;
    cluster.wait_until_converged().await;
    let terms = [0, 1].map(|index| cluster.get_status(index).term);
    cluster.kill_stores([0, 2]).await;
    cluster.isolate_store(0);
    cluster.start_stores([0]).await;
    cluster.assert_unavailable(&[0, 1]).await;
    assert_eq!([0, 1].map(|index| cluster.get_status(index).term), terms);
    assert_eq!([0, 1].map(|index| cluster.get_status(index).leader), [None, None]);
}

#[tokio::test]
async fn a_leader_transfers_leadership_before_it_shuts_down() {
    let mut cluster = Cluster::start_with_stable_leader().await;
    cluster.get_consensus(0).shut_down().await;
    assert!(!cluster.get_status(0).is_leader);
    assert!(cluster.get_status(0).term <= cluster.get_status(1).term.max(cluster.get_status(2).term));
    assert!(cluster.find_leader().is_some(), "the successor must lead when `shut_down` returns");
    cluster.check_histories(&[1, 2]).await;
}

#[tokio::test]
async fn confirmation_does_not_wait_for_the_state_machine_or_the_log() {
    let mut cluster = Cluster::start_with_stable_leader().await;
    let term = cluster.get_status(0).term;
    let set_stalled = |cluster: &Cluster, is_stalled, disk_count| {
        (0..3).for_each(|index| cluster.get_process(index).history.is_stalled.store(is_stalled, Ordering::SeqCst));
        (0..disk_count).for_each(|index| cluster.get_disk_faults(index).is_stalled.store(is_stalled, Ordering::SeqCst));
    };
    for disk_count in [0, 3] {
        set_stalled(&cluster, true, disk_count);
        for _ in 0..1500 {
            cluster.get_consensus(0).propose_detached("stalled".into());
            tokio::task::yield_now().await;
        }
        for _ in 0..4 {
            tokio::time::sleep(ELECTION_TIMEOUT).await;
            assert_eq!(cluster.get_consensus(0).confirm_leadership().await, Ok(term));
        }
    }
    set_stalled(&cluster, false, 3);
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn a_leader_hands_over_to_its_only_responsive_follower() {
    let mut cluster = Cluster::start_with_stable_leader().await;
    cluster.kill_stores([1]).await;
    cluster.write_entries(3).await;
    assert_eq!(cluster.get_consensus(0).transfer_leadership(None).await, Ok(cluster.stores[2].id.clone()));
    assert_eq!(cluster.get_consensus(0).transfer_leadership(None).await, Err(MembershipError::NotLeader));
    cluster.write_entry(2).await;
}

#[tokio::test]
async fn a_sole_voter_accepts_writes_after_a_transfer_to_a_node_that_has_been_removed() {
    let mut cluster = Cluster::start(1).await;
    cluster.write_entry(0).await;
    let (node, removed) = (cluster.get_consensus(0).node.clone(), "removed".parse().unwrap());
    let instance = node.get_leading_instance().unwrap();
    let result = node.hand_over(&instance, instance.raft_id + 1, &removed).await;
    assert_eq!(result, Err(MembershipError::OutcomeUnknown));
    cluster.write_entry(1).await;
}

/// Returns three running voters without a leader.
async fn start_without_election_timeout() -> Cluster {
    let mut cluster = Cluster::create(3, 3).await;
    // Only a detected exit can start an election before the test times out.
    let election_timeout = TEST_TIMEOUT + std::time::Duration::from_secs(10);
    cluster
        .stores
        .iter_mut()
        .for_each(|store| store.config.election_timeout_ms = election_timeout.as_millis().saturating_as::<u64>());
    cluster.start_stores(0..3).await;
    wait_until("every store runs Raft", || (0..3).all(|index| cluster.get_raft_id(index).is_some())).await;
    cluster
}

#[tokio::test]
async fn a_leader_that_exits_before_its_followers_link_to_it_is_replaced_without_the_election_timeout() {
    let mut cluster = start_without_election_timeout().await;
    cluster.block_connections(&[1, 2], &[0]);
    cluster.get_consensus(0).node.get_instance().unwrap().raft.trigger().elect(false).await.unwrap();
    wait_until("every store follows store 0", || (0..3).all(|index| cluster.get_status(index).leader.is_some())).await;
    cluster.kill_stores([0]).await;
    wait_until("another store leads", || cluster.find_leader().is_some()).await;
}

#[tokio::test]
async fn a_leader_that_exits_is_replaced_without_the_election_timeout() {
    let mut cluster = start_without_election_timeout().await;
    cluster.get_consensus(0).node.get_instance().unwrap().raft.trigger().elect(false).await.unwrap();
    wait_until("store 0 leads", || cluster.get_status(0).is_leader).await;
    // After a transfer, both followers have their membership, and link to the leader at once.
    cluster.move_leadership(1).await;
    cluster.move_leadership(0).await;
    cluster.write_entries(20).await;
    let term = cluster.get_status(0).term;
    cluster.kill_stores([0]).await;
    wait_until("another store leads", || [1, 2].iter().any(|index| cluster.get_status(*index).is_leader)).await;
    assert_eq!(cluster.get_status(cluster.wait_for_leader().await).term, term + 1, "the vote must not split");
}

#[tokio::test]
async fn a_follower_that_alone_suspects_the_leader_deposes_nobody() {
    let mut cluster = Cluster::start_with_stable_leader().await;
    let (term, follower) = (cluster.get_status(0).term, cluster.get_consensus(1).node.get_instance().unwrap());
    cluster.block_connections(&[0], &[1]);
    wait_until("store 1 suspects the leader", || follower.suspected_since.borrow().is_some()).await;
    tokio::time::sleep(cluster.stores[1].config.get_election_timeout()).await;
    assert_eq!(cluster.get_consensus(0).confirm_leadership().await, Ok(term));
    cluster.write_entry(0).await;
}

#[tokio::test]
async fn a_voter_that_replays_its_log_has_not_caught_up_and_is_no_successor() {
    let mut cluster = Cluster::start_with_stable_leader().await;
    cluster.kill_stores([1]).await;
    cluster.isolate_store(1);
    cluster.start_stores([1]).await;
    cluster.get_process(1).history.is_stalled.store(true, Ordering::SeqCst);
    cluster.heal_network();
    wait_until("store 1 follows", || cluster.get_status(1).is_admitted && cluster.get_status(1).leader.is_some()).await;
    let (leader, id) = (cluster.get_consensus(0), cluster.stores[1].id.clone());
    assert_eq!(leader.transfer_leadership(Some(&id)).await, Err(crate::MembershipError::Lagging(id)));
    assert_eq!(leader.transfer_leadership(None).await, Ok(cluster.stores[2].id.clone()));
    assert!(!cluster.get_status(1).has_caught_up);
    cluster.get_process(1).history.is_stalled.store(false, Ordering::SeqCst);
    wait_until("store 1 has caught up", || cluster.get_status(1).has_caught_up).await;
}
