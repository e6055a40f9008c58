//! Lists the fetches and builds that the cache needs, starts those that the scheduler selects, and installs the indexes.

use std::collections::BTreeSet;

use epochwall_policy::{Id, RuleSet};

use super::{CachedPolicy, PolicyCache};
use crate::Revision;
use crate::agent::builds::Task;
use crate::agent::{AgentAction, BuildPriority, RuleIndex};

/// The largest delta, in rules, with which a built index catches up on the caller's thread, by the number of catch-up
/// builds before it. The limit grows so that a steady stream of edits cannot keep the index behind.
const INLINE_CATCH_UP_LIMITS: [u64; 4] = [32, 128, 512, 2_048];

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
    pub input: BuildInput,
}

impl Build {
    pub fn abandon(&mut self) {
        self.target = BuildTarget::Abandoned;
    }
}

#[derive(Clone, Debug)]
pub(super) struct BuildInput {
    rules: RuleSet,
    /// The policy's `change_count` when it had these rules.
    pub change_count: u64,
    /// The number of consecutive builds, up to this one, that started from an outdated index.
    catch_up_count: usize,
}

#[derive(Clone, Debug)]
pub(super) struct OutdatedIndex<I> {
    input: BuildInput,
    index: I,
}

fn get_gate_priority(id: &Id, urgent_ids: &BTreeSet<&Id>) -> BuildPriority {
    if urgent_ids.contains(id) { BuildPriority::ClosedGate } else { BuildPriority::OpenGate }
}

impl<I: RuleIndex> PolicyCache<I> {
    /// Returns the fetches that the caller must send now. `urgent_ids` are the policies of closed gates and migrations.
    pub fn start_fetches(&mut self, urgent_ids: &BTreeSet<&Id>) -> Vec<Task> {
        let is_in_flight = |id: &Id, policy: &CachedPolicy<I>| {
            let mut fetches = self.fetches.iter().filter(|(task, _)| task.policy == *id);
            fetches.any(|(task, version)| task.key.is_none() || version.is_some_and(|v| v > policy.get_rules_version()))
        };
        let missing = (self.policies.iter())
            .filter(|(id, policy)| policy.get_rules_version() < policy.announced && !is_in_flight(id, policy));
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
            let (version, _) = policy.rules.as_ref()?;
            if policy.get_index_version() < *version {
                return Some(policy.create_task(id, get_gate_priority(id, urgent_ids)));
            }
            policy.needs_rebuild.then(|| policy.create_task(id, BuildPriority::Rebuild))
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
        let (target, rules, change_count, base) = if let Some(key) = task.key {
            let rules = self.prepared[&(task.policy.clone(), key)].rules.clone();
            (BuildTarget::Prepared(key), rules.expect("a body that waits for a build has rules"), 0, None)
        } else {
            let policy = self.policies.get_mut(&task.policy).expect("a policy that waits for a build is cached");
            let (version, rules) = policy.rules.clone().expect("a policy that waits for a build has rules");
            policy.last_build = self.next_build;
            (BuildTarget::Version(version), rules, policy.change_count, policy.outdated_index.take())
        };
        let catch_up_count = base.as_ref().map_or(0, |base| base.input.catch_up_count + 1);
        let (input, priority) = (BuildInput { rules: rules.clone(), change_count, catch_up_count }, task.priority);
        self.builds.insert(self.next_build, Build { task, target, input });
        let base = base.map(|base| (base.input.rules, base.index));
        AgentAction::BuildIndex { build: self.next_build, rules, base, priority }
    }

    /// Returns each version whose index has become available.
    pub fn handle_built(&mut self, build: u64, index: I) -> Vec<(Id, Revision, I)> {
        self.apply_deferred_edits();
        self.has_work = true;
        let Some(Build { task, target, input }) = self.builds.remove(&build) else { return Vec::new() };
        match target {
            BuildTarget::Version(version) => {
                let policy = self.policies.get_mut(&task.policy);
                let indexes = policy.map(|policy| policy.install_index(version, index, input)).unwrap_or_default();
                return indexes.into_iter().map(|(version, index)| (task.policy.clone(), version, index)).collect();
            }
            BuildTarget::Prepared(key) => {
                self.prepared.entry((task.policy, key)).and_modify(|body| body.index = Some(index));
            }
            BuildTarget::Abandoned => {}
        }
        Vec::new()
    }
}

impl<I: RuleIndex> CachedPolicy<I> {
    fn create_task(&self, id: &Id, priority: BuildPriority) -> Task {
        Task { policy: id.clone(), key: None, priority, rule_count: self.get_rule_count(), turn: self.last_build }
    }

    /// Returns each version whose index has become available.
    fn install_index(&mut self, version: Revision, index: I, input: BuildInput) -> Vec<(Revision, I)> {
        // The policy was dropped and announced again during the build. An index without its rules would be patched when
        // they are fetched, and no VM would be given the result.
        let Some((rules_version, rules)) = self.rules.as_ref().filter(|(newest, _)| *newest >= version) else {
            return Vec::new();
        };
        let mut is_patched = input.catch_up_count > 0;
        let mut available = vec![(version, index.clone())];
        let mut outdated_index = None;
        if *rules_version > version {
            let inline_limit = INLINE_CATCH_UP_LIMITS[input.catch_up_count.min(INLINE_CATCH_UP_LIMITS.len() - 1)];
            if self.change_count.abs_diff(input.change_count) > inline_limit {
                outdated_index = Some(OutdatedIndex { input, index });
            } else if let Some(patched) = index.apply_delta(&input.rules.compute_delta(rules)) {
                available.push((*rules_version, patched));
                is_patched = true;
            }
        }
        // An index that was patched during a rebuild stays until the rebuilt one has caught up with it.
        if let Some(newest) = available.last().filter(|(newest, _)| *newest >= self.get_index_version()) {
            self.needs_rebuild = is_patched && newest.1.needs_rebuild();
            self.index = Some(newest.clone());
        }
        self.outdated_index = outdated_index.filter(|_| self.needs_rebuild || self.get_index_version() == version);
        self.is_contended = self.get_index_version() < self.announced;
        available
    }
}
