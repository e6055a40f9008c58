//! The skip of a log without strides, as release 0.3 makes it, and this release during an upgrade.

use epochwall_protocol::{Epoch, Revision};
use epochwall_state::Decision;
use epochwall_state::command::{Outcome, Request};

use super::skips::{HISTORY, SECOND_US, create_states};
use super::strides::build_audited_request;
use super::*;

pub fn start_world_at_level_3() -> World {
    World::start_from(lower_to_level_3(Fixture::new().state))
}

/// Applies a write that the audit trail records, and returns its revision and sequence.
fn commit_audited_write(world: &mut World, priority: u32) -> (Revision, u64) {
    let request = build_audited_request(priority.into(), put_policy("other.unused", [priority]));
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
fn a_skip_covers_the_entries_that_the_log_does_not_prove_committed() {
    // Six writes follow an acknowledgement of the first two. No lost write had the revision after the last proven one.
    for is_recovered_twice in [false, true] {
        let mut world = start_world_at_level_3();
        let mut writes = Vec::from([1, 2].map(|priority| commit_audited_write(&mut world, priority)));
        world.commit(Command::Acknowledge { through: writes[1].0, except: Vec::new() });
        writes.extend((3..9).map(|priority| commit_audited_write(&mut world, priority)));
        recover_in_place(&mut world, RECOVERY_TERM);
        if is_recovered_twice {
            recover_in_place(&mut world, Term(2 * RECOVERY_TERM.0));
        }
        world.run_for(LEASE / 10);
        let skipped: Vec<_> = writes.iter().filter(|(revision, _)| world.get_state().is_skipped(*revision)).collect();
        assert!(skipped.into_iter().eq(&writes[2..]), "is_recovered_twice={is_recovered_twice}");
    }
}

#[test]
fn only_a_reader_that_may_have_read_lost_audit_records_gets_a_gap() {
    for (tail_count, expected_gaps) in [(0u64, [false, false, true]), (1, [false, true, true])] {
        let mut world = start_world_at_level_3();
        let writes @ [(_, first), (_, last)] = [1, 2].map(|priority| commit_audited_write(&mut world, priority));
        let (through, _) = writes[1 - tail_count.az::<usize>()];
        world.commit(Command::Acknowledge { through, except: Vec::new() });
        recover_in_place(&mut world, RECOVERY_TERM);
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
    for mut state in create_states().map(lower_to_level_3) {
        let was_restored = state.is_restored_history();
        let _ = state.apply(Term(2 * TERMS_PER_ERA), None);
        let skip = Command::SkipRevisionsAfter {
            era: 2,
            unix_time_us: HISTORY + SECOND_US,
            committed_revision: Revision::ZERO,
        };
        state.apply(Term(2 * TERMS_PER_ERA), Some(skip.into())).0.unwrap();
        assert_eq!(state.is_restored_history(), was_restored);
    }
}

/// Returns the recovered state of a log that ends with `surviving`, and the outcome of `lost`, which a later term has committed
/// at the same revision. Both logs start with `common`.
fn recover_colliding_write(common: &[Command], lost: Command, surviving: Command) -> (State, Outcome) {
    let mut state = lower_to_level_3(Fixture::new().state);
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
        assert_eq!(state.get_vm_version(&parse_id("vm"), &state.vms["vm"]), skip, "{surviving:?}");
        let change = &state.unacknowledged[&skip];
        assert!(change.holders.contains(source) && change.prerequisites.contains(&outcome.revision), "{surviving:?}");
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
    assert_eq!(apply(repeat(2, Epoch::from_revision(epoch))), Ok(outcome));
    for (index, epoch) in [(1, epoch), (2, epoch + 1)] {
        assert_eq!(
            apply(repeat(index, Epoch::from_revision(epoch))),
            Err(Refusal::NotStaged { vm: id.clone(), epoch: Epoch::from_revision(epoch) })
        );
    }
    apply(Command::FinishMigration { id: id.clone(), epoch: Epoch::from_revision(epoch), decision: Decision::Abort })
        .unwrap();
    assert_eq!(
        apply(repeat(2, Epoch::from_revision(epoch))),
        Err(Refusal::NotStaged { vm: id.clone(), epoch: Epoch::from_revision(epoch) })
    );
}

#[test]
fn restore_keeps_the_refusal_of_a_rollback_to_a_skipped_version() {
    let [lost, surviving, later] = [51, 52, 53].map(|priority| put_policy("acme.web", [priority]));
    let mut state = lower_to_level_3(Fixture::new().state);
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
        for version in [committed_revision, state.policies["acme.web"].get_version(), Revision(history)] {
            assert!(!state.is_ambiguous_version(version), "a rollback to version {version} is refused");
        }
    }
}
