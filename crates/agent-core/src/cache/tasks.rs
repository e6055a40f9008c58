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

    /// Whether `task` waits for this build of its policy. A gate waits neither for a rebuild nor for a larger class.
    fn precedes_task(&self, task: &Task) -> bool {
        let running = &self.task;
        matches!(self.target, BuildTarget::Version(_))
            && running.id == task.id
            && (task.priority == BuildPriority::Rebuild
                || (running.priority != BuildPriority::Rebuild && running.get_size_class() <= task.get_size_class()))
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
        let is_fetching = |task: &Task, entry: &CachedDependency<I>| {
            let mut fetches = self.fetches.iter().filter(|(running, _)| running.id == task.id);
            fetches.any(|(running, version)| running.key.is_none() || *version > Some(entry.get_reachable_version()))
        };
        let running: Vec<_> = self.fetches.iter().map(|(task, _)| task).collect();
        let get_priority = |id: &DependencyId| get_gate_priority(id, is_urgent);
        let queue = &mut self.task_queues[TaskKind::Fetch as usize];
        let mut waiting = queue.list_candidates(TaskKind::Fetch, &self.entries, &running, get_priority, is_fetching);
        waiting.extend(self.list_prepared_fetches());
        let selected = self.fetch_scheduler.select_fetches(waiting, &running);
        self.requeue_started_tasks(TaskKind::Fetch, &selected);
        self.fetches.extend(selected.iter().map(|task| (task.clone(), None)));
        selected
    }

    /// Returns the builds that the caller must start now.
    pub fn start_builds(&mut self, is_urgent: &impl Fn(&DependencyId) -> bool) -> Vec<AgentAction<I>> {
        let running: Vec<_> = self.builds.values().map(|build| &build.task).collect();
        let is_blocked = |task: &Task, _: &_| self.builds.values().any(|build| build.precedes_task(task));
        let mut waiting = Vec::new();
        for kind in [TaskKind::Build, TaskKind::Rebuild] {
            let get_priority = |id: &DependencyId| match kind {
                TaskKind::Rebuild => BuildPriority::Rebuild,
                _ => get_gate_priority(id, is_urgent),
            };
            let queue = &mut self.task_queues[kind as usize];
            waiting.extend(queue.list_candidates(kind, &self.entries, &running, get_priority, is_blocked));
        }
        waiting.extend(self.list_prepared_builds());
        let selected = self.build_scheduler.select_builds(waiting, &running);
        self.requeue_started_tasks(TaskKind::Build, &selected);
        self.requeue_started_tasks(TaskKind::Rebuild, &selected);
        selected.into_iter().map(|task| self.start_build(task)).collect()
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
