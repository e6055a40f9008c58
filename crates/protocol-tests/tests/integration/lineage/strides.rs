//! The term in the revision: no two entries of an era share one.

use epochwall_protocol::content::DependencyId;
use epochwall_protocol::feature_level::LEVEL_3;
use epochwall_protocol::lineage::TERM_STRIDE;
use epochwall_protocol::{Epoch, Revision};
use epochwall_state::command::{Author, Idempotency, Outcome, Request};
use epochwall_state::{AuditNote, AuditScope, BulkEdit, Decision, HISTORY_LIMIT, VmEdit};

use super::skips::{HISTORY, SECOND_US, create_states, recover_state};
use super::*;

const RECOVERY_ERA: u64 = RECOVERY_TERM.0 / TERMS_PER_ERA;

pub fn build_audited_request(key: u128, command: Command) -> Request {
    let (method, path, body) = Default::default();
    Request {
        idempotency: Some(Idempotency { key, fingerprint: 0 }),
        author: Some(Author { name: parse_id("alice"), is_tenant: false, unix_time_ms: 0 }),
        audit: Some(Box::new(AuditNote {
            scope: AuditScope::Cluster,
            method,
            path,
            body,
            body_size_bytes: 0,
            user: Default::default(),
        })),
        ..command.into()
    }
}

fn reload_state(state: &State) -> State {
    Tables::read_snapshot(&mut &encode_snapshot(state)[..]).unwrap().into()
}

/// Starts an era, and applies the skip that a store node builds for it.
fn recover_log(mut state: State) -> State {
    let _ = state.apply(RECOVERY_TERM, None);
    let (mut state, mut node) = (reload_state(&state), create_node());
    node.restore_state(state.clone());
    let skip = node.build_skip(RECOVERY_ERA, state.history + 60 * SECOND_US);
    state.apply(RECOVERY_TERM, Some(skip.into())).0.unwrap();
    reload_state(&state)
}

/// Returns the recovered state of a log that ends with `surviving`, the outcome of that write, and the outcome of `lost`, which a
/// later term has committed at the same index.
fn recover_write_at_lost_index(lost: Command, surviving: Command) -> (State, Outcome, Outcome) {
    let mut state = Fixture::new().state;
    let mut lost_state = state.clone();
    let _ = (lost_state.apply(TERM + 1, None), state.apply(TERM, None));
    let lost = lost_state.apply(TERM + 1, Some(lost.into())).0.unwrap();
    let surviving = state.apply(TERM, Some(surviving.into())).0.unwrap();
    (recover_log(state), surviving, lost)
}

#[test]
fn epoch_of_a_lost_write_does_not_match_a_surviving_write() {
    let (mut state, surviving, lost) =
        recover_write_at_lost_index(prepare_migration("vm", 1), prepare_migration("vm", 2));
    let mut cut_over = |epoch| {
        let cutover = Command::FinishMigration { id: parse_id("vm"), epoch, decision: Decision::Cutover };
        state.apply(RECOVERY_TERM, Some(cutover.into())).0
    };
    assert!(cut_over(Epoch::from_revision(lost.revision)).is_err(), "the epoch of a lost write matches");
    assert_eq!(cut_over(Epoch::from_revision(surviving.revision)).unwrap().epoch, surviving.epoch);
}

#[test]
fn surviving_write_keeps_its_version_and_a_lost_one_is_skipped() {
    let [lost_write, surviving_write] = [51, 52].map(|priority| put_policy("acme.web", [priority]));
    let (mut state, surviving, lost) = recover_write_at_lost_index(lost_write.clone(), surviving_write);
    assert!(state.is_skipped(lost.revision) && !state.is_skipped(surviving.revision));
    let request = Request { expected_version: Some(lost.revision), ..lost_write.into() };
    let expected_refusal = Refusal::VersionMismatch { expected: lost.revision, actual: surviving.revision };
    assert_eq!(state.apply(RECOVERY_TERM, Some(request)).0, Err(expected_refusal));
}

#[test]
fn write_that_a_later_term_has_committed_is_lost_inside_a_stride() {
    let mut state = Fixture::new().state;
    let (common_revision, common_sequence) = (state.revision, state.audit.get_last_sequence());
    let mut lost_state = state.clone();
    let lost = lost_state.apply(TERM, Some(build_audited_request(1, put_policy("acme.web", [51])))).0.unwrap();
    let _ = state.apply(TERM + 1, None);
    let (first_revision, first_sequence) = (state.revision, state.audit.get_last_sequence());
    let state = recover_log(state);
    let revisions = [common_revision, lost.revision, first_revision - 1, first_revision];
    assert_eq!(revisions.map(|revision| state.is_in_stride(revision)), [false, true, true, false]);
    assert!(first_sequence > lost_state.audit.get_last_sequence());
    let cursors = [common_sequence, lost_state.audit.get_last_sequence(), first_sequence, first_sequence + 1];
    assert_eq!(cursors.map(|after| state.audit.find_skip_end(after).is_some()), [false, true, false, true]);
    assert_eq!(state.audit.find_skip_end(state.audit.get_last_sequence()), None);
}

#[test]
fn longest_tail_shares_no_revision_with_any_later_term_after_repeated_elections() {
    let common = Fixture::new().state;
    let (mut tail, mut last_revision) = (common.clone(), common.revision);
    let mut append_entry = |state: &mut State, term| {
        let _ = state.apply(term, None);
        assert!(state.revision > last_revision, "term {term} has revision {}, after {last_revision}", state.revision);
        last_revision = state.revision;
    };
    (1..TERM_STRIDE).for_each(|_| append_entry(&mut tail, TERM));
    // The tail's node wins two elections of three, and commits nothing. Every other log lacks the tail.
    for term in (1..30).map(|offset| TERM + offset) {
        append_entry(&mut if term.0 % 3 == 0 { common.clone() } else { tail.clone() }, term);
        if term.0 % 3 != 0 {
            let _ = tail.apply(term, None);
        }
    }
}

#[test]
fn first_entries_of_an_era_differ_and_count_only_its_own_terms() {
    let era_start = 9_000_000 * TERMS_PER_ERA;
    for state in create_states() {
        for term_count in [1, 2, TERMS_PER_ERA - 1] {
            let mut next = state.clone();
            let _ = next.apply(Term(era_start + term_count), None);
            assert_eq!(next.revision, state.revision + term_count * TERM_STRIDE);
            assert_eq!(next.find_first_entry_of_era(), next.revision);
        }
    }
}

#[test]
fn stride_beyond_the_id_of_a_first_history_is_no_restore_and_a_restore_forgets_the_strides() {
    let mut state = State::from(Tables::new(SECOND_US, LEASE));
    let _ = state.apply(Term(1000), None);
    assert!(state.revision > Revision(state.history) && !state.is_restored_history());
    assert!(state.start_history(HISTORY).is_restored_history());
}

#[test]
fn request_that_outlasts_a_recovery_takes_effect_only_after_the_skip() {
    let [mut state, _] = create_states();
    let request = build_audited_request(1, put_policy("acme.web", [1]));
    assert_eq!(state.apply(Term(2 * TERMS_PER_ERA), Some(request.clone())).0, Err(Refusal::SkipPending));
    let mut state = recover_state(state, 2, HISTORY + SECOND_US);
    let revision = state.apply(Term(2 * TERMS_PER_ERA), Some(request)).0.unwrap().revision;
    let sequence = state.audit.get_last_sequence();
    // The write shows that the skip had committed, although its era is never verified.
    let state = recover_state(state, 3, HISTORY + 2 * SECOND_US);
    assert!(!state.is_skipped(revision) && state.audit.find_skip_end(sequence).is_none());
}

#[test]
fn recovery_trusts_the_tail_of_an_upgraded_log_only_after_the_confirmation() {
    for is_confirmed in [false, true] {
        let mut state = lower_to_level_3(Fixture::new().state);
        let revision = state.revision;
        let _ = state.apply(TERM + 1, None);
        assert_eq!(state.revision, revision + 1, "an old log replays to other revisions");
        let commands = [Command::RaiseFeatureLevel].into_iter().chain(is_confirmed.then_some(Command::ConfirmStrides));
        commands.for_each(|command| _ = state.apply(TERM + 1, Some(command.into())).0.unwrap());
        let write = state.apply(TERM + 1, Some(put_policy("acme.web", [51]).into())).0.unwrap();
        let _ = state.apply(RECOVERY_TERM, None);
        assert_eq!(state.apply(RECOVERY_TERM, Some(Command::ConfirmStrides.into())).0, Err(Refusal::Void));
        assert_eq!(recover_log(state).is_skipped(write.revision), !is_confirmed);
    }
}

#[test]
fn weight_of_a_request_covers_its_audit_records() {
    let build_edit = |tenant: &str| VmEdit { tenant: Some(parse_id(tenant)), can_create: true, ..VmEdit::default() };
    let build_bulk = |prefix: &str| {
        let list_ids = |kind| Vec::from_iter((0..5).map(|index| parse_id(&format!("{prefix}-{kind}-{index}.name"))));
        let vms =
            (0..5).map(|index| (parse_id(&format!("vm-{index}")), build_edit(&format!("{prefix}-{index}")), None));
        Command::EditBulk(BulkEdit {
            policies: list_ids("policy").into_iter().map(|id| (id, Default::default())).collect(),
            address_sets: list_ids("set").into_iter().map(|id| (id, Default::default())).collect(),
            vms: vms.collect(),
            ..BulkEdit::default()
        })
    };
    let mut state = Fixture::new().state;
    state.apply(TERM, Some(build_bulk("old").into())).0.unwrap();
    let edit_vm = Command::EditVm { id: parse_id("vm-0"), edit: Box::new(build_edit("last")), tenant: None };
    for (key, command) in (1..).zip([build_bulk("new"), edit_vm]) {
        let (request, sequence) = (build_audited_request(key, command), state.audit.get_last_sequence());
        state.apply(TERM, Some(request.clone())).0.unwrap();
        assert_eq!(state.audit.get_last_sequence() - sequence, u64::from(request.compute_weight()));
    }
}

#[test]
fn rollbacks_are_unknown_while_the_last_may_be_from_before_level_4() {
    let list_rollbacks = |tables: &Tables, id| {
        let state = reload_state(&tables.clone().into());
        state.list_rollbacks(&DependencyId::Policy(parse_id(id)), &parse_id("alice"))
    };
    let mut fixture = Fixture::with_level(LEVEL_3);
    fixture.accept(put_policy("acme.web", [2]));
    assert_eq!(list_rollbacks(&fixture.state.clone().start_history(HISTORY), "acme.web"), None);
    fixture.accept(Command::RaiseFeatureLevel);
    assert_eq!(list_rollbacks(&fixture.state, "acme.db"), Some(Vec::new()));
    fixture.accept(put_policy("acme.web", [3]));
    assert_eq!(list_rollbacks(&fixture.state, "acme.web"), None);
    for priority in (4..).take(HISTORY_LIMIT) {
        fixture.accept(put_policy("acme.web", [priority]));
    }
    assert_eq!(list_rollbacks(&fixture.state, "acme.web"), None);
    let author = Some(Author { name: parse_id("alice"), is_tenant: false, unix_time_ms: 0 });
    let command = Command::RollbackPolicy { id: parse_id("acme.web"), version: fixture.state.revision - 1 };
    let is_rollback = epochwall_encoding::Extension::new(true);
    let revision = fixture.accept(Request { author, is_rollback, ..command.into() }).revision;
    assert_eq!(list_rollbacks(&fixture.state, "acme.web"), Some(vec![revision]));
}
