//! What the Raft leader does besides replication: it has its [shards](crate::shard) deliver effects, decides when a change is
//! acknowledged, retires grants and fences late hosts. All of its state is soft, and lasts for one term.
//!
//! Each submodule is a component with its own state. This one passes events between them.

mod acknowledgements;
mod change_status;
mod directory;
mod enforcement_times;
mod fencing;
mod host_events;
mod host_levels;
mod large_states;
mod liveness;
mod lost_hosts;
mod migration_outcomes;
mod placements;
mod probes;
mod proposals;
mod recovery;
mod redirection;
mod reports;
mod returns;
mod routes;
mod shard_events;
mod shards;
mod states;
mod status;
mod unlisted_sets;
mod verification;
mod watches;
mod zones;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use epochwall_policy::Id;

use self::acknowledgements::Acknowledgements;
pub use self::change_status::{AwaitedHost, ChangeStatus, StatusQuery};
use self::directory::DirectoryPublisher;
use self::enforcement_times::EnforcementTimes;
pub use self::enforcement_times::{DurationHistogram, SlowChanges};
use self::fencing::{Fencing, Progress};
use self::host_levels::HostLevels;
pub(crate) use self::large_states::estimate_transfer_time;
pub use self::liveness::Liveness;
use self::liveness::Observations;
use self::migration_outcomes::ReportedOutcomes;
use self::placements::Placements;
use self::probes::{Probes, Waits};
use self::proposals::{ProposalTimer, ProposalTimers};
use self::recovery::Recoveries;
use self::redirection::Redirections;
use self::reports::Reports;
use self::returns::Returns;
use self::routes::Routes;
use self::shards::ShardLinks;
use self::states::{STATE_BATCH_SIZE, StateContext, States};
pub use self::status::{DeliveryStatistics, HostStatus, LeaderView, RelayStatus};
pub use self::unlisted_sets::find_open_slots_id;
pub use self::verification::Suspension;
use self::verification::Verification;
use self::watches::Watches;
pub use self::watches::{ChangeTrace, Condition, LastHop, Resolution, WatchId};
use epochwall_lease::{
    ClusterSecret, FencerAction, FencerConfig, LeaseCommand, SlotState, WitnessRefusal, WitnessToStore,
};
use epochwall_protocol::lineage::Continuity;
use epochwall_protocol::messages::{Delivery, Effect, Hello, Member, SetId, SetKind, StoreToRelay};
use epochwall_protocol::timing::{LEADER_TICK_INTERVAL, RELAY_STALL_TIMEOUT};
use epochwall_protocol::{Epoch, HostIndex, LinkId, Revision, Term, Time};
use epochwall_state::command::Command;
use epochwall_state::{Change, Effects, State};

use crate::admission::BacklogLimit;
use crate::shard::ShardCount;
use crate::shard::messages::{Generation, ShardCommand};
use crate::{Reach, RelayLinks, Replica, StoreAction};

/// The ends of many leases cause no more frequent ticks than this.
const MIN_TICK_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Clone, Copy)]
pub struct LeaderConfig {
    pub fencer: FencerConfig,
    /// Random. It becomes the cluster's secret if the state has none.
    pub secret: ClusterSecret,
    pub shard_count: ShardCount,
}

impl std::fmt::Debug for LeaderConfig {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("LeaderConfig").field("fencer", &self.fencer).finish_non_exhaustive()
    }
}

#[derive(Clone, Debug)]
pub struct Leader {
    config: LeaderConfig,
    term: Term,
    /// 0 until the state records terms.
    announced_term: Term,
    routes: Routes,
    shards: ShardLinks,
    probes: Probes,
    states: States,
    reports: Reports,
    returns: Returns,
    observations: Observations,
    redirections: Redirections,
    acknowledgements: Acknowledgements,
    enforcement_times: EnforcementTimes,
    /// The number of shards that each preparation waits for.
    preparations: BTreeMap<Revision, usize>,
    watches: Watches,
    placements: Placements,
    recoveries: Recoveries,
    outcomes: ReportedOutcomes,
    directory: DirectoryPublisher,
    fencing: Fencing,
    host_levels: HostLevels,
    pub(crate) verification: Verification,
    secret_timer: ProposalTimer,
    skip_timer: ProposalTimer,
    expiry_timer: ProposalTimer,
    revert_timer: ProposalTimer,
    lost_hosts: lost_hosts::LostHosts,
    /// Keyed by the session's nonce.
    open_timers: ProposalTimers<[u8; 32]>,
    retirement_timers: ProposalTimers<(Id, Epoch)>,
    backlog_limit: BacklogLimit,
    tick_at: Time,
    ticked_at: Time,
    /// When the leader hands over, while another voter outranks it.
    handover_at: Option<Time>,
    actions: VecDeque<StoreAction>,
}

impl Leader {
    /// `replica` must include the first entry of `term`. Every entry after it must be passed to [`Self::handle_applied`].
    pub(crate) fn new(config: LeaderConfig, term: Term, generation: Generation, replica: &Replica, now: Time) -> Self {
        let state = &replica.state;
        let (acknowledgements, probes) = (Acknowledgements::default(), Probes::new(config.shard_count, now));
        let mut leader = Self {
            config,
            term,
            announced_term: state.lineage.get_term(),
            routes: Routes::new(now),
            shards: ShardLinks::new(config.shard_count, generation),
            states: States::default(),
            reports: Reports::default(),
            returns: Returns::default(),
            observations: Observations::new(now),
            redirections: Redirections::default(),
            enforcement_times: EnforcementTimes::default(),
            preparations: BTreeMap::new(),
            watches: Watches::default(),
            placements: Placements::new(state),
            recoveries: Recoveries::default(),
            outcomes: ReportedOutcomes::default(),
            directory: DirectoryPublisher::new(now),
            host_levels: HostLevels::default(),
            fencing: Fencing::new(config.fencer, now),
            verification: Verification::new(state, Waits { acknowledgements: &acknowledgements, probes: &probes }, now),
            acknowledgements,
            probes,
            secret_timer: ProposalTimer::default(),
            skip_timer: ProposalTimer::default(),
            expiry_timer: ProposalTimer::default(),
            revert_timer: ProposalTimer::default(),
            lost_hosts: Default::default(),
            open_timers: ProposalTimers::default(),
            retirement_timers: ProposalTimers::default(),
            backlog_limit: BacklogLimit::new(now),
            tick_at: now,
            ticked_at: now,
            handover_at: None,
            actions: VecDeque::new(),
        };
        leader.start_shards(replica);
        leader.reports.grow_hosts(state.hosts.len());
        leader.states.are_held = leader.verification.is_era_unknown_to_witnesses(state);
        for (&revision, change) in &state.unacknowledged {
            leader.track_change(state, revision, change, now);
        }
        for &revision in state.placement_outcomes.pending.keys() {
            leader.placements.watch_write(state, &leader.reports, revision);
        }
        leader
    }

    pub fn get_term(&self) -> Term {
        self.term
    }

    pub fn get_suspension(&self) -> Option<&Suspension> {
        self.verification.get_suspension()
    }

    /// Emits [`StoreAction::Resolve`] once `condition` is decided, which may be at once.
    pub fn watch(&mut self, state: &State, watch: WatchId, condition: Condition) {
        let is_met = match &condition {
            Condition::Acknowledged(revision) if *revision > state.revision => false,
            Condition::Acknowledged(revision) if self.is_acknowledged(state, *revision) => true,
            Condition::Acknowledged(revision) if self.awaits_only_isolated_zones(state, *revision) => false,
            Condition::Prepared(revision) if !self.preparations.contains_key(revision) => true,
            _ => return self.watches.add_watch(state, &self.reports, watch, condition),
        };
        self.actions.push_back(StoreAction::Resolve(watch, Resolution::from(is_met)));
    }

    pub fn unwatch(&mut self, state: &State, watch: WatchId, condition: &Condition) {
        self.watches.remove_watch(state, watch, condition);
    }

    pub(crate) fn inherit_probations(&mut self, renewed_at: &BTreeMap<HostIndex, Time>) {
        self.fencing.fencer.inherit_probations(renewed_at);
    }

    /// Returns the change at `revision` while it waits for a host or a prerequisite.
    pub fn find_pending_change(&self, revision: Revision) -> Option<&Change> {
        self.acknowledgements.find_change(revision)
    }

    /// Returns whether `revision` is applied and nothing that it changed is still awaited.
    pub fn is_acknowledged(&self, state: &State, revision: Revision) -> bool {
        revision <= state.revision
            && !self.acknowledgements.is_pending(state.get_change_revision(revision))
            && !state.is_blocked(revision)
            && self.get_suspension().is_none()
    }

    /// Returns the times from commit to enforcement of this term's changes that awaited a host.
    pub fn get_enforcement_times(&self) -> DurationHistogram {
        self.enforcement_times.histogram
    }

    /// Returns the number of further changes that would not just lengthen a standing queue.
    pub fn get_backlog_room(&self) -> usize {
        self.backlog_limit.get_room(self.acknowledgements.list_pending_revisions().len())
    }

    /// Expires `session` without the witnesses' confirmation.
    ///
    /// This is safe only if the host is stopped, or a majority of each witness set has been stopped for a lease.
    pub fn force_expiry(&mut self, host: HostIndex, session: epochwall_protocol::SessionId) {
        self.fencing.fencer.force_expiry(host, session);
    }

    /// Takes an operator's attestation that `set`, which a [`Suspension`] names, is stopped. Returns when its last lease
    /// ends, or `None` if the log's own attestation of `set` is all that is needed.
    pub fn attest_unlisted_set(&mut self, state: &State, set: SetId, now: Time) -> Option<Time> {
        self.verification.attest_unlisted_set(state, set, now)
    }

    /// Returns whether the log may have lost a token's revocation, and a node has shown that or may be about to.
    pub fn is_log_suspect(&self, state: &State, now: Time) -> bool {
        self.verification.is_log_suspect(state, now)
    }

    /// Returns whether [`Self::attest_unlisted_set`] accepts `set`.
    pub fn is_attestable(&self, state: &State, set: SetId) -> bool {
        self.verification.is_attestable(state, set)
    }

    /// See [`Fencer::get_witness_wait`](epochwall_lease::Fencer::get_witness_wait).
    pub fn get_witness_wait(&self, now: Time) -> Duration {
        self.fencing.fencer.get_witness_wait(now)
    }

    /// Records that every voter has stored the log through `revision`. Changed witness slots form no set without this.
    pub fn record_stored_revision(&mut self, revision: Revision) {
        self.fencing.stored_revision = self.fencing.stored_revision.max(revision);
    }

    /// Returns whether anything can depend on a call of [`Self::record_stored_revision`].
    pub fn needs_stored_revision(&self, state: &State) -> bool {
        matches!(*state.leases.get_slot_state(), SlotState::Pending { revision, needs_every_voter: true, .. } if self.fencing.stored_revision < revision)
    }

    /// Returns the dedicated witnesses that report to this leader and are not accepted, with the reasons.
    pub fn list_refused_witnesses(&self) -> Vec<(Member, WitnessRefusal)> {
        self.fencing.fencer.list_refused_witnesses()
    }

    pub(crate) fn poll_action(&mut self) -> Option<StoreAction> {
        if let Some((watch, resolution)) = self.watches.poll_resolution() {
            return Some(StoreAction::Resolve(watch, resolution));
        }
        if let Some((host, size_bytes)) = self.states.withheld_states.pop_front() {
            return Some(StoreAction::LogWithheldState { host, size_bytes });
        }
        // What a relay must know before an effect precedes the shards' messages, from which that effect follows.
        self.actions.pop_front().or_else(|| self.shards.poll_action())
    }

    pub(crate) fn get_next_deadline(&self) -> Time {
        self.states.get_next_deadline().map_or(self.tick_at, |deadline| deadline.min(self.tick_at))
    }

    pub(crate) fn handle_timeout(
        &mut self,
        replica: &Replica,
        relays: &RelayLinks,
        reach: Reach,
        voters: &[Id],
        now: Time,
    ) {
        if now >= self.tick_at {
            self.tick_at = now + LEADER_TICK_INTERVAL;
            // After a pause of the leader's own, the relays' answers and the hosts' reports are still unread.
            let gap = now.saturating_sub(std::mem::replace(&mut self.ticked_at, now));
            if gap >= RELAY_STALL_TIMEOUT {
                self.directory.record_pause(gap, now);
            } else {
                self.evaluate_relays(replica, relays, now);
                self.plan_handover(relays, reach, now);
                self.check_zones(&replica.state, now);
            }
            self.verify_history(&replica.state, now);
            self.backlog_limit.handle_tick(self.acknowledgements.list_pending_revisions().len(), now);
            self.make_proposals(&replica.state, now);
            self.actions.extend(self.enforcement_times.take_due_report(now).map(StoreAction::LogSlowChanges));
            let expiry = replica.acknowledged.plan_expiry(replica, now);
            self.actions.extend(expiry.filter(|_| self.expiry_timer.claim_proposal(now)).map(StoreAction::Propose));
            let revert = replica.revert_timer.plan_revert(replica, now);
            self.actions.extend(revert.filter(|_| self.revert_timer.claim_proposal(now)).map(StoreAction::Propose));
            let Self { probes, shards, fencing, .. } = self;
            let select_hosts = |has_unsampled_hosts| {
                (fencing.list_watched_hosts(replica, now), fencing.plan_deferral(replica, has_unsampled_hosts, now))
            };
            let lacks_answers = probes.handle_tick(replica, shards, select_hosts, now);
            // The witnesses are managed, and silent hosts fenced, without a silent shard.
            if lacks_answers {
                self.fence_late_hosts(replica, voters, now);
            }
        }
        self.send_states(replica, STATE_BATCH_SIZE, now);
    }

    pub(crate) fn announce_leadership(&mut self, state: &State, link: LinkId) {
        let message = StoreToRelay::Leading { history: state.history, term: self.term };
        self.actions.push_back(StoreAction::SendToRelay(link, message));
    }

    pub(crate) fn handle_hello(&mut self, replica: &Replica, link: LinkId, peer: (Id, bool), hello: Hello, now: Time) {
        if (hello.history, hello.term) != (replica.state.history, self.term) {
            return;
        }
        self.remove_relay(link, now);
        self.routes.add_relay(&mut self.shards, link, now);
        self.actions.extend(announce_revocations(&replica.state, link));
        self.actions.extend(announce_term(&replica.state, link));
        for (host, history) in hello.former_hosts.iter().flatten() {
            self.lost_hosts.record_session(&replica.state, host, *history);
        }
        let (id, is_embedded) = peer;
        self.directory.add_relay(link, id, is_embedded, hello, now);
        if let Some(directory) = self.directory.get_directory() {
            self.actions.push_back(StoreAction::SendToRelay(link, StoreToRelay::Directory(directory.clone())));
        }
    }

    pub(crate) fn handle_link_closed(&mut self, link: LinkId, now: Time) {
        self.remove_relay(link, now);
        self.fencing.fencer.handle_link_closed(link);
    }

    pub(crate) fn handle_witness_message(
        &mut self,
        replica: &Replica,
        link: LinkId,
        (id, kind): (&Id, SetKind),
        message: &WitnessToStore,
        now: Time,
    ) {
        if let WitnessToStore::Status(status) = message {
            self.verification.record_witness_status(&replica.state, id, status, now);
        }
        self.fencing.fencer.handle_message(&replica.state.leases, link, id, kind, message, now);
        self.perform_fencer_actions(&replica.state);
    }

    pub(crate) fn handle_applied(&mut self, replica: &Replica, changed: &Effects, now: Time) {
        let state = &replica.state;
        self.reports.grow_hosts(state.hosts.len());
        // They go first, so that a revoked host's links close before the entry's effect can reach it.
        if changed.has_new_witnesses {
            self.actions.extend(self.routes.list_relays().filter_map(|(link, _)| announce_revocations(state, link)));
        }
        if std::mem::replace(&mut self.announced_term, state.lineage.get_term()) != self.announced_term {
            self.actions.extend(self.routes.list_relays().filter_map(|(link, _)| announce_term(state, link)));
        }
        self.distribute_entry(replica, changed);
        for &host in &changed.sessions {
            self.routes.register_host(&mut self.shards, state, host, now);
            self.states.queue_state(host);
            self.fencing.handle_session_change(host);
            self.reports.handle_session_change(host);
            if state.get_session_id(host).is_none() {
                self.returns.record_report(host, false, now);
            }
            self.observations.record_session_change(host, now);
        }
        if let Some(change) = &changed.change {
            self.track_change(state, state.revision, change, now);
        }
        self.follow_zones(state, changed);
        self.placements.watch_write(state, &self.reports, state.revision);
        for (host, vm) in &changed.vms {
            self.watches.check_vm(state, &self.reports, vm);
            self.placements.check_vm(state, &self.reports, vm);
            self.retire_grants(state, *host, now);
        }
        if state.leases.get_revision() == state.revision {
            self.tick_at = now;
        }
    }

    fn verify_history(&mut self, state: &State, now: Time) {
        let was_suspended = self.get_suspension().is_some();
        let waits = Waits { acknowledgements: &self.acknowledgements, probes: &self.probes };
        self.actions.extend(self.verification.handle_tick(state, waits, now).map(StoreAction::Propose));
        self.states.are_held = self.verification.is_era_unknown_to_witnesses(state);
        if was_suspended && self.get_suspension().is_none() {
            for revision in self.watches.list_watched_revisions() {
                if self.is_acknowledged(state, revision) && !self.preparations.contains_key(&revision) {
                    self.watches.resolve_revision(revision, None);
                }
            }
        }
    }

    fn remove_relay(&mut self, link: LinkId, now: Time) {
        let Some(relay) = self.routes.find_relay(link) else { return };
        self.observations.record_relay_loss(now);
        self.routes.remove_relay(&mut self.shards, relay, now);
    }

    fn send_states(&mut self, replica: &Replica, count: usize, now: Time) {
        let context = &mut StateContext { replica, routes: &self.routes, shards: &mut self.shards, now };
        self.states.send_states(context, count);
    }

    fn evaluate_relays(&mut self, replica: &Replica, relays: &RelayLinks, now: Time) {
        self.routes.update_health(&mut self.shards, relays, now);
        if let Some(directory) = self.directory.update_directory(&replica.state, relays, self.term, now) {
            let create_action = |(link, _)| StoreAction::SendToRelay(link, StoreToRelay::Directory(directory.clone()));
            self.actions.extend(self.routes.list_relays().map(create_action));
        }
        self.actions.extend(self.redirections.plan_notices(&self.reports, &self.routes, &self.directory));
    }

    fn plan_handover(&mut self, relays: &RelayLinks, own: Reach, now: Time) {
        let stores = relays.list_stores(own, now).into_iter();
        let candidates = Vec::from_iter(stores.filter_map(|(id, reach)| Some((id, reach.find_handover_delay(own)?))));
        self.handover_at = candidates.first().map(|(_, delay)| self.handover_at.unwrap_or(Time::MAX).min(now + *delay));
        if self.handover_at.take_if(|time| now >= *time).is_some() {
            let stores = candidates.into_iter().map(|(store, _)| store.clone()).collect();
            self.actions.push_back(StoreAction::TransferLeadership(stores));
        }
    }

    fn make_proposals(&mut self, state: &State, now: Time) {
        self.open_timers.remove_expired(now);
        self.returns.remove_expired(now);
        self.admit_returning_hosts(state, now);
        self.retirement_timers.remove_expired(now);
        if state.is_skip_due() && self.skip_timer.claim_proposal(now) {
            self.actions.push_back(StoreAction::ProposeSkip(state.lineage.get_era()));
        }
        if state.is_stride_confirmation_due() && self.skip_timer.claim_proposal(now) {
            self.propose(Command::ConfirmStrides);
        }
        if !state.leases.has_secret() && self.secret_timer.claim_proposal(now) {
            self.propose(Command::Lease(LeaseCommand::InstallSecret(self.config.secret)));
        }
        state.get_revoked_grants().keys().for_each(|&host| self.retire_grants(state, host, now));
        if self.get_suspension().is_none() {
            let recoveries = self.recoveries.plan_recoveries(state, &self.reports, &self.fencing.fencer, now);
            let decisions = self.outcomes.plan_decisions(state, &self.reports, now);
            self.actions.extend(decisions.into_iter().chain(recoveries).map(StoreAction::Propose));
            self.actions.extend(self.host_levels.plan_log_entry(state, now).map(StoreAction::Propose));
            self.actions.extend(self.host_levels.plan_description_entry(state, now).map(StoreAction::Propose));
            self.actions.extend(self.placements.plan_log_entry(state, now).map(StoreAction::Propose));
        }
        self.actions.extend(self.acknowledgements.plan_log_entry(state, now).map(StoreAction::Propose));
    }

    fn retire_grants(&mut self, state: &State, host: HostIndex, now: Time) {
        if self.get_suspension().is_some() {
            return;
        }
        let claimed =
            self.fencing.list_claimed_releases(state, host, now).into_iter().map(|(vm, epoch)| (vm, epoch, None));
        for (vm, epoch, handoff) in self.reports.list_released_grants(state, host).into_iter().chain(claimed) {
            if self.retirement_timers.claim_proposal((vm.clone(), epoch), now) {
                self.propose(Command::RetireGrant { vm, epoch, handoff });
            }
        }
    }

    fn fence_late_hosts(&mut self, replica: &Replica, voters: &[Id], now: Time) {
        let Self { acknowledgements, probes, reports, routes, states, .. } = self;
        // A host cannot renew before its state has arrived, and its next session would get one that takes as long.
        for (host, time) in states.arrival_times.drain(..) {
            self.fencing.fencer.excuse_silence(host, time);
        }
        // A stopped store acknowledges nothing, so a fence would only drop traffic. Nor is a host late for a state that is held.
        self.fencing.is_paused = self.verification.is_stopped() || states.are_held;
        let progress = Progress { acknowledgements, probes, reports, routes };
        let can_blame_hosts = self.directory.can_blame_hosts(now) && !probes.is_round_slow();
        self.fencing.handle_tick(&replica.state, &progress, can_blame_hosts, voters, now);
        (self.routes.served_since, self.probes.served_since) = (None, None);
        self.perform_fencer_actions(&replica.state);
        // A change would otherwise wait for up to a tick beyond the lease.
        if let Some(time) = self.fencing.fencer.find_next_fence_time(now) {
            self.tick_at = self.tick_at.min(time.max(now + MIN_TICK_INTERVAL));
        }
    }

    fn perform_fencer_actions(&mut self, state: &State) {
        let mut sessions = Vec::new();
        while let Some(action) = self.fencing.fencer.poll_action() {
            match action {
                FencerAction::Propose(command) => self.propose(Command::Lease(command)),
                FencerAction::Send(link, message) => self.actions.push_back(StoreAction::SendToWitness(link, message)),
                // After a recovery, a claim may be of lost entries, and a fenced host may hold the only proof of them.
                FencerAction::Enforced { .. } if state.lineage.continuity == Continuity::Recovered => {}
                FencerAction::Enforced { host, session, revision } if state.get_session_id(host) == Some(session) => {
                    self.shards.send_for_host(host, ShardCommand::Fence(host, revision));
                }
                FencerAction::Enforced { .. } => {}
                FencerAction::Expire { host, session } => sessions.push((host, session)),
            }
        }
        if !sessions.is_empty() {
            self.propose(Command::ExpireSessions { term: self.term, sessions });
        }
    }

    fn propose(&mut self, command: Command) {
        self.actions.push_back(StoreAction::Propose(command));
    }
}

/// The directory lists them too, but a new leader holds it back until the relays have reported.
fn announce_revocations(state: &State, link: LinkId) -> Option<StoreAction> {
    let serials = Vec::from_iter(state.revoked_serials.iter().cloned());
    (!serials.is_empty()).then_some(StoreAction::SendToRelay(link, StoreToRelay::RevokedSerials(serials)))
}

/// It must precede the term's effects on `link`.
fn announce_term(state: &State, link: LinkId) -> Option<StoreAction> {
    let term = Some(state.lineage.get_term()).filter(|&term| term != Term::ZERO)?;
    let notice = Delivery::new(Effect::from_term(state.history, term).into(), Vec::new());
    Some(StoreAction::SendToRelay(link, StoreToRelay::Deliver(vec![notice])))
}
