//! Gates, the release, counters, drops, replay and ports.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use az::Az;
use epochwall_harness::probe::build_frame;
use epochwall_policy::Direction;
use serde_json::json;

use super::fixture::{Fixture, assert_failure, create_inbound_header};

#[test]
fn release_moves_the_gate_and_the_connections_while_the_store_is_down() {
    let fixture = Fixture::start();
    fixture.send_query("host-0", 4000);
    assert_failure(fixture.run_command("host-0", "local release vm --epoch 1"), 4, "epoch 1 of VM vm as staged");
    let epoch = fixture.read_json("host-0", "vm migrate vm --to host-1 --prepare")["epoch"].clone();
    let staged =
        json!({"vm": "vm", "epoch": epoch, "grant": "staged", "is_ready": true, "is_open": false, "version": null});
    assert_eq!(fixture.read_json("host-1", "local status")["gates"], json!([staged]));
    assert_failure(fixture.run_command("host-1", "local wait vm --timeout-ms 1"), 7, "did not open");

    fixture.cluster.kill_node("store-0").unwrap();
    for _ in 0..2 {
        assert_eq!(fixture.read_json("host-0", &format!("local release vm --epoch {epoch}"))["is_open"], false);
    }
    assert_eq!(fixture.read_json("host-1", &format!("local wait vm --epoch {epoch}"))["epoch"], epoch);
    assert!(fixture.is_answer_forwarded("host-1", 4000) && !fixture.is_answer_forwarded("host-0", 4000));
}

#[test]
fn release_is_refused_until_the_target_has_the_sources_rules() {
    let fixture = Fixture::start();
    let epoch = fixture.read_json("host-0", "vm migrate vm --to host-1 --prepare")["epoch"].clone();
    let get_version = || fixture.read_json("host-0", "local status")["gates"][0]["version"].clone();
    let version = get_version();
    fixture.cluster.pause_node("host-1").unwrap();
    fixture.run_command("host-0", "vm update vm --mac 02:00:00:00:00:01 --timeout-ms 100");
    crate::client::fixture::wait_until("the source has the change", || get_version() != version);
    let release = format!("local release vm --epoch {epoch}");
    assert_failure(fixture.run_command("host-0", &release), 4, "host-1 has not confirmed that it has version");
    assert_eq!(fixture.read_json("host-0", "local status")["gates"][0]["is_open"], true);
    fixture.cluster.resume_node("host-1").unwrap();
    crate::client::fixture::wait_until("the release succeeds", || {
        fixture.run_command("host-0", &release).status.success()
    });
    assert_eq!(fixture.read_json("host-1", &format!("local wait vm --epoch {epoch}"))["epoch"], epoch);
}

#[test]
fn counters_and_drops_name_the_rules() {
    let fixture = Fixture::start();
    // The second packet to port 80 belongs to the connection that the first one opened.
    for port in [80, 80, 23, 23, 24] {
        fixture.send_packet("host-0", Direction::Ingress, &create_inbound_header(port));
    }
    let counters = fixture.read_json("host-0", "local counters vm");
    assert_eq!(counters["ingress"], json!({"forwarded": 2, "dropped": {"denied_by_rule": 2, "no_matching_rule": 1}}));
    let text = fixture.read_text("host-0", "local counters vm");
    assert!(text.ends_with("POLICY  RULE    HITS\nt.base  telnet  2\nt.base  web     1\n"), "{text}");

    let drops = fixture.read_json("host-0", "local drops vm");
    let summaries: Vec<_> = (drops.as_array().unwrap().iter())
        .map(|drop| json!([drop["header"]["destination_port"], drop["reason"], drop["rule"]]))
        .collect();
    let denial = json!([23, "denied_by_rule", "telnet"]);
    assert_eq!(summaries, [denial.clone(), denial, json!([24, "no_matching_rule", null])]);
    assert!(fixture.read_text("host-0", "local drops vm").contains("tcp 203.0.113.9:50000 > 10.0.0.5:23"));
    assert_failure(fixture.run_command("host-1", "local counters vm"), 3, "VM vm is neither placed nor staged");
}

#[test]
fn replay_judges_a_capture_and_leaves_the_live_state_alone() {
    let fixture = Fixture::start();
    // A pcap header: magic, version 2.4, time zone, accuracy, snapshot length, Ethernet.
    let mut capture = [0xa1b2_c3d4_u32, 0x0004_0002, 0, 0, 65_535, 1].map(u32::to_le_bytes).concat();
    for frame in [80, 23].map(|port| build_frame(&create_inbound_header(port)).unwrap()) {
        capture.extend([0, 0, frame.len().az::<u32>(), frame.len().az::<u32>()].map(u32::to_le_bytes).concat());
        capture.extend(frame);
    }
    fs::write(fixture.cluster.get_directory().join("frames.pcap"), capture).unwrap();
    assert_eq!(
        fixture.read_text("host-0", "port replay vm frames.pcap --direction ingress"),
        "FRAME  DIRECTION  VERDICT\n1      ingress    forwarded\n2      ingress    denied_by_rule\n"
    );
    assert_eq!(fixture.read_json("host-0", "local counters vm")["connections"], 0);
    assert_failure(fixture.run_command("host-0", "port replay vm frames.pcap"), 4, "give a direction");
    assert_failure(fixture.run_command("host-0", "port replay vm cluster.json --direction egress"), 4, "pcap");
}

#[test]
fn sockets_are_private_and_a_refused_port_is_not_recorded() {
    let fixture = Fixture::start();
    for name in ["agent.sock", "takeover.sock"] {
        let mode = fs::metadata(fixture.get_data_directory("host-0").join(name)).unwrap().permissions().mode();
        assert_eq!(mode & 0o777, 0o600, "{name}");
    }
    let attach_port = || fixture.run_command("host-0", "port attach vm --tap ew-absent0 --uplink ew-absent1");
    for field in ["--mac 52:54:00:00:00:05", "--addresses 10.0.0.5"] {
        assert_failure(attach_port(), 4, "VM vm lacks mac or addresses");
        fixture.read_json("host-0", &format!("vm update vm {field}"));
    }
    assert_failure(attach_port(), 4, "ip");
    assert_eq!(fixture.read_json("host-0", "port list"), json!([]));
    assert_failure(fixture.run_command("host-0", "port detach vm"), 3, "VM vm has no port");
    fixture.cluster.kill_node("host-0").unwrap();
    assert_failure(fixture.run_command("host-0", "port list"), 7, "agent.sock did not answer");
}
