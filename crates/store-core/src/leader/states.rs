//! Builds the whole states that hosts need, and has their shards send them.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use epochwall_policy::Id;
use epochwall_protocol::messages::{Effect, MAX_EFFECT_BYTES};
use epochwall_protocol::timing::RETRANSMISSION_DELAY_LIMIT;
use epochwall_protocol::{HostIndex, Revision, Time};
use epochwall_state::Tables;

use super::large_states::{LARGE_STATE_BYTES, LargeStates, StateKey};
use super::routes::Routes;
use super::shards::ShardLinks;
use crate::shard::messages::ShardCommand;
use crate::{HostStateBuilder, Replica, may_state_exceed};

/// The number of whole host states, of about 80 µs each, that are built between two other events.
pub(super) const STATE_BATCH_SIZE: usize = 8;
/// The most that one batch of host events has built.
const STATE_BATCH_LIMIT: usize = 256;
/// One event builds this much of a whole state. The rest follows in later events.
const STATE_STEP_BYTES: usize = 10 << 20;
/// A whole state may travel on this many routes, and a chain of effects on one.
const ROUTE_COUNT: usize = 2;

/// A whole state that takes several events to build. It is sent only once it is complete.
#[derive(Clone, Debug)]
struct StateBuild {
    host: HostIndex,
    key: StateKey,
    /// As of the first step. The host gets the later entries as effects.
    tables: Tables,
    builder: HostStateBuilder,
}

/// What the steps of one event share.
pub(super) struct StateContext<'a> {
    pub replica: &'a Replica,
    pub routes: &'a Routes,
    pub shards: &'a mut ShardLinks,
    pub now: Time,
}

#[derive(Clone, Debug, Default)]
pub(super) struct States {
    /// Whole states stay in their queue, so that no host enters a new era.
    pub are_held: bool,
    /// The hosts that need their whole state.
    queue: VecDeque<HostIndex>,
    /// The hosts in `queue` or in the queue of `large_states`.
    queued_hosts: BTreeSet<HostIndex>,
    /// The hosts from `queue` whose state is large.
    pub large_states: LargeStates,
    /// No other large state is built meanwhile.
    build: Option<Box<StateBuild>>,
    /// Each host whose state exceeded [`MAX_EFFECT_BYTES`], with that size, until it is logged.
    pub withheld_states: VecDeque<(Id, usize)>,
    /// Each host that a large state has been sent to, with the time by which that should arrive, until the fencer is told.
    pub arrival_times: Vec<(HostIndex, Time)>,
    pub sent_count: u64,
}

impl States {
    pub fn queue_state(&mut self, host: HostIndex) {
        if self.queued_hosts.insert(host) {
            self.queue.push_back(host);
        }
    }

    /// Serves a host whose effects after `received` are too many for one retransmission, or have left the effect log.
    pub fn catch_up_host(&mut self, replica: &Replica, shards: &mut ShardLinks, host: HostIndex, received: Revision) {
        // A large state can be too many effects late when it arrives, and so can each further one.
        let is_large = may_state_exceed(replica, host, LARGE_STATE_BYTES);
        let backlog_bytes = is_large.then(|| replica.effects.measure_backlog(host, received)).flatten();
        match backlog_bytes.filter(|&size_bytes| may_state_exceed(replica, host, size_bytes / ROUTE_COUNT)) {
            // If the backlog doubles, the shard asks again.
            Some(size_bytes) => shards.send_for_host(host, ShardCommand::KeepBacklog(host, 2 * size_bytes)),
            None => self.queue_state(host),
        }
    }

    /// Sends up to `count` of the queued whole states, and builds one step of a large one.
    ///
    /// Call this with the size of each batch of host events too. Hosts that wait for their state repeat their requests, and
    /// would otherwise leave the timer too few turns to ever answer them.
    pub fn send_states(&mut self, context: &mut StateContext, count: usize) {
        if self.are_held {
            return;
        }
        let (replica, now) = (context.replica, context.now);
        for _ in 0..count.min(STATE_BATCH_LIMIT) {
            let Some(host) = self.queue.pop_front() else { break };
            let key = get_state_key(replica, host);
            if self.build.as_ref().is_some_and(|build| (build.host, build.key) == (host, key)) {
                // The end of the build starts the host's timer.
                self.queued_hosts.remove(&host);
            } else if let Some(expires_at) = self.large_states.find_expiry_time(host, key, now) {
                self.queued_hosts.remove(&host);
                context.shards.send_for_host(host, ShardCommand::RetryAfter(host, expires_at - now));
            } else if may_state_exceed(replica, host, LARGE_STATE_BYTES) {
                self.large_states.queue_host(host);
            } else {
                self.start_state(context, host, usize::MAX);
            }
        }
        if let Some(build) = self.build.take() {
            self.continue_state(context, build);
        } else if let Some(host) = self.large_states.take_host(now) {
            self.start_state(context, host, STATE_STEP_BYTES);
        }
    }

    pub fn get_next_deadline(&self) -> Option<Time> {
        let has_work = !self.queue.is_empty() || self.build.is_some();
        has_work.then_some(Time::ZERO).or_else(|| self.large_states.get_next_deadline()).filter(|_| !self.are_held)
    }

    /// Sends the host's whole state, or leaves it in `build` if it costs more than `limit_bytes`.
    fn start_state(&mut self, context: &mut StateContext, host: HostIndex, limit_bytes: usize) {
        let replica = context.replica;
        self.queued_hosts.remove(&host);
        if context.routes.list_routes(host).next().is_none() {
            return;
        }
        let ages = replica.acknowledged.list_ages(replica, context.now);
        let Some(mut builder) = HostStateBuilder::new(&replica.state, host, ages) else {
            return context.shards.send_for_host(host, ShardCommand::RetryAfter(host, RETRANSMISSION_DELAY_LIMIT));
        };
        let tables: &Tables = &replica.state;
        if builder.run_step(tables, limit_bytes) {
            self.send_state(context, host, builder.into_effect(tables));
        } else {
            let key = get_state_key(replica, host);
            self.build = Some(Box::new(StateBuild { host, key, tables: tables.clone(), builder }));
        }
    }

    fn continue_state(&mut self, context: &mut StateContext, mut build: Box<StateBuild>) {
        let replica = context.replica;
        if build.key != get_state_key(replica, build.host) {
            self.queue_state(build.host);
        } else if build.builder.run_step(&build.tables, STATE_STEP_BYTES) {
            self.send_state(context, build.host, build.builder.into_effect(&build.tables));
        } else {
            self.build = Some(build);
        }
    }

    fn send_state(&mut self, context: &mut StateContext, host: HostIndex, effect: Effect) {
        let (replica, now) = (context.replica, context.now);
        // A new route resumes the host.
        if context.routes.list_routes(host).next().is_some() {
            let command =
                self.plan_sending(host, &replica.get_host(host).id, get_state_key(replica, host), effect, now);
            context.shards.send_for_host(host, command);
        }
    }

    fn plan_sending(&mut self, host: HostIndex, id: &Id, key: StateKey, effect: Effect, now: Time) -> ShardCommand {
        let size_bytes = effect.estimate_size_bytes();
        let is_large = size_bytes > LARGE_STATE_BYTES;
        let timeout = match is_large {
            true => self.large_states.record_sent(host, key, effect.revision, size_bytes, now) - now,
            false => RETRANSMISSION_DELAY_LIMIT,
        };
        self.sent_count += 1;
        if size_bytes > MAX_EFFECT_BYTES {
            self.withheld_states.push_back((id.clone(), size_bytes));
            return ShardCommand::RetryAfter(host, timeout);
        }
        self.arrival_times.extend(is_large.then_some((host, now + timeout)));
        ShardCommand::SendState {
            host,
            effect: Arc::new(effect),
            timeout,
            backlog_limit_bytes: is_large.then_some(ROUTE_COUNT * size_bytes),
        }
    }
}

fn get_state_key(replica: &Replica, host: HostIndex) -> StateKey {
    (replica.get_session_id(host), replica.lineage.get_era())
}

#[cfg(test)]
mod tests {
    use epochwall_protocol::Epoch;
    use epochwall_protocol::messages::{EffectKind, GrantState, GrantView, HostState, Peer, RuleChanges, VmView};

    use super::*;

    #[test]
    fn held_large_state_sets_no_deadline() {
        let mut states = States::default();
        states.large_states.queue_host(0);
        assert_eq!(states.get_next_deadline(), Some(Time::ZERO));
        states.are_held = true;
        assert_eq!(states.get_next_deadline(), None);
    }

    /// Plans a state that a peer's address of zeroed pages makes larger than `MAX_EFFECT_BYTES`.
    fn plan_oversized_state() -> (States, ShardCommand) {
        let id: Id = "host".parse().unwrap();
        let peer = Peer { host: id.clone(), handoff_address: String::from_utf8(vec![0; MAX_EFFECT_BYTES]).unwrap() };
        let view = VmView {
            arrival: Default::default(),
            origin: Default::default(),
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
        let effect = Effect { history: 1, era: 0, revision: Revision(1), kind };
        let mut states = States::default();
        let command = states.plan_sending(0, &id, (None, 0), effect, Time::ZERO);
        (states, command)
    }

    #[test]
    fn withheld_state_is_reported_with_its_host_and_size() {
        let states = Vec::from(plan_oversized_state().0.withheld_states);
        assert!(matches!(&states[..], [(host, size)] if host.as_str() == "host" && *size > MAX_EFFECT_BYTES));
    }

    /// A known issue: a whole state is one message.
    #[test]
    #[should_panic(expected = "the state is withheld")]
    fn state_over_the_message_limit_reaches_its_host() {
        assert!(matches!(plan_oversized_state().1, ShardCommand::SendState { .. }), "the state is withheld");
    }
}
