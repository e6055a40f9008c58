//! Validation, conditions, idempotency, history, quotas and tokens.

mod history;
mod late_attempts;
mod operator_fields;
mod sets;
mod uploads;

use std::collections::BTreeSet;

use epochwall_policy::{Id, MAX_POLICIES_PER_VM, RulePatch};
use epochwall_protocol::Revision;
use epochwall_state::command::{Author, BulkVm, ClockReading, Command, Idempotency, Origin, Refusal, Request};
use epochwall_state::{Quota, SnapshotError, State, Tables, Token, TokenRole};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::fixture::*;

#[test]
fn invalid_policy_and_vm_commands_are_refused() {
    let mut fixture = Fixture::new();
    let web = parse_id("acme.web");
    let patch = RulePatch { add: build_rules([5]), remove: vec![parse_id("rule-9")] };
    assert!(matches!(fixture.refuse(Command::PatchPolicy { id: web.clone(), patch }), Refusal::InvalidRules(_)));
    assert!(matches!(fixture.refuse(Command::DeletePolicy { id: web }), Refusal::PolicyAttached { vm_count: 1, .. }));
    assert!(matches!(fixture.refuse(Command::DeletePolicy { id: parse_id("x") }), Refusal::PolicyNotFound(_)));
    assert!(matches!(fixture.refuse(put_vm("vm", &["x"])), Refusal::UnknownPolicy { .. }));
    assert!(matches!(fixture.refuse(put_vm("vm", &["acme.db"; 2])), Refusal::RepeatedPolicy { .. }));
    let too_many = put_vm("vm", &["acme.db"; MAX_POLICIES_PER_VM + 1]);
    assert!(matches!(fixture.refuse(too_many), Refusal::TooManyPolicies { .. }));
}

#[test]
fn tenant_edits_only_its_own_vm_with_its_own_policies() {
    let mut fixture = Fixture::new();
    fixture.accept(put_policy("other.web", [1]));
    let attach = |tenant, policy| Command::SetVmPolicies {
        id: parse_id("vm"),
        tenant: parse_id(tenant),
        policies: vec![parse_id(policy)],
    };
    assert!(matches!(fixture.refuse(attach("other", "other.web")), Refusal::VmNotFound(_)));
    let version_probe = Request { expected_version: Some(Revision(1)), ..attach("other", "other.web").into() };
    assert!(matches!(fixture.refuse(version_probe), Refusal::VmNotFound(_)));
    assert!(matches!(fixture.refuse(attach("acme", "other.web")), Refusal::ForeignPolicy { .. }));
    fixture.accept(attach("acme", "acme.db"));
    assert_eq!(fixture.state.vms["vm"].spec, build_spec(&["acme.db"]));
}

#[test]
fn bulk_load_applies_everything_or_nothing() {
    let mut fixture = Fixture::new();
    let load = |vms: &[(&str, &str, usize)]| Command::BulkLoad {
        policies: vec![(parse_id("acme.new"), build_rules([1]))],
        vms: (vms.iter())
            .map(|&(id, policy, host)| (parse_id(id), build_spec(&[policy]), Some(parse_id(HOSTS[host]))))
            .map(|(id, spec, host)| BulkVm { id, spec, host })
            .collect(),
    };
    let valid = ("a", "acme.new", 1);
    assert!(matches!(fixture.refuse(load(&[valid, ("b", "x", 1)])), Refusal::UnknownPolicy { .. }));
    assert!(matches!(fixture.refuse(load(&[valid, ("vm", "acme.new", 1)])), Refusal::AlreadyPlaced { .. }));
    assert!(matches!(fixture.refuse(load(&[valid, valid])), Refusal::RepeatedId(_)));
    fixture.accept(load(&[valid, ("vm", "acme.new", 0)]));
    assert_eq!(fixture.state.list_policy_hosts("acme.new").collect::<Vec<_>>(), [0, 1]);
}

#[test]
fn conditional_write_needs_the_current_version() {
    let mut fixture = Fixture::new();
    let actual = fixture.state.get_policy_version(&parse_id("acme.web"));
    let put = |id, expected| Request { expected_version: Some(expected), ..put_policy(id, [10]).into() };
    assert_eq!(
        fixture.refuse(put("acme.web", Revision::ZERO)),
        Refusal::VersionMismatch { expected: Revision::ZERO, actual }
    );
    fixture.accept(put("acme.web", actual));
    fixture.accept(put("acme.new", Revision::ZERO));
}

#[test]
fn idempotency_key_replays_the_first_outcome() {
    let mut fixture = Fixture::new();
    let put = |fingerprint| Request {
        idempotency: Some(Idempotency { key: 1, fingerprint }),
        ..put_policy("acme.web", [10]).into()
    };
    let first = fixture.accept(put(1));
    fixture.accept(put_policy("acme.web", [11]));
    assert_eq!(fixture.accept(put(1)), first);
    assert_eq!(fixture.state.policies["acme.web"].content, build_rules([11]));
    assert_eq!(fixture.refuse(put(2)), Refusal::IdempotencyKeyReused);
}

#[test]
fn request_is_refused_unless_its_predecessor_was_accepted() {
    let mut fixture = Fixture::new();
    let build_request = |key, predecessor, command: Command| {
        let request = Request { idempotency: Some(Idempotency { key, fingerprint: 0 }), predecessor, ..command.into() };
        Request::decode(&request.encode()).unwrap()
    };
    let successor = build_request(2, Some(1), put_policy("acme.web", [11]));
    assert_eq!(fixture.refuse(successor.clone()), Refusal::PredecessorMissing);
    fixture
        .refuse(Request { idempotency: Some(Idempotency { key: 1, fingerprint: 1 }), ..delete_vm("unknown").into() });
    assert_eq!(fixture.refuse(successor.clone()), Refusal::PredecessorMissing);
    fixture.accept(build_request(1, None, put_policy("acme.web", [10])));
    let outcome = fixture.accept(successor);
    assert_eq!(fixture.accept(build_request(2, Some(3), put_policy("acme.web", [11]))), outcome);
}

#[test]
fn a_flood_of_requests_does_not_evict_the_key_of_another_author() {
    let mut fixture = Fixture::new();
    fixture.accept(late_attempts::create_token("token", 1, None));
    let mut accept = |name: &Id, key, time_ms| {
        // The wall clock steps forward by a day before the flood.
        let unix_time_ms = time_ms + if key > 1 { 86_400_000 } else { 0 };
        fixture.accept(Request {
            author: Some(Author { name: name.clone(), is_tenant: true, unix_time_ms }),
            origin: Some(Origin { token_digest: [1; 32], time: ClockReading { clock_id: 1, time_ms } }),
            idempotency: Some(Idempotency { key, fingerprint: 0 }),
            ..Command::Acknowledge { through: Revision::ZERO, except: Vec::new() }.into()
        })
    };
    let (quiet, flooding, minute_ms) = (parse_id("quiet"), parse_id("flooding"), 60_000);
    accept(&quiet, 0, 0);
    let outcome = accept(&quiet, 1, 2 * minute_ms);
    for key in 2..500_010 {
        accept(&flooding, key, 31 * minute_ms);
    }
    let restored = State::from(Tables::read_snapshot(&mut &encode_snapshot(&fixture.state)[..]).unwrap());
    for state in [&fixture.state, &restored] {
        let find_result = |key, fingerprint| state.find_repeated_result(Idempotency { key, fingerprint });
        assert_eq!(find_result(0, 0), None);
        assert_eq!(find_result(1, 0), Some(Ok(outcome)));
        assert_eq!(find_result(1, 1), Some(Err(Refusal::IdempotencyKeyReused)));
    }
}

#[test]
fn rollback_restores_a_retained_version_as_a_new_one() {
    let mut fixture = Fixture::new();
    let versions: Vec<_> = (10..60).map(|n| fixture.accept(put_policy("acme.web", [n, n + 1])).revision).collect();
    let roll_back = |version| Command::RollbackPolicy { id: parse_id("acme.web"), version };
    assert!(matches!(fixture.refuse(roll_back(versions[0])), Refusal::UnknownVersion { .. }));
    assert_eq!(fixture.accept(roll_back(versions[30])).revision, fixture.state.revision);
    assert_eq!(fixture.state.policies["acme.web"].content, build_rules([40, 41]));
}

/// The history's limits and the quota decide later results, so a patch and a put must agree on them.
#[test]
fn a_patch_has_the_same_result_as_a_put_of_its_rules() {
    let (mut patched, mut replaced) = (Fixture::new(), Fixture::new());
    let quota = Some(Quota { max_rules: 4_000, ..Quota::default() });
    let (id, mut random) = (parse_id("acme.web"), StdRng::seed_from_u64(1));
    let author = Some(Author { name: parse_id("token"), is_tenant: true, unix_time_ms: 0 });
    for fixture in [&mut patched, &mut replaced] {
        fixture.accept(Command::SetQuota { tenant: parse_id("acme"), quota });
    }
    let (mut numbers, mut history_lengths, mut refusal_count) = (0..0, BTreeSet::new(), 0);
    for step in 0..300 {
        let (old, stride) = (patched.state.policies[&id].content.clone(), if step % 100 < 60 { 2 } else { 3_000 });
        let start = numbers.start + random.random_range(0..stride);
        numbers = start..start.max(numbers.end + random.random_range(0..stride));
        let rules = build_rules(numbers.clone());
        let delta = old.compute_delta(&rules);
        let patch = RulePatch { add: delta.added, remove: delta.removed.iter().map(|rule| rule.id).collect() };
        let apply = |fixture: &mut Fixture, command: Command| {
            let (result, _) = fixture.state.apply(TERM, Some(Request { author: author.clone(), ..command.into() }));
            let (policy, usage) = (&fixture.state.policies[&id], fixture.state.get_usage("acme"));
            let edits =
                policy.history.iter().map(|entry| (entry.version, entry.edit.as_ref().map(|edit| edit.delta.clone())));
            (result, usage, policy.content.clone(), edits.collect::<Vec<_>>())
        };
        let expected = apply(&mut replaced, Command::PutPolicy { id: id.clone(), rules });
        assert_eq!(apply(&mut patched, Command::PatchPolicy { id: id.clone(), patch }), expected, "step {step}");
        refusal_count += usize::from(expected.0.is_err());
        history_lengths.extend((step > 40).then_some(expected.3.len()));
    }
    assert!(refusal_count > 0 && history_lengths.first() < Some(&16), "{refusal_count} {history_lengths:?}");
    assert_eq!(history_lengths.last(), Some(&32));
}

#[test]
fn a_patch_that_is_invalid_and_exceeds_the_quota_is_refused_as_invalid() {
    let mut fixture = Fixture::new();
    let quota = Some(Quota { max_rules: 1, ..Quota::default() });
    fixture.accept(Command::SetQuota { tenant: parse_id("acme"), quota });
    let author = Some(Author { name: parse_id("token"), is_tenant: true, unix_time_ms: 0 });
    let patch = RulePatch { add: build_rules(10..20), remove: vec![parse_id("unknown")] };
    let request = Request { author, ..Command::PatchPolicy { id: parse_id("acme.web"), patch }.into() };
    assert!(matches!(fixture.refuse(request), Refusal::InvalidRules(_)));
}

#[test]
fn a_snapshot_of_many_batches_restores_the_same_tables_and_indexes() {
    let mut fixture = Fixture::new();
    let rules = build_rules(0..20_000);
    let policies: Vec<_> = (0..40).map(|index| (parse_id(&format!("acme.p{index}")), rules.clone())).collect();
    let build_vm = |index: usize| BulkVm {
        id: parse_id(&format!("vm-{index}")),
        spec: build_spec(&["acme.db", policies[index % 40].0.as_str()]),
        host: Some(parse_id(HOSTS[index % 2])),
    };
    fixture.accept(Command::BulkLoad { vms: (0..10_000).map(build_vm).collect(), policies: policies.clone() });
    let snapshot = encode_snapshot(&fixture.state);
    assert!(snapshot.len() > 12 << 20, "{} bytes fill too few batches", snapshot.len());
    let restored = State::from(Tables::read_snapshot(&mut &snapshot[..]).unwrap());
    assert!(encode_snapshot(&restored) == snapshot);
    let describe = |state: &State| {
        let policy_hosts: Vec<_> = state.list_policy_hosts("acme.p1").collect();
        let vms = (state.get_host_vms(1).clone(), state.get_tenant_vms(&parse_id("acme")));
        (policy_hosts, state.count_policy_vms("acme.db"), state.get_usage("acme"), vms)
    };
    assert!(describe(&restored) == describe(&fixture.state));
    assert!(matches!(Tables::read_snapshot(&mut &snapshot[..snapshot.len() - 9]), Err(SnapshotError::Unreadable(_))));
}

#[test]
fn quota_refuses_growth_and_allows_shrinking() {
    let mut fixture = Fixture::new();
    fixture.accept(put_policy("acme.web", 0..5));
    let quota = Some(Quota { max_policies: 2, max_rules: 3, ..Quota::default() });
    fixture.accept(Command::SetQuota { tenant: parse_id("acme"), quota });
    let author = Some(Author { name: parse_id("token"), is_tenant: true, unix_time_ms: 0 });
    let put = |id, rule_count| Request { author: author.clone(), ..put_policy(id, 0..rule_count).into() };
    assert!(matches!(
        fixture.refuse(put("acme.web", 6)),
        Refusal::QuotaExceeded { resource: "rules and set addresses", count: 7, .. }
    ));
    assert!(matches!(
        fixture.refuse(put("acme.new", 0)),
        Refusal::QuotaExceeded { resource: "policies and address sets", .. }
    ));
    fixture.accept(put("acme.web", 4));
}

#[test]
fn quota_bounds_the_rules_that_emptied_policies_keep_for_rollback() {
    let mut fixture = Fixture::new();
    let quota = Some(Quota { max_rules: 10, ..Quota::default() });
    fixture.accept(Command::SetQuota { tenant: parse_id("globex"), quota });
    let author = Some(Author { name: parse_id("token"), is_tenant: true, unix_time_ms: 0 });
    let put = |id, rule_count| Request { author: author.clone(), ..put_policy(id, 0..rule_count).into() };
    for id in ["globex.a", "globex.b", "globex.a"] {
        fixture.accept(put(id, 10));
        fixture.accept(put(id, 0));
    }
    assert!(matches!(fixture.refuse(put("globex.c", 1)), Refusal::QuotaExceeded { count: 21, limit: 20, .. }));
    fixture.accept(Command::DeletePolicy { id: parse_id("globex.a") });
    fixture.accept(put("globex.c", 10));
}

#[test]
fn last_operator_token_cannot_be_revoked() {
    let mut fixture = Fixture::new();
    let create = |id, byte| Command::CreateToken {
        digest: [byte; 32],
        token: Token {
            id: parse_id(id),
            role: TokenRole::Operator,
            created_unix_time_ms: 0,
            expires_unix_time_ms: None,
            is_read_only: false,
        },
    };
    let revoke = |id| Command::RevokeToken { id: parse_id(id) };
    fixture.accept(create("first", 1));
    assert!(matches!(fixture.refuse(create("first", 2)), Refusal::TokenExists(_)));
    assert!(matches!(fixture.refuse(revoke("first")), Refusal::LastOperatorToken(_)));
    fixture.accept(create("second", 2));
    fixture.accept(revoke("first"));
    assert!(matches!(fixture.refuse(revoke("first")), Refusal::TokenNotFound(_)));
}

fn build_tenant_request(command: Command) -> Request {
    Request { author: Some(Author { name: parse_id("token"), is_tenant: true, unix_time_ms: 0 }), ..command.into() }
}

/// Returns a fixture whose state follows the rules of 6bbaf7d until it applies an entry of a higher level.
fn create_level_1_fixture() -> Fixture {
    let fixture = Fixture::new();
    let mut tables = Tables::clone(&fixture.state);
    tables.feature_level = 1;
    Fixture { state: tables.into(), ..fixture }
}

fn restore_state(state: &State) -> State {
    Tables::read_snapshot(&mut &encode_snapshot(state)[..]).unwrap().into()
}

#[test]
fn removed_host_keeps_the_record_of_its_certificate() {
    let mut fixture = Fixture::new();
    let record_certificate = |issued_unix_time_ms| Command::RecordCertificate {
        node: "agent/host-2".to_owned(),
        certificate: epochwall_state::NodeCertificate {
            serial: format!("{issued_unix_time_ms}"),
            issued_unix_time_ms,
            expires_unix_time_ms: 9,
            overdue_unix_time_ms: 8,
            authority_expires_unix_time_ms: 9,
        },
    };
    fixture.accept(record_certificate(2));
    fixture.expire_session(2);
    fixture.accept(Command::RemoveHost { id: parse_id("host-2"), silent_session: None });
    assert_eq!(fixture.state.list_certificates(..).count(), 1);
    assert_eq!(fixture.refuse(record_certificate(1)), Refusal::Void);
}
