//! Eight rules laid out for one vector comparison with a packet.

use fearless_simd::{prelude::*, u16x32, u32x16, u64x8};

use crate::entry::{CONTESTED_MASK, Entry, PROTOCOL_MASK};
use crate::key::{PacketKey, count_bits_after};

pub(crate) const BLOCK_LANES: usize = 8;

/// The fields of [`Entry`], 64 bits per rule in each cache line: 192 bytes for IPv4 and 384 for IPv6.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
pub(crate) struct Block<const W: usize> {
    /// `W / 2` lines when flattened. Each has one source and one destination word per rule.
    addresses: [[u32; BLOCK_LANES]; W],
    /// The first ports and the complement of the last ports, so that all four are lower bounds.
    ports: [[u32; 2]; BLOCK_LANES],
    attributes: [u64; BLOCK_LANES],
}

impl<const W: usize> Block<W> {
    pub const VACANT: Self = Self {
        addresses: [[0; BLOCK_LANES]; W],
        ports: [[Entry::<W>::VACANT.first_ports, !Entry::<W>::VACANT.last_ports]; BLOCK_LANES],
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
        self.ports[lane] = [entry.first_ports, !entry.last_ports];
        self.attributes[lane] = entry.attributes | contested_bits;
    }

    #[inline]
    pub fn get_entry(&self, lane: usize) -> Entry<W> {
        Entry {
            addresses: std::array::from_fn(|word| self.addresses.as_flattened()[locate_word(lane, word)]),
            first_ports: self.ports[lane][0],
            last_ports: !self.ports[lane][1],
            attributes: self.attributes[lane] & !CONTESTED_MASK,
        }
    }

    /// Returns one bit per lane, set if that rule matches `key` in every field.
    #[inline(always)]
    pub fn match_key<S: Simd>(&self, simd: S, key: &PacketKey<W>) -> u8 {
        let zero = u32x16::splat(simd, 0);
        let attributes: u32x16<S> = u64x8::load_array_ref(simd, &self.attributes).bitcast();
        let mut mismatch = attributes & key.protocol & splat_pair(simd, PROTOCOL_MASK, 0);

        let ports: u16x32<S> = (splat_pair(simd, 0, u32::MAX) ^ key.ports).bitcast();
        let lower_bounds: u16x32<S> = u32x16::from_slice(simd, self.ports.as_flattened()).bitcast();
        mismatch |= lower_bounds.saturating_sub(ports).bitcast::<u32x16<S>>();

        for (line, words) in self.addresses.as_flattened().as_chunks().0.iter().enumerate() {
            let mut host_bits = attributes & 0xff;
            if let later_bits @ 1.. = count_bits_after::<W>(2 * line) {
                host_bits = host_bits.max(later_bits) - later_bits;
            }
            let packet_words = splat_pair(simd, key.addresses[2 * line], key.addresses[2 * line + 1]);
            let difference = u32x16::load_array_ref(simd, words) ^ packet_words;
            // The result of a shift by 32 or more depends on the instruction set.
            mismatch |= host_bits.simd_lt(32).select(difference >> host_bits, zero);
        }
        mismatch.bitcast::<u64x8<S>>().simd_eq(0).to_bitmask() as u8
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
