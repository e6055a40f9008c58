//! The disk formats: log entries and snapshots. Commit 6bbaf7d wrote the golden files, which never change.

use epochwall_policy::{Action, Direction, NicIdentity, PortRange, Rule, RulePatch, RuleSet};
use epochwall_protocol::feature_level::{FEATURE_LEVEL, LEVEL_2, LEVEL_3};
use epochwall_protocol::messages::{HandoffResult, Member, VmSpec};
use epochwall_protocol::{Epoch, Revision, SessionId};
use epochwall_state::command::{Author, BulkVm, Command, DecodeError, Idempotency, Request};
use epochwall_state::{Decision, Quota, SnapshotError, State, Tables, Token, TokenRole};

use crate::fixture::*;

const RELEASED_LOG: &[u8] = include_bytes!("golden/log-v1.bin");
const RELEASED_SNAPSHOT: &[u8] = include_bytes!("golden/snapshot-v2.bin");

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
        token: Token {
            id: parse_id(id),
            role,
            created_unix_time_ms: 1_700_000_000_000,
            expires_unix_time_ms: None,
            is_read_only: false,
        },
    };
    let (mac, addresses) = (Some("52:54:00:12:34:56".parse().unwrap()), vec!["10.0.0.2/32".parse().unwrap()]);
    let spec =
        VmSpec { identity: NicIdentity { mac, addresses, ..NicIdentity::default() }.into(), ..build_spec(&["mixed"]) };
    let witness = Member { id: parse_id("relay"), address: "relay:7300".into(), failure_domain: "rack-2".into() };
    let commands = [
        prepare_migration("vm", 1),
        finish_migration("vm", Epoch(9), Decision::Cutover),
        Command::RetireGrant {
            vm: vm.clone(),
            epoch: Epoch(7),
            handoff: Some(HandoffResult { epoch: Epoch(9), gap_us: Some(250) }),
        },
        Command::PutPolicy { id: parse_id("mixed"), rules: build_mixed_rules() },
        Command::PatchPolicy { id: web.clone(), patch: RulePatch { add: build_rules([5]), remove: Vec::new() } },
        Command::RollbackPolicy { id: web, version: Revision(4) },
        Command::DeletePolicy { id: parse_id("acme.db") },
        put_vm("deleted", &["acme.web"]),
        place_vm("deleted", 0, Epoch::ZERO),
        delete_vm("deleted"),
        Command::SetVmPolicies { id: vm, tenant: parse_id("acme"), policies: Vec::new() },
        Command::BulkLoad { policies: Vec::new(), vms: vec![BulkVm { id: parse_id("bulk"), spec, host: None }] },
        open_session(2, 1, &[0]),
        Command::EndSession { host: 2, session: SessionId(21) },
        Command::ExpireSessions { term: TERM, sessions: vec![(1, SessionId(2))] },
        Command::Acknowledge { through: Revision(14), except: vec![Revision(10)] },
        Command::InstallReleasedWitnesses { members: vec![witness] },
        Command::RetireReleasedWitnesses { generation: Revision::ZERO },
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

/// Splits the golden log, which has no framing, at the shortest prefixes that decode.
fn list_released_entries() -> Vec<&'static [u8]> {
    let mut bytes = RELEASED_LOG;
    let take_entry = || {
        let length = (1..=bytes.len()).find(|&length| Request::decode(&bytes[..length]).is_ok())?;
        bytes.split_off(..length)
    };
    std::iter::from_fn(take_entry).collect()
}

#[test]
fn released_entries_decode_to_the_same_requests_at_level_1() {
    let entries = list_released_entries();
    assert_eq!((entries.len(), entries.concat()), (list_requests().len(), RELEASED_LOG.to_vec()));
    for (entry, request) in entries.into_iter().zip(list_requests()) {
        let request = Request { feature_level: 1, ..request };
        assert_eq!(Request::decode(entry).unwrap().encode(), request.encode());
        let with_predecessor = Request::decode(&[&[0x7f, 0x81, 0x01], entry].concat()).unwrap();
        assert_eq!(with_predecessor.encode(), Request { predecessor: Some(129), ..request }.encode());
    }
}

#[test]
fn replaying_released_entries_gives_the_released_snapshot() {
    let mut fixture = Fixture::with_level(LEVEL_3);
    let mut tables = Tables::clone(&fixture.state);
    tables.feature_level = 1;
    // Only level 3 records terms, joins and the outcomes of placements.
    tables.lineage = Default::default();
    tables.placement_outcomes = Default::default();
    tables.recent_joins.clear();
    fixture.state = State::from(tables);
    for entry in list_released_entries() {
        fixture.accept(Request::decode(entry).unwrap());
    }
    let mut restored = State::from(Tables::read_snapshot(&mut &RELEASED_SNAPSHOT[..]).unwrap());
    assert_eq!(format!("{:?}", restored.leases), format!("{:?}", fixture.state.leases));
    // Only a released state starts with the empty witness set of generation 0, so both retire it.
    let retirement =
        Request { feature_level: 1, ..Command::RetireReleasedWitnesses { generation: Revision(1) }.into() };
    restored.apply(TERM, Some(retirement.clone())).0.unwrap();
    fixture.accept(retirement);
    assert_eq!(format!("{:?}", *restored), format!("{:?}", *fixture.state));
    fixture.accept(put_policy("new", [1]));
    assert_eq!(fixture.state.feature_level, LEVEL_2);
    fixture.accept(Command::RaiseFeatureLevel);
    fixture.accept(put_policy("new", [2]));
    assert_eq!(fixture.state.feature_level, FEATURE_LEVEL);
}

fn build_current_state() -> State {
    let mut fixture = Fixture::new();
    for request in list_requests() {
        fixture.accept(Request::decode(&request.encode()).unwrap());
    }
    fixture.state
}

#[test]
fn snapshot_round_trips() {
    let state = build_current_state();
    let restored = Tables::read_snapshot(&mut &encode_snapshot(&state)[..]).unwrap();
    assert_eq!(format!("{restored:?}"), format!("{:?}", *state));
}

#[test]
fn higher_feature_level_is_refused_by_name() {
    let feature_level = FEATURE_LEVEL + 1;
    let entry = Request { feature_level, ..list_requests().remove(0) }.encode();
    assert!(
        matches!(Request::decode(&entry[..2]), Err(DecodeError::UnsupportedLevel(level)) if level == feature_level)
    );
    let mut tables = Tables::clone(&build_current_state());
    tables.feature_level = feature_level;
    let result = Tables::read_snapshot(&mut &encode_snapshot(&State::from(tables))[..]);
    assert!(matches!(result, Err(SnapshotError::UnsupportedLevel(level)) if level == feature_level));
}

#[test]
fn every_truncation_and_every_damaged_byte_is_detected() {
    check_damage_detection(RELEASED_SNAPSHOT);
    check_damage_detection(&encode_snapshot(&build_current_state()));
}

fn check_damage_detection(snapshot: &[u8]) {
    for offset in 0..snapshot.len() {
        let truncated = Tables::read_snapshot(&mut &snapshot[..offset]);
        assert!(matches!(truncated, Err(SnapshotError::Unreadable(_))), "length {offset}");
        let mut damaged = snapshot.to_vec();
        damaged[offset] ^= 1 << (offset % 8);
        match (offset, Tables::read_snapshot(&mut &damaged[..])) {
            (0..16, Err(SnapshotError::BadMagic)) | (16..20, Err(SnapshotError::UnsupportedVersion(_))) => {}
            // Versions 2 and 3 differ in one bit.
            (16, Err(SnapshotError::Damaged(_) | SnapshotError::UnsupportedLevel(_))) => {}
            (20.., Err(SnapshotError::Damaged(_) | SnapshotError::Unreadable(_))) => {}
            (_, result) => panic!("damage at offset {offset} gives {result:?}"),
        }
    }
}
