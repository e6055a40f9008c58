//! Applies announced edits to the cached rules, which only a build or a reader needs. No gate waits for a patched edit
//! to reach them.
//!
//! An edited rule rewrites one chunk of the rules, in a few microseconds. So many edits of a large policy are left to an
//! [`EditJob`].

use std::sync::Arc;

use epochwall_protocol::Revision;
use epochwall_protocol::content::{Content, Delta, Difference, Edit};

use super::queues::TaskKind;
use super::{CachedDependency, DependencyCache, Index};
use crate::builds::Task;
use crate::{BuildPriority, RuleIndex};

/// A policy this small has so few chunks that no edit is expensive.
const MAX_INLINE_POLICY_RULES: usize = 2_048;
const MAX_INLINE_EDITED_RULES: usize = 16;

/// Edits to apply to rules on another thread.
#[derive(Clone, Debug)]
pub struct EditJob {
    number: u64,
    content: Content,
    edits: Vec<Arc<Edit<Delta>>>,
}

#[derive(Clone, Debug)]
pub struct EditResult {
    number: u64,
    /// `None` if an edit does not fit the rules.
    content: Option<Content>,
}

impl EditJob {
    pub fn run(mut self) -> EditResult {
        let is_applied = self.edits.iter().all(|edit| self.content.apply_delta(&edit.delta));
        EditResult { number: self.number, content: is_applied.then_some(self.content) }
    }
}

#[derive(Clone, Debug)]
pub(super) struct RunningEditJob {
    task: Task,
    base: Revision,
    version: Revision,
}

impl<I: RuleIndex> DependencyCache<I> {
    /// Returns the jobs that the caller must start now.
    pub fn start_edit_jobs(&mut self) -> Vec<EditJob> {
        let running: Vec<_> = self.edit_jobs.values().map(|job| &job.task).collect();
        let is_running = |task: &Task, _: &_| running.iter().any(|other| other.id == task.id);
        let (kind, get_priority) = (TaskKind::EditJob, |_: &_| BuildPriority::OpenGate);
        let queue = &mut self.task_queues[kind as usize];
        let waiting = queue.list_candidates(kind, &self.entries, &running, get_priority, is_running);
        let selected = self.edit_scheduler.select_builds(waiting, &running);
        self.requeue_started_tasks(TaskKind::EditJob, &selected);
        let start_job = |task: Task| {
            self.next_build += 1;
            let entry = self.entries.get_mut(&task.id).expect("a policy that waits for a job is cached");
            entry.last_build = self.next_build;
            let (base, content) = entry.content.clone().expect("a policy that waits for a job has rules");
            let version = entry.get_reachable_version();
            self.edit_jobs.insert(self.next_build, RunningEditJob { task, base, version });
            EditJob { number: self.next_build, content, edits: entry.iter_applicable_edits().cloned().collect() }
        };
        selected.into_iter().map(start_job).collect()
    }

    pub fn handle_edits_applied(&mut self, result: EditResult) {
        let Some(RunningEditJob { task, base, version }) = self.edit_jobs.remove(&result.number) else { return };
        self.has_work = true;
        if let Some(entry) = self.entries.get_mut(&task.id).filter(|entry| entry.get_content_version() == base) {
            entry.set_edited_content(version, result.content);
            entry.edits.retain(|edit| edit.base >= version);
        }
        self.queue_tasks(&task.id);
        self.deferred_ids.push(task.id);
    }
}

/// Returns the `edits` that lead on from `version` without a gap.
pub(super) fn iter_edit_chain<'a>(
    edits: impl IntoIterator<Item = &'a Arc<Edit<Delta>>>,
    mut version: Revision,
) -> impl Iterator<Item = &'a Arc<Edit<Delta>>> {
    edits.into_iter().filter(move |edit| {
        let is_next = edit.base == version;
        version = if is_next { edit.version } else { version };
        is_next
    })
}

impl<I: RuleIndex> CachedDependency<I> {
    pub(super) fn iter_applicable_edits(&self) -> impl Iterator<Item = &Arc<Edit<Delta>>> {
        self.content.iter().flat_map(|(version, _)| iter_edit_chain(&self.edits, *version))
    }

    /// Returns the version that the rules will have once the edits are applied.
    pub(super) fn get_reachable_version(&self) -> Revision {
        self.iter_applicable_edits().last().map_or(self.get_content_version(), |edit| edit.version)
    }

    pub(super) fn needs_edit_job(&self) -> bool {
        matches!(&self.content, Some((_, Content::Rules(rules))) if rules.len() > MAX_INLINE_POLICY_RULES)
            && self.iter_applicable_edits().map(|edit| edit.delta.count_edits()).sum::<usize>()
                > MAX_INLINE_EDITED_RULES
    }

    /// Returns the newest content that the edits lead to.
    pub(super) fn derive_content(&self) -> Option<(Revision, Content)> {
        let (_, content) = self.content.clone()?;
        let job = EditJob { number: 0, content, edits: self.iter_applicable_edits().cloned().collect() };
        Some((self.get_reachable_version(), job.run().content?))
    }

    /// An address set is its own index, so an edit is applied once, and the host keeps one copy.
    pub(super) fn adopt_indexed_addresses(&mut self) {
        if let Some((version, Index::Addresses(addresses))) = &self.index
            && *version > self.get_content_version()
        {
            self.content = Some((*version, Content::Addresses(addresses.clone())));
        }
    }

    /// Leaves the edits that need a job.
    pub(super) fn apply_edits(&mut self) {
        self.adopt_indexed_addresses();
        if self.needs_edit_job() {
            return;
        }
        while let Some((version, content)) = &mut self.content
            && let Some(edit) = self.edits.pop_front_if(|edit| edit.base <= *version)
        {
            if edit.base == *version {
                let edited = content.apply_delta(&edit.delta).then(|| content.clone());
                self.set_edited_content(edit.version, edited);
            }
        }
    }

    /// Content that an edit does not fit is discarded with its indexes, and so fetched and indexed again.
    fn set_edited_content(&mut self, version: Revision, content: Option<Content>) {
        self.content = content.map(|content| (version, content));
        if self.content.is_none() {
            self.index = None;
            self.outdated_index = None;
            self.last_discarded_build = self.last_build;
        }
    }
}
