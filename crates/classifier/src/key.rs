//! The packet fields in the form that lookups read.

use az::{Az, WrappingAs};
use epochwall_address_set::Address;

use crate::entry::{PROTOCOL_MASK, PROTOCOL_SHIFT, encode_protocol};
use crate::lookup::Family;

/// A packet's match fields. `W` counts the 32-bit words of both addresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[repr(C)]
pub struct PacketKey<const W: usize> {
    /// Source and destination words alternate, the most significant first.
    pub(crate) addresses: [u32; W],
    /// The source port in the low half and the destination port in the high half.
    pub(crate) ports: u32,
    /// The complement of the protocol's code: a rule matches if its code has none of these bits.
    pub(crate) protocol: u32,
}

pub type Ipv4Key = PacketKey<2>;
pub type Ipv6Key = PacketKey<8>;

/// The key of either address family.
pub trait Key: Copy + Default + Family {}

impl Key for Ipv4Key {}
impl Key for Ipv6Key {}

impl Ipv4Key {
    /// Takes host-order values. For ICMP, `source_port` is the type and `destination_port` the code.
    #[inline]
    pub fn new(source: u32, destination: u32, protocol: u8, source_port: u16, destination_port: u16) -> Self {
        Self::from_words([source, destination], protocol, pack_ports(source_port, destination_port))
    }
}

impl Ipv6Key {
    /// Takes host-order values. For ICMPv6, `source_port` is the type and `destination_port` the code.
    #[inline]
    pub fn new(source: u128, destination: u128, protocol: u8, source_port: u16, destination_port: u16) -> Self {
        Self::from_words(split_addresses([source, destination]), protocol, pack_ports(source_port, destination_port))
    }
}

impl<const W: usize> PacketKey<W> {
    pub(crate) const ZERO: Self = Self { addresses: [0; W], ports: 0, protocol: 0 };

    #[inline]
    pub(crate) fn from_words(addresses: [u32; W], protocol: u8, ports: u32) -> Self {
        Self { addresses, ports, protocol: encode_protocol(protocol) ^ PROTOCOL_MASK }
    }

    /// `address_index` is 0 for the source and 1 for the destination. `A` is the address type of this family.
    #[inline(always)]
    pub(crate) fn get_address<A: Address>(&self, address_index: u8) -> A {
        let words = self.addresses.as_chunks::<2>().0.iter().map(|pair| pair[usize::from(address_index % 2)]);
        words.fold(0, |address, word| address << 32 | u128::from(word)).try_into().unwrap_or(A::MAX)
    }

    #[inline(always)]
    pub(crate) fn get_protocol(&self) -> u8 {
        (!(self.protocol >> PROTOCOL_SHIFT)).wrapping_as::<u8>()
    }

    /// Words are numbered: the addresses, the ports, the protocol.
    #[inline(always)]
    pub(crate) fn get_word(&self, word: usize) -> u32 {
        match word.checked_sub(W) {
            None => self.addresses[word],
            Some(0) => self.ports,
            Some(_) => self.protocol,
        }
    }
}

impl<const W: usize> Default for PacketKey<W> {
    #[inline]
    fn default() -> Self {
        Self::from_words([0; W], 0, 0)
    }
}

/// A run of bits in one word of a key. The values that a rule matches in it form one range.
#[derive(Clone, Copy)]
pub(crate) struct Field {
    /// The position in [`Self::iter_all`].
    pub index: usize,
    pub word: usize,
    pub shift: u32,
    pub max_value: u32,
}

impl Field {
    /// Eight address words, two ports and the protocol.
    pub const MAX_COUNT: usize = 11;

    #[inline(always)]
    pub fn iter_all<const W: usize>() -> impl Iterator<Item = Self> {
        (0..W + 3).map(|index| match index.checked_sub(W) {
            None => Self { index, word: index, shift: 0, max_value: u32::MAX },
            Some(port @ 0..2) => Self { index, word: W, shift: 16 * port.az::<u32>(), max_value: 0xffff },
            Some(_) => Self { index, word: W + 1, shift: PROTOCOL_SHIFT, max_value: 0xff },
        })
    }

    #[inline(always)]
    pub fn get_value<const W: usize>(self, key: &PacketKey<W>) -> u32 {
        key.get_word(self.word) >> self.shift & self.max_value
    }
}

#[inline]
pub(crate) fn pack_ports(source_port: u16, destination_port: u16) -> u32 {
    u32::from(source_port) | u32::from(destination_port) << 16
}

/// Splits the low `16 * W` bits of a source and a destination address into words.
#[inline]
pub(crate) fn split_addresses<const W: usize>(addresses: [u128; 2]) -> [u32; W] {
    std::array::from_fn(|word| (addresses[word % 2] >> count_bits_after::<W>(word)).wrapping_as::<u32>())
}

/// Counts the bits of an address that are less significant than word number `word` of the key.
#[inline(always)]
#[expect(clippy::cast_possible_truncation, reason = "the value fits, and a constant cannot call `az`")]
pub(crate) const fn count_bits_after<const W: usize>(word: usize) -> u32 {
    32 * (W / 2 - 1 - word / 2) as u32
}
