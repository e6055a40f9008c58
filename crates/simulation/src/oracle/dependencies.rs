//! Derives the members of every group, and what each VM's gate must hold, from scratch after each accepted command.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use epochwall_agent_core::{Gate, Tiers};
use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{Id, NicIdentity, Reference, RuleSet, VmIdentity};
use epochwall_protocol::Revision;
use epochwall_protocol::messages::VmSpec;

use super::ledger::{Ledger, Subject};
use crate::workload::LinearIndex;

pub type Members = Arc<BTreeSet<IpNet>>;
/// A policy and a tenant.
pub type GroupKey = (Id, Id);

/// One version of a VM.
#[derive(Clone, Debug)]
pub struct GateContents {
    /// In evaluation order.
    pub(super) policies: Vec<(Id, RuleSet)>,
    pub(super) tiers: Tiers,
    /// Flow records name it.
    tenant: Id,
    /// It has the mode, and the lists and networks of the NICs.
    pub(super) identity: VmIdentity,
    pub(super) sets: BTreeMap<Reference, Members>,
    /// The version of each policy, set and group.
    pub versions: Vec<(Subject, Revision)>,
}

impl GateContents {
    /// Returns the policies that decide the packets of `nic`, or `None` if the VM lacks it.
    pub(super) fn list_nic_policies(&self, nic: Option<&str>) -> Option<Vec<&Id>> {
        let own_list = self.identity.find_nic(nic)?.get_policies();
        let shared_count = self.tiers.fleet_count + self.tiers.operator_count;
        let count = own_list.map_or(self.policies.len() - self.identity.iter_nic_policies().count(), |_| shared_count);
        Some(self.policies[..count].iter().map(|(id, _)| id).chain(own_list.into_iter().flatten()).collect())
    }

    pub fn is_held_by(&self, gate: &Gate<LinearIndex>) -> bool {
        let has_members =
            |((expected, members), (actual, set)): ((_, &Members), &(_, epochwall_policy::AddressSet))| {
                expected == actual && set.iter().eq(members.iter().copied())
            };
        self.policies.iter().map(|(id, rules)| (id, rules)).eq(gate.policies.iter().map(|(id, index)| (id, &index.0)))
            && self.tiers == gate.tiers
            && self.tenant == gate.tenant
            && self.identity == *gate.identity
            && self.sets.len() == gate.sets.iter().len()
            && self.sets.iter().zip(gate.sets.iter()).all(has_members)
    }
}

fn list_references(rules: &RuleSet) -> impl Iterator<Item = &Reference> {
    rules.get_references().iter().map(|(_, reference)| reference)
}

/// Lists each group of the VM with each address that the VM gives it.
fn list_memberships(spec: &VmSpec) -> BTreeSet<(GroupKey, IpNet)> {
    let mut memberships = BTreeSet::new();
    for nic in spec.identity.iter_nics() {
        for policy in spec.operator_policies.iter().chain(nic.get_policies().unwrap_or(&spec.policies)) {
            memberships.extend(nic.addresses.iter().map(|&address| ((policy.clone(), spec.tenant.clone()), address)));
        }
    }
    memberships
}

/// Yields the tenant's list of each NIC that has one.
fn iter_tenant_lists(spec: &VmSpec) -> impl Iterator<Item = &Id> {
    spec.policies.iter().chain(spec.identity.iter_nics().filter_map(NicIdentity::get_policies).flatten())
}

/// Fails if the store should have refused the lists of `spec`.
fn check_lists(spec: &VmSpec) -> Result<(), String> {
    let nics = &spec.identity.additional_nics;
    if ![0, nics.len()].contains(&nics.iter().filter(|(_, nic)| nic.policies.is_some()).count()) {
        return Err(format!("only some NICs have lists in {spec:?}"));
    }
    let mut network_lists = BTreeMap::new();
    for nic in spec.identity.iter_nics().filter(|nic| nic.network.is_some()) {
        let list = nic.get_policies().unwrap_or(&spec.policies);
        if *network_lists.entry(nic.get_network()).or_insert(list) != list {
            return Err(format!("NICs on one network have different lists in {spec:?}"));
        }
    }
    Ok(())
}

impl Ledger {
    /// Fails if a rule names something that does not exist, or a tenant's policy has a `pass` rule.
    pub(super) fn derive_versions(&mut self, revision: Revision) -> Result<(), String> {
        for (id, (_, rules)) in &self.policies {
            let is_missing = |reference: &&Reference| match reference {
                Reference::Set(id) => !self.sets.contains_key(id),
                Reference::Group(id) => !self.policies.contains_key(id),
            };
            if let Some(reference) = list_references(rules).find(is_missing) {
                return Err(format!("policy {id} names the missing {reference}"));
            }
        }
        let specs = self.vms.values().filter_map(|vm| vm.spec.as_ref());
        specs.clone().try_for_each(check_lists)?;
        if let Some(id) = specs.flat_map(iter_tenant_lists).find(|id| self.policies[*id].1.has_pass()) {
            return Err(format!("policy {id} has a pass rule and is in a VM's policies"));
        }
        if let Some(id) = self.fleet.get_policies().iter().find(|id| !self.policies.contains_key(*id)) {
            return Err(format!("the fleet policy {id} is missing"));
        }
        self.derive_groups(revision);
        for id in self.vms.keys().cloned().collect::<Vec<_>>() {
            let vm = &self.vms[&id];
            let contents = vm.spec.as_ref().map(|spec| self.derive_contents(&id, spec));
            let dependency_versions = contents.iter().flat_map(|contents| &contents.versions);
            let fleet_version = contents.as_ref().map(|_| self.fleet.version);
            let mut versions = dependency_versions.map(|(_, version)| *version).chain(fleet_version);
            if vm.spec_version == revision || versions.any(|version| version == revision) {
                self.get_vm(&id).versions.insert(revision, contents);
                self.record_obligation(revision, Subject::VmVersion(id), revision.0);
            }
        }
        Ok(())
    }

    fn derive_groups(&mut self, revision: Revision) {
        let mut groups: BTreeMap<_, _> = self.groups.keys().map(|key| (key.clone(), BTreeSet::new())).collect();
        for (key, address) in self.vms.values().filter_map(|vm| vm.spec.as_ref()).flat_map(list_memberships) {
            groups.entry(key).or_default().insert(address);
        }
        for (key, members) in groups {
            let (version, old_members) = self.groups.entry(key.clone()).or_default();
            if **old_members != members {
                let removed = old_members.difference(&members);
                self.address_removals.extend(removed.map(|&address| ((key.clone(), address), revision)));
                *version = revision;
                *old_members = Arc::new(members);
                self.record_obligation(revision, Subject::GroupVersion(key), revision.0);
            }
        }
    }

    fn derive_contents(&self, vm: &Id, spec: &VmSpec) -> GateContents {
        let fleet_policies = self.fleet.list_vm_policies(vm, &spec.tenant);
        let tiers = Tiers { fleet_count: fleet_policies.len(), operator_count: spec.operator_policies.len() };
        let mut contents = GateContents {
            tenant: spec.tenant.clone(),
            policies: Vec::new(),
            tiers,
            identity: spec.identity.clone(),
            sets: BTreeMap::new(),
            versions: Vec::new(),
        };
        for id in fleet_policies.iter().chain(&spec.operator_policies).chain(iter_tenant_lists(spec)) {
            let (version, rules) = &self.policies[id];
            contents.policies.push((id.clone(), rules.clone()));
            contents.versions.push((Subject::PolicyVersion(id.clone()), *version));
            for reference in list_references(rules) {
                let (subject, (version, members)) = match reference {
                    Reference::Set(id) => (Subject::SetVersion(id.clone()), self.sets[id].clone()),
                    Reference::Group(id) => {
                        let key = (id.clone(), spec.tenant.clone());
                        (Subject::GroupVersion(key.clone()), self.groups.get(&key).cloned().unwrap_or_default())
                    }
                };
                contents.sets.insert(reference.clone(), members);
                contents.versions.push((subject, version));
            }
        }
        contents
    }

    /// Records what the change of a VM from `old` to `new` promises about groups that it may leave unchanged: its
    /// addresses are in the groups that it joins, and those that it takes or frees have left every earlier group.
    pub(super) fn record_member_obligations(&mut self, revision: Revision, old: Option<&VmSpec>, new: Option<&VmSpec>) {
        let [old_memberships, new_memberships] = [old, new].map(|spec| spec.map(list_memberships).unwrap_or_default());
        let joined = new_memberships.difference(&old_memberships).filter_map(|(key, address)| {
            self.groups.get(key).filter(|(_, members)| members.contains(address)).map(|(version, _)| (key, *version))
        });
        let [old_addresses, new_addresses] =
            [old, new].map(|spec| spec.iter().flat_map(|spec| spec.identity.iter_addresses()).collect::<BTreeSet<_>>());
        let addresses = if new.is_some() { &new_addresses - &old_addresses } else { old_addresses };
        let is_reused = |removed: &IpNet| addresses.iter().any(|own| own.contains(removed) || removed.contains(*own));
        let removals = self.address_removals.iter().filter(|((_, address), _)| is_reused(address));
        let floors = joined.chain(removals.map(|((key, _), version)| (key, *version)));
        for (key, floor) in floors.map(|(key, floor)| (key.clone(), floor)).collect::<Vec<_>>() {
            self.record_obligation(revision, Subject::GroupVersion(key), floor.0);
        }
    }
}
