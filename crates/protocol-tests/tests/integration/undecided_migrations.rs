//! Only a cutover or an abort decides a migration.

use epochwall_protocol::Epoch;
use epochwall_protocol::feature_level::LEVEL_2;
use epochwall_state::Decision::{Abort, Cutover};
use epochwall_state::command::{Command, Refusal};
use epochwall_state::{PlacementOutcome, PlacementWrite, Tables};

use crate::fixture::*;

/// Returns the epoch of a migration to host 1 whose source has restarted and has the VM again.
fn recover_source(fixture: &mut Fixture) -> Epoch {
    let epoch = fixture.stage(1);
    fixture.expire_session(1);
    fixture.accept(open_session(0, 1, &[0]));
    fixture.accept(Command::RecoverSource { id: parse_id("vm"), epoch });
    epoch
}

fn set_level_2(fixture: &mut Fixture) {
    let mut tables = Tables::clone(&fixture.state);
    tables.feature_level = LEVEL_2;
    fixture.state = tables.into();
}

fn remove_target() -> Command {
    Command::RemoveHost { id: parse_id(HOSTS[1]), silent_session: None }
}

#[test]
fn undecided_migration_refuses_placements_and_preparations() {
    for is_recovered in [false, true] {
        let mut fixture = Fixture::new();
        let epoch = if is_recovered { recover_source(&mut fixture) } else { fixture.stage(1) };
        let expected = Refusal::MigrationInProgress { vm: parse_id("vm"), epoch };
        for host in 0..3 {
            assert_eq!(fixture.refuse(place_vm("vm", host, fixture.state.vms["vm"].latest_epoch)), expected);
        }
        assert_eq!(fixture.refuse(prepare_migration("vm", 2)), expected);
        assert_eq!(fixture.state.get_migrating_vms().len(), 1);
        // The placement does not wait for a dead host's fence.
        let aborted_epoch = fixture.accept(finish_migration("vm", epoch, Abort)).epoch.unwrap();
        assert!(fixture.state.get_migrating_vms().is_empty());
        assert!(fixture.state.vms["vm"].get_current_migration().is_some());
        fixture.accept(place_vm("vm", 1, aborted_epoch));
        assert!(fixture.state.vms["vm"].get_current_migration().is_none());
    }
}

#[test]
fn target_of_a_recovered_migration_is_not_removed() {
    let mut fixture = Fixture::new();
    recover_source(&mut fixture);
    assert!(matches!(fixture.refuse(remove_target()), Refusal::HostInMigration { .. }));
    fixture.accept(delete_vm("vm"));
    fixture.accept(remove_target());
}

#[test]
fn host_that_was_removed_at_level_2_gets_no_cutover() {
    let mut fixture = Fixture::new();
    set_level_2(&mut fixture);
    let epoch = recover_source(&mut fixture);
    fixture.accept(remove_target());
    fixture.accept(Command::RaiseFeatureLevel);
    assert!(matches!(fixture.refuse(finish_migration("vm", epoch, Cutover)), Refusal::UnknownHost(_)));
    fixture.accept(finish_migration("vm", epoch, Abort));
}

#[test]
fn placement_on_a_third_host_at_level_2_is_not_confirmed_as_an_abort() {
    let mut fixture = Fixture::new();
    set_level_2(&mut fixture);
    let epoch = fixture.stage(1);
    fixture.accept(place_vm("vm", 2, epoch));
    fixture.accept(Command::RaiseFeatureLevel);
    assert!(matches!(fixture.refuse(finish_migration("vm", epoch, Abort)), Refusal::AlreadyPlaced { .. }));
    assert!(fixture.state.vms["vm"].get_current_migration().is_none());
}

#[test]
fn preparation_at_an_earlier_epoch_is_refused() {
    let mut fixture = Fixture::new();
    let create_command = |expected_epoch| Command::PrepareMigrationAtEpoch {
        id: parse_id("vm"),
        target: parse_id(HOSTS[1]),
        expected_epoch,
    };
    let epoch = fixture.accept(place_vm("vm", 2, fixture.first_epoch)).epoch.unwrap();
    fixture.accept(retire_grant("vm", fixture.first_epoch));
    assert!(matches!(fixture.refuse(create_command(fixture.first_epoch)), Refusal::EpochMismatch { .. }));
    fixture.accept(create_command(epoch));
}

#[test]
fn placement_writes_are_found_by_their_revisions() {
    let mut fixture = Fixture::new();
    let describe_write = |epoch, is_staging| Some(PlacementWrite { vm: parse_id("vm"), epoch, is_staging });
    let (first_epoch, epoch) = (fixture.first_epoch, fixture.stage(1));
    let cutover = fixture.accept(finish_migration("vm", epoch, Cutover)).revision;
    let policy = fixture.accept(put_policy("acme.web", [3])).revision;
    let actual = [first_epoch, epoch, Epoch::from_revision(cutover), Epoch::from_revision(policy)]
        .map(|revision| fixture.state.find_placement_write(revision.to_revision()));
    assert_eq!(
        actual,
        [describe_write(first_epoch, false), describe_write(epoch, true), describe_write(epoch, false), None]
    );
    fixture.accept(Command::RecordPlacements(vec![(cutover, PlacementOutcome::Ready)]));
    assert_eq!(fixture.state.find_placement_write(cutover), describe_write(epoch, false));
    fixture.accept(delete_vm("vm"));
    assert_eq!(fixture.state.find_placement_write(cutover), None);
}

#[test]
fn current_migration_keeps_its_staged_epoch_after_a_recovery_and_a_cutover() {
    let mut fixture = Fixture::new();
    let epoch = recover_source(&mut fixture);
    let cutover = fixture.accept(finish_migration("vm", epoch, Cutover));
    assert_eq!(cutover.epoch, Some(Epoch::from_revision(cutover.revision)));
    assert_eq!(fixture.state.vms["vm"].get_current_migration().map(|migration| migration.epoch), Some(epoch));
}

#[test]
fn superseded_placement_is_found_after_its_grant_is_removed() {
    let mut fixture = Fixture::new();
    let epoch = fixture.accept(place_vm("vm", 1, fixture.first_epoch)).epoch.unwrap();
    fixture.accept(place_vm("vm", 2, epoch));
    fixture.accept(retire_grant("vm", epoch));
    assert!(fixture.state.find_placement_write(epoch.to_revision()).is_some(), "the placement is forgotten");
}

#[test]
fn restaging_replaces_only_a_recovered_migration_to_the_same_target() {
    let build_restaging = |target: usize, expected_epoch| Command::RestageMigration {
        id: parse_id("vm"),
        target: parse_id(HOSTS[target]),
        expected_epoch,
    };
    let mut fixture = Fixture::new();
    let epoch = recover_source(&mut fixture);
    let latest_epoch = fixture.state.vms["vm"].latest_epoch;
    assert!(matches!(fixture.refuse(build_restaging(1, epoch)), Refusal::EpochMismatch { .. }));
    assert!(matches!(fixture.refuse(build_restaging(2, latest_epoch)), Refusal::MigrationInProgress { .. }));
    let new_epoch = fixture.accept(build_restaging(1, latest_epoch)).epoch.unwrap();
    let migration = fixture.state.vms["vm"].get_open_migration().unwrap();
    assert_eq!((migration.source, migration.target, migration.epoch), (0, 1, new_epoch));
    assert!(matches!(fixture.refuse(build_restaging(1, new_epoch)), Refusal::MigrationInProgress { .. }));
    assert!(matches!(fixture.refuse(finish_migration("vm", epoch, Cutover)), Refusal::NotStaged { .. }));
}

#[test]
fn cutover_is_reverted_to_a_cordoned_source_until_the_vm_is_placed_again() {
    for is_placed_again in [false, true] {
        let mut fixture = Fixture::new();
        let epoch = fixture.stage(1);
        fixture.accept(Command::SetCordon { host: parse_id(HOSTS[0]), is_cordoned: true });
        fixture.accept(finish_migration("vm", epoch, Cutover));
        assert!(matches!(fixture.refuse(place_vm("vm", 0, epoch)), Refusal::HostCordoned(_)));
        let reversal = Command::RevertMigration { id: parse_id("vm"), epoch };
        if is_placed_again {
            fixture.accept(place_vm("vm", 2, epoch));
            assert!(matches!(fixture.refuse(reversal), Refusal::AlreadyDecided { .. }));
        } else {
            let outcome = fixture.accept(reversal.clone());
            assert_eq!(fixture.accept(reversal), outcome);
            let grant = fixture.state.vms["vm"].get_placement().unwrap();
            assert_eq!((grant.host, Some(grant.epoch)), (0, outcome.epoch));
        }
    }
}
