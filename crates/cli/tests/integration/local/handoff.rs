//! The link between a migration's source and its target, observed by a proxy that can emulate release 0.1.0.

use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use epochwall_harness::cluster::RestartDisk;
use epochwall_transport::{Endpoint, ExpectedPeer, Listener, Role, TransportConfig, decode, services};
use tokio::runtime::Runtime;

use super::fixture::Fixture;

/// They fill two chunks.
const CONNECTION_PORTS: std::ops::Range<u16> = 1000..4000;

/// The history, VM and epoch; a table chunk; and a handoff.
type TransferMessage = ((u64, String, u64), Option<Vec<u8>>, Option<(u64, String, u64, u64)>);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Greeting,
    Chunk,
    MergeRequest,
    MergeReply,
    Handoff,
    Confirmation,
}

/// Stands between the agents of `host-0` and `host-1`.
struct Proxy {
    events: mpsc::Receiver<Event>,
    target_agent: Child,
    _runtime: Runtime,
}

impl Proxy {
    /// Without merge requests, the source sees a target of release 0.1.0, and the target sees such a source.
    fn start(fixture: &Fixture, forwards_merge_requests: bool) -> Self {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let certificate_directory = fixture.cluster.get_manifest().ca_file.parent().unwrap();
        let [source, target] = ["host-0", "host-1"]
            .map(|host| Endpoint::new(&TransportConfig::from_directory(certificate_directory, host)).unwrap());
        let listener = runtime.block_on(target.listen(([127, 0, 0, 1], 0).into(), &[services::HANDOFF])).unwrap();
        let mut command = fixture.cluster.get_manifest().find_node("host-1").unwrap().command.clone();
        let address_index = command.iter().position(|argument| argument == "--advertise").unwrap() + 1;
        let target_address = std::mem::replace(&mut command[address_index], listener.get_local_address().to_string());
        let (sender, events) = mpsc::channel();
        runtime.spawn(forward_link(listener, source, target_address, forwards_merge_requests, sender));
        fixture.cluster.stop_node("host-1").unwrap();
        let target_agent = Command::new(&command[0]).args(&command[1..]).stderr(Stdio::null()).spawn().unwrap();
        let proxy = Self { events, target_agent, _runtime: runtime };
        while fixture.read_json("host-1", "host get host-1")["state"] != "live" {}
        proxy
    }

    /// Returns the events up to `last`, with repeats removed.
    fn read_events_until(&self, last: Event) -> Vec<Event> {
        let mut events = Vec::new();
        while events.last() != Some(&last) {
            events.push(self.events.recv_timeout(Duration::from_secs(30)).unwrap());
        }
        events.dedup();
        events
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.target_agent.kill().unwrap();
        self.target_agent.wait().unwrap();
    }
}

async fn forward_link(
    mut listener: Listener,
    source_endpoint: Endpoint,
    target_address: String,
    forwards_merge_requests: bool,
    events: mpsc::Sender<Event>,
) {
    let mut source = listener.accept().await;
    let expected = ExpectedPeer::with_id(Role::Agent, "host-1".parse().unwrap());
    let mut target = source_endpoint.connect(&target_address, services::HANDOFF, expected).await.unwrap();
    for message_index in 0.. {
        let (event, message, destination) = tokio::select! {
            Ok(message) = source.receiver.receive_encoded() => {
                let event = match decode::<TransferMessage>(&message).unwrap() {
                    (_, _, Some(_)) => Event::Handoff,
                    (_, Some(_), None) => Event::Chunk,
                    _ if message_index == 0 => Event::Greeting,
                    _ => Event::MergeRequest,
                };
                (event, message, &target.sender)
            }
            Ok(reply) = target.receiver.receive_encoded() => {
                (if reply.is_empty() { Event::Confirmation } else { Event::MergeReply }, reply, &source.sender)
            }
            else => return,
        };
        if event != Event::MergeRequest || forwards_merge_requests {
            events.send(event).unwrap();
            destination.send_encoded(message);
        }
    }
}

/// Returns the staged epoch and the duration of the staging call.
fn stage_large_table(fixture: &Fixture) -> (u64, Duration) {
    CONNECTION_PORTS.for_each(|port| fixture.send_query("host-0", port));
    let start = Instant::now();
    (fixture.read_json("host-0", "vm migrate vm --to host-1 --prepare")["epoch"].as_u64().unwrap(), start.elapsed())
}

/// Releases the VM directly after one more connection has opened, and checks every connection on the target.
fn release_and_check_connections(fixture: &Fixture, epoch: u64) {
    fixture.send_query("host-0", CONNECTION_PORTS.end);
    fixture.read_json("host-0", &format!("local release vm --epoch {epoch}"));
    fixture.read_json("host-1", &format!("local wait vm --epoch {epoch}"));
    assert!(
        (CONNECTION_PORTS.start..=CONNECTION_PORTS.end).rev().all(|port| fixture.is_answer_forwarded("host-1", port))
    );
    assert!(!fixture.is_answer_forwarded("host-1", CONNECTION_PORTS.end + 1));
}

#[test]
fn target_reports_the_merge_of_a_large_table_and_only_the_handoff_is_confirmed() {
    let fixture = Fixture::start();
    let proxy = Proxy::start(&fixture, true);
    let (epoch, _) = stage_large_table(&fixture);
    let events = proxy.read_events_until(Event::MergeReply);
    assert_eq!(events[..3], [Event::Greeting, Event::Chunk, Event::MergeRequest]);
    assert_eq!(fixture.read_json("host-1", "local counters vm")["connections"], CONNECTION_PORTS.len());
    release_and_check_connections(&fixture, epoch);
    assert!(proxy.read_events_until(Event::Confirmation).ends_with(&[Event::Handoff, Event::Confirmation]));
}

#[test]
fn migration_works_with_a_peer_that_knows_no_merge_requests() {
    let fixture = Fixture::start();
    let proxy = Proxy::start(&fixture, false);
    let (epoch, staging_time) = stage_large_table(&fixture);
    assert!(staging_time >= Duration::from_millis(500), "staging did not wait for the merge: {staging_time:?}");
    release_and_check_connections(&fixture, epoch);
    let events = proxy.read_events_until(Event::Confirmation);
    assert_eq!(events, [Event::Greeting, Event::Chunk, Event::Handoff, Event::Confirmation]);
}

#[test]
fn undelivered_handoff_of_an_aborted_migration_takes_no_connections_from_the_next() {
    let fixture = Fixture::start();
    let prepare_migration = || fixture.read_json("host-0", "vm migrate vm --to host-1 --prepare")["epoch"].clone();
    let aborted_epoch = prepare_migration();
    fixture.cluster.stop_node("host-1").unwrap();
    fixture.read_json("host-0", &format!("local release vm --epoch {aborted_epoch}"));
    fixture.read_json("host-0", "vm migrate vm --abort");
    fixture.cluster.restart_node("host-1", RestartDisk::Current).unwrap();
    fixture.cluster.wait_until_ready().unwrap();
    let epoch = prepare_migration().as_u64().unwrap();
    // The connections open over several of the aborted transfer's longest reconnection delays.
    for port in CONNECTION_PORTS {
        fixture.send_query("host-0", port);
        std::thread::sleep(Duration::from_micros(500));
    }
    release_and_check_connections(&fixture, epoch);
}
