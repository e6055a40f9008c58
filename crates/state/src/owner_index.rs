//! Finds the row to evict from a table that all tokens share, so that a busy token evicts only its own rows.

use std::collections::{BTreeSet, HashMap};

/// A digest of a token's id.
pub(super) type Owner = u64;

#[derive(Clone, Debug, Default)]
pub(super) struct OwnerIndex<K> {
    keys: HashMap<Owner, BTreeSet<K>>,
    /// Each owner's number of keys, and the owner.
    counts: BTreeSet<(usize, Owner)>,
}

impl<K: Copy + Ord> OwnerIndex<K> {
    pub fn insert(&mut self, owner: Owner, key: K) {
        self.update_owner(owner, |keys| keys.insert(key));
    }

    pub fn remove(&mut self, owner: Owner, key: K) {
        self.update_owner(owner, |keys| keys.remove(&key));
    }

    /// Returns the lowest key of the owner that has the most.
    pub fn find_evictable_key(&self) -> Option<K> {
        self.keys[&self.counts.last()?.1].first().copied()
    }

    /// Returns whether `owner` has at least half as many keys as the owner that has the most.
    pub fn is_among_largest(&self, owner: Owner) -> bool {
        self.keys.get(&owner).zip(self.counts.last()).is_some_and(|(keys, &(largest, _))| 2 * keys.len() >= largest)
    }

    #[cfg(test)]
    pub fn get_lengths(&self) -> (usize, usize) {
        (self.keys.len(), self.counts.len())
    }

    fn update_owner(&mut self, owner: Owner, update: impl FnOnce(&mut BTreeSet<K>) -> bool) {
        let keys = self.keys.entry(owner).or_default();
        self.counts.remove(&(keys.len(), owner));
        update(keys);
        if keys.is_empty() {
            self.keys.remove(&owner);
        } else {
            self.counts.insert((keys.len(), owner));
        }
    }
}
