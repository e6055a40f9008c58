//! Which VMs use which policies, sets and groups. A change costs time in proportion to the policies and VMs that it names.

use std::collections::{BTreeMap, BTreeSet};

use epochwall_policy::{Id, Reference, RevocationRecord};
use epochwall_protocol::Revision;
use epochwall_protocol::content::DependencyId;
use epochwall_protocol::messages::{FleetPolicies, VmView};
use serde::{Deserialize, Serialize};

use super::Tiers;
use super::lookup_map::LookupMap;

/// What a VM's dependencies follow from, besides its view.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct DependencyGraph {
    pub fleet: FleetPolicies,
    /// Each list is sorted. Lacks the policies that have none.
    references: BTreeMap<Id, Vec<Reference>>,
    /// The inverse of `references`.
    #[serde(skip)]
    referrers: LookupMap<Reference, BTreeSet<Id>>,
    /// The VMs that each policy applies to, by tenant. No map or set is empty.
    #[serde(skip)]
    users: BTreeMap<Id, BTreeMap<Id, BTreeSet<Id>>>,
    /// Every dependency that may have lost its last user since the last call of `take_unused`.
    #[serde(skip)]
    released_ids: BTreeSet<DependencyId>,
}

/// Identifies a policy together with the sets that its references mean for a VM.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct PolicyKey {
    pub policy: Id,
    /// The VM's, if the policy names a group.
    pub tenant: Option<Id>,
}

pub(super) struct PolicyLists {
    /// In evaluation order.
    pub keys: Vec<PolicyKey>,
    pub tiers: Tiers,
    /// The revision of the last change to the VM's specification or to the fleet's list.
    pub list_version: Revision,
    /// Of the fleet's list, and of the VM's.
    pub list_records: [RevocationRecord; 2],
}

impl DependencyGraph {
    /// Returns `fleet` with the record that a relay of release 0.3 has omitted, if this host has it.
    pub fn complete_fleet(&self, fleet: &FleetPolicies) -> FleetPolicies {
        let is_known = fleet.revocations.is_none() && fleet.version == self.fleet.version;
        FleetPolicies { revocations: if is_known { &self.fleet } else { fleet }.revocations.clone(), ..fleet.clone() }
    }

    /// Returns the references of each policy that has any.
    pub fn list_references(&self) -> Vec<(Id, Vec<Reference>)> {
        self.references.clone().into_iter().collect()
    }

    /// Returns the policies that have references.
    pub fn list_referrers(&self) -> impl Iterator<Item = &Id> {
        self.references.keys()
    }

    /// Returns whether the list has changed.
    pub fn set_references(&mut self, policy: &Id, references: &[Reference]) -> bool {
        if self.references.get(policy).map_or(&[][..], Vec::as_slice) == references {
            return false;
        }
        let mut references = references.to_vec();
        references.sort();
        references.dedup();
        let mut old_references = self.references.remove(policy).unwrap_or_default().into_iter().peekable();
        for reference in &references {
            while let Some(old) = old_references.next_if(|old| old < reference) {
                self.remove_referrer(policy, &old);
            }
            if old_references.next_if_eq(reference).is_none() {
                self.referrers.entry(reference.clone()).or_default().insert(policy.clone());
            }
        }
        old_references.for_each(|old| self.remove_referrer(policy, &old));
        if !references.is_empty() {
            self.references.insert(policy.clone(), references);
            self.released_ids.insert(DependencyId::Policy(policy.clone()));
        }
        true
    }

    fn remove_referrer(&mut self, policy: &Id, reference: &Reference) {
        let policies = self.referrers.get_mut(reference).expect("every reference is indexed");
        if policies.remove(policy) && policies.is_empty() {
            self.referrers.remove(reference);
        }
        let tenants = self.users.get(policy).into_iter().flat_map(BTreeMap::keys);
        self.released_ids.extend(tenants.map(|tenant| DependencyId::resolve(reference, tenant)));
    }

    /// Returns each policy that applies to `vm`, with its tenant.
    pub fn list_uses(&self, vm: &Id, view: &VmView) -> BTreeSet<(Id, Id)> {
        self.list_policies(vm, view).map(|policy| (policy.clone(), view.tenant.clone())).collect()
    }

    /// Both sets are results of [`Self::list_uses`] for `vm`, or empty.
    pub fn replace_uses(&mut self, vm: &Id, old: &BTreeSet<(Id, Id)>, new: &BTreeSet<(Id, Id)>) {
        for (policy, tenant) in new.difference(old) {
            self.users.entry(policy.clone()).or_default().entry(tenant.clone()).or_default().insert(vm.clone());
        }
        for (policy, tenant) in old.difference(new) {
            let tenants = self.users.get_mut(policy).expect("every use is indexed");
            let vms = tenants.get_mut(tenant).expect("every use is indexed");
            if vms.remove(vm) && vms.is_empty() {
                tenants.remove(tenant);
                let references = self.references.get(policy).into_iter().flatten();
                self.released_ids.extend(references.map(|reference| DependencyId::resolve(reference, tenant)));
            }
            if tenants.is_empty() {
                self.users.remove(policy);
                self.released_ids.insert(DependencyId::Policy(policy.clone()));
            }
        }
    }

    /// Returns the dependencies that no VM has any more, and forgets the references of the policies among them.
    pub fn take_unused(&mut self) -> BTreeSet<DependencyId> {
        let mut ids = std::mem::take(&mut self.released_ids);
        ids.retain(|id| !self.is_used(id));
        for id in &ids {
            if let DependencyId::Policy(policy) = id {
                self.set_references(policy, &[]);
            }
        }
        ids
    }

    pub fn is_used(&self, dependency: &DependencyId) -> bool {
        self.list_users(dependency).next().is_some()
    }

    /// Returns the policies that are or name `dependency`.
    pub fn list_using_policies<'a>(&'a self, dependency: &'a DependencyId) -> impl Iterator<Item = &'a Id> {
        let own_policy = if let DependencyId::Policy(policy) = dependency { Some(policy) } else { None };
        let referrers = dependency.to_reference().and_then(|reference| self.referrers.get(&reference));
        own_policy.into_iter().chain(referrers.into_iter().flatten())
    }

    /// Returns a VM once for each of its policies that is or names `dependency`.
    pub fn list_users<'a>(&'a self, dependency: &'a DependencyId) -> impl Iterator<Item = &'a Id> {
        let tenant = if let DependencyId::Group { tenant, .. } = dependency { Some(tenant) } else { None };
        self.list_using_policies(dependency).filter_map(|policy| self.users.get(policy)).flat_map(move |tenants| {
            let all_tenants = tenant.is_none().then(|| tenants.values()).into_iter().flatten();
            all_tenants.chain(tenant.and_then(|tenant| tenants.get(tenant))).flatten()
        })
    }

    /// Returns an upper bound of the number of dependencies of `view`, without visiting its references.
    pub fn estimate_dependency_count(&self, view: &VmView) -> usize {
        self.fleet.policies.iter().chain(view.iter_policies()).map(|policy| 1 + self.count_references(policy)).sum()
    }

    pub fn count_references(&self, policy: &Id) -> usize {
        self.references.get(policy).map_or(0, Vec::len)
    }

    /// Returns the policies of `vm`, in evaluation order.
    pub fn list_policies<'a>(&'a self, vm: &'a Id, view: &'a VmView) -> impl Iterator<Item = &'a Id> {
        self.fleet.list_vm_policies(vm, &view.tenant).chain(view.iter_policies())
    }

    fn create_key(&self, policy: &Id, view: &VmView) -> PolicyKey {
        let last_reference = self.references.get(policy).and_then(|references| references.last());
        let tenant = matches!(last_reference, Some(Reference::Group(_))).then(|| view.tenant.clone());
        PolicyKey { policy: policy.clone(), tenant }
    }

    /// Returns the keys of the policies of `view` that have references.
    pub fn list_referring_keys(&self, vm: &Id, view: &VmView) -> Vec<PolicyKey> {
        let policies = self.list_policies(vm, view).filter(|policy| self.references.contains_key(*policy));
        policies.map(|policy| self.create_key(policy, view)).collect()
    }

    /// Returns the policy of `key`, and then the sets and groups that it names, sorted.
    pub fn list_dependencies(&self, PolicyKey { policy, tenant }: &PolicyKey) -> impl Iterator<Item = DependencyId> {
        // Without a group, no reference depends on the tenant.
        let tenant = tenant.as_ref().unwrap_or(policy);
        let references = self.references.get(policy).map_or(&[][..], Vec::as_slice);
        let sets = references.iter().map(|reference| DependencyId::resolve(reference, tenant));
        [DependencyId::Policy(policy.clone())].into_iter().chain(sets)
    }

    pub fn resolve_lists(&self, vm: &Id, view: &VmView) -> PolicyLists {
        let keys = Vec::from_iter(self.list_policies(vm, view).map(|policy| self.create_key(policy, view)));
        let fleet_count = keys.len() - view.iter_policies().count();
        PolicyLists {
            keys,
            tiers: Tiers { fleet_count, operator_count: view.operator_policy_count },
            list_version: view.spec_version.max(self.fleet.version),
            list_records: [
                self.fleet.get_record(),
                view.revocations
                    .0
                    .clone()
                    .unwrap_or_else(|| RevocationRecord::from_pruned_revision(view.spec_version.0)),
            ],
        }
    }
}
