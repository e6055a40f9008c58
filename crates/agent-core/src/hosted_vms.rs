//! The VMs in the agent's view. An agent wakes with a cold cache, so an event must not visit the VMs that it leaves alone.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use epochwall_policy::Id;
use epochwall_protocol::content::DependencyId;
use epochwall_protocol::messages::{GrantState, RuleChanges, VmView};
use epochwall_protocol::{Epoch, Revision};

use super::RuleIndex;
use super::cache::{DependencyCache, RecordedIndex};
use super::dependency_graph::{Dependencies, DependencyGraph, find_positions};
use super::grants::GrantTracker;
use super::rule_versions::RuleVersions;
use super::turn_scheduler::TurnScheduler;

/// A VM with more dependencies gets one rule version for all effects of an update. So the cost of a backlog does not grow
/// with the product of its length and the VM's dependencies.
const EAGER_DEPENDENCY_LIMIT: usize = 64;

#[derive(Clone, Debug)]
pub(super) struct HostedVm<I> {
    pub view: VmView,
    /// As of the newest rule version.
    pub dependencies: Dependencies,
    pub grants: GrantTracker,
    pub versions: RuleVersions<I>,
    /// The epoch of the gate that the datapath has.
    pub open_epoch: Option<Epoch>,
    /// The VM is from the predecessor of a takeover, and its gate has yet to reopen in this process.
    pub is_inherited: bool,
}

impl<I: RuleIndex> HostedVm<I> {
    /// Returns the cost of the next version, which replaces the present dependencies by those of the view.
    fn count_dependencies(&self, graph: &DependencyGraph) -> usize {
        self.dependencies.ids.len().max(graph.estimate_dependency_count(&self.view))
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

    /// Whether the VM is unsettled only by its staged migration, so that an edit needs no new rule version.
    fn is_staged_and_current(&self) -> bool {
        self.is_staged_without_gate_change() && self.versions.is_settled()
    }
}

/// Reads go through the map. Every mutable access but [`Self::replace_index`] marks its VM as unsettled.
#[derive(Clone, Debug)]
pub(super) struct HostedVms<I> {
    vms: BTreeMap<Id, Box<HostedVm<I>>>,
    /// Every other VM has one active grant and an open, current gate, and waits for nothing.
    unsettled_ids: BTreeSet<Id>,
    /// The unsettled VMs that lack a rule version for the view, or whose gate waits for its turn to be rebuilt. Each has the
    /// last revision that its newest version covers.
    outdated_revisions: BTreeMap<Id, Revision>,
    /// For the deferrable VMs that migrate to this host, with a queue for each tenant. A source refuses the release of a
    /// VM whose version here is older than its own.
    incoming_scheduler: TurnScheduler<Id>,
    /// For the other deferrable VMs, with a single queue, because the host's report waits for the last of them.
    resident_scheduler: TurnScheduler<()>,
    pub graph: DependencyGraph,
}

impl<I> Default for HostedVms<I> {
    fn default() -> Self {
        let (vms, unsettled_ids, outdated_revisions, incoming_scheduler, resident_scheduler, graph) =
            Default::default();
        Self { vms, unsettled_ids, outdated_revisions, incoming_scheduler, resident_scheduler, graph }
    }
}

impl<I> Deref for HostedVms<I> {
    type Target = BTreeMap<Id, Box<HostedVm<I>>>;

    fn deref(&self) -> &Self::Target {
        &self.vms
    }
}

impl<I> HostedVms<I> {
    pub fn get_mut(&mut self, id: &Id) -> Option<&mut HostedVm<I>> {
        let vm = self.vms.get_mut(id)?;
        self.unsettled_ids.insert(id.clone());
        Some(vm)
    }

    /// Adds the VM, or replaces its view. `previous_revision`, here and below, is that of the agent's view before the effect.
    pub fn set_view(&mut self, id: &Id, mut view: VmView, previous_revision: Revision) -> &mut HostedVm<I> {
        self.mark_outdated(id, previous_revision);
        let old_uses = self.vms.get(id).map(|vm| self.graph.list_uses(&vm.view)).unwrap_or_default();
        self.graph.replace_uses(id, &old_uses, &self.graph.list_uses(&view));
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
                let (dependencies, grants, versions) = Default::default();
                vacant.or_insert(Box::new(HostedVm {
                    view,
                    dependencies,
                    grants,
                    versions,
                    open_epoch: None,
                    is_inherited: false,
                }))
            }
        }
    }

    pub fn remove(&mut self, id: &Id) -> Option<Box<HostedVm<I>>> {
        self.unsettled_ids.remove(id);
        self.outdated_revisions.remove(id);
        let vm = self.vms.remove(id)?;
        self.graph.replace_uses(id, &self.graph.list_uses(&vm.view), &BTreeSet::new());
        Some(vm)
    }

    /// Applies the fleet's list and the references in `changes`.
    pub fn update_graph(&mut self, changes: &RuleChanges, previous_revision: Revision) {
        let fleet = changes.fleet.as_ref().map(|fleet| self.graph.complete_fleet(fleet));
        if let Some(fleet) = fleet.filter(|fleet| *fleet != self.graph.fleet) {
            let old_uses = Vec::from_iter(self.vms.iter().map(|(id, vm)| (id.clone(), self.graph.list_uses(&vm.view))));
            self.graph.fleet = fleet;
            for (id, old_uses) in old_uses {
                self.graph.replace_uses(&id, &old_uses, &self.graph.list_uses(&self.vms[&id].view));
                self.mark_outdated(&id, previous_revision);
            }
        }
        for (policy, references) in &changes.references {
            if self.graph.set_references(policy, references) {
                self.mark_users(&DependencyId::Policy(policy.clone()), previous_revision);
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

    fn mark_outdated(&mut self, id: &Id, previous_revision: Revision) {
        self.unsettled_ids.insert(id.clone());
        self.outdated_revisions.entry(id.clone()).or_insert(previous_revision);
    }

    fn list_distinct_users(&self, dependency: &DependencyId) -> Vec<Id> {
        BTreeSet::from_iter(self.graph.list_users(dependency)).into_iter().cloned().collect()
    }

    pub fn mark_users(&mut self, dependency: &DependencyId, previous_revision: Revision) {
        self.list_distinct_users(dependency).iter().for_each(|id| self.mark_outdated(id, previous_revision));
    }

    pub fn list_unsettled(&self) -> impl Iterator<Item = (&Id, &HostedVm<I>)> {
        self.unsettled_ids.iter().map(|id| (id, &*self.vms[id]))
    }

    /// Returns the last revision that the newest rule version of every VM covers, unless all are up to date. A VM without
    /// any version forwards nothing, and so does not count.
    pub fn get_outdated_revision(&self) -> Option<Revision> {
        let revisions = self.outdated_revisions.iter().filter(|(id, _)| !self.vms[*id].versions.is_empty());
        revisions.map(|(_, &revision)| revision).min()
    }

    pub fn list_outdated(&self) -> impl Iterator<Item = &HostedVm<I>> {
        self.outdated_revisions.keys().map(|id| &*self.vms[id])
    }

    pub fn is_outdated(&self, id: &Id) -> bool {
        self.outdated_revisions.contains_key(id)
    }

    /// Visits each unsettled VM that has a rule version for the view. `visit` returns whether it has settled.
    pub fn visit_unsettled_vms(&mut self, mut visit: impl FnMut(&Id, &mut HostedVm<I>) -> bool) {
        self.unsettled_ids.retain(|id| {
            if self.outdated_revisions.contains_key(id) {
                return true;
            }
            let vm = self.vms.get_mut(id).expect("an unsettled VM is hosted");
            vm.is_inherited &= vm.grants.permitted_epoch.is_some();
            !visit(id, vm)
        });
    }
}

impl<I: RuleIndex> HostedVms<I> {
    /// Gives each outdated VM a rule version for the view, and the deferrable ones as far as one turn of each scheduler allows.
    pub fn add_versions(&mut self, cache: &DependencyCache<I>) {
        if self.outdated_revisions.is_empty() {
            return;
        }
        let (mut incoming_queues, mut resident_queues) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        let outdated_vms = self.outdated_revisions.keys().map(|id| (id, &self.vms[id]));
        for (id, vm) in outdated_vms.filter(|(_, vm)| vm.is_deferrable(&self.graph)) {
            match vm.view.awaits_handoff() {
                true => incoming_queues.entry(vm.view.tenant.clone()).or_default().push(id),
                false => resident_queues.entry(()).or_default().push(id),
            }
        }
        let count_dependencies = |id: &Id| self.vms[id].count_dependencies(&self.graph);
        let incoming_ids = self.incoming_scheduler.select_vms(&incoming_queues, count_dependencies);
        let resident_ids = self.resident_scheduler.select_vms(&resident_queues, count_dependencies);
        let selected_ids = BTreeSet::from_iter(incoming_ids.into_iter().chain(resident_ids).cloned());
        self.add_selected_versions(cache, |id, vm, graph| !vm.is_deferrable(graph) || selected_ids.contains(id));
    }

    /// Discards the versions of each deferrable VM that waits for its turn and lacks a change through `required`. Returns
    /// the VMs whose gates the caller must close. Each opens again at its turn.
    pub fn close_outdated_gates(&mut self, required: Revision) -> Vec<Id> {
        let mut closed_ids = Vec::new();
        for (id, &revision) in &self.outdated_revisions {
            let vm = self.vms.get_mut(id).expect("an outdated VM is hosted");
            if vm.is_deferrable(&self.graph) && vm.versions.get_lag().unwrap_or(revision) < required {
                vm.versions.discard_versions();
                closed_ids.extend(vm.open_epoch.take().map(|_| id.clone()));
            }
        }
        closed_ids
    }

    /// Like [`Self::add_versions`], for the VMs that have few dependencies, or a view in `changes` that is more than an
    /// edit of an open gate or a staged VM.
    pub fn add_eager_versions(&mut self, cache: &DependencyCache<I>, changes: &RuleChanges) {
        let changed_ids = BTreeSet::from_iter(changes.vms.iter().map(|(id, _)| id));
        let is_eager = |id: &Id, vm: &HostedVm<I>, graph: &DependencyGraph| {
            vm.count_dependencies(graph) <= EAGER_DEPENDENCY_LIMIT
                || changed_ids.contains(id) && !vm.is_active_and_open() && !vm.is_staged_without_gate_change()
        };
        self.add_selected_versions(cache, is_eager);
    }

    fn add_selected_versions(
        &mut self,
        cache: &DependencyCache<I>,
        is_selected: impl Fn(&Id, &HostedVm<I>, &DependencyGraph) -> bool,
    ) {
        self.outdated_revisions.retain(|id, previous_revision| {
            let vm = self.vms.get_mut(id).expect("an outdated VM is hosted");
            if !is_selected(id, vm, &self.graph) {
                return true;
            }
            vm.dependencies = self.graph.resolve_dependencies(&vm.view);
            vm.versions.add_version(&vm.view.identity, &vm.dependencies, cache, *previous_revision);
            false
        });
    }

    /// Returns whether a VM that has `dependency` lacks an open gate or has several grants.
    pub fn is_urgent(&self, dependency: &DependencyId) -> bool {
        let is_blocked = |id: &Id| self.unsettled_ids.contains(id) && !self.vms[id].is_active_and_open();
        !self.unsettled_ids.is_empty() && self.graph.list_users(dependency).any(is_blocked)
    }

    /// Gives `index` to every rule version that waits for it. An older version may have a dependency that the view lacks.
    /// `revision` is that of the agent's view.
    pub fn supply_index(
        &mut self,
        dependency: &DependencyId,
        version: Revision,
        index: &RecordedIndex<I>,
        revision: Revision,
    ) {
        self.unsettled_ids.extend(self.list_distinct_users(dependency));
        for id in &self.unsettled_ids {
            let vm = self.vms.get_mut(id).expect("an unsettled VM is hosted");
            if vm.versions.supply_index(dependency, version, index) && vm.is_deferrable(&self.graph) {
                self.outdated_revisions.entry(id.clone()).or_insert(revision);
            }
        }
    }

    /// Calls `replace` for each user of `dependency` that is settled, or staged and current, with its position. Marks the other
    /// users as outdated. `replace` must leave each VM as it has found it in that respect.
    pub fn replace_index(
        &mut self,
        dependency: &DependencyId,
        previous_revision: Revision,
        mut replace: impl FnMut(&Id, &mut HostedVm<I>, usize),
    ) {
        for id in self.list_distinct_users(dependency) {
            let is_current_staged = || !self.is_outdated(&id) && self.vms[&id].is_staged_and_current();
            if self.unsettled_ids.contains(&id) && !is_current_staged() {
                self.mark_outdated(&id, previous_revision);
                continue;
            }
            let vm = self.vms.get_mut(&id).expect("a user of a dependency is hosted");
            for position in find_positions(&vm.dependencies.ids, |id| id, dependency) {
                replace(&id, vm, position);
            }
        }
    }
}
