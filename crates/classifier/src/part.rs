//! The index of one direction and one address family.

use std::sync::Arc;

use crate::block::Block;
use crate::cost::estimate_worst_case_ns;
use crate::entry::Entry;
use crate::outcome::{TOKEN_REMAINDER, decode_position};
use crate::patched_blocks::PatchedBlocks;
use crate::probes::Blocks;
use crate::remainder::Remainder;
use crate::shape::Shape;
use crate::tables::{Directory, MAX_TABLES};

/// Each rule is either in the chain of exactly one slot, in a remainder or in the overflow.
///
/// A chain is a run of consecutive blocks that lists its slot's rules in order of precedence. Its last block may
/// also hold rules of other slots **of the same table**. No packet that reaches this slot can match those, so a patch
/// may redirect one slot to new blocks and leave the old ones unchanged.
#[repr(C)]
pub(crate) struct Part<const W: usize> {
    pub slots: Vec<u32>,
    /// The blocks of the last full build, shared by all versions patched from it.
    pub built_blocks: Arc<[Block<W>]>,
    /// Blocks written by patches. Their numbers follow those of `built_blocks`.
    pub patched_blocks: PatchedBlocks<W>,
    pub table_count: usize,
    /// One bit per table that a packet searches only if the other tables give it no match, or one that has
    /// [`crate::entry::IS_CONTESTED_BY_TABLE`]. A table that receives a new rule stops being deferred.
    pub deferred_tables: u16,
    /// One bit per table that a packet searches last, and only if a rule with `trailing_precedence` would override its
    /// outcome. No rule of these tables precedes such a rule.
    pub trailing_tables: u16,
    pub trailing_precedence: u64,
    /// In order of precedence.
    pub remainders: Arc<[Remainder<W>]>,
    /// Remainders that patches have built. Their rules may have any precedence.
    pub overflow: Vec<Arc<Remainder<W>>>,
    /// For each table, an upper bound of the blocks in one chain.
    pub longest_chains: [u8; MAX_TABLES],
    /// The cached result of `estimate_lookup_cost`.
    pub lookup_cost: u32,
    pub built_rule_count: usize,
    pub rule_count: usize,
    /// Whether patches have made lookups slower or the part larger than a rebuild would.
    pub needs_rebuild: bool,
    pub directory: Directory<W>,
}

impl<const W: usize> Part<W> {
    #[inline(always)]
    pub fn get_blocks(&self) -> Blocks<'_, W> {
        Blocks { built: &self.built_blocks, patched: Some(&self.patched_blocks), removed_lanes: &[], first_number: 0 }
    }

    pub fn count_blocks(&self) -> usize {
        self.built_blocks.len() + self.patched_blocks.len()
    }

    /// Whether some chain may have several blocks.
    #[inline(always)]
    pub fn has_long_chain(&self) -> bool {
        u128::from_ne_bytes(self.longest_chains) & u128::from_ne_bytes([!1; _]) != 0
    }

    /// Appends a table with `slot_count` empty slots.
    pub fn add_table(&mut self, shape: Shape, slot_count: usize) {
        self.directory.set_table(self.table_count, shape, self.slots.len(), slot_count);
        self.slots.reserve_exact(slot_count);
        self.slots.resize(self.slots.len() + slot_count, 0);
        self.table_count += 1;
    }

    /// Returns the tables that may hold a rule of `shape`.
    pub fn iter_fitting_tables(&self, shape: Shape) -> impl Iterator<Item = usize> {
        (0..self.table_count).filter(move |&table| shape.fits(self.directory.get_shape(table)))
    }

    /// Returns the remainders of the build, then those of the overflow.
    #[inline(always)]
    pub fn iter_remainders(&self) -> impl Iterator<Item = &Remainder<W>> {
        self.remainders.iter().chain(self.overflow.iter().map(Arc::as_ref))
    }

    /// Returns `None` if `token` points outside this part.
    pub fn get_entry(&self, token: u32) -> Option<Entry<W>> {
        let (block_number, lane) = decode_position(token);
        if token & TOKEN_REMAINDER != 0 {
            return self.iter_remainders().find_map(|remainder| remainder.get_entry(block_number, lane));
        }
        (block_number < self.count_blocks()).then(|| self.get_blocks().get(block_number).get_entry(lane))
    }

    /// Estimates the nanoseconds of the slowest possible lookup.
    pub fn estimate_lookup_cost(&self) -> u32 {
        let table_blocks = self.longest_chains.iter().copied().map(usize::from).sum();
        estimate_worst_case_ns::<W>(table_blocks, self.iter_remainders().map(Remainder::get_read_bounds))
    }

    pub fn get_size_bytes(&self) -> usize {
        size_of::<Self>()
            + self.slots.capacity() * size_of::<u32>()
            + size_of_val(&*self.built_blocks)
            + self.patched_blocks.get_size_bytes()
            + self.iter_remainders().map(Remainder::get_size_bytes).sum::<usize>()
    }
}
