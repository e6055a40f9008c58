//! A hash map for the lookups of each update. An agent wakes with a cold cache, where a search of a B-tree by id misses at
//! every level. Iteration is sorted, so that a simulation and a model check do not depend on the hash function's seed.

use std::collections::hash_map::Entry;
use std::hash::Hash;
use std::{fmt, ops};

use foldhash::HashMap;

#[derive(Clone)]
pub(super) struct LookupMap<K, V>(HashMap<K, V>);

impl<K, V> Default for LookupMap<K, V> {
    fn default() -> Self {
        Self(HashMap::default())
    }
}

impl<K: Hash + Ord, V> LookupMap<K, V> {
    pub fn get(&self, key: &K) -> Option<&V> {
        self.0.get(key)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.0.get_mut(key)
    }

    pub fn entry(&mut self, key: K) -> Entry<'_, K, V> {
        self.0.entry(key)
    }

    pub fn insert(&mut self, key: K, value: V) {
        self.0.insert(key, value);
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.0.remove(key)
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }

    /// Sorts the entries by key first.
    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        let mut entries = Vec::from_iter(&self.0);
        entries.sort_unstable_by_key(|&(key, _)| key);
        entries.into_iter()
    }

    /// The order of the calls is unspecified.
    pub fn are_all(&self, predicate: impl Fn(&V) -> bool) -> bool {
        self.0.values().all(predicate)
    }

    /// The order of the calls is unspecified.
    pub fn update_values(&mut self, update: impl Fn(&mut V)) {
        self.0.values_mut().for_each(update);
    }
}

impl<K: Hash + Ord, V> ops::Index<&K> for LookupMap<K, V> {
    type Output = V;

    fn index(&self, key: &K) -> &V {
        &self.0[key]
    }
}

impl<K: Hash + Ord + fmt::Debug, V: fmt::Debug> fmt::Debug for LookupMap<K, V> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_map().entries(self.iter()).finish()
    }
}
