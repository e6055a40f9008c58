//! A hash table of a tree's members, for a tree that has only single addresses. A search reads one cache line instead of
//! one for each level. A Bloom filter of a fifth of its size rules out most other addresses, for packets with many candidates.
//!
//! Later versions of the set share the table. An edit marks its address's bucket as stale in all of them, and a search that
//! finds a stale bucket uses its own version's tree. The table is built again once too many buckets may be stale.

use std::marker::PhantomData;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};

use fearless_simd::{prelude::*, u32x8};

use crate::lanes::prefetch;
use crate::range::{Address, HASH_FACTOR, Range};
use crate::tree::Tree;

/// A larger tree gets no table, because a build delays the edit that causes it by about 20 ns per address.
const MAX_ADDRESSES: usize = 1 << 17;
const BUCKET_CAPACITY: usize = 15;
/// With this mean, 0.8% of the buckets overflow.
const ADDRESSES_PER_BUCKET: usize = 8;
/// One edit per this many buckets is allowed between builds, so an edit pays for hashing a constant number of addresses.
const BUCKETS_PER_EDIT: usize = 32;
/// With four bits per address, 1% of other addresses pass the filter.
const ADDRESSES_PER_FILTER_WORD: usize = 5;
/// A flag of [`Bucket::state`]: the bucket has overflowed, so only a match counts.
const INCOMPLETE: u32 = 1 << 30;
/// A flag of [`Bucket::state`]: one of its addresses has been edited, so nothing counts.
const STALE: u32 = 1 << 31;

#[repr(C, align(64))]
pub(crate) struct Bucket {
    /// Unused elements have a hash of another bucket.
    hashes: [u32; BUCKET_CAPACITY],
    /// The index in [`HostTable::addresses`] that belongs to the first hash, and two flags. Relaxed accesses suffice: the
    /// edits that lead to a version happen before it is passed to another thread, and any other edit may be missed.
    state: AtomicU32,
}

/// What [`crate::AddressSet::prefetch_filter`] needs of an address. It serves for every set.
#[derive(Clone, Copy)]
pub struct FilterKey<A> {
    hash: u32,
    mask: u64,
    family: PhantomData<A>,
}

impl<A: Address> FilterKey<A> {
    #[inline(always)]
    pub fn new(address: A) -> Self {
        let hash = address.compute_hash();
        let bits = u64::from(hash).wrapping_mul(HASH_FACTOR);
        let mask = [40, 46, 52, 58].into_iter().fold(0, |mask, shift| mask | 1 << ((bits >> shift) % 64));
        Self { hash, mask, family: PhantomData }
    }
}

/// A read of one filter that has been started.
#[derive(Clone, Copy)]
pub struct FilterProbe<'a> {
    word: &'a AtomicU64,
    mask: u64,
}

impl FilterProbe<'_> {
    /// Returns `true` only if no member contains the address.
    #[inline(always)]
    pub fn is_absent(self) -> bool {
        self.mask & !self.word.load(Relaxed) != 0
    }
}

/// The arrays are empty if the tree was too large at the build, or has had a wider prefix since.
#[derive(Clone)]
pub struct HostTable<A> {
    /// Has the bits of every address of every version that shares it.
    filter: Arc<[AtomicU64]>,
    buckets: Arc<[Bucket]>,
    /// In the order of the buckets' hashes. Empty if distinct addresses have distinct hashes.
    addresses: Arc<[A]>,
    /// The number of edited prefixes until the next build.
    remaining_edit_count: usize,
}

impl<A: Address> HostTable<A> {
    fn create_empty(remaining_edit_count: usize) -> Self {
        Self { filter: Arc::default(), buckets: Arc::new([]), addresses: Arc::default(), remaining_edit_count }
    }

    pub(crate) fn build(tree: &Tree<A>) -> Self {
        let bucket_count = tree.range_count.div_ceil(ADDRESSES_PER_BUCKET).max(2);
        let mut table = Self::create_empty(bucket_count / BUCKETS_PER_EDIT);
        let Some(hosts) = (tree.range_count <= MAX_ADDRESSES).then(|| tree.list_hosts()).flatten() else {
            return table;
        };
        table.filter = (0..=hosts.len() / ADDRESSES_PER_FILTER_WORD).map(|_| AtomicU64::new(0)).collect();
        // The lowest hash is in the first bucket, and the highest in the last.
        let create_bucket =
            |index| Bucket { hashes: [if index == 0 { u32::MAX } else { 0 }; _], state: AtomicU32::new(0) };
        table.buckets = (0..bucket_count).map(create_bucket).collect();
        let filter = Arc::get_mut(&mut table.filter).expect("the filter is new");
        let buckets = Arc::get_mut(&mut table.buckets).expect("the buckets are new");
        let insert_host = |&host: &A| {
            let FilterKey { hash, mask, .. } = FilterKey::new(host);
            *filter[scale_hash(hash, filter.len())].get_mut() |= mask;
            let Bucket { hashes, state } = &mut buckets[scale_hash(hash, bucket_count)];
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
                let first_index = buckets[scale_hash(host.compute_hash(), bucket_count)].get_state().get_first_index();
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
        for key in edited_ranges.iter().map(|range| FilterKey::new(range.first)) {
            if let Some((word, bucket)) = self.find_filter_word(key).zip(self.find_bucket(key.hash)) {
                word.fetch_or(key.mask, Relaxed);
                bucket.state.fetch_or(STALE, Relaxed);
            }
        }
        Self { remaining_edit_count, ..self.clone() }
    }

    #[inline(always)]
    fn find_filter_word(&self, key: FilterKey<A>) -> Option<&AtomicU64> {
        self.filter.get(scale_hash(key.hash, self.filter.len()))
    }

    #[inline(always)]
    pub(crate) fn prefetch_filter(&self, key: FilterKey<A>) -> Option<FilterProbe<'_>> {
        self.find_filter_word(key).inspect(|word| prefetch(*word)).map(|word| FilterProbe { word, mask: key.mask })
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

#[inline(always)]
fn scale_hash(hash: u32, length: usize) -> usize {
    ((u64::from(hash) * length as u64) >> u32::BITS) as usize
}

impl Bucket {
    /// Returns one bit for each element that equals `hash`.
    #[inline(always)]
    pub fn find_lanes<S: Simd>(&self, simd: S, hash: u32) -> u64 {
        // The two vectors overlap, so that neither reads `state`.
        let [low, high] =
            [self.hashes.first_chunk(), self.hashes.last_chunk()].map(|hashes| hashes.expect("15 hashes"));
        u32x8::load_array_ref(simd, low).simd_eq(hash).to_bitmask()
            | u32x8::load_array_ref(simd, high).simd_eq(hash).to_bitmask() << (BUCKET_CAPACITY - 8)
    }

    #[inline(always)]
    pub fn get_state(&self) -> BucketState {
        BucketState(self.state.load(Relaxed))
    }
}

#[derive(Clone, Copy)]
pub(crate) struct BucketState(u32);

impl BucketState {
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
