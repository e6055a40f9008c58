//! One voter returns with an old, empty or damaged disk.

use super::cluster::{Cluster, ELECTION_TIMEOUT};
use super::{check_concurrently, wait_until};

#[derive(Clone, Copy, Debug)]
enum Fault {
    /// The disk is restored from a copy, and the mark shows it.
    OldDisk,
    OldDiskAfterReboot,
    EmptyDisk,
    DamagedLog,
    DamagedSnapshot,
}

const FAULTS: [Fault; 5] =
    [Fault::OldDisk, Fault::OldDiskAfterReboot, Fault::EmptyDisk, Fault::DamagedLog, Fault::DamagedSnapshot];

/// Returns a cluster in which store 1 is stopped, and has lost acknowledged entries that only store 0 still has.
async fn create_fault(fault: Fault) -> Cluster {
    let mut cluster = Cluster::start(3).await;
    let old_disk = cluster.copy_disk(1).await;
    cluster.commit_without_store_2().await;
    let damaged_content = cluster.get_last_content();
    cluster.write_entries(2).await;
    match fault {
        Fault::OldDiskAfterReboot => cluster.power_off_stores([1]).await,
        _ => cluster.kill_stores([1]).await,
    }
    match fault {
        Fault::OldDisk | Fault::OldDiskAfterReboot => cluster.restore_disk(1, &old_disk),
        Fault::EmptyDisk => cluster.erase_disk(1),
        Fault::DamagedLog => cluster.corrupt_file(1, "log", &damaged_content),
        Fault::DamagedSnapshot => cluster.corrupt_file(1, "snapshot", b"store-2"),
    }
    cluster
}

/// Stores 1 and 2 are a majority without the entries. They must not elect a leader until store 0 is back.
async fn check_no_majority_forms(fault: Fault) {
    let mut cluster = create_fault(fault).await;
    cluster.kill_stores([0]).await;
    cluster.start_stores([1, 2]).await;
    cluster.assert_unavailable(&[1, 2]).await;
    // A second start must not find a mark that the first one made.
    cluster.kill_stores([1]).await;
    cluster.start_stores([1]).await;
    cluster.assert_unavailable(&[1, 2]).await;
    assert!(!cluster.get_status(1).is_admitted);
    cluster.start_stores([0]).await;
    cluster.wait_until_converged().await;
}

async fn check_rejoin_under_new_id(fault: Fault) {
    let mut cluster = create_fault(fault).await;
    cluster.start_stores([2]).await;
    cluster.wait_until_converged().await;
    let membership = cluster.get_consensus(0).node.storage.get_membership().unwrap();
    cluster.start_stores([1]).await;
    cluster.wait_until_converged().await;
    assert!(membership.get_node(&cluster.get_raft_id(1).unwrap()).is_none(), "store 1 kept its Raft id");
    // It counts as a voter, also after a restart.
    cluster.kill_stores([0, 1]).await;
    cluster.start_stores([1]).await;
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn a_voter_that_lost_entries_forms_no_majority() {
    check_concurrently(FAULTS, check_no_majority_forms).await;
}

#[tokio::test]
async fn a_voter_that_lost_entries_rejoins_under_a_new_id() {
    check_concurrently(FAULTS, check_rejoin_under_new_id).await;
}

/// The two intact voters have no leader when store 1 returns.
async fn check_return_during_election(is_election_possible: bool) {
    let mut cluster = create_fault(Fault::DamagedLog).await;
    cluster.start_stores([2]).await;
    cluster.wait_until_converged().await;
    let membership = cluster.get_consensus(0).node.storage.get_membership().unwrap();
    cluster.block_connections(&[0, 2], &[0, 2]);
    wait_until("no store leads", || cluster.find_leader().is_none()).await;
    cluster.start_stores([1]).await;
    if is_election_possible {
        tokio::time::sleep(2 * ELECTION_TIMEOUT).await;
        cluster.heal_network();
    }
    wait_until("store 1 runs Raft", || cluster.get_raft_id(1).is_some()).await;
    assert_eq!(membership.get_node(&cluster.get_raft_id(1).unwrap()).is_none(), is_election_possible);
    cluster.heal_network();
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn a_returning_voter_resumes_its_id_only_if_the_intact_majority_elects_no_leader() {
    check_concurrently([true, false], check_return_during_election).await;
}

#[tokio::test]
async fn a_leader_that_counts_on_lost_entries_is_deposed() {
    let mut cluster = Cluster::create(3, 3).await;
    // The leader must outlast the restarts below without stepping down.
    cluster.stores[0].config.election_timeout_ms = 600;
    cluster.stores[1..].iter_mut().for_each(|store| store.config.election_timeout_ms = 300);
    let mut cluster = cluster.start_all().await;
    let old_disk = cluster.copy_disk(1).await;
    cluster.commit_without_store_2().await;
    let term = cluster.get_status(0).term;
    cluster.power_off_stores([1, 2]).await;
    cluster.restore_disk(1, &old_disk);
    cluster.start_stores([1, 2]).await;
    cluster.wait_until_converged().await;
    assert!(cluster.get_status(0).term > term);
}

#[tokio::test]
async fn two_of_five_voters_rejoin_while_writes_continue() {
    let mut cluster = Cluster::start(5).await;
    cluster.move_leadership(0).await;
    cluster.power_off_stores([3, 4]).await;
    cluster.erase_disk(3);
    cluster.start_stores([3, 4]).await;
    cluster.write_entries(200).await;
    cluster.wait_until_converged().await;
    cluster.kill_stores([0, 1]).await;
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn a_node_whose_rejoin_is_interrupted_resumes_its_old_id() {
    let mut cluster = Cluster::start(3).await;
    cluster.move_leadership(0).await;
    let old_disks = [cluster.copy_disk(0).await, cluster.copy_disk(1).await];
    cluster.move_leadership(0).await;
    cluster.write_entries(5).await;
    cluster.wait_until_converged().await;
    let old_raft_id = cluster.get_raft_id(2);
    cluster.power_off_stores([2]).await;
    // Store 2 reaches the leader and takes a new id, but receives nothing under it.
    cluster.block_connections(&[0, 1], &[2]);
    cluster.start_stores([2]).await;
    wait_until("store 2 has a new id", || cluster.get_raft_id(2).is_some()).await;
    assert!(!cluster.get_status(2).is_admitted);
    // Now only store 2 has the acknowledged entries.
    cluster.power_off_stores([0, 1]).await;
    cluster.restore_disk(0, &old_disks[0]);
    cluster.restore_disk(1, &old_disks[1]);
    cluster.heal_network();
    cluster.start_stores([0, 1]).await;
    cluster.wait_until_converged().await;
    assert_eq!(cluster.get_raft_id(2), old_raft_id);
}

#[tokio::test]
async fn a_node_of_another_cluster_stays_out() {
    let mut cluster = Cluster::start(3).await;
    cluster.kill_stores([2]).await;
    cluster.erase_disk(2);
    cluster.initialize_store(2, 2, 3).unwrap();
    cluster.start_stores([2]).await;
    cluster.assert_unavailable(&[2]).await;
    cluster.check_histories(&[0, 1]).await;
    assert_eq!(cluster.get_raft_id(2), None);
    assert!(cluster.get_process(2).history.get_contents().is_empty());
}
