//! A hash table from the hash of an address to the numbers of sets. A search reads one cache line, unless its bucket has
//! overflowed or has been edited.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, AtomicUsize};

use az::{Az, WrappingAs};
use fearless_simd::Simd;

use super::Matches;
use crate::bucket::{BUCKET_CAPACITY, Bucket, scale_hash};
use crate::memory::{advise_huge_pages, prefetch};
use crate::search::{MAX_QUERIES, iter_bits};

/// Less than half the capacity, because an address in several sets puts all its entries into one bucket.
pub(super) const ENTRIES_PER_BUCKET: usize = 6;
/// A table accepts one edit per this many buckets.
const BUCKETS_PER_EDIT: usize = 8;
pub(super) const MAX_EDITS_PER_BUCKET: usize = 8;
/// So that the table of a small set accepts some edits.
const MIN_BUCKET_COUNT: usize = 256;
const NODES_PER_LINE: usize = 8;
const INSERT_PREFETCH_DISTANCE: usize = 24;

/// An entry has a set's number in its low `number_bits`, and the low bits of a hash above them. Zero is no entry.
///
/// With at least `1 << number_bits` buckets, the hashes of one bucket differ in those low bits. So an entry and its
/// bucket determine the whole hash.
pub(super) struct Table {
    number_bits: u32,
    /// The state of a bucket is the index in `nodes` of the head of its list. Edits precede overflowed entries.
    buckets: Vec<Bucket>,
    /// Encoded [`ListNode`]s. Index 0 ends a list.
    nodes: Vec<AtomicU64>,
    used_node_count: AtomicUsize,
    max_bucket_length: usize,
}

#[derive(Clone, Copy)]
struct ListNode {
    entry: u32,
    next_index: u32,
    is_edit: bool,
}

impl ListNode {
    fn encode(self) -> u64 {
        u64::from(self.next_index) << 33 | u64::from(self.is_edit) << 32 | u64::from(self.entry)
    }

    #[inline(always)]
    fn decode(bits: u64) -> Self {
        Self { entry: bits.wrapping_as::<u32>(), next_index: (bits >> 33) as u32, is_edit: bits >> 32 & 1 == 1 }
    }
}

impl Table {
    /// Call [`Self::insert_entries`] for each set, and then [`Self::finish_build`].
    pub fn new(entry_count: usize, set_count: usize, keeps_whole_hashes: bool) -> Self {
        let number_bits = usize::BITS - set_count.leading_zeros();
        let min_bucket_count = MIN_BUCKET_COUNT.max(usize::from(keeps_whole_hashes) << number_bits);
        let bucket_count = (entry_count / ENTRIES_PER_BUCKET).max(min_bucket_count);
        let mut buckets = Vec::with_capacity(bucket_count);
        advise_huge_pages(buckets.spare_capacity_mut());
        buckets.resize_with(bucket_count, || Bucket::new(0));
        let nodes = vec![AtomicU64::new(0)];
        Self { number_bits, buckets, nodes, used_node_count: AtomicUsize::new(0), max_bucket_length: 0 }
    }

    /// `set_number` starts at 1.
    pub fn insert_entries(&mut self, hashes: &[u32], set_number: u32) {
        for (index, &hash) in hashes.iter().enumerate() {
            if let Some(&upcoming_hash) = hashes.get(index + INSERT_PREFETCH_DISTANCE) {
                prefetch(self.find_bucket(upcoming_hash));
            }
            let (entry, bucket_index) = (hash << self.number_bits | set_number, scale_hash(hash, self.buckets.len()));
            let Bucket { elements, state } = &mut self.buckets[bucket_index];
            let length = elements.iter().filter(|&&element| element != 0).count();
            self.max_bucket_length = self.max_bucket_length.max(length + 1);
            if let Some(element) = elements.get_mut(length) {
                *element = entry;
            } else {
                let next_index = std::mem::replace(state.get_mut(), self.nodes.len().az::<u32>());
                self.nodes.push(ListNode { entry, next_index, is_edit: false }.encode().into());
            }
        }
    }

    /// Makes each list contiguous, so that it can be prefetched, and adds the nodes for edits.
    pub fn finish_build(&mut self) {
        let node_count = self.nodes.len() + self.buckets.len() / BUCKETS_PER_EDIT;
        let (mut nodes, mut max_list_length) = (Vec::with_capacity(node_count), 0);
        advise_huge_pages(nodes.spare_capacity_mut());
        nodes.push(AtomicU64::new(0));
        for head in self.buckets.iter().map(|bucket| &bucket.state).filter(|head| head.load(Relaxed) != 0) {
            let first_index = nodes.len();
            for node in self.iter_list(head.swap(first_index.az::<u32>(), Relaxed)) {
                let next_index = if node.next_index == 0 { 0 } else { nodes.len().az::<u32>() + 1 };
                nodes.push(ListNode { next_index, ..node }.encode().into());
            }
            max_list_length = max_list_length.max(nodes.len() - first_index);
        }
        self.max_bucket_length = self.max_bucket_length.min(BUCKET_CAPACITY) + max_list_length;
        self.used_node_count = nodes.len().into();
        nodes.resize_with(node_count, AtomicU64::default);
        self.nodes = nodes;
    }

    /// Makes every later search for `hash` report `set_number`, and be uncertain. Returns false if the table is full.
    pub fn record_edit(&self, hash: u32, set_number: u32) -> bool {
        let (entry, head) = (hash << self.number_bits | set_number, &self.find_bucket(hash).state);
        loop {
            let next_index = head.load(Acquire);
            let iter_edits = || self.iter_list(next_index).take_while(|node| node.is_edit);
            if iter_edits().any(|node| node.entry == entry) {
                return true;
            }
            let index = self.used_node_count.fetch_add(1, Relaxed);
            let Some(node) = self.nodes.get(index).filter(|_| iter_edits().count() < MAX_EDITS_PER_BUCKET) else {
                return false;
            };
            node.store(ListNode { entry, next_index, is_edit: true }.encode(), Relaxed);
            if head.compare_exchange(next_index, index.az::<u32>(), Release, Relaxed).is_ok() {
                return true;
            }
        }
    }

    /// Calls `visit` with the index of each of at most [`MAX_QUERIES`] `hashes`, and each of its set numbers, or 0.
    #[inline(always)]
    pub fn search<S: Simd>(&self, simd: S, hashes: &[u32], mut visit: impl FnMut(usize, usize)) -> Matches {
        let (number_bits, number_mask) = (self.number_bits, (1 << self.number_bits) - 1);
        let mut buckets = [&self.buckets[0]; MAX_QUERIES];
        for (bucket, &hash) in buckets.iter_mut().zip(hashes) {
            *bucket = self.find_bucket(hash);
            prefetch(*bucket);
        }
        let (mut lanes, mut matches, mut listed) = ([0; MAX_QUERIES], Matches::default(), 0);
        for ((lanes, bucket), &hash) in lanes.iter_mut().zip(&buckets).zip(hashes).rev() {
            *lanes = bucket.find_lanes(simd, hash << number_bits, !number_mask);
            matches.found = matches.found << 1 | u64::from(*lanes != 0);
            listed = listed << 1 | u64::from(bucket.state.load(Relaxed) != 0);
        }
        for query in iter_bits(listed) {
            let list = &self.nodes[buckets[query].state.load(Relaxed) as usize..];
            list.iter().step_by(NODES_PER_LINE).take(2).for_each(prefetch);
        }
        // Each pass takes one lane of every query that has one left, so no branch depends on a query's lane count.
        let mut remaining = matches.found;
        while remaining != 0 {
            for query in iter_bits(std::mem::take(&mut remaining)) {
                let entry = buckets[query].elements[lanes[query].trailing_zeros() as usize];
                visit(query, (entry & number_mask) as usize);
                lanes[query] &= lanes[query] - 1;
                remaining |= u64::from(lanes[query] != 0) << query;
            }
        }
        for query in iter_bits(listed) {
            for node in self.iter_list(buckets[query].state.load(Acquire)) {
                if node.entry & !number_mask == hashes[query] << number_bits {
                    visit(query, (node.entry & number_mask) as usize);
                    matches.found |= 1 << query;
                    matches.uncertain |= u64::from(node.is_edit) << query;
                }
            }
        }
        matches
    }

    #[inline(always)]
    fn find_bucket(&self, hash: u32) -> &Bucket {
        &self.buckets[scale_hash(hash, self.buckets.len())]
    }

    #[inline(always)]
    fn iter_list(&self, head_index: u32) -> impl Iterator<Item = ListNode> {
        let read_node = |index: u32| (index != 0).then(|| ListNode::decode(self.nodes[index as usize].load(Relaxed)));
        std::iter::successors(read_node(head_index), move |node| read_node(node.next_index))
    }

    /// Returns the most entries that one search reads, after any edits.
    pub fn get_max_entry_count(&self) -> usize {
        self.max_bucket_length + MAX_EDITS_PER_BUCKET
    }

    pub fn get_size_bytes(&self) -> usize {
        size_of_val(&*self.buckets) + size_of_val(&*self.nodes)
    }
}
