//! Sixteen values or keys side by side, as one vector reads them.

use az::Az;
use fearless_simd::{i16x32, i32x16, mask32x16, prelude::*, u32x4, u32x16};

use crate::key::PacketKey;

pub(crate) const LANE_COUNT: usize = 16;

/// For each hashed word of a key, two odd 16-bit multipliers.
const COEFFICIENTS: [u32; 9] = [
    0x6a09_4e67,
    0xbb67_ae85,
    0x7c6f_9373,
    0xa54f_553b,
    0x510f_727f,
    0x9b05_688d,
    0x5f83_b9ab,
    0x4be1_8d19,
    0x77bb_9d5d,
];

/// One value for each of 16 tables, packets or rules.
#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
pub(crate) struct Lanes(pub [u32; LANE_COUNT]);

impl Lanes {
    pub const ZERO: Self = Self([0; LANE_COUNT]);

    #[inline(always)]
    pub fn load<S: Simd>(&self, simd: S) -> u32x16<S> {
        u32x16::load_array_ref(simd, &self.0)
    }
}

/// Sixteen keys or masks, one per lane.
#[derive(Clone, Copy)]
#[repr(C)]
pub(crate) struct KeyLanes<const W: usize> {
    addresses: [Lanes; W],
    ports: Lanes,
    protocol: Lanes,
}

impl<const W: usize> KeyLanes<W> {
    pub const ZERO: Self = Self { addresses: [Lanes::ZERO; W], ports: Lanes::ZERO, protocol: Lanes::ZERO };

    #[inline(always)]
    pub fn set_key(&mut self, lane: usize, key: &PacketKey<W>) {
        for (row, word) in self.addresses.iter_mut().zip(key.addresses) {
            row.0[lane] = word;
        }
        self.ports.0[lane] = key.ports;
        self.protocol.0[lane] = key.protocol;
    }

    /// Transposes `keys`, four words at a time.
    #[inline(always)]
    pub fn set_keys<S: Simd>(&mut self, simd: S, keys: &[PacketKey<W>; LANE_COUNT]) {
        for first_word in (0..W + 2).step_by(4) {
            let mut rows = [u32x16::splat(simd, 0); 4];
            for (row, keys) in rows.iter_mut().zip(keys.as_chunks::<4>().0) {
                let mut quarters = [u32x4::splat(simd, 0); 4];
                for (quarter, key) in quarters.iter_mut().zip(keys) {
                    *quarter = u32x4::load_array(simd, std::array::from_fn(|word| key.get_word(first_word + word)));
                }
                *row = quarters[0].combine(quarters[1]).combine(quarters[2].combine(quarters[3]));
            }
            let (even, odd) = rows[0].deinterleave(rows[1]);
            let (later_even, later_odd) = rows[2].deinterleave(rows[3]);
            (rows[0], rows[2]) = even.deinterleave(later_even);
            (rows[1], rows[3]) = odd.deinterleave(later_odd);
            for word in first_word..(first_word + 4).min(W + 2) {
                self.get_word_mut(word).0 = rows[word - first_word].to_array();
            }
        }
    }

    #[inline(always)]
    pub fn get_key(&self, lane: usize) -> PacketKey<W> {
        let addresses = std::array::from_fn(|word| self.addresses[word].0[lane]);
        PacketKey { addresses, ports: self.ports.0[lane], protocol: self.protocol.0[lane] }
    }

    /// [`PacketKey::get_word`] of each lane.
    #[inline(always)]
    pub fn get_word(&self, word: usize) -> &Lanes {
        match word.checked_sub(W) {
            None => &self.addresses[word],
            Some(0) => &self.ports,
            Some(_) => &self.protocol,
        }
    }

    #[inline(always)]
    pub fn get_word_mut(&mut self, word: usize) -> &mut Lanes {
        match word.checked_sub(W) {
            None => &mut self.addresses[word],
            Some(0) => &mut self.ports,
            Some(_) => &mut self.protocol,
        }
    }

    /// Hashes the bitwise AND of each lane with `other`: 16 masks with one key, or 16 keys with one mask.
    #[inline(always)]
    pub fn hash_masked<S: Simd>(&self, simd: S, other: &PacketKey<W>) -> u32x16<S> {
        let mut sum = i32x16::splat(simd, 0);
        for (word, &coefficients) in COEFFICIENTS[..=W].iter().enumerate() {
            // A prefix varies only in its high bits. Multiplying each half of a word by itself moves them down.
            let halves: i16x32<S> = (self.get_word(word).load(simd) & other.get_word(word)).bitcast();
            sum += halves.pairwise_dot_product(u32x16::splat(simd, coefficients).bitcast::<i16x32<S>>());
        }
        let sum: u32x16<S> = sum.bitcast();
        (sum ^ (sum >> 15)) * 0x9e37_79b1
    }
}

/// Writes the lanes of `values` that `mask` selects at `list[*length..]`, which needs room for all 16.
#[inline(always)]
pub(crate) fn append_lanes<S: Simd>(list: &mut [u32], length: &mut usize, values: u32x16<S>, mask: mask32x16<S>) {
    values.compress(mask).store_slice(&mut list[*length..][..LANE_COUNT]);
    *length += mask.to_bitmask().count_ones() as usize;
}

/// Returns `first`, `first + 1` and so on.
#[inline(always)]
pub(crate) fn number_lanes<S: Simd>(simd: S, first: usize) -> u32x16<S> {
    u32x16::load_array(simd, [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15]) + first.az::<u32>()
}
