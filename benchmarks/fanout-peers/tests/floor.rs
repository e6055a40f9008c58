//! Runs the floor on real processes.

use std::net::TcpListener;
use std::process::{Child, Command, Stdio};

use epochwall_harness::workload::{Scenario, ScenarioConfig};
use serde_json::Value;

const BINARY: &str = env!("CARGO_BIN_EXE_fanout-peers");

/// Kills its process when dropped.
struct Node(Child);

impl Drop for Node {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

fn start_node(arguments: &str) -> Node {
    Node(Command::new(BINARY).args(arguments.split(' ')).stderr(Stdio::null()).spawn().unwrap())
}

/// Replays one second of the production scenario on seven hosts.
fn assert_verified_replay(arguments: &[&str]) {
    let workload = Scenario::Production.generate_workload(&ScenarioConfig::new(7, 1)).unwrap();
    let directory = tempfile::tempdir().unwrap();
    workload.write_directory(directory.path()).unwrap();
    let output = Command::new(BINARY).args(arguments).arg("--workload").arg(directory.path()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let change_count = workload.events.iter().filter(|event| event.kind.get_policy().is_some()).count();
    assert_eq!([&report["narrow_ack_ms"]["count"], &report["wide_ack_ms"]["count"]], [change_count - 1, 1]);
    assert!(report["expected_acknowledgement_count"].as_u64().unwrap() > change_count as u64, "{report}");
    assert_eq!(report["is_verified"], true);
}

#[test]
fn the_floor_starts_its_own_nodes() {
    assert_verified_replay(&["floor"]);
}

#[test]
fn separately_started_nodes_serve_one_run_and_exit() {
    let listeners = [(); 5].map(|()| TcpListener::bind("127.0.0.2:0").unwrap());
    let [leader, follower_1, follower_2, relay_1, relay_2] =
        listeners.map(|listener| listener.local_addr().unwrap().to_string());
    let directory = tempfile::tempdir().unwrap();
    let (data, relays) =
        (format!("--data-directory {}", directory.path().display()), format!("--relays {relay_1},{relay_2}"));
    let nodes = [
        format!("floor-hosts {relays} --first-host 0 --host-count 3"),
        format!("floor-hosts {relays} --first-host 3 --host-count 4"),
        format!("floor-leader --listen {leader} {data} --followers {follower_1},{follower_2} {relays}"),
        format!("floor-follower --listen {follower_1} {data}"),
        format!("floor-follower --listen {follower_2} {data}"),
        format!("floor-relay --listen {relay_1}"),
        format!("floor-relay --listen {relay_2}"),
    ]
    .map(|arguments| start_node(&arguments));
    assert_verified_replay(&["floor", "--leader", &leader]);
    for mut node in nodes {
        assert!(node.0.wait().unwrap().success());
    }
}
