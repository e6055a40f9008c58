//! The hit counts of one policy for one VM, by rule fingerprint, so that they survive changes to other rules.

use epochwall_classifier::iter_fingerprints;
use epochwall_policy::{Id, MAX_RULES_PER_POLICY, RuleSet};

use crate::memory::prefetch;

/// A rule has up to two fingerprints, so a table this full holds mostly removed rules. It then starts again.
const MAX_FINGERPRINTS: usize = 4 * MAX_RULES_PER_POLICY;

#[derive(Clone, Copy, Default)]
struct Slot {
    fingerprint: u64,
    /// Zero marks a free slot.
    count: u64,
}

/// A hash table with linear probing. Unlike a library's map, it lets a batch prefetch.
#[derive(Clone)]
pub(crate) struct RuleHits {
    /// The length is a power of two, and at most half are used.
    slots: Vec<Slot>,
    used_count: usize,
    /// Odd and secret, so that a tenant cannot choose colliding rules.
    multiplier: u64,
}

impl Default for RuleHits {
    fn default() -> Self {
        Self { slots: vec![Slot::default(); 2], used_count: 0, multiplier: rand::random::<u64>() | 1 }
    }
}

impl RuleHits {
    #[inline(always)]
    fn get_first_index(&self, fingerprint: u64) -> usize {
        (fingerprint.wrapping_mul(self.multiplier) >> (64 - self.slots.len().trailing_zeros())) as usize
    }

    /// Returns the slot that has `fingerprint`, or the free one where it belongs.
    #[inline(always)]
    fn find_index(&self, fingerprint: u64) -> usize {
        let mut index = self.get_first_index(fingerprint);
        while self.slots[index].fingerprint != fingerprint && self.slots[index].count != 0 {
            index = (index + 1) & (self.slots.len() - 1);
        }
        index
    }

    #[inline(always)]
    pub fn prefetch_slot(&self, fingerprint: u64) {
        prefetch(&self.slots[self.get_first_index(fingerprint)]);
    }

    #[inline(always)]
    pub fn add_hit(&mut self, fingerprint: u64) {
        let index = self.find_index(fingerprint);
        let slot = &mut self.slots[index];
        self.used_count += usize::from(slot.count == 0);
        *slot = Slot { fingerprint, count: slot.count + 1 };
        if self.used_count > self.slots.len() / 2 {
            self.grow_table();
        }
    }

    #[cold]
    fn grow_table(&mut self) {
        if self.used_count > MAX_FINGERPRINTS {
            *self = Self::default();
            return;
        }
        let slots = vec![Slot::default(); 2 * self.slots.len()];
        for slot in std::mem::replace(&mut self.slots, slots).into_iter().filter(|slot| slot.count != 0) {
            let index = self.find_index(slot.fingerprint);
            self.slots[index] = slot;
        }
    }

    /// Returns the rules that have hits. Rules that differ only in their ids each get the count of all of them.
    pub fn resolve_rules(&self, rules: &RuleSet) -> Vec<(Id, u64)> {
        let resolve_rule = |rule| {
            let count: u64 =
                iter_fingerprints(&rule).map(|fingerprint| self.slots[self.find_index(fingerprint)].count).sum();
            (count > 0).then_some((rule.id, count))
        };
        rules.iter().filter_map(resolve_rule).collect()
    }
}
