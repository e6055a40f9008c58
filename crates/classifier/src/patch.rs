//! Adds and removes single rules on a private copy of a part. The blocks of the last build are never written.

use std::sync::Arc;

use crate::block::{BLOCK_LANES, Block};
use crate::entry::Entry;
use crate::part::Part;
use crate::shape::Shape;
use crate::tables::{MAX_BLOCKS, MAX_CHAIN_LENGTH, SLOT_BLOCK_SHIFT, encode_slot, get_chain_length};

/// A build makes chains of one or two blocks. A chain longer than this asks for a rebuild. Patches go on while it runs, up to
/// [`MAX_CHAIN_LENGTH`].
const REBUILD_CHAIN_BLOCKS: usize = 3;
/// The patched blocks or removed rules that a part of any size tolerates.
const MIN_REBUILD_THRESHOLD: usize = 32;

/// A rule that was removed from a remainder can cost each lookup one block.
const REBUILD_REMAINDER_REMOVALS: usize = 32;
const MAX_REMAINDER_REMOVALS: usize = 128;

/// The rules of one slot.
struct Chain<const W: usize> {
    table: usize,
    slot_index: usize,
    /// The blocks that the slot points to now.
    block_count: usize,
    /// In order of precedence.
    entries: Vec<Entry<W>>,
}

impl<const W: usize> Part<W> {
    /// Returns `None` if a removed rule is absent or an added rule finds no room.
    pub fn patch(&self, removed: &[Entry<W>], added: &[Entry<W>]) -> Option<Self> {
        let mut part = self.copy_with_spare_block();
        removed.iter().try_for_each(|entry| part.remove_entry(entry))?;
        added.iter().try_for_each(|entry| part.add_entry(entry))?;
        part.rule_count = part.rule_count + added.len() - removed.len();
        part.lookup_cost = part.estimate_lookup_cost();
        part.needs_rebuild |= part.patched_blocks.len() > MIN_REBUILD_THRESHOLD + part.built_blocks.len() / 8
            || part.rule_count + MIN_REBUILD_THRESHOLD < part.built_rule_count * 3 / 4;
        Some(part)
    }

    /// Most patches append one block, which would otherwise copy the patched blocks a second time.
    fn copy_with_spare_block(&self) -> Self {
        let mut patched_blocks = Vec::with_capacity(self.patched_blocks.len() + 1);
        patched_blocks.extend_from_slice(&self.patched_blocks);
        Self {
            slots: self.slots.clone(),
            built_blocks: self.built_blocks.clone(),
            patched_blocks,
            remainders: self.remainders.clone(),
            directory: self.directory.clone(),
            ..*self
        }
    }

    fn remove_entry(&mut self, entry: &Entry<W>) -> Option<()> {
        let found = self.iter_fitting_chains(entry).find_map(|mut chain| {
            chain.entries.remove(chain.entries.iter().position(|other| other == entry)?);
            Some(chain)
        });
        match found {
            Some(chain) => self.write_chain(&chain),
            None => {
                let remainders = Arc::make_mut(&mut self.remainders);
                remainders.iter_mut().find_map(|remainder| remainder.remove_entry(entry))?;
                let removed_count: usize = remainders.iter().map(|remainder| remainder.removed_count).sum();
                self.needs_rebuild |= removed_count > REBUILD_REMAINDER_REMOVALS;
                (removed_count <= MAX_REMAINDER_REMOVALS).then_some(())
            }
        }
    }

    fn add_entry(&mut self, entry: &Entry<W>) -> Option<()> {
        // The overlay is a table with the empty shape, which every rule fits. A build leaves a lane free for it.
        let has_overlay = self.iter_fitting_tables(Shape::default()).next().is_some();
        let mut shortest = self.find_shortest_chain(entry);
        if !has_overlay
            && shortest.as_ref().is_none_or(|chain| chain.entries.len() >= REBUILD_CHAIN_BLOCKS * BLOCK_LANES)
        {
            self.add_table(Shape::default(), 2);
            shortest = self.find_shortest_chain(entry);
        }
        let mut chain = shortest?;
        let position = chain.entries.partition_point(|other| other.get_precedence() <= entry.get_precedence());
        chain.entries.insert(position, *entry);
        self.deferred_tables &= !(1 << chain.table);
        if entry.get_precedence() < self.trailing_precedence {
            self.trailing_tables &= !(1 << chain.table);
        }

        let block_count = chain.entries.len().div_ceil(BLOCK_LANES);
        self.needs_rebuild |= block_count > REBUILD_CHAIN_BLOCKS;
        (block_count <= MAX_CHAIN_LENGTH).then_some(())?;
        self.write_chain(&chain)
    }

    /// Prefers the earliest table among chains that would have equally many blocks.
    fn find_shortest_chain(&self, entry: &Entry<W>) -> Option<Chain<W>> {
        let mut shortest: Option<Chain<W>> = None;
        for chain in self.iter_fitting_chains(entry) {
            let full_block_count = chain.entries.len() / BLOCK_LANES;
            if full_block_count == 0 {
                return Some(chain);
            }
            if shortest.as_ref().is_none_or(|other| full_block_count < other.entries.len() / BLOCK_LANES) {
                shortest = Some(chain);
            }
        }
        shortest
    }

    fn iter_fitting_chains(&self, entry: &Entry<W>) -> impl Iterator<Item = Chain<W>> {
        let addresses = self.directory.list_addresses(&entry.get_first_key());
        (self.iter_fitting_tables(entry.get_shape()))
            .map(move |table| self.read_chain(table, addresses.get_address(table).slot_index))
    }

    fn read_chain(&self, table: usize, slot_index: u32) -> Chain<W> {
        let slot = self.slots[slot_index as usize];
        let block_count = get_chain_length(slot);
        let entries = (0..block_count)
            .map(|offset| self.get_blocks().get((slot >> SLOT_BLOCK_SHIFT) as usize + offset))
            .flat_map(|block| (0..BLOCK_LANES).map(|lane| block.get_entry(lane)))
            .filter(|entry| {
                *entry != Entry::VACANT
                    && self.directory.list_addresses(&entry.get_first_key()).get_address(table).slot_index == slot_index
            });
        Chain { table, slot_index: slot_index as usize, block_count, entries: entries.collect() }
    }

    /// Points the slot to patched blocks, which no other slot shares. Returns `None` if block numbers run out.
    fn write_chain(&mut self, chain: &Chain<W>) -> Option<()> {
        if chain.entries.is_empty() {
            self.slots[chain.slot_index] = 0;
            return Some(());
        }
        let blocks = Block::create_chain(&chain.entries);
        let block_count = blocks.len();
        let longest_chain = &mut self.longest_chains[chain.table];
        *longest_chain = (*longest_chain).max(block_count as u8);

        let mut first_block = (self.slots[chain.slot_index] >> SLOT_BLOCK_SHIFT) as usize;
        match first_block.checked_sub(self.built_blocks.len()) {
            Some(start) if block_count <= chain.block_count => {
                self.patched_blocks[start..].iter_mut().zip(blocks).for_each(|(old, new)| *old = new);
            }
            _ => {
                first_block = self.count_blocks();
                (first_block + block_count <= MAX_BLOCKS).then_some(())?;
                self.patched_blocks.reserve_exact(block_count);
                self.patched_blocks.extend(blocks);
            }
        }
        let filter = chain.entries.iter().fold(0, |filter, entry| {
            filter | self.directory.list_addresses(&entry.get_first_key()).get_address(chain.table).filter_bits
        });
        self.slots[chain.slot_index] = encode_slot(first_block, block_count, filter);
        Some(())
    }
}
