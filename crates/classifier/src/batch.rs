//! Up to 64 packets on their way through a lookup.

pub(crate) use epochwall_address_set::iter_bits;
use std::hint::select_unpredictable;

use fearless_simd::{prelude::*, u64x8};

use crate::entry::{ACTION_SHIFT, CONTESTED_MASK, IS_CONTESTED};
use crate::key::PacketKey;
use crate::lanes::LANE_COUNT;
use crate::outcome::Outcome;

pub(crate) const BATCH_SIZE: usize = 64;
pub(crate) const BATCH_VECTORS: usize = BATCH_SIZE / LANE_COUNT;

/// Until a lookup finishes, a miss may have a block number in its token, so this and every higher outcome is one.
/// A match has zeros in bits 32-39.
const FIRST_MISS: u64 = 0xffff_ff01 << 32;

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
            *best = offered.simd_ge(FIRST_MISS).select(earlier, earlier.min(offered) & !IS_CONTESTED).to_array();
        }
    }

    /// Keeps the best of each packet's outcomes in `rows`, and resets them to misses.
    #[inline(always)]
    pub fn take_minimum<S: Simd>(&mut self, simd: S, rows: &mut [[u64; BATCH_SIZE]]) {
        if self.packet_count <= 8 {
            self.take_vector_minimum::<S, 1>(simd, rows);
        } else {
            self.take_vector_minimum::<S, { BATCH_SIZE / 8 }>(simd, rows);
        }
    }

    /// [`Self::take_minimum`] for the first `N` vectors of 8 packets.
    #[inline(always)]
    fn take_vector_minimum<S: Simd, const N: usize>(&mut self, simd: S, rows: &mut [[u64; BATCH_SIZE]]) {
        let mut best = [u64x8::splat(simd, 0); N];
        for (best, outcomes) in best.iter_mut().zip(self.outcomes.as_chunks().0) {
            *best = u64x8::load_array_ref(simd, outcomes);
        }
        for row in rows {
            for (best, outcomes) in best.iter_mut().zip(row.as_chunks().0) {
                *best = best.min(u64x8::load_array_ref(simd, outcomes));
            }
            row[..8 * N].fill(Outcome::NO_MATCH.0);
        }
        for (best, outcomes) in best.iter().zip(self.outcomes.as_chunks_mut::<8>().0) {
            *outcomes = best.to_array();
        }
    }

    /// Writes each packet's outcome to the start of `outcomes`, with the token bits of its part in place of the contested
    /// bits.
    #[inline(always)]
    pub fn finish(&self, outcomes: &mut [Outcome], get_part_token: impl Fn(usize) -> u32) {
        for (packet, (outcome, &best)) in outcomes[..self.packet_count].iter_mut().zip(&self.outcomes).enumerate() {
            let finished = best & !CONTESTED_MASK | u64::from(get_part_token(packet));
            *outcome = select_unpredictable(best >= FIRST_MISS, Outcome::NO_MATCH, Outcome(finished));
        }
    }

    /// Returns one bit per packet, set if a remainder may have a better match. The batch must not be empty.
    #[inline(always)]
    pub fn list_contested<S: Simd>(&self, simd: S) -> u64 {
        self.list_with_bits(simd, IS_CONTESTED)
    }

    /// Returns one bit per packet, set if a rule with `precedence` would override its outcome.
    #[inline(always)]
    pub fn list_overridden_by<S: Simd>(&self, simd: S, precedence: u64) -> u64 {
        let (mut packets, last_tie) = (0, precedence | ((1 << ACTION_SHIFT) - 1));
        for (vector, outcomes) in self.outcomes.as_chunks().0.iter().enumerate() {
            packets |= u64x8::load_array_ref(simd, outcomes).simd_gt(last_tie).to_bitmask() << (8 * vector);
        }
        packets & u64::MAX >> (BATCH_SIZE - self.packet_count)
    }

    /// Makes exactly those packets contested whose outcome a rule with `precedence` would override.
    #[inline(always)]
    pub fn contest_overridden_by<S: Simd>(&mut self, simd: S, precedence: u64) {
        let packets = self.list_overridden_by(simd, precedence);
        for (packet, outcome) in self.outcomes.iter_mut().enumerate() {
            *outcome = (*outcome & !IS_CONTESTED) | ((packets >> packet & 1) * IS_CONTESTED);
        }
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
