//! Workloads: an initial fleet and a schedule of events, read from a directory or generated from a scenario.

mod directory;
mod event_generator;
mod events;
mod fleet_generator;
mod production;
mod region;
mod rule_generator;
mod scenario;
mod validation;

use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{AddressSet, Id, RuleSet, address_array};
use serde::{Deserialize, Serialize};

pub use events::{Disk, Event, EventKind, FaultSelector, FaultTarget, PartitionDirection};
pub use fleet_generator::generate_hosts;
pub(crate) use production::FLEET_POLICY;
pub use region::PhaseArgument;
pub(crate) use rule_generator::{ICMP_ECHO_REQUEST, ICMPV6_ECHO_REQUEST};
pub use scenario::{Scenario, ScenarioConfig};

/// A change is wide if it affects at least one in this many of the fleet's VMs.
const WIDE_CHANGE_DIVISOR: usize = 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Host {
    pub id: Id,
    #[serde(deserialize_with = "events::deserialize_name")]
    pub rack: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
}

/// A part of the schedule that is reported by itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Phase {
    pub name: String,
    #[serde(default)]
    pub kind: PhaseKind,
    pub start_ms: u64,
    pub duration_ms: u64,
    /// The schedule's clock stops before this phase until every earlier event has finished and the cluster is idle.
    #[serde(default)]
    pub is_isolated: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PhaseKind {
    Calm,
    Burst,
    #[default]
    Other,
}

#[derive(Clone, PartialEq, Eq)]
pub struct Policy {
    pub id: Id,
    pub rules: RuleSet,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vm {
    pub id: Id,
    pub tenant: Id,
    pub host: Id,
    pub policies: Vec<Id>,
    /// What the VM adds to the groups of its policies.
    #[serde(default, skip_serializing_if = "Vec::is_empty", deserialize_with = "address_array::deserialize_prefixes")]
    pub addresses: Vec<IpNet>,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamedSet {
    pub id: Id,
    #[serde(with = "address_array")]
    pub addresses: AddressSet,
}

#[derive(Clone, Default, PartialEq, Eq)]
pub struct Workload {
    pub hosts: Vec<Host>,
    /// Rules stay packed: 32 million of them take about 1 GB.
    pub policies: Vec<Policy>,
    pub address_sets: Vec<NamedSet>,
    pub fleet_policies: Vec<Id>,
    pub vms: Vec<Vm>,
    /// Sorted by `time_ms`.
    pub events: Vec<Event>,
    /// Each starts where the previous one ends. Without any, the whole schedule is one phase.
    pub phases: Vec<Phase>,
}

impl Workload {
    pub fn count_rules(&self) -> usize {
        self.policies.iter().map(|policy| policy.rules.len()).sum()
    }

    pub fn list_phases(&self) -> Vec<Phase> {
        let duration_ms = self.events.last().map_or(0, |event| event.time_ms) + 1;
        match self.phases[..] {
            [] => vec![Phase { name: "all".into(), duration_ms, ..Phase::default() }],
            _ => self.phases.clone(),
        }
    }

    /// Returns the greatest number of events that are scheduled within `window_ms`.
    pub fn count_peak_events(&self, window_ms: u64) -> usize {
        let count_from = |index: usize| {
            self.events[index..].partition_point(|event| event.time_ms - self.events[index].time_ms < window_ms)
        };
        (0..self.events.len()).map(count_from).max().unwrap_or(0)
    }

    pub fn has_faults(&self) -> bool {
        self.events.iter().any(|event| event.kind.get_fault_selector().is_some())
    }

    pub fn has_partitions(&self) -> bool {
        self.events.iter().any(|event| matches!(event.kind, EventKind::Partition { .. }))
    }
}

pub fn is_wide_change(affected_vm_count: usize, fleet_vm_count: usize) -> bool {
    affected_vm_count > 0 && affected_vm_count * WIDE_CHANGE_DIVISOR >= fleet_vm_count
}

/// Returns the tenant that the policy or address set `<tenant>.*` belongs to.
pub fn get_tenant(id: &Id) -> Option<Id> {
    id.as_str().split_once('.')?.0.parse().ok()
}

/// Formats an id from parts that are known to be valid.
pub(crate) fn format_id(arguments: std::fmt::Arguments) -> Id {
    arguments.to_string().parse().expect("generated ids use only letters, digits, dots and hyphens")
}

#[cfg(test)]
mod tests;
