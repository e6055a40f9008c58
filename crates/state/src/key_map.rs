//! A hash map from idempotency keys that grows in small steps. Rehashing one table of millions would stall the apply path.

use std::collections::HashMap;
use std::hash::{BuildHasher, Hash};

use az::WrappingAs;
use foldhash::quality::RandomState;

/// The largest table then has 20,000 keys, and is rehashed in about 0.2 ms.
const SHARD_COUNT: u16 = 1024;

#[derive(Clone, Debug)]
pub(super) struct KeyMap<V, K = u128> {
    /// Has a random seed, like each table, so that a caller cannot choose keys that share a table.
    selector: RandomState,
    /// Only those that have had a key, because the simulation copies many small states.
    shards: HashMap<u16, HashMap<K, V, RandomState>, RandomState>,
}

impl<V, K> Default for KeyMap<V, K> {
    fn default() -> Self {
        Self { selector: RandomState::default(), shards: HashMap::default() }
    }
}

impl<V, K: Copy + Eq + Hash> KeyMap<V, K> {
    pub fn get(&self, key: K) -> Option<&V> {
        self.shards.get(&self.select_shard(key))?.get(&key)
    }

    pub fn insert(&mut self, key: K, value: V) {
        self.shards.entry(self.select_shard(key)).or_default().insert(key, value);
    }

    pub fn remove(&mut self, key: K) -> Option<V> {
        self.shards.get_mut(&self.select_shard(key))?.remove(&key)
    }

    fn select_shard(&self, key: K) -> u16 {
        self.selector.hash_one(key).wrapping_as::<u16>() % SHARD_COUNT
    }
}
