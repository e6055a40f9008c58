//! A VM's counters and recent drops, including those of the hosts that it has migrated from.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::SystemTime;

use az::SaturatingAs;
use epochwall_client::local::PacketCounts;
use epochwall_client::types::VmTraffic;
use epochwall_datapath::{DropRecord, VmCounters};
use epochwall_policy::{Id, RuleSet};

use crate::local::{convert_counters, describe_drops};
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

    pub fn remove_history(&mut self, vm: &Id) {
        self.vms.remove(vm);
    }

    pub fn mark_handed_off(&mut self, vm: Id) {
        self.vms.entry(vm).or_default().is_handed_off = true;
    }

    pub fn inherit_traffic(&mut self, vm: Id, traffic: VmTraffic) {
        let history = self.vms.entry(vm).or_default();
        if !history.is_handed_off {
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
    pub(crate) fn sample_traffic(&self, core: &AgentCore, vm: &Id, is_forwarding: bool) -> Option<TrafficSample> {
        let (table, history) = (core.tables.get(vm)?, core.traffic.vms.get(vm));
        let drops = table.get_drop_log();
        let policy_ids: BTreeSet<_> = drops.iter().flat_map(|drop| &drop.policy).collect();
        let policies = policy_ids.into_iter().filter_map(|id| Some((id.clone(), core.agent.get_policy_rules(id)?)));
        let created_unix_time_ms = history.and_then(|history| history.created_unix_time_ms);
        Some(TrafficSample {
            host: self.endpoint.get_identity().id,
            is_forwarding,
            since_unix_time_ms: created_unix_time_ms.unwrap_or(core.traffic.start_unix_time_ms),
            counters: table.get_counters(),
            policies: policies.collect(),
            drops,
            inherited: history.and_then(|history| history.inherited.clone()),
        })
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
            connections: self.counters.connections,
            drops: describe_drops(self.drops, &self.policies),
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
