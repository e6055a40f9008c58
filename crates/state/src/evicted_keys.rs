//! The digests of idempotency keys that a full table evicted before their retention had passed.
//!
//! Their results are lost, but a repeat must not be taken for a new request. As with retained outcomes, only the leader
//! reads them, before it proposes a request.

use az::WrappingAs;
use imbl::Vector;
use serde::{Deserialize, Serialize};

use super::Tables;
use super::key_map::KeyMap;
use super::requests::RETENTION_MS;

/// With the tables of results, this holds 30 minutes of 11,000 writes per second.
pub(super) const EVICTED_KEY_LIMIT: usize = 20_000_000;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct EvictedKey {
    pub digest: u64,
    /// The time of the eviction, on the [request clock](super::request_clock).
    time_ms: u64,
}

impl EvictedKey {
    pub fn is_expired(&self, now_ms: u64) -> bool {
        now_ms.saturating_sub(self.time_ms) > RETENTION_MS
    }
}

/// Oldest first.
pub(super) type EvictedKeys = Vector<EvictedKey>;

impl Tables {
    /// Returns whether [`State::is_out_of_keys`](super::State::is_out_of_keys) can be true for any token.
    pub fn is_key_table_full(&self) -> bool {
        self.evicted_keys.len() >= EVICTED_KEY_LIMIT
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct EvictedKeyIndex(KeyMap<(), u64>);

pub(super) fn fold_key(key: u128) -> u64 {
    (key ^ (key >> 64)).wrapping_as::<u64>()
}

impl EvictedKeyIndex {
    pub fn build(table: &EvictedKeys) -> Self {
        let mut index = Self::default();
        table.iter().for_each(|key| index.0.insert(key.digest, ()));
        index
    }

    pub fn contains(&self, key: u128) -> bool {
        self.0.get(fold_key(key)).is_some()
    }

    /// Adds `key`, if there is one. Two removals for each call empty the table without ever stalling the apply path.
    pub fn update(&mut self, table: &mut EvictedKeys, key: Option<u128>, now_ms: u64) {
        for _ in 0..2 {
            if let Some(oldest) = table.front().filter(|oldest| oldest.is_expired(now_ms)) {
                self.0.remove(oldest.digest);
                table.pop_front();
            }
        }
        if let Some(digest) = key.map(fold_key) {
            self.0.insert(digest, ());
            table.push_back(EvictedKey { digest, time_ms: now_ms });
        }
    }
}
