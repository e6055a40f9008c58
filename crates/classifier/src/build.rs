//! Builds a part: divides the rules between hash tables and remainders, and packs the slots' rules into blocks.

use std::ops::{Range, RangeBounds};
use std::sync::Arc;

use az::Az;
use fearless_simd::{Level, dispatch, prelude::*};

use crate::block::{BLOCK_LANES, Block};
use crate::cost::{
    LEADING_REMAINDER_SHARE, choose_first_deferred_table, estimate_candidate_cycles, estimate_remainder_cycles,
    estimate_scan, estimate_table_cycles, is_head_worthwhile, list_samples,
};
use crate::entry::{CONTESTED_MASK, Entry, IS_CONTESTED, IS_CONTESTED_BY_TABLE};
use crate::key::PacketKey;
use crate::part::Part;
use crate::patched_blocks::PatchedBlocks;
use crate::remainder::{GROUP_RULES, HEAD_RULES, MAX_EXAMINED_POSITION, MAX_REMAINDER_RULES, Remainder};
use crate::shape_search::ShapeSearch;
use crate::sort::sort_by_integer;
use crate::tables::{
    Directory, MAX_CHAIN_LENGTH, MAX_TABLES, RESERVED_SLOTS, SLOT_BLOCK_SHIFT, SLOT_FILTER_MASK, SLOT_LENGTH_SHIFT,
    encode_slot, get_chain_length,
};

/// If the leading rules need more tables, too few would be left for the others, and all rules share their tables.
const MAX_LEADING_TABLES: usize = 5;
/// In a larger part, slots take rules for two blocks. With one, it would run out of tables and get a large remainder.
const MAX_ONE_BLOCK_RULES: usize = 32_768;
/// The rule count of a slot is stored in place of its chain length.
const MAX_SLOT_RULES: usize = MAX_CHAIN_LENGTH;
const SLOTS_PER_KEY: usize = 3;
/// The rows of the remainders may grow until the part has this multiple of the size of its entries: 47 bytes per IPv4
/// rule.
const TARGET_SIZE_FACTOR: f32 = 1.96;
/// Finer rows would lose more by cache misses than they save in false candidates.
const MAX_ROW_BYTES_PER_RULE: usize = 224;
/// In place of a slot index, for a rule that no table holds.
const UNASSIGNED: u32 = u32::MAX;

struct Builder<'a, const W: usize> {
    /// In order of precedence.
    entries: &'a [Entry<W>],
    /// Until the blocks are packed, a slot has its rule count in place of a chain length, and no block number.
    part: Part<W>,
    /// For each entry, its slot.
    slot_indexes: Vec<u32>,
    /// For each table, the index after its last slot.
    slot_ends: Vec<usize>,
    /// For each table, its estimated cycles per packet and the fraction of the rules that it holds.
    table_costs: Vec<(f32, f32)>,
}

/// Returns `None` if there are no `entries`.
pub(crate) fn build_part<const W: usize>(mut entries: Vec<Entry<W>>) -> Option<Part<W>> {
    if entries.is_empty() {
        return None;
    }
    sort_by_integer(&mut entries, Entry::get_precedence);
    let samples = list_samples(&entries);
    let scan = estimate_scan(&entries, &samples);
    let mut builder = Builder::new(&entries);
    builder.choose_tables(0..scan.leading_count, &samples, scan.cycles);
    if scan.leading_count < entries.len() {
        match builder.part.table_count {
            0 => {}
            1..=MAX_LEADING_TABLES => builder.choose_trailing_tables(scan.leading_count),
            _ => {
                builder = Builder::new(&entries);
                builder.choose_tables(0..entries.len(), &samples, scan.cycles);
            }
        }
    }
    Some(builder.finish())
}

impl<'a, const W: usize> Builder<'a, W> {
    fn new(entries: &'a [Entry<W>]) -> Self {
        let part = Part {
            slots: vec![0; RESERVED_SLOTS],
            built_blocks: Arc::default(),
            patched_blocks: PatchedBlocks::default(),
            directory: Directory::EMPTY,
            table_count: 0,
            deferred_tables: 0,
            trailing_tables: 0,
            trailing_precedence: 0,
            remainders: Arc::new([]),
            overflow: Vec::new(),
            longest_chains: [0; MAX_TABLES],
            lookup_cost: 0,
            built_rule_count: entries.len(),
            rule_count: entries.len(),
            needs_rebuild: false,
        };
        Self {
            entries,
            part,
            slot_indexes: vec![UNASSIGNED; entries.len()],
            slot_ends: Vec::new(),
            table_costs: Vec::new(),
        }
    }

    /// Adds tables for the entries at `indexes` greedily, then keeps as many as give the lowest estimated cost together
    /// with the remainders, which cost `scan_cycles` with no new table. The last lane of the directory is left for the
    /// overlay.
    fn choose_tables(&mut self, indexes: Range<usize>, samples: &[PacketKey<W>], scan_cycles: f32) {
        let leftover_count = self.count_unassigned(indexes.start);
        let mut unassigned: Vec<u32> = indexes.clone().map(|index| index.az::<u32>()).collect();
        let remainder_share = if indexes.end < self.entries.len() { LEADING_REMAINDER_SHARE } else { 1.0 };
        let mut best_cycles = remainder_share * scan_cycles
            + estimate_candidate_cycles(leftover_count + indexes.len(), self.entries.len());
        let (mut best_directory, mut best_count) = (self.part.directory.clone(), self.part.table_count);
        let mut table_cycles = 0.0;
        while !unassigned.is_empty() && self.part.table_count < MAX_TABLES - 1 {
            // The best outcome is a table that takes all the other rules.
            let probe_rate = unassigned.len() as f32 / indexes.len() as f32;
            if table_cycles + estimate_table_cycles(probe_rate) >= best_cycles {
                break;
            }
            let earlier_count = unassigned.len();
            self.add_table(&mut unassigned);
            let added_cycles = estimate_table_cycles(self.measure_probe_rate(samples));
            let remainder_count = leftover_count + unassigned.len();
            let remainder_cycles = remainder_share * estimate_remainder_cycles(remainder_count)
                + estimate_candidate_cycles(remainder_count, self.entries.len());
            table_cycles += added_cycles;
            let held_fraction = (earlier_count - unassigned.len()) as f32 / indexes.len() as f32;
            // The rules of a table that hashes nothing are compared with 16 packets at once, without probes.
            let is_scanned = self.part.directory.find_only_slot(self.part.table_count - 1).is_some();
            self.table_costs.push((if is_scanned { estimate_table_cycles(0.0) } else { added_cycles }, held_fraction));
            if table_cycles + remainder_cycles < best_cycles {
                best_cycles = table_cycles + remainder_cycles;
                best_directory = self.part.directory.clone();
                best_count = self.part.table_count;
            }
            // Later tables hold no more rules than this one. Stop if even such tables could not win.
            let needed_tables = unassigned.len() as f32 / (earlier_count - unassigned.len()) as f32;
            if table_cycles + remainder_cycles.min(needed_tables * added_cycles) > best_cycles + added_cycles {
                break;
            }
        }
        self.slot_ends.truncate(best_count);
        self.table_costs.truncate(best_count);
        self.part.slots.truncate(self.slot_ends.last().copied().unwrap_or(RESERVED_SLOTS));
        self.part.slots.shrink_to_fit();
        self.part.directory = best_directory;
        self.part.table_count = best_count;
        for slot_index in &mut self.slot_indexes[indexes] {
            *slot_index = if (*slot_index as usize) < self.part.slots.len() { *slot_index } else { UNASSIGNED };
        }
    }

    /// Gives the entries after the first `leading_count` tables of their own, which few packets search.
    fn choose_trailing_tables(&mut self, leading_count: usize) {
        let leading_tables = self.part.table_count;
        let scan_cycles = estimate_remainder_cycles(self.count_unassigned(self.entries.len()));
        self.choose_tables(
            leading_count..self.entries.len(),
            &list_samples(&self.entries[leading_count..]),
            scan_cycles,
        );
        self.part.trailing_tables = (1 << self.part.table_count) - (1 << leading_tables);
        self.part.trailing_precedence = self.entries[leading_count].get_precedence();
        // No table is both trailing and deferred.
        self.table_costs.clear();
    }

    /// Counts the entries before `end` that no table holds.
    fn count_unassigned(&self, end: usize) -> usize {
        self.slot_indexes[..end].iter().filter(|&&slot_index| slot_index == UNASSIGNED).count()
    }

    /// Returns the fraction of `samples` that check a block in the last table.
    fn measure_probe_rate(&self, samples: &[PacketKey<W>]) -> f32 {
        let hits = samples.iter().filter(|key| {
            let address = self.part.directory.list_addresses(key).get_address(self.part.table_count - 1);
            self.part.slots[address.slot_index as usize] & address.filter_bits == address.filter_bits
        });
        hits.count() as f32 / samples.len() as f32
    }

    /// Adds the best table for the entries at `unassigned`, and removes the indexes of those that it holds. A slot
    /// takes its first rules up to its capacity.
    fn add_table(&mut self, unassigned: &mut Vec<u32>) {
        let mut search = ShapeSearch::new(unassigned.iter().map(|&index| &self.entries[index as usize]));
        let choice = search.choose_shape();
        let slot_count = (choice.held_count * 5 / 4).min(search.count_keys(choice.shape) * SLOTS_PER_KEY);
        self.part.add_table(choice.shape, slot_count.next_power_of_two().max(2));
        self.slot_ends.push(self.part.slots.len());
        let capacity = if self.entries.len() > MAX_ONE_BLOCK_RULES { MAX_SLOT_RULES } else { BLOCK_LANES };
        search.locate_rules(&self.part.directory, self.part.table_count - 1, |position, address| {
            let slot = &mut self.part.slots[address.slot_index as usize];
            if get_chain_length(*slot) < capacity {
                *slot = (*slot + (1 << SLOT_LENGTH_SHIFT)) | address.filter_bits;
                self.slot_indexes[unassigned[position] as usize] = address.slot_index;
            }
        });
        unassigned.retain(|&index| self.slot_indexes[index as usize] == UNASSIGNED);
    }

    #[expect(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "a cast from a float saturates")]
    fn finish(mut self) -> Part<W> {
        let (first_lanes, block_count) = self.pack_slots();
        self.part.built_blocks = std::iter::repeat_n(Block::VACANT, block_count).collect();

        let leftover = self.list_entries(self.part.slots.len()..);
        let target_bytes = (size_of_val(self.entries) as f32 * TARGET_SIZE_FACTOR) as usize;
        let budget_bytes = (target_bytes.saturating_sub(self.part.get_size_bytes() + size_of_val(leftover.as_slice())))
            .min(leftover.len().max(GROUP_RULES / 4) * MAX_ROW_BYTES_PER_RULE);
        // The contested bits of the tables are computed from the first remainder, so it must not be cut short.
        let has_head = self.part.table_count == 0 && is_head_worthwhile(&leftover);
        let (head, tail) = leftover.split_at(if has_head { HEAD_RULES } else { 0 });
        let head = has_head.then(|| Remainder::build(head, 0, usize::MAX));
        let tail_start = leftover.len() - tail.len();
        let tail = (tail_start..).step_by(MAX_REMAINDER_RULES).zip(tail.chunks(MAX_REMAINDER_RULES));
        self.part.remainders = (head.into_iter())
            .chain(tail.map(|(first_position, entries)| Remainder::build(entries, first_position, budget_bytes)))
            .collect();
        dispatch!(Level::new(), simd => self.write_blocks(simd, first_lanes));
        self.part.lookup_cost = self.part.estimate_lookup_cost();
        self.part
    }

    /// Returns the entries whose slot index is in `slots`.
    fn list_entries(&self, slots: impl RangeBounds<usize>) -> Vec<Entry<W>> {
        (self.entries.iter().zip(&self.slot_indexes))
            .filter_map(|(entry, &slot_index)| slots.contains(&(slot_index as usize)).then_some(*entry))
            .collect()
    }

    /// Gives each slot consecutive lanes of the fewest blocks, best-fit and largest first. Returns each slot's first lane, and
    /// the block count. Blocks are at least half full on average, so 100,000 rules stay far below the 65,536 blocks
    /// that a slot can address.
    fn pack_slots(&mut self) -> (Vec<u8>, usize) {
        let slots = &mut self.part.slots;
        let mut first_lanes = vec![0; slots.len()];
        let (mut block_count, mut slot_start) = (0, RESERVED_SLOTS);
        for (&slot_end, longest_chain) in self.slot_ends.iter().zip(&mut self.part.longest_chains) {
            let mut slots_by_size: [Vec<u32>; MAX_SLOT_RULES + 1] = Default::default();
            for (slot_index, slot) in (slot_start.az::<u32>()..).zip(&slots[slot_start..slot_end]) {
                slots_by_size[get_chain_length(*slot)].push(slot_index);
            }
            let mut blocks_by_free_lanes: [Vec<usize>; BLOCK_LANES] = Default::default();
            for (size, slot_indexes) in slots_by_size.into_iter().enumerate().skip(1).rev() {
                for slot_index in slot_indexes.into_iter().map(|index| index as usize) {
                    let open_block =
                        (size..BLOCK_LANES).find_map(|free| Some((blocks_by_free_lanes[free].pop()?, free)));
                    let chain_length = size.div_ceil(BLOCK_LANES);
                    let (first_block, free_lanes) = open_block.unwrap_or((block_count, chain_length * BLOCK_LANES));
                    block_count = block_count.max(first_block + chain_length);
                    blocks_by_free_lanes[free_lanes - size].push(first_block + chain_length - 1);
                    first_lanes[slot_index] = (chain_length * BLOCK_LANES - free_lanes).az::<u8>();
                    slots[slot_index] = encode_slot(first_block, chain_length, slots[slot_index] & SLOT_FILTER_MASK);
                    *longest_chain = (*longest_chain).max(chain_length.az::<u8>());
                }
            }
            slot_start = slot_end;
        }
        (first_lanes, block_count)
    }

    #[inline(always)]
    fn write_blocks<S: Simd>(&mut self, simd: S, mut next_lanes: Vec<u8>) {
        let mut first_deferred_slot = self.part.slots.len();
        let deferred = choose_first_deferred_table(&self.table_costs).map(|table| {
            self.part.deferred_tables = (1 << self.part.table_count) - (1 << table);
            first_deferred_slot = self.slot_ends[table - 1];
            let mut entries = self.list_entries(first_deferred_slot..self.part.slots.len());
            entries.truncate(MAX_EXAMINED_POSITION);
            Remainder::build_for_overlaps(&entries)
        });
        let blocks = Arc::make_mut(&mut self.part.built_blocks);
        let (mut earlier_leftover_count, mut earlier_deferred_count) = (0, 0);
        for (entry, &slot_index) in self.entries.iter().zip(&self.slot_indexes) {
            let Some(lane) = next_lanes.get_mut(slot_index as usize) else {
                earlier_leftover_count += 1;
                continue;
            };
            let mut contested_bits = CONTESTED_MASK;
            if earlier_leftover_count == 0 || !self.part.remainders[0].may_precede(simd, entry, earlier_leftover_count)
            {
                contested_bits ^= IS_CONTESTED;
            }
            if slot_index as usize >= first_deferred_slot {
                earlier_deferred_count += 1;
            } else if let Some(deferred) = &deferred
                && (earlier_deferred_count == 0 || !deferred.may_precede(simd, entry, earlier_deferred_count))
            {
                contested_bits ^= IS_CONTESTED_BY_TABLE;
            }
            let first_block = (self.part.slots[slot_index as usize] >> SLOT_BLOCK_SHIFT) as usize;
            let offset = usize::from(*lane);
            blocks[first_block + offset / BLOCK_LANES].set_entry(offset % BLOCK_LANES, entry, contested_bits);
            *lane += 1;
        }
    }
}
