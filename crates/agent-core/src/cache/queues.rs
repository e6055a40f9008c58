//! The entries that wait for each kind of task, so that starting one task does not visit every entry.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use epochwall_protocol::Revision;
use epochwall_protocol::content::DependencyId;

use super::{CachedDependency, DependencyCache};
use crate::builds::{QueueKey, SlotLimits, Task};
use crate::lookup_map::LookupMap;
use crate::{BuildPriority, RuleIndex};

/// The scheduler chooses among this many entries of one priority and size class. Their owners have equal shares, and each
/// offers the entries that have waited longest.
pub(super) const CANDIDATE_LIMIT: usize = 64;
/// Of more owners, only those whose last task started longest ago offer entries. It exceeds the slots of every queue, so one
/// of those owners is free to start a task.
const OWNER_LIMIT: usize = 20;
/// Each listing of candidates checks the priority of this many unchanged entries again, unless all have the highest.
const RECHECK_LIMIT: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum TaskKind {
    Fetch,
    Build,
    Rebuild,
    EditJob,
}

impl TaskKind {
    pub const ALL: [Self; 4] = [Self::Fetch, Self::Build, Self::Rebuild, Self::EditJob];
}

/// The owner, and the scheduler's queue.
type QueueId = (String, QueueKey);

/// May also hold entries that no longer wait.
#[derive(Clone, Debug, Default)]
pub(super) struct TaskQueue {
    /// For each of the scheduler's queues, the entries of each owner. Both are ordered by sequence number, so oldest first.
    queues: BTreeMap<QueueKey, BTreeMap<u64, BTreeMap<u64, DependencyId>>>,
    /// The sequence number of each owner in `queues`. No map there is empty.
    owner_numbers: BTreeMap<QueueId, u64>,
    positions: BTreeMap<DependencyId, Position>,
    /// The entries that are new, or whose size class may have changed.
    changed_ids: BTreeSet<DependencyId>,
    /// The last entry whose priority was checked. A priority follows the gates, so it changes while the entry does not.
    cursor: Option<DependencyId>,
    next_sequence_number: u64,
}

#[derive(Clone, Copy, Debug)]
struct Position {
    sequence_number: u64,
    /// `None` until the entry is classified.
    key: Option<QueueKey>,
}

fn get_queue_id(id: &DependencyId, key: QueueKey) -> QueueId {
    (id.get_owner().unwrap_or_default().to_owned(), key)
}

impl TaskQueue {
    /// An entry that is already queued keeps its sequence number.
    fn push_entry(&mut self, id: &DependencyId) {
        self.next_sequence_number += 1;
        self.positions.entry(id.clone()).or_insert(Position { sequence_number: self.next_sequence_number, key: None });
        self.changed_ids.insert(id.clone());
    }

    /// Returns whether `id` was queued.
    fn remove_entry(&mut self, id: &DependencyId) -> bool {
        let is_queued = self.set_queue_key(id, None);
        self.positions.remove(id);
        is_queued
    }

    /// Returns whether `id` is queued.
    fn set_queue_key(&mut self, id: &DependencyId, key: Option<QueueKey>) -> bool {
        let Some(position) = self.positions.get_mut(id) else { return false };
        let old_key = std::mem::replace(&mut position.key, key);
        let entry_number = position.sequence_number;
        if let Some(old_key) = old_key.filter(|_| old_key != key) {
            self.edit_owner_entries(id, old_key, |entries| drop(entries.remove(&entry_number)));
        }
        if let Some(key) = key.filter(|_| old_key != key) {
            self.edit_owner_entries(id, key, |entries| drop(entries.insert(entry_number, id.clone())));
        }
        true
    }

    /// Changes the entries of the owner of `id`. An owner that had none follows all others.
    fn edit_owner_entries(
        &mut self,
        id: &DependencyId,
        key: QueueKey,
        edit: impl FnOnce(&mut BTreeMap<u64, DependencyId>),
    ) {
        self.next_sequence_number += 1;
        let owner_number = *self.owner_numbers.entry(get_queue_id(id, key)).or_insert(self.next_sequence_number);
        let owners = self.queues.entry(key).or_default();
        edit(owners.entry(owner_number).or_default());
        if owners[&owner_number].is_empty() {
            owners.remove(&owner_number);
            self.owner_numbers.remove(&get_queue_id(id, key));
            self.queues.retain(|_, owners| !owners.is_empty());
        }
    }

    /// Makes the owner of `task` follow all others in the task's queue.
    fn requeue_owner(&mut self, task: &Task) {
        let key = task.get_queue_key();
        let owner_number = self.owner_numbers.get_mut(&get_queue_id(&task.id, key));
        let Some((owner_number, owners)) = owner_number.zip(self.queues.get_mut(&key)) else { return };
        self.next_sequence_number += 1;
        let entries = owners.remove(&std::mem::replace(owner_number, self.next_sequence_number));
        owners.extend(entries.map(|entries| (self.next_sequence_number, entries)));
    }

    /// Returns the changed entries, and the next [`RECHECK_LIMIT`] of all entries in a cycle if any can become more urgent.
    fn take_ids_to_classify(&mut self) -> BTreeSet<DependencyId> {
        if self.queues.keys().any(|&(priority, _)| priority != BuildPriority::ClosedGate) {
            let start = self.cursor.take().map_or(Unbounded, Excluded);
            let entries = Vec::from_iter(self.positions.range((start, Unbounded)).take(RECHECK_LIMIT));
            self.cursor = entries.get(RECHECK_LIMIT - 1).map(|&(id, _)| id.clone());
            self.changed_ids.extend(entries.into_iter().map(|(id, _)| id.clone()));
        }
        std::mem::take(&mut self.changed_ids)
    }

    /// Returns, sorted, up to [`CANDIDATE_LIMIT`] tasks of each priority and size class that may start beside `running`.
    /// `is_blocked` tells the tasks that wait for a running one of their entry.
    pub(super) fn list_candidates<I: RuleIndex>(
        &mut self,
        kind: TaskKind,
        entries: &LookupMap<DependencyId, CachedDependency<I>>,
        running: &[&Task],
        get_priority: impl Fn(&DependencyId) -> BuildPriority,
        is_blocked: impl Fn(&Task, &CachedDependency<I>) -> bool,
    ) -> Vec<Task> {
        let find_waiting_entry = |id: &DependencyId| entries.get(id).filter(|entry| entry.needs_task(kind));
        for id in self.take_ids_to_classify() {
            match find_waiting_entry(&id) {
                Some(entry) => self.set_queue_key(&id, Some(entry.create_task(&id, get_priority(&id)).get_queue_key())),
                None => self.remove_entry(&id),
            };
        }
        let (mut candidates, mut finished_ids) = (Vec::new(), Vec::new());
        for (&key, owners) in &self.queues {
            let limits = if kind == TaskKind::Fetch { SlotLimits::of_fetches(key) } else { SlotLimits::of_builds(key) };
            let list_active = || running.iter().filter(|task| task.get_queue_key() == key);
            // The entries of any other queue may have become more urgent, and then have other slots.
            let mut unfilled_count = match key.0 {
                BuildPriority::ClosedGate => limits.total.saturating_sub(list_active().count()),
                _ => usize::MAX,
            };
            let (share, mut owner_count) = (CANDIDATE_LIMIT / owners.len().min(OWNER_LIMIT), 0);
            for ids in owners.values() {
                if unfilled_count == 0 || owner_count == OWNER_LIMIT {
                    break;
                }
                let (start, mut first_fetch_count) = (candidates.len(), 0);
                for id in ids.values() {
                    if kind == TaskKind::Fetch && running.iter().any(|task| task.key.is_none() && task.id == *id) {
                        continue;
                    }
                    let Some(entry) = find_waiting_entry(id) else {
                        finished_ids.push(id.clone());
                        continue;
                    };
                    let task = entry.create_task(id, get_priority(id));
                    if is_blocked(&task, entry) {
                        continue;
                    }
                    match task.get_queue_key() == key {
                        true => first_fetch_count += usize::from(entry.content.is_none()),
                        false => _ = self.changed_ids.insert(id.clone()),
                    }
                    candidates.push(task);
                    if candidates.len() == start + share || first_fetch_count == unfilled_count {
                        break;
                    }
                }
                let Some(owner) = candidates.get(start).map(Task::get_owner) else { continue };
                owner_count += 1;
                // First fetches all have one cost, so the order of the owners is already the fair one.
                if first_fetch_count > 0
                    && list_active().filter(|task| task.get_owner() == owner).count() < limits.per_owner
                {
                    unfilled_count -= 1;
                }
            }
        }
        finished_ids.iter().for_each(|id| _ = self.remove_entry(id));
        candidates.sort_unstable_by(|left, right| left.id.cmp(&right.id));
        candidates
    }
}

impl<I: RuleIndex> CachedDependency<I> {
    /// Whether the task is needed, be it running or not.
    fn needs_task(&self, kind: TaskKind) -> bool {
        // An outdated index can catch up only with newer rules.
        let outdated_version = self.outdated_index.as_ref().map_or(Revision::ZERO, |outdated| outdated.version);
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
            self.task_queues[kind as usize].push_entry(id);
        }
    }

    /// Call this for the tasks that start. An entry that changes faster than its task runs always needs one, and would
    /// otherwise stay a candidate in place of a later entry.
    pub(super) fn requeue_started_tasks(&mut self, kind: TaskKind, tasks: &[Task]) {
        let queue = &mut self.task_queues[kind as usize];
        for task in tasks {
            if queue.remove_entry(&task.id) {
                queue.push_entry(&task.id);
                queue.requeue_owner(task);
            }
        }
    }
}
