//! Searches the hash tables for a batch.
//!
//! A probe is a slot whose filter contains a packet's bits, with the packet number in place of the filter. Probes are
//! collected into one list, so that the loop that checks their blocks has no branch that depends on a packet.

use fearless_simd::{mask32x16, prelude::*, u32x16};

use crate::batch::{BATCH_SIZE, BATCH_VECTORS, Batch, iter_bits};
use crate::block::{BLOCK_LANES, Block};
use crate::entry::Entry;
use crate::lanes::{LANE_COUNT, append_lanes, number_lanes};
use crate::outcome::Outcome;
use crate::part::Part;
use crate::selection::Selection;
use crate::tables::{AddressLanes, MAX_TABLES, SLOT_BLOCK_SHIFT, SLOT_FILTER_MASK, SLOT_LENGTH_MASK};

const PACKET_SHIFT: u32 = SLOT_FILTER_MASK.trailing_zeros();
/// Most parts have no more tables than this, so a test for more is predictable.
const USUAL_TABLES: usize = 4;
const LIST_CAPACITY: usize = BATCH_SIZE * MAX_TABLES + LANE_COUNT;

/// The blocks that probes point to, copied from their owner so that loops keep the slices in registers.
#[derive(Clone, Copy)]
pub(crate) struct Blocks<'a, const W: usize> {
    pub built: &'a [Block<W>],
    /// Their numbers follow those of `built`.
    pub patched: &'a [Block<W>],
    /// The token of the first lane of the first block.
    pub first_token: u32,
}

impl<'a, const W: usize> Blocks<'a, W> {
    #[inline(always)]
    pub fn get(self, block_number: usize) -> &'a Block<W> {
        self.built.get(block_number).unwrap_or_else(|| {
            std::hint::cold_path();
            &self.patched[block_number - self.built.len()]
        })
    }

    #[inline(always)]
    pub fn get_outcome(self, block_number: usize, lane: usize) -> Outcome {
        let token = self.first_token + (block_number * BLOCK_LANES + lane) as u32;
        Outcome::new(self.get(block_number).get_attributes(lane), token)
    }
}

#[repr(C, align(64))]
pub(crate) struct ProbeScratch {
    /// Each slot index is replaced by its slot.
    addresses: [AddressLanes; BATCH_SIZE],
    probes: [u32; LIST_CAPACITY],
    /// For each probe, the lanes of its block that match.
    matched_lanes: [u32; LIST_CAPACITY],
    /// The probes that matched, with the lowest matching lane in place of the chain length.
    hits: [u32; LIST_CAPACITY],
    /// The hits that were recorded before the probes are checked.
    hit_count: usize,
}

impl ProbeScratch {
    pub fn new() -> Self {
        Self {
            addresses: [AddressLanes::default(); _],
            probes: [0; _],
            matched_lanes: [0; _],
            hits: [0; _],
            hit_count: 0,
        }
    }

    /// Searches the tables of `part` that have a bit in `tables`, hashing 16 packets of `selection` per vector.
    #[inline(always)]
    pub fn search_tables<S: Simd, const W: usize>(
        &mut self,
        simd: S,
        batch: &mut Batch<W>,
        selection: &Selection<W>,
        part: &Part<W>,
        tables: u16,
    ) {
        let columns = &selection.columns[..selection.vector_count];
        let (mut row_count, mut hashed_count) = (0, 0);
        for table in iter_bits(tables.into()) {
            if let Some(slot_index) = part.directory.find_only_slot(table) {
                self.scan_chain(simd, selection, part.get_blocks(), part.slots[slot_index]);
                continue;
            }
            for keys in columns {
                self.addresses[row_count] = part.directory.locate_keys(simd, table, keys);
                row_count += 1;
            }
            hashed_count += 1;
        }
        let slots = part.slots.as_slice();
        for addresses in &mut self.addresses[..row_count] {
            read_slots(slots, &mut addresses.slot_indexes.0);
        }
        let (mut row, mut probe_count) = (0, 0);
        for _ in 0..hashed_count {
            for packets in &selection.packets[..columns.len()] {
                self.append_probes(row, packets.load(simd), &mut probe_count);
                row += 1;
            }
        }
        let blocks = part.get_blocks();
        self.check_probes(simd, batch, probe_count, false, |_| Some(blocks));
    }

    /// Records the hits in a chain that every packet reaches, by comparing one rule at a time with 16 packets.
    #[inline(always)]
    fn scan_chain<S: Simd, const W: usize>(
        &mut self,
        simd: S,
        selection: &Selection<W>,
        blocks: Blocks<'_, W>,
        slot: u32,
    ) {
        let first_block = (slot >> SLOT_BLOCK_SHIFT) as usize;
        let mut hits = [u32x16::splat(simd, u32::MAX); BATCH_VECTORS];
        for block_number in (first_block..first_block + (slot & SLOT_LENGTH_MASK) as usize).rev() {
            for lane in (0..BLOCK_LANES).rev() {
                let entry = blocks.get(block_number).get_entry(lane);
                if entry == Entry::VACANT {
                    continue;
                }
                let hit = u32x16::splat(simd, (block_number << SLOT_BLOCK_SHIFT | lane) as u32);
                for (hits, keys) in hits.iter_mut().zip(&selection.columns[..selection.vector_count]) {
                    *hits = entry.match_keys(simd, keys).select(hit, *hits);
                }
            }
        }
        for (hits, packets) in hits.into_iter().zip(&selection.packets) {
            let packets = packets.load(simd);
            let is_hit = hits.simd_ne(u32::MAX) & packets.simd_lt(BATCH_SIZE as u32);
            append_lanes(&mut self.hits, &mut self.hit_count, hits | (packets << PACKET_SHIFT), is_hit);
        }
    }

    /// Hashes one packet for 16 tables per vector, so each packet may search a different part.
    #[inline(always)]
    pub fn search_parts<S: Simd, const W: usize>(
        &mut self,
        simd: S,
        batch: &mut Batch<W>,
        parts: &[Option<&Part<W>>; BATCH_SIZE],
    ) {
        let used_parts = &parts[..batch.packet_count];
        for ((addresses, part), key) in self.addresses.iter_mut().zip(used_parts).zip(&batch.keys) {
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
        let mut probe_count = 0;
        for (packet, part) in used_parts.iter().enumerate() {
            if part.is_some() {
                self.append_probes(packet, u32x16::splat(simd, packet as u32), &mut probe_count);
            }
        }
        self.check_probes(simd, batch, probe_count, false, |packet| parts[packet].map(Part::get_blocks));
    }

    #[inline(always)]
    fn append_probes<S: Simd>(&mut self, row: usize, packets: u32x16<S>, probe_count: &mut usize) {
        let AddressLanes { slot_indexes: slots, filter_bits } = &self.addresses[row];
        let (slots, filter_bits) = (slots.load(packets.simd), filter_bits.load(packets.simd));
        let probes = (slots & !SLOT_FILTER_MASK) | (packets << PACKET_SHIFT);
        let passes_filter = (slots & filter_bits).simd_eq(filter_bits) & packets.simd_lt(BATCH_SIZE as u32);
        append_lanes(&mut self.probes, probe_count, probes, passes_filter);
    }

    /// Appends a probe of a single block for each lane that `mask` selects.
    #[inline(always)]
    pub fn append_blocks<S: Simd>(
        &mut self,
        probe_count: &mut usize,
        packets: u32x16<S>,
        blocks: u32x16<S>,
        mask: mask32x16<S>,
    ) {
        append_lanes(&mut self.probes, probe_count, (blocks << SLOT_BLOCK_SHIFT) | (packets << PACKET_SHIFT), mask);
    }

    /// Each round checks one block per probe, and keeps the probes that missed and whose chain continues.
    /// `is_final` is passed to [`Batch::offer_outcome`].
    #[inline(always)]
    pub fn check_probes<'a, S: Simd, const W: usize>(
        &mut self,
        simd: S,
        batch: &mut Batch<W>,
        mut probe_count: usize,
        is_final: bool,
        get_blocks: impl Fn(usize) -> Option<Blocks<'a, W>>,
    ) {
        let mut hit_count = std::mem::take(&mut self.hit_count);
        while probe_count > 0 {
            for (&probe, matched_lanes) in self.probes[..probe_count].iter().zip(&mut self.matched_lanes) {
                let (packet, block_number) = split_probe(probe);
                let Some(blocks) = get_blocks(packet) else { continue };
                *matched_lanes = blocks.get(block_number).match_key(simd, &batch.keys[packet]).into();
            }
            let checked_count = std::mem::take(&mut probe_count);
            for start in (0..checked_count).step_by(LANE_COUNT) {
                let probes = u32x16::from_slice(simd, &self.probes[start..][..LANE_COUNT]);
                let lanes = u32x16::from_slice(simd, &self.matched_lanes[start..][..LANE_COUNT]);
                let is_checked = number_lanes(simd, start).simd_lt(checked_count as u32);
                let hits = (probes & !SLOT_LENGTH_MASK) | ((lanes - 1) & !lanes).count_ones();
                append_lanes(&mut self.hits, &mut hit_count, hits, is_checked & lanes.simd_ne(0));
                let continues = is_checked & lanes.simd_eq(0) & (probes & SLOT_LENGTH_MASK).simd_gt(1);
                append_lanes(&mut self.probes, &mut probe_count, probes + ((1 << SLOT_BLOCK_SHIFT) - 1), continues);
            }
        }
        for &hit in &self.hits[..hit_count] {
            let (packet, block_number) = split_probe(hit);
            let Some(blocks) = get_blocks(packet) else { continue };
            batch.offer_outcome(packet, blocks.get_outcome(block_number, hit as usize % BLOCK_LANES), is_final);
        }
    }
}

#[inline(always)]
fn read_slots(slots: &[u32], lanes: &mut [u32]) {
    for lane in lanes {
        *lane = slots[*lane as usize];
    }
}

/// Returns the packet number and the block number.
#[inline(always)]
fn split_probe(probe: u32) -> (usize, usize) {
    ((probe >> PACKET_SHIFT) as usize % BATCH_SIZE, (probe >> SLOT_BLOCK_SHIFT) as usize)
}
