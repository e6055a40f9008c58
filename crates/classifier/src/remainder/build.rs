//! Builds a remainder, and finds the rules outside it over which it has no precedence.

use std::sync::Arc;

use az::Az;
use fearless_simd::{Level, dispatch, prelude::*, u8x64, u32x16, u64x8};

use super::cells::{CutTree, Endpoints, MAX_CELLS, SortedCuts};
use super::exclusions::InnerEndpoints;
use super::{
    GROUP_RULES, LINE_BYTES, Line, MAX_CHECKED_CANDIDATES, PAIR_COUNT, RankedField, Remainder, list_all_groups,
};
use crate::batch::iter_bits;
use crate::block::{BLOCK_LANES, Block};
use crate::entry::Entry;
use crate::key::Field;
use crate::lanes::LANE_COUNT;
use crate::outcome::{Outcome, TOKEN_REMAINDER, encode_position};

/// A cell may contain this many endpoints if the memory budget requires it.
const RELAXED_INNER_ENDPOINTS: usize = 32;
/// Fewer groups are scanned faster than a summary is read.
const MIN_SUMMARIZED_GROUPS: usize = 3;
/// The bytes of one cut in the sorted list and in the tree, whose size is rounded up to a power of two.
pub(crate) const CUT_BYTES: usize = 11;
/// The bytes of an IPv4 remainder that do not depend on its rules.
const FIXED_BYTES: usize = 2048;
/// A port table is small beside the rows of so many rules and cells. A remainder without a budget gets one too.
const MIN_PORT_TABLE_RULES: usize = 8192;
const MIN_PORT_TABLE_CELLS: usize = 64;
const SUMMARIES_PER_RULE: usize = 4;
/// [`Remainder::may_precede`] answers `true` once it has done this much work.
pub(crate) const MAX_EXAMINED_POSITION: usize = 16 * GROUP_RULES;
const MAX_EXAMINED_RULES: usize = 8;

impl<const W: usize> Remainder<W> {
    /// `entries` must be in order of precedence. The rows exceed `budget_bytes` only to bound the cost of a lookup.
    pub fn build(entries: &[Entry<W>], first_position: usize, budget_bytes: usize) -> Self {
        Self::build_index(entries, first_position, budget_bytes, true)
    }

    /// Builds coarse rows, and no summaries or inner endpoints, which is enough for [`Self::may_precede`].
    pub fn build_for_overlaps(entries: &[Entry<W>]) -> Self {
        Self::build_index(entries, 0, 0, false)
    }

    fn build_index(entries: &[Entry<W>], first_position: usize, budget_bytes: usize, is_searched: bool) -> Self {
        let group_count = entries.len().div_ceil(GROUP_RULES);
        let has_summaries = is_searched && group_count >= MIN_SUMMARIZED_GROUPS;
        let summary_bytes =
            usize::from(has_summaries) * entries.len() * PAIR_COUNT * SUMMARIES_PER_RULE * size_of::<u64>();
        let outcome_bytes = usize::from(group_count == 1) * entries.len() * size_of::<Outcome>();
        let cell_budget_bytes = budget_bytes.saturating_sub(FIXED_BYTES + summary_bytes + outcome_bytes);
        let aligned_row_bytes = group_count * LINE_BYTES;
        let min_row_bytes = if group_count == 1 { entries.len().div_ceil(BLOCK_LANES) } else { aligned_row_bytes };
        let (cuts, inner_counts) = cut_fields(entries, cell_budget_bytes / (min_row_bytes + CUT_BYTES));
        let max_false_candidates = inner_counts.iter().sum();
        let records_endpoints = |field: Field| {
            is_searched && max_false_candidates > MAX_CHECKED_CANDIDATES && inner_counts[field.index] > 0
        };
        let mut first_rows = [0; _];
        let mut row_count = 1;
        let mut fields = Vec::new();
        for field in Field::iter_all::<W>().filter(|field| !cuts[field.index].is_empty() || records_endpoints(*field)) {
            let mut tree = CutTree::new(&cuts[field.index]);
            let is_large = entries.len() >= MIN_PORT_TABLE_RULES || budget_bytes == usize::MAX;
            if is_searched && is_large && field.word == W && tree.cell_count >= MIN_PORT_TABLE_CELLS {
                tree.add_port_table(&cuts[field.index]);
            }
            first_rows[field.index] = row_count.az::<u16>();
            row_count += tree.cell_count;
            fields.push(RankedField {
                field,
                tree,
                inner_endpoints: InnerEndpoints::default(),
                first_summary: 0,
                summary_shift: 0,
                summary_stride: 0,
            });
        }
        let mut shared_lines: Arc<[Line]> = std::iter::repeat_n(Line::ZERO, row_count * group_count).collect();
        let lines = Arc::make_mut(&mut shared_lines);
        (0..entries.len()).for_each(|position| Line::toggle_bit(lines, position));
        let locate_rows = |ranked: &RankedField| {
            let first_row = usize::from(first_rows[ranked.field.index]);
            first_row * group_count..(first_row + ranked.tree.cell_count) * group_count
        };
        let mut densities = [0; Field::MAX_COUNT];
        let mut ranges = Vec::with_capacity(entries.len());
        for ranked in &mut fields {
            let (field, rows) = (ranked.field, &mut lines[locate_rows(ranked)]);
            let bit_count = dispatch!(Level::new(), simd => {
                locate_ranges(simd, ranked, entries, &mut ranges);
                fill_rows(simd, &ranges, rows)
            });
            densities[field.index] = bit_count / ranked.tree.cell_count;
            if records_endpoints(field) {
                ranked.inner_endpoints =
                    InnerEndpoints::collect(&cuts[field.index], field.max_value, inner_counts[field.index], &ranges);
            }
        }
        fields.sort_by_key(|ranked| densities[ranked.field.index]);

        let mut summaries = Vec::new();
        if has_summaries {
            summaries.push(list_all_groups(group_count.az::<u32>()));
            let max_side = (SUMMARIES_PER_RULE * entries.len()).isqrt();
            for pair in fields.chunks_mut(2).take(PAIR_COUNT) {
                let rows = [0, 1].map(|side| &lines[pair.get(side).map_or(0..group_count, locate_rows)]);
                dispatch!(Level::new(), simd => summarize_pair(simd, pair, rows, group_count, max_side, &mut summaries));
            }
        }
        let mut row_bytes = aligned_row_bytes;
        if min_row_bytes < row_bytes && row_count * (row_bytes + CUT_BYTES) > cell_budget_bytes {
            shared_lines = pack_rows(lines, min_row_bytes);
            row_bytes = min_row_bytes;
        }
        let first_block = first_position / BLOCK_LANES;
        let exact_outcomes =
            (max_false_candidates == 0 && group_count == 1).then(|| list_outcomes(entries, first_block));
        Self {
            exact_outcomes: exact_outcomes.unwrap_or_default(),
            row_bytes: row_bytes.az::<u32>(),
            blocks: Block::create_chain(entries).collect(),
            lines: shared_lines,
            cuts: SortedCuts::new(&cuts),
            first_rows,
            bounds: Entry::enclose_protocols(entries),
            group_count: group_count.az::<u32>(),
            first_block: first_block.az::<u16>(),
            ranked_fields: fields.into(),
            summaries: summaries.into(),
            max_false_candidates,
            removed: Arc::default(),
            built_rule_count: entries.len(),
            removed_count: 0,
        }
    }

    /// Returns `false` only if none of the first `rule_count` rules overlaps `entry`.
    #[inline(always)]
    pub fn may_precede<S: Simd>(&self, simd: S, entry: &Entry<W>, rule_count: usize) -> bool {
        if rule_count > MAX_EXAMINED_POSITION {
            return true;
        }
        let group_count = rule_count.div_ceil(GROUP_RULES);
        let mut row_offsets = [0; Field::MAX_COUNT];
        for field in Field::iter_all::<W>() {
            let (first, last) = entry.get_range(field);
            let cell = self.cuts.find_cell(simd, field.index, first);
            let is_in_one_cell = cell == self.cuts.find_cell(simd, field.index, last);
            let row = usize::from(is_in_one_cell) * (usize::from(self.first_rows[field.index]) + cell);
            row_offsets[field.index] = row * self.row_bytes as usize;
        }
        let mut examined_count = 0;
        for group in 0..group_count {
            let rows: &[u8] = bytemuck::cast_slice(&self.lines[group..]);
            // The bits that follow a packed row are at positions past `rule_count`.
            let mut candidates = self.lines[group].load(simd);
            for &offset in &row_offsets[..W + 3] {
                candidates &= u8x64::from_slice(simd, &rows[offset..][..LINE_BYTES]);
            }
            let words = candidates.bitcast::<u64x8<S>>();
            for word in iter_bits(words.simd_ne(0).to_bitmask()) {
                for position in iter_bits(words[word]).map(|bit| group * GROUP_RULES + word * 64 + bit) {
                    if position >= rule_count {
                        return false;
                    }
                    examined_count += 1;
                    if examined_count > MAX_EXAMINED_RULES || self.get_entry_at(position).overlaps(entry) {
                        return true;
                    }
                }
            }
        }
        false
    }
}

/// Returns the bits of each entry's outcome, then those of a miss.
fn list_outcomes<const W: usize>(entries: &[Entry<W>], first_block: usize) -> Arc<[u64]> {
    let outcomes = entries.iter().enumerate().map(|(position, entry)| {
        let position = encode_position(first_block + position / BLOCK_LANES, position % BLOCK_LANES);
        Outcome::new(entry.attributes, TOKEN_REMAINDER | position)
    });
    outcomes.chain([Outcome::NO_MATCH]).map(|outcome| outcome.0).collect()
}

/// Concatenates the first `row_bytes` of each of `rows`. A whole line can be read at the start of every row.
fn pack_rows(rows: &[Line], row_bytes: usize) -> Arc<[Line]> {
    let line_count = ((rows.len() - 1) * row_bytes).div_ceil(LINE_BYTES) + 1;
    let mut lines: Arc<[Line]> = std::iter::repeat_n(Line::ZERO, line_count).collect();
    let bytes: &mut [u8] = bytemuck::cast_slice_mut(Arc::make_mut(&mut lines));
    for (start, row) in (0..).step_by(row_bytes).zip(rows) {
        bytes[start..][..LINE_BYTES].copy_from_slice(&row.0);
    }
    lines
}

/// Returns each field's cuts, the finest within `row_budget`, and the most endpoints inside one of its cells.
fn cut_fields<const W: usize>(entries: &[Entry<W>], row_budget: usize) -> (Vec<Vec<u32>>, Vec<usize>) {
    let endpoints: Vec<_> = Field::iter_all::<W>()
        .map(|field| Endpoints::collect(entries.iter().map(|entry| entry.get_range(field)), field.max_value))
        .collect();
    let cut_all = |inner_limit, max_cells| -> (Vec<_>, Vec<_>) {
        endpoints.iter().map(|endpoints| endpoints.choose_cuts(inner_limit, max_cells)).unzip()
    };
    let (mut inner_limit, mut max_cells) = (RELAXED_INNER_ENDPOINTS, MAX_CELLS);
    let (mut cuts, mut inner_counts) = cut_all(inner_limit, max_cells);
    // Half the cells fit the cache better. In two fields, they allow as many false candidates as all cells do in four.
    if matches!(cuts.iter().filter(|cuts| cuts.len() >= MAX_CELLS / 2).count(), 1 | 2) {
        max_cells /= 2;
        (cuts, inner_counts) = cut_all(inner_limit, max_cells);
    }
    let is_affordable = |cuts: &[Vec<u32>]| cuts.iter().map(|cuts| cuts.len() + 1).sum::<usize>() <= row_budget;
    while inner_limit > 0 && is_affordable(&cuts) {
        inner_limit = inner_limit * 2 / 3;
        let finer = cut_all(inner_limit, max_cells);
        if !is_affordable(&finer.0) {
            break;
        }
        (cuts, inner_counts) = finer;
    }
    (cuts, inner_counts)
}

/// Lists each rule's first and last value in the field, then their cells.
#[inline(always)]
fn locate_ranges<S: Simd, const W: usize>(
    simd: S,
    ranked: &RankedField,
    entries: &[Entry<W>],
    ranges: &mut Vec<[u32; 4]>,
) {
    ranges.clear();
    for chunk in entries.chunks(LANE_COUNT) {
        let [mut firsts, mut lasts] = [[0; LANE_COUNT]; 2];
        for (lane, entry) in chunk.iter().enumerate() {
            (firsts[lane], lasts[lane]) = entry.get_range(ranked.field);
        }
        let [first_cells, last_cells] =
            ranked.tree.find_cells(simd, [u32x16::load_array(simd, firsts), u32x16::load_array(simd, lasts)]);
        ranges.extend((0..chunk.len()).map(|lane| [firsts[lane], lasts[lane], first_cells[lane], last_cells[lane]]));
    }
}

/// Toggles each rule's bit where its range starts and after it ends, then accumulates the toggles from row to row.
/// Returns the count of set bits.
#[inline(always)]
fn fill_rows<S: Simd>(simd: S, ranges: &[[u32; 4]], lines: &mut [Line]) -> usize {
    let group_count = ranges.len().div_ceil(GROUP_RULES);
    let mut bit_count = 0;
    for (position, &[_, _, first_cell, last_cell]) in ranges.iter().enumerate() {
        let (first_cell, end_cell) = (first_cell as usize, last_cell as usize + 1);
        Line::toggle_bit(&mut lines[first_cell * group_count..], position);
        if end_cell * group_count < lines.len() {
            Line::toggle_bit(&mut lines[end_cell * group_count..], position);
        }
        bit_count += end_cell - first_cell;
    }
    for index in group_count..lines.len() {
        lines[index].0 = (lines[index - group_count].load(simd) ^ lines[index].load(simd)).to_array();
    }
    bit_count
}

/// Appends the summaries of one or two fields, after merging adjacent cells until each field has at most `max_side`.
#[inline(always)]
fn summarize_pair<S: Simd>(
    simd: S,
    pair: &mut [RankedField],
    rows: [&[Line]; 2],
    group_count: usize,
    max_side: usize,
    summaries: &mut Vec<u64>,
) {
    let mut merged_rows = [Vec::new(), Vec::new()];
    let mut stride = 1;
    for (side, (rows, merged)) in rows.into_iter().zip(&mut merged_rows).enumerate() {
        let cell_count = rows.len() / group_count;
        let shift = cell_count.div_ceil(max_side).next_power_of_two().ilog2();
        if let Some(ranked) = pair.get_mut(side) {
            ranked.summary_shift = shift;
            ranked.summary_stride = stride.az::<u32>();
        }
        stride = cell_count.div_ceil(1 << shift);
        *merged = vec![Line::ZERO; stride * group_count];
        for (cell, row) in rows.chunks(group_count).enumerate() {
            for (target, line) in merged[(cell >> shift) * group_count..].iter_mut().zip(row) {
                target.0 = (target.load(simd) | line.load(simd)).to_array();
            }
        }
    }
    pair[0].first_summary = summaries.len().az::<u32>();
    let [minor_rows, major_rows] = &merged_rows;
    summaries.reserve_exact(minor_rows.len() / group_count * (major_rows.len() / group_count));
    for major_row in major_rows.chunks(group_count) {
        for minor_row in minor_rows.chunks(group_count) {
            let mut summary = 0;
            for (major, minor) in major_row.iter().zip(minor_row).rev() {
                summary = summary << 1 | u64::from((major.load(simd) & minor.load(simd)).simd_ne(0).any_true());
            }
            summaries.push(summary);
        }
    }
}
