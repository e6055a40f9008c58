//! The slots and keys of zone witnesses.

use std::time::Duration;

use epochwall_lease::{
    LeaseCommand, LeaseTable, Renewer, RenewerAction, SlotCommand, SlotCommandError, SlotList, SlotListError, Witness,
    WitnessFeed, WitnessSlot, WitnessToStore,
};
use epochwall_protocol::messages::{Member, SetKind};
use epochwall_protocol::{Revision, SessionId, Time};

fn create_slots(counts: &[(&str, usize)]) -> Result<SlotList, SlotListError> {
    let ids = counts.iter().flat_map(|&(zone, count)| (0..count).map(move |index| (zone, format!("{zone}-{index}"))));
    let slots = ids.map(|(zone, id)| WitnessSlot {
        id: id.parse().unwrap(),
        address: format!("{id}:1"),
        zone: Some(zone.into()),
    });
    SlotList::from_zone_slots(slots.collect(), &[])
}

fn create_table() -> LeaseTable {
    let mut table = LeaseTable::new(1, Duration::from_secs(5));
    table.fix_slots(create_slots(&[("east", 3), ("west", 3)]).unwrap());
    table
}

#[test]
fn each_of_several_zones_needs_three_or_five_slots_which_no_entry_changes() {
    assert_eq!(create_slots(&[("east", 3), ("west", 5)]).unwrap().len(), 8);
    assert_eq!(create_slots(&[("east", 3)]), Err(SlotListError::WrongNumberOfZones(1)));
    let expected = SlotListError::WrongZoneCount { zone: "west".into(), count: 2 };
    assert_eq!(create_slots(&[("east", 3), ("west", 2)]), Err(expected));
    let change = SlotCommand::Change(SlotList::default());
    assert_eq!(create_table().check_slot_command(&change), Err(SlotCommandError::FixedZones));
    assert_eq!(Vec::from_iter(create_table().start_history(1_000).list_zones()), ["east", "west"]);
}

#[test]
fn witness_accepts_only_the_keys_of_its_zone() {
    let mut table = create_table();
    let member = Member { id: "east-0".parse().unwrap(), address: "east-0:1".into(), failure_domain: String::new() };
    for command in [
        LeaseCommand::InstallSecret([1; 32]),
        LeaseCommand::RegisterWitness { id: member.id.clone(), nonce: 1, replaces: None },
        LeaseCommand::InstallSet { id: Revision(2), kind: SetKind::Dedicated, members: vec![member.clone()] },
    ] {
        table.apply(table.get_revision() + 1, &command);
    }
    let is_approved = |zone| {
        let mut witness = Witness::new(member.clone(), 0, 1, Time::ZERO);
        let status = WitnessToStore::Status(witness.get_status(Time::ZERO));
        witness.handle_message(&WitnessFeed::default().handle_message(&table, &status).unwrap(), Time::ZERO);
        let mut terms = table.get_bound_terms(0, SessionId(1), zone).unwrap();
        // The agent asks this witness whatever its zone.
        terms.zone.iter_mut().for_each(|zone| zone.witnesses.push(member.id.clone()));
        let mut renewer = Renewer::new(terms, table.get_witness_view());
        renewer.handle_timeout(Revision(3), Time::from_secs(1));
        let Some(RenewerAction::Send { datagram, .. }) = renewer.poll_action() else { panic!("no request is due") };
        witness.handle_datagram(&datagram, Time::from_secs(1)).is_some()
    };
    assert_eq!([Some("east"), Some("west"), None].map(is_approved), [true, false, false]);
}
