//! Adds and removes single rules on a private copy of a part. The blocks of the last build are never written.

use std::sync::Arc;

use az::Az;
use fearless_simd::{Level, dispatch};

use crate::block::{BLOCK_LANES, Block};
use crate::entry::Entry;
use crate::part::Part;
use crate::shape::Shape;
use crate::tables::{AddressLanes, SLOT_BLOCK_SHIFT, SlotAddress, encode_slot, get_chain_length};

/// A build makes chains of one or two blocks. A chain with more rules than this asks for a rebuild.
const REBUILD_CHAIN_RULES: usize = 3 * BLOCK_LANES;
/// Further rules go to the overflow.
const MAX_CHAIN_RULES: usize = 4 * BLOCK_LANES;
/// The patched blocks or removed rules that a part of any size tolerates.
const MIN_REBUILD_THRESHOLD: usize = 32;
/// Beyond this, the rules of a chain that needs new blocks go to the overflow.
const MAX_PATCHED_BLOCKS: usize = 8_192;

struct Patcher<const W: usize> {
    part: Part<W>,
    /// The rules of the chain that is being changed, in order of precedence.
    chain: Vec<Entry<W>>,
    /// The rules that go to the overflow at the end of the patch.
    spilled: Vec<Entry<W>>,
}

impl<const W: usize> Part<W> {
    /// Returns `None` if a removed rule is absent.
    pub fn patch(&self, removed: &[Entry<W>], added: &[Entry<W>]) -> Option<Self> {
        let part = Self {
            slots: self.slots.clone(),
            built_blocks: self.built_blocks.clone(),
            patched_blocks: self.patched_blocks.copy_with_spare_blocks(removed.len() + added.len()),
            remainders: self.remainders.clone(),
            overflow: self.overflow.clone(),
            directory: self.directory.clone(),
            ..*self
        };
        let mut patcher = Patcher { part, chain: Vec::new(), spilled: Vec::new() };
        removed.iter().try_for_each(|entry| patcher.remove_entry(entry))?;
        added.iter().for_each(|entry| patcher.add_entry(entry));
        let Patcher { mut part, spilled, .. } = patcher;
        if !spilled.is_empty() {
            part.add_overflow(spilled)?;
        }
        part.rule_count = part.rule_count + added.len() - removed.len();
        part.lookup_cost = part.estimate_lookup_cost();
        part.needs_rebuild |= !part.overflow.is_empty()
            || part.patched_blocks.len() > MIN_REBUILD_THRESHOLD + part.built_blocks.len() / 8
            || part.remainders.iter().map(|remainder| remainder.removed_count).sum::<usize>() > MIN_REBUILD_THRESHOLD
            || part.rule_count + MIN_REBUILD_THRESHOLD < part.built_rule_count * 3 / 4;
        Some(part)
    }

    /// Returns the number of each block of a slot's chain.
    fn list_chain_blocks(&self, slot_index: u32) -> std::ops::Range<usize> {
        let slot = self.slots[slot_index as usize];
        let first_block = (slot >> SLOT_BLOCK_SHIFT) as usize;
        first_block..first_block + get_chain_length(slot)
    }

    /// Returns the block number and the lane of a rule that equals `entry`, whose address in some table is `address`.
    fn find_chain_entry(&self, address: SlotAddress, entry: &Entry<W>) -> Option<(usize, usize)> {
        if self.slots[address.slot_index as usize] & address.filter_bits != address.filter_bits {
            return None;
        }
        self.list_chain_blocks(address.slot_index).find_map(|number| {
            let block = self.get_blocks().get(number);
            Some((number, (0..BLOCK_LANES).find(|&lane| block.get_entry(lane) == *entry)?))
        })
    }
}

impl<const W: usize> Patcher<W> {
    fn remove_entry(&mut self, entry: &Entry<W>) -> Option<()> {
        let addresses = self.part.directory.list_addresses(&entry.get_first_key());
        let found = self
            .part
            .iter_fitting_tables(entry.get_shape())
            .find_map(|table| Some((table, self.part.find_chain_entry(addresses.get_address(table), entry)?)));
        if let Some((table, position)) = found {
            let slot_index = addresses.get_address(table).slot_index;
            let filter = self.read_chain(table, slot_index, Some(position));
            if !self.write_chain(table, slot_index, filter) {
                self.part.slots[slot_index as usize] = 0;
                self.spilled.append(&mut self.chain);
            }
            return Some(());
        }
        let mut remainders = self.part.remainders.iter().enumerate();
        if let Some((index, position)) = remainders.find_map(|(index, other)| Some((index, other.find_entry(entry)?))) {
            Arc::make_mut(&mut self.part.remainders)[index].remove_position(position);
            return Some(());
        }
        self.part.remove_overflow_entry(entry).or_else(|| {
            self.spilled.swap_remove(self.spilled.iter().position(|other| other == entry)?);
            Some(())
        })
    }

    fn add_entry(&mut self, entry: &Entry<W>) {
        let mut addresses = self.part.directory.list_addresses(&entry.get_first_key());
        let mut shortest = self.read_shortest_chain(entry, &addresses);
        // The overlay is a table with the empty shape, which every rule fits. A build leaves a lane free for it.
        if (shortest.is_none() || self.chain.len() >= REBUILD_CHAIN_RULES)
            && self.part.iter_fitting_tables(Shape::default()).next().is_none()
        {
            self.part.add_table(Shape::default(), 2);
            addresses = self.part.directory.list_addresses(&entry.get_first_key());
            shortest = self.read_shortest_chain(entry, &addresses);
        }
        let Some((table, filter)) = shortest else { return self.spilled.push(*entry) };
        let position = self.chain.partition_point(|other| other.get_precedence() <= entry.get_precedence());
        self.chain.insert(position, *entry);
        let address = addresses.get_address(table);
        if !self.write_chain(table, address.slot_index, filter | address.filter_bits) {
            return self.spilled.push(*entry);
        }
        self.part.needs_rebuild |= self.chain.len() > REBUILD_CHAIN_RULES;
        self.part.deferred_tables &= !(1 << table);
        if entry.get_precedence() < self.part.trailing_precedence {
            self.part.trailing_tables &= !(1 << table);
        }
    }

    /// Reads the chain that has the fewest blocks with `entry`, and returns its table and filter. Prefers the earliest
    /// table. Returns `None` if every chain that `entry` fits is full.
    fn read_shortest_chain(&mut self, entry: &Entry<W>, addresses: &AddressLanes) -> Option<(usize, u32)> {
        let (mut shortest_table, mut min_full_blocks) = (None, MAX_CHAIN_RULES / BLOCK_LANES);
        for table in self.part.iter_fitting_tables(entry.get_shape()) {
            let full_blocks = self.count_full_blocks(table, addresses.get_address(table).slot_index);
            if full_blocks < min_full_blocks {
                shortest_table = Some(table);
                min_full_blocks = full_blocks;
            }
            if full_blocks == 0 {
                break;
            }
        }
        let table = shortest_table?;
        Some((table, self.read_chain(table, addresses.get_address(table).slot_index, None)))
    }

    /// Only the last block of a chain has vacant lanes or rules of other slots, and a slot's rules have consecutive lanes.
    fn count_full_blocks(&self, table: usize, slot_index: u32) -> usize {
        let blocks = self.part.list_chain_blocks(slot_index);
        let is_last_full = blocks.clone().last().is_some_and(|number| {
            [BLOCK_LANES - 1, 0].into_iter().all(|lane| {
                let entry = self.part.get_blocks().get(number).get_entry(lane);
                let locate = || self.part.directory.list_addresses(&entry.get_first_key()).get_address(table);
                entry != Entry::VACANT && locate().slot_index == slot_index
            })
        });
        blocks.len().saturating_sub(1) + usize::from(is_last_full)
    }

    /// Reads a slot's rules into `chain`, except the one at the block number and lane `skipped`. Returns their filter.
    fn read_chain(&mut self, table: usize, slot_index: u32, skipped: Option<(usize, usize)>) -> u32 {
        let (part, mut filter) = (&self.part, 0);
        self.chain.clear();
        dispatch!(Level::new(), simd => {
            for number in part.list_chain_blocks(slot_index) {
                let block = part.get_blocks().get(number);
                for lane in 0..BLOCK_LANES {
                    let entry = block.get_entry(lane);
                    if entry == Entry::VACANT {
                        break;
                    }
                    let address = part.directory.locate_key(simd, &entry.get_first_key()).get_address(table);
                    if address.slot_index == slot_index && skipped != Some((number, lane)) {
                        self.chain.push(entry);
                        filter |= address.filter_bits;
                    }
                }
            }
        });
        filter
    }

    /// Points the slot to patched blocks with the rules of `chain`, which no other slot shares. Returns `false`, and
    /// changes nothing, if that would exceed [`MAX_PATCHED_BLOCKS`].
    fn write_chain(&mut self, table: usize, slot_index: u32, filter: u32) -> bool {
        let (old_blocks, part) = (self.part.list_chain_blocks(slot_index), &mut self.part);
        let (built_count, block_count) = (part.built_blocks.len(), self.chain.len().div_ceil(BLOCK_LANES).max(1));
        let start = match old_blocks.start.checked_sub(built_count) {
            // A slot that becomes empty keeps one block for its next rule. No packet passes its empty filter.
            Some(start) if block_count <= old_blocks.len() => start,
            _ if self.chain.is_empty() => {
                part.slots[slot_index as usize] = 0;
                return true;
            }
            _ if part.patched_blocks.len() + block_count > MAX_PATCHED_BLOCKS => return false,
            _ => part.patched_blocks.len(),
        };
        let blocks = Block::create_chain(&self.chain).chain([Block::VACANT]).take(block_count);
        (start..).zip(blocks).for_each(|(index, block)| part.patched_blocks.set_block(index, block));
        part.longest_chains[table] = part.longest_chains[table].max(block_count.az::<u8>());
        part.slots[slot_index as usize] = encode_slot(built_count + start, block_count, filter);
        true
    }
}
