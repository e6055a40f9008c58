//! Identifies one version of an immutable value, and remembers the small deltas that led to it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

const MAX_DELTAS: usize = 8;
const MAX_DELTA_LENGTH: usize = 16;

/// The default has the id 0 and no deltas.
#[derive(Clone, Default)]
pub struct Lineage<D> {
    id: u64,
    /// Oldest first, each with the id of the version that it was applied to.
    deltas: Arc<[(u64, Arc<D>)]>,
}

impl<D: Clone> Lineage<D> {
    pub fn start() -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(1);
        Self { id: NEXT_ID.fetch_add(1, Ordering::Relaxed), deltas: Arc::default() }
    }

    /// Returns the lineage of the next version. `length` counts the elements that `delta` removes and adds.
    pub fn append(&self, delta: &D, length: usize) -> Self {
        let mut lineage = Self::start();
        if length <= MAX_DELTA_LENGTH {
            let kept = &self.deltas[self.deltas.len().saturating_sub(MAX_DELTAS - 1)..];
            lineage.deltas = kept.iter().cloned().chain([(self.id, Arc::new(delta.clone()))]).collect();
        }
        lineage
    }

    /// Returns a number that only this version has in this process.
    #[inline]
    pub fn get_id(&self) -> u64 {
        self.id
    }

    /// Returns the deltas from the version with `id` to this one, oldest first, if they are few and small.
    pub fn iter_deltas_since(&self, id: u64) -> Option<impl Iterator<Item = &D>> {
        let mut ids = self.deltas.iter().map(|(base_id, _)| *base_id).chain([self.id]);
        Some(self.deltas[ids.position(|other| other == id)?..].iter().map(|(_, delta)| &**delta))
    }
}
