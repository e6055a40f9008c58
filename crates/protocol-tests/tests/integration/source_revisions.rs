//! Source revisions and unplacements, in the replicated state.

use epochwall_encoding::Extension;
use epochwall_protocol::Epoch;
use epochwall_protocol::feature_level::LEVEL_4;
use epochwall_protocol::messages::{Arrival, FirstArrival};
use epochwall_state::command::{Author, ClockReading, Command, Idempotency, Origin, Refusal, Request};
use epochwall_state::{
    AuditNote, AuditScope, BatchItem, BulkEdit, Quota, Resource, SOURCE_RETENTION_MS, SourceRevision, SourceWrites,
    Tables, Token, TokenRole,
};

use crate::fixture::*;

fn add_revision(command: Command, resource: Resource, value: u64) -> Request {
    let revisions = [(resource, SourceRevision { value, base: None })].into();
    Request { source: Extension::new(Box::new(SourceWrites { history: None, revisions })), ..command.into() }
}

fn put_numbered_policy(id: &str, value: u64) -> Request {
    add_revision(put_policy(id, [1]), Resource::Policy(parse_id(id)), value)
}

fn delete_numbered_policy(id: &str, value: u64) -> Request {
    add_revision(Command::DeletePolicy { id: parse_id(id) }, Resource::Policy(parse_id(id)), value)
}

fn set_request_clock(fixture: &mut Fixture, time_ms: u64) {
    let (id, role) = (parse_id("clock"), TokenRole::Operator);
    let token = Token { id, role, created_unix_time_ms: 0, expires_unix_time_ms: None, is_read_only: false };
    let _ = fixture.state.apply(TERM, Some(Command::CreateToken { digest: [1; 32], token }.into()));
    let origin = Some(Origin { token_digest: [1; 32], time: ClockReading { clock_id: 1, time_ms } });
    fixture.accept(Request { origin, ..Command::RaiseFeatureLevel.into() });
}

/// Returns a function that makes a request one of a new token with `role`.
fn create_writer(fixture: &mut Fixture, name: &str, role: TokenRole) -> impl Fn(Request) -> Request + use<> {
    let (id, digest) = (parse_id(name), [name.as_bytes()[0]; 32]);
    let author = Author { name: id.clone(), is_tenant: role != TokenRole::Operator, unix_time_ms: 0 };
    let token = Token { id, role, created_unix_time_ms: 0, expires_unix_time_ms: None, is_read_only: false };
    fixture.accept(Command::CreateToken { digest, token });
    let origin = Some(Origin { token_digest: digest, time: ClockReading { clock_id: 1, time_ms: 0 } });
    move |request| Request { origin, author: Some(author.clone()), ..request }
}

#[test]
fn tenant_token_outranks_no_other_writer() {
    let mut fixture = Fixture::new();
    let tenant = create_writer(&mut fixture, "tenant", TokenRole::Tenant(parse_id("acme")));
    let delegate = create_writer(&mut fixture, "delegate", TokenRole::Delegate);
    let operator = create_writer(&mut fixture, "operator", TokenRole::Operator);
    fixture.accept(tenant(put_numbered_policy("acme.a", 1000)));
    fixture.accept(tenant(delete_numbered_policy("acme.b", 1000)));
    fixture.state = Tables::read_snapshot(&mut &encode_snapshot(&fixture.state)[..]).unwrap().into();
    assert!(matches!(fixture.refuse(tenant(put_numbered_policy("acme.a", 999))), Refusal::StaleSourceRevision { .. }));
    let unnumbered = || Request::from(put_policy("acme.a", [2]));
    assert!(matches!(fixture.refuse(delegate(unnumbered())), Refusal::SourceRevisionRequired { .. }));
    fixture.accept(operator(unnumbered()));
    for id in ["acme.a", "acme.b"] {
        fixture.accept(delegate(put_numbered_policy(id, 5)));
        for request in [put_numbered_policy(id, 1001), delete_numbered_policy(id, 1001)] {
            assert_eq!(fixture.refuse(tenant(request)), Refusal::SourceOwned(Resource::Policy(parse_id(id))));
        }
        assert!(matches!(fixture.refuse(operator(put_numbered_policy(id, 4))), Refusal::StaleSourceRevision { .. }));
    }
    assert!(matches!(fixture.refuse(operator(unnumbered())), Refusal::SourceRevisionRequired { .. }));
}

#[test]
fn delegate_takes_over_with_the_value_and_the_content_of_a_tenant_token() {
    let mut fixture = Fixture::new();
    let tenant = create_writer(&mut fixture, "tenant", TokenRole::Tenant(parse_id("acme")));
    let delegate = create_writer(&mut fixture, "delegate", TokenRole::Delegate);
    fixture.accept(tenant(put_numbered_policy("acme.a", 1)));
    fixture.accept(delegate(put_numbered_policy("acme.a", 1)));
    assert!(matches!(fixture.refuse(tenant(put_numbered_policy("acme.a", 2))), Refusal::SourceOwned(_)));
}

#[test]
fn value_from_level_4_orders_every_writer_until_its_next_write() {
    let mut fixture = Fixture::with_level(LEVEL_4);
    let tenant = create_writer(&mut fixture, "tenant", TokenRole::Tenant(parse_id("acme")));
    let delegate = create_writer(&mut fixture, "delegate", TokenRole::Delegate);
    fixture.accept(delegate(put_numbered_policy("acme.a", 5)));
    fixture.accept(tenant(put_numbered_policy("acme.a", 7)));
    fixture.accept(Command::RaiseFeatureLevel);
    assert!(matches!(fixture.refuse(delegate(put_numbered_policy("acme.a", 6))), Refusal::StaleSourceRevision { .. }));
    fixture.accept(tenant(put_numbered_policy("acme.a", 1000)));
    fixture.accept(delegate(put_numbered_policy("acme.a", 8)));
}

#[test]
fn answer_to_a_write_of_only_the_source_revision_is_a_valid_spec_version() {
    let mut fixture = Fixture::new();
    let put = |policies, value| add_revision(put_vm("vm", policies), Resource::Vm(parse_id("vm")), value);
    let put_after = |revision, value| Request { expected_spec_version: Extension::new(revision), ..put(&[], value) };
    let revision = fixture.accept(put(&["acme.web"], 1)).revision;
    assert!(revision > fixture.state.get_vm("vm").unwrap().spec_version);
    fixture.accept(put_after(revision, 2));
    assert!(matches!(fixture.refuse(put_after(revision, 3)), Refusal::SpecVersionMismatch { .. }));
}

#[test]
fn audit_record_names_each_resource_with_a_new_source_revision() {
    for changed_priority in [2, 3] {
        let mut fixture = Fixture::new();
        let operator = create_writer(&mut fixture, "operator", TokenRole::Operator);
        let policies =
            vec![(parse_id("acme.db"), build_rules([changed_priority])), (parse_id("acme.web"), build_rules([1]))];
        let ids = Vec::from_iter(policies.iter().map(|(id, _)| id.clone()));
        let revisions = ids.iter().map(|id| (Resource::Policy(id.clone()), SourceRevision { value: 1, base: None }));
        let [method, path, body] = Default::default();
        let note =
            AuditNote { scope: AuditScope::Cluster, method, path, body, body_size_bytes: 0, user: Extension::NONE };
        fixture.accept(operator(Request {
            source: Extension::new(Box::new(SourceWrites { history: None, revisions: revisions.collect() })),
            idempotency: Some(Idempotency { key: 1, fingerprint: 1 }),
            audit: Some(Box::new(note)),
            ..Command::EditBulk(BulkEdit { policies, ..BulkEdit::default() }).into()
        }));
        let records = fixture.state.audit.list_records(Some(&parse_id("acme")), 0);
        assert_eq!(Vec::from_iter(records.map(|(_, record)| record.resources.policies)), [ids]);
    }
}

#[test]
fn deleted_id_keeps_its_source_revision_through_a_snapshot_until_the_retention_ends() {
    let mut fixture = Fixture::new();
    set_request_clock(&mut fixture, 0);
    let deletion_time_ms = 1000;
    set_request_clock(&mut fixture, deletion_time_ms);
    fixture.accept(put_numbered_policy("acme.kept", 5));
    fixture.accept(delete_numbered_policy("acme.gone", 5));
    fixture.state = Tables::read_snapshot(&mut &encode_snapshot(&fixture.state)[..]).unwrap().into();
    set_request_clock(&mut fixture, deletion_time_ms + SOURCE_RETENTION_MS);
    assert!(matches!(fixture.refuse(put_numbered_policy("acme.gone", 5)), Refusal::StaleSourceRevision { .. }));
    set_request_clock(&mut fixture, deletion_time_ms + SOURCE_RETENTION_MS + 1);
    fixture.accept(put_numbered_policy("acme.gone", 1));
    assert!(matches!(fixture.refuse(put_numbered_policy("acme.kept", 4)), Refusal::StaleSourceRevision { .. }));
}

#[test]
fn tenant_has_a_bounded_number_of_deleted_ids() {
    let mut fixture = Fixture::new();
    set_request_clock(&mut fixture, 0);
    let author = Some(Author { name: parse_id("acme"), is_tenant: true, unix_time_ms: 0 });
    let delete = |id: &str| Request { author: author.clone(), ..delete_numbered_policy(id, 1) };
    (0..Quota::default().max_policies).for_each(|index| _ = fixture.accept(delete(&format!("acme.{index}"))));
    assert!(matches!(fixture.refuse(delete("acme.further")), Refusal::QuotaExceeded { .. }));
    fixture.accept(delete("acme.db"));
    fixture.accept(delete("globex.first"));
    set_request_clock(&mut fixture, SOURCE_RETENTION_MS + 1);
    fixture.accept(delete("acme.further"));
}

#[test]
fn item_of_a_batch_has_its_own_source_revision() {
    let mut fixture = Fixture::new();
    let put = |id, value| add_revision(put_vm(id, &["acme.db"]), Resource::Vm(parse_id(id)), value);
    fixture.accept(put("vm", 5));
    let items = [put("vm", 4), put("other", 4)].map(|request| BatchItem::from_request(request).unwrap());
    let request = Request::decode(&Request::from(Command::WriteVms(items.into())).encode()).unwrap();
    let results = fixture.state.apply(TERM, Some(request)).1.item_results;
    assert!(matches!(results[..], [Err(Refusal::StaleSourceRevision { .. }), Ok(_)]), "{results:?}");
    assert_eq!(fixture.state.get_source_revision(&Resource::Vm(parse_id("other"))), Some(4));
}

#[test]
fn only_the_placement_after_an_unplacement_assumes_connections() {
    let mut fixture = Fixture::new();
    let unplace = |fixture: &mut Fixture, id, expected_epoch| {
        fixture.accept(Command::UnplaceVm { id: parse_id(id), expected_epoch }).epoch.unwrap()
    };
    let place = |fixture: &mut Fixture, id, expected_epoch| {
        let epoch = fixture.accept(place_vm(id, 1, expected_epoch)).epoch.unwrap();
        (epoch, fixture.state.get_arrival(&parse_id(id), &fixture.state.vms[id], 1))
    };
    let first_epoch = fixture.first_epoch;
    let epoch = unplace(&mut fixture, "vm", first_epoch);
    let epoch = unplace(&mut fixture, "vm", epoch);
    let (epoch, arrival) = place(&mut fixture, "vm", epoch);
    assert_eq!(arrival, Arrival::Migration);
    assert_eq!(place(&mut fixture, "vm", epoch).1, Arrival::Return(epoch, FirstArrival::Migration));

    fixture.accept(put_vm("new", &[]));
    let epoch = unplace(&mut fixture, "new", Epoch::ZERO);
    assert_eq!(place(&mut fixture, "new", epoch).1, Arrival::Placement);
}

#[test]
fn write_follows_the_stored_source_revision_and_history() {
    let mut fixture = Fixture::new();
    let put = |priority, value| {
        add_revision(put_policy("acme.web", [priority]), Resource::Policy(parse_id("acme.web")), value)
    };
    let edit_source = |mut request: Request, edit: &dyn Fn(&mut SourceWrites)| {
        edit(request.source.as_mut().unwrap());
        request
    };
    let version = fixture.accept(put(2, 5)).revision;
    assert!(matches!(fixture.refuse(put(2, 4)), Refusal::StaleSourceRevision { .. }));
    assert!(matches!(fixture.refuse(put(3, 5)), Refusal::SourceRevisionConflict { .. }));
    assert!(matches!(fixture.refuse(put_policy("acme.web", [3])), Refusal::SourceRevisionRequired { .. }));
    let skipping_patch =
        edit_source(put(3, 7), &|source| source.revisions.values_mut().for_each(|it| it.base = Some(6)));
    assert!(matches!(fixture.refuse(skipping_patch), Refusal::SourceBaseMismatch { .. }));
    let (history, era) = fixture.state.get_source_history();
    for stated in [(history + 1, era), (history, era + 1)] {
        let request = edit_source(put(3, 6), &|source| source.history = Some(stated));
        assert!(matches!(fixture.refuse(request), Refusal::SourceHistoryMismatch { .. }));
    }
    assert_eq!(fixture.accept(put(2, 5)).revision, version);
    let revision = fixture.accept(put(2, 6)).revision;
    assert_eq!(fixture.state.unacknowledged[&revision].prerequisites, [version]);
}
