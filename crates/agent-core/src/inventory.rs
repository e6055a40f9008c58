//! Remembers what the host held before a restore, so that an operator can bring the backup up to date.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use epochwall_encoding::{Extension, tags};
use epochwall_policy::Id;
use epochwall_protocol::content::DependencyId;
use epochwall_protocol::lineage::Position;
use epochwall_protocol::messages::{
    GrantState, HistoryInventory, InventoryVm, LeaseAges, RelayToAgent, SOURCE_LIMIT, VmSpec, VmView,
};
use epochwall_protocol::{HistoryId, LinkId, Revision, Time};
use serde::{Deserialize, Serialize};

use super::arrivals::get_existence_revision;
use super::leader_contact::LeaderContact;
use super::{Agent, RuleIndex};

/// The current history, whose sessions can also end, and those before it.
const HISTORY_LIMIT: usize = SOURCE_LIMIT + 1;

/// The lease clock drifts from true time by less than an interval divided by this.
const DRIFT_DIVISOR: u32 = 5000;

/// The agent's view at the end of a session.
#[derive(Clone, Serialize, Deserialize)]
pub struct FinalView {
    position: Position,
    /// Each VM with its view, and whether this host had the right to forward for it.
    vms: Vec<(Id, VmView, bool)>,
    versions: Vec<(DependencyId, Revision)>,
    fleet_version: Revision,
    /// `None` once the lease clock has restarted.
    lease_deadline: Option<Time>,
    lease_duration: Duration,
    /// `lease_deadline` as a Unix time, which outlasts a reboot, and does not drift until the operator reconciles.
    unix_deadline: Option<Duration>,
    scoped_fleet_policies: Extension<Vec<Id>, { tags::SCOPED_FLEET_POLICIES }>,
    /// With `lease_deadline`, which relates its times to `unix_deadline` after a reboot.
    leader_contact: Extension<(LeaderContact, Time), { tags::VIEW_LEADER_CONTACT }>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct FinalViews {
    views: BTreeMap<HistoryId, Arc<FinalView>>,
    /// The latest history of which the agent has had a state or a query, with or without a session.
    #[serde(skip)]
    offered_history: Option<HistoryId>,
    /// Of the last history with a session.
    leader_contact: Extension<(HistoryId, LeaderContact), { tags::SESSION_LEADER_CONTACT }>,
}

/// The views decide nothing, so they must not distinguish the states of a model check, which hashes this output.
impl fmt::Debug for FinalViews {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("FinalViews").finish_non_exhaustive()
    }
}

impl<I: RuleIndex> Agent<I> {
    /// Call this before the session's VMs are discarded.
    pub(super) fn record_final_view(&mut self) {
        let Some(session) = &self.session else { return };
        let position = session.get_position();
        let vms = self.vms.iter().map(|(id, vm)| (id.clone(), vm.view.clone(), vm.grants.permitted_epoch.is_some()));
        let contact = self.final_views.leader_contact.filter(|&(history, _)| history == position.history);
        let view = FinalView {
            position,
            leader_contact: Extension(contact.map(|(_, contact)| (contact, session.lease_deadline))),
            vms: vms.collect(),
            versions: self.cache.list_announced_versions(),
            fleet_version: self.vms.graph.fleet.version,
            lease_deadline: Some(session.lease_deadline),
            lease_duration: session.renewer.get_lease_duration(),
            unix_deadline: None,
            scoped_fleet_policies: Extension::new(
                self.vms.graph.fleet.list_scopes().map(|(policy, _)| policy.clone()).collect(),
            ),
        };
        let views = &mut self.final_views.views;
        views.insert(position.history, Arc::new(view));
        while views.len() > HISTORY_LIMIT {
            views.pop_first();
        }
    }

    /// Call this before `message` is handled.
    pub(super) fn record_leader_contact(&mut self, link: LinkId, message: &RelayToAgent, now: Time) {
        match message {
            RelayToAgent::Update(effects) | RelayToAgent::SharedUpdate(effects, _) => {
                if let Some(last) = effects.last() {
                    self.record_leader_silence(last.effect.history, None, None, now);
                }
            }
            RelayToAgent::Pong(silences) => {
                for &(history, silence) in silences.iter().flatten() {
                    self.record_leader_silence(history, Some(silence), self.uplinks.get_ping_time(link), now);
                }
            }
            _ => {}
        }
    }

    /// `silence` is `None` for an update.
    fn record_leader_silence(
        &mut self,
        history: HistoryId,
        silence: Option<Duration>,
        pinged_at: Option<Time>,
        now: Time,
    ) {
        if self.get_session_key().is_some_and(|key| key.history == history) {
            let contact = &mut self.final_views.leader_contact;
            contact.take_if(|(other, _)| *other != history);
            let (_, contact) = contact.get_or_insert((history, LeaderContact::default()));
            match silence {
                Some(silence) => contact.record_message(silence, pinged_at, now),
                None => contact.record_update(now),
            }
        } else if let Some(silence) = silence
            && let Some(view) = self.final_views.views.get_mut(&history)
            && let Some((mut contact, deadline)) = view.leader_contact.filter(|_| view.lease_deadline.is_some())
        {
            contact.record_end(silence, pinged_at, now);
            if *view.leader_contact != Some((contact, deadline)) {
                *Arc::make_mut(view).leader_contact = Some((contact, deadline));
            }
        }
    }

    /// Gives each new final view the Unix time of its lease's deadline, which `convert_time` computes.
    pub fn set_unix_deadlines(&mut self, convert_time: impl Fn(Time) -> Duration) {
        for view in self.final_views.views.values_mut().filter(|view| view.unix_deadline.is_none()) {
            Arc::make_mut(view).unix_deadline = view.lease_deadline.map(&convert_time);
        }
    }

    pub fn record_store_history(&mut self, history: HistoryId) {
        self.final_views.offered_history = self.final_views.offered_history.max(Some(history));
    }

    /// Returns the session's history, or else the one in which the agent awaits a session.
    pub fn get_current_history(&self) -> Option<HistoryId> {
        self.get_session_key().map(|key| key.history).or(self.final_views.offered_history)
    }

    /// Takes the views of an earlier process, of the histories before the current one.
    pub fn inherit_final_views(&mut self, views: Vec<Arc<FinalView>>) {
        for view in views {
            self.final_views.views.entry(view.position.history).or_insert(view);
        }
    }

    /// Also returns the version of the VM's specification, which is at least that of its last change of tenant.
    pub fn get_vm_tenant(&self, vm: &Id) -> Option<(&Id, Revision)> {
        self.vms.get(vm).map(|vm| (&vm.view.tenant, vm.view.spec_version))
    }

    /// Returns the view at the end of the last session of each of `histories`, oldest first. Returns none while a session
    /// of one of them continues, because its final view will replace the recorded one.
    pub fn list_final_views(&self, histories: Range<HistoryId>) -> Vec<Arc<FinalView>> {
        if self.get_session_key().is_some_and(|key| key.history < histories.end) {
            return Vec::new();
        }
        let views = self.final_views.views.iter().filter(|(history, _)| histories.contains(history));
        views.map(|(_, view)| view.clone()).collect()
    }
}

impl FinalView {
    /// Call this for a view that was recorded on another lease clock, as before a reboot.
    pub fn discard_lease_deadline(&mut self) {
        self.lease_deadline = None;
    }

    fn compute_lease_ages(&self, now: Time, unix_time: Duration) -> Option<LeaseAges> {
        let compute_ages = |time: Duration, deadline| LeaseAges {
            end: time.saturating_sub(deadline),
            midpoint: (time + self.lease_duration / 2).saturating_sub(deadline),
            spans_reboot: self.lease_deadline.is_none(),
            leader_contact: Extension(self.leader_contact.and_then(|(contact, lease_deadline)| {
                contact.compute_ages((time + lease_deadline).saturating_sub(deadline))
            })),
        };
        let unix_ages = compute_ages(unix_time, self.unix_deadline?);
        // The wall clock can step and the lease clock drifts, so the former is the better one unless it has stepped.
        let has_stepped = |ages: &LeaseAges| ages.midpoint.abs_diff(unix_ages.midpoint) > ages.midpoint / DRIFT_DIVISOR;
        Some(self.lease_deadline.map(|deadline| compute_ages(now, deadline)).filter(has_stepped).unwrap_or(unix_ages))
    }

    pub fn build_inventory(&self, now: Time, unix_time: Duration) -> HistoryInventory {
        let describe_vm = |(id, view, is_permitted): &(Id, VmView, bool)| {
            let grant = view.get_newest_own_grant().filter(|grant| grant.state != GrantState::Revoked)?;
            Some(InventoryVm {
                id: id.clone(),
                epoch: grant.epoch,
                is_running: *is_permitted || grant.state == GrantState::Pending,
                spec_version: view.spec_version,
                spec: Some(Box::new(build_spec(view))),
                existence_revision: Extension::new(get_existence_revision(view)),
            })
        };
        HistoryInventory {
            position: self.position,
            encoded_true: Default::default(),
            vms: self.vms.iter().filter_map(describe_vm).collect(),
            versions: self.versions.clone(),
            fleet_version: self.fleet_version,
            lease_ages: self.compute_lease_ages(now, unix_time),
            scoped_fleet_policies: self.scoped_fleet_policies.clone(),
        }
    }
}

fn build_spec(view: &VmView) -> VmSpec {
    let (operator_policies, policies) = view.policies.split_at(view.operator_policy_count.min(view.policies.len()));
    VmSpec {
        tenant: view.tenant.clone(),
        operator_policies: operator_policies.to_vec(),
        policies: policies.to_vec(),
        identity: view.identity.clone(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DEADLINE_SECONDS: u64 = 1000;
    const UNIX_DEADLINE_SECONDS: u64 = 5000;

    fn build_view() -> FinalView {
        FinalView {
            position: Position::default(),
            vms: Vec::new(),
            versions: Vec::new(),
            fleet_version: Revision::ZERO,
            lease_deadline: Some(Duration::from_secs(DEADLINE_SECONDS)),
            lease_duration: Duration::from_secs(6),
            unix_deadline: Some(Duration::from_secs(UNIX_DEADLINE_SECONDS)),
            scoped_fleet_policies: Extension::NONE,
            leader_contact: Extension::NONE,
        }
    }

    /// Each argument is the number of seconds by which a clock has passed the deadline.
    fn compute_end_age(view: &FinalView, lease_seconds: u64, unix_seconds: u64) -> u64 {
        let times = [DEADLINE_SECONDS + lease_seconds, UNIX_DEADLINE_SECONDS + unix_seconds].map(Duration::from_secs);
        view.build_inventory(times[0], times[1]).lease_ages.unwrap().end.as_secs()
    }

    #[test]
    fn lease_age_ignores_a_wall_clock_step_and_lease_clock_drift() {
        let mut view = build_view();
        assert_eq!([40, 97, 103].map(|unix_seconds| compute_end_age(&view, 100, unix_seconds)), [100; 3]);
        assert_eq!(compute_end_age(&view, 100_010, 100_000), 100_000);
        view.discard_lease_deadline();
        assert_eq!(compute_end_age(&view, 0, 100), 100);
    }

    #[test]
    fn lease_age_states_that_it_spans_a_reboot() {
        let spans_reboot = |view: &FinalView| view.compute_lease_ages(Time::ZERO, Duration::ZERO).unwrap().spans_reboot;
        let mut view = build_view();
        assert!(!spans_reboot(&view));
        view.discard_lease_deadline();
        assert!(spans_reboot(&view));
    }
}
