//! Grants: placement, migration and fencing.

mod residence;

use epochwall_encoding::Extension;
use epochwall_policy::Id;
use epochwall_protocol::feature_level::{LEVEL_3, LEVEL_4, LEVEL_5};
use epochwall_protocol::messages::GrantState::{Active, Pending, Revoked, Staged};
use epochwall_protocol::messages::{Arrival, FirstArrival, HandoffResult};
use epochwall_protocol::{Epoch, HostIndex, Revision};
use serde::{Deserialize, Serialize};

use self::residence::MoveKind;
use super::{Decision, Grant, Migration, State, Vm};
use crate::command::{Outcome, Refusal};

impl Grant {
    pub(super) fn revoke(&mut self, revision: Revision) {
        if self.state != Revoked {
            self.state = Revoked;
            self.since = revision;
        }
    }
}

impl Vm {
    /// Returns the migration that a cutover or an abort can still decide. After a recovery of its source it is not open.
    pub fn get_undecided_migration(&self) -> Option<&Migration> {
        self.migration.as_deref().filter(|migration| migration.result.is_none() && !self.is_deleted)
    }

    /// Returns the undecided migration whose staged epoch a recovery of its source has revoked.
    pub fn get_recovered_migration(&self) -> Option<&Migration> {
        self.get_undecided_migration().filter(|_| self.get_open_migration().is_none())
    }

    /// Returns the latest migration, unless the VM was placed after its decision.
    pub fn get_current_migration(&self) -> Option<&Migration> {
        self.migration.as_deref().filter(|migration| {
            let Some((decision, revision)) = migration.result else { return true };
            let is_granted_by_decision = |grant: &Grant| {
                grant.host == migration.get_host(decision)
                    && [migration.epoch, Epoch::from_revision(revision)].contains(&grant.epoch)
            };
            self.get_placement().is_some_and(is_granted_by_decision)
        })
    }

    /// Like [`Tables::get_arrival`](super::Tables::get_arrival), but takes the grants that follow a restore for ordinary ones.
    pub(super) fn get_arrival(&self, host: HostIndex) -> Arrival {
        if let Some(arrival) = self.get_stored_arrival(host) {
            return arrival;
        }
        let is_reverted = |migration: &Migration| *migration.reverted_epoch == Some(self.latest_epoch);
        match self.get_current_migration() {
            Some(migration) if host == migration.target => Arrival::Migration,
            Some(migration) if host == migration.source => {
                let (epoch, first) = migration.source_arrival.unwrap_or_default();
                Arrival::Return(epoch, first)
            }
            None if self.migration.as_deref().is_some_and(is_reverted) => Arrival::Migration,
            None if *self.detached_epoch == Some(self.latest_epoch) => Arrival::Migration,
            _ => Arrival::Placement,
        }
    }

    /// Lists the revisions of the placement and migration writes that this record still shows. It may repeat one.
    pub(super) fn list_placement_revisions(&self) -> impl Iterator<Item = Revision> {
        // A bulk load that also writes the specification does not wait for the gate.
        let epochs = self
            .grants
            .iter()
            .map(|grant| grant.epoch)
            .filter(|&epoch| epoch != Epoch::from_revision(self.spec_version));
        let migration = self.migration.as_deref();
        let decision = migration.and_then(|migration| migration.result).map(|(_, revision)| revision);
        epochs
            .chain(migration.map(|migration| migration.epoch))
            .map(Epoch::to_revision)
            .chain(decision)
            .filter(|_| !self.is_deleted)
    }
}

impl Migration {
    /// Returns the host that `decision` places the VM on.
    fn get_host(&self, decision: Decision) -> HostIndex {
        match decision {
            Decision::Cutover => self.target,
            Decision::Abort => self.source,
        }
    }
}

/// A write that granted `epoch` of `vm`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlacementWrite {
    pub vm: Id,
    pub epoch: Epoch,
    /// True for the preparation of a migration, and false for a placement, a cutover or an abort.
    pub is_staging: bool,
}

impl State {
    /// Returns the placement or migration write at `revision`. One that has succeeded is found only until later ones have
    /// replaced it in the VM's record.
    pub fn find_placement_write(&self, revision: Revision) -> Option<PlacementWrite> {
        if let Some(record) = self.placement_outcomes.find_record(revision) {
            return Some(record.write.clone());
        }
        let id = self.find_vm_placed_at(revision).filter(|_| revision != Revision(self.history))?;
        let vm = &self.vms[id];
        let migration = vm.migration.as_deref();
        let is_staging = migration.is_some_and(|migration| migration.epoch == Epoch::from_revision(revision));
        let keeps_staged_epoch = |migration: &&Migration| {
            migration.result == Some((Decision::Cutover, revision))
                && vm.grants.iter().all(|grant| grant.epoch != Epoch::from_revision(revision))
        };
        let epoch = migration.filter(keeps_staged_epoch).map_or(revision, |migration| migration.epoch.to_revision());
        Some(PlacementWrite { vm: id.clone(), epoch: Epoch::from_revision(epoch), is_staging })
    }

    /// Returns the outcome of the staging of VM `id` at `epoch`, if that migration is open and goes to `target`.
    pub fn find_open_staging(&self, id: &Id, target: &Id, epoch: Epoch) -> Option<Outcome> {
        let migration = self.get_vm(id.as_str())?.get_open_migration()?;
        (migration.epoch == epoch && self.find_host(target.as_str()) == Some(migration.target))
            .then_some(Outcome { revision: epoch.to_revision(), epoch: Some(epoch) })
    }

    /// Returns the migration of `vm` that refuses other moves of it, and the removal of its hosts.
    pub(super) fn get_blocking_migration<'a>(&self, vm: &'a Vm) -> Option<&'a Migration> {
        if self.feature_level >= LEVEL_3 { vm.get_undecided_migration() } else { vm.get_open_migration() }
    }

    /// Refuses a VM with an undecided migration: only its caller knows whether the VM already runs on the target.
    pub(super) fn place_vm_unless_migrating(
        &mut self,
        id: Id,
        host: &Id,
        expected_epoch: Epoch,
    ) -> Result<Outcome, Refusal> {
        let vm = self.get_vm(id.as_str()).filter(|vm| vm.latest_epoch == expected_epoch);
        match vm.and_then(|vm| vm.get_undecided_migration()).filter(|_| self.feature_level >= LEVEL_3) {
            Some(migration) => Err(Refusal::MigrationInProgress { vm: id, epoch: migration.epoch }),
            None => {
                self.check_host_sizes(vm.map(|vm| (Some(&**vm), &vm.spec, self.find_host(host.as_str()))))?;
                self.place_vm_as(id, host, expected_epoch, MoveKind::Placement)
            }
        }
    }

    /// For a reconciliation, which has found the guest on `host`.
    pub(super) fn place_vm(&mut self, id: Id, host: &Id, expected_epoch: Epoch) -> Result<Outcome, Refusal> {
        self.place_vm_as(id, host, expected_epoch, MoveKind::Reconciliation)
    }

    fn place_vm_as(&mut self, id: Id, host: &Id, expected_epoch: Epoch, kind: MoveKind) -> Result<Outcome, Refusal> {
        let mut vm = self.copy_vm(&id)?;
        let host = self.require_host(host)?;
        if expected_epoch != vm.latest_epoch {
            return Err(Refusal::EpochMismatch { vm: id, expected: expected_epoch, actual: vm.latest_epoch });
        }
        self.check_cordon(Some(&vm), host)?;
        self.update_residence(&id, &mut vm, host, kind);
        Ok(self.move_vm(id, vm, host))
    }

    /// The new latest epoch belongs to no host. It refuses a placement that was sent before this request.
    pub(super) fn unplace_vm(&mut self, id: Id, expected: Epoch) -> Result<Outcome, Refusal> {
        let mut vm = self.copy_vm(&id)?;
        if expected != vm.latest_epoch {
            return Err(Refusal::EpochMismatch { vm: id, expected, actual: vm.latest_epoch });
        }
        if let Some(migration) = vm.get_undecided_migration() {
            return Err(Refusal::MigrationInProgress { vm: id, epoch: migration.epoch });
        }
        let epoch = Epoch::from_revision(self.revision);
        *vm.detached_epoch = (vm.get_placement().is_some() || vm.detached_epoch.is_some()).then_some(epoch);
        vm.latest_epoch = epoch;
        vm.grants.iter_mut().for_each(|grant| grant.revoke(self.tables.revision));
        self.store_vm(id, vm);
        Ok(Outcome { revision: self.revision, epoch: Some(epoch) })
    }

    pub(super) fn prepare_migration_at_epoch(
        &mut self,
        id: Id,
        target: &Id,
        expected: Epoch,
    ) -> Result<Outcome, Refusal> {
        match self.get_vm(id.as_str()).map(|vm| vm.latest_epoch) {
            Some(actual) if actual != expected => Err(Refusal::EpochMismatch { vm: id, expected, actual }),
            _ => self.prepare_migration(id, target),
        }
    }

    pub(super) fn prepare_migration(&mut self, id: Id, target: &Id) -> Result<Outcome, Refusal> {
        let vm = self.copy_vm(&id)?;
        let arrival = self.find_first_arrival(&id, &vm);
        self.stage_vm(id, vm, target, arrival)
    }

    /// Returns when and how the VM came to the host of its placement.
    fn find_first_arrival(&self, id: &Id, vm: &Vm) -> Option<(Epoch, FirstArrival)> {
        vm.get_placement().map(|placement| self.get_arrival(id, vm, placement.host).get_first(placement.epoch))
    }

    /// The recovery has revoked the staged epoch and given the source a new one, so an abort would only erase the target.
    pub(super) fn restage_migration(&mut self, id: Id, target: &Id, expected: Epoch) -> Result<Outcome, Refusal> {
        let mut vm = self.copy_vm(&id)?;
        if vm.latest_epoch != expected {
            return Err(Refusal::EpochMismatch { vm: id, expected, actual: vm.latest_epoch });
        }
        let arrival = self.find_first_arrival(&id, &vm);
        if vm.get_recovered_migration().is_some_and(|migration| self.get_host(migration.target).id == *target) {
            vm.migration = None;
        }
        self.stage_vm(id, vm, target, arrival)
    }

    fn stage_vm(
        &mut self,
        id: Id,
        mut vm: Vm,
        target: &Id,
        arrival: Option<(Epoch, FirstArrival)>,
    ) -> Result<Outcome, Refusal> {
        let host = self.require_host(target)?;
        if let Some(migration) = self.get_blocking_migration(&vm) {
            return Err(Refusal::MigrationInProgress { vm: id, epoch: migration.epoch });
        }
        let (source, source_epoch) = match vm.grants[..] {
            [] => return Err(Refusal::NotPlaced(id)),
            [Grant { state: Active, host, epoch, .. }] => (host, epoch),
            _ => return Err(Refusal::Settling(id)),
        };
        if source == host {
            return Err(Refusal::AlreadyPlaced { vm: id, host: target.clone() });
        }
        self.check_cordon(None, host)?;
        self.check_zone_reachable(source)?;
        self.check_host_sizes([(self.vms.get(&id).map(AsRef::as_ref), &vm.spec, Some(host))])?;
        let epoch = self.revision;
        vm.latest_epoch = Epoch::from_revision(epoch);
        vm.grants.push(Grant { host, epoch: Epoch::from_revision(epoch), state: Staged, since: epoch });
        vm.migration = Some(Box::new(Migration {
            source,
            target: host,
            epoch: Epoch::from_revision(epoch),
            result: None,
            handoff: None,
            reverted_epoch: Default::default(),
            source_arrival: Extension(arrival.filter(|_| self.feature_level >= LEVEL_4)),
            source_epoch: Extension((self.feature_level >= LEVEL_5).then_some(source_epoch)),
        }));
        self.store_vm(id, vm);
        Ok(Outcome { revision: epoch, epoch: Some(Epoch::from_revision(epoch)) })
    }

    pub(super) fn finish_migration(&mut self, id: Id, epoch: Epoch, decision: Decision) -> Result<Outcome, Refusal> {
        let vm = self.copy_vm(&id)?;
        let Some(migration) = vm.migration.as_deref().filter(|migration| migration.epoch == epoch) else {
            return Err(Refusal::NotStaged { vm: id, epoch });
        };
        let host = migration.get_host(decision);
        if self.feature_level >= LEVEL_3 {
            self.check_decision(&id, &vm, migration, decision)?;
        }
        match migration.result {
            None => Ok(self.move_vm(id, vm, host)),
            Some((first, revision)) if first == decision => {
                // A cutover issues a new epoch only if a recovery has revoked the staged one.
                let has_new_epoch = decision == Decision::Abort || vm.latest_epoch == Epoch::from_revision(revision);
                Ok(Outcome {
                    revision,
                    epoch: Some(if has_new_epoch { Epoch::from_revision(revision) } else { epoch }),
                })
            }
            Some((decision, _)) => Err(Refusal::AlreadyDecided { vm: id, epoch, decision }),
        }
    }

    /// The VM still runs on the source, so a cordon does not refuse this.
    pub(super) fn revert_migration(&mut self, id: Id, epoch: Epoch) -> Result<Outcome, Refusal> {
        let mut vm = self.copy_vm(&id)?;
        match vm.get_current_migration().filter(|migration| migration.epoch == epoch) {
            Some(&Migration { source, result: Some((Decision::Cutover, _)), .. }) => {
                let source = self.require_host(&self.get_host(source).id)?;
                self.update_residence(&id, &mut vm, source, MoveKind::Revert);
                if let Some(migration) = vm.migration.as_mut().filter(|_| self.feature_level >= LEVEL_4) {
                    *migration.reverted_epoch = Some(Epoch::from_revision(self.revision));
                }
                Ok(self.move_vm(id, vm, source))
            }
            _ => match vm.migration.as_deref().zip(vm.get_placement()) {
                // An earlier attempt has returned the VM.
                Some((&Migration { source, epoch: staged, result: Some((Decision::Cutover, _)), .. }, grant))
                    if staged == epoch && grant.host == source =>
                {
                    Ok(Outcome { revision: grant.epoch.to_revision(), epoch: Some(grant.epoch) })
                }
                _ => self.finish_migration(id, epoch, Decision::Abort),
            },
        }
    }

    pub(super) fn cut_over_at_version(&mut self, id: Id, epoch: Epoch, version: Revision) -> Result<Outcome, Refusal> {
        let vm = self.get_vm(id.as_str()).filter(|vm| vm.get_open_migration().is_some());
        match vm.is_some_and(|vm| self.get_vm_version(&id, vm) != version) {
            true => Err(Refusal::RulesChanged(id)),
            false => self.finish_migration(id, epoch, Decision::Cutover),
        }
    }

    /// Below level 3, a host of an undecided migration could be removed, and a placement on a third host was its abort.
    fn check_decision(&self, id: &Id, vm: &Vm, migration: &Migration, decision: Decision) -> Result<(), Refusal> {
        let host = migration.get_host(decision);
        match (migration.result, vm.get_placement()) {
            (None, _) if self.get_host(host).is_removed => Err(Refusal::UnknownHost(self.get_host(host).id.clone())),
            (Some(result), Some(grant)) if result == (decision, grant.epoch.to_revision()) && grant.host != host => {
                Err(Refusal::AlreadyPlaced { vm: id.clone(), host: self.get_host(grant.host).id.clone() })
            }
            _ => Ok(()),
        }
    }

    pub(super) fn recover_source(&mut self, id: Id, epoch: Epoch) -> Result<Outcome, Refusal> {
        let mut vm = self.copy_vm(&id).map_err(|_| Refusal::Void)?;
        let migration = vm.get_open_migration().filter(|migration| migration.epoch == epoch);
        let source = migration.filter(|_| vm.get_placement().is_none()).ok_or(Refusal::Void)?.source;
        if let Some(migration) = vm.migration.as_mut().filter(|_| self.feature_level >= LEVEL_5) {
            *migration.source_epoch = Some(Epoch::from_revision(self.revision));
        }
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

    fn grant_vm(&mut self, id: Id, mut vm: Vm, host: HostIndex) -> Outcome {
        add_grant(&mut vm, host, self.revision);
        let outcome = Outcome { revision: self.revision, epoch: Some(vm.latest_epoch) };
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
        handoff.into_iter().for_each(|handoff| vm.record_handoff(handoff));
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

    /// Refuses a cordoned `host`, unless `vm` may already run there: a cordon must not block its recovery. Also refuses a host
    /// in an isolated zone.
    pub(super) fn check_cordon(&self, vm: Option<&Vm>, host: HostIndex) -> Result<(), Refusal> {
        self.check_zone_reachable(host)?;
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

/// A staged `host` keeps its epoch. Any other gets a new one, even the source, which may have handed its epoch off.
fn get_next_epoch(vm: &Vm, host: HostIndex, revision: Revision) -> Epoch {
    vm.find_grant(Staged).filter(|grant| grant.host == host).map_or(Epoch::from_revision(revision), |grant| grant.epoch)
}

pub(super) fn add_grant(vm: &mut Vm, host: HostIndex, revision: Revision) {
    let is_detached = *vm.detached_epoch == Some(vm.latest_epoch) && vm.get_placement().is_none();
    vm.latest_epoch = get_next_epoch(vm, host, revision);
    *vm.detached_epoch = is_detached.then_some(vm.latest_epoch);
    vm.grants.retain(|grant| grant.host != host || grant.state != Staged);
    vm.grants.iter_mut().for_each(|grant| grant.revoke(revision));
    vm.grants.reserve_exact(1);
    vm.grants.push(Grant { host, epoch: vm.latest_epoch, state: Pending, since: revision });
}
