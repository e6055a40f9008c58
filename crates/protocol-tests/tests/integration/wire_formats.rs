//! The encodings that different releases exchange. A golden file changes only together with the version in its transport
//! service's name or, for the saved agent, the takeover format version.

use std::sync::Arc;
use std::time::Duration;

use az::Az;
use epochwall_address_set::AddressDelta;
use epochwall_agent_core::SavedAgent;
use epochwall_encoding::{Encoded, decode, encode};
use epochwall_lease::{
    FenceAnswer, Floor, HostAnswer, Renewer, RenewerAction, SerialDigest, SerialStatement, StoreToWitness, WitnessFeed,
    WitnessToStore,
};
use epochwall_policy::{NicIdentity, Reference};
use epochwall_protocol::content::{Content, Delta, DependencyId, Edit};
use epochwall_protocol::lineage::{Lineage, Position, TERMS_PER_ERA};
use epochwall_protocol::messages::{FleetPolicies, GrantState, HandoffResult, SessionRequest, *};
use epochwall_protocol::{Epoch, Location, Revision, SessionId, Term};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::agent_fixture::{AgentFixture, POLICY, START_TIME, create_key, create_witness};
use crate::fixture::*;
use crate::formats::build_mixed_rules;

// Fields of one type have distinct values, so that a reordering changes the bytes.
const SESSION: SessionKey = SessionKey { history: 300, id: SessionId(2) };
const POSITION: Position = Position { history: 301, era: 3, revision: Revision(4), term: Term::ZERO };
const LEASE: Duration = Duration::from_millis(5_500);
const GRANT_STATES: [GrantState; 4] =
    [GrantState::Staged, GrantState::Pending, GrantState::Active, GrantState::Revoked];

fn build_session_request() -> SessionRequest {
    let (failure_domain, handoff_address) = ("rack-1".into(), "host-0:7400".into());
    SessionRequest {
        nonce: [5; 32],
        abandoned_secrets: vec![[6; 16]],
        failure_domain,
        handoff_address,
        feature_level: Default::default(),
        description: Default::default(),
    }
}

fn build_abandoned_session() -> AbandonedSession {
    AbandonedSession { position: POSITION, witnesses: create_witness().0.get_witness_view() }
}

fn build_report() -> Report {
    let build_status = |flag_index| VmStatus {
        vm: parse_id("vm"),
        epoch: Epoch(7),
        is_ready: flag_index == 0,
        is_open: flag_index == 1,
        contacted_epoch: Some(Epoch(8)),
        is_handing_off: flag_index == 2,
        handoff: Some(HandoffResult { epoch: Epoch(9), gap_us: Some(250) }),
    };
    let statuses = (0..3).map(build_status).collect();
    let (lagging, preparing) = (vec![Revision(60)..=Revision(61)], vec![Revision(62)]);
    Report {
        session: SESSION,
        sequence: 10,
        era: 11,
        received: Revision(12),
        lagging,
        preparing,
        statuses,
        dropped_vm_ms: DropTimes([13, 14, 15, 16]),
        feature_level: Default::default(),
        description: Default::default(),
        migration_outcomes: Default::default(),
    }
}

fn build_directory() -> Arc<Directory> {
    let (address, failure_domain, zone) = ("relay:7300".into(), "rack-2".into(), Some("west".into()));
    let relays = vec![DirectoryEntry { address, failure_domain, zone, is_preferred: true }];
    Arc::new(Directory { stamp: (SESSION.history, Term(14), 15), relays, revoked_serials: vec!["0a1b".into()] })
}

fn list_policy_sources() -> [ContentSource; 3] {
    let edit = Edit {
        base: Revision(17),
        version: Revision(18),
        delta: Delta::Rules(build_rules([1]).compute_delta(&build_mixed_rules())),
    };
    [ContentSource::Body, ContentSource::Edit(Arc::new(edit)), ContentSource::Prepared(Revision(19))]
}

fn build_peer() -> Peer {
    Peer { host: parse_id("host-1"), handoff_address: "host-1:7400".into() }
}

fn list_effect_kinds() -> [EffectKind; 4] {
    let build_grant = |(epoch, state)| GrantView { epoch, state, peer: (epoch > Epoch(20)).then(build_peer) };
    let (mac, addresses) = (Some("52:54:00:12:34:56".parse().unwrap()), vec!["10.0.0.2/32".parse().unwrap()]);
    let view = VmView {
        arrival: Default::default(),
        origin: Default::default(),
        modified: Revision(26),
        spec_version: Revision(16),
        tenant: parse_id("acme"),
        policies: vec![parse_id(POLICY)],
        operator_policy_count: 1,
        identity: NicIdentity { mac, addresses, ..NicIdentity::default() }.into(),
        grants: (20..).map(Epoch).zip(GRANT_STATES).map(build_grant).collect(),
        revocations: Default::default(),
    };
    let policies = list_policy_sources().map(|source| Announcement {
        body: create_key(POLICY, Revision(18)),
        source,
        revocations: Default::default(),
    });
    let references = vec![Reference::Set(parse_id("acme.office")), Reference::Group(parse_id(POLICY))];
    let delta = AddressDelta { removed: vec!["10.0.0.0/8".parse().unwrap()], added: vec!["fd00::/8".parse().unwrap()] };
    let edit = Arc::new(Edit { base: Revision(17), version: Revision(18), delta: Delta::Addresses(delta) });
    let sets = references.iter().map(|reference| Announcement {
        body: BodyKey { id: DependencyId::resolve(reference, &view.tenant), ..create_key(POLICY, Revision(18)) },
        source: ContentSource::Edit(edit.clone()),
        revocations: Default::default(),
    });
    let dependencies = policies.into_iter().chain(sets).collect();
    let rules = RuleChanges {
        vms: vec![(parse_id("vm"), view)],
        removed_vms: vec![parse_id("removed")],
        fleet: Some(FleetPolicies {
            version: Revision(15),
            policies: vec![parse_id("fleet")],
            ..FleetPolicies::default()
        }),
        references: vec![(parse_id(POLICY), references)],
        dependencies,
        acknowledged_ages: Default::default(),
    };
    let (table, mut lineage) = (create_witness().0, Lineage::default());
    lineage.record_term(Term(27 * TERMS_PER_ERA), Revision(28));
    let offer = SessionOffer {
        nonce: [5; 32],
        terms: table.get_session_terms(29, SessionId(30)).unwrap(),
        witnesses: table.get_witness_view(),
        previous_end: Default::default(),
        may_lack_guests: Default::default(),
    };
    [
        EffectKind::Rules(rules.clone()),
        EffectKind::Host(Box::new(HostState { session: Some(offer), rules, lineage })),
        EffectKind::Witnesses(table.get_witness_view()),
        EffectKind::Prepare(vec![create_key(POLICY, Revision(31))]),
    ]
}

fn build_effect() -> Arc<Effect> {
    Arc::new(Effect {
        history: SESSION.history,
        era: 32,
        revision: Revision(33),
        kind: EffectKind::Prepare(Vec::new()),
    })
}

/// Also asserts that the bytes decode to the same message.
fn encode_message<M: Serialize + DeserializeOwned>(message: &M) -> Vec<u8> {
    let bytes = Encoded::new(message).into_base().to_vec();
    assert_eq!(encode(&decode::<M>(&bytes).unwrap()), bytes);
    bytes
}

/// Also asserts that `messages` holds every variant of `M`, in order.
fn encode_variants<M: Serialize + DeserializeOwned>(messages: &[M]) -> Vec<u8> {
    let (encodings, variant_count) = (Vec::from_iter(messages.iter().map(encode_message)), messages.len().az::<u8>());
    assert!(encodings.iter().map(|bytes| bytes[0]).eq(0..variant_count));
    let is_next_unknown = matches!(postcard::from_bytes::<M>(&[variant_count]), Err(postcard::Error::SerdeDeCustom));
    assert!(is_next_unknown, "{} has over {variant_count} variants", std::any::type_name::<M>());
    encodings.concat()
}

/// Like [`encode_variants`], but returns only the variants that release 0.3 has. It is never sent the others.
fn encode_released_variants<M: Serialize + DeserializeOwned>(messages: &[M], released_count: usize) -> Vec<u8> {
    encode_variants(messages);
    messages[..released_count].iter().flat_map(encode_message).collect()
}

#[test]
fn agent_service_matches_the_golden_file() {
    let requests = [
        AgentToRelay::Subscribe { is_primary: true },
        AgentToRelay::Open(build_session_request()),
        AgentToRelay::End(SESSION),
        AgentToRelay::Report { update_count: 34, report: Some(build_report()) },
        AgentToRelay::Fetch(create_key(POLICY, Revision(35))),
        AgentToRelay::BodyReceived,
        AgentToRelay::Ping,
        AgentToRelay::Abandoned(build_abandoned_session()),
        AgentToRelay::FetchDirectory,
    ];
    let replies = [
        RelayToAgent::Directory(build_directory()),
        RelayToAgent::Update(vec![ChainedEffect { previous: Revision(36), effect: build_effect() }]),
        RelayToAgent::Body(Body {
            key: create_key(POLICY, Revision(37)),
            rules: Some((Revision(38), Content::Rules(build_mixed_rules()))),
            revocations: Default::default(),
        }),
        RelayToAgent::Pong(Default::default()),
        RelayToAgent::AvoidRelay("relay:1".into()),
        RelayToAgent::Delta(Body {
            key: create_key(POLICY, Revision(37)),
            rules: None,
            revocations: Default::default(),
        }),
        RelayToAgent::DirectoryDelta(DirectoryDelta::new(&build_directory(), |_| true)),
        RelayToAgent::SharedUpdate(vec![ChainedEffect { previous: Revision(36), effect: build_effect() }], 64),
    ];
    let encodings = [
        encode_released_variants(&requests, 8),
        encode_released_variants(&replies, 5),
        encode_variants(&list_effect_kinds()),
        encode_variants(&list_policy_sources()),
        encode_variants(&GRANT_STATES),
    ];
    assert_golden("agent-v2.bin", &encodings.concat());
}

/// Effects and reports also travel on this service, so a change to those needs a new version of both.
#[test]
fn store_service_matches_the_golden_file() {
    let (history, term) = (SESSION.history, 39);
    let location =
        Location { address: "relay:7300".into(), failure_domain: "rack-2".into(), zone: Some("west".into()) };
    let events = [
        HostEvent::Attached { host: parse_id("host-0"), is_primary: true },
        HostEvent::Detached,
        HostEvent::Open(build_session_request()),
        HostEvent::End(SESSION),
        HostEvent::Report(build_report()),
        HostEvent::Abandoned(build_abandoned_session()),
    ];
    let requests = [
        RelayToStore::Pong(epochwall_protocol::messages::Pong {
            other_store: Some((parse_id("store-0"), 40)),
            ..Default::default()
        }),
        RelayToStore::Hello(Hello {
            history,
            term: Term(term),
            location,
            capacity: 41,
            former_hosts: Default::default(),
        }),
        RelayToStore::Hosts(HostBatch {
            events: vec![(42, HostEvent::Detached)],
            confirmations: vec![Confirmation { revision: Revision(43), slots: vec![44] }],
            timings: vec![(Revision(63), RelayTiming { queue_us: 45, host_us: 46, batch_us: 47 })],
        }),
        RelayToStore::Fetch(create_key(POLICY, Revision(48))),
        RelayToStore::Position(POSITION),
        RelayToStore::EarlierStore,
    ];
    let replies = [
        StoreToRelay::Ping { relay_count: 49, has_capacity: Default::default() },
        StoreToRelay::Leading { history, term: Term(term) },
        StoreToRelay::Position(POSITION),
        StoreToRelay::Deliver(vec![Delivery::new(build_effect(), vec![(50, 51)])]),
        StoreToRelay::Directory(build_directory()),
        StoreToRelay::Body { key: create_key(POLICY, Revision(52)), is_found: true, message: Vec::from("body").into() },
        StoreToRelay::RevokedSerials(vec!["0a1b".into()]),
        StoreToRelay::AvoidRelay { address: "relay:1".into(), slots: vec![1, 2] },
    ];
    let encodings = [encode_variants(&requests), encode_variants(&replies), encode_variants(&events)];
    assert_golden("store-v1.bin", &encodings.concat());
}

#[test]
fn witness_feed_service_matches_the_golden_file() {
    let (table, mut witness) = create_witness();
    let mut status = witness.get_status(START_TIME);
    status.divergent_claim = Some((53, POSITION));
    let (floor, claim) = (
        Floor { session: SessionId(54), revision: Revision(55) },
        Floor { session: SessionId(56), revision: Revision(57) },
    );
    let hosts = vec![HostAnswer { host: 58, floor, claim, wait: LEASE, silence: 2 * LEASE }];
    let statement = SerialStatement { session: SessionId(64), sent_at: LEASE, digest: SerialDigest::from_serial("65") };
    let requests = [
        WitnessToStore::Status(status.clone()),
        WitnessToStore::Answer(FenceAnswer { history: SESSION.history, hosts }),
        witness.handle_message(&StoreToWitness::QueryApprovalAges, START_TIME).unwrap(),
        WitnessToStore::RoundTrips(vec![(60, LEASE)]),
        WitnessToStore::Serials { history: SESSION.history, statements: vec![(63, statement)] },
    ];
    status.table = None;
    let replies = [
        WitnessFeed::default().handle_message(&table, &WitnessToStore::Status(status)).unwrap(),
        StoreToWitness::Query(Arc::new(vec![59])),
        StoreToWitness::Keepalive,
        StoreToWitness::QueryApprovalAges,
        StoreToWitness::QueryRoundTrips,
        StoreToWitness::TentativeFloors { floors: Arc::new(vec![(61, floor)]), duration: LEASE },
        StoreToWitness::RevokedSerials(vec!["62".into()]),
        StoreToWitness::QuerySerials(Arc::new(vec![66])),
        StoreToWitness::Refusal(None),
    ];
    // Release 0.3 lacks the last variant, and is never sent it.
    let encodings = [encode_variants(&requests), encode_variants(&replies)].concat();
    assert_golden("witness-feed-v2.bin", encodings.strip_suffix(&[8, 0]).unwrap());
}

/// A change to the layout needs new values for the kinds of datagram.
#[test]
fn lease_datagrams_match_the_golden_file() {
    let (table, mut witness) = create_witness();
    let mut renewer = Renewer::new(table.get_session_terms(5, SessionId(6)).unwrap(), table.get_witness_view());
    renewer.handle_timeout(Revision(7), START_TIME);
    let Some(RenewerAction::Send { datagram, .. }) = renewer.poll_action() else { panic!("expected a request") };
    let reply = witness.handle_datagram(&datagram, START_TIME).unwrap();
    assert_golden("lease-datagrams-v1.bin", &[&datagram[..], &reply[..]].concat());
}

/// Returns the state of an agent that has forwarded for a VM and then handed it off.
fn save_agent() -> SavedAgent {
    let (mut fixture, vm) = (AgentFixture::open_gate(), parse_id("vm"));
    fixture.receive(0, RelayToAgent::Directory(build_directory()));
    let mut changes = fixture.describe_vm("vm", &[POLICY]);
    changes.vms[0].1.grants.push(GrantView { epoch: Epoch(11), state: GrantState::Staged, peer: Some(build_peer()) });
    fixture.send_changes(changes);
    fixture.agent.handle_peer_contacted(&vm, Epoch(11), fixture.now);
    fixture.agent.handle_peer_version(&vm, Epoch(11), Some(Revision(11)));
    fixture.agent.release_for_cutover(&vm, Epoch(11), fixture.now + Duration::from_millis(1)).unwrap();
    fixture.agent.handle_handoff_confirmed(&vm, Epoch(11), fixture.now + Duration::from_millis(2));
    fixture.agent.save()
}

#[test]
fn saved_agent_matches_the_golden_file() {
    assert_golden("saved-agent-v2.bin", &encode_message(&save_agent()));
}
