//! Which processes get a witness's slot, and what a replacement costs.

use epochwall_lease::*;
use epochwall_protocol::Revision;
use epochwall_protocol::messages::{Member, SetKind};

use crate::world::{LEASE_MS, STORE_COUNT, World};

/// The first of the three witnesses that have slots, and the one without.
const FIRST: usize = STORE_COUNT;
const SPARE: usize = STORE_COUNT + 3;

fn start_world() -> World {
    let world = World::start(12, 4, 4);
    assert_eq!(list_members(&world), ["witness-3 3", "witness-4 4", "witness-5 5"]);
    assert!(matches!(world.table.get_slot_state(), SlotState::Fixed(_)));
    world
}

fn list_members(world: &World) -> Vec<String> {
    let members = world.table.get_current_members(SetKind::Dedicated).iter();
    members.map(|member| format!("{} {}", member.id, member.address)).collect()
}

/// Restarts the spare with the id of the first witness. Hosts reach the spare only at the address [`SPARE`].
fn start_successor(world: &mut World, address: usize, machine: MachineId) {
    let id = world.get_witness_id(FIRST);
    let node = &mut world.witnesses[SPARE];
    (node.member.id, node.member.address, node.machine) = (id, address.to_string(), machine);
    world.restart_witness(SPARE);
}

fn build_release(world: &World) -> LeaseCommand {
    let id = world.get_witness_id(FIRST);
    LeaseCommand::Slots(SlotCommand::Release { era: 0, registration: world.table.find_registration_revision(&id), id })
}

/// Leaves host 0 with the first two witnesses, which lose the store, and commits a change that it lacks.
fn isolate_host_with_majority(world: &mut World) {
    for (index, witness) in world.witnesses.iter_mut().enumerate() {
        let is_isolated = [FIRST, FIRST + 1].contains(&index);
        (witness.is_cut_from_store, witness.is_cut_from_hosts) = (is_isolated, !is_isolated);
    }
    world.hosts[0].is_cut_from_relays = true;
    world.run_for(2 * LEASE_MS);
    world.commit_change([0]);
}

#[test]
fn a_witness_without_a_slot_is_refused_and_replaces_no_dead_one() {
    let mut world = start_world();
    world.stop_witness(FIRST);
    world.run_for(15_000);
    assert_eq!(list_members(&world), ["witness-3 3", "witness-4 4", "witness-5 5"]);
    assert!(world.get_refusal(SPARE).unwrap().contains("witness-6 has no witness slot"));
    assert!(world.hosts.iter().all(|host| host.lapsed_ms == 0));
}

#[test]
fn a_second_machine_with_the_name_of_a_slot_answers_no_fence() {
    let mut world = start_world();
    isolate_host_with_majority(&mut world);
    start_successor(&mut world, FIRST, 100);
    world.run_for(4 * LEASE_MS);
    assert!(world.has_lease(0) && world.is_awaited(0));
    assert!(world.get_refusal(SPARE).unwrap().contains("registered on another machine"));
}

/// The second machine could then take the first one's name, and answer fences in its place.
#[test]
fn a_changed_address_admits_no_other_machine_until_the_slot_is_released() {
    let mut world = start_world();
    isolate_host_with_majority(&mut world);
    let slots = [(FIRST, SPARE), (FIRST + 1, FIRST + 1), (FIRST + 2, FIRST + 2)];
    let slots = slots.map(|(index, address)| (world.get_witness_id(index), address.to_string()));
    world.commit_command(&LeaseCommand::Slots(SlotCommand::Change(SlotList::from_witnesses(slots))));
    for address in [SPARE, FIRST] {
        start_successor(&mut world, address, 100);
        world.run_for(4 * LEASE_MS);
        assert!(world.has_lease(0) && world.is_awaited(0) && world.get_refusal(SPARE).is_some());
    }
    world.stop_witness(FIRST);
    start_successor(&mut world, SPARE, 100);
    world.commit_command(&build_release(&world));
    world.run_for(4 * LEASE_MS);
    assert!(!world.is_awaited(0) && world.get_refusal(SPARE).is_none());
}

#[test]
fn a_successor_waits_out_a_predecessor_that_was_stopped_after_its_start() {
    let mut world = start_world();
    isolate_host_with_majority(&mut world);
    start_successor(&mut world, FIRST, 100);
    world.run_for(2 * LEASE_MS);
    world.stop_witness(FIRST);
    world.commit_command(&build_release(&world));
    world.run_for(2 * LEASE_MS);
    assert!(!world.is_awaited(0) && world.get_refusal(SPARE).is_none());
}

#[test]
fn a_late_release_frees_no_slot_of_a_later_process_or_era() {
    let mut world = start_world();
    let (id, release) = (world.get_witness_id(FIRST), build_release(&world));
    world.restart_witness(FIRST);
    world.run_for(500);
    world.commit_command(&release);
    assert!(!world.table.is_slot_released(&id));
    let registration = world.table.find_registration_revision(&id);
    world.commit_command(&LeaseCommand::Slots(SlotCommand::Release { id: id.clone(), era: 1, registration }));
    assert!(!world.table.is_slot_released(&id));
    world.commit_command(&build_release(&world));
    assert!(world.table.is_slot_released(&id));
}

#[test]
fn a_witness_with_a_new_address_answers_for_its_old_one_only_on_the_same_machine() {
    for machine in [FIRST as MachineId, 100] {
        let mut world = start_world();
        world.hosts[0].is_paused = true;
        [FIRST, FIRST + 1].into_iter().for_each(|index| world.stop_witness(index));
        start_successor(&mut world, SPARE, machine);
        world.commit_change([0]);
        world.run_for(4 * LEASE_MS);
        if machine == 100 {
            assert!(world.is_awaited(0) && world.get_refusal(SPARE).unwrap().contains("advertises 6"));
            world.commit_command(&build_release(&world));
            world.run_for(4 * LEASE_MS);
        }
        assert!(!world.is_awaited(0));
        assert_eq!(list_members(&world), ["witness-3 6", "witness-4 4", "witness-5 5"]);
        assert_eq!(world.table.list_sets().len(), 2);
        assert!(world.hosts[1..].iter().all(|host| host.lapsed_ms == 0));
    }
}

#[test]
fn a_list_of_slots_is_validated() {
    let check_list = |text: &str| {
        let witnesses = text.split_whitespace().filter_map(|item| item.split_once('='));
        let witnesses = witnesses.map(|(id, address)| (id.parse().unwrap(), address.to_owned())).collect();
        SlotList::new(witnesses, &["store".parse().unwrap()])
            .map(|slots| slots.len())
            .map_err(|error| error.to_string())
    };
    assert_eq!([check_list(""), check_list("a=x:1 b=x:2 c=[::1]:3")], [Ok(0), Ok(3)]);
    for (text, expected) in [
        ("a=x:1 b=x:2", "2 witnesses are named"),
        ("a=x:1 b=x:2 a=x:3", "a is named more than once"),
        ("a=x:1 b=x:2 c=x:2", "has the address x:2"),
        ("a=x:1 b=x:2 store=x:3", "the id of a store node"),
        ("a=x:1 b=x:2 c=x", "expected the HOST:PORT"),
        ("a=x:1 b=x:2 c=x:0", "expected the HOST:PORT"),
        ("a=x:1 b=x:2 c=0.0.0.0:3", "expected the HOST:PORT"),
    ] {
        assert!(check_list(text).unwrap_err().contains(expected), "{text}");
    }
}

/// A deposed leader's disk may end with an uncommitted confirmation of the adopted slots.
#[test]
fn a_change_of_open_or_pending_slots_needs_every_voter() {
    for is_adopted in [false, true] {
        let mut table = LeaseTable::new(1, DEFAULT_LEASE);
        if is_adopted {
            table.apply(Revision(1), &LeaseCommand::Slots(SlotCommand::Adopt { settings_revision: Revision::ZERO }));
            assert!(matches!(table.get_slot_state(), SlotState::Pending { needs_every_voter: false, .. }));
        }
        let slots = SlotList::from_witnesses(["a", "b", "c"].map(|id| (id.parse().unwrap(), format!("{id}:1"))));
        table.apply(Revision(2), &LeaseCommand::Slots(SlotCommand::Change(slots.clone())));
        let expected = SlotState::Pending { slots, revision: Revision(2), needs_every_voter: true };
        assert_eq!(*table.get_slot_state(), expected);
    }
}

/// The registration may be an uncommitted entry of a deposed leader, whose successor has admitted another machine.
#[test]
fn a_recovery_relies_only_on_a_confirmed_machine() {
    for (confirmed_revision, is_expected) in [(1, false), (2, true)] {
        let mut table = LeaseTable::new(1, DEFAULT_LEASE);
        table.fix_slots(SlotList::from_witnesses(["a", "b", "c"].map(|id| (id.parse().unwrap(), format!("{id}:1")))));
        let member = Member { id: "a".parse().unwrap(), address: "a:1".into(), failure_domain: String::new() };
        let id = member.id.clone();
        let registration = LeaseCommand::Slots(SlotCommand::Register {
            member,
            kind: SetKind::Dedicated,
            nonce: 1,
            machine: Some(1),
            replaces: None,
        });
        table.apply(Revision(2), &registration);
        let confirmation = SlotCommand::ConfirmMachines { revision: Revision(confirmed_revision) };
        table.apply(Revision(3), &LeaseCommand::Slots(confirmation));
        table.announce_slots(Revision(4));
        table.apply(Revision(5), &registration);
        assert_eq!(table.is_process_registered(&id, 1), is_expected);
    }
}
