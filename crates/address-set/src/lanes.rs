//! Sixteen addresses side by side, as vector comparisons read them.

use az::WrappingAs;
use fearless_simd::{prelude::*, u32x16, u64x8};

pub(crate) const LANE_COUNT: usize = 16;

pub trait AddressLanes<A>: Copy + Send + Sync {
    fn new(addresses: [A; LANE_COUNT]) -> Self;

    fn get(&self, lane: usize) -> A;

    /// Returns one bit per lane, set if its address is below `address`.
    fn find_below<S: Simd>(&self, simd: S, address: A) -> u64;

    /// Returns one bit per lane, set if its address is above `address`.
    fn find_above<S: Simd>(&self, simd: S, address: A) -> u64;

    #[inline(always)]
    fn count_below<S: Simd>(&self, simd: S, address: A) -> usize {
        self.find_below(simd, address).count_ones() as usize
    }
}

#[derive(Clone, Copy)]
#[repr(C, align(64))]
pub struct Ipv4Lanes([u32; LANE_COUNT]);

impl AddressLanes<u32> for Ipv4Lanes {
    #[inline]
    fn new(addresses: [u32; LANE_COUNT]) -> Self {
        Self(addresses)
    }

    #[inline(always)]
    fn get(&self, lane: usize) -> u32 {
        self.0[lane]
    }

    #[inline(always)]
    fn find_below<S: Simd>(&self, simd: S, address: u32) -> u64 {
        u32x16::load_array_ref(simd, &self.0).simd_lt(address).to_bitmask()
    }

    #[inline(always)]
    fn find_above<S: Simd>(&self, simd: S, address: u32) -> u64 {
        u32x16::load_array_ref(simd, &self.0).simd_gt(address).to_bitmask()
    }
}

#[derive(Clone, Copy)]
#[repr(C, align(64))]
pub struct Ipv6Lanes {
    high: [u64; LANE_COUNT],
    low: [u64; LANE_COUNT],
}

impl Ipv6Lanes {
    /// Returns the lanes that are above `address`, or else below it.
    #[inline(always)]
    fn compare<S: Simd>(&self, simd: S, address: u128, is_above: bool) -> u64 {
        let mut lanes = 0;
        for (vector, (high, low)) in self.high.as_chunks().0.iter().zip(self.low.as_chunks().0).enumerate() {
            let own = [u64x8::load_array_ref(simd, high), u64x8::load_array_ref(simd, low)];
            let other = [u64x8::splat(simd, (address >> 64) as u64), u64x8::splat(simd, address.wrapping_as::<u64>())];
            let [left, right] = if is_above { [other, own] } else { [own, other] };
            let is_less = left[0].simd_lt(right[0]) | (left[0].simd_eq(right[0]) & left[1].simd_lt(right[1]));
            lanes |= is_less.to_bitmask() << (8 * vector);
        }
        lanes
    }
}

impl AddressLanes<u128> for Ipv6Lanes {
    fn new(addresses: [u128; LANE_COUNT]) -> Self {
        Self {
            high: addresses.map(|address| (address >> 64) as u64),
            low: addresses.map(|address| address.wrapping_as::<u64>()),
        }
    }

    #[inline(always)]
    fn get(&self, lane: usize) -> u128 {
        u128::from(self.high[lane]) << 64 | u128::from(self.low[lane])
    }

    #[inline(always)]
    fn find_below<S: Simd>(&self, simd: S, address: u128) -> u64 {
        self.compare(simd, address, false)
    }

    #[inline(always)]
    fn find_above<S: Simd>(&self, simd: S, address: u128) -> u64 {
        self.compare(simd, address, true)
    }
}
