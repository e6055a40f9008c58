//! Tracks which shards and prerequisites each change still waits for.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use az::SaturatingAs;
use epochwall_protocol::{Revision, Time};
use epochwall_state::command::Command;
use epochwall_state::{Change, State};
use smallvec::SmallVec;

use super::proposals::ProposalTimer;
use crate::shard::{ShardCount, ShardIndex, is_awaited_session};

/// This many acknowledgements are logged at the next tick, so that applying that entry stays short.
const UNLOGGED_LIMIT: usize = 256;
/// That entry lists every pending change, so with a large backlog it waits for acknowledgements of this fraction of it, or
/// for [`LOG_INTERVAL_PER_CHANGE`] for each pending change.
const BACKLOG_DIVISOR: usize = 4;
const LOG_INTERVAL_PER_CHANGE: Duration = Duration::from_micros(100);

#[derive(Clone, Debug, Default)]
pub(super) struct Acknowledgements {
    pending: BTreeMap<Revision, PendingChange>,
    log_timer: ProposalTimer,
    logged_at: Time,
    /// The number of changes that were acknowledged since the last proposal to log that.
    unlogged_count: usize,
}

#[derive(Clone, Debug)]
struct PendingChange {
    change: Arc<Change>,
    tracked_at: Time,
    /// Bit `i` is set until shard `i` has confirmed the change.
    awaited_shards: u32,
    /// The number of prerequisites that are still pending.
    prerequisite_count: usize,
    /// The later changes that have this one as a prerequisite.
    dependents: Vec<Revision>,
}

impl Acknowledgements {
    /// Returns the shards that must confirm the change. Call this in revision order.
    pub fn track_change(
        &mut self,
        state: &State,
        shard_count: ShardCount,
        revision: Revision,
        change: &Arc<Change>,
        now: Time,
    ) -> impl Iterator<Item = ShardIndex> + use<> {
        let mut awaited_shards = 0_u32;
        for host in change.holders.iter() {
            let bit = 1 << shard_count.get_shard(host);
            if awaited_shards & bit == 0 && is_awaited_session(state.get_session_id(host), revision) {
                awaited_shards |= bit;
                if awaited_shards.count_ones() as usize == shard_count.get() {
                    break;
                }
            }
        }
        for &(earlier, host) in change.get_host_prerequisites() {
            let earlier_shards = self.pending.get(&earlier).map_or(0, |earlier| earlier.awaited_shards);
            awaited_shards |= earlier_shards & 1 << shard_count.get_shard(host);
        }
        let mut prerequisite_count = 0;
        for prerequisite in &change.prerequisites {
            if let Some(earlier) = self.pending.get_mut(prerequisite) {
                earlier.dependents.push(revision);
                prerequisite_count += 1;
            }
        }
        if awaited_shards != 0 || prerequisite_count > 0 {
            let (change, dependents) = (change.clone(), Vec::new());
            let pending = PendingChange { change, tracked_at: now, awaited_shards, prerequisite_count, dependents };
            self.pending.insert(revision, pending);
        }
        (0..shard_count.get()).filter(move |shard| awaited_shards & 1 << shard != 0)
    }

    /// Returns the changes that this completes, each with its time of tracking.
    pub fn record_confirmation(&mut self, shard: ShardIndex, revision: Revision) -> SmallVec<[(Revision, Time); 2]> {
        let mut completed = SmallVec::new();
        self.pending.entry(revision).and_modify(|pending| pending.awaited_shards &= !(1 << shard));
        let mut revisions: SmallVec<[Revision; 4]> = SmallVec::from_elem(revision, 1);
        while let Some(revision) = revisions.pop() {
            let Entry::Occupied(entry) = self.pending.entry(revision) else { continue };
            if entry.get().awaited_shards == 0 && entry.get().prerequisite_count == 0 {
                let PendingChange { tracked_at, dependents, .. } = entry.remove();
                for dependent in dependents {
                    self.pending.get_mut(&dependent).expect("it awaits this change").prerequisite_count -= 1;
                    revisions.push(dependent);
                }
                completed.push((revision, tracked_at));
            }
        }
        self.unlogged_count += completed.len();
        completed
    }

    pub fn is_pending(&self, revision: Revision) -> bool {
        self.pending.contains_key(&revision)
    }

    pub fn find_change(&self, revision: Revision) -> Option<&Change> {
        self.pending.get(&revision).map(|pending| &*pending.change)
    }

    /// Returns the revisions that are not yet acknowledged, oldest first.
    pub fn list_pending_revisions(&self) -> impl ExactSizeIterator<Item = Revision> {
        self.pending.keys().copied()
    }

    /// Returns when the pending change at `revision` began to wait.
    pub fn get_start_time(&self, revision: Revision) -> Option<Time> {
        self.pending.get(&revision).map(|pending| pending.tracked_at)
    }

    /// Returns each shard that a pending change or one of its prerequisites waits for, with that change.
    pub fn list_awaited_shards(&self, revision: Revision) -> Vec<(ShardIndex, Revision, Arc<Change>)> {
        let (mut shards, mut visited, mut revisions) = (Vec::new(), BTreeSet::new(), vec![revision]);
        while let Some(revision) = revisions.pop() {
            let Some(pending) = self.pending.get(&revision) else { continue };
            let awaited = (0..ShardCount::MAX).filter(|shard| pending.awaited_shards & 1 << shard != 0);
            shards.extend(awaited.map(|shard| (shard, revision, pending.change.clone())));
            revisions.extend(pending.change.prerequisites.iter().filter(|&&earlier| visited.insert(earlier)));
        }
        shards
    }

    /// Returns the entry, if one is due, that lets every voter forget the holders of the acknowledged changes.
    pub fn plan_log_entry(&mut self, state: &State, now: Time) -> Option<Command> {
        if self.unlogged_count >= UNLOGGED_LIMIT.max(self.pending.len() / BACKLOG_DIVISOR) {
            self.log_timer = ProposalTimer::default();
        } else if now < self.logged_at + LOG_INTERVAL_PER_CHANGE * self.pending.len().saturating_as::<u32>() {
            return None;
        }
        if state.unacknowledged.len() <= self.pending.len() || !self.log_timer.claim_proposal(now) {
            return None;
        }
        (self.unlogged_count, self.logged_at) = (0, now);
        Some(Command::Acknowledge { through: state.revision, except: self.list_pending_revisions().collect() })
    }
}
