//! The hash function, the slot format and the directory of one part's hash tables.
//!
//! A slot is a `u32`: a block number in the high half and a Bloom filter of the slot's keys in the low half. Slots
//! store no keys, because a block is matched in full: a collision costs time and cannot change a result.

use fearless_simd::{prelude::*, u32x16};

use crate::key::PacketKey;
use crate::shape::Shape;

pub(crate) const MAX_TABLES: usize = 16;
/// The slots before the first table. They stay empty, and the unused lanes of a directory hash to them.
pub(crate) const RESERVED_SLOTS: usize = 2;
pub(crate) const SLOT_BLOCK_SHIFT: u32 = 16;
pub(crate) const MAX_BLOCKS: usize = 1 << (32 - SLOT_BLOCK_SHIFT);

/// One value for each of 16 tables, or each of 16 rules.
#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
pub(crate) struct Lanes(pub [u32; MAX_TABLES]);

impl Lanes {
    #[inline(always)]
    pub fn load<S: Simd>(&self, simd: S) -> u32x16<S> {
        u32x16::load_array_ref(simd, &self.0)
    }
}

/// Sixteen keys or masks, one per lane.
#[derive(Clone, Copy)]
pub(crate) struct KeyLanes<const W: usize> {
    addresses: [Lanes; W],
    ports: Lanes,
    protocol: Lanes,
}

impl<const W: usize> KeyLanes<W> {
    pub const ZERO: Self = {
        let zero = Lanes([0; MAX_TABLES]);
        Self { addresses: [zero; W], ports: zero, protocol: zero }
    };

    #[inline]
    pub fn set_key(&mut self, lane: usize, key: &PacketKey<W>) {
        for (row, word) in self.addresses.iter_mut().zip(key.addresses) {
            row.0[lane] = word;
        }
        self.ports.0[lane] = key.ports;
        self.protocol.0[lane] = key.protocol;
    }

    /// Hashes the bitwise AND of each lane with `other`: one packet under 16 masks, or 16 rules under one mask.
    #[inline(always)]
    pub fn hash_masked<S: Simd>(&self, simd: S, other: &PacketKey<W>) -> u32x16<S> {
        const MULTIPLIER: u32 = 0x9e37_79b1;
        let mut hash = self.protocol.load(simd) & other.protocol;
        for word in 0..=W {
            let masked = match self.addresses.get(word) {
                Some(row) => row.load(simd) & other.addresses[word],
                None => self.ports.load(simd) & other.ports,
            };
            hash = (hash ^ masked) * MULTIPLIER;
            // A prefix varies only in its high bits, which a multiplication does not propagate downward.
            hash ^= hash >> 15;
        }
        hash * MULTIPLIER
    }
}

/// Returns the two filter bits of each hash. The slot index uses higher bits of the hash.
#[inline(always)]
pub(crate) fn compute_filter_bits<S: Simd>(simd: S, hashes: u32x16<S>) -> u32x16<S> {
    let one = u32x16::splat(simd, 1);
    (one << ((hashes >> 7) & 15)) | (one << ((hashes >> 11) & 15))
}

/// Locates one key in one table.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct SlotAddress {
    pub slot_index: u32,
    pub filter_bits: u32,
}

/// The mask and the slot range of each table, one table per lane.
#[derive(Clone)]
#[repr(C)]
pub(crate) struct Directory<const W: usize> {
    masks: KeyLanes<W>,
    /// 32 minus the base-2 logarithm of the slot count.
    hash_shifts: Lanes,
    first_slots: Lanes,
    shapes: [Shape; MAX_TABLES],
}

impl<const W: usize> Directory<W> {
    pub const EMPTY: Self = Self {
        masks: KeyLanes::ZERO,
        hash_shifts: Lanes([32 - RESERVED_SLOTS.ilog2(); MAX_TABLES]),
        first_slots: Lanes([0; MAX_TABLES]),
        shapes: [Shape(0); MAX_TABLES],
    };

    /// `slot_count` must be a power of two and at least 2.
    pub fn set_table(&mut self, table: usize, shape: Shape, first_slot: usize, slot_count: usize) {
        self.masks.set_key(table, &shape.to_mask());
        self.hash_shifts.0[table] = 32 - slot_count.ilog2();
        self.first_slots.0[table] = first_slot as u32;
        self.shapes[table] = shape;
    }

    pub fn get_shape(&self, table: usize) -> Shape {
        self.shapes[table]
    }

    /// Returns the slot index and the filter bits of `key` in every table.
    #[inline(always)]
    pub fn locate_key<S: Simd>(&self, simd: S, key: &PacketKey<W>) -> (Lanes, Lanes) {
        let hashes = self.masks.hash_masked(simd, key);
        let slot_indexes = (hashes >> self.hash_shifts.load(simd)) + self.first_slots.load(simd);
        (Lanes(slot_indexes.to_array()), Lanes(compute_filter_bits(simd, hashes).to_array()))
    }

    /// [`Self::locate_key`] for callers off the packet path.
    pub fn list_addresses(&self, key: &PacketKey<W>) -> [SlotAddress; MAX_TABLES] {
        let (slots, filters) =
            fearless_simd::dispatch!(fearless_simd::Level::new(), simd => self.locate_key(simd, key));
        std::array::from_fn(|table| SlotAddress { slot_index: slots.0[table], filter_bits: filters.0[table] })
    }
}
