//! One rule of one address family.
//!
//! | Bits of `attributes` | Content |
//! |---|---|
//! | 0-7, 32-39 | the host bit counts of the source and the destination, where a vector shift reads them |
//! | 8-19 | the protocol's code, or 0 for any protocol |
//! | 20-21 | [`IS_CONTESTED_BY_TABLE`] and [`IS_CONTESTED`], only inside a block |
//! | 22-23 | the action |
//! | 24-31, 40-63 | the low byte and the high bytes of the priority |

use az::{Az, WrappingAs};
use epochwall_policy::{Direction, PrefixBits, Reference, RuleFields};
use fearless_simd::{mask32x16, prelude::*, u16x32, u32x16};

use crate::key::{Field, PacketKey, count_bits_after, pack_ports, split_addresses};
use crate::lanes::KeyLanes;
use crate::shape::Shape;

pub(crate) const PROTOCOL_SHIFT: u32 = 8;
pub(crate) const PROTOCOL_MASK: u32 = 0xfff << PROTOCOL_SHIFT;
/// Clear if no rule of a remainder both overlaps this rule and has precedence over it.
pub(crate) const IS_CONTESTED: u64 = 1 << 21;
/// Clear only if no rule that the build put in a deferred table overlaps this rule and has precedence over it.
pub(crate) const IS_CONTESTED_BY_TABLE: u64 = 1 << 20;
pub(crate) const CONTESTED_MASK: u64 = IS_CONTESTED | IS_CONTESTED_BY_TABLE;
pub(crate) const ACTION_SHIFT: u32 = 22;
/// The priority and the action.
pub(crate) const PRECEDENCE_MASK: u64 = 0xffff_ff00_ffc0_0000;
pub(crate) const PRIORITY_MASK: u64 = 0xffff_ff00_ff00_0000;

/// Returns a Berger code: the number, then the count of its zero bits. No code's bits are a subset of another's.
#[inline]
pub(crate) fn encode_protocol(number: u8) -> u32 {
    (u32::from(number) | number.count_zeros() << 8) << PROTOCOL_SHIFT
}

/// Returns the bits of [`PRECEDENCE_MASK`].
#[inline(always)]
pub(crate) fn encode_precedence(rule: &RuleFields) -> u64 {
    u64::from(rule.priority & !0xff) << 32 | u64::from(rule.priority << 24 | (rule.action as u32) << ACTION_SHIFT)
}

#[inline]
pub(crate) fn decode_priority(attributes: u64) -> u32 {
    (attributes >> 40 << 8 | attributes >> 24 & 0xff).az::<u32>()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Entry<const W: usize> {
    /// As in [`PacketKey`], with zero host bits.
    pub addresses: [u32; W],
    pub first_ports: u32,
    pub last_ports: u32,
    pub attributes: u64,
}

impl<const W: usize> Entry<W> {
    /// Fills unused lanes. Its port ranges are reversed, so it matches nothing.
    pub const VACANT: Self =
        Self { addresses: [0; W], first_ports: u32::MAX, last_ports: 0, attributes: PRECEDENCE_MASK };

    #[expect(clippy::cast_possible_truncation, reason = "the value fits, and a constant cannot call `az`")]
    const ADDRESS_BITS: u32 = 16 * W as u32;

    /// Returns `None` if `rule` is limited to the other address family.
    #[inline(always)]
    pub fn from_rule(rule: &RuleFields) -> Option<Self> {
        if rule.is_ipv6 == Some(Self::ADDRESS_BITS != 128) {
            return None;
        }
        let split_prefix = |prefix: PrefixBits| (prefix.bits >> (128 - Self::ADDRESS_BITS), u32::from(prefix.length));
        let (source, source_length) = split_prefix(rule.source);
        let (destination, destination_length) = split_prefix(rule.destination);
        let low_attributes = (Self::ADDRESS_BITS - source_length) | rule.protocol.map_or(0, encode_protocol);
        let high_attributes = Self::ADDRESS_BITS - destination_length;
        Some(Self {
            addresses: split_addresses([source, destination]),
            first_ports: pack_ports(rule.source_ports.first, rule.destination_ports.first),
            last_ports: pack_ports(rule.source_ports.last, rule.destination_ports.last),
            attributes: u64::from(high_attributes) << 32 | u64::from(low_attributes) | encode_precedence(rule),
        })
    }

    /// Whether the source (`side` 0) or the destination (`side` 1) excludes any address.
    pub fn has_prefix(&self, side: usize) -> bool {
        u32::from((self.attributes >> (32 * side)).wrapping_as::<u8>()) < Self::ADDRESS_BITS
    }

    /// Returns a key that orders entries by priority, then action.
    #[inline]
    pub fn get_precedence(&self) -> u64 {
        self.attributes & PRECEDENCE_MASK
    }

    /// Returns the key of a matching packet that has the lowest addresses and ports.
    #[inline]
    pub fn get_first_key(&self) -> PacketKey<W> {
        PacketKey::from_words(self.addresses, (self.attributes >> PROTOCOL_SHIFT).wrapping_as::<u8>(), self.first_ports)
    }

    /// Returns the key of a matching packet that has the lowest addresses and the middle of each port range.
    pub fn get_middle_key(&self) -> PacketKey<W> {
        let [source_port, destination_port] = [0, 16].map(|shift| {
            (self.first_ports >> shift).wrapping_as::<u16>().midpoint((self.last_ports >> shift).wrapping_as::<u16>())
        });
        PacketKey { ports: pack_ports(source_port, destination_port), ..self.get_first_key() }
    }

    /// Returns the lowest and the highest value of `field` in the keys that match.
    #[inline(always)]
    pub fn get_range(&self, field: Field) -> (u32, u32) {
        let (first, last) = match field.word.checked_sub(W) {
            None => (self.addresses[field.word], self.addresses[field.word] | !self.get_network_mask(field.word)),
            Some(0) => (self.first_ports, self.last_ports),
            Some(_) => match self.attributes.wrapping_as::<u32>() & PROTOCOL_MASK {
                0 => (0, u32::MAX),
                code => (!code, !code),
            },
        };
        (first >> field.shift & field.max_value, last >> field.shift & field.max_value)
    }

    /// Returns the lanes of `keys` that match.
    #[inline(always)]
    pub fn match_keys<S: Simd>(&self, simd: S, keys: &KeyLanes<W>) -> mask32x16<S> {
        let ports: u16x32<S> = keys.get_word(W).load(simd).bitcast();
        let first_ports: u16x32<S> = u32x16::splat(simd, self.first_ports).bitcast();
        let last_ports: u16x32<S> = u32x16::splat(simd, self.last_ports).bitcast();
        let mut mismatch: u32x16<S> = (first_ports.saturating_sub(ports) | ports.saturating_sub(last_ports)).bitcast();
        mismatch |= keys.get_word(W + 1).load(simd) & (self.attributes.wrapping_as::<u32>() & PROTOCOL_MASK);
        for word in 0..W {
            mismatch |= (keys.get_word(word).load(simd) ^ self.addresses[word]) & self.get_network_mask(word);
        }
        mismatch.simd_eq(0)
    }

    /// Returns a rule that restricts only the ports, and ignores `ignored_bits` of them.
    #[inline]
    pub fn widen_to_ports(&self, ignored_bits: u32) -> Self {
        Self {
            addresses: [0; W],
            first_ports: self.first_ports & !ignored_bits,
            last_ports: self.last_ports | ignored_bits,
            attributes: u64::from(Self::ADDRESS_BITS) << 32 | u64::from(Self::ADDRESS_BITS),
        }
    }

    /// Returns a rule that matches every packet of `entries`. It restricts only the protocol, if they all have the same.
    pub fn enclose_protocols(entries: &[Self]) -> Self {
        let codes = entries.iter().map(|entry| entry.attributes & u64::from(PROTOCOL_MASK));
        let code = codes.reduce(|code, other| if code == other { code } else { 0 }).unwrap_or(0);
        let any_packet = Self::VACANT.widen_to_ports(u32::MAX);
        Self { attributes: any_packet.attributes | code, ..any_packet }
    }

    /// Whether some packet matches both rules.
    #[inline(always)]
    pub fn overlaps(&self, other: &Self) -> bool {
        Field::iter_all::<W>().fold(true, |overlaps, field| {
            let ((first, last), (other_first, other_last)) = (self.get_range(field), other.get_range(field));
            overlaps & (first <= other_last) & (other_first <= last)
        })
    }

    /// Returns the leading bits that all matching packets share.
    #[inline]
    pub fn get_shape(&self) -> Shape {
        let port_difference = self.first_ports ^ self.last_ports;
        Shape::new([
            Self::ADDRESS_BITS - self.count_host_bits(0),
            Self::ADDRESS_BITS - self.count_host_bits(1),
            port_difference.wrapping_as::<u16>().leading_zeros(),
            ((port_difference >> 16) as u16).leading_zeros(),
        ])
    }

    /// `references` are those of the rule's source and destination. It omits the `ignored_bits` of the attributes.
    #[inline]
    pub fn compute_fingerprint(
        &self,
        direction: Direction,
        references: [Option<&Reference>; 2],
        ignored_bits: u64,
    ) -> u64 {
        let mix_word = |hash: u64, word: u64| {
            let product = u128::from(hash ^ word) * 0x9e37_79b9_7f4a_7c15;
            product.wrapping_as::<u64>() ^ (product >> 64) as u64
        };
        let ports = [self.first_ports, self.last_ports];
        let pairs = self.addresses.as_chunks().0.iter().chain([&ports]);
        let words =
            pairs.map(|&[low, high]| u64::from(low) | u64::from(high) << 32).chain([self.attributes & !ignored_bits]);
        let mut hash = words.fold(0x243f_6a88_85a3_08d3 << direction as u32, mix_word);
        for (address_index, reference) in (0..).zip(references) {
            if let Some(reference) = reference {
                let kind = 2 * address_index + u64::from(matches!(reference, Reference::Group(_)));
                hash = reference.get_id().as_str().bytes().map(u64::from).fold(mix_word(hash, kind), mix_word);
            }
        }
        hash
    }

    /// Returns the bits of address word number `word` that the rule fixes.
    #[inline(always)]
    fn get_network_mask(&self, word: usize) -> u32 {
        u32::MAX.unbounded_shl(self.count_host_bits(word % 2).saturating_sub(count_bits_after::<W>(word)))
    }

    /// `address_index` is 0 for the source and 1 for the destination.
    #[inline]
    fn count_host_bits(&self, address_index: usize) -> u32 {
        (self.attributes >> (32 * address_index)).wrapping_as::<u32>() & 0xff
    }
}
