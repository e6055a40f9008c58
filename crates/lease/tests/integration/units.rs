//! Single rules of the table, the witness and the renewer.

use std::time::Duration;

use epochwall_lease::*;
use epochwall_protocol::messages::{Member, SetKind};
use epochwall_protocol::{Revision, SessionId, Time};

const LEASE: Duration = Duration::from_secs(2);
const SESSION: u64 = 1;

/// One witness that is the only member of the only set.
struct Fixture {
    table: LeaseTable,
    witness: Witness,
    feed: WitnessFeed,
}

fn create_member() -> Member {
    Member { id: "witness-0".parse().unwrap(), address: "192.0.2.1:1".into(), failure_domain: "rack".into() }
}

fn create_registration(nonce: u64, replaces: Option<u64>) -> LeaseCommand {
    LeaseCommand::RegisterWitness { id: create_member().id, nonce, replaces: replaces.map(Revision) }
}

impl Fixture {
    fn new() -> Self {
        let witness = Witness::new(create_member(), 0, 1, Time::ZERO);
        let mut fixture = Self { table: LeaseTable::new(1, LEASE), witness, feed: WitnessFeed::default() };
        fixture.apply_command(LeaseCommand::InstallSecret([1; 32]));
        fixture.apply_command(create_registration(1, None));
        fixture.apply_command(LeaseCommand::InstallSet {
            id: Revision(2),
            kind: SetKind::Store,
            members: vec![create_member()],
        });
        fixture
    }

    fn apply_command(&mut self, command: LeaseCommand) -> StoreToWitness {
        self.table.apply(self.table.get_revision() + 1, &command);
        let status = WitnessToStore::Status(self.witness.get_status(Time::ZERO));
        let message = self.feed.handle_message(&self.table, &status).unwrap();
        self.witness.handle_message(&message, Time::ZERO);
        message
    }

    fn create_renewer(&self) -> Renewer {
        Renewer::new(self.table.get_session_terms(0, SessionId(SESSION)).unwrap(), self.table.get_witness_view())
    }

    fn query_host(&mut self, now: Time) -> Option<HostAnswer> {
        match self.witness.handle_message(&StoreToWitness::Query(vec![0].into()), now)? {
            WitnessToStore::Answer(answer) => Some(answer.hosts[0]),
            _ => None,
        }
    }

    fn renew_lease(&mut self, renewer: &mut Renewer, revision: u64, now: Time) -> Option<RenewerAction> {
        let reply = self.witness.handle_datagram(&create_request(renewer, revision, now), now)?;
        renewer.handle_datagram(&reply, now);
        renewer.poll_action()
    }
}

fn create_request(renewer: &mut Renewer, revision: u64, now: Time) -> Datagram {
    renewer.handle_timeout(Revision(revision), now);
    let Some(RenewerAction::Send { datagram, .. }) = renewer.poll_action() else { panic!("no request is due") };
    datagram
}

fn list_damaged_copies(datagram: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let flip_bit = |bit: usize| {
        let mut copy = datagram.to_vec();
        copy[bit / 8] ^= 1 << (bit % 8);
        copy
    };
    let truncated = (0..datagram.len()).map(|length| datagram[..length].to_vec());
    (0..datagram.len() * 8).map(flip_bit).chain(truncated).chain([[datagram, &[0]].concat()])
}

#[test]
fn damaged_and_reflected_datagrams_are_ignored() {
    let mut fixture = Fixture::new();
    let mut renewer = fixture.create_renewer();
    let request = create_request(&mut renewer, 0, LEASE);
    assert!(list_damaged_copies(&request).all(|copy| fixture.witness.handle_datagram(&copy, LEASE).is_none()));
    let reply = fixture.witness.handle_datagram(&request, LEASE).unwrap();
    assert_eq!(fixture.witness.handle_datagram(&reply, LEASE), None);
    list_damaged_copies(&reply).chain([request.to_vec()]).for_each(|copy| renewer.handle_datagram(&copy, LEASE));
    assert_eq!(renewer.poll_action(), None);
    renewer.handle_datagram(&reply, LEASE * 3 / 2);
    assert_eq!(renewer.poll_action(), Some(RenewerAction::ExtendLease(2 * LEASE)));
}

#[test]
fn a_repeated_request_neither_ends_the_silence_nor_prolongs_the_wait() {
    let mut fixture = Fixture::new();
    let request = create_request(&mut fixture.create_renewer(), 0, LEASE);
    assert!(fixture.witness.handle_datagram(&request, LEASE).is_some());
    assert_eq!(fixture.witness.handle_datagram(&request, 3 * LEASE), None);
    let answer = fixture.query_host(3 * LEASE).unwrap();
    assert_eq!([answer.silence, answer.wait], [2 * LEASE, Duration::ZERO]);
}

#[test]
fn a_repeated_approval_of_one_witness_is_no_majority() {
    let mut fixture = Fixture::new();
    let members = Vec::from_iter((0..3).map(|index| Member {
        id: format!("witness-{index}").parse().unwrap(),
        address: format!("192.0.2.{}:1", index + 1),
        ..create_member()
    }));
    fixture.apply_command(LeaseCommand::InstallSet { id: Revision(3), kind: SetKind::Store, members });
    let (mut renewer, mut replies) = (fixture.create_renewer(), Vec::new());
    // A retry asks every member.
    for now in [LEASE, LEASE * 3 / 2] {
        renewer.handle_timeout(Revision(4), now);
        while let Some(RenewerAction::Send { datagram, .. }) = renewer.poll_action() {
            replies.extend(fixture.witness.handle_datagram(&datagram, now));
        }
    }
    assert!(fixture.witness.get_counters().approved > 0);
    replies.iter().chain(&replies).for_each(|reply| renewer.handle_datagram(reply, LEASE * 3 / 2));
    assert_eq!(renewer.get_lease_deadline(), Time::ZERO);
}

#[test]
fn a_refused_renewer_retries_as_soon_as_it_meets_the_floor_and_stops_when_barred() {
    let mut fixture = Fixture::new();
    let mut renewer = fixture.create_renewer();
    fixture.apply_command(LeaseCommand::RaiseFloors(vec![(
        0,
        Floor { session: SessionId(SESSION), revision: Revision(9) },
    )]));
    assert_eq!(fixture.renew_lease(&mut renewer, 8, LEASE), Some(RenewerAction::RequireRevision(Revision(9))));
    assert!(!renewer.needs_relay_contact(Revision(8)) && renewer.needs_relay_contact(Revision(9)));
    renewer.record_relay_contact(Revision(9));
    assert_eq!(fixture.renew_lease(&mut renewer, 9, LEASE), Some(RenewerAction::ExtendLease(2 * LEASE)));
    fixture.apply_command(LeaseCommand::RaiseFloors(vec![(0, Floor::from_barred_session(SessionId(SESSION)))]));
    fixture.apply_command(LeaseCommand::RaiseFloors(vec![(
        0,
        Floor { session: SessionId(SESSION), revision: Revision(9) },
    )]));
    assert_eq!(fixture.renew_lease(&mut renewer.clone(), u64::MAX, 2 * LEASE), None);
    assert_eq!(fixture.renew_lease(&mut renewer, 10, 2 * LEASE), Some(RenewerAction::SessionBarred));
    renewer.handle_timeout(Revision(11), 9 * LEASE);
    assert_eq!(renewer.poll_action(), None);
}

#[test]
fn a_restarted_witness_needs_its_registration_and_assumes_the_longest_lease() {
    let mut fixture = Fixture::new();
    let mut renewer = fixture.create_renewer();
    let mut predecessor = std::mem::replace(&mut fixture.witness, Witness::new(create_member(), 0, 2, Time::ZERO));
    fixture.feed = WitnessFeed::default();
    fixture.apply_command(LeaseCommand::SetLease(LEASE / 2));
    assert_eq!(fixture.renew_lease(&mut renewer, 0, Time::ZERO), None);
    assert_eq!(fixture.query_host(Time::ZERO), None);
    fixture.apply_command(create_registration(2, Some(2)));
    // A dead process's registration arrives late.
    fixture.apply_command(create_registration(3, Some(2)));
    assert!(fixture.query_host(Time::ZERO).unwrap().wait > LEASE);
    assert_eq!(fixture.renew_lease(&mut renewer, 0, LEASE), Some(RenewerAction::ExtendLease(LEASE * 3 / 2)));

    let status = WitnessToStore::Status(predecessor.get_status(LEASE));
    predecessor.handle_message(&WitnessFeed::default().handle_message(&fixture.table, &status).unwrap(), LEASE);
    assert_eq!(predecessor.get_status(LEASE).phase, WitnessPhase::Superseded);
    assert_eq!(predecessor.handle_datagram(&create_request(&mut renewer, 0, 2 * LEASE), 2 * LEASE), None);
}

#[test]
fn a_set_is_installed_only_on_an_unchanged_table_and_a_stopped_set_approves_nothing() {
    let mut fixture = Fixture::new();
    let mut renewer = fixture.create_renewer();
    let id = fixture.table.get_revision();
    fixture.apply_command(LeaseCommand::RaiseFloors(vec![(
        5,
        Floor { session: SessionId(SESSION), revision: Revision(9) },
    )]));
    assert!(!fixture.table.apply(
        Revision(20),
        &LeaseCommand::InstallSet { id, kind: SetKind::Dedicated, members: vec![create_member()] }
    ));
    fixture.apply_command(LeaseCommand::AttestStopped { set: Revision(2) });
    assert_eq!(fixture.renew_lease(&mut renewer, 0, LEASE), None);
}

#[test]
fn a_renewer_ignores_a_set_that_left_its_view() {
    let mut fixture = Fixture::new();
    let mut renewer = fixture.create_renewer();
    let old_view = fixture.table.get_witness_view();
    let reply = fixture.witness.handle_datagram(&create_request(&mut renewer, 0, LEASE), LEASE).unwrap();
    fixture.apply_command(LeaseCommand::InstallSet {
        id: Revision(3),
        kind: SetKind::Store,
        members: vec![create_member()],
    });
    renewer.set_view(fixture.table.get_witness_view());
    renewer.set_view(old_view);
    renewer.handle_datagram(&reply, LEASE);
    assert_eq!(renewer.poll_action(), None);
}

#[test]
fn an_update_carries_only_what_changed_and_a_gap_or_an_older_one_is_ignored() {
    let mut fixture = Fixture::new();
    let raise_floors = |hosts, revision| {
        LeaseCommand::RaiseFloors(
            (0..hosts).map(|host| (host, Floor { session: SessionId(SESSION), revision })).collect(),
        )
    };
    let mut lagging_witness = fixture.witness.clone();
    let large_update = fixture.apply_command(raise_floors(100_000, Revision(5)));
    let small_update = fixture.apply_command(raise_floors(1, Revision(6)));
    assert!(postcard::to_stdvec(&small_update).unwrap().len() < 20);
    fixture.witness.handle_message(&large_update, Time::ZERO);
    assert_eq!(fixture.query_host(Time::ZERO).unwrap().floor.revision, Revision(6));
    lagging_witness.handle_message(&small_update, Time::ZERO);
    assert_eq!(lagging_witness.get_status(Time::ZERO).table, Some((1, Revision(3))));
}

#[test]
fn the_table_and_the_renewer_survive_serialization_and_print_no_key() {
    let mut fixture = Fixture::new();
    fixture.apply_command(LeaseCommand::SetProbation { host: 0, lease: Some(LEASE / 10) });
    fixture.table.fix_slots(SlotList::from_witnesses([(create_member().id, create_member().address)]));
    assert_eq!(
        epochwall_encoding::decode::<LeaseTable>(&epochwall_encoding::encode(&fixture.table)).unwrap(),
        fixture.table
    );
    let mut renewer: Renewer =
        epochwall_encoding::decode(&epochwall_encoding::encode(&fixture.create_renewer())).unwrap();
    assert_eq!(fixture.renew_lease(&mut renewer, 0, LEASE), Some(RenewerAction::ExtendLease(LEASE + LEASE / 10)));
    assert!(!format!("{:?}", fixture.table).contains("1, 1, 1, 1"));
}

#[test]
fn an_approval_with_the_maximum_sent_at_extends_no_lease() {
    let mut fixture = Fixture::new();
    let now = Time::from_secs(1);
    let mut renewer = fixture.create_renewer();
    let own_reply = fixture.witness.handle_datagram(&create_request(&mut renewer, 0, now), now).unwrap();
    let late_request = create_request(&mut fixture.create_renewer(), 0, Time::from_nanos(u64::MAX));
    renewer.handle_datagram(&fixture.witness.handle_datagram(&late_request, now).unwrap(), now);
    assert!(renewer.poll_action().is_none());
    renewer.handle_datagram(&own_reply, now);
    assert_eq!(renewer.get_lease_deadline(), now + LEASE);
}
