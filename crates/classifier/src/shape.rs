//! How many leading bits of each field a rule fixes or a table hashes.

use az::Az;

use crate::key::{PacketKey, pack_ports, split_addresses};

/// Source, destination, source port and destination port. No table hashes the protocol.
pub(crate) const FIELD_COUNT: usize = 4;

const OFFSETS: [u32; FIELD_COUNT] = [0, 9, 18, 24];
const WIDTHS: [u32; FIELD_COUNT] = [8, 8, 5, 5];

/// One bit above each length. It survives a subtraction only if that length did not underflow.
pub(crate) const GUARD_BITS: u32 = 1 << 8 | 1 << 17 | 1 << 23 | 1 << 29;

/// Four lengths packed in a word. The default has only zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Shape(pub u32);

impl Shape {
    #[inline]
    pub fn new(lengths: [u32; FIELD_COUNT]) -> Self {
        Self(lengths.into_iter().zip(OFFSETS).map(|(length, offset)| length << offset).sum())
    }

    #[inline]
    pub fn get_length(self, field: usize) -> u32 {
        self.0 >> OFFSETS[field] & ((1 << WIDTHS[field]) - 1)
    }

    #[inline]
    pub fn with_length(self, field: usize, length: u32) -> Self {
        Self(self.0 - (self.get_length(field) << OFFSETS[field]) + (length << OFFSETS[field]))
    }

    #[inline]
    pub fn sum_lengths(self) -> u32 {
        (0..FIELD_COUNT).map(|field| self.get_length(field)).sum()
    }

    /// Whether a rule of this shape fixes every bit that `table` hashes, so that all its packets reach one slot.
    #[inline(always)]
    pub fn fits(self, table: Self) -> bool {
        (self.0 | GUARD_BITS).wrapping_sub(table.0) & GUARD_BITS == GUARD_BITS
    }

    /// Returns a key in which exactly the bits of this shape are set.
    #[inline]
    pub fn to_mask<const W: usize>(self) -> PacketKey<W> {
        let addresses = [0, 1].map(|field| u128::MAX.unbounded_shl(16 * W.az::<u32>() - self.get_length(field)));
        let [source_port, destination_port] = [2, 3].map(|field| u16::MAX.unbounded_shl(16 - self.get_length(field)));
        PacketKey {
            addresses: split_addresses(addresses),
            ports: pack_ports(source_port, destination_port),
            protocol: 0,
        }
    }
}
