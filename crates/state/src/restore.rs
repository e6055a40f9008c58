//! What the last restore started from, and what has changed since. Reconciliation overrides no such change.

use std::sync::Arc;

use epochwall_policy::Id;
use epochwall_protocol::feature_level::{FEATURE_LEVEL, LEVEL_3, LEVEL_5};
use epochwall_protocol::lineage::{Continuity, Lineage, Position};
use epochwall_protocol::messages::{SOURCE_LIMIT, VmSpec};
use epochwall_protocol::{Epoch, HistoryId, Revision};
use imbl::OrdSet;
use serde::{Deserialize, Serialize};

use super::vm_edits::SPEC_FIELD_COUNT;
use super::{State, Tables, Vm, VmAnswers, VmEdit};
use crate::answers::Subject;
use crate::command::{LostWrite, Outcome, Refusal};
use crate::vm_edits::copy_fields;

/// After this many deletions of VMs, the restore is forgotten and can no longer be reconciled.
const DELETED_VM_LIMIT: usize = 100_000;
/// The same beyond this many answers about VMs that do not exist, which include the deletions of every recorded restore.
const MISSING_VM_LIMIT: usize = (SOURCE_LIMIT + 1) * DELETED_VM_LIMIT;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Restore {
    /// The last revision of the backup. Every later revision and epoch of any history is greater.
    pub backup_revision: Revision,
    /// The VMs that were deleted since the restore, which a host's inventory must not bring back.
    pub deleted_vms: OrdSet<Id>,
}

/// The log that a restore started from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestoreSource {
    pub history: HistoryId,
    /// Its last revision. A data directory includes entries that never committed.
    pub revision: Revision,
    lineage: Lineage,
}

impl RestoreSource {
    /// Returns whether the log has every entry that a host at `position` of its history has seen.
    pub fn contains_position(&self, position: Position) -> bool {
        let is_last_era = position.era == self.lineage.get_era();
        // A later leader may have reused the revisions of the last entries, and an unknown term does not exclude that.
        let has_later_term = is_last_era && position.term > self.lineage.get_term();
        !self.lineage.is_divergent(self.history, position) && position.revision <= self.revision && !has_later_term
    }

    /// Returns the last revision that the log can share with that of a host at `position`.
    pub fn find_shared_revision(&self, position: Position) -> Revision {
        self.lineage.find_era_end(position.era).unwrap_or(self.revision)
    }

    /// Returns whether the log ends before its own restore was verified, and so before any session opened.
    pub fn is_unverified_restore(&self) -> bool {
        self.lineage.continuity == Continuity::Restored
    }

    /// Returns whether the log has acknowledged nothing in an era after that of `position`.
    pub fn precedes_position(&self, position: Position) -> bool {
        self.lineage.get_serving_era() <= position.era
    }
}

impl Tables {
    /// Call this before the tables get their new history. Like a new cluster, that starts at this release's level.
    pub(super) fn record_restore(&mut self) {
        self.start_rollback_tracking(FEATURE_LEVEL);
        self.feature_level = FEATURE_LEVEL;
        self.begin_restore_review();
        self.fleet_rollout.suspend_revert();
        // A lost entry may have stored the default, which is the id of this history.
        self.fleet_rollout.salt = Some(self.get_scope_salt());
        self.inherited_skipped_revisions.append(std::mem::take(&mut self.skipped_revisions));
        (self.skip_start, self.strides) = Default::default();
        self.restore = Some(Restore { backup_revision: self.revision, deleted_vms: OrdSet::new() });
        let source =
            RestoreSource { history: self.history, revision: self.revision, lineage: self.lineage.copy_eras() };
        self.restore_sources.push_back(source);
        if self.restore_sources.len() > SOURCE_LIMIT {
            self.restore_sources.pop_front();
        }
        self.answers.remove_through(self.restore_sources[0].revision);
    }

    /// Returns for each field of `vm` whether `answers` has a write of it after `revision`, even with the value that it had.
    pub fn list_answered_fields(&self, answers: &VmAnswers, vm: &Vm, revision: Revision) -> [bool; SPEC_FIELD_COUNT] {
        // After a restore by release 0.2, only the version of the whole specification is known.
        let is_rewritten = self.restore_sources.is_empty() && !self.has_restored_spec(vm);
        answers.fields.map(|last| last > revision || is_rewritten)
    }

    /// Returns whether `spec` changes a field of `vm` that was written since the last restore.
    pub fn overrides_answered_field(&self, id: &Id, vm: &Vm, spec: &VmSpec) -> bool {
        let answered_fields = self.list_answered_fields(&self.get_vm_answers(id), vm, Revision(self.history));
        copy_fields(spec.clone(), &vm.spec, answered_fields) != *spec
    }

    /// Returns whether no request has placed or migrated `vm` since the restore.
    pub fn has_restored_placement(&self, vm: &Vm) -> bool {
        // The epoch does not show this for a migration: the leader gives the source of a restored one a new epoch by
        // itself, and a cutover keeps the staged epoch.
        match &vm.migration {
            Some(migration) => migration.epoch == Epoch(self.history) && migration.result.is_none(),
            None => vm.latest_epoch <= Epoch(self.history),
        }
    }

    fn has_restored_spec(&self, vm: &Vm) -> bool {
        vm.spec_version == Revision(self.history)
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
            (Some(vm), LostWrite::Place { .. } | LostWrite::Delete)
                if !self.has_restored_placement(vm) || self.get_vm_answers(&id).placement > Revision(self.history) =>
            {
                Some("placed")
            }
            (Some(vm), LostWrite::Delete)
                if self.list_answered_fields(&self.get_vm_answers(&id), vm, Revision(self.history)).contains(&true) =>
            {
                Some("changed")
            }
            (Some(vm), LostWrite::Edit(edit)) if self.overrides_answer(&id, vm, edit) => Some("changed"),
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

    pub(super) fn finish_reconciliation(&mut self) -> Result<Outcome, Refusal> {
        if self.restore_sources.is_empty() {
            return Err(Refusal::NotRestored);
        }
        self.tables.answers.reconciled_history = Some(self.history);
        self.accept()
    }

    fn overrides_answer(&self, id: &Id, vm: &Vm, edit: &VmEdit) -> bool {
        if self.restore_sources.is_empty() {
            return !self.has_restored_spec(vm);
        }
        self.overrides_answered_field(id, vm, &edit.clone().apply_to(vm.spec.clone()))
    }

    /// "Not found" also tells the caller that the VM is gone. Release 0.2 did not record that.
    pub(super) fn record_deletion(&mut self, vm: &Id) {
        if !self.restore_sources.is_empty() {
            self.tables.answers.nics.remove(vm);
            self.tables.answers.reconciled_vms.remove(vm);
            self.tables.answers.vms.insert(vm.clone(), VmAnswers::from_deletion(self.revision));
        } else if self.feature_level < LEVEL_3 && self.get_vm(vm.as_str()).is_none() {
            return;
        }
        let Some(restore) = &mut self.tables.restore else { return };
        restore.deleted_vms.insert(vm.clone());
        if restore.deleted_vms.len() > DELETED_VM_LIMIT {
            self.forget_restore();
        }
    }

    /// For an unplacing of a VM that does not exist. "Not found" also tells the caller that no host forwards for it.
    pub(super) fn record_missing_placement(&mut self, vm: &Id) {
        if self.feature_level >= LEVEL_5 && self.get_vm(vm.as_str()).is_none() {
            self.record_answers([Subject::Placement(vm.clone())]);
            if self.answers.vms.len() > self.vms.len() + MISSING_VM_LIMIT {
                self.forget_restore();
            }
        }
    }

    fn forget_restore(&mut self) {
        self.tables.restore = None;
        self.tables.restore_sources.clear();
        self.effects.garbage.push(Arc::new(std::mem::take(&mut self.tables.answers)));
    }
}
