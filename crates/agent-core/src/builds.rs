//! Decides which fetches and index builds start, so that one tenant's policies do not delay another's.
//!
//! Each priority has a queue for each size class, and each queue has slots of its own. A task therefore never waits for
//! one that is less urgent or of a larger class, and no queue starves. Within a queue, the owners of the policies share
//! the slots by start-time fair queueing, with the rule count as the cost.

use std::collections::BTreeMap;

use epochwall_protocol::content::DependencyId;
use epochwall_protocol::{Revision, Time};

use super::{Agent, AgentAction, EditResult, RuleIndex};

/// The largest rule count of each size class but the last.
const SIZE_CLASS_LIMITS: [usize; 2] = [2_048, 24_576];

/// What waits for a fetch or a build, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum BuildPriority {
    /// A gate that is closed, or a VM that is migrating.
    ClosedGate,
    /// An open gate that enforces an older version.
    OpenGate,
    /// A write that is not committed yet.
    Preparation,
    /// Nothing: the present index is correct.
    Rebuild,
}

/// A fetch or a build.
#[derive(Clone, Debug)]
pub(super) struct Task {
    pub id: DependencyId,
    /// Identifies a prepared body. `None` for the announced version.
    pub key: Option<Revision>,
    pub priority: BuildPriority,
    /// For a fetch, an estimate.
    pub item_count: usize,
    /// Orders the tasks of one owner: the number of the latest build of the policy, or the key of a prepared body.
    pub turn: u64,
}

pub(super) type QueueKey = (BuildPriority, usize);

impl Task {
    pub fn get_size_class(&self) -> usize {
        SIZE_CLASS_LIMITS.partition_point(|&limit| limit < self.item_count)
    }

    /// The operator is the empty string.
    pub fn get_owner(&self) -> &str {
        self.id.get_owner().unwrap_or_default()
    }

    pub fn get_queue_key(&self) -> QueueKey {
        (self.priority, self.get_size_class())
    }
}

/// The numbers of tasks that one queue may run at once.
#[derive(Clone, Copy)]
pub(super) struct SlotLimits {
    pub total: usize,
    pub per_owner: usize,
}

impl SlotLimits {
    /// Small fetches are pipelined, because they cost a round trip each.
    pub fn of_fetches((_, size_class): QueueKey) -> Self {
        if size_class == 0 { Self { total: 16, per_owner: 8 } } else { Self { total: 2, per_owner: 1 } }
    }

    pub fn of_builds((priority, _): QueueKey) -> Self {
        Self { total: if priority == BuildPriority::Rebuild { 1 } else { 2 }, per_owner: 1 }
    }
}

#[derive(Clone, Debug, Default)]
struct FairQueue {
    /// Trails each task's start time by its cost, so that an owner whose cheaper task is running in another slot keeps
    /// its credit. All times are in rules.
    virtual_time: u64,
    /// By owner. An owner that is absent may start at `virtual_time`.
    finish_times: BTreeMap<String, u64>,
}

impl FairQueue {
    fn get_start_time(&self, owner: &str) -> u64 {
        self.finish_times.get(owner).copied().unwrap_or(self.virtual_time)
    }

    /// Returns the owner's finish time.
    fn charge_task(&mut self, task: &Task) -> u64 {
        let (start_time, cost) = (self.get_start_time(task.get_owner()), task.item_count as u64 + 1);
        self.virtual_time = self.virtual_time.max(start_time.saturating_sub(cost));
        self.finish_times.retain(|_, finish_time| *finish_time > self.virtual_time);
        self.finish_times.insert(task.get_owner().to_owned(), start_time + cost);
        start_time + cost
    }
}

/// Has a queue only while that has tasks.
#[derive(Clone, Debug, Default)]
pub(super) struct Scheduler {
    queues: BTreeMap<QueueKey, FairQueue>,
}

impl Scheduler {
    /// Returns the `waiting` fetches that start now.
    pub fn select_fetches(&mut self, waiting: Vec<Task>, running: &[&Task]) -> Vec<Task> {
        self.select_tasks(waiting, running, SlotLimits::of_fetches)
    }

    /// Returns the `waiting` builds that start now.
    pub fn select_builds(&mut self, waiting: Vec<Task>, running: &[&Task]) -> Vec<Task> {
        self.select_tasks(waiting, running, SlotLimits::of_builds)
    }

    /// Returns the tasks in order of priority, then size class.
    fn select_tasks(
        &mut self,
        mut waiting: Vec<Task>,
        running: &[&Task],
        get_limits: fn(QueueKey) -> SlotLimits,
    ) -> Vec<Task> {
        self.queues.retain(|key, _| running.iter().copied().chain(&waiting).any(|task| task.get_queue_key() == *key));
        waiting.sort_by_key(Task::get_queue_key);
        let mut selected = Vec::new();
        for tasks in waiting.chunk_by(|left, right| left.get_queue_key() == right.get_queue_key()) {
            let key = tasks[0].get_queue_key();
            let (queue, limits) = (self.queues.entry(key).or_default(), get_limits(key));
            let active_owners = running.iter().filter(|task| task.get_queue_key() == key).map(|task| task.get_owner());
            let active_owners = Vec::from_iter(active_owners);
            let mut candidates = Vec::from_iter(tasks.iter().map(|task| {
                let owner = task.get_owner();
                let active_count = active_owners.iter().filter(|other| **other == owner).count();
                Candidate { task, owner, active_count, start_time: queue.get_start_time(owner) }
            }));
            for _ in active_owners.len()..limits.total {
                let eligible = candidates.iter().enumerate().filter(|(_, next)| next.active_count < limits.per_owner);
                let next = eligible.min_by_key(|(_, next)| {
                    (next.start_time.max(queue.virtual_time), next.task.turn, next.task.item_count)
                });
                let Some((index, _)) = next else { break };
                let Candidate { task, owner, .. } = candidates.remove(index);
                let finish_time = queue.charge_task(task);
                for other in candidates.iter_mut().filter(|other| other.owner == owner) {
                    (other.active_count, other.start_time) = (other.active_count + 1, finish_time);
                }
                selected.push(task.clone());
            }
        }
        selected
    }
}

/// A waiting task, with the number of its owner's tasks in the slots and the owner's start time.
struct Candidate<'a> {
    task: &'a Task,
    owner: &'a str,
    active_count: usize,
    start_time: u64,
}

impl<I: RuleIndex> Agent<I> {
    /// Fetches and indexes what is missing.
    pub(super) fn request_rules(&mut self) {
        if !self.cache.take_has_work() {
            return;
        }
        let is_urgent = |id: &DependencyId| self.vms.is_urgent(id);
        if self.has_session() && !self.is_stopping {
            for Task { id, key, .. } in self.cache.start_fetches(&is_urgent) {
                self.fetches.add_fetch(&self.cache, &id, key);
            }
        }
        self.actions.extend(self.cache.start_builds(&is_urgent));
        self.actions.extend(self.cache.start_edit_jobs().into_iter().map(AgentAction::ApplyEdits));
    }

    pub fn handle_edits_applied(&mut self, result: EditResult, now: Time) {
        self.cache.handle_edits_applied(result);
        self.reconcile(now);
    }
}
