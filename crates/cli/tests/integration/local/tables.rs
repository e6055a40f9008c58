//! A connection table is deleted only once another copy is complete, or its VM has left.

use std::fs;
use std::process::{Command, Stdio};

use epochwall_harness::cluster::RestartDisk;

use super::fixture::Fixture;
use crate::client::fixture::wait_until;

#[derive(Clone, Copy, Debug)]
enum Restart {
    Stop,
    Kill,
    Takeover,
}

const RESTARTS: [Restart; 3] = [Restart::Stop, Restart::Kill, Restart::Takeover];

fn start_agent(fixture: &Fixture, host: &str) {
    fixture.cluster.restart_node(host, RestartDisk::Current).unwrap();
    wait_until("the agent answers", || fixture.run_command(host, "local status").status.success());
}

fn restart_agent(fixture: &Fixture, host: &str, restart: Restart) {
    match restart {
        Restart::Stop => fixture.cluster.stop_node(host).unwrap(),
        Restart::Kill => fixture.cluster.kill_node(host).unwrap(),
        Restart::Takeover => return fixture.cluster.take_over_agent(host).unwrap(),
    }
    start_agent(fixture, host);
}

fn stage_migration(fixture: &Fixture) -> u64 {
    fixture.read_json("host-0", "vm migrate vm --to host-1 --prepare")["epoch"].as_u64().unwrap()
}

fn read_boot_id() -> String {
    fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap().trim().to_owned()
}

#[test]
fn second_restart_before_the_gate_reopens_keeps_the_connections() {
    // A crash needs the runtime directory.
    for (has_runtime_directory, restarts) in [(true, &RESTARTS[..]), (false, &[Restart::Stop, Restart::Takeover])] {
        let fixture = Fixture::start();
        if !has_runtime_directory {
            fixture.cluster.stop_node("host-0").unwrap();
            fixture.cluster.clear_runtime_directory("host-0").unwrap();
            fs::write(fixture.cluster.get_manifest().runtime_directory.as_ref().unwrap().join("host-0"), "").unwrap();
            start_agent(&fixture, "host-0");
            fixture.read_json("host-0", "local wait vm");
        }
        for (port, &restart) in (4000..).zip(restarts) {
            fixture.send_query("host-0", port);
            fixture.cluster.stop_node("host-0").unwrap();
            fixture.cluster.pause_node("store-0").unwrap();
            start_agent(&fixture, "host-0");
            restart_agent(&fixture, "host-0", restart);
            fixture.cluster.resume_node("store-0").unwrap();
            fixture.read_json("host-0", "local wait vm");
            assert!(
                fixture.is_answer_forwarded("host-0", port),
                "{restart:?}, has_runtime_directory {has_runtime_directory}"
            );
        }
    }
}

#[test]
fn stop_that_cannot_write_to_the_data_directory_keeps_the_connections() {
    let fixture = Fixture::start();
    fixture.send_query("host-0", 4000);
    let directory = fixture.get_data_directory("host-0");
    fs::create_dir(directory.join("connections")).unwrap();
    fs::write(directory.join(format!("tables-{}", read_boot_id())), "").unwrap();
    restart_agent(&fixture, "host-0", Restart::Stop);
    fixture.read_json("host-0", "local wait vm");
    assert!(fixture.is_answer_forwarded("host-0", 4000));
}

#[test]
fn start_with_another_runtime_directory_finds_the_tables_of_a_crash() {
    let fixture = Fixture::start();
    fixture.send_query("host-0", 4000);
    fixture.cluster.kill_node("host-0").unwrap();
    let manifest = fixture.cluster.get_manifest();
    let mut command = manifest.find_node("host-0").unwrap().command.clone();
    let index = command.iter().position(|argument| argument == "--runtime-directory").unwrap();
    command[index + 1].push_str("-other");
    let mut agent = Command::new(&command[0]).args(&command[1..]).stderr(Stdio::null()).spawn().unwrap();
    wait_until("the gate is open", || fixture.run_command("host-0", "local wait vm").status.success());
    let is_tracked = fixture.is_answer_forwarded("host-0", 4000);
    agent.kill().and_then(|()| agent.wait()).unwrap();
    assert!(is_tracked);
}

#[test]
fn source_that_restarts_while_its_target_is_down_keeps_the_connections_at_its_new_epoch() {
    for (restart, is_aborted) in [(Restart::Stop, false), (Restart::Stop, true), (Restart::Kill, false)] {
        let fixture = Fixture::start();
        let epoch = stage_migration(&fixture);
        fixture.cluster.stop_node("host-1").unwrap();
        fixture.send_query("host-0", 4000);
        if is_aborted {
            fixture.cluster.stop_node("host-0").unwrap();
            fixture.commit_decision(epoch, false);
            start_agent(&fixture, "host-0");
        } else {
            restart_agent(&fixture, "host-0", restart);
        }
        fixture.read_json("host-0", &format!("local wait vm --epoch {epoch}"));
        assert!(fixture.is_answer_forwarded("host-0", 4000), "{restart:?}, is_aborted {is_aborted}");
    }
}

#[test]
fn cutover_to_a_stopped_target_delivers_the_connections_even_if_the_source_restarts() {
    for restart in RESTARTS {
        let fixture = Fixture::start();
        let epoch = stage_migration(&fixture);
        fixture.cluster.stop_node("host-1").unwrap();
        fixture.send_query("host-0", 4000);
        fixture.commit_decision(epoch, true);
        wait_until("host-0 has no grant", || fixture.read_json("host-0", "local status")["gates"][0].is_null());
        restart_agent(&fixture, "host-0", restart);
        start_agent(&fixture, "host-1");
        wait_until("host-1 has the connection", || fixture.is_answer_forwarded("host-1", 4000));
    }
}

fn append_varint(bytes: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        bytes.push(value.to_le_bytes()[0] | 0x80);
        value >>= 7;
    }
    bytes.push(value.to_le_bytes()[0]);
}

/// Returns the file of a stop of release 0.2, in which `vm` has `count` established TCP connections over IPv6.
fn encode_released_file(epoch: u64, count: u32) -> Vec<u8> {
    let encode_record = |index: u32| {
        let addresses = [1, u128::from(index) + 2].map(u128::to_le_bytes);
        [&[9, 0, 22, 0, 6, 1, 0x07, 0, 0, 0, 0][..], &3_600_000u32.to_le_bytes(), addresses.as_flattened()].concat()
    };
    let uptime = fs::read_to_string("/proc/uptime").unwrap();
    let mut bytes = [&[1, 36], read_boot_id().as_bytes()].concat();
    append_varint(&mut bytes, uptime.split('.').next().unwrap().parse().unwrap());
    bytes.extend(b"\x00\x01\x02vm");
    append_varint(&mut bytes, epoch);
    append_varint(&mut bytes, 1);
    let chunk = Vec::from_iter([1].into_iter().chain((0..count).flat_map(encode_record)));
    append_varint(&mut bytes, chunk.len() as u64);
    [bytes, chunk].concat()
}

#[test]
fn table_that_release_0_2_saved_is_restored_and_migrates_although_it_exceeds_a_links_queue() {
    const CONNECTION_COUNT: u32 = 1_700_000;
    let fixture = Fixture::start_with_agent_arguments(&["--max-connections=2000000"]);
    let epoch = fixture.read_json("host-0", "vm get vm")["epoch"].as_u64().unwrap();
    fixture.cluster.stop_node("host-0").unwrap();
    let directory = fixture.get_data_directory("host-0");
    let _ = fs::remove_dir_all(directory.join(format!("tables-{}", read_boot_id())));
    fs::write(directory.join("connections"), encode_released_file(epoch, CONNECTION_COUNT)).unwrap();
    start_agent(&fixture, "host-0");
    fixture.read_json("host-0", "local wait vm");
    stage_migration(&fixture);
    assert_eq!(fixture.read_json("host-1", "local counters vm")["connections"], CONNECTION_COUNT);
    // This frees the tables' files.
    fixture.read_text("host-0", "vm delete vm");
}
