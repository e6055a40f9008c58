//! The leader's work for each host of each change: it chooses routes, sends and hedges effects, and counts confirmations.
//!
//! A shard has a fixed part of the hosts. It reads no replicated state, and shares only immutable [messages] with the
//! [leader](crate::leader), which alone fences a host, ends a session or acknowledges a change. What a shard reports as
//! confirmed stays true, so a delay of its messages costs only time.

mod backlogs;
mod delivery;
mod hedging;
mod host_table;
pub(crate) mod messages;
mod preparations;
mod routes;
mod waits;

use epochwall_lease::LISTING_DELAY;
use epochwall_protocol::messages::{Delivery, RelayTiming};
use epochwall_protocol::{HostIndex, LinkId, Revision, Time};

use self::delivery::Deliveries;
pub(crate) use self::host_table::Partition;
pub use self::host_table::{ShardCount, ShardIndex};
use self::messages::{
    AppliedEntry, Confirmations, Generation, HostProgress, Probe, ProbeAnswer, Receipt, ShardCommand, ShardEvent,
    ShardStart,
};
pub use self::messages::{ToLeader, ToShard};
use self::preparations::Preparations;
use self::waits::Waits;
pub(crate) use self::waits::is_awaited_session;
use crate::leader::LastHop;

#[derive(Clone, Debug)]
pub enum ShardAction {
    /// Pass this to the link's [`RelayQueues`](crate::RelayQueues), in order.
    Deliver(LinkId, Delivery),
    /// Pass this to [`StoreNode::handle_shard_message`](crate::StoreNode::handle_shard_message), in order.
    SendToLeader(ToLeader),
}

/// Idle until a leader starts it.
#[derive(Clone, Debug, Default)]
pub struct Shard(Option<Box<ActiveShard>>);

/// Lets a status query read each shard. No decision of the leader depends on this.
pub trait ShardReader {
    /// Calls `read` once.
    fn read_shard(&self, index: ShardIndex, read: &mut dyn FnMut(&Shard));
}

#[derive(Clone, Debug)]
pub(crate) struct ActiveShard {
    generation: Generation,
    partition: Partition,
    /// That of the last entry.
    revision: Revision,
    /// That of the last change whose holders are counted.
    tracked_through: Revision,
    deliveries: Deliveries,
    waits: Waits,
    preparations: Preparations,
    /// For [`ProbeAnswer::served_since`].
    served_since: Time,
}

impl Shard {
    pub fn handle_message(&mut self, ToShard(command): ToShard, now: Time) {
        match (command, &mut self.0) {
            (ShardCommand::Start(start), _) => self.0 = Some(Box::new(ActiveShard::new(*start))),
            (ShardCommand::Stop, _) => self.0 = None,
            (command, Some(shard)) => shard.handle_command(command, now),
            (_, None) => {}
        }
    }

    pub fn poll_action(&mut self) -> Option<ShardAction> {
        let shard = self.0.as_mut()?;
        if let Some(event) = shard.deliveries.events.pop_front() {
            let message = ToLeader { generation: shard.generation, shard: shard.partition.index, event };
            return Some(ShardAction::SendToLeader(message));
        }
        shard.deliveries.output.pop_front().map(|(link, delivery)| ShardAction::Deliver(link, delivery))
    }

    /// Returns when [`Self::handle_timeout`] is next due. Any other call can change it.
    pub fn get_next_deadline(&self) -> Option<Time> {
        self.0.as_ref()?.deliveries.get_next_deadline()
    }

    /// Handle the waiting messages first, so that an effect whose confirmation has arrived is not sent again.
    pub fn handle_timeout(&mut self, now: Time) {
        if let Some(shard) = &mut self.0 {
            shard.deliveries.handle_timeout(now);
        }
    }

    /// Returns `None` unless the leader with `generation` has started the shard.
    pub(crate) fn find_active(&self, generation: Generation) -> Option<&ActiveShard> {
        self.0.as_deref().filter(|shard| shard.generation == generation)
    }
}

impl ActiveShard {
    fn new(ShardStart { generation, partition, revision, host_count, hosts, entries }: ShardStart) -> Self {
        let mut shard = Self {
            generation,
            partition,
            revision,
            tracked_through: Revision::ZERO,
            deliveries: Deliveries::new(partition, hosts, entries),
            waits: Waits::new(partition),
            preparations: Preparations::default(),
            served_since: Time::MAX,
        };
        shard.grow_hosts(host_count);
        shard
    }

    /// Returns the revision through which the host has reported its effects received to this shard, or 0.
    pub fn get_received(&self, host: HostIndex) -> Revision {
        self.deliveries.get_received(host)
    }

    pub fn get_retransmission_count(&self) -> u64 {
        self.deliveries.retransmission_count
    }

    /// Returns `None` if the shard has not been told of the change yet.
    pub fn list_awaited_hosts(&self, revision: Revision) -> Option<Vec<HostIndex>> {
        (revision <= self.tracked_through).then(|| self.waits.list_awaited_hosts(revision))
    }

    fn handle_command(&mut self, command: ShardCommand, now: Time) {
        let deliveries = &mut self.deliveries;
        match command {
            ShardCommand::Start(_) | ShardCommand::Stop => unreachable!("Shard::handle_message handles {command:?}"),
            ShardCommand::Entry(entry) => self.handle_entry(&entry, now),
            ShardCommand::Track(revision, change) => {
                self.tracked_through = revision;
                self.waits.track_change(deliveries, revision, change, now);
                self.report_completions(None, &[]);
            }
            ShardCommand::Fence(host, revision) => {
                self.waits.confirm_changes(host, revision, &[]);
                self.report_completions(Some(LastHop::Fence(host)), &[]);
            }
            ShardCommand::AddRelay(relay, link) => deliveries.routes.add_relay(relay, link),
            ShardCommand::RemoveRelay(relay) => {
                deliveries.routes.remove_relay(relay).into_iter().for_each(|host| deliveries.resume_host(host, now));
            }
            ShardCommand::SetHealth(relay, health) => {
                let hosts = deliveries.routes.set_health(relay, health);
                hosts.into_iter().for_each(|host| deliveries.hedge_host(host, now));
            }
            ShardCommand::Attach { host, route, is_primary } => deliveries.routes.attach_host(host, route, is_primary),
            ShardCommand::Detach { host, route } => {
                if deliveries.routes.detach_host(host, route) {
                    deliveries.resume_host(host, now);
                }
            }
            ShardCommand::Report(receipt) => self.handle_receipt(&receipt, now),
            ShardCommand::Confirmations(confirmations) => self.handle_confirmations(&confirmations, now),
            ShardCommand::SendState { host, effect, timeout, backlog_limit_bytes } => {
                deliveries.send_state(host, &effect, backlog_limit_bytes);
                deliveries.retry_after(host, timeout, now);
            }
            ShardCommand::KeepBacklog(host, limit_bytes) => deliveries.send_backlog(host, limit_bytes, now),
            ShardCommand::RetryAfter(host, timeout) => deliveries.retry_after(host, timeout, now),
            ShardCommand::Probe(probe) => {
                self.preparations.expire_waits(deliveries, now);
                let answer = self.answer_probe(*probe, now);
                self.deliveries.events.push_back(ShardEvent::LateHosts(answer));
            }
        }
        self.deliveries.events.extend(self.preparations.take_completed().map(ShardEvent::Prepared));
    }

    fn handle_entry(&mut self, entry: &AppliedEntry, now: Time) {
        let partition = self.partition;
        self.revision = entry.revision;
        self.grow_hosts(entry.host_count);
        self.deliveries.handle_entry(entry, now);
        for &(host, _) in entry.sessions.iter().filter(|(host, _)| partition.contains(*host)) {
            self.waits.confirm_changes(host, Revision::MAX, &[]);
            self.preparations.confirm_host(host, Revision::MAX, &[]);
            self.report_completions(Some(LastHop::SessionEnd(host)), &[]);
        }
        if entry.is_preparation {
            let hosts = entry.effects.iter().flat_map(|effects| effects.list_hosts());
            self.preparations.track_preparation(entry.revision, hosts.filter(|&host| partition.contains(host)), now);
        }
    }

    fn handle_receipt(&mut self, receipt: &Receipt, now: Time) {
        let &Receipt { host, route, session, received, .. } = receipt;
        let (lagging, preparing, timings) = (receipt.details.as_ref())
            .map_or_else(Default::default, |it| (&it.lagging[..], &it.preparing[..], &it.timings[..]));
        self.served_since = self.served_since.min(self.waits.confirm_changes(host, received, lagging));
        self.preparations.confirm_host(host, received, preparing);
        self.report_host_completions(host, self.deliveries.routes.get_link(route.relay), timings);
        self.deliveries.record_received(host, received, now);
        match self.deliveries.routes.record_session(host, route, session) {
            Some(candidate) if candidate.is_primary => self.deliveries.resume_host(host, now),
            Some(_) => self.deliveries.schedule_resumption(host, now),
            None => {}
        }
    }

    fn handle_confirmations(&mut self, Confirmations { link, groups, timings }: &Confirmations, now: Time) {
        let Some(relay) = self.deliveries.routes.find_relay(*link) else { return };
        let last_revision = self.revision;
        for group in groups.iter().filter(|group| group.revision <= last_revision) {
            for &slot in &group.slots {
                let Some(host) = self.deliveries.routes.find_host(relay, slot) else { continue };
                self.served_since = self.served_since.min(self.waits.confirm_changes(host, group.revision, &[]));
                self.preparations.confirm_host(host, group.revision, &[]);
                self.report_host_completions(host, *link, timings);
                self.deliveries.record_received(host, group.revision, now);
            }
        }
    }

    fn report_host_completions(&mut self, host: HostIndex, relay: LinkId, timings: &[(Revision, RelayTiming)]) {
        if !self.waits.completed.is_empty() {
            let is_retransmitted = self.deliveries.is_retransmitting(host);
            self.report_completions(Some(LastHop::Report { host, relay, is_retransmitted }), timings);
        }
    }

    fn report_completions(&mut self, last_hop: Option<LastHop>, timings: &[(Revision, RelayTiming)]) {
        for revision in self.waits.completed.drain(..) {
            let timing = timings.iter().find(|(other, _)| *other == revision).map(|&(_, timing)| timing);
            let event = ShardEvent::Confirmed { revision, last_hop, timing: timing.unwrap_or_default() };
            self.deliveries.events.push_back(event);
        }
    }

    fn answer_probe(&mut self, probe: Probe, now: Time) -> ProbeAnswer {
        let mut hosts = now.checked_sub(LISTING_DELAY).map_or(Vec::new(), |it| self.waits.list_late_hosts(it).to_vec());
        let (mut sampled_counts, mut long_wait_count, mut unsampled_count) = ([0, 0], 0, 0);
        hosts.retain(|&host| {
            let Some((oldest, since)) = self.waits.find_oldest_wait(host) else { return false };
            long_wait_count += usize::from(now >= since + probe.long_wait);
            let sampled_count = &mut sampled_counts[usize::from(self.get_received(host) < oldest)];
            if *sampled_count < probe.sample_size && probe.watched_hosts.binary_search(&host).is_err() {
                *sampled_count += 1;
                return true;
            }
            let is_overdue = now >= since + probe.sampling_timeout;
            let is_deferred =
                probe.deferral.as_ref().is_some_and(|it| since >= it.start && !it.exempt_hosts.contains(host));
            unsampled_count += usize::from(is_overdue);
            is_overdue && !is_deferred
        });
        hosts.extend(probe.watched_hosts);
        hosts.sort_unstable();
        hosts.dedup();
        let describe_host = |host| {
            let (session, received) = (self.deliveries.get_session(host)?, self.get_received(host));
            Some(HostProgress { host, session, received, awaited: self.waits.describe_waits(host, received, now) })
        };
        let hosts = hosts.into_iter().filter_map(describe_host).collect();
        let served_since = Some(std::mem::replace(&mut self.served_since, Time::MAX)).filter(|&time| time < Time::MAX);
        ProbeAnswer { hosts, long_wait_count, unsampled_count, served_since }
    }

    fn grow_hosts(&mut self, host_count: usize) {
        self.deliveries.grow_hosts(host_count, self.revision);
        self.waits.grow_hosts(host_count);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use epochwall_protocol::SessionId;
    use epochwall_state::Change;

    use super::messages::Deferral;
    use super::*;

    #[test]
    fn mass_of_late_hosts_is_sampled_until_the_sampling_timeout() {
        let (host_count, partition) = (1_000, Partition { count: ShardCount::from_limit(1), index: 0 });
        let hosts = vec![(Some(SessionId(1)), Revision(2)); host_count];
        let (revision, entries) = (Revision(2), Default::default());
        let mut shard = ActiveShard::new(ShardStart { generation: 1, partition, revision, host_count, hosts, entries });
        let change = Change { holders: partition.list_hosts(host_count).collect(), ..Change::default() };
        shard.handle_command(ShardCommand::Track(revision, Arc::new(change)), Time::ZERO);
        // These hosts are building their indexes.
        (0..100).for_each(|host| shard.deliveries.record_received(host, revision, Time::ZERO));
        let sampling_timeout = Duration::from_secs(1);
        let count_hosts = |shard: &mut ActiveShard, now| {
            let (watched_hosts, long_wait) = (vec![100], sampling_timeout);
            let probe = Probe { watched_hosts, sample_size: 10, sampling_timeout, deferral: None, long_wait };
            let hosts = shard.answer_probe(probe, now).hosts;
            [true, false].map(|has_change| hosts.iter().filter(|it| (it.received == revision) == has_change).count())
        };
        assert_eq!(count_hosts(&mut shard, LISTING_DELAY / 2), [0, 1]);
        assert_eq!(count_hosts(&mut shard, LISTING_DELAY), [10, 11]);
        assert_eq!(count_hosts(&mut shard, sampling_timeout), [100, 900]);
        for (start, expected_count) in [(Time::ZERO, 22), (Time::from_nanos(1), 1_000)] {
            let deferral = Some(Deferral { start, exempt_hosts: Arc::new([50, 500].into_iter().collect()) });
            let (watched_hosts, long_wait) = (Vec::new(), sampling_timeout);
            let probe = Probe { watched_hosts, sample_size: 10, sampling_timeout, deferral, long_wait };
            let answer = shard.answer_probe(probe, sampling_timeout);
            assert_eq!((answer.hosts.len(), answer.long_wait_count), (expected_count, 1_000));
        }
        (1..1_000).for_each(|host| shard.handle_command(ShardCommand::Fence(host, revision), sampling_timeout));
        assert_eq!(count_hosts(&mut shard, sampling_timeout), [1, 1]);
    }
}
