//! Puts the term into the revision, so that no two entries of an era share one, committed or not.
//!
//! From [`LEVEL_4`] on, an entry's revision is its predecessor's plus [`TERM_STRIDE`] for each term of the era between the two,
//! or else plus 1. Take an entry of term `t`, and one of a later term `u` in another log. That log has every entry that was
//! committed when the first was appended, and the consensus layer keeps the [weight](Request::compute_weight) of the others below
//! one stride. So the second has the greater revision. The same holds for audit sequences.
//!
//! The exception is a [skip](super::skipped_revisions) that never commits, with the entries after it. None is a client's write.

use std::collections::BTreeSet;
use std::ops::Range;

use az::SaturatingAs;
use epochwall_policy::Id;
use epochwall_protocol::content::get_policy_owner;
use epochwall_protocol::feature_level::{FeatureLevel, LEVEL_4};
use epochwall_protocol::lineage::{Continuity, TERM_STRIDE, TERMS_PER_ERA, get_era};
use epochwall_protocol::{Revision, Term};
use imbl::Vector;

use super::{AuditScope, BulkEdit, State, Tables};
use crate::command::{Command, Outcome, Refusal, Request};

/// A VM's change of tenant leaves an audit record for each of the two tenants, and one for operators.
const SINGLE_WRITE_WEIGHT: u32 = 3;

#[derive(Clone, Debug, Default)]
pub(super) struct TermStrides {
    /// The revisions that the strides of this history have passed over, oldest first.
    pub gaps: Vector<Range<Revision>>,
    /// An entry has raised the level, and no later one proves that it committed. If it did not, the leaders after it made no strides.
    pub is_unconfirmed: bool,
}

impl Tables {
    /// Returns whether no lost entry can have had the revision of one of this log's writes.
    pub fn has_unique_revisions(&self) -> bool {
        self.feature_level >= LEVEL_4 && !self.strides.is_unconfirmed
    }

    /// Returns whether the leader must propose [`Command::ConfirmStrides`]. A recovery commits entries that had lost their
    /// index to another leader, so it must be verified first.
    pub fn is_stride_confirmation_due(&self) -> bool {
        self.strides.is_unconfirmed && self.lineage.continuity == Continuity::Verified
    }

    /// Returns the revision of the first entry from `revision` on, unless a recovery has skipped `revision`.
    fn find_entry_revision(&self, revision: Revision) -> Revision {
        let gaps = &self.strides.gaps;
        let (Ok(index) | Err(index)) = gaps.binary_search_by(|gap| (gap.end - 1).cmp(&revision));
        gaps.get(index).filter(|gap| gap.contains(&revision)).map_or(revision, |gap| gap.end)
    }

    /// Returns whether a stride has passed over `revision`. After a recovery, a lost write may have had it.
    pub fn is_in_stride(&self, revision: Revision) -> bool {
        self.find_entry_revision(revision) != revision
    }

    /// Returns the revision of the current era's first entry.
    pub fn find_first_entry_of_era(&self) -> Revision {
        self.find_entry_revision(self.lineage.get_first_revision())
    }
}

impl State {
    /// Gives the next entry its revision, once the lineage has the era of its `term`.
    pub(super) fn advance_revision(&mut self, term: Term) {
        // A recovery skips about 10^11 terms, whose strides would exceed 2^53.
        let term_count = term.get_distance_from(self.lineage.get_term().max(Term(get_era(term) * TERMS_PER_ERA)));
        if self.feature_level < LEVEL_4 || term_count == 0 {
            self.tables.revision += 1;
            return;
        }
        let (tables, count) = (&mut self.tables, term_count * TERM_STRIDE);
        tables.strides.gaps.push_back(tables.revision + 1..tables.revision + count);
        tables.revision += count;
        tables.audit.skip_range(tables.audit.get_last_sequence() + 1, count);
    }

    pub(super) fn raise_feature_level(&mut self, level: FeatureLevel) {
        self.tables.strides.is_unconfirmed |= self.feature_level < LEVEL_4 && level >= LEVEL_4;
        self.tables.start_rollback_tracking(level);
        self.tables.feature_level = self.feature_level.max(level);
    }

    pub(super) fn confirm_strides(&mut self) -> Result<Outcome, Refusal> {
        if !self.is_stride_confirmation_due() {
            return Err(Refusal::Void);
        }
        self.tables.strides.is_unconfirmed = false;
        self.accept()
    }
}

impl Request {
    /// Returns an upper bound of the number of revisions, and of audit sequences, that this entry takes.
    pub fn compute_weight(&self) -> u32 {
        match (self.audit.as_ref().map(|note| &note.scope), &self.command) {
            (_, Command::WriteVms(items)) => SINGLE_WRITE_WEIGHT.saturating_mul(items.len().max(1).saturating_as()),
            (None | Some(AuditScope::Tenant(_)), _) => 1,
            (Some(_), Command::EditBulk(bulk)) => count_audit_trails(bulk).saturating_as(),
            (Some(_), Command::Transact(writes)) => crate::transactions::count_audit_trails(writes).saturating_as(),
            (Some(_), _) => SINGLE_WRITE_WEIGHT,
        }
    }
}

/// Counts the cluster's trail, that of each tenant which `bulk` names, and that of each VM's previous tenant.
fn count_audit_trails(bulk: &BulkEdit) -> usize {
    let ids = bulk.policies.iter().map(|(id, _)| id).chain(bulk.address_sets.iter().map(|(id, _)| id));
    let vm_tenants = bulk.vms.iter().filter_map(|(_, edit, _)| edit.tenant.as_ref().map(Id::as_str));
    1 + BTreeSet::from_iter(ids.filter_map(get_policy_owner).chain(vm_tenants)).len() + bulk.vms.len()
}
