//! Grants: placement, migration and fencing.

use epochwall_policy::Id;

use super::GrantState::{Active, Pending, Revoked, Staged};
use super::{Decision, Grant, Migration, State, Vm};
use crate::command::{HandoffResult, Outcome, Refusal};
use crate::{Epoch, HostIndex, Revision};

impl Grant {
    pub(super) fn revoke(&mut self, revision: Revision) {
        if self.state != Revoked {
            self.state = Revoked;
            self.since = revision;
        }
    }
}

impl State {
    pub(super) fn place_vm(&mut self, id: Id, host: &Id, expected_epoch: Epoch) -> Result<Outcome, Refusal> {
        let vm = self.copy_vm(&id)?;
        let host = self.require_host(host)?;
        if expected_epoch != vm.latest_epoch {
            return Err(Refusal::EpochMismatch { vm: id, expected: expected_epoch, actual: vm.latest_epoch });
        }
        self.check_cordon(Some(&vm), host)?;
        Ok(self.move_vm(id, vm, host))
    }

    pub(super) fn prepare_migration(&mut self, id: Id, target: &Id) -> Result<Outcome, Refusal> {
        let mut vm = self.copy_vm(&id)?;
        let host = self.require_host(target)?;
        if let Some(staged) = vm.find_grant(Staged) {
            return Err(Refusal::MigrationInProgress { vm: id, epoch: staged.epoch });
        }
        let source = match vm.grants[..] {
            [] => return Err(Refusal::NotPlaced(id)),
            [Grant { state: Active, host: source, .. }] => source,
            _ => return Err(Refusal::Settling(id)),
        };
        if source == host {
            return Err(Refusal::AlreadyPlaced { vm: id, host: target.clone() });
        }
        self.check_cordon(None, host)?;
        let epoch = self.revision;
        vm.latest_epoch = epoch;
        vm.grants.push(Grant { host, epoch, state: Staged, since: epoch });
        vm.migration = Some(Box::new(Migration { source, target: host, epoch, result: None, handoff: None }));
        self.store_vm(id, vm);
        Ok(Outcome { revision: epoch, epoch: Some(epoch) })
    }

    pub(super) fn finish_migration(&mut self, id: Id, epoch: Epoch, decision: Decision) -> Result<Outcome, Refusal> {
        let vm = self.copy_vm(&id)?;
        let Some(migration) = vm.migration.as_deref().filter(|migration| migration.epoch == epoch) else {
            return Err(Refusal::NotStaged { vm: id, epoch });
        };
        let host = match decision {
            Decision::Cutover => migration.target,
            Decision::Abort => migration.source,
        };
        match migration.result {
            None => Ok(self.move_vm(id, vm, host)),
            Some((first, revision)) if first == decision => {
                // A cutover issues a new epoch only if a recovery has revoked the staged one.
                let has_new_epoch = decision == Decision::Abort || vm.latest_epoch == revision;
                Ok(Outcome { revision, epoch: Some(if has_new_epoch { revision } else { epoch }) })
            }
            Some((decision, _)) => Err(Refusal::AlreadyDecided { vm: id, epoch, decision }),
        }
    }

    pub(super) fn recover_source(&mut self, id: Id, epoch: Epoch) -> Result<Outcome, Refusal> {
        let vm = self.copy_vm(&id).map_err(|_| Refusal::Void)?;
        let migration = vm.get_open_migration().filter(|migration| migration.epoch == epoch);
        let source = migration.filter(|_| vm.get_placement().is_none()).ok_or(Refusal::Void)?.source;
        Ok(self.grant_vm(id, vm, source))
    }

    /// Places the VM on `host`, which decides any undecided migration.
    pub(super) fn move_vm(&mut self, id: Id, mut vm: Vm, host: HostIndex) -> Outcome {
        if let Some(migration) = vm.migration.as_mut().filter(|migration| migration.result.is_none()) {
            let decision = if host == migration.target { Decision::Cutover } else { Decision::Abort };
            migration.result = Some((decision, self.revision));
        }
        self.grant_vm(id, vm, host)
    }

    /// A staged `host` keeps its epoch. Any other gets a new one, even the source, which may have handed its epoch off.
    fn grant_vm(&mut self, id: Id, mut vm: Vm, host: HostIndex) -> Outcome {
        let revision = self.revision;
        let is_staged_here = |grant: &Grant| grant.host == host && grant.state == Staged;
        let staged_epoch = vm.grants.iter().find(|grant| is_staged_here(grant)).map(|grant| grant.epoch);
        vm.latest_epoch = staged_epoch.unwrap_or(revision);
        vm.grants.retain(|grant| !is_staged_here(grant));
        vm.grants.iter_mut().for_each(|grant| grant.revoke(revision));
        vm.grants.push(Grant { host, epoch: vm.latest_epoch, state: Pending, since: revision });
        let outcome = Outcome { revision, epoch: Some(vm.latest_epoch) };
        self.store_vm(id, vm);
        outcome
    }

    pub(super) fn retire_grant(
        &mut self,
        id: Id,
        epoch: Epoch,
        handoff: Option<HandoffResult>,
    ) -> Result<Outcome, Refusal> {
        let mut vm = Vm::clone(self.vms.get(&id).ok_or(Refusal::Void)?);
        let position = vm.grants.iter().position(|grant| grant.epoch == epoch && grant.state == Revoked);
        vm.grants.remove(position.ok_or(Refusal::Void)?);
        if let (Some(migration), Some(handoff)) = (&mut vm.migration, handoff)
            && handoff.epoch == migration.epoch
        {
            migration.handoff = Some(handoff);
        }
        self.store_vm(id, vm);
        self.accept()
    }

    /// Updates the VMs of a host whose session has just ended.
    pub(super) fn fence_host(&mut self, host: HostIndex) {
        for id in self.list_unsettled_vms(host) {
            let mut vm = Vm::clone(&self.vms[&id]);
            // The session may have handed an active epoch off before it died, so its successor must not open it.
            // `RecoverSource` gives that successor a new one.
            vm.grants.retain(|grant| grant.host != host || grant.state != Active);
            self.store_vm(id, vm);
        }
    }

    /// Returns the host's VMs that have any grant other than a single active one.
    pub(super) fn list_unsettled_vms(&self, host: HostIndex) -> Vec<Id> {
        let is_unsettled = |id: &&Id| !matches!(self.vms[*id].grants[..], [Grant { state: Active, .. }]);
        self.get_host_vms(host).iter().filter(is_unsettled).cloned().collect()
    }

    /// Removes revoked grants that no session holds, and activates a pending grant that stands alone.
    pub(super) fn settle_grants(&self, vm: &mut Vm) {
        vm.grants.retain(|grant| grant.state != Revoked || self.get_session_id(grant.host).is_some());
        if let [grant @ Grant { state: Pending, .. }] = &mut vm.grants[..] {
            grant.state = Active;
            grant.since = self.revision;
        }
    }

    pub(super) fn set_cordon(&mut self, id: Id, is_cordoned: bool) -> Result<Outcome, Refusal> {
        let Some(host) = self.find_host(id.as_str()) else { return Err(Refusal::HostNotFound(id)) };
        match is_cordoned {
            true => self.tables.cordoned_hosts.insert(host),
            false => self.tables.cordoned_hosts.remove(&host),
        };
        self.accept()
    }

    /// Refuses a cordoned `host`, unless `vm` may already run there: a cordon must not block its recovery.
    pub(super) fn check_cordon(&self, vm: Option<&Vm>, host: HostIndex) -> Result<(), Refusal> {
        let may_run_on_host = |vm: &Vm| {
            let undecided = vm.migration.as_deref().filter(|migration| migration.result.is_none());
            vm.get_placement().is_some_and(|grant| grant.host == host)
                || undecided.is_some_and(|migration| [migration.source, migration.target].contains(&host))
        };
        match self.cordoned_hosts.contains(&host) && !vm.is_some_and(may_run_on_host) {
            true => Err(Refusal::HostCordoned(self.get_host(host).id.clone())),
            false => Ok(()),
        }
    }

    pub(super) fn require_host(&self, id: &Id) -> Result<HostIndex, Refusal> {
        self.find_host(id.as_str()).ok_or_else(|| Refusal::UnknownHost(id.clone()))
    }
}
