//! Which commands can change the version of a VM's rules.

use epochwall_policy::{Id, Reference};

use super::{DependencyId, Tables, Vm};
use crate::command::Command;

impl Tables {
    /// Returns false only if `command` leaves the version of the VM `id` as it is. Reconciliation is not covered.
    pub fn may_change_vm_version(&self, id: &Id, command: &Command) -> bool {
        let Some(vm) = self.get_vm(id.as_str()) else { return false };
        let affects_vm = |other: &Id, new_tenant: Option<&Id>| {
            let old_tenant = self.vms.get(other).map(|other| &other.spec.tenant);
            other == id
                || [old_tenant, new_tenant].contains(&Some(&vm.spec.tenant))
                    && self.has_reference(vm, |reference| matches!(reference, Reference::Group(_)))
        };
        let has_policy = |policy: &Id| self.list_vm_policies(vm).any(|other| other == policy);
        let has_set =
            |set: &Id| self.has_reference(vm, |reference| matches!(reference, Reference::Set(id) if id == set));
        match command {
            Command::SetFleetPolicies { .. } => true,
            Command::PutVm { id, spec } => affects_vm(id, Some(&spec.tenant)),
            Command::EditVm { id, edit, .. } => affects_vm(id, edit.tenant.as_ref()),
            Command::SetVmPolicies { id, .. } | Command::EditNics { id, .. } | Command::DeleteVm { id } => {
                affects_vm(id, None)
            }
            // Examining each of their items could take long.
            Command::BulkLoad { .. } | Command::EditBulk(_) => true,
            Command::BeginUpload { .. } => false,
            _ => match command.get_dependency_id() {
                Some(DependencyId::Policy(policy)) => has_policy(&policy),
                Some(DependencyId::Set(set)) => has_set(&set),
                Some(DependencyId::Group { .. }) | None => false,
            },
        }
    }

    fn list_vm_policies<'a>(&'a self, vm: &'a Vm) -> impl Iterator<Item = &'a Id> {
        self.fleet.policies.iter().chain(vm.spec.list_policies())
    }

    fn has_reference(&self, vm: &Vm, is_match: impl Fn(&Reference) -> bool) -> bool {
        let mut references =
            self.list_vm_policies(vm).flat_map(|policy| self.policies[policy].content.get_references().iter());
        references.any(|(_, reference)| is_match(reference))
    }
}
