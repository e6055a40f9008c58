//! No majority of admitted voters is left.

use az::SaturatingAs;

use super::cluster::{Cluster, ELECTION_TIMEOUT};
use super::{check_concurrently, wait_until};

#[tokio::test]
async fn recovery_from_a_total_power_loss_waits_for_every_voter() {
    check_concurrently([3, 5], async |voter_count| {
        let mut cluster = Cluster::start(voter_count).await;
        cluster.write_entries(5).await;
        cluster.power_off_stores(0..voter_count).await;
        cluster.start_stores(1..voter_count).await;
        cluster.assert_unavailable(&cluster.list_others(0)).await;
        cluster.start_stores([0]).await;
        cluster.wait_until_converged().await;
        // Recovery has made new marks.
        cluster.kill_stores(0..voter_count).await;
        cluster.start_stores(1..voter_count).await;
        cluster.wait_until_converged().await;
    })
    .await;
}

#[tokio::test]
async fn only_the_most_advanced_log_can_win() {
    let mut cluster = Cluster::start(3).await;
    let old_disk = cluster.copy_disk(1).await;
    cluster.commit_without_store_2().await;
    cluster.power_off_stores(0..3).await;
    cluster.restore_disk(1, &old_disk);
    // Store 0 answers the others, but cannot ask them, so it neither recovers nor campaigns.
    cluster.block_connections(&[0], &[1, 2]);
    cluster.start_stores(0..3).await;
    wait_until("stores 1 and 2 run", || cluster.get_raft_id(1).and(cluster.get_raft_id(2)).is_some()).await;
    cluster.assert_unavailable(&[1, 2]).await;
    // They have no marks yet, so a restart does not admit them either.
    cluster.isolate_store(0);
    cluster.kill_stores([1, 2]).await;
    cluster.start_stores([1, 2]).await;
    cluster.assert_unavailable(&[1, 2]).await;
    cluster.heal_network();
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn a_recovering_voter_neither_elects_nor_is_elected_by_an_admitted_voter_that_lags() {
    check_concurrently([false, true], async |is_recovering_voter_ahead| {
        let mut cluster = Cluster::start(3).await;
        let mut old_disk = cluster.copy_disk(1).await;
        cluster.commit_without_store_2().await;
        if is_recovering_voter_ahead {
            old_disk = cluster.copy_disk(1).await;
            cluster.write_entries(5).await;
        }
        cluster.power_off_stores([0, 1]).await;
        match is_recovering_voter_ahead {
            true => cluster.restore_disk(1, &old_disk),
            false => cluster.erase_disk(1),
        }
        cluster.block_connections(&[0], &[1, 2]);
        cluster.start_stores(0..3).await;
        wait_until("store 1 runs", || cluster.get_raft_id(1).is_some()).await;
        cluster.assert_unavailable(&[1, 2]).await;
        cluster.heal_network();
        cluster.wait_until_converged().await;
    })
    .await;
}

#[tokio::test]
async fn one_intact_log_restores_a_damaged_and_an_empty_disk() {
    let mut cluster = Cluster::start(3).await;
    let damaged_content = cluster.get_last_content();
    cluster.write_entries(5).await;
    cluster.wait_until_converged().await;
    cluster.power_off_stores(0..3).await;
    cluster.corrupt_file(0, "log", &damaged_content);
    cluster.erase_disk(1);
    cluster.start_stores(0..3).await;
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn the_intact_prefixes_of_torn_logs_recover() {
    let mut cluster = Cluster::start_with_stable_leader().await;
    // It must be the last write. Its proposer is taken to have lost power before the reply.
    cluster.get_consensus(cluster.wait_for_leader().await).propose("torn".into()).await.unwrap();
    let is_applied = |index| cluster.get_process(index).history.get_contents().contains(&"torn".into());
    wait_until("every log has the entry", || (0..3).all(is_applied)).await;
    cluster.power_off_stores(0..3).await;
    (0..3).for_each(|index| cluster.corrupt_file(index, "log", b"torn"));
    cluster
        .stores
        .iter_mut()
        .for_each(|store| store.config.election_timeout_ms = ELECTION_TIMEOUT.as_millis().saturating_as::<u64>());
    cluster.start_stores(0..3).await;
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn a_proven_loss_of_committed_entries_needs_an_operator() {
    for is_mark_the_evidence in [true, false] {
        let mut cluster = Cluster::start(1).await;
        let old_disk = cluster.copy_disk(0).await;
        let damaged_content = cluster.get_last_content();
        cluster.write_entries(2).await;
        if is_mark_the_evidence {
            cluster.kill_stores([0]).await;
            cluster.restore_disk(0, &old_disk);
        } else {
            cluster.power_off_stores([0]).await;
            cluster.corrupt_file(0, "log", &damaged_content);
        }
        // The first attempt must leave the evidence for the second.
        for _ in 0..2 {
            cluster.start_stores([0]).await;
            let failure = cluster.wait_for_failure(0).await;
            assert!(failure.contains("store init --from-data-directory"), "{failure}");
            cluster.kill_stores([0]).await;
        }
    }
}

#[tokio::test]
async fn empty_disks_never_start_a_cluster() {
    let mut cluster = Cluster::create(3, 3).await;
    cluster.erase_disk(0);
    cluster.start_stores(0..3).await;
    cluster.assert_unavailable(&[0, 1, 2]).await;
    assert!((0..3).all(|index| cluster.get_raft_id(index).is_none()));
}

#[tokio::test]
async fn a_disk_from_before_the_cluster_grew_does_not_lead_alone() {
    let mut cluster = Cluster::create(1, 2).await;
    cluster.start_stores([0, 1]).await;
    cluster.check_histories(&[0]).await;
    cluster.kill_stores([1]).await;
    let old_disk = cluster.copy_disk(0).await;
    cluster.start_stores([1]).await;
    cluster.get_consensus(0).add_voter(&cluster.stores[1].id).await.unwrap();
    cluster.wait_until_converged().await;
    cluster.power_off_stores([0, 1]).await;
    cluster.restore_disk(0, &old_disk);
    cluster.start_stores([0]).await;
    cluster.assert_unavailable(&[0]).await;
    cluster.start_stores([1]).await;
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn a_peer_of_another_cluster_does_not_affect_recovery() {
    let mut cluster = Cluster::create(3, 4).await;
    cluster.start_stores(0..3).await;
    cluster.wait_until_converged().await;
    cluster.power_off_stores(0..3).await;
    cluster.initialize_store(3, 2, 4).unwrap();
    cluster.start_stores([3, 0, 1, 2]).await;
    cluster.check_histories(&[0, 1, 2]).await;
    assert_eq!(cluster.get_raft_id(3), None);
}

#[tokio::test]
async fn only_a_voter_that_recovers_with_its_disk_has_vacated_its_address() {
    let mut cluster = Cluster::start(3).await;
    cluster.write_entries(5).await;
    cluster.wait_until_converged().await;
    let members = cluster.get_status(0).members;
    cluster.power_off_stores(0..3).await;
    cluster.change_address(0).await;
    cluster.change_address(1).await;
    cluster.erase_disk(1);
    cluster.start_stores(0..3).await;
    cluster.wait_until_converged().await;
    let leader = cluster.get_consensus(cluster.wait_for_leader().await);
    assert_eq!(leader.list_vacated_addresses().await, [(members[0].id.clone(), members[0].address.clone())]);
}

#[tokio::test]
async fn a_commit_does_not_show_that_every_voter_holds_the_entry() {
    let mut cluster = Cluster::start(3).await;
    cluster.commit_without_store_2().await;
    assert!(!cluster.get_consensus(cluster.wait_for_leader().await).wait_for_every_voter().await);
}
