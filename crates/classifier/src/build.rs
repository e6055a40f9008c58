//! Builds a part: chooses tables, assigns rules to slots and packs the chains into blocks.

use std::sync::Arc;

use crate::block::{BLOCK_LANES, Block};
use crate::entry::Entry;
use crate::part::Part;
use crate::remainder::Remainder;
use crate::shape::Shape;
use crate::shape_search::ShapeSearch;
use crate::tables::{Directory, MAX_TABLES, RESERVED_SLOTS, SLOT_BLOCK_SHIFT, SlotAddress};

/// A slot takes all its fitting rules up to this count. Above it, the slot takes one block and leaves the others
/// to later tables.
const WHOLE_BUCKET_RULES: usize = 2 * BLOCK_LANES;
/// Once the tables are chosen, leftover rules extend chains up to this length.
pub(crate) const MAX_BUILT_CHAIN_BLOCKS: usize = 4;
/// A table costs a lookup about as much as this many rules in a remainder that exists anyway.
const TABLE_COST_IN_REMAINDER_RULES: usize = 512;

#[derive(Clone, Copy)]
struct Assignment {
    address: SlotAddress,
    rule_index: u32,
}

struct Builder<'a, const W: usize> {
    /// In order of precedence.
    entries: &'a [Entry<W>],
    part: Part<W>,
    slot_sizes: Vec<u8>,
    /// For each table, its rules.
    assignments: Vec<Vec<Assignment>>,
    /// Indexes into `entries`, shortest shapes first: those have the fewest other tables to go to.
    unassigned: Vec<u32>,
}

/// Returns `None` if there are no `entries`.
pub(crate) fn build_part<const W: usize>(mut entries: Vec<Entry<W>>) -> Option<Part<W>> {
    if entries.is_empty() {
        return None;
    }
    entries.sort_by_key(Entry::get_precedence);
    let mut builder = Builder::new(&entries);
    builder.choose_tables();

    let chosen = builder.list_tables();
    builder.extend_chains();
    if !builder.unassigned.is_empty() {
        let min_held_count = builder.unassigned.len().min(TABLE_COST_IN_REMAINDER_RULES);
        builder = Builder::new(&entries);
        for (shape, held_count) in chosen.into_iter().filter(|&(_, held_count)| held_count >= min_held_count) {
            builder.fill_table(shape, held_count);
        }
    }
    Some(builder.finish())
}

impl<'a, const W: usize> Builder<'a, W> {
    fn new(entries: &'a [Entry<W>]) -> Self {
        let mut unassigned: Vec<u32> = (0..entries.len() as u32).collect();
        unassigned.sort_by_cached_key(|&index| entries[index as usize].get_shape().sum_lengths());
        let part = Part {
            slots: vec![0; RESERVED_SLOTS],
            built_blocks: Arc::default(),
            patched_blocks: Vec::new(),
            directory: Directory::EMPTY,
            table_count: 0,
            remainder: None,
            longest_chains: [0; MAX_TABLES],
            lookup_cost: 0,
            built_rule_count: entries.len(),
            rule_count: entries.len(),
            needs_rebuild: false,
        };
        Self { entries, part, slot_sizes: Vec::new(), assignments: Vec::new(), unassigned }
    }

    /// Adds tables greedily. The last lane of the directory is kept for the table with an empty shape.
    fn choose_tables(&mut self) {
        while !self.unassigned.is_empty() && self.part.table_count < MAX_TABLES - 1 {
            let entries = self.unassigned.iter().map(|&index| &self.entries[index as usize]);
            let choice = ShapeSearch::new(entries).choose_shape();
            let capacity = choice.held_count * MAX_BUILT_CHAIN_BLOCKS * (MAX_TABLES - self.part.table_count);
            if capacity < self.unassigned.len() && choice.held_count < TABLE_COST_IN_REMAINDER_RULES {
                return;
            }
            self.fill_table(choice.shape, choice.held_count);
        }
    }

    /// Returns each table's shape and rule count.
    fn list_tables(&self) -> Vec<(Shape, usize)> {
        self.assignments
            .iter()
            .enumerate()
            .map(|(table, rules)| (self.part.directory.get_shape(table), rules.len()))
            .collect()
    }

    fn add_table(&mut self, shape: Shape, expected_rule_count: usize) {
        self.part.add_table(shape, (expected_rule_count * 5 / 4).next_power_of_two().max(2));
        self.slot_sizes.resize(self.part.slots.len(), 0);
        self.assignments.push(Vec::with_capacity(expected_rule_count));
    }

    fn fill_table(&mut self, shape: Shape, expected_rule_count: usize) {
        let table = self.part.table_count;
        self.add_table(shape, expected_rule_count);
        let mut fitting_counts = vec![0u8; self.slot_sizes.len()];
        let addresses: Vec<Option<SlotAddress>> = (self.unassigned.iter())
            .map(|&index| {
                let entry = &self.entries[index as usize];
                entry.get_shape().fits(shape).then(|| self.part.directory.list_addresses(&entry.get_first_key())[table])
            })
            .collect();
        for address in addresses.iter().flatten() {
            let count = &mut fitting_counts[address.slot_index as usize];
            *count = count.saturating_add(1);
        }
        for (rule_index, address) in std::mem::take(&mut self.unassigned).into_iter().zip(addresses) {
            match address {
                Some(address)
                    if usize::from(fitting_counts[address.slot_index as usize]) <= WHOLE_BUCKET_RULES
                        || self.get_slot_size(address) < BLOCK_LANES =>
                {
                    self.assign_rule(table, Assignment { address, rule_index });
                }
                _ => self.unassigned.push(rule_index),
            }
        }
    }

    /// Appends each unassigned rule to the shortest chain that it fits, within the limit.
    fn extend_chains(&mut self) {
        if !self.unassigned.is_empty() && self.part.iter_fitting_tables(Shape::default()).next().is_none() {
            self.add_table(Shape::default(), 0);
        }
        for rule_index in std::mem::take(&mut self.unassigned) {
            let entry = &self.entries[rule_index as usize];
            let addresses = self.part.directory.list_addresses(&entry.get_first_key());
            let table = (self.part.iter_fitting_tables(entry.get_shape()))
                .min_by_key(|&table| self.get_slot_size(addresses[table]))
                .filter(|&table| self.get_slot_size(addresses[table]) < MAX_BUILT_CHAIN_BLOCKS * BLOCK_LANES);
            match table {
                Some(table) => self.assign_rule(table, Assignment { address: addresses[table], rule_index }),
                None => self.unassigned.push(rule_index),
            }
        }
    }

    fn get_slot_size(&self, address: SlotAddress) -> usize {
        self.slot_sizes[address.slot_index as usize].into()
    }

    fn assign_rule(&mut self, table: usize, assignment: Assignment) {
        self.slot_sizes[assignment.address.slot_index as usize] += 1;
        self.assignments[table].push(assignment);
    }

    fn finish(mut self) -> Part<W> {
        let mut blocks = Vec::with_capacity(self.entries.len() / (BLOCK_LANES - 1) + MAX_TABLES);
        for (table, mut assignments) in std::mem::take(&mut self.assignments).into_iter().enumerate() {
            assignments
                .sort_unstable_by_key(|rule| u64::from(rule.address.slot_index) << 32 | u64::from(rule.rule_index));
            self.pack_table(table, &assignments, &mut blocks);
        }
        self.part.built_blocks = blocks.into();
        self.unassigned.sort_unstable();
        let leftover: Vec<_> = self.unassigned.iter().map(|&index| self.entries[index as usize]).collect();
        self.part.remainder = (!leftover.is_empty()).then(|| Remainder::build(&leftover));
        self.part.lookup_cost = self.part.estimate_lookup_cost();
        self.part
    }

    /// Packs chains best-fit, longest first. Blocks are at least half full on average, so the 100,000 rules of the
    /// largest policy stay far below the 65,536 blocks that a slot can address.
    fn pack_table(&mut self, table: usize, assignments: &[Assignment], blocks: &mut Vec<Block<W>>) {
        let mut chains: Vec<_> =
            assignments.chunk_by(|left, right| left.address.slot_index == right.address.slot_index).collect();
        chains.sort_by_key(|chain| std::cmp::Reverse(chain.len()));
        self.part.longest_chains[table] = chains.first().map_or(0, |chain| chain.len().div_ceil(BLOCK_LANES) as u8);

        let mut blocks_by_free_lanes: [Vec<usize>; BLOCK_LANES] = Default::default();
        let mut entries = Vec::new();
        for chain in chains {
            entries.clear();
            entries.extend(chain.iter().map(|rule| self.entries[rule.rule_index as usize]));
            let open_block =
                (chain.len()..BLOCK_LANES).find_map(|free| Some((blocks_by_free_lanes[free].pop()?, free)));
            let first_block = if let Some((block_number, free_lanes)) = open_block {
                for (lane, entry) in (BLOCK_LANES - free_lanes..).zip(&entries) {
                    blocks[block_number].set_entry(lane, entry);
                }
                blocks_by_free_lanes[free_lanes - chain.len()].push(block_number);
                block_number
            } else {
                let first_block = blocks.len();
                blocks.extend(Block::create_chain(&entries));
                blocks_by_free_lanes[chain.len().next_multiple_of(BLOCK_LANES) - chain.len()].push(blocks.len() - 1);
                first_block
            };
            let filter = chain.iter().fold(0, |filter, rule| filter | rule.address.filter_bits);
            self.part.slots[chain[0].address.slot_index as usize] = (first_block as u32) << SLOT_BLOCK_SHIFT | filter;
        }
    }
}
