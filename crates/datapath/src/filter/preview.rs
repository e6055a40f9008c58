//! Finds the connections that a change of one policy would cut.

use std::sync::Arc;

use epochwall_address_set::AddressSet;
use epochwall_classifier::PolicyIndex;
use epochwall_policy::{Action, Id, Reference};

use super::inspection::Judge;
use super::{BATCH_SIZE, JudgedConnection, TableCopy};

#[derive(Default)]
pub struct CutConnections {
    /// The connections that pass before the change.
    pub passing_count: u64,
    pub cut_count: u64,
    /// With their verdicts after the change.
    pub samples: Vec<JudgedConnection>,
}

impl TableCopy {
    /// Judges the entries as if `policy` had `index`. `new_sets` resolves the references that the gate lacks.
    /// Returns `None` if one is still missing.
    pub fn find_cut_connections(
        &self,
        (policy, index): (&Id, &Arc<PolicyIndex>),
        new_sets: &[(Reference, AddressSet)],
        sample_limit: usize,
    ) -> Option<CutConnections> {
        let mut gate = self.judge.gate.clone();
        gate.policies.iter_mut().filter(|(id, _)| id == policy).for_each(|(_, old_index)| *old_index = index.clone());
        gate.sets = gate.sets.iter().chain(new_sets).cloned().collect();
        gate.version += 1;
        let (candidate, mut result) = (Judge::new(gate)?, CutConnections::default());
        for entries in self.entries.chunks(BATCH_SIZE) {
            let queries = self.judge.judge_entries(entries).into_iter().zip(candidate.judge_entries(entries));
            for (entry, (before, after)) in entries.iter().zip(queries) {
                let is_passing = before.get_entry_action() != Action::Deny;
                let is_cut = is_passing && after.get_entry_action() == Action::Deny;
                result.passing_count += u64::from(is_passing);
                result.cut_count += u64::from(is_cut);
                if is_cut && result.samples.len() < sample_limit {
                    result.samples.push(candidate.describe_connection(entry, &after));
                }
            }
        }
        Some(result)
    }
}
