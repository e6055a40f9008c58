//! The difference between two sets in the form that a holder of the first needs: about one byte for each removed rule.

use serde::{Deserialize, Serialize};

use super::{Digest, RuleDelta, RuleSet, builder::ChunkBuilder};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackedRuleDelta {
    base_length: usize,
    /// For each removed rule in id order, the number of kept ones between it and the previous removed one.
    removal_gaps: Vec<usize>,
    /// Of the removed rules, so that the positions of another base are refused.
    removal_digest: Digest,
    added: RuleSet,
}

impl RuleSet {
    /// Returns the delta from this set to `newer`.
    pub fn pack_delta(&self, newer: &Self) -> PackedRuleDelta {
        let RuleDelta { removed, added } = self.compute_delta(newer);
        let mut records = self.iter_records();
        let find_gap = |removed| records.position(|record| record == removed).expect("a removed rule is in the base");
        PackedRuleDelta {
            base_length: self.len(),
            removal_gaps: removed.iter_records().map(find_gap).collect(),
            removal_digest: removed.compute_digest(),
            added,
        }
    }

    /// Returns `None` if `delta` is invalid, or was packed for a set with another length or other removed rules.
    pub fn apply_packed_delta(&self, delta: &PackedRuleDelta) -> Option<Self> {
        let (mut records, mut removed) = (self.iter_records(), ChunkBuilder::default());
        for &gap in &delta.removal_gaps {
            removed.push_record(records.nth(gap)?);
        }
        let removed = removed.finish();
        if (self.len(), removed.compute_digest()) != (delta.base_length, delta.removal_digest) {
            return None;
        }
        self.apply_delta(&RuleDelta { removed, added: delta.added.clone() }).ok()
    }
}
