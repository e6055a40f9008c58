//! The VMs in the agent's view. An agent wakes with a cold cache, so an event must not visit the VMs that it leaves alone.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use epochwall_policy::Id;
use epochwall_protocol::content::DependencyId;
use epochwall_protocol::messages::{GrantState, RuleChanges, VmView};
use epochwall_protocol::{Epoch, Revision};

use super::cache::{DependencyCache, RecordedIndex};
use super::dependency_graph::DependencyGraph;
use super::grants::{GrantTracker, Transfer};
use super::rule_versions::{RuleVersions, SharedRules};
use super::shared_policies::PolicyHandle;
use super::turn_scheduler::TurnScheduler;
use super::{IndexReplacement, RuleIndex};

/// A VM with more dependencies gets one rule version for all effects of an update. So the cost of a backlog does not grow
/// with the product of its length and the VM's dependencies.
const EAGER_DEPENDENCY_LIMIT: usize = 64;
/// The same holds for every VM while more than this many are outdated.
const EAGER_VM_LIMIT: usize = 64;
/// At most this many incoming VMs join a turn that has built all of their policies.
const JOINING_VM_LIMIT: usize = 1_024;

#[derive(Clone, Debug)]
pub(super) struct HostedVm {
    pub view: VmView,
    /// As estimated for the newest rule version.
    dependency_count: usize,
    /// While the gate is open, read its `minimum_version` through [`Self::get_minimum_version`].
    pub grants: GrantTracker,
    pub versions: RuleVersions,
    /// The epoch of the gate that the datapath has.
    pub open_epoch: Option<Epoch>,
    /// The VM is from the predecessor of a takeover, and its gate has yet to reopen in this process.
    pub is_inherited: bool,
    /// A release for this epoch has waited on the source for this host's rule version.
    awaited_epoch: Option<Epoch>,
}

/// What a VM needs after [`HostedVms::visit_pending_vms`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum VisitOutcome {
    /// It has one active grant and an open, current gate, and waits for nothing.
    Settled,
    /// Only an index, a floor or a change of the VM itself can advance it.
    Waiting,
    /// Any event can advance it.
    Pending,
}

impl HostedVm {
    /// An edit in place raises the version of an open gate, and does not visit its VM.
    pub fn get_minimum_version<I: RuleIndex>(&self, shared: &SharedRules<I>) -> Revision {
        let gate_version = self.open_epoch.and_then(|_| self.versions.get_ready_version(shared));
        self.grants.minimum_version.max(gate_version.unwrap_or(Revision::ZERO))
    }

    /// Returns the cost of the next version, which replaces the present dependencies by those of the view.
    fn count_dependencies(&self, graph: &DependencyGraph) -> usize {
        self.dependency_count.max(graph.estimate_dependency_count(&self.view))
    }

    /// Whether the VM may stay outdated between events: its gate is costly to build, and no release, handoff or takeover
    /// waits for it.
    fn is_deferrable(&self, graph: &DependencyGraph) -> bool {
        let is_gate_released = self.open_epoch.is_some() && self.open_epoch != self.grants.permitted_epoch;
        let has_pending_handoff = self.grants.handoff_link.is_some() || self.grants.is_handing_off();
        self.count_dependencies(graph) > EAGER_DEPENDENCY_LIMIT
            && !is_gate_released
            && !has_pending_handoff
            && !self.is_inherited
    }

    /// Whether the view has a staged migration that neither opens nor closes the gate on this host.
    fn is_staged_without_gate_change(&self) -> bool {
        let [source, target] = &self.view.grants[..] else { return false };
        let expected_epoch = source.peer.is_none().then_some(source.epoch);
        (source.state, target.state) == (GrantState::Active, GrantState::Staged)
            && (self.open_epoch, self.grants.permitted_epoch) == (expected_epoch, expected_epoch)
            && !self.versions.is_empty()
    }
}

/// Reads go through the map. Every mutable access but [`Self::get_transfer_mut`] makes its VM pending.
#[derive(Clone, Debug)]
pub(super) struct HostedVms<I> {
    vms: BTreeMap<Id, Box<HostedVm>>,
    /// The VMs that are not [`VisitOutcome::Settled`].
    unsettled_ids: BTreeSet<Id>,
    /// The unsettled VMs that are not [`VisitOutcome::Waiting`].
    pending_ids: BTreeSet<Id>,
    /// The pending VMs that lack a rule version for the view, or whose gate waits for its turn to be rebuilt. Each has the
    /// last revision that its newest version covers. The newest version of every other VM has only current policies.
    outdated_revisions: BTreeMap<Id, Revision>,
    open_count: usize,
    /// A VM's status may have changed since the last call of [`Self::take_has_new_status`].
    has_new_status: bool,
    /// For the deferrable VMs that migrate to this host. A source refuses the release of a VM whose version here is older than
    /// its own. So each tenant has a queue for the VMs whose release has waited, and one for its others.
    incoming_scheduler: TurnScheduler<(Id, bool)>,
    /// For the other deferrable VMs, with a single queue, because the host's report waits for the last of them.
    resident_scheduler: TurnScheduler<()>,
    pub graph: DependencyGraph,
    pub shared: SharedRules<I>,
}

impl<I> Default for HostedVms<I> {
    fn default() -> Self {
        let (vms, unsettled_ids, pending_ids, outdated_revisions) = Default::default();
        let (open_count, has_new_status, incoming_scheduler, resident_scheduler, graph, shared) = Default::default();
        Self {
            vms,
            unsettled_ids,
            pending_ids,
            outdated_revisions,
            open_count,
            has_new_status,
            incoming_scheduler,
            resident_scheduler,
            graph,
            shared,
        }
    }
}

impl<I> Deref for HostedVms<I> {
    type Target = BTreeMap<Id, Box<HostedVm>>;

    fn deref(&self) -> &Self::Target {
        &self.vms
    }
}

impl<I: RuleIndex> HostedVms<I> {
    pub fn get_mut(&mut self, id: &Id) -> Option<&mut HostedVm> {
        self.vms.contains_key(id).then(|| self.mark_pending(id))?;
        let vm = self.vms.get_mut(id)?;
        vm.grants.minimum_version = vm.get_minimum_version(&self.shared);
        Some(vm)
    }

    /// For a change that affects neither the VM's gate nor its status.
    pub fn get_transfer_mut(&mut self, id: &Id) -> Option<&mut Transfer> {
        self.vms.get_mut(id)?.grants.transfer.as_mut()
    }

    pub fn record_awaited_epoch(&mut self, id: &Id, epoch: Epoch) {
        self.vms.get_mut(id).into_iter().for_each(|vm| vm.awaited_epoch = Some(epoch));
    }

    /// Returns each VM's view and grants, for a successor.
    pub fn list_grants(&self) -> Vec<(Id, VmView, GrantTracker)> {
        let copy_grants =
            |vm: &HostedVm| GrantTracker { minimum_version: vm.get_minimum_version(&self.shared), ..vm.grants.clone() };
        self.vms.iter().map(|(id, vm)| (id.clone(), vm.view.clone(), copy_grants(vm))).collect()
    }

    /// Adds the VM, or replaces its view. `previous_revision`, here and below, is that of the agent's view before the effect.
    pub fn set_view(&mut self, id: &Id, mut view: VmView, previous_revision: Revision) -> &mut HostedVm {
        self.mark_outdated(id, previous_revision);
        let old_uses = self.vms.get(id).map(|vm| self.graph.list_uses(id, &vm.view)).unwrap_or_default();
        self.graph.replace_uses(id, &old_uses, &self.graph.list_uses(id, &view));
        match self.vms.entry(id.clone()) {
            std::collections::btree_map::Entry::Occupied(entry) => {
                let vm = entry.into_mut();
                // An effect loses its records in a relay of release 0.3.
                if view.revocations.is_none() && view.spec_version == vm.view.spec_version {
                    view.revocations = std::mem::take(&mut vm.view.revocations);
                }
                vm.view = view;
                vm
            }
            vacant => {
                let (dependency_count, grants, versions, open_epoch, is_inherited) = Default::default();
                vacant.or_insert(Box::new(HostedVm {
                    view,
                    dependency_count,
                    grants,
                    versions,
                    open_epoch,
                    is_inherited,
                    awaited_epoch: None,
                }))
            }
        }
    }

    pub fn remove(&mut self, id: &Id) -> Option<Box<HostedVm>> {
        let mut vm = self.vms.remove(id)?;
        self.unsettled_ids.remove(id);
        self.pending_ids.remove(id);
        self.outdated_revisions.remove(id);
        self.open_count -= usize::from(vm.open_epoch.is_some());
        self.has_new_status = true;
        self.graph.replace_uses(id, &self.graph.list_uses(id, &vm.view), &BTreeSet::new());
        vm.versions.discard_versions(id, &mut self.shared);
        Some(vm)
    }

    /// Applies the fleet's list and the references in `changes`.
    pub fn update_graph(&mut self, changes: &RuleChanges, previous_revision: Revision) {
        let fleet = changes.fleet.as_ref().map(|fleet| self.graph.complete_fleet(fleet));
        if let Some(fleet) = fleet.filter(|fleet| *fleet != self.graph.fleet) {
            let old_uses =
                Vec::from_iter(self.vms.iter().map(|(id, vm)| (id.clone(), self.graph.list_uses(id, &vm.view))));
            self.graph.fleet = fleet;
            for (id, old_uses) in old_uses {
                self.graph.replace_uses(&id, &old_uses, &self.graph.list_uses(&id, &self.vms[&id].view));
                self.mark_outdated(&id, previous_revision);
            }
        }
        for (policy, references) in &changes.references {
            if self.graph.set_references(policy, references) {
                self.retire_dependency(&DependencyId::Policy(policy.clone()), previous_revision);
            }
        }
    }

    /// Call this before the views of a whole `state` are set. It removes what the state lacks.
    pub fn clear_graph(&mut self, state: &RuleChanges, previous_revision: Revision) {
        let listed_ids = BTreeSet::from_iter(state.references.iter().map(|(policy, _)| policy));
        let unlisted_ids = self.graph.list_referrers().filter(|policy| !listed_ids.contains(policy));
        let references = unlisted_ids.map(|policy| (policy.clone(), Vec::new())).collect();
        let fleet = state.fleet.is_none().then(Default::default);
        self.update_graph(&RuleChanges { fleet, references, ..RuleChanges::default() }, previous_revision);
    }

    fn mark_pending(&mut self, id: &Id) {
        if self.pending_ids.insert(id.clone()) {
            self.unsettled_ids.insert(id.clone());
        }
    }

    fn mark_outdated(&mut self, id: &Id, previous_revision: Revision) {
        self.mark_pending(id);
        self.outdated_revisions.entry(id.clone()).or_insert(previous_revision);
    }

    /// Call this for a change of `dependency` that is not made in place. Its users keep their versions, and need new ones.
    pub fn retire_dependency(&mut self, dependency: &DependencyId, previous_revision: Revision) {
        for handle in self.shared.policies.list_current(dependency, &self.graph) {
            self.shared.policies.retire_policy(handle);
            self.mark_users(handle, previous_revision);
        }
        self.shared.policies.record_retired_dependency(dependency);
    }

    fn mark_users(&mut self, handle: PolicyHandle, previous_revision: Revision) {
        self.shared.policies[handle].users.clone().iter().for_each(|id| self.mark_outdated(id, previous_revision));
    }

    pub fn list_unsettled(&self) -> impl Iterator<Item = (&Id, &HostedVm)> {
        self.unsettled_ids.iter().map(|id| (id, &*self.vms[id]))
    }

    /// Returns the last revision that the newest rule version of every VM covers, unless all are up to date. A VM without
    /// any version forwards nothing, and so does not count.
    pub fn get_outdated_revision(&self) -> Option<Revision> {
        let revisions = self.outdated_revisions.iter().filter(|(id, _)| !self.vms[*id].versions.is_empty());
        revisions.map(|(_, &revision)| revision).min()
    }

    pub fn has_outdated_vms(&self) -> bool {
        !self.outdated_revisions.is_empty()
    }

    pub fn is_outdated(&self, id: &Id) -> bool {
        self.outdated_revisions.contains_key(id)
    }

    pub fn has_pending_vms(&self) -> bool {
        !self.pending_ids.is_empty()
    }

    pub fn get_open_count(&self) -> usize {
        self.open_count
    }

    pub fn take_has_new_status(&mut self) -> bool {
        std::mem::take(&mut self.has_new_status)
    }

    pub fn mark_waiting_vms_pending(&mut self) {
        self.pending_ids.clone_from(&self.unsettled_ids);
    }

    /// Visits each pending VM that has a rule version for the view.
    pub fn visit_pending_vms(
        &mut self,
        mut visit: impl FnMut(&Id, &mut HostedVm, &mut SharedRules<I>) -> VisitOutcome,
    ) {
        self.has_new_status |= !self.pending_ids.is_empty();
        self.pending_ids.retain(|id| {
            if self.outdated_revisions.contains_key(id) {
                return true;
            }
            let vm = self.vms.get_mut(id).expect("a pending VM is hosted");
            vm.is_inherited &= vm.grants.permitted_epoch.is_some();
            vm.grants.minimum_version = vm.get_minimum_version(&self.shared);
            self.open_count -= usize::from(vm.open_epoch.is_some());
            let outcome = visit(id, vm, &mut self.shared);
            self.open_count += usize::from(vm.open_epoch.is_some());
            if outcome == VisitOutcome::Settled {
                self.unsettled_ids.remove(id);
            }
            outcome == VisitOutcome::Pending
        });
    }

    /// Gives each outdated VM a rule version for the view, and the deferrable ones as far as one turn of each scheduler allows.
    /// An incoming VM needs no turn of its own once its policies are built.
    pub fn add_versions(&mut self, cache: &DependencyCache<I>) {
        if self.outdated_revisions.is_empty() {
            return;
        }
        let (mut incoming_queues, mut resident_queues) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        let mut selected_ids = Vec::new();
        for (id, vm) in self.outdated_revisions.keys().map(|id| (id, &self.vms[id])) {
            if !vm.is_deferrable(&self.graph) {
                selected_ids.push(id);
                continue;
            }
            let is_awaited = vm.awaited_epoch.is_some_and(|epoch| vm.view.find_own_grant(epoch).is_some());
            match vm.view.awaits_handoff() {
                true => incoming_queues.entry((vm.view.tenant.clone(), is_awaited)).or_default().push(id),
                false => resident_queues.entry(()).or_default().push(id),
            }
        }
        let (mut charged_keys, mut charged_bindings) = (BTreeSet::new(), BTreeSet::new());
        // Only the first VM pays for what several share: a new object for a policy, and the union of a gate's sets.
        let mut compute_cost = |id: &Id| {
            let (vm, policies) = (&self.vms[id], &self.shared.policies);
            let keys = self.graph.list_referring_keys(id, &vm.view);
            let new_keys = keys.iter().filter(|key| !policies.is_current(key) && charged_keys.insert((*key).clone()));
            let policy_cost: usize = new_keys.map(|key| self.graph.count_references(&key.policy)).sum();
            let old_handles = vm.versions.get_current_policies().iter().filter(|&&handle| policies[handle].has_sets());
            match vm.grants.permitted_epoch.is_some() && charged_bindings.insert((Vec::from_iter(old_handles), keys)) {
                true => vm.count_dependencies(&self.graph),
                false => policy_cost + self.graph.list_policies(id, &vm.view).count(),
            }
        };
        selected_ids.extend(self.incoming_scheduler.select_vms(&incoming_queues, &mut compute_cost));
        selected_ids.extend(self.resident_scheduler.select_vms(&resident_queues, &mut compute_cost));
        let mut incoming_ids = Vec::from_iter(incoming_queues.into_values().flatten().cloned());
        Vec::from_iter(selected_ids.into_iter().cloned()).iter().for_each(|id| self.add_version(id, cache));
        incoming_ids.retain(|id| self.is_outdated(id) && self.needs_only_existing_policies(id));
        incoming_ids.iter().take(JOINING_VM_LIMIT).for_each(|id| self.add_version(id, cache));
    }

    /// Returns whether the next version of the VM costs no work for each set: it needs no gate and no new object for a policy.
    fn needs_only_existing_policies(&self, id: &Id) -> bool {
        let (vm, is_current) = (&self.vms[id], |key| self.shared.policies.is_current(key));
        vm.grants.permitted_epoch.is_none() && self.graph.list_referring_keys(id, &vm.view).iter().all(is_current)
    }

    /// Like [`Self::add_versions`], for the VMs that have few dependencies, or a view in `changes` that is more than an
    /// edit of an open gate or a staged VM.
    pub fn add_eager_versions(&mut self, cache: &DependencyCache<I>, changes: &RuleChanges) {
        if self.outdated_revisions.is_empty() {
            return;
        }
        let needs_version =
            |id: &&Id| !self.vms[*id].is_active_and_open() && !self.vms[*id].is_staged_without_gate_change();
        let mut ids = Vec::from_iter(changes.vms.iter().map(|(id, _)| id).filter(needs_version).cloned());
        if self.outdated_revisions.len() <= EAGER_VM_LIMIT {
            let is_small = |id: &&Id| self.vms[*id].count_dependencies(&self.graph) <= EAGER_DEPENDENCY_LIMIT;
            ids.extend(self.outdated_revisions.keys().filter(is_small).cloned());
        }
        ids.iter().for_each(|id| self.add_version(id, cache));
    }

    /// Does nothing unless the VM is outdated.
    fn add_version(&mut self, id: &Id, cache: &DependencyCache<I>) {
        let Some(previous_revision) = self.outdated_revisions.remove(id) else { return };
        let vm = self.vms.get_mut(id).expect("an outdated VM is hosted");
        vm.dependency_count = self.graph.estimate_dependency_count(&vm.view);
        vm.versions.add_version((id, &vm.view), (&self.graph, cache), &mut self.shared, previous_revision);
    }

    /// Discards the versions of each deferrable VM that waits for its turn and lacks a change through `required`. Returns
    /// the VMs whose gates the caller must close. Each opens again at its turn.
    pub fn close_outdated_gates(&mut self, required: Revision) -> Vec<Id> {
        let mut closed_ids = Vec::new();
        for (id, &revision) in &self.outdated_revisions {
            let vm = self.vms.get_mut(id).expect("an outdated VM is hosted");
            if vm.is_deferrable(&self.graph) && vm.versions.get_lag().unwrap_or(revision) < required {
                vm.grants.minimum_version = vm.get_minimum_version(&self.shared);
                vm.versions.discard_versions(id, &mut self.shared);
                closed_ids.extend(vm.open_epoch.take().map(|_| id.clone()));
            }
        }
        self.open_count -= closed_ids.len();
        closed_ids
    }

    /// Returns whether a VM that has `dependency` lacks an open gate or has several grants.
    pub fn is_urgent(&self, dependency: &DependencyId) -> bool {
        let is_blocked = |id: &Id| self.unsettled_ids.contains(id) && !self.vms[id].is_active_and_open();
        !self.unsettled_ids.is_empty() && self.graph.list_users(dependency).any(is_blocked)
    }

    /// Gives `index` to every policy that waits for it, and visits only the VMs of those that are then complete. `revision` is
    /// that of the agent's view.
    pub fn supply_index(
        &mut self,
        dependency: &DependencyId,
        version: Revision,
        index: &RecordedIndex<I>,
        revision: Revision,
    ) {
        let mut handles = self.shared.policies.list_current(dependency, &self.graph);
        handles.extend(self.shared.policies.list_retired());
        handles.retain(|&handle| self.shared.policies.supply_index(handle, dependency, version, index));
        for handle in handles {
            for id in self.shared.policies[handle].users.clone().iter() {
                let vm = self.vms.get_mut(id).expect("a user of a policy is hosted");
                match vm.versions.record_index(handle, &self.shared).then(|| vm.is_deferrable(&self.graph)) {
                    Some(true) => self.mark_outdated(id, revision),
                    Some(false) => self.mark_pending(id),
                    None => {}
                }
            }
        }
    }

    /// Returns the number of current policies that have `dependency`. Returns `None` if that exceeds `limit`, or if one lacks
    /// the index, so that a replacement would complete it.
    pub fn count_replacements(&self, dependency: &DependencyId, limit: usize) -> Option<usize> {
        let handles = self.shared.policies.list_current(dependency, &self.graph);
        let has_index = |&handle| self.shared.policies[handle].has_index(dependency);
        (handles.len() <= limit && handles.iter().all(has_index)).then_some(handles.len())
    }

    /// Changes a current policy in place, and returns that change for the gates of its users. A user that is outdated, or has
    /// several versions, keeps the policy as it was.
    pub fn replace_index(
        &mut self,
        handle: PolicyHandle,
        (dependency, version, index): (&DependencyId, Revision, &RecordedIndex<I>),
        previous_revision: Revision,
    ) -> Option<IndexReplacement<I>> {
        if self.has_outdated_vms() || self.shared.has_lag() {
            let is_lagging = |id: &&Id| self.is_outdated(id) || self.vms[*id].versions.get_lag().is_some();
            let users = &self.shared.policies[handle].users;
            let lagging_ids = Vec::from_iter(users.iter().filter(is_lagging).cloned());
            if lagging_ids.len() == users.len() {
                self.shared.policies.retire_policy(handle);
                self.mark_users(handle, previous_revision);
                return None;
            }
            if !lagging_ids.is_empty() {
                let copy = self.shared.policies.split_policy(handle, &lagging_ids);
                for id in &lagging_ids {
                    self.vms.get_mut(id).expect("a user of a policy is hosted").versions.replace_policy(handle, copy);
                }
                self.mark_users(copy, previous_revision);
            }
        }
        self.shared.policies.replace_index(handle, dependency, version, index);
        let (vms, (index, record)) = (self.shared.policies[handle].users.clone(), index.clone());
        Some(IndexReplacement { vms, dependency: dependency.clone(), version, index, record })
    }
}
