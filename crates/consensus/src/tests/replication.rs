//! Clusters whose disks are intact.

use super::cluster::Cluster;

#[tokio::test]
async fn entries_survive_restarts_of_every_process() {
    for voter_count in [1, 3, 5] {
        let mut cluster = Cluster::start(voter_count).await;
        cluster.write_entries(20).await;
        let raft_ids: Vec<_> = (0..voter_count).map(|index| cluster.get_raft_id(index)).collect();
        cluster.kill_stores(0..voter_count).await;
        cluster.start_stores(0..voter_count).await;
        cluster.wait_until_converged().await;
        assert_eq!(raft_ids, (0..voter_count).map(|index| cluster.get_raft_id(index)).collect::<Vec<_>>());
    }
}

#[tokio::test]
async fn smoke() {
    let mut cluster = Cluster::create(3, 3).await;
    cluster.set_snapshot_threshold(20_000);
    let mut cluster = cluster.start_all().await;
    cluster.write_entry(3 << 20).await;
    cluster.move_leadership(1).await;
    cluster.write_entries(100).await;
    cluster.get_consensus(2).wait_for_read_barrier().await.unwrap();
    cluster.kill_stores([1]).await;
    cluster.erase_disk(1);
    cluster.write_entries(100).await;
    cluster.start_stores([1]).await;
    cluster.wait_until_converged().await;
    cluster.power_off_stores(0..3).await;
    cluster.start_stores(0..3).await;
    cluster.wait_until_converged().await;
}
