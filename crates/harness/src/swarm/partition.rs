//! Decides which hosts are real, and keeps each VM's migrations among the hosts of its own kind.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result, ensure};
use epochwall_policy::Id;

use crate::workload::{EventKind, FaultTarget, Host, Workload};

/// For real hosts without a zone, which would otherwise choose among the simulated relays too.
const DEFAULT_ZONE: &str = "default";

#[derive(Debug)]
pub struct HostPartition {
    /// Each has a zone.
    pub real_hosts: Vec<Host>,
    pub simulated_hosts: Vec<Host>,
    pub retargeted_migration_count: usize,
}

impl HostPartition {
    /// The real hosts are those that a fault names, and others at even intervals. A simulated host has no connection table
    /// to exchange with a real one, so a migration between the two kinds gets another target in `workload`.
    pub fn new(workload: &mut Workload, real_host_count: usize) -> Result<Self> {
        ensure!(!workload.has_partitions(), "--swarm does not support partition events");
        let selectors = Vec::from_iter(workload.events.iter().filter_map(|event| event.kind.get_fault_selector()));
        let has_fault = |host: &Host| {
            selectors.iter().any(|selector| match selector.target {
                FaultTarget::Host => selector.name == host.id.as_str(),
                FaultTarget::Rack => selector.name == host.rack,
                _ => false,
            })
        };
        let add_zone = |host: &Host| Host { zone: host.zone.clone().or(Some(DEFAULT_ZONE.into())), ..host.clone() };
        let (mut real_hosts, other_hosts): (Vec<_>, Vec<_>) = workload.hosts.iter().map(add_zone).partition(has_fault);
        let missing_count = real_host_count.checked_sub(real_hosts.len()).with_context(|| {
            format!("faults name {} hosts, which must be real, but --real-hosts is {real_host_count}", real_hosts.len())
        })?;
        let (mut simulated_hosts, other_count) = (Vec::new(), other_hosts.len());
        for (index, host) in other_hosts.into_iter().enumerate() {
            let is_real = index * missing_count % other_count < missing_count;
            if is_real { &mut real_hosts } else { &mut simulated_hosts }.push(host);
        }
        let mut partition = Self { real_hosts, simulated_hosts, retargeted_migration_count: 0 };
        partition.retarget_migrations(workload)?;
        Ok(partition)
    }

    fn retarget_migrations(&mut self, workload: &mut Workload) -> Result<()> {
        let real_ids: HashSet<_> = self.real_hosts.iter().map(|host| &host.id).collect();
        let is_migration = |kind: &&EventKind| matches!(kind, EventKind::Migrate { .. });
        let migrations = workload.events.iter().map(|event| &event.kind).filter(is_migration);
        let migrated_vms: HashSet<_> = migrations.filter_map(EventKind::get_vm).collect();
        // Each VM's host, and the source of its last migration.
        let mut locations: HashMap<Id, (Id, Id)> = (workload.vms.iter().filter(|vm| migrated_vms.contains(&vm.id)))
            .map(|vm| (vm.id.clone(), (vm.host.clone(), vm.host.clone())))
            .collect();
        for (index, event) in workload.events.iter_mut().enumerate() {
            match &mut event.kind {
                EventKind::CreateVm { vm, host, .. } => {
                    drop(locations.insert(vm.clone(), (host.clone(), host.clone())))
                }
                EventKind::AbortMigration { vm, .. } => {
                    locations.entry(vm.clone()).and_modify(|(host, source)| *host = source.clone());
                }
                EventKind::Migrate { vm, target_host, .. } => {
                    let source = locations[&*vm].0.clone();
                    let is_real = real_ids.contains(&source);
                    if *target_host == source || real_ids.contains(target_host) != is_real {
                        let hosts = if is_real { &self.real_hosts } else { &self.simulated_hosts };
                        let mut candidates = (index..=index + 1).map(|index| &hosts[index % hosts.len()].id);
                        *target_host = candidates.find(|id| **id != source).cloned().with_context(|| {
                            format!(
                                "VM {vm} cannot migrate: {source} is the only host of its kind; change --real-hosts"
                            )
                        })?;
                        self.retargeted_migration_count += 1;
                    }
                    locations.insert(vm.clone(), (target_host.clone(), source));
                }
                _ => {}
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::{Scenario, ScenarioConfig};

    #[test]
    fn every_migration_stays_within_its_kind_and_leaves_its_host() {
        let mut workload = Scenario::Storm.generate_workload(&ScenarioConfig::new(10, 60)).unwrap();
        let partition = HostPartition::new(&mut workload, 4).unwrap();
        assert_eq!((partition.real_hosts.len(), partition.simulated_hosts.len()), (4, 6));
        assert!(partition.retargeted_migration_count > 0);
        let is_real = |id: &Id| partition.real_hosts.iter().any(|host| host.id == *id);
        let mut hosts: HashMap<_, _> = workload.vms.iter().map(|vm| (&vm.id, &vm.host)).collect();
        for event in &workload.events {
            if let EventKind::Migrate { vm, target_host, .. } = &event.kind {
                let source = hosts.insert(vm, target_host).unwrap();
                assert!(source != target_host && is_real(source) == is_real(target_host), "{event:?}");
            }
        }
        assert!(HostPartition::new(&mut workload, 1000).unwrap().simulated_hosts.is_empty());
    }
}
