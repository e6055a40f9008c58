//! A hash map from ids whose shards several threads can change at once.

use std::collections::HashMap;
use std::hash::BuildHasher;

use az::WrappingAs;
use epochwall_policy::Id;
use foldhash::quality::RandomState;

const SHARD_COUNT: usize = 4;

type Shard<V> = HashMap<Id, V, RandomState>;

#[derive(Clone, Debug, Default)]
pub(super) struct ShardedMap<V> {
    selector: RandomState,
    shards: [Shard<V>; SHARD_COUNT],
}

/// Consecutive shards of one map.
pub(super) struct Shards<'a, V> {
    selector: &'a RandomState,
    first_index: usize,
    shards: &'a mut [Shard<V>],
}

fn select_shard(selector: &RandomState, key: &str) -> usize {
    selector.hash_one(key).wrapping_as::<usize>() % SHARD_COUNT
}

impl<V> ShardedMap<V> {
    pub fn get(&self, key: &(impl AsRef<str> + ?Sized)) -> Option<&V> {
        self.shards[select_shard(&self.selector, key.as_ref())].get(key.as_ref())
    }

    pub fn contains_key(&self, key: &Id) -> bool {
        self.get(key).is_some()
    }

    pub fn get_all_shards(&mut self) -> Shards<'_, V> {
        Shards { selector: &self.selector, first_index: 0, shards: &mut self.shards }
    }

    pub fn split_shards(&mut self) -> Vec<Shards<'_, V>> {
        let selector = &self.selector;
        self.shards
            .chunks_mut(1)
            .enumerate()
            .map(|(first_index, shards)| Shards { selector, first_index, shards })
            .collect()
    }
}

impl<V: Default> FromIterator<(Id, V)> for ShardedMap<V> {
    fn from_iter<I: IntoIterator<Item = (Id, V)>>(entries: I) -> Self {
        let mut map = Self::default();
        for (key, value) in entries {
            map.shards[select_shard(&map.selector, key.as_str())].insert(key, value);
        }
        map
    }
}

impl<V> Shards<'_, V> {
    /// Returns `None` if `key` belongs to another shard.
    pub fn find_shard(&mut self, key: &Id) -> Option<&mut Shard<V>> {
        self.shards.get_mut(select_shard(self.selector, key.as_str()).checked_sub(self.first_index)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exactly_one_part_of_a_split_map_has_each_key() {
        let keys = Vec::from_iter((0..100).map(|number| number.to_string().parse::<Id>().unwrap()));
        let mut map = ShardedMap::from_iter(keys.iter().map(|key| (key.clone(), 0)));
        for mut part in map.split_shards() {
            keys.iter().for_each(|key| part.find_shard(key).into_iter().for_each(|it| *it.get_mut(key).unwrap() += 1));
        }
        assert!(keys.iter().all(|key| map.get(key) == Some(&1)));
    }
}
