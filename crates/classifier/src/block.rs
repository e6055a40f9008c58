//! Eight rules laid out for one vector comparison with a packet.

use fearless_simd::{mask64x8, prelude::*, u16x32, u32x16, u64x8};

use crate::entry::{CONTESTED_MASK, Entry, PROTOCOL_MASK};
use crate::instruction_set::count_registers;
use crate::key::{PacketKey, count_bits_after};
use crate::outcome::{OUTCOME_MASK, Outcome, encode_position};

pub(crate) const BLOCK_LANES: usize = 8;

/// The fields of [`Entry`], 64 bits per rule in each cache line: 192 bytes for IPv4 and 384 for IPv6.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
pub(crate) struct Block<const W: usize> {
    /// `W / 2` lines when flattened. Each has one source and one destination word per rule.
    addresses: [[u32; BLOCK_LANES]; W],
    /// The complement of the first ports, and the last ports, so that all four are upper bounds.
    ports: [[u32; 2]; BLOCK_LANES],
    attributes: [u64; BLOCK_LANES],
}

impl<const W: usize> Block<W> {
    pub const VACANT: Self = Self {
        addresses: [[0; BLOCK_LANES]; W],
        ports: [[!Entry::<W>::VACANT.first_ports, Entry::<W>::VACANT.last_ports]; BLOCK_LANES],
        attributes: [Entry::<W>::VACANT.attributes; BLOCK_LANES],
    };

    /// Returns blocks that hold `entries` in order, all contested.
    pub fn create_chain(entries: &[Entry<W>]) -> impl ExactSizeIterator<Item = Self> {
        entries.chunks(BLOCK_LANES).map(|chunk| {
            let mut block = Self::VACANT;
            for (lane, entry) in chunk.iter().enumerate() {
                block.set_entry(lane, entry, CONTESTED_MASK);
            }
            block
        })
    }

    #[inline]
    pub fn set_entry(&mut self, lane: usize, entry: &Entry<W>, contested_bits: u64) {
        for (word, value) in entry.addresses.into_iter().enumerate() {
            self.addresses.as_flattened_mut()[locate_word(lane, word)] = value;
        }
        self.ports[lane] = [!entry.first_ports, entry.last_ports];
        self.attributes[lane] = entry.attributes | contested_bits;
    }

    #[inline]
    pub fn get_entry(&self, lane: usize) -> Entry<W> {
        Entry {
            addresses: std::array::from_fn(|word| self.addresses.as_flattened()[locate_word(lane, word)]),
            first_ports: !self.ports[lane][0],
            last_ports: self.ports[lane][1],
            attributes: self.attributes[lane] & !CONTESTED_MASK,
        }
    }

    /// Returns the lanes whose rules match `key` in every field.
    #[inline(always)]
    pub fn match_key<S: Simd>(&self, simd: S, key: &PacketKey<W>) -> mask64x8<S> {
        let attributes: u32x16<S> = u64x8::load_array_ref(simd, &self.attributes).bitcast();
        let mut mismatch = attributes & key.protocol & splat_pair(simd, PROTOCOL_MASK, 0);

        let ports: u16x32<S> = (splat_pair(simd, u32::MAX, 0) ^ key.ports).bitcast();
        let upper_bounds: u16x32<S> = u32x16::from_slice(simd, self.ports.as_flattened()).bitcast();
        mismatch |= ports.saturating_sub(upper_bounds).bitcast::<u32x16<S>>();

        for (line, words) in self.addresses.as_flattened().as_chunks().0.iter().enumerate() {
            let later_bits: u16x32<S> = u32x16::splat(simd, count_bits_after::<W>(2 * line)).bitcast();
            let host_bits: u32x16<S> = (attributes & 0xff).bitcast::<u16x32<S>>().saturating_sub(later_bits).bitcast();
            let packet_words = splat_pair(simd, key.addresses[2 * line], key.addresses[2 * line + 1]);
            let difference = u32x16::load_array_ref(simd, words) ^ packet_words;
            // The result of a shift by 32 or more depends on the instruction set.
            mismatch |= host_bits.simd_lt(32).select(difference >> host_bits, u32x16::splat(simd, 0));
        }
        mismatch.bitcast::<u64x8<S>>().simd_eq(0)
    }

    /// Returns the outcome of the first rule of `lanes`, with `token` and the lane as its token.
    #[inline(always)]
    pub fn get_first_outcome<S: Simd>(&self, simd: S, lanes: mask64x8<S>, token: u32) -> Outcome {
        if count_registers(simd) == 1 {
            let tokens = u64x8::from_fn(simd, |lane| u64::from(token | encode_position(0, lane)));
            let outcomes = u64x8::load_array_ref(simd, &self.attributes) & OUTCOME_MASK | tokens;
            return Outcome(outcomes.compress_merge(lanes, u64x8::splat(simd, Outcome::NO_MATCH.0))[0]);
        }
        let lane = lanes.to_bitmask().trailing_zeros() as usize;
        let outcome = Outcome::new(self.attributes[lane % BLOCK_LANES], token | encode_position(0, lane));
        // Arithmetic, because a selection would compile to a branch on each packet's match.
        Outcome(outcome.0 | ((lane / u64::BITS as usize) as u64).wrapping_neg())
    }

    #[inline(always)]
    pub fn get_attributes(&self, lane: usize) -> u64 {
        self.attributes[lane]
    }
}

#[inline(always)]
fn locate_word(lane: usize, word: usize) -> usize {
    (word / 2 * BLOCK_LANES + lane) * 2 + word % 2
}

#[inline(always)]
fn splat_pair<S: Simd>(simd: S, low: u32, high: u32) -> u32x16<S> {
    u64x8::splat(simd, u64::from(low) | u64::from(high) << 32).bitcast()
}
