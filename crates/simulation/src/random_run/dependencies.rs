//! Operations on address sets, groups and fleet policies. Few addresses and tenants make VMs share and reuse addresses.

use epochwall_policy::{Action, AddressDelta, Id, NicIdentity, Reference};
use epochwall_protocol::messages::Scope;
use epochwall_state::command::{Command, Idempotency, Request};
use epochwall_state::{BatchItem, BulkEdit, FleetWrite, NicEdit, PolicyLists, TransactionWrite, VmEdit};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::operations::{POLICIES, VMS};
use super::{Run, choose};
use crate::cluster::Author;
use crate::workload::{
    Edit, add_delta_base, add_reference, edit_spec, load_bulk, parse_id, parse_prefixes, put_large_set,
    put_large_set_variant, put_policy, put_set, put_vm, write_batch,
};

const SETS: [&str; 2] = ["set-0", "set-1"];
const NICS: [&str; 2] = ["nic-0", "nic-1"];
const PREFIXES: [&str; 5] = ["10.0.0.0/31", "10.0.0.1/32", "10.0.0.2/32", "10.0.0.3/32", "fd00::1/128"];

fn choose_some<'a>(random: &mut SmallRng, values: &[&'a str]) -> Vec<&'a str> {
    let count = choose(random, &[0, 1, 1, 2]);
    values.choose_multiple(random, count).copied().collect()
}

fn choose_policies(random: &mut SmallRng) -> Vec<Id> {
    choose_some(random, &POLICIES).into_iter().map(parse_id).collect()
}

fn choose_reference(random: &mut SmallRng) -> Reference {
    match random.random_bool(0.4) {
        true => Reference::Set(parse_id(choose(random, &[SETS[0], SETS[0], SETS[1]]))),
        false => Reference::Group(parse_id(choose(random, &[POLICIES[0], POLICIES[0], POLICIES[1], POLICIES[2]]))),
    }
}

impl Run {
    pub(super) fn list_initial_sets(&self) -> Vec<Command> {
        SETS.iter().filter(|_| self.reference_probability > 0.0).map(|id| put_set(id, &PREFIXES[..1])).collect()
    }

    /// May give a policy references and a `pass` rule, or a VM addresses, operator policies, another tenant, observe mode
    /// and a NIC with a list of its own.
    pub(super) fn vary_command(&mut self, command: Command) -> Command {
        let random = &mut self.cluster.random;
        match command {
            Command::PutAddressSet { .. } if self.is_dense => add_delta_base(command),
            _ if !random.random_bool(self.reference_probability) => command,
            Command::PutPolicy { .. } | Command::PatchPolicy { .. } => {
                let action = if random.random_bool(0.1) { Action::Pass } else { Action::Allow };
                let destination =
                    random.random_bool(if self.is_dense { 0.9 } else { 0.3 }).then(|| choose_reference(random));
                add_reference(command, action, choose_reference(random), destination)
            }
            Command::PutVm { .. } => edit_spec(command, |spec| {
                spec.identity.primary_nic.addresses = parse_prefixes(&choose_some(random, &PREFIXES));
                spec.tenant = parse_id(choose(random, &["tenant", "tenant", "tenant", "other"]));
                let operator_count = choose(random, &[0, 0, 1]).min(spec.policies.len());
                spec.operator_policies = spec.policies.drain(..operator_count).collect();
                spec.identity.set_observed(random.random_bool(0.15));
                if random.random_bool(0.4) {
                    let mut nic = NicIdentity {
                        addresses: parse_prefixes(&choose_some(random, &PREFIXES)),
                        ..NicIdentity::default()
                    };
                    let mut policies = choose_policies(random);
                    policies.retain(|policy| !spec.operator_policies.contains(policy));
                    nic.set_policies(Some(policies));
                    spec.identity.additional_nics = vec![(parse_id(NICS[0]), nic)];
                }
            }),
            _ => command,
        }
    }

    /// Adds, changes or removes NICs, whose addresses are members of their groups, and changes the lists or the mode.
    pub(super) fn choose_nic_edit(&mut self, vm: &str) -> Command {
        let random = &mut self.cluster.random;
        let removed = Vec::from_iter(random.random_bool(0.3).then(|| parse_id(choose(random, &NICS))));
        let nic = random.random_bool(0.8).then(|| parse_id(choose(random, &NICS)));
        let addresses = random.random_bool(0.8).then(|| parse_prefixes(&choose_some(random, &PREFIXES)));
        let mut fields = VmEdit { addresses, ..VmEdit::default() };
        *fields.network = random.random_bool(0.3).then(|| random.random_bool(0.7).then(|| parse_id("bond")));
        *fields.is_observed = random.random_bool(0.2).then(|| random.random());
        *fields.policy_lists =
            choose(random, &[None, None, None, Some(PolicyLists::PerNic), Some(PolicyLists::Shared)]);
        let policies = random.random_bool(0.5).then(|| choose_policies(random));
        match &nic {
            Some(nic) => *fields.nic_policies = policies.map(|policies| Box::new((nic.clone(), policies))),
            None => fields.policies = policies,
        }
        Command::EditNics { id: parse_id(vm), edit: Box::new(NicEdit { removed, nic, fields }) }
    }

    /// Writes distinct VMs. Some items repeat an earlier request, whether or not that was an item too.
    pub(super) fn choose_batch(&mut self) -> Command {
        let mut vms = [VMS[0], VMS[1], VMS[2], "unplaced", "other-unplaced"];
        vms.shuffle(&mut self.cluster.random);
        let mut requests = Vec::new();
        for vm in &vms[..self.cluster.random.random_range(1..=vms.len())] {
            let random = &mut self.cluster.random;
            let is_of_vm = |request: &&Request| {
                BatchItem::from_request((*request).clone()).is_some_and(|item| item.get_vm().as_str() == *vm)
            };
            let command = match random.random_range(0..10) {
                0 => {
                    requests.extend(self.requests.iter().rev().find(is_of_vm).cloned());
                    continue;
                }
                1 | 2 => Command::DeleteVm { id: parse_id(vm) },
                3 => self.choose_nic_edit(vm),
                _ => put_vm(vm, &choose_some(random, &POLICIES)),
            };
            self.operation_count += 1;
            let idempotency = Some(Idempotency { key: self.operation_count.into(), fingerprint: 0 });
            let request = Request { idempotency, ..self.vary_command(command).into() };
            self.requests.push(request.clone());
            requests.push(request);
        }
        write_batch(requests)
    }

    fn choose_transaction(&mut self) -> Command {
        let mut commands = Vec::new();
        for policy in choose_some(&mut self.cluster.random, &POLICIES) {
            let command = match self.cluster.random.random_range(0..8) {
                0 => Command::DeletePolicy { id: parse_id(policy) },
                1..4 => crate::workload::add_rule(policy, self.operation_count),
                _ => put_policy(policy, Edit::Patch, self.operation_count),
            };
            commands.push(self.vary_command(command));
        }
        let random = &mut self.cluster.random;
        for set in choose_some(random, &SETS) {
            commands.push(match random.random_bool(0.25) {
                true => Command::DeleteAddressSet { id: parse_id(set) },
                false => put_set(set, &choose_some(random, &PREFIXES)),
            });
        }
        let create_write = |command| TransactionWrite { command, expected_version: None };
        Command::Transact(commands.into_iter().map(create_write).collect())
    }

    fn choose_fleet_command(&mut self) -> Command {
        let fleet = self.cluster.get_state().fleet.clone();
        let is_pending = self.cluster.get_state().fleet_rollout.pending_revert.is_some();
        let random = &mut self.cluster.random;
        let mut policies = Vec::from_iter(choose_some(random, &POLICIES).into_iter().map(parse_id));
        match random.random_range(0..10) {
            0..4 if is_pending => return Command::ConfirmFleetPolicies { version: fleet.version },
            0..4 => return Command::SetFleetPolicies { policies },
            4..7 if !fleet.policies.is_empty() => policies = fleet.policies,
            _ => {}
        }
        let choose_scope = |policy: &Id| {
            let scope = match random.random_range(0..4) {
                0 => return None,
                1 => Scope::Tenants([parse_id(choose(random, &["tenant", "other"]))].into()),
                _ => Scope::Fraction { basis_points: choose(random, &[0, 3_000, 5_000, 7_000]) },
            };
            Some((policy.clone(), scope))
        };
        let scopes = Some(policies.iter().filter_map(choose_scope).collect());
        let revert_after_ms = choose(random, &[None, Some(100), Some(1_000)]);
        Command::WriteFleetPolicies(Box::new(FleetWrite { policies, scopes, revert_after_ms }))
    }

    /// Returns `None` for an upload, which it starts.
    pub(super) fn choose_dependency_command(&mut self, author: Author) -> Option<Command> {
        let random = &mut self.cluster.random;
        let (set, prefixes) = (choose(random, &[SETS[0], SETS[0], SETS[1]]), choose_some(random, &PREFIXES));
        let command = match random.random_range(0..100) {
            0 => put_large_set(set),
            43..55 if self.is_dense && random.random() => put_large_set_variant(set, random.random()),
            1..12 => put_set(set, &prefixes),
            12..30 => {
                let members = self.cluster.oracle.ledger.sets.get(set).into_iter().flat_map(|(_, members)| &**members);
                let removed = members.copied().take(random.random_range(0..2)).collect();
                let patch = AddressDelta { removed, added: parse_prefixes(&prefixes) };
                Command::PatchAddressSet { id: parse_id(set), patch }
            }
            30..38 => {
                let command = put_set(set, &prefixes);
                self.cluster.start_upload(if self.is_dense { add_delta_base(command) } else { command }, author);
                return None;
            }
            38..43 => Command::DeleteAddressSet { id: parse_id(set) },
            43..55 => self.choose_fleet_command(),
            55..59 => {
                let policy = choose(random, &POLICIES);
                let version = self.cluster.get_state().policies.get(policy)?.get_last_edit()?.base;
                Command::RollbackPolicy { id: parse_id(policy), version }
            }
            59..66 => Command::DeleteVm { id: parse_id(choose(random, &VMS)) },
            66..74 => {
                let mut commands = vec![put_policy(choose(random, &POLICIES), Edit::Patch, self.operation_count)];
                commands.extend(VMS[1..].iter().map(|vm| put_vm(vm, &choose_some(random, &POLICIES))));
                load_bulk(commands.into_iter().map(|command| self.vary_command(command)), None)
            }
            74..80 => {
                let command = put_policy(choose(random, &POLICIES), Edit::Patch, self.operation_count);
                let Command::PutPolicy { id, rules } = self.vary_command(command) else { unreachable!() };
                let address_sets = vec![(parse_id(set), parse_prefixes(&prefixes).into_iter().collect())];
                Command::EditBulk(BulkEdit { address_sets, policies: vec![(id, rules)], ..BulkEdit::default() })
            }
            80..86 => self.choose_transaction(),
            // A member that no host holds changes only its groups.
            _ => put_vm(choose(random, &[VMS[0], VMS[2], "unplaced", "unplaced"]), &choose_some(random, &POLICIES)),
        };
        Some(command)
    }
}
