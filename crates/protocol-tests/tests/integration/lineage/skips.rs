//! The revisions that a recovery skips.

use epochwall_protocol::Revision;
use epochwall_protocol::feature_level::LEVEL_2;

use super::*;

pub const HISTORY: u64 = 1_800_000_000_000_000;
pub const SECOND_US: u64 = 1_000_000;

/// Returns a new history and a restored one, each of which has served.
pub fn create_states() -> [State; 2] {
    let restored = State::from(Tables::new(1, LEASE)).start_history(HISTORY);
    [Tables::new(HISTORY, LEASE), restored].map(|tables| {
        let mut state = State::from(tables);
        (0..10).for_each(|_| drop(state.apply(Term(TERMS_PER_ERA), None)));
        let _ = state.apply(Term(TERMS_PER_ERA), Some(Command::VerifyHistory { era: 1 }.into()));
        state
    })
}

fn skip_revisions(state: &mut State, era: u64, unix_time_us: u64) -> Result<Revision, Refusal> {
    let (result, _) = state.apply(Term(era * TERMS_PER_ERA), Some(Command::SkipRevisions { era, unix_time_us }.into()));
    result.map(|outcome| outcome.revision)
}

pub fn recover_state(mut state: State, era: u64, unix_time_us: u64) -> State {
    let _ = state.apply(Term(era * TERMS_PER_ERA), None);
    skip_revisions(&mut state, era, unix_time_us).unwrap();
    let mut snapshot = Vec::new();
    state.write_snapshot(&mut snapshot).unwrap();
    Tables::read_snapshot(&mut &snapshot[..]).unwrap().into()
}

#[test]
fn a_recovery_is_not_verified_before_its_skip() {
    let mut world = World::start();
    let survived = world.recover();
    world.is_skip_committing = false;
    for _ in 0..3 {
        world.report_every_session();
        world.run_for(LEASE);
    }
    assert_eq!(world.get_suspension(), Some(&Suspension::Leases));
    world.is_skip_committing = true;
    world.run_for(LEASE);
    assert_eq!(world.get_suspension(), None);
    let state = world.get_state();
    assert!(state.is_contained(survived) && !state.is_skipped(survived.revision));
    assert!(!state.is_contained(advance_position(survived)) && state.is_skipped(survived.revision + 1));
}

#[test]
fn a_second_rollback_to_the_same_disks_skips_the_revisions_of_the_first() {
    // The wall clock is right, or behind the history's start.
    for time in [HISTORY + 60 * SECOND_US, HISTORY - 60 * SECOND_US] {
        for disk in create_states() {
            let first = recover_state(disk.clone(), 2, time);
            let second = recover_state(disk.clone(), 3, time + 10 * SECOND_US);
            for lost in [disk.revision + 1, disk.revision + 1_000_000, first.revision, first.revision + 1_000_000] {
                assert!(second.is_skipped(lost), "revision {lost} can be issued again");
            }
            assert!(!second.is_skipped(disk.revision) && !second.is_skipped(second.revision));
            assert!(second.is_divergent(first.get_position()));
            assert!(second.revision < Revision(1 << 53), "revision {} is inexact as a double", second.revision);
        }
    }
}

#[test]
fn a_skip_covers_the_entries_of_an_era_that_ended_before_its_verification() {
    for mut state in create_states() {
        let served = state.revision;
        let _ = state.apply(Term(2 * TERMS_PER_ERA), None);
        let state = recover_state(state, 3, HISTORY + SECOND_US);
        assert!(state.is_skipped(served + 1) && !state.is_skipped(served));
        // That skip may not have committed, unless its era was verified.
        for is_verified in [false, true] {
            let (mut state, skip) = (state.clone(), state.revision);
            let command = if is_verified { Command::VerifyHistory { era: 3 } } else { Command::BeginMembershipChange };
            state.apply(Term(3 * TERMS_PER_ERA), Some(command.into())).0.unwrap();
            let state = recover_state(state, 4, HISTORY + 2 * SECOND_US);
            assert_eq!([0, 1, 2].map(|offset| state.is_skipped(skip + offset)), [!is_verified, !is_verified, true]);
        }
    }
}

#[test]
fn a_restore_at_the_time_of_a_skip_is_beyond_its_revisions() {
    let time = HISTORY + 60 * SECOND_US;
    for backup in create_states() {
        let position = recover_state(backup.clone(), 2, time).get_position();
        assert!(backup.start_history(time).is_contained(position));
    }
}

#[test]
fn a_skip_is_void_without_a_recovery_when_repeated_and_below_level_3() {
    let time = HISTORY + SECOND_US;
    for state in create_states() {
        assert_eq!(skip_revisions(&mut state.clone(), 1, time), Err(Refusal::Void));
        assert_eq!(skip_revisions(&mut recover_state(state.clone(), 2, time), 2, time), Err(Refusal::Void));
        let mut tables = Tables::clone(&state);
        tables.feature_level = LEVEL_2;
        let mut state = State::from(tables);
        let _ = state.apply(Term(2 * TERMS_PER_ERA), None);
        assert!(!state.is_skip_due());
        assert_eq!(skip_revisions(&mut state, 2, time), Err(Refusal::Void));
    }
}

#[test]
fn a_skip_beyond_the_id_of_a_first_history_is_no_restore() {
    let mut state = State::from(Tables::new(86_400 * SECOND_US, LEASE));
    (0..10).for_each(|_| drop(state.apply(Term(TERMS_PER_ERA), None)));
    let state = recover_state(state, 2, HISTORY);
    assert!(state.revision > Revision(state.history) && !state.is_restored_history());
    let [_, restored] = create_states();
    assert!(recover_state(restored, 2, HISTORY + SECOND_US).is_restored_history());
}

#[test]
fn a_skip_with_an_early_clock_stays_behind_a_restore_two_hours_later() {
    let [_, backup] = create_states();
    let position = recover_state(backup.clone(), 2, HISTORY - 120 * SECOND_US).get_position();
    assert!(backup.start_history(HISTORY + 7_200 * SECOND_US).is_contained(position));
}

#[test]
fn a_skip_advances_the_audit_sequence_and_reports_no_gap() {
    for disk in create_states() {
        let first = recover_state(disk.clone(), 2, HISTORY + 60 * SECOND_US);
        let second = recover_state(disk.clone(), 3, HISTORY + 70 * SECOND_US);
        for (lost, state) in [(&disk, &first), (&first, &second)] {
            assert!(state.audit.get_last_sequence() > lost.audit.get_last_sequence() + 1_000_000);
            assert_eq!(state.audit.get_dropped_through(None), disk.audit.get_dropped_through(None));
        }
    }
}
