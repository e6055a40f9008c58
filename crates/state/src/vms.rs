//! Commands that create, edit and delete VMs.

use std::collections::BTreeSet;
use std::sync::Arc;

use epochwall_address_set::AddressSet;
use epochwall_policy::{Id, MAX_POLICIES_PER_VM, RuleSet};
use epochwall_protocol::content::get_policy_owner;
use epochwall_protocol::feature_level::{LEVEL_3, LEVEL_4};
use epochwall_protocol::messages::VmSpec;
use epochwall_protocol::{Epoch, Revision};

use super::address_sets::check_address_count;
use super::validation::Proposal;
use super::{Detachment, State, Vm};
use crate::command::{Author, BulkVm, Outcome, Refusal};
use crate::released;

impl State {
    pub(super) fn put_vm(&mut self, id: Id, spec: VmSpec) -> Result<Outcome, Refusal> {
        self.check_spec(&id, &spec, |policy| self.policies.contains_key(policy))?;
        self.check_proposal(&Proposal { vms: vec![(&id, &spec)], ..Proposal::default() }, None)?;
        self.check_host_sizes([(&id, &spec, None)])?;
        self.store_spec(id, spec)
    }

    /// The caller has checked `spec`.
    fn store_spec(&mut self, id: Id, spec: VmSpec) -> Result<Outcome, Refusal> {
        let revision = self.revision;
        let vm = match self.vms.get(&id) {
            Some(old) if old.spec == spec => return Ok(Outcome { revision: old.spec_version, epoch: None }),
            Some(old) => Vm { spec, spec_version: revision, ..Vm::clone(old) },
            None => create_vm(spec, revision),
        };
        self.store_vm(id, vm);
        self.accept()
    }

    pub(super) fn set_vm_policies(&mut self, id: Id, tenant: Id, policies: Vec<Id>) -> Result<Outcome, Refusal> {
        let vm = self.get_vm(id.as_str()).filter(|vm| vm.spec.tenant == tenant);
        let old = &vm.ok_or_else(|| Refusal::VmNotFound(id.clone()))?.spec;
        let is_foreign = |policy: &&Id| get_policy_owner(policy) != Some(tenant.as_str());
        if let Some(policy) = policies.iter().filter(is_foreign).find(|policy| !old.policies.contains(policy)) {
            return Err(Refusal::ForeignPolicy { policy: policy.clone(), tenant });
        }
        let spec = VmSpec { policies, ..old.clone() };
        self.put_vm(id, spec)
    }

    pub(super) fn delete_vm(&mut self, id: Id) -> Result<Outcome, Refusal> {
        self.record_deletion(&id);
        let mut vm = self.copy_vm(&id)?;
        vm.is_deleted = true;
        vm.spec.operator_policies.clear();
        vm.spec.policies.clear();
        vm.spec_version = self.revision;
        vm.grants.iter_mut().for_each(|grant| grant.revoke(self.tables.revision));
        self.store_vm(id, vm);
        self.accept()
    }

    pub(super) fn load_bulk(
        &mut self,
        sets: Vec<(Id, AddressSet)>,
        policies: Vec<(Id, RuleSet)>,
        vms: Vec<BulkVm>,
        author: Option<&Author>,
    ) -> Result<Outcome, Refusal> {
        let policy_ids = collect_distinct_ids(policies.iter().map(|(id, _)| id))?;
        collect_distinct_ids(vms.iter().map(|vm| &vm.id))?;
        sets.iter().try_for_each(|(id, addresses)| check_address_count(id, addresses.len()))?;
        let checks_placements = self.feature_level > released::FEATURE_LEVEL;
        // The items that turn out to be no-ops depend on earlier changes.
        let mut prerequisites = Vec::new();
        for vm in &vms {
            self.check_spec(&vm.id, &vm.spec, |id| policy_ids.contains(id) || self.policies.contains_key(id))?;
            let Some(host) = &vm.host else { continue };
            let host = self.require_host(host)?;
            if let Some(old) = self.vms.get(&vm.id)
                && let Some(grant) = old.get_placement().or(old.grants.first())
                && grant.host != host
            {
                return Err(Refusal::AlreadyPlaced { vm: vm.id.clone(), host: self.get_host(grant.host).id.clone() });
            }
            self.check_cordon(self.vms.get(&vm.id).map(Arc::as_ref), host)?;
            if let Some(old) = self.vms.get(&vm.id).filter(|_| checks_placements) {
                match (old.get_placement(), old.get_open_migration()) {
                    (Some(grant), _) => prerequisites.extend([grant.epoch.to_revision(), grant.since]),
                    (None, Some(migration)) => {
                        return Err(Refusal::MigrationInProgress { vm: vm.id.clone(), epoch: migration.epoch });
                    }
                    (None, None) => {}
                }
            }
        }
        let author = author.map(|author| Author { is_tenant: false, ..author.clone() });
        let proposal = Proposal {
            sets: collect_distinct_ids(sets.iter().map(|(id, _)| id))?,
            policies: policies.iter().map(|(id, rules)| (id, rules)).collect(),
            vms: vms.iter().map(|vm| (&vm.id, &vm.spec)).collect(),
        };
        self.check_proposal(&proposal, None)?;
        // A load places only the VMs that have never been placed.
        let find_new_host = |vm: &BulkVm| {
            let is_new = self.vms.get(&vm.id).is_none_or(|old| old.latest_epoch == Epoch::ZERO);
            self.find_host(vm.host.as_ref().filter(|_| is_new)?.as_str())
        };
        self.check_host_sizes(vms.iter().map(|vm| (&vm.id, &vm.spec, find_new_host(vm))))?;
        for (id, addresses) in sets {
            prerequisites.push(self.put_address_set(id, addresses, author.as_ref())?.revision);
        }
        for (id, rules) in policies {
            prerequisites.push(self.store_rules(id, rules, author.as_ref())?.revision);
        }
        for BulkVm { id, spec, host } in vms {
            // Storing a new VM once, with its grant, shortens the time for which a large load holds up renewals.
            if let Some(host) = host.as_ref().filter(|_| !self.vms.contains_key(&id)) {
                self.move_vm(id, create_vm(spec, self.revision), self.require_host(host)?);
                continue;
            }
            prerequisites.push(self.store_spec(id.clone(), spec)?.revision);
            if let Some(host) = host.filter(|_| self.vms[&id].latest_epoch == Epoch::ZERO) {
                self.place_vm(id, &host, Epoch::ZERO)?;
            }
        }
        self.effects.prerequisites.extend(prerequisites);
        self.accept()
    }

    fn check_spec(&self, id: &Id, spec: &VmSpec, is_known: impl Fn(&Id) -> bool) -> Result<(), Refusal> {
        if self.vms.get(id).is_some_and(|vm| vm.is_deleted) {
            return Err(Refusal::VmBeingDeleted(id.clone()));
        }
        // The limit applies to the operator's list and to the tenant's separately, so that neither can crowd out the other.
        let count = spec.policies.len().max(spec.operator_policies.len());
        if count > MAX_POLICIES_PER_VM {
            return Err(Refusal::TooManyPolicies { vm: id.clone(), count, limit: MAX_POLICIES_PER_VM });
        }
        for (position, policy) in spec.list_policies().enumerate() {
            if !is_known(policy) {
                return Err(Refusal::UnknownPolicy { vm: id.clone(), policy: policy.clone() });
            }
            if spec.list_policies().take(position).any(|earlier| earlier == policy) {
                return Err(Refusal::RepeatedPolicy { vm: id.clone(), policy: policy.clone() });
            }
        }
        Ok(())
    }

    /// Returns the number of VMs, apart from deleted ones.
    pub fn count_vms(&self) -> usize {
        let revoked_vms = self.get_revoked_grants().values().flatten();
        self.vms.len() - revoked_vms.filter(|id| self.vms[*id].is_deleted).collect::<BTreeSet<_>>().len()
    }

    pub(super) fn copy_vm(&self, id: &Id) -> Result<Vm, Refusal> {
        self.get_vm(id.as_str()).map(|vm| Vm::clone(vm)).ok_or_else(|| Refusal::VmNotFound(id.clone()))
    }

    /// The only writer of the VM table: settles the grants, and updates the indexes and effects.
    pub(super) fn store_vm(&mut self, id: Id, mut vm: Vm) {
        self.settle_grants(&mut vm);
        vm.modified = self.revision;
        let mut hosts: BTreeSet<_> = vm.grants.iter().map(|grant| grant.host).collect();
        let old = self.tables.vms.get(&id).cloned();
        if old.as_ref().is_none_or(|old| old.spec_version != vm.spec_version) {
            *vm.revocations = self.derive_vm_record(old.as_deref(), &vm);
            self.follow_previous_spec(&id);
            self.collect_member_changes(old.as_ref().map(|old| &old.spec), &vm);
            if let Some(old) = &old {
                self.collect_detachments(old, &vm.spec);
            }
        }
        self.indexes.update_vm_lists(&id, old.as_deref(), &vm);
        // Adding before removing keeps an unchanged host in its policies' sorted lists, which can hold the whole fleet.
        self.indexes.add_attachments(&vm);
        if let Some(old) = old {
            self.indexes.remove_vm(&id, &old);
            if old.spec_version != vm.spec_version && self.feature_level >= LEVEL_3 {
                self.tables.first_spec_versions.entry(id.clone()).or_insert(old.spec_version);
            }
            if old.spec.tenant != vm.spec.tenant {
                self.effects.tenant_vms.push((old.spec.tenant.clone(), id.clone()));
                if self.feature_level >= LEVEL_3 {
                    self.tables.tenant_changes.insert(id.clone(), self.tables.revision);
                }
            }
            hosts.extend(old.grants.iter().map(|grant| grant.host));
            if old.modified < self.revision && !old.grants.is_empty() {
                self.effects.previous_vms.insert(id.clone(), old);
            }
        }
        self.effects.vm_write_count += 1;
        self.effects.tenant_vms.push((vm.spec.tenant.clone(), id.clone()));
        self.effects.vms.extend(hosts.into_iter().map(|host| (host, id.clone())));
        if vm.is_deleted && vm.grants.is_empty() {
            self.tables.vms.remove(&id);
            self.tables.tenant_changes.remove(&id);
            self.tables.first_spec_versions.remove(&id);
        } else {
            self.indexes.add_grants(&id, &vm);
            self.tables.vms.insert(id, Arc::new(vm));
        }
    }

    /// A write also confirms the fields that it leaves as they are, so it waits for the previous write of the VM.
    /// A placement does not: an unreachable host that admits one of the VM's groups must not delay a migration.
    fn follow_previous_spec(&mut self, id: &Id) {
        if self.feature_level >= LEVEL_3 {
            let detachment = Detachment::Vm(id.clone());
            self.effects.prerequisites.extend(self.indexes.get_detachments(&detachment).last());
            self.effects.detachments.push(detachment);
        }
    }

    fn collect_detachments(&mut self, old_vm: &Vm, new: &VmSpec) {
        let old = &old_vm.spec;
        // With another tenant, every policy that stays names other groups.
        let has_new_tenant = old.tenant != new.tenant;
        let is_detached = |policy: &&Id| has_new_tenant || !new.list_policies().any(|other| other == *policy);
        let fleet_policies = self.tables.fleet.policies.iter().filter(|_| has_new_tenant);
        for policy in old.list_policies().filter(is_detached).chain(fleet_policies) {
            if self.tables.feature_level >= LEVEL_4 {
                // A revoked or staged grant may forward too.
                let hosts = old_vm.grants.iter().map(|grant| grant.host);
                self.effects.detachments.extend(hosts.map(|host| Detachment::HostPolicy(policy.clone(), host)));
            } else {
                self.effects.detachments.push(Detachment::Policy(policy.clone()));
            }
            if !self.policies[policy].content.get_references().is_empty() {
                self.effects.detachments.push(Detachment::Tenant(old.tenant.clone()));
            }
        }
    }
}

fn create_vm(spec: VmSpec, revision: Revision) -> Vm {
    let grants = Vec::new();
    Vm {
        spec,
        spec_version: revision,
        modified: revision,
        is_deleted: false,
        grants,
        latest_epoch: Epoch::ZERO,
        migration: None,
        revocations: Default::default(),
    }
}

fn collect_distinct_ids<'a>(ids: impl Iterator<Item = &'a Id>) -> Result<BTreeSet<&'a Id>, Refusal> {
    let mut distinct_ids = BTreeSet::new();
    for id in ids {
        if !distinct_ids.insert(id) {
            return Err(Refusal::RepeatedId(id.clone()));
        }
    }
    Ok(distinct_ids)
}
