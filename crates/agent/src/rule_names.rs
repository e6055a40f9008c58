//! The datapath knows a rule by its fingerprint. This finds its id.

use std::collections::HashMap;

use epochwall_classifier::iter_fingerprints;
use epochwall_policy::{Id, RuleSet};

/// By policy and fingerprint.
pub(crate) struct RuleIds<'a>(HashMap<&'a Id, HashMap<u64, Option<Id>>>);

impl<'a> RuleIds<'a> {
    /// Reads only those of `policies` that `keys` name, until it has found their rules. A policy may be listed twice.
    pub fn find(keys: impl IntoIterator<Item = (&'a Id, u64)>, policies: &[(Id, RuleSet)]) -> Self {
        let mut ids = HashMap::<_, HashMap<_, _>>::new();
        keys.into_iter()
            .for_each(|(policy, fingerprint)| drop(ids.entry(policy).or_default().insert(fingerprint, None)));
        for (policy, rules) in policies {
            let Some(ids) = ids.get_mut(policy) else { continue };
            let (mut missing_count, mut rules) = (ids.values().filter(|id| id.is_none()).count(), rules.iter());
            while let Some(rule) = rules.next().filter(|_| missing_count > 0) {
                for fingerprint in iter_fingerprints(&rule) {
                    if let Some(id @ None) = ids.get_mut(&fingerprint) {
                        (*id, missing_count) = (Some(rule.id.clone()), missing_count - 1);
                    }
                }
            }
        }
        Self(ids)
    }

    /// Returns `None` for a rule that has been removed.
    pub fn get_id(&self, policy: &Id, fingerprint: u64) -> Option<Id> {
        self.0.get(policy)?.get(&fingerprint)?.clone()
    }
}
