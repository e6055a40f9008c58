//! Where the driver knows each VM to be, and which VMs each policy is attached to.

use std::collections::{HashMap, HashSet};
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
    /// With the fleet's.
    policies: Vec<Id>,
    /// A VM stays on hosts of one kind, real or simulated.
    is_on_real_host: bool,
}

/// The VMs that have one policy.
#[derive(Default)]
struct Attachments {
    vm_count: usize,
    /// Those on real hosts, which alone are probed and have faults.
    real_vms: IndexSet<Id>,
}

#[derive(Default)]
pub struct Fleet {
    /// Keeps deleted VMs, so that a reused id continues its generation.
    vms: HashMap<Id, VmState>,
    attachments: HashMap<Id, Attachments>,
    real_hosts: HashSet<Id>,
    fleet_policies: Vec<Id>,
    /// The number of VMs that are not deleted.
    pub vm_count: usize,
}

impl Fleet {
    pub fn new(workload: &Workload, real_hosts: HashSet<Id>) -> Self {
        let mut fleet = Self { fleet_policies: workload.fleet_policies.clone(), real_hosts, ..Self::default() };
        for vm in &workload.vms {
            let generation = fleet.create_vm(&vm.id, &vm.host, &vm.policies);
            fleet.finish_move(&vm.id, generation, &vm.host);
        }
        fleet
    }

    /// Adds an unsettled VM, and returns the generation for [`Self::finish_move`].
    pub fn create_vm(&mut self, vm: &Id, host: &Id, policies: &[Id]) -> u64 {
        let location = Location { vm: vm.clone(), host: host.clone(), generation: 0, is_settled: false };
        let state = VmState { location, migration: None, policies: Vec::new(), is_on_real_host: false };
        self.vms.entry(vm.clone()).or_insert(state).is_on_real_host = self.real_hosts.contains(host);
        self.vm_count += 1;
        self.set_policies(vm, policies);
        self.begin_move(vm)
    }

    pub fn delete_vm(&mut self, vm: &Id) {
        self.vm_count -= 1;
        self.replace_attachments(vm, Vec::new());
        self.begin_move(vm);
    }

    pub fn get_vm(&mut self, vm: &Id) -> &mut VmState {
        self.vms.get_mut(vm).expect("a validated workload creates a VM before it uses it")
    }

    pub fn set_policies(&mut self, vm: &Id, policies: &[Id]) {
        let other_policies = policies.iter().filter(|policy| !self.fleet_policies.contains(policy));
        self.replace_attachments(vm, self.fleet_policies.iter().chain(other_policies).cloned().collect());
    }

    fn replace_attachments(&mut self, vm: &Id, policies: Vec<Id>) {
        let state = self.vms.get_mut(vm).expect("a validated workload creates a VM before it uses it");
        for policy in std::mem::replace(&mut state.policies, policies) {
            let attachments = self.attachments.entry(policy).or_default();
            attachments.vm_count -= 1;
            attachments.real_vms.swap_remove(vm);
        }
        for policy in &state.policies {
            let attachments = self.attachments.entry(policy.clone()).or_default();
            attachments.vm_count += 1;
            attachments.real_vms.extend(state.is_on_real_host.then(|| vm.clone()));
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
            .filter_map(|policy| self.attachments.get(policy))
            .map(|attachments| attachments.vm_count)
            .sum::<usize>()
            .min(self.vm_count)
    }

    /// Returns the locations of up to `count` random VMs on real hosts that have `policy`.
    pub fn sample_attached_vms(&self, policy: &Id, count: usize) -> Vec<Location> {
        let Some(Attachments { real_vms: vms, .. }) = self.attachments.get(policy) else { return Vec::new() };
        let indexes = rand::seq::index::sample(&mut rand::rng(), vms.len(), count.min(vms.len()));
        indexes.into_iter().map(|index| self.vms[&vms[index]].location.clone()).collect()
    }

    /// Returns the hosts on which `vm` is placed or staged.
    pub fn iter_vm_hosts(&self, vm: &Id) -> impl Iterator<Item = &Id> + use<'_> {
        let state = &self.vms[vm];
        [&state.location.host].into_iter().chain(state.migration.as_ref().map(|migration| &migration.target))
    }

    /// Returns, with repeats, the real hosts on which a VM with `policy` is placed or staged.
    pub fn iter_policy_hosts(&self, policy: &Id) -> impl Iterator<Item = &Id> + use<'_> {
        self.attachments
            .get(policy)
            .into_iter()
            .flat_map(|attachments| &attachments.real_vms)
            .flat_map(|vm| self.iter_vm_hosts(vm))
    }
}
