//! The hit counts of one policy for one VM.

use epochwall_classifier::{PolicyIndex, iter_fingerprints};
use epochwall_policy::{Id, MAX_RULES_PER_POLICY, RuleSet};

use crate::memory::prefetch;

/// A rule has up to two fingerprints, so a map this large holds mostly removed rules. It then starts again.
const MAX_FINGERPRINTS: usize = 4 * MAX_RULES_PER_POLICY;

/// Packets count by token, which is dense but valid for one index only. When the index changes, those counts are
/// added to the totals, whose fingerprints survive changes to other rules.
#[derive(Clone, Default)]
pub(crate) struct RuleHits {
    index_id: u64,
    /// Indexed by the high and then the low half of a token.
    token_counts: Vec<Vec<u32>>,
    /// The tokens whose count is not zero, with their fingerprints.
    counted_tokens: Vec<(u32, u64)>,
    totals: foldhash::HashMap<u64, u64>,
}

#[inline(always)]
fn split_token(token: u32) -> (usize, usize) {
    ((token >> 16) as usize, (token & 0xffff) as usize)
}

impl RuleHits {
    /// Must be called before tokens of `index` are counted.
    pub fn adopt_index(&mut self, index: &PolicyIndex) {
        if std::mem::replace(&mut self.index_id, index.get_id()) != index.get_id() {
            self.flush_counts();
        }
    }

    #[inline(always)]
    pub fn prefetch_count(&self, token: u32) {
        let (row, column) = split_token(token);
        if let Some(count) = self.token_counts.get(row).and_then(|counts| counts.get(column)) {
            prefetch(count);
        }
    }

    #[inline(always)]
    pub fn add_hit(&mut self, index: &PolicyIndex, token: u32) {
        let (row, column) = split_token(token);
        match self.token_counts.get_mut(row).and_then(|counts| counts.get_mut(column)) {
            Some(count) if (1..u32::MAX).contains(count) => *count += 1,
            _ => self.start_count(index, token),
        }
    }

    #[inline(never)]
    fn start_count(&mut self, index: &PolicyIndex, token: u32) {
        let (row, column) = split_token(token);
        self.token_counts.resize_with(self.token_counts.len().max(row + 1), Vec::new);
        let counts = &mut self.token_counts[row];
        counts.resize(counts.len().max(column + 1), 0);
        if counts[column] == u32::MAX {
            self.flush_counts();
        }
        self.token_counts[row][column] = 1;
        self.counted_tokens.push((token, index.get_fingerprint(token).expect("the token comes from this index")));
    }

    fn flush_counts(&mut self) {
        if self.totals.len() > MAX_FINGERPRINTS {
            self.totals.clear();
        }
        for (token, fingerprint) in self.counted_tokens.drain(..) {
            let (row, column) = split_token(token);
            *self.totals.entry(fingerprint).or_default() +=
                u64::from(std::mem::take(&mut self.token_counts[row][column]));
        }
    }

    /// Adds the counts of the same policy in another tier.
    pub fn merge(mut self, mut other: Self) -> Self {
        other.flush_counts();
        other.totals.into_iter().for_each(|(fingerprint, count)| *self.totals.entry(fingerprint).or_default() += count);
        self
    }

    /// Returns the rules that have hits. Rules that differ only in their ids each get the count of all of them.
    pub fn resolve_rules(mut self, rules: &RuleSet) -> Vec<(Id, u64)> {
        self.flush_counts();
        let resolve_rule = |rule| {
            let count: u64 = iter_fingerprints(&rule).filter_map(|fingerprint| self.totals.get(&fingerprint)).sum();
            (count > 0).then_some((rule.id, count))
        };
        rules.iter().filter_map(resolve_rule).collect()
    }
}
