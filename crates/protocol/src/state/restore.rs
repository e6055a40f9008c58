//! What the last restore started from, and what has changed since. Reconciliation overrides no such change.

use epochwall_policy::Id;
use imbl::OrdSet;
use serde::{Deserialize, Serialize};

use super::{State, Tables, Vm};
use crate::Revision;

/// After this many deletions of VMs, the restore is forgotten and can no longer be reconciled.
const DELETED_VM_LIMIT: usize = 100_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Restore {
    /// The last revision of the backup. Every later revision and epoch of any history is greater.
    pub backup_revision: Revision,
    /// The VMs that were deleted since the restore, which a host's inventory must not bring back.
    pub deleted_vms: OrdSet<Id>,
}

impl Tables {
    /// Returns whether no request has placed or migrated `vm` since the restore.
    pub fn has_restored_placement(&self, vm: &Vm) -> bool {
        // The leader gives the source of a restored migration a new epoch by itself.
        let is_undecided =
            vm.migration.as_ref().is_some_and(|open| open.epoch == self.history && open.result.is_none());
        vm.latest_epoch <= self.history || is_undecided
    }

    pub fn has_restored_spec(&self, vm: &Vm) -> bool {
        vm.spec_version == self.history
    }
}

impl State {
    pub(super) fn record_deletion(&mut self, vm: &Id) {
        self.tables.restore.take_if(|restore| {
            restore.deleted_vms.insert(vm.clone());
            restore.deleted_vms.len() > DELETED_VM_LIMIT
        });
    }
}
