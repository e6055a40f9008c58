//! Up to 64 packets on their way through a lookup.

use fearless_simd::{prelude::*, u64x8};

use crate::entry::IS_CONTESTED;
use crate::key::PacketKey;
use crate::lanes::LANE_COUNT;
use crate::outcome::Outcome;

pub(crate) const BATCH_SIZE: usize = 64;
pub(crate) const BATCH_VECTORS: usize = BATCH_SIZE / LANE_COUNT;

#[repr(C, align(64))]
pub(crate) struct Batch<const W: usize> {
    pub keys: [PacketKey<W>; BATCH_SIZE],
    /// The bits of the best [`Outcome`] so far. [`IS_CONTESTED`] is set while a remainder may have a better one.
    pub outcomes: [u64; BATCH_SIZE],
    pub packet_count: usize,
}

impl<const W: usize> Batch<W> {
    pub const EMPTY: Self =
        Self { keys: [PacketKey::ZERO; BATCH_SIZE], outcomes: [Outcome::NO_MATCH.0; BATCH_SIZE], packet_count: 0 };

    /// `is_final` says that no rule that is still to be searched has precedence over `outcome`.
    #[inline(always)]
    pub fn offer_outcome(&mut self, packet: usize, outcome: Outcome, is_final: bool) {
        self.outcomes[packet] = self.outcomes[packet].min(outcome.0) & !(u64::from(is_final) * IS_CONTESTED);
    }

    /// [`Self::offer_outcome`] for every packet. Each match is final.
    #[inline(always)]
    pub fn offer_outcomes<S: Simd>(&mut self, simd: S, outcomes: &[u64; BATCH_SIZE]) {
        for (best, offered) in self.outcomes.as_chunks_mut().0.iter_mut().zip(outcomes.as_chunks().0) {
            let (earlier, offered) = (u64x8::load_array_ref(simd, best), u64x8::load_array_ref(simd, offered));
            *best =
                offered.simd_eq(Outcome::NO_MATCH.0).select(earlier, earlier.min(offered) & !IS_CONTESTED).to_array();
        }
    }

    /// Returns one bit per packet, set if a remainder may have a better match. The batch must not be empty.
    #[inline(always)]
    pub fn list_contested<S: Simd>(&self, simd: S) -> u64 {
        self.list_with_bits(simd, IS_CONTESTED)
    }

    /// Returns one bit per packet, set if its outcome has any of `bits`. The batch must not be empty.
    #[inline(always)]
    pub fn list_with_bits<S: Simd>(&self, simd: S, bits: u64) -> u64 {
        list_lanes_with_bits(simd, &self.outcomes, bits) & u64::MAX >> (BATCH_SIZE - self.packet_count)
    }
}

/// Returns one bit per value, set if the value has any of `bits`.
#[inline(always)]
pub(crate) fn list_lanes_with_bits<S: Simd>(simd: S, values: &[u64; BATCH_SIZE], bits: u64) -> u64 {
    let mut lanes = 0;
    for (vector, values) in values.as_chunks().0.iter().enumerate() {
        lanes |= (u64x8::load_array_ref(simd, values) & bits).simd_ne(0).to_bitmask() << (8 * vector);
    }
    lanes
}

/// Returns the positions of the set bits, lowest first.
#[inline(always)]
pub(crate) fn iter_bits(mut bits: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let position = std::num::NonZero::new(bits)?.trailing_zeros();
        bits &= bits - 1;
        Some(position as usize)
    })
}
