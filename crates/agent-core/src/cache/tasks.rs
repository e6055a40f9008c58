//! Lists the fetches and builds that the cache needs, starts those that the scheduler selects, and installs the indexes.

use std::sync::Arc;

use epochwall_policy::RuleSet;
use epochwall_protocol::Revision;
use epochwall_protocol::content::{Delta, DependencyId, Edit};

use super::edits::iter_edit_chain;
use super::queues::TaskKind;
use super::{CachedDependency, DependencyCache, DependencyUpdate, Index, estimate_patch_cost};
use crate::builds::Task;
use crate::{AgentAction, BuildPriority, RuleIndex};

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
    missed_edits: Option<Vec<Arc<Edit<Delta>>>>,
    /// The number of consecutive builds, up to this one, that started from an outdated index.
    catch_up_count: usize,
}

impl Build {
    pub fn abandon(&mut self) {
        self.target = BuildTarget::Abandoned;
    }

    pub fn record_edits(&mut self, update: &DependencyUpdate) {
        if self.task.id == update.id && matches!(self.target, BuildTarget::Version(_)) {
            self.add_missed_edits(&update.edits);
        }
    }

    fn add_missed_edits<'a>(&mut self, edits: impl IntoIterator<Item = &'a Arc<Edit<Delta>>>) {
        if let Some(missed_edits) = &mut self.missed_edits {
            missed_edits.extend(edits.into_iter().cloned());
        }
        let limit = INLINE_CATCH_UP_LIMITS[self.catch_up_count.min(INLINE_CATCH_UP_LIMITS.len() - 1)];
        self.missed_edits.take_if(|missed_edits| estimate_patch_cost(&*missed_edits) > limit);
    }
}

#[derive(Clone, Debug)]
pub(super) struct OutdatedIndex<I> {
    pub version: Revision,
    rules: RuleSet,
    index: I,
    catch_up_count: usize,
}

fn get_gate_priority(id: &DependencyId, is_urgent: &impl Fn(&DependencyId) -> bool) -> BuildPriority {
    if is_urgent(id) { BuildPriority::ClosedGate } else { BuildPriority::OpenGate }
}

impl<I: RuleIndex> DependencyCache<I> {
    /// Returns the fetches that the caller must send now. `is_urgent` tells the dependencies of closed gates and migrations.
    pub fn start_fetches(&mut self, is_urgent: &impl Fn(&DependencyId) -> bool) -> Vec<Task> {
        let candidates = self.list_candidates(TaskKind::Fetch, |id| get_gate_priority(id, is_urgent));
        let is_missing = |(id, entry): &(&DependencyId, &CachedDependency<I>)| {
            let reachable = entry.get_reachable_version();
            let mut fetches = self.fetches.iter().filter(|(task, _)| task.id == **id);
            !fetches.any(|(task, version)| task.key.is_none() || *version > Some(reachable))
        };
        let missing = candidates.iter().map(|id| (id, &self.entries[id])).filter(is_missing);
        let missing = missing.map(|(id, entry)| entry.create_task(id, get_gate_priority(id, is_urgent)));
        let waiting = missing.chain(self.list_prepared_fetches()).collect();
        let running: Vec<_> = self.fetches.iter().map(|(task, _)| task).collect();
        let selected = self.fetch_scheduler.select_fetches(waiting, &running);
        self.requeue_started_tasks(TaskKind::Fetch, &selected);
        self.fetches.extend(selected.iter().map(|task| (task.clone(), None)));
        selected
    }

    /// Returns the builds that the caller must start now.
    pub fn start_builds(&mut self, is_urgent: &impl Fn(&DependencyId) -> bool) -> Vec<AgentAction<I>> {
        let builds = self.list_candidates(TaskKind::Build, |id| get_gate_priority(id, is_urgent));
        let rebuilds = self.list_candidates(TaskKind::Rebuild, |_| BuildPriority::Rebuild);
        let builds = builds.iter().map(|id| (id, get_gate_priority(id, is_urgent)));
        let rebuilds = rebuilds.iter().map(|id| (id, BuildPriority::Rebuild));
        let needed = builds.chain(rebuilds).map(|(id, priority)| self.entries[id].create_task(id, priority));
        let waiting =
            needed.filter(|task| !self.has_preceding_build(task)).chain(self.list_prepared_builds()).collect();
        let running: Vec<_> = self.builds.values().map(|build| &build.task).collect();
        let selected = self.build_scheduler.select_builds(waiting, &running);
        self.requeue_started_tasks(TaskKind::Build, &selected);
        self.requeue_started_tasks(TaskKind::Rebuild, &selected);
        selected.into_iter().map(|task| self.start_build(task)).collect()
    }

    /// Whether `task` waits for a running build of its policy. A gate waits neither for a rebuild nor for a larger class.
    fn has_preceding_build(&self, task: &Task) -> bool {
        let versioned = self.builds.values().filter(|build| matches!(build.target, BuildTarget::Version(_)));
        versioned.map(|build| &build.task).filter(|running| running.id == task.id).any(|running| {
            task.priority == BuildPriority::Rebuild
                || (running.priority != BuildPriority::Rebuild && running.get_size_class() <= task.get_size_class())
        })
    }

    fn start_build(&mut self, task: Task) -> AgentAction<I> {
        self.next_build += 1;
        let (target, content, edits, base) = if let Some(key) = task.key {
            let content = self.prepared[&(task.id.clone(), key)].content.clone();
            (BuildTarget::Prepared(key), content.expect("a body that waits for a build has rules"), None, None)
        } else {
            let entry = self.entries.get_mut(&task.id).expect("a policy that waits for a build is cached");
            let (version, content) = entry.content.clone().expect("a policy that waits for a build has rules");
            entry.last_build = self.next_build;
            (BuildTarget::Version(version), content, Some(&entry.edits), entry.outdated_index.take())
        };
        let rules = content.as_rules().expect("only rules wait for a build").clone();
        let (priority, catch_up_count) = (task.priority, base.as_ref().map_or(0, |base| base.catch_up_count + 1));
        let mut build = Build { task, target, rules: rules.clone(), missed_edits: Some(Vec::new()), catch_up_count };
        build.add_missed_edits(edits.into_iter().flatten());
        self.builds.insert(self.next_build, build);
        self.queue_tasks(&self.builds[&self.next_build].task.id.clone());
        let base = base.map(|base| (base.rules, base.index));
        AgentAction::BuildIndex { build: self.next_build, rules, base, priority }
    }

    pub fn find_build_policy(&self, number: u64) -> Option<&DependencyId> {
        self.builds.get(&number).map(|build| &build.task.id)
    }

    /// Returns each version whose index has become available.
    pub fn handle_built(&mut self, number: u64, index: I) -> Vec<(DependencyId, Revision, Index<I>)> {
        self.has_work = true;
        let Some(build) = self.builds.remove(&number) else { return Vec::new() };
        let id = build.task.id.clone();
        match build.target {
            BuildTarget::Version(version) => {
                let entry = self.entries.get_mut(&id).filter(|entry| number > entry.last_discarded_build);
                let indexes = entry.map(|entry| entry.install_index(version, index, build)).unwrap_or_default();
                self.queue_tasks(&id);
                return indexes.into_iter().map(|(version, index)| (id.clone(), version, index)).collect();
            }
            BuildTarget::Prepared(key) => {
                self.prepared.entry((id, key)).and_modify(|body| body.index = Some(Index::Rules(index)));
            }
            BuildTarget::Abandoned => {}
        }
        Vec::new()
    }
}

impl<I: RuleIndex> CachedDependency<I> {
    pub(super) fn create_task(&self, id: &DependencyId, priority: BuildPriority) -> Task {
        // An outdated index goes first, because it takes memory and falls further behind.
        let turn = if self.outdated_index.is_some() { 0 } else { self.last_build };
        Task { id: id.clone(), key: None, priority, item_count: self.count_items(), turn }
    }

    /// Returns each version whose index has become available.
    fn install_index(&mut self, version: Revision, index: I, build: Build) -> Vec<(Revision, Index<I>)> {
        // The policy was dropped and announced again during the build. No gate may open without the rules, because a
        // successor process could not reopen it.
        if self.get_content_version() < version {
            return Vec::new();
        }
        let Build { rules, missed_edits, catch_up_count, .. } = build;
        let mut available = vec![(version, Index::Rules(index.clone()))];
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
