//! The entries that wait for each kind of task, so that starting one task does not visit every entry.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::{CachedDependency, DependencyCache};
use crate::agent::RuleIndex;
use crate::agent::builds::Task;
use crate::state::DependencyId;

/// The scheduler chooses among this many of each owner's entries, those that have waited longest.
pub(super) const CANDIDATE_LIMIT: usize = 64;

#[derive(Clone, Copy, Debug)]
pub(super) enum TaskKind {
    Fetch,
    Build,
    Rebuild,
    EditJob,
}

impl TaskKind {
    pub const ALL: [Self; 4] = [Self::Fetch, Self::Build, Self::Rebuild, Self::EditJob];
}

/// May also hold entries that no longer wait.
#[derive(Clone, Debug, Default)]
pub(super) struct TaskQueue {
    /// By owner, oldest first.
    queues: BTreeMap<String, VecDeque<DependencyId>>,
    queued_ids: BTreeSet<DependencyId>,
}

impl<I: RuleIndex> CachedDependency<I> {
    /// Whether the task is needed, be it running or not.
    fn needs_task(&self, kind: TaskKind) -> bool {
        // An outdated index can catch up only with newer rules.
        let outdated_version = self.outdated_index.as_ref().map_or(0, |outdated| outdated.version);
        let can_build = (self.content.as_ref())
            .is_some_and(|(version, content)| content.as_rules().is_some() && *version > outdated_version);
        let is_indexed = self.get_index_version() >= self.get_content_version();
        match kind {
            TaskKind::Fetch => self.get_reachable_version() < self.announced,
            TaskKind::Build => can_build && !is_indexed,
            TaskKind::Rebuild => {
                can_build
                    && is_indexed
                    && self.needs_rebuild
                    && self.get_reachable_version() >= self.get_index_version()
            }
            TaskKind::EditJob => self.needs_edit_job(),
        }
    }
}

impl<I: RuleIndex> DependencyCache<I> {
    /// Call this after every change of the entry of `id`.
    pub(super) fn queue_tasks(&mut self, id: &DependencyId) {
        let Some(entry) = self.entries.get(id) else { return };
        for kind in TaskKind::ALL.into_iter().filter(|&kind| entry.needs_task(kind)) {
            let TaskQueue { queues, queued_ids } = &mut self.task_queues[kind as usize];
            if queued_ids.insert(id.clone()) {
                queues.entry(id.get_owner().unwrap_or_default().to_owned()).or_default().push_back(id.clone());
            }
        }
    }

    /// Call this for the tasks that start. An entry that changes faster than its task runs always needs one, and would
    /// otherwise stay a candidate in place of a later entry.
    pub(super) fn requeue_started_tasks(&mut self, kind: TaskKind, tasks: &[Task]) {
        for task in tasks {
            if let Some(queue) = self.task_queues[kind as usize].queues.get_mut(task.get_owner())
                && let Some(index) = queue.iter().take(CANDIDATE_LIMIT).position(|id| *id == task.id)
            {
                queue.remove(index);
                queue.push_back(task.id.clone());
            }
        }
    }

    /// Returns, sorted, up to [`CANDIDATE_LIMIT`] entries of each owner that need a task of `kind`.
    pub(super) fn list_candidates(&mut self, kind: TaskKind) -> Vec<DependencyId> {
        let TaskQueue { queues, queued_ids } = &mut self.task_queues[kind as usize];
        let mut candidates = Vec::new();
        queues.retain(|_, queue| {
            let mut index = 0;
            while let Some(id) = queue.get(index).filter(|_| index < CANDIDATE_LIMIT) {
                if self.entries.get(id).is_some_and(|entry| entry.needs_task(kind)) {
                    candidates.push(id.clone());
                    index += 1;
                } else {
                    queued_ids.remove(id);
                    queue.remove(index);
                }
            }
            !queue.is_empty()
        });
        candidates.sort_unstable();
        candidates
    }
}
