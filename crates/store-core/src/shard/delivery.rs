//! Gets each host's effects to it. Reliability is end to end: whatever loses or delays an effect, be it a relay, a link
//! or an election, the shard sends it again until the host reports it received.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use az::Az;
use epochwall_pacing::RateLimiter;
use epochwall_protocol::messages::{ChainedEffect, Delivery, Effect, Slot, Supplements};
use epochwall_protocol::timing::{
    RELAY_SUSPICION_TIMEOUT, RETRANSMISSION_BURST, RETRANSMISSION_COST, RETRANSMISSION_DELAY_LIMIT,
};
use epochwall_protocol::{HostIndex, LinkId, Revision, SessionId, Time};

use super::backlogs::Backlogs;
use super::hedging::HedgeDelays;
use super::host_table::{HostTable, Partition};
use super::messages::{AppliedEntry, ShardEvent};
use super::routes::Routes;
use crate::effect_log::{EntryEffects, RecentEntries};
use crate::host_routes::{RelayIndex, Route};
use crate::leader::estimate_transfer_time;

/// An entry is hedged once no more than this many of the shard's hosts, or this fraction of them, lack it.
const STRAGGLER_COUNT: usize = 16;
const STRAGGLER_DIVISOR: usize = 16;
/// After this many postponements, an entry is hedged however many hosts lack it.
const POSTPONEMENT_LIMIT: u32 = 4;
/// A whole state costs as much as this many effects.
const STATE_COST_FACTOR: u32 = 32;
/// A retransmission costs one more effect for each this many bytes.
const EFFECT_COST_BYTES: usize = 16 << 10;

/// All that sending an effect and its confirmation usually touch.
#[derive(Clone, Copy, Debug)]
struct Chain {
    /// What the host has reported to this leader, or 0.
    received: Revision,
    /// That of the host's last effect, or an upper bound of it.
    last_revision: Revision,
    /// The live one, or 0.
    session: SessionId,
    /// The host has a row in [`Deliveries::retransmissions`].
    is_retransmitting: bool,
}

#[derive(Clone, Copy, Debug)]
struct Retransmission {
    /// The host is in [`Deliveries::retransmission_timers`] for this time.
    due_at: Time,
    attempt_count: u32,
}

/// A check that the hosts of a recent entry have received it.
#[derive(Clone, Debug)]
struct Hedge {
    entry: Arc<EntryEffects>,
    /// In this shard.
    host_count: usize,
    postponement_count: u32,
}

#[derive(Clone, Debug)]
pub(super) struct Deliveries {
    partition: Partition,
    pub routes: Routes,
    entries: RecentEntries,
    backlogs: Backlogs,
    chains: HostTable<Chain>,
    retransmissions: BTreeMap<HostIndex, Retransmission>,
    retransmission_timers: BinaryHeap<Reverse<(Time, HostIndex)>>,
    hedges: BTreeMap<(Time, Revision), Hedge>,
    delays: HedgeDelays,
    /// The revision of each large whole state that its host has not confirmed.
    large_states: BTreeMap<HostIndex, Revision>,
    /// Each relay's targets of the effect that is being sent.
    targets: Vec<Vec<(Slot, u64)>>,
    /// The relays whose `targets` are not empty.
    targeted_relays: Vec<RelayIndex>,
    /// Lateness can mean overload, which retransmissions would worsen.
    retransmission_budget: RateLimiter,
    pub retransmission_count: u64,
    pub output: VecDeque<(LinkId, Delivery)>,
    pub events: VecDeque<ShardEvent>,
}

impl Deliveries {
    /// `hosts` has the live session and the last effect of each host of `partition`.
    pub fn new(partition: Partition, hosts: Vec<(Option<SessionId>, Revision)>, entries: RecentEntries) -> Self {
        Self {
            partition,
            routes: Routes::new(partition),
            entries,
            backlogs: Backlogs::default(),
            chains: HostTable::new(
                partition,
                hosts.into_iter().map(|(session, last)| Chain::new(session, last)).collect(),
            ),
            retransmissions: BTreeMap::new(),
            retransmission_timers: BinaryHeap::new(),
            hedges: BTreeMap::new(),
            delays: HedgeDelays::default(),
            large_states: BTreeMap::new(),
            targets: Vec::new(),
            targeted_relays: Vec::new(),
            retransmission_budget: RateLimiter::default(),
            retransmission_count: 0,
            output: VecDeque::new(),
            events: VecDeque::new(),
        }
    }

    /// `revision` is that of the entry which adds the hosts.
    pub fn grow_hosts(&mut self, host_count: usize, revision: Revision) {
        self.chains.grow_hosts(host_count, || Chain::new(None, revision));
        self.routes.grow_hosts(host_count);
    }

    pub fn get_received(&self, host: HostIndex) -> Revision {
        self.chains.find_row(host).map_or(Revision::ZERO, |chain| chain.received)
    }

    pub fn get_session(&self, host: HostIndex) -> Option<SessionId> {
        Some(self.chains[host].session).filter(|&session| session != SessionId::ZERO)
    }

    /// Returns whether anything was sent to the host again since it was last current.
    pub fn is_retransmitting(&self, host: HostIndex) -> bool {
        self.chains[host].is_retransmitting
    }

    /// Returns whether the host has ignored retransmissions on both of its routes.
    pub fn is_silent(&self, host: HostIndex) -> bool {
        self.retransmissions.get(&host).is_some_and(|retransmission| retransmission.attempt_count > 2)
    }

    /// Sends the entry's effects, and follows the chains as the [`EffectLog`](crate::EffectLog) has.
    pub fn handle_entry(&mut self, applied: &AppliedEntry, now: Time) {
        let (revision, partition) = (applied.revision, self.partition);
        self.entries.remove_entries_through(applied.log_start);
        if let Some(entry) = &applied.effects {
            self.entries.push_entry(entry.clone());
            self.send_entry(entry, now);
            self.backlogs.record_entry(entry, |host| self.chains[host].last_revision == revision);
        }
        for &(host, session) in applied.sessions.iter().filter(|(host, _)| partition.contains(*host)) {
            let chain = &mut self.chains[host];
            (chain.session, chain.last_revision) = (session.unwrap_or(SessionId::ZERO), revision);
            self.routes.handle_session_change(host);
            self.backlogs.remove_backlog(host);
        }
        if applied.ends_every_chain {
            self.chains.iter_mut().for_each(|chain| chain.last_revision = revision);
            self.backlogs = Backlogs::default();
        }
    }

    fn send_entry(&mut self, entry: &Arc<EntryEffects>, now: Time) {
        let (revision, partition, mut host_count) = (entry.revision, self.partition, 0);
        for &host in entry.omitted_hosts.iter().filter(|host| partition.contains(**host)) {
            self.chains[host].last_revision = revision;
        }
        let rows =
            entry.supplements.as_ref().map_or(Vec::new(), |table| table.list_rows(|host| partition.contains(host)));
        // By relay, the rows of `Supplements::targets` for one effect.
        let mut supplemented = BTreeMap::<RelayIndex, Vec<_>>::new();
        for addressed in &entry.effects {
            for &(host, previous) in addressed.hosts.iter().filter(|(host, _)| partition.contains(*host)) {
                host_count += 1;
                let chain = &mut self.chains[host];
                chain.last_revision = revision;
                let Some(route) = self.routes.choose_route(host, chain.received < previous) else { continue };
                let own_rows = rows[rows.partition_point(|&(other, _)| other < host)..].iter();
                let mut numbers = own_rows.map_while(|&(other, number)| (other == host).then_some(number)).peekable();
                match numbers.peek() {
                    None => self.add_target(route, revision - previous),
                    Some(_) => (supplemented.entry(route.relay).or_default())
                        .extend(numbers.map(|number| (route.slot, revision - previous, number))),
                }
            }
            self.flush_targets(&addressed.effect);
            while let Some(((relay, targets), table)) = supplemented.pop_first().zip(entry.supplements.as_ref()) {
                let mut delivery = Delivery::new(addressed.effect.clone(), Vec::new());
                *delivery.supplements = Some(Supplements { announcements: table.announcements.clone(), targets });
                self.output.push_back((self.routes.get_link(relay), delivery));
            }
        }
        if host_count > 0 {
            let due_at = now + self.delays.get_delay(entry.count_hosts());
            self.hedges.insert((due_at, revision), Hedge { entry: entry.clone(), host_count, postponement_count: 0 });
        }
    }

    pub fn record_received(&mut self, host: HostIndex, revision: Revision, now: Time) {
        if !self.large_states.is_empty() && self.large_states.get(&host).is_some_and(|&sent| revision >= sent) {
            self.large_states.remove(&host);
            self.events.push_back(ShardEvent::StateReceived(host, revision));
        }
        let chain = &mut self.chains[host];
        // A current host answers a whole state with the revision that it had, which must also stop its timer.
        if revision <= chain.received && chain.received < chain.last_revision {
            return;
        }
        chain.received = revision.max(chain.received);
        let is_behind = chain.received < chain.last_revision;
        self.backlogs.record_received(host, chain.received);
        // The hedges have skipped this host, so its own timer must run until it is current.
        if self.stop_timer(host).is_some() && is_behind {
            self.start_timer(host, now + self.delays.get_backoff(1), 0);
        }
    }

    /// Sends at once what the host lacks, because its route is new or has failed.
    pub fn resume_host(&mut self, host: HostIndex, now: Time) {
        self.retransmit_effects(host, 0, now);
    }

    /// Resumes the host unless its primary relay shows first that it is current. A new leader gets each relay's last
    /// report, and that of a secondary relay is as old as the last effect that it carried.
    pub fn schedule_resumption(&mut self, host: HostIndex, now: Time) {
        if !self.is_current(host) {
            let due_at = self.stop_timer(host).map_or(Time::MAX, |retransmission| retransmission.due_at);
            self.start_timer(host, due_at.min(now + RELAY_SUSPICION_TIMEOUT), 0);
        }
    }

    /// Like [`Self::resume_host`], for a host or a relay that is merely late.
    pub fn hedge_host(&mut self, host: HostIndex, now: Time) {
        match self.has_budget(host, now) {
            true => self.retransmit_and_charge(host, 0, now),
            false => self.start_timer(host, now, 0),
        }
    }

    /// Sends a whole state on every route, because any of them may lead to the process that opened a session. A large one
    /// first takes only the best, because two copies would take twice as long on the host's own link.
    pub fn send_state(&mut self, host: HostIndex, effect: &Arc<Effect>, backlog_limit_bytes: Option<usize>) {
        let routes = match backlog_limit_bytes.is_some() && !self.large_states.contains_key(&host) {
            true => Vec::from_iter(self.routes.choose_route(host, false)),
            false => Vec::from_iter(self.routes.list_routes(host)),
        };
        for route in routes {
            self.add_target(route, effect.revision - Revision::ZERO);
        }
        self.flush_targets(effect);
        if let Some(limit_bytes) = backlog_limit_bytes {
            self.large_states.insert(host, effect.revision);
            // An earlier state may still arrive, and the host then needs the effects that follow that one.
            if !self.backlogs.has_backlog(host) {
                self.start_backlog(host, effect.revision, limit_bytes);
            }
        }
    }

    /// Sends the first part of a chain that is too long for one retransmission, and keeps the rest.
    pub fn send_backlog(&mut self, host: HostIndex, limit_bytes: usize, now: Time) {
        let Chain { received, last_revision, .. } = self.chains[host];
        self.start_backlog(host, received, limit_bytes);
        // A new route resumes the host.
        let Some(route) = self.routes.get_selected_route(host).filter(|_| !self.is_current(host)) else {
            return self.backlogs.remove_backlog(host);
        };
        match self.backlogs.list_effects(host, received, last_revision) {
            Some(chain) => {
                let effect_count = self.send_chain(host, route, &chain, 1, now);
                self.charge_retransmission(effect_count, now);
            }
            None => self.retry_after(host, RETRANSMISSION_DELAY_LIMIT, now),
        }
    }

    fn start_backlog(&mut self, host: HostIndex, start: Revision, limit_bytes: usize) {
        let chain = self.entries.list_chain(host, start, self.chains[host].last_revision, usize::MAX);
        self.backlogs.start_backlog(host, start, chain, limit_bytes);
    }

    pub fn retry_after(&mut self, host: HostIndex, timeout: Duration, now: Time) {
        let attempt_count = self.stop_timer(host).map_or(0, |retransmission| retransmission.attempt_count);
        self.start_timer(host, now + timeout, attempt_count);
    }

    pub fn get_next_deadline(&self) -> Option<Time> {
        let hedge_at = self.hedges.first_key_value().map(|((time, _), _)| *time);
        let budget_at = self.retransmission_budget.get_available_time(RETRANSMISSION_BURST);
        hedge_at
            .into_iter()
            .chain(self.retransmission_timers.peek().map(|Reverse((time, _))| budget_at.max(*time)))
            .min()
    }

    pub fn handle_timeout(&mut self, now: Time) {
        // Without budget, the due hosts wait in order. So none starves, and after a burst none waits longer than the budget does.
        while let Some(&Reverse((due_at, host))) = self.retransmission_timers.peek().filter(|timer| timer.0.0 <= now) {
            let retransmission = self.retransmissions.get(&host).filter(|it| it.due_at == due_at).copied();
            if retransmission.is_some() && !self.has_budget(host, now) {
                break;
            }
            self.retransmission_timers.pop();
            if let Some(retransmission) = retransmission {
                self.retransmit_and_charge(host, retransmission.attempt_count, now);
            }
        }
        while let Some(hedge) = self.hedges.first_entry().filter(|hedge| hedge.key().0 <= now) {
            let hedge = hedge.remove();
            self.hedge_entry(hedge, now);
        }
    }

    fn hedge_entry(&mut self, mut hedge: Hedge, now: Time) {
        let (revision, width) = (hedge.entry.revision, hedge.entry.count_hosts());
        // A host that is already late has its own timer, and says nothing about the usual delay.
        let is_late = |host: &HostIndex| self.chains[*host].received < revision && !self.is_retransmitting(*host);
        let hosts = hedge.entry.list_hosts().filter(|&host| self.partition.contains(host));
        let late_hosts: Vec<_> = hosts.filter(is_late).collect();
        let routed_count = late_hosts.iter().filter_map(|&host| self.routes.get_selected_route(host)).count();
        if hedge.postponement_count == 0 {
            self.delays.record_result(width, routed_count > 0);
        }
        // An entry that many hosts lack is usually still being sent.
        if routed_count > STRAGGLER_COUNT.max(hedge.host_count / STRAGGLER_DIVISOR)
            && hedge.postponement_count < POSTPONEMENT_LIMIT
        {
            let delay = self.delays.get_delay(width) * (1 << hedge.postponement_count) / 2;
            hedge.postponement_count += 1;
            self.hedges.insert((now + delay, revision), hedge);
        } else {
            late_hosts.into_iter().for_each(|host| self.hedge_host(host, now));
        }
    }

    /// Returns whether a retransmission to `host` may start now.
    fn has_budget(&self, host: HostIndex, now: Time) -> bool {
        self.retransmission_budget.is_available(RETRANSMISSION_BURST, now) || self.is_current(host)
    }

    fn retransmit_and_charge(&mut self, host: HostIndex, attempt_count: u32, now: Time) {
        let effect_count = self.retransmit_effects(host, attempt_count, now);
        self.charge_retransmission(effect_count, now);
    }

    /// The shards have equal parts of the budget.
    fn charge_retransmission(&mut self, effect_count: u32, now: Time) {
        let cost = RETRANSMISSION_COST * effect_count * self.partition.count.get().az::<u32>();
        self.retransmission_budget.charge(cost, now);
    }

    fn is_current(&self, host: HostIndex) -> bool {
        self.chains[host].received >= self.chains[host].last_revision || self.get_session(host).is_none()
    }

    /// `attempt_count` retransmissions have preceded this one. Returns the cost, in effects.
    fn retransmit_effects(&mut self, host: HostIndex, attempt_count: u32, now: Time) -> u32 {
        self.stop_timer(host);
        if self.is_current(host) {
            return 0;
        }
        // A new route resumes the host.
        let Some(route) = self.routes.switch_route(host) else { return 0 };
        let Chain { received, last_revision, .. } = self.chains[host];
        let backlog = self.backlogs.list_effects(host, received, last_revision);
        let Some(chain) = backlog.or_else(|| self.entries.list_effects(host, received, last_revision)) else {
            self.events.push_back(ShardEvent::ChainMissing { host, received });
            return STATE_COST_FACTOR;
        };
        self.send_chain(host, route, &chain, attempt_count.saturating_add(1), now)
    }

    /// Returns the cost, in effects.
    fn send_chain(
        &mut self,
        host: HostIndex,
        route: Route,
        chain: &[ChainedEffect],
        attempt_count: u32,
        now: Time,
    ) -> u32 {
        for link in chain {
            self.add_target(route, link.effect.revision - link.previous);
            self.flush_targets(&link.effect);
        }
        self.retransmission_count += 1;
        let size_bytes: usize = chain.iter().map(|link| link.effect.estimate_size_bytes()).sum();
        let cost_count = size_bytes / EFFECT_COST_BYTES;
        let backoff = self.delays.get_backoff(attempt_count) + estimate_transfer_time(cost_count * EFFECT_COST_BYTES);
        self.start_timer(host, now + backoff, attempt_count);
        (chain.len() + cost_count).az::<u32>()
    }

    fn start_timer(&mut self, host: HostIndex, due_at: Time, attempt_count: u32) {
        self.chains[host].is_retransmitting = true;
        self.retransmissions.insert(host, Retransmission { due_at, attempt_count });
        self.retransmission_timers.push(Reverse((due_at, host)));
    }

    fn stop_timer(&mut self, host: HostIndex) -> Option<Retransmission> {
        std::mem::take(&mut self.chains[host].is_retransmitting).then(|| self.retransmissions.remove(&host))?
    }

    /// `distance` leads from the effect's revision back to that of the host's preceding one.
    fn add_target(&mut self, route: Route, distance: u64) {
        let index = route.relay as usize;
        if self.targets.len() <= index {
            self.targets.resize_with(index + 1, Vec::new);
        }
        if self.targets[index].is_empty() {
            self.targeted_relays.push(route.relay);
        }
        self.targets[index].push((route.slot, distance));
    }

    /// Copies the targets, so that each list is allocated once and at its size.
    fn flush_targets(&mut self, effect: &Arc<Effect>) {
        for relay in self.targeted_relays.drain(..) {
            let targets = self.targets[relay as usize].drain(..).collect();
            self.output.push_back((self.routes.get_link(relay), Delivery::new(effect.clone(), targets)));
        }
    }
}

impl Chain {
    fn new(session: Option<SessionId>, last_revision: Revision) -> Self {
        let session = session.unwrap_or(SessionId::ZERO);
        Self { received: Revision::ZERO, last_revision, session, is_retransmitting: false }
    }
}
