//! Searches the hash tables for a batch.
//!
//! A probe is a slot whose filter contains a packet's bits, with a target in place of the filter: the packet number plus
//! 64 times the position of the table in the search. Probes are collected into one list, so that the loop that checks
//! their blocks has no branch that depends on a packet. It writes each outcome to its target, and vectors then take each
//! packet's minimum.

use az::Az;
use fearless_simd::{mask32x16, mask64x8, prelude::*, u32x16};

use crate::batch::{BATCH_SIZE, BATCH_VECTORS, Batch, Keys, iter_bits};
use crate::block::{BLOCK_LANES, Block};
use crate::entry::Entry;
use crate::key::PacketKey;
use crate::lanes::{LANE_COUNT, append_lanes, number_lanes};
use crate::outcome::{Outcome, TOKEN_REMAINDER};
use crate::part::Part;
use crate::patched_blocks::PatchedBlocks;
use crate::selection::Selection;
use crate::tables::{
    AddressLanes, MAX_CHAIN_LENGTH, MAX_TABLES, SLOT_BLOCK_SHIFT, SLOT_FILTER_MASK, SLOT_LENGTH_SHIFT, get_chain_length,
};

/// Most parts have no more tables than this, so a test for more is predictable.
const USUAL_TABLES: usize = 4;
const LIST_CAPACITY: usize = BATCH_SIZE * MAX_TABLES + LANE_COUNT;

/// The blocks that probes point to, copied from their owner so that loops keep the slices in registers.
#[derive(Clone, Copy)]
pub(crate) struct Blocks<'a, const W: usize> {
    pub built: &'a [Block<W>],
    /// Their numbers follow those of `built`.
    pub patched: Option<&'a PatchedBlocks<W>>,
    /// For each block, one bit per rule that must not match. Empty if there is none.
    pub removed_lanes: &'a [u8],
    /// What tokens add to a block number.
    pub first_number: u16,
}

impl<'a, const W: usize> Blocks<'a, W> {
    #[inline(always)]
    pub fn get(self, block_number: usize) -> &'a Block<W> {
        self.built.get(block_number).unwrap_or_else(|| {
            std::hint::cold_path();
            self.patched.expect("only a table has patched blocks").get(block_number - self.built.len())
        })
    }

    /// Returns the lanes of a block whose rules match `key` and are not removed.
    #[inline(always)]
    pub fn match_key<S: Simd>(self, simd: S, block_number: usize, key: &PacketKey<W>) -> mask64x8<S> {
        self.drop_removed(simd, block_number, self.get(block_number).match_key(simd, key))
    }

    #[inline(always)]
    fn drop_removed<S: Simd>(self, simd: S, block_number: usize, lanes: mask64x8<S>) -> mask64x8<S> {
        if let Some(&removed) = self.removed_lanes.get(block_number) {
            return lanes & mask64x8::from_bitmask(simd, u64::from(!removed));
        }
        lanes
    }
}

#[repr(C, align(64))]
pub(crate) struct ProbeScratch {
    /// Each slot index is replaced by its slot.
    addresses: [AddressLanes; BATCH_SIZE],
    /// For each table and packet, the outcome of its probe. All are [`Outcome::NO_MATCH`] between searches.
    outcomes: [[u64; BATCH_SIZE]; MAX_TABLES],
    probes: [u32; LIST_CAPACITY],
}

impl ProbeScratch {
    pub fn new() -> Self {
        Self { addresses: [AddressLanes::default(); _], outcomes: [[Outcome::NO_MATCH.0; _]; _], probes: [0; _] }
    }

    /// Searches the tables of `part` that have a bit in `tables`, hashing 16 packets of `selection` per vector.
    #[inline(always)]
    pub fn search_tables<S: Simd, const W: usize>(
        &mut self,
        simd: S,
        batch: &mut Batch<'_, W>,
        selection: &Selection<W>,
        part: &Part<W>,
        tables: u16,
    ) {
        let columns = &selection.columns[..selection.vector_count];
        let (mut row_count, mut table_count, mut scanned_tables) = (0, 0, 0);
        for table in iter_bits(tables.into()) {
            if part.directory.find_only_slot(table).is_some() {
                scanned_tables |= 1 << table;
                continue;
            }
            for keys in columns {
                self.addresses[row_count] = part.directory.locate_keys(simd, table, keys);
                row_count += 1;
            }
            table_count += 1;
        }
        let slots = part.slots.as_slice();
        for addresses in &mut self.addresses[..row_count] {
            read_slots(slots, &mut addresses.slot_indexes.0);
        }
        let (mut row, mut probe_count) = (0, 0);
        for table in 0..table_count {
            for packets in &selection.packets[..columns.len()] {
                let packets = packets.load(simd);
                let is_used = packets.simd_lt(BATCH_SIZE.az::<u32>());
                self.append_probes(row, packets | (table * BATCH_SIZE).az::<u32>(), is_used, &mut probe_count);
                row += 1;
            }
        }
        let blocks = part.get_blocks();
        for slot_index in iter_bits(scanned_tables).filter_map(|table| part.directory.find_only_slot(table)) {
            self.scan_chain(simd, selection, blocks, slots[slot_index], table_count, &mut probe_count);
            table_count += 1;
        }
        self.check_chains(simd, batch, probe_count, table_count, part.has_long_chain(), |_| Some(blocks));
    }

    /// Appends a probe for each packet that matches a rule of a chain that every packet reaches. It compares one rule at
    /// a time with 16 packets.
    #[inline(always)]
    fn scan_chain<S: Simd, const W: usize>(
        &mut self,
        simd: S,
        selection: &Selection<W>,
        blocks: Blocks<'_, W>,
        slot: u32,
        table: usize,
        probe_count: &mut usize,
    ) {
        let first_block = (slot >> SLOT_BLOCK_SHIFT) as usize;
        let mut hits = [u32x16::splat(simd, u32::MAX); BATCH_VECTORS];
        for block_number in (first_block..first_block + get_chain_length(slot)).rev() {
            for lane in (0..BLOCK_LANES).rev() {
                let entry = blocks.get(block_number).get_entry(lane);
                if entry == Entry::VACANT {
                    continue;
                }
                let hit = u32x16::splat(simd, block_number.az::<u32>());
                for (hits, keys) in hits.iter_mut().zip(&selection.columns[..selection.vector_count]) {
                    *hits = entry.match_keys(simd, keys).select(hit, *hits);
                }
            }
        }
        for (hits, packets) in hits.into_iter().zip(&selection.packets) {
            let packets = packets.load(simd);
            let is_hit = hits.simd_ne(u32::MAX) & packets.simd_lt(BATCH_SIZE.az::<u32>());
            self.append_blocks(probe_count, packets | (table * BATCH_SIZE).az::<u32>(), hits, is_hit);
        }
    }

    /// Hashes one packet for 16 tables per vector, so each packet may search a different part. Returns whether some part
    /// has an overflow.
    #[inline(always)]
    pub fn search_parts<S: Simd, const W: usize>(
        &mut self,
        simd: S,
        batch: &mut Batch<'_, W>,
        parts: &[Option<&Part<W>>; BATCH_SIZE],
    ) -> bool {
        let used_parts = &parts[..batch.packet_count];
        for ((addresses, part), key) in self.addresses.iter_mut().zip(used_parts).zip(batch.keys) {
            if let Some(part) = part {
                *addresses = part.directory.locate_key(simd, key);
            }
        }
        for (addresses, part) in self.addresses.iter_mut().zip(used_parts) {
            let Some(part) = part else { continue };
            let (low, high) = addresses.slot_indexes.0.split_at_mut(USUAL_TABLES);
            read_slots(&part.slots, low);
            if part.table_count > low.len() { read_slots(&part.slots, high) } else { high.fill(0) }
        }
        let (mut probe_count, mut table_count, mut has_long_chain, mut overflow_counts) = (0, 0, false, 0);
        let first_targets = number_lanes(simd, 0) * BATCH_SIZE.az::<u32>();
        for (packet, part) in used_parts.iter().enumerate() {
            if let Some(part) = part {
                self.append_probes(
                    packet,
                    first_targets | packet.az::<u32>(),
                    mask32x16::splat(simd, true),
                    &mut probe_count,
                );
                table_count = table_count.max(part.table_count);
                has_long_chain |= part.has_long_chain();
                overflow_counts |= part.overflow.len();
            }
        }
        self.check_chains(simd, batch, probe_count, table_count, has_long_chain, |packet| {
            parts[packet].map(Part::get_blocks)
        });
        overflow_counts != 0
    }

    #[inline(always)]
    fn append_probes<S: Simd>(&mut self, row: usize, targets: u32x16<S>, mask: mask32x16<S>, probe_count: &mut usize) {
        let AddressLanes { slot_indexes: slots, filter_bits } = &self.addresses[row];
        let (slots, filter_bits) = (slots.load(targets.simd), filter_bits.load(targets.simd));
        let probes = (slots & !SLOT_FILTER_MASK) | targets;
        append_lanes(&mut self.probes, probe_count, probes, (slots & filter_bits).simd_eq(filter_bits) & mask);
    }

    /// Appends a probe of a single block for each lane that `mask` selects.
    #[inline(always)]
    pub fn append_blocks<S: Simd>(
        &mut self,
        probe_count: &mut usize,
        targets: u32x16<S>,
        blocks: u32x16<S>,
        mask: mask32x16<S>,
    ) {
        append_lanes(&mut self.probes, probe_count, (blocks << SLOT_BLOCK_SHIFT) | targets, mask);
    }

    /// Each round checks one block per probe, and keeps the probes whose chain continues.
    #[inline(always)]
    fn check_chains<'a, S: Simd, const W: usize>(
        &mut self,
        simd: S,
        batch: &mut Batch<'_, W>,
        mut probe_count: usize,
        table_count: usize,
        has_long_chain: bool,
        get_blocks: impl Fn(usize) -> Option<Blocks<'a, W>>,
    ) {
        while probe_count > 0 {
            self.check_probes(simd, batch.keys, probe_count, 0, &get_blocks);
            batch.take_minimum(simd, &mut self.outcomes[..table_count]);
            if !has_long_chain {
                return;
            }
            let checked_count = std::mem::take(&mut probe_count);
            for start in (0..checked_count).step_by(LANE_COUNT) {
                let probes = u32x16::from_slice(simd, &self.probes[start..][..LANE_COUNT]);
                let is_checked = number_lanes(simd, start).simd_lt(checked_count.az::<u32>());
                let continues = is_checked & ((probes >> SLOT_LENGTH_SHIFT) & MAX_CHAIN_LENGTH.az::<u32>()).simd_gt(1);
                append_lanes(
                    &mut self.probes,
                    &mut probe_count,
                    probes + ((1 << SLOT_BLOCK_SHIFT) - (1 << SLOT_LENGTH_SHIFT)),
                    continues,
                );
            }
        }
    }

    /// Checks at most one block of a remainder per packet. The target of each probe must be its packet number.
    #[inline(always)]
    pub fn check_candidates<'a, S: Simd, const W: usize>(
        &mut self,
        simd: S,
        batch: &mut Batch<'_, W>,
        probe_count: usize,
        get_blocks: impl Fn(usize) -> Option<Blocks<'a, W>>,
    ) {
        self.check_probes(simd, batch.keys, probe_count, TOKEN_REMAINDER, get_blocks);
        batch.offer_outcomes(simd, &self.outcomes[0]);
        self.outcomes[0] = [Outcome::NO_MATCH.0; _];
    }

    /// Writes the outcome of each probe's first block to its target.
    #[inline(always)]
    fn check_probes<'a, S: Simd, const W: usize>(
        &mut self,
        simd: S,
        keys: &Keys<W>,
        probe_count: usize,
        token: u32,
        get_blocks: impl Fn(usize) -> Option<Blocks<'a, W>>,
    ) {
        let probes: &[[u16; 2]] = bytemuck::cast_slice(&self.probes[..probe_count]);
        for [target, block_number] in probes {
            let (target, block_number) = (usize::from(*target) % (MAX_TABLES * BATCH_SIZE), *block_number);
            let packet = target % BATCH_SIZE;
            let Some(blocks) = get_blocks(packet) else { continue };
            let outcome = &mut self.outcomes.as_flattened_mut()[target];
            let block = blocks.get(block_number.into());
            let lanes = blocks.drop_removed(simd, block_number.into(), block.match_key(simd, &keys[packet]));
            *outcome = block.get_first_outcome(simd, lanes, token).0;
            // A second store, to the token's block number, keeps the outcome out of the general registers.
            bytemuck::cast_mut::<u64, [u16; 4]>(outcome)[0] = blocks.first_number + block_number;
        }
    }
}

#[inline(always)]
fn read_slots(slots: &[u32], lanes: &mut [u32]) {
    for lane in lanes {
        *lane = slots[*lane as usize];
    }
}
