//! The record of whether each placement's host became ready.

use epochwall_protocol::feature_level::LEVEL_2;
use epochwall_protocol::{Epoch, HostIndex, Revision};
use epochwall_state::PlacementOutcome::{self, Ready, Superseded, Unknown};
use epochwall_state::{State, Tables};

use crate::fixture::*;
use crate::leader_fixture::*;

/// Places the new VM `id` on host 0.
fn place_new_vm(fixture: &mut LeaderFixture, id: &str) -> Revision {
    fixture.commit(put_vm(id, &["acme.web"]));
    fixture.commit(place_vm(id, 0, Epoch::ZERO))
}

fn find_outcome(fixture: &LeaderFixture, revision: Revision) -> Option<PlacementOutcome> {
    fixture.get_leader().0.find_placement_outcome(fixture.get_state(), revision)
}

fn list_departures(state: &State, host: HostIndex) -> Vec<String> {
    state.list_unconfirmed_departures(&state.get_host(host).id).map(ToString::to_string).collect()
}

#[test]
fn outcomes_share_one_entry_and_survive_a_snapshot_and_an_election() {
    let mut fixture = LeaderFixture::new();
    let ready = place_new_vm(&mut fixture, "ready");
    fixture.report(PRIMARY, 0, ready);
    let superseded = place_new_vm(&mut fixture, "superseded");
    fixture.commit(delete_vm("ready"));
    let pending = fixture.commit(place_vm("superseded", 1, Epoch::from_revision(superseded)));
    let (revisions, expected) = ([ready, superseded, pending], [Some(Ready), Some(Superseded), None]);
    assert_eq!(revisions.map(|revision| find_outcome(&fixture, revision)), expected);
    fixture.run_for(30);
    // The other entry, if any, records acknowledgements.
    assert!(fixture.get_state().revision <= pending + 2);
    let mut snapshot = Vec::new();
    fixture.get_state().write_snapshot(&mut snapshot).unwrap();
    let tables = Tables::read_snapshot(&mut &snapshot[..]).unwrap();
    assert_eq!(revisions.map(|revision| tables.placement_outcomes.find_outcome(revision)), expected);
    fixture.elect();
    assert_eq!(revisions.map(|revision| find_outcome(&fixture, revision)), expected);
}

#[test]
fn outcome_that_an_earlier_leader_did_not_log_is_unknown_or_seen_again() {
    let mut fixture = LeaderFixture::new();
    let revisions = ["revoked", "open"].map(|id| place_new_vm(&mut fixture, id));
    fixture.report(PRIMARY, 0, revisions[1]);
    fixture.elect();
    fixture.commit(delete_vm("revoked"));
    fixture.report(PRIMARY, 0, revisions[1]);
    assert_eq!(revisions.map(|revision| find_outcome(&fixture, revision)), [Some(Unknown), Some(Ready)]);
}

#[test]
fn vm_departs_from_each_host_that_it_has_left_until_a_gate_opens() {
    let mut fixture = LeaderFixture::new();
    let first = place_new_vm(&mut fixture, "new");
    let second = fixture.commit(place_vm("new", 1, Epoch::from_revision(first)));
    let third = fixture.commit(place_vm("new", 2, Epoch::from_revision(second)));
    fixture.run_for(30);
    assert_eq!([0, 1, 2].map(|host| list_departures(fixture.get_state(), host).len()), [1, 1, 0]);
    (0..3).for_each(|host| fixture.report(PRIMARY, host, third));
    fixture.run_for(30);
    assert_eq!([0, 1, 2].map(|host| list_departures(fixture.get_state(), host).len()), [0; 3]);
}

#[test]
fn no_outcome_is_tracked_at_level_2_or_across_a_restore() {
    let mut fixture = Fixture::new();
    let mut tables = fixture.state.clone().start_history(1000);
    assert_eq!(tables.placement_outcomes.find_outcome(Revision(1000)), None);
    tables.feature_level = LEVEL_2;
    fixture.state = tables.into();
    let revision = fixture.accept(place_vm("vm", 1, Epoch(1000))).revision;
    assert!(fixture.state.placement_outcomes.pending.is_empty());
    assert_eq!(fixture.state.placement_outcomes.find_outcome(revision), None);
}
