//! A transaction's checks apply to its final state, and its acknowledgement covers each write.

use epochwall_state::command::{Author, Command, Refusal, Request};
use epochwall_state::{Quota, Tables, TransactionWrite};

use crate::fixture::*;

fn create_transaction(commands: impl IntoIterator<Item = Command>) -> Request {
    let writes = commands.into_iter().map(|command| TransactionWrite { command, expected_version: None });
    let author = Some(Author { name: parse_id("acme"), is_tenant: true, unix_time_ms: 0 });
    Request { author, ..Command::Transact(writes.collect()).into() }
}

fn delete_policy(id: &str) -> Command {
    Command::DeletePolicy { id: parse_id(id) }
}

fn delete_set(id: &str) -> Command {
    Command::DeleteAddressSet { id: parse_id(id) }
}

#[test]
fn references_are_checked_against_the_final_state() {
    let mut fixture = Fixture::new();
    let cycle =
        [("acme.a", "acme.b"), ("acme.b", "acme.a")].map(|(id, other)| put_referrer(id, [reference_group(other)]));
    fixture.accept(create_transaction(cycle));
    for commands in [
        vec![delete_policy("acme.a")],
        vec![delete_policy("acme.db"), put_referrer("acme.web", [reference_group("acme.db")])],
    ] {
        assert_eq!(fixture.refuse(create_transaction(commands)).get_code().name, "referenced");
    }
    fixture.accept(create_transaction(["acme.a", "acme.b"].map(delete_policy)));
    assert_eq!(fixture.state.policies.len(), 2);
}

#[test]
fn tenant_transaction_cannot_change_an_operator_policy() {
    let mut fixture = Fixture::new();
    fixture.accept(set_fleet_policies(&["acme.db"]));
    let refusal = fixture.refuse(create_transaction([put_policy("acme.web", [5]), put_policy("acme.db", [])]));
    assert_eq!(refusal.get_code().name, "forbidden");
}

#[test]
fn quota_applies_to_the_sum_of_the_writes() {
    let mut fixture = Fixture::new();
    let quota = Some(Quota { max_policies: 3, max_rules: 10, ..Quota::default() });
    fixture.accept(Command::SetQuota { tenant: parse_id("acme"), quota });
    for commands in
        [[put_policy("acme.web", 0..6), put_policy("acme.db", 0..5)], [put_set("acme.a", []), put_set("acme.b", [])]]
    {
        assert!(matches!(fixture.refuse(create_transaction(commands)), Refusal::QuotaExceeded { .. }));
    }
    fixture.accept(create_transaction([put_policy("acme.web", 0..9), put_set("acme.a", [])]));
    fixture.accept(create_transaction([put_set("acme.b", 0..9), put_policy("acme.web", []), delete_set("acme.a")]));
}

#[test]
fn unchanged_write_waits_for_its_earlier_change() {
    let mut fixture = Fixture::new();
    let earlier = fixture.accept(put_policy("acme.web", [7])).revision;
    let revision =
        fixture.accept(create_transaction([put_policy("acme.web", [7]), put_policy("acme.db", [8])])).revision;
    assert_eq!(fixture.state.unacknowledged[&revision].prerequisites, [earlier]);
}

#[test]
fn repeated_deletion_waits_for_the_transaction() {
    let mut fixture = Fixture::new();
    let name_set = |policy| put_referrer(policy, [reference_set("acme.set")]);
    fixture.accept(create_transaction([put_set("acme.set", [1]), name_set("acme.web"), name_set("acme.db")]));
    fixture.accept(put_vm("vm", &["acme.web", "acme.db"]));
    fixture.accept(put_policy("acme.db", []));
    let revision = fixture.accept(create_transaction([put_policy("acme.web", []), delete_set("acme.set")])).revision;
    assert_eq!(fixture.accept(delete_set("acme.set")).revision, revision);
    let repeat = fixture.accept(create_transaction([delete_set("acme.set")])).revision;
    assert_eq!(fixture.state.unacknowledged[&repeat].prerequisites, [revision]);
}

#[test]
fn sharing_survives_a_snapshot_and_ends_with_its_set() {
    let mut fixture = Fixture::new();
    let is_shared = epochwall_encoding::Extension::new(true);
    fixture.accept(Request { is_shared, ..put_set("checkers", [1]).into() });
    fixture.state = Tables::read_snapshot(&mut &encode_snapshot(&fixture.state)[..]).unwrap().into();
    let name_set = || create_transaction([put_referrer("acme.db", [reference_set("checkers")])]);
    fixture.accept(name_set());
    for command in [put_policy("acme.db", []), delete_set("checkers"), put_set("checkers", [1])] {
        fixture.accept(command);
    }
    assert!(matches!(fixture.refuse(name_set()), Refusal::UnknownReference { .. }));
}

#[test]
fn condition_of_a_deletion_holds_while_an_earlier_deletion_is_pending() {
    let mut fixture = Fixture::new();
    let expected_version = Some(fixture.accept(put_set("acme.peers", [1])).revision);
    fixture.accept(put_referrer("acme.web", [reference_set("acme.peers")]));
    let replace_set = |priority| {
        let deletion = TransactionWrite { command: delete_set("acme.peers"), expected_version };
        let replacement = TransactionWrite { command: put_policy("acme.web", [priority]), expected_version: None };
        Command::Transact(vec![deletion, replacement])
    };
    fixture.accept(replace_set(1));
    assert_eq!(fixture.refuse(replace_set(2)).get_code().name, "version-mismatch");
}
