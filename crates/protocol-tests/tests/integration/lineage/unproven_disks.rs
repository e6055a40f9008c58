//! What a history without entries, a log from before the witness slots, and an incomplete backup prove.

use super::*;

fn create_witness(index: u64, machine: MachineId) -> Witness {
    let id = format!("witness-{index}");
    Witness::new(
        Member { id: parse_id(&id), address: format!("{id}:7400"), failure_domain: id },
        machine,
        50 + index,
        Time::ZERO,
    )
}

#[test]
fn a_history_without_entries_feeds_no_witness() {
    let source = World::start().get_state().clone();
    let history = source.revision.0 + (1 << 30);
    for tables in [Tables::new(history, LEASE), source.start_history(history)] {
        let mut node = create_node();
        node.restore_state(tables.into());
        node.handle_witness_link_opened(0, parse_id("witness-0"), SetKind::Dedicated);
        node.handle_witness_message(
            0,
            &WitnessToStore::Status(create_witness(0, 0).get_status(Time::ZERO)),
            Time::ZERO,
        );
        let is_update = |action| matches!(action, StoreAction::SendToWitness(_, StoreToWitness::Update(_)));
        assert!(!std::iter::from_fn(|| node.poll_action(Time::ZERO)).any(is_update));
    }
}

/// A store node of release 0.4 passes such a table to the witnesses.
#[test]
fn the_table_of_a_history_without_entries_stops_nothing() {
    let mut world = World::start();
    let history = world.get_state().revision.0 + (1 << 30);
    let status = world.witnesses[0].get_status(world.now);
    let status = WitnessStatus { table: Some((history, Revision::ZERO)), era: 0, ..status };
    world.node.handle_witness_message(0, &WitnessToStore::Status(status), world.now);
    world.run_for(LEASE / 10);
    assert_eq!(world.get_suspension(), None);
}

/// Returns a recovery, with restarted witnesses, of a log that has a dedicated set and open slots.
fn recover_open_slots(state: State) -> World {
    let mut world = World::start_from(Fixture::new().state);
    let members = world.get_state().leases.get_current_members(SetKind::Dedicated).to_vec();
    let mut tables = Tables::clone(&state);
    for member in &members {
        let registration = LeaseCommand::RegisterWitness { id: member.id.clone(), nonce: 1, replaces: None };
        tables.leases.apply(tables.revision, &registration);
    }
    let installation = LeaseCommand::InstallSet { id: tables.revision, kind: SetKind::Dedicated, members };
    tables.leases.apply(tables.revision, &installation);
    world.witnesses = (0..3).map(|index| create_witness(index, index)).collect();
    world.elect(tables.into(), RECOVERY_TERM);
    world.commit(Command::RaiseFeatureLevel);
    world
}

#[test]
fn hosts_that_return_replace_the_attestation_only_for_a_log_from_before_slots() {
    for (is_before_slots, returned_count) in [(true, 3), (true, 2), (false, 3)] {
        let state = Fixture::new().state;
        let mut world = recover_open_slots(if is_before_slots { lower_to_level_3(state) } else { state });
        (0..returned_count).for_each(|host| world.report(host, world.get_state().get_position()));
        world.run_for(4 * LEASE);
        match (is_before_slots, returned_count) {
            (true, 3) => assert_eq!(world.get_suspension(), None),
            _ => assert!(matches!(world.get_suspension(), Some(Suspension::OpenSlots { .. }))),
        }
    }
}

#[test]
fn a_recovery_admits_the_machines_of_a_restores_source_to_vacant_slots() {
    for (machine, is_admitted) in [(0, true), (1, false)] {
        let mut world = World::start();
        let source = world.get_state().clone();
        let mut tables = source.clone().start_history(source.revision.0 + (1 << 30));
        tables.leases.inherit_machines(&source.leases);
        let mut state = State::from(Tables::read_snapshot(&mut &encode_snapshot(&tables)[..]).unwrap());
        let _ = state.apply(TERM, None);
        world.witnesses = (0..3).map(|index| create_witness(index, machine)).collect();
        world.elect(state, RECOVERY_TERM);
        world.run_for(LEASE);
        assert_eq!(world.witnesses.iter().all(|witness| witness.get_phase() == WitnessPhase::Active), is_admitted);
    }
}

#[test]
fn a_backup_that_lacks_or_repeats_a_record_is_refused() {
    let backup = encode_snapshot(World::start().get_state());
    let mut start = 20;
    while let Some(length) = backup[start..].first_chunk().map(|bytes| u32::from_le_bytes(*bytes)) {
        let end = start + 8 + length as usize;
        assert!(Tables::read_snapshot(&mut &[&backup[..start], &backup[end..]].concat()[..]).is_err(), "{start}");
        let repeated = Tables::read_snapshot(&mut &[&backup[..end], &backup[start..]].concat()[..]);
        assert!(repeated.is_err() || end == backup.len(), "{start}");
        start = end;
    }
}
