//! One cache line of a hash table.

use std::sync::atomic::AtomicU32;

use fearless_simd::{prelude::*, u32x8};

pub(crate) const BUCKET_CAPACITY: usize = 15;

#[repr(C, align(64))]
pub(crate) struct Bucket {
    pub elements: [u32; BUCKET_CAPACITY],
    /// The only part that changes after the build. Each table defines its meaning.
    pub state: AtomicU32,
}

impl Bucket {
    pub fn new(unused_element: u32) -> Self {
        Self { elements: [unused_element; _], state: AtomicU32::new(0) }
    }

    /// Returns one bit for each element whose bits in `mask` equal `value`.
    #[inline(always)]
    pub fn find_lanes<S: Simd>(&self, simd: S, value: u32, mask: u32) -> u64 {
        // The two vectors overlap, so that neither reads `state`.
        let [low, high] =
            [self.elements.first_chunk(), self.elements.last_chunk()].map(|elements| elements.expect("15 elements"));
        (u32x8::load_array_ref(simd, low) & mask).simd_eq(value).to_bitmask()
            | (u32x8::load_array_ref(simd, high) & mask).simd_eq(value).to_bitmask() << (BUCKET_CAPACITY - 8)
    }
}

/// Maps `hash` to an index below `length`, monotonically.
#[inline(always)]
pub(crate) fn scale_hash(hash: u32, length: usize) -> usize {
    ((u64::from(hash) * length as u64) >> u32::BITS) as usize
}
