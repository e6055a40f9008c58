//! Small remainders for the added rules that no chain has room for. They hold any number of rules until the next build.
//!
//! New rules are merged with the smallest remainders, as in a log-structured merge tree. The sizes therefore grow
//! geometrically up to [`MAX_OVERFLOW_RULES`], which bounds both the count of remainders and the time of a merge.

use std::cmp::Reverse;
use std::sync::Arc;

use crate::block::BLOCK_LANES;
use crate::entry::Entry;
use crate::part::Part;
use crate::remainder::Remainder;
use crate::sort::sort_by_integer;
use crate::tables::MAX_BLOCKS;

const MAX_OVERFLOW_RULES: usize = 2_048;
/// A remainder this small is merged with any new rules.
const MIN_OVERFLOW_RULES: usize = 64;
/// The block numbers below this belong to the remainders of the build.
const FIRST_OVERFLOW_BLOCK: usize = (epochwall_policy::MAX_RULES_PER_POLICY / BLOCK_LANES).next_power_of_two();

impl<const W: usize> Part<W> {
    /// Returns `None` if block numbers run out, which takes more rules than a policy may have.
    pub fn add_overflow(&mut self, mut entries: Vec<Entry<W>>) -> Option<()> {
        let max_merged_count = MAX_OVERFLOW_RULES.max(2 * entries.len());
        self.overflow.sort_by_key(|remainder| Reverse(remainder.count_rules()));
        while let Some(smallest) = self.overflow.pop_if(|smallest| {
            smallest.count_rules() <= MIN_OVERFLOW_RULES.max(2 * entries.len())
                && smallest.count_rules() + entries.len() <= max_merged_count
        }) {
            entries.extend(smallest.iter_entries());
        }
        sort_by_integer(&mut entries, Entry::get_precedence);
        let remainder_count = entries.len().div_ceil(MAX_OVERFLOW_RULES);
        for entries in entries.chunks(entries.len().div_ceil(remainder_count)) {
            let first_block = (FIRST_OVERFLOW_BLOCK..MAX_BLOCKS)
                .step_by(MAX_OVERFLOW_RULES / BLOCK_LANES)
                .find(|&block| self.overflow.iter().all(|remainder| usize::from(remainder.first_block) != block))?;
            self.overflow.push(Arc::new(Remainder::build(entries, first_block * BLOCK_LANES, 0)));
        }
        Some(())
    }

    /// Returns `None` if no rule of the overflow equals `entry`.
    pub fn remove_overflow_entry(&mut self, entry: &Entry<W>) -> Option<()> {
        let mut remainders = self.overflow.iter().enumerate().rev();
        let (index, position) =
            remainders.find_map(|(index, remainder)| Some((index, remainder.find_entry(entry)?)))?;
        if self.overflow[index].count_rules() == 1 {
            self.overflow.remove(index);
        } else {
            Arc::make_mut(&mut self.overflow[index]).remove_position(position);
        }
        Some(())
    }
}
