//! Makes room in a table: frees expired entries, and evicts revoked and short-lived ones.

use az::Az;

use super::entry::{Entry, EvictionClass};
use super::store::ConnectionStore;
use crate::memory::prefetch;

/// A table that is full of established entries is scanned for expired ones at most this often.
const FULL_SWEEP_INTERVAL: u64 = 1000;
/// How many entries ahead of a cursor their buckets are prefetched. The entries themselves are twice as far ahead.
const PREFETCH_DISTANCE: usize = 8;
/// The step of the search for revoked entries. It is a prime above any table's limit, so the search visits every entry
/// once. Neighbors tend to share a rule, and a linear search could spend many batches among permitted ones.
const REVOCATION_STRIDE: u64 = 2_654_435_761;
/// Excess streams yield to the other evictable entries until those have the table's limit divided by this.
const EVICTABLE_RESERVE_DIVISOR: usize = 16;

#[derive(Default)]
pub(super) struct ReclaimCursors {
    eviction_cursors: [u32; EvictionClass::COUNT],
    sweep_cursor: u32,
    next_full_sweep: u64,
    revocation_cursor: u32,
    /// The end of the indexes that the search for revoked entries visits, and how many are left. `None` until it starts.
    revocation_search: Option<(u32, u32)>,
}

impl ConnectionStore {
    /// Frees the expired entries among the next `entry_count`.
    #[inline]
    pub(super) fn sweep(&mut self, entry_count: u32, now: u64) {
        for _ in 0..entry_count.min(self.used_count) {
            self.cursors.sweep_cursor =
                if self.cursors.sweep_cursor + 1 < self.used_count { self.cursors.sweep_cursor + 1 } else { 0 };
            if let Some(upcoming) = self.entries.get(self.cursors.sweep_cursor as usize + 2 * PREFETCH_DISTANCE) {
                prefetch(upcoming);
            }
            let index = self.cursors.sweep_cursor;
            let is_expired = |store: &Self| (1..=now).contains(&store.get(index).expiry);
            // The kernel may have forwarded later packets.
            if is_expired(self) && (!self.release_slot(index) || is_expired(self)) {
                self.remove(index);
            }
        }
    }

    /// Frees an entry of the largest eviction class, in rotation, or else the expired ones. A flood thus displaces
    /// its own entries. Excess streams count only while the other classes are below their reserve.
    #[inline]
    pub(super) fn evict(&mut self, now: u64) {
        while !self.try_eviction(now) {}
    }

    #[inline(always)]
    fn select_eviction_class(&self) -> usize {
        let stream_class = EvictionClass::ExcessStream as usize;
        let other_count = self.count_evictable() - self.evictable[stream_class].get_count();
        let has_reserve = other_count >= self.limit.div_ceil(EVICTABLE_RESERVE_DIVISOR);
        let classes = (0..EvictionClass::COUNT).rev().filter(|&class| class != stream_class || !has_reserve);
        classes.max_by_key(|&class| self.evictable[class].get_count()).unwrap_or(0)
    }

    /// Returns the entries that a full table will probably evict next.
    #[inline(always)]
    pub(super) fn iter_next_evictions(&self) -> impl Iterator<Item = &Entry> {
        let class = self.select_eviction_class();
        let (set, is_full) = (&self.evictable[class], self.get_entry_count() >= self.limit);
        let first_index = is_full.then(|| set.find_from(self.cursors.eviction_cursors[class])).flatten();
        std::iter::successors(first_index, |index| set.find_from(index + 1)).map(|index| self.get(index))
    }

    /// Returns false if the packets that the kernel has forwarded have taken the selected entry out of its class.
    #[inline(always)]
    fn try_eviction(&mut self, now: u64) -> bool {
        let class = self.select_eviction_class();
        let set = &self.evictable[class];
        if let Some(index) = set.find_from(self.cursors.eviction_cursors[class]).or_else(|| set.find_from(0)) {
            if let Some([later_entry, .., latest_entry]) =
                self.entries.get(index as usize + PREFETCH_DISTANCE..=index as usize + 2 * PREFETCH_DISTANCE)
            {
                prefetch(latest_entry);
                self.index.prefetch_bucket(self.hash_key(&later_entry.key));
            }
            self.cursors.eviction_cursors[class] = index + 1;
            if self.release_slot(index) && !self.evictable[class].contains(index) {
                return false;
            }
            self.evict_entry(index, now);
        } else if now >= self.cursors.next_full_sweep {
            self.cursors.next_full_sweep = now + FULL_SWEEP_INTERVAL;
            self.sweep(self.used_count, now);
        }
        true
    }

    /// Call this when entries may have become revoked.
    pub fn restart_revocation_search(&mut self) {
        self.cursors.revocation_search = None;
    }

    /// Returns the next entry to check for revocation, while the table is full and short of evictable entries.
    #[inline]
    pub fn find_revocation_candidate(&mut self) -> Option<u32> {
        if self.get_entry_count() < self.limit || self.count_evictable() > self.limit / 2 {
            return None;
        }
        let (end, unsearched_count) = self.cursors.revocation_search.get_or_insert((self.used_count, self.used_count));
        while *unsearched_count > 0 {
            *unsearched_count -= 1;
            self.cursors.revocation_cursor =
                ((u64::from(self.cursors.revocation_cursor) + REVOCATION_STRIDE) % u64::from(*end)).az::<u32>();
            if self.entries[self.cursors.revocation_cursor as usize].expiry != 0 {
                return Some(self.cursors.revocation_cursor);
            }
        }
        None
    }

    #[inline]
    pub fn evict_entry(&mut self, index: u32, now: u64) {
        self.release_slot(index);
        let entry = *self.get(index);
        self.record_eviction(&entry, now);
        self.evicted_count += 1;
        self.remove(index);
    }
}
