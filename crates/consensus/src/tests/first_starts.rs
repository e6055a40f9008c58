//! A history before, and just after, its first election.

use super::cluster::Cluster;
use super::{wait_for_value, wait_until};

#[tokio::test]
async fn followers_that_restart_before_their_first_snapshot_start_no_era() {
    let mut cluster = Cluster::create(3, 3).await;
    // Store 0 can neither recover nor send anything.
    cluster.block_connections(&[0], &[1, 2]);
    cluster.start_stores(0..3).await;
    wait_until("the followers run Raft", || cluster.get_raft_id(1).and(cluster.get_raft_id(2)).is_some()).await;
    let get_votes = |cluster: &Cluster| [1, 2].map(|index| cluster.get_consensus(index).node.create_report().vote);
    let votes = get_votes(&cluster);
    cluster.kill_stores([1, 2]).await;
    assert!([1, 2].iter().all(|index| !cluster.get_data_directory(*index).join("snapshot").exists()));
    cluster.start_stores([1, 2]).await;
    wait_until("the followers run Raft", || cluster.get_raft_id(1).and(cluster.get_raft_id(2)).is_some()).await;
    assert_eq!(get_votes(&cluster), votes);
    cluster.heal_network();
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn a_new_history_does_not_start_beside_another_cluster() {
    let mut cluster = Cluster::create(3, 4).await;
    cluster.start_stores(0..3).await;
    cluster.wait_until_converged().await;
    cluster.kill_stores([0]).await;
    cluster.erase_disk(0);
    cluster.initialize_store(0, 2, 1).unwrap();
    cluster.stores[0].listed_indexes.truncate(3);
    cluster.start_stores([0]).await;
    let get_outcome =
        || cluster.get_consensus(0).get_recovery_obstacle().or(cluster.get_raft_id(0).map(|id| id.to_string()));
    let obstacle = wait_for_value("store 0 waits or runs Raft", get_outcome).await;
    assert!(obstacle.contains("belong to another cluster"), "{obstacle}");
    assert_eq!(cluster.get_raft_id(0), None);
}

#[tokio::test]
async fn a_confirmation_of_the_first_start_does_not_outlast_the_next_election() {
    let mut cluster = Cluster::start(3).await;
    cluster.kill_stores([1, 2]).await;
    wait_until("store 0 waits for the others", || cluster.get_consensus(0).node.recovery_obstacle.lock().is_some())
        .await;
    let path = cluster.get_data_directory(0).join(crate::FIRST_START_FILE_NAME);
    std::fs::write(&path, "").unwrap();
    cluster.start_stores([1, 2]).await;
    wait_until("the file is deleted", || !path.exists()).await;
}
