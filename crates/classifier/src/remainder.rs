//! A bitmap index for the rules that fit no hash table. Its cost is bounded whatever the rules are.
//!
//! Rules are numbered in order of precedence. Each field is cut into cells, and each cell has a row with one bit per
//! rule that overlaps it. A lookup intersects one row per field and checks the surviving rules in order. A survivor
//! fails that check only if one of its ranges ends inside the packet's cell, and a cell contains few such endpoints.

use std::sync::Arc;

use fearless_simd::{Level, dispatch, prelude::*, u8x64};

use crate::block::{BLOCK_LANES, Block};
use crate::cells::Cells;
use crate::entry::Entry;
use crate::instruction_set::prefetch;
use crate::key::PacketKey;
use crate::outcome::{Outcome, TOKEN_REMAINDER};
use crate::part::BLOCK_COST;

const GROUP_BLOCKS: usize = 64;
const GROUP_RULES: usize = GROUP_BLOCKS * BLOCK_LANES;
/// Eight address words, two ports and the protocol.
const MAX_FIELDS: usize = 11;
/// Estimates for one core, in nanoseconds.
const FIELD_COST: usize = 3;
const LINE_COST: usize = 1;

/// One bit for each rule of a group, so one byte for each block.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
struct Line([u8; GROUP_BLOCKS]);

impl Line {
    const ZERO: Self = Self([0; GROUP_BLOCKS]);

    fn toggle_bit(row: &mut [Self], position: usize) {
        row[position / GROUP_RULES].0[position % GROUP_RULES / BLOCK_LANES] ^= 1 << (position % BLOCK_LANES);
    }

    fn get_bit(row: &[Self], position: usize) -> bool {
        row[position / GROUP_RULES].0[position % GROUP_RULES / BLOCK_LANES] & 1 << (position % BLOCK_LANES) != 0
    }
}

#[derive(Clone)]
pub(crate) struct Remainder<const W: usize> {
    bitmaps: Arc<Bitmaps<W>>,
    /// The rules that no patch has removed.
    live_row: Vec<Line>,
}

struct Bitmaps<const W: usize> {
    blocks: Vec<Block<W>>,
    /// Only the fields that some rule restricts.
    fields: Vec<FieldRows>,
    /// How many groups share one bit of a summary.
    summary_stride: usize,
    /// The summary of a row that holds every rule.
    full_summary: u64,
}

struct FieldRows {
    field: usize,
    cells: Cells,
    /// For each cell, which groups of its row have any bit set.
    summaries: Vec<u64>,
    /// The rows of all cells, concatenated.
    lines: Vec<Line>,
}

/// The rows that one packet selects.
#[derive(Clone, Copy, Default)]
pub(crate) struct RowSelection {
    summary: u64,
    first_lines: [u32; MAX_FIELDS],
}

/// Fields are numbered: the address words, the source port, the destination port, the protocol.
#[inline(always)]
fn get_field<const W: usize>(key: &PacketKey<W>, field: usize) -> u32 {
    match field.checked_sub(W) {
        None => key.addresses[field],
        Some(0) => key.ports & 0xffff,
        Some(1) => key.ports >> 16,
        Some(_) => key.protocol & 0xff,
    }
}

impl<const W: usize> Remainder<W> {
    /// `entries` must be in order of precedence.
    pub fn build(entries: &[Entry<W>]) -> Self {
        let group_count = entries.len().div_ceil(GROUP_RULES);
        let summary_stride = group_count.div_ceil(u64::BITS as usize);
        let bounds: Vec<_> = entries.iter().map(|entry| (entry.get_first_key(), entry.get_last_key())).collect();
        let max_key = PacketKey::<W>::from_words([u32::MAX; W], u8::MAX, u32::MAX);
        let fields = (0..W + 3).filter_map(|field| {
            let ranges: Vec<_> =
                bounds.iter().map(|(first, last)| (get_field(first, field), get_field(last, field))).collect();
            let cells = Cells::cut(&ranges, get_field(&max_key, field))?;
            let lines = dispatch!(Level::new(), simd => build_rows(simd, &cells, &ranges, group_count));
            let summaries = lines.chunks(group_count).map(|row| summarize_row(row, summary_stride)).collect();
            Some(FieldRows { field, cells, summaries, lines })
        });
        let mut live_row = vec![Line::ZERO; group_count];
        (0..entries.len()).for_each(|position| Line::toggle_bit(&mut live_row, position));
        let bitmaps = Bitmaps {
            blocks: Block::create_chain(entries).collect(),
            fields: fields.collect(),
            summary_stride,
            full_summary: summarize_row(&live_row, summary_stride),
        };
        Self { bitmaps: Arc::new(bitmaps), live_row }
    }

    /// The first step of a lookup. It prefetches what [`Self::scan_rows`] reads first.
    #[inline(always)]
    pub fn select_rows<S: Simd>(&self, simd: S, key: &PacketKey<W>, selection: &mut RowSelection) {
        let bitmaps = &*self.bitmaps;
        selection.summary = bitmaps.full_summary;
        for (rows, first_line) in bitmaps.fields.iter().zip(&mut selection.first_lines) {
            let cell = rows.cells.find_cell(simd, get_field(key, rows.field));
            selection.summary &= rows.summaries[cell];
            *first_line = (cell * self.live_row.len()) as u32;
        }
        let first_group = (selection.summary.trailing_zeros() % u64::BITS) as usize * bitmaps.summary_stride;
        for (rows, first_line) in bitmaps.fields.iter().zip(selection.first_lines) {
            prefetch(&rows.lines[first_line as usize + first_group]);
        }
    }

    /// Returns the first matching rule, or `best` if that has precedence.
    #[inline(always)]
    pub fn scan_rows<S: Simd>(&self, simd: S, key: &PacketKey<W>, selection: &RowSelection, best: Outcome) -> Outcome {
        let bitmaps = &*self.bitmaps;
        let mut summary = selection.summary;
        while summary != 0 {
            let first_group = summary.trailing_zeros() as usize * bitmaps.summary_stride;
            summary &= summary - 1;
            for group in first_group..self.live_row.len().min(first_group + bitmaps.summary_stride) {
                let mut candidates = u8x64::load_array_ref(simd, &self.live_row[group].0);
                for (rows, first_line) in bitmaps.fields.iter().zip(selection.first_lines) {
                    candidates &= u8x64::load_array_ref(simd, &rows.lines[first_line as usize + group].0);
                }
                let mut candidate_blocks = candidates.simd_ne(0).to_bitmask();
                while candidate_blocks != 0 {
                    let offset = candidate_blocks.trailing_zeros() as usize;
                    candidate_blocks &= candidate_blocks - 1;
                    let block_number = group * GROUP_BLOCKS + offset;
                    let block = &bitmaps.blocks[block_number];
                    let matches = block.match_key(simd, key) & self.live_row[group].0[offset];
                    if matches != 0 {
                        return best
                            .min(block.get_outcome(matches, TOKEN_REMAINDER | (block_number * BLOCK_LANES) as u32));
                    }
                }
            }
        }
        best
    }

    pub fn get_entry(&self, position: usize) -> Option<Entry<W>> {
        Some(self.bitmaps.blocks.get(position / BLOCK_LANES)?.get_entry(position % BLOCK_LANES))
    }

    /// Returns `None` if no live rule equals `entry`.
    pub fn remove_entry(&mut self, entry: &Entry<W>) -> Option<()> {
        let precedence = entry.get_precedence();
        let later_block = self.bitmaps.blocks.partition_point(|block| block.get_entry(0).get_precedence() < precedence);
        let (position, _) = (later_block.saturating_sub(1) * BLOCK_LANES..)
            .map_while(|position| Some((position, self.get_entry(position)?)))
            .take_while(|(_, other)| other.priority <= entry.priority)
            .find(|(position, other)| other == entry && Line::get_bit(&self.live_row, *position))?;
        Line::toggle_bit(&mut self.live_row, position);
        Some(())
    }

    /// Estimates the nanoseconds of the slowest possible lookup.
    pub fn estimate_lookup_cost(&self) -> usize {
        let Bitmaps { blocks, fields, .. } = &*self.bitmaps;
        let false_candidates: usize = fields.iter().map(|rows| rows.cells.max_partial_ranges).sum();
        fields.len() * (FIELD_COST + self.live_row.len() * LINE_COST)
            + blocks.len().min(false_candidates + 1) * BLOCK_COST
    }

    pub fn get_size_bytes(&self) -> usize {
        let field_bytes = self.bitmaps.fields.iter().map(|rows| {
            size_of::<FieldRows>()
                + rows.cells.get_size_bytes()
                + size_of_val(rows.summaries.as_slice())
                + size_of_val(rows.lines.as_slice())
        });
        size_of::<Bitmaps<W>>()
            + size_of_val(self.bitmaps.blocks.as_slice())
            + size_of_val(self.live_row.as_slice())
            + field_bytes.sum::<usize>()
    }
}

/// Toggles each rule's bit where its range starts and after it ends, then accumulates the toggles from row to row.
#[inline(always)]
fn build_rows<S: Simd>(simd: S, cells: &Cells, ranges: &[(u32, u32)], group_count: usize) -> Vec<Line> {
    let mut lines = vec![Line::ZERO; cells.cell_count * group_count];
    for (position, &(first, last)) in ranges.iter().enumerate() {
        for cell in [cells.find_cell(simd, first), cells.find_cell(simd, last) + 1] {
            if cell < cells.cell_count {
                Line::toggle_bit(&mut lines[cell * group_count..], position);
            }
        }
    }
    for index in group_count..lines.len() {
        let previous = u8x64::load_array(simd, lines[index - group_count].0);
        lines[index].0 = (previous ^ u8x64::load_array(simd, lines[index].0)).to_array();
    }
    lines
}

fn summarize_row(row: &[Line], stride: usize) -> u64 {
    let spans = row.chunks(stride).enumerate();
    spans.map(|(bit, lines)| u64::from(lines.iter().any(|line| line.0 != Line::ZERO.0)) << bit).sum()
}
