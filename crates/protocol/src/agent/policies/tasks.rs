//! Lists the fetches and builds that the cache needs, starts those that the scheduler selects, and installs the indexes.

use std::collections::BTreeSet;
use std::sync::Arc;

use epochwall_policy::{Id, RuleSet};

use super::edits::iter_edit_chain;
use super::{CachedPolicy, PolicyCache, PolicyUpdate, estimate_patch_cost};
use crate::Revision;
use crate::agent::builds::Task;
use crate::agent::{AgentAction, BuildPriority, RuleIndex};
use crate::state::PolicyEdit;

/// The highest [`estimate_patch_cost`] of the edits with which a built index catches up on the caller's thread, by the number
/// of catch-up builds before it. The limit grows so that a steady stream of edits cannot keep the index behind.
const INLINE_CATCH_UP_LIMITS: [usize; 4] = [128, 512, 2_048, 4_096];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum BuildTarget {
    Version(Revision),
    /// The key of a prepared body.
    Prepared(Revision),
    /// The build only keeps its slot until it ends.
    Abandoned,
}

#[derive(Clone, Debug)]
pub(super) struct Build {
    pub task: Task,
    pub target: BuildTarget,
    rules: RuleSet,
    /// The edits after `rules`. `None` once they exceed the inline limit.
    missed_edits: Option<Vec<Arc<PolicyEdit>>>,
    /// The number of consecutive builds, up to this one, that started from an outdated index.
    catch_up_count: usize,
}

impl Build {
    pub fn abandon(&mut self) {
        self.target = BuildTarget::Abandoned;
    }

    pub fn record_edits(&mut self, update: &PolicyUpdate) {
        if self.task.policy == update.id && matches!(self.target, BuildTarget::Version(_)) {
            self.add_missed_edits(&update.edits);
        }
    }

    fn add_missed_edits<'a>(&mut self, edits: impl IntoIterator<Item = &'a Arc<PolicyEdit>>) {
        if let Some(missed_edits) = &mut self.missed_edits {
            missed_edits.extend(edits.into_iter().cloned());
        }
        let limit = INLINE_CATCH_UP_LIMITS[self.catch_up_count.min(INLINE_CATCH_UP_LIMITS.len() - 1)];
        self.missed_edits.take_if(|missed_edits| estimate_patch_cost(&*missed_edits) > limit);
    }
}

#[derive(Clone, Debug)]
pub(super) struct OutdatedIndex<I> {
    version: Revision,
    rules: RuleSet,
    index: I,
    catch_up_count: usize,
}

fn get_gate_priority(id: &Id, urgent_ids: &BTreeSet<&Id>) -> BuildPriority {
    if urgent_ids.contains(id) { BuildPriority::ClosedGate } else { BuildPriority::OpenGate }
}

impl<I: RuleIndex> PolicyCache<I> {
    /// Returns the fetches that the caller must send now. `urgent_ids` are the policies of closed gates and migrations.
    pub fn start_fetches(&mut self, urgent_ids: &BTreeSet<&Id>) -> Vec<Task> {
        let is_missing = |(id, policy): &(&Id, &CachedPolicy<I>)| {
            let reachable = policy.get_reachable_version();
            let mut fetches = self.fetches.iter().filter(|(task, _)| task.policy == **id);
            reachable < policy.announced
                && !fetches.any(|(task, version)| task.key.is_none() || *version > Some(reachable))
        };
        let missing = self.policies.iter().filter(is_missing);
        let missing = missing.map(|(id, policy)| policy.create_task(id, get_gate_priority(id, urgent_ids)));
        let waiting = missing.chain(self.list_prepared_fetches()).collect();
        let running: Vec<_> = self.fetches.iter().map(|(task, _)| task).collect();
        let selected = self.fetch_scheduler.select_fetches(waiting, &running);
        self.fetches.extend(selected.iter().map(|task| (task.clone(), None)));
        selected
    }

    /// Returns the builds that the caller must start now.
    pub fn start_builds(&mut self, urgent_ids: &BTreeSet<&Id>) -> Vec<AgentAction<I>> {
        let needed = self.policies.iter().filter_map(|(id, policy)| {
            // An outdated index can catch up only with newer rules.
            let outdated_version = policy.outdated_index.as_ref().map_or(0, |outdated| outdated.version);
            let (version, _) = policy.rules.as_ref().filter(|(version, _)| *version > outdated_version)?;
            if policy.get_index_version() < *version {
                return Some(policy.create_task(id, get_gate_priority(id, urgent_ids)));
            }
            let can_rebuild = policy.needs_rebuild && policy.get_reachable_version() >= policy.get_index_version();
            can_rebuild.then(|| policy.create_task(id, BuildPriority::Rebuild))
        });
        let waiting =
            needed.filter(|task| !self.has_preceding_build(task)).chain(self.list_prepared_builds()).collect();
        let running: Vec<_> = self.builds.values().map(|build| &build.task).collect();
        let selected = self.build_scheduler.select_builds(waiting, &running);
        selected.into_iter().map(|task| self.start_build(task)).collect()
    }

    /// Whether `task` waits for a running build of its policy. A gate waits neither for a rebuild nor for a larger class.
    fn has_preceding_build(&self, task: &Task) -> bool {
        let versioned = self.builds.values().filter(|build| matches!(build.target, BuildTarget::Version(_)));
        versioned.map(|build| &build.task).filter(|running| running.policy == task.policy).any(|running| {
            task.priority == BuildPriority::Rebuild
                || (running.priority != BuildPriority::Rebuild && running.get_size_class() <= task.get_size_class())
        })
    }

    fn start_build(&mut self, task: Task) -> AgentAction<I> {
        self.next_build += 1;
        let (target, rules, edits, base) = if let Some(key) = task.key {
            let rules = self.prepared[&(task.policy.clone(), key)].rules.clone();
            (BuildTarget::Prepared(key), rules.expect("a body that waits for a build has rules"), None, None)
        } else {
            let policy = self.policies.get_mut(&task.policy).expect("a policy that waits for a build is cached");
            let (version, rules) = policy.rules.clone().expect("a policy that waits for a build has rules");
            policy.last_build = self.next_build;
            (BuildTarget::Version(version), rules, Some(&policy.edits), policy.outdated_index.take())
        };
        let (priority, catch_up_count) = (task.priority, base.as_ref().map_or(0, |base| base.catch_up_count + 1));
        let mut build = Build { task, target, rules: rules.clone(), missed_edits: Some(Vec::new()), catch_up_count };
        build.add_missed_edits(edits.into_iter().flatten());
        self.builds.insert(self.next_build, build);
        let base = base.map(|base| (base.rules, base.index));
        AgentAction::BuildIndex { build: self.next_build, rules, base, priority }
    }

    /// Returns each version whose index has become available.
    pub fn handle_built(&mut self, number: u64, index: I) -> Vec<(Id, Revision, I)> {
        self.has_work = true;
        let Some(build) = self.builds.remove(&number) else { return Vec::new() };
        let id = build.task.policy.clone();
        match build.target {
            BuildTarget::Version(version) => {
                let policy = self.policies.get_mut(&id).filter(|policy| number > policy.last_discarded_build);
                let indexes = policy.map(|policy| policy.install_index(version, index, build)).unwrap_or_default();
                return indexes.into_iter().map(|(version, index)| (id.clone(), version, index)).collect();
            }
            BuildTarget::Prepared(key) => {
                self.prepared.entry((id, key)).and_modify(|body| body.index = Some(index));
            }
            BuildTarget::Abandoned => {}
        }
        Vec::new()
    }
}

impl<I: RuleIndex> CachedPolicy<I> {
    pub(super) fn create_task(&self, id: &Id, priority: BuildPriority) -> Task {
        // An outdated index goes first, because it takes memory and falls further behind.
        let turn = if self.outdated_index.is_some() { 0 } else { self.last_build };
        Task { policy: id.clone(), key: None, priority, rule_count: self.get_rule_count(), turn }
    }

    /// Returns each version whose index has become available.
    fn install_index(&mut self, version: Revision, index: I, build: Build) -> Vec<(Revision, I)> {
        // The policy was dropped and announced again during the build. No gate may open without the rules, because a
        // successor process could not reopen it.
        if self.get_rules_version() < version {
            return Vec::new();
        }
        let Build { rules, missed_edits, catch_up_count, .. } = build;
        let mut available = vec![(version, index.clone())];
        for edit in iter_edit_chain(missed_edits.iter().flatten(), version) {
            let Some(patched) = available.last().and_then(|(_, index)| index.apply_delta(&edit.delta)) else { break };
            available.truncate(1);
            available.push((edit.version, patched));
        }
        // An index that was patched during a rebuild stays until the rebuilt one has caught up with it.
        if let Some(newest) = available.last().filter(|(newest, _)| *newest >= self.get_index_version()) {
            self.needs_rebuild = (catch_up_count > 0 || newest.0 > version) && newest.1.needs_rebuild();
            self.index = Some(newest.clone());
        }
        let is_useful = version < self.announced && (self.needs_rebuild || self.get_index_version() == version);
        self.outdated_index =
            (is_useful && missed_edits.is_none()).then_some(OutdatedIndex { version, rules, index, catch_up_count });
        self.is_contended = self.get_index_version() < self.announced;
        available
    }
}
