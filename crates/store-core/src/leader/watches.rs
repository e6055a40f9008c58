//! The conditions that API calls wait for.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use epochwall_policy::Id;
use epochwall_protocol::messages::{GrantState, RelayTiming};
use epochwall_protocol::{Epoch, HostIndex, LinkId, Revision};
use epochwall_state::{Grant, State};

use super::reports::Reports;

/// Chosen by the caller of [`Leader::watch`](super::Leader::watch).
pub type WatchId = u64;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Condition {
    /// Every holder of the change has applied it or is fenced. Fails for a revision that is not yet applied, and for
    /// one that awaits only an isolated zone.
    Acknowledged(Revision),
    /// Every host that is not silent has indexed the bodies of the preparation at this revision.
    Prepared(Revision),
    /// The target has indexed the rules, and merged the source's connection table. Fails if the epoch is revoked.
    Staged { vm: Id, epoch: Epoch },
    /// The gate is open at this epoch. Fails if the epoch is revoked.
    Open { vm: Id, epoch: Epoch },
    /// No grant of the VM awaits a fence.
    Settled { vm: Id },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Resolution {
    pub is_met: bool,
    /// Set if the watch waited for a change's acknowledgement.
    pub trace: Option<ChangeTrace>,
}

impl From<bool> for Resolution {
    fn from(is_met: bool) -> Self {
        Self { is_met, trace: None }
    }
}

/// Where a change waited after the leader had applied it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChangeTrace {
    /// Until its acknowledgement.
    pub duration: Duration,
    pub last_hop: LastHop,
    /// Zero unless the last hop was the report of its relay's last host.
    pub timing: RelayTiming,
}

/// What completed a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LastHop {
    Report {
        host: HostIndex,
        relay: LinkId,
        is_retransmitted: bool,
    },
    /// The host's leases below the change ran out.
    Fence(HostIndex),
    SessionEnd(HostIndex),
}

#[derive(Clone, Debug, Default)]
pub(super) struct Watches {
    by_revision: BTreeMap<Revision, Vec<WatchId>>,
    by_vm: BTreeMap<Id, Vec<(WatchId, Condition)>>,
    /// The watched VMs on which each host holds a grant.
    vms_by_host: BTreeMap<HostIndex, BTreeSet<Id>>,
    resolutions: VecDeque<(WatchId, Resolution)>,
}

impl Watches {
    /// A condition on a revision must be undecided.
    pub fn add_watch(&mut self, state: &State, reports: &Reports, watch: WatchId, condition: Condition) {
        match &condition {
            Condition::Acknowledged(revision) | Condition::Prepared(revision) => {
                self.by_revision.entry(state.get_change_revision(*revision)).or_default().push(watch);
            }
            Condition::Staged { vm, .. } | Condition::Open { vm, .. } | Condition::Settled { vm } => {
                let vm = vm.clone();
                self.by_vm.entry(vm.clone()).or_default().push((watch, condition));
                self.check_vm(state, reports, &vm);
            }
        }
    }

    pub fn remove_watch(&mut self, state: &State, watch: WatchId, condition: &Condition) {
        match condition {
            Condition::Acknowledged(revision) | Condition::Prepared(revision) => {
                let watches = self.by_revision.entry(state.get_change_revision(*revision));
                watches.and_modify(|watches| watches.retain(|&id| id != watch));
            }
            Condition::Staged { vm, .. } | Condition::Open { vm, .. } | Condition::Settled { vm } => {
                self.by_vm.entry(vm.clone()).and_modify(|watches| watches.retain(|(id, _)| *id != watch));
            }
        }
    }

    pub fn poll_resolution(&mut self) -> Option<(WatchId, Resolution)> {
        self.resolutions.pop_front()
    }

    pub fn list_watched_revisions(&self) -> Vec<Revision> {
        self.by_revision.keys().copied().collect()
    }

    pub fn resolve_revision(&mut self, revision: Revision, trace: Option<ChangeTrace>) {
        let watches = self.by_revision.remove(&revision).into_iter().flatten();
        self.resolutions.extend(watches.map(|watch| (watch, Resolution { is_met: true, trace })));
    }

    pub fn fail_revision(&mut self, revision: Revision) {
        let watches = self.by_revision.remove(&revision).into_iter().flatten();
        self.resolutions.extend(watches.map(|watch| (watch, false.into())));
    }

    pub fn check_host(&mut self, state: &State, reports: &Reports, host: HostIndex) {
        for vm in self.vms_by_host.remove(&host).unwrap_or_default() {
            self.check_vm(state, reports, &vm);
        }
    }

    pub fn check_vm(&mut self, state: &State, reports: &Reports, id: &Id) {
        let Some(mut watches) = self.by_vm.remove(id) else { return };
        watches.retain(|(watch, condition)| {
            let result = evaluate_vm_condition(state, reports, condition);
            self.resolutions.extend(result.map(|is_met| (*watch, is_met.into())));
            result.is_none()
        });
        if watches.is_empty() {
            return;
        }
        self.by_vm.insert(id.clone(), watches);
        for grant in state.vms.get(id).into_iter().flat_map(|vm| &vm.grants) {
            self.vms_by_host.entry(grant.host).or_default().insert(id.clone());
        }
    }
}

/// Returns `None` while the condition is undecided.
pub(super) fn evaluate_vm_condition(state: &State, reports: &Reports, condition: &Condition) -> Option<bool> {
    let (id, epoch) = match condition {
        Condition::Acknowledged(_) | Condition::Prepared(_) => return None,
        Condition::Settled { vm } => return state.vms.get(vm).is_none_or(|vm| vm.is_settled()).then_some(true),
        Condition::Staged { vm, epoch } | Condition::Open { vm, epoch } => (vm, *epoch),
    };
    let grants = state.vms.get(id).map_or(&[][..], |vm| &vm.grants);
    let Some(grant) = grants.iter().find(|grant| grant.epoch == epoch && grant.state != GrantState::Revoked) else {
        return Some(false);
    };
    let report = reports.find_live_report(state, grant.host)?;
    let is_met = match report.find_status(id) {
        _ if report.shows_open_gate(id, epoch) => true,
        None => false,
        Some(status) if status.epoch != epoch || matches!(condition, Condition::Open { .. }) => false,
        Some(status) => status.is_ready && find_unconnected_source(state, reports, id, epoch).is_none(),
    };
    is_met.then_some(true)
}

/// Returns the source of the VM's migration at `epoch` if its table has not reached a target that is otherwise ready.
pub(super) fn find_unconnected_source(state: &State, reports: &Reports, id: &Id, epoch: Epoch) -> Option<HostIndex> {
    let vm = state.vms.get(id)?;
    let target = vm.find_grant(GrantState::Staged).filter(|target| target.epoch == epoch)?;
    let status = reports.find_live_report(state, target.host)?.find_status(id)?;
    // A source loses its grant with its session, and still has the only table.
    let is_copied =
        vm.find_grant(GrantState::Active).is_some_and(|source| has_contacted(state, reports, id, source, epoch));
    (status.epoch == epoch && status.is_ready && !is_copied).then_some(vm.migration.as_ref()?.source)
}

/// Returns whether the host of `source` has copied its table to the holder of `epoch`. A host without a session has not:
/// its stopped agent may have saved the table.
fn has_contacted(state: &State, reports: &Reports, id: &Id, source: &Grant, epoch: Epoch) -> bool {
    let status = reports.find_live_report(state, source.host).and_then(|report| report.find_status(id));
    status.is_some_and(|status| status.contacted_epoch == Some(epoch))
}
