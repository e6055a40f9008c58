//! Looks for witness sets that the log does not list, because its source predates them.
//!
//! No fence covers such a set, and no answer proves that there is none. So a restore always needs an operator's attestation.
//! That attestation can be mistaken, so it overrides no evidence: a set in a node's record and the absence of hosts each
//! need an attestation of their own. Those last for one term.
//!
//! A recovery needs an attestation only if its log has no fixed slots, or still lists a set of earlier ones. Otherwise the log
//! names every dedicated witness, and so does every other image that can run.
//!
//! A log of release 0.3 or earlier has no slots. That release installed a set only once most hosts knew of it, so hosts that
//! return without proving a loss replace the attestation.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochwall_lease::SlotState;
use epochwall_policy::Id;
use epochwall_protocol::lineage::{Continuity, TERMS_PER_ERA};
use epochwall_protocol::messages::{Member, SetId, SetKind, SetStatus, WitnessSet, WitnessView};
use epochwall_protocol::{HostIndex, Revision, Time, add_drift_margin};
use epochwall_state::State;

use super::verification::{NAMED_HOST_LIMIT, Suspension};

/// The time for the agents and relays to connect, before a host is named as absent.
const RECONNECTION_TIMEOUT: Duration = Duration::from_secs(3);
/// Nodes repeat their reports, so a set beyond this limit is recorded once an earlier one is fenced.
const REPORTED_SET_LIMIT: usize = 64;

#[derive(Clone, Debug)]
pub(super) struct UnlistedSets {
    started_at: Time,
    /// After a restore, or a recovery of a log from before slots, the hosts that have not yet shown this leader that they hold no session which the log lacks.
    absent_hosts: BTreeSet<HostIndex>,
    /// The hosts that had a session when this leader started, if it recovers a log from before slots, and that are still absent.
    absent_session_hosts: BTreeSet<HostIndex>,
    /// The number of `absent_hosts` that such a recovery can do without.
    absent_host_limit: usize,
    /// The sets in the nodes' records that may still renew an earlier history.
    reported_sets: Vec<WitnessSet>,
    /// When the last lease of each attested set ends. The history's id stands for the sets of the absent hosts.
    lease_ends: BTreeMap<SetId, Time>,
}

impl UnlistedSets {
    pub fn new(state: &State, now: Time) -> Self {
        let awaits_hosts = is_restoring(state) || is_recovery_before_slots(state);
        let hosts = (0..).zip(&state.hosts).filter(|(_, host)| awaits_hosts && !host.is_removed);
        let absent_hosts: BTreeSet<_> = hosts.map(|(index, _)| index).collect();
        let has_session = |host: &HostIndex| state.get_session_id(*host).is_some();
        Self {
            started_at: now,
            absent_session_hosts: absent_hosts.iter().copied().filter(has_session).collect(),
            absent_host_limit: absent_hosts.len() / 2,
            absent_hosts,
            reported_sets: Vec::new(),
            lease_ends: BTreeMap::new(),
        }
    }

    /// Call this once `host` has reported this era, or has asked for a session, which it does only while it has none.
    pub fn record_return(&mut self, host: HostIndex) {
        self.absent_hosts.remove(&host);
        self.absent_session_hosts.remove(&host);
    }

    /// A view's revision does not show whether the source of the restore knew it, because a recovery reuses revisions.
    pub fn record_view(&mut self, state: &State, view: &WitnessView, has_era: impl Fn(&Member) -> bool) {
        for set in view.list_all_sets().filter(|_| is_restoring(state)) {
            if self.reported_sets.len() < REPORTED_SET_LIMIT
                && !self.reported_sets.contains(set)
                && !list_unfenced_members(state, set, &has_era).is_empty()
            {
                self.reported_sets.push(set.clone());
            }
        }
    }

    /// Returns whether `set` is one that only this leader knows, or the one that stands for the unlisted sets.
    pub fn is_attestable(&self, state: &State, set: SetId) -> bool {
        state.leases.find_unlisted_set().is_some_and(|unlisted| unlisted.id == set)
            || self.lease_ends.contains_key(&set)
            || self.reported_sets.iter().any(|reported| reported.id == set)
            || set == Revision(state.history) && is_restoring(state)
            || find_open_slots_id(state) == Some(set)
    }

    /// Returns when the last lease that `set` can have granted ends.
    pub fn record_attestation(&mut self, state: &State, set: SetId, now: Time) -> Time {
        *self.lease_ends.entry(set).or_insert(now + get_unlisted_lease(state))
    }

    /// Returns what must still happen before no unlisted set can have a valid lease.
    pub fn find_suspension(
        &mut self,
        state: &State,
        has_era: impl Fn(&Member) -> bool,
        now: Time,
    ) -> Option<Suspension> {
        let Some(unlisted_set) = state.leases.find_unlisted_set() else {
            let set = find_open_slots_id(state)?;
            let Some(lease_end) = self.lease_ends.get(&set) else {
                return self.find_open_slots_suspension(state, set, now);
            };
            return (now < *lease_end).then_some(Suspension::Leases);
        };
        if unlisted_set.status == SetStatus::Stopped {
            self.record_attestation(state, unlisted_set.id, now);
        }
        let is_attested = |set| self.lease_ends.contains_key(&set);
        let is_fenced = |set| self.lease_ends.get(&set).is_some_and(|end| now >= *end);
        self.reported_sets.retain(|set| !is_fenced(set.id) && !list_unfenced_members(state, set, &has_era).is_empty());
        if let Some(set) = self.reported_sets.iter().find(|set| !is_attested(set.id)) {
            let witnesses = list_unfenced_members(state, set, &has_era);
            return Some(Suspension::ReportedWitnesses { witnesses, set: set.id });
        }
        let has_absent_hosts = !self.absent_hosts.is_empty();
        if has_absent_hosts && !is_attested(Revision(state.history)) && now >= self.started_at + RECONNECTION_TIMEOUT {
            let hosts = self.absent_hosts.iter().take(NAMED_HOST_LIMIT).map(|&host| state.get_host(host).id.clone());
            return Some(Suspension::AbsentHosts { hosts: hosts.collect(), set: Revision(state.history) });
        }
        if unlisted_set.status != SetStatus::Stopped {
            return Some(Suspension::Unattested { set: unlisted_set.id });
        }
        let is_waiting = !is_fenced(unlisted_set.id)
            || !self.reported_sets.is_empty()
            || has_absent_hosts && !is_fenced(Revision(state.history));
        is_waiting.then_some(Suspension::Leases)
    }

    fn find_open_slots_suspension(&self, state: &State, set: SetId, now: Time) -> Option<Suspension> {
        // Only a host's return is evidence, so a log without hosts has none.
        if !is_recovery_before_slots(state) || state.hosts.iter().all(|host| host.is_removed) {
            return Some(Suspension::OpenSlots { set, hosts: Vec::new() });
        }
        let lacks_half = self.absent_hosts.len() > self.absent_host_limit;
        let awaited_hosts = if lacks_half { &self.absent_hosts } else { &self.absent_session_hosts };
        let hosts =
            Vec::from_iter(awaited_hosts.iter().take(NAMED_HOST_LIMIT).map(|&host| state.get_host(host).id.clone()));
        let is_overdue = now >= self.started_at + RECONNECTION_TIMEOUT;
        (!hosts.is_empty()).then_some(if is_overdue {
            Suspension::OpenSlots { set, hosts }
        } else {
            Suspension::Leases
        })
    }
}

/// Returns the id that stands for the sets that a recovery without fixed slots may have lost. It is the era's first term, so
/// an attestation holds for no other era.
pub fn find_open_slots_id(state: &State) -> Option<SetId> {
    let is_recovered = state.lineage.continuity == Continuity::Recovered;
    ((is_recovered && !state.leases.are_slots_final()).then(|| state.lineage.get_era() * TERMS_PER_ERA)).map(Revision)
}

/// The leader raises the feature level during a recovery, but confirms that only afterwards.
fn is_recovery_before_slots(state: &State) -> bool {
    state.lineage.continuity == Continuity::Recovered
        && !state.has_unique_revisions()
        && *state.leases.get_slot_state() == SlotState::Open
}

fn is_restoring(state: &State) -> bool {
    state.leases.find_unlisted_set().is_some()
}

fn get_unlisted_lease(state: &State) -> Duration {
    add_drift_margin(if is_restoring(state) {
        state.leases.get_max_lease_of_any_history()
    } else {
        state.leases.get_max_lease()
    })
}

/// Returns the members of a reported `set` that may still renew an earlier history, unless a majority cannot.
fn list_unfenced_members(state: &State, set: &WitnessSet, has_era: impl Fn(&Member) -> bool) -> Vec<Id> {
    // `store init` has checked each of the source's store nodes.
    let is_checked = |set: &&WitnessSet| set.kind == SetKind::Store && set.status == SetStatus::Stopped;
    let stopped_members = state.leases.list_sets().iter().filter(is_checked).flat_map(|set| &set.members);
    set.list_missing_members(|member| {
        has_era(member) || stopped_members.clone().any(|other| other.address == member.address)
    })
}
