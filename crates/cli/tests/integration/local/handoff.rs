//! The link between a migration's source and its target.

use std::process::{Child, Command, Stdio};
use std::time::Duration;

use epochwall_harness::cluster::RestartDisk;

use super::fixture::{Fixture, assert_failure};
use crate::client::fixture::wait_until;

const TIMEOUT_EXIT_CODE: i32 = 6;
/// They fill two chunks.
const CONNECTION_PORTS: std::ops::Range<u16> = 1000..4000;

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
fn staging_returns_once_the_target_has_merged_the_table() {
    let fixture = Fixture::start();
    CONNECTION_PORTS.for_each(|port| fixture.send_query("host-0", port));
    let epoch = fixture.read_json("host-0", "vm migrate vm --to host-1 --prepare")["epoch"].as_u64().unwrap();
    assert_eq!(fixture.read_json("host-1", "local counters vm")["connections"], CONNECTION_PORTS.len());
    release_and_check_connections(&fixture, epoch);
}

#[test]
fn connections_return_to_a_source_that_crashed_while_staged_and_then_follow_the_cutover() {
    let fixture = Fixture::start();
    CONNECTION_PORTS.for_each(|port| fixture.send_query("host-0", port));
    let epoch = fixture.read_json("host-0", "vm migrate vm --to host-1 --prepare")["epoch"].as_u64().unwrap();
    fixture.cluster.kill_node("host-0").unwrap();
    fixture.cluster.restart_node("host-0", RestartDisk::Current).unwrap();
    fixture.cluster.wait_until_ready().unwrap();
    wait_until("host-0 has the connections", || fixture.is_answer_forwarded("host-0", CONNECTION_PORTS.start));
    assert!(fixture.read_json("host-0", "vm get vm")["epoch"].as_u64().unwrap() > epoch);

    assert_eq!(fixture.read_json("host-0", "vm get vm")["recovered_migration_epoch"], epoch);
    fixture.read_json("host-0", "vm migrate vm --cutover");
    for port in CONNECTION_PORTS {
        wait_until("host-1 has the connection", || fixture.is_answer_forwarded("host-1", port));
    }
    assert!(!fixture.is_answer_forwarded("host-1", CONNECTION_PORTS.end));
    assert!(!fixture.is_answer_forwarded("host-0", CONNECTION_PORTS.start));
}

#[test]
fn staging_fails_and_names_the_link_if_the_source_cannot_reach_the_target() {
    let fixture = Fixture::start();
    // Nothing accepts a link at the address that the target advertises.
    let silent_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = silent_listener.local_addr().unwrap().to_string();
    let _target = RestartedAgent::start(&fixture, "--advertise", &address);
    let output = fixture.run_command("host-0", "vm migrate vm --to host-1 --prepare --timeout-ms 3000");
    assert_failure(
        output,
        TIMEOUT_EXIT_CODE,
        &format!("host-0 has not copied the connection table of VM vm to host-1 at {address}"),
    );
}

#[test]
fn staging_fails_if_the_table_does_not_fit_on_the_target() {
    let fixture = Fixture::start();
    let _target = RestartedAgent::start(&fixture, "--max-connections", "1");
    fixture.open_streams("host-0", 4000..4003);
    let output = fixture.run_command("host-0", "vm migrate vm --to host-1 --prepare --timeout-ms 3000");
    assert_failure(output, TIMEOUT_EXIT_CODE, "host-0 has not copied the connection table");
}

/// The agent of `host-1`, with one flag set to another value.
struct RestartedAgent(Child);

impl RestartedAgent {
    fn start(fixture: &Fixture, flag: &str, value: &str) -> Self {
        let mut command = fixture.cluster.get_manifest().find_node("host-1").unwrap().command.clone();
        if let Some(index) = command.iter().position(|argument| argument == flag) {
            command.drain(index..index + 2);
        }
        fixture.cluster.stop_node("host-1").unwrap();
        let agent = Self(
            Command::new(&command[0]).args(&command[1..]).args([flag, value]).stderr(Stdio::null()).spawn().unwrap(),
        );
        fixture.cluster.wait_until_ready().unwrap();
        agent
    }
}

impl Drop for RestartedAgent {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

#[test]
fn undelivered_handoff_of_an_aborted_migration_takes_no_connections_from_the_next() {
    let fixture = Fixture::start();
    let prepare_migration = || fixture.read_json("host-0", "vm migrate vm --to host-1 --prepare")["epoch"].clone();
    let aborted_epoch = prepare_migration();
    // The source refuses a release once its link to the target has closed, so the target exits only afterwards.
    fixture.cluster.pause_node("host-1").unwrap();
    fixture.read_json("host-0", &format!("local release vm --epoch {aborted_epoch}"));
    fixture.cluster.kill_node("host-1").unwrap();
    fixture.read_json("host-0", "host fence host-1 --confirm-stopped");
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
