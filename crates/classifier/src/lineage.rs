//! Identifies an index, and remembers the small deltas that led to it.

use std::iter::successors;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use epochwall_policy::RuleDelta;

const MAX_DELTAS: usize = 8;
const MAX_RULES_PER_DELTA: usize = 16;

/// The deltas are in two linked lists of up to [`MAX_DELTAS`] each, so that a new index shares them without visiting them.
#[derive(Clone, Default)]
pub(crate) struct Lineage {
    /// Zero for the default index.
    pub id: u64,
    newer: Option<Arc<Node>>,
    newer_count: usize,
    older: Option<Arc<Node>>,
}

struct Node {
    /// The id of the index that `delta` was applied to.
    base_id: u64,
    delta: RuleDelta,
    previous: Option<Arc<Node>>,
}

impl Lineage {
    pub fn start() -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(1);
        Self { id: NEXT_ID.fetch_add(1, Ordering::Relaxed), ..Self::default() }
    }

    pub fn append(&self, delta: &RuleDelta) -> Self {
        if delta.removed.len() + delta.added.len() > MAX_RULES_PER_DELTA {
            return Self::start();
        }
        let (previous, newer_count, older) = match self.newer_count {
            MAX_DELTAS => (None, 1, self.newer.clone()),
            count => (self.newer.clone(), count + 1, self.older.clone()),
        };
        let newer = Some(Arc::new(Node { base_id: self.id, delta: delta.clone(), previous }));
        Self { newer, newer_count, older, ..Self::start() }
    }

    pub fn iter_deltas_since(&self, id: u64) -> Option<impl Iterator<Item = &RuleDelta>> {
        let lists = [&self.newer, &self.older].map(|head| successors(head.as_deref(), |node| node.previous.as_deref()));
        let mut nodes = lists.into_iter().flatten().take(MAX_DELTAS);
        let (mut deltas, mut base_id) = (Vec::new(), self.id);
        while base_id != id {
            let node = nodes.next()?;
            deltas.push(&node.delta);
            base_id = node.base_id;
        }
        Some(deltas.into_iter().rev())
    }
}
