//! Attempts that reach the log after another attempt was answered, or after their token was revoked.

use epochwall_protocol::feature_level::LEVEL_2;
use epochwall_state::command::{Author, ClockReading, Command, Idempotency, Origin, Refusal, RefusalCode, Request};
use epochwall_state::{Tables, Token, TokenRole};

use super::restore_state;
use crate::fixture::*;

pub fn create_token(id: &str, digest_byte: u8, expires_unix_time_ms: Option<u64>) -> Command {
    let (id, role) = (parse_id(id), TokenRole::Orchestrator);
    let token = Token { id, role, created_unix_time_ms: 0, expires_unix_time_ms, is_read_only: false };
    Command::CreateToken { digest: [digest_byte; 32], token }
}

fn build_keyed_request(key: u128, command: Command) -> Request {
    Request { idempotency: Some(Idempotency { key, fingerprint: 0 }), ..command.into() }
}

/// Returns a request of the token `scheduler`, as a replica decodes it.
fn build_token_request(digest_byte: u8, unix_time_ms: u64, command: Command) -> Request {
    let request = Request {
        author: Some(Author { name: parse_id("scheduler"), is_tenant: false, unix_time_ms }),
        origin: Some(Origin { token_digest: [digest_byte; 32], time: ClockReading { clock_id: 1, time_ms: 0 } }),
        ..command.into()
    };
    Request::decode(&request.encode()).unwrap()
}

#[test]
fn late_attempt_at_a_refused_request_changes_nothing() {
    let mut fixture = Fixture::new();
    let deletion = build_keyed_request(1, Command::DeletePolicy { id: parse_id("acme.web") });
    let code = fixture.refuse(deletion.clone()).get_code();
    fixture.accept(put_vm("vm", &[]));
    fixture.state = restore_state(&fixture.state);
    assert_eq!(fixture.refuse(deletion), Refusal::Recorded(code));
    let successor = Request { predecessor: Some(1), ..build_keyed_request(2, put_policy("new", [1])) };
    assert_eq!(fixture.refuse(successor), Refusal::PredecessorMissing);
}

#[test]
fn refusal_of_the_api_binds_later_attempts_and_yields_to_an_earlier_one() {
    let mut fixture = Fixture::new();
    let code = RefusalCode { status: 409, name: "host-live".into() };
    let refusal = fixture.refuse(build_keyed_request(1, Command::Refuse(code.clone())));
    assert_eq!(fixture.refuse(build_keyed_request(1, put_policy("new", [1]))), refusal);
    let outcome = fixture.accept(build_keyed_request(2, put_policy("new", [1])));
    assert_eq!(fixture.accept(build_keyed_request(2, Command::Refuse(code))), outcome);
}

#[test]
fn transient_refusal_is_not_recorded() {
    let mut fixture = Fixture::new();
    fixture.accept(delete_vm("vm"));
    let creation = build_keyed_request(1, put_vm("vm", &[]));
    assert_eq!(fixture.refuse(creation.clone()), Refusal::VmBeingDeleted(parse_id("vm")));
    fixture.accept(retire_grant("vm", fixture.first_epoch));
    fixture.accept(creation);
}

#[test]
fn second_deletion_stores_its_key_and_spares_a_new_vm_or_policy() {
    let mut fixture = Fixture::new();
    let deletions = [delete_vm("vm"), Command::DeletePolicy { id: parse_id("acme.web") }];
    let first = deletions.clone().map(|deletion| fixture.accept(deletion))[0];
    fixture.accept(retire_grant("vm", fixture.first_epoch));
    let repeats = [1, 2].map(|key| build_keyed_request(key as u128, deletions[key - 1].clone()));
    assert_eq!(repeats.clone().map(|repeat| fixture.accept(repeat)), [first; 2]);
    fixture.accept(Command::Acknowledge { through: fixture.state.revision, except: Vec::new() });
    deletions.into_iter().for_each(|deletion| assert_eq!(fixture.refuse(deletion).get_code().status, 404));

    fixture.accept(Request { predecessor: Some(2), ..put_policy("acme.web", [1]).into() });
    fixture.accept(Request { predecessor: Some(1), ..put_vm("vm", &[]).into() });
    assert_eq!(repeats.map(|repeat| fixture.accept(repeat)), [first; 2]);
    assert!(fixture.state.get_vm("vm").is_some() && fixture.state.policies.contains_key("acme.web"));
}

#[test]
fn write_is_refused_after_its_token_was_revoked_or_expired() {
    let mut fixture = Fixture::new();
    fixture.accept(create_token("scheduler", 1, None));
    fixture.accept(build_token_request(1, 0, put_vm("a", &[])));
    fixture.accept(Command::RevokeToken { id: parse_id("scheduler") });
    fixture.accept(create_token("scheduler", 2, Some(1000)));
    assert_eq!(fixture.refuse(build_token_request(1, 0, put_vm("b", &[]))), Refusal::TokenInvalid);
    assert_eq!(fixture.refuse(build_token_request(2, 1000, put_vm("b", &[]))), Refusal::TokenInvalid);
    fixture.accept(build_token_request(2, 999, put_vm("b", &[])));
}

#[test]
fn level_2_records_no_refusal_and_ignores_the_origin() {
    let mut fixture = Fixture::new();
    let mut tables = Tables::clone(&fixture.state);
    tables.feature_level = LEVEL_2;
    fixture.state = tables.into();
    fixture.refuse(build_keyed_request(1, delete_vm("new")));
    let mut without_origin = fixture.state.clone();
    let request = build_token_request(9, 0, put_vm("new", &[]));
    without_origin.apply(TERM, Some(Request { origin: None, ..request.clone() })).0.unwrap();
    fixture.accept(request);
    assert!(encode_snapshot(&without_origin) == encode_snapshot(&fixture.state));
    fixture.accept(build_keyed_request(1, delete_vm("new")));
}
