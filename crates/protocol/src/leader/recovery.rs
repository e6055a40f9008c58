//! Returns a VM to its source after the source's session ended during a migration.
//!
//! That session may have handed the VM off, so the log removed its grant. Only the target knows whether a handoff
//! arrived. Recovery is safe either way, because it fences the target; asking first keeps a running VM's gate open.

use std::collections::BTreeMap;

use epochwall_policy::Id;

use super::proposals::ProposalTimer;
use super::reports::Reports;
use crate::command::Command;
use crate::lease::Fencer;
use crate::state::{Migration, State};
use crate::{Epoch, Revision, Time};

/// The migrations whose source has lost its grant and has a session again.
#[derive(Clone, Debug, Default)]
pub(super) struct Recoveries(BTreeMap<(Id, Epoch), Recovery>);

#[derive(Clone, Debug)]
struct Recovery {
    /// A target that has received this revision has seen the source's grant removed, and refuses its handoff.
    revision: Revision,
    /// A target that has not reported that revision by this time is not waited for.
    deadline: Time,
    timer: ProposalTimer,
}

impl Recoveries {
    pub fn plan_recoveries(&mut self, state: &State, reports: &Reports, fencer: &Fencer, now: Time) -> Vec<Command> {
        let mut previous = std::mem::take(&mut self.0);
        let mut commands = Vec::new();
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
            let silence = fencer.get_complete_ages_time(now).and(fencer.get_silence(migration.target, now));
            if silence.is_some_and(|silence| silence >= state.leases.get_longest_lease()) {
                recovery.deadline = now;
            }
            if recovery.is_due(state, reports, &id, migration, now) && recovery.timer.claim_proposal(now) {
                commands.push(Command::RecoverSource { id, epoch: migration.epoch });
            }
            self.0.insert(key, recovery);
        }
        commands
    }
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
