//! Exact bitmap indexes of one field of a group's rules.

use az::Az;
use fearless_simd::{prelude::*, u64x8};

use super::GROUP_RULES;
use crate::batch::iter_bits;

const ROW_WORDS: usize = GROUP_RULES / 64;

/// One bit per rule of a group.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
pub(crate) struct Row([[u64; 8]; ROW_WORDS / 8]);

impl Row {
    pub const EMPTY: Self = Self([[0; _]; _]);
    pub const FULL: Self = Self([[u64::MAX; _]; _]);

    pub fn toggle_rule(&mut self, rule: usize) {
        self.0.as_flattened_mut()[rule / 64] ^= 1 << (rule % 64);
    }

    #[inline(always)]
    pub fn intersect(self, other: &Self) -> Self {
        self.combine_words(other, |left, right| left & right)
    }

    #[inline(always)]
    pub fn unite(self, other: &Self) -> Self {
        self.combine_words(other, |left, right| left | right)
    }

    #[inline(always)]
    pub fn subtract(self, other: &Self) -> Self {
        self.combine_words(other, |left, right| left & !right)
    }

    #[inline(always)]
    fn combine_words(mut self, other: &Self, combine: impl Fn(u64, u64) -> u64) -> Self {
        for (word, &other) in self.0.as_flattened_mut().iter_mut().zip(other.0.as_flattened()) {
            *word = combine(*word, other);
        }
        self
    }

    /// Returns one bit for each word that has a rule.
    #[inline(always)]
    fn find_used_words<S: Simd>(&self, simd: S) -> u64 {
        let mut used_words = 0;
        for (vector, words) in self.0.iter().enumerate() {
            used_words |= u64x8::load_array_ref(simd, words).simd_ne(0).to_bitmask() << (8 * vector);
        }
        used_words
    }

    #[inline(always)]
    pub fn has_rule(&self, rule: usize) -> bool {
        self.0.as_flattened()[rule / 64 % ROW_WORDS] >> (rule % 64) & 1 == 1
    }

    #[inline(always)]
    pub fn iter_rules(&self) -> impl Iterator<Item = usize> {
        self.0
            .as_flattened()
            .iter()
            .enumerate()
            .flat_map(|(index, &word)| iter_bits(word).map(move |bit| 64 * index + bit))
    }

    /// Returns at least [`GROUP_RULES`] if the row is empty.
    #[inline(always)]
    pub fn find_first_rule<S: Simd>(&self, simd: S) -> usize {
        let word = self.find_used_words(simd).trailing_zeros() as usize;
        64 * word + self.0.as_flattened()[word % ROW_WORDS].trailing_zeros() as usize
    }
}

/// A field's values are cut into cells at every end of a rule's range. `C` finds the cell of a value.
pub(super) struct Column<C> {
    cuts: C,
    /// For each cell, the rules that match its values.
    rows: Vec<Row>,
    /// The most rules in one row.
    pub max_overlap: usize,
}

pub(super) trait Cuts {
    /// `values` are sorted. Each is the last of its cell, and one more cell follows them.
    fn new(values: Vec<u32>) -> Self;

    /// Counts the cuts below `value`.
    fn find_cell(&self, value: u32) -> usize;

    fn get_size_bytes(&self) -> usize;
}

/// For a word of an address.
pub(super) struct SortedCuts(Vec<u32>);

impl Cuts for SortedCuts {
    fn new(values: Vec<u32>) -> Self {
        Self(values)
    }

    #[inline(always)]
    fn find_cell(&self, value: u32) -> usize {
        self.0.partition_point(|&cut| cut < value)
    }

    fn get_size_bytes(&self) -> usize {
        size_of_val(&*self.0)
    }
}

/// For the protocol: the cell of each value.
pub(super) struct ByteCuts([u8; 256]);

impl Cuts for ByteCuts {
    fn new(values: Vec<u32>) -> Self {
        Self(std::array::from_fn(|value| values.partition_point(|&cut| (cut as usize) < value).az::<u8>()))
    }

    #[inline(always)]
    fn find_cell(&self, value: u32) -> usize {
        self.0[value as usize].into()
    }

    fn get_size_bytes(&self) -> usize {
        0
    }
}

/// For a port. Each element covers 32 values: a bit for each cut, and the number of earlier cuts. The
/// last one has no cuts, and covers all higher values.
pub(super) struct BitmapCuts(Vec<[u32; 2]>);

impl Cuts for BitmapCuts {
    fn new(values: Vec<u32>) -> Self {
        let mut words = vec![[0u32; 2]; values.last().map_or(1, |&value| value as usize / 32 + 2)];
        values.into_iter().for_each(|value| words[value as usize / 32][0] |= 1 << (value % 32));
        let mut cut_count = 0;
        for [bits, earlier_count] in &mut words {
            *earlier_count = cut_count;
            cut_count += bits.count_ones();
        }
        Self(words)
    }

    #[inline(always)]
    fn find_cell(&self, value: u32) -> usize {
        let [bits, earlier_count] = self.0[(value as usize / 32).min(self.0.len() - 1)];
        (earlier_count + (bits & ((1 << (value % 32)) - 1)).count_ones()) as usize
    }

    fn get_size_bytes(&self) -> usize {
        size_of_val(&*self.0)
    }
}

impl<C: Cuts> Column<C> {
    /// `ranges` has the lowest and highest value of each rule, or `None` if it matches no value.
    pub fn build(ranges: impl Iterator<Item = Option<(u32, u32)>>, max_value: u32) -> Self {
        // After each of these values, one rule starts or stops matching.
        let mut changes = Vec::new();
        let (mut row, mut overlap) = (Row::EMPTY, 0);
        for (rule, (first, last)) in (0u16..).zip(ranges).filter_map(|(rule, range)| Some((rule, range?))) {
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
        let cuts: Vec<_> = cells.clone().map(|changes| changes[0].0).collect();
        let (mut rows, mut max_overlap) = (Vec::with_capacity(cuts.len() + 1), overlap);
        rows.push(row);
        for changes in cells {
            for &(_, rule, step) in changes {
                row.toggle_rule(rule.into());
                overlap += step;
            }
            rows.push(row);
            max_overlap = max_overlap.max(overlap);
        }
        Self { cuts: C::new(cuts), rows, max_overlap: max_overlap.az::<usize>() }
    }

    /// Whether some values match other rules than others.
    pub fn has_cuts(&self) -> bool {
        self.rows.len() > 1
    }

    #[inline(always)]
    pub fn find_row(&self, value: u32) -> &Row {
        &self.rows[self.cuts.find_cell(value)]
    }

    pub fn get_size_bytes(&self) -> usize {
        size_of_val(&*self.rows) + self.cuts.get_size_bytes()
    }
}
