//! Which VMs and hosts depend on a policy, an address set or a group.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use epochwall_address_set::AddressSet;
use epochwall_policy::{Id, NicIdentity, Reference, RuleDelta, RuleSet, Tier};
use epochwall_protocol::content::DependencyId;
use epochwall_protocol::messages::VmSpec;
use epochwall_protocol::{HostIndex, Revision};

use super::{Detachment, HostSet, State, Tables, Versioned, Vm};

/// The newest version among a policy and its sets and groups, by policy and tenant.
#[derive(Debug, Default)]
pub struct VersionCache<'a>(BTreeMap<(&'a Id, &'a Id), Revision>);

impl Tables {
    /// Returns the fleet policies in whose scope the VM `id` is, and its own.
    pub fn list_vm_policies<'a, 'b>(
        &'a self,
        id: &'b Id,
        spec: &'a VmSpec,
    ) -> impl Iterator<Item = &'a Id> + use<'a, 'b>
    where
        'a: 'b,
    {
        self.fleet.list_vm_policies(id, &spec.tenant).chain(spec.list_policies())
    }

    /// Returns the policies of the VM's `nic` in evaluation order.
    pub fn list_tiered_policies<'a>(
        &'a self,
        id: &'a Id,
        vm: &'a Vm,
        nic: &'a NicIdentity,
    ) -> impl Iterator<Item = (Tier, &'a Id, &'a RuleSet)> {
        let fleet_policies = self.fleet.list_vm_policies(id, &vm.spec.tenant).map(|id| (Tier::Fleet, id));
        let tiers = [(Tier::Operator, &vm.spec.operator_policies[..]), (Tier::Tenant, vm.spec.get_nic_policies(nic))];
        let own_policies = tiers.into_iter().flat_map(|(tier, ids)| ids.iter().map(move |id| (tier, id)));
        fleet_policies.chain(own_policies).map(|(tier, id)| (tier, id, &self.policies[id].content))
    }

    /// Returns the revision of the last change to the VM's specification, to the fleet's list, or to a dependency. It takes
    /// time in proportion to [`Self::count_references`].
    pub fn get_vm_version(&self, id: &Id, vm: &Vm) -> Revision {
        self.get_cached_vm_version(id, vm, &mut VersionCache::default())
    }

    /// `cache` must only be used with these tables, unchanged.
    pub fn get_cached_vm_version<'a>(&'a self, id: &Id, vm: &'a Vm, cache: &mut VersionCache<'a>) -> Revision {
        let get_version = |id: &'a Id| {
            let (policy, tenant) = (&self.policies[id], &vm.spec.tenant);
            let references = policy.content.get_references();
            if references.is_empty() {
                return policy.get_version();
            }
            *cache.0.entry((id, tenant)).or_insert_with(|| {
                let dependencies = references.iter().map(|(_, reference)| DependencyId::resolve(reference, tenant));
                dependencies.map(|id| self.get_version(&id)).fold(policy.get_version(), Revision::max)
            })
        };
        let policies = self.list_vm_policies(id, &vm.spec);
        policies.map(get_version).fold(vm.spec_version.max(self.fleet.version), Revision::max)
    }

    /// Returns the sum of the numbers of sets and groups that each of `policies` names.
    pub fn count_references<'a>(&self, policies: impl IntoIterator<Item = &'a Id>) -> usize {
        let policies = policies.into_iter().filter_map(|id| self.policies.get(id));
        policies.map(|policy| policy.content.get_references().len()).sum()
    }

    /// Returns [`Self::count_references`] of the VM's policies and the fleet's, whatever their scopes.
    pub fn count_vm_references(&self, vm: &Vm) -> usize {
        self.count_references(self.fleet.policies.iter().chain(vm.spec.list_policies()))
    }

    /// Returns an address set, or a group that a rule names.
    pub fn find_addresses(&self, id: &DependencyId) -> Option<Arc<Versioned<AddressSet>>> {
        match id {
            DependencyId::Policy(_) => None,
            DependencyId::Set(id) => self.address_sets.get(id).cloned(),
            DependencyId::Group { policy, tenant } => self.find_group(policy, tenant),
        }
    }

    /// Returns what a rule's `reference` matches on a VM of `tenant`.
    pub fn get_members(&self, reference: &Reference, tenant: &Id) -> AddressSet {
        let members = self.find_addresses(&DependencyId::resolve(reference, tenant));
        members.map(|members| members.content.clone()).unwrap_or_default()
    }
}

impl State {
    /// Returns the policies whose rules have `reference`, in id order.
    pub fn list_referrers<'a>(&'a self, reference: &Reference) -> impl Iterator<Item = &'a Id> + use<'a> {
        self.indexes.referrers.get(reference).into_iter().flatten()
    }

    /// Like [`Self::list_referrers`], and visits only the policies of `tenant`.
    pub fn list_tenant_referrers<'a>(
        &'a self,
        reference: &Reference,
        tenant: &Id,
    ) -> impl Iterator<Item = &'a Id> + use<'a> {
        let prefix = format!("{tenant}.");
        let range = (Bound::Included(prefix.as_str()), Bound::Unbounded);
        let policies = self.indexes.referrers.get(reference).map(|policies| policies.range::<str, _>(range));
        policies.into_iter().flatten().take_while(move |policy| policy.as_str().starts_with(&prefix))
    }

    pub(super) fn is_referrer(&self, policy: &Id, reference: &Reference) -> bool {
        self.indexes.referrers.get(reference).is_some_and(|policies| policies.contains(policy))
    }

    /// Returns the hosts that hold a grant on a VM which depends on `id`. For a group that a policy of several tenants names,
    /// it also returns those that have the policy and the tenant on different VMs.
    pub fn get_host_set(&self, id: &DependencyId) -> HostSet {
        let mut hosts = HostSet::default();
        match id {
            DependencyId::Policy(id) => return self.get_policy_hosts(id.as_str()).clone(),
            DependencyId::Set(id) => (self.list_referrers(&Reference::Set(id.clone())))
                .for_each(|policy| *hosts |= &**self.get_policy_hosts(policy.as_str())),
            DependencyId::Group { policy, tenant } => (self.list_referrers(&Reference::Group(policy.clone())))
                .for_each(|policy| *hosts |= &**self.get_tenant_policy_hosts(policy, tenant)),
        }
        hosts
    }

    /// Returns [`Self::get_host_set`] in order.
    pub fn list_hosts(&self, id: &DependencyId) -> Vec<HostIndex> {
        self.get_host_set(id).to_vec()
    }

    /// Updates the indexes if the current entry has changed the policy.
    pub(super) fn index_new_rules(&mut self, id: &Id) {
        let policy = self.policies[id].clone();
        if policy.get_version() != self.revision {
            return;
        }
        let rules = &policy.content;
        match policy.get_last_edit() {
            Some(edit) => self.index_rules(id, &edit.delta, rules),
            None => self.index_rules(id, &RuleDelta { removed: RuleSet::default(), added: rules.clone() }, rules),
        }
    }

    /// `delta` has led to `rules`.
    pub(super) fn index_rules(&mut self, id: &Id, delta: &RuleDelta, rules: &RuleSet) {
        if rules.has_pass() {
            self.indexes.passing_policies.insert(id.clone());
        } else if delta.removed.has_pass() {
            self.indexes.passing_policies.remove(id);
        }
        for (_, reference) in delta.added.get_references().iter() {
            if self.indexes.referrers.entry(reference.clone()).or_default().insert(id.clone()) {
                self.effects.added_references.entry(id.clone()).or_default().push(reference.clone());
            }
        }
        let removed = delta.removed.get_references().iter().map(|(_, reference)| reference);
        for reference in removed.filter(|reference| !rules.get_references().contains(reference)) {
            let referrers: &mut BTreeSet<_> = self.indexes.referrers.get_mut(reference).expect("it was indexed");
            referrers.remove(id);
            if referrers.is_empty() {
                self.indexes.referrers.remove(reference);
            }
            self.effects.added_references.entry(id.clone()).or_default();
            self.effects.detachments.push(Detachment::Reference(reference.clone()));
        }
    }
}
