//! The disk formats: log entries and snapshots. A golden file changes only together with a format version.

use epochwall_policy::{Action, Direction, PortRange, Rule, RulePatch, RuleSet, VmIdentity};
use epochwall_protocol::command::{Author, BulkVm, Command, HandoffResult, Idempotency, Request};
use epochwall_protocol::state::{Decision, Quota, SnapshotError, State, Tables, Token, TokenRole, VmSpec, Witness};

use crate::fixture::*;

const GOLDEN_SNAPSHOT: &[u8] = include_bytes!("golden/snapshot-v2.bin");

pub fn build_mixed_rules() -> RuleSet {
    let build_rule = |(id, action, source, destination): (&str, _, &str, &str)| Rule {
        protocol: Some(6),
        source: Some(source.parse().unwrap()),
        destination: Some(destination.parse().unwrap()),
        source_ports: PortRange { first: 1024, last: 2047 },
        destination_ports: PortRange::single(443),
        ..Rule::new(parse_id(id), 70_000, Direction::Egress, action)
    };
    let rules = [
        ("ipv4", Action::Deny, "10.0.0.0/8", "192.0.2.1/32"),
        ("ipv6", Action::AllowStateless, "2001:db8::/32", "2001:db8::1/128"),
    ];
    RuleSet::from_rules(rules.map(build_rule).into()).unwrap()
}

/// Returns every kind of command, in an order in which each is accepted by a new [`Fixture`] (revision 8).
fn list_requests() -> Vec<Request> {
    let (web, vm) = (parse_id("acme.web"), parse_id("vm"));
    let create_token = |id, byte, role| Command::CreateToken {
        digest: [byte; 32],
        token: Token { id: parse_id(id), role, created_unix_time_ms: 1_700_000_000_000 },
    };
    let (mac, addresses) = (Some("52:54:00:12:34:56".parse().unwrap()), vec!["10.0.0.2/32".parse().unwrap()]);
    let spec = VmSpec { identity: VmIdentity { mac, addresses, source_check: true }, ..build_spec(&["mixed"]) };
    let witness = Witness { id: parse_id("relay"), address: "relay:7300".into(), failure_domain: "rack-2".into() };
    let commands = [
        prepare_migration("vm", 1),
        finish_migration("vm", 9, Decision::Cutover),
        Command::RetireGrant { vm: vm.clone(), epoch: 7, handoff: Some(HandoffResult { epoch: 9, gap_us: Some(250) }) },
        Command::PutPolicy { id: parse_id("mixed"), rules: build_mixed_rules() },
        Command::PatchPolicy { id: web.clone(), patch: RulePatch { add: build_rules([5]), remove: Vec::new() } },
        Command::RollbackPolicy { id: web, version: 4 },
        Command::DeletePolicy { id: parse_id("acme.db") },
        put_vm("deleted", &["acme.web"]),
        place_vm("deleted", 0, 0),
        delete_vm("deleted"),
        Command::SetVmPolicies { id: vm, tenant: parse_id("acme"), policies: Vec::new() },
        Command::BulkLoad { policies: Vec::new(), vms: vec![BulkVm { id: parse_id("bulk"), spec, host: None }] },
        open_session(2, 1, &[0]),
        Command::EndSession { host: 2, session: 21 },
        Command::ExpireSessions { term: TERM, sessions: vec![(1, 2)] },
        Command::Acknowledge { through: 14, except: vec![10] },
        Command::InstallWitnesses { members: vec![witness] },
        Command::RetireWitnesses { generation: 0 },
        create_token("operator", 1, TokenRole::Operator),
        create_token("tenant", 2, TokenRole::Tenant(parse_id("acme"))),
        create_token("orchestrator", 3, TokenRole::Orchestrator),
        Command::RevokeToken { id: parse_id("orchestrator") },
        Command::RevokeCertificate { serial: "0a1b".to_owned() },
        Command::SetQuota { tenant: parse_id("acme"), quota: Some(Quota::default()) },
    ];
    let author = Some(Author { name: parse_id("operator"), is_tenant: false, unix_time_ms: 1_700_000_000_000 });
    let build_request = |(key, command)| {
        let idempotency = Some(Idempotency { key, fingerprint: 77 });
        Request { author: author.clone(), idempotency, ..Request::from(command) }
    };
    (0..).zip(commands).map(build_request).collect()
}

#[test]
fn log_entries_match_the_golden_file() {
    let bytes: Vec<u8> = list_requests().iter().flat_map(Request::encode).collect();
    assert_golden("log-v1.bin", &bytes);
}

#[test]
fn entry_with_a_predecessor_is_a_tag_and_a_key_before_the_plain_entry() {
    let request = list_requests().remove(0);
    let expected = [&[0x7f, 0x81, 0x01][..], &request.encode()].concat();
    assert_eq!(Request { predecessor: Some(129), ..request }.encode(), expected);
}

#[test]
fn snapshot_matches_the_golden_file_and_round_trips() {
    let mut fixture = Fixture::new();
    for request in list_requests() {
        fixture.accept(Request::decode(&request.encode()).unwrap());
    }
    assert_golden("snapshot-v2.bin", &encode_snapshot(&fixture.state));
    let restored = Tables::read_snapshot(&mut &GOLDEN_SNAPSHOT[..]).unwrap();
    assert_eq!(format!("{restored:?}"), format!("{:?}", *fixture.state));
}

#[test]
fn snapshot_of_version_1_has_the_same_tables_and_idempotency_keys() {
    let [old, new] = [&include_bytes!("golden/snapshot-v1.bin")[..], GOLDEN_SNAPSHOT]
        .map(|mut bytes| State::from(Tables::read_snapshot(&mut bytes).unwrap()));
    let describe =
        |state: &State| format!("{:?}", (state.revision, &state.policies, &state.vms, &state.hosts, &state.tokens));
    assert_eq!(describe(&old), describe(&new));
    for idempotency in list_requests().into_iter().filter_map(|request| request.idempotency) {
        assert_eq!(old.find_repeated_result(idempotency).unwrap(), new.find_repeated_result(idempotency).unwrap());
    }
}

#[test]
fn every_truncation_and_every_damaged_byte_is_detected() {
    for offset in 0..GOLDEN_SNAPSHOT.len() {
        let truncated = Tables::read_snapshot(&mut &GOLDEN_SNAPSHOT[..offset]);
        assert!(matches!(truncated, Err(SnapshotError::Unreadable(_))), "length {offset}");
        let mut damaged = GOLDEN_SNAPSHOT.to_vec();
        damaged[offset] ^= 1 << (offset % 8);
        match (offset, Tables::read_snapshot(&mut &damaged[..])) {
            (0..16, Err(SnapshotError::BadMagic)) | (16..20, Err(SnapshotError::UnsupportedVersion(_))) => {}
            (20.., Err(SnapshotError::Damaged(_) | SnapshotError::Unreadable(_))) => {}
            (_, result) => panic!("damage at offset {offset} gives {result:?}"),
        }
    }
}
