//! An exact bitmap index of one field of a group's rules.

use fearless_simd::{prelude::*, u64x8};

use super::GROUP_RULES;
use crate::lanes::{LANE_COUNT, Lanes};

const ROW_WORDS: usize = GROUP_RULES / 64;

/// One bit per rule of a group.
#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
pub(crate) struct Row([u64; ROW_WORDS]);

impl Row {
    pub const EMPTY: Self = Self([0; _]);

    pub fn toggle_rule(&mut self, rule: usize) {
        self.0[rule / 64] ^= 1 << (rule % 64);
    }

    #[inline(always)]
    pub fn intersect(&mut self, other: &Self) {
        self.0 = std::array::from_fn(|word| self.0[word] & other.0[word]);
    }

    #[inline(always)]
    pub fn subtract(&mut self, other: &Self) {
        self.0 = std::array::from_fn(|word| self.0[word] & !other.0[word]);
    }

    /// Returns at least [`GROUP_RULES`] if the row is empty.
    #[inline(always)]
    pub fn find_first_rule<S: Simd>(&self, simd: S) -> usize {
        let mut used_words = 0;
        for (vector, words) in self.0.as_chunks().0.iter().enumerate() {
            used_words |= u64x8::load_array_ref(simd, words).simd_ne(0).to_bitmask() << (8 * vector);
        }
        let word = used_words.trailing_zeros() as usize;
        64 * word + self.0[word % ROW_WORDS].trailing_zeros() as usize
    }
}

/// The field's values are cut into cells at every end of a rule's range.
pub(super) struct Column {
    /// A search tree, root first. The last level has the highest value of each cell, and each other level has that of
    /// each node below it. Unused lanes have `u32::MAX`.
    levels: Vec<Vec<Lanes>>,
    /// For each cell, the rules that match its values.
    rows: Vec<Row>,
    /// The most rules in one row.
    pub max_overlap: usize,
}

impl Column {
    /// `ranges` has the lowest and highest value of each rule. Returns `None` if every rule matches every value.
    pub fn build(ranges: impl Iterator<Item = (u32, u32)> + Clone, max_value: u32) -> Option<Self> {
        if ranges.clone().all(|range| range == (0, max_value)) {
            return None;
        }
        // After each of these values, one rule starts or stops matching.
        let mut changes = Vec::new();
        let (mut row, mut overlap) = (Row::EMPTY, 0);
        for (rule, (first, last)) in (0u16..).zip(ranges) {
            if let Some(previous) = first.checked_sub(1) {
                changes.push((previous, rule, 1i16));
            } else {
                row.toggle_rule(rule.into());
                overlap += 1;
            }
            changes.extend((last < max_value).then_some((last, rule, -1)));
        }
        radsort::sort_by_key(&mut changes, |&(value, ..)| value);
        let cells = changes.chunk_by(|left, right| left.0 == right.0);
        let mut lasts: Vec<_> = cells.clone().map(|changes| changes[0].0).chain([u32::MAX]).collect();
        let (mut rows, mut max_overlap) = (Vec::with_capacity(lasts.len()), overlap);
        rows.push(row);
        for changes in cells {
            for &(_, rule, step) in changes {
                row.toggle_rule(rule.into());
                overlap += step;
            }
            rows.push(row);
            max_overlap = max_overlap.max(overlap);
        }
        let mut levels = Vec::new();
        while lasts.len() > 1 {
            let create_node = |lasts: &[u32]| Lanes(std::array::from_fn(|lane| *lasts.get(lane).unwrap_or(&u32::MAX)));
            let nodes: Vec<_> = lasts.chunks(LANE_COUNT).map(create_node).collect();
            lasts = nodes.iter().map(|node| node.0[LANE_COUNT - 1]).collect();
            levels.insert(0, nodes);
        }
        Some(Self { levels, rows, max_overlap: max_overlap as usize })
    }

    /// Keeps in each of `candidates` the rules that match the value with the same index.
    #[inline(always)]
    pub fn intersect_rows<S: Simd>(&self, simd: S, values: &[u32], candidates: &mut [Row]) {
        let mut cells = [0; crate::batch::BATCH_SIZE];
        for nodes in &self.levels {
            for (cell, &value) in cells.iter_mut().zip(values) {
                *cell = *cell * LANE_COUNT + nodes[*cell].load(simd).simd_lt(value).to_bitmask().count_ones() as usize;
            }
        }
        for (candidates, cell) in candidates.iter_mut().zip(cells) {
            candidates.intersect(&self.rows[cell]);
        }
    }

    pub fn get_size_bytes(&self) -> usize {
        size_of_val(&*self.rows) + self.levels.iter().map(|nodes| size_of_val(&**nodes)).sum::<usize>()
    }
}
