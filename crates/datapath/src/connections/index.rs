//! Maps hashes to entry indexes, one cache line per bucket. Unlike a library's map, it lets a batch prefetch.

use az::WrappingAs;
use bytemuck::{Pod, Zeroable};

use crate::memory::{MappedArray, prefetch};

const SLOT_COUNT: usize = 12;
const ALL_SLOTS: u32 = (1 << SLOT_COUNT) - 1;
/// The mean number of entries per bucket at which the index doubles.
const MAX_BUCKET_LOAD: usize = 8;
/// One page.
const MIN_BUCKET_COUNT: usize = 64;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Bucket {
    /// Zero marks a free slot.
    tags: [u8; SLOT_COUNT],
    /// The number of entries that passed this bucket while it was full. A search ends where it is zero.
    overflow_count: u32,
    entry_indexes: [u32; SLOT_COUNT],
}

impl Bucket {
    /// Returns a mask of the slots that have `tag`.
    #[inline(always)]
    #[cfg(target_arch = "x86_64")]
    #[allow(unsafe_code)]
    fn match_tag(&self, tag: u8) -> u32 {
        use std::arch::x86_64::{__m128i, _mm_cmpeq_epi8, _mm_movemask_epi8, _mm_set1_epi8};
        let vectors: &[__m128i; 4] = bytemuck::cast_ref(self);
        // SAFETY: every x86-64 CPU has SSE2.
        unsafe {
            _mm_movemask_epi8(_mm_cmpeq_epi8(vectors[0], _mm_set1_epi8(tag.wrapping_as::<i8>()))).wrapping_as::<u32>()
                & ALL_SLOTS
        }
    }

    #[inline(always)]
    #[cfg(not(target_arch = "x86_64"))]
    fn match_tag(&self, tag: u8) -> u32 {
        self.tags.iter().rev().fold(0, |mask, &other| mask << 1 | u32::from(other == tag)) & ALL_SLOTS
    }
}

pub(super) struct HashIndex {
    /// The length is a power of two.
    buckets: MappedArray<Bucket>,
}

impl HashIndex {
    pub fn with_capacity(entry_count: usize, has_huge_pages: bool) -> Self {
        let bucket_count = entry_count.div_ceil(MAX_BUCKET_LOAD).next_power_of_two().max(MIN_BUCKET_COUNT);
        Self {
            buckets: if has_huge_pages {
                MappedArray::with_huge_pages(bucket_count)
            } else {
                MappedArray::new(bucket_count)
            },
        }
    }

    pub fn get_capacity(&self) -> usize {
        self.buckets.len() * MAX_BUCKET_LOAD
    }

    #[inline(always)]
    fn get_bucket_index(&self, hash: u32, step: usize) -> usize {
        (hash as usize + step) & (self.buckets.len() - 1)
    }

    #[inline(always)]
    pub fn prefetch_bucket(&self, hash: u32) {
        prefetch(&self.buckets[self.get_bucket_index(hash, 0)]);
    }

    /// Returns the entry that most probably has `hash`, or else entry 0, which stays cached.
    #[inline(always)]
    pub fn guess_entry(&self, hash: u32) -> u32 {
        let bucket = &self.buckets[self.get_bucket_index(hash, 0)];
        let slots = bucket.match_tag(get_tag(hash));
        if slots == 0 {
            // The search for `hash` or its insertion may continue in the next bucket.
            let needs_next_bucket = (bucket.overflow_count != 0) | (bucket.match_tag(0) == 0);
            prefetch(&self.buckets[self.get_bucket_index(hash, needs_next_bucket.into())]);
            return 0;
        }
        bucket.entry_indexes[slots.trailing_zeros() as usize]
    }

    #[inline]
    pub fn find(&self, hash: u32, is_match: impl Fn(u32) -> bool) -> Option<u32> {
        self.locate_slot(hash, is_match)
            .map(|(step, slot)| self.buckets[self.get_bucket_index(hash, step)].entry_indexes[slot])
    }

    /// Returns the distance from the first bucket of `hash`, and the slot.
    #[inline(always)]
    fn locate_slot(&self, hash: u32, is_match: impl Fn(u32) -> bool) -> Option<(usize, usize)> {
        for step in 0..self.buckets.len() {
            let bucket = &self.buckets[self.get_bucket_index(hash, step)];
            let mut slots = bucket.match_tag(get_tag(hash));
            while slots != 0 {
                let slot = slots.trailing_zeros() as usize;
                if is_match(bucket.entry_indexes[slot]) {
                    return Some((step, slot));
                }
                slots &= slots - 1;
            }
            if bucket.overflow_count == 0 {
                break;
            }
        }
        None
    }

    /// The index must have fewer entries than its capacity.
    #[inline]
    pub fn insert(&mut self, hash: u32, entry_index: u32) {
        for step in 0.. {
            let bucket_index = self.get_bucket_index(hash, step);
            let bucket = &mut self.buckets[bucket_index];
            let slot = bucket.match_tag(0).trailing_zeros() as usize;
            if slot < SLOT_COUNT {
                bucket.tags[slot] = get_tag(hash);
                bucket.entry_indexes[slot] = entry_index;
                return;
            }
            bucket.overflow_count += 1;
        }
    }

    #[inline]
    pub fn remove(&mut self, hash: u32, entry_index: u32) {
        let (distance, slot) = self.locate_slot(hash, |other| other == entry_index).expect("every entry is indexed");
        for step in 0..distance {
            let bucket_index = self.get_bucket_index(hash, step);
            self.buckets[bucket_index].overflow_count -= 1;
        }
        let bucket_index = self.get_bucket_index(hash, distance);
        self.buckets[bucket_index].tags[slot] = 0;
    }
}

#[inline(always)]
fn get_tag(hash: u32) -> u8 {
    ((hash >> 24) as u8).max(1)
}
