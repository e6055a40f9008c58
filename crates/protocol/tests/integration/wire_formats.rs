//! The encodings that different releases exchange. A golden file changes only together with the version in its transport
//! service's name or, for the saved agent, the takeover format version.

use std::sync::Arc;
use std::time::Duration;

use epochwall_policy::{RuleDelta, VmIdentity};
use epochwall_protocol::agent::{Agent, AgentAction, AgentConfig, RuleIndex, SavedAgent};
use epochwall_protocol::command::{HandoffResult, SessionRequest};
use epochwall_protocol::messages::*;
use epochwall_protocol::state::{GrantState, PolicyEdit};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::fixture::*;
use crate::formats::build_mixed_rules;

// Fields of one type have distinct values, so that a reordering changes the bytes.
const SESSION: SessionKey = SessionKey { history: 300, id: 2 };
const CURSOR: Cursor = Cursor { subscription: 3, update_count: 4 };
const LEASE: Duration = Duration::from_millis(5_500);
const SENT_AT: Duration = Duration::from_millis(1_250);

fn build_session_request() -> SessionRequest {
    let (failure_domain, handoff_address) = ("rack-1".into(), "host-0:7400".into());
    SessionRequest { nonce: [5; 32], abandoned_secrets: vec![[6; 16]], failure_domain, handoff_address }
}

fn build_report() -> Report {
    let build_status = |flag_index| VmStatus {
        vm: parse_id("vm"),
        epoch: 7,
        is_ready: flag_index == 0,
        is_open: flag_index == 1,
        contacted_epoch: Some(8),
        is_handing_off: flag_index == 2,
        handoff: Some(HandoffResult { epoch: 9, gap_us: Some(250) }),
    };
    let statuses = (0..3).map(build_status).collect();
    Report { session: SESSION, sequence: 10, received: 12, applied: 11, statuses, dropped_vm_ms: 13 }
}

fn build_directory() -> Arc<Directory> {
    let (address, failure_domain, zone) = ("relay:7300".into(), "rack-2".into(), Some("west".into()));
    let relays = vec![DirectoryEntry { address, failure_domain, zone, is_preferred: true }];
    Arc::new(Directory { stamp: (SESSION.history, 14, 15), relays, revoked_serials: vec!["0a1b".into()] })
}

/// Each grant is an epoch and a state. The first is the receiving host's own.
fn build_update(cursor: Cursor, grants: &[(u64, GrantState)]) -> Update {
    let peer = Peer { host: parse_id("host-1"), handoff_address: "host-1:7400".into() };
    let build_grant = |(index, &(epoch, state))| GrantView { epoch, state, peer: (index > 0).then(|| peer.clone()) };
    let (mac, addresses) = (Some("52:54:00:12:34:56".parse().unwrap()), vec!["10.0.0.2/32".parse().unwrap()]);
    let view = VmView {
        modified: 26,
        spec_version: 16,
        policies: vec![parse_id("acme.web")],
        identity: VmIdentity { mac, addresses, ..VmIdentity::default() },
        grants: grants.iter().enumerate().map(build_grant).collect(),
    };
    let edit = PolicyEdit { base: 17, version: 18, delta: build_rules([1]).compute_delta(&build_mixed_rules()) };
    Update {
        session: SESSION,
        cursor,
        revision: 27,
        vms: vec![(parse_id("vm"), view)],
        removed_vms: vec![parse_id("removed")],
        policies: vec![PolicyUpdate { id: parse_id("acme.web"), version: 18, edits: vec![Arc::new(edit)] }],
    }
}

fn build_policy() -> RelayToAgent {
    RelayToAgent::Policy { history: SESSION.history, id: parse_id("acme.web"), version: 18, rules: build_mixed_rules() }
}

fn build_renewals() -> Arc<Vec<Renewal>> {
    Arc::new(vec![Renewal { host: 28, session: 29, generation: 30 }])
}

/// Also asserts that the bytes decode to the same message.
fn encode_message<M: Serialize + DeserializeOwned>(message: &M) -> Vec<u8> {
    let bytes = postcard::to_stdvec(message).unwrap();
    assert_eq!(postcard::to_stdvec(&postcard::from_bytes::<M>(&bytes).unwrap()).unwrap(), bytes);
    bytes
}

/// Also asserts that `messages` holds every variant of `M`, in order.
fn encode_variants<M: Serialize + DeserializeOwned>(messages: &[M]) -> Vec<u8> {
    let (encodings, variant_count) = (Vec::from_iter(messages.iter().map(encode_message)), messages.len() as u8);
    assert!(encodings.iter().map(|bytes| bytes[0]).eq(0..variant_count));
    let is_next_unknown = matches!(postcard::from_bytes::<M>(&[variant_count]), Err(postcard::Error::SerdeDeCustom));
    assert!(is_next_unknown, "{} has over {variant_count} variants", std::any::type_name::<M>());
    encodings.concat()
}

#[test]
fn agent_service_matches_the_golden_file() {
    let (vms, policies) = (vec![(parse_id("vm"), 31)], vec![(parse_id("acme.web"), 32)]);
    let requests = [
        AgentToRelay::Open(build_session_request()),
        AgentToRelay::Subscribe(Subscription { session: SESSION, number: 33, revision: 34, vms, policies }),
        AgentToRelay::Standby { primary: "relay:7300".into() },
        AgentToRelay::Renew { sent_at: SENT_AT, generation: 35, cursor: CURSOR, report: build_report() },
        AgentToRelay::Report { cursor: CURSOR, report: build_report() },
        AgentToRelay::Fetch { policy: parse_id("acme.web") },
        AgentToRelay::End(SESSION),
    ];
    let states = [GrantState::Staged, GrantState::Pending, GrantState::Active, GrantState::Revoked];
    let replies = [
        RelayToAgent::Directory(build_directory()),
        RelayToAgent::Opened { nonce: [5; 32], session: SESSION, lease: LEASE, generation: 36 },
        RelayToAgent::Ended(SESSION),
        RelayToAgent::Update(build_update(CURSOR, &Vec::from_iter((20..).zip(states)))),
        RelayToAgent::Lease { session: SESSION, sent_at: SENT_AT, generation: 37, progress: Some((CURSOR, 38)) },
        build_policy(),
    ];
    let encodings = [encode_variants(&requests), encode_variants(&replies), encode_variants(&states)];
    assert_golden("agent-v2.bin", &encodings.concat());
}

#[test]
fn leader_service_matches_the_golden_file() {
    let (history, term) = (SESSION.history, 39);
    let (address, failure_domain, zone) = ("relay:7300".into(), "rack-2".into(), Some("west".into()));
    let requests = [
        RelayToLeader::Hello(Hello { history, nonce: 40, address, failure_domain, zone, stream_after: Some(41) }),
        RelayToLeader::Heartbeat { batch: 42, revision: Some(43), subscriber_count: 44, renewals: build_renewals() },
        RelayToLeader::Reports(vec![(45, build_report())]),
        RelayToLeader::Open { host: parse_id("host-0"), request: build_session_request() },
        RelayToLeader::End { host: 46, session: SESSION },
        RelayToLeader::Fenced { term, sessions: vec![(47, 48)] },
    ];
    let entries = vec![Entry { term, data: None }, Entry { term, data: Some("request".into()) }];
    let replies = [
        LeaderToRelay::Leading { history, term },
        LeaderToRelay::Entries { history, first_revision: 49, entries },
        LeaderToRelay::SnapshotRequired { history, revision: 50 },
        LeaderToRelay::Renewed { batch: 51, generation: 52, refused: vec![53], barred: vec![54] },
        LeaderToRelay::Directory(build_directory()),
        LeaderToRelay::Floors(FloorTable { nonce: 55, history, term, generation: 56, floors: vec![57] }),
        LeaderToRelay::Fence { history, term, sessions: vec![FencedSession { host: 58, session: 59, lease: LEASE }] },
    ];
    assert_golden("leader-v1.bin", &[encode_variants(&requests), encode_variants(&replies)].concat());
}

#[test]
fn witness_service_matches_the_golden_file() {
    let request = WitnessRequest { history: SESSION.history, generation: 60, batch: 61, renewals: build_renewals() };
    let reply = WitnessReply { generation: 62, batch: 63, refused: vec![64] };
    assert_golden("witness-v1.bin", &[encode_message(&request), encode_message(&reply)].concat());
}

#[derive(Clone)]
struct EmptyIndex;

impl RuleIndex for EmptyIndex {
    fn apply_delta(&self, _: &RuleDelta) -> Option<Self> {
        None
    }

    fn needs_rebuild(&self) -> bool {
        false
    }
}

/// Returns the first action for which `select` returns a value.
fn find_action<T>(agent: &mut Agent<EmptyIndex>, select: impl Fn(AgentAction<EmptyIndex>) -> Option<T>) -> T {
    std::iter::from_fn(|| agent.poll_action()).find_map(select).unwrap()
}

/// Returns the state of an agent that has forwarded for a VM and then handed it off.
fn save_agent() -> SavedAgent {
    let config = AgentConfig {
        host: parse_id("host-0"),
        failure_domain: "rack-1".into(),
        zone: None,
        handoff_address: "host-0:7400".into(),
        seed_addresses: vec!["relay:7300".into()],
        random_seed: [1; 32],
    };
    let (mut agent, now) = (Agent::new(config, vec![[6; 16]], SENT_AT), SENT_AT);
    let link = find_action(&mut agent, |action| match action {
        AgentAction::Connect { link, .. } => Some(link),
        _ => None,
    });
    agent.handle_relay_message(link, RelayToAgent::Directory(build_directory()), now);
    let nonce = find_action(&mut agent, |action| match action {
        AgentAction::Send(_, AgentToRelay::Open(request)) => Some(request.nonce),
        _ => None,
    });
    let grants = [(20, GrantState::Active), (21, GrantState::Staged)];
    for message in [
        RelayToAgent::Opened { nonce, session: SESSION, lease: LEASE, generation: 36 },
        RelayToAgent::Update(build_update(Cursor { subscription: 1, update_count: 1 }, &grants)),
        RelayToAgent::Lease { session: SESSION, sent_at: SENT_AT, generation: 37, progress: None },
        build_policy(),
    ] {
        agent.handle_relay_message(link, message, now);
    }
    let build = find_action(&mut agent, |action| match action {
        AgentAction::BuildIndex { build, .. } => Some(build),
        _ => None,
    });
    agent.handle_index_built(build, EmptyIndex, now);
    assert!(agent.list_vm_statuses(now).any(|status| status.is_open));
    agent.release_for_cutover(&parse_id("vm"), 21, now + Duration::from_millis(1)).unwrap();
    agent.handle_handoff_confirmed(&parse_id("vm"), 21, now + Duration::from_millis(2));
    agent.save()
}

#[test]
fn saved_agent_matches_the_golden_file() {
    assert_golden("saved-agent-v2.bin", &encode_message(&save_agent()));
}
