//! Gets each host's effects to it. Reliability is end to end: whatever loses or delays an effect, be it a relay, a link
//! or an election, the leader sends it again until the host reports it received.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::sync::Arc;

use az::Az;
use epochwall_pacing::RateLimiter;
use epochwall_policy::Id;
use epochwall_protocol::lineage::Position;
use epochwall_protocol::messages::{
    ChainedEffect, Delivery, Effect, EffectKind, HostState, MAX_EFFECT_BYTES, RuleChanges,
};
use epochwall_protocol::timing::{
    LEADER_MESSAGE_BURST, LEADER_MESSAGE_COST, RELAY_SUSPICION_TIMEOUT, RETRANSMISSION_BURST, RETRANSMISSION_COST,
    RETRANSMISSION_DELAY_LIMIT,
};
use epochwall_protocol::{HostIndex, Revision, Time};
use epochwall_state::{State, Tables};

use super::hedging::HedgeDelays;
use super::large_states::{LARGE_STATE_BYTES, LargeStates, StateKey, estimate_transfer_time};
use super::routes::{RelayIndex, Route, Routes};
use crate::{EffectLog, HostStateBuilder, Replica, may_state_exceed};

/// The number of whole host states, of about 80 µs each, that are built between two other events.
const STATE_BATCH_SIZE: usize = 8;
/// The most that one batch of host events has built.
const STATE_BATCH_LIMIT: usize = 256;
/// One event builds this much of a whole state. The rest follows in later events.
const STATE_STEP_BYTES: usize = 10 << 20;
/// A larger batch for one relay is split, so that it stays far below the link's message limit.
const BATCH_DELIVERY_LIMIT: usize = 512;
/// Only a batch of one effect is larger.
const BATCH_LIMIT_BYTES: usize = 4 << 20;

/// An entry is hedged once no more than this many of its hosts, or this fraction of them, lack it.
const STRAGGLER_COUNT: usize = 16;
const STRAGGLER_DIVISOR: usize = 16;
/// After this many postponements, an entry is hedged however many hosts lack it.
const POSTPONEMENT_LIMIT: u32 = 4;
/// A whole state costs as much as this many effects.
const STATE_COST_FACTOR: u32 = 32;
/// A retransmission costs one more effect for each this many bytes.
const EFFECT_COST_BYTES: usize = 16 << 10;

type Timers<T> = BinaryHeap<Reverse<(Time, T)>>;

#[derive(Clone, Debug, Default)]
struct Retransmission {
    /// Set while the host is in [`Deliveries::retransmission_timers`] for this time.
    due_at: Option<Time>,
    attempt_count: u32,
    is_state_queued: bool,
}

/// A whole state that takes several events to build. It is sent only once it is complete.
#[derive(Clone, Debug)]
struct StateBuild {
    host: HostIndex,
    key: StateKey,
    /// As of the first step. The host gets the later entries as effects.
    tables: Tables,
    builder: HostStateBuilder,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Deliveries {
    /// Whole states stay in their queue, so that no host enters a new era.
    pub are_states_held: bool,
    /// What each host's live session has reported in this term, or 0.
    received: Vec<Revision>,
    retransmissions: Vec<Retransmission>,
    /// When to check that the hosts of each recent entry have received it, and how often that was postponed.
    hedge_timers: Timers<(Revision, u32)>,
    retransmission_timers: Timers<HostIndex>,
    delays: HedgeDelays,
    /// The hosts that need their whole state.
    state_queue: VecDeque<HostIndex>,
    /// The hosts from `state_queue` whose state is large.
    large_states: LargeStates,
    /// No other large state is built meanwhile.
    state_build: Option<Box<StateBuild>>,
    /// Each host whose state exceeded [`MAX_EFFECT_BYTES`], with that size, until it is logged.
    pub withheld_states: VecDeque<(Id, usize)>,
    /// What has gathered for each relay.
    batches: Vec<Vec<Delivery>>,
    /// The relays whose batch is not empty.
    due_relays: VecDeque<RelayIndex>,
    budget: RateLimiter,
    /// Lateness can mean overload, which retransmissions would worsen.
    retransmission_budget: RateLimiter,
    pub retransmission_count: u64,
    pub state_count: u64,
}

impl Deliveries {
    pub fn grow_hosts(&mut self, host_count: usize) {
        self.received.resize(host_count, Revision::ZERO);
        self.retransmissions.resize_with(host_count, Retransmission::default);
    }

    pub fn get_received(&self, host: HostIndex) -> Revision {
        self.received[host as usize]
    }

    /// Returns whether anything was sent to the host again since it was last current.
    pub fn is_retransmitting(&self, host: HostIndex) -> bool {
        self.retransmissions[host as usize].due_at.is_some()
    }

    /// Returns whether the host has ignored retransmissions on both of its routes.
    pub fn is_silent(&self, host: HostIndex) -> bool {
        self.is_retransmitting(host) && self.retransmissions[host as usize].attempt_count > 2
    }

    /// Sends the effects of the entry at `revision`, if it has any.
    pub fn send_entry(&mut self, log: &EffectLog, routes: &mut Routes, revision: Revision, now: Time) {
        let Some(entry) = log.find_entry(revision) else { return };
        entry.omitted_hosts.iter().for_each(|&host| self.queue_state(host));
        let mut host_count = 0;
        for addressed in &entry.effects {
            host_count += addressed.hosts.len();
            for &(host, previous) in &addressed.hosts {
                if let Some(route) = routes.choose_route(host, self.received[host as usize] < previous) {
                    self.add_target(route, previous, &addressed.effect);
                }
            }
        }
        self.hedge_timers.push(Reverse((now + self.delays.get_delay(host_count), (revision, 0))));
    }

    pub fn record_received(&mut self, log: &EffectLog, host: HostIndex, revision: Revision, now: Time) {
        self.large_states.record_received(host, revision);
        let received = &mut self.received[host as usize];
        // A current host answers a whole state with the revision that it had, which must also stop its timer.
        if revision <= *received && *received < log.get_last_revision(host) {
            return;
        }
        *received = revision.max(*received);
        let revision = *received;
        let retransmission = &mut self.retransmissions[host as usize];
        // The hedge timers have skipped this host, so its own must run until it is current.
        if retransmission.due_at.take().is_some() && revision < log.get_last_revision(host) {
            retransmission.attempt_count = 0;
            self.start_timer(host, now + self.delays.get_backoff(1));
        }
    }

    /// Sends the host's whole state, on every route, because any of them may lead to the process that opened a session.
    pub fn queue_state(&mut self, host: HostIndex) {
        if !std::mem::replace(&mut self.retransmissions[host as usize].is_state_queued, true) {
            self.state_queue.push_back(host);
        }
    }

    /// Tells the agent of a host that the state does not know that it has no session.
    pub fn send_empty_state(&mut self, state: &State, route: Route) {
        let host_state = HostState { session: None, rules: RuleChanges::default(), lineage: state.lineage.copy_eras() };
        let Position { history, era, revision, .. } = state.get_position();
        self.add_target(
            route,
            Revision::ZERO,
            &Arc::new(Effect { history, era, revision, kind: EffectKind::Host(Box::new(host_state)) }),
        );
    }

    /// Sends at once what the host lacks, because its route is new or has failed.
    pub fn resume_host(&mut self, replica: &Replica, routes: &mut Routes, host: HostIndex, now: Time) {
        self.retransmissions[host as usize].attempt_count = 0;
        self.retransmit_effects(replica, routes, host, now);
    }

    /// Resumes the host unless its primary relay shows first that it is current. A new leader gets each relay's last
    /// report, and that of a secondary relay is as old as the last effect that it carried.
    pub fn schedule_resumption(&mut self, replica: &Replica, host: HostIndex, now: Time) {
        if !self.is_current(replica, host) {
            let retransmission = &mut self.retransmissions[host as usize];
            retransmission.attempt_count = 0;
            if retransmission.due_at.is_none_or(|due_at| due_at > now + RELAY_SUSPICION_TIMEOUT) {
                self.start_timer(host, now + RELAY_SUSPICION_TIMEOUT);
            }
        }
    }

    /// Like [`Self::resume_host`], for a host or a relay that is merely late.
    pub fn hedge_host(&mut self, replica: &Replica, routes: &mut Routes, host: HostIndex, now: Time) {
        self.retransmissions[host as usize].attempt_count = 0;
        self.retransmit_within_budget(replica, routes, host, now);
    }

    pub fn handle_timeout(&mut self, replica: &Replica, routes: &mut Routes, now: Time) {
        let mut has_evicted_entry = false;
        while let Some((_, (revision, attempt_count))) = pop_due(&mut self.hedge_timers, now) {
            let Some(entry) = replica.effects.find_entry(revision) else {
                has_evicted_entry = true;
                continue;
            };
            let host_count = entry.effects.iter().map(|addressed| addressed.hosts.len()).sum();
            // A host that is already late has its own timer, and says nothing about the usual delay.
            let is_late = |host: &HostIndex| self.received[*host as usize] < revision && !self.is_retransmitting(*host);
            let straggler_limit = STRAGGLER_COUNT.max(host_count / STRAGGLER_DIVISOR);
            let late_hosts: Vec<_> = entry.list_hosts().filter(is_late).collect();
            let is_routed = |host: &&HostIndex| routes.get_selected_route(**host).is_some();
            let routed_count = late_hosts.iter().filter(is_routed).count();
            if attempt_count == 0 {
                self.delays.record_result(host_count, routed_count > 0);
            }
            // An entry that many hosts lack is usually still being sent.
            if routed_count > straggler_limit && attempt_count < POSTPONEMENT_LIMIT {
                let delay = self.delays.get_delay(host_count) * (1 << attempt_count) / 2;
                self.hedge_timers.push(Reverse((now + delay, (revision, attempt_count + 1))));
                continue;
            }
            late_hosts.into_iter().for_each(|host| self.hedge_host(replica, routes, host, now));
        }
        // The log no longer says which hosts that entry was for.
        for host in 0..if has_evicted_entry { self.received.len().az::<HostIndex>() } else { 0 } {
            if !self.is_current(replica, host) && !self.is_retransmitting(host) {
                self.hedge_host(replica, routes, host, now);
            }
        }
        while let Some((due_at, host)) = pop_due(&mut self.retransmission_timers, now) {
            if self.retransmissions[host as usize].due_at == Some(due_at) {
                self.retransmit_within_budget(replica, routes, host, now);
            }
        }
        self.send_states(replica, routes, STATE_BATCH_SIZE, now);
    }

    /// Sends up to `count` of the queued whole states, and builds one step of a large one.
    ///
    /// Call this with the size of each batch of host events too. Hosts that wait for their state repeat their requests, and
    /// would otherwise leave the timer too few turns to ever answer them.
    pub fn send_states(&mut self, replica: &Replica, routes: &Routes, count: usize, now: Time) {
        if self.are_states_held {
            return;
        }
        for _ in 0..count.min(STATE_BATCH_LIMIT) {
            let Some(host) = self.state_queue.pop_front() else { break };
            let key = get_state_key(replica, host);
            if self.state_build.as_ref().is_some_and(|build| (build.host, build.key) == (host, key)) {
                // The end of the build starts the host's timer.
                self.retransmissions[host as usize].is_state_queued = false;
            } else if let Some(expires_at) = self.large_states.find_expiry_time(host, key, now) {
                self.retransmissions[host as usize].is_state_queued = false;
                self.start_timer(host, expires_at);
            } else if may_state_exceed(replica, host, LARGE_STATE_BYTES) {
                self.large_states.queue_host(host);
            } else {
                self.start_state(replica, routes, host, usize::MAX, now);
            }
        }
        if let Some(build) = self.state_build.take() {
            self.continue_state(replica, routes, build, now);
        } else if let Some(host) = self.large_states.take_host(now) {
            self.start_state(replica, routes, host, STATE_STEP_BYTES, now);
        }
    }

    pub fn get_next_deadline(&self) -> Option<Time> {
        let hedge_at = self.hedge_timers.peek().map(|Reverse((time, _))| *time);
        let retransmit_at = self.retransmission_timers.peek().map(|Reverse((time, _))| *time);
        let has_state_work = !self.state_queue.is_empty() || self.state_build.is_some();
        let state_at = has_state_work.then_some(Time::ZERO).or_else(|| self.large_states.get_next_deadline());
        let state_at = state_at.filter(|_| !self.are_states_held);
        let send_at = self.due_relays.front().map(|_| self.budget.get_available_time(LEADER_MESSAGE_BURST));
        [hedge_at, retransmit_at, state_at, send_at].into_iter().flatten().min()
    }

    /// Returns the next relay's batch. Under overload, batches wait and grow instead of becoming more frequent.
    pub fn take_batch(&mut self, now: Time) -> Option<(RelayIndex, Vec<Delivery>)> {
        let relay = self.due_relays.pop_front_if(|_| self.budget.is_available(LEADER_MESSAGE_BURST, now))?;
        self.budget.charge(LEADER_MESSAGE_COST, now);
        let batch = &mut self.batches[relay as usize];
        let mut size_bytes = 0;
        let fits_batch = |delivery: &&Delivery| {
            size_bytes += delivery.effect.estimate_size_bytes();
            size_bytes <= BATCH_LIMIT_BYTES
        };
        let count = batch.iter().take(BATCH_DELIVERY_LIMIT).take_while(fits_batch).count();
        let rest = batch.split_off(count.max(1));
        // It would close the link, which other hosts share.
        if count == 0 && size_bytes > MAX_EFFECT_BYTES {
            batch.clear();
        }
        if !rest.is_empty() {
            self.due_relays.push_back(relay);
        }
        Some((relay, std::mem::replace(batch, rest)))
    }

    /// Discards what waits for a relay whose link has closed.
    pub fn remove_relay(&mut self, relay: RelayIndex) {
        self.due_relays.retain(|&other| other != relay);
        if let Some(batch) = self.batches.get_mut(relay as usize) {
            batch.clear();
        }
    }

    fn retransmit_within_budget(&mut self, replica: &Replica, routes: &mut Routes, host: HostIndex, now: Time) {
        if self.retransmission_budget.is_available(RETRANSMISSION_BURST, now) || self.is_current(replica, host) {
            let effect_count = self.retransmit_effects(replica, routes, host, now);
            self.retransmission_budget.charge(RETRANSMISSION_COST * effect_count, now);
        } else {
            self.start_timer(host, now + RETRANSMISSION_DELAY_LIMIT);
        }
    }

    fn is_current(&self, replica: &Replica, host: HostIndex) -> bool {
        self.received[host as usize] >= replica.effects.get_last_revision(host)
            || replica.get_session_id(host).is_none()
    }

    /// Returns the cost, in effects.
    fn retransmit_effects(&mut self, replica: &Replica, routes: &mut Routes, host: HostIndex, now: Time) -> u32 {
        self.retransmissions[host as usize].due_at = None;
        if self.is_current(replica, host) {
            return 0;
        }
        // A new route resumes the host.
        let Some(route) = routes.switch_route(host) else { return 0 };
        let Some(chain) = list_missing_effects(replica, host, self.received[host as usize]) else {
            self.queue_state(host);
            return STATE_COST_FACTOR;
        };
        chain.iter().for_each(|link| self.add_target(route, link.previous, &link.effect));
        self.retransmission_count += 1;
        let attempt_count = &mut self.retransmissions[host as usize].attempt_count;
        *attempt_count = attempt_count.saturating_add(1);
        let backoff = self.delays.get_backoff(*attempt_count);
        let size_bytes: usize = chain.iter().map(|link| link.effect.estimate_size_bytes()).sum();
        let cost_count = size_bytes / EFFECT_COST_BYTES;
        let backoff = backoff + estimate_transfer_time(cost_count * EFFECT_COST_BYTES);
        self.start_timer(host, now + backoff);
        (chain.len() + cost_count).az::<u32>()
    }

    /// Sends the host's whole state, or leaves it in `state_build` if it costs more than `limit_bytes`.
    fn start_state(&mut self, replica: &Replica, routes: &Routes, host: HostIndex, limit_bytes: usize, now: Time) {
        self.retransmissions[host as usize].is_state_queued = false;
        if routes.list_routes(host).next().is_none() {
            return;
        }
        let ages = replica.acknowledged.list_ages(replica, now);
        let Some(mut builder) = HostStateBuilder::new(&replica.state, host, ages) else {
            return self.start_timer(host, now + RETRANSMISSION_DELAY_LIMIT);
        };
        let tables: &Tables = &replica.state;
        if builder.run_step(tables, limit_bytes) {
            self.send_state(replica, routes, host, builder.into_effect(tables), now);
        } else {
            let key = get_state_key(replica, host);
            self.state_build = Some(Box::new(StateBuild { host, key, tables: tables.clone(), builder }));
        }
    }

    fn continue_state(&mut self, replica: &Replica, routes: &Routes, mut build: Box<StateBuild>, now: Time) {
        if build.key != get_state_key(replica, build.host) {
            self.queue_state(build.host);
        } else if build.builder.run_step(&build.tables, STATE_STEP_BYTES) {
            self.send_state(replica, routes, build.host, build.builder.into_effect(&build.tables), now);
        } else {
            self.state_build = Some(build);
        }
    }

    fn send_state(&mut self, replica: &Replica, routes: &Routes, host: HostIndex, effect: Effect, now: Time) {
        // A new route resumes the host.
        if routes.list_routes(host).next().is_none() {
            return;
        }
        let (size_bytes, mut due_at) = (effect.estimate_size_bytes(), now + RETRANSMISSION_DELAY_LIMIT);
        if size_bytes > LARGE_STATE_BYTES {
            due_at =
                self.large_states.record_sent(host, get_state_key(replica, host), effect.revision, size_bytes, now);
        }
        self.add_state(&replica.get_host(host).id, routes.list_routes(host), &Arc::new(effect), size_bytes);
        self.state_count += 1;
        self.start_timer(host, due_at);
    }

    fn add_state(&mut self, host: &Id, routes: impl Iterator<Item = Route>, effect: &Arc<Effect>, size_bytes: usize) {
        if size_bytes > MAX_EFFECT_BYTES {
            self.withheld_states.push_back((host.clone(), size_bytes));
        } else {
            routes.for_each(|route| self.add_target(route, Revision::ZERO, effect));
        }
    }

    fn start_timer(&mut self, host: HostIndex, due_at: Time) {
        self.retransmissions[host as usize].due_at = Some(due_at);
        self.retransmission_timers.push(Reverse((due_at, host)));
    }

    fn add_target(&mut self, route: Route, previous: Revision, effect: &Arc<Effect>) {
        let index = route.relay as usize;
        if self.batches.len() <= index {
            self.batches.resize_with(index + 1, Vec::new);
        }
        let target = (route.slot, effect.revision - previous);
        let batch = &mut self.batches[index];
        // An effect is in a batch once, however many hosts it is sent to again, and a host's effects stay in order.
        let end = match batch.last() {
            Some(last) if last.effect.revision > effect.revision => {
                batch.partition_point(|other| other.effect.revision <= effect.revision)
            }
            Some(_) => batch.len(),
            None => {
                self.due_relays.push_back(route.relay);
                0
            }
        };
        match batch[..end].last_mut().filter(|other| Arc::ptr_eq(&other.effect, effect)) {
            Some(delivery) => delivery.targets.push(target),
            None => batch.insert(end, Delivery { effect: effect.clone(), targets: vec![target] }),
        }
    }
}

/// Returns the next effects after `received`, or `None` if the host needs its whole state.
fn list_missing_effects(replica: &Replica, host: HostIndex, received: Revision) -> Option<Vec<ChainedEffect>> {
    replica.effects.list_effects_after(host, received).or_else(|| {
        // A large state can be too many effects late when it arrives, and so can each further one.
        may_state_exceed(replica, host, LARGE_STATE_BYTES).then_some(())?;
        let (chain, size_bytes) = replica.effects.list_backlog(host, received)?;
        may_state_exceed(replica, host, size_bytes).then_some(chain)
    })
}

fn get_state_key(replica: &Replica, host: HostIndex) -> StateKey {
    (replica.get_session_id(host), replica.lineage.get_era())
}

fn pop_due<T: Ord>(timers: &mut Timers<T>, now: Time) -> Option<(Time, T)> {
    timers.peek().filter(|Reverse((time, _))| *time <= now)?;
    timers.pop().map(|Reverse(timer)| timer)
}

#[cfg(test)]
mod tests {
    use epochwall_protocol::Epoch;
    use epochwall_protocol::messages::{GrantState, GrantView, Peer, VmView};

    use super::*;

    #[test]
    fn held_large_state_sets_no_deadline() {
        let mut deliveries = Deliveries::default();
        deliveries.large_states.queue_host(0);
        assert_eq!(deliveries.get_next_deadline(), Some(Time::ZERO));
        deliveries.are_states_held = true;
        assert_eq!(deliveries.get_next_deadline(), None);
    }

    /// Adds a state that a peer's address of zeroed pages makes larger than `MAX_EFFECT_BYTES`.
    fn add_oversized_state() -> Deliveries {
        let id: Id = "host".parse().unwrap();
        let peer = Peer { host: id.clone(), handoff_address: String::from_utf8(vec![0; MAX_EFFECT_BYTES]).unwrap() };
        let view = VmView {
            arrival: Default::default(),
            modified: Revision(1),
            spec_version: Revision(1),
            tenant: id.clone(),
            policies: Vec::new(),
            operator_policy_count: 0,
            identity: Default::default(),
            grants: vec![GrantView { epoch: Epoch(1), state: GrantState::Staged, peer: Some(peer) }],
            revocations: Default::default(),
        };
        let rules = RuleChanges { vms: vec![(id.clone(), view)], ..RuleChanges::default() };
        let kind = EffectKind::Host(Box::new(HostState { session: None, rules, lineage: Default::default() }));
        let effect = Arc::new(Effect { history: 1, era: 0, revision: Revision(1), kind });
        let mut deliveries = Deliveries::default();
        deliveries.add_state(&id, [Route { relay: 0, slot: 0 }].into_iter(), &effect, effect.estimate_size_bytes());
        deliveries
    }

    #[test]
    fn withheld_state_is_reported_with_its_host_and_size() {
        let states = Vec::from(add_oversized_state().withheld_states);
        assert!(matches!(&states[..], [(host, size)] if host.as_str() == "host" && *size > MAX_EFFECT_BYTES));
    }

    /// A known issue: a whole state is one message.
    #[test]
    #[should_panic(expected = "the state is withheld")]
    fn state_over_the_message_limit_reaches_its_host() {
        let batch = add_oversized_state().take_batch(Time::ZERO);
        assert!(batch.is_some_and(|(_, deliveries)| !deliveries.is_empty()), "the state is withheld");
    }
}
