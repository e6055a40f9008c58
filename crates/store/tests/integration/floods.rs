//! One host with a valid certificate sends as fast as it can, while another host renews its lease at the same relay.
//!
//! Each test bounds the rate at which the relay accepts the flood, which a slow machine can only lower. With
//! `--nocapture`, it prints the other host's slowest renewal.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use epochwall_policy::{Action, Direction, Rule, RuleSet};
use epochwall_protocol::command::{BulkVm, Command, SessionRequest};
use epochwall_protocol::compute_digest;
use epochwall_protocol::messages::{AgentToRelay, Cursor, RelayToAgent, Report, SessionKey, Subscription, VmStatus};
use epochwall_transport::{Link, Role, encode, services};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::fixture::*;

const ANY_SESSION: SessionKey = SessionKey { history: 0, id: 0 };
const RENEWAL_COUNT: u64 = 20;
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// The documented limits: a host may use two seconds of its rates at once.
const BURST_SECONDS: f64 = 2.0;
const MESSAGES_PER_SECOND: f64 = 10_000.0;
const SESSION_MESSAGES_PER_SECOND: f64 = 20.0;
const REQUEST_BYTES_PER_SECOND: f64 = 8e6;
const SUBSCRIPTION_BYTES_PER_SECOND: f64 = 1e6;
const POLICY_BYTES_PER_SECOND: f64 = 62.5e6;

/// Requests the session with the secret `serial`, in place of any of the 32 before it.
fn request_session(serial: u64) -> AgentToRelay {
    let build_secret = |serial| u128::from(serial).to_le_bytes();
    AgentToRelay::Open(SessionRequest {
        nonce: compute_digest(&build_secret(serial)),
        abandoned_secrets: (serial.saturating_sub(32)..serial).map(build_secret).collect(),
        failure_domain: "rack-1".to_owned(),
        handoff_address: "host.invalid:7400".to_owned(),
    })
}

fn subscribe(session: SessionKey, number: u64, vm_count: usize) -> AgentToRelay {
    let vms = (0..vm_count).map(|index| (parse_id(&format!("vm-{index}")), 1)).collect();
    AgentToRelay::Subscribe(Subscription { session, number, revision: 0, vms, policies: Vec::new() })
}

/// The leader shows `sequence` as the host's dropped time.
fn build_report(session: SessionKey, sequence: u64, status_count: usize) -> Report {
    let status = VmStatus {
        vm: parse_id("vm"),
        epoch: 0,
        is_ready: false,
        is_open: false,
        contacted_epoch: None,
        is_handing_off: false,
        handoff: None,
    };
    let (received, applied, statuses) = (u64::MAX, u64::MAX, vec![status; status_count]);
    Report { session, sequence, received, applied, statuses, dropped_vm_ms: sequence }
}

fn renew(report: Report) -> AgentToRelay {
    let sent_at = Duration::from_secs(report.sequence);
    AgentToRelay::Renew { sent_at, generation: 0, cursor: Cursor::default(), report }
}

/// Repeats `request`, as an agent does, until `select_reply` accepts a message.
async fn call<T>(link: &mut Link, request: &AgentToRelay, select_reply: impl Fn(RelayToAgent) -> Option<T>) -> T {
    let exchange = async {
        loop {
            link.sender.send(request);
            while let Ok(message) = timeout(RETRY_INTERVAL, link.receiver.receive()).await {
                if let Some(reply) = select_reply(message.unwrap()) {
                    return reply;
                }
            }
        }
    };
    timeout(TIMEOUT, exchange).await.expect("the relay did not answer within TIMEOUT")
}

/// Returns a subscribed link of a host whose VM has the policy `acme.<host>`, with `rule_count` rules.
async fn start_agent(fixture: &Fixture, host: &str, rule_count: u32) -> (Link, SessionKey) {
    let mut link = fixture.connect(Role::Agent, host, services::AGENT).await;
    let select_session =
        |message| if let RelayToAgent::Opened { session, .. } = message { Some(session) } else { None };
    let session = call(&mut link, &request_session(0), select_session).await;
    let build_rule = |n| Rule::new(parse_id(&format!("{n:060}")), n, Direction::Ingress, Action::Allow);
    let rules = RuleSet::from_rules((0..rule_count).map(build_rule).collect()).unwrap();
    let policy = parse_id(&format!("acme.{host}"));
    let vm = BulkVm { id: parse_id(host), spec: build_spec(vec![policy.clone()]), host: Some(parse_id(host)) };
    let command = Command::BulkLoad { policies: vec![(policy, rules)], vms: vec![vm] };
    fixture.store.submit(command.into(), || ()).await.unwrap();
    call(&mut link, &subscribe(session, 1, 0), |message| matches!(message, RelayToAgent::Update(_)).then_some(()))
        .await;
    (link, session)
}

fn fetch_policy() -> AgentToRelay {
    AgentToRelay::Fetch { policy: parse_id("acme.flooder") }
}

/// What the relay has accepted of a flood.
struct Counts {
    entry_count: u64,
    reply_count: u64,
    /// The greatest `update.cursor.subscription`, and the greatest `report.sequence` that reached the leader.
    subscription_number: u64,
    report_sequence: u64,
}

/// Sends `build_message(session, serial)` on `link_count` links, of which the first is subscribed. Asserts that
/// `select_count` grows by at most `rate_limit` per second, and that the other host's renewals are answered.
async fn check_flood(
    (link_count, rule_count): (usize, u32),
    build_message: impl Fn(SessionKey, u64) -> AgentToRelay + Copy + Send + 'static,
    select_count: impl Fn(Counts) -> u64,
    rate_limit: f64,
) {
    let fixture = Fixture::start().await;
    let (mut bystander, bystander_session) = start_agent(&fixture, "bystander", 1).await;
    let (link, session) = start_agent(&fixture, "flooder", rule_count).await;
    let mut links = vec![link];
    while links.len() < link_count {
        links.push(fixture.connect(Role::Agent, "flooder", services::AGENT).await);
    }
    let (started_at, first_revision) = (Instant::now(), fixture.get_revision());
    let [serial, reply_count, subscription_number] = [1, 0, 0].map(|value| Arc::new(AtomicU64::new(value)));
    let mut tasks = JoinSet::new();
    for Link { sender, mut receiver, .. } in links {
        let (serial, reply_count, number) = (serial.clone(), reply_count.clone(), subscription_number.clone());
        tasks.spawn(async move {
            while sender.wait_until_drained().await.is_ok() {
                sender.send(&build_message(session, serial.fetch_add(1, Ordering::Relaxed)));
                tokio::task::yield_now().await;
            }
        });
        tasks.spawn(async move {
            while let Ok(message) = receiver.receive().await {
                match message {
                    RelayToAgent::Update(update) => number.fetch_max(update.cursor.subscription, Ordering::Relaxed),
                    _ => reply_count.fetch_add(1, Ordering::Relaxed),
                };
            }
        });
    }

    let (mut slowest_renewal, mut sequence, mut count) = (Duration::ZERO, 0, 0);
    while sequence < RENEWAL_COUNT || count < 2 {
        assert!(started_at.elapsed() < TIMEOUT, "only {sequence} renewals and a count of {count} within TIMEOUT");
        sequence += 1;
        let (requested_at, expected) = (Instant::now(), Duration::from_secs(sequence));
        let is_lease = |message| matches!(message, RelayToAgent::Lease { sent_at, .. } if sent_at == expected);
        let request = renew(build_report(bystander_session, sequence, 0));
        call(&mut bystander, &request, |message| is_lease(message).then_some(())).await;
        slowest_renewal = slowest_renewal.max(requested_at.elapsed());
        let status = fixture
            .store
            .read_leader(|leader, state, _| leader.get_host_status(state, state.find_host("flooder").unwrap()));
        count = select_count(Counts {
            entry_count: fixture.get_revision() - first_revision,
            reply_count: reply_count.load(Ordering::Relaxed),
            subscription_number: subscription_number.load(Ordering::Relaxed),
            report_sequence: status.unwrap().dropped_vm_ms,
        });
    }
    // Each link may overdraw the budget by one message, and the setup can leave a few entries and replies behind.
    let limit = (started_at.elapsed().as_secs_f64() + BURST_SECONDS) * rate_limit + 8.0;
    println!("accepted {count} in {:.1?}; slowest renewal {slowest_renewal:.0?}", started_at.elapsed());
    assert!(count as f64 <= limit, "count is {count}; expected at most {limit:.0}");
    assert!(tasks.try_join_next().is_none(), "the relay closed a link instead of slowing it");
    tasks.shutdown().await;
    fixture.store.get_consensus().shut_down().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn flood_of_opens_on_several_links_does_not_fill_the_log() {
    let build_message = |_, serial| request_session(serial);
    check_flood((4, 1), build_message, |counts| counts.entry_count, SESSION_MESSAGES_PER_SECOND).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn flood_of_ends_is_slowed() {
    let select_count = |counts: Counts| counts.entry_count.max(counts.reply_count);
    check_flood((1, 1), |session, _| AgentToRelay::End(session), select_count, SESSION_MESSAGES_PER_SECOND).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn flood_of_large_subscriptions_is_slowed() {
    let build_message = |session, serial| subscribe(session, serial + 1, 50_000);
    let rate_limit = SUBSCRIPTION_BYTES_PER_SECOND / encode(&build_message(ANY_SESSION, 0)).len() as f64;
    check_flood((1, 1), build_message, |counts| counts.subscription_number, rate_limit).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn flood_of_large_reports_is_slowed() {
    let build_message = |session, sequence| AgentToRelay::Report {
        cursor: Cursor::default(),
        report: build_report(session, sequence, 200_000),
    };
    let rate_limit = REQUEST_BYTES_PER_SECOND / encode(&build_message(ANY_SESSION, 0)).len() as f64;
    check_flood((1, 1), build_message, |counts| counts.report_sequence, rate_limit).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn flood_of_renewals_is_slowed() {
    let build_message = |session, sequence| renew(build_report(session, sequence, 0));
    check_flood((1, 1), build_message, |counts| counts.report_sequence, MESSAGES_PER_SECOND).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn flood_of_fetches_is_slowed() {
    // Each rule has an id of 60 bytes.
    let rate_limit = POLICY_BYTES_PER_SECOND / (60.0 * 20_000.0);
    check_flood((1, 20_000), |_, _| fetch_policy(), |counts| counts.reply_count, rate_limit).await;
}

/// The replies would exceed the link's queue limit of 256 MiB, which closes it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn relay_stops_reading_from_a_host_that_does_not_read_its_replies() {
    let fixture = Fixture::start().await;
    let (mut link, _) = start_agent(&fixture, "flooder", 50_000).await;
    (0..200).for_each(|_| link.sender.send(&fetch_policy()));
    tokio::time::sleep(Duration::from_secs(3)).await;
    for _ in 0..20 {
        timeout(TIMEOUT, link.receiver.receive_encoded()).await.unwrap().unwrap();
    }
    fixture.store.get_consensus().shut_down().await;
}
