//! A host is trusted only if the store nodes' records prove that its lease outlasted the lost history.

use std::time::Duration;

use epochwall_protocol::history_ends::{ActivityReport, HistoryEnds, compute_history_ends};
use epochwall_protocol::messages::LeaseAges;
use epochwall_protocol::{HistoryId, HostIndex};
use epochwall_state::command::Command;
use epochwall_state::reconciliation::{Comparison, Obstacle};

use super::HISTORY;
use super::doubtful_differences::{Fleet, lose_commands, restore_state};
use crate::fixture::*;

const FIRST_HISTORY: HistoryId = 1;
const VOTERS: [&str; 3] = ["store-0", "store-1", "store-2"];

/// Each history has the age of each voter's record, in seconds. The last voters may have none.
fn build_ends(histories: &[(HistoryId, &[u64])]) -> HistoryEnds {
    let mut reports = Vec::new();
    for &(history, ages) in histories {
        for (voter, &age) in VOTERS.into_iter().zip(ages) {
            let (age, voters) = (Duration::from_secs(age), VOTERS.map(parse_id).into());
            reports.push((parse_id(voter), ActivityReport { history, age, quorum_age: Some(age), voters }));
        }
    }
    compute_history_ends(&reports)
}

/// Sets the age of the end of each host's lease of 6 s in its last history, in seconds.
fn set_lease_ages(fleet: &mut Fleet, end_ages: [u64; 3]) {
    for (inventories, end_age) in fleet.0.values_mut().zip(end_ages) {
        let [end, midpoint] = [end_age, end_age + 3].map(Duration::from_secs);
        inventories.last_mut().unwrap().lease_ages =
            Some(LeaseAges { end, midpoint, spans_reboot: false, query_duration: Duration::ZERO });
    }
}

fn list_unproven_hosts(fleet: &Fleet, fixture: &Fixture, history_ends: &HistoryEnds) -> Vec<HostIndex> {
    Vec::from_iter(Comparison { history_ends, ..fleet.compare(fixture) }.list_unproven_hosts())
}

#[test]
fn hosts_that_were_all_cut_off_are_named_unless_every_voter_ended_first() {
    let (mut fleet, fixture) = lose_commands([put_vm("new", &[]), place_vm("new", 1, 0)]);
    set_lease_ages(&mut fleet, [900, 900, 900]);
    let scenarios: [(&[u64], &[HostIndex], _); 5] = [
        (&[905, 904, 905], &[], None),
        (&[905, 900, 905], &[0, 1, 2], Some(Obstacle::OutdatedHost)),
        (&[800], &[0, 1, 2], Some(Obstacle::OutdatedHost)),
        (&[905, 905], &[0, 1, 2], None),
        (&[], &[0, 1, 2], None),
    ];
    for (record_ages, expected_hosts, expected_obstacle) in scenarios {
        let history_ends = &build_ends(&[(FIRST_HISTORY, record_ages)]);
        assert_eq!(list_unproven_hosts(&fleet, &fixture, history_ends), expected_hosts, "{record_ages:?}");
        let differences = Comparison { history_ends, ..fleet.compare(&fixture) }.list_differences();
        assert_eq!(differences[0].obstacle, expected_obstacle, "{record_ages:?}");
    }
}

#[test]
fn wall_clock_step_across_a_reboot_names_only_the_rebooted_host() {
    let (mut fleet, fixture) = lose_commands([]);
    // The clock of host 1 has stepped back.
    set_lease_ages(&mut fleet, [900, 840, 900]);
    fleet.0.get_mut(&1).unwrap()[0].lease_ages.as_mut().unwrap().spans_reboot = true;
    let history_ends = &build_ends(&[(FIRST_HISTORY, &[905; 3])]);
    assert_eq!(list_unproven_hosts(&fleet, &fixture, history_ends), [1]);
    assert!(Comparison { history_ends, ..fleet.compare(&fixture) }.list_outdated_hosts().is_empty());
}

#[test]
fn later_restore_names_a_host_until_a_reconciliation_is_finished() {
    let (mut fleet, mut first) = lose_commands([]);
    set_lease_ages(&mut fleet, [910, 900, 900]);
    let mut fleet = fleet.record_history(&first.state);
    set_lease_ages(&mut fleet, [100; 3]);
    let history_ends = &build_ends(&[(FIRST_HISTORY, &[905; 3]), (HISTORY, &[105; 3])]);
    assert_eq!(list_unproven_hosts(&fleet, &restore_state(&first.state, 2 * HISTORY), history_ends), [0]);
    first.accept(Command::FinishReconciliation);
    assert_eq!(list_unproven_hosts(&fleet, &restore_state(&first.state, 2 * HISTORY), history_ends), [0; 0]);
}

#[test]
fn history_in_which_no_host_had_a_session_names_every_host() {
    let (mut fleet, _) = lose_commands([]);
    set_lease_ages(&mut fleet, [900; 3]);
    let fixture = restore_state(&Fixture::new().state, 2 * HISTORY);
    assert_eq!(list_unproven_hosts(&fleet, &fixture, &build_ends(&[(FIRST_HISTORY, &[905; 3])])), [0; 0]);
    let history_ends = &build_ends(&[(FIRST_HISTORY, &[905; 3]), (HISTORY, &[105; 3])]);
    assert_eq!(list_unproven_hosts(&fleet, &fixture, history_ends), [0, 1, 2]);
}

#[test]
fn lease_of_another_host_contradicts_the_records_on_former_machines() {
    let (mut fleet, fixture) = lose_commands([]);
    set_lease_ages(&mut fleet, [910, 900, 900]);
    let history_ends = &build_ends(&[(FIRST_HISTORY, &[2000; 3])]);
    assert_eq!(Vec::from_iter(Comparison { history_ends, ..fleet.compare(&fixture) }.list_outdated_hosts()), [0]);
}

#[test]
fn slow_inventory_neither_proves_a_lease_nor_blocks_a_difference() {
    let (mut fleet, fixture) = lose_commands([put_vm("new", &[]), place_vm("new", 1, 0)]);
    set_lease_ages(&mut fleet, [900; 3]);
    for (host, seconds) in [(0, 1), (1, 2)] {
        fleet.0.get_mut(&host).unwrap()[0].lease_ages.as_mut().unwrap().query_duration = Duration::from_secs(seconds);
    }
    let history_ends = &build_ends(&[(FIRST_HISTORY, &[902; 3])]);
    assert_eq!(list_unproven_hosts(&fleet, &fixture, history_ends), [1]);
    assert_eq!(Comparison { history_ends, ..fleet.compare(&fixture) }.list_differences()[0].obstacle, None);
}

#[test]
fn activity_without_a_majority_names_the_hosts_but_blocks_no_difference() {
    let (mut fleet, fixture) = lose_commands([put_vm("new", &[]), place_vm("new", 1, 0)]);
    set_lease_ages(&mut fleet, [900; 3]);
    // The first voter led until a pause, and has resumed alone.
    let ages = [(800, Some(907)), (905, Some(905)), (905, None)];
    let reports = VOTERS.into_iter().zip(ages).map(|(voter, (age, quorum_age))| {
        let (age, quorum_age) = (Duration::from_secs(age), quorum_age.map(Duration::from_secs));
        (
            parse_id(voter),
            ActivityReport { history: FIRST_HISTORY, age, quorum_age, voters: VOTERS.map(parse_id).into() },
        )
    });
    let history_ends = &compute_history_ends(&Vec::from_iter(reports));
    assert_eq!(list_unproven_hosts(&fleet, &fixture, history_ends), [0, 1, 2]);
    assert_eq!(Comparison { history_ends, ..fleet.compare(&fixture) }.list_differences()[0].obstacle, None);
}
