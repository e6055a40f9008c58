//! The slot format and the directory of one part's hash tables.
//!
//! A slot is a `u32`: a Bloom filter of its keys in bits 0-11, the length of its chain of blocks in bits 12-15, and its
//! first block in bits 16-31. Slots store no keys, because a block is matched in full: a collision costs time and
//! cannot change a result.

use az::Az;
use fearless_simd::{prelude::*, u32x16};

use crate::key::PacketKey;
use crate::lanes::{KeyLanes, LANE_COUNT, Lanes};
use crate::shape::Shape;

pub(crate) const MAX_TABLES: usize = LANE_COUNT;
/// The slots before the first table. They stay empty, and the unused lanes of a directory hash to them.
pub(crate) const RESERVED_SLOTS: usize = 2;
pub(crate) const SLOT_FILTER_MASK: u32 = 0xfff;
pub(crate) const SLOT_LENGTH_SHIFT: u32 = 12;
pub(crate) const MAX_CHAIN_LENGTH: usize = 15;
pub(crate) const SLOT_BLOCK_SHIFT: u32 = 16;
pub(crate) const MAX_BLOCKS: usize = 1 << (32 - SLOT_BLOCK_SHIFT);

pub(crate) fn encode_slot(first_block: usize, block_count: usize, filter: u32) -> u32 {
    first_block.az::<u32>() << SLOT_BLOCK_SHIFT | block_count.az::<u32>() << SLOT_LENGTH_SHIFT | filter
}

#[inline(always)]
pub(crate) fn get_chain_length(slot: u32) -> usize {
    (slot >> SLOT_LENGTH_SHIFT) as usize & MAX_CHAIN_LENGTH
}

/// Locates one key in one table.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct SlotAddress {
    pub slot_index: u32,
    pub filter_bits: u32,
}

/// Sixteen [`SlotAddress`] values.
#[derive(Clone, Copy, Default)]
pub(crate) struct AddressLanes {
    pub slot_indexes: Lanes,
    pub filter_bits: Lanes,
}

impl AddressLanes {
    #[inline(always)]
    fn from_hashes<S: Simd>(hashes: u32x16<S>, hash_shifts: u32x16<S>, first_slots: u32x16<S>) -> Self {
        // The slot index uses higher bits of the hash than the filter.
        let low_bit = u32x16::splat(hashes.simd, 0x1) << ((hashes >> 9) & 3);
        let high_bit = u32x16::splat(hashes.simd, 0x10) << ((hashes >> 11) & 7);
        Self {
            slot_indexes: Lanes(((hashes >> hash_shifts) + first_slots).to_array()),
            filter_bits: Lanes((low_bit | high_bit).to_array()),
        }
    }

    #[inline]
    pub fn get_address(&self, lane: usize) -> SlotAddress {
        SlotAddress { slot_index: self.slot_indexes.0[lane], filter_bits: self.filter_bits.0[lane] }
    }
}

/// The mask and the slot range of each table, one table per lane.
#[derive(Clone)]
#[repr(C)]
pub(crate) struct Directory<const W: usize> {
    /// 32 minus the base-2 logarithm of the slot count.
    hash_shifts: Lanes,
    first_slots: Lanes,
    masks: KeyLanes<W>,
    shapes: [Shape; MAX_TABLES],
}

impl<const W: usize> Directory<W> {
    pub const EMPTY: Self = Self {
        hash_shifts: Lanes([32 - RESERVED_SLOTS.ilog2(); MAX_TABLES]),
        first_slots: Lanes::ZERO,
        masks: KeyLanes::ZERO,
        shapes: [Shape(0); MAX_TABLES],
    };

    /// `slot_count` must be a power of two and at least 2.
    pub fn set_table(&mut self, table: usize, shape: Shape, first_slot: usize, slot_count: usize) {
        self.masks.set_key(table, &shape.to_mask());
        self.hash_shifts.0[table] = 32 - slot_count.ilog2();
        self.first_slots.0[table] = first_slot.az::<u32>();
        self.shapes[table] = shape;
    }

    pub fn get_shape(&self, table: usize) -> Shape {
        self.shapes[table]
    }

    /// Returns the slot of every key if `table` has the empty shape, under which all keys hash to zero.
    #[inline(always)]
    pub fn find_only_slot(&self, table: usize) -> Option<usize> {
        (self.shapes[table] == Shape::default()).then_some(self.first_slots.0[table] as usize)
    }

    /// Locates one key in every table.
    #[inline(always)]
    pub fn locate_key<S: Simd>(&self, simd: S, key: &PacketKey<W>) -> AddressLanes {
        let hashes = self.masks.hash_masked(simd, key);
        AddressLanes::from_hashes(hashes, self.hash_shifts.load(simd), self.first_slots.load(simd))
    }

    /// Locates 16 keys in one table.
    #[inline(always)]
    pub fn locate_keys<S: Simd>(&self, simd: S, table: usize, keys: &KeyLanes<W>) -> AddressLanes {
        AddressLanes::from_hashes(
            keys.hash_masked(simd, &self.masks.get_key(table)),
            u32x16::splat(simd, self.hash_shifts.0[table]),
            u32x16::splat(simd, self.first_slots.0[table]),
        )
    }

    /// [`Self::locate_key`] for callers off the packet path.
    pub fn list_addresses(&self, key: &PacketKey<W>) -> AddressLanes {
        fearless_simd::dispatch!(fearless_simd::Level::new(), simd => self.locate_key(simd, key))
    }
}
