//! Cuts the values of one field into cells that each contain few range endpoints.

use fearless_simd::prelude::*;

use crate::tables::Lanes;

const LANE_COUNT: usize = 16;
/// A search compares with one vector of pages, then with the two vectors of one page.
const PAGE_CELLS: usize = 2 * LANE_COUNT;
pub(crate) const MAX_CELLS: usize = LANE_COUNT * PAGE_CELLS;
/// Finer cells would cost memory and save few comparisons.
const MIN_INNER_ENDPOINTS: usize = 16;

pub(crate) struct Cells {
    /// The last value of each page.
    page_ends: Lanes,
    /// The last value of each cell, padded with `u32::MAX`.
    pages: Vec<[Lanes; 2]>,
    pub cell_count: usize,
    /// No cell is partly covered by more ranges than this.
    pub max_partial_ranges: usize,
}

impl Cells {
    /// Takes inclusive ranges within `0..=max_value`. Returns `None` if each covers all values.
    pub fn cut(ranges: &[(u32, u32)], max_value: u32) -> Option<Self> {
        // An endpoint is the last value before a range starts or ends.
        let mut endpoints: Vec<u32> = (ranges.iter())
            .flat_map(|&(first, last)| [first.checked_sub(1), (last < max_value).then_some(last)])
            .flatten()
            .collect();
        if endpoints.is_empty() {
            return None;
        }
        endpoints.sort_unstable();
        let distinct_count = endpoints.chunk_by(u32::eq).count();
        let inner_limit =
            if distinct_count < PAGE_CELLS { 0 } else { (endpoints.len() / MAX_CELLS).max(MIN_INNER_ENDPOINTS) };

        // Each cut consumes more than `inner_limit` endpoints, so there are fewer than `MAX_CELLS` cuts.
        let mut cell_ends = Vec::new();
        let (mut inner_count, mut max_partial_ranges) = (0, 0);
        for run in endpoints.chunk_by(u32::eq) {
            inner_count += run.len();
            if inner_count > inner_limit {
                cell_ends.push(run[0]);
                inner_count = 0;
            }
            max_partial_ranges = max_partial_ranges.max(inner_count);
        }
        cell_ends.push(u32::MAX);

        let get_end = |cell: usize| cell_ends.get(cell).copied().unwrap_or(u32::MAX);
        let page_ends = Lanes(std::array::from_fn(|page| get_end((page + 1) * PAGE_CELLS - 1)));
        let pages = (0..cell_ends.len())
            .step_by(PAGE_CELLS)
            .map(|start| {
                [start, start + LANE_COUNT].map(|start| Lanes(std::array::from_fn(|lane| get_end(start + lane))))
            })
            .collect();
        Some(Self { page_ends, pages, cell_count: cell_ends.len(), max_partial_ranges })
    }

    #[inline(always)]
    pub fn find_cell<S: Simd>(&self, simd: S, value: u32) -> usize {
        let page = count_lower(simd, &self.page_ends, value);
        let [low, high] = &self.pages[page];
        page * PAGE_CELLS + count_lower(simd, low, value) + count_lower(simd, high, value)
    }

    pub fn get_size_bytes(&self) -> usize {
        size_of_val(self.pages.as_slice())
    }
}

#[inline(always)]
fn count_lower<S: Simd>(simd: S, values: &Lanes, limit: u32) -> usize {
    values.load(simd).simd_lt(limit).to_bitmask().count_ones() as usize
}
