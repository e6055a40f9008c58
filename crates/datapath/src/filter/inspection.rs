//! Judges copies of entries as the filter would at their next packets, outside the workers.

use arrayvec::ArrayVec;
use epochwall_policy::{Action, Id};

use super::BATCH_SIZE;
use super::gaps::combine_actions;
use super::policies::{PolicyTracker, Query};
use crate::Gate;
use crate::connections::EntryCopy;
use crate::flow::{compute_connection_tag, reverse_direction};

/// The rules of one gate.
pub(super) struct Judge {
    pub gate: Gate,
    policies: PolicyTracker,
}

impl Judge {
    /// Returns `None` if `gate` lacks a set, and so drops every frame.
    pub fn new(gate: Gate) -> Option<Self> {
        Some(Self { policies: PolicyTracker::from_gate(&gate)?, gate })
    }

    /// Returns the query that decides each of at most [`BATCH_SIZE`] entries. The connection passes in both directions
    /// unless [`Query::get_entry_action`] is `Deny`.
    pub fn judge_entries<'a>(&self, entries: &'a [EntryCopy]) -> ArrayVec<Query<'a>, BATCH_SIZE> {
        let mut queries: ArrayVec<_, BATCH_SIZE> =
            entries.iter().map(|entry| Query::new(&entry.key, entry.origin)).collect();
        self.policies.classify(&self.gate, &mut queries);
        for (entry, query) in entries.iter().zip(&mut queries) {
            let action = query.get_entry_action();
            // Under `allow-stateless`, each direction needs its own rule too.
            if action == Action::Deny || action == Action::Allow && !entry.has_both_origins {
                continue;
            }
            let mut reverse = [Query::new(&entry.key, reverse_direction(entry.origin))];
            self.policies.classify(&self.gate, &mut reverse);
            let is_denied = combine_actions([action, reverse[0].get_entry_action()]) == Action::Deny;
            let has_one_origin = action == Action::Allow && entry.outdated_version == Some(self.gate.version);
            if is_denied && !has_one_origin || reverse[0].is_observed() && !query.is_observed() {
                *query = reverse[0];
            }
        }
        queries
    }

    /// Returns the first NIC of the entry's network. That is `None` for the primary NIC, and if the VM no longer has one.
    pub fn find_nic(&self, entry: &EntryCopy) -> Option<Id> {
        let (identity, tag) = (&self.gate.identity, Some(entry.key.get_nic_tag()).filter(|&tag| tag != 0)?);
        let mut nics = identity.additional_nics.iter().map(|(nic, _)| nic);
        nics.find(|nic| compute_connection_tag(identity, Some(nic.as_str())) == tag).cloned()
    }

    /// Whether the VM still has the entry's NIC. Otherwise no frame reaches the entry.
    pub fn has_nic(&self, entry: &EntryCopy) -> bool {
        entry.key.get_nic_tag() == 0 || self.find_nic(entry).is_some()
    }
}
