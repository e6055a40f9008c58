//! Derives each VM's gate from its grants and its rule versions.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use epochwall_policy::Id;
use epochwall_protocol::{Revision, Time};

use super::hosted_vms::VisitOutcome;
use super::session::Session;
use super::{Agent, AgentAction, IndexReplacement, RuleIndex};

/// Keeps the last replacement for each dependency and list of VMs.
fn coalesce_replacements<I>(replacements: &mut Vec<IndexReplacement<I>>) {
    let mut later_keys = BTreeSet::new();
    replacements.reverse();
    replacements
        .retain(|replacement| later_keys.insert((Arc::as_ptr(&replacement.vms), replacement.dependency.clone())));
    replacements.reverse();
}

impl<I: RuleIndex> Agent<I> {
    pub(super) fn update_gates(&mut self, now: Time) {
        self.vm_deadline = self.vms.has_outdated_vms().then_some(now);
        let closing_deadline = self.update_closing_deadline(now);
        if self.index_replacements.len() > 1 {
            coalesce_replacements(&mut self.index_replacements);
        }
        if !self.index_replacements.is_empty() {
            self.actions.push_back(AgentAction::ReplaceIndexes(std::mem::take(&mut self.index_replacements)));
            self.publication.record_gate_action();
        }
        if closing_deadline.is_some() {
            self.vms.mark_waiting_vms_pending();
        }
        if self.vms.has_pending_vms() || !self.gate_changes.is_empty() || !self.deferred_actions.is_empty() {
            self.update_pending_gates(closing_deadline, now);
        }
    }

    #[inline(never)]
    fn update_pending_gates(&mut self, closing_deadline: Option<(Revision, Time)>, now: Time) {
        if let Some((required, _)) = closing_deadline.filter(|&(_, time)| now >= time) {
            self.gate_changes.extend(self.vms.close_outdated_gates(required).into_iter().map(|id| (id, None)));
        }
        let (has_lease, mut contention) = (self.has_lease(now), BTreeMap::new());
        self.vms.visit_pending_vms(|id, vm, shared| {
            // Reports describe the first version, so only the code that also changes the gate may advance it.
            vm.versions.skip_to_newest_complete(id, shared);
            let permitted_epoch = vm.grants.permitted_epoch;
            let (mut rule_deadline, mut is_contended) = (None, false);
            if let Some(enforced) = vm.versions.get_lag() {
                // Holding an old version delays the VM's later changes. A closed gate does so only if its source relies
                // on that version, or if it would starve otherwise.
                let is_needed = vm.open_epoch.and(permitted_epoch).is_some()
                    || vm.view.awaits_handoff() && vm.versions.get_ready_version(shared).is_some();
                is_contended = !is_needed
                    && vm.versions.get_current_policies().iter().any(|&handle| {
                        let mut ids = shared.policies[handle].list_dependencies();
                        *contention.entry(handle).or_insert_with(|| ids.any(|id| self.cache.is_contended(id)))
                    });
                let may_lag = is_needed || is_contended;
                rule_deadline = closing_deadline.filter(|&(required, _)| enforced < required).map(|(_, time)| time);
                if !may_lag || rule_deadline.is_some_and(|deadline| now >= deadline) {
                    rule_deadline = None;
                    vm.versions.skip_to_current(id, shared);
                }
            }
            if vm.versions.take_has_changed() || vm.open_epoch != permitted_epoch {
                let minimum_version = vm.grants.minimum_version;
                let gate = permitted_epoch.and_then(|epoch| vm.versions.build_gate(epoch, minimum_version, shared));
                if let Some(gate) = &gate {
                    vm.grants.minimum_version = gate.version;
                    vm.is_inherited = false;
                }
                let previous_epoch = std::mem::replace(&mut vm.open_epoch, gate.as_ref().map(|gate| gate.epoch));
                if previous_epoch.is_some() || gate.is_some() {
                    self.gate_changes.push((id.clone(), gate));
                }
            }
            let is_forwarding = has_lease && vm.open_epoch.is_some();
            if is_forwarding {
                if !std::mem::replace(&mut vm.grants.has_forwarded, true) {
                    self.table_records.entry(id.clone()).and_modify(|table_record| table_record.is_running = true);
                }
                self.deferred_actions.extend(vm.grants.handoff_link.take().map(AgentAction::ConfirmHandoff));
            }
            let handoff_deadline = vm.grants.expire_handoff(now);
            self.vm_deadline = [self.vm_deadline, rule_deadline, handoff_deadline].into_iter().flatten().min();
            // It waits for a lease, or for an edit in place to reach the version of its handoff.
            let may_forward_soon =
                !is_forwarding && permitted_epoch.is_some() && vm.versions.get_ready_version(shared).is_some();
            if may_forward_soon || is_contended || handoff_deadline.is_some() {
                VisitOutcome::Pending
            } else if is_forwarding && vm.is_active_and_open() && vm.versions.get_lag().is_none() {
                VisitOutcome::Settled
            } else {
                VisitOutcome::Waiting
            }
        });
        self.outage.count_gates(
            self.table_records.values().filter(|table_record| table_record.is_running).count(),
            self.vms.get_open_count(),
        );
        if !self.gate_changes.is_empty() {
            let (lease_deadline, gates) = (self.get_lease_deadline(), std::mem::take(&mut self.gate_changes));
            self.actions.push_back(AgentAction::SetGates { lease_deadline, gates });
            self.publication.record_gate_action();
        }
        self.actions.extend(self.deferred_actions.drain(..));
    }

    /// A host that receives the required revision late gets half of its remaining lease to index it.
    fn update_closing_deadline(&mut self, now: Time) -> Option<(Revision, Time)> {
        let closing_deadline = self.session.as_ref().and_then(Session::get_closing_deadline);
        self.below_floor_since = closing_deadline.map(|_| self.below_floor_since.unwrap_or(now));
        let ((required, time), since) = closing_deadline.zip(self.below_floor_since)?;
        Some((required, time.max((since + self.get_lease_deadline()) / 2)))
    }

    /// Closes every gate and forgets every grant, without a handoff.
    pub(super) fn discard_vms(&mut self) {
        while let Some(id) = self.vms.keys().next().cloned() {
            self.discard_vm(&id);
        }
        self.orphan_tables();
    }

    pub(super) fn discard_vm(&mut self, id: &Id) {
        let Some(vm) = self.vms.remove(id) else { return };
        self.record_completed_release(id, &vm);
        self.gate_changes.extend(vm.open_epoch.map(|_| (id.clone(), None)));
        if vm.grants.is_staging() {
            self.actions.push_back(AgentAction::CancelTransfer(id.clone()));
        }
    }
}
