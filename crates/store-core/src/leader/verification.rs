//! Suspends service after a recovery or a restore, until no host can forward under entries that the log lacks.
//!
//! After a recovery, that holds once every session has acknowledged the new era or is fenced, and a lease has passed
//! since a majority of every witness set began to refuse divergent positions. The second condition ends the sessions that
//! only the lost entries knew. A divergent position, from whichever node and however late, stops the history.
//!
//! A recovery lists the witness slots as a set. The log may also lack witnesses, which no fence can then cover.
//! [`UnlistedSets`] decides that part.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochwall_lease::{LeaseCommand, WitnessStatus, get_unlisted_set_id};
use epochwall_policy::Id;
use epochwall_protocol::feature_level::LEVEL_3;
use epochwall_protocol::lineage::{Continuity, Position, Proof};
use epochwall_protocol::messages::{AbandonedSession, Member, SetId, SetKind, SetStatus, WitnessSet, WitnessView};
use epochwall_protocol::{HistoryId, HostIndex, Revision, Time, add_drift_margin};
use epochwall_state::State;
use epochwall_state::command::Command;

use super::probes::Waits;
use super::proposals::ProposalTimer;
use super::unlisted_sets::UnlistedSets;

/// For this long, a restore's first leader takes a later history for a wall clock that was behind at `store init`. After that,
/// or under another leader, a newer restore may have replaced this one. A leader can believe an unlisted host for as long.
const RESTART_WINDOW: Duration = Duration::from_secs(30);
/// The greatest number of hosts that a [`Suspension`] names.
pub(super) const NAMED_HOST_LIMIT: usize = 5;

/// Why the leader acknowledges nothing and opens no session.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Suspension {
    #[error("{0}")]
    Stopped(Proof),
    /// `set` is the unlisted set of the history under which the restore would begin again.
    #[error(
        "the restored store has stopped, because {} holds revision {} of history {}, which is not behind its own; either a \
         wall clock was wrong, or a newer restore has replaced this one; if none has, {}",
        .proof.node,
        .proof.position.revision,
        .proof.position.history,
        describe_attestation(*.set)
    )]
    StoppedRestore { proof: Proof, set: SetId },
    /// The stop is not yet in the log, so a new leader would not know of it.
    #[error("the store is stopping, because its log lacks an entry that {} holds", .0.node)]
    Stopping(Proof),
    #[error("relay {0} has reached a store node of an earlier history, which may be renewing leases; stop that node")]
    EarlierStore(Id),
    #[error(
        "after a recovery or a restore, the store waits to hear from the witnesses {}; start them, or if they stay \
         stopped, run `epochwall cluster fence-witnesses {set} --confirm-stopped`",
        join_ids(.witnesses)
    )]
    Witnesses { witnesses: Vec<Id>, set: SetId },
    #[error("after a recovery, the store waits for hosts to report or lose their leases: {}", join_ids(.0))]
    Hosts(Vec<Id>),
    #[error(
        "after a restore, the store waits for hosts that may still renew at witnesses that its log does \
         not list: {}; if they stay away, {}",
        join_ids(.hosts),
        describe_attestation(*.set)
    )]
    AbsentHosts { hosts: Vec<Id>, set: SetId },
    #[error(
        "after a restore, the store waits for witnesses that a node has recorded: {}; start them, or if they are stopped, \
         run `epochwall cluster fence-witnesses {set} --confirm-stopped`",
        join_ids(.witnesses)
    )]
    ReportedWitnesses { witnesses: Vec<Id>, set: SetId },
    #[error(
        "after a restore, the store cannot know every witness that may renew the old history's leases; {}",
        describe_attestation(*.set)
    )]
    Unattested { set: SetId },
    #[error(
        "after a recovery, the store cannot know every witness that may renew leases, because its disks are from before \
         the witness slots were fixed and had replaced every other set; restart every dedicated witness, if there is any, destroy every other image of a \
         voter's disk, and run `epochwall cluster fence-witnesses {set} --confirm-stopped --confirm-images-destroyed`{}",
        describe_awaited_hosts(.hosts)
    )]
    OpenSlots {
        set: SetId,
        /// Hosts whose return would make the attestation unnecessary.
        hosts: Vec<Id>,
    },
    #[error("the store waits out the leases that were granted before its recovery or restore")]
    Leases,
}

/// An old store node that starts again registers witnesses again, so a restart fences neither it nor them.
fn describe_attestation(set: SetId) -> String {
    format!(
        "stop every old store node, on every site, and keep it stopped; then stop every witness, which may start again \
         afterwards; then run `epochwall cluster fence-witnesses {set} --confirm-stopped`"
    )
}

fn describe_awaited_hosts(hosts: &[Id]) -> String {
    match hosts {
        [] => String::new(),
        _ => format!("; or instead start the absent hosts, such as {}", join_ids(hosts)),
    }
}

fn join_ids(ids: &[Id]) -> String {
    ids.iter().map(Id::as_str).collect::<Vec<_>>().join(", ")
}

#[derive(Clone, Debug)]
pub(crate) struct Verification {
    started_at: Time,
    /// This is the history's first leader, within [`RESTART_WINDOW`].
    is_starting: bool,
    /// This leader is within [`RESTART_WINDOW`], whether or not it is the first.
    is_new_leader: bool,
    /// When this node saw the history begin, if it did. Cleared after [`RESTART_WINDOW`].
    pub history_started_at: Option<Time>,
    /// When each witness, by its id and address, first reported a table of this era.
    witnesses: BTreeMap<(Id, String), Time>,
    /// Unlike `witnesses`, includes unregistered processes. A set of an earlier history can have members without a slot.
    era_holders: BTreeSet<(Id, String)>,
    unlisted_sets: UnlistedSets,
    /// A lease that no witness accounts for may be valid until this time.
    lease_end: Time,
    /// The relay that last reached a store node of an earlier history, and when that node's leases end.
    earlier_store: Option<(Id, Time)>,
    /// Not yet in the log.
    proof: Option<Proof>,
    /// The number of sets that an operator has attested to be stopped.
    stopped_set_count: usize,
    timer: ProposalTimer,
    retirement_timer: ProposalTimer,
    suspension: Option<Suspension>,
}

impl Verification {
    pub(super) fn new(state: &State, waits: Waits, now: Time) -> Self {
        let mut verification = Self {
            unlisted_sets: UnlistedSets::new(state, now),
            started_at: now,
            is_starting: !state.leases.has_registrations(),
            is_new_leader: true,
            history_started_at: None,
            witnesses: BTreeMap::new(),
            era_holders: BTreeSet::new(),
            lease_end: now,
            earlier_store: None,
            proof: None,
            stopped_set_count: 0,
            timer: ProposalTimer::default(),
            retirement_timer: ProposalTimer::default(),
            suspension: None,
        };
        verification.update_suspension(state, waits, now);
        verification
    }

    pub fn get_suspension(&self) -> Option<&Suspension> {
        self.suspension.as_ref()
    }

    pub fn is_stopped(&self) -> bool {
        matches!(
            self.suspension,
            Some(Suspension::Stopping(_) | Suspension::Stopped(_) | Suspension::StoppedRestore { .. })
        )
    }

    /// Returns whether the log has lost entries, or has not yet waited as long for a proof of that as a recovery does.
    pub fn is_log_suspect(&self, state: &State, now: Time) -> bool {
        let awaits_proofs = now < self.started_at + add_drift_margin(state.leases.get_longest_lease());
        matches!(self.suspension, Some(Suspension::Stopping(_) | Suspension::Stopped(_)))
            || state.lineage.continuity == Continuity::Recovered && awaits_proofs
    }

    /// Takes what a relay or a witness holds.
    pub fn record_position(&mut self, state: &State, node: &Id, position: Position) {
        if self.proof.is_none() && !self.is_stopped() && state.is_divergent(position) {
            let proof = self.proof.insert(Proof { node: node.clone(), position });
            self.suspension = Some(Suspension::Stopping(proof.clone()));
        }
    }

    /// A witness that kept running renews no position of an era that it lacks, so hosts must enter one after it.
    pub fn is_era_unknown_to_witnesses(&self, state: &State) -> bool {
        let is_in_use = |set: &&WitnessSet| set.kind == SetKind::Dedicated && set.status == SetStatus::Current;
        let has_era = |member: &Member| had_era(&self.witnesses, state, member, Time::MAX);
        state.lineage.continuity == Continuity::Recovered
            && state
                .leases
                .list_sets()
                .iter()
                .filter(is_in_use)
                .any(|set| !set.list_missing_members(has_era).is_empty())
    }

    /// See [`UnlistedSets::record_return`].
    pub fn record_return(&mut self, host: HostIndex) {
        self.unlisted_sets.record_return(host);
    }

    /// See [`Leader::attest_unlisted_set`](super::Leader::attest_unlisted_set).
    pub fn attest_unlisted_set(&mut self, state: &State, set: SetId, now: Time) -> Option<Time> {
        self.is_attestable(state, set).then(|| self.unlisted_sets.record_attestation(state, set, now))
    }

    pub fn is_attestable(&self, state: &State, set: SetId) -> bool {
        self.unlisted_sets.is_attestable(state, set)
    }

    fn record_witness_view(&mut self, state: &State, view: &WitnessView) {
        self.unlisted_sets.record_view(state, view, |member| self.era_holders.contains(&build_key(state, member)));
    }

    pub fn record_abandoned_session(&mut self, state: &State, id: &Id, session: &AbandonedSession) {
        if state.lineage.is_host_credible(state.find_host(id.as_str())) {
            self.record_witness_view(state, &session.witnesses);
        }
        // The disk of a host that this log does not know may have served another cluster.
        let is_foreign = session.position.history != state.history
            && state.lineage.continuity != Continuity::Restored
            && state.find_host(id.as_str()).is_none();
        if !is_foreign {
            self.record_host_position(state, id, session.position);
        }
    }

    pub fn record_host_position(&mut self, state: &State, host: &Id, position: Position) {
        // A directory from before the cluster's first start looks new, and only a host that it has never listed can tell.
        // Any unused agent key can make that claim, so it counts only while the store is starting or has nothing to lose.
        // A later leader that has restarted does not know when the store started, so it relies on the absence of placements.
        let may_be_starting = || {
            self.is_starting
                || self.history_started_at.is_some()
                || self.is_new_leader && state.vms.values().all(|vm| vm.grants.is_empty())
        };
        let proves_earlier_start = || {
            position.history == state.history
                && (may_be_starting() || state.vms.is_empty() && state.policies.is_empty())
                && state.hosts.iter().all(|other| other.id != *host)
        };
        if state.is_divergent(position)
            && (state.lineage.is_host_credible(state.find_host(host.as_str())) || proves_earlier_start())
        {
            self.record_position(state, host, position);
        }
    }

    pub fn record_witness_status(&mut self, state: &State, id: &Id, status: &WitnessStatus, now: Time) {
        if let Some(view) = &status.earlier_view {
            self.record_witness_view(state, view);
        }
        if let Some(position) = status.get_position() {
            // A store node of release 0.4 gives witnesses the table of a history that has committed no entry.
            if position.revision > Revision::ZERO {
                self.record_position(state, id, position);
            }
            if (position.history, position.era) == (state.history, state.lineage.get_era()) {
                // A process that is not registered may be a second one for its slot.
                let is_trusted = state.lineage.continuity != Continuity::Recovered
                    || state.leases.is_process_registered(id, status.nonce);
                let key = (id.clone(), status.address.clone());
                if is_trusted {
                    self.witnesses.entry(key.clone()).or_insert(now);
                }
                self.era_holders.insert(key);
                // The backup may predate this witness's set. A recovery can interrupt the restore.
                if state.lineage.continuity == Continuity::Restored || state.leases.find_unlisted_set().is_some() {
                    let limit = add_drift_margin(state.leases.get_max_lease_of_any_history());
                    self.lease_end = self.lease_end.max(now + status.inherited_wait.min(limit));
                }
            }
        }
        // A host that only the lost entries knew has no id here.
        match status.divergent_claim {
            Some((host, position)) if (host as usize) < state.hosts.len() => {
                self.record_host_position(state, &state.get_host(host).id, position);
            }
            Some((_, position)) => self.record_position(state, id, position),
            None => {}
        }
    }

    pub fn record_earlier_store(&mut self, state: &State, relay: Id, now: Time) {
        self.earlier_store = Some((relay.clone(), now + add_drift_margin(state.leases.get_max_lease())));
        self.suspension.get_or_insert(Suspension::EarlierStore(relay));
    }

    /// Returns the entry, if one is due, that ends the suspension or makes it final.
    pub(super) fn handle_tick(&mut self, state: &State, waits: Waits, now: Time) -> Option<Command> {
        self.update_suspension(state, waits, now).filter(|command| match command {
            Command::Lease(_) => self.retirement_timer.claim_proposal(now),
            _ => self.timer.claim_proposal(now),
        })
    }

    fn update_suspension(&mut self, state: &State, waits: Waits, now: Time) -> Option<Command> {
        self.is_new_leader = now < self.started_at + RESTART_WINDOW;
        self.is_starting &= self.is_new_leader;
        self.history_started_at.take_if(|time| now >= *time + RESTART_WINDOW);
        let stopped_set_count = state.leases.list_sets().iter().filter(|set| set.status == SetStatus::Stopped).count();
        let has_new_attestation = std::mem::replace(&mut self.stopped_set_count, stopped_set_count) < stopped_set_count;
        if has_new_attestation && state.lineage.continuity == Continuity::Recovered {
            self.lease_end = self.lease_end.max(now + add_drift_margin(state.leases.get_longest_lease()));
        }
        let has_era = |member: &Member| self.era_holders.contains(&build_key(state, member));
        let unlisted_suspension = self.unlisted_sets.find_suspension(state, has_era, now);
        let fenced_set = state.leases.find_unlisted_set().filter(|_| unlisted_suspension.is_none());
        self.suspension = self.find_suspension(state, waits, unlisted_suspension, now);
        match (&self.suspension, &state.lineage.continuity) {
            (_, Continuity::Stopped(_)) => None,
            (Some(Suspension::Stopping(proof)), _) => match self.plan_restart(state, proof.position) {
                Some(history) => (state.feature_level >= LEVEL_3).then_some(Command::RestartHistory { history }),
                None => Some(Command::StopHistory { proof: proof.clone() }),
            },
            (Some(_), _) => fenced_set.map(|set| Command::Lease(LeaseCommand::RetireSet { set: set.id })),
            (None, Continuity::Verified) => None,
            (None, _) => {
                self.suspension = Some(Suspension::Leases);
                Some(Command::VerifyHistory { era: state.lineage.get_era() })
            }
        }
    }

    /// Returns the id under which a restore can go on without an operator, although `position` is beyond its own.
    fn plan_restart(&self, state: &State, position: Position) -> Option<HistoryId> {
        // A history that this one descends from is no newer restore, whatever the clocks said.
        let is_source = state.restore_sources.iter().any(|source| source.history == position.history);
        let is_allowed = (self.is_starting || is_source) && state.lineage.continuity == Continuity::Restored;
        state.choose_restarted_history(position).filter(|_| is_allowed)
    }

    fn find_suspension(
        &self,
        state: &State,
        waits: Waits,
        unlisted_suspension: Option<Suspension>,
        now: Time,
    ) -> Option<Suspension> {
        let lease = add_drift_margin(state.leases.get_longest_lease());
        let continuity = &state.lineage.continuity;
        if let Continuity::Stopped(proof) = continuity {
            return Some(match state.find_attestable_history() {
                Some(history) => Suspension::StoppedRestore { proof: proof.clone(), set: get_unlisted_set_id(history) },
                None => Suspension::Stopped(proof.clone()),
            });
        }
        if let Some(proof) = &self.proof {
            return Some(Suspension::Stopping(proof.clone()));
        }
        if let Some((relay, _)) = self.earlier_store.as_ref().filter(|(_, lease_end)| now < *lease_end) {
            return Some(Suspension::EarlierStore(relay.clone()));
        }
        let mut is_waiting = now < self.lease_end || state.leases.has_leases_of_other_history() || state.is_skip_due();
        if *continuity != Continuity::Verified
            && let Some((set, witnesses)) = self.find_missing_witnesses(state, now)
        {
            return Some(Suspension::Witnesses { witnesses, set });
        }
        match unlisted_suspension {
            Some(Suspension::Leases) => is_waiting = true,
            Some(_) => return unlisted_suspension,
            None => {}
        }
        if *continuity == Continuity::Recovered {
            if let Some(hosts) = waits.list_awaited_hosts(state.find_first_entry_of_era()) {
                let hosts = hosts.into_iter().take(NAMED_HOST_LIMIT).map(|host| state.get_host(host).id.clone());
                return Some(Suspension::Hosts(hosts.collect()));
            }
            let cutoff = now.checked_sub(lease).filter(|cutoff| *cutoff >= self.started_at);
            is_waiting |= cutoff.is_none_or(|cutoff| self.find_missing_witnesses(state, cutoff).is_some());
        }
        is_waiting.then_some(Suspension::Leases)
    }

    /// Returns the first set of which no majority had this era at `time`, with the members that lacked it.
    fn find_missing_witnesses(&self, state: &State, time: Time) -> Option<(SetId, Vec<Id>)> {
        let can_answer = |set: &&WitnessSet| set.status != SetStatus::Stopped && set.kind != SetKind::Inherited;
        let sets = state.leases.list_sets().iter().filter(can_answer);
        sets.map(|set| (set.id, set.list_missing_members(|member| had_era(&self.witnesses, state, member, time))))
            .find(|(_, missing)| !missing.is_empty())
    }
}

fn had_era(witnesses: &BTreeMap<(Id, String), Time>, state: &State, member: &Member, time: Time) -> bool {
    witnesses.get(&build_key(state, member)).is_some_and(|since| *since <= time)
}

/// Returns the id and the address of the process that answers for `member`.
fn build_key(state: &State, member: &Member) -> (Id, String) {
    let Member { id, address, .. } = state.leases.resolve_member(member);
    (id, address)
}
