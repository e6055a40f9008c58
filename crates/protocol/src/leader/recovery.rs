//! Returns a VM to its source after the source's session ended during a migration.
//!
//! That session may have handed the VM off, so the log removed its grant. Only the target knows whether a handoff
//! arrived. Recovery is safe either way, because it fences the target; asking first keeps a running VM's gate open.
//! A target that does not answer is waited for until it stops renewing if the VM is known to be released, and otherwise
//! for one lease.

use std::collections::BTreeMap;

use epochwall_policy::Id;

use super::proposals::ProposalTimer;
use super::reports::Reports;
use crate::command::{Command, LEVEL_3};
use crate::lease::Fencer;
use crate::state::{Migration, State};
use crate::{Epoch, HostIndex, Revision, Time};

#[derive(Clone, Debug, Default)]
pub(super) struct Recoveries {
    /// The migrations whose source has lost its grant and has a session again.
    waiting: BTreeMap<(Id, Epoch), Recovery>,
    /// The migrations whose source has lost its grant after a reported release, until the log has recorded that.
    releases: BTreeMap<(Id, Epoch), ProposalTimer>,
}

#[derive(Clone, Debug)]
struct Recovery {
    /// A target that has received this revision has seen the source's grant removed, and refuses its handoff.
    revision: Revision,
    /// A target that has not reported that revision by this time is not waited for.
    deadline: Time,
    timer: ProposalTimer,
}

impl Recoveries {
    /// Call this when the session of `host` has ended, before a new one replaces its last report.
    pub fn record_releases(&mut self, state: &State, reports: &Reports, host: HostIndex) {
        let last_statuses = reports.find_report(host).into_iter().flat_map(|report| &report.statuses);
        for status in last_statuses.filter(|status| status.is_handing_off || status.handoff.is_some()) {
            if let Some(epoch) = status.contacted_epoch.filter(|&epoch| has_lost_source(state, &status.vm, epoch)) {
                self.releases.entry((status.vm.clone(), epoch)).or_default();
            }
        }
    }

    pub fn plan_recoveries(&mut self, state: &State, reports: &Reports, fencer: &Fencer, now: Time) -> Vec<Command> {
        let mut previous = std::mem::take(&mut self.waiting);
        let mut commands = Vec::new();
        let is_logged = |id: &Id, epoch| state.placement_outcomes.releases.get(id) == Some(&epoch);
        self.releases.retain(|(id, epoch), _| has_lost_source(state, id, *epoch) && !is_logged(id, *epoch));
        for ((id, epoch), timer) in &mut self.releases {
            if state.feature_level >= LEVEL_3 && timer.claim_proposal(now) {
                commands.push(Command::RecordRelease { id: id.clone(), epoch: *epoch });
            }
        }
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
            let target_status =
                reports.find_live_report(state, migration.target).and_then(|report| report.find_status(&id));
            if target_status.and_then(|status| status.handoff).is_some_and(|handoff| handoff.epoch == migration.epoch) {
                self.releases.entry(key.clone()).or_default();
            }
            if self.releases.contains_key(&key) || is_logged(&id, migration.epoch) {
                recovery.deadline = Time::MAX;
            }
            // A target that has not renewed for a lease forwards nothing, so its report is not waited for.
            let silence = fencer.get_complete_ages_time(now).and(fencer.get_silence(migration.target, now));
            if silence.is_some_and(|silence| silence >= state.leases.get_longest_lease()) {
                recovery.deadline = now;
            }
            if recovery.is_due(state, reports, &id, migration, now) && recovery.timer.claim_proposal(now) {
                commands.push(Command::RecoverSource { id, epoch: migration.epoch });
            }
            self.waiting.insert(key, recovery);
        }
        commands
    }
}

fn has_lost_source(state: &State, id: &Id, epoch: Epoch) -> bool {
    let vm = state.vms.get(id).filter(|vm| vm.get_placement().is_none());
    vm.and_then(|vm| vm.get_open_migration()).is_some_and(|migration| migration.epoch == epoch)
}

impl Recovery {
    fn is_due(&self, state: &State, reports: &Reports, id: &Id, migration: &Migration, now: Time) -> bool {
        let report = reports.find_live_report(state, migration.target);
        match report.filter(|report| report.received >= self.revision).and_then(|report| report.find_status(id)) {
            Some(status) => status.handoff.is_none_or(|handoff| handoff.epoch != migration.epoch),
            None => state.get_session_id(migration.target).is_none() || now >= self.deadline,
        }
    }
}
