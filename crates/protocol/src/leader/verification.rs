//! Suspends service after a recovery or a restore, until no host can forward under entries that the log lacks.
//!
//! After a recovery, that holds once each session has reached the new era or expired, and a lease has passed since a
//! majority of every witness set began to refuse divergent positions. The second condition ends the sessions that only
//! the lost entries knew. A divergent position, from whichever node and however late, stops the history.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochwall_policy::Id;

use super::{Leader, claim_proposal};
use crate::command::Command;
use crate::lineage::{Continuity, Position, Proof};
use crate::state::State;
use crate::{HostIndex, MAX_LEASE, Time, add_drift_margin};

/// After a restore, the time for the agents and relays to connect and say what they hold.
const RECONNECTION_TIMEOUT: Duration = Duration::from_secs(3);
/// The greatest number of hosts that a [`Suspension`] names.
const NAMED_HOST_LIMIT: usize = 5;

/// Why the leader acknowledges nothing and opens no session.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Suspension {
    #[error("{0}")]
    Stopped(Proof),
    #[error("relay {0} has reached a store node of an earlier history, which may be renewing leases; stop that node")]
    EarlierStore(Id),
    #[error("the store has recovered and may have lost changes; it waits to hear from the witnesses {}", join_ids(.0))]
    Witnesses(Vec<Id>),
    #[error("the store has recovered and may have lost changes; it waits for hosts to report or expire: {}", join_ids(.0))]
    Hosts(Vec<Id>),
    #[error("the store waits out the leases that were granted before its recovery or restore")]
    Leases,
}

fn join_ids(ids: &[Id]) -> String {
    ids.iter().map(Id::as_str).collect::<Vec<_>>().join(", ")
}

#[derive(Clone, Debug)]
pub(super) struct Verification {
    started_at: Time,
    /// When each witness confirmed its first floor table of this term.
    witnesses: BTreeMap<Id, Time>,
    /// A lease of an earlier history may be valid until this time.
    earlier_lease_end: Time,
    /// The relay that last reached a store node of an earlier history, and when that node's leases end.
    earlier_store: Option<(Id, Time)>,
    /// Not yet in the log.
    proof: Option<Proof>,
    proposed_at: Option<Time>,
    suspension: Option<Suspension>,
}

impl Verification {
    pub fn new(now: Time) -> Self {
        Self {
            started_at: now,
            witnesses: BTreeMap::new(),
            earlier_lease_end: now,
            earlier_store: None,
            proof: None,
            proposed_at: None,
            suspension: None,
        }
    }
}

impl Leader {
    pub fn get_suspension(&self) -> Option<&Suspension> {
        self.verification.suspension.as_ref()
    }

    pub(super) fn is_stopped(&self) -> bool {
        matches!(self.get_suspension(), Some(Suspension::Stopped(_)))
    }

    /// Returns whether a later history exists, whose acknowledgements this one's leases would falsify.
    pub(super) fn is_replaced(&self, state: &State) -> bool {
        matches!(self.get_suspension(), Some(Suspension::Stopped(proof)) if proof.position.history > state.history)
    }

    /// Returns whether the verification waits for the host's live session.
    pub(super) fn is_host_unverified(&self, state: &State, host: HostIndex) -> bool {
        state.lineage.continuity == Continuity::Recovered
            && state.get_session_id(host).is_some()
            && self.get_report(state, host).is_none_or(|report| report.era != state.lineage.get_era())
    }

    pub(super) fn handle_position(&mut self, state: &State, node: Id, position: Position, now: Time) {
        if state.is_divergent(position) {
            self.verification.proof.get_or_insert(Proof { node, position });
            self.verify_history(state, now);
        } else if !state.is_contained(position) {
            // A follower can apply an entry before the leader does, so only the log can judge this one.
            self.propose(Command::StopHistory { proof: Proof { node, position } });
        }
    }

    /// `lease` is that of the host's last session, if it has ended.
    pub(super) fn handle_host_position(
        &mut self,
        state: &State,
        host: Id,
        position: Position,
        lease: Duration,
        now: Time,
    ) {
        if !state.lineage.is_host_credible(state.find_host(host.as_str())) {
            return;
        }
        // The restore has waited out the lease that it knew of. Hosts that are cut off hold the same one as this host.
        if position.history < state.history && lease > state.lease {
            let lease_end = self.verification.started_at + add_drift_margin(lease.min(MAX_LEASE));
            self.verification.earlier_lease_end = self.verification.earlier_lease_end.max(lease_end);
        }
        self.handle_position(state, host, position, now);
    }

    pub(super) fn handle_earlier_store(&mut self, state: &State, relay: Id, now: Time) {
        self.verification.earlier_store = Some((relay, now + add_drift_margin(state.lease)));
        self.verify_history(state, now);
    }

    pub(super) fn handle_floors_loaded(&mut self, witness: Id, now: Time) {
        self.verification.witnesses.entry(witness).or_insert(now);
    }

    /// Updates the suspension, and proposes the entry that ends it or makes it final.
    pub(super) fn verify_history(&mut self, state: &State, now: Time) {
        let mut suspension = self.find_suspension(state, now);
        let command = match (&suspension, &state.lineage.continuity) {
            (_, Continuity::Stopped(_)) => None,
            (Some(Suspension::Stopped(proof)), _) => Some(Command::StopHistory { proof: proof.clone() }),
            (Some(_), _) | (None, Continuity::Verified) => None,
            (None, _) => {
                suspension = Some(Suspension::Leases);
                Some(Command::VerifyHistory { era: state.lineage.get_era() })
            }
        };
        if let Some(command) = command
            && claim_proposal(&mut self.verification.proposed_at, now)
        {
            self.propose(command);
        }
        let was_suspended = std::mem::replace(&mut self.verification.suspension, suspension).is_some();
        if was_suspended && self.verification.suspension.is_none() {
            self.check_all_watches(state);
        }
    }

    fn find_suspension(&self, state: &State, now: Time) -> Option<Suspension> {
        let Verification { started_at, witnesses, earlier_lease_end, earlier_store, proof, .. } = &self.verification;
        let lease = add_drift_margin(state.lease);
        let is_waiting = match (&state.lineage.continuity, proof) {
            (Continuity::Stopped(proof), _) | (_, Some(proof)) => return Some(Suspension::Stopped(proof.clone())),
            (Continuity::Verified, _) => false,
            (Continuity::Restored, _) => now < *started_at + RECONNECTION_TIMEOUT,
            (Continuity::Recovered, _) => {
                let list_missing = |wait: Duration| {
                    let present = witnesses.iter().filter(|(_, time)| now >= **time + wait).map(|(id, _)| id.clone());
                    super::expiry::list_missing_members(state.witness_sets.iter(), &present.collect::<BTreeSet<_>>())
                };
                let missing = list_missing(Duration::ZERO);
                if !missing.is_empty() {
                    return Some(Suspension::Witnesses(missing.into_iter().collect()));
                }
                let hosts = (0..state.hosts.len() as HostIndex).filter(|&host| self.is_host_unverified(state, host));
                let hosts: Vec<_> = hosts.take(NAMED_HOST_LIMIT).map(|host| state.get_host(host).id.clone()).collect();
                if !hosts.is_empty() {
                    return Some(Suspension::Hosts(hosts));
                }
                now < *started_at + lease || !list_missing(lease).is_empty()
            }
        };
        match earlier_store {
            Some((relay, lease_end)) if now < *lease_end => Some(Suspension::EarlierStore(relay.clone())),
            _ => (is_waiting || now < *earlier_lease_end).then_some(Suspension::Leases),
        }
    }
}
