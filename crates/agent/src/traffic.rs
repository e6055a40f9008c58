//! A VM's counters and recent drops, including those of the hosts that it has migrated from.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::SystemTime;

use az::SaturatingAs;
use epochwall_client::local::PacketCounts;
use epochwall_client::types::VmTraffic;
use epochwall_datapath::{DropRecord, PacketCounters, VmCounters, compute_stable_hash};
use epochwall_policy::{Id, RuleSet};
use epochwall_protocol::messages::GrantState;
use epochwall_protocol::{Epoch, Revision, Time};

use crate::local::{convert_counters, describe_drops};
use crate::transfer_source::TenantHash;
use crate::{AgentCore, AgentNode};

const DROP_LIMIT: usize = 128;

/// What is known of each VM besides the statistics in its connection table. An entry has the life of that table.
pub(crate) struct TrafficHistories {
    start_unix_time_ms: u64,
    vms: BTreeMap<Id, TrafficHistory>,
}

#[derive(Default)]
struct TrafficHistory {
    /// `None` for a table from a predecessor process.
    created_unix_time_ms: Option<u64>,
    /// The previous host's figures.
    inherited: Option<Arc<VmTraffic>>,
    /// After an abort the VM returns with figures that include this table's.
    is_handed_off: bool,
    /// The tenant whose figures these are.
    tenant: Option<Id>,
    /// Set once the VM has changed its tenant. Another host's figures may then be the previous tenant's.
    baseline: Option<Baseline>,
}

/// The statistics of a connection table when its VM changed its tenant.
struct Baseline {
    counters: VmCounters,
    drop_sequence: u64,
    /// A host whose gate has this version has the change too.
    spec_version: Revision,
    /// This host's epoch, if the VM was already cut over to it. The hosts of earlier epochs stopped before the change.
    owned_epoch: Option<Epoch>,
}

impl Baseline {
    fn subtract_from(&self, sample: &mut TrafficSample) {
        let subtract_counts = |total: &mut PacketCounters, earlier: &PacketCounters| {
            total.forwarded = total.forwarded.saturating_sub(earlier.forwarded);
            total.dropped.retain(|&reason, count| {
                *count = count.saturating_sub(earlier.get_drop_count(reason));
                *count > 0
            });
        };
        let counters = &mut sample.counters;
        subtract_counts(&mut counters.ingress, &self.counters.ingress);
        subtract_counts(&mut counters.egress, &self.counters.egress);
        sample.drops.retain(|drop| drop.sequence > self.drop_sequence);
        sample.drops.iter_mut().for_each(|drop| drop.sequence -= self.drop_sequence);
    }
}

impl AgentCore {
    /// Restarts the figures of `vm` if it has another tenant than at the last call.
    pub(crate) fn follow_tenant(&mut self, vm: &Id) {
        let Some(((tenant, spec_version), table)) = self.agent.get_vm_tenant(vm).zip(self.tables.get(vm)) else {
            return;
        };
        let history = self.traffic.vms.entry(vm.clone()).or_default();
        if history.tenant.replace(tenant.clone()).is_some_and(|previous| previous != *tenant) {
            table.mark_former_tenant();
            let drop_sequence = table.get_drop_log().last().map_or(0, |drop| drop.sequence);
            let is_owner = matches!(self.agent.get_grant_state(vm), Some(GrantState::Pending | GrantState::Active));
            let owned_epoch = self.agent.find_vm_status(vm, Time::ZERO).filter(|_| is_owner).map(|status| status.epoch);
            history.baseline =
                Some(Baseline { counters: table.get_counters(), drop_sequence, spec_version, owned_epoch });
            (history.created_unix_time_ms, history.inherited) = (Some(read_unix_time_ms()), None);
        }
    }
}

impl Default for TrafficHistories {
    fn default() -> Self {
        Self { start_unix_time_ms: read_unix_time_ms(), vms: BTreeMap::new() }
    }
}

impl TrafficHistories {
    pub fn start_history(&mut self, vm: Id) {
        self.vms.insert(vm, TrafficHistory { created_unix_time_ms: Some(read_unix_time_ms()), ..Default::default() });
    }

    /// Returns since when the table of `vm` has counted for its tenant in this process, in Unix milliseconds.
    pub fn get_start_time(&self, vm: &Id) -> u64 {
        self.vms.get(vm).and_then(|history| history.created_unix_time_ms).unwrap_or(self.start_unix_time_ms)
    }

    pub fn remove_history(&mut self, vm: &Id) {
        self.vms.remove(vm);
    }

    /// Takes the tenant from the label of a table that an earlier process left.
    pub fn restore_tenant(&mut self, vm: &Id, tenant: &Id) {
        self.vms.entry(vm.clone()).or_default().tenant.get_or_insert_with(|| tenant.clone());
    }

    pub fn hash_tenant(&self, vm: &Id) -> TenantHash {
        Some(compute_stable_hash(self.vms.get(vm)?.tenant.as_ref()?.as_str().as_bytes()).to_le_bytes())
    }

    pub fn mark_handed_off(&mut self, vm: Id) {
        self.vms.entry(vm).or_default().is_handed_off = true;
    }

    /// Whether every entry of a table that is delivered for `epoch` is from before the last change of `vm`'s tenant.
    pub fn precedes_tenant_change(&self, vm: &Id, epoch: Epoch) -> bool {
        self.vms.get(vm).and_then(|history| history.baseline.as_ref()?.owned_epoch) >= Some(epoch)
    }

    /// `version` is that of the previous host's gate at its release.
    pub fn inherit_traffic(&mut self, vm: Id, traffic: VmTraffic, version: Revision) {
        let history = self.vms.entry(vm).or_default();
        if !history.is_handed_off && history.baseline.as_ref().is_none_or(|baseline| baseline.spec_version <= version) {
            history.inherited = Some(Arc::new(traffic));
        }
    }
}

fn read_unix_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis().saturating_as::<u64>()
}

/// A copy that takes microseconds to make. Describing it can take milliseconds.
pub(crate) struct TrafficSample {
    host: Id,
    is_forwarding: bool,
    since_unix_time_ms: u64,
    counters: VmCounters,
    drops: Vec<DropRecord>,
    /// The policies that `drops` name.
    policies: Vec<(Id, RuleSet)>,
    inherited: Option<Arc<VmTraffic>>,
}

impl AgentNode {
    pub(crate) fn sample_traffic(&self, core: &mut AgentCore, vm: &Id, is_forwarding: bool) -> Option<TrafficSample> {
        // A gate that is closed, or that awaits rules, has not followed the view.
        core.follow_tenant(vm);
        let (table, history) = (core.tables.get(vm)?, core.traffic.vms.get(vm));
        let drops = table.get_drop_log();
        let policy_ids: BTreeSet<_> = drops.iter().flat_map(|drop| &drop.policy).collect();
        let policies = policy_ids.into_iter().filter_map(|id| Some((id.clone(), core.agent.get_policy_rules(id)?)));
        let mut sample = TrafficSample {
            host: self.endpoint.get_identity().id,
            is_forwarding,
            since_unix_time_ms: core.traffic.get_start_time(vm),
            counters: table.get_counters(),
            policies: policies.collect(),
            drops,
            inherited: history.and_then(|history| history.inherited.clone()),
        };
        if let Some(baseline) = history.and_then(|history| history.baseline.as_ref()) {
            baseline.subtract_from(&mut sample);
        }
        Some(sample)
    }
}

impl TrafficSample {
    pub fn describe_traffic(self) -> VmTraffic {
        let mut traffic = VmTraffic {
            host: self.host,
            is_forwarding: self.is_forwarding,
            since_unix_time_ms: self.since_unix_time_ms,
            ingress: convert_counters(self.counters.ingress),
            egress: convert_counters(self.counters.egress),
            connections: self.counters.connections - self.counters.former_tenant_connections,
            drops: describe_drops(&self.drops, &self.policies),
            ports: None,
        };
        if let Some(inherited) = self.inherited {
            traffic.since_unix_time_ms = inherited.since_unix_time_ms;
            add_counts(&mut traffic.ingress, &inherited.ingress);
            add_counts(&mut traffic.egress, &inherited.egress);
            let offset = inherited.drops.last().map_or(0, |drop| drop.sequence);
            traffic.drops.iter_mut().for_each(|drop| drop.sequence = drop.sequence.saturating_add(offset));
            let kept_count = DROP_LIMIT.saturating_sub(traffic.drops.len()).min(inherited.drops.len());
            traffic.drops.splice(..0, inherited.drops[inherited.drops.len() - kept_count..].iter().cloned());
        }
        traffic
    }
}

/// `other` comes from another host, so it may be anything.
fn add_counts(sum: &mut PacketCounts, other: &PacketCounts) {
    sum.forwarded = sum.forwarded.saturating_add(other.forwarded);
    for (reason, &count) in &other.dropped {
        let total = sum.dropped.entry(reason.clone()).or_default();
        *total = total.saturating_add(count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn figures_are_inherited_only_from_a_host_that_had_the_change_of_tenant() {
        let vm: Id = "vm".parse().unwrap();
        let traffic = VmTraffic {
            host: vm.clone(),
            is_forwarding: false,
            since_unix_time_ms: 1,
            ingress: convert_counters(PacketCounters::default()),
            egress: convert_counters(PacketCounters::default()),
            connections: 0,
            drops: Vec::new(),
            ports: None,
        };
        let mut histories = TrafficHistories::default();
        let baseline = Some(Baseline {
            counters: VmCounters::default(),
            drop_sequence: 0,
            spec_version: Revision(7),
            owned_epoch: None,
        });
        histories.vms.insert(vm.clone(), TrafficHistory { baseline, ..TrafficHistory::default() });
        for (version, is_inherited) in [(6, false), (7, true)] {
            histories.inherit_traffic(vm.clone(), traffic.clone(), Revision(version));
            assert_eq!(histories.vms[&vm].inherited.is_some(), is_inherited);
        }
    }
}
