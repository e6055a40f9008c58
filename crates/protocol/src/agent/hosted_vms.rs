//! The VMs in the agent's view. An agent wakes with a cold cache, so an event must not visit the VMs that it leaves alone.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use epochwall_policy::{Id, Reference};
use serde::{Deserialize, Serialize};

use super::grants::GrantTracker;
use super::rule_versions::RuleVersions;
use super::{RuleIndex, Tiers};
use crate::messages::{RuleChanges, VmView};
use crate::state::{DependencyId, FleetPolicies};
use crate::{Epoch, Revision};

/// What a VM's dependencies follow from, besides its view.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct DependencyGraph {
    pub fleet: FleetPolicies,
    /// Lacks the policies that have none.
    references: BTreeMap<Id, Vec<Reference>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Dependencies {
    /// The policies in evaluation order, and then the sets and groups that they name.
    pub ids: Vec<DependencyId>,
    pub tiers: Tiers,
    /// The revision of the last change to the VM's specification or to the fleet's list.
    pub list_version: Revision,
}

impl DependencyGraph {
    pub fn apply_changes(&mut self, changes: &RuleChanges) {
        if let Some(fleet) = &changes.fleet {
            self.fleet = fleet.clone();
        }
        self.references.extend(changes.references.iter().cloned());
    }

    fn resolve_dependencies(&self, view: &VmView) -> Dependencies {
        let policies = self.fleet.policies.iter().chain(&view.policies);
        let references = policies.clone().filter_map(|policy| self.references.get(policy)).flatten();
        let sets: BTreeSet<_> = references.map(|reference| DependencyId::resolve(reference, &view.tenant)).collect();
        Dependencies {
            ids: policies.cloned().map(DependencyId::Policy).chain(sets).collect(),
            tiers: Tiers { fleet_count: self.fleet.policies.len(), operator_count: view.operator_policy_count },
            list_version: view.spec_version.max(self.fleet.version),
        }
    }
}

#[derive(Clone, Debug)]
pub(super) struct HostedVm<I> {
    pub view: VmView,
    /// As of the last call of [`HostedVms::index_dependencies`].
    pub dependencies: Dependencies,
    pub grants: GrantTracker,
    pub versions: RuleVersions<I>,
    /// The epoch of the gate that the datapath has.
    pub open_epoch: Option<Epoch>,
}

/// Reads go through the map. Every mutable access but [`Self::visit_settled_users`] marks its VM as unsettled.
#[derive(Clone, Debug)]
pub(super) struct HostedVms<I> {
    vms: BTreeMap<Id, Box<HostedVm<I>>>,
    /// Every other VM has one active grant and an open, current gate, and waits for nothing.
    unsettled_ids: BTreeSet<Id>,
    pub graph: DependencyGraph,
    /// The VMs that have each dependency, with its position in [`Dependencies::ids`], as of the last call of
    /// `index_dependencies`. A VM is listed twice for a fleet policy that is also attached.
    users: BTreeMap<DependencyId, Vec<(Id, usize)>>,
}

impl<I> Default for HostedVms<I> {
    fn default() -> Self {
        let (vms, unsettled_ids, graph, users) = Default::default();
        Self { vms, unsettled_ids, graph, users }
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

    /// Adds the VM, or replaces its view.
    pub fn set_view(&mut self, id: &Id, view: VmView) -> &mut HostedVm<I> {
        self.unsettled_ids.insert(id.clone());
        match self.vms.entry(id.clone()) {
            std::collections::btree_map::Entry::Occupied(entry) => {
                let vm = entry.into_mut();
                vm.view = view;
                vm
            }
            vacant => {
                let (dependencies, grants, versions) = Default::default();
                vacant.or_insert(Box::new(HostedVm { view, dependencies, grants, versions, open_epoch: None }))
            }
        }
    }

    pub fn remove(&mut self, id: &Id) -> Option<Box<HostedVm<I>>> {
        self.unsettled_ids.remove(id);
        self.users.values_mut().for_each(|users| users.retain(|(user, _)| user != id));
        self.vms.remove(id)
    }

    /// Call this after views or the graph have changed. Returns the dependencies that are in use.
    pub fn index_dependencies(&mut self) -> BTreeSet<&DependencyId> {
        self.users.clear();
        for (id, vm) in &mut self.vms {
            let dependencies = self.graph.resolve_dependencies(&vm.view);
            if dependencies != vm.dependencies {
                vm.dependencies = dependencies;
                self.unsettled_ids.insert(id.clone());
            }
            for (position, dependency) in vm.dependencies.ids.iter().enumerate() {
                self.users.entry(dependency.clone()).or_default().push((id.clone(), position));
            }
        }
        let is_needed = |policy: &Id| self.users.contains_key(&DependencyId::Policy(policy.clone()));
        self.graph.references.retain(|policy, references| !references.is_empty() && is_needed(policy));
        self.users.keys().collect()
    }

    pub fn is_used(&self, dependency: &DependencyId) -> bool {
        self.users.contains_key(dependency)
    }

    pub fn mark_users(&mut self, dependency: &DependencyId) {
        self.unsettled_ids.extend(self.users.get(dependency).into_iter().flatten().map(|(id, _)| id.clone()));
    }

    /// Returns the dependencies of the VMs that lack an open gate or have several grants.
    pub fn list_urgent_dependencies(&self) -> BTreeSet<&DependencyId>
    where
        I: RuleIndex,
    {
        let blocked_vms = self.list_unsettled().filter(|(_, vm)| !vm.is_active_and_open());
        let blocked_ids: Vec<_> = blocked_vms.map(|(id, _)| id).collect();
        if blocked_ids.is_empty() {
            return BTreeSet::new();
        }
        // Unlike the VMs' own lists, these keys need no sorting.
        let is_blocked = |(id, _): &(Id, usize)| blocked_ids.binary_search(&id).is_ok();
        self.users.iter().filter(|(_, users)| users.iter().any(is_blocked)).map(|(id, _)| id).collect()
    }

    /// `visit` also gets the position of `dependency`, and must leave each VM settled.
    pub fn visit_settled_users(
        &mut self,
        dependency: &DependencyId,
        mut visit: impl FnMut(&Id, &mut HostedVm<I>, usize),
    ) {
        let users = self.users.get(dependency).into_iter().flatten();
        for (id, position) in users.filter(|(id, _)| !self.unsettled_ids.contains(id)) {
            visit(id, self.vms.get_mut(id).expect("a user of a dependency is hosted"), *position);
        }
    }

    pub fn list_unsettled(&self) -> impl Iterator<Item = (&Id, &HostedVm<I>)> {
        self.unsettled_ids.iter().map(|id| (id, &*self.vms[id]))
    }

    /// Visits each unsettled VM. `visit` returns whether it has settled.
    pub fn visit_unsettled_vms(&mut self, mut visit: impl FnMut(&Id, &mut HostedVm<I>) -> bool) {
        self.unsettled_ids.retain(|id| !visit(id, self.vms.get_mut(id).expect("an unsettled VM is hosted")));
    }
}
