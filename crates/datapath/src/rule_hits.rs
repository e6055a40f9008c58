//! The hit counts of one VM's policies.

use epochwall_classifier::{PolicyIndex, iter_fingerprints, iter_match_fingerprints};
use epochwall_flow_log::FlowRecord;
use epochwall_policy::{Id, MAX_RULES_PER_POLICY, RuleSet};

use crate::ConnectionTable;
use crate::memory::prefetch;

/// A rule has up to two fingerprints, so a map this large holds mostly removed rules. All counts of the VM then start again.
const MAX_FINGERPRINTS: usize = 4 * MAX_RULES_PER_POLICY;

/// Packets count by token, which is dense but valid for one index only. When the index changes, those counts are
/// added to the totals, whose fingerprints survive changes to other rules.
#[derive(Clone, Default)]
pub(crate) struct RuleHits {
    index_id: u64,
    /// Indexed by the high and then the low half of a token.
    token_counts: Vec<Vec<u32>>,
    /// The tokens whose count is not zero, with their fingerprints.
    counted_tokens: Vec<(u32, Fingerprints)>,
    totals: foldhash::HashMap<Fingerprints, u64>,
}

/// One of [`iter_fingerprints`], and the corresponding one of [`iter_match_fingerprints`].
type Fingerprints = (u64, u64);

/// The hits of the policies that have left the VM, which count again if they return.
#[derive(Default)]
pub(crate) struct DetachedHits {
    policies: foldhash::HashMap<Id, RuleHits>,
    /// When the VM's counts last started again because they took too much memory, or 0.
    restart_unix_time_ms: u64,
}

impl DetachedHits {
    pub fn add_policy(&mut self, policy: Id, hits: RuleHits) {
        let merged = self.policies.remove(&policy).unwrap_or_default().merge(hits);
        if !merged.totals.is_empty() {
            self.policies.insert(policy, merged);
        }
    }

    pub fn copy_hits(&self, policy: &Id) -> Option<RuleHits> {
        self.policies.get(policy).cloned()
    }

    pub fn is_full(&self) -> bool {
        self.policies.values().map(|hits| hits.totals.len()).sum::<usize>() > MAX_FINGERPRINTS
    }

    pub fn clear_hits(&mut self) {
        self.policies = Default::default();
    }

    pub fn record_restart(&mut self) {
        self.restart_unix_time_ms = FlowRecord::read_unix_time_ms();
    }
}

impl ConnectionTable {
    /// Returns the time at which the rule hits last started again by themselves, or 0. Call this after reading them.
    pub fn get_hit_restart_unix_time_ms(&self) -> u64 {
        self.access_state(|state| state.policies.detached_hits.restart_unix_time_ms).unwrap_or(0)
    }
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
        let fingerprints = index.get_fingerprint(token).zip(index.get_match_fingerprint(token));
        self.counted_tokens.push((token, fingerprints.expect("the token comes from this index")));
    }

    pub fn is_full(&self) -> bool {
        self.totals.len() > MAX_FINGERPRINTS
    }

    fn flush_counts(&mut self) {
        for (token, fingerprint) in self.counted_tokens.drain(..) {
            let (row, column) = split_token(token);
            *self.totals.entry(fingerprint).or_default() +=
                u64::from(std::mem::take(&mut self.token_counts[row][column]));
        }
    }

    /// Adds the counts of the same policy in another tier, or of an earlier attachment.
    pub fn merge(mut self, mut other: Self) -> Self {
        other.flush_counts();
        other.totals.into_iter().for_each(|(fingerprint, count)| *self.totals.entry(fingerprint).or_default() += count);
        self
    }

    /// Returns the rules that have hits. Rules that differ only in their ids each get the count of all of them. The count of a
    /// renumbered rule goes to the best of the rules that differ from it only in their priority.
    pub fn resolve_rules(mut self, rules: &RuleSet) -> Vec<(Id, u64)> {
        self.flush_counts();
        let iter_pairs = |rule: &_| iter_fingerprints(rule).zip(iter_match_fingerprints(rule));
        // By match fingerprint, the best priority and its fingerprint.
        let mut best_rules = foldhash::HashMap::<u64, (u32, u64)>::default();
        let mut unmatched_totals = self.totals.clone();
        for rule in rules.iter() {
            for pair @ (fingerprint, match_fingerprint) in iter_pairs(&rule) {
                unmatched_totals.remove(&pair);
                let best = best_rules.entry(match_fingerprint).or_insert((rule.priority, fingerprint));
                *best = (rule.priority, fingerprint).min(*best);
            }
        }
        for ((_, match_fingerprint), count) in unmatched_totals {
            if let Some(&(_, fingerprint)) = best_rules.get(&match_fingerprint) {
                *self.totals.entry((fingerprint, match_fingerprint)).or_default() += count;
            }
        }
        let resolve_rule = |rule| {
            let count: u64 = iter_pairs(&rule).filter_map(|pair| self.totals.get(&pair)).sum();
            (count > 0).then_some((rule.id, count))
        };
        rules.iter().filter_map(resolve_rule).collect()
    }
}
