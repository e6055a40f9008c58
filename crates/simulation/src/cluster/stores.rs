//! The runtime of a store node: it applies committed entries, and runs the leader's state machine in its own term.

use std::collections::BTreeSet;

use epochwall_protocol::command::Command;
use epochwall_protocol::leader::{Leader, LeaderAction, LeaderConfig, TICK_INTERVAL};
use epochwall_protocol::messages::LeaderToRelay;
use epochwall_protocol::replica::Replica;
use epochwall_protocol::state::Tables;
use epochwall_protocol::{LinkId, Revision, Term, Time};
use rand::Rng;

use super::network::{CLIENT, Message};
use super::{Cluster, Fault, Input, NodeId};

/// A follower that is further behind may be sent a snapshot.
const SNAPSHOT_LAG: Revision = 5;

#[derive(Debug)]
pub(super) struct Store {
    /// The state from which the node restarts.
    snapshot: Tables,
    pub replica: Option<Replica>,
    /// The last revision that the node knows to be committed.
    pub commit_revision: Revision,
    /// The term in which the node believes that it leads.
    pub term: Option<Term>,
    /// Exists once the first entry of `term` is applied.
    pub leader: Option<Leader>,
    relay_links: BTreeSet<LinkId>,
}

impl Store {
    pub fn new(snapshot: Tables) -> Self {
        Self { snapshot, replica: None, commit_revision: 0, term: None, leader: None, relay_links: BTreeSet::new() }
    }

    pub fn get_revision(&self) -> Option<Revision> {
        self.replica.as_ref().map(|replica| replica.state.revision)
    }

    pub fn stop(&mut self) {
        *self = Self::new(self.snapshot.clone());
    }
}

impl Cluster {
    pub(super) fn start_store(&mut self, node: NodeId) {
        self.load_snapshot(node);
        self.schedule_soon(node, Input::LeaderTick);
    }

    fn load_snapshot(&mut self, node: NodeId) {
        let replica = Replica::new(self.stores[node].snapshot.clone().into(), self.config.backlog_limit_bytes);
        self.drive_relay(node, |relay, _| relay.handle_snapshot(replica.state.clone()));
        self.stores[node].replica = Some(replica);
    }

    pub(super) fn step_down(&mut self, node: NodeId) {
        (self.stores[node].term, self.stores[node].leader) = (None, None);
    }

    pub(super) fn tick_leader(&mut self, node: NodeId) {
        self.drive_leader(node, |leader, replica, now| leader.tick(replica, now));
        self.schedule(node, TICK_INTERVAL, Input::LeaderTick);
    }

    pub(super) fn confirm_round(&mut self, node: NodeId, term: Term, round: u64) {
        if self.stores[node].term == Some(term) {
            self.drive_leader(node, |leader, replica, now| leader.handle_quorum_round(&replica.state, round, now));
        }
    }

    pub(super) fn accept_relay_link(&mut self, node: NodeId, link: LinkId) {
        self.stores[node].relay_links.insert(link);
        let relay = self.get_link_client(link);
        let (id, is_store) = (self.get_identity(relay).clone(), self.list_stores().contains(&relay));
        self.drive_leader(node, |leader, replica, now| {
            leader.handle_link_opened(&replica.state, link, id, is_store, now)
        });
    }

    pub(super) fn drop_relay_link(&mut self, node: NodeId, link: LinkId) {
        self.stores[node].relay_links.remove(&link);
        self.drive_leader(node, |leader, _, _| leader.handle_link_closed(link));
    }

    /// Applies a batch of random size.
    pub(super) fn apply_entries(&mut self, node: NodeId) {
        let applied = self.stores[node].get_revision().expect("a running store has a replica");
        if self.has_fault(Fault::StalledApply(node)) || applied >= self.stores[node].commit_revision {
            return;
        }
        let is_follower = self.get_leader().is_some_and(|leader| leader != node);
        if is_follower && applied + SNAPSHOT_LAG < self.stores[node].commit_revision && self.random.random_bool(0.3) {
            self.step_down(node);
            self.stores[node].snapshot = Tables::clone(self.get_state());
            return self.load_snapshot(node);
        }
        let last = self.random.random_range(applied + 1..=self.stores[node].commit_revision);
        (applied + 1..=last).for_each(|revision| self.apply_entry(node, revision));
        self.drive_leader(node, |leader, replica, now| leader.feed_urgent_relays(replica, now));
        self.watch_requests(node);
        let store = &mut self.stores[node];
        if self.random.random_bool(0.2) {
            store.snapshot = Tables::clone(&store.replica.as_ref().expect("a running store has a replica").state);
        }
        if last < store.commit_revision {
            self.schedule_soon(node, Input::Apply);
        }
    }

    fn apply_entry(&mut self, node: NodeId, revision: Revision) {
        let (entry, now) = (self.raft.get_entry(revision).clone(), self.read_clock(node));
        let (term, request) = (entry.term, entry.decode_request());
        if self.stores[node].term.is_some_and(|own| own < term) {
            self.step_down(node);
        }
        self.drive_relay(node, |relay, _| relay.apply_entry(term, request.clone()));
        let store = &mut self.stores[node];
        let replica = store.replica.as_mut().expect("a running store has a replica");
        let (_, effects) = replica.apply(entry, request);
        if let Some(leader) = &mut store.leader {
            leader.handle_applied(replica, &effects, now);
        } else if store.term == Some(term) {
            let config = LeaderConfig { witness_limit: self.config.witness_limit };
            store.leader = Some(Leader::new(config, term, &replica.state, now));
            store.relay_links.clone().into_iter().for_each(|link| self.accept_relay_link(node, link));
        }
    }

    /// Does nothing unless the node believes that it leads.
    pub(super) fn drive_leader(&mut self, node: NodeId, handle: impl FnOnce(&mut Leader, &Replica, Time)) {
        let now = self.read_clock(node);
        let Store { leader: Some(leader), replica: Some(replica), .. } = &mut self.stores[node] else { return };
        handle(leader, replica, now);
        let term = leader.get_term();
        while let Some(action) = self.stores[node].leader.as_mut().and_then(Leader::poll_action) {
            match action {
                LeaderAction::Send(_, LeaderToRelay::Fence { .. }) => self.count("fences"),
                LeaderAction::Propose(Command::ExpireSessions { .. }) => self.count("expiry proposals"),
                LeaderAction::Propose(Command::InstallWitnesses { .. }) => self.count("witness installations"),
                _ => {}
            }
            match action {
                LeaderAction::Send(link, message) => self.send(link, CLIENT, Message::FromLeader(message)),
                LeaderAction::Propose(command) => self.propose(node, command.into()),
                LeaderAction::StartQuorumRound(round) => self.schedule_soon(node, Input::PollVoters(term, round)),
                LeaderAction::Resolve { watch, is_met } => self.resolve_watch(node, watch, is_met),
            }
        }
    }
}
