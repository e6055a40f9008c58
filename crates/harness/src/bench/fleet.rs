//! Where the driver knows each VM to be, and which VMs each policy is attached to.

use std::collections::HashMap;
use std::sync::Arc;

use epochwall_policy::Id;
use indexmap::IndexSet;
use tokio::sync::SetOnce;

use crate::workload::Workload;

/// A VM's location at one moment.
#[derive(Clone)]
pub struct Location {
    pub vm: Id,
    pub host: Id,
    /// Changes whenever a call that opens or closes one of the VM's gates begins or succeeds.
    pub generation: u64,
    /// False while such a call is in progress, and after one has failed.
    pub is_settled: bool,
}

pub struct StagedMigration {
    pub event_index: usize,
    pub epoch: u64,
    pub target: Id,
    pub is_cutting_over: bool,
    pub cancellation: Arc<SetOnce<()>>,
}

pub struct VmState {
    pub location: Location,
    pub migration: Option<StagedMigration>,
    policies: Vec<Id>,
}

#[derive(Default)]
pub struct Fleet {
    /// Keeps deleted VMs, so that a reused id continues its generation.
    vms: HashMap<Id, VmState>,
    vms_by_policy: HashMap<Id, IndexSet<Id>>,
    fleet_policies: Vec<Id>,
    /// The number of VMs that are not deleted.
    pub vm_count: usize,
}

impl Fleet {
    pub fn new(workload: &Workload) -> Self {
        let mut fleet = Self { fleet_policies: workload.fleet_policies.clone(), ..Self::default() };
        for vm in &workload.vms {
            let generation = fleet.create_vm(&vm.id, &vm.host, &vm.policies);
            fleet.finish_move(&vm.id, generation, &vm.host);
        }
        fleet
    }

    /// Adds an unsettled VM, and returns the generation for [`Self::finish_move`].
    pub fn create_vm(&mut self, vm: &Id, host: &Id, policies: &[Id]) -> u64 {
        let location = Location { vm: vm.clone(), host: host.clone(), generation: 0, is_settled: false };
        self.vms.entry(vm.clone()).or_insert(VmState { location, migration: None, policies: Vec::new() });
        self.vm_count += 1;
        for policy in &self.fleet_policies {
            self.vms_by_policy.entry(policy.clone()).or_default().insert(vm.clone());
        }
        self.set_policies(vm, policies);
        self.begin_move(vm)
    }

    pub fn delete_vm(&mut self, vm: &Id) {
        self.vm_count -= 1;
        for policy in &self.fleet_policies {
            self.vms_by_policy.entry(policy.clone()).or_default().swap_remove(vm);
        }
        self.set_policies(vm, &[]);
        self.begin_move(vm);
    }

    pub fn get_vm(&mut self, vm: &Id) -> &mut VmState {
        self.vms.get_mut(vm).expect("a validated workload creates a VM before it uses it")
    }

    pub fn set_policies(&mut self, vm: &Id, policies: &[Id]) {
        for policy in std::mem::replace(&mut self.get_vm(vm).policies, policies.to_vec()) {
            if !self.fleet_policies.contains(&policy) {
                self.vms_by_policy.entry(policy).or_default().swap_remove(vm);
            }
        }
        for policy in policies {
            self.vms_by_policy.entry(policy.clone()).or_default().insert(vm.clone());
        }
    }

    /// Returns the generation for [`Self::finish_move`].
    pub fn begin_move(&mut self, vm: &Id) -> u64 {
        let location = &mut self.get_vm(vm).location;
        location.generation += 1;
        location.is_settled = false;
        location.generation
    }

    /// Settles the VM on `host`, unless a later move has begun.
    pub fn finish_move(&mut self, vm: &Id, generation: u64, host: &Id) {
        let location = &mut self.get_vm(vm).location;
        if location.generation == generation {
            *location = Location { vm: vm.clone(), host: host.clone(), generation: generation + 1, is_settled: true };
        }
    }

    /// Cancels the VM's migration, and returns it.
    pub fn cancel_migration(&mut self, vm: &Id) -> Option<StagedMigration> {
        let migration = self.get_vm(vm).migration.take()?;
        migration.cancellation.set(()).expect("a migration is taken once");
        Some(migration)
    }

    /// Counts a VM once for each of `policies` that it has, up to the size of the fleet.
    pub fn count_attached_vms(&self, policies: &[Id]) -> usize {
        policies
            .iter()
            .filter_map(|policy| self.vms_by_policy.get(policy))
            .map(IndexSet::len)
            .sum::<usize>()
            .min(self.vm_count)
    }

    /// Returns the locations of up to `count` random VMs that have `policy`.
    pub fn sample_attached_vms(&self, policy: &Id, count: usize) -> Vec<Location> {
        let Some(vms) = self.vms_by_policy.get(policy) else { return Vec::new() };
        let indexes = rand::seq::index::sample(&mut rand::rng(), vms.len(), count.min(vms.len()));
        indexes.into_iter().map(|index| self.vms[&vms[index]].location.clone()).collect()
    }

    /// Returns the hosts on which `vm` is placed or staged.
    pub fn iter_vm_hosts(&self, vm: &Id) -> impl Iterator<Item = &Id> + use<'_> {
        let state = &self.vms[vm];
        [&state.location.host].into_iter().chain(state.migration.as_ref().map(|migration| &migration.target))
    }

    /// Returns, with repeats, the hosts on which a VM with `policy` is placed or staged.
    pub fn iter_policy_hosts(&self, policy: &Id) -> impl Iterator<Item = &Id> + use<'_> {
        self.vms_by_policy.get(policy).into_iter().flatten().flat_map(|vm| self.iter_vm_hosts(vm))
    }
}
