//! Groups: for a policy and a tenant, the addresses of the NICs of that tenant's VMs that have the policy attached.
//!
//! Most policies are named by no rule, so their members are not kept. From the first reference on, a policy's groups are
//! *tracked*: each entry that changes a VM also edits them. They stay tracked without a reference, because finding the
//! members again would take time in proportion to the group for every rule that a tenant adds and removes.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::convert::Infallible;
use std::sync::Arc;

use epochwall_address_set::{AddressDelta, AddressSet};
use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{Id, MAX_ADDRESSES_PER_SET, MAX_VMS_PER_GROUP, Reference};
use epochwall_protocol::Revision;
use epochwall_protocol::content::DependencyId;
use epochwall_protocol::feature_level::{FeatureLevel, LEVEL_4};
use epochwall_protocol::messages::VmSpec;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::versions::RecordField;
use super::{Detachment, State, Tables, Versioned, Vm};
use crate::command::Refusal;

/// A log of level 3 or below must replay with the limit that it was written under.
const LEVEL_3_MAX_VMS_PER_GROUP: usize = 50_000;

/// A policy and a tenant.
pub type GroupKey = (Id, Id);
/// By how much the number of VMs with each address changes, in each group.
pub(super) type MemberChanges = BTreeMap<GroupKey, BTreeMap<IpNet, i64>>;
pub(super) type GroupEdits = BTreeMap<GroupKey, GroupEdit>;

/// What the current entry has changed in one group, and has yet to make a version of.
#[derive(Clone, Debug, Default)]
pub(super) struct GroupEdit {
    /// An address that one item of a batch frees and a later one takes is in both sets, so its removal is recorded.
    removed: BTreeSet<IpNet>,
    added: BTreeSet<IpNet>,
    /// The revision of the last write that changed the members.
    version: Option<Revision>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Group {
    members: Arc<Versioned<AddressSet>>,
    /// The number of uses of each address that has more than one.
    shared_counts: OrdMap<IpNet, i64>,
}

impl Group {
    /// `addresses` has a shared address once for each use.
    fn new(mut addresses: Vec<IpNet>, version: Revision, revocations: RecordField) -> Self {
        let members = AddressSet::from_prefixes(&addresses);
        let mut shared_counts = OrdMap::new();
        if members.len() < addresses.len() {
            addresses.sort_unstable();
            for pair in addresses.windows(2).filter(|pair| pair[0] == pair[1]) {
                *shared_counts.entry(pair[0]).or_insert(1) += 1;
            }
        }
        Self { members: Arc::new(Versioned::new(members, version, None, revocations)), shared_counts }
    }

    /// Adds to `edit` what the `changes` of the write at `revision` amount to.
    fn count_uses(&mut self, changes: &BTreeMap<IpNet, i64>, edit: &mut GroupEdit, revision: Revision) {
        for (&address, change) in changes {
            let is_member = edit.added.contains(&address)
                || !edit.removed.contains(&address) && self.members.content.contains_prefix(address);
            let old_count = self.shared_counts.get(&address).copied().unwrap_or(is_member.into());
            let new_count = old_count + change;
            if new_count > 1 {
                self.shared_counts.insert(address, new_count);
            } else if old_count > 1 {
                self.shared_counts.remove(&address);
            }
            match (is_member, new_count > 0) {
                (true, false) => {
                    edit.added.remove(&address);
                    edit.removed.insert(address);
                }
                (false, true) => _ = edit.added.insert(address),
                _ => continue,
            }
            edit.version = Some(revision);
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct GroupSize {
    pub vm_count: usize,
    /// Counts a shared address for each of its VMs.
    address_count: usize,
}

impl GroupSize {
    pub fn add_vm(&mut self, spec: &VmSpec, policy: &Id) {
        self.vm_count += 1;
        self.address_count += spec.list_group_addresses(policy).count();
    }

    pub fn remove_vm(&mut self, spec: &VmSpec, policy: &Id) {
        self.vm_count -= 1;
        self.address_count -= spec.list_group_addresses(policy).count();
    }

    pub fn check_limits(self, policy: &Id, tenant: &Id, level: FeatureLevel) -> Result<(), Refusal> {
        let max_vm_count = if level >= LEVEL_4 { MAX_VMS_PER_GROUP } else { LEVEL_3_MAX_VMS_PER_GROUP };
        let limits = [("VMs", self.vm_count, max_vm_count), ("addresses", self.address_count, MAX_ADDRESSES_PER_SET)];
        match limits.into_iter().find(|(_, count, limit)| count > limit) {
            Some((resource, count, limit)) => {
                Err(Refusal::GroupTooLarge { policy: policy.clone(), tenant: tenant.clone(), resource, count, limit })
            }
            None => Ok(()),
        }
    }
}

/// Lists each policy whose group loses (-1) the addresses of `old`, or gains (1) those of `new`, with that specification.
pub(super) fn list_changed_memberships<'a>(
    old: Option<&'a VmSpec>,
    new: Option<&'a VmSpec>,
) -> impl Iterator<Item = (&'a VmSpec, &'a Id, i64)> {
    let tenant_specs = old.zip(new).filter(|(old, new)| old.tenant == new.tenant);
    let has_equal_addresses = tenant_specs.is_some_and(|(old, new)| old.list_addresses().eq(new.list_addresses()));
    let is_kept = move |policy: &Id, (old, new): (&VmSpec, &VmSpec)| {
        let has_shared_lists = !old.identity.has_nic_policies() && !new.identity.has_nic_policies();
        old.has_policy(policy)
            && new.has_policy(policy)
            && (has_shared_lists && has_equal_addresses
                || old.list_group_addresses(policy).eq(new.list_group_addresses(policy)))
    };
    let is_changed = move |policy: &&Id| !tenant_specs.is_some_and(|specs| is_kept(policy, specs));
    let specs = old.map(|old| (old, -1)).into_iter().chain(new.map(|new| (new, 1)));
    (specs.filter(|(spec, _)| spec.list_addresses().next().is_some())).flat_map(move |(spec, change)| {
        spec.list_policies().filter(is_changed).map(move |policy| (spec, policy, change))
    })
}

impl Tables {
    /// Returns `None` unless the policy's groups are tracked.
    pub(super) fn find_group(&self, policy: &Id, tenant: &Id) -> Option<Arc<Versioned<AddressSet>>> {
        match self.groups.get(&(policy.clone(), tenant.clone())) {
            Some(group) => Some(group.members.clone()),
            None => {
                let version = *self.tracked_groups.get(policy)?;
                Some(Arc::new(Versioned::new(AddressSet::default(), version, None, self.create_record())))
            }
        }
    }
}

impl State {
    /// Collects what a new specification of a VM changes in groups. [`Self::count_member_changes`] applies that.
    pub(super) fn collect_member_changes(&mut self, old: Option<&VmSpec>, new: &Vm) {
        // Whoever gets an address must not inherit its previous owner's access. A deletion frees all of the VM's.
        let has_same_addresses = old.is_some_and(|old| old.list_addresses().eq(new.spec.list_addresses()));
        let old_addresses: HashSet<_> =
            old.filter(|_| !has_same_addresses).into_iter().flat_map(VmSpec::list_addresses).collect();
        let is_kept = |address: &IpNet| has_same_addresses || old_addresses.contains(address);
        for address in new.spec.list_addresses().filter(|address| new.is_deleted || !is_kept(address)) {
            self.await_address_removals(address);
        }
        for (spec, policy, change) in list_changed_memberships(old, Some(&new.spec)) {
            // A host may still use a group that is no longer tracked, until the removal of its reference is acknowledged.
            let removal = || Detachment::Reference(Reference::Group(policy.clone()));
            if self.tracked_groups.contains_key(policy) || !self.indexes.get_detachments(&removal()).is_empty() {
                let changes = self.effects.member_changes.entry((policy.clone(), spec.tenant.clone())).or_default();
                spec.list_group_addresses(policy).for_each(|address| *changes.entry(address).or_default() += change);
            }
        }
    }

    /// Adds the member changes of the current write to the entry's edits of groups.
    pub(super) fn count_member_changes(&mut self) {
        for ((policy, tenant), mut changes) in std::mem::take(&mut self.effects.member_changes) {
            changes.retain(|_, change| *change != 0);
            if changes.is_empty() {
                continue;
            }
            let removed = changes.iter().filter(|(_, change)| **change < 0);
            self.effects.detachments.extend(removed.map(|(&address, _)| Detachment::Address(address)));
            // A group that a rule names cannot have exceeded its limits.
            if self.get_group_size(&policy, &tenant).check_limits(&policy, &tenant, self.feature_level).is_err() {
                self.stop_tracking_groups(&policy);
            }
            let key = (policy, tenant);
            let mut edit = self.effects.group_edits.remove(&key).unwrap_or_default();
            if let Some(group) = self.tables.groups.get_mut(&key) {
                group.count_uses(&changes, &mut edit, self.tables.revision);
            } else if let Some(members) = self.find_group(&key.0, &key.1) {
                let mut group = Group { members, shared_counts: OrdMap::new() };
                group.count_uses(&changes, &mut edit, self.tables.revision);
                self.tables.groups.insert(key.clone(), group);
            }
            self.effects.group_edits.insert(key, edit);
        }
    }

    /// Returns the revision of the last earlier item of the current batch that has changed a group which `vm` names, or 0.
    pub(super) fn get_pending_group_version(&self, id: &Id, vm: &Vm) -> Revision {
        let is_named = |(group, tenant): &GroupKey| {
            let mut policies = self.list_vm_policies(id, &vm.spec);
            *tenant == vm.spec.tenant
                && policies.any(|policy| self.is_referrer(policy, &Reference::Group(group.clone())))
        };
        let edits = self.effects.group_edits.iter().filter(|(key, _)| is_named(key));
        edits.filter_map(|(_, edit)| edit.version).max().unwrap_or(Revision::ZERO)
    }

    /// Gives each group that the current entry changes one new version.
    pub(super) fn update_groups(&mut self) {
        for (key, edit) in std::mem::take(&mut self.effects.group_edits) {
            self.edit_group(&key, edit);
        }
        let references = self.effects.added_references.values().flatten();
        let groups = references.filter(|reference| matches!(reference, Reference::Group(_))).map(Reference::get_id);
        for policy in groups.cloned().collect::<Vec<_>>() {
            if !self.tracked_groups.contains_key(&policy) {
                self.start_tracking_groups(policy);
            }
        }
    }

    /// See [`Self::renumber_skipped_versions`].
    pub(super) fn renumber_skipped_groups(&mut self) {
        let groups = self.groups.iter().filter(|(_, group)| self.is_skipped(group.members.get_version()));
        for key in Vec::from_iter(groups.map(|(key, _)| key.clone())) {
            Arc::make_mut(&mut self.tables.groups[&key].members).renumber_version(self.tables.revision);
            self.effects.changed.push(DependencyId::Group { policy: key.0, tenant: key.1 });
        }
    }

    fn edit_group(&mut self, key: &GroupKey, edit: GroupEdit) {
        let id = DependencyId::Group { policy: key.0.clone(), tenant: key.1.clone() };
        let expired_revision = self.get_expired_revision();
        if let Some(group) = self.tables.groups.get_mut(key) {
            if let Some(version) = edit.version {
                let delta = AddressDelta { removed: Vec::from_iter(edit.removed), added: Vec::from_iter(edit.added) };
                let versioned = Arc::make_mut(&mut group.members);
                let Ok(_dropped) = versioned.add_version(version, None, false, |members| {
                    *members = members.apply_delta(&delta);
                    Ok::<_, Infallible>(delta)
                });
                versioned.record_last_edit(&id, expired_revision);
                return self.effects.changed.push(id);
            }
            // Another VM brought the same address, and that change may be unacknowledged.
            self.effects.prerequisites.push(group.members.get_version());
        }
        self.await_detachments(&id);
    }

    /// Returns each VM that has `policy` and an address once, among others: the VMs of the policy's tenants or, if those are
    /// more, the VMs of its hosts and the unplaced ones of its tenants.
    fn list_member_candidates(&self, policy: &Id) -> Vec<&Arc<Vm>> {
        let tenants = self.list_group_sizes(policy).iter().map(|(tenant, _)| tenant);
        let tenant_vms = tenants.clone().map(|tenant| &self.indexes.tenant_vms[tenant]);
        let list_hosts = || self.get_attachment_hosts(policy.as_str()).iter();
        let hosted_count: usize = list_hosts().map(|host| self.get_host_vms(host).len()).sum();
        if tenant_vms.clone().map(|vms| vms.len()).sum::<usize>() < hosted_count {
            return tenant_vms.flatten().map(|id| &self.vms[id]).collect();
        }
        let placed = list_hosts().flat_map(|host| {
            let vms = self.get_host_vms(host).iter().map(|id| &self.vms[id]);
            // A migrating VM is on several hosts.
            vms.filter(move |vm| vm.grants[0].host == host)
        });
        let unplaced = tenants.filter_map(|tenant| self.indexes.unplaced_vms.get(tenant)).flatten();
        placed.chain(unplaced.map(|id| &self.vms[id])).collect()
    }

    fn start_tracking_groups(&mut self, policy: Id) {
        let mut tenant_addresses: BTreeMap<Id, Vec<IpNet>> = BTreeMap::new();
        for Vm { spec, .. } in self.list_member_candidates(&policy).into_iter().map(Arc::as_ref) {
            if spec.has_policy(&policy) && spec.list_group_addresses(&policy).next().is_some() {
                tenant_addresses.entry(spec.tenant.clone()).or_default().extend(spec.list_group_addresses(&policy));
            }
        }
        for (tenant, addresses) in tenant_addresses {
            let group = Group::new(addresses, self.revision, self.create_record());
            self.tables.groups.insert((policy.clone(), tenant), group);
        }
        self.tables.tracked_groups.insert(policy, self.tables.revision);
    }

    pub(super) fn stop_tracking_groups(&mut self, policy: &Id) {
        if self.tables.tracked_groups.remove(policy).is_none() {
            return;
        }
        let lowest_id = "0".parse().expect("the id is valid");
        let keys = self.groups.range((policy.clone(), lowest_id)..).map(|(key, _)| key.clone());
        for key in keys.take_while(|(other, _)| other == policy).collect::<Vec<_>>() {
            let group = self.tables.groups.remove(&key).expect("the key was listed");
            self.effects.discard(group.members.get_size_bytes(), group);
        }
    }
}
