//! Suspends service after a recovery or a restore, until no host can forward under entries that the log lacks.
//!
//! After a recovery, that holds once every session has acknowledged the new era or is fenced, and a lease has passed
//! since a majority of every witness set began to refuse divergent positions. The second condition ends the sessions that
//! only the lost entries knew. A divergent position, from whichever node and however late, stops the history.
//!
//! The source of a restore may predate a witness set, which no fence can then cover. So the suspension lasts until every
//! host of the source has asked this history for a session, one of them or a store node has reported its record of the
//! witness sets, and every reported set is fenced. Otherwise an operator attests that the unlisted witnesses are stopped.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochwall_policy::Id;

use super::acknowledgements::Acknowledgements;
use super::proposals::ProposalTimer;
use crate::command::Command;
use crate::lease::{LeaseCommand, Member, SetId, SetKind, SetStatus, WitnessSet, WitnessStatus, WitnessView};
use crate::lineage::{Continuity, Position, Proof};
use crate::messages::AbandonedSession;
use crate::state::State;
use crate::{HostIndex, Time, add_drift_margin};

/// After a restore, the time for the agents and relays to connect and say what they hold.
const RECONNECTION_TIMEOUT: Duration = Duration::from_secs(3);
/// The greatest number of hosts that a [`Suspension`] names.
const NAMED_HOST_LIMIT: usize = 5;
/// Nodes repeat their reports, so a set beyond this limit is recorded once an earlier one is fenced.
const REPORTED_SET_LIMIT: usize = 64;

/// Why the leader acknowledges nothing and opens no session.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Suspension {
    #[error("{0}")]
    Stopped(Proof),
    /// The stop is not yet in the log, so a new leader would not know of it.
    #[error("the store is stopping, because its log lacks an entry that {} holds", .0.node)]
    Stopping(Proof),
    #[error("relay {0} has reached a store node of an earlier history, which may be renewing leases; stop that node")]
    EarlierStore(Id),
    #[error(
        "after a recovery or a restore, the store waits to hear from the witnesses {}; start them, or if they stay \
         stopped, run `epochwall cluster fence-witnesses`",
        join_ids(.0)
    )]
    Witnesses(Vec<Id>),
    #[error("after a recovery, the store waits for hosts to report or lose their leases: {}", join_ids(.0))]
    Hosts(Vec<Id>),
    #[error(
        "after a restore, the store waits for hosts that may still renew at witnesses that its source does not list: {}; \
         if they stay away, {}",
        join_ids(.hosts),
        describe_attestation(*.set)
    )]
    AbsentHosts { hosts: Vec<Id>, set: SetId },
    #[error(
        "after a restore, the store waits for witnesses that were in use after its source: {}; if they stay away, {}",
        join_ids(.witnesses),
        describe_attestation(*.set)
    )]
    ReportedWitnesses { witnesses: Vec<Id>, set: SetId },
    #[error(
        "after a restore, no store node and no host of the source has a record of the later witnesses; {}",
        describe_attestation(*.set)
    )]
    NoRecord { set: SetId },
    #[error("the store waits out the leases that were granted before its recovery or restore")]
    Leases,
}

fn describe_attestation(set: SetId) -> String {
    format!(
        "stop or restart every witness and old store node, and run `epochwall cluster fence-witnesses {set} --confirm-stopped`"
    )
}

fn join_ids(ids: &[Id]) -> String {
    ids.iter().map(Id::as_str).collect::<Vec<_>>().join(", ")
}

#[derive(Clone, Debug)]
pub(crate) struct Verification {
    started_at: Time,
    /// When each witness, by its id and address, first reported a table of this era.
    witnesses: BTreeMap<(Id, String), Time>,
    /// After a restore, the hosts that have not yet shown this leader that they hold no session.
    absent_hosts: BTreeSet<HostIndex>,
    /// After a restore, the sets that nodes have reported, and that may still renew a host that the source does not list.
    reported_sets: Vec<WitnessSet>,
    /// After a restore, a store node or a host of the source has reported its record.
    has_record: bool,
    /// A lease that no witness accounts for may be valid until this time.
    lease_end: Time,
    /// The relay that last reached a store node of an earlier history, and when that node's leases end.
    earlier_store: Option<(Id, Time)>,
    /// Not yet in the log.
    proof: Option<Proof>,
    /// The number of sets that an operator has attested to be stopped.
    stopped_set_count: usize,
    timer: ProposalTimer,
    suspension: Option<Suspension>,
}

impl Verification {
    pub(super) fn new(state: &State, acknowledgements: &Acknowledgements, now: Time) -> Self {
        let is_restored = state.leases.find_unlisted_set().is_some();
        let hosts = (0..).zip(&state.hosts).filter(|(_, host)| is_restored && !host.is_removed);
        let mut verification = Self {
            absent_hosts: hosts.map(|(index, _)| index).collect(),
            reported_sets: Vec::new(),
            has_record: false,
            started_at: now,
            witnesses: BTreeMap::new(),
            lease_end: now,
            earlier_store: None,
            proof: None,
            stopped_set_count: 0,
            timer: ProposalTimer::default(),
            suspension: None,
        };
        verification.update_suspension(state, acknowledgements, now);
        verification
    }

    pub fn get_suspension(&self) -> Option<&Suspension> {
        self.suspension.as_ref()
    }

    pub fn is_stopped(&self) -> bool {
        matches!(self.suspension, Some(Suspension::Stopping(_) | Suspension::Stopped(_)))
    }

    /// Takes what a relay or a witness holds.
    pub fn record_position(&mut self, state: &State, node: &Id, position: Position) {
        if self.proof.is_none() && !self.is_stopped() && state.is_divergent(position) {
            let proof = self.proof.insert(Proof { node: node.clone(), position });
            self.suspension = Some(Suspension::Stopping(proof.clone()));
        }
    }

    /// An agent asks for a session only while it has none, and its gates are closed.
    pub fn record_open_request(&mut self, host: HostIndex) {
        self.absent_hosts.remove(&host);
    }

    /// The source of a restore accounts for every view up to its revision.
    fn record_witness_view(&mut self, state: &State, view: &WitnessView) {
        // The source may predate both this lease and a host that is cut off with it.
        if view.revision < state.history && view.max_lease > state.leases.get_max_lease() {
            let lease = view.max_lease.min(state.leases.get_max_lease_of_any_history());
            self.lease_end = self.lease_end.max(self.started_at + add_drift_margin(lease));
        }
        let is_later = state.restore.as_ref().is_some_and(|restore| view.revision > restore.backup_revision);
        for set in view.list_all_sets().filter(|_| is_later && state.leases.is_unlisted_set_live()) {
            if self.reported_sets.len() < REPORTED_SET_LIMIT
                && !self.reported_sets.contains(set)
                && !self.list_unfenced_members(state, set).is_empty()
            {
                self.reported_sets.push(set.clone());
            }
        }
    }

    pub fn record_abandoned_session(&mut self, state: &State, id: &Id, session: &AbandonedSession) {
        let host = state.find_host(id.as_str());
        if state.lineage.is_host_credible(host) {
            self.has_record |= host.is_some();
            self.record_witness_view(state, &session.witnesses);
            self.record_position(state, id, session.position);
        }
    }

    pub fn record_host_position(&mut self, state: &State, host: &Id, position: Position) {
        if state.lineage.is_host_credible(state.find_host(host.as_str())) {
            self.record_position(state, host, position);
        }
    }

    pub fn record_witness_status(&mut self, state: &State, id: &Id, kind: SetKind, status: &WitnessStatus, now: Time) {
        if let Some(view) = &status.earlier_view {
            self.has_record |= kind == SetKind::Store;
            self.record_witness_view(state, view);
        }
        if let Some(position) = status.get_position() {
            self.record_position(state, id, position);
            if (position.history, position.era) == (state.history, state.lineage.get_era()) {
                self.witnesses.entry((id.clone(), status.address.clone())).or_insert(now);
                // The backup may predate this witness's set.
                if state.lineage.continuity == Continuity::Restored {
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
    pub(super) fn handle_tick(
        &mut self,
        state: &State,
        acknowledgements: &Acknowledgements,
        now: Time,
    ) -> Option<Command> {
        self.update_suspension(state, acknowledgements, now).filter(|_| self.timer.claim_proposal(now))
    }

    fn update_suspension(&mut self, state: &State, acknowledgements: &Acknowledgements, now: Time) -> Option<Command> {
        let stopped_set_count = state.leases.list_sets().iter().filter(|set| set.status == SetStatus::Stopped).count();
        let has_new_attestation = std::mem::replace(&mut self.stopped_set_count, stopped_set_count) < stopped_set_count;
        if has_new_attestation && state.lineage.continuity == Continuity::Recovered {
            self.lease_end = self.lease_end.max(now + add_drift_margin(state.leases.get_longest_lease()));
        }
        let mut reported_sets = std::mem::take(&mut self.reported_sets);
        reported_sets
            .retain(|set| state.leases.is_unlisted_set_live() && !self.list_unfenced_members(state, set).is_empty());
        self.reported_sets = reported_sets;
        self.suspension = self.find_suspension(state, acknowledgements, now);
        match (&self.suspension, &state.lineage.continuity) {
            (_, Continuity::Stopped(_)) => None,
            (Some(Suspension::Stopping(proof)), _) => Some(Command::StopHistory { proof: proof.clone() }),
            (Some(_), _) => self.plan_unlisted_set_retirement(state, now),
            (None, Continuity::Verified) => None,
            (None, _) => {
                self.suspension = Some(Suspension::Leases);
                Some(Command::VerifyHistory { era: state.lineage.get_era() })
            }
        }
    }

    /// The wait is for the hosts that the source does not list either.
    fn plan_unlisted_set_retirement(&self, state: &State, now: Time) -> Option<Command> {
        let set = state.leases.find_unlisted_set()?.id;
        let is_due = now >= self.started_at + add_drift_margin(state.leases.get_max_lease()).max(RECONNECTION_TIMEOUT);
        let is_fenced = self.has_record && self.absent_hosts.is_empty() && self.reported_sets.is_empty();
        (is_due && is_fenced).then_some(Command::Lease(LeaseCommand::RetireSet { set }))
    }

    fn find_suspension(&self, state: &State, acknowledgements: &Acknowledgements, now: Time) -> Option<Suspension> {
        let lease = add_drift_margin(state.leases.get_longest_lease());
        let continuity = &state.lineage.continuity;
        if let Continuity::Stopped(proof) = continuity {
            return Some(Suspension::Stopped(proof.clone()));
        }
        if let Some(proof) = &self.proof {
            return Some(Suspension::Stopping(proof.clone()));
        }
        if let Some((relay, _)) = self.earlier_store.as_ref().filter(|(_, lease_end)| now < *lease_end) {
            return Some(Suspension::EarlierStore(relay.clone()));
        }
        let mut is_waiting = now < self.lease_end || state.leases.has_leases_of_other_history();
        if *continuity != Continuity::Verified {
            let missing = self.list_missing_witnesses(state, now);
            if !missing.is_empty() {
                return Some(Suspension::Witnesses(missing));
            }
        }
        let name_hosts = |hosts: &mut dyn Iterator<Item = HostIndex>| {
            hosts.take(NAMED_HOST_LIMIT).map(|host| state.get_host(host).id.clone()).collect()
        };
        if let Some(set) = state.leases.find_unlisted_set().filter(|set| set.status != SetStatus::Stopped) {
            let set = set.id;
            if let Some(reported_set) = self.reported_sets.first() {
                return Some(Suspension::ReportedWitnesses {
                    witnesses: self.list_unfenced_members(state, reported_set),
                    set,
                });
            }
            if !self.absent_hosts.is_empty() {
                return Some(Suspension::AbsentHosts {
                    hosts: name_hosts(&mut self.absent_hosts.iter().copied()),
                    set,
                });
            }
            if !self.has_record && now >= self.started_at + RECONNECTION_TIMEOUT {
                return Some(Suspension::NoRecord { set });
            }
        }
        if *continuity == Continuity::Recovered {
            if let Some((_, hosts)) = acknowledgements.list_awaited_hosts(state.lineage.get_first_revision()) {
                return Some(Suspension::Hosts(name_hosts(&mut hosts.into_iter())));
            }
            let cutoff = now.checked_sub(lease).filter(|cutoff| *cutoff >= self.started_at);
            is_waiting |= cutoff.is_none_or(|cutoff| !self.list_missing_witnesses(state, cutoff).is_empty());
        }
        is_waiting |= *continuity == Continuity::Restored && now < self.started_at + RECONNECTION_TIMEOUT;
        is_waiting.then_some(Suspension::Leases)
    }

    /// Returns the members that lacked this era at `time`, in the sets of which no majority had it.
    fn list_missing_witnesses(&self, state: &State, time: Time) -> Vec<Id> {
        let can_answer = |set: &&WitnessSet| set.status != SetStatus::Stopped && set.kind != SetKind::Inherited;
        let sets = state.leases.list_sets().iter().filter(can_answer);
        sets.flat_map(|set| list_missing_members(set, |member| self.had_era(member, time))).collect()
    }

    /// Returns the members of a reported `set` that may still renew an earlier history, unless a majority cannot.
    fn list_unfenced_members(&self, state: &State, set: &WitnessSet) -> Vec<Id> {
        // `store init` has checked each of the source's store nodes.
        let is_checked = |set: &&WitnessSet| set.kind == SetKind::Store && set.status == SetStatus::Stopped;
        let stopped_members = state.leases.list_sets().iter().filter(is_checked).flat_map(|set| &set.members);
        list_missing_members(set, |member| {
            self.had_era(member, Time::MAX) || stopped_members.clone().any(|other| other.address == member.address)
        })
    }

    fn had_era(&self, member: &Member, time: Time) -> bool {
        self.witnesses.get(&(member.id.clone(), member.address.clone())).is_some_and(|since| *since <= time)
    }
}

/// Returns no id if a majority of `set` is present.
fn list_missing_members(set: &WitnessSet, is_present: impl Fn(&Member) -> bool) -> Vec<Id> {
    let missing: Vec<_> =
        set.members.iter().filter(|member| !is_present(member)).map(|member| member.id.clone()).collect();
    if set.members.len() - missing.len() < set.get_majority() { missing } else { Vec::new() }
}
