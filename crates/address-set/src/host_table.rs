//! A hash table of a tree's members, for a tree that has only single addresses. A search reads one cache line instead of
//! one for each level.
//!
//! Later versions of the set share the table. An edit marks its address's bucket as stale in all of them, and a search that
//! finds a stale bucket uses its own version's tree. The table is built again once too many buckets may be stale.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use crate::bucket::{BUCKET_CAPACITY, Bucket, scale_hash};
use crate::range::{Address, Range};
use crate::tree::Tree;

/// A larger tree gets no table, because a build delays the edit that causes it by about 20 ns per address.
const MAX_ADDRESSES: usize = 1 << 17;
/// With this mean, 0.8% of the buckets overflow.
const ADDRESSES_PER_BUCKET: usize = 8;
/// One edit per this many buckets is allowed between builds, so an edit pays for hashing a constant number of addresses.
const BUCKETS_PER_EDIT: usize = 32;
/// A flag of [`BucketState`]: the bucket has overflowed, so only a match counts.
const INCOMPLETE: u32 = 1 << 30;
/// A flag of [`BucketState`]: one of its addresses has been edited, so nothing counts.
const STALE: u32 = 1 << 31;

/// The arrays are empty if the tree was too large at the build, or has had a wider prefix since.
#[derive(Clone)]
pub struct HostTable<A> {
    /// The elements are hashes. Unused ones have a hash of another bucket.
    buckets: Arc<[Bucket]>,
    /// In the order of the buckets' hashes. Empty if distinct addresses have distinct hashes.
    addresses: Arc<[A]>,
    /// The number of edited prefixes until the next build.
    remaining_edit_count: usize,
}

impl<A: Address> HostTable<A> {
    fn create_empty(remaining_edit_count: usize) -> Self {
        Self { buckets: Arc::new([]), addresses: Arc::default(), remaining_edit_count }
    }

    pub(crate) fn build(tree: &Tree<A>) -> Self {
        let bucket_count = tree.range_count.div_ceil(ADDRESSES_PER_BUCKET).max(2);
        let mut table = Self::create_empty(bucket_count / BUCKETS_PER_EDIT);
        let Some(hosts) = (tree.range_count <= MAX_ADDRESSES).then(|| tree.list_hosts()).flatten() else {
            return table;
        };
        // The lowest hash is in the first bucket, and the highest in the last.
        let create_bucket = |index| Bucket::new(if index == 0 { u32::MAX } else { 0 });
        table.buckets = (0..bucket_count).map(create_bucket).collect();
        let buckets = Arc::get_mut(&mut table.buckets).expect("the buckets are new");
        let insert_host = |&host: &A| {
            let hash = host.compute_hash();
            let Bucket { elements: hashes, state } = &mut buckets[scale_hash(hash, bucket_count)];
            // Until all are inserted, `state` is the number of addresses.
            let lane = *state.get_mut();
            *state.get_mut() += 1;
            if let Some(slot) = hashes.get_mut(lane as usize) {
                *slot = hash;
            }
            lane
        };
        let lanes: Vec<_> = hosts.iter().map(insert_host).collect();
        let mut first_index = 0;
        for state in buckets.iter_mut().map(|bucket| bucket.state.get_mut()) {
            let address_count = std::mem::replace(state, first_index);
            *state |= if address_count as usize > BUCKET_CAPACITY { INCOMPLETE } else { 0 };
            first_index += address_count;
        }
        if !A::HAS_UNIQUE_HASH {
            let mut addresses = hosts.clone();
            for (host, lane) in hosts.into_iter().zip(lanes) {
                let first_index =
                    BucketState::load(&buckets[scale_hash(host.compute_hash(), bucket_count)]).get_first_index();
                addresses[(first_index + lane) as usize] = host;
            }
            table.addresses = addresses.into();
        }
        table
    }

    /// Returns the table for `next_tree`, which differs from this table's tree by `edited_ranges`.
    pub(crate) fn apply_edits(&self, edited_ranges: &[Range<A>], next_tree: &Tree<A>) -> Self {
        let Some(remaining_edit_count) = self.remaining_edit_count.checked_sub(edited_ranges.len()) else {
            return Self::build(next_tree);
        };
        if edited_ranges.iter().any(|range| range.first != range.last) {
            return Self::create_empty(remaining_edit_count);
        }
        for bucket in edited_ranges.iter().filter_map(|range| self.find_bucket(range.first.compute_hash())) {
            bucket.state.fetch_or(STALE, Relaxed);
        }
        Self { remaining_edit_count, ..self.clone() }
    }

    /// Returns `None` if the tree must be searched.
    #[inline(always)]
    pub(crate) fn find_bucket(&self, hash: u32) -> Option<&Bucket> {
        self.buckets.get(scale_hash(hash, self.buckets.len()))
    }

    #[inline(always)]
    pub(crate) fn get_address(&self, index: u32) -> &A {
        &self.addresses[index as usize]
    }
}

/// The index in [`HostTable::addresses`] that belongs to a bucket's first hash, and two flags. Relaxed accesses suffice: the
/// edits that lead to a version happen before it is passed to another thread, and any other edit may be missed.
#[derive(Clone, Copy)]
pub(crate) struct BucketState(u32);

impl BucketState {
    #[inline(always)]
    pub fn load(bucket: &Bucket) -> Self {
        Self(bucket.state.load(Relaxed))
    }

    /// Returns the argument of [`HostTable::get_address`] for the first lane.
    #[inline(always)]
    pub fn get_first_index(self) -> u32 {
        self.0 % INCOMPLETE
    }

    #[inline(always)]
    pub fn needs_tree_search(self, is_hash_found: bool) -> bool {
        self.0 & (STALE | (INCOMPLETE * u32::from(!is_hash_found))) != 0
    }
}
