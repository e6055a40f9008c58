//! Data directories that are copied to another path or machine, so that two disks have had one Raft id.

use std::path::PathBuf;

use super::cluster::{Cluster, copy_directory};
use super::{check_concurrently, wait_until};
use crate::{ConsensusConfig, TERMS_PER_ERA};

/// Gives a stopped store a copy of its directory, and returns its former configuration.
fn move_disk(cluster: &mut Cluster, index: usize, is_other_machine: bool) -> ConsensusConfig {
    let config = &mut cluster.stores[index].config;
    let (former_config, get_new_path) = (config.clone(), |path: &PathBuf| path.with_extension("moved"));
    config.data_directory = get_new_path(&config.data_directory);
    if is_other_machine {
        config.runtime_directory = config.runtime_directory.as_ref().map(get_new_path);
    }
    copy_directory(&former_config.data_directory, &config.data_directory);
    former_config
}

#[tokio::test]
async fn a_former_disk_forms_no_majority_after_a_recovery_without_it() {
    check_concurrently([false, true], async |is_other_machine| {
        let mut cluster = Cluster::start(3).await;
        cluster.kill_stores(0..3).await;
        let [former_config, ..] = [0, 1, 2].map(|index| move_disk(&mut cluster, index, is_other_machine));
        cluster = cluster.start_all().await;
        cluster.commit_without_store_2().await;
        cluster.kill_stores([0, 1]).await;
        cluster.stores[0].config = former_config;
        cluster.start_stores([0, 2]).await;
        cluster.assert_unavailable(&[0, 2]).await;
        cluster.start_stores([1]).await;
        cluster.wait_until_converged().await;
    })
    .await;
}

#[tokio::test]
async fn a_voter_that_keeps_running_records_the_recovery_of_the_others() {
    let mut cluster = Cluster::start(3).await;
    cluster.move_leadership(2).await;
    cluster.kill_stores([0, 1]).await;
    wait_until("store 2 does not lead", || !cluster.get_status(2).is_leader).await;
    let [former_config, _] = [0, 1].map(|index| move_disk(&mut cluster, index, true));
    cluster.start_stores([0, 1]).await;
    cluster.wait_until_converged().await;
    cluster.commit_without_store_2().await;
    cluster.kill_stores([0, 1]).await;
    cluster.stores[0].config = former_config;
    cluster.start_stores([0, 2]).await;
    cluster.assert_unavailable(&[0, 2]).await;
    cluster.start_stores([1]).await;
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn a_return_of_every_voter_to_its_former_path_starts_an_era() {
    check_concurrently([1, 3], async |voter_count| {
        let mut cluster = Cluster::start(voter_count).await;
        let former_era = cluster.get_status(0).term / TERMS_PER_ERA;
        cluster.kill_stores(0..voter_count).await;
        let former_configs = Vec::from_iter((0..voter_count).map(|index| move_disk(&mut cluster, index, false)));
        cluster = cluster.start_all().await;
        cluster.kill_stores(0..voter_count).await;
        cluster.stores.iter_mut().zip(former_configs).for_each(|(store, config)| store.config = config);
        cluster.start_stores(0..voter_count).await;
        assert!(cluster.get_status(cluster.wait_for_leader().await).term / TERMS_PER_ERA > former_era);
    })
    .await;
}
