//! The ports of an agent that starts, and what `port list` says of them.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::{Child, Stdio};

use serde_json::json;

use super::fixture::{Fixture, assert_failure};
use crate::client::fixture::wait_until;

/// An agent of `host-1` with a recorded port on the loopback interface, whose `ip` is a script.
struct ScriptedAgent(Child);

impl ScriptedAgent {
    fn start(fixture: &Fixture, script: &str) -> Self {
        fixture.cluster.stop_node("host-1").unwrap();
        let directory = fixture.get_data_directory("host-1");
        let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap();
        let record =
            json!({"spec": {"tap": "lo", "uplink_vhost_user": "/uplink.sock"}, "interface_indexes": [1, null]});
        let file = json!({"format_version": 1, "boot_id": boot_id.trim(), "ports": {"other": record}});
        fs::write(directory.join("ports.json"), file.to_string()).unwrap();
        fs::write(directory.join("ip"), format!("#!/bin/sh\n{script}\n")).unwrap();
        fs::set_permissions(directory.join("ip"), fs::Permissions::from_mode(0o700)).unwrap();
        let path = format!("{}:{}", directory.display(), std::env::var("PATH").unwrap());
        Self(fixture.create_agent_command("host-1").env("PATH", path).stderr(Stdio::null()).spawn().unwrap())
    }
}

impl Drop for ScriptedAgent {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

#[test]
fn agent_holds_a_lease_and_accepts_migrations_while_it_attaches_its_ports() {
    let fixture = Fixture::start();
    let _agent = ScriptedAgent::start(&fixture, "while kill -0 $PPID; do sleep 0.1; done");
    fixture.send_query("host-0", 4000);
    wait_until("host-1 is live", || fixture.read_json("host-0", "host get host-1")["state"] == "live");
    fixture.read_json("host-0", "vm migrate vm --to host-1 --prepare");
    fixture.read_json("host-0", "vm migrate vm --cutover");
    wait_until("host-1 has the connection", || fixture.is_answer_forwarded("host-1", 4000));
}

#[test]
fn port_that_cannot_be_attached_again_is_listed_as_such_and_retried() {
    let fixture = Fixture::start();
    let _agent = ScriptedAgent::start(&fixture, r#"cat "$0.message" >&2; exit 1"#);
    let wait_for_reason = |reason: &str| {
        fs::write(fixture.get_data_directory("host-1").join("ip.message"), reason).unwrap();
        let read_ports = || String::from_utf8(fixture.run_command("host-1", "port list --json").stdout).unwrap();
        wait_until("the port has the reason", || read_ports().contains(&format!("not attached: ip: {reason}")));
    };
    wait_for_reason("first");
    wait_for_reason("second");
    fixture.read_json("host-1", "port detach other");
    assert_failure(fixture.run_command("host-1", "port detach other"), 3, "has no port");
}

#[test]
fn port_shows_an_expired_lease() {
    let fixture = Fixture::start();
    fixture.read_json("host-0", "vm update vm --source-check false");
    let [guest, uplink] = ["guest.sock", "uplink.sock"].map(|name| fixture.cluster.get_directory().join(name));
    let command = format!("port attach vm --vhost-user {} --uplink-vhost-user {}", guest.display(), uplink.display());
    assert!(fixture.read_json("host-0", &command)["drop_reason"].is_null());
    ["store-0", "witness-0", "witness-1", "witness-2"].iter().for_each(|id| fixture.cluster.kill_node(id).unwrap());
    wait_until("the port drops", || fixture.read_json("host-0", "port list")[0]["drop_reason"] == "lease_expired");
}
