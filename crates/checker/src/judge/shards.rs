//! Splits the objects into shards, each of which is judged against a model of its own.
//!
//! A change of a fleet policy gives every VM a new version, so one model of all VMs would grow with VMs × changes.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use epochwall_policy::Id;

const HOSTS_PER_SHARD: usize = 256;
const MAX_SHARD_COUNT: usize = 64;

pub fn choose_shard_count(host_count: usize) -> u64 {
    host_count.div_ceil(HOSTS_PER_SHARD).clamp(1, MAX_SHARD_COUNT) as u64
}

#[derive(Clone, Copy)]
pub struct Shard {
    pub index: u64,
    pub count: u64,
}

impl Default for Shard {
    fn default() -> Self {
        Self { index: 0, count: 1 }
    }
}

impl Shard {
    pub fn contains(self, id: &Id) -> bool {
        BuildHasherDefault::<DefaultHasher>::new().hash_one(id) % self.count == self.index
    }
}
