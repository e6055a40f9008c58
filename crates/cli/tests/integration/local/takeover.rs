//! One process acts for a host, whenever and however a takeover starts or fails.

use std::fs::{self, File};
use std::process::{Child, Command, Stdio};
use std::time::SystemTime;

use serde_json::{Value, json};

use super::fixture::{Fixture, assert_failure};
use crate::client::fixture::wait_until;

/// An agent of `host-0` that is started with `--take-over`.
struct Successor(Child);

impl Successor {
    fn create_command(fixture: &Fixture, prefix: &[&str]) -> Command {
        let mut command = Command::new("env");
        command.args(prefix).args(&fixture.cluster.get_manifest().find_node("host-0").unwrap().command);
        command.arg("--take-over");
        command
    }

    /// Returns `None` if the process has failed.
    fn start(fixture: &Fixture, prefix: &[&str]) -> Option<Self> {
        let mut successor = Self(Self::create_command(fixture, prefix).stderr(Stdio::null()).spawn().unwrap());
        loop {
            if let Some(status) = successor.0.try_wait().unwrap() {
                assert!(!status.success());
                return None;
            }
            let output = fixture.run_command("host-0", "local status --json");
            if serde_json::from_slice(&output.stdout)
                .is_ok_and(|status: Value| status["process_id"] == successor.0.id())
            {
                return Some(successor);
            }
        }
    }
}

impl Drop for Successor {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

#[test]
fn successor_of_a_stopping_agent_opens_its_own_session_and_keeps_the_connections() {
    let fixture = Fixture::start();
    fixture.send_query("host-0", 4000);
    let status = fixture.read_json("host-0", "local status");
    // The agent then waits for its session to end.
    fixture.cluster.pause_node("store-0").unwrap();
    fixture.cluster.allow_exit("host-0").unwrap();
    assert!(Command::new("sh").args(["-c", &format!("kill {}", status["process_id"])]).status().unwrap().success());
    wait_until("the gate is closed", || {
        !fixture.run_command("host-0", "local wait vm --timeout-ms 1").status.success()
    });
    let _successor = Successor::start(&fixture, &[]).unwrap();
    assert_eq!(fixture.read_json("host-0", "local status")["session"], Value::Null);
    fixture.cluster.resume_node("store-0").unwrap();
    fixture.read_json("host-0", "local wait vm");
    assert!(fixture.is_answer_forwarded("host-0", 4000));
}

#[test]
fn successor_whose_table_would_evict_short_flows_is_refused() {
    let fixture = Fixture::start();
    (4000..4003).for_each(|port| fixture.send_query("host-0", port));
    let start_with_limit =
        |limit| Successor::start(&fixture, &["sh", "-c", &format!(r#"exec "$@" --max-connections={limit}"#), "sh"]);
    assert!(start_with_limit(2).is_none());
    let _successor = start_with_limit(3).unwrap();
    assert!((4000..4003).all(|port| fixture.is_answer_forwarded("host-0", port)));
}

/// The limit rises until a takeover succeeds, so each step that needs a descriptor fails once.
#[test]
fn successor_without_enough_descriptors_fails_before_it_has_acted_or_else_serves() {
    let fixture = Fixture::start();
    fixture.send_query("host-0", 4000);
    let process_id = fixture.read_json("host-0", "local status")["process_id"].clone();
    let lock_path = fixture.get_data_directory("host-0").join("agent.lock");
    File::open(&lock_path).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
    let try_limit = |limit| {
        let successor = Successor::start(&fixture, &["sh", "-c", &format!(r#"ulimit -n {limit}; exec "$@""#), "sh"]);
        if successor.is_none() {
            assert_eq!(fixture.read_json("host-0", "local status")["process_id"], process_id, "limit {limit}");
            assert_eq!(fs::metadata(&lock_path).unwrap().modified().unwrap(), SystemTime::UNIX_EPOCH, "limit {limit}");
        }
        successor
    };
    let _successor = (10..1024).find_map(try_limit).unwrap();
    // The way back needs the successor's listener.
    for host in ["host-1", "host-0"] {
        fixture.read_json("host-0", &format!("vm migrate vm --to {host} --prepare"));
        fixture.read_json("host-0", "vm migrate vm --cutover");
    }
    wait_until("host-0 has the connection", || fixture.is_answer_forwarded("host-0", 4000));
}

#[test]
fn successor_in_a_time_namespace_with_another_offset_is_refused() {
    let prefix = ["unshare", "--map-current-user", "--time", "--boottime=1", "--fork", "--kill-child"];
    if !Command::new("env").args(prefix).arg("true").status().unwrap().success() {
        return eprintln!("skipped: this user cannot create a time namespace");
    }
    let fixture = Fixture::start();
    // The timeout ends a successor that has taken over.
    let output = Successor::create_command(&fixture, &[&["timeout", "-sKILL", "60"], &prefix[..]].concat()).output();
    assert_failure(output.unwrap(), 1, "time-namespace-offset=");
}

#[test]
fn reload_attaches_or_forgets_a_recorded_port_that_the_predecessor_lacked() {
    let fixture = Fixture::start();
    let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap();
    let record = json!({"spec": {"tap": "missing-tap", "uplink": "missing-up"}, "interface_indexes": [9998, 9999]});
    let file = json!({"format_version": 1, "boot_id": boot_id.trim(), "ports": {"vm": record}});
    fs::write(fixture.get_data_directory("host-0").join("ports.json"), file.to_string()).unwrap();
    fixture.read_json("host-0", "local restart");
    assert_eq!(fixture.read_json("host-0", "port list"), json!([]));
}
