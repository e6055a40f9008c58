//! Batches of VM writes, prerequisites on single hosts, and conditions that other VMs' writes must not fail.

use epochwall_encoding::Extension;
use epochwall_protocol::content::DependencyId;
use epochwall_protocol::feature_level::LEVEL_3;
use epochwall_protocol::{Epoch, Revision};
use epochwall_state::command::{Author, Command, Idempotency, Refusal, Request};
use epochwall_state::{AuditNote, AuditScope, BatchItem, Detachment, Effects, State, Tables};

use crate::fixture::*;

/// `vm` on host 0 names the group of `acme.db`, whose members are the unplaced `member-1` and `member-2`.
fn create_fixture() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.accept(put_referrer("acme.web", [reference_group("acme.db")]));
    (1..3).for_each(|number| _ = fixture.accept(put_member(&format!("member-{number}"), number)));
    acknowledge_all(&mut fixture);
    fixture
}

fn acknowledge_all(fixture: &mut Fixture) {
    fixture.accept(Command::Acknowledge { through: fixture.state.revision, except: Vec::new() });
}

fn put_member(id: &str, address: usize) -> Command {
    Command::PutVm { id: parse_id(id), spec: build_member_spec(&["acme.db"], [address]) }
}

fn get_group_id() -> DependencyId {
    DependencyId::Group { policy: parse_id("acme.db"), tenant: parse_id("acme") }
}

fn build_request(key: u128, command: Command) -> Request {
    let (method, path, body) = ("PUT".to_owned(), format!("/{key}"), String::new());
    Request {
        author: Some(Author { name: parse_id(&format!("token-{key}")), is_tenant: false, unix_time_ms: 1 }),
        idempotency: Some(Idempotency { key, fingerprint: 0 }),
        audit: Some(Box::new(AuditNote {
            scope: AuditScope::Vm,
            method,
            path,
            body,
            body_size_bytes: 0,
            user: Default::default(),
        })),
        ..command.into()
    }
}

fn build_batch(requests: impl IntoIterator<Item = impl Into<Request>>) -> Request {
    let items = requests.into_iter().map(|request| BatchItem::from_request(request.into()).unwrap());
    Request::decode(&Request::from(Command::WriteVms(items.collect())).encode()).unwrap()
}

fn apply_batch(fixture: &mut Fixture, requests: impl IntoIterator<Item = impl Into<Request>>) -> Effects {
    let (result, effects) = fixture.state.apply(TERM, Some(build_batch(requests)));
    assert_eq!(result.unwrap().revision, fixture.state.revision);
    effects
}

fn describe_state(state: &State) -> String {
    let group = state.find_addresses(&get_group_id()).unwrap();
    let versions = Vec::from_iter(state.vms.iter().map(|(id, vm)| state.get_vm_version(id, vm)));
    let results = Vec::from_iter((0..20).map(|key| state.find_repeated_result(Idempotency { key, fingerprint: 0 })));
    let (members, records) = (Vec::from_iter(group.content.iter()), Vec::from_iter(state.audit.list_records(None, 0)));
    format!("{:#?}", (state.revision, &state.vms, versions, group.get_version(), members, results, records))
}

#[test]
fn batch_leaves_the_state_of_its_items_and_makes_one_change() {
    let (mut batched, mut separate) = (create_fixture(), create_fixture());
    let version = batched.state.vms["vm"].spec_version;
    let requests = [
        build_request(1, put_member("new-1", 11)),
        build_request(2, delete_vm("member-1")),
        build_request(3, put_vm("unknown-policy", &["acme.missing"])),
        Request { predecessor: Some(1), ..build_request(4, put_member("new-2", 1)) },
        Request { predecessor: Some(3), ..build_request(5, put_member("after-refusal", 12)) },
        Request {
            expected_spec_version: Extension::new(version),
            ..build_request(6, put_vm("vm", &["acme.web", "acme.db"]))
        },
        Request { expected_version: Some(version), ..build_request(7, put_member("absent", 13)) },
        build_request(8, put_member("member-2", 2)),
        build_request(9, put_member("shared-address", 2)),
        build_request(1, put_member("repeated-key", 14)),
    ];
    let first_revision = batched.state.revision + 1;
    let effects = apply_batch(&mut batched, requests.clone());
    let expected = requests.map(|request| separate.state.apply(TERM, Some(request)).0);
    assert_eq!(effects.item_results, expected);
    assert_eq!(expected.iter().filter(|result| result.is_ok()).count(), 7);
    assert_eq!(describe_state(&batched.state), describe_state(&separate.state));

    assert_eq!(effects.changed, [get_group_id()]);
    assert_eq!(batched.state.find_addresses(&get_group_id()).unwrap().history.len(), 4);
    let restored = Tables::read_snapshot(&mut &encode_snapshot(&batched.state)[..]).unwrap();
    assert_eq!(Vec::from_iter(restored.unacknowledged.keys()), [&restored.revision]);
    let revisions = [first_revision - 1, first_revision, restored.revision, restored.revision + 1];
    let expected = [first_revision - 1, restored.revision, restored.revision, restored.revision + 1];
    assert_eq!(revisions.map(|revision| restored.get_change_revision(revision)), expected);
}

#[test]
fn second_item_of_a_vm_is_void_and_may_be_repeated() {
    let mut fixture = create_fixture();
    let creation = build_request(2, put_member("member-1", 5));
    let effects = apply_batch(&mut fixture, [build_request(1, delete_vm("member-1")), creation.clone()]);
    assert_eq!(effects.item_results[1], Err(Refusal::Void));
    assert!(fixture.state.get_vm("member-1").is_none());
    fixture.accept(creation);
}

#[test]
fn address_that_changes_its_owner_in_a_batch_is_recorded_as_removed() {
    let mut fixture = create_fixture();
    let revision = fixture.state.revision;
    let effects = apply_batch(&mut fixture, [delete_vm("member-1"), put_member("successor", 1)]);
    assert!(effects.change.unwrap().detachments.contains(&Detachment::Address(build_address(1))));
    let group = fixture.state.find_addresses(&get_group_id()).unwrap();
    assert!(group.content.contains_prefix(build_address(1)));
    assert!(group.get_record().unwrap().record.may_match_removed_member(build_address(1).addr(), revision.0));
}

#[test]
fn shared_address_waits_for_the_batch_that_brought_it() {
    let mut fixture = create_fixture();
    apply_batch(&mut fixture, [put_member("first", 7), put_vm("no-member", &[])]);
    let batch = fixture.state.revision;
    let revision = fixture.accept(put_member("second", 7)).revision;
    assert_eq!(fixture.state.unacknowledged[&revision].prerequisites, [batch]);
}

#[test]
fn no_item_counts_as_acknowledged_before_its_batch() {
    let mut fixture = create_fixture();
    let revision = fixture.state.revision;
    apply_batch(&mut fixture, [delete_vm("member-1"), delete_vm("member-2")]);
    assert_eq!(fixture.state.get_acknowledged_revision(), revision);
    acknowledge_all(&mut fixture);
    assert_eq!(fixture.state.get_acknowledged_revision(), fixture.state.revision);
}

#[test]
fn batch_weighs_as_much_as_its_items() {
    let requests = Vec::from_iter((0..5).map(|key| build_request(key, delete_vm(&format!("vm-{key}")))));
    let weight: u32 = requests.iter().map(Request::compute_weight).sum();
    assert_eq!(build_batch(requests).compute_weight(), weight);
}

#[test]
fn batch_is_void_below_feature_level_4() {
    assert_eq!(Fixture::with_level(LEVEL_3).refuse(build_batch([delete_vm("vm")])), Refusal::Void);
}

#[test]
fn rule_change_waits_for_every_host_that_lost_the_policy_and_for_no_other() {
    let mut fixture = create_fixture();
    fixture.accept(place_vm("member-1", 1, Epoch::ZERO));
    fixture.accept(prepare_migration("member-1", 2));
    acknowledge_all(&mut fixture);
    let deletion = fixture.accept(delete_vm("member-1")).revision;
    assert_eq!(fixture.state.unacknowledged[&deletion].holders.to_vec(), [0, 1, 2]);
    let revision = fixture.accept(put_policy("acme.db", [9])).revision;
    let change = &fixture.state.unacknowledged[&revision];
    assert!(change.holders.is_empty() && change.prerequisites.is_empty());
    assert_eq!(change.get_host_prerequisites(), [(deletion, 1), (deletion, 2)]);
}

#[test]
fn unchanged_group_waits_for_the_hosts_that_lost_a_policy_which_names_it() {
    let mut fixture = create_fixture();
    let detachment = fixture.accept(put_vm("vm", &[])).revision;
    let revision = fixture.accept(put_member("shared-address", 1)).revision;
    assert_eq!(fixture.state.unacknowledged[&revision].get_host_prerequisites(), [(detachment, 0)]);
}

fn edit_at_version(version: Revision) -> Request {
    Request { expected_version: Some(version), ..put_vm("vm", &["acme.web"]).into() }
}

fn edit_at_spec_version(version: Revision) -> Request {
    let request = Request { expected_spec_version: Extension::new(version), ..put_vm("vm", &["acme.web"]).into() };
    Request::decode(&request.encode()).unwrap()
}

#[test]
fn condition_on_the_version_sees_the_earlier_items_of_its_batch() {
    let mut fixture = create_fixture();
    let expected = fixture.state.get_vm_version(&parse_id("vm"), &fixture.state.vms["vm"]);
    let effects = apply_batch(&mut fixture, [put_member("shared-address", 1).into(), edit_at_version(expected)]);
    assert!(effects.item_results[1].is_ok());
    let effects = apply_batch(&mut fixture, [put_member("new", 9).into(), edit_at_version(expected)]);
    let actual = fixture.state.revision - 1;
    assert_eq!(effects.item_results[1], Err(Refusal::VersionMismatch { expected, actual }));
}

#[test]
fn condition_on_the_spec_version_fails_only_at_a_write_of_the_vm() {
    let mut fixture = create_fixture();
    let expected = fixture.state.vms["vm"].spec_version;
    for change in [put_member("new", 9), put_policy("acme.web", [3]), set_fleet_policies(&["acme.db"])] {
        fixture.accept(change);
        fixture.accept(edit_at_spec_version(expected));
    }
    let actual = fixture.accept(put_vm("vm", &[])).revision;
    assert_eq!(fixture.refuse(edit_at_spec_version(expected)), Refusal::SpecVersionMismatch { expected, actual });
    let effects = apply_batch(&mut fixture, [edit_at_spec_version(expected)]);
    assert_eq!(effects.item_results, [Err(Refusal::SpecVersionMismatch { expected, actual })]);
}
