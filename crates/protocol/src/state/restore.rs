//! What the last restore started from, and what has changed since. Reconciliation overrides no such change.

use epochwall_policy::Id;
use imbl::OrdSet;
use serde::{Deserialize, Serialize};

use super::{State, Tables, Vm};
use crate::Revision;
use crate::command::{LostWrite, Outcome, Refusal};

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
        // The epoch does not show this for a migration: the leader gives the source of a restored one a new epoch by
        // itself, and a cutover keeps the staged epoch.
        match &vm.migration {
            Some(migration) => migration.epoch == self.history && migration.result.is_none(),
            None => vm.latest_epoch <= self.history,
        }
    }

    pub fn has_restored_spec(&self, vm: &Vm) -> bool {
        vm.spec_version == self.history
    }
}

impl State {
    pub(super) fn reconcile_vm(&mut self, id: Id, write: LostWrite) -> Result<Outcome, Refusal> {
        let restore = self.restore.as_ref().ok_or(Refusal::NotRestored)?;
        let later_change = match (self.get_vm(id.as_str()), &write) {
            _ if restore.deleted_vms.contains(&id) => Some("deleted"),
            (None, LostWrite::Create(_)) => None,
            (None, _) => return Err(Refusal::VmNotFound(id)),
            (Some(_), LostWrite::Create(_)) => Some("created"),
            (Some(vm), LostWrite::Place { .. } | LostWrite::Delete) if !self.has_restored_placement(vm) => {
                Some("placed")
            }
            (Some(vm), LostWrite::Edit(_) | LostWrite::Delete) if !self.has_restored_spec(vm) => Some("changed"),
            (Some(_), _) => None,
        };
        if let Some(change) = later_change {
            return Err(Refusal::WrittenSinceRestore { vm: id, change });
        }
        match write {
            LostWrite::Create(edit) | LostWrite::Edit(edit) => self.edit_vm(id, *edit, None),
            LostWrite::Place { host } => {
                let latest_epoch = self.vms[&id].latest_epoch;
                self.place_vm(id, &host, latest_epoch)
            }
            LostWrite::Delete => self.delete_vm(id),
        }
    }

    pub(super) fn record_deletion(&mut self, vm: &Id) {
        self.tables.restore.take_if(|restore| {
            restore.deleted_vms.insert(vm.clone());
            restore.deleted_vms.len() > DELETED_VM_LIMIT
        });
    }
}
