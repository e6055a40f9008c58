//! The rule versions under which another host may have opened connections whose entries have not arrived.

use epochwall_policy::{Action, Direction};

use super::policies::{PolicyTracker, Query};
use crate::Gate;
use crate::flow::FlowKey;

/// Bounds the memory of the versions, and the searches for one packet. The oldest are dropped.
const MAX_VERSION_COUNT: usize = 32;

#[derive(Default)]
pub(crate) struct EarlierRules(Vec<(Gate, PolicyTracker)>);

impl EarlierRules {
    pub fn add_version(&mut self, gate: Gate) {
        self.0.extend(PolicyTracker::from_gate(&gate).map(|tracker| (gate, tracker)));
        self.0.drain(..self.0.len().saturating_sub(MAX_VERSION_COUNT));
    }

    /// Whether a version let a first packet in direction `origin` create an entry with `key`.
    pub fn has_allowed(&self, key: &FlowKey, origin: Direction) -> bool {
        self.0.iter().any(|(gate, tracker)| {
            let mut queries = [Query::new(key, origin)];
            tracker.classify(gate, &mut queries);
            queries[0].get_entry_action() == Action::Allow
        })
    }
}
