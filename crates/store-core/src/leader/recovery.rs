//! Returns a VM to its source after the source's session ended during a migration.
//!
//! That session may have handed the VM off, so the log removed its grant. Only the target knows whether a handoff
//! arrived. Recovery is safe either way, because it fences the target; asking first keeps a running VM's gate open.
//! A target that does not answer is waited for until it stops renewing, or for one lease if the source's new session
//! reports that it has not released the VM, or the final report of its old one has shown that. The source's
//! evidence can be stale, so a target that states the handoff in its renewals overrides it.

use std::collections::{BTreeMap, BTreeSet};

use epochwall_lease::Fencer;
use epochwall_policy::Id;
use epochwall_protocol::messages::Report;
use epochwall_protocol::{Epoch, HostIndex, Revision, Time};
use epochwall_state::command::Command;
use epochwall_state::{Migration, State};

use super::proposals::ProposalTimer;
use super::reports::Reports;

#[derive(Clone, Debug, Default)]
pub(super) struct Recoveries {
    /// The migrations whose source has lost its grant and has a session again.
    waiting: BTreeMap<(Id, Epoch), Recovery>,
    /// The open migrations whose source has stopped without a release.
    unreleased: BTreeSet<(Id, Epoch)>,
}

#[derive(Clone, Debug)]
struct Recovery {
    /// A target that has received this revision has seen the source's grant removed, and refuses its handoff.
    revision: Revision,
    /// A target that has not reported that revision by this time is not waited for, unless it may run the VM.
    deadline: Time,
    timer: ProposalTimer,
}

impl Recoveries {
    /// `report` is the last one of a session of `host` that has forgotten its grants. An agent reports a release at once on
    /// every link, so that report precedes its request to end the session on the same route.
    pub fn record_final_report(&mut self, state: &State, host: HostIndex, report: &Report) {
        for status in report.statuses.iter().filter(|status| !status.is_handing_off) {
            let Some(migration) = state.vms.get(&status.vm).and_then(|vm| vm.get_open_migration()) else { continue };
            if migration.source == host && status.handoff.is_none_or(|handoff| handoff.epoch != migration.epoch) {
                self.unreleased.insert((status.vm.clone(), migration.epoch));
            }
        }
    }

    pub fn plan_recoveries(&mut self, state: &State, reports: &Reports, fencer: &Fencer, now: Time) -> Vec<Command> {
        let mut previous = std::mem::take(&mut self.waiting);
        let mut commands = Vec::new();
        self.unreleased.retain(|(id, epoch)| {
            state.vms.get(id).and_then(|vm| vm.get_open_migration()).is_some_and(|migration| migration.epoch == *epoch)
        });
        for id in state.get_migrating_vms() {
            let vm = &state.vms[&id];
            let is_recoverable = |migration: &&Migration| {
                vm.get_placement().is_none() && state.get_session_id(migration.source).is_some()
            };
            let Some(migration) = vm.get_open_migration().filter(is_recoverable) else { continue };
            let key = (id.clone(), migration.epoch);
            let mut recovery = previous.remove(&key).unwrap_or(Recovery {
                revision: vm.modified,
                deadline: now + state.leases.get_lease(),
                timer: ProposalTimer::default(),
            });
            // A target that has not renewed for a lease forwards nothing, so its report is not waited for.
            let silence = fencer.get_silence(migration.target, now);
            let zone = state.get_host(migration.target).get_session_zone().map(AsRef::as_ref);
            let reported_at = fencer.get_complete_ages_time(zone, now);
            let is_silent = reported_at.is_some_and(|reported_at| match silence {
                Some(silence) => silence >= state.leases.get_longest_lease(),
                // Witnesses that have started since the last renewal know of none at all.
                None => reported_at >= recovery.deadline,
            });
            let is_on_source = self.unreleased.contains(&key) || is_unreleased(state, reports, &id, migration);
            // The witnesses' reports then cover a whole lease of the target's renewals.
            let lacks_handoff = reported_at.is_some_and(|time| time >= recovery.deadline)
                && !fencer.has_stated_handoff(migration.target, migration.epoch);
            let is_wait_over = is_silent || is_on_source && lacks_handoff;
            if recovery.is_due(state, reports, &id, migration, is_wait_over) && recovery.timer.claim_proposal(now) {
                commands.push(Command::RecoverSource { id, epoch: migration.epoch });
            }
            self.waiting.insert(key, recovery);
        }
        commands
    }
}

/// A source that has lost its table reports no status, and may have released the VM.
fn is_unreleased(state: &State, reports: &Reports, id: &Id, migration: &Migration) -> bool {
    let status = reports.find_live_report(state, migration.source).and_then(|report| report.find_status(id));
    status.is_some_and(|status| status.epoch < migration.epoch)
}

impl Recovery {
    fn is_due(&self, state: &State, reports: &Reports, id: &Id, migration: &Migration, is_wait_over: bool) -> bool {
        let report = reports.find_live_report(state, migration.target);
        match report.filter(|report| report.received >= self.revision).and_then(|report| report.find_status(id)) {
            Some(status) => status.handoff.is_none_or(|handoff| handoff.epoch != migration.epoch),
            None => state.get_session_id(migration.target).is_none() || is_wait_over,
        }
    }
}
