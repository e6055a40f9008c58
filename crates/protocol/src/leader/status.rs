//! Read-only views of the leader's state, for the API and metrics.

use std::collections::BTreeSet;
use std::time::Duration;

use epochwall_policy::Id;

use super::Leader;
use crate::messages::Report;
use crate::state::State;
use crate::{HostIndex, Revision, Time};

#[derive(Clone, Debug)]
pub struct HostStatus {
    pub relay: Option<Id>,
    pub applied_revision: Option<Revision>,
    /// The number of VMs that are placed on the host and whose gate is not reported open.
    pub closed_gate_count: usize,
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
    /// The time since its last heartbeat.
    pub silence: Duration,
    /// `None` while it loads its replica.
    pub revision: Option<Revision>,
    pub host_count: u32,
}

/// A change that is not yet acknowledged.
#[derive(Clone, Debug)]
pub struct ChangeStatus {
    pub revision: Revision,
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
    pub fn get_host_status(&self, state: &State, host: HostIndex) -> HostStatus {
        let tracker = &self.hosts[host as usize];
        let report = self.get_report(state, host);
        HostStatus {
            relay: report.and(tracker.relay).and_then(|link| self.relays.get(&link)).map(|relay| relay.id.clone()),
            applied_revision: report.map(|report| report.applied),
            closed_gate_count: count_closed_gates(state, host, report),
            dropped_vm_ms: tracker.report.as_ref().map_or(0, |report| report.dropped_vm_ms),
        }
    }

    /// Returns the time since the last renewal, or since the election. `None` without a session.
    pub fn get_silence(&self, state: &State, host: HostIndex, now: Time) -> Option<Duration> {
        state.get_session_id(host).map(|_| now.saturating_sub(self.hosts[host as usize].renewed_at))
    }

    /// Returns whether the host's session has reported in this term, and may still be renewed.
    pub fn is_session_active(&self, state: &State, host: HostIndex) -> bool {
        self.get_report(state, host).is_some() && !self.expiries.contains_key(&host)
    }

    /// Returns the age of the oldest change that is not yet acknowledged.
    pub fn get_longest_wait(&self, now: Time) -> Duration {
        let oldest = self.acknowledgements.pending.values().next();
        oldest.map_or(Duration::ZERO, |pending| now.saturating_sub(pending.tracked_at))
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
                silence: now.saturating_sub(relay.heard_at),
                revision: relay.revision,
                host_count: relay.subscriber_count,
            })
        });
        statuses.collect()
    }

    /// Returns the revision that every healthy relay has confirmed. While the directory is degraded, hosts also depend
    /// on the relays that are behind, so those count too.
    pub fn get_relayed_revision(&self, state: &State, now: Time) -> Revision {
        let relays = self.relays.values().filter(|relay| match self.directory.is_degraded {
            true => self.directory.is_responsive(relay, now),
            false => self.is_relay_healthy(relay, now),
        });
        relays.filter_map(|relay| relay.revision).fold(state.revision, Revision::min)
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
        let steady_relays = self.list_steady_relays(now);
        let describe_host = |host: HostIndex| {
            let mut witnesses = self.list_blocking_witnesses(state, host);
            if !self.expiries.contains_key(&host) && self.get_silence(state, host, now) > Some(state.lease) {
                witnesses = self.list_missing_witnesses(state, host, &steady_relays);
            }
            AwaitedHost { id: state.get_host(host).id.clone(), blocking_witnesses: witnesses.into_iter().collect() }
        };
        Some(ChangeStatus {
            revision,
            holder_count: pending.change.holders.len().max(hosts.len()),
            awaited_hosts: hosts.into_iter().map(describe_host).collect(),
        })
    }
}

/// Looks up every VM only for a host that has not received its newest grant, because doing so for a whole fleet is slow.
fn count_closed_gates(state: &State, host: HostIndex, report: Option<&Report>) -> usize {
    let Some(report) = report else { return state.count_placed_vms(host) };
    let is_closed = |id: &&Id| {
        let placement = state.vms.get(*id).and_then(|vm| vm.get_placement());
        placement.is_some_and(|grant| grant.host == host && !report.shows_open_gate(id, grant.epoch))
    };
    let vms = state.get_host_vms(host);
    if report.received >= state.get_epoch_bound(host) && report.statuses.len() < vms.len() {
        report.statuses.iter().map(|status| &status.vm).filter(is_closed).count()
    } else {
        vms.iter().filter(is_closed).count()
    }
}
