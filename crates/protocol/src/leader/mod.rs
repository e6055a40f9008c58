//! What the Raft leader does besides replication: it feeds the relays, renews and expires leases, retires grants and
//! decides when a change is acknowledged. All of its state is soft, and lasts for one term.

mod acknowledgements;
mod bulk;
mod directory;
mod expiry;
mod feed;
mod recovery;
mod renewals;
mod status;
mod verification;
mod watches;
mod witnesses;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use epochwall_policy::Id;
use smallvec::SmallVec;

pub use self::bulk::BULK_ITEM_COUNT;
pub use self::status::{AwaitedHost, ChangeStatus, HostStatus, RelayStatus};
pub use self::verification::Suspension;
pub use self::watches::{Condition, WatchId};
use crate::budget::MessageBudget;
use crate::command::Command;
use crate::messages::{Directory, Hello, LeaderToRelay, RelayToLeader, Report};
use crate::replica::Replica;
use crate::state::{Effects, State};
use crate::{HostIndex, LinkId, Revision, Term, Time};

/// The interval at which the runtime calls [`Leader::tick`].
pub const TICK_INTERVAL: Duration = Duration::from_millis(25);
/// A proposal that has had no effect after this long is made again.
const PROPOSAL_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// A follower's relay can report a host before the leader has applied its first session, but not this many.
const UNKNOWN_HOST_LIMIT: usize = 1 << 16;

#[derive(Clone, Copy, Debug)]
pub struct LeaderConfig {
    /// The largest witness set. With 0, only the leader renews leases.
    pub witness_limit: usize,
}

#[derive(Clone, Debug)]
pub enum LeaderAction {
    Send(LinkId, LeaderToRelay),
    /// Append this to the log. The result is not needed.
    Propose(Command),
    /// Start a quorum round now, and call [`Leader::handle_quorum_round`] if it confirms this leader's term.
    StartQuorumRound(u64),
    /// The watched condition holds, or never will.
    Resolve {
        watch: WatchId,
        is_met: bool,
    },
}

#[derive(Clone, Debug)]
pub struct Leader {
    config: LeaderConfig,
    term: Term,
    hosts: Vec<HostTracker>,
    relays: BTreeMap<LinkId, RelayTracker>,
    acknowledgements: acknowledgements::Acknowledgements,
    rounds: renewals::QuorumRounds,
    feed_budget: MessageBudget,
    expiries: BTreeMap<HostIndex, expiry::Expiry>,
    /// The hosts whose lease can run out before the given time, when the list is rebuilt.
    silent_hosts: (Vec<HostIndex>, Time),
    /// When fences are next sent.
    fence_at: Time,
    /// When each recent session nonce was proposed.
    proposed_opens: BTreeMap<[u8; 32], Option<Time>>,
    verification: verification::Verification,
    watches: watches::Watches,
    recoveries: recovery::Recoveries,
    directory: directory::DirectoryTracker,
    witnesses: witnesses::WitnessTracker,
    last_bulk: Option<bulk::BulkEntry>,
    actions: VecDeque<LeaderAction>,
}

/// A wide change visits most trackers twice, so what a report needs comes first and is stored inline.
#[derive(Clone, Debug, Default)]
#[repr(C, align(64))]
struct HostTracker {
    /// The newest report. It counts only while its session is live.
    report: Option<Report>,
    /// The link on which that report arrived.
    relay: Option<LinkId>,
    /// The changes that wait for this host, oldest first.
    awaited_revisions: SmallVec<[Revision; 2]>,
    /// The watched VMs on which this host holds a grant.
    watched_vms: Vec<Id>,
    /// The last renewal in this term, or the opening of the session.
    renewed_at: Time,
    /// The witness generation that the live session last reported.
    generation: Revision,
    /// When a new agent last asked for a session while another one was live.
    open_requested_at: Option<Time>,
}

#[derive(Clone, Debug)]
struct RelayTracker {
    id: Id,
    is_store: bool,
    hello: Option<Hello>,
    heard_at: Time,
    /// Since this time, no gap between its heartbeats has reached half a lease.
    heard_since: Time,
    /// The revision of its replica, as of its last heartbeat.
    revision: Option<Revision>,
    subscriber_count: u32,
    feed: Option<feed::Feed>,
    /// The witness generation of the last floor table that was requested for it.
    floors_generation: Option<Revision>,
}

impl Leader {
    /// `state` must include the first entry of `term`. Every entry after it must be passed to [`Self::handle_applied`].
    pub fn new(config: LeaderConfig, term: Term, state: &State, now: Time) -> Self {
        let mut leader = Self {
            config,
            term,
            hosts: vec![HostTracker { renewed_at: now, ..HostTracker::default() }; state.hosts.len()],
            relays: BTreeMap::new(),
            acknowledgements: acknowledgements::Acknowledgements::default(),
            rounds: renewals::QuorumRounds::new(now),
            feed_budget: MessageBudget::default(),
            expiries: BTreeMap::new(),
            silent_hosts: (Vec::new(), now),
            fence_at: now,
            proposed_opens: BTreeMap::new(),
            verification: verification::Verification::new(now),
            watches: watches::Watches::default(),
            recoveries: recovery::Recoveries::new(),
            directory: directory::DirectoryTracker::new(now),
            witnesses: witnesses::WitnessTracker::default(),
            last_bulk: None,
            actions: VecDeque::new(),
        };
        for (&revision, change) in &state.unacknowledged {
            leader.track_change(state, revision, change, now);
        }
        leader.verify_history(state, now);
        leader
    }

    pub fn get_term(&self) -> Term {
        self.term
    }

    pub fn poll_action(&mut self) -> Option<LeaderAction> {
        self.actions.pop_front()
    }

    /// Also call this for each link that was open before the election.
    pub fn handle_link_opened(&mut self, state: &State, link: LinkId, id: Id, is_store: bool, now: Time) {
        let relay = RelayTracker {
            id,
            is_store,
            hello: None,
            heard_at: now,
            heard_since: now,
            revision: None,
            subscriber_count: 0,
            feed: None,
            floors_generation: None,
        };
        self.relays.insert(link, relay);
        self.send(link, LeaderToRelay::Leading { history: state.history, term: self.term });
    }

    pub fn handle_link_closed(&mut self, link: LinkId) {
        self.relays.remove(&link);
    }

    pub fn handle_message(&mut self, replica: &Replica, link: LinkId, message: RelayToLeader, now: Time) {
        let state = &replica.state;
        let Some(relay) = self.relays.get_mut(&link) else { return };
        match message {
            RelayToLeader::Position(position) | RelayToLeader::Hello(Hello { position, .. })
                if state.is_divergent(position) =>
            {
                relay.hello = None;
                relay.feed = None;
                let id = relay.id.clone();
                self.handle_position(state, id, position, now);
            }
            RelayToLeader::Hello(hello) if hello.position.history == state.history => {
                let (id, position) = (relay.id.clone(), hello.position);
                relay.feed = hello.stream_after.map(feed::Feed::new);
                (relay.hello, relay.heard_at, relay.floors_generation) = (Some(hello), now, None);
                if let Some(directory) = self.directory.current.clone() {
                    self.send(link, LeaderToRelay::Directory(directory));
                }
                self.handle_position(state, id, position, now);
                self.feed_relay(replica, link);
            }
            // The hello establishes that the relay speaks of this history.
            RelayToLeader::Hello(_) | RelayToLeader::Position(_) => {}
            _ if relay.hello.is_none() => {}
            RelayToLeader::Heartbeat { batch, revision, subscriber_count, renewals } => {
                if now >= relay.heard_at + state.lease / 2 {
                    relay.heard_since = now;
                }
                (relay.heard_at, relay.revision, relay.subscriber_count) = (now, revision, subscriber_count);
                self.rounds.enqueue(link, renewals::Question::Renewals { batch, renewals }, now);
            }
            RelayToLeader::Reports(reports) => {
                // Reading every tracker first lets their cache misses overlap.
                for &(host, _) in &reports {
                    let fields = self
                        .hosts
                        .get(host as usize)
                        .map(|t| (t.report.is_some(), t.awaited_revisions.len(), t.renewed_at));
                    std::hint::black_box((fields, state.get_session_id(host)));
                }
                reports.into_iter().for_each(|(host, report)| self.handle_report(state, link, host, report, now));
            }
            RelayToLeader::Open { host, request } => self.handle_open(state, host, request, now),
            RelayToLeader::End { host, session } => {
                if session.history == state.history && state.get_session_id(host) == Some(session.id) {
                    self.propose(Command::EndSession { host, session: session.id });
                }
            }
            RelayToLeader::Fenced { term, sessions } if term == self.term => {
                let witness = relay.id.clone();
                self.handle_fenced(state, &witness, &sessions, now);
            }
            RelayToLeader::FloorsLoaded { term } if term == self.term => {
                let witness = relay.id.clone();
                self.handle_floors_loaded(witness, now);
            }
            RelayToLeader::Fenced { .. } | RelayToLeader::FloorsLoaded { .. } => {}
            RelayToLeader::HostPosition { host, position, lease } => {
                self.handle_host_position(state, host, position, lease, now);
            }
            RelayToLeader::EarlierStore => {
                let id = relay.id.clone();
                self.handle_earlier_store(state, id, now);
            }
        }
    }

    /// Call this after each entry, and [`Self::feed_urgent_relays`] after each batch of entries.
    pub fn handle_applied(&mut self, replica: &Replica, effects: &Effects, now: Time) {
        let state = &replica.state;
        for &host in &effects.sessions {
            self.grow_hosts(host);
            let tracker = &mut self.hosts[host as usize];
            (tracker.renewed_at, tracker.generation, tracker.open_requested_at) = (now, 0, None);
            self.expiries.remove(&host);
            self.confirm_changes(host, Revision::MAX);
        }
        if let Some(change) = &effects.change {
            self.track_change(state, state.revision, change, now);
        }
        self.mark_urgent_relays(effects);
        self.record_bulk_entry(state, effects, now);
        for (host, vm) in &effects.vms {
            self.check_vm_watches(state, vm);
            self.retire_grants(state, *host, now);
        }
    }

    pub fn tick(&mut self, replica: &Replica, now: Time) {
        let state = &replica.state;
        self.track_bulk_entry(state, now);
        self.verify_history(state, now);
        // A stopped store leaves the hosts with their relays and witnesses, which may hold more than it does.
        if !self.is_stopped() {
            self.update_directory(state, now);
            self.update_witnesses(state, now);
            self.expire_sessions(state, now);
        }
        self.actions.extend(self.rounds.start(now));
        self.proposed_opens.retain(|_, time| time.is_some_and(|time| now < time + PROPOSAL_RETRY_INTERVAL));
        self.retry_retirements(state, now);
        if self.get_suspension().is_none() {
            self.recover_sources(state, now);
        }
        self.log_acknowledgements(state, now);
        self.feed_all_relays(replica);
    }

    fn handle_report(&mut self, state: &State, link: LinkId, host: HostIndex, report: Report, now: Time) {
        if report.session.history != state.history || host as usize > state.hosts.len() + UNKNOWN_HOST_LIMIT {
            return;
        }
        self.grow_hosts(host);
        let tracker = &mut self.hosts[host as usize];
        let get_order = |report: &Report| (report.session.id, report.sequence);
        if tracker.report.as_ref().is_some_and(|old| get_order(old) > get_order(&report)) {
            return;
        }
        (tracker.report, tracker.relay) = (Some(report), Some(link));
        if let Some(report) = self.get_report(state, host) {
            self.confirm_changes(host, report.applied);
            self.check_host_watches(state, host);
            self.retire_grants(state, host, now);
        }
    }

    /// Returns the newest report of the host's live session.
    fn get_report(&self, state: &State, host: HostIndex) -> Option<&Report> {
        let report = self.hosts.get(host as usize)?.report.as_ref()?;
        (state.get_session_id(host) == Some(report.session.id)).then_some(report)
    }

    fn grow_hosts(&mut self, host: HostIndex) {
        if self.hosts.len() <= host as usize {
            self.hosts.resize_with(host as usize + 1, HostTracker::default);
        }
    }

    fn send(&mut self, link: LinkId, message: LeaderToRelay) {
        self.actions.push_back(LeaderAction::Send(link, message));
    }

    fn broadcast_directory(&mut self, directory: &Arc<Directory>) {
        for (&link, _) in self.relays.iter().filter(|(_, relay)| relay.hello.is_some()) {
            self.actions.push_back(LeaderAction::Send(link, LeaderToRelay::Directory(directory.clone())));
        }
    }

    fn propose(&mut self, command: Command) {
        self.actions.push_back(LeaderAction::Propose(command));
    }
}

/// Returns whether a proposal that was last made at `proposed_at` is due, and if so records it as made.
fn claim_proposal(proposed_at: &mut Option<Time>, now: Time) -> bool {
    let is_due = proposed_at.is_none_or(|time| now >= time + PROPOSAL_RETRY_INTERVAL);
    if is_due {
        *proposed_at = Some(now);
    }
    is_due
}
