//! The leader's work for late hosts stays small while a whole fleet is late, and each of them still gets its floor when due.

use std::ops::Range;

use epochwall_protocol::messages::{Hello, HostEvent, RelayToStore};
use epochwall_protocol::timing::RETRANSMISSION_DELAY_LIMIT;
use epochwall_protocol::{Epoch, HostIndex, LinkId, Location, Revision};
use epochwall_state::command::Command;

use crate::fixture::*;
use crate::leader_fixture::*;

const FLEET: Range<HostIndex> = 3..2_003;
const LARGE_RELAY: LinkId = 2;

/// No host of [`FLEET`] has a route, although a relay has room for all. Returns a change that waits for each of them.
fn create_late_fleet() -> (LeaderFixture, Revision) {
    let mut fixture = LeaderFixture::new();
    let Command::OpenSession { request, .. } = open_session(0, 1, &[]) else { panic!("it opens no session") };
    for host in FLEET {
        let (id, vm) = (parse_id(&format!("late-{host}")), format!("late-vm-{host}"));
        fixture.commit(Command::OpenSession { host: id.clone(), request: request.clone() });
        fixture.commit(put_vm(&vm, &["acme.db"]));
        fixture.commit(Command::PlaceVm { id: parse_id(&vm), host: id, expected_epoch: Epoch::ZERO });
    }
    fixture.node.handle_relay_link_opened(LARGE_RELAY, parse_id("large-relay"), false, fixture.now);
    fixture.responsive_links.push(LARGE_RELAY);
    let location = Location { address: "large".to_owned(), failure_domain: String::new(), zone: None };
    let term = fixture.get_leader().0.get_term();
    fixture.send(
        LARGE_RELAY,
        RelayToStore::Hello(Hello {
            history: 1,
            term,
            location,
            capacity: FLEET.end,
            former_hosts: Default::default(),
        }),
    );
    let revision = fixture.commit(put_policy("acme.db", [7]));
    fixture.report(PRIMARY, 2, revision);
    (fixture, revision)
}

fn connect_host(fixture: &mut LeaderFixture, host: HostIndex, received: Revision) {
    let id = fixture.get_state().get_host(host).id.clone();
    fixture.send_event(LARGE_RELAY, host, HostEvent::Attached { host: id, is_primary: true });
    fixture.report(LARGE_RELAY, host, received);
}

fn count_floors(fixture: &LeaderFixture) -> usize {
    FLEET.filter(|&host| fixture.get_state().leases.get_floor(host) != Default::default()).count()
}

#[test]
fn leader_examines_only_a_sample_of_a_fleet_that_keeps_reconnecting() {
    let (mut fixture, revision) = create_late_fleet();
    for host in FLEET.take(100) {
        fixture.run_for(200);
        connect_host(&mut fixture, host, revision);
        assert!(fixture.get_leader().0.count_examined_hosts() <= 512, "at {:?}", fixture.now);
    }
    assert_eq!(count_floors(&fixture), 0);

    // The others stay away. The table has no witnesses, so a floor is a fence.
    fixture.run_for(4_500);
    assert_eq!(count_floors(&fixture), 0);
    fixture.run_for(8_000);
    assert_eq!(count_floors(&fixture), FLEET.len() - 100);
    assert!(fixture.is_acknowledged(revision));
}

#[test]
fn retransmission_that_a_burst_has_delayed_follows_once_the_budget_has_room() {
    let (mut fixture, mut revision) = create_late_fleet();
    for host in FLEET {
        connect_host(&mut fixture, host, revision);
    }
    // Their retransmissions exceed the budget by a fifth.
    (8..11).for_each(|rule| revision = fixture.commit(put_policy("acme.db", [rule])));
    fixture.report(PRIMARY, 2, revision);
    fixture.run_for(10);
    fixture.take_sent();
    let mut retransmission_times = Vec::new();
    while !fixture.is_acknowledged(revision) {
        fixture.run_for(1);
        let hosts = Vec::from_iter(fixture.take_sent().into_iter().filter(|sent| sent.3 == revision).map(|it| it.1));
        retransmission_times.extend(hosts.first().map(|_| fixture.now));
        fixture.confirm(LARGE_RELAY, &hosts, revision);
    }
    let delay = retransmission_times[1] - retransmission_times[0];
    assert!(delay < RETRANSMISSION_DELAY_LIMIT / 4, "{retransmission_times:?}");
}
