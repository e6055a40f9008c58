//! The runtime of a store node: it passes committed entries and Raft's status to the state machine.

use std::time::Duration;

use epochwall_lease::{LeaseCommand, SlotCommand};
use epochwall_protocol::messages::SetKind;
use epochwall_protocol::{LinkId, Revision, Term, Time};
use epochwall_state::Tables;
use epochwall_state::command::Command;
use epochwall_store_core::leader::{DeliveryStatistics, LeaderConfig};
use epochwall_store_core::shard::ShardCount;
use epochwall_store_core::{ShardedNode, StoreAction};
use rand::Rng;

use super::events::Machine;
use super::network::{CLIENT, Message, Service};
use super::raft::Entry;
use super::{Cluster, Fault, Input, NodeId};

/// A follower that is further behind may be sent a snapshot.
const SNAPSHOT_LAG: Revision = Revision(5);
/// A message between two threads takes this fraction of the time of one between two nodes.
const SHARD_DELAY_DIVISOR: u32 = 4;

#[derive(Debug)]
pub(super) struct Store {
    /// The state from which the node restarts.
    snapshot: Tables,
    pub machine: Option<ShardedNode>,
    /// The last revision that the node knows to be committed.
    pub commit_revision: Revision,
    /// The term in which the node's Raft believes that it leads. The state machine learns of a change later.
    pub term: Option<Term>,
}

impl Store {
    pub fn new(snapshot: Tables) -> Self {
        Self { snapshot, machine: None, commit_revision: Revision::ZERO, term: None }
    }

    pub fn get_revision(&self) -> Option<Revision> {
        Some(self.machine.as_ref()?.get_state()?.revision)
    }

    pub fn stop(&mut self) {
        *self = Self::new(self.snapshot.clone());
    }

    fn get_machine(&mut self) -> &mut ShardedNode {
        self.machine.as_mut().expect("only a running node gets events")
    }

    fn get_statistics(&self) -> Option<DeliveryStatistics> {
        Some(self.machine.as_ref()?.get_leader()?.0.get_delivery_statistics())
    }
}

impl Cluster {
    pub(super) fn start_store(&mut self, node: NodeId) {
        let config = LeaderConfig {
            fencer: self.config.fencer,
            secret: self.random.random(),
            shard_count: ShardCount::from_limit(self.config.shard_count),
        };
        self.stores[node].machine = Some(ShardedNode::new(config, self.config.effect_log_limit_bytes));
        self.load_snapshot(node);
    }

    fn load_snapshot(&mut self, node: NodeId) {
        let state = self.stores[node].snapshot.clone().into();
        self.stores[node].get_machine().record_raft_term(self.raft.term);
        self.drive_store(node, |store, _| drop(store.restore_state(state)));
    }

    pub(super) fn set_elected_term(&mut self, node: NodeId, term: Option<Term>) {
        self.stores[node].term = term;
        self.schedule_soon(node, Input::ReadRaftStatus);
    }

    pub(super) fn read_raft_status(&mut self, node: NodeId) {
        let voters = self.list_stores().map(|store| self.get_identity(store).clone()).collect();
        let term = self.stores[node].term;
        self.drive_store(node, |store, now| store.handle_raft_status(term, voters, now));
        self.watch_requests(node);
    }

    pub(super) fn accept_store_link(&mut self, node: NodeId, link: LinkId, client: NodeId, service: Service) {
        let (id, is_store) = (self.get_identity(client).clone(), self.list_stores().contains(&client));
        let kind = if is_store { SetKind::Store } else { SetKind::Dedicated };
        self.drive_store(node, |store, now| match service {
            Service::WitnessFeed => store.handle_witness_link_opened(link, id, kind),
            _ => store.handle_relay_link_opened(link, id, is_store, now),
        });
    }

    /// Applies a batch of random size.
    pub(super) fn apply_entries(&mut self, node: NodeId) {
        let applied = self.stores[node].get_revision().expect("a running store has a state");
        if self.has_fault(Fault::StalledApply(node)) || applied >= self.stores[node].commit_revision {
            return;
        }
        let is_follower = self.get_leader().is_some_and(|leader| leader != node);
        let commit_revision = self.stores[node].commit_revision;
        let lag = self.raft.list_entries(applied, commit_revision).count() as u64;
        if is_follower && lag > SNAPSHOT_LAG.0 && self.random.random_bool(0.3) {
            self.set_elected_term(node, None);
            self.stores[node].snapshot = Tables::clone(self.get_state());
            self.count("snapshot loads");
            return self.load_snapshot(node);
        }
        let count = self.random.random_range(1..=lag);
        let entries: Vec<_> = self.raft.list_entries(applied, commit_revision).take(az::cast(count)).cloned().collect();
        if self.stores[node].term.is_some_and(|own| entries.iter().any(|entry| own < entry.term)) {
            self.set_elected_term(node, None);
        }
        self.stores[node].get_machine().record_raft_term(self.raft.term);
        self.drive_store(node, |store, now| {
            entries.into_iter().for_each(|Entry { term, request }| drop(store.apply_entry(term, request, now)));
        });
        self.watch_requests(node);
        let store = &mut self.stores[node];
        if self.random.random_bool(0.2) {
            store.snapshot = Tables::clone(store.get_machine().get_state().expect("a running store has a state"));
        }
        if count < lag {
            self.schedule_soon(node, Input::Apply);
        }
    }

    pub(super) fn drive_store(&mut self, node: NodeId, handle: impl FnOnce(&mut ShardedNode, Time)) {
        let (now, before) = (self.read_clock(node), self.stores[node].get_statistics());
        for shard in 0..self.config.shard_count {
            let (delay, is_paused) = (self.generate_shard_delay(), self.has_fault(Fault::StalledShard(node, shard)));
            self.stores[node].get_machine().set_shard_delay(shard, delay);
            self.stores[node].get_machine().set_shard_paused(shard, is_paused);
        }
        handle(self.stores[node].get_machine(), now);
        while let Some(action) = self.stores[node].get_machine().poll_action(now) {
            self.perform_store_action(node, action);
        }
        if let Some((before, after)) = before.zip(self.stores[node].get_statistics()) {
            (before.retransmission_count..after.retransmission_count).for_each(|_| self.count("retransmissions"));
            (before.state_count..after.state_count).for_each(|_| self.count("whole states"));
        }
        let deadline = self.stores[node].get_machine().get_next_deadline();
        self.set_timer(node, Machine::Store, deadline);
    }

    /// Half of the messages between a leader and a shard are handled before any other event.
    fn generate_shard_delay(&mut self) -> Duration {
        match self.random.random_bool(0.5) {
            true => Duration::ZERO,
            false => self.generate_latency() / SHARD_DELAY_DIVISOR,
        }
    }

    fn perform_store_action(&mut self, node: NodeId, action: StoreAction) {
        match action {
            StoreAction::SendToRelay(link, message) => self.send(link, CLIENT, Message::ToRelay(message)),
            StoreAction::SendToWitness(link, message) => self.send(link, CLIENT, Message::ToWitness(message)),
            StoreAction::ServeBody(link, job) => {
                self.count(if self.stores[node].term.is_some() {
                    "bodies from leaders"
                } else {
                    "bodies from followers"
                });
                self.send(link, CLIENT, Message::ToRelay(job.build_message()));
            }
            StoreAction::Propose(command) => {
                match command {
                    Command::ExpireSessions { .. } => self.count("expiry proposals"),
                    Command::Lease(LeaseCommand::RaiseFloors(_)) => self.count("floor proposals"),
                    Command::Lease(LeaseCommand::InstallSet { .. }) => self.count("witness installations"),
                    Command::Lease(LeaseCommand::Slots(SlotCommand::Register { .. })) => {
                        self.count("witness registrations")
                    }
                    _ => {}
                }
                self.propose(node, command.into());
            }
            StoreAction::ProposeSkip(era) => {
                self.count("skip proposals");
                let age = self.raft.wall_clock.read_time(self.now);
                let unix_time_us = self.get_state().history + az::cast::<_, u64>(age.as_micros());
                if let Some(skip) = self.stores[node].machine.as_ref().map(|it| it.build_skip(era, unix_time_us)) {
                    self.propose(node, skip.into());
                }
            }
            StoreAction::Resolve(watch, resolution) => self.resolve_watch(node, watch, resolution.is_met),
            StoreAction::TransferLeadership(voters) if self.get_leader() == Some(node) => {
                self.count("handovers");
                let mut successors = voters.iter().map(|voter| self.find_node(voter.as_str()));
                if let Some(successor) = successors.find(|&successor| self.can_send(node, successor)) {
                    self.elect_leader(successor);
                }
            }
            StoreAction::SendToShard(..) => unreachable!("a ShardedNode passes those on itself"),
            StoreAction::LogRefusedSession(refusal) => panic!("every simulated agent has the highest level: {refusal}"),
            StoreAction::LogSlowChanges(_) => {}
            // Each caller waits on every later leader too.
            StoreAction::CancelWatches | StoreAction::TransferLeadership(_) | StoreAction::LogWithheldState { .. } => {}
        }
    }
}
