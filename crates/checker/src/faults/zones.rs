//! Cuts off a zone that has witnesses of its own, and fences it.

use anyhow::{Context, Result, ensure};
use epochwall_client::types::ZoneFence;
use epochwall_harness::cluster::{LocalCluster, Role};
use epochwall_harness::workload::PartitionDirection;
use tokio::time::sleep;

use super::actions::FaultPlan;
use super::nodes::{get_cluster_status, list_ids};
use super::{Injector, retry_until_recovered, wait_for_progress};
use crate::history::{Effect, Promise};

/// An isolation lasts this many times as long as another fault, because its promise is to outlast leases.
const DURATION_FACTOR: u32 = 4;

impl Injector<'_> {
    pub(super) async fn isolate_zone(&self, plan: &FaultPlan, direction: PartitionDirection) -> Result<Effect> {
        self.load.blocked_zones.lock().clear();
        let _partition = self.cluster.partition_nodes(&plan.nodes, direction)?;
        sleep(plan.duration * DURATION_FACTOR).await;
        // A shorter cut can end before the leader has noticed it.
        if plan.duration >= self.load.settings.lease {
            self.wait_for_blocked_write(plan).await;
        }
        Ok(Effect::ZoneIsolation)
    }

    pub(super) async fn fence_zone(&self, plan: &FaultPlan) -> Result<Effect> {
        let (load, zone) = (self.load, plan.zone.as_deref().context("the cluster has no zone witnesses")?);
        load.blocked_zones.lock().clear();
        let _partition = self.cluster.partition_nodes(&plan.nodes, PartitionDirection::Both)?;
        sleep(plan.duration).await;
        self.wait_for_blocked_write(plan).await;
        let zones = retry_until_recovered(load, async || get_cluster_status(load).await).await?.zones;
        let registration =
            zones.into_iter().find(|other| other.id == zone).context("the zone is not listed")?.registration;
        let mut witnesses = list_ids(self.cluster.get_manifest(), Role::Witness);
        witnesses.retain(|id| plan.nodes.contains(id));
        witnesses.truncate(witnesses.len() / 2 + 1);
        self.apply_to_nodes(&witnesses, LocalCluster::kill_node)?;
        let (from, id, fence) = (load.recorder.read_clock(), zone.parse()?, ZoneFence { registration });
        let client = load.injector_client.with_timeout(load.settings.recovery_timeout);
        client.fence_zone(&id, &fence).await?;
        self.restart_nodes(&witnesses)?;
        wait_for_progress(load, &plan.name).await;
        Ok(Effect::Isolation { from, until: load.recorder.read_clock() })
    }

    /// Reports a violation unless the answer to a write names the zone by the recovery timeout.
    async fn wait_for_blocked_write(&self, plan: &FaultPlan) {
        let check_answers = async || {
            let is_named = plan.zone.iter().all(|zone| self.load.blocked_zones.lock().contains(zone));
            ensure!(is_named, "no answer has the zone in blocked_zones");
            Ok(())
        };
        if let Err(error) = retry_until_recovered(self.load, check_answers).await {
            self.load.recorder.report_violation(Promise::Progress, format!("{}: {error:#}", plan.name));
        }
    }
}
