//! The packet fields in the form that lookups read.

use crate::lookup::Family;

/// A packet's match fields. `W` counts the 32-bit words of both addresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct PacketKey<const W: usize> {
    /// The source, then the destination, each with its most significant word first.
    pub(crate) addresses: [u32; W],
    /// The source port in the low half and the destination port in the high half.
    pub(crate) ports: u32,
    /// The protocol number in each of the four bytes.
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
    #[inline]
    pub(crate) fn from_words(addresses: [u32; W], protocol: u8, ports: u32) -> Self {
        Self { addresses, ports, protocol: u32::from_ne_bytes([protocol; 4]) }
    }
}

impl<const W: usize> Default for PacketKey<W> {
    #[inline]
    fn default() -> Self {
        Self::from_words([0; W], 0, 0)
    }
}

#[inline]
pub(crate) fn pack_ports(source_port: u16, destination_port: u16) -> u32 {
    u32::from(source_port) | u32::from(destination_port) << 16
}

/// Splits the low `16 * W` bits of a source and a destination address into words.
#[inline]
pub(crate) fn split_addresses<const W: usize>(addresses: [u128; 2]) -> [u32; W] {
    std::array::from_fn(|word| (addresses[word / (W / 2)] >> count_bits_after::<W>(word)) as u32)
}

/// Counts the bits of an address that are less significant than its word number `word` of the key.
#[inline(always)]
pub(crate) const fn count_bits_after<const W: usize>(word: usize) -> u32 {
    32 * (W / 2 - 1 - word % (W / 2)) as u32
}
