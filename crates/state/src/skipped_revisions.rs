//! Keeps a recovery from issuing the revisions of lost entries again, because clients hold them as changes, versions and epochs.
//!
//! A skip has the effect of that many empty entries, so the eras' ends still decide which positions are lost.

use std::ops::Range;
use std::sync::Arc;

use epochwall_address_set::AddressSet;
use epochwall_policy::RuleSet;
use epochwall_protocol::feature_level::LEVEL_3;
use epochwall_protocol::lineage::{Continuity, Era, choose_later_history, get_era};
use epochwall_protocol::{Revision, Term};

use super::{Collection, State, Tables, Vm};
use crate::command::{Outcome, Refusal};

/// No history commits entries this fast on average. As this exceeds 1, revisions stay behind the id of a later restore.
const MICROSECONDS_PER_REVISION: u64 = 2;
/// The least skip of a restored history whose wall clock is behind: 80 days at 300 changes per second.
/// Its revisions count microseconds, so a skip puts them at most 72 minutes closer to the id of a later restore.
const RESTORED_REVISION_JUMP: u64 = 1 << 31;

impl Tables {
    /// Returns whether this history's revisions start at its id. A skip can take those of a new cluster beyond it too.
    pub fn is_restored_history(&self) -> bool {
        self.skipped_revisions.front().map_or(self.revision, |range| range.start) >= self.history
    }

    /// Returns whether the leader must skip revisions before it verifies the current era.
    pub fn is_skip_due(&self) -> bool {
        self.feature_level >= LEVEL_3
            && self.lineage.continuity == Continuity::Recovered
            && !self.has_skipped(self.lineage.get_era())
    }

    /// Returns whether `era` or a later one has skipped revisions.
    pub fn has_skipped(&self, era: Era) -> bool {
        self.find_last_skipped_era().is_some_and(|last| last >= era)
    }

    fn find_last_skipped_era(&self) -> Option<Era> {
        self.skipped_revisions.last().map(|range| self.lineage.find_era(range.end))
    }

    /// Returns the last era that has served or skipped. The entries of each later one may have the revisions of lost ones.
    fn find_last_covered_era(&self) -> Era {
        self.find_last_skipped_era().unwrap_or(0).max(self.lineage.get_serving_era())
    }

    /// Returns the last revision that a recovery found on a majority of the disks, given the last `term` of the surviving log
    /// and the `entry_count` at its end that was on none. Returns `None` if an earlier recovery may have copied those entries.
    pub fn find_replicated_revision(&self, term: Term, entry_count: u64) -> Option<Revision> {
        let era = Some(get_era(term)).filter(|&era| era == self.find_last_covered_era())?;
        self.lineage.find_era_end(era)?.checked_sub(entry_count)
    }

    /// Returns whether `revision` may have been issued to a write that a recovery lost.
    pub fn is_skipped(&self, revision: Revision) -> bool {
        self.skipped_revisions.iter().any(|range| range.contains(&revision))
    }

    /// Returns whether a lost write may also have had `version`, in this history or in one before a restore.
    pub fn is_ambiguous_version(&self, version: Revision) -> bool {
        self.is_skipped(version) || self.inherited_skipped_revisions.iter().any(|range| range.contains(&version))
    }

    /// Returns the revision to which the entry at `revision` skips.
    ///
    /// It follows the history's age, so that it also exceeds an earlier skip that was lost with the same disks.
    pub fn choose_skip_target(&self, revision: Revision, unix_time_us: u64) -> Revision {
        let start = if self.is_restored_history() { self.history } else { 0 };
        let target = start + unix_time_us.saturating_sub(self.history) / MICROSECONDS_PER_REVISION;
        let fallback = match self.is_restored_history() {
            true => revision.saturating_add(RESTORED_REVISION_JUMP + unix_time_us % RESTORED_REVISION_JUMP),
            false => choose_later_history(revision, unix_time_us),
        };
        if target > revision { target } else { fallback }
    }
}

impl State {
    pub(super) fn skip_revisions(
        &mut self,
        era: Era,
        unix_time_us: u64,
        committed_revision: Option<Revision>,
    ) -> Result<Outcome, Refusal> {
        if !self.is_skip_due() || era != self.lineage.get_era() {
            return Err(Refusal::Void);
        }
        let last_era = self.find_last_covered_era();
        let mut start = self.lineage.find_era_end(last_era).map_or(self.revision, |last| last + 1);
        let end = self.choose_skip_target(self.revision, unix_time_us);
        let count = end - self.revision;
        if let Some(committed_revision) = committed_revision {
            let first_revision = if self.is_restored_history() { self.history } else { 0 };
            let committed_revision =
                committed_revision.max(self.skipped_revisions.last().map_or(first_revision, |range| range.end));
            // Where two logs first differ, the lost one has the first entry of a term, which is no write.
            start = start.min(committed_revision.saturating_add(2));
            self.tables.audit.skip_unproven_sequences(committed_revision, count);
        } else {
            self.tables.audit.skip_sequences(count);
        }
        self.tables.skipped_revisions.push_back(Range { start, end });
        self.tables.revision = end;
        if committed_revision.is_some() {
            self.renumber_skipped_versions(start);
        }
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
