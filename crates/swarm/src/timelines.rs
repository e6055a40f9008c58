//! Records when each host got its lease, opened its last gate, and enforced a sample of the wide changes.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use az::SaturatingAs;
use epochwall_harness::swarm::Timelines;
use epochwall_protocol::messages::{Delivery, Report};
use epochwall_protocol::{Revision, Time};
use parking_lot::Mutex;

use crate::worker::Worker;

/// A delivery is wide if it is for at least one in this many of a relay's hosts.
const WIDE_DELIVERY_DIVISOR: usize = 4;
/// Bounds the size of the timelines when thousands of changes a second are wide.
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
struct SamplerState {
    newest_revision: Revision,
    next_sample_at: Time,
    sampled_revisions: BTreeSet<Revision>,
}

/// Gives every thread the same answer for a revision.
#[derive(Default)]
pub(crate) struct WideChangeSampler(Mutex<SamplerState>);

impl WideChangeSampler {
    fn sample_revision(&self, revision: Revision, now: Time) -> bool {
        let mut state = self.0.lock();
        if revision > state.newest_revision && now >= state.next_sample_at {
            state.next_sample_at = now + MIN_SAMPLE_INTERVAL;
            state.sampled_revisions.insert(revision);
        }
        state.newest_revision = state.newest_revision.max(revision);
        state.sampled_revisions.contains(&revision)
    }
}

pub(crate) fn read_unix_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis().saturating_as()
}

impl Worker {
    pub(crate) fn record_delivery(&mut self, relay_index: usize, delivery: &Delivery, now: Time) {
        let (relay, revision) = (&mut self.relays[relay_index], delivery.effect.revision);
        if delivery.count_hosts() * WIDE_DELIVERY_DIVISOR >= relay.relay.count_hosts().0
            && revision > relay.last_sampled_revision
            && self.swarm.sampler.sample_revision(revision, now)
        {
            relay.last_sampled_revision = revision;
            self.wide_changes.entry(revision).or_default().relay_arrivals.add_value(read_unix_time_ms());
        }
    }

    /// Call this for each effect that a host receives.
    pub(crate) fn record_receipt(&mut self, host_index: usize, revision: Revision) {
        let host = &mut self.hosts[host_index];
        if revision > host.last_sampled_revision && self.wide_changes.contains_key(&revision) {
            host.last_sampled_revision = revision;
            host.unenforced_revisions.push_back(revision);
        }
    }

    pub(crate) fn record_enforcement(&mut self, host_index: usize, enforced_revision: Revision) {
        let revisions = &mut self.hosts[host_index].unenforced_revisions;
        while let Some(revision) = revisions.pop_front_if(|revision| *revision <= enforced_revision) {
            self.wide_changes.entry(revision).or_default().enforcements.add_value(read_unix_time_ms());
        }
    }

    /// A restarted host has recovered once it has a lease, and the rules of each of its VMs.
    pub(crate) fn record_recovery(&mut self, host_index: usize, report: &Report, now: Time) {
        let host = &mut self.hosts[host_index];
        let has_recovered = |_: &mut _| host.agent.has_lease(now) && report.statuses.iter().all(|vm| vm.is_ready);
        if let Some(restarted_at) = host.restarted_at.take_if(has_recovered) {
            self.recovery_times_ms.add_value((now - restarted_at).as_millis().saturating_as());
        }
    }

    pub(crate) fn take_timelines(&mut self) -> Timelines {
        Timelines {
            first_leases: self.hosts.iter().filter_map(|host| host.first_lease_unix_time_ms).collect(),
            last_gate_openings: self.hosts.iter().filter_map(|host| host.last_opening_unix_time_ms).collect(),
            recovery_times_ms: std::mem::take(&mut self.recovery_times_ms),
            wide_changes: std::mem::take(&mut self.wide_changes)
                .into_iter()
                .map(|(revision, timeline)| (revision.0, timeline))
                .collect(),
        }
    }
}
