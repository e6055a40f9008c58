//! Reads the rows and the blocks of a remainder for one packet.

use az::Az;
use fearless_simd::{prelude::*, u8x64};

use super::exclusions::Exclusions;
use super::search::Column;
use super::{GROUP_BLOCKS, LINE_BYTES, Remainder};
use crate::batch::iter_bits;
use crate::block::BLOCK_LANES;
use crate::key::PacketKey;
use crate::outcome::{Outcome, TOKEN_REMAINDER, encode_position};
use crate::probes::Blocks;

/// A packet that finishes by itself checks this many blocks at most before it collects its [`Exclusions`].
pub(super) const MAX_CHECKS_BEFORE_EXCLUSION: u32 = 11;

/// The slices of a remainder, copied so that loops keep them in registers.
#[derive(Clone, Copy)]
pub(super) struct View<'a, const W: usize> {
    remainder: &'a Remainder<W>,
    pub blocks: Blocks<'a, W>,
    rows: &'a [u8],
    /// One bit for each byte of a line that belongs to the row.
    row_mask: u64,
}

impl<const W: usize> Remainder<W> {
    #[inline(always)]
    pub(super) fn get_view(&self) -> View<'_, W> {
        View {
            remainder: self,
            blocks: Blocks {
                built: &self.blocks,
                patched: None,
                removed_lanes: bytemuck::cast_slice(&self.removed),
                first_number: self.first_block,
            },
            rows: bytemuck::cast_slice(&self.lines),
            row_mask: u64::MAX >> LINE_BYTES.az::<u32>().saturating_sub(self.row_bytes),
        }
    }
}

impl<const W: usize> View<'_, W> {
    /// Lets the compiler drop every test for removed rules. The remainder must have none.
    #[inline(always)]
    pub fn assume_no_removals(self) -> Self {
        Self { blocks: Blocks { removed_lanes: &[], ..self.blocks }, ..self }
    }

    #[inline(always)]
    fn get_outcome(self, block_number: usize, lane: usize) -> Outcome {
        let position = encode_position(usize::from(self.blocks.first_number) + block_number, lane);
        Outcome::new(self.blocks.built[block_number].get_attributes(lane), TOKEN_REMAINDER | position)
    }

    /// Returns one bit per rule of `group`.
    #[inline(always)]
    pub fn intersect_rows<S: Simd>(
        self,
        simd: S,
        row_offsets: &[Column<u32>],
        packet: usize,
        group: usize,
    ) -> u8x64<S> {
        let rows = &self.rows[group * LINE_BYTES..];
        // One comparison with this offset replaces the addition and the comparison of each slice's bounds check.
        let last_offset = rows.len().checked_sub(LINE_BYTES).expect("a row has a line per group");
        let mut candidates = u8x64::splat(simd, u8::MAX);
        if let Some(removed) = self.blocks.removed_lanes.as_chunks().0.get(group) {
            candidates = !u8x64::load_array_ref(simd, removed);
        }
        for offsets in row_offsets {
            let offset = offsets[packet] as usize;
            assert!(offset <= last_offset, "offset must be the start of a row");
            candidates &= u8x64::from_slice(simd, &rows[offset..offset + LINE_BYTES]);
        }
        candidates
    }

    /// Returns one bit per block of `group`.
    #[inline(always)]
    pub fn list_candidates<S: Simd>(self, simd: S, row_offsets: &[Column<u32>], packet: usize, group: usize) -> u64 {
        self.intersect_rows(simd, row_offsets, packet, group).simd_ne(0).to_bitmask() & self.row_mask
    }

    /// Searches the open groups in order. Blocks of the first that are not open have been checked.
    #[inline(always)]
    pub fn finish_search<S: Simd>(
        self,
        simd: S,
        row_offsets: &[Column<u32>],
        packet: usize,
        (open_groups, open_blocks): (u64, u64),
        key: PacketKey<W>,
        exclusions: &mut Exclusions,
    ) -> Option<Outcome> {
        let mut groups = iter_bits(open_groups);
        let mut group = groups.next()?;
        let mut candidates = self.list_candidates(simd, row_offsets, packet, group) & open_blocks;
        let mut check_budget =
            if self.remainder.has_inner_endpoints() { MAX_CHECKS_BEFORE_EXCLUSION } else { u32::MAX };
        while let Some(later_budget) = check_budget.checked_sub(candidates.count_ones()) {
            // Reading the next rows before the unpredictable exit of the inner loop overlaps their cache misses.
            let next_group = groups.next();
            let next_candidates = self.list_candidates(simd, row_offsets, packet, next_group.unwrap_or(group));
            if let Some(outcome) = self.check_blocks(simd, group, candidates, &key) {
                return Some(outcome);
            }
            (group, candidates, check_budget) = (next_group?, next_candidates, later_budget);
        }
        exclusions.collect(simd, self.remainder, &key);
        for group in iter_bits(open_groups >> group << group) {
            let rules = self.intersect_rows(simd, row_offsets, packet, group) & !exclusions.load_group(simd, group);
            let candidates = rules.simd_ne(0).to_bitmask() & self.row_mask;
            if let Some(outcome) = self.check_blocks(simd, group, candidates, &key) {
                return Some(outcome);
            }
        }
        None
    }

    /// Returns the first match in the blocks of `group` that have a bit in `candidates`.
    #[inline(always)]
    fn check_blocks<S: Simd>(self, simd: S, group: usize, candidates: u64, key: &PacketKey<W>) -> Option<Outcome> {
        for offset in iter_bits(candidates) {
            let block_number = group * GROUP_BLOCKS + offset;
            let lanes = self.blocks.match_key(simd, block_number, key).to_bitmask();
            if lanes != 0 {
                return Some(self.get_outcome(block_number, lanes.trailing_zeros() as usize % BLOCK_LANES));
            }
        }
        None
    }
}
