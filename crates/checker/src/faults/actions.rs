//! Carries out each action, from the start of a fault to its end.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use epochwall_harness::cluster::{DiskSnapshot, LocalCluster, RestartDisk, Role};
use epochwall_harness::workload::PartitionDirection;
use epochwall_policy::Id;
use rand::Rng;
use tokio::task::block_in_place;
use tokio::time::sleep;

use super::catalog::Action;
use super::disk::{choose_file_size_limit, damage_file, limit_file_size};
use super::nodes::{Majorities, Targets, get_cluster_status};
use super::stall::DiskStall;
use super::{Injector, retry_until_recovered, wait_for_progress};
use crate::history::{Effect, Record};
use crate::load::{ReachedStep, RunningFlood, create_prober};

/// One fault, ready to start.
pub struct FaultPlan {
    pub name: String,
    pub action: Action,
    pub nodes: Vec<Id>,
    /// If only single links are cut, the nodes at their other ends.
    pub peers: Option<Vec<Id>>,
    pub majorities: Majorities,
    pub duration: Duration,
    /// The fault does not end until the policy changes that it delayed are acknowledged.
    pub requires_progress: bool,
    pub old_disk: Option<DiskSnapshot>,
    /// Set if `nodes` are a whole zone with witnesses of its own.
    pub zone: Option<String>,
    /// The migration that waits for the fault to start.
    pub reached_step: Option<ReachedStep>,
}

impl Injector<'_> {
    /// Returns when the fault has ended. The nodes may not have rejoined yet.
    pub(super) async fn run_action(&mut self, plan: &mut FaultPlan) -> Result<Effect> {
        match plan.action {
            Action::Partition => self.partition_nodes(plan, PartitionDirection::Both).await,
            Action::PartitionInbound => self.partition_nodes(plan, PartitionDirection::Inbound).await,
            Action::PartitionOutbound => self.partition_nodes(plan, PartitionDirection::Outbound).await,
            Action::Pause => self.pause_nodes(plan).await.map(|()| Effect::Outage),
            Action::Stop => self.stop_nodes(plan).await.map(|()| Effect::GracefulRestart),
            Action::Kill | Action::PowerLoss | Action::DamagedDisk => {
                self.kill_nodes(plan).await.map(|()| Effect::Outage)
            }
            Action::EmptyDisk | Action::OldDisk => self.kill_nodes(plan).await.map(|()| Effect::TableLoss),
            Action::StalledDisk => self.stall_disks(plan, None).await,
            Action::StalledDiskAndFlood => self.flood_store(plan).await,
            Action::FullDisk => self.fill_disks(plan).await.map(|()| Effect::TableLoss),
            Action::Transfer => self.transfer_leadership(plan).await.map(|()| Effect::Transparent),
            Action::RemoveVoter => self.remove_and_add_voter(plan).await.map(|()| Effect::Transparent),
            Action::TakeOver => self.take_over_agents(plan).await.map(|()| Effect::Transparent),
            Action::Duplicate | Action::PauseAndDuplicate => self.run_duplicate_agent(plan).await,
            Action::EmptyMajority | Action::OldMajority => self.lose_majority(plan).await.map(|()| Effect::Outage),
            Action::Restore | Action::RestoreShorterLease => self.restore_backup(plan).await.map(|()| Effect::Outage),
            Action::Fence => self.fence_zone(plan).await,
        }
    }

    /// Lets the migration continue, and returns when the fault is due to end.
    async fn wait_for_end(&self, plan: &mut FaultPlan) {
        plan.reached_step = None;
        sleep(plan.duration).await;
        if plan.requires_progress {
            let _guard = self.locks.progress.read().await;
            wait_for_progress(self.load, &plan.name).await;
        }
    }

    pub(super) fn apply_to_nodes(
        &self,
        nodes: &[Id],
        method: impl Fn(&LocalCluster, &str) -> Result<()>,
    ) -> Result<()> {
        block_in_place(|| nodes.iter().try_for_each(|id| method(self.cluster, id.as_str())))
    }

    pub(super) fn restart_nodes(&self, nodes: &[Id]) -> Result<()> {
        self.apply_to_nodes(nodes, |cluster, id| cluster.restart_node(id, RestartDisk::Current))
    }

    async fn partition_nodes(&self, plan: &mut FaultPlan, direction: PartitionDirection) -> Result<Effect> {
        if plan.zone.is_some() {
            return self.isolate_zone(plan, direction).await;
        }
        let _partition = match &plan.peers {
            Some(peers) => self.cluster.partition_links(&plan.nodes, peers, direction)?,
            None => self.cluster.partition_nodes(&plan.nodes, direction)?,
        };
        let from = self.load.recorder.read_clock();
        self.wait_for_end(plan).await;
        let targets = Targets { nodes: plan.nodes.clone(), peers: plan.peers.clone() };
        Ok(targets.classify_partition(self.cluster.get_manifest(), from, self.load.recorder.read_clock()))
    }

    async fn pause_nodes(&self, plan: &mut FaultPlan) -> Result<()> {
        self.apply_to_nodes(&plan.nodes, LocalCluster::pause_node)?;
        self.wait_for_end(plan).await;
        self.apply_to_nodes(&plan.nodes, LocalCluster::resume_node)
    }

    async fn stop_nodes(&self, plan: &mut FaultPlan) -> Result<()> {
        self.apply_to_nodes(&plan.nodes, LocalCluster::stop_node)?;
        self.wait_for_end(plan).await;
        self.restart_nodes(&plan.nodes)
    }

    async fn kill_nodes(&mut self, plan: &mut FaultPlan) -> Result<()> {
        // Pausing first makes the nodes fail at nearly the same moment.
        self.apply_to_nodes(&plan.nodes, LocalCluster::pause_node)?;
        self.apply_to_nodes(&plan.nodes, LocalCluster::kill_node)?;
        self.wait_for_end(plan).await;
        let is_reboot = match plan.action {
            Action::Kill => false,
            Action::PowerLoss => true,
            _ => plan.nodes.len() > 1 || self.random.random(),
        };
        block_in_place(|| {
            plan.nodes.iter().map(Id::as_str).enumerate().try_for_each(|(index, id)| {
                let node = self.cluster.get_manifest().find_node(id)?;
                if index == 0 && plan.action == Action::DamagedDisk {
                    damage_file(&node.data_directory, &mut self.random)?;
                }
                if is_reboot && node.role == Role::Store {
                    self.cluster.clear_runtime_directory(id)?;
                }
                let disk = match (index, plan.action, &plan.old_disk) {
                    (0, Action::EmptyDisk, _) => RestartDisk::Empty,
                    (0, _, Some(snapshot)) => RestartDisk::Old(snapshot),
                    _ => RestartDisk::Current,
                };
                self.cluster.restart_node(id, disk)
            })
        })
    }

    async fn flood_store(&self, plan: &mut FaultPlan) -> Result<Effect> {
        let mut flood = retry_until_recovered(self.load, async || RunningFlood::create_set(self.load).await).await?;
        let effect = self.stall_disks(plan, Some(&mut flood)).await?;
        flood.wait_for_answers().await;
        let result = retry_until_recovered(self.load, async || flood.read_result().await).await?;
        self.load.recorder.append(Record::Flood(result));
        Ok(effect)
    }

    /// With `flood`, the stall lasts until that has met refusals.
    async fn stall_disks(&self, plan: &mut FaultPlan, flood: Option<&mut RunningFlood>) -> Result<Effect> {
        let start_stall = |id| DiskStall::start(get_running_pid(self.cluster, id)?);
        let stalls = block_in_place(|| plan.nodes.iter().map(start_stall).collect::<Result<Vec<_>>>())?;
        let from = self.load.recorder.read_clock();
        match flood {
            Some(flood) => flood.send_until_refused().await,
            None => self.wait_for_end(plan).await,
        }
        let until = self.load.recorder.read_clock();
        block_in_place(|| stalls.into_iter().try_for_each(DiskStall::end))?;
        Ok(if plan.majorities.has_stores { Effect::Outage } else { Effect::StalledMajority { from, until } })
    }

    /// A node may exit on a full disk. As under a service manager, it is started again before space is freed.
    async fn fill_disks(&mut self, plan: &mut FaultPlan) -> Result<()> {
        let mut limits = Vec::new();
        for id in &plan.nodes {
            let directory = &self.cluster.get_manifest().find_node(id.as_str())?.data_directory;
            limits.push((id.clone(), block_in_place(|| choose_file_size_limit(directory, &mut self.random))));
        }
        let fill_disk = |(id, limit): &(Id, u64)| {
            self.cluster.allow_exit(id.as_str())?;
            limit_file_size(get_running_pid(self.cluster, id)?, *limit)
        };
        limits.iter().try_for_each(fill_disk)?;
        plan.duration /= 2;
        sleep(plan.duration).await;
        self.apply_to_nodes(&plan.nodes, LocalCluster::kill_node)?;
        for entry in &limits {
            self.restart_nodes(std::slice::from_ref(&entry.0)).and_then(|()| fill_disk(entry))?;
        }
        self.wait_for_end(plan).await;
        self.apply_to_nodes(&plan.nodes, LocalCluster::kill_node)?;
        self.restart_nodes(&plan.nodes)
    }

    async fn transfer_leadership(&self, plan: &mut FaultPlan) -> Result<()> {
        plan.reached_step = None;
        // One attempt may fail, and must be harmless then too.
        let transfer = async || Ok(self.load.injector_client.transfer_leadership(&plan.nodes[0]).await?);
        retry_until_recovered(self.load, transfer).await?;
        self.wait_for_end(plan).await;
        Ok(())
    }

    async fn remove_and_add_voter(&self, plan: &mut FaultPlan) -> Result<()> {
        let id = &plan.nodes[0].clone();
        self.set_voter(id, false).await?;
        self.wait_for_end(plan).await;
        self.apply_to_nodes(&plan.nodes, |cluster, id| {
            cluster.kill_node(id)?;
            cluster.clear_runtime_directory(id)?;
            cluster.restart_node(id, RestartDisk::Empty)
        })?;
        self.set_voter(id, true).await
    }

    /// Checks the members after each call, because one that timed out may have taken effect.
    async fn set_voter(&self, id: &Id, is_voter: bool) -> Result<()> {
        let client = &self.load.injector_client;
        retry_until_recovered(self.load, async || {
            let result = if is_voter { client.add_voter(id).await } else { client.remove_voter(id).await };
            let members = get_cluster_status(self.load).await?.members;
            let is_listed = members.iter().any(|member| member.id == *id && member.is_voter);
            ensure!(is_listed == is_voter, "is_voter of {id} is still {is_listed} after the response {result:?}");
            Ok(())
        })
        .await
    }

    async fn take_over_agents(&self, plan: &mut FaultPlan) -> Result<()> {
        plan.reached_step = None;
        for id in &plan.nodes {
            // An attempt fails if another fault has left too little of the lease.
            let take_over = async || block_in_place(|| self.cluster.take_over_agent(id.as_str()));
            retry_until_recovered(self.load, take_over).await?;
            // The other sequence of faults runs in this task.
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    async fn run_duplicate_agent(&mut self, plan: &mut FaultPlan) -> Result<Effect> {
        let (id, is_paused) = (plan.nodes[0].clone(), plan.action == Action::PauseAndDuplicate);
        let mut duplicate = block_in_place(|| self.cluster.start_duplicate_agent(id.as_str(), self.random.random()))?;
        let prober = create_prober(duplicate.node.clone()).await?;
        self.load.duplicate_probers.lock().insert(id.clone(), Arc::new(prober));
        if is_paused {
            self.pause_nodes(plan).await?;
            sleep(self.load.settings.lease / 2).await;
        } else {
            self.wait_for_end(plan).await;
        }
        self.load.duplicate_probers.lock().remove(&id);
        duplicate.check_running()?;
        Ok(if is_paused { Effect::TableLoss } else { Effect::Duplicate })
    }
}

fn get_running_pid(cluster: &LocalCluster, id: &Id) -> Result<u32> {
    cluster.get_pid(id.as_str())?.with_context(|| format!("{id} is not running"))
}
