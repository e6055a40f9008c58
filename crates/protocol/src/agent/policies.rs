//! The host's policies: one copy of the rules and one index for each, however many VMs use it.

mod edits;
mod prepared;
mod tasks;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use epochwall_policy::{Id, RuleSet};

use self::edits::RunningEditJob;
pub use self::edits::{EditJob, EditResult};
use self::prepared::PreparedBody;
use self::tasks::{Build, OutdatedIndex};
use super::RuleIndex;
use super::builds::{Scheduler, Task};
use crate::state::PolicyEdit;
use crate::{HistoryId, Revision};

/// Beyond this many edits that lack their base, the policy is fetched again instead.
const BUFFERED_EDIT_LIMIT: usize = 1024;
/// Deferred edits, and a rebuild that they ask for, wait for the agent's timer until their [`estimate_patch_cost`] is this
/// high. Every host that has a policy needs its rebuild after the same edit, and the timers spread that work over a
/// renewal interval.
const DEFERRED_COST_LIMIT: usize = 512;
/// What an edit costs beside its rules, in rules.
const EDIT_OVERHEAD_RULES: usize = 16;

#[derive(Clone, Debug)]
pub(super) struct PolicyUpdate {
    pub id: Id,
    pub version: Revision,
    /// The edits since the version that was last announced. Empty if the whole policy must be fetched.
    pub edits: Vec<Arc<PolicyEdit>>,
}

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
    /// The result of a build that `rules` have moved on from. The next build starts from it.
    outdated_index: Option<OutdatedIndex<I>>,
    /// The number of the latest build or edit job.
    last_build: u64,
    /// Builds up to this number started from rules that were discarded since.
    last_discarded_build: u64,
}

#[derive(Clone, Debug)]
pub(super) struct PolicyCache<I> {
    history: HistoryId,
    policies: BTreeMap<Id, CachedPolicy<I>>,
    /// By policy and key.
    prepared: BTreeMap<(Id, Revision), PreparedBody<I>>,
    /// The fetches in flight, each with the version that a prepared body has been announced as.
    fetches: Vec<(Task, Option<Revision>)>,
    /// The builds in flight.
    builds: BTreeMap<u64, Build>,
    edit_jobs: BTreeMap<u64, RunningEditJob>,
    edit_scheduler: Scheduler,
    fetch_scheduler: Scheduler,
    build_scheduler: Scheduler,
    next_build: u64,
    /// A fetch or a build may have become necessary or possible.
    has_work: bool,
    /// The policies whose index is ahead of their rules. Copying rules is a seventh of the cost of an update, and no
    /// change waits for it.
    deferred_ids: Vec<Id>,
}

impl<I> Default for PolicyCache<I> {
    fn default() -> Self {
        Self {
            history: 0,
            policies: BTreeMap::new(),
            prepared: BTreeMap::new(),
            fetches: Vec::new(),
            builds: BTreeMap::new(),
            edit_jobs: BTreeMap::new(),
            edit_scheduler: Scheduler::default(),
            fetch_scheduler: Scheduler::default(),
            build_scheduler: Scheduler::default(),
            next_build: 0,
            has_work: false,
            deferred_ids: Vec::new(),
        }
    }
}

impl<I: RuleIndex> PolicyCache<I> {
    /// A version identifies rules only within one history.
    pub fn enter_history(&mut self, history: HistoryId) {
        if std::mem::replace(&mut self.history, history) != history {
            self.policies.clear();
            self.prepared.clear();
            self.edit_jobs.clear();
            self.fetches.clear();
            self.builds.values_mut().for_each(Build::abandon);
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

    /// Prepared bodies stay.
    pub fn retain_policies(&mut self, ids: &BTreeSet<&Id>) {
        self.policies.retain(|id, _| ids.contains(id));
        self.fetches.retain(|(task, version)| ids.contains(&task.policy) || (task.key.is_some() && version.is_none()));
        self.has_work = true;
    }

    /// A new session gets no answer to the fetches of the previous one.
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
            outdated_index: None,
            last_build: 0,
            last_discarded_build: 0,
        });
        let previous_version = std::mem::replace(&mut policy.announced, update.version);
        if (update.edits.is_empty() && previous_version != update.version) || policy.edits.len() > BUFFERED_EDIT_LIMIT {
            policy.apply_edits();
            policy.edits.clear();
            self.has_work = true;
        }
        update.edits.iter().for_each(|edit| policy.patch_index(edit));
        self.builds.values_mut().for_each(|build| build.record_edits(update));
        if policy.edits.is_empty() {
            self.deferred_ids.push(update.id.clone());
        }
        policy.edits.extend(update.edits.iter().cloned());
        policy.is_contended &= !policy.is_current();
        self.has_work |= !policy.is_current() || estimate_patch_cost(&policy.edits) >= DEFERRED_COST_LIMIT;
        policy.is_current()
    }

    /// Brings the rules up to date with the indexes, unless that needs a job. Call this before a fetch or a build is decided.
    pub fn apply_deferred_edits(&mut self) {
        for id in self.deferred_ids.drain(..) {
            let Some(policy) = self.policies.get_mut(&id) else { continue };
            policy.apply_edits();
            self.has_work |= policy.rules.is_none() || policy.needs_rebuild || policy.needs_edit_job();
        }
    }

    pub fn handle_fetched(&mut self, history: HistoryId, id: &Id, version: Revision, rules: RuleSet) {
        let Some(policy) = self.policies.get_mut(id).filter(|_| history == self.history) else { return };
        self.fetches.retain(|(task, _)| task.policy != *id || task.key.is_some());
        self.has_work = true;
        policy.replace_rules(version, rules);
    }

    pub fn take_has_work(&mut self) -> bool {
        if self.has_work {
            self.apply_deferred_edits();
        }
        std::mem::take(&mut self.has_work)
    }
}

impl<I: RuleIndex> CachedPolicy<I> {
    fn get_rules_version(&self) -> Revision {
        self.rules.as_ref().map_or(0, |(version, _)| *version)
    }

    fn get_rule_count(&self) -> usize {
        self.rules.as_ref().map_or(0, |(_, rules)| rules.len())
    }

    /// Does nothing unless `version` is newer.
    fn replace_rules(&mut self, version: Revision, rules: RuleSet) {
        if self.get_rules_version() < version {
            self.rules = Some((version, rules));
            self.apply_edits();
            self.is_contended |= self.get_reachable_version() < self.announced;
        }
    }

    fn get_index_version(&self) -> Revision {
        self.index.as_ref().map_or(0, |(version, _)| *version)
    }

    fn is_current(&self) -> bool {
        self.get_index_version() == self.announced
    }

    fn patch_index(&mut self, edit: &PolicyEdit) {
        let index = self.index.as_ref().filter(|(indexed, _)| *indexed == edit.base);
        if let Some(patched) = index.and_then(|(_, index)| index.apply_delta(&edit.delta)) {
            self.needs_rebuild = patched.needs_rebuild();
            self.index = Some((edit.version, patched));
        }
    }
}

/// The unit is the time to patch one rule.
fn estimate_patch_cost<'a>(edits: impl IntoIterator<Item = &'a Arc<PolicyEdit>>) -> usize {
    edits.into_iter().map(|edit| EDIT_OVERHEAD_RULES + edit.delta.count_rules()).sum()
}
