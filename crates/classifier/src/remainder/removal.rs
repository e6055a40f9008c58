//! Removes rules from a remainder by marking them in a bitmap. Its rows and blocks never change.

use std::sync::Arc;

use fearless_simd::{Level, dispatch, prelude::*, u8x64, u64x8};

use super::{GROUP_BLOCKS, GROUP_RULES, LINE_BYTES, Line, Remainder};
use crate::batch::iter_bits;
use crate::block::BLOCK_LANES;
use crate::entry::Entry;
use crate::key::Field;

impl<const W: usize> Remainder<W> {
    /// Excludes the removed rules.
    pub fn count_rules(&self) -> usize {
        self.built_rule_count - self.removed_count
    }

    /// Returns the rules that are not removed, in order of precedence.
    pub fn iter_entries(&self) -> impl Iterator<Item = Entry<W>> {
        let positions = (0..self.built_rule_count).filter(|&position| !self.is_removed(position));
        positions.map(|position| self.get_entry_at(position))
    }

    /// No rule precedes a rule with this precedence.
    #[inline(always)]
    pub fn get_first_precedence(&self) -> u64 {
        self.get_entry_at(0).get_precedence()
    }

    /// Returns the position of a rule that equals `entry` and is not removed.
    pub fn find_entry(&self, entry: &Entry<W>) -> Option<usize> {
        let get_precedence = |group: usize| self.blocks[group * GROUP_BLOCKS].get_entry(0).get_precedence();
        // A binary search for the last group that starts before the entry's precedence, or the first group.
        let (mut start, mut limit) = (0, self.group_count as usize);
        while start + 1 < limit {
            let middle = start.midpoint(limit);
            *(if get_precedence(middle) < entry.get_precedence() { &mut start } else { &mut limit }) = middle;
        }
        let groups = start..self.group_count as usize;
        let end = start + groups.take_while(|&group| get_precedence(group) <= entry.get_precedence()).count();
        if start == end {
            return None;
        }
        dispatch!(Level::new(), simd => self.search_groups(simd, entry, start..end))
    }

    /// Compares `entry` only with the rules that start and end in the same cells, so many rules of equal precedence cost
    /// little.
    #[inline(always)]
    fn search_groups<S: Simd>(&self, simd: S, entry: &Entry<W>, groups: std::ops::Range<usize>) -> Option<usize> {
        // Each row, with the mask that inverts it if the rule must be absent from it.
        let mut rows = [(0, 0); 4 * Field::MAX_COUNT];
        let mut row_count = 0;
        for ranked in self.ranked_fields.iter() {
            let (first, last) = entry.get_range(ranked.field);
            let first_cell = self.cuts.find_cell(simd, ranked.field.index, first);
            let last_cell = self.cuts.find_cell(simd, ranked.field.index, last);
            let cells =
                [(first_cell, 0), (last_cell, 0), (first_cell.wrapping_sub(1), u8::MAX), (last_cell + 1, u8::MAX)];
            for (cell, mask) in cells {
                if cell < ranked.tree.cell_count {
                    rows[row_count] = (usize::from(self.first_rows[ranked.field.index]) + cell, mask);
                    row_count += 1;
                }
            }
        }
        for group in groups {
            let bytes: &[u8] = bytemuck::cast_slice(&self.lines[group..]);
            let mut candidates = !self.removed.get(group).unwrap_or(&Line::ZERO).load(simd);
            for &(row, mask) in &rows[..row_count] {
                candidates &= u8x64::from_slice(simd, &bytes[row * self.row_bytes as usize..][..LINE_BYTES]) ^ mask;
            }
            let words = candidates.bitcast::<u64x8<S>>();
            for word in iter_bits(words.simd_ne(0).to_bitmask()) {
                for position in iter_bits(words[word]).map(|bit| group * GROUP_RULES + word * 64 + bit) {
                    if position < self.built_rule_count && self.get_entry_at(position) == *entry {
                        return Some(position);
                    }
                }
            }
        }
        None
    }

    /// `position` must come from [`Self::find_entry`].
    pub fn remove_position(&mut self, position: usize) {
        if self.removed.is_empty() {
            self.removed = std::iter::repeat_n(Line::ZERO, self.group_count as usize).collect();
        }
        Line::toggle_bit(Arc::make_mut(&mut self.removed), position);
        self.removed_count += 1;
    }

    fn is_removed(&self, position: usize) -> bool {
        let bytes: &[u8] = bytemuck::cast_slice(&self.removed);
        bytes.get(position / BLOCK_LANES).is_some_and(|lanes| lanes >> (position % BLOCK_LANES) & 1 == 1)
    }

    #[inline(always)]
    pub(super) fn get_entry_at(&self, position: usize) -> Entry<W> {
        self.blocks[position / BLOCK_LANES].get_entry(position % BLOCK_LANES)
    }
}
