//! Assigns hosts to shards, and stores a shard's rows without gaps.

use std::ops::{Index, IndexMut};

use az::Az;
use epochwall_protocol::HostIndex;

/// Less than the [`ShardCount`].
pub type ShardIndex = usize;

/// A power of two, so that a host's shard and row take one instruction each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShardCount {
    bit_count: u32,
}

impl ShardCount {
    pub const MAX: usize = 16;

    /// Returns the greatest count that exceeds neither `limit` nor [`Self::MAX`], and at least 1.
    pub fn from_limit(limit: usize) -> Self {
        Self { bit_count: limit.clamp(1, Self::MAX).ilog2() }
    }

    pub fn get(self) -> usize {
        1 << self.bit_count
    }

    /// Neighbours are in different shards, so that every change and every rack loads them evenly.
    pub fn get_shard(self, host: HostIndex) -> ShardIndex {
        host as usize & (self.get() - 1)
    }
}

/// The hosts of one shard.
#[derive(Clone, Copy, Debug)]
pub struct Partition {
    pub count: ShardCount,
    pub index: ShardIndex,
}

impl Partition {
    pub fn contains(self, host: HostIndex) -> bool {
        self.count.get_shard(host) == self.index
    }

    /// Returns the shard's hosts among the first `host_count`, in order.
    pub fn list_hosts(self, host_count: usize) -> impl Iterator<Item = HostIndex> {
        (self.index..host_count).step_by(self.count.get()).map(Az::az)
    }
}

/// A row for each host of one partition.
#[derive(Clone, Debug)]
pub(super) struct HostTable<T> {
    partition: Partition,
    rows: Vec<T>,
}

impl<T> HostTable<T> {
    pub fn new(partition: Partition, rows: Vec<T>) -> Self {
        Self { partition, rows }
    }

    /// `host_count` is that of all partitions.
    pub fn grow_hosts(&mut self, host_count: usize, create_row: impl FnMut() -> T) {
        let Partition { count, index } = self.partition;
        self.rows.resize_with(host_count.saturating_sub(index).div_ceil(count.get()), create_row);
    }

    /// Returns `None` for a host that the shard has not been told of yet.
    pub fn find_row(&self, host: HostIndex) -> Option<&T> {
        self.rows.get(self.get_row_index(host))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.rows.iter_mut()
    }

    fn get_row_index(&self, host: HostIndex) -> usize {
        debug_assert!(self.partition.contains(host), "host {host} is not in {:?}", self.partition);
        host as usize >> self.partition.count.bit_count
    }
}

impl<T> Index<HostIndex> for HostTable<T> {
    type Output = T;

    fn index(&self, host: HostIndex) -> &T {
        &self.rows[self.get_row_index(host)]
    }
}

impl<T> IndexMut<HostIndex> for HostTable<T> {
    fn index_mut(&mut self, host: HostIndex) -> &mut T {
        let index = self.get_row_index(host);
        &mut self.rows[index]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_host_has_one_row_in_one_shard() {
        for (limit, expected_count) in [(0, 1), (1, 1), (3, 2), (4, 4), (100, 16)] {
            let count = ShardCount::from_limit(limit);
            assert_eq!(count.get(), expected_count);
            for host_count in [0, 1, 5, 33] {
                let mut hosts = Vec::new();
                for partition in (0..count.get()).map(|index| Partition { count, index }) {
                    let mut table = HostTable::new(partition, Vec::new());
                    table.grow_hosts(host_count, || HostIndex::MAX);
                    partition.list_hosts(host_count).for_each(|host| table[host] = host);
                    hosts.extend(table.rows);
                }
                hosts.sort_unstable();
                assert_eq!(hosts, Vec::from_iter((0..).take(host_count)), "limit={limit}");
            }
        }
    }
}
