//! The rule changes of a workload, with the hosts that each must reach. VMs keep their initial hosts and policies.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use anyhow::{Result, ensure};
use epochwall_harness::workload::{self as fleet, EventKind, is_wide_change};
use epochwall_policy::{RulePatch, RuleSet};

use crate::protocol::encode_message;

/// The first changes go to a synthetic policy that every host uses. They are verified, but not timed.
pub const WARM_UP_CHANGE_COUNT: usize = 3;
/// A replacement only announces its rules, so that no back end has a large message ahead of its small ones.
const REPLACEMENT_PAYLOAD_BYTES: usize = 256;

#[derive(Default)]
struct Policy {
    vm_count: usize,
    host_indexes: BTreeSet<u32>,
}

pub struct Change {
    pub scheduled_time: Duration,
    pub policy_index: u32,
    pub is_wide: bool,
    pub message: Vec<u8>,
}

pub struct Workload {
    pub policies_by_host: Vec<Vec<u32>>,
    pub hosts_by_policy: Vec<Vec<u32>>,
    pub changes: Vec<Change>,
}

/// Encodes an edit as compactly as Epochwall does. Returns `None` for an event that changes no policy.
fn encode_payload(kind: &EventKind) -> Result<Option<Vec<u8>>> {
    let patch = match kind {
        EventKind::AddRules { rules, .. } => RulePatch { add: RuleSet::from_rules(rules.clone())?, remove: Vec::new() },
        EventKind::RemoveRules { rule_ids, .. } => RulePatch { add: RuleSet::default(), remove: rule_ids.clone() },
        EventKind::ReplacePolicy { .. } => return Ok(Some(vec![0; REPLACEMENT_PAYLOAD_BYTES])),
        _ => return Ok(None),
    };
    Ok(Some(postcard::to_stdvec(&patch)?))
}

impl Workload {
    /// `fleet` must be valid.
    pub fn new(fleet: &fleet::Workload) -> Result<Self> {
        ensure!(!fleet.hosts.is_empty(), "the workload has no hosts");
        ensure!(!fleet.has_faults(), "the workload has fault events, which the peers cannot replay");
        let host_indexes: HashMap<_, _> = fleet.hosts.iter().map(|host| &host.id).zip(0..).collect();
        // Policy 0 is the warm-up policy.
        let mut policies =
            vec![Policy { vm_count: fleet.vms.len(), host_indexes: host_indexes.values().copied().collect() }];
        let mut policy_indexes = HashMap::new();
        let mut intern_policy = |id, policies: &mut Vec<Policy>| {
            *policy_indexes.entry(id).or_insert_with(|| {
                policies.push(Policy::default());
                policies.len() - 1
            })
        };
        for vm in &fleet.vms {
            for id in fleet.fleet_policies.iter().chain(&vm.policies) {
                let policy_index = intern_policy(id, &mut policies);
                policies[policy_index].vm_count += 1;
                policies[policy_index].host_indexes.insert(host_indexes[&vm.host]);
            }
        }

        let mut changes = Vec::new();
        let mut push_change = |time_ms, policy_index: usize, policies: &[Policy], payload: &[u8]| {
            changes.push(Change {
                scheduled_time: Duration::from_millis(time_ms),
                policy_index: policy_index as u32,
                is_wide: is_wide_change(policies[policy_index].vm_count, fleet.vms.len()),
                message: encode_message(changes.len() as u32, policy_index as u32, payload),
            });
        };
        (0..WARM_UP_CHANGE_COUNT).for_each(|_| push_change(0, 0, &policies, b"warm-up"));
        for event in &fleet.events {
            if let (Some(id), Some(payload)) = (event.kind.get_policy(), encode_payload(&event.kind)?) {
                let policy_index = intern_policy(id, &mut policies);
                push_change(event.time_ms, policy_index, &policies, &payload);
            }
        }

        let hosts_by_policy: Vec<_> = policies.into_iter().map(|policy| Vec::from_iter(policy.host_indexes)).collect();
        let mut policies_by_host = vec![Vec::new(); fleet.hosts.len()];
        for (policy_index, host_indexes) in (0..).zip(&hosts_by_policy) {
            for &host_index in host_indexes {
                policies_by_host[host_index as usize].push(policy_index);
            }
        }
        Ok(Self { policies_by_host, hosts_by_policy, changes })
    }

    pub fn get_expected_hosts(&self, change: &Change) -> &[u32] {
        &self.hosts_by_policy[change.policy_index as usize]
    }
}
