//! Expires silent sessions that something waits on: wait out the lease, bar, fence at the witnesses, propose.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochwall_policy::Id;

use super::{Leader, claim_proposal};
use crate::command::Command;
use crate::messages::{FencedSession, FloorTable, LeaderToRelay};
use crate::relay::STORE_LINK_TIMEOUT;
use crate::state::{State, WitnessSet};
use crate::{HostIndex, SessionId, Time, add_drift_margin};

/// A new agent repeats its request for a session more often than this.
const OPEN_REQUEST_LIFETIME: Duration = Duration::from_secs(2);
/// The time for a relay to notice a dead store link, reconnect and pass on a renewal. It matters only for shorter leases.
const REJOIN_TIMEOUT: Duration = STORE_LINK_TIMEOUT.saturating_add(Duration::from_millis(1500));

/// The time between two rounds of fences, for each barred session. It keeps a mass expiry from occupying the leader.
const FENCE_INTERVAL_PER_SESSION: Duration = Duration::from_micros(25);

/// The bar on a host's live session. It lasts until the session or the term ends.
#[derive(Clone, Debug, Default)]
pub(super) struct Expiry {
    /// The witnesses that have confirmed the fence.
    confirmations: BTreeSet<Id>,
    /// The operator has asserted that no witness renews this session.
    is_forced: bool,
    proposed_at: Option<Time>,
}

impl Leader {
    pub(super) fn expire_sessions(&mut self, state: &State, now: Time) {
        // Hosts on witness leases are healthy, but seem silent until their relays have reconnected.
        let has_witnesses = state.witness_sets.iter().any(|set| !set.members.is_empty());
        let have_relays_rejoined = |start: &Time| !has_witnesses || now >= *start + REJOIN_TIMEOUT;
        if let Some(contact_start) = self.rounds.get_contact_start(now).filter(have_relays_rejoined) {
            let contact_start = contact_start.max(self.directory.relays_behind_at);
            let steady_relays = self.list_steady_relays(now);
            // Every session has the cluster's lease duration. Barring early would be safe in any case.
            let wait = add_drift_margin(state.lease);
            if now >= self.silent_hosts.1 {
                let horizon = now + wait / 4;
                let hosts = (0..).zip(&self.hosts).filter(|(_, tracker)| tracker.renewed_at + wait <= horizon);
                self.silent_hosts = (hosts.map(|(host, _)| host).collect(), horizon);
            }
            for &host in &self.silent_hosts.0 {
                let tracker = &self.hosts[host as usize];
                if now >= tracker.renewed_at.max(contact_start) + wait
                    && state.get_session_id(host).is_some()
                    && self.is_expiry_needed(state, host, now)
                    && self.list_missing_witnesses(state, host, &steady_relays).is_empty()
                {
                    self.expiries.entry(host).or_default();
                }
            }
        }
        if now >= self.fence_at {
            self.fence_at = now + FENCE_INTERVAL_PER_SESSION * self.expiries.len() as u32;
            self.send_fences(state);
            self.propose_expiries(state, self.expiries.keys().copied().collect(), now);
        }
    }

    fn is_expiry_needed(&self, state: &State, host: HostIndex, now: Time) -> bool {
        let tracker = &self.hosts[host as usize];
        !tracker.awaited_revisions.is_empty()
            || self.is_host_unverified(state, host)
            || tracker.open_requested_at.is_some_and(|time| now < time + OPEN_REQUEST_LIFETIME)
            || state.get_revoked_grants().contains_key(&host)
            // An old witness set can be retired only once no session may depend on it.
            || state.witness_sets.len() > 1 && self.list_witness_sets(state, host).count() > 1
    }

    /// Expires `session` after one lease, without the witnesses' confirmation, if it is the host's live one.
    ///
    /// This is safe only if the host is stopped, or a majority of its witnesses has been stopped for a lease.
    pub fn force_expiry(&mut self, state: &State, host: HostIndex, session: SessionId) {
        if state.get_session_id(host) == Some(session) {
            self.expiries.entry(host).or_default().is_forced = true;
        }
    }

    /// Returns the witness sets from which the host's live session may hold or accept a lease.
    pub(super) fn list_witness_sets<'a>(
        &self,
        state: &'a State,
        host: HostIndex,
    ) -> impl Iterator<Item = &'a WitnessSet> + use<'a> {
        let initial = state.get_host(host).session.as_ref().map_or(0, |session| session.witness_generation);
        let generation = self.hosts[host as usize].generation.max(initial);
        state.witness_sets.iter().filter(move |set| set.generation >= generation)
    }

    /// Returns the witnesses that have not confirmed the host's fence, in the sets that lack a majority.
    pub(super) fn list_blocking_witnesses(&self, state: &State, host: HostIndex) -> BTreeSet<Id> {
        let confirmations = self.expiries.get(&host).map(|expiry| &expiry.confirmations);
        confirmations.map(|confirmations| self.list_missing_witnesses(state, host, confirmations)).unwrap_or_default()
    }

    /// Returns the relays that have been in contact for long enough to pass on any renewal that they receive.
    ///
    /// Without a majority of its witnesses among them, a host that seems silent may be on witness leases. Barring it
    /// would hasten no expiry, and would end a healthy session once the contact returns.
    pub(super) fn list_steady_relays(&self, now: Time) -> BTreeSet<Id> {
        let relays = self.relays.values().filter(|relay| self.directory.is_responsive(relay, now));
        relays.filter(|relay| now >= relay.heard_since + REJOIN_TIMEOUT).map(|relay| relay.id.clone()).collect()
    }

    /// Returns the host's witnesses that are not `present`, in the sets of which no majority is.
    pub(super) fn list_missing_witnesses(
        &self,
        state: &State,
        host: HostIndex,
        present: &BTreeSet<Id>,
    ) -> BTreeSet<Id> {
        list_missing_members(self.list_witness_sets(state, host), present)
    }

    fn send_fences(&mut self, state: &State) {
        let mut fences: BTreeMap<Id, Vec<FencedSession>> = BTreeMap::new();
        for &host in self.expiries.keys() {
            let Some(session) = &state.get_host(host).session else { continue };
            for witness in self.list_blocking_witnesses(state, host) {
                let fence = FencedSession { host, session: session.id, lease: session.lease };
                fences.entry(witness).or_default().push(fence);
            }
        }
        for (witness, sessions) in fences {
            if let Some((&link, _)) = self.relays.iter().rfind(|(_, relay)| relay.id == witness) {
                self.send(link, LeaderToRelay::Fence { history: state.history, term: self.term, sessions });
            }
        }
    }

    pub(super) fn handle_fenced(
        &mut self,
        state: &State,
        witness: &Id,
        sessions: &[(HostIndex, SessionId)],
        now: Time,
    ) {
        for (host, _) in sessions.iter().filter(|&&(host, session)| state.get_session_id(host) == Some(session)) {
            if let Some(expiry) = self.expiries.get_mut(host) {
                expiry.confirmations.insert(witness.clone());
            }
        }
        let hosts = sessions.iter().map(|&(host, _)| host).filter(|host| self.expiries.contains_key(host));
        self.propose_expiries(state, hosts.collect(), now);
    }

    fn propose_expiries(&mut self, state: &State, barred_hosts: Vec<HostIndex>, now: Time) {
        let mut sessions = Vec::new();
        for host in barred_hosts {
            let Some(session) = &state.get_host(host).session else { continue };
            let is_fenced = self.expiries[&host].is_forced || self.list_blocking_witnesses(state, host).is_empty();
            if is_fenced
                && now >= self.hosts[host as usize].renewed_at + add_drift_margin(session.lease)
                && self.expiries.get_mut(&host).is_some_and(|expiry| claim_proposal(&mut expiry.proposed_at, now))
            {
                sessions.push((host, session.id));
            }
        }
        if !sessions.is_empty() {
            self.propose(Command::ExpireSessions { term: self.term, sessions });
        }
    }

    pub(super) fn build_floor_table(&self, state: &State, nonce: u64) -> FloorTable {
        let get_floor = |host| match state.get_session_id(host) {
            Some(session) => session + u64::from(self.expiries.contains_key(&host)),
            None => state.revision + 1,
        };
        FloorTable {
            nonce,
            history: state.history,
            term: self.term,
            generation: state.get_witness_set().generation,
            floors: (0..state.hosts.len() as HostIndex).map(get_floor).collect(),
            lineage: state.lineage.copy_eras(),
        }
    }
}

/// Returns the members that are not `present`, in the sets of which no majority is.
pub(super) fn list_missing_members<'a>(
    sets: impl Iterator<Item = &'a WitnessSet>,
    present: &BTreeSet<Id>,
) -> BTreeSet<Id> {
    let mut blocking = BTreeSet::new();
    for set in sets {
        let ids = set.members.iter().map(|member| &member.id);
        let missing: Vec<_> = ids.filter(|id| !present.contains(*id)).cloned().collect();
        if !set.is_majority(set.members.len() - missing.len()) {
            blocking.extend(missing);
        }
    }
    blocking
}
