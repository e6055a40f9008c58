//! The rules of a policy that have `log`.
//!
//! A lookup names any one of the rules with the best priority and action. A second index, of the logged rules alone, tells
//! whether one of them is among those.

use std::sync::Arc;

use epochwall_policy::{Id, RuleDelta, RuleSet};

use crate::{PolicyIndex, iter_fingerprints};

#[derive(Clone, Default)]
pub struct LoggedRules {
    pub(crate) index: PolicyIndex,
    /// Each fingerprint with each id that has it. No id is `None`, which only starts a range.
    ids: imbl::OrdSet<(u64, Option<Id>)>,
}

fn iter_ids(rules: &RuleSet) -> impl Iterator<Item = (u64, Option<Id>)> {
    rules.iter().flat_map(|rule| iter_fingerprints(&rule).map(move |fingerprint| (fingerprint, Some(rule.id.clone()))))
}

impl LoggedRules {
    /// Returns `None` if `rules` has no logged rule.
    pub(crate) fn build(rules: &RuleSet) -> Option<Arc<Self>> {
        let logged = rules.has_logged_rule().then(|| rules.select_logged_rules())?;
        Some(Arc::new(Self { index: PolicyIndex::build_matcher(&logged), ids: iter_ids(&logged).collect() }))
    }

    /// Returns the successor of `current`. The outer `None` is as for [`PolicyIndex::apply_large_delta`].
    pub(crate) fn apply_delta(current: Option<&Arc<Self>>, delta: &RuleDelta) -> Option<Option<Arc<Self>>> {
        if !delta.removed.has_logged_rule() && !delta.added.has_logged_rule() {
            return Some(current.cloned());
        }
        let Some(current) = current else { return Some(Self::build(&delta.added)) };
        let delta =
            RuleDelta { removed: delta.removed.select_logged_rules(), added: delta.added.select_logged_rules() };
        let mut ids = current.ids.clone();
        iter_ids(&delta.removed).try_for_each(|key| ids.remove(&key).map(drop))?;
        ids.extend(iter_ids(&delta.added));
        let index = current.index.patch_matcher(&delta)?;
        Some((!ids.is_empty()).then(|| Arc::new(Self { index, ids })))
    }

    pub fn get_index(&self) -> &PolicyIndex {
        &self.index
    }

    /// `fingerprint` is from [`Self::get_index`]. Of rules that differ only in their ids, it returns the lowest.
    pub fn find_id(&self, fingerprint: u64) -> Option<&Id> {
        self.ids.range((fingerprint, None)..).next().filter(|(found, _)| *found == fingerprint)?.1.as_ref()
    }

    pub(crate) fn get_size_bytes(&self) -> usize {
        self.index.get_size_bytes() + self.ids.len() * size_of::<(u64, Option<Id>)>()
    }
}
