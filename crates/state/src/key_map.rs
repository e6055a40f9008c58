//! A hash map from idempotency keys that grows in small steps. Rehashing one table of 500,000 would stall the apply path.

use std::collections::HashMap;
use std::hash::BuildHasher;

use az::WrappingAs;

#[derive(Clone, Debug)]
pub(super) struct KeyMap<V> {
    /// Up to 256 tables. A keyed hash selects one, so that a caller cannot choose keys that share a table.
    shards: HashMap<u8, HashMap<u128, V>>,
}

impl<V> Default for KeyMap<V> {
    fn default() -> Self {
        Self { shards: HashMap::new() }
    }
}

impl<V> KeyMap<V> {
    pub fn get(&self, key: u128) -> Option<&V> {
        self.shards.get(&self.select_shard(key))?.get(&key)
    }

    pub fn insert(&mut self, key: u128, value: V) {
        self.shards.entry(self.select_shard(key)).or_default().insert(key, value);
    }

    pub fn remove(&mut self, key: u128) -> Option<V> {
        self.shards.get_mut(&self.select_shard(key))?.remove(&key)
    }

    fn select_shard(&self, key: u128) -> u8 {
        self.shards.hasher().hash_one(key).wrapping_as::<u8>()
    }
}
