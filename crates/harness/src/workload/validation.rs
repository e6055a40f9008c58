//! Checks a workload's references before any process starts.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result, bail, ensure};
use epochwall_policy::{Id, Reference};

use super::{Disk, Event, EventKind, FaultTarget, Phase, Workload};

#[derive(Default)]
struct KnownNames<'a> {
    hosts: HashSet<&'a str>,
    racks: HashSet<&'a str>,
    policies: HashSet<&'a Id>,
    address_sets: HashSet<&'a Id>,
    vms: HashSet<&'a Id>,
    events: HashMap<&'a str, &'a Event>,
}

impl Workload {
    pub fn validate(&self) -> Result<()> {
        let mut names = KnownNames::default();
        for host in &self.hosts {
            ensure!(names.hosts.insert(host.id.as_str()), "duplicate host id \"{}\"", host.id);
            names.racks.insert(&host.rack);
        }
        for policy in &self.policies {
            ensure!(names.policies.insert(&policy.id), "duplicate policy id \"{}\"", policy.id);
        }
        for set in &self.address_sets {
            ensure!(names.address_sets.insert(&set.id), "duplicate address set id \"{}\"", set.id);
        }
        for policy in &self.policies {
            let references = policy.rules.get_references().iter().map(|(_, reference)| reference);
            names.check_references(references).with_context(|| format!("policy \"{}\"", policy.id))?;
        }
        names.check_policies(&self.fleet_policies).context("fleet policies")?;
        for vm in &self.vms {
            names
                .add_vm(&vm.id, &vm.host)
                .and_then(|()| names.check_policies(&vm.policies))
                .with_context(|| format!("VM \"{}\"", vm.id))?;
        }
        let mut previous_time_ms = 0;
        for event in &self.events {
            names.add_event(event, previous_time_ms).with_context(|| format!("event {:?}", event.id))?;
            previous_time_ms = event.time_ms;
        }
        let mut end_ms = 0;
        for Phase { name, start_ms, duration_ms, .. } in &self.phases {
            ensure!(*start_ms == end_ms, "phase {name:?} has the start_ms {start_ms}, and not {end_ms}");
            ensure!((1..=u32::MAX.into()).contains(duration_ms), "phase {name:?} has the duration_ms {duration_ms}");
            end_ms += duration_ms;
        }
        Ok(())
    }
}

impl<'a> KnownNames<'a> {
    fn check_host(&self, host: &str) -> Result<()> {
        ensure!(self.hosts.contains(host), "unknown host {host:?}");
        Ok(())
    }

    fn check_policies(&self, policies: &[Id]) -> Result<()> {
        match policies.iter().find(|policy| !self.policies.contains(policy)) {
            Some(policy) => bail!("unknown policy \"{policy}\""),
            None => Ok(()),
        }
    }

    fn check_references<'b>(&self, references: impl IntoIterator<Item = &'b Reference>) -> Result<()> {
        for reference in references {
            let ids = if matches!(reference, Reference::Set(_)) { &self.address_sets } else { &self.policies };
            ensure!(ids.contains(reference.get_id()), "unknown {reference}");
        }
        Ok(())
    }

    fn add_vm(&mut self, vm: &'a Id, host: &Id) -> Result<()> {
        ensure!(self.vms.insert(vm), "VM \"{vm}\" already exists");
        self.check_host(host.as_str())
    }

    fn add_event(&mut self, event: &'a Event, previous_time_ms: u64) -> Result<()> {
        ensure!(event.time_ms >= previous_time_ms, "time_ms {} is before {previous_time_ms}", event.time_ms);
        self.check_policies(event.kind.get_attached_policies())?;
        match &event.kind {
            EventKind::ReplacePolicy { policy, .. } => _ = self.policies.insert(policy),
            EventKind::AddRules { policy, .. } | EventKind::RemoveRules { policy, .. } => {
                self.check_policies(std::slice::from_ref(policy))?;
            }
            EventKind::PatchAddressSet { set, .. } => self.check_references([&Reference::Set(set.clone())])?,
            EventKind::CreateVm { vm, host, .. } => self.add_vm(vm, host)?,
            EventKind::Migrate { target_host, .. } => self.check_host(target_host.as_str())?,
            EventKind::AbortMigration { vm, migration } => {
                let kind = self.events.get(migration.as_str()).map(|event| &event.kind);
                let is_migration = matches!(kind, Some(EventKind::Migrate { vm: migrated, .. }) if migrated == vm);
                ensure!(is_migration, "migration {migration:?} is not an earlier migrate event of VM \"{vm}\"");
            }
            EventKind::Restart { kill, disk, snapshot_time_ms } => {
                let kind = self.events.get(kill.as_str()).map(|event| &event.kind);
                ensure!(matches!(kind, Some(EventKind::Kill { .. })), "kill {kill:?} is not an earlier kill event");
                ensure!(
                    *disk != Disk::Old || snapshot_time_ms.is_some_and(|time_ms| time_ms <= event.time_ms),
                    "disk \"old\" needs a snapshot_time_ms of at most {}, the time of the restart",
                    event.time_ms
                );
            }
            _ => {}
        }
        for rule in event.kind.get_rules() {
            self.check_references(rule.iter_references())?;
        }
        // An abort that follows a delete has nothing left to do, which is no error.
        if let Some(vm) = event.kind.get_vm().filter(|_| !matches!(event.kind, EventKind::AbortMigration { .. })) {
            ensure!(self.vms.contains(vm), "unknown VM \"{vm}\"");
        }
        if let EventKind::DeleteVm { vm } = &event.kind {
            self.vms.remove(vm);
        }
        if let Some(selector) =
            event.kind.get_fault_selector().filter(|selector| !selector.is_all() && !selector.is_any())
        {
            match selector.target {
                FaultTarget::Host => self.check_host(&selector.name)?,
                FaultTarget::Rack => ensure!(self.racks.contains(&*selector.name), "unknown rack {:?}", selector.name),
                // Stores and relays belong to the cluster, which checks their names.
                _ => {}
            }
        }
        ensure!(self.events.insert(&event.id, event).is_none(), "duplicate event id");
        Ok(())
    }
}
