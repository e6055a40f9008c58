//! The queue of future events, and the timers of the state machines.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use az::{Az, SaturatingAs};
use epochwall_policy::{Id, RuleSet};
use epochwall_protocol::messages::Body;
use epochwall_protocol::{Epoch, LinkId, Time};
use epochwall_state::command::Request;
use rand::Rng;

use super::network::{Packet, Service};
use super::{Cluster, Fault, NodeId};

/// How often a stalled proposal or index build checks whether its fault has ended.
pub(super) const STALL_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A timer that is due this often without time passing would occupy its thread for ever.
const TIMER_REPEAT_LIMIT: u32 = 100;

/// A state machine with a timer. It is also an index of a node's timers.
#[derive(Clone, Copy, Debug)]
pub(super) enum Machine {
    Store,
    Relay,
    Agent,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Timer {
    due_at: Option<Time>,
    fired_at: Time,
    /// How often it has fired at `fired_at`.
    repeat_count: u32,
}

#[derive(Debug)]
pub(super) enum Input {
    Receive(Packet),
    Timeout(Machine),
    WriteUpdates,
    ConnectToStore(NodeId, Service),
    HandshakeTimeout(LinkId),
    TickStoreLinks,
    ReadRaftStatus,
    Append(Box<Request>),
    Commit,
    Apply,
    ResumeShards,
    IndexBuilt(u64, RuleSet),
    DeltaApplied(Box<Body>),
    PeerContacted(Id, Epoch),
}

#[derive(Debug)]
pub(super) struct Event {
    node: NodeId,
    incarnation: u32,
    pub input: Input,
}

#[derive(Debug, Default)]
pub(super) struct EventQueue {
    /// The time in nanoseconds, the order of scheduling, and an index of `events`.
    order: BinaryHeap<Reverse<(u64, u32, u32)>>,
    events: Vec<Option<Event>>,
    free_indexes: Vec<u32>,
    scheduled_count: u32,
}

impl EventQueue {
    fn push(&mut self, time: Time, event: Event) {
        let index = self.free_indexes.pop().unwrap_or(self.events.len().az::<u32>());
        match self.events.get_mut(index as usize) {
            Some(slot) => *slot = Some(event),
            None => self.events.push(Some(event)),
        }
        self.scheduled_count += 1;
        self.order.push(Reverse((time.as_nanos().saturating_as::<u64>(), self.scheduled_count, index)));
    }

    pub fn pop_due(&mut self, limit: Time) -> Option<(Time, Event)> {
        self.order.peek().filter(|Reverse((time_ns, ..))| *time_ns <= limit.as_nanos().saturating_as::<u64>())?;
        let Reverse((time_ns, _, index)) = self.order.pop()?;
        self.free_indexes.push(index);
        Some((Time::from_nanos(time_ns), self.events[index as usize].take()?))
    }
}

impl Cluster {
    pub(super) fn dispatch(&mut self, event: Event) {
        let node = event.node;
        if self.nodes[node].incarnation != event.incarnation || !self.nodes[node].is_running {
            return;
        }
        if self.nodes[node].is_paused || matches!(&event.input, Input::Receive(packet) if self.is_held(node, packet)) {
            return self.held_events.push(event);
        }
        match event.input {
            Input::Receive(packet) => self.receive(node, packet),
            Input::Timeout(machine) => self.fire_timer(node, machine),
            Input::WriteUpdates => self.drive_relay(node, |_, _| {}),
            Input::ConnectToStore(store, service) => drop(self.connect(node, store, service)),
            Input::HandshakeTimeout(link) => self.expire_handshake(link),
            Input::TickStoreLinks => self.tick_store_links(node),
            Input::ReadRaftStatus => self.read_raft_status(node),
            Input::Append(request) if self.has_fault(Fault::StalledProposals(node)) => {
                self.schedule(node, STALL_POLL_INTERVAL, Input::Append(request));
            }
            Input::Append(request) => self.append_entry(node, *request),
            Input::Commit => self.commit_entries(node),
            Input::Apply => self.apply_entries(node),
            Input::ResumeShards => self.drive_store(node, |_, _| {}),
            Input::IndexBuilt(build, rules) => self.finish_build(node, build, rules),
            Input::DeltaApplied(body) => self.drive_agent(node, |agent, now| agent.handle_delta_applied(*body, now)),
            Input::PeerContacted(vm, epoch) => {
                self.drive_agent(node, |agent, now| agent.handle_peer_contacted(&vm, epoch, now));
            }
        }
    }

    /// `deadline` is on the node's clock. An earlier deadline stays.
    pub(super) fn set_timer(&mut self, node: NodeId, machine: Machine, deadline: Time) {
        let due_at = self.nodes[node].clock.find_time(deadline).max(self.now);
        let timer = &mut self.nodes[node].timers[machine as usize];
        if timer.due_at.is_none_or(|time| due_at < time) {
            timer.due_at = Some(due_at);
            self.schedule(node, due_at - self.now, Input::Timeout(machine));
        }
    }

    fn fire_timer(&mut self, node: NodeId, machine: Machine) {
        let (now, timer) = (self.now, &mut self.nodes[node].timers[machine as usize]);
        if timer.due_at.take_if(|time| *time <= now).is_none() {
            return;
        }
        timer.repeat_count =
            if std::mem::replace(&mut timer.fired_at, now) == now { timer.repeat_count + 1 } else { 0 };
        if timer.repeat_count > TIMER_REPEAT_LIMIT {
            let name = &self.nodes[node].name;
            return self.oracle.record_result(Err(format!("liveness: the {machine:?} timer of {name} is always due")));
        }
        match machine {
            Machine::Store => self.drive_store(node, |store, now| store.handle_timeout(now)),
            Machine::Relay => self.drive_relay(node, |relay, now| relay.handle_timeout(now)),
            Machine::Agent => self.handle_agent_timeout(node),
        }
    }

    pub(super) fn schedule(&mut self, node: NodeId, delay: Duration, input: Input) {
        self.events.push(self.now + delay, Event { node, incarnation: self.nodes[node].incarnation, input });
    }

    pub(super) fn schedule_soon(&mut self, node: NodeId, input: Input) {
        let delay = self.generate_latency();
        self.schedule(node, delay, input);
    }

    pub(super) fn generate_latency(&mut self) -> Duration {
        let is_long = self.random.random_bool(self.config.long_latency_probability);
        self.generate_duration(if is_long { self.config.long_latency } else { self.config.latency })
    }

    /// Returns a positive duration of at most `limit`.
    pub fn generate_duration(&mut self, limit: Duration) -> Duration {
        Duration::from_nanos(self.random.random_range(1..=limit.as_nanos().saturating_as::<u64>()))
    }
}
