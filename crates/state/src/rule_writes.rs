//! Which commands can change the version of a VM's rules.

use std::cell::LazyCell;
use std::collections::{BTreeSet, HashSet};

use epochwall_policy::{Id, Reference};
use epochwall_protocol::content::DependencyId;
use epochwall_protocol::messages::VmSpec;

use super::{Tables, VmEdit};
use crate::command::Command;

impl Tables {
    /// Returns false only if `command` leaves the version of the VM `id` as it is. Reconciliation is not covered.
    pub fn may_change_vm_version(&self, id: &Id, command: &Command) -> bool {
        let Some(vm) = self.get_vm(id.as_str()) else { return false };
        let policies = BTreeSet::from_iter(self.list_vm_policies(id, &vm.spec));
        let references = LazyCell::new(|| {
            let references = policies.iter().flat_map(|policy| self.policies[*policy].content.get_references().iter());
            HashSet::<&Reference>::from_iter(references.map(|(_, reference)| reference))
        });
        let has_policy = |policy: &Id| policies.contains(policy);
        let has_set = |set: &Id| references.contains(&Reference::Set(set.clone()));
        // Another VM matters if it is in a group that this one names, before or after the write.
        let affects_vm = |other: &Id, new_tenant: Option<&Id>, new_policies: Vec<&Id>| {
            let old = self.vms.get(other).map(|other| &other.spec);
            let old_policies = old.into_iter().flat_map(VmSpec::list_policies);
            let mut policies = old_policies.chain(new_policies);
            other == id
                || [old.map(|old| &old.tenant), new_tenant].contains(&Some(&vm.spec.tenant))
                    && policies.any(|policy| references.contains(&Reference::Group(policy.clone())))
        };
        let is_relevant_spec =
            |id: &Id, spec: &VmSpec| affects_vm(id, Some(&spec.tenant), spec.list_policies().collect());
        let is_relevant_edit =
            |id: &Id, edit: &VmEdit| affects_vm(id, edit.tenant.as_ref(), edit.iter_policies().collect());
        match command {
            Command::SetFleetPolicies { .. } | Command::WriteFleetPolicies(_) => true,
            Command::PutVm { id, spec } => is_relevant_spec(id, spec),
            Command::EditVm { id, edit, .. } => is_relevant_edit(id, edit),
            Command::EditNics { id, edit } => is_relevant_edit(id, &edit.fields),
            Command::SetVmPolicies { id, policies, .. } => affects_vm(id, None, policies.iter().collect()),
            Command::DeleteVm { id } => affects_vm(id, None, Vec::new()),
            Command::WriteVms(items) => items.iter().any(|item| {
                let (tenant, policies) = item.list_new_attachments();
                affects_vm(item.get_vm(), tenant, policies)
            }),
            Command::BulkLoad { policies, vms } => {
                policies.iter().any(|(id, _)| has_policy(id)) || vms.iter().any(|vm| is_relevant_spec(&vm.id, &vm.spec))
            }
            Command::EditBulk(bulk) => {
                bulk.address_sets.iter().any(|(id, _)| has_set(id))
                    || bulk.policies.iter().any(|(id, _)| has_policy(id))
                    || bulk.vms.iter().any(|(id, edit, _)| is_relevant_edit(id, edit))
            }
            Command::Transact(writes) => writes.iter().any(|write| self.may_change_vm_version(id, &write.command)),
            Command::BeginUpload { .. } => false,
            _ => match command.get_dependency_id() {
                Some(DependencyId::Policy(policy)) => has_policy(&policy),
                Some(DependencyId::Set(set)) => has_set(&set),
                Some(DependencyId::Group { .. }) | None => false,
            },
        }
    }
}
