//! Addresses as integers, and prefixes as ranges of them.

use std::cmp::Ordering;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use az::{Az, WrappingAs};
use ipnet::IpNet;

use crate::AddressSet;
use crate::lanes::{AddressLanes, Ipv4Lanes, Ipv6Lanes};
use crate::tree::Tree;

/// 2^64 divided by the golden ratio. It and its high half are odd.
pub(crate) const HASH_FACTOR: u64 = 0x9e37_79b9_7f4a_7c15;

/// An IPv4 (`u32`) or IPv6 (`u128`) address in host order.
pub trait Address: Copy + Ord + Into<u128> + TryFrom<u128> + 'static {
    #[doc(hidden)]
    type Lanes: AddressLanes<Self>;
    const BITS: u8;
    const MAX: Self;
    /// Whether distinct addresses have distinct hashes.
    #[doc(hidden)]
    const HAS_UNIQUE_HASH: bool;

    /// It needs no secret: addresses that collide are searched in the tree.
    #[doc(hidden)]
    fn compute_hash(self) -> u32;

    fn to_ip_address(self) -> IpAddr;

    #[doc(hidden)]
    fn get_tree(set: &AddressSet) -> &Tree<Self>;
}

impl Address for u32 {
    type Lanes = Ipv4Lanes;
    const BITS: u8 = 32;
    const MAX: Self = Self::MAX;
    const HAS_UNIQUE_HASH: bool = true;

    /// Each step is invertible.
    #[inline(always)]
    fn compute_hash(self) -> u32 {
        let product = self.wrapping_mul((HASH_FACTOR >> 32) as u32);
        (product ^ product >> 16).wrapping_mul((HASH_FACTOR >> 32) as u32)
    }

    fn to_ip_address(self) -> IpAddr {
        Ipv4Addr::from_bits(self).into()
    }

    #[inline(always)]
    fn get_tree(set: &AddressSet) -> &Tree<Self> {
        &set.0.ipv4
    }
}

impl Address for u128 {
    type Lanes = Ipv6Lanes;
    const BITS: u8 = 128;
    const MAX: Self = Self::MAX;
    const HAS_UNIQUE_HASH: bool = false;

    #[inline(always)]
    fn compute_hash(self) -> u32 {
        let mix = |word: u64| (word ^ word >> 32).wrapping_mul(HASH_FACTOR);
        (mix(mix(mix((self >> 64) as u64) ^ self.wrapping_as::<u64>())) >> 32) as u32
    }

    fn to_ip_address(self) -> IpAddr {
        Ipv6Addr::from_bits(self).into()
    }

    #[inline(always)]
    fn get_tree(set: &AddressSet) -> &Tree<Self> {
        &set.0.ipv6
    }
}

/// The first and the last address of a prefix. Ranges are ordered by address, and then by prefix length.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Range<A> {
    pub first: A,
    pub last: A,
}

impl<A: Address> Range<A> {
    /// Clears the host bits of `address`. Returns `None` if `address` or `prefix_length` is too large for the family.
    #[inline]
    pub fn new(address: u128, prefix_length: u8) -> Option<Self> {
        let host_mask = !u128::MAX.unbounded_shl(A::BITS.checked_sub(prefix_length)?.into());
        Some(Self { first: (address & !host_mask).try_into().ok()?, last: (address | host_mask).try_into().ok()? })
    }

    /// Returns `None` if `prefix` is of the other family.
    pub fn from_prefix(prefix: IpNet) -> Option<Self> {
        let address = match prefix.addr() {
            IpAddr::V4(address) => address.to_bits().into(),
            IpAddr::V6(address) => address.to_bits(),
        };
        Self::new(address, prefix.prefix_len()).filter(|_| prefix.max_prefix_len() == A::BITS)
    }

    /// Returns the ranges of this family in `prefixes`, sorted and without duplicates.
    pub fn collect_sorted(prefixes: &[IpNet]) -> Vec<Self> {
        let mut ranges: Vec<_> = prefixes.iter().copied().filter_map(Self::from_prefix).collect();
        ranges.sort_unstable();
        ranges.dedup();
        ranges
    }

    pub fn get_prefix_length(self) -> u8 {
        A::BITS - (self.first.into() ^ self.last.into()).count_ones().az::<u8>()
    }

    pub fn to_prefix(self) -> IpNet {
        IpNet::new_assert(self.first.to_ip_address(), self.get_prefix_length())
    }
}

impl<A: Ord> Ord for Range<A> {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.first.cmp(&other.first).then(other.last.cmp(&self.last))
    }
}

impl<A: Ord> PartialOrd for Range<A> {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}
