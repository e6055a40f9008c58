//! Up to 64 packets on their way through a lookup.

use fearless_simd::{mask64x8, prelude::*, u64x8};

use crate::entry::{CONTESTED_MASK, IS_CONTESTED};
use crate::key::PacketKey;
use crate::lanes::LANE_COUNT;
use crate::outcome::{OUTCOME_MASK, Outcome};

pub(crate) const BATCH_SIZE: usize = 64;
pub(crate) const BATCH_VECTORS: usize = BATCH_SIZE / LANE_COUNT;

/// Those past the batch's packet count have arbitrary values.
pub(crate) type Keys<const W: usize> = [PacketKey<W>; BATCH_SIZE];

#[repr(C, align(64))]
pub(crate) struct Batch<'a, const W: usize> {
    /// The bits of the best [`Outcome`] so far. [`IS_CONTESTED`] is set while a remainder may have a better one.
    pub outcomes: [u64; BATCH_SIZE],
    pub keys: &'a Keys<W>,
    pub packet_count: usize,
}

impl<'a, const W: usize> Batch<'a, W> {
    #[inline(always)]
    pub fn new(keys: &'a Keys<W>, packet_count: usize) -> Self {
        Self { outcomes: [Outcome::NO_MATCH.0; _], keys, packet_count }
    }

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
            *best = find_misses(offered).select(earlier, earlier.min(offered) & !IS_CONTESTED).to_array();
        }
    }

    /// Keeps the best of each packet's outcomes in `rows`, and resets them to misses.
    #[inline(always)]
    pub fn take_minimum<S: Simd>(&mut self, simd: S, rows: &mut [[u64; BATCH_SIZE]]) {
        let mut best = [u64x8::splat(simd, 0); BATCH_SIZE / 8];
        for (best, outcomes) in best.iter_mut().zip(self.outcomes.as_chunks().0) {
            *best = u64x8::load_array_ref(simd, outcomes);
        }
        for row in rows {
            for (best, outcomes) in best.iter_mut().zip(row.as_chunks().0) {
                *best = best.min(u64x8::load_array_ref(simd, outcomes));
            }
            *row = [Outcome::NO_MATCH.0; _];
        }
        for (best, outcomes) in best.iter().zip(self.outcomes.as_chunks_mut::<8>().0) {
            *outcomes = best.to_array();
        }
    }

    /// Writes each packet's outcome to the start of `outcomes`, with `part_token` in place of the contested bits.
    #[inline(always)]
    pub fn finish<S: Simd>(&self, simd: S, part_token: u32, outcomes: &mut [Outcome]) {
        let no_match = u64x8::splat(simd, Outcome::NO_MATCH.0);
        let finish_vector = |best: &[u64]| {
            let best = u64x8::from_slice(simd, &best[..8]);
            find_misses(best).select(no_match, best & !CONTESTED_MASK | u64::from(part_token)).to_array().map(Outcome)
        };
        let (vectors, rest) = outcomes[..self.packet_count].as_chunks_mut();
        for (vector, best) in vectors.iter_mut().zip(self.outcomes.as_chunks::<8>().0) {
            *vector = finish_vector(best);
        }
        if !rest.is_empty() {
            rest.copy_from_slice(&finish_vector(&self.outcomes[8 * vectors.len()..])[..rest.len()]);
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

/// Until a lookup finishes, a miss may have a block number in its token.
#[inline(always)]
fn find_misses<S: Simd>(outcomes: u64x8<S>) -> mask64x8<S> {
    outcomes.simd_ge(OUTCOME_MASK)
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
