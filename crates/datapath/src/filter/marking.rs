//! Marks the entries that a small change may have revoked. [`super::policies`] says which changes can.

use std::ops::RangeInclusive;

use epochwall_classifier::PolicyIndex;
use epochwall_policy::{Action, Rule};

use super::first_packets::FirstPackets;
use super::policies::NO_POLICY;
use super::set_versions::ChangedSet;
use crate::connections::ConnectionStore;

/// The kinds of change to one policy whose entries are not all marked.
#[derive(Default)]
pub(super) struct UnmarkedChanges {
    pub has_denial: bool,
    pub has_removal: bool,
}

/// Marks the entries that one generation's changes may have revoked.
pub(super) struct EntryMarker<'a> {
    pub first_packets: &'a FirstPackets,
    pub connections: &'a mut ConnectionStore,
    pub line_budget: usize,
}

impl EntryMarker<'_> {
    /// Handles the changes to the policy at `position`: from the index with `previous_id` to `index`, and in its sets.
    pub fn mark_changes(
        &mut self,
        position: u8,
        index: &PolicyIndex,
        previous_id: u64,
        changed_sets: &[ChangedSet<'_>],
    ) -> UnmarkedChanges {
        let Some(deltas) = index.iter_deltas_since(previous_id) else {
            return UnmarkedChanges { has_denial: true, has_removal: true };
        };
        let mut unmarked = UnmarkedChanges::default();
        for delta in deltas {
            delta.added.iter().for_each(|rule| self.mark_change(position, &rule, true, &mut unmarked));
            delta.removed.iter().for_each(|rule| self.mark_change(position, &rule, false, &mut unmarked));
        }
        for changed in changed_sets {
            for reference_use in index.iter_reference_uses(changed.reference) {
                let Some(deltas) = changed.set.iter_deltas_since(changed.previous_id) else {
                    unmarked.has_denial |= reference_use.action != Action::Allow;
                    unmarked.has_removal |= reference_use.action == Action::Allow;
                    continue;
                };
                for (members, is_added) in deltas.flat_map(|delta| [(&delta.added, true), (&delta.removed, false)]) {
                    for &member in members {
                        let rule = changed.create_member_rule(reference_use, member);
                        self.mark_change(position, &rule, is_added, &mut unmarked);
                    }
                }
            }
        }
        unmarked
    }

    fn mark_change(&mut self, position: u8, rule: &Rule, is_added: bool, unmarked: &mut UnmarkedChanges) {
        let (is_unmarked, last_position) = match (rule.action, is_added) {
            (Action::Allow, true) | (Action::Deny | Action::AllowStateless, false) => return,
            (Action::Allow, false) => (&mut unmarked.has_removal, position),
            (Action::Deny | Action::AllowStateless, true) | (Action::Pass, _) => (&mut unmarked.has_denial, NO_POLICY),
        };
        *is_unmarked = *is_unmarked || !self.mark_entries(rule, position..=last_position);
    }

    /// Marks the entries whose policy has one of `positions`, and whose first packet matches `rule` apart from its
    /// references. Returns false if that would exceed the budget.
    fn mark_entries(&mut self, rule: &Rule, positions: RangeInclusive<u8>) -> bool {
        let Some(mut candidates) = self.first_packets.find_candidates(rule, &mut self.line_budget) else {
            return false;
        };
        candidates.retain(|&mut index| index < self.connections.get_used_count());
        candidates.iter().for_each(|&index| self.connections.prefetch_entry(index));
        for index in candidates {
            let entry = self.connections.get_mut(index);
            let origin = entry.get_origin();
            if positions.contains(&entry.policy_position)
                && rule.matches_with(origin, &entry.key.to_header(origin), |_, _| true)
            {
                entry.policy_position = NO_POLICY;
                self.connections.suspend_slot(index);
            }
        }
        true
    }
}
