//! The revisions that a recovery skips.

use epochwall_protocol::Revision;
use epochwall_protocol::feature_level::LEVEL_2;
use epochwall_state::command::{Author, Idempotency, Outcome, Request};
use epochwall_state::{AuditNote, AuditScope, Decision};

use super::*;

const HISTORY: u64 = 1_800_000_000_000_000;
const SECOND_US: u64 = 1_000_000;

/// Returns a new history and a restored one, each of which has served.
fn create_states() -> [State; 2] {
    let restored = State::from(Tables::new(1, LEASE)).start_history(HISTORY);
    [Tables::new(HISTORY, LEASE), restored].map(|tables| {
        let mut state = State::from(tables);
        (0..10).for_each(|_| drop(state.apply(TERMS_PER_ERA, None)));
        let _ = state.apply(TERMS_PER_ERA, Some(Command::VerifyHistory { era: 1 }.into()));
        state
    })
}

fn skip_revisions(state: &mut State, era: u64, unix_time_us: u64) -> Result<Revision, Refusal> {
    let (result, _) = state.apply(era * TERMS_PER_ERA, Some(Command::SkipRevisions { era, unix_time_us }.into()));
    result.map(|outcome| outcome.revision)
}

fn recover_state(mut state: State, era: u64, unix_time_us: u64) -> State {
    let _ = state.apply(era * TERMS_PER_ERA, None);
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
            assert!(second.revision < 1 << 53, "revision {} is inexact as a double", second.revision);
        }
    }
}

#[test]
fn a_skip_covers_the_entries_of_an_era_that_ended_before_its_own_skip() {
    for mut state in create_states() {
        let served = state.revision;
        let _ = state.apply(2 * TERMS_PER_ERA, None);
        let state = recover_state(state, 3, HISTORY + SECOND_US);
        assert!(state.is_skipped(served + 1) && !state.is_skipped(served));
        let skip = state.revision;
        let state = recover_state(state, 4, HISTORY + 2 * SECOND_US);
        assert!(state.is_skipped(skip + 1) && !state.is_skipped(skip));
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
        let _ = state.apply(2 * TERMS_PER_ERA, None);
        assert!(!state.is_skip_due());
        assert_eq!(skip_revisions(&mut state, 2, time), Err(Refusal::Void));
    }
}

#[test]
fn a_skip_beyond_the_id_of_a_first_history_is_no_restore() {
    let mut state = State::from(Tables::new(86_400 * SECOND_US, LEASE));
    (0..10).for_each(|_| drop(state.apply(TERMS_PER_ERA, None)));
    let state = recover_state(state, 2, HISTORY);
    assert!(state.revision > state.history && !state.is_restored_history());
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

/// Applies a write that the audit trail records, and returns its revision and sequence.
fn commit_audited_write(world: &mut World, priority: u32) -> (Revision, u64) {
    let (method, path, body) = Default::default();
    let request = Request {
        idempotency: Some(Idempotency { key: priority.into(), fingerprint: 0 }),
        author: Some(Author { name: parse_id("alice"), is_tenant: false, unix_time_ms: 0 }),
        audit: Some(Box::new(AuditNote { scope: AuditScope::Cluster, method, path, body, body_size_bytes: 0 })),
        ..put_policy("other.unused", [priority]).into()
    };
    let revision = world.node.apply_entry(world.term, Some(request), world.now).0.unwrap().revision;
    (revision, world.get_state().audit.get_last_sequence())
}

/// Elects the same node in `term`, so that it keeps what it has learned from the log.
fn recover_in_place(world: &mut World, term: Term) {
    world.term = term;
    world.node.handle_raft_status(Some(term), Vec::new(), world.now);
    let _ = world.node.apply_entry(term, None, world.now);
    // It proves nothing of the era before.
    world.commit(Command::Acknowledge { through: world.get_state().revision, except: Vec::new() });
}

#[test]
fn a_skip_covers_the_entries_that_neither_the_disks_nor_the_log_prove_committed() {
    // Six writes follow an acknowledgement of the first two. No lost write had the revision after the last proven one.
    for (log_tail, is_recovered_twice, expected_count) in [
        (Some((TERM, 0)), false, 0),
        (Some((TERM, 1)), false, 0),
        (Some((TERM, 4)), false, 3),
        (Some((TERM, 100)), false, 6),
        (None, false, 6),
        (Some((RECOVERY_TERM, 0)), true, 6),
    ] {
        let mut world = World::start();
        let mut writes = Vec::from([1, 2].map(|priority| commit_audited_write(&mut world, priority)));
        world.commit(Command::Acknowledge { through: writes[1].0, except: Vec::new() });
        writes.extend((3..9).map(|priority| commit_audited_write(&mut world, priority)));
        recover_in_place(&mut world, RECOVERY_TERM);
        if is_recovered_twice {
            recover_in_place(&mut world, 2 * RECOVERY_TERM);
        }
        world.log_tail = log_tail;
        world.run_for(LEASE / 10);
        let skipped: Vec<_> = writes.iter().filter(|(revision, _)| world.get_state().is_skipped(*revision)).collect();
        assert!(skipped.into_iter().eq(&writes[writes.len() - expected_count..]), "log_tail={log_tail:?}");
    }
}

#[test]
fn only_a_reader_that_may_have_read_lost_audit_records_gets_a_gap() {
    for (tail_count, expected_gaps) in [(0, [false, false, true]), (1, [false, true, true])] {
        let mut world = World::start();
        let [(_, first), (_, last)] = [1, 2].map(|priority| commit_audited_write(&mut world, priority));
        recover_in_place(&mut world, RECOVERY_TERM);
        world.log_tail = Some((TERM, tail_count));
        world.run_for(LEASE / 10);
        let mut snapshot = Vec::new();
        world.get_state().write_snapshot(&mut snapshot).unwrap();
        let audit = Tables::read_snapshot(&mut &snapshot[..]).unwrap().audit;
        // Each write has a record in the cluster's trail and one in its tenant's.
        let end = audit.get_last_sequence() - 2 * tail_count;
        let sequences = Vec::from_iter(audit.list_records(None, first - 1).map(|(sequence, _)| sequence));
        assert_eq!(sequences, if tail_count == 0 { [first, last - 1, last] } else { [first, end + 1, end + 2] });
        assert!(sequences.iter().all(|&sequence| audit.find_skip_end(sequence).is_none()), "a new reader gets a gap");
        let expected_ends = expected_gaps.map(|has_gap| has_gap.then_some(end));
        assert_eq!([first, last, last + 1].map(|after| audit.find_skip_end(after)), expected_ends);
        assert_eq!(audit.find_skip_end(end), None);
    }
}

#[test]
fn a_skip_without_any_proof_covers_no_earlier_history() {
    for mut state in create_states() {
        let was_restored = state.is_restored_history();
        let _ = state.apply(2 * TERMS_PER_ERA, None);
        let skip = Command::SkipRevisionsAfter { era: 2, unix_time_us: HISTORY + SECOND_US, committed_revision: 0 };
        state.apply(2 * TERMS_PER_ERA, Some(skip.into())).0.unwrap();
        assert_eq!(state.is_restored_history(), was_restored);
    }
}

/// Returns the recovered state of a log that ends with `surviving`, and the outcome of `lost`, which a later term has committed
/// at the same revision. Both logs start with `common`.
fn recover_colliding_write(common: &[Command], lost: Command, surviving: Command) -> (State, Outcome) {
    let mut state = Fixture::new().state;
    common.iter().for_each(|command| _ = state.apply(TERM, Some(command.clone().into())).0.unwrap());
    let committed_revision = state.revision;
    let mut lost_state = state.clone();
    let _ = lost_state.apply(TERM + 1, None);
    let outcome = lost_state.apply(TERM + 1, Some(lost.into())).0.unwrap();
    let _ = state.apply(TERM, None);
    assert_eq!(state.apply(TERM, Some(surviving.into())).0.unwrap().revision, outcome.revision);
    let _ = state.apply(RECOVERY_TERM, None);
    let (era, unix_time_us) = (state.lineage.get_era(), state.history + SECOND_US);
    let skip = Command::SkipRevisionsAfter { era, unix_time_us, committed_revision };
    state.apply(RECOVERY_TERM, Some(skip.into())).0.unwrap();
    (state, outcome)
}

#[test]
fn version_of_a_lost_write_does_not_match_a_surviving_write() {
    let put_member =
        |address| Command::PutVm { id: parse_id("member"), spec: build_member_spec(&["acme.db"], [address]) };
    let common = [
        put_set("acme.set", [9]),
        put_member(9),
        put_referrer("acme.refs", [reference_set("acme.set"), reference_group("acme.db")]),
        put_vm("vm", &["acme.web", "acme.refs"]),
        put_policy("fleet-a", [1]),
        put_policy("fleet-b", [1]),
    ];
    for [lost, surviving] in [
        [1, 2].map(|priority| put_policy("acme.web", [priority + 50])),
        [1, 2].map(|address| put_set("acme.set", [address])),
        [1, 2].map(put_member),
        ["fleet-a", "fleet-b"].map(|policy| set_fleet_policies(&[policy])),
        ["acme.web", "acme.db"].map(|policy| put_vm("vm", &[policy])),
    ] {
        let (mut state, outcome) = recover_colliding_write(&common, lost.clone(), surviving.clone());
        let (skip, source) = (state.revision, state.vms["vm"].grants[0].host);
        assert_eq!(state.get_vm_version(&state.vms["vm"]), skip, "{surviving:?}");
        let change = &state.unacknowledged[&skip];
        assert!(change.holders.contains(&source) && change.prerequisites.contains(&outcome.revision), "{surviving:?}");
        let mut apply = |command: &Command, expected_version| {
            state.apply(RECOVERY_TERM, Some(Request { expected_version, ..command.clone().into() })).0
        };
        let expected_refusal = Refusal::VersionMismatch { expected: outcome.revision, actual: skip };
        assert_eq!(apply(&lost, Some(outcome.revision)), Err(expected_refusal));
        assert_eq!(apply(&surviving, None).unwrap().revision, skip, "`/v1/changes` refuses the revision of a no-op");
        apply(&lost, Some(skip)).unwrap();
    }
}

#[test]
fn only_the_target_of_a_surviving_staging_can_repeat_it() {
    let (mut state, outcome) = recover_colliding_write(&[], prepare_migration("vm", 1), prepare_migration("vm", 2));
    let (id, epoch) = (parse_id("vm"), outcome.revision);
    let get_target = |index| match prepare_migration("vm", index) {
        Command::PrepareMigration { target, .. } => target,
        command => panic!("{command:?} is no staging"),
    };
    let repeat = |index, epoch| Command::RepeatStaging { id: id.clone(), target: get_target(index), epoch };
    let mut apply = |command: Command| state.apply(RECOVERY_TERM, Some(command.into())).0;
    assert_eq!(apply(repeat(2, epoch)), Ok(outcome));
    for (index, epoch) in [(1, epoch), (2, epoch + 1)] {
        assert_eq!(apply(repeat(index, epoch)), Err(Refusal::NotStaged { vm: id.clone(), epoch }));
    }
    apply(Command::FinishMigration { id: id.clone(), epoch, decision: Decision::Abort }).unwrap();
    assert_eq!(apply(repeat(2, epoch)), Err(Refusal::NotStaged { vm: id.clone(), epoch }));
}

#[test]
fn restore_keeps_the_refusal_of_a_rollback_to_a_skipped_version() {
    let [lost, surviving, later] = [51, 52, 53].map(|priority| put_policy("acme.web", [priority]));
    let mut state = Fixture::new().state;
    let committed_revision = state.revision;
    let mut lost_state = state.clone();
    let _ = (lost_state.apply(TERM + 1, None), state.apply(TERM, None));
    let version = lost_state.apply(TERM + 1, Some(lost.into())).0.unwrap().revision;
    [surviving, later].into_iter().for_each(|command| _ = state.apply(TERM, Some(command.into())).0.unwrap());
    let _ = state.apply(RECOVERY_TERM, None);
    let (era, unix_time_us) = (state.lineage.get_era(), state.history + SECOND_US);
    let skip = Command::SkipRevisionsAfter { era, unix_time_us, committed_revision };
    state.apply(RECOVERY_TERM, Some(skip.into())).0.unwrap();
    assert!(state.is_skipped(version));
    for _ in 0..2 {
        let (history, mut bytes) = (state.history + 10 * SECOND_US, Vec::new());
        state.start_history(history).write_snapshot(&mut bytes).unwrap();
        state = Tables::read_snapshot(&mut &bytes[..]).unwrap().into();
        assert!(state.is_ambiguous_version(version), "a rollback to the version of a lost write is accepted");
        for version in [committed_revision, state.policies["acme.web"].get_version(), history] {
            assert!(!state.is_ambiguous_version(version), "a rollback to version {version} is refused");
        }
    }
}

/// A known issue: the entries of an uncommitted tail keep their revisions as epochs.
#[test]
#[should_panic(expected = "the epoch of a lost write matches")]
fn epoch_of_a_lost_write_does_not_match_a_surviving_write() {
    let (mut state, outcome) = recover_colliding_write(&[], prepare_migration("vm", 1), prepare_migration("vm", 2));
    let cutover = Command::FinishMigration { id: parse_id("vm"), epoch: outcome.revision, decision: Decision::Cutover };
    assert!(state.apply(RECOVERY_TERM, Some(cutover.into())).0.is_err(), "the epoch of a lost write matches");
}
