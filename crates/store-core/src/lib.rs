//! A store node above Raft: it applies the log, derives the hosts' effects, serves relays and witnesses, and runs the
//! [leader](crate::leader) while it is elected.

#![forbid(unsafe_code)]

mod acknowledged_revisions;
pub mod admission;
mod audiences;
mod batch_effects;
mod bodies;
mod effect_log;
mod host_routes;
mod host_states;
pub mod leader;
mod reach;
mod relay_links;
mod relay_queues;
mod revert_timer;
pub mod shard;
mod sharded_node;
mod views;

use std::collections::{BTreeMap, VecDeque};

use epochwall_policy::Id;

pub use self::bodies::{BodyCatalog, BodyJob};
pub use self::effect_log::{EFFECT_LOG_LIMIT_BYTES, EffectLog};
pub(crate) use self::host_states::HostStateBuilder;
pub use self::reach::{ApiState, Rank, Reach};
pub use self::relay_links::RelayLinks;
pub use self::relay_queues::RelayQueues;
pub use self::sharded_node::ShardedNode;
pub(crate) use self::views::may_state_exceed;
use epochwall_lease::{
    LeaseCommand, LeaseTable, STATUS_TIMEOUT, StoreToWitness, WitnessFeed, WitnessPhase, WitnessToStore,
};
use epochwall_protocol::lineage::{Era, get_era};
use epochwall_protocol::messages::{
    BodyKey, HasCapacity, Member, RelayToStore, SetKind, SetStatus, StoreToRelay, encode_refusal,
};
use epochwall_protocol::timing::{APPLY_WAIT_TIMEOUT, RELAY_PING_INTERVAL};
use epochwall_protocol::{HostIndex, LinkId, Revision, Term, Time};
use epochwall_state::command::{Command, Outcome, Refusal, Request};
use epochwall_state::{Garbage, ItemResults, State};

use crate::leader::{Leader, LeaderConfig, LeaderView, Resolution, WatchId};
use crate::shard::messages::{Generation, ShardCommand};
use crate::shard::{ShardIndex, ShardReader, ToLeader, ToShard};

/// Further fetches of entries that this node has not applied are dropped. Their relays ask another node.
const WAITING_FETCH_LIMIT: usize = 1024;

/// The replicated state, with what every voter derives from it.
#[derive(Clone, Debug)]
pub struct Replica {
    pub state: State,
    pub effects: EffectLog,
    acknowledged: acknowledged_revisions::AcknowledgedRevisions,
    revert_timer: revert_timer::RevertTimer,
}

impl Replica {
    /// Returns `None` until the first entry of `raft_era` is applied. The entries before it may have been committed only by the
    /// recovery, so a witness must not take them for part of a verified log, which has every floor. And a witness leaves its
    /// history for any later one, so it must not learn of one that may never get a leader.
    fn find_witness_table(&self, raft_era: Era) -> Option<&LeaseTable> {
        (self.lineage.get_era() >= raft_era && !self.lineage.is_unused()).then_some(&self.state.leases)
    }
}

impl std::ops::Deref for Replica {
    type Target = State;

    fn deref(&self) -> &State {
        &self.state
    }
}

/// The messages of each link must be sent in order.
#[derive(Clone, Debug)]
pub enum StoreAction {
    /// An agent gets no session for this reason.
    LogRefusedSession(epochwall_state::command::Refusal),
    SendToRelay(LinkId, StoreToRelay),
    SendToWitness(LinkId, StoreToWitness),
    /// Pass this to that shard, in order, once every earlier message to a relay precedes what the shard may then deliver.
    SendToShard(ShardIndex, ToShard),
    /// Send the relay the result of [`BodyJob::build_message`], in any order and at low priority.
    ServeBody(LinkId, BodyJob),
    /// Append this to the log. The result is not needed.
    Propose(Command),
    /// The watched condition holds, or never will.
    Resolve(WatchId, Resolution),
    /// Propose the result of [`StoreNode::build_skip`] for this era.
    ProposeSkip(Era),
    /// No watch of this node will be resolved any more.
    CancelWatches,
    /// These store nodes outrank this leader unless their APIs are worse. The first that can lead is the successor.
    TransferLeadership(Vec<Id>),
    LogSlowChanges(leader::SlowChanges),
    /// The host's whole state is too large for a message, so the host cannot open a session or catch up.
    LogWithheldState {
        host: Id,
        size_bytes: usize,
    },
}

#[derive(Clone, Debug)]
struct WitnessLink {
    id: Id,
    kind: SetKind,
    feed: WitnessFeed,
    /// When its last status arrived, if that said that it is registered.
    active_at: Option<Time>,
    /// The number of revoked certificates that the link has carried.
    revoked_count: usize,
}

#[derive(Clone, Debug)]
pub struct StoreNode {
    config: LeaderConfig,
    effect_log_limit_bytes: usize,
    /// `None` until the first snapshot is restored.
    replica: Option<Replica>,
    leader: Option<Leader>,
    /// That of the last leader.
    generation: Generation,
    /// The term of the last entry that was applied.
    applied_term: Term,
    /// The era of Raft's term, as of the last entry or snapshot.
    raft_era: Era,
    /// The snapshot or a later entry shows that the log had committed this revision before any recovery that has yet to skip.
    /// Only a recovery during the upgrade from release 0.3 needs it.
    committed_revision: Revision,
    /// The log had entries when the process started, so applying its first one does not show when the history began.
    has_stored_entries: bool,
    /// When this node last applied an entry from before the history's first witness registration.
    history_started_at: Option<Time>,
    /// When this node applied the entry that last began or renewed each host's probation, since its last snapshot.
    probation_times: BTreeMap<HostIndex, Time>,
    /// The term in which Raft has elected this node, while it has.
    elected_term: Option<Term>,
    voters: Vec<Id>,
    relays: RelayLinks,
    witnesses: BTreeMap<LinkId, WitnessLink>,
    /// Each with the time at which it is refused.
    waiting_fetches: Vec<(LinkId, BodyKey, Time)>,
    ping_at: Time,
    /// As of the last ping.
    reach: Reach,
    actions: VecDeque<StoreAction>,
}

impl StoreNode {
    pub fn new(config: LeaderConfig, effect_log_limit_bytes: usize) -> Self {
        Self {
            config,
            effect_log_limit_bytes,
            replica: None,
            leader: None,
            generation: 0,
            applied_term: Term::ZERO,
            raft_era: 0,
            committed_revision: Revision::ZERO,
            has_stored_entries: false,
            history_started_at: None,
            probation_times: BTreeMap::new(),
            elected_term: None,
            voters: Vec::new(),
            relays: RelayLinks::default(),
            witnesses: BTreeMap::new(),
            waiting_fetches: Vec::new(),
            ping_at: Time::ZERO,
            reach: Reach::default(),
            actions: VecDeque::new(),
        }
    }

    pub fn get_state(&self) -> Option<&State> {
        self.replica.as_ref().map(|replica| &replica.state)
    }

    pub fn get_relays(&self) -> &RelayLinks {
        &self.relays
    }

    pub fn get_leader(&self) -> Option<(&Leader, &Replica)> {
        self.leader.as_ref().zip(self.replica.as_ref())
    }

    pub fn view_leader<'a>(&'a self, reader: &'a dyn ShardReader) -> Option<(LeaderView<'a>, &'a Replica)> {
        self.get_leader().map(|(leader, replica)| (LeaderView { leader, reader }, replica))
    }

    pub fn get_leader_mut(&mut self) -> Option<(&mut Leader, &Replica)> {
        self.leader.as_mut().zip(self.replica.as_ref())
    }

    /// Returns the entry for [`StoreAction::ProposeSkip`].
    pub fn build_skip(&self, era: Era, unix_time_us: u64) -> Command {
        match self.get_state().is_some_and(|state| state.has_unique_revisions()) {
            true => Command::SkipRevisions { era, unix_time_us },
            false => Command::SkipRevisionsAfter { era, unix_time_us, committed_revision: self.committed_revision },
        }
    }

    pub fn poll_action(&mut self) -> Option<StoreAction> {
        self.actions.pop_front().or_else(|| self.leader.as_mut()?.poll_action())
    }

    pub fn get_reach(&self) -> Reach {
        self.reach
    }

    /// Returns the other store nodes that the relays name, best first.
    pub fn list_other_reaches(&self, now: Time) -> Vec<(Id, Reach)> {
        self.relays.list_stores(self.reach, now).into_iter().map(|(id, reach)| (id.clone(), reach)).collect()
    }

    /// Returns when [`Self::handle_timeout`] is next due. Any other call can change it.
    pub fn get_next_deadline(&self) -> Time {
        self.leader.as_ref().map_or(self.ping_at, |leader| leader.get_next_deadline().min(self.ping_at))
    }

    pub fn handle_timeout(&mut self, now: Time) {
        if now >= self.ping_at {
            self.ping_at = now + RELAY_PING_INTERVAL;
            for (link, key, _) in self.waiting_fetches.extract_if(.., |(_, _, deadline)| now >= *deadline) {
                let refusal = StoreToRelay::Body { message: encode_refusal(&key), key, is_found: false };
                self.actions.push_back(StoreAction::SendToRelay(link, refusal));
            }
            self.reach = Reach {
                has_capacity: self.get_state().is_some_and(|it| self.relays.has_capacity(it.count_sessions(), now)),
                has_witnesses: self.has_witnesses(now),
                relay_count: self.relays.count_dedicated_relays(now),
            };
            let (relay_count, has_capacity) = (self.reach.encode_count(), HasCapacity::new(self.reach.has_capacity));
            self.relays.record_pings();
            let create_ping = |link| StoreAction::SendToRelay(link, StoreToRelay::Ping { relay_count, has_capacity });
            self.actions.extend(self.relays.list_links().map(create_ping));
            // During a suspension, the relays keep the position from before it, for any later leader.
            if let Some((_, replica)) = self.get_leader().filter(|(leader, _)| leader.get_suspension().is_none()) {
                let message = StoreToRelay::Position(replica.get_position());
                self.actions
                    .extend(self.relays.list_links().map(|link| StoreAction::SendToRelay(link, message.clone())));
            }
        }
        if let (Some(leader), Some(replica)) = (&mut self.leader, &self.replica) {
            leader.handle_timeout(replica, &self.relays, self.reach, &self.voters, now);
        }
    }

    /// Call this before any entry is applied, if the node's log held entries when its process started.
    pub fn record_stored_entries(&mut self) {
        self.has_stored_entries = true;
    }

    /// Returns the eras of Raft's term and of the applied log. A recovery changes the former before it applies any entry.
    pub fn get_eras(&self) -> (Era, Option<Era>) {
        (self.raft_era, self.replica.as_ref().map(|replica| replica.lineage.get_era()))
    }

    /// Call this before [`Self::restore_state`] and [`Self::apply_entry`], with at least the term in which their entries committed.
    pub fn record_raft_term(&mut self, term: Term) {
        self.raft_era = get_era(term);
    }

    /// Replaces the state, and returns the previous replica, which can take long to drop.
    pub fn restore_state(&mut self, state: State) -> Option<Replica> {
        self.stop_leading();
        self.probation_times.clear();
        if !state.is_skip_due() {
            self.committed_revision = state.revision;
        }
        let effects = EffectLog::new(&state, self.effect_log_limit_bytes);
        let (acknowledged, revert_timer) = Default::default();
        let previous = self.replica.replace(Replica { state, effects, acknowledged, revert_timer });
        self.feed_witnesses();
        previous
    }

    /// Applies the next committed entry, which was appended in `term`. Raft's own entries have no `request`.
    /// Also returns the results of a batch's items, and the large values that the entry removed, for the caller to drop outside its lock.
    ///
    /// # Panics
    /// If no state has been restored.
    pub fn apply_entry(
        &mut self,
        term: Term,
        request: Option<Request>,
        now: Time,
    ) -> (Result<Outcome, Refusal>, ItemResults, Garbage) {
        if self.leader.as_ref().is_some_and(|leader| leader.get_term() != term) {
            self.stop_leading();
        }
        let replica = self.replica.as_mut().expect("a snapshot is restored before any entry is applied");
        let (history, lease_revision) = (replica.state.history, replica.state.leases.get_revision());
        if !self.has_stored_entries && !replica.state.leases.has_registrations() {
            self.history_started_at = Some(now);
        }
        if let Some(Command::Lease(LeaseCommand::SetProbation { host, .. })) = request.as_ref().map(|it| &it.command) {
            self.probation_times.insert(*host, now);
        }
        let acknowledged_revision = match request.as_ref().map(|request| &request.command) {
            Some(&Command::Acknowledge { through, .. }) => through,
            _ => Revision::ZERO,
        };
        let is_expiry = matches!(request, Some(Request { command: Command::ExpireRevocations { .. }, .. }));
        let (result, changed) = replica.state.apply(term, request);
        replica.revert_timer.record_entry(&replica.state, now);
        if !is_expiry {
            replica.acknowledged.record_entry(&replica.state, now);
        }
        if !replica.state.is_skip_due() {
            self.committed_revision = self.committed_revision.max(acknowledged_revision);
        }
        if replica.state.history != history {
            replica.effects = EffectLog::new(&replica.state, self.effect_log_limit_bytes);
            self.actions.extend(self.leader.take().into_iter().flat_map(|_| list_stop_actions(&self.config)));
        }
        replica.effects.record_entry(&replica.state, &changed, || replica.acknowledged.list_ages(&replica.state, now));
        if let Some(leader) = &mut self.leader {
            leader.handle_applied(replica, &changed, now);
        }
        if replica.state.leases.get_revision() != lease_revision {
            self.feed_witnesses();
        }
        for (link, key, deadline) in std::mem::take(&mut self.waiting_fetches) {
            self.handle_fetch(link, key, deadline);
        }
        self.applied_term = term;
        self.start_leading(now);
        (result, changed.item_results, changed.garbage)
    }

    /// `elected_term` is set while Raft has elected this node.
    pub fn handle_raft_status(&mut self, elected_term: Option<Term>, voters: Vec<Id>, now: Time) {
        if elected_term != self.elected_term {
            self.stop_leading();
        }
        self.elected_term = elected_term;
        self.voters = voters;
        self.start_leading(now);
    }

    /// `is_embedded` says that the certificate of `id` is that of a store node.
    pub fn handle_relay_link_opened(&mut self, link: LinkId, id: Id, is_embedded: bool, now: Time) {
        self.relays.add_link(link, id, is_embedded, now);
        if let Some((leader, replica)) = self.get_leader_mut() {
            leader.announce_leadership(&replica.state, link);
        }
    }

    pub fn handle_witness_link_opened(&mut self, link: LinkId, id: Id, kind: SetKind) {
        self.witnesses
            .insert(link, WitnessLink { id, kind, feed: WitnessFeed::default(), active_at: None, revoked_count: 0 });
    }

    pub fn handle_link_closed(&mut self, link: LinkId, now: Time) {
        self.relays.remove_link(link);
        self.witnesses.remove(&link);
        if let Some(leader) = &mut self.leader {
            leader.handle_link_closed(link, now);
        }
    }

    pub fn handle_shard_message(&mut self, message: ToLeader, now: Time) {
        if let (Some(leader), Some(replica)) = (&mut self.leader, &self.replica) {
            leader.handle_shard_message(replica, message, &self.voters, now);
        }
    }

    pub fn handle_relay_message(&mut self, link: LinkId, message: RelayToStore, now: Time) {
        if message.is_answer() {
            self.relays.record_answer(link, now);
        }
        let Some(relay) = self.relays.find_link(link) else { return };
        match (message, self.leader.as_mut().zip(self.replica.as_ref())) {
            (RelayToStore::Pong(pong), _) => self.relays.record_pong(link, pong, now),
            (RelayToStore::Fetch(key), _) => self.handle_fetch(link, key, now + APPLY_WAIT_TIMEOUT),
            (RelayToStore::Hello(hello), Some((leader, replica))) => {
                leader.handle_hello(replica, link, (relay.id.clone(), relay.is_embedded), hello, now);
            }
            (RelayToStore::Hosts(batch), Some((leader, replica))) => {
                leader.handle_host_batch(replica, link, batch, now);
            }
            (RelayToStore::Position(position), Some((leader, replica))) => {
                leader.verification.record_position(&replica.state, &relay.id, position);
            }
            (RelayToStore::EarlierStore, Some((leader, replica))) => {
                leader.verification.record_earlier_store(&replica.state, relay.id.clone(), now);
            }
            (_, None) => {}
        }
    }

    pub fn handle_witness_message(&mut self, link: LinkId, message: &WitnessToStore, now: Time) {
        let (Some(witness), Some(replica)) = (self.witnesses.get_mut(&link), &self.replica) else { return };
        if let WitnessToStore::Status(status) = message {
            witness.active_at = (status.phase == WitnessPhase::Active).then_some(now);
        }
        let serials = &replica.state.revoked_serials;
        if std::mem::replace(&mut witness.revoked_count, serials.len()) != serials.len() {
            let message = StoreToWitness::RevokedSerials(serials.iter().cloned().collect());
            self.actions.push_back(StoreAction::SendToWitness(link, message));
        }
        let answer = match replica.find_witness_table(self.raft_era) {
            Some(table) => witness.feed.handle_message(table, message),
            None => witness.feed.record_status(message),
        };
        self.actions.extend(answer.map(|answer| StoreAction::SendToWitness(link, answer)));
        if let Some(leader) = &mut self.leader {
            leader.handle_witness_message(replica, link, (&witness.id, witness.kind), message, now);
        }
    }

    /// Returns whether this node hears a majority of every dedicated set that a fence needs.
    fn has_witnesses(&self, now: Time) -> bool {
        let is_heard = |member: &Member| {
            let mut links =
                self.witnesses.values().filter(|link| link.kind == SetKind::Dedicated && link.id == member.id);
            links.any(|link| link.active_at.is_some_and(|time| now < time + STATUS_TIMEOUT))
        };
        self.get_state().is_some_and(|state| {
            let sets = state.leases.list_sets().iter();
            sets.filter(|set| set.kind == SetKind::Dedicated && set.status != SetStatus::Stopped)
                .all(|set| set.list_missing_members(is_heard).is_empty())
        })
    }

    fn handle_fetch(&mut self, link: LinkId, key: BodyKey, deadline: Time) {
        match self.replica.as_ref().and_then(|replica| BodyJob::new(replica, &key)) {
            Some(job) => self.actions.push_back(StoreAction::ServeBody(link, job)),
            None if self.waiting_fetches.len() < WAITING_FETCH_LIMIT => {
                self.waiting_fetches.push((link, key, deadline))
            }
            None => {}
        }
    }

    fn feed_witnesses(&mut self) {
        let Some(table) = self.replica.as_ref().and_then(|replica| replica.find_witness_table(self.raft_era)) else {
            return;
        };
        for (&link, witness) in &mut self.witnesses {
            let update = witness.feed.poll_update(table);
            self.actions.extend(update.map(|update| StoreAction::SendToWitness(link, update)));
        }
    }

    /// Starts the leader once the first entry of its term is applied.
    fn start_leading(&mut self, now: Time) {
        let Some(replica) = self.replica.as_ref().filter(|_| self.leader.is_none()) else { return };
        if self.elected_term == Some(self.applied_term) {
            self.generation += 1;
            let leader = self.leader.insert(Leader::new(self.config, self.applied_term, self.generation, replica, now));
            leader.verification.history_started_at = self.history_started_at;
            leader.inherit_probations(&self.probation_times);
            self.relays.list_links().for_each(|link| leader.announce_leadership(&replica.state, link));
        }
    }

    fn stop_leading(&mut self) {
        if self.leader.take().is_some() {
            self.actions.extend(list_stop_actions(&self.config));
        }
    }
}

fn list_stop_actions(config: &LeaderConfig) -> impl Iterator<Item = StoreAction> + use<> {
    let stops = (0..config.shard_count.get()).map(|shard| StoreAction::SendToShard(shard, ToShard(ShardCommand::Stop)));
    stops.chain([StoreAction::CancelWatches])
}
