//! One rule of one address family, as 32-bit words.

use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{Direction, Rule};

use crate::key::{PacketKey, count_bits_after, pack_ports, split_addresses};
use crate::outcome::Outcome;
use crate::shape::Shape;

pub(crate) const PROTOCOL_SHIFT: u32 = 16;
pub(crate) const ACTION_SHIFT: u32 = 24;
pub(crate) const ACTION_MASK: u32 = 0b11 << ACTION_SHIFT;
pub(crate) const HAS_PROTOCOL: u32 = 1 << 31;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Entry<const W: usize> {
    /// As in [`PacketKey`], with zero host bits.
    pub addresses: [u32; W],
    pub first_ports: u32,
    pub last_ports: u32,
    /// Bytes 0 and 1 count the host bits of the source and destination. The constants above locate the other fields.
    pub attributes: u32,
    pub priority: u32,
}

impl<const W: usize> Entry<W> {
    /// Fills unused lanes. Its port ranges are reversed, so it matches nothing.
    pub const VACANT: Self =
        Self { addresses: [0; W], first_ports: u32::MAX, last_ports: 0, attributes: 0, priority: u32::MAX };

    const ADDRESS_BITS: u32 = 16 * W as u32;

    /// Returns `None` if `rule` is limited to the other address family.
    #[inline]
    pub fn from_rule(rule: &Rule) -> Option<Self> {
        if rule.is_ipv6().is_some_and(|is_ipv6| is_ipv6 != (Self::ADDRESS_BITS == 128)) {
            return None;
        }
        let [(source, source_length), (destination, destination_length)] =
            [rule.source, rule.destination].map(|prefix| match prefix {
                Some(IpNet::V4(prefix)) => (prefix.network().to_bits().into(), prefix.prefix_len().into()),
                Some(IpNet::V6(prefix)) => (prefix.network().to_bits(), prefix.prefix_len().into()),
                None => (0, 0u32),
            });
        Some(Self {
            addresses: split_addresses([source, destination]),
            first_ports: pack_ports(rule.source_ports.first, rule.destination_ports.first),
            last_ports: pack_ports(rule.source_ports.last, rule.destination_ports.last),
            attributes: (Self::ADDRESS_BITS - source_length)
                | (Self::ADDRESS_BITS - destination_length) << 8
                | rule.protocol.map_or(0, |protocol| HAS_PROTOCOL | u32::from(protocol) << PROTOCOL_SHIFT)
                | (rule.action as u32) << ACTION_SHIFT,
            priority: rule.priority,
        })
    }

    /// Returns a key that orders entries by priority, then action.
    #[inline]
    pub fn get_precedence(&self) -> Outcome {
        Outcome::new(self.priority, self.attributes, 0)
    }

    /// Returns the lowest packet that matches.
    #[inline]
    pub fn get_first_key(&self) -> PacketKey<W> {
        PacketKey::from_words(self.addresses, (self.attributes >> PROTOCOL_SHIFT) as u8, self.first_ports)
    }

    /// Returns the highest packet that matches.
    #[inline]
    pub fn get_last_key(&self) -> PacketKey<W> {
        let addresses = std::array::from_fn(|word| {
            let host_bits = self.count_host_bits(word / (W / 2)).saturating_sub(count_bits_after::<W>(word));
            self.addresses[word] | !u32::MAX.unbounded_shl(host_bits)
        });
        let protocol = if self.attributes & HAS_PROTOCOL == 0 { 255 } else { self.attributes >> PROTOCOL_SHIFT };
        PacketKey::from_words(addresses, protocol as u8, self.last_ports)
    }

    /// Returns the leading bits that all matching packets share.
    #[inline]
    pub fn get_shape(&self) -> Shape {
        let port_difference = self.first_ports ^ self.last_ports;
        Shape::new([
            Self::ADDRESS_BITS - self.count_host_bits(0),
            Self::ADDRESS_BITS - self.count_host_bits(1),
            (port_difference as u16).leading_zeros(),
            ((port_difference >> 16) as u16).leading_zeros(),
            u32::from(self.attributes & HAS_PROTOCOL != 0),
        ])
    }

    #[inline]
    pub fn compute_fingerprint(&self, direction: Direction) -> u64 {
        let words = [self.first_ports, self.last_ports, self.attributes, self.priority];
        let pairs = self.addresses.as_chunks().0.iter().chain(words.as_chunks().0);
        pairs.fold(0x243f_6a88_85a3_08d3 << direction as u32, |hash, &[low, high]| {
            let product = u128::from(hash ^ u64::from(low) ^ u64::from(high) << 32) * 0x9e37_79b9_7f4a_7c15;
            product as u64 ^ (product >> 64) as u64
        })
    }

    /// `address_index` is 0 for the source and 1 for the destination.
    #[inline]
    fn count_host_bits(&self, address_index: usize) -> u32 {
        self.attributes >> (8 * address_index) & 0xff
    }
}
