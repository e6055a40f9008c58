//! The tenants, the orchestrator and the hypervisors.

use std::time::Duration;

use epochwall_protocol::feature_level::LEVEL_4;
use epochwall_protocol::{Epoch, Revision};
use epochwall_state::Decision;
use epochwall_state::command::{Command, Idempotency, Request};
use rand::Rng;
use rand::seq::IndexedRandom;
use strum::VariantArray;

use super::{Run, choose};
use crate::cluster::{Author, Fault};
use crate::workload::{Edit, LARGE_RULE_COUNT, add_rule, load_bulk, parse_id, put_policy, put_vm};

pub(super) const POLICIES: [&str; 3] = ["policy-0", "policy-1", "policy-2"];
pub(super) const VMS: [&str; 3] = ["vm-0", "vm-1", "vm-2"];

impl Run {
    pub(super) fn list_initial_commands(&self) -> Vec<Command> {
        let mut commands = self.list_initial_sets();
        // The second round may name any policy's group.
        commands.extend(POLICIES.iter().chain(&POLICIES[..commands.len()]).map(|id| put_policy(id, Edit::Patch, 0)));
        for ((index, vm), host) in VMS.into_iter().enumerate().zip(self.cluster.list_hosts().cycle()) {
            commands.push(put_vm(vm, &POLICIES[index / 2..=index]));
            let host = self.cluster.get_identity(host).clone();
            commands.push(Command::PlaceVm { id: parse_id(vm), host, expected_epoch: Epoch::ZERO });
        }
        for node in self.cluster.list_hosts().skip(VMS.len()) {
            let policy_count = if self.is_dense { 1 + node % POLICIES.len() } else { 1 };
            let host = self.cluster.get_identity(node);
            commands.push(load_bulk([put_vm(&format!("vm-on-{host}"), &POLICIES[..policy_count])], Some(host)));
        }
        commands
    }

    pub(super) fn list_cutovers(&self) -> Vec<Command> {
        let staged = self
            .cluster
            .oracle
            .ledger
            .vms
            .iter()
            .filter_map(|(id, vm)| Some((id.clone(), vm.get_undecided_migration()?.0)));
        staged.map(|(id, epoch)| Command::FinishMigration { id, epoch, decision: Decision::Cutover }).collect()
    }

    pub(super) fn list_final_commands(&self) -> Vec<Command> {
        let mut commands: Vec<_> = POLICIES.map(|id| put_policy(id, Edit::Patch, u64::MAX)).into();
        for (id, vm) in &self.cluster.oracle.ledger.vms {
            let Some((_, source)) = &vm.placement else { continue };
            let target = self.cluster.get_state().get_hosts_by_id().keys().find(|host| *host != source);
            commands.extend(target.map(|target| Command::PrepareMigration { id: id.clone(), target: target.clone() }));
        }
        commands
    }

    pub(super) fn perform_operation(&mut self) {
        self.operation_count += 1;
        let serial = self.operation_count;
        let is_suspended = !self.cluster.is_log_verified();
        let random = &mut self.cluster.random;
        // The first VM and the first policy are the busiest, so that operations on them overlap.
        let [policy, vm] = [POLICIES, VMS].map(|ids| ids[choose(random, &[0, 0, 0, 1, 1, 2])]);
        // The API takes no write until the log is verified. A hypervisor's local call still works.
        if is_suspended {
            return drop(self.advance_placement(vm, policy));
        }
        let edits = [(Edit::Patch, 8), (Edit::PatchAndRebuild, 6), (Edit::Build, 12), (Edit::Fetch, 1)];
        let edit = edits.choose_weighted(random, |(_, weight)| *weight).expect("the weights are positive").0;
        // Hosts ask for a delta only from a large version, so a policy that has one gets more large edits.
        let policies = &self.cluster.get_state().policies;
        let is_large = |id: &&str| policies.get(*id).is_some_and(|policy| policy.content.len() >= LARGE_RULE_COUNT);
        let large_policy = POLICIES.into_iter().find(is_large).filter(|_| edit != Edit::Patch);
        let (policy, edit) = large_policy.map_or((policy, edit), |policy| (policy, Edit::Fetch));
        let random = &mut self.cluster.random;
        let policy_count = random.random_range(0..3);
        let policies: Vec<_> = POLICIES.choose_multiple(random, policy_count).copied().collect();
        let author = if random.random() { Author::Waits } else { choose(random, Author::VARIANTS) };
        let is_dependency_operation = random.random_bool(self.reference_probability / 3.0);
        let is_batch = random.random_bool(self.reference_probability / if self.is_dense { 4.0 } else { 6.0 });
        let command = match random.random_range(0..25) {
            _ if is_batch => {
                let command = self.choose_batch();
                return self.cluster.submit(command.into());
            }
            _ if is_dependency_operation => match self.choose_dependency_command(author) {
                Some(command) => command,
                None => return,
            },
            0 | 1 => add_rule(policy, serial),
            2..5 => put_policy(policy, edit, serial),
            5 | 6 => put_vm(vm, &policies),
            20 | 21 => {
                let command = self.vary_command(put_policy(policy, edit, serial));
                return self.cluster.start_upload(command, author);
            }
            22 => {
                let command = self.vary_command(put_vm(vm, &policies));
                return self.cluster.start_attachment(command, author);
            }
            23 | 24 => self.choose_nic_edit(vm),
            7 if random.random_bool(0.4) => Command::DeletePolicy { id: parse_id(policy) },
            7 => Command::DeleteVm { id: parse_id(vm) },
            8 | 9 => return self.repeat_request(),
            10 => {
                // A policy is unchanged if it was last loaded with the same serial.
                let policies = POLICIES.map(|id| put_policy(id, Edit::Patch, choose(random, &[0, 0, serial])));
                let host = random.random_bool(0.5).then(|| parse_id("host-0"));
                load_bulk(policies.into_iter().chain([put_vm(vm, &[policy])]), host.as_ref())
            }
            _ => match self.advance_placement(vm, policy) {
                Some(command) => command,
                None => return,
            },
        };
        let command = self.vary_command(command);
        let idempotency = Idempotency { key: serial.into(), fingerprint: 0 };
        let request =
            Request { idempotency: self.cluster.random.random_bool(0.3).then_some(idempotency), ..command.into() };
        self.requests.push(request.clone());
        self.cluster.submit(request);
    }

    /// Aborts a migration while its source hears no relay, and then releases the VM there. The target must refuse the handoff.
    pub(super) fn release_after_abort(&mut self) -> Result<(), String> {
        let cluster = &mut self.cluster;
        let migration = cluster.oracle.ledger.vms.iter().find_map(|(id, vm)| {
            let source = cluster
                .list_hosts()
                .find(|&node| Some(cluster.get_identity(node)) == vm.placement.as_ref().map(|(_, host)| host))?;
            Some((id.clone(), vm.get_undecided_migration()?.0, source))
        });
        let Some((id, epoch, source)) = migration.filter(|_| cluster.is_log_verified()) else { return Ok(()) };
        let faults = Vec::from_iter((0..cluster.list_hosts().start).map(|node| Fault::Blocked(node, source)));
        faults.iter().for_each(|&fault| cluster.inject(fault));
        cluster.submit(Command::FinishMigration { id: id.clone(), epoch, decision: Decision::Abort }.into());
        cluster.run_for(cluster.config.latency * 30)?;
        _ = cluster.release_vm(source, &id, epoch);
        faults.iter().for_each(|&fault| cluster.repair(fault));
        Ok(())
    }

    /// Stages and releases a VM, and delays its handoff until an abort has removed the target's grant.
    pub(super) fn deliver_handoff_after_abort(&mut self) -> Result<(), String> {
        let cluster = &mut self.cluster;
        let id = parse_id(choose(&mut cluster.random, &VMS));
        let target = cluster.random.random_range(cluster.list_hosts());
        let source = cluster.oracle.ledger.vms.get(&id).and_then(|vm| {
            let (_, host) = vm.placement.as_ref()?;
            cluster.list_hosts().find(|&node| node != target && cluster.get_identity(node) == host)
        });
        let Some(source) = source.filter(|_| cluster.is_log_verified()) else { return Ok(()) };
        let step_duration = cluster.config.latency * 30 + cluster.config.build_duration + Duration::from_millis(50);
        let command = Command::PrepareMigration { id: id.clone(), target: cluster.get_identity(target).clone() };
        cluster.submit(command.into());
        cluster.run_for(step_duration)?;
        let migration = cluster.oracle.ledger.vms.get(&id).and_then(|vm| vm.get_undecided_migration());
        let Some(&(epoch, _)) = migration.filter(|_| cluster.is_log_verified()) else { return Ok(()) };
        cluster.inject(Fault::Blocked(source, target));
        _ = cluster.release_vm(source, &id, epoch);
        cluster.submit(Command::FinishMigration { id, epoch, decision: Decision::Abort }.into());
        cluster.run_for(step_duration)?;
        cluster.repair(Fault::Blocked(source, target));
        Ok(())
    }

    /// A retry, usually of a recent request.
    fn repeat_request(&mut self) {
        let age_limit = choose(&mut self.cluster.random, &[1, 3, 100]);
        let recent = &self.requests[self.requests.len().saturating_sub(age_limit)..];
        if let Some(request) = recent.choose(&mut self.cluster.random) {
            self.cluster.submit(request.clone());
        }
    }

    /// Returns the next step in the life of the VM, unless that step is the hypervisor's local call.
    fn advance_placement(&mut self, vm: &str, policy: &str) -> Option<Command> {
        let cluster = &mut self.cluster;
        let Some(record) = cluster.oracle.ledger.vms.get(vm).filter(|record| record.spec.is_some()).cloned() else {
            return Some(put_vm(vm, &[policy]));
        };
        let (id, hosts) = (parse_id(vm), cluster.list_hosts());
        let host = cluster.random.random_range(hosts.clone());
        let host = cluster.get_identity(host).clone();
        match (&record.placement, record.get_undecided_migration(), cluster.random.random_range(0..10)) {
            (_, Some((epoch, _)), 0..4) => {
                (hosts.start..cluster.list_nodes().end).for_each(|node| _ = cluster.release_vm(node, &id, *epoch));
                // Some hypervisors also decide the migration. Any host may report either outcome.
                if epoch.0 % 4 < 2 {
                    let reporters = hosts.filter(|node| !(*node as u64 + self.operation_count).is_multiple_of(3));
                    let has_arrived = epoch.0.is_multiple_of(2);
                    reporters.for_each(|node| cluster.report_migration_outcome(node, &id, *epoch, has_arrived));
                    self.failed_migrations.extend((!has_arrived).then_some((id, *epoch)));
                }
                None
            }
            (_, Some(&(epoch, _)), 4 | 5) => {
                // The target may have confirmed its version as early as the staging.
                let version = record.get_version_at(choose(&mut cluster.random, &[epoch.to_revision(), Revision::MAX]));
                Some(Command::CutOverAtVersion { id, epoch, version })
            }
            (_, Some(&(epoch, _)), 6) => Some(Command::FinishMigration { id, epoch, decision: Decision::Cutover }),
            (_, Some(&(epoch, _)), 7..9) => Some(Command::FinishMigration { id, epoch, decision: Decision::Abort }),
            (Some(_), None, 0..4) => {
                Some(Command::PrepareMigrationAtEpoch { id, target: host, expected_epoch: record.get_latest_epoch() })
            }
            (Some(_), None, 4..8) => Some(Command::PrepareMigration { id, target: host }),
            (_, _, choice)
                if choice >= 8
                    && self.operation_count.is_multiple_of(4)
                    && cluster.get_state().feature_level >= LEVEL_4 =>
            {
                Some(Command::UnplaceVm { id, expected_epoch: record.get_latest_epoch() })
            }
            _ => Some(Command::PlaceVm { id, host, expected_epoch: record.get_latest_epoch() }),
        }
    }
}
