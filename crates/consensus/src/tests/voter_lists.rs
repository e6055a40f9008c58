//! Recoveries in which the surviving logs list other voters than those that hold the acknowledged entries.

use std::collections::BTreeSet;

use super::cluster::Cluster;
use super::{History, check_concurrently, wait_until};
use crate::configuration_check::{Mismatch, find_mismatch};
use crate::membership::change_voters;
use crate::types::Membership;
use crate::{MembershipError, StateMachine, create_cluster};

async fn add_voter(cluster: &Cluster, index: usize) {
    let id = &cluster.stores[index].id;
    while let Err(error) = cluster.get_consensus(cluster.wait_for_leader().await).add_voter(id).await {
        assert!(matches!(error, MembershipError::NotLeader | MembershipError::OutcomeUnknown), "{error}");
    }
}

/// Returns the names in each voter set of each membership entry in the log of store `index`, oldest first.
fn list_voter_sets(cluster: &Cluster, index: usize) -> Vec<Vec<BTreeSet<String>>> {
    let memberships = parking_lot::Mutex::new(Vec::new());
    cluster.get_consensus(index).node.storage.find_membership(|membership: &Membership| {
        let get_name = |raft_id| membership.get_node(raft_id).unwrap().name.to_string();
        let sets = membership.get_joint_config().iter().map(|voters| voters.iter().map(get_name).collect());
        memberships.lock().insert(0, sets.collect());
        false
    });
    memberships.into_inner()
}

/// The first entry of a change may be the only one that a surviving log holds, and may never have been committed.
#[tokio::test]
async fn the_first_entry_of_every_change_names_the_old_and_the_new_voters() {
    let mut cluster = Cluster::create(1, 5).await;
    cluster.stores.iter_mut().for_each(|store| store.config.election_timeout_ms = 3000);
    cluster.start_stores(0..5).await;
    cluster.check_histories(&[0]).await;
    for index in 1..5 {
        add_voter(&cluster, index).await;
    }
    for index in (1..5).rev() {
        cluster.get_consensus(0).remove_voter(&cluster.stores[index].id).await.unwrap();
    }
    let mut voter_sets = list_voter_sets(&cluster, 0);
    voter_sets.dedup();
    let sizes: Vec<Vec<_>> = voter_sets.iter().map(|sets| sets.iter().map(BTreeSet::len).collect()).collect();
    let steps = [1, 2, 3, 4, 5, 4, 3, 2, 1].windows(2).flat_map(|step| [step.to_vec(), vec![step[1]]]);
    assert_eq!(sizes, [vec![1]].into_iter().chain(steps).collect::<Vec<_>>());
}

#[tokio::test]
async fn recovery_waits_for_a_voter_that_only_the_configuration_of_one_node_names() {
    let mut cluster = Cluster::create(3, 5).await;
    cluster.start_stores(0..3).await;
    cluster.wait_until_converged().await;
    cluster.power_off_stores([0]).await;
    cluster.start_stores([3, 4]).await;
    add_voter(&cluster, 3).await;
    add_voter(&cluster, 4).await;
    cluster.wait_until_converged().await;
    cluster.power_off_stores(1..5).await;
    for index in [1, 2] {
        cluster.erase_disk(index);
    }
    for index in [0, 1] {
        cluster.stores[index].listed_indexes = vec![0, 1, 2];
    }
    cluster.start_stores(0..3).await;
    cluster.assert_unavailable(&[0, 1, 2]).await;
    assert!((0..3).all(|index| cluster.get_raft_id(index).is_none()));
    cluster.start_stores([3, 4]).await;
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn only_the_first_start_of_an_initial_directory_ignores_a_silent_address() {
    let mut cluster = Cluster::create(3, 4).await;
    let image = tempfile::tempdir().unwrap();
    std::fs::copy(cluster.get_data_directory(0).join("snapshot"), image.path().join("snapshot")).unwrap();
    cluster.start_stores(0..3).await;
    cluster.write_entries(1).await;
    cluster.power_off_stores(0..3).await;
    cluster.restore_disk(0, image.path());
    (1..3).for_each(|index| cluster.erase_disk(index));
    cluster.start_stores(0..3).await;
    let has_obstacle =
        |index| cluster.get_consensus(index).get_recovery_obstacle().is_some_and(|text| text.contains("--stores"));
    wait_until("each store waits for store 3", || (0..3).all(has_obstacle)).await;
    assert!((0..3).all(|index| cluster.get_raft_id(index).is_none()));
}

#[tokio::test]
async fn an_image_of_an_initial_directory_elects_no_leader_until_its_first_start_is_confirmed() {
    check_concurrently([1, 3], async |voter_count| {
        let mut cluster = Cluster::create(voter_count, voter_count).await;
        let image = tempfile::tempdir().unwrap();
        std::fs::copy(cluster.get_data_directory(0).join("snapshot"), image.path().join("snapshot")).unwrap();
        cluster.start_stores(0..voter_count).await;
        cluster.write_entries(1).await;
        cluster.power_off_stores(0..voter_count).await;
        cluster.restore_disk(0, image.path());
        (1..voter_count).for_each(|index| cluster.erase_disk(index));
        cluster.start_stores(0..voter_count).await;
        let get_obstacle = |index| cluster.get_consensus(index).get_recovery_obstacle().unwrap_or_default();
        let is_waiting = |index| get_obstacle(index).contains("confirm-first-start");
        wait_until("each store waits for the confirmation", || (0..voter_count).all(is_waiting)).await;
        assert!((0..voter_count).all(|index| cluster.get_raft_id(index).is_none()));

        let confirmation_path = cluster.get_data_directory(0).join("confirm-first-start");
        std::fs::write(&confirmation_path, "").unwrap();
        cluster.wait_for_leader().await;
        assert!(!confirmation_path.exists());
    })
    .await;
}

#[tokio::test]
async fn a_restart_before_the_other_voters_run_keeps_the_proof_of_the_first_start() {
    let mut cluster = Cluster::create(3, 3).await;
    cluster.start_stores([0]).await;
    cluster.kill_stores([0]).await;
    cluster.start_stores(0..3).await;
    cluster.write_entries(1).await;
}

#[tokio::test]
async fn a_node_is_added_only_once_every_running_voter_lists_it() {
    check_concurrently([1, 3], async |voter_count| {
        let mut cluster = Cluster::create(voter_count, voter_count + 1).await;
        cluster.stores[voter_count - 1].listed_indexes.pop();
        cluster.start_stores(0..=voter_count).await;
        cluster.check_histories(&Vec::from_iter(0..voter_count)).await;
        let new_store = &cluster.stores[voter_count];
        let refusal = loop {
            match cluster.get_consensus(cluster.wait_for_leader().await).add_voter(&new_store.id).await {
                Err(MembershipError::NotLeader) => {}
                outcome => break outcome,
            }
        };
        let (node, address) = (new_store.id.clone(), new_store.proxy.address.to_string());
        let voters = vec![cluster.stores[voter_count - 1].id.to_string()];
        assert_eq!(refusal, Err(MembershipError::UnlistedNode { node, address, voters }));

        cluster.kill_stores([voter_count - 1]).await;
        cluster.stores[voter_count - 1].listed_indexes.push(voter_count);
        cluster.start_stores([voter_count - 1]).await;
        add_voter(&cluster, voter_count).await;
        cluster.wait_until_converged().await;
    })
    .await;
}

#[tokio::test]
async fn a_node_stops_if_its_leader_lacks_an_entry_that_it_has_applied() {
    let mut cluster = Cluster::start(3).await;
    cluster.wait_until_converged().await;
    let consensus = cluster.get_consensus(0).clone();
    cluster.kill_stores([1, 2]).await;
    wait_until("store 0 does not lead", || !cluster.get_status(0).is_leader).await;
    let applied = consensus.node.applier.last_applied.borrow().unwrap();
    super::raft_peer::append_conflicting_entry(&cluster, applied).await;
    let failure = cluster.wait_for_failure(0).await;
    assert!(failure.contains("which this node has applied"), "{failure}");
}

#[tokio::test]
async fn recovery_waits_for_a_voter_whose_removal_was_not_committed() {
    check_concurrently([3, 5], async |voter_count| {
        let mut cluster = Cluster::create(voter_count, voter_count).await;
        // The operator has already deleted the address, so only the log can name the removed voter.
        cluster.stores.iter_mut().for_each(|store| store.listed_indexes.truncate(voter_count - 1));
        cluster.stores.iter_mut().for_each(|store| store.config.election_timeout_ms = 1000);
        let mut cluster = cluster.start_all().await;
        cluster.move_leadership(0).await;
        cluster.wait_until_converged().await;
        let instance = cluster.get_consensus(0).node.get_instance().unwrap();
        let remaining_ids = (0..voter_count - 1).map(|index| cluster.get_raft_id(index).unwrap()).collect();
        let old_index = instance.get_membership().log_id().unwrap().index;
        cluster.kill_stores(1..voter_count).await;
        tokio::select! {
            outcome = change_voters(&instance, remaining_ids) => panic!("the change ended with {outcome:?}"),
            () = wait_until("it is appended", || instance.get_membership().log_id().unwrap().index > old_index) => {}
        }
        cluster.kill_stores([0]).await;

        // A bare majority acknowledges entries, and all of it but the removed voter loses them.
        let (first_writer, removed) = (voter_count / 2, voter_count - 1);
        cluster.start_stores(first_writer..voter_count).await;
        cluster.write_entries(3).await;
        cluster.power_off_stores(first_writer..voter_count).await;
        (first_writer..removed).for_each(|index| cluster.erase_disk(index));
        cluster.start_stores(0..removed).await;
        cluster.assert_unavailable(&Vec::from_iter(0..removed)).await;
        assert!((first_writer..removed).all(|index| cluster.get_raft_id(index).is_none()));
        cluster.start_stores([removed]).await;
        cluster.wait_until_converged().await;
    })
    .await;
}

#[tokio::test]
async fn an_empty_node_that_reaches_two_leaders_joins_neither() {
    let mut cluster = Cluster::create(1, 3).await;
    let voters = [(cluster.stores[1].id.clone(), cluster.stores[1].proxy.address.to_string())];
    let write_state = History::default().capture_snapshot();
    create_cluster(cluster.get_data_directory(1), 2, &voters[0].0, &voters, write_state).unwrap();
    (0..2).for_each(|index| cluster.stores[index].listed_indexes = vec![index]);
    cluster.start_stores([0, 1]).await;
    wait_until("both clusters have a leader", || (0..2).all(|index| cluster.get_status(index).is_leader)).await;
    cluster.start_stores([2]).await;
    cluster.assert_unavailable(&[2]).await;
    assert_eq!(cluster.get_consensus(2).node.storage.get_cluster_id(), None);
}

#[tokio::test]
async fn a_running_node_notices_a_spare_address_and_an_unlisted_voter() {
    let mut cluster = Cluster::create(3, 4).await;
    cluster.stores[0].listed_indexes = vec![1, 3];
    cluster.stores[1].listed_indexes = vec![0, 1, 2];
    cluster.start_stores(0..3).await;
    cluster.wait_until_converged().await;
    let unused_addresses = vec![cluster.stores[3].proxy.address.to_string()];
    let expected = Mismatch { unused_addresses, unlisted_voters: vec!["store-2".to_owned()] };
    assert_eq!(find_mismatch(&cluster.get_consensus(0).node).await, expected);
    assert_eq!(find_mismatch(&cluster.get_consensus(1).node).await, Mismatch::default());
}
