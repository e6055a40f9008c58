//! The skip of a log without confirmed [strides](crate::term_strides): one of release 0.3, or of a cluster during its upgrade.
//!
//! Such a log can end with entries that never committed, and whose revisions a lost leader gave to other writes. So the skip
//! also covers every entry that is not proven committed, and renumbers its versions and audit records. Epochs keep their numbers.

use std::sync::Arc;

use epochwall_address_set::AddressSet;
use epochwall_policy::RuleSet;
use epochwall_protocol::Revision;
use epochwall_protocol::lineage::Era;

use crate::command::{Outcome, Refusal};
use crate::{Collection, State, Tables, Vm};

impl Tables {
    /// Returns whether a lost write may also have had `version`, in this history or in one before a restore.
    pub fn is_ambiguous_version(&self, version: Revision) -> bool {
        self.is_skipped(version) || self.inherited_skipped_revisions.iter().any(|range| range.contains(&version))
    }

    /// Returns the revision after the last era that has served or skipped.
    pub(crate) fn find_uncovered_revision(&self) -> Revision {
        let last_era = self.find_last_skipped_era().unwrap_or(0).max(self.lineage.get_serving_era());
        self.lineage.find_era_end(last_era).map_or(self.revision, |last| last + 1)
    }
}

impl State {
    pub(crate) fn skip_unproven_revisions(
        &mut self,
        era: Era,
        unix_time_us: u64,
        committed_revision: Revision,
    ) -> Result<Outcome, Refusal> {
        let first_revision = if self.is_restored_history() { self.history } else { 0 };
        let committed_revision =
            committed_revision.max(self.skipped_revisions.last().map_or(Revision(first_revision), |range| range.end));
        // Where two logs first differ, the lost one has the first entry of a term, which is no write.
        let start = self.find_uncovered_revision().min(committed_revision.saturating_add(2));
        let count = self.skip_range(era, unix_time_us, start)?;
        let first_sequence = self.audit.find_sequence_after(committed_revision);
        self.tables.audit.skip_range(first_sequence, count);
        self.tables.audit.renumber_records(first_sequence);
        self.renumber_skipped_versions(start);
        self.accept()
    }

    /// Makes the current entry the version of everything that was last written from `start` on. A lost write can have had the
    /// old version, so no condition may match it, and `/v1/changes` cannot answer for it.
    fn renumber_skipped_versions(&mut self, start: Revision) {
        self.renumber_skipped_records::<RuleSet>();
        self.renumber_skipped_records::<AddressSet>();
        self.renumber_skipped_groups();
        if self.is_skipped(self.fleet.version) {
            self.tables.fleet.version = self.revision;
            self.effects.added_fleet_policies = Some(Vec::new());
        }
        for (id, vm) in &self.vms.clone() {
            if !vm.is_deleted && self.is_skipped(vm.spec_version) {
                self.store_vm(id.clone(), Vm { spec_version: self.revision, ..Vm::clone(vm) });
            }
        }
        if self.effects.changed.is_empty() && self.effects.vm_write_count == 0 && self.fleet.version != self.revision {
            return;
        }
        // A wait for the new version stands for a wait for the write itself.
        self.effects.prerequisites.extend(self.tables.unacknowledged.range(start..).map(|(&revision, _)| revision));
        self.count_member_changes();
        self.update_groups();
        self.record_change();
    }

    fn renumber_skipped_records<C: Collection>(&mut self) {
        let records = C::get_table(self).iter().filter(|(_, record)| self.is_skipped(record.get_version()));
        let revision = self.revision;
        for id in Vec::from_iter(records.map(|(id, _)| id.clone())) {
            Arc::make_mut(&mut C::get_table_mut(&mut self.tables)[&id]).renumber_version(revision);
            self.effects.changed.push(C::qualify_id(id));
        }
    }
}
