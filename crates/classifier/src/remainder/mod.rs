//! A bitmap index for the rules that no hash table holds cheaply. Its cost is bounded whatever the rules are.
//!
//! Rules are numbered in order of precedence. Each field is cut into cells, and each cell has a row with one bit per
//! rule that overlaps it. A lookup intersects one row per field and checks the surviving rules in order. A survivor
//! fails that check only if one of its ranges ends inside the packet's cell, and a cell contains few such endpoints.
//!
//! A packet that meets many such survivors removes them all at once, by comparing its values with those endpoints.
//!
//! A row has one cache line per group of 512 rules. For a pair of fields, a summary lists the groups in which the
//! rows of two cells intersect, so that a lookup skips the others.

mod build;
mod cells;
mod exclusions;
mod removal;
mod search;
mod view;

use std::sync::Arc;

pub(crate) use build::{CUT_BYTES, MAX_EXAMINED_POSITION};
use fearless_simd::{prelude::*, u8x64};
pub(crate) use search::RemainderScratch;

use self::cells::{CutTree, SortedCuts};
use self::exclusions::InnerEndpoints;
use crate::block::{BLOCK_LANES, Block};
use crate::cost::ReadBounds;
use crate::entry::Entry;
use crate::key::Field;

const LINE_BYTES: usize = 64;
const GROUP_BLOCKS: usize = LINE_BYTES;
pub(crate) const GROUP_RULES: usize = GROUP_BLOCKS * BLOCK_LANES;
/// A summary has 64 bits. More rules are divided among several remainders.
const MAX_GROUPS: usize = 64;
pub(crate) const MAX_REMAINDER_RULES: usize = MAX_GROUPS * GROUP_RULES;
/// A remainder in which a packet can have more false candidates than this records its [`InnerEndpoints`].
const MAX_CHECKED_CANDIDATES: usize = 48;
/// The most whole blocks of rules whose endpoints always fit the cells of a field, so that the rows are exact.
pub(crate) const HEAD_RULES: usize = (cells::MAX_CELLS - 1) / 2 / BLOCK_LANES * BLOCK_LANES;
/// Fields 0 and 1 form a pair, and so do fields 2 and 3.
const PAIR_COUNT: usize = 2;

/// One bit for each rule of a group, so one byte for each block.
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C, align(64))]
struct Line([u8; LINE_BYTES]);

impl Line {
    const ZERO: Self = Self([0; LINE_BYTES]);

    #[inline(always)]
    fn load<S: Simd>(&self, simd: S) -> u8x64<S> {
        u8x64::load_array_ref(simd, &self.0)
    }

    #[inline(always)]
    fn toggle_bit(row: &mut [Self], position: usize) {
        row[position / GROUP_RULES].0[position % GROUP_RULES / BLOCK_LANES] ^= 1 << (position % BLOCK_LANES);
    }
}

#[inline(always)]
fn list_all_groups(group_count: u32) -> u64 {
    u64::MAX >> (u64::BITS - group_count)
}

/// A lookup reaches every array through one pointer, so each is shared between versions by itself.
#[derive(Clone)]
pub(crate) struct Remainder<const W: usize> {
    blocks: Arc<[Block<W>]>,
    /// A row of the rules that patches have removed. Empty if there is none.
    removed: Arc<[Line]>,
    /// The outcome of each rule, then a miss. Empty unless there is one group whose candidates all match.
    exact_outcomes: Arc<[u64]>,
    /// All rows, concatenated. The first has every rule, and serves the fields that no rule restricts.
    lines: Arc<[Line]>,
    /// The distance between rows. If it is less than a line, reading a row also reads bits of the following ones.
    row_bytes: u32,
    cuts: SortedCuts,
    /// Matches every packet that some rule matches.
    bounds: Entry<W>,
    /// For each field, the row of its first cell.
    first_rows: [u16; Field::MAX_COUNT],
    group_count: u32,
    /// The number of the first block in tokens.
    pub first_block: u16,
    /// The fields that some rule restricts, the most selective first.
    ranked_fields: Arc<[RankedField]>,
    /// One bit per group. Empty if there are few groups.
    summaries: Arc<[u64]>,
    /// The most rules that can be in all the rows of a packet without matching it.
    max_false_candidates: usize,
    built_rule_count: usize,
    pub removed_count: usize,
}

/// The index of a pair's summary is the sum of `first_summary + (cell >> summary_shift) * summary_stride` over its
/// fields. An absent pair reads the first summary, which has every group.
struct RankedField {
    field: Field,
    tree: CutTree,
    inner_endpoints: InnerEndpoints,
    first_summary: u32,
    summary_shift: u32,
    summary_stride: u32,
}

impl<const W: usize> Remainder<W> {
    pub fn get_entry(&self, block_number: usize, lane: usize) -> Option<Entry<W>> {
        Some(self.blocks.get(block_number.checked_sub(self.first_block.into())?)?.get_entry(lane))
    }

    #[inline(always)]
    fn has_inner_endpoints(&self) -> bool {
        self.max_false_candidates > MAX_CHECKED_CANDIDATES
    }

    /// Returns upper bounds of what one lookup reads.
    pub fn get_read_bounds(&self) -> ReadBounds {
        let (checked_count, endpoint_count) = if self.has_inner_endpoints() {
            (search::MAX_FALSE_CHECKS, self.max_false_candidates)
        } else {
            (self.max_false_candidates, 0)
        };
        ReadBounds {
            line_count: self.ranked_fields.len() * self.group_count as usize + self.removed.len(),
            block_count: self.blocks.len().min(checked_count + 1),
            endpoint_count,
        }
    }

    pub fn get_size_bytes(&self) -> usize {
        size_of::<Self>()
            + size_of_val(&*self.blocks)
            + size_of_val(&*self.removed)
            + size_of_val(&*self.exact_outcomes)
            + size_of_val(&*self.lines)
            + self.cuts.get_size_bytes()
            + size_of_val(&*self.ranked_fields)
            + self
                .ranked_fields
                .iter()
                .map(|ranked| ranked.tree.get_size_bytes() + ranked.inner_endpoints.get_size_bytes())
                .sum::<usize>()
            + size_of_val(&*self.summaries)
    }
}
