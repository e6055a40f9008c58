//! Raft as its guarantees: one committed log, terms, and an uncommitted tail of which any prefix survives an election.
//! A deposed leader keeps running until it hears of its successor, and can lead again in a later term.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use epochwall_protocol::{Revision, Term, Time};
use epochwall_state::command::{Command, Request};
use epochwall_state::{State, Tables};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::{Cluster, Fault, Input, NodeId};
use crate::oracle::revisions::IssuedRevisions;

const SUPERVISION_INTERVAL: Duration = Duration::from_millis(50);
const ELECTION_TIMEOUT: Duration = Duration::from_millis(400);
/// The consensus crate saves a new term at most once in this time.
const MIN_TERM_INTERVAL: Duration = Duration::from_millis(100);

/// The wall clock of the store nodes. Elections here do not wait for [`MIN_TERM_INTERVAL`], so that they can race with any
/// event. The clock counts that wait, because a skip relies on it to exceed the strides of lost terms.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct WallClock {
    elected_at: Option<Time>,
    omitted_wait: Duration,
}

impl WallClock {
    fn record_election(&mut self, now: Time) {
        if let Some(previous) = self.elected_at.replace(now) {
            self.omitted_wait += MIN_TERM_INTERVAL.saturating_sub(now - previous);
        }
    }

    pub fn read_time(&self, now: Time) -> Duration {
        now + self.omitted_wait
    }
}

#[derive(Clone, Debug)]
pub(super) struct Entry {
    pub term: Term,
    /// `None` for the first entry of a term.
    pub request: Option<Request>,
}

impl Entry {
    /// Returns the revisions of the entry's requests, if it leaves the state at revision `last`.
    fn list_revisions(&self, last: Revision) -> impl Iterator<Item = Revision> + use<> {
        let count = match self.request.as_ref().map(|request| &request.command) {
            Some(Command::WriteVms(items)) => items.len(),
            _ => 1,
        };
        (0..count as u64).map(move |age| last - age)
    }
}

#[derive(Debug)]
pub(super) struct Raft {
    /// The result of the committed entries.
    pub state: State,
    pub supervise_at: Time,
    /// It outlasts this log.
    pub issued: IssuedRevisions,
    /// It outlasts this log.
    pub wall_clock: WallClock,
    /// The revision of the last change of the witness slots in this log, or 0.
    pub slot_change_revision: Revision,
    committed: BTreeMap<Revision, Entry>,
    tail: VecDeque<Entry>,
    pub term: Term,
    leader: Option<NodeId>,
    elect_at: Time,
}

impl Raft {
    /// The first leader has the term after `term`.
    pub fn new(tables: &Tables, term: Term, now: Time) -> Self {
        Self {
            state: tables.clone().into(),
            supervise_at: now,
            issued: IssuedRevisions::default(),
            wall_clock: WallClock::default(),
            slot_change_revision: Revision::ZERO,
            committed: BTreeMap::new(),
            tail: VecDeque::new(),
            term,
            leader: None,
            elect_at: now,
        }
    }

    /// Records the revisions that `tail` would get if it committed now. A skip that does not commit exempts the rest.
    pub fn record_tail(&mut self, tail: Vec<Entry>) -> Result<(), String> {
        let is_skip = |request: &Request| matches!(request.command, Command::SkipRevisions { .. });
        let mut state = self.state.clone();
        tail.into_iter().take_while(|entry| !entry.request.as_ref().is_some_and(is_skip)).try_for_each(|entry| {
            let _ = state.apply(entry.term, entry.request.clone());
            self.issued.record_entry(&state, entry.term, entry.list_revisions(state.revision))
        })
    }

    /// Adds an entry of a recovered disk, which no snapshot contains.
    pub fn commit_surviving_entry(&mut self, term: Term) {
        let _ = self.state.apply(term, None);
        self.committed.insert(self.state.revision, Entry { term, request: None });
    }

    /// Records that a disk loss removes the committed entries after revision `last`.
    pub fn record_losses(&mut self, last: Revision) {
        let requests = self.committed.range(last + 1..).filter(|(_, entry)| entry.request.is_some());
        self.issued.record_losses(self.state.history, requests.flat_map(|(&last, entry)| entry.list_revisions(last)));
    }

    /// Returns the committed entries after revision `applied` through revision `last`.
    pub fn list_entries(&self, applied: Revision, last: Revision) -> impl Iterator<Item = &Entry> {
        self.committed.range(applied + 1..=last).map(|(_, entry)| entry)
    }
}

impl Cluster {
    /// Returns the leader of the newest term, unless it has exited.
    pub fn get_leader(&self) -> Option<NodeId> {
        self.raft.leader.filter(|&node| self.stores[node].term == Some(self.raft.term))
    }

    pub(super) fn is_log_committed(&self) -> bool {
        self.get_leader().is_some() && self.raft.tail.is_empty()
    }

    pub(super) fn supervise_raft(&mut self) {
        self.raft.supervise_at = self.now + SUPERVISION_INTERVAL;
        if let Some(leader) = self.get_leader().filter(|&leader| self.has_quorum(leader)) {
            self.raft.elect_at = self.now + ELECTION_TIMEOUT;
            for node in self.list_stores().filter(|&node| node != leader) {
                if self.stores[node].term.is_some()
                    && self.is_responsive(node)
                    && self.can_send(leader, node)
                    && self.random.random_bool(self.config.step_down_probability)
                {
                    self.set_elected_term(node, None);
                }
            }
            self.commit_entries(leader);
            self.report_stored_revision(leader);
        } else if self.now >= self.raft.elect_at {
            let candidates: Vec<_> = self.list_stores().filter(|&node| self.has_quorum(node)).collect();
            if let Some(&node) = candidates.choose(&mut self.random) {
                self.elect_leader(node);
            }
        }
    }

    /// Starts a new term, as after a transfer or a spurious timeout. Does nothing if `node` lacks a quorum.
    pub fn elect_leader(&mut self, node: NodeId) {
        if !self.has_quorum(node) {
            return;
        }
        let raft = &mut self.raft;
        self.oracle.record_result(raft.record_tail(raft.tail.clone().into()));
        raft.tail.truncate(self.random.random_range(0..=raft.tail.len()));
        raft.term += 1;
        raft.wall_clock.record_election(self.now);
        raft.leader = Some(node);
        raft.elect_at = self.now + ELECTION_TIMEOUT;
        raft.tail.push_back(Entry { term: raft.term, request: None });
        self.set_elected_term(node, Some(self.raft.term));
        self.count("elections");
        self.trace(node, format_args!("ELECTED in term {}", self.raft.term));
        self.schedule_soon(node, Input::Commit);
    }

    /// The entry gets the term in which the node leads now, which may be later than the one that proposed it.
    pub(super) fn append_entry(&mut self, node: NodeId, request: Request) {
        if self.get_leader() == Some(node) && !self.random.random_bool(self.config.loss_probability) {
            let request = Request::decode(&request.encode()).expect("an encoded request decodes");
            self.raft.tail.push_back(Entry { term: self.raft.term, request: Some(request) });
            self.schedule_soon(node, Input::Commit);
        }
    }

    pub(super) fn commit_entries(&mut self, leader: NodeId) {
        if self.get_leader() != Some(leader) || !self.has_quorum(leader) {
            return;
        }
        while !self.has_fault(Fault::StalledDisk(leader))
            && let Some(entry) = self.raft.tail.pop_front()
        {
            let request = entry.request.clone();
            let (result, effects) = self.raft.state.apply(entry.term, request.clone());
            self.trace(leader, format_args!("COMMIT {}: {request:?} {result:?}", self.raft.state.revision));
            let revisions = entry.list_revisions(self.raft.state.revision);
            self.oracle.record_result(self.raft.issued.record_entry(&self.raft.state, entry.term, revisions));
            if !self.raft.state.has_unique_revisions() {
                // Revocation records begin with the same upgrade.
                self.oracle.unrecorded_revision = self.oracle.unrecorded_revision.max(self.raft.state.revision);
            }
            self.raft.committed.insert(self.raft.state.revision, entry);
            if let Some(request) = request {
                if matches!(request.command, Command::VerifyHistory { .. }) && result.is_ok() {
                    self.oracle.record_result(self.raft.issued.check_service(&self.raft.state));
                }
                self.record_items(&request, &effects.item_results);
                self.record_commit(self.raft.state.revision, &request, &result);
            }
        }
        for node in self.list_stores() {
            let is_behind = self.stores[node].get_revision().is_some_and(|applied| applied < self.raft.state.revision);
            if is_behind && self.is_responsive(node) && self.can_send(leader, node) {
                self.stores[node].commit_revision = self.raft.state.revision;
                self.schedule_soon(node, Input::Apply);
            }
        }
    }

    fn report_stored_revision(&mut self, leader: NodeId) {
        let is_stored = |node| {
            self.is_responsive(node)
                && self.can_send(leader, node)
                && self.can_send(node, leader)
                && !self.has_fault(Fault::StalledDisk(node))
        };
        if self.list_stores().all(is_stored)
            && let Some((leader, replica)) =
                self.stores[leader].machine.as_mut().and_then(|machine| machine.get_leader_mut())
        {
            leader.record_stored_revision(replica.revision);
        }
    }

    fn has_quorum(&self, node: NodeId) -> bool {
        let is_voting =
            |&other: &NodeId| self.is_responsive(other) && self.can_send(node, other) && self.can_send(other, node);
        self.is_responsive(node) && self.list_stores().filter(is_voting).count() > self.config.store_count / 2
    }
}
