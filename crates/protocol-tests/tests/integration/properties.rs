//! Invariants over seeded random command sequences.

use std::collections::BTreeSet;

use az::Az;
use epochwall_policy::Reference;
use epochwall_protocol::content::DependencyId;
use epochwall_protocol::messages::GrantState;
use epochwall_protocol::{Epoch, SessionId};
use epochwall_state::command::{BulkVm, Command, Idempotency, Request};
use epochwall_state::{Decision, Detachment, State, Tables, Vm};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use crate::fixture::*;

const POLICIES: [&str; 4] = ["acme.web", "acme.db", "other.web", "shared"];
const VMS: [&str; 3] = ["vm", "vm-1", "vm-2"];

fn generate_request(state: &State, random: &mut StdRng) -> Request {
    let (policy, vm, host) =
        (*POLICIES.choose(random).unwrap(), *VMS.choose(random).unwrap(), random.random_range(0..3));
    let policy_count = random.random_range(0..3);
    let policies: Vec<_> = POLICIES.choose_multiple(random, policy_count).copied().collect();
    let grants = state.vms.get(vm).into_iter().flat_map(|vm| &vm.grants);
    let epoch = grants.choose(random).map_or(Epoch::ZERO, |grant| grant.epoch);
    let recent_revision = state.revision.saturating_sub(random.random_range(0..20));
    let command = match random.random_range(0..29) {
        0..3 => put_policy(policy, 0..random.random_range(0..4)),
        3 => Command::DeletePolicy { id: parse_id(policy) },
        4 => Command::RollbackPolicy { id: parse_id(policy), version: recent_revision },
        5 | 6 => put_vm(vm, &policies),
        7 => delete_vm(vm),
        8 | 9 => place_vm(vm, host, epoch),
        10 | 11 => prepare_migration(vm, host),
        12 => finish_migration(vm, epoch, *[Decision::Cutover, Decision::Abort].choose(random).unwrap()),
        13 | 14 => retire_grant(vm, epoch),
        15 | 16 => open_session(host, random.random_range(0..3), &[random.random_range(0..3)]),
        17 => Command::EndSession {
            host: host.az::<u32>(),
            session: state.get_session_id(host.az::<u32>()).unwrap_or(SessionId::ZERO),
        },
        18 => Command::Acknowledge { through: state.revision, except: vec![recent_revision] },
        19 | 20 => put_set(policy, (0..4).choose_multiple(random, policy_count)),
        21 => Command::DeleteAddressSet { id: parse_id(policy) },
        22 => set_fleet_policies(&policies),
        23..26 => put_referrer(policy, list_references().choose_multiple(random, policy_count)),
        26 | 27 => {
            let mut spec = build_member_spec(&policies, (0..3).choose_multiple(random, 2));
            spec.tenant = parse_id(["acme", "other"].choose(random).unwrap());
            Command::PutVm { id: parse_id(vm), spec }
        }
        _ => Command::BulkLoad {
            policies: vec![(parse_id(policy), build_rules(0..random.random_range(0..4)))],
            vms: vec![BulkVm { id: parse_id(vm), spec: build_spec(&policies), host: Some(parse_id(HOSTS[host])) }],
        },
    };
    let idempotency = Idempotency { key: random.random_range(0..50), fingerprint: random.random_range(0..2) };
    Request { idempotency: random.random_bool(0.1).then_some(idempotency), ..command.into() }
}

/// Sets have the same ids as policies.
fn list_references() -> impl Iterator<Item = Reference> {
    POLICIES.into_iter().flat_map(|id| [reference_set(id), reference_group(id)])
}

/// Compares each named group, and the hosts of each set and group, with a scan of the VMs.
fn assert_valid_references(state: &State) {
    for (vm_id, vm) in &state.vms {
        for (_, reference) in state
            .list_tiered_policies(vm_id, vm, &vm.spec.identity.primary_nic)
            .flat_map(|(_, _, rules)| rules.get_references().iter())
        {
            let id = DependencyId::resolve(reference, &vm.spec.tenant);
            let (hosts, members) = (state.list_hosts(&id), state.find_addresses(&id).unwrap());
            assert!(vm.grants.iter().all(|grant| hosts.contains(&grant.host)), "{id} has the hosts {hosts:?}");
            if let DependencyId::Group { policy, tenant } = &id {
                let specs = state.vms.values().map(|vm| &vm.spec).filter(|spec| spec.tenant == *tenant);
                let specs = specs.filter(|spec| spec.policies.contains(policy));
                let expected: BTreeSet<_> = specs.flat_map(|spec| spec.identity.iter_addresses()).copied().collect();
                assert!(members.content.iter().eq(expected), "{id} has {members:?}");
            }
        }
    }
}

fn describe_indexes(state: &State) -> String {
    let hosts = [0, 1, 2].map(|host| (state.get_session_id(host), state.get_host_vms(host)));
    let policies = POLICIES.map(|id| (state.count_policy_vms(id), state.list_policy_hosts(id).collect::<Vec<_>>()));
    let usage = ["acme", "other"].map(|tenant| state.get_usage(tenant));
    let tenant_vms = ["acme", "other"].map(|tenant| state.get_tenant_vms(&tenant.parse().unwrap()));
    let vms = (tenant_vms, state.get_migrating_vms());
    let referrers: Vec<Vec<_>> =
        list_references().map(|reference| state.list_referrers(&reference).collect()).collect();
    format!("{:?}", (hosts, policies, usage, vms, referrers, state.get_hosts_by_id(), state.get_revoked_grants()))
}

fn assert_valid_grants(state: &State) {
    for vm in state.vms.values() {
        let count = |states: &[GrantState]| vm.grants.iter().filter(|grant| states.contains(&grant.state)).count();
        assert!(vm.grants.is_sorted_by(|first, second| first.epoch < second.epoch), "{vm:?}");
        assert!(count(&[GrantState::Staged, GrantState::Pending]) <= 1, "{vm:?}");
        assert!(count(&[GrantState::Active, GrantState::Pending]) <= 1, "{vm:?}");
        assert!(count(&[GrantState::Active]) == 0 || count(&[GrantState::Revoked]) == 0, "{vm:?}");
        assert!(count(&[GrantState::Pending]) == 0 || vm.grants.len() > 1, "{vm:?}");
        assert!(vm.spec.list_policies().all(|id| state.policies.contains_key(id)), "{vm:?}");
    }
    for host in 0..3 {
        let placements = state.vms.values().filter_map(|vm| vm.get_placement());
        assert_eq!(state.count_placed_vms(host), placements.filter(|grant| grant.host == host).count());
        let mut grants = state.vms.values().flat_map(|vm| &vm.grants).filter(|grant| grant.host == host);
        assert!(grants.all(|grant| grant.epoch <= state.get_epoch_bound(host)));
    }
    assert!(state.get_revoked_grants().keys().all(|&host| state.get_session_id(host).is_some()));
}

/// A replica that loads a snapshot before any entry must stay identical to one that applied every entry.
#[test]
fn restored_replica_matches_and_a_refusal_changes_nothing() {
    let (mut accepted_count, mut refused_count) = (0, 0);
    for seed in 0..100 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut state = Fixture::new().state;
        for _ in 0..200 {
            let before = Tables::read_snapshot(&mut &encode_snapshot(&state)[..]).unwrap();
            let mut restored = State::from(before.clone());
            assert_eq!(describe_indexes(&restored), describe_indexes(&state), "seed {seed}");
            let request = generate_request(&state, &mut random);
            let (result, effects) = state.apply(TERM, Some(request.clone()));
            let restored_result = restored.apply(TERM, Some(Request::decode(&request.encode()).unwrap()));
            assert_eq!(format!("{restored_result:?}"), format!("{:?}", (&result, &effects)), "seed {seed}");
            assert!(encode_snapshot(&restored) == encode_snapshot(&state), "seed {seed}: {request:?}");
            assert_valid_grants(&state);
            assert_valid_references(&state);
            if result.is_ok() {
                accepted_count += 1;
            } else {
                refused_count += 1;
                assert_unchanged(&before, &state);
                assert!(effects.vms.is_empty() && effects.changed.is_empty() && effects.change.is_none());
            }
        }
        assert_valid_grants(&State::from(state.start_history(1 << 40)));
    }
    assert!(accepted_count > 5_000 && refused_count > 5_000, "{accepted_count} accepted, {refused_count} refused");
}

#[test]
fn large_bulk_loads_leave_the_indexes_that_a_snapshot_gives() {
    let mut fixture = Fixture::new();
    // The second load places VMs with the same specification and with another, changes placed ones, and creates more.
    for round in [0, 1] {
        let build_vm = |index: usize| {
            let policies = [&["acme.web"][..], &["acme.db", "acme.web"], &[]][(index + round * (index % 2)) % 3];
            let host = (round == 1 || index.is_multiple_of(5)).then(|| parse_id(HOSTS[index % 7 % 3]));
            BulkVm { id: parse_id(&format!("new-{index}")), spec: build_member_spec(policies, [index]), host }
        };
        fixture.accept(Command::BulkLoad { policies: Vec::new(), vms: (0..1000 << round).map(build_vm).collect() });
        assert_eq!(describe_indexes(&fixture.state), describe_indexes(&Tables::clone(&fixture.state).into()));
        assert_valid_grants(&fixture.state);
    }
    assert_eq!((0..3).map(|host| fixture.state.count_placed_vms(host)).sum::<usize>(), 2001);
    let ids = Vec::from_iter(fixture.state.vms.keys().cloned());
    ids.into_iter().for_each(|id| _ = fixture.accept(Command::DeleteVm { id }));
    assert_eq!(fixture.state.count_policy_vms("acme.web"), 0);
}

#[test]
fn bulk_load_creates_the_same_state_as_separate_puts_and_placements() {
    let mut separate = Fixture::new();
    separate.accept(put_vm("idle", &[]));
    separate.expire_session(2);
    separate.accept(Command::Acknowledge { through: separate.state.revision, except: Vec::new() });
    let (mut bulk, base_revision) = (separate.state.clone(), separate.state.revision);
    // New VMs on a live host, on a host without a session and on none; then an unplaced VM and a placed one that exist.
    let placements = [("live", Some(1)), ("dead", Some(2)), ("unplaced", None), ("idle", Some(1)), ("vm", Some(0))];
    let policies = ["acme.db", "other.web"];
    let build_vm = |(id, host): (_, Option<usize>)| BulkVm {
        id: parse_id(id),
        spec: build_spec(&policies),
        host: host.map(|host| parse_id(HOSTS[host])),
    };
    let vms = placements.map(build_vm).into();
    let command = Command::BulkLoad { policies: vec![(parse_id("other.web"), build_rules([3]))], vms };
    let (result, effects) = bulk.apply(TERM, Some(command.into()));
    result.unwrap();
    separate.accept(put_policy("other.web", [3]));
    for (id, host) in placements {
        separate.accept(put_vm(id, &policies));
        host.filter(|_| id != "vm").map(|host| separate.accept(place_vm(id, host, Epoch::ZERO)));
    }

    assert_eq!(describe_indexes(&bulk), describe_indexes(&separate.state));
    assert_eq!(bulk.vms.len(), separate.state.vms.len());
    for (id, vm) in &separate.state.vms {
        // The load does at one revision what the separate commands do at several.
        let mut expected = Vm::clone(vm);
        let grant_revisions = expected.grants.iter_mut().flat_map(|grant| [&mut grant.epoch.0, &mut grant.since.0]);
        let revisions = [&mut expected.spec_version.0, &mut expected.modified.0, &mut expected.latest_epoch.0];
        grant_revisions.chain(revisions).for_each(|revision| *revision = (*revision).min((base_revision + 1).0));
        let is_changed = |vm: &Vm| vm.revocations.as_ref().map(|record| record.has_changed_since(base_revision.0));
        let get_size = |vm: &Vm| vm.revocations.as_ref().map(|record| record.get_size_bytes());
        assert_eq!((is_changed(&bulk.vms[id]), get_size(&bulk.vms[id])), (is_changed(vm), get_size(vm)), "{id}");
        expected.revocations = bulk.vms[id].revocations.clone();
        assert_eq!(format!("{:?}", bulk.vms[id]), format!("{expected:?}"), "{id}");
    }
    let change = effects.change.unwrap();
    assert_eq!(
        (change.holders.to_vec(), change.detachments.last()),
        (vec![0, 1], Some(&Detachment::HostPolicy(parse_id("acme.web"), 0)))
    );
    assert!(
        placements
            .iter()
            .all(|&(id, host)| host.is_none_or(|host| effects.vms.contains(&(host.az::<u32>(), parse_id(id)))))
    );
}
