//! The revisions of every appended entry, and of the committed ones that a disk loss has removed.

use std::collections::{BTreeMap, BTreeSet};

use epochwall_protocol::lineage::Era;
use epochwall_protocol::{HistoryId, Revision, Term};
use epochwall_state::Tables;

#[derive(Clone, Debug, Default)]
pub struct IssuedRevisions {
    /// The term of the entry that has each revision, committed or not.
    terms: BTreeMap<(HistoryId, Era, Revision), Term>,
    /// The revisions of lost requests, which their callers may hold.
    lost: BTreeSet<(HistoryId, Revision)>,
    /// The highest revision that any log has committed before a restore or a disk loss.
    pub replaced_revision: Revision,
}

impl IssuedRevisions {
    /// Records the entry of `term` that `tables` has just applied. Fails if another entry of its era has one of its `revisions`.
    pub fn record_entry(
        &mut self,
        tables: &Tables,
        term: Term,
        mut revisions: impl Iterator<Item = Revision>,
    ) -> Result<(), String> {
        if !tables.has_unique_revisions() {
            return Ok(());
        }
        let era = tables.lineage.get_era();
        revisions.try_for_each(|revision| match *self.terms.entry((tables.history, era, revision)).or_insert(term) {
            other if other == term => Ok(()),
            other => Err(format!("entries of the terms {other} and {term} both have revision {revision}")),
        })
    }

    pub fn record_losses(&mut self, history: HistoryId, revisions: impl Iterator<Item = Revision>) {
        self.lost.extend(revisions.map(|revision| (history, revision)));
    }

    /// Fails if `tables`, which begin to serve, answer for a lost revision or could issue one again.
    pub fn check_service(&self, tables: &Tables) -> Result<(), String> {
        let (revision, replaced) = (tables.revision, self.replaced_revision);
        if revision <= replaced {
            return Err(format!(
                "the log serves from revision {revision}, and a lost log has issued revisions through {replaced}"
            ));
        }
        let mut lost = self.lost.range((tables.history, Revision::ZERO)..=(tables.history, Revision::MAX));
        match lost.find(|&&(_, revision)| !tables.is_skipped(revision) && !tables.is_in_stride(revision)) {
            Some((_, revision)) => Err(format!("the log answers for revision {revision}, which a lost request had")),
            None => Ok(()),
        }
    }
}
