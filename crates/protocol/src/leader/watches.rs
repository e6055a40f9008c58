//! The conditions that API calls wait for.

use std::collections::BTreeMap;

use epochwall_policy::Id;

use super::{Leader, LeaderAction};
use crate::state::{Grant, GrantState, State};
use crate::{Epoch, HostIndex, Revision};

/// Chosen by the caller of [`Leader::watch`].
pub type WatchId = u64;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Condition {
    /// Every holder of the change has applied it or expired. Fails for a revision that is not yet applied.
    Acknowledged(Revision),
    /// The target has indexed the rules, and merged the source's connection table. Fails if the epoch is revoked.
    Staged { vm: Id, epoch: Epoch },
    /// The gate is open at this epoch. Fails if the epoch is revoked.
    Open { vm: Id, epoch: Epoch },
    /// No grant of the VM awaits a fence.
    Settled { vm: Id },
}

#[derive(Clone, Debug, Default)]
pub(super) struct Watches {
    by_revision: BTreeMap<Revision, Vec<WatchId>>,
    by_vm: BTreeMap<Id, Vec<(WatchId, Condition)>>,
}

impl Leader {
    /// Emits [`LeaderAction::Resolve`] once `condition` is decided, which may be at once.
    pub fn watch(&mut self, state: &State, watch: WatchId, condition: Condition) {
        match &condition {
            Condition::Acknowledged(revision) => match self.evaluate(state, &condition) {
                Some(is_met) => self.actions.push_back(LeaderAction::Resolve { watch, is_met }),
                None => self.watches.by_revision.entry(*revision).or_default().push(watch),
            },
            Condition::Staged { vm, .. } | Condition::Open { vm, .. } | Condition::Settled { vm } => {
                let vm = vm.clone();
                self.watches.by_vm.entry(vm.clone()).or_default().push((watch, condition));
                self.check_vm_watches(state, &vm);
            }
        }
    }

    pub fn unwatch(&mut self, watch: WatchId, condition: &Condition) {
        match condition {
            Condition::Acknowledged(revision) => {
                self.watches.by_revision.entry(*revision).and_modify(|watches| watches.retain(|&id| id != watch));
            }
            Condition::Staged { vm, .. } | Condition::Open { vm, .. } | Condition::Settled { vm } => {
                self.watches.by_vm.entry(vm.clone()).and_modify(|watches| watches.retain(|(id, _)| *id != watch));
            }
        }
    }

    /// Call this when a suspension ends.
    pub(super) fn check_all_watches(&mut self, state: &State) {
        for (revision, watches) in std::mem::take(&mut self.watches.by_revision) {
            watches.into_iter().for_each(|watch| self.watch(state, watch, Condition::Acknowledged(revision)));
        }
        for vm in self.watches.by_vm.keys().cloned().collect::<Vec<_>>() {
            self.check_vm_watches(state, &vm);
        }
    }

    pub(super) fn resolve_change_watches(&mut self, revision: Revision) {
        if self.get_suspension().is_some() {
            return;
        }
        let watches = self.watches.by_revision.remove(&revision).into_iter().flatten();
        self.actions.extend(watches.map(|watch| LeaderAction::Resolve { watch, is_met: true }));
    }

    pub(super) fn check_host_watches(&mut self, state: &State, host: HostIndex) {
        for vm in std::mem::take(&mut self.hosts[host as usize].watched_vms) {
            self.check_vm_watches(state, &vm);
        }
    }

    pub(super) fn check_vm_watches(&mut self, state: &State, id: &Id) {
        let Some(mut watches) = self.watches.by_vm.remove(id) else { return };
        watches.retain(|(watch, condition)| {
            let result = self.evaluate(state, condition);
            self.actions.extend(result.map(|is_met| LeaderAction::Resolve { watch: *watch, is_met }));
            result.is_none()
        });
        if watches.is_empty() {
            return;
        }
        self.watches.by_vm.insert(id.clone(), watches);
        for grant in state.vms.get(id).into_iter().flat_map(|vm| &vm.grants) {
            let watched_vms = &mut self.hosts[grant.host as usize].watched_vms;
            if !watched_vms.contains(id) {
                watched_vms.push(id.clone());
            }
        }
    }

    /// Returns `None` while the condition is undecided.
    fn evaluate(&self, state: &State, condition: &Condition) -> Option<bool> {
        let (id, epoch) = match condition {
            _ if self.get_suspension().is_some() => return None,
            Condition::Acknowledged(revision) if *revision > state.revision => return Some(false),
            Condition::Acknowledged(revision) => return self.is_acknowledged(state, *revision).then_some(true),
            Condition::Settled { vm } => return state.vms.get(vm).is_none_or(|vm| vm.is_settled()).then_some(true),
            Condition::Staged { vm, epoch } | Condition::Open { vm, epoch } => (vm, *epoch),
        };
        let grants = state.vms.get(id).map_or(&[][..], |vm| &vm.grants);
        let Some(grant) = grants.iter().find(|grant| grant.epoch == epoch && grant.state != GrantState::Revoked) else {
            return Some(false);
        };
        let report = self.get_report(state, grant.host)?;
        let is_met = match report.statuses.iter().find(|status| status.vm == *id) {
            _ if report.shows_open_gate(id, epoch) => true,
            None => false,
            Some(status) if status.epoch != epoch || matches!(condition, Condition::Open { .. }) => false,
            Some(status) => status.is_ready && grants.iter().all(|source| self.has_contacted(state, id, source, epoch)),
        };
        is_met.then_some(true)
    }

    /// Returns the source of the VM's migration at `epoch` if its table has not reached a target that is otherwise ready.
    pub fn find_unconnected_source(&self, state: &State, id: &Id, epoch: Epoch) -> Option<HostIndex> {
        let vm = state.vms.get(id)?;
        let target = vm.find_grant(GrantState::Staged).filter(|target| target.epoch == epoch)?;
        let mut statuses = self.get_report(state, target.host)?.statuses.iter();
        statuses.find(|status| status.vm == *id && status.epoch == epoch && status.is_ready)?;
        vm.grants.iter().find(|source| !self.has_contacted(state, id, source, epoch)).map(|source| source.host)
    }

    /// Returns true unless `source` is an active grant whose live session has yet to copy its table to the holder of `epoch`.
    fn has_contacted(&self, state: &State, id: &Id, source: &Grant, epoch: Epoch) -> bool {
        if source.state != GrantState::Active || source.epoch == epoch || state.get_session_id(source.host).is_none() {
            return true;
        }
        let mut statuses = self.get_report(state, source.host).into_iter().flat_map(|report| &report.statuses);
        statuses.any(|status| status.vm == *id && status.contacted_epoch == Some(epoch))
    }
}
