//! Returns a VM to its source after the source's session ended during a migration.
//!
//! That session may have handed the VM off, so the log removed its grant. Only the target knows whether a handoff
//! arrived. Recovery is safe either way, because it fences the target; asking first keeps a running VM's gate open.

use std::collections::BTreeMap;

use epochwall_policy::Id;

use super::{Leader, claim_proposal};
use crate::Time;
use crate::command::Command;
use crate::state::{Migration, State};

/// When each recovery that is due was last proposed.
pub(super) type Recoveries = BTreeMap<Id, Option<Time>>;

impl Leader {
    /// Part of [`Self::tick`].
    pub fn recover_sources(&mut self, state: &State, now: Time) {
        let mut previous = std::mem::take(&mut self.recoveries);
        for id in state.get_migrating_vms() {
            let vm = &state.vms[&id];
            let migration = vm.get_open_migration().filter(|_| vm.get_placement().is_none());
            let Some(migration) = migration.filter(|migration| self.is_recovery_due(state, &id, migration, now)) else {
                continue;
            };
            let mut proposed_at = previous.remove(&id).flatten();
            if claim_proposal(&mut proposed_at, now) {
                self.propose(Command::RecoverSource { id: id.clone(), epoch: migration.epoch });
            }
            self.recoveries.insert(id, proposed_at);
        }
    }

    /// Returns whether the source is back, and the target neither holds a handoff nor can still accept one.
    fn is_recovery_due(&self, state: &State, id: &Id, migration: &Migration, now: Time) -> bool {
        if state.get_session_id(migration.source).is_none() {
            return false;
        }
        if self.get_silence(state, migration.target, now).is_none_or(|silence| silence > state.lease) {
            return true;
        }
        // A target that has received the VM's newest view has seen the source's grant removed.
        let report =
            self.get_report(state, migration.target).filter(|report| report.received >= state.vms[id].modified);
        let status = report.and_then(|report| report.statuses.iter().find(|status| status.vm == *id));
        status.is_some_and(|status| status.handoff.is_none_or(|handoff| handoff.epoch != migration.epoch))
    }
}
