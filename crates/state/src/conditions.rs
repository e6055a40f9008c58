//! The conditions that a request puts on the version of its subject.

use epochwall_policy::Id;
use epochwall_protocol::Revision;

use super::{Resource, State};
use crate::command::{Command, Refusal, Request};

impl Command {
    /// Returns the VM that a condition on this command applies to, and the tenant that must own it.
    fn find_subject_vm(&self) -> Option<(&Id, Option<&Id>)> {
        match self {
            Self::SetVmPolicies { id, tenant, .. } => Some((id, Some(tenant))),
            Self::EditVm { id, tenant, .. } => Some((id, tenant.as_ref())),
            Self::PutVm { id, .. }
            | Self::EditNics { id, .. }
            | Self::DeleteVm { id }
            | Self::PlaceVm { id, .. }
            | Self::UnplaceVm { id, .. }
            | Self::PrepareMigration { id, .. }
            | Self::PrepareMigrationAtEpoch { id, .. }
            | Self::RestageMigration { id, .. }
            | Self::RepeatStaging { id, .. }
            | Self::RevertMigration { id, .. }
            | Self::CutOverAtVersion { id, .. }
            | Self::FinishMigration { id, .. } => Some((id, None)),
            _ => None,
        }
    }
}

impl State {
    pub(super) fn check_conditions(&self, request: &Request) -> Result<(), Refusal> {
        if request.expected_version.is_none() && request.expected_spec_version.is_none() {
            return Ok(());
        }
        let Some((id, tenant)) = request.command.find_subject_vm() else {
            let actual = match &request.command {
                Command::SetFleetPolicies { .. } | Command::WriteFleetPolicies(_) => Some(self.fleet.version),
                command => command.get_dependency_id().map(|id| self.get_version(&id)),
            };
            return match request.expected_version.zip(actual) {
                Some((expected, actual)) if actual != expected => Err(Refusal::VersionMismatch { expected, actual }),
                _ => Ok(()),
            };
        };
        let vm = self.get_vm(id.as_str()).map(|vm| &**vm);
        // A tenant must not learn the version of another tenant's VM. The command itself refuses it.
        if tenant.is_some_and(|tenant| vm.is_none_or(|vm| vm.spec.tenant != *tenant)) {
            return Ok(());
        }
        let actual = vm.map_or(Revision::ZERO, |vm| vm.spec_version);
        // A write that only raises the source revision answers with its own revision, and makes no `spec_version`.
        if let Some(expected) = request.expected_spec_version.filter(|expected| *expected != actual)
            && !self.is_last_source_write(&Resource::Vm(id.clone()), expected, actual)
        {
            return Err(Refusal::SpecVersionMismatch { expected, actual });
        }
        let Some(expected) = request.expected_version else { return Ok(()) };
        match vm.map_or(Revision::ZERO, |vm| self.get_vm_version(id, vm).max(self.get_pending_group_version(id, vm))) {
            actual if actual != expected => Err(Refusal::VersionMismatch { expected, actual }),
            _ => Ok(()),
        }
    }
}
