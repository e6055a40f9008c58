//! Commands that create, edit and delete VMs.

use std::collections::BTreeSet;
use std::sync::Arc;

use epochwall_policy::{Id, MAX_POLICIES_PER_VM};
use epochwall_protocol::feature_level::{LEVEL_3, LEVEL_4};
use epochwall_protocol::messages::VmSpec;
use epochwall_protocol::{Epoch, Revision};

use super::nic_policies::{check_nic_lists, is_detached};
use super::validation::Proposal;
use super::vm_writes::VmWrite;
use super::{Detachment, State, Vm, VmEdit};
use crate::command::{Outcome, Refusal};

impl State {
    pub(super) fn put_vm(&mut self, id: Id, spec: VmSpec) -> Result<Outcome, Refusal> {
        let record = self.vms.get(&id).cloned();
        let old = record.as_deref();
        self.check_spec(&id, old, &spec, |_| false)?;
        self.check_proposal(&Proposal { vms: vec![(old, &spec)], ..Proposal::default() }, None)?;
        self.check_host_sizes([(old, &spec, None)])?;
        let revision = self.revision;
        let vm = match old {
            Some(old) if old.spec == spec => return Ok(Outcome { revision: old.spec_version, epoch: None }),
            _ => replace_spec(old, spec, revision),
        };
        let write = self.prepare_vm_write(id, record, vm);
        self.commit_vm_writes(&[write]);
        self.accept()
    }

    pub(super) fn set_vm_policies(&mut self, id: Id, tenant: Id, policies: Vec<Id>) -> Result<Outcome, Refusal> {
        self.edit_vm(id, VmEdit { policies: Some(policies), ..VmEdit::default() }, Some(tenant))
    }

    pub(super) fn delete_vm(&mut self, id: Id) -> Result<Outcome, Refusal> {
        self.record_deletion(&id);
        let mut vm = self.copy_vm(&id)?;
        vm.is_deleted = true;
        vm.spec.operator_policies.clear();
        vm.spec.policies.clear();
        vm.spec.identity.additional_nics.iter_mut().for_each(|(_, nic)| nic.set_policies(None));
        vm.spec.identity.set_observed(false);
        vm.spec_version = self.revision;
        vm.grants.iter_mut().for_each(|grant| grant.revoke(self.tables.revision));
        self.store_vm(id, vm);
        self.accept()
    }

    /// `old` is the VM's record. `is_new_policy` tells the policies that the current entry has yet to store.
    pub(super) fn check_spec(
        &self,
        id: &Id,
        old: Option<&Vm>,
        spec: &VmSpec,
        is_new_policy: impl Fn(&Id) -> bool,
    ) -> Result<(), Refusal> {
        if old.is_some_and(|vm| vm.is_deleted) {
            return Err(Refusal::VmBeingDeleted(id.clone()));
        }
        // The limit applies to the operator's list and to the tenant's separately, so that neither can crowd out the other.
        let count = spec.policies.len().max(spec.operator_policies.len());
        if count > MAX_POLICIES_PER_VM {
            return Err(Refusal::TooManyPolicies { vm: id.clone(), count, limit: MAX_POLICIES_PER_VM });
        }
        check_nic_lists(id, spec)?;
        for (position, policy) in spec.list_policies().enumerate() {
            // An attached policy exists, and that index is faster than the table.
            if !self.indexes.attachments.contains_key(policy)
                && !self.policies.contains_key(policy)
                && !is_new_policy(policy)
            {
                return Err(Refusal::UnknownPolicy { vm: id.clone(), policy: policy.clone() });
            }
            if spec.operator_policies.iter().chain(&spec.policies).take(position).any(|earlier| earlier == policy) {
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

    pub(super) fn store_vm(&mut self, id: Id, vm: Vm) {
        let old = self.vms.get(&id).cloned();
        let write = self.prepare_vm_write(id, old, vm);
        self.commit_vm_writes(&[write]);
    }

    /// Settles the grants of `vm`, and adds the effects of replacing the record `old` with it. It reads nothing that
    /// [`Self::commit_vm_writes`] changes, so several writes can be committed together.
    pub(super) fn prepare_vm_write(&mut self, id: Id, old: Option<Arc<Vm>>, mut vm: Vm) -> VmWrite {
        self.settle_grants(&mut vm);
        vm.modified = self.revision;
        let mut hosts: BTreeSet<_> = vm.grants.iter().map(|grant| grant.host).collect();
        if old.as_ref().is_none_or(|old| old.spec_version != vm.spec_version) {
            *vm.revocations = self.derive_vm_record(old.as_deref(), &vm);
            self.follow_previous_spec(&id);
            self.collect_member_changes(old.as_ref().map(|old| &old.spec), &vm);
            if let Some(old) = &old {
                self.collect_detachments(old, &vm.spec);
            }
        }
        if let Some(old) = &old {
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
                self.effects.previous_vms.insert(id.clone(), old.clone());
            }
        }
        self.effects.vm_write_count += 1;
        self.effects.tenant_vms.push((vm.spec.tenant.clone(), id.clone()));
        self.effects.vms.extend(hosts.into_iter().map(|host| (host, id.clone())));
        let write = VmWrite { id, old, new: Arc::new(vm) };
        if write.is_removal() {
            self.tables.tenant_changes.remove(&write.id);
            self.tables.first_spec_versions.remove(&write.id);
        }
        write
    }

    /// A write also confirms the fields that it leaves as they are, so it waits for the previous write of the VM.
    /// A placement does not: an unreachable host that admits one of the VM's groups must not delay a migration.
    fn follow_previous_spec(&mut self, id: &Id) {
        if self.feature_level >= LEVEL_3 {
            let detachment = Detachment::Vm(id.clone());
            let revisions = self.list_last_detachments(&detachment);
            self.effects.prerequisites.extend(revisions);
            self.effects.detachments.push(detachment);
        }
    }

    fn collect_detachments(&mut self, old_vm: &Vm, new: &VmSpec) {
        let old = &old_vm.spec;
        // With another tenant, every policy that stays names other groups.
        let has_new_tenant = old.tenant != new.tenant;
        let is_detached = |policy: &&Id| has_new_tenant || is_detached(old, new, policy);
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

/// Returns the record `old` with `spec`, or that of a new VM.
pub(super) fn replace_spec(old: Option<&Vm>, spec: VmSpec, revision: Revision) -> Vm {
    if let Some(old) = old {
        return Vm { spec, spec_version: revision, ..old.clone() };
    }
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
        detached_epoch: Default::default(),
        residence: Default::default(),
    }
}
