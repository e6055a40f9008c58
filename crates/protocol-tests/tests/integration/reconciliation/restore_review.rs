//! The tokens, the acceptance and the held sessions of a restored state.

use epochwall_protocol::Epoch;
use epochwall_protocol::feature_level::{LEVEL_3, LEVEL_4};
use epochwall_protocol::messages::SerialSummary;
use epochwall_state::command::{Command, Refusal, Request};
use epochwall_state::{State, Tables, Token, TokenRole};

use super::doubtful_differences::restore_state;
use super::{BACKUP, HISTORY};
use crate::fixture::*;

fn create_token(id: &str, number: u8) -> Command {
    let (id, role) = (parse_id(id), TokenRole::Operator);
    let token = Token { id, role, created_unix_time_ms: 0, expires_unix_time_ms: None, is_read_only: false };
    Command::CreateToken { digest: [number; 32], token }
}

fn list_working_tokens(state: &State) -> Vec<&str> {
    state.tokens.values().map(|token| token.id.as_str()).collect()
}

#[test]
fn restore_suspends_every_token_until_it_is_approved() {
    let mut source = Fixture::new();
    ["a", "b", "c"].into_iter().zip(1..).for_each(|(id, number)| _ = source.accept(create_token(id, number)));
    let mut fixture = restore_state(&source.state, HISTORY.0);
    assert_eq!(list_working_tokens(&fixture.state), [""; 0]);
    assert_eq!(fixture.refuse(create_token("a", 9)), Refusal::TokenExists(parse_id("a")));
    fixture.accept(create_token("new", 9));
    // A suspended token cannot replace the only one that works.
    let revoke_token = |id| Command::RevokeToken { id: parse_id(id) };
    assert_eq!(fixture.refuse(revoke_token("new")), Refusal::LastOperatorToken(parse_id("new")));
    fixture.accept(revoke_token("a"));
    fixture.accept(Command::ApproveToken { id: parse_id("b") });
    assert_eq!(list_working_tokens(&fixture.state), ["b", "new"]);

    let mut second = restore_state(&fixture.state, 2 * HISTORY.0);
    second.accept(Command::ApproveSuspendedTokens);
    assert_eq!(list_working_tokens(&second.state), ["b", "c", "new"]);
    fixture.accept(Command::RevokeSuspendedTokens);
    assert_eq!(fixture.refuse(Command::ApproveToken { id: parse_id("c") }), Refusal::TokenNotFound(parse_id("c")));
    assert_eq!(list_working_tokens(&fixture.state), ["b", "new"]);
}

#[test]
fn restarted_history_keeps_its_review() {
    let mut source = Fixture::new();
    source.accept(create_token("old", 1));
    let mut tables = source.state.clone().start_history(HISTORY.0);
    tables.hold_sessions();
    let mut fixture = Fixture { state: tables.into(), first_epoch: Epoch::from_revision(HISTORY) };
    fixture.accept(create_token("new", 2));
    fixture.accept(Command::RestartHistory { history: 1000 * HISTORY.0 });
    assert_eq!((list_working_tokens(&fixture.state), fixture.state.suspended_tokens.len()), (vec!["new"], 1));
    assert_eq!(fixture.state.find_unaccepted_restore(), Some(source.state.revision));
    assert!(fixture.state.are_sessions_held());
}

#[test]
fn pending_acceptance_outlasts_any_number_of_deletions() {
    assert_eq!(Fixture::new().refuse(Command::AcceptLostChanges), Refusal::NotRestored);
    let mut fixture = restore_state(&Fixture::new().state, HISTORY.0);
    fixture.accept(Command::FinishReconciliation);
    for number in 0..=100_000 {
        let _ = fixture.state.apply(TERM, Some(delete_vm(&format!("absent-{number}")).into()));
    }
    assert!(fixture.state.restore.is_none());
    assert_eq!(fixture.state.find_unaccepted_restore(), Some(BACKUP));
    fixture.accept(Command::AcceptLostChanges);
    assert_eq!(fixture.state.find_unaccepted_restore(), None);
    assert!(restore_state(&fixture.state, 1000 * HISTORY.0).state.find_unaccepted_restore().is_some());
}

#[test]
fn no_session_opens_while_they_are_held() {
    let mut tables = Fixture::new().state.start_history(HISTORY.0);
    tables.hold_sessions();
    let state = Tables::read_snapshot(&mut &encode_snapshot(&tables)[..]).unwrap().into();
    let mut fixture = Fixture { state, first_epoch: Epoch::from_revision(HISTORY) };
    fixture.accept(Command::AcceptLostChanges);
    assert_eq!(fixture.refuse(open_session(0, 9, &[])), Refusal::Void);
    fixture.accept(Command::ReleaseSessions);
    fixture.accept(open_session(0, 9, &[]));
}

#[test]
fn second_restore_keeps_the_earlier_loss_until_it_is_accepted() {
    let mut first = restore_state(&Fixture::new().state, HISTORY.0);
    first.accept(put_policy("acme.web", [5]));
    assert_eq!(restore_state(&first.state, 2 * HISTORY.0).state.find_unaccepted_restore(), Some(BACKUP));
    let revision = first.accept(Command::AcceptLostChanges).revision;
    assert_eq!(restore_state(&first.state, 2 * HISTORY.0).state.find_unaccepted_restore(), Some(revision));
}

#[test]
fn host_of_a_source_reopens_an_accepted_review() {
    let mut fixture = restore_state(&Fixture::new().state, HISTORY.0);
    fixture.accept(Command::AcceptLostChanges);
    for history in [0, HISTORY.0] {
        assert_eq!(fixture.refuse(Command::ReopenRestoreReview { history }), Refusal::Void);
    }
    // The second is an earlier restore of the same backup.
    for history in [1, 2] {
        fixture.accept(Command::ReopenRestoreReview { history });
        assert_eq!(fixture.state.find_unaccepted_restore(), Some(BACKUP));
        fixture.accept(Command::AcceptLostChanges);
    }
}

#[test]
fn held_restore_accepts_a_feature_that_the_hosts_lacked_in_the_backup_and_then_bars_such_agents() {
    let open_old_session = |secret| {
        let Command::OpenSession { host, mut request } = open_session(0, secret, &[0]) else { unreachable!() };
        *request.feature_level = None;
        Command::OpenSession { host, request }
    };
    let mut source = Fixture::with_level(LEVEL_3);
    source.accept(open_old_session(1));
    let write = Request { required_level: epochwall_encoding::Extension::new(LEVEL_4), ..put_vm("vm", &[]).into() };
    let mut fixture = restore_state(&source.state, HISTORY.0);
    let refusal = Refusal::HostNotUpgraded { host: parse_id(HOSTS[0]), required: LEVEL_4, actual: LEVEL_3 };
    assert_eq!(fixture.refuse(write.clone()), refusal);
    let mut tables = Tables::clone(&fixture.state);
    tables.hold_sessions();
    fixture.state = tables.into();
    fixture.accept(write);
    fixture.accept(Command::ReleaseSessions);
    assert_eq!(fixture.refuse(open_old_session(2)), refusal);
}

#[test]
fn host_returns_each_serial_that_the_store_lacks_and_few_others() {
    let serials = Vec::from_iter((1..=3200).map(|number| format!("{number:x}")));
    assert_eq!(SerialSummary::new(&serials).select_differing(serials.clone()), [""; 0]);
    let differing = SerialSummary::new(&serials[1..]).select_differing(serials.clone());
    assert!(differing.contains(&serials[0]) && differing.len() < 200, "{} serials", differing.len());
}
