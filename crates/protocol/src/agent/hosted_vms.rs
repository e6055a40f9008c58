//! The VMs in the agent's view. An agent wakes with a cold cache, so an event must not visit the VMs that it leaves alone.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use epochwall_policy::Id;

use super::grants::GrantTracker;
use super::rule_versions::RuleVersions;
use crate::Epoch;
use crate::messages::VmView;

#[derive(Clone, Debug)]
pub(super) struct HostedVm<I> {
    pub view: VmView,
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
    /// The VMs that use each policy, as of the last call of `index_policies`.
    users: BTreeMap<Id, Vec<Id>>,
}

impl<I> Default for HostedVms<I> {
    fn default() -> Self {
        Self { vms: BTreeMap::new(), unsettled_ids: BTreeSet::new(), users: BTreeMap::new() }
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
                let (grants, versions) = Default::default();
                vacant.or_insert(Box::new(HostedVm { view, grants, versions, open_epoch: None }))
            }
        }
    }

    pub fn remove(&mut self, id: &Id) -> Option<Box<HostedVm<I>>> {
        self.unsettled_ids.remove(id);
        self.users.values_mut().for_each(|users| users.retain(|user| user != id));
        self.vms.remove(id)
    }

    /// Call this after views have changed. Returns the policies that are in use.
    pub fn index_policies(&mut self) -> BTreeSet<&Id> {
        self.users.clear();
        for (id, vm) in &self.vms {
            vm.view.policies.iter().for_each(|policy| self.users.entry(policy.clone()).or_default().push(id.clone()));
        }
        self.users.keys().collect()
    }

    pub fn mark_users(&mut self, policy: &Id) {
        self.unsettled_ids.extend(self.users.get(policy).into_iter().flatten().cloned());
    }

    /// `visit` must leave each VM settled.
    pub fn visit_settled_users(&mut self, policy: &Id, mut visit: impl FnMut(&Id, &mut HostedVm<I>)) {
        for id in self.users.get(policy).into_iter().flatten().filter(|id| !self.unsettled_ids.contains(*id)) {
            visit(id, self.vms.get_mut(id).expect("a user of a policy is hosted"));
        }
    }

    pub fn list_unsettled(&self) -> impl Iterator<Item = (&Id, &HostedVm<I>)> {
        self.unsettled_ids.iter().map(|id| (id, &*self.vms[id]))
    }

    /// Visits each unsettled VM. `visit` returns whether it has settled.
    pub fn settle(&mut self, mut visit: impl FnMut(&Id, &mut HostedVm<I>) -> bool) {
        self.unsettled_ids.retain(|id| !visit(id, self.vms.get_mut(id).expect("an unsettled VM is hosted")));
    }
}
