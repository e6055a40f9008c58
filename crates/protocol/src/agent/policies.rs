//! The host's policies: one copy of the rules and one index for each, however many VMs use it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use epochwall_policy::{Id, RuleDelta, RuleSet};

use super::RuleIndex;
use crate::messages::PolicyUpdate;
use crate::state::PolicyEdit;
use crate::{HistoryId, Revision};

/// The numbers of fetches and builds that closed gates may have in flight. An open gate may start one more of each.
const FETCH_LIMIT: usize = 8;
const BUILD_LIMIT: usize = 1;
/// Beyond this many edits that lack their base, the policy is fetched again instead.
const BUFFERED_EDIT_LIMIT: usize = 1024;
/// A rebuild waits for the agent's timer until the deferred edits have this many rules. Every host that has a policy
/// needs its rebuild after the same edit, and the timers spread that work over a renewal interval.
const REBUILD_DEFERRAL_RULE_LIMIT: usize = 16;

#[derive(Clone, Debug)]
struct CachedPolicy<I> {
    /// The version in the agent's view.
    announced: Revision,
    rules: Option<(Revision, RuleSet)>,
    /// Announced edits that are not in `rules`: they wait for their base version, or only the index needed them so far.
    edits: VecDeque<Arc<PolicyEdit>>,
    index: Option<(Revision, I)>,
    /// Edits have degraded the index since it was built.
    needs_rebuild: bool,
    /// The policy is replaced faster than it can be fetched and indexed.
    is_contended: bool,
}

#[derive(Clone, Debug)]
pub(super) struct PolicyCache<I> {
    history: HistoryId,
    policies: BTreeMap<Id, CachedPolicy<I>>,
    fetches: BTreeSet<Id>,
    /// The input of each build in flight.
    builds: BTreeMap<u64, (HistoryId, Id, Revision, RuleSet)>,
    next_build: u64,
    /// A fetch or a build may have become necessary or possible.
    has_work: bool,
    /// The policies whose index is ahead of their rules. Copying rules is a seventh of the cost of an update, and no
    /// change waits for it.
    deferred_ids: Vec<Id>,
}

impl<I> Default for PolicyCache<I> {
    fn default() -> Self {
        let (policies, fetches, builds, deferred_ids) = Default::default();
        Self { history: 0, policies, fetches, builds, next_build: 0, has_work: false, deferred_ids }
    }
}

impl<I: RuleIndex> PolicyCache<I> {
    /// A version identifies rules only within one history.
    pub fn enter_history(&mut self, history: HistoryId) {
        if std::mem::replace(&mut self.history, history) != history {
            self.policies.clear();
        }
    }

    pub fn list_announced_versions(&self) -> Vec<(Id, Revision)> {
        self.policies.iter().map(|(id, policy)| (id.clone(), policy.announced)).collect()
    }

    pub fn list_rules(&self) -> Vec<(Id, Revision, RuleSet)> {
        let copy_rules = |(id, policy): (&Id, &CachedPolicy<I>)| {
            policy.derive_rules().map(|(version, rules)| (id.clone(), version, rules))
        };
        self.policies.iter().filter_map(copy_rules).collect()
    }

    pub fn get_rules(&self, id: &Id) -> Option<RuleSet> {
        self.policies.get(id)?.derive_rules().map(|(_, rules)| rules)
    }

    /// Returns the announced version, and its index if that exists.
    pub fn get_current(&self, id: &Id) -> (Revision, Option<I>) {
        let Some(policy) = self.policies.get(id) else { return (0, None) };
        let index = policy.index.as_ref().filter(|(version, _)| *version == policy.announced);
        (policy.announced, index.map(|(_, index)| index.clone()))
    }

    pub fn is_contended(&self, id: &Id) -> bool {
        self.policies.get(id).is_some_and(|policy| policy.is_contended)
    }

    pub fn retain_policies(&mut self, ids: &BTreeSet<&Id>) {
        self.policies.retain(|id, _| ids.contains(id));
        self.fetches.retain(|id| ids.contains(id));
        self.has_work = true;
    }

    pub fn has_fetches(&self) -> bool {
        !self.fetches.is_empty()
    }

    /// A new subscription does not answer the fetches of the previous one.
    pub fn forget_fetches(&mut self) {
        self.fetches.clear();
    }

    /// Returns whether the announced version is indexed.
    pub fn announce(&mut self, update: &PolicyUpdate) -> bool {
        let policy = self.policies.entry(update.id.clone()).or_insert_with(|| CachedPolicy {
            announced: 0,
            rules: None,
            edits: VecDeque::new(),
            index: None,
            needs_rebuild: false,
            is_contended: false,
        });
        policy.announced = update.version;
        if update.edits.is_empty() || policy.edits.len() > BUFFERED_EDIT_LIMIT {
            policy.apply_edits();
            policy.edits.clear();
        }
        update.edits.iter().for_each(|edit| policy.patch_index(edit.base, edit.version, &edit.delta));
        if policy.edits.is_empty() {
            self.deferred_ids.push(update.id.clone());
        }
        policy.edits.extend(update.edits.iter().cloned());
        policy.is_contended &= !policy.is_current();
        self.has_work |= !policy.is_current() || policy.is_rebuild_urgent();
        policy.is_current()
    }

    /// Brings the rules up to date with the indexes. Call this before a fetch or a build is decided.
    pub fn apply_deferred_edits(&mut self) {
        for id in self.deferred_ids.drain(..) {
            let Some(policy) = self.policies.get_mut(&id) else { continue };
            policy.apply_edits();
            self.has_work |= policy.rules.is_none() || policy.needs_rebuild;
        }
    }

    pub fn handle_fetched(&mut self, history: HistoryId, id: &Id, version: Revision, rules: RuleSet) {
        let Some(policy) = self.policies.get_mut(id).filter(|_| history == self.history) else { return };
        self.fetches.remove(id);
        self.has_work = true;
        if policy.get_rules_version() < version {
            policy.rules = Some((version, rules));
            policy.apply_edits();
            policy.is_contended |= policy.get_rules_version() < policy.announced;
        }
    }

    /// Returns each version whose index has become available.
    pub fn handle_built(&mut self, build: u64, index: I) -> Vec<(Id, Revision, I)> {
        self.apply_deferred_edits();
        self.has_work = true;
        let Some((history, id, version, built_rules)) = self.builds.remove(&build) else { return Vec::new() };
        let Some(policy) = self.policies.get_mut(&id).filter(|_| history == self.history) else { return Vec::new() };
        // The policy was dropped and announced again during the build. An index without its rules would be patched when
        // they are fetched, and no VM would be given the result.
        if policy.get_rules_version() < version {
            return Vec::new();
        }
        let built = (version, index);
        let previous = policy.index.replace(built.clone());
        policy.needs_rebuild = false;
        if let Some((newer_version, rules)) = policy.rules.as_ref().filter(|(newer, _)| *newer > version) {
            policy.patch_index(version, *newer_version, &built_rules.compute_delta(rules));
        }
        // An index that was patched during a rebuild stays if the rebuilt one cannot catch up with it.
        if previous.as_ref().is_some_and(|(previous, _)| *previous > policy.get_index_version()) {
            (policy.index, policy.needs_rebuild) = (previous, true);
        }
        policy.is_contended = policy.get_index_version() < policy.announced;
        let indexes = [built].into_iter().chain(policy.index.clone().filter(|(newer, _)| *newer > version));
        indexes.map(|(version, index)| (id.clone(), version, index)).collect()
    }

    pub fn mark_work(&mut self) {
        self.has_work = true;
    }

    pub fn take_has_work(&mut self) -> bool {
        if self.has_work {
            self.apply_deferred_edits();
        }
        std::mem::take(&mut self.has_work)
    }

    /// Returns whether the caller must fetch the policy now.
    pub fn start_fetch(&mut self, id: &Id, is_urgent: bool) -> bool {
        self.fetches.len() < FETCH_LIMIT + usize::from(is_urgent)
            && self.policies.get(id).is_some_and(|policy| policy.get_rules_version() < policy.announced)
            && self.fetches.insert(id.clone())
    }

    /// Returns the build that the caller must start now.
    pub fn start_build(&mut self, id: &Id, is_urgent: bool) -> Option<(u64, RuleSet)> {
        let policy = self.policies.get(id).filter(|_| self.builds.len() < BUILD_LIMIT + usize::from(is_urgent))?;
        let (version, rules) = policy.rules.as_ref()?;
        let is_needed = policy.get_index_version() != *version || policy.needs_rebuild;
        if !is_needed || self.builds.values().any(|(_, other, ..)| other == id) {
            return None;
        }
        self.next_build += 1;
        self.builds.insert(self.next_build, (self.history, id.clone(), *version, rules.clone()));
        Some((self.next_build, rules.clone()))
    }
}

impl<I: RuleIndex> CachedPolicy<I> {
    fn get_rules_version(&self) -> Revision {
        self.rules.as_ref().map_or(0, |(version, _)| *version)
    }

    fn get_index_version(&self) -> Revision {
        self.index.as_ref().map_or(0, |(version, _)| *version)
    }

    fn is_current(&self) -> bool {
        self.get_index_version() == self.announced
    }

    fn is_rebuild_urgent(&self) -> bool {
        let rule_counts = self.edits.iter().map(|edit| edit.delta.removed.len() + edit.delta.added.len());
        self.needs_rebuild && rule_counts.sum::<usize>() >= REBUILD_DEFERRAL_RULE_LIMIT
    }

    /// Returns the newest rules that the edits lead to.
    fn derive_rules(&self) -> Option<(Revision, RuleSet)> {
        let mut copy = Self { rules: self.rules.clone(), edits: self.edits.clone(), index: None, ..*self };
        copy.apply_edits();
        copy.rules
    }

    fn apply_edits(&mut self) {
        while let Some((version, rules)) = &self.rules
            && let Some(edit) = self.edits.pop_front_if(|edit| edit.base <= *version)
        {
            if edit.base == *version {
                // Rules that an edit does not fit are discarded with their index, and so fetched and indexed again.
                self.rules = rules.apply_delta(&edit.delta).ok().map(|rules| (edit.version, rules));
                self.index.take_if(|_| self.rules.is_none());
                self.patch_index(edit.base, edit.version, &edit.delta);
            }
        }
        self.is_contended &= !self.is_current();
    }

    fn patch_index(&mut self, base: Revision, version: Revision, delta: &RuleDelta) {
        let index = self.index.as_ref().filter(|(indexed, _)| *indexed == base);
        if let Some(patched) = index.and_then(|(_, index)| index.apply_delta(delta)) {
            self.needs_rebuild = patched.needs_rebuild();
            self.index = Some((version, patched));
        }
    }
}
