//! Compares reconciliation with a model under random writes before and after a restore.
//!
//! The model is a store that has lost nothing, and gets the same requests as the restored one. Whatever distinguishes the
//! two must be listed, and a difference without an obstacle must make them equal.

use std::collections::BTreeMap;

use epochwall_encoding::Extension;
use epochwall_policy::{Id, NicIdentity};
use epochwall_protocol::messages::{Scope, VmSpec};
use epochwall_protocol::{Epoch, HostIndex};
use epochwall_state::command::{Command, LostWrite, Refusal, Request};
use epochwall_state::reconciliation::{Difference, DifferenceKind};
use epochwall_state::{FleetWrite, NicEdit, PolicyLists, State, Tables, VmEdit};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::doubtful_differences::{Fleet, restore_state};
use super::{HISTORY, reconcile_vm};
use crate::fixture::*;

const SEED_COUNT: u64 = 20_000;
const POLICIES: [&str; 2] = ["acme.web", "acme.db"];
const NICS: [&str; 2] = ["a", "b"];

/// What a client asks for. It reads the epoch and the list of NICs from the store that it talks to.
#[derive(Clone, Debug)]
enum Write {
    Edit(VmEdit, Option<Id>),
    EditNics(NicEdit),
    /// Sends the whole list of NICs, to give one an address that no earlier write has used.
    Readdress(Id, usize),
    Place(usize),
    Unplace,
    Delete,
}

impl Write {
    fn build_command(&self, state: &State) -> Option<Command> {
        let (id, vm) = (parse_id("vm"), state.get_vm("vm"));
        let expected_epoch = vm.map_or(Epoch::ZERO, |vm| vm.latest_epoch);
        Some(match self.clone() {
            Self::Edit(edit, tenant) => Command::EditVm { id, edit: Box::new(edit), tenant },
            Self::EditNics(edit) => Command::EditNics { id, edit: Box::new(edit) },
            Self::Readdress(nic, number) => {
                let mut nics = vm?.spec.identity.additional_nics.clone();
                nics.iter_mut().find(|(id, _)| *id == nic)?.1.addresses = vec![build_address(number)];
                nics.iter_mut().for_each(|(_, nic)| (nic.network, nic.policies) = Default::default());
                let edit = VmEdit { additional_nics: Some(nics), ..VmEdit::default() };
                Command::EditVm { id, edit: Box::new(edit), tenant: None }
            }
            Self::Place(host) => place_vm("vm", host, expected_epoch),
            Self::Unplace => Command::UnplaceVm { id, expected_epoch },
            Self::Delete => delete_vm("vm"),
        })
    }

    /// Returns the next state, unless the store refuses the write. "Not found" is a success for a removal.
    fn apply_to(&self, state: &State) -> Option<State> {
        let mut next = state.clone();
        match (next.apply(TERM, Some(self.build_command(state)?.into())).0, self) {
            (Ok(_), _) | (Err(Refusal::VmNotFound(_)), Self::Unplace | Self::Delete) => Some(next),
            (Err(Refusal::UnknownNic { .. }), Self::EditNics(edit)) if !edit.removed.is_empty() => Some(next),
            (Err(_), _) => None,
        }
    }
}

struct Generator {
    random: StdRng,
    address_count: usize,
}

impl Generator {
    fn choose_id(&mut self, ids: &[&str]) -> Id {
        parse_id(ids.choose(&mut self.random).unwrap())
    }

    fn choose_subset(&mut self, ids: &[&str]) -> Vec<Id> {
        ids.iter().filter(|_| self.random.random()).map(|id| parse_id(id)).collect()
    }

    fn choose_optional<T>(&mut self, choose: impl FnOnce(&mut Self) -> T) -> Option<T> {
        self.random.random::<bool>().then(|| choose(self))
    }

    fn choose_list(&mut self) -> Option<Vec<Id>> {
        self.choose_optional(|this| this.choose_subset(&POLICIES))
    }

    /// The networks of different NICs differ, so that their lists may.
    fn choose_network(&mut self, nic: &str) -> Option<Option<Id>> {
        self.choose_optional(|this| this.choose_optional(|_| parse_id(&format!("network-{nic}"))))
    }

    fn choose_nic_fields(&mut self, nic: &str) -> VmEdit {
        VmEdit {
            source_check: self.choose_optional(|this| this.random.random()),
            serves_dhcp: self.choose_optional(|this| this.random.random()),
            network: Extension(self.choose_network(nic)),
            ..VmEdit::default()
        }
    }

    fn choose_replacement(&mut self) -> VmEdit {
        let (mut spec, mut cleared_networks) = (build_spec(&[]), Vec::new());
        let form = self.random.random_range(0..3);
        for id in self.choose_subset(&NICS) {
            let mut nic = NicIdentity { source_check: self.random.random(), ..NicIdentity::default() };
            match self.choose_network(id.as_str()) {
                Some(None) => cleared_networks.push(id.clone()),
                network => nic.set_network(network.flatten()),
            }
            nic.set_policies((form == 0).then(|| self.choose_subset(&POLICIES)));
            spec.identity.additional_nics.push((id, nic));
        }
        (spec.policies, spec.operator_policies) = (self.choose_subset(&POLICIES), self.choose_subset(&["quarantine"]));
        let is_shared = form == 1 || spec.identity.additional_nics.is_empty();
        VmEdit {
            network: Extension(self.choose_network("primary")),
            log_drops: Extension::NONE,
            policy_lists: Extension(is_shared.then_some(PolicyLists::Shared)),
            cleared_networks: Extension::new(cleared_networks),
            ..build_exact_edit(spec)
        }
    }

    fn choose_write(&mut self) -> Write {
        let (nic, tenant) = (self.choose_id(&NICS), self.choose_optional(|_| parse_id("acme")));
        let choose_form =
            |this: &mut Self| *[PolicyLists::Shared, PolicyLists::PerNic].choose(&mut this.random).unwrap();
        match self.random.random_range(0..20) {
            0 if self.random.random() => {
                Write::Edit(VmEdit { tenant: Some(self.choose_id(&["acme", "other"])), ..VmEdit::default() }, None)
            }
            0..2 => {
                let operator_policies = self.choose_optional(|this| this.choose_subset(&["quarantine"]));
                Write::Edit(VmEdit { operator_policies, ..self.choose_nic_fields("primary") }, None)
            }
            2..6 => {
                let (policies, policy_lists) = (self.choose_list(), Extension(self.choose_optional(choose_form)));
                Write::Edit(VmEdit { policies, policy_lists, ..VmEdit::default() }, tenant)
            }
            6..8 => {
                let nic_policies = Extension::new(Box::new((nic, self.choose_subset(&POLICIES))));
                let policy_lists = Extension(self.choose_optional(|_| PolicyLists::PerNic));
                Write::Edit(VmEdit { nic_policies, policy_lists, ..VmEdit::default() }, tenant)
            }
            8..12 => {
                let nic_policies = Extension(self.choose_list().map(|list| Box::new((nic.clone(), list))));
                let fields = VmEdit { nic_policies, ..self.choose_nic_fields(nic.as_str()) };
                Write::EditNics(NicEdit { removed: Vec::new(), nic: Some(nic), fields })
            }
            12 => Write::EditNics(NicEdit { removed: vec![nic], ..NicEdit::default() }),
            13 => {
                self.address_count += 1;
                Write::Readdress(nic, self.address_count)
            }
            14..16 => Write::Edit(self.choose_replacement(), None),
            16..18 => Write::Place(self.random.random_range(0..HOSTS.len())),
            18 => Write::Unplace,
            _ if self.random.random_ratio(1, 4) => Write::Delete,
            _ => Write::Place(0),
        }
    }

    fn apply_writes(&mut self, mut state: State, count: usize, is_allowed: impl Fn(&Write) -> bool) -> State {
        for write in Vec::from_iter((0..count).map(|_| self.choose_write())).iter().filter(|write| is_allowed(write)) {
            state = write.apply_to(&state).unwrap_or(state);
        }
        state
    }

    fn choose_fleet_write(&mut self) -> FleetWrite {
        let policies = self.choose_subset(&POLICIES);
        let scopes = self.choose_optional(|this| {
            let choose_scope = |policy: &Id| {
                let basis_points = *[None, None, Some(500), Some(5_000)].choose(&mut this.random).unwrap();
                Some((policy.clone(), Scope::Fraction { basis_points: basis_points? }))
            };
            policies.iter().filter_map(choose_scope).collect()
        });
        FleetWrite { policies, scopes, revert_after_ms: self.random.random_ratio(1, 4).then_some(1_000) }
    }
}

/// Returns the edit that the API makes of a plan's `spec`.
fn build_exact_edit(VmSpec { tenant, operator_policies, policies, identity }: VmSpec) -> VmEdit {
    let nic = identity.primary_nic.clone();
    VmEdit {
        can_create: true,
        tenant: Some(tenant),
        operator_policies: Some(operator_policies),
        policies: Some(policies),
        network: Extension::new(nic.get_network().cloned()),
        mac: Some(nic.mac),
        addresses: Some(nic.addresses),
        source_check: Some(nic.source_check),
        additional_macs: Some(nic.additional_macs),
        dhcp_servers: Some(nic.dhcp_servers),
        serves_dhcp: Some(nic.serves_dhcp),
        advertises_routers: Some(nic.advertises_routers),
        log_drops: Extension::new(identity.logs_drops()),
        policy_lists: Extension((!identity.has_nic_policies()).then_some(PolicyLists::Shared)),
        cleared_networks: Extension::new(identity.additional_nics.iter().map(|(id, _)| id.clone()).collect()),
        additional_nics: Some(identity.additional_nics),
        ..VmEdit::default()
    }
}

/// Gives each NIC the list that applies to it, or with `has_lists` false none, and sorts the NICs.
fn normalize_spec(original: &VmSpec, has_lists: bool) -> VmSpec {
    let mut spec = original.clone();
    for (_, nic) in &mut spec.identity.additional_nics {
        let list = original.get_nic_policies(nic).to_vec();
        nic.set_policies(has_lists.then_some(list));
    }
    spec.policies.retain(|_| has_lists);
    spec.identity.additional_nics.sort_by(|left, right| left.0.cmp(&right.0));
    spec
}

fn describe_vm(state: &State) -> Option<(VmSpec, Option<HostIndex>)> {
    state.get_vm("vm").map(|vm| (normalize_spec(&vm.spec, true), vm.get_placement().map(|grant| grant.host)))
}

fn apply_difference(fixture: &mut Fixture, Difference { kind, host, spec, .. }: Difference) {
    if let Some(edit) = spec.map(|spec| Box::new(build_exact_edit(spec))) {
        let write = if kind == DifferenceKind::Created { LostWrite::Create(edit) } else { LostWrite::Edit(edit) };
        fixture.accept(reconcile_vm("vm", write));
    }
    if let Some(host) = host.filter(|_| kind != DifferenceKind::Changed) {
        fixture.accept(reconcile_vm("vm", super::build_placement(host as usize)));
    }
}

/// Returns the name of the outcome.
fn check_vm_history(seed: u64) -> &'static str {
    let mut generator = Generator { random: StdRng::seed_from_u64(seed), address_count: 0 };
    let mut source = Fixture::new();
    source.accept(put_policy("quarantine", [3]));
    let is_creation_lost = seed.is_multiple_of(8);
    let mut backup =
        generator.apply_writes(source.state, 6, |write| matches!(write, Write::Edit(..) | Write::EditNics(_)));
    if is_creation_lost {
        let mut fixture = Fixture { state: backup, ..source };
        fixture.accept(delete_vm("vm"));
        fixture.accept(retire_grant("vm", fixture.first_epoch));
        backup = fixture.state;
    }
    let mut model = backup.clone();
    if is_creation_lost {
        model = Write::Edit(generator.choose_replacement(), None).apply_to(&model).unwrap();
        model = Write::Place(1).apply_to(&model).unwrap();
    }
    // Hosts know only the VMs that are placed, and an unclaimed VM is always blocked.
    model = generator.apply_writes(model, 4, |write| !matches!(write, Write::Unplace | Write::Delete));
    let fleet = Fleet::default().record_history(&model);
    let mut fixture = restore_state(&backup, HISTORY.0);
    let mut writes = Vec::new();
    for _ in 0..generator.random.random_range(0..6) {
        let write = generator.choose_write();
        let Some((restored, next_model)) = write.apply_to(&fixture.state).zip(write.apply_to(&model)) else { continue };
        // A split does nothing to a VM without additional NICs. The restored store rightly keeps its copy of the shared list.
        let has_nics =
            |state: &State| state.get_vm("vm").is_some_and(|vm| !vm.spec.identity.additional_nics.is_empty());
        let is_split =
            |write: &Write| matches!(write, Write::Edit(edit, _) if *edit.policy_lists == Some(PolicyLists::PerNic));
        if has_nics(&model) || !has_nics(&next_model) || !has_nics(&fixture.state) || !writes.iter().any(is_split) {
            (fixture.state, model) = (restored, next_model);
            writes.push(write);
        }
    }
    fixture.state = Tables::read_snapshot(&mut &encode_snapshot(&fixture.state)[..]).unwrap().into();

    let list_differences = |fixture: &Fixture| fleet.compare(fixture).list_differences();
    let (expected, context) = (describe_vm(&model), || format!("seed {seed}, after {writes:?}"));
    let outcome = match list_differences(&fixture).pop() {
        None => "unlisted",
        Some(difference) if difference.obstacle.is_none() => {
            apply_difference(&mut fixture, difference);
            "applied"
        }
        Some(difference) => {
            let (spec, host) = expected.clone().unwrap();
            let proposal = difference.spec.unwrap();
            let has_list = |(_, nic): &(Id, NicIdentity)| nic.policies.is_some();
            let nics = &proposal.identity.additional_nics;
            assert!(nics.iter().all(has_list) || !nics.iter().any(has_list), "{}", context());
            // After a `PUT`, a NIC that is added again cannot be told from the lost one, whose network is then proposed.
            if !writes.iter().any(|write| matches!(write, Write::Edit(edit, _) if edit.can_create)) {
                assert_eq!(normalize_spec(&proposal, false), normalize_spec(&spec, false), "{}", context());
            }
            // The obstacle's advice.
            fixture.state = Write::Edit(build_exact_edit(spec), None).apply_to(&fixture.state).unwrap();
            for difference in list_differences(&fixture) {
                assert_eq!(
                    (difference.kind, difference.host, &difference.obstacle),
                    (DifferenceKind::Moved, host, &None)
                );
                apply_difference(&mut fixture, difference);
            }
            "blocked"
        }
    };
    assert_eq!(describe_vm(&fixture.state), expected, "{outcome}, {}", context());
    assert_eq!(list_differences(&fixture), [], "{outcome}, {}", context());
    outcome
}

fn apply_fleet_write(state: &mut State, mut write: FleetWrite, copied_policy: Option<&Id>) {
    let mut expected_version = None;
    // As the command does for a policy without `--scope`.
    if let Some((scopes, policy)) = write.scopes.as_mut().zip(copied_policy.filter(|id| write.policies.contains(id))) {
        scopes.remove(policy);
        scopes.extend(state.fleet.get_scope(policy).map(|scope| (policy.clone(), scope.clone())));
        expected_version = Some(state.fleet.version);
    }
    let request = Request { expected_version, ..Command::WriteFleetPolicies(Box::new(write)).into() };
    state.apply(TERM, Some(request)).0.unwrap();
}

fn expire_revert(state: &mut State) {
    let _ = state.apply(TERM, Some(Command::RevertFleetPolicies { version: state.fleet.version }.into()));
}

fn check_fleet_history(seed: u64) -> &'static str {
    let mut generator = Generator { random: StdRng::seed_from_u64(seed), address_count: 0 };
    let mut choose_confirmed_write = || FleetWrite { revert_after_ms: None, ..generator.choose_fleet_write() };
    let mut model = Fixture::new().state;
    apply_fleet_write(&mut model, choose_confirmed_write(), None);
    let mut fixture = restore_state(&model, HISTORY.0);
    (0..2).for_each(|_| apply_fleet_write(&mut model, choose_confirmed_write(), None));
    let fleet = Fleet::default().record_history(&model);
    for _ in 0..generator.random.random_range(0..4) {
        let write = generator.choose_fleet_write();
        let copied_policy = generator.choose_optional(|this| this.choose_id(&POLICIES));
        let is_timed = write.revert_after_ms.is_some();
        let is_expired = is_timed && generator.random.random();
        for state in [&mut fixture.state, &mut model] {
            apply_fleet_write(state, write.clone(), copied_policy.as_ref());
            if is_expired {
                expire_revert(state);
            }
        }
        // Whether a later write would keep or replace a pending revert depends on the list that it finds.
        if is_timed && !is_expired {
            break;
        }
    }
    fixture.state = Tables::read_snapshot(&mut &encode_snapshot(&fixture.state)[..]).unwrap().into();
    if fleet.compare(&fixture).are_fleet_policies_outdated() {
        let write =
            FleetWrite { policies: vec![parse_id(POLICIES[0])], scopes: Some([].into()), revert_after_ms: None };
        apply_fleet_write(&mut fixture.state, write, None);
        assert!(!fleet.compare(&fixture).are_fleet_policies_outdated(), "seed {seed}");
        return "outdated";
    }
    for _ in 0..2 {
        let [actual, expected] = [&fixture.state, &model].map(|state| (&state.fleet.policies, &state.fleet.scopes));
        assert_eq!(actual, expected, "seed {seed}");
        [&mut fixture.state, &mut model].into_iter().for_each(expire_revert);
    }
    "current"
}

/// Also asserts that the seeds reach each of `outcome_count` outcomes often.
fn check_seeds(check_history: fn(u64) -> &'static str, outcome_count: usize) {
    let mut counts = BTreeMap::<_, u64>::new();
    (0..SEED_COUNT).for_each(|seed| *counts.entry(check_history(seed)).or_default() += 1);
    assert!(counts.len() == outcome_count && counts.values().all(|&count| count > SEED_COUNT / 10), "{counts:?}");
}

#[test]
fn reconciled_vm_equals_that_of_a_store_which_has_lost_nothing() {
    check_seeds(check_vm_history, 3);
}

#[test]
fn fleet_list_is_outdated_unless_it_equals_that_of_a_store_which_has_lost_nothing() {
    check_seeds(check_fleet_history, 2);
}
