//! One host with a valid certificate sends as fast as it can, while another host pings the same relay.
//!
//! Each test bounds the rate at which the relay accepts the flood, which a slow machine can only lower. With
//! `--nocapture`, it prints the other host's slowest ping.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use epochwall_policy::{Action, Direction, Rule, RuleSet};
use epochwall_protocol::lineage::Era;
use epochwall_protocol::messages::{
    AgentToRelay, BodyKey, EffectKind, RelayToAgent, Report, SessionKey, SessionRequest, VmStatus,
};
use epochwall_protocol::{Epoch, SessionId, compute_digest};
use epochwall_state::command::{BulkVm, Command};
use epochwall_transport::{Link, Role, encode, services};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::fixture::*;

const ANY_SESSION: SessionKey = SessionKey { history: 0, id: SessionId::ZERO };
/// With [`PING_INTERVAL`], the flood lasts a second, in which an unthrottled relay would accept many times each limit.
const PING_COUNT: u64 = 20;
const PING_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// The documented limits: a host may use two seconds of its rates at once.
const BURST_SECONDS: f64 = 2.0;
const MESSAGES_PER_SECOND: f64 = 10_000.0;
const SESSION_MESSAGES_PER_SECOND: f64 = 20.0;
const REQUEST_BYTES_PER_SECOND: f64 = 8e6;
const POLICY_BYTES_PER_SECOND: f64 = 62.5e6;

/// Requests the session with the secret `serial`, in place of any of the 32 before it.
fn request_session(serial: u64) -> AgentToRelay {
    let build_secret = |serial| u128::from(serial).to_le_bytes();
    AgentToRelay::Open(SessionRequest {
        nonce: compute_digest(&build_secret(serial)),
        abandoned_secrets: (serial.saturating_sub(32)..serial).map(build_secret).collect(),
        failure_domain: "rack-1".to_owned(),
        handoff_address: "host.invalid:7400".to_owned(),
        feature_level: Default::default(),
        description: Default::default(),
    })
}

/// The leader shows `sequence` as the host's dropped time.
fn build_report(session: SessionKey, era: Era, sequence: u64, status_count: usize) -> AgentToRelay {
    let status = VmStatus {
        vm: parse_id("vm"),
        epoch: Epoch::ZERO,
        is_ready: false,
        is_open: false,
        contacted_epoch: None,
        is_handing_off: false,
        handoff: None,
    };
    let report = Report {
        session,
        sequence,
        era,
        received: session.id.to_revision(),
        lagging: Vec::new(),
        preparing: Vec::new(),
        statuses: vec![status; status_count],
        dropped_vm_ms: epochwall_protocol::messages::DropTimes([sequence, 0, 0, 0]),
        feature_level: Default::default(),
        description: Default::default(),
        migration_outcomes: Default::default(),
    };
    AgentToRelay::Report { update_count: 0, report: Some(report) }
}

/// Repeats `request`, as an agent does, until `select_reply` accepts a message.
async fn call<T>(link: &mut Link, request: &AgentToRelay, select_reply: impl Fn(RelayToAgent) -> Option<T>) -> T {
    let exchange = async {
        let mut update_count = 0;
        loop {
            link.sender.send(request);
            while let Ok(message) = timeout(RETRY_INTERVAL, link.receiver.receive()).await {
                let is_update = matches!(message, Ok(RelayToAgent::Update(_) | RelayToAgent::SharedUpdate(..)));
                if let Some(reply) = select_reply(message.unwrap()) {
                    return reply;
                }
                // Another update, such as the first witness set, may precede the reply. The relay waits for its receipt.
                if is_update {
                    update_count += 1;
                    link.sender.send(&AgentToRelay::Report { update_count, report: None });
                }
            }
        }
    };
    timeout(TIMEOUT, exchange).await.expect("the relay did not answer within TIMEOUT")
}

/// What a mock agent has learned from its relay.
#[derive(Clone)]
struct Host {
    session: SessionKey,
    era: Era,
    /// The body of its VM's policy.
    body: BodyKey,
}

/// Returns the link of a host whose VM has the policy `acme.<host>`, with `rule_count` rules.
async fn start_agent(fixture: &Fixture, host: &str, rule_count: u32) -> (Link, Host) {
    let AgentToRelay::Open(request) = request_session(0) else { unreachable!("request_session returns an Open") };
    let id = fixture.store.submit(Command::OpenSession { host: parse_id(host), request }.into(), || ()).await;
    let build_rule = |n| Rule::new(parse_id(&format!("{n:060}")), n, Direction::Ingress, Action::Allow);
    let rules = RuleSet::from_rules((0..rule_count).map(build_rule).collect()).unwrap();
    let policy = parse_id(&format!("acme.{host}"));
    let vm = BulkVm { id: parse_id(host), spec: build_spec(vec![policy.clone()]), host: Some(parse_id(host)) };
    let command = Command::BulkLoad { policies: vec![(policy, rules)], vms: vec![vm] };
    fixture.store.submit(command.into(), || ()).await.unwrap();
    let mut link = fixture.connect(Role::Agent, host, services::AGENT).await;
    link.sender.send(&AgentToRelay::Subscribe { is_primary: true });
    let select_body = |message| {
        let (RelayToAgent::Update(effects) | RelayToAgent::SharedUpdate(effects, _)) = message else { return None };
        effects.iter().find_map(|chained| match &chained.effect.kind {
            EffectKind::Host(state) => {
                Some((chained.effect.history, chained.effect.era, state.rules.dependencies.first()?.body.clone()))
            }
            _ => None,
        })
    };
    let (history, era, body) = call(&mut link, &request_session(0), select_body).await;
    (link, Host { session: SessionKey { history, id: SessionId::from_revision(id.unwrap().revision) }, era, body })
}

/// Alternates fetches and receipts, so that only the throttle limits the bodies.
fn fetch_body(host: &Host, serial: u64) -> AgentToRelay {
    if serial.is_multiple_of(2) { AgentToRelay::Fetch(host.body.clone()) } else { AgentToRelay::BodyReceived }
}

/// What the relay has accepted of a flood.
struct Counts {
    entry_count: u64,
    body_count: u64,
    pong_count: u64,
    /// The greatest `report.sequence` that reached the leader.
    report_sequence: u64,
}

/// Sends `build_message(host, serial)` on `link_count` links, of which the first is subscribed. Asserts that
/// `select_count` grows by at most `rate_limit` per second, and that the other host's pings are answered.
async fn check_flood(
    (link_count, rule_count): (usize, u32),
    build_message: impl Fn(&Host, u64) -> AgentToRelay + Copy + Send + 'static,
    select_count: impl Fn(Counts) -> u64,
    rate_limit: f64,
) {
    let fixture = Fixture::start().await;
    let (mut bystander, _) = start_agent(&fixture, "bystander", 1).await;
    let (link, host) = start_agent(&fixture, "flooder", rule_count).await;
    let mut links = vec![link];
    while links.len() < link_count {
        links.push(fixture.connect(Role::Agent, "flooder", services::AGENT).await);
    }
    let (started_at, first_revision) = (Instant::now(), fixture.get_revision());
    let [serial, body_count, pong_count] = [1, 0, 0].map(|value| Arc::new(AtomicU64::new(value)));
    let mut tasks = JoinSet::new();
    for Link { sender, mut receiver, .. } in links {
        let (serial, body_count, pong_count, host) =
            (serial.clone(), body_count.clone(), pong_count.clone(), host.clone());
        tasks.spawn(async move {
            while sender.wait_until_drained().await.is_ok() {
                sender.send(&build_message(&host, serial.fetch_add(1, Ordering::Relaxed)));
                tokio::task::yield_now().await;
            }
        });
        tasks.spawn(async move {
            while let Ok(message) = receiver.receive().await {
                match message {
                    RelayToAgent::Body(_) => body_count.fetch_add(1, Ordering::Relaxed),
                    RelayToAgent::Pong(_) => pong_count.fetch_add(1, Ordering::Relaxed),
                    _ => 0,
                };
            }
        });
    }

    let (mut slowest_ping, mut sequence, mut count) = (Duration::ZERO, 0, 0);
    while sequence < PING_COUNT || count < 2 {
        assert!(started_at.elapsed() < TIMEOUT, "only {sequence} pings and a count of {count} within TIMEOUT");
        sequence += 1;
        tokio::time::sleep(PING_INTERVAL).await;
        let requested_at = Instant::now();
        call(&mut bystander, &AgentToRelay::Ping, |message| matches!(message, RelayToAgent::Pong(_)).then_some(()))
            .await;
        slowest_ping = slowest_ping.max(requested_at.elapsed());
        let status = fixture.store.read_leader(|leader, replica, now| {
            leader.get_host_status(replica, replica.state.find_host("flooder").unwrap(), now)
        });
        count = select_count(Counts {
            entry_count: fixture.get_revision() - first_revision,
            body_count: body_count.load(Ordering::Relaxed),
            pong_count: pong_count.load(Ordering::Relaxed),
            report_sequence: status.unwrap().dropped_vm_ms.get_total(),
        });
    }
    // Each link may overdraw the budget by one message, and the setup can leave a few entries and replies behind.
    let limit = (started_at.elapsed().as_secs_f64() + BURST_SECONDS) * rate_limit + 8.0;
    println!("accepted {count} in {:.1?}; slowest ping {slowest_ping:.0?}", started_at.elapsed());
    assert!(count as f64 <= limit, "count is {count}; expected at most {limit:.0}");
    assert!(tasks.try_join_next().is_none(), "the relay closed a link instead of slowing it");
    tasks.shutdown().await;
    fixture.store.get_consensus().shut_down().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn flood_of_opens_on_several_links_does_not_fill_the_log() {
    let build_message = |_: &Host, serial| request_session(serial);
    check_flood((4, 1), build_message, |counts| counts.entry_count, SESSION_MESSAGES_PER_SECOND).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn flood_of_large_reports_is_slowed() {
    let build_message = |host: &Host, sequence| build_report(host.session, host.era, sequence, 200_000);
    let rate_limit = REQUEST_BYTES_PER_SECOND / encode(&build_report(ANY_SESSION, 0, 0, 200_000)).len() as f64;
    check_flood((1, 1), build_message, |counts| counts.report_sequence, rate_limit).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn flood_of_small_reports_is_slowed() {
    let build_message = |host: &Host, sequence| build_report(host.session, host.era, sequence, 0);
    check_flood((1, 1), build_message, |counts| counts.report_sequence, MESSAGES_PER_SECOND).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn flood_of_ends_or_subscriptions_is_slowed() {
    // The relay answers a ping only after it has read the message before it.
    let build_end = |host: &Host, serial: u64| match serial % 2 {
        0 => AgentToRelay::End(host.session),
        _ => AgentToRelay::Ping,
    };
    check_flood((1, 1), build_end, |counts| counts.pong_count, SESSION_MESSAGES_PER_SECOND).await;
    let build_subscription = |_: &Host, serial: u64| match serial % 2 {
        0 => AgentToRelay::Subscribe { is_primary: serial.is_multiple_of(4) },
        _ => AgentToRelay::Ping,
    };
    check_flood((1, 1), build_subscription, |counts| counts.pong_count, SESSION_MESSAGES_PER_SECOND).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn flood_of_fetches_is_slowed() {
    // Each rule has an id of 60 bytes.
    let rate_limit = POLICY_BYTES_PER_SECOND / (60.0 * 20_000.0);
    check_flood((1, 20_000), fetch_body, |counts| counts.body_count, rate_limit).await;
}

/// The replies would exceed the link's queue limit of 256 MiB, which closes it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn relay_stops_reading_from_a_host_that_does_not_read_its_replies() {
    let fixture = Fixture::start().await;
    let (mut link, host) = start_agent(&fixture, "flooder", 50_000).await;
    let select_body = |message| matches!(message, RelayToAgent::Body(_)).then_some(());
    call(&mut link, &fetch_body(&host, 0), select_body).await;
    (1..400).for_each(|serial| link.sender.send(&fetch_body(&host, serial)));
    tokio::time::sleep(Duration::from_secs(3)).await;
    for _ in 0..20 {
        call(&mut link, &fetch_body(&host, 0), select_body).await;
    }
    fixture.store.get_consensus().shut_down().await;
}
