//! Identifies an index, and remembers the small deltas that led to it.

use std::sync::atomic::{AtomicU64, Ordering};

use epochwall_policy::RuleDelta;

const MAX_DELTAS: usize = 8;
const MAX_RULES_PER_DELTA: usize = 16;

#[derive(Clone, Default)]
pub(crate) struct Lineage {
    /// Zero for the default index.
    pub id: u64,
    /// Oldest first, each with the id of the index that it was applied to.
    deltas: Vec<(u64, RuleDelta)>,
}

impl Lineage {
    pub fn start() -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(1);
        Self { id: NEXT_ID.fetch_add(1, Ordering::Relaxed), deltas: Vec::new() }
    }

    pub fn append(&self, delta: &RuleDelta) -> Self {
        let mut lineage = Self::start();
        if delta.removed.len() + delta.added.len() <= MAX_RULES_PER_DELTA {
            let kept = &self.deltas[self.deltas.len().saturating_sub(MAX_DELTAS - 1)..];
            lineage.deltas = kept.iter().cloned().chain([(self.id, delta.clone())]).collect();
        }
        lineage
    }

    pub fn iter_deltas_since(&self, id: u64) -> Option<impl Iterator<Item = &RuleDelta>> {
        let mut ids = self.deltas.iter().map(|(base_id, _)| *base_id).chain([self.id]);
        Some(self.deltas[ids.position(|other| other == id)?..].iter().map(|(_, delta)| delta))
    }
}
