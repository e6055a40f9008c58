//! Counts the hosts of this shard that each change still waits for, and finds the late ones.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use az::Az;
use epochwall_lease::BACKLOG_TIMEOUT;
use epochwall_protocol::{HostIndex, Revision, SessionId, Time};
use epochwall_state::Change;
use smallvec::SmallVec;

use super::delivery::Deliveries;
use super::host_table::{HostTable, Partition};
use super::messages::AwaitedRange;

/// An index of [`Waits::counts`].
type CountIndex = u32;

/// A host keeps the memory for this many awaited changes once it has confirmed them all.
const RETAINED_CAPACITY: usize = 32;

/// Returns whether the change at `revision` waits for a holder whose live session is `session`. A session that opened after
/// the change replaced the holder, and started from a later state.
pub(crate) fn is_awaited_session(session: Option<SessionId>, revision: Revision) -> bool {
    session.is_some_and(|session| session < SessionId::from_revision(revision))
}

#[derive(Clone, Copy, Debug)]
struct Count {
    revision: Revision,
    /// That of the first item, if the change is a batch.
    first_revision: Revision,
    tracked_at: Time,
    /// The holders, and the hosts' confirmations of earlier changes, that are still outstanding.
    outstanding_count: usize,
    /// The change has rows in [`Waits::dependents`].
    has_dependents: bool,
    /// See [`Change::is_cumulative`].
    is_cumulative: bool,
}

#[derive(Clone, Debug, Default)]
struct HostWaits {
    /// Oldest first.
    counts: SmallVec<[CountIndex; 4]>,
    /// The host is in [`Waits::late_hosts`].
    is_listed: bool,
}

#[derive(Clone, Debug)]
pub(super) struct Waits {
    partition: Partition,
    hosts: HostTable<HostWaits>,
    /// A confirmation finds its changes here without a search.
    counts: Vec<Count>,
    free_counts: Vec<CountIndex>,
    /// The changes that await a host. Later revisions have later times, so this is also the queue of their deadlines.
    pending: BTreeMap<Revision, (CountIndex, Arc<Change>)>,
    /// The later changes that wait for one host's confirmation of a change.
    dependents: BTreeMap<(Revision, HostIndex), Vec<CountIndex>>,
    /// Every host that a change through this revision awaits is in `late_hosts`.
    listed_through: Revision,
    late_hosts: Vec<HostIndex>,
    /// The changes that have stopped awaiting any host since the caller last emptied this.
    pub completed: Vec<Revision>,
}

impl Waits {
    pub fn new(partition: Partition) -> Self {
        Self {
            partition,
            hosts: HostTable::new(partition, Vec::new()),
            counts: Vec::new(),
            free_counts: Vec::new(),
            pending: BTreeMap::new(),
            dependents: BTreeMap::new(),
            listed_through: Revision::ZERO,
            late_hosts: Vec::new(),
            completed: Vec::new(),
        }
    }

    pub fn grow_hosts(&mut self, host_count: usize) {
        self.hosts.grow_hosts(host_count, HostWaits::default);
    }

    /// Call this in revision order, and before any host can have confirmed `revision` to this shard.
    pub fn track_change(&mut self, deliveries: &Deliveries, revision: Revision, change: Arc<Change>, now: Time) {
        let index = self.free_counts.last().copied().unwrap_or(self.counts.len().az::<CountIndex>());
        let mut outstanding_count = 0;
        for &(earlier, host) in change.get_host_prerequisites() {
            if let Some(earlier_index) = self.find_wait(host, earlier) {
                self.counts[earlier_index as usize].has_dependents = true;
                self.dependents.entry((earlier, host)).or_default().push(index);
                outstanding_count += 1;
            }
        }
        for host in change.holders.iter().filter(|&host| self.partition.contains(host)) {
            if is_awaited_session(deliveries.get_session(host), revision) {
                self.hosts[host].counts.push(index);
                outstanding_count += 1;
            }
        }
        if outstanding_count == 0 {
            return self.completed.push(revision);
        }
        let first_revision = change.first_revision.unwrap_or(revision);
        let is_cumulative = change.is_cumulative.is_some();
        let count = Count {
            revision,
            first_revision,
            tracked_at: now,
            outstanding_count,
            has_dependents: false,
            is_cumulative,
        };
        match self.free_counts.pop() {
            Some(_) => self.counts[index as usize] = count,
            None => self.counts.push(count),
        }
        self.pending.insert(revision, (index, change));
    }

    /// Stops waiting for `host` in every change up to `through` that is in no range of `lagging`. Returns when the first
    /// of those waits began, or [`Time::MAX`].
    pub fn confirm_changes(
        &mut self,
        host: HostIndex,
        through: Revision,
        lagging: &[RangeInclusive<Revision>],
    ) -> Time {
        let (indexes, mut since) = (&mut self.hosts[host].counts, Time::MAX);
        indexes.retain(|&mut index| {
            let Count { revision, first_revision, tracked_at, has_dependents, is_cumulative, .. } =
                self.counts[index as usize];
            // A range ends at a gate's version, which can precede the last item of its batch.
            let is_confirmed = revision <= through && !lagging.iter().any(|range| range.contains(&first_revision));
            let is_confirmed =
                is_confirmed && !(is_cumulative && lagging.iter().any(|range| *range.start() <= revision));
            let mut count_down = |index: CountIndex| {
                let count = &mut self.counts[index as usize];
                count.outstanding_count -= 1;
                if count.outstanding_count == 0 {
                    self.pending.remove(&count.revision);
                    self.free_counts.push(index);
                    self.completed.push(count.revision);
                }
            };
            if is_confirmed {
                since = since.min(tracked_at);
                count_down(index);
                if has_dependents {
                    self.dependents.remove(&(revision, host)).into_iter().flatten().for_each(count_down);
                }
            }
            !is_confirmed
        });
        if indexes.is_empty() && indexes.capacity() > RETAINED_CAPACITY {
            indexes.shrink_to_fit();
        }
        since
    }

    /// Returns the hosts that a change has waited for since `cutoff` or longer. `cutoff` must never decrease. Each change's
    /// holders are visited once, when it passes the cutoff.
    pub fn list_late_hosts(&mut self, cutoff: Time) -> &[HostIndex] {
        for (&revision, (index, change)) in self.pending.range(self.listed_through + 1..) {
            if self.counts[*index as usize].tracked_at > cutoff {
                break;
            }
            self.listed_through = revision;
            for host in change.holders.iter().filter(|&host| self.partition.contains(host)) {
                let waits = &mut self.hosts[host];
                if !waits.counts.is_empty() && !std::mem::replace(&mut waits.is_listed, true) {
                    self.late_hosts.push(host);
                }
            }
        }
        self.late_hosts.retain(|&host| {
            let waits = &mut self.hosts[host];
            let oldest = waits.counts.first().map(|&index| self.counts[index as usize].revision);
            waits.is_listed = oldest.is_some_and(|oldest| oldest <= self.listed_through);
            waits.is_listed
        });
        &self.late_hosts
    }

    /// Returns the oldest change that awaits `host`, and since when it has.
    pub fn find_oldest_wait(&self, host: HostIndex) -> Option<(Revision, Time)> {
        let count = &self.counts[*self.hosts[host].counts.first()? as usize];
        Some((count.revision, count.tracked_at))
    }

    pub fn describe_waits(&self, host: HostIndex, received: Revision, now: Time) -> Option<AwaitedRange> {
        let indexes = &self.hosts[host].counts;
        let get_count = |index: &CountIndex| self.counts[*index as usize];
        let overdue_count = indexes.partition_point(|index| now >= get_count(index).tracked_at + BACKLOG_TIMEOUT);
        let received_count = indexes.partition_point(|index| get_count(index).revision <= received);
        let (oldest, since) = self.find_oldest_wait(host)?;
        Some(AwaitedRange {
            oldest,
            since,
            overdue: indexes[..overdue_count].last().map(|index| get_count(index).revision),
            newest: get_count(indexes.last()?).revision,
            unreceived_since: indexes.get(received_count).map(|index| get_count(index).tracked_at),
        })
    }

    /// Returns the hosts that the change at `revision` waits for.
    pub fn list_awaited_hosts(&self, revision: Revision) -> Vec<HostIndex> {
        let Some((_, change)) = self.pending.get(&revision) else { return Vec::new() };
        let waits =
            change.holders.iter().map(|host| (revision, host)).chain(change.get_host_prerequisites().iter().copied());
        waits.filter(|&(revision, host)| self.find_wait(host, revision).is_some()).map(|(_, host)| host).collect()
    }

    /// Returns the count of the change at `revision` if that awaits `host` in this shard.
    fn find_wait(&self, host: HostIndex, revision: Revision) -> Option<CountIndex> {
        let indexes = &self.partition.contains(host).then(|| &self.hosts[host])?.counts;
        Some(indexes[indexes.binary_search_by_key(&revision, |&index| self.counts[index as usize].revision).ok()?])
    }
}
