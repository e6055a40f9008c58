//! What the leader says of a host. No witness reports to the fixture's leader.

use epochwall_lease::LeaseCommand;
use epochwall_protocol::messages::{HostEvent, Member, SetKind, VmStatus};
use epochwall_protocol::{Epoch, HostIndex, Revision};
use epochwall_state::PlacementOutcome;
use epochwall_state::command::Command;
use epochwall_store_core::leader::{Condition, Liveness};

use crate::fixture::*;
use crate::leader_fixture::*;

const LEASE_MS: u64 = 5000;

fn get_liveness(fixture: &LeaderFixture, host: HostIndex) -> Liveness {
    fixture.get_leader().0.get_liveness(fixture.get_state(), host, fixture.now)
}

fn get_applied_revision(fixture: &LeaderFixture, host: HostIndex) -> Option<u64> {
    let (leader, replica) = fixture.get_leader();
    leader.get_host_status(replica, host, fixture.now).applied_revision.map(u64::from)
}

fn create_witnesses() -> Vec<Member> {
    let create_member = |id: &str| Member { id: parse_id(id), address: id.to_owned(), failure_domain: id.to_owned() };
    ["witness-0", "witness-1", "witness-2"].map(create_member).into()
}

/// Host 1 reports that it has indexed `vm` at the staged `epoch`, and has received `revision`.
fn report_staged_target(fixture: &mut LeaderFixture, epoch: u64, revision: u64) {
    let mut report = fixture.create_report(1, Revision(revision));
    let (vm, contacted_epoch, handoff) = (parse_id("vm"), None, None);
    report.statuses = vec![VmStatus {
        vm,
        epoch: Epoch(epoch),
        is_ready: true,
        is_open: false,
        contacted_epoch,
        is_handing_off: false,
        handoff,
    }];
    fixture.send_event(PRIMARY, 1, HostEvent::Report(report));
}

#[test]
fn host_is_unknown_until_it_has_not_reported_for_a_lease_after_an_election() {
    let mut fixture = LeaderFixture::new();
    fixture.elect();
    assert_eq!((get_liveness(&fixture, 0), get_applied_revision(&fixture, 0)), (Liveness::Unknown, None));
    fixture.report(PRIMARY, 1, fixture.get_state().revision);
    fixture.run_for(LEASE_MS - 1);
    assert_eq!(get_liveness(&fixture, 0), Liveness::Unknown);
    fixture.run_for(1);
    assert_eq!([0, 1].map(|host| get_liveness(&fixture, host)), [Liveness::Silent, Liveness::Unknown]);
}

#[test]
fn host_with_open_links_is_silent_once_it_has_ignored_a_change_for_a_lease() {
    let mut fixture = LeaderFixture::new();
    let id = fixture.get_state().leases.get_revision();
    let installation = LeaseCommand::InstallSet { id, kind: SetKind::Dedicated, members: create_witnesses() };
    let revision = fixture.commit(Command::Lease(installation));
    fixture.confirm(PRIMARY, &[0, 1, 2], revision);
    let revision = fixture.commit(put_policy("acme.web", [3]));
    fixture.confirm(PRIMARY, &[1, 2], revision);
    fixture.run_for(LEASE_MS - 1);
    assert_eq!(get_liveness(&fixture, 0), Liveness::Unknown);
    fixture.run_for(1);
    assert_eq!([0, 1].map(|host| get_liveness(&fixture, host)), [Liveness::Silent, Liveness::Unknown]);
}

#[test]
fn host_that_has_just_lost_its_routes_is_not_silent() {
    let mut fixture = LeaderFixture::new();
    fixture.run_for(LEASE_MS);
    [PRIMARY, SECONDARY].into_iter().for_each(|link| fixture.send_event(link, 0, HostEvent::Detached));
    assert_eq!(get_liveness(&fixture, 0), Liveness::Unknown);
    fixture.run_for(LEASE_MS);
    assert_eq!(get_liveness(&fixture, 0), Liveness::Silent);
}

#[test]
fn applied_revision_does_not_decrease_while_a_change_is_on_its_way() {
    let mut fixture = LeaderFixture::new();
    let unrelated = fixture.commit(put_policy("acme.db", [3]));
    assert_eq!(get_applied_revision(&fixture, 0), Some(unrelated.0));
    let revision = fixture.commit(put_policy("acme.web", [3]));
    assert_eq!(get_applied_revision(&fixture, 0), Some(unrelated.0));
    fixture.confirm(PRIMARY, &[0], revision);
    assert_eq!(get_applied_revision(&fixture, 0), Some(revision.0));
}

#[test]
fn staging_waits_for_a_source_without_a_session() {
    let mut fixture = LeaderFixture::new();
    let session = fixture.get_state().get_session_id(0).unwrap();
    fixture.commit(Command::EndSession { host: 0, session });
    let epoch = fixture.commit(prepare_migration("vm", 1));
    report_staged_target(&mut fixture, epoch.0, epoch.0);
    fixture.watch(1, Condition::Staged { vm: parse_id("vm"), epoch: Epoch::from_revision(epoch) });
    assert!(fixture.resolutions.is_empty());
}

#[test]
fn target_lags_until_it_has_reported_the_version_of_the_cutover() {
    let mut fixture = LeaderFixture::new();
    let epoch = fixture.commit(prepare_migration("vm", 1));
    report_staged_target(&mut fixture, epoch.0, epoch.0);
    let version = fixture.commit(put_policy("acme.web", [3]));
    let find_target = |fixture: &LeaderFixture| {
        let (leader, replica) = fixture.get_leader();
        leader.find_lagging_target(replica, &parse_id("vm"), (Epoch::from_revision(epoch), version), fixture.now)
    };
    assert_eq!(find_target(&fixture), Some(1));
    fixture.confirm(PRIMARY, &[1], version);
    assert_eq!(find_target(&fixture), None);
}

#[test]
fn staging_waits_for_a_source_whose_session_ends_meanwhile() {
    let mut fixture = LeaderFixture::new();
    let epoch = fixture.commit(prepare_migration("vm", 1));
    report_staged_target(&mut fixture, epoch.0, epoch.0);
    fixture.watch(1, Condition::Staged { vm: parse_id("vm"), epoch: Epoch::from_revision(epoch) });
    let session = fixture.get_state().get_session_id(0).unwrap();
    fixture.commit(Command::EndSession { host: 0, session });
    assert!(fixture.resolutions.is_empty());
}

#[test]
fn applied_revision_does_not_decrease_while_a_host_lags_or_after_an_election() {
    let mut fixture = LeaderFixture::new();
    let received = fixture.get_state().revision;
    let unrelated = fixture.commit(put_policy("acme.db", [3]));
    let revision = fixture.commit(put_policy("acme.web", [3]));
    let mut report = fixture.create_report(0, revision);
    report.lagging = vec![received + 1..=revision];
    fixture.send_event(PRIMARY, 0, HostEvent::Report(report));
    assert_eq!(get_applied_revision(&fixture, 0), Some(unrelated.0));
    fixture.report(PRIMARY, 0, revision);
    fixture.elect();
    fixture.report(SECONDARY, 0, received);
    assert_eq!(get_applied_revision(&fixture, 0), None);
    fixture.report(PRIMARY, 0, revision);
    assert_eq!(get_applied_revision(&fixture, 0), Some(fixture.get_state().revision.0));
}

#[test]
fn target_without_a_session_lags_once_the_rules_change() {
    let mut fixture = LeaderFixture::new();
    let epoch = fixture.commit(prepare_migration("vm", 1));
    report_staged_target(&mut fixture, epoch.0, epoch.0);
    fixture.commit(Command::RecordPlacements(vec![(epoch, PlacementOutcome::Ready)]));
    let session = fixture.get_state().get_session_id(1).unwrap();
    fixture.commit(Command::EndSession { host: 1, session });
    let version = fixture.commit(put_policy("acme.web", [3]));
    let (leader, replica) = fixture.get_leader();
    let find_target = |version| {
        leader.find_lagging_target(replica, &parse_id("vm"), (Epoch::from_revision(epoch), version), fixture.now)
    };
    assert_eq!([epoch, version].map(find_target), [None, Some(1)]);
}

#[test]
fn target_without_a_session_lags_unless_it_has_confirmed_the_staging() {
    let mut fixture = LeaderFixture::new();
    let session = fixture.get_state().get_session_id(1).unwrap();
    fixture.commit(Command::EndSession { host: 1, session });
    let epoch = fixture.commit(prepare_migration("vm", 1));
    let (leader, replica) = fixture.get_leader();
    assert_eq!(
        leader.find_lagging_target(replica, &parse_id("vm"), (Epoch::from_revision(epoch), epoch), fixture.now),
        Some(1)
    );
}
