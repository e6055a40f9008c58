//! A whole cluster of the real protocol state machines on one thread, with a simulated network, clocks and Raft log.
//! Everything is determined by the seed and by the calls that the driver makes.

mod agents;
mod api;
mod faults;
mod network;
mod raft;
mod relays;
mod stores;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use epochwall_policy::{Id, RuleSet};
use epochwall_protocol::command::Request;
use epochwall_protocol::relay::Relay;
use epochwall_protocol::state::{Host, State, Tables};
use epochwall_protocol::{Term, Time};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub use self::api::Backup;
pub use self::faults::{Exit, Fault};
use crate::oracle::Oracle;
use crate::workload::parse_id;

/// Store nodes come first, then dedicated relays, then each host's agent, then each host's duplicate agent.
pub type NodeId = usize;

#[derive(Clone, Debug)]
pub struct Config {
    pub store_count: usize,
    pub relay_count: usize,
    pub host_count: usize,
    /// Hosts that exist only in the state. The leader treats a large fleet differently.
    pub idle_host_count: usize,
    pub witness_limit: usize,
    pub has_zones: bool,
    pub lease: Duration,
    pub backlog_limit_bytes: u64,
    pub build_duration: Duration,
    /// The time that a relay takes to load a snapshot, after its host table.
    pub snapshot_duration: Duration,
    /// The longest ordinary delay of a message or of a step inside a node.
    pub latency: Duration,
    /// The probability that a delay is instead up to `long_latency`.
    pub long_latency_probability: f64,
    pub long_latency: Duration,
    /// The probability that a proposal, handoff or witness message is lost.
    pub loss_probability: f64,
    /// The probability, in each 50 ms, that a deposed leader that hears its successor steps down.
    pub step_down_probability: f64,
    /// Whether to print each event.
    pub is_traced: bool,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            store_count: 3,
            relay_count: 3,
            host_count: 3,
            idle_host_count: 0,
            witness_limit: 5,
            has_zones: false,
            lease: Duration::from_secs(5),
            backlog_limit_bytes: 1 << 20,
            build_duration: Duration::from_millis(5),
            snapshot_duration: Duration::ZERO,
            latency: Duration::from_millis(1),
            long_latency_probability: 0.0,
            long_latency: Duration::from_millis(100),
            loss_probability: 0.0,
            step_down_probability: 1.0,
            is_traced: false,
        }
    }
}

#[derive(Clone, Copy, Debug)]
struct Clock {
    started_at: Time,
    offset: Duration,
    /// Local nanoseconds per million simulated ones.
    rate: u128,
}

impl Clock {
    /// Mostly one of two extremes, which differ by just under 1%.
    fn generate(random: &mut SmallRng, now: Time) -> Self {
        let rate = [995_050, 1_004_950, random.random_range(995_050..1_004_950)][random.random_range(0..3)];
        Self { started_at: now, offset: Duration::from_millis(random.random_range(0..30_000)), rate }
    }

    fn read(self, now: Time) -> Time {
        self.offset + Duration::from_nanos(((now - self.started_at).as_nanos() * self.rate / 1_000_000) as u64)
    }

    /// Returns the first simulated time at which the clock reads at least `reading`.
    fn find_time(self, reading: Time) -> Time {
        let elapsed = reading.saturating_sub(self.offset).as_nanos() * 1_000_000;
        self.started_at + Duration::from_nanos(elapsed.div_ceil(self.rate) as u64)
    }
}

#[derive(Debug)]
struct Node {
    /// Also its address.
    name: Id,
    clock: Clock,
    /// Grows when a process starts or exits. An event reaches only the process that it was meant for.
    incarnation: u32,
    is_running: bool,
    is_paused: bool,
    /// The nodes that this one cannot send to.
    blocked_mask: u64,
}

#[derive(Debug)]
enum Input {
    Receive(network::Packet),
    LeaderTick,
    RelayTick,
    WriteUpdates,
    AgentTimeout,
    ConnectToStore(NodeId),
    RequestState(relays::Scope),
    LoadState(relays::Scope, Box<Tables>),
    Append(Box<Request>),
    Commit,
    Apply,
    PollVoters(Term, u64),
    ConfirmRound(Term, u64),
    IndexBuilt(u64, RuleSet),
    PeerContacted(Id, u64),
}

#[derive(Debug)]
struct Event {
    node: NodeId,
    incarnation: u32,
    input: Box<Input>,
}

pub struct Cluster {
    pub config: Config,
    pub random: SmallRng,
    pub oracle: Oracle,
    /// How often each notable path was taken.
    pub counts: BTreeMap<&'static str, u64>,
    now: Time,
    /// Keyed by time, then by the order of scheduling.
    events: BTreeMap<Reverse<(Time, u64)>, Event>,
    event_count: u64,
    /// Events for paused nodes and across partitions, oldest first.
    held_events: Vec<Event>,
    nodes: Vec<Node>,
    faults: BTreeSet<Fault>,
    repairs: BTreeSet<(Time, Fault)>,
    network: network::Network,
    raft: raft::Raft,
    api: api::Api,
    stores: Vec<stores::Store>,
    relays: Vec<Option<Relay>>,
    agents: BTreeMap<NodeId, agents::AgentNode>,
}

impl Cluster {
    /// Starts every node apart from the duplicate agents.
    pub fn new(config: Config, seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let Config { store_count, relay_count, host_count, .. } = config;
        let groups = [("store", store_count), ("relay", relay_count), ("host", host_count), ("duplicate", host_count)];
        let names = groups.into_iter().flat_map(|(role, count)| (0..count).map(move |index| format!("{role}-{index}")));
        let create_node = |name: String| {
            let clock = Clock::generate(&mut random, Time::ZERO);
            Node { name: parse_id(&name), clock, incarnation: 0, is_running: false, is_paused: false, blocked_mask: 0 }
        };
        let nodes: Vec<_> = names.map(create_node).collect();
        let mut tables = Tables::new(1, config.lease);
        tables.hosts.extend((0..config.idle_host_count).map(|index| {
            let (failure_domain, handoff_address, session) = Default::default();
            Arc::new(Host { id: parse_id(&format!("idle-{index}")), failure_domain, handoff_address, session })
        }));
        let mut cluster = Self {
            random,
            oracle: Oracle::default(),
            counts: BTreeMap::new(),
            now: Time::ZERO,
            events: BTreeMap::new(),
            event_count: 0,
            held_events: Vec::new(),
            faults: BTreeSet::new(),
            repairs: BTreeSet::new(),
            network: network::Network::default(),
            raft: raft::Raft::new(&tables, Time::ZERO),
            api: api::Api::default(),
            stores: (0..store_count).map(|_| stores::Store::new(tables.clone())).collect(),
            relays: (0..store_count + relay_count).map(|_| None).collect(),
            agents: (store_count + relay_count..nodes.len()).map(|node| (node, Default::default())).collect(),
            nodes,
            config,
        };
        cluster.oracle.ledger.history = tables.history;
        (0..cluster.list_hosts().end).for_each(|node| cluster.start_node(node));
        cluster
    }

    pub fn list_stores(&self) -> Range<NodeId> {
        0..self.config.store_count
    }

    pub fn list_dedicated_relays(&self) -> Range<NodeId> {
        self.config.store_count..self.relays.len()
    }

    pub fn list_hosts(&self) -> Range<NodeId> {
        self.relays.len()..self.relays.len() + self.config.host_count
    }

    pub fn list_nodes(&self) -> Range<NodeId> {
        0..self.nodes.len()
    }

    pub fn find_node(&self, name: &str) -> NodeId {
        self.nodes.iter().position(|node| node.name.as_str() == name).expect("every address names a node")
    }

    /// Returns the id in the node's certificate. A duplicate agent has that of its host.
    pub fn get_identity(&self, node: NodeId) -> &Id {
        &self.nodes[if node < self.list_hosts().end { node } else { node - self.config.host_count }].name
    }

    pub fn get_count(&self, name: &str) -> u64 {
        self.counts.get(name).copied().unwrap_or(0)
    }

    pub fn get_time(&self) -> Time {
        self.now
    }

    /// Returns the state after the last committed entry.
    pub fn get_state(&self) -> &State {
        &self.raft.state
    }

    /// Fails with the first violation of a promise.
    pub fn run_for(&mut self, duration: Duration) -> Result<(), String> {
        let deadline = self.now + duration;
        while self.oracle.violation.is_none() && self.run_next_event(deadline) {}
        self.oracle.check_leases(self.now);
        self.oracle.violation.as_ref().map_or(Ok(()), |violation| Err(format!("{violation}, at {:?}", self.now)))
    }

    /// Runs until the first event after which `condition` holds, and returns the time that this took.
    pub fn run_until(&mut self, timeout: Duration, condition: impl Fn(&Self) -> bool) -> Result<Duration, String> {
        let start = self.now;
        while self.oracle.violation.is_none() && !condition(self) {
            if !self.run_next_event(start + timeout) {
                self.run_for(Duration::ZERO)?;
                return Err(format!("liveness: the condition did not hold within {timeout:?}, at {:?}", self.now));
            }
        }
        let elapsed = self.now - start;
        self.oracle.violation.as_ref().map_or(Ok(elapsed), |violation| Err(format!("{violation}, at {:?}", self.now)))
    }

    /// Returns false once the time has reached `deadline`.
    fn run_next_event(&mut self, deadline: Time) -> bool {
        let repair_at = self.repairs.first().map_or(Time::MAX, |(time, _)| *time);
        let limit = deadline.min(self.raft.supervise_at).min(repair_at);
        if let Some(entry) = self.events.last_entry().filter(|entry| entry.key().0.0 <= limit) {
            let (Reverse((time, _)), event) = entry.remove_entry();
            self.now = time;
            self.dispatch(event);
            return true;
        }
        self.now = limit;
        if limit == self.raft.supervise_at {
            self.supervise_raft();
        } else if limit == repair_at {
            self.repairs.pop_first().into_iter().for_each(|(_, fault)| self.repair(fault));
        } else {
            return false;
        }
        true
    }

    fn dispatch(&mut self, event: Event) {
        let node = event.node;
        if self.nodes[node].incarnation != event.incarnation || !self.nodes[node].is_running {
            return;
        }
        let is_blocked = matches!(&*event.input, Input::Receive(packet) if self.hold_packet(node, packet));
        if is_blocked || self.nodes[node].is_paused {
            return self.held_events.push(event);
        }
        match *event.input {
            Input::Receive(packet) => self.receive(node, packet),
            Input::LeaderTick => self.tick_leader(node),
            Input::RelayTick => self.tick_relay(node),
            Input::WriteUpdates => self.drive_relay(node, |_, _| {}),
            Input::AgentTimeout => self.handle_agent_timeout(node),
            Input::ConnectToStore(store) => drop(self.connect(node, store, network::Service::Store)),
            Input::RequestState(scope) => self.request_state(node, scope),
            Input::LoadState(scope, tables) => self.load_state(node, scope, *tables),
            Input::Append(request) if self.has_fault(Fault::StalledProposals(node)) => {
                self.schedule(node, Duration::from_millis(20), Input::Append(request));
            }
            Input::Append(request) => self.append_entry(node, *request),
            Input::Commit => self.commit_entries(node),
            Input::Apply => self.apply_entries(node),
            Input::PollVoters(term, round) => self.poll_voters(node, term, round),
            Input::ConfirmRound(term, round) => self.confirm_round(node, term, round),
            Input::IndexBuilt(build, rules) => self.finish_build(node, build, rules),
            Input::PeerContacted(vm, epoch) => {
                self.drive_agent(node, |agent, now| agent.handle_peer_contacted(&vm, epoch, now));
            }
        }
    }

    fn schedule(&mut self, node: NodeId, delay: Duration, input: Input) {
        self.event_count += 1;
        let event = Event { node, incarnation: self.nodes[node].incarnation, input: Box::new(input) };
        self.events.insert(Reverse((self.now + delay, self.event_count)), event);
    }

    fn schedule_soon(&mut self, node: NodeId, input: Input) {
        let delay = self.generate_latency();
        self.schedule(node, delay, input);
    }

    fn generate_latency(&mut self) -> Duration {
        let is_long = self.random.random_bool(self.config.long_latency_probability);
        self.generate_duration(if is_long { self.config.long_latency } else { self.config.latency })
    }

    /// Returns a positive duration of at most `limit`.
    pub fn generate_duration(&mut self, limit: Duration) -> Duration {
        Duration::from_nanos(self.random.random_range(1..=limit.as_nanos() as u64))
    }

    pub fn read_clock(&self, node: NodeId) -> Time {
        self.nodes[node].clock.read(self.now)
    }

    fn count(&mut self, name: &'static str) {
        *self.counts.entry(name).or_default() += 1;
    }

    fn trace(&self, node: NodeId, text: fmt::Arguments) {
        if self.config.is_traced {
            println!("{:10.6} {:11} {text}", self.now.as_secs_f64(), self.nodes[node].name.as_str());
        }
    }
}
