//! Nodes whose certificates have one id.

use epochwall_lease::{LeaseCommand, SlotCommand, SlotList, Witness, WitnessFeed, WitnessToStore};
use epochwall_protocol::Location;
use epochwall_protocol::messages::{Hello, Member, RelayToStore, SetKind};
use epochwall_state::command::Command;

use crate::fixture::parse_id;
use crate::leader_fixture::*;

#[test]
fn relays_with_one_id_are_both_listed_and_one_outlives_the_other() {
    for is_embedded in [false, true] {
        let mut fixture = LeaderFixture::new();
        let (link, term) = (2, fixture.get_leader().0.get_term());
        let has_relay = |fixture: &LeaderFixture, address: &str| {
            fixture.directory.relays.iter().any(|relay| relay.address == address)
        };
        fixture.node.handle_relay_link_opened(link, parse_id("relay-0"), is_embedded, fixture.now);
        let location = Location { address: "2".into(), failure_domain: String::new(), zone: None };
        fixture.send(
            link,
            RelayToStore::Hello(Hello { history: 1, term, location, capacity: 10, former_hosts: Default::default() }),
        );
        fixture.run_for(100);
        assert!(has_relay(&fixture, "0") && has_relay(&fixture, "2"));
        fixture.node.handle_link_closed(link, fixture.now);
        fixture.run_for(6_000);
        assert!(has_relay(&fixture, "0") && !has_relay(&fixture, "2"));
    }
}

#[test]
fn dedicated_witness_cannot_register_under_the_id_of_a_voter() {
    for (name, kind, is_accepted) in
        [("store-0", SetKind::Dedicated, false), ("store-0", SetKind::Store, true), ("other", SetKind::Dedicated, true)]
    {
        let mut fixture = LeaderFixture::new();
        let (link, id, term) = (2, parse_id(name), fixture.get_leader().0.get_term());
        fixture.node.handle_raft_status(Some(term), vec![parse_id("store-0")], fixture.now);
        let slots = SlotList::from_witnesses(["store-0", "other"].map(|id| (parse_id(id), "192.0.2.1:1".into())));
        fixture.commit(Command::Lease(LeaseCommand::Slots(SlotCommand::Change(slots))));
        fixture.run_for(100);
        let member = Member { id: id.clone(), address: "192.0.2.1:1".into(), failure_domain: "rack".into() };
        let mut witness = Witness::new(member, 0, 1, fixture.now);
        let table = fixture.get_state().leases.clone();
        let status = WitnessToStore::Status(witness.get_status(fixture.now));
        let update = WitnessFeed::default().handle_message(&table, &status).unwrap();
        let status = witness.handle_message(&update, fixture.now).unwrap();
        fixture.node.handle_witness_link_opened(link, id, kind);
        fixture.node.handle_witness_message(link, &status, fixture.now);
        fixture.poll();
        assert_eq!(fixture.get_state().leases.get_revision() > table.get_revision(), is_accepted, "{name} as {kind:?}");
    }
}
