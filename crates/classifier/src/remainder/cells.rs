//! Cuts the values of one field into cells that each contain few range endpoints.

use std::sync::Arc;

use az::Az;
use fearless_simd::{prelude::*, u8x64, u32x16};

use crate::instruction_set::count_registers;
use crate::key::Field;
use crate::lanes::{LANE_COUNT, Lanes};
use crate::sort::sort_by_integer;

/// The values that one two-vector permutation or comparison reads.
const PAGE_CELLS: usize = 2 * LANE_COUNT;
const PAGE_LEVELS: u32 = PAGE_CELLS.ilog2();
pub(super) const MAX_CELLS: usize = LANE_COUNT * PAGE_CELLS;

/// A gap between endpoints is wide if it is more than this fraction of the field, so a field has no more wide gaps.
const MAX_WIDE_GAPS: u32 = 8;

const PORT_COUNT: usize = 1 << u16::BITS;

type Page = [Lanes; 2];

/// The values after which some range starts or at which one ends.
pub(super) struct Endpoints {
    /// The distinct values in order, each with its count of ranges, or `u32::MAX` if it borders a wide gap.
    runs: Vec<(u32, u32)>,
    endpoint_count: usize,
}

impl Endpoints {
    /// Takes inclusive ranges within `0..=max_value`.
    pub fn collect(ranges: impl Iterator<Item = (u32, u32)>, max_value: u32) -> Self {
        let mut values = Vec::new();
        for (first, last) in ranges {
            values.extend(first.checked_sub(1));
            values.extend((last < max_value).then_some(last));
        }
        sort_by_integer(&mut values, |&value| value);
        let mut runs: Vec<_> = values.chunk_by(u32::eq).map(|run| (run[0], run.len().az::<u32>())).collect();
        // Many packets fall into a wide gap between endpoints. As a cell of its own, it gives them no false candidate.
        for gap in 0..=runs.len() {
            let start = gap.checked_sub(1).map_or(0, |run| runs[run].0);
            if runs.get(gap).map_or(max_value, |run| run.0) - start > max_value / MAX_WIDE_GAPS {
                let end = runs.len().min(gap + 1);
                runs[gap.saturating_sub(1)..end].iter_mut().for_each(|run| run.1 = u32::MAX);
            }
        }
        Self { runs, endpoint_count: values.len() }
    }

    /// Returns the last value of each cell but the last, and the most endpoints that lie inside one cell. That count
    /// exceeds `inner_limit` only to stay within `max_cells`, and never exceeds the endpoints divided by `max_cells - 16`.
    pub fn choose_cuts(&self, mut inner_limit: usize, max_cells: usize) -> (Vec<u32>, usize) {
        // Each cut borders a wide gap or consumes more endpoints than the limit, so this limit gives few enough cuts.
        let safe_limit = self.endpoint_count / (max_cells - 2 * MAX_WIDE_GAPS as usize);
        loop {
            if let Some(result) = self.try_cuts(inner_limit, max_cells) {
                return result;
            }
            inner_limit = (inner_limit + safe_limit.div_ceil(8)).min(safe_limit);
        }
    }

    fn try_cuts(&self, inner_limit: usize, max_cells: usize) -> Option<(Vec<u32>, usize)> {
        let mut cuts = Vec::new();
        let (mut inner_count, mut max_inner_count) = (0, 0);
        for &(value, count) in &self.runs {
            inner_count += count as usize;
            if inner_count > inner_limit {
                (cuts.len() + 1 < max_cells).then(|| cuts.push(value))?;
                inner_count = 0;
            }
            max_inner_count = max_inner_count.max(inner_count);
        }
        Some((cuts, max_inner_count))
    }
}

/// The cuts of every field in order, for searching one packet: a value is compared with the last cut of each run of
/// 16, then with one run.
#[derive(Clone)]
pub(super) struct SortedCuts {
    /// For each field, a [`Page`] of run ends. Then the runs of all fields, padded with `u32::MAX`.
    lines: Arc<[Lanes]>,
    first_runs: [u16; Field::MAX_COUNT],
    /// Whether some field has more than 16 runs.
    has_long_field: bool,
}

impl SortedCuts {
    /// Each field's cuts must be sorted and fewer than [`MAX_CELLS`].
    pub fn new(cuts_by_field: &[Vec<u32>]) -> Self {
        let mut lines = Vec::new();
        for cuts in cuts_by_field {
            lines.extend(create_page(0, |run| get_cut(cuts, (run + 1) * LANE_COUNT - 1)));
        }
        let mut first_runs = [0; _];
        for (cuts, first_run) in cuts_by_field.iter().zip(&mut first_runs) {
            *first_run = lines.len().az::<u16>();
            lines.extend(
                (0..=cuts.len()).step_by(LANE_COUNT).map(|start| create_lanes(start, |index| get_cut(cuts, index))),
            );
        }
        let has_long_field = cuts_by_field.iter().any(|cuts| cuts.len() >= LANE_COUNT * LANE_COUNT);
        Self { lines: lines.into(), first_runs, has_long_field }
    }

    #[inline(always)]
    pub fn find_cell<S: Simd>(&self, simd: S, field_index: usize, value: u32) -> usize {
        let mut run = count_lower(simd, &self.lines[2 * field_index], value);
        if self.has_long_field {
            run += count_lower(simd, &self.lines[2 * field_index + 1], value);
        }
        run * LANE_COUNT + count_lower(simd, &self.lines[usize::from(self.first_runs[field_index]) + run], value)
    }

    pub fn get_size_bytes(&self) -> usize {
        size_of_val(&*self.lines)
    }
}

/// The cuts of one field as a binary tree, for searching 16 packets per vector.
pub(super) struct CutTree {
    /// A node's index is `1 << level`, plus `1 << n` if its path turned right at level `n`.
    tree_pages: Box<[Page]>,
    level_count: u32,
    /// The cell of every port. Where permutations take several instructions, one load is faster than the tree.
    port_cells: Option<Box<[u16; PORT_COUNT]>>,
    pub cell_count: usize,
}

impl CutTree {
    /// `cuts` must be sorted.
    pub fn new(cuts: &[u32]) -> Self {
        let cell_count = cuts.len() + 1;
        let level_count = cell_count.next_power_of_two().ilog2();
        let get_node = |node: usize| match node.checked_ilog2() {
            Some(level) if level < level_count => {
                get_cut(cuts, (node.reverse_bits() >> (usize::BITS - level_count)) - 1)
            }
            _ => u32::MAX,
        };
        let tree_pages = (0..1 << level_count).step_by(PAGE_CELLS).map(|start| create_page(start, get_node)).collect();
        Self { tree_pages, level_count, port_cells: None, cell_count }
    }

    /// Adds a table of 128 KiB. `cuts` must be the tree's, in a port field.
    pub fn add_port_table(&mut self, cuts: &[u32]) {
        let mut cells = Vec::with_capacity(PORT_COUNT);
        for (cell, end) in (0..).zip(cuts.iter().map(|&cut| cut as usize + 1).chain([PORT_COUNT])) {
            cells.resize(end, cell);
        }
        self.port_cells = cells.try_into().ok();
    }

    /// Finds the cell of every lane, by binary searches that read the tree with byte permutations. The vectors advance
    /// level by level together, which hides the latency of each step.
    #[inline(always)]
    pub fn find_cells<S: Simd, const N: usize>(&self, simd: S, mut values: [u32x16<S>; N]) -> [u32x16<S>; N] {
        if count_registers(simd) > 1
            && let Some(port_cells) = &self.port_cells
        {
            for values in &mut values {
                values
                    .as_mut_array()
                    .iter_mut()
                    .for_each(|value| *value = port_cells[*value as usize % PORT_COUNT].into());
            }
            return values;
        }
        let zero = u32x16::splat(simd, 0);
        // The indexes of the four bytes of a node within its page.
        let mut paths = [u32x16::splat(simd, 0x0302_0100); N];
        let (mut cells, mut page_paths) = ([zero; N], [zero; N]);
        let mut step = 1 << self.level_count;
        for level in 0..self.level_count.min(PAGE_LEVELS) {
            step >>= 1;
            for vector in 0..N {
                let node = paths[vector] | (0x0404_0404 << level);
                let turns_right = read_nodes(&self.tree_pages[0], node).simd_lt(values[vector]);
                paths[vector] = turns_right.select(node, paths[vector]);
                cells[vector] = turns_right.select(cells[vector] | step, cells[vector]);
            }
        }
        for level in PAGE_LEVELS..self.level_count {
            step >>= 1;
            let page_count = 1 << (level - PAGE_LEVELS);
            let mut cuts = [zero; N];
            for (page_path, page) in (0..).zip(&self.tree_pages[page_count..2 * page_count]) {
                for vector in 0..N {
                    let is_on_page = page_paths[vector].simd_eq(u32x16::splat(simd, page_path));
                    cuts[vector] = is_on_page.select(read_nodes(page, paths[vector]), cuts[vector]);
                }
            }
            for vector in 0..N {
                let turns_right = cuts[vector].simd_lt(values[vector]);
                page_paths[vector] =
                    turns_right.select(page_paths[vector] | page_count.az::<u32>(), page_paths[vector]);
                cells[vector] = turns_right.select(cells[vector] | step, cells[vector]);
            }
        }
        cells
    }

    pub fn has_port_table(&self) -> bool {
        self.port_cells.is_some()
    }

    pub fn get_size_bytes(&self) -> usize {
        size_of_val(&*self.tree_pages) + self.port_cells.as_deref().map_or(0, size_of_val)
    }
}

fn get_cut(cuts: &[u32], index: usize) -> u32 {
    cuts.get(index).copied().unwrap_or(u32::MAX)
}

fn create_lanes(start: usize, get_value: impl Fn(usize) -> u32) -> Lanes {
    Lanes(std::array::from_fn(|lane| get_value(start + lane)))
}

fn create_page(start: usize, get_value: impl Fn(usize) -> u32) -> Page {
    [start, start + LANE_COUNT].map(|start| create_lanes(start, &get_value))
}

#[inline(always)]
fn count_lower<S: Simd>(simd: S, values: &Lanes, limit: u32) -> usize {
    values.load(simd).simd_lt(limit).to_bitmask().count_ones() as usize
}

#[inline(always)]
fn read_nodes<S: Simd>([low, high]: &Page, byte_indexes: u32x16<S>) -> u32x16<S> {
    let simd = byte_indexes.simd;
    low.load(simd).concat_swizzle_dyn(high.load(simd), byte_indexes.bitcast::<u8x64<S>>())
}
