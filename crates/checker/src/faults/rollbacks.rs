//! Faults that lose committed writes: restores of a backup, and the loss of a majority's disks.
//!
//! The load's writes are held back at the two moments that the judge must know: the state that survives, and the end of
//! the old history.

use std::ffi::OsStr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use az::SaturatingAs;
use epochwall_harness::cluster::{LocalCluster, Partition, RestartDisk, Role};
use epochwall_harness::workload::PartitionDirection;
use epochwall_policy::Id;
use rand::Rng;
use rand::seq::SliceRandom;
use tokio::sync::RwLockWriteGuard;
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};

use super::actions::FaultPlan;
use super::catalog::Action;
use super::nodes::{get_cluster_status, list_ids};
use super::{Injector, MIN_SNAPSHOT_AGE, retry_until_recovered};
use crate::history::{Promise, Record, Restore};

pub struct Backup {
    path: PathBuf,
    revision: u64,
}

impl<'a> Injector<'a> {
    pub(super) async fn restore_backup(&mut self, plan: &FaultPlan) -> Result<()> {
        let load = self.load;
        let backup = match self.backup.take().filter(|_| self.random.random()) {
            Some(backup) => backup,
            None => self.download_backup().await?,
        };
        let mut duration = plan.duration;
        if plan.action == Action::RestoreShorterLease {
            let status = retry_until_recovered(load, async || get_cluster_status(load).await).await?;
            duration = Duration::from_millis(status.lease.max_duration_ms);
            let set_lease =
                async || Ok(load.injector_client.set_lease(duration.as_millis().saturating_as::<u64>()).await?);
            retry_until_recovered(load, set_lease).await?;
            sleep(load.settings.lease).await;
        }
        sleep(MIN_SNAPSHOT_AGE).await;
        let mut rollback_count = self.hold_writes().await?;
        let _partition = self.partition_hosts(plan)?;
        *rollback_count += 1;
        let store = &plan.nodes[0];
        self.stop_control_plane()?;
        self.start_history(store, &["--from-backup".as_ref(), backup.path.as_ref()], backup.revision).await?;
        drop(rollback_count);
        self.backup = Some(backup);
        sleep(duration).await;
        Ok(())
    }

    pub(super) async fn lose_majority(&mut self, plan: &FaultPlan) -> Result<()> {
        let (cluster, load) = (self.cluster, self.load);
        let mut stores = list_ids(cluster.get_manifest(), Role::Store);
        stores.shuffle(&mut self.random);
        let (majority, minority) = stores.split_at(stores.len() / 2 + 1);
        let copy_disk =
            |id: &Id| (plan.action == Action::OldMajority).then(|| cluster.snapshot_disk(id.as_str())).transpose();
        let old_disks = block_in_place(|| majority.iter().map(copy_disk).collect::<Result<Vec<_>>>())?;

        let rollback_count = self.hold_writes().await?;
        let source_revision = self.get_revision().await?;
        // A store answers a read only once it has applied every committed write.
        for (_, client) in load.stores.iter().filter(|(id, _)| minority.contains(id)) {
            retry_until_recovered(load, async || Ok(client.get_identity().await?)).await?;
        }
        self.apply_to_nodes(minority, LocalCluster::kill_node)?;
        drop(rollback_count);
        sleep(MIN_SNAPSHOT_AGE).await;
        let check_progress = load.create_progress_check();
        retry_until_recovered(load, async || check_progress()).await?;

        let mut rollback_count = self.hold_writes().await?;
        let _partition = self.partition_hosts(plan)?;
        *rollback_count += 1;
        self.apply_to_nodes(majority, LocalCluster::kill_node)?;
        for (id, old_disk) in majority.iter().zip(&old_disks) {
            cluster.clear_runtime_directory(id.as_str())?;
            let disk = old_disk.as_ref().map_or(RestartDisk::Empty, RestartDisk::Old);
            block_in_place(|| cluster.restart_node(id.as_str(), disk))?;
        }
        self.restart_nodes(minority)?;
        drop(rollback_count);
        // A store that serves again is judged as if nothing had been lost.
        let is_stopped = retry_until_recovered(load, async || self.is_history_stopped().await).await?;
        sleep(plan.duration).await;
        if is_stopped {
            self.stop_control_plane()?;
            let source = block_in_place(|| cluster.snapshot_disk(minority[0].as_str()))?;
            self.start_history(
                &minority[0],
                &["--from-data-directory".as_ref(), source.get_path().as_ref(), "--confirm-other-disks-lost".as_ref()],
                source_revision,
            )
            .await?;
        }
        Ok(())
    }

    /// Waits until every write has an outcome. No other is sent while the guard lives.
    async fn hold_writes(&self) -> Result<RwLockWriteGuard<'a, u32>> {
        let guard = timeout(self.load.settings.recovery_timeout, self.load.rollback_count.write()).await;
        guard.context("a write has no outcome within the recovery timeout")
    }

    async fn get_revision(&self) -> Result<u64> {
        Ok(retry_until_recovered(self.load, async || get_cluster_status(self.load).await).await?.revision)
    }

    async fn download_backup(&self) -> Result<Backup> {
        let _guard = self.hold_writes().await?;
        let path = self.cluster.get_directory().join("backup");
        let client = self.load.injector_client.with_timeout(Duration::from_secs(30));
        let download = async || {
            let mut bytes = Vec::new();
            client.download_backup(&mut bytes).await?;
            Ok(bytes)
        };
        let bytes = retry_until_recovered(self.load, download).await?;
        let revision = self.get_revision().await?;
        block_in_place(|| std::fs::write(&path, bytes)).with_context(|| format!("cannot write {}", path.display()))?;
        Ok(Backup { path, revision })
    }

    /// Fails while the store neither serves nor has stopped.
    async fn is_history_stopped(&self) -> Result<bool> {
        match self.load.injector_client.list_policies(&Default::default(), &Default::default()).await {
            Ok(_) => Ok(false),
            Err(error) if error.get_problem().is_some_and(|problem| problem.get_code() == "history-stopped") => {
                Ok(true)
            }
            Err(error) => bail!(error),
        }
    }

    fn partition_hosts(&self, plan: &FaultPlan) -> Result<Partition> {
        let hosts: Vec<_> = plan.nodes.iter().filter(|id| self.load.agents.contains_key(*id)).cloned().collect();
        self.cluster.partition_nodes(&hosts, PartitionDirection::Both)
    }

    fn stop_control_plane(&self) -> Result<()> {
        let ids = [Role::Store, Role::Relay, Role::Witness].map(|role| list_ids(self.cluster.get_manifest(), role));
        self.apply_to_nodes(&ids.concat(), LocalCluster::kill_node)
    }

    /// Checks that the restored store refuses the load's token, and approves that with the restore's own.
    async fn approve_load_token(&self) -> Result<()> {
        let load = self.load;
        let is_refused = async || match load.injector_client.get_identity().await {
            Ok(_) => Ok(false),
            Err(error) if error.get_problem().is_some_and(|problem| problem.get_code() == "token-suspended") => {
                Ok(true)
            }
            Err(error) => bail!(error),
        };
        if !retry_until_recovered(load, is_refused).await? {
            let message = "a restored store serves a token of its source before any review".to_owned();
            load.recorder.report_violation(Promise::Durability, message);
        }
        let client = load.injector_client.with_token(&self.cluster.read_restored_token()?)?;
        retry_until_recovered(load, async || Ok(client.approve_suspended_tokens().await?)).await.map(drop)
    }

    /// Runs `store init` with `source` for `store`, and starts the nodes that [`Self::stop_control_plane`] stopped.
    async fn start_history(&mut self, store: &Id, source: &[&OsStr], source_revision: u64) -> Result<()> {
        let arguments = [source, &["--confirm-stopped".as_ref(), "--resume-with-old-rules".as_ref()]].concat();
        let revision = block_in_place(|| self.cluster.restore_store(store.as_str(), &arguments))?;
        let sent = self.load.recorder.read_clock();
        self.load.recorder.append(Record::Restore(Restore { source_revision, revision, sent }));
        // These are disks of another cluster now.
        self.old_disks.clear();
        let manifest = self.cluster.get_manifest();
        self.apply_to_nodes(&list_ids(manifest, Role::Store), |cluster, id| {
            cluster.restart_node(id, if id == store.as_str() { RestartDisk::Current } else { RestartDisk::Empty })
        })?;
        self.restart_nodes(&[Role::Relay, Role::Witness].map(|role| list_ids(manifest, role)).concat())?;
        self.approve_load_token().await
    }
}
