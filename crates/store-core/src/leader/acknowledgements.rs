//! Tracks which hosts each change still waits for.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use az::SaturatingAs;
use epochwall_protocol::{HostIndex, Revision, SessionId, Time};
use epochwall_state::command::Command;
use epochwall_state::{Change, State};
use smallvec::SmallVec;

use super::proposals::ProposalTimer;

/// This many acknowledgements are logged at the next tick, so that applying that entry stays short.
const UNLOGGED_LIMIT: usize = 256;
/// That entry lists every pending change, so with a large backlog it waits for acknowledgements of this fraction of it, or
/// for [`LOG_INTERVAL_PER_CHANGE`] for each pending change.
const BACKLOG_DIVISOR: usize = 4;
const LOG_INTERVAL_PER_CHANGE: Duration = Duration::from_micros(100);

#[derive(Clone, Debug, Default)]
pub(super) struct Acknowledgements {
    pending: BTreeMap<Revision, PendingChange>,
    /// The changes that wait for each host, oldest first.
    awaited: Vec<SmallVec<[Revision; 2]>>,
    /// The changes that were acknowledged since the last call of `take_completed`, each with its time of tracking.
    completed: Vec<(Revision, Time)>,
    log_timer: ProposalTimer,
    logged_at: Time,
    /// The number of changes that were acknowledged since the last proposal to log that.
    unlogged_count: usize,
}

#[derive(Clone, Debug)]
struct PendingChange {
    change: Arc<Change>,
    tracked_at: Time,
    /// The holders and prerequisites that are still outstanding.
    outstanding_count: usize,
    /// The later changes that have this one as a prerequisite.
    dependents: Vec<Revision>,
    /// The later changes that wait only for one host's confirmation of this one.
    host_dependents: BTreeMap<HostIndex, Vec<Revision>>,
}

impl Acknowledgements {
    pub fn grow_hosts(&mut self, host_count: usize) {
        self.awaited.resize_with(host_count, SmallVec::new);
    }

    /// Call this in revision order, and before any host can have confirmed `revision` to this leader.
    pub fn track_change(&mut self, state: &State, revision: Revision, change: &Arc<Change>, now: Time) {
        let mut outstanding_count = 0;
        for host in change.holders.iter() {
            // A session that opened after the change replaced the holder, and started from a later state.
            if state.get_session_id(host).is_some_and(|session| session < SessionId::from_revision(revision)) {
                self.awaited[host as usize].push(revision);
                outstanding_count += 1;
            }
        }
        for prerequisite in &change.prerequisites {
            if let Some(earlier) = self.pending.get_mut(prerequisite) {
                earlier.dependents.push(revision);
                outstanding_count += 1;
            }
        }
        for &(earlier, host) in change.get_host_prerequisites() {
            if self.is_awaited(host, earlier) {
                let earlier = self.pending.get_mut(&earlier).expect("an awaited change is pending");
                earlier.host_dependents.entry(host).or_default().push(revision);
                outstanding_count += 1;
            }
        }
        if outstanding_count > 0 {
            let (change, dependents, host_dependents) = (change.clone(), Vec::new(), BTreeMap::new());
            let pending = PendingChange { change, tracked_at: now, outstanding_count, dependents, host_dependents };
            self.pending.insert(revision, pending);
        }
    }

    /// Stops waiting for `host` in every change up to `through` that is in no range of `lagging`.
    pub fn confirm_changes(&mut self, host: HostIndex, through: Revision, lagging: &[RangeInclusive<Revision>]) {
        let mut awaited = std::mem::take(&mut self.awaited[host as usize]);
        awaited.retain(|revision| {
            // A range ends at a gate's version, which can precede the last item of its batch.
            let get_first_revision = || self.pending[revision].change.first_revision.unwrap_or(*revision);
            let is_confirmed =
                *revision <= through && !lagging.iter().any(|range| range.contains(&get_first_revision()));
            if is_confirmed {
                self.count_down(*revision, host);
            }
            !is_confirmed
        });
        if !awaited.is_empty() {
            self.awaited[host as usize] = awaited;
        }
    }

    fn is_awaited(&self, host: HostIndex, revision: Revision) -> bool {
        self.awaited[host as usize].binary_search(&revision).is_ok()
    }

    /// Removes `host` from the outstanding items of a change, and one item from each change that this completes a prerequisite of.
    fn count_down(&mut self, revision: Revision, host: HostIndex) {
        let mut revisions: SmallVec<[Revision; 4]> = SmallVec::from_elem(revision, 1);
        let mut confirming_host = Some(host);
        while let Some(revision) = revisions.pop() {
            let pending = self.pending.get_mut(&revision).expect("an awaited change is pending");
            revisions.extend(
                confirming_host.take().and_then(|host| pending.host_dependents.remove(&host)).unwrap_or_default(),
            );
            pending.outstanding_count -= 1;
            if pending.outstanding_count == 0 {
                revisions.extend(pending.dependents.drain(..));
                self.completed.push((revision, pending.tracked_at));
                self.pending.remove(&revision);
                self.unlogged_count += 1;
            }
        }
    }

    pub fn has_completed(&self) -> bool {
        !self.completed.is_empty()
    }

    pub fn take_completed(&mut self) -> Vec<(Revision, Time)> {
        std::mem::take(&mut self.completed)
    }

    pub fn is_pending(&self, revision: Revision) -> bool {
        self.pending.contains_key(&revision)
    }

    /// Returns the revisions that are not yet acknowledged, oldest first.
    pub fn list_pending_revisions(&self) -> impl ExactSizeIterator<Item = Revision> {
        self.pending.keys().copied()
    }

    /// Returns when the pending change at `revision` began to wait.
    pub fn get_start_time(&self, revision: Revision) -> Option<Time> {
        self.pending.get(&revision).map(|pending| pending.tracked_at)
    }

    /// Returns the changes that wait for `host`, oldest first.
    pub fn get_awaited_revisions(&self, host: HostIndex) -> &[Revision] {
        &self.awaited[host as usize]
    }

    /// Returns the hosts that a change has waited for since `cutoff` or longer.
    pub fn list_late_hosts(&self, cutoff: Time) -> Vec<HostIndex> {
        let is_old = |pending: &PendingChange| pending.tracked_at <= cutoff;
        if !self.pending.values().next().is_some_and(is_old) {
            return Vec::new();
        }
        let is_late = |awaited: &SmallVec<_>| awaited.first().is_some_and(|oldest| is_old(&self.pending[oldest]));
        (0..).zip(&self.awaited).filter(|(_, awaited)| is_late(awaited)).map(|(host, _)| host).collect()
    }

    /// Returns the number of a pending change's holders, and the hosts that it or its prerequisites wait for.
    pub fn list_awaited_hosts(&self, revision: Revision) -> Option<(usize, BTreeSet<HostIndex>)> {
        let holder_count = self.pending.get(&revision)?.change.holders.len();
        let mut hosts = BTreeSet::new();
        let mut visited = BTreeSet::new();
        let mut revisions = vec![revision];
        while let Some(revision) = revisions.pop() {
            let Some(pending) = self.pending.get(&revision) else { continue };
            hosts.extend(pending.change.holders.iter().filter(|&host| self.is_awaited(host, revision)));
            let host_prerequisites = pending.change.get_host_prerequisites().iter();
            hosts.extend(
                host_prerequisites.filter_map(|&(earlier, host)| self.is_awaited(host, earlier).then_some(host)),
            );
            revisions.extend(pending.change.prerequisites.iter().filter(|&&earlier| visited.insert(earlier)));
        }
        Some((holder_count.max(hosts.len()), hosts))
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
