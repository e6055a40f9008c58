//! Compares restored tables with the hosts' inventories. The result is a proposal for an operator, and changes nothing.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use epochwall_policy::Id;
use smallvec::SmallVec;

use crate::HostIndex;
use crate::messages::{Inventory, InventoryVm};
use crate::state::{DependencyId, Restore, Tables, Vm, VmSpec};

/// How a VM differed from the backup when the old history ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Difference {
    pub vm: Id,
    pub kind: DifferenceKind,
    /// The host that claims the VM.
    pub host: Option<HostIndex>,
    /// Set unless the VM keeps its specification.
    pub spec: Option<VmSpec>,
    pub obstacle: Option<Obstacle>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DifferenceKind {
    Created,
    Moved,
    /// Only the specification differs.
    Changed,
    Deleted,
}

/// Why a difference must not be applied as it is.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Obstacle {
    #[error("host {0} claims it too; find out where it runs, and use `vm create` or `vm place`")]
    RivalHost(Id),
    #[error("it was migrating to this host; find out where it runs, and use `vm create` or `vm place`")]
    UnfinishedMigration,
    #[error("its policy {0} does not exist; apply that first")]
    MissingPolicy(Id),
    #[error("its host is cordoned; uncordon that first")]
    CordonedHost,
    #[error("it may have moved to a host that did not report")]
    UnreportedHosts,
    #[error("it was changed after the restore; use `vm place` if it exists, and otherwise `vm delete`")]
    ChangedSinceRestore,
}

type Claim<'a> = (HostIndex, &'a InventoryVm);

pub struct Comparison<'a> {
    pub tables: &'a Tables,
    pub restore: &'a Restore,
    pub inventories: &'a BTreeMap<HostIndex, Inventory>,
    /// No VM can be on a host that `inventories` lacks, unless the backup places it there.
    pub is_complete: bool,
}

impl Comparison<'_> {
    /// Returns the differences in id order.
    pub fn list_differences(&self) -> Vec<Difference> {
        let mut claims: HashMap<&Id, SmallVec<[Claim; 1]>> = HashMap::with_capacity(self.tables.vms.len());
        for (&host, inventory) in self.inventories {
            inventory.vms.iter().for_each(|vm| claims.entry(&vm.id).or_default().push((host, vm)));
        }
        let mut differences = Vec::new();
        for (id, vm) in &self.tables.vms {
            let mut claims = claims.remove(id).unwrap_or_default();
            claims.retain(|(host, claim)| claim.epoch > self.restore.backup_revision || names_host(vm, *host));
            if !vm.is_deleted && !self.restore.deleted_vms.contains(id) {
                differences.extend(self.compare_vm(id, vm, &claims));
            }
        }
        for (id, mut claims) in claims.into_iter().filter(|(id, _)| !self.restore.deleted_vms.contains(*id)) {
            // A host that was cut off before the backup may still hold a VM that was deleted before it.
            claims.retain(|(_, claim)| claim.epoch > self.restore.backup_revision && claim.spec.is_some());
            if let Some(((host, claim), obstacle)) = self.select_claim(&claims) {
                differences.push(self.propose(id, DifferenceKind::Created, host, claim.spec.as_deref(), obstacle));
            }
        }
        differences.sort_unstable_by(|left, right| left.vm.cmp(&right.vm));
        differences
    }

    /// Lists the policies and address sets that a host had in a version which is lost, and which nobody has written since.
    pub fn list_outdated_dependencies(&self) -> BTreeSet<&DependencyId> {
        let changed = self.inventories.values().flat_map(|inventory| &inventory.changed_dependencies);
        let changed: BTreeSet<_> = changed.filter(|id| !matches!(id, DependencyId::Group { .. })).collect();
        changed.into_iter().filter(|id| self.tables.get_version(id) <= self.restore.backup_revision).collect()
    }

    /// Like [`Self::list_outdated_dependencies`], for the list of fleet policies.
    pub fn are_fleet_policies_outdated(&self) -> bool {
        self.tables.fleet.version <= self.restore.backup_revision
            && self.inventories.values().any(|inventory| inventory.fleet_version > self.restore.backup_revision)
    }

    fn compare_vm(&self, id: &Id, vm: &Vm, claims: &[Claim]) -> Option<Difference> {
        let is_movable = self.tables.has_restored_placement(vm);
        // The source of a restored migration has no grant until its new session opens.
        let source = || vm.migration.as_ref().filter(|migration| migration.result.is_none()).map(|open| open.source);
        let restored_host = vm.get_placement().map(|grant| grant.host).or_else(source);
        let Some(((host, claim), obstacle)) = self.select_claim(claims) else {
            let has_lost_vm = self.inventories.get(&restored_host?)?.revision > self.restore.backup_revision;
            let obstacle = (!self.is_complete)
                .then_some(Obstacle::UnreportedHosts)
                .or((!self.tables.has_restored_spec(vm)).then_some(Obstacle::ChangedSinceRestore));
            let deletion =
                Difference { vm: id.clone(), kind: DifferenceKind::Deleted, host: None, spec: None, obstacle };
            return (is_movable && has_lost_vm).then_some(deletion);
        };
        let spec = claim.spec.as_deref().filter(|spec| self.tables.has_restored_spec(vm) && **spec != vm.spec);
        if restored_host == Some(host) {
            return spec.map(|spec| self.propose(id, DifferenceKind::Changed, host, Some(spec), obstacle));
        }
        // A staged target alone says nothing if the source has not reported.
        let has_left = claim.is_running || restored_host.is_none_or(|host| self.inventories.contains_key(&host));
        (is_movable && has_left).then(|| self.propose(id, DifferenceKind::Moved, host, spec, obstacle))
    }

    /// Prefers a running VM, and then the newest epoch.
    fn select_claim<'a>(&self, claims: &[Claim<'a>]) -> Option<(Claim<'a>, Option<Obstacle>)> {
        let &(host, claim) = claims.iter().max_by_key(|(_, claim)| (claim.is_running, claim.epoch))?;
        let obstacle = match claims.iter().find(|(other, rival)| *other != host && rival.is_running) {
            Some(&(rival, _)) => Some(Obstacle::RivalHost(self.tables.get_host(rival).id.clone())),
            None => (!claim.is_running).then_some(Obstacle::UnfinishedMigration),
        };
        Some(((host, claim), obstacle))
    }

    fn propose(
        &self,
        id: &Id,
        kind: DifferenceKind,
        host: HostIndex,
        spec: Option<&VmSpec>,
        obstacle: Option<Obstacle>,
    ) -> Difference {
        let mut policies = spec.into_iter().flat_map(VmSpec::list_policies);
        let missing_policy = policies.find(|policy| !self.tables.policies.contains_key(*policy));
        let is_cordoned = kind != DifferenceKind::Changed && self.tables.cordoned_hosts.contains(&host);
        let obstacle = obstacle
            .or(missing_policy.cloned().map(Obstacle::MissingPolicy))
            .or(is_cordoned.then_some(Obstacle::CordonedHost));
        Difference { vm: id.clone(), kind, host: Some(host), spec: spec.cloned(), obstacle }
    }
}

/// Returns whether a grant from before the backup can still have been valid on `host`.
fn names_host(vm: &Vm, host: HostIndex) -> bool {
    vm.grants.iter().any(|grant| grant.host == host)
        || vm.migration.as_ref().is_some_and(|migration| [migration.source, migration.target].contains(&host))
}
