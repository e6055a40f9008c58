//! Read-only views of the leader's state, for the API and metrics.

use std::collections::BTreeSet;
use std::time::Duration;

use epochwall_policy::Id;

use super::Leader;
use crate::replica::Replica;
use crate::state::State;
use crate::{HostIndex, Revision, Time};

#[derive(Clone, Debug)]
pub struct HostStatus {
    /// The time since the last renewal, or since the election. `None` without a session.
    pub silence: Option<Duration>,
    /// The session will not be renewed again.
    pub is_expiring: bool,
    pub relay: Option<Id>,
    pub applied_revision: Option<Revision>,
    /// The number of VMs that are placed on the host and whose gate is not reported open.
    pub closed_gate_count: usize,
    pub awaited_change_count: usize,
    pub dropped_vm_ms: u64,
}

#[derive(Clone, Debug)]
pub struct RelayStatus {
    pub id: Id,
    pub is_store: bool,
    pub address: String,
    pub failure_domain: String,
    pub is_healthy: bool,
    pub is_witness: bool,
    /// `None` while it loads its replica.
    pub revision: Option<Revision>,
    pub host_count: u32,
}

/// A change that is not yet acknowledged.
#[derive(Clone, Debug)]
pub struct ChangeStatus {
    pub revision: Revision,
    pub age: Duration,
    pub holder_count: usize,
    /// Includes the hosts that the change's prerequisites wait for.
    pub awaited_hosts: Vec<AwaitedHost>,
}

#[derive(Clone, Debug)]
pub struct AwaitedHost {
    pub id: Id,
    /// The witnesses whose confirmation the host's expiry still needs.
    pub blocking_witnesses: Vec<Id>,
}

impl Leader {
    pub fn get_host_status(&self, state: &State, host: HostIndex, now: Time) -> HostStatus {
        let tracker = &self.hosts[host as usize];
        let report = self.get_report(state, host);
        let is_placed_here = |id: &&Id, epoch: Option<u64>| {
            let placement = state.vms.get(*id).and_then(|vm| vm.get_placement());
            placement.is_some_and(|grant| grant.host == host && epoch.is_none_or(|epoch| epoch == grant.epoch))
        };
        let vms = state.get_host_vms(host);
        let closed_gate_count = match report.filter(|report| report.received > 0) {
            None => vms.len(),
            Some(report) => {
                let closed = report.statuses.iter().filter(|status| !status.is_open);
                let closed_count = closed.filter(|status| is_placed_here(&&status.vm, Some(status.epoch))).count();
                // Grants that the host has not received are missing from its report.
                let is_new = |id: &&Id| state.vms[*id].get_placement().is_some_and(|g| g.epoch > report.received);
                match tracker.awaited_revisions.is_empty() {
                    true => closed_count,
                    false => closed_count + vms.iter().filter(is_new).filter(|id| is_placed_here(id, None)).count(),
                }
            }
        };
        HostStatus {
            silence: state.get_session_id(host).map(|_| now.saturating_sub(tracker.renewed_at)),
            is_expiring: self.expiries.contains_key(&host),
            relay: report.and(tracker.relay).and_then(|link| self.relays.get(&link)).map(|relay| relay.id.clone()),
            applied_revision: report.map(|report| report.applied),
            closed_gate_count,
            awaited_change_count: tracker.awaited_revisions.len(),
            dropped_vm_ms: tracker.report.as_ref().map_or(0, |report| report.dropped_vm_ms),
        }
    }

    pub fn list_relays(&self, state: &State, now: Time) -> Vec<RelayStatus> {
        let witnesses = &state.get_witness_set().members;
        let statuses = self.relays.values().filter_map(|relay| {
            let hello = relay.hello.as_ref()?;
            Some(RelayStatus {
                id: relay.id.clone(),
                is_store: relay.is_store,
                address: hello.address.clone(),
                failure_domain: hello.failure_domain.clone(),
                is_healthy: self.is_relay_healthy(relay, now),
                is_witness: witnesses.iter().any(|witness| witness.id == relay.id),
                revision: relay.revision,
                host_count: relay.subscriber_count,
            })
        });
        statuses.collect()
    }

    /// Returns the size of the entries that the slowest healthy relay has not yet confirmed.
    pub fn get_relay_lag_bytes(&self, replica: &Replica, now: Time) -> u64 {
        let relays = self.relays.values().filter(|relay| self.is_relay_healthy(relay, now));
        relays.filter_map(|relay| replica.count_bytes_after(relay.revision?)).max().unwrap_or(0)
    }

    /// Returns the revisions that are not yet acknowledged, oldest first.
    pub fn list_pending_revisions(&self) -> impl ExactSizeIterator<Item = Revision> {
        self.acknowledgements.pending.keys().copied()
    }

    /// Returns `None` unless the change is still awaited.
    pub fn get_change_status(&self, state: &State, revision: Revision, now: Time) -> Option<ChangeStatus> {
        let pending = self.acknowledgements.pending.get(&revision)?;
        let (mut hosts, mut visited, mut revisions) = (BTreeSet::new(), BTreeSet::new(), vec![revision]);
        while let Some(revision) = revisions.pop() {
            let Some(pending) = self.acknowledgements.pending.get(&revision) else { continue };
            let is_awaited =
                |host: &&HostIndex| self.hosts[**host as usize].awaited_revisions.binary_search(&revision).is_ok();
            hosts.extend(pending.change.holders.iter().filter(is_awaited));
            revisions.extend(pending.change.prerequisites.iter().filter(|&&earlier| visited.insert(earlier)));
        }
        let describe_host = |host: HostIndex| AwaitedHost {
            id: state.get_host(host).id.clone(),
            blocking_witnesses: self.list_blocking_witnesses(state, host).into_iter().collect(),
        };
        Some(ChangeStatus {
            revision,
            age: now.saturating_sub(pending.tracked_at),
            holder_count: pending.change.holders.len().max(hosts.len()),
            awaited_hosts: hosts.into_iter().map(describe_host).collect(),
        })
    }
}
