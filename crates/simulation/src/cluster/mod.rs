//! A whole cluster of the real protocol state machines on one thread, with a simulated network, clocks and Raft log.
//! Everything is determined by the seed and by the calls that the driver makes.

mod agents;
mod api;
mod clock;
mod config;
mod events;
mod faults;
mod network;
mod operator;
mod raft;
mod relays;
mod replay;
mod staging;
mod store_links;
mod stores;
mod witness_slots;
mod witnesses;
mod zones;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use epochwall_lease::{MachineId, SlotList, Witness};
use epochwall_policy::Id;
use epochwall_protocol::lineage::Position;
use epochwall_protocol::messages::WitnessView;
use epochwall_protocol::{Location, Term, Time};
use epochwall_relay_core::Relay;
use epochwall_state::{State, Tables};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use self::clock::Clock;
pub use self::config::Config;
use self::events::{Event, EventQueue, Input, Timer};
pub use self::faults::{Exit, Fault};
pub use self::operator::Backup;
pub use self::staging::Author;
use crate::oracle::Oracle;
use crate::workload::parse_id;

/// Store nodes come first, then dedicated relays, dedicated witnesses, each host's agent and each host's duplicate agent.
pub type NodeId = usize;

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
    /// A relay whose rate is limited does its next such work at this time.
    busy_until: Time,
    timers: [Timer; 3],
    store_links: Vec<store_links::StoreLink>,
    relay: Option<Relay>,
    witness: Option<Witness>,
    machine: MachineId,
    /// A host keeps it on disk, and a store node until its machine loses power.
    witness_record: Option<WitnessView>,
    /// What an agent has written to its position file.
    position: Option<Position>,
    /// Until this time, a power loss returns the file to this earlier position.
    durable_position: (Time, Option<Position>),
}

pub struct Cluster {
    pub config: Config,
    pub random: SmallRng,
    pub oracle: Oracle,
    /// How often each notable path was taken.
    pub counts: BTreeMap<&'static str, u64>,
    now: Time,
    events: EventQueue,
    /// Events for paused nodes and across partitions, oldest first.
    held_events: Vec<Event>,
    nodes: Vec<Node>,
    faults: BTreeSet<Fault>,
    repairs: BTreeSet<(Time, Fault)>,
    network: network::Network,
    raft: raft::Raft,
    api: api::Api,
    stores: Vec<stores::Store>,
    agents: BTreeMap<NodeId, agents::AgentNode>,
}

impl Cluster {
    /// Starts every node apart from the duplicate agents.
    pub fn new(config: Config, seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let Config { store_count, relay_count, witness_count, host_count, .. } = config;
        let groups = [
            ("store", store_count),
            ("relay", relay_count),
            ("witness", witness_count),
            ("host", host_count),
            ("duplicate", host_count),
        ];
        let names = groups.into_iter().flat_map(|(role, count)| (0..count).map(move |index| format!("{role}-{index}")));
        let create_node = |name: String| Node {
            name: parse_id(&name),
            clock: Clock::generate(&mut random, config.clock_error_ppm, Time::ZERO),
            incarnation: 0,
            is_running: false,
            is_paused: false,
            blocked_mask: 0,
            busy_until: Time::ZERO,
            timers: Default::default(),
            store_links: Vec::new(),
            relay: None,
            witness: None,
            machine: 0,
            witness_record: None,
            position: None,
            durable_position: (Time::ZERO, None),
        };
        let nodes: Vec<_> = names.map(create_node).collect();
        assert!(nodes.len() <= u64::BITS as usize, "{} nodes do not fit a bit mask", nodes.len());
        let mut tables = Tables::new(1, config.lease);
        tables.feature_level = config.feature_level;
        // The first entry then has revision 1 at every level. Session ids seed the hosts' renewal times.
        tables.lineage.record_last_term(Term(1));
        tables.leases.set_max_lease(config.max_lease.max(config.lease));
        if config.has_zone_witnesses {
            tables.fix_witness_slots(zones::create_zone_slots(&config));
        } else if config.has_initial_slots {
            let count =
                [5, 3, 0].into_iter().find(|&count| count <= config.witness_count.min(config.fencer.witness_limit));
            let witnesses = nodes[config.store_count + config.relay_count..].iter().take(count.unwrap_or(0));
            tables
                .leases
                .fix_slots(SlotList::from_witnesses(witnesses.map(|node| (node.name.clone(), node.name.to_string()))));
        }
        let mut cluster = Self {
            random,
            oracle: Oracle::default(),
            counts: BTreeMap::new(),
            now: Time::ZERO,
            events: EventQueue::default(),
            held_events: Vec::new(),
            faults: BTreeSet::new(),
            repairs: BTreeSet::new(),
            network: network::Network::default(),
            raft: raft::Raft::new(&tables, Term::ZERO, Time::ZERO),
            api: api::Api::default(),
            stores: (0..store_count).map(|_| stores::Store::new(tables.clone())).collect(),
            agents: (nodes.len() - 2 * host_count..nodes.len()).map(|node| (node, Default::default())).collect(),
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
        self.config.store_count..self.config.store_count + self.config.relay_count
    }

    pub fn list_dedicated_witnesses(&self) -> Range<NodeId> {
        let start = self.list_dedicated_relays().end;
        start..start + self.config.witness_count
    }

    pub fn list_hosts(&self) -> Range<NodeId> {
        let start = self.list_dedicated_witnesses().end;
        start..start + self.config.host_count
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
        if let Some((time, event)) = self.events.pop_due(limit) {
            self.now = time;
            self.dispatch(event);
            return true;
        }
        self.now = limit;
        if limit == self.raft.supervise_at {
            self.supervise_raft();
        } else if limit == repair_at {
            if let Some((_, fault)) = self.repairs.pop_first() {
                self.repair(fault);
            }
        } else {
            return false;
        }
        true
    }

    pub fn read_clock(&self, node: NodeId) -> Time {
        self.nodes[node].clock.read(self.now)
    }

    fn get_location(&self, node: NodeId) -> Location {
        let zone = self.config.has_zones.then(|| format!("zone-{}", node % 2));
        let zone = self.find_zone(node).map(zones::format_zone).or(zone);
        Location { address: self.nodes[node].name.to_string(), failure_domain: format!("rack-{}", node % 5), zone }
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
