//! A new agent process takes over from a running one.

use std::io::{Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::{UnixDatagram, UnixListener, UnixStream};
use std::process::{Command, Stdio};
use std::time::Duration;

use epochwall_harness::cluster::RestartDisk;
use epochwall_policy::Direction;

use super::fixture::{Fixture, assert_failure, create_inbound_header};

#[test]
fn restart_keeps_the_session_and_the_connections_and_follows_changes() {
    let fixture = Fixture::start();
    fixture.send_query("host-0", 4000);
    let mut previous = fixture.read_json("host-0", "local status");
    for _ in 0..2 {
        let status = fixture.read_json("host-0", "local restart");
        assert_ne!(status["process_id"], previous["process_id"]);
        assert_eq!((&status["session"], &status["gates"]), (&previous["session"], &previous["gates"]));
        previous = status;
    }
    assert!(fixture.is_answer_forwarded("host-0", 4000) && !fixture.is_answer_forwarded("host-0", 4001));
    fixture.read_json("host-0", "policy patch t.base --remove dns");
    assert!(!fixture.is_answer_forwarded("host-0", 4000));
    assert_eq!(fixture.read_json("host-0", "local status")["session"], previous["session"]);
}

#[test]
fn stop_and_start_keep_the_connections_of_an_unchanged_epoch() {
    let fixture = Fixture::start();
    let restart_agent = |commands: &[&str]| {
        fixture.cluster.stop_node("host-0").unwrap();
        commands.iter().for_each(|command| drop(fixture.read_text("host-0", command)));
        fixture.cluster.restart_node("host-0", RestartDisk::Current).unwrap();
        fixture.cluster.wait_until_ready().unwrap();
    };
    fixture.send_query("host-0", 4000);
    restart_agent(&[]);
    fixture.read_json("host-0", "local wait vm");
    assert!(fixture.is_answer_forwarded("host-0", 4000));

    restart_agent(&["vm delete vm", "vm create vm --tenant t --policies t.base"]);
    fixture.read_json("host-0", "vm place vm --host host-0");
    assert!(!fixture.is_answer_forwarded("host-0", 4000));
}

#[test]
fn a_crash_keeps_the_connections_of_an_unchanged_epoch_under_the_current_rules() {
    let fixture = Fixture::start();
    let crash_agent = |commands: &[&str]| {
        fixture.cluster.kill_node_and_successors("host-0").unwrap();
        commands.iter().for_each(|command| drop(fixture.read_text("host-0", command)));
        fixture.cluster.restart_node("host-0", RestartDisk::Current).unwrap();
        fixture.cluster.wait_until_ready().unwrap();
        fixture.read_json("host-0", "local wait vm");
    };
    let assert_answers_forwarded = |ports: &[u16]| {
        let forwarded_ports: Vec<_> =
            (4000..4005).filter(|&port| fixture.is_answer_forwarded("host-0", port)).collect();
        assert_eq!(forwarded_ports, ports);
    };
    fixture.send_query("host-0", 4000);
    crash_agent(&[]);
    crash_agent(&[]);
    assert_answers_forwarded(&[4000]);

    fixture.read_json("host-0", "local restart");
    fixture.send_query("host-0", 4001);
    fixture.open_streams("host-0", 5000..5002);
    let failed_takeover = fixture.create_agent_command("host-0").args(["--take-over", "--max-connections=1"]).output();
    assert_failure(failed_takeover.unwrap(), 1, "cannot import");
    fixture.send_query("host-0", 4002);
    crash_agent(&[]);
    assert_answers_forwarded(&[4000, 4001, 4002]);

    // An abort gives the table a new epoch.
    fixture.read_json("host-0", "vm migrate vm --to host-1 --prepare");
    fixture.read_json("host-0", "vm migrate vm --abort");
    fixture.send_query("host-0", 4003);
    crash_agent(&[]);
    assert_answers_forwarded(&[4000, 4001, 4002, 4003]);

    crash_agent(&["vm update vm --policies"]);
    assert_answers_forwarded(&[]);
    fixture.read_json("host-0", "vm update vm --policies t.base");
    assert_answers_forwarded(&[4000, 4001, 4002, 4003]);

    fixture.cluster.kill_node("host-0").unwrap();
    fixture.read_text("host-0", "vm delete vm");
    fixture.read_text("host-0", "vm create vm --tenant t --policies t.base");
    fixture.cluster.restart_node("host-0", RestartDisk::Current).unwrap();
    fixture.cluster.wait_until_ready().unwrap();
    fixture.read_json("host-0", "vm place vm --host host-0");
    assert_answers_forwarded(&[]);
}

#[test]
fn migration_survives_restarts_of_both_hosts_and_a_released_epoch_stays_closed() {
    let fixture = Fixture::start();
    fixture.send_query("host-0", 4000);
    let epoch = fixture.read_json("host-0", "vm migrate vm --to host-1 --prepare")["epoch"].clone();
    fixture.read_json("host-0", "local restart");
    fixture.read_json("host-1", "local restart");
    fixture.read_json("host-0", &format!("local release vm --epoch {epoch}"));
    fixture.read_json("host-1", &format!("local wait vm --epoch {epoch}"));
    fixture.read_json("host-0", "local restart");
    fixture.read_json("host-1", "local restart");
    assert!(!fixture.send_packet("host-0", Direction::Ingress, &create_inbound_header(80)).is_gate_open());
    assert!(fixture.is_answer_forwarded("host-1", 4000));
    assert_eq!(fixture.read_json("host-0", "vm migrate vm --cutover")["epoch"], epoch);
}

#[test]
fn predecessor_names_its_successor_to_the_service_manager() {
    let fixture = Fixture::start();
    let path = fixture.cluster.get_directory().join("notify.sock");
    let manager = UnixDatagram::bind(&path).unwrap();
    manager.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    let mut command = fixture.create_agent_command("host-0");
    let mut agent = command.arg("--take-over").env("NOTIFY_SOCKET", path).stderr(Stdio::null()).spawn().unwrap();
    // A request can reach the first process just before it exits.
    while !String::from_utf8_lossy(&fixture.run_command("host-0", "local status --json").stdout)
        .contains(&format!("\"process_id\":{},", agent.id()))
    {
        assert_eq!(agent.try_wait().unwrap(), None);
    }
    let successor_id = fixture.read_json("host-0", "local restart")["process_id"].clone();
    assert!(agent.wait().unwrap().success());
    let mut message = [0; 64];
    let length = manager.recv(&mut message).unwrap();
    assert_eq!(String::from_utf8_lossy(&message[..length]).trim(), format!("MAINPID={successor_id}"));
}

#[test]
fn restarted_agent_closes_the_stored_sockets_and_removes_them_from_the_service_manager() {
    let fixture = Fixture::start();
    fixture.cluster.stop_node("host-0").unwrap();
    let path = fixture.cluster.get_directory().join("notify.sock");
    let (manager, (stored_socket, mut peer)) = (UnixDatagram::bind(&path).unwrap(), UnixStream::pair().unwrap());
    manager.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    peer.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    let mut agent = Command::new("sh")
        .args(["-c", r#"LISTEN_PID=$$ LISTEN_FDS=1 LISTEN_FDNAMES=vm exec "$@" 3<&0 </dev/null"#, "sh"])
        .args(&fixture.cluster.get_manifest().find_node("host-0").unwrap().command)
        .env("NOTIFY_SOCKET", path)
        .stdin(OwnedFd::from(stored_socket))
        .stderr(Stdio::null())
        .spawn()
        .unwrap();
    let mut message = [0; 64];
    let (message_length, peer_length) = (manager.recv(&mut message), peer.read(&mut [0]));
    let exit_status = agent.try_wait().unwrap();
    agent.kill().unwrap();
    agent.wait().unwrap();
    assert_eq!(String::from_utf8_lossy(&message[..message_length.unwrap()]), "FDSTOREREMOVE=1\nFDNAME=vm\n");
    assert_eq!((peer_length.unwrap(), exit_status), (0, None));
}

#[test]
fn running_agent_continues_after_a_refused_or_failed_takeover() {
    let fixture = Fixture::start();
    fixture.open_streams("host-0", 4000..4003);
    let process_id = fixture.read_json("host-0", "local status")["process_id"].clone();
    for (arguments, message) in [
        (&[][..], "another agent is running"),
        (&["--take-over", "--metrics-listen=127.0.0.1:0"], "only a full restart can change"),
        (&["--take-over", "--max-connections=1"], "cannot import the connections of VM vm"),
    ] {
        assert_failure(fixture.create_agent_command("host-0").args(arguments).output().unwrap(), 1, message);
        assert_eq!(fixture.read_json("host-0", "local status")["process_id"], process_id);
        assert!(fixture.is_answer_forwarded("host-0", 4000));
    }
}

fn read_message(stream: &mut UnixStream) -> Vec<u8> {
    let mut message = vec![0; 8];
    stream.read_exact(&mut message).unwrap();
    let length = u64::from_le_bytes(message[..].try_into().unwrap());
    stream.take(length).read_to_end(&mut message).unwrap();
    message
}

#[test]
fn running_agent_resumes_its_workers_and_its_migration_if_the_successor_dies_before_the_commit() {
    let fixture = Fixture::start();
    // Records a real successor's request.
    let [socket, moved_socket] =
        ["takeover.sock", "moved.sock"].map(|name| fixture.get_data_directory("host-0").join(name));
    std::fs::rename(&socket, &moved_socket).unwrap();
    let listener = UnixListener::bind(&socket).unwrap();
    let mut successor =
        fixture.create_agent_command("host-0").arg("--take-over").stderr(Stdio::null()).spawn().unwrap();
    let request = read_message(&mut listener.accept().unwrap().0);
    assert!(!successor.wait().unwrap().success());

    fixture.read_json("host-0", "vm migrate vm --to host-1 --prepare");
    let mut stream = UnixStream::connect(moved_socket).unwrap();
    stream.write_all(&request).unwrap();
    let (_answer, _snapshot) = (read_message(&mut stream), read_message(&mut stream));
    stream.read_exact(&mut [0; 3]).unwrap();
    // The workers still forward, so this connection goes to the successor in place of the migration's target.
    fixture.send_query("host-0", 4000);
    stream.write_all(&[0; 8]).unwrap();
    let _remainder = read_message(&mut stream);
    drop(stream);

    assert!(fixture.send_packet("host-0", Direction::Ingress, &create_inbound_header(80)).is_forwarded());
    fixture.read_json("host-0", "vm migrate vm --cutover");
    assert!(fixture.is_answer_forwarded("host-1", 4000));
}

#[test]
fn running_agent_continues_if_release_0_1_asks_to_take_over() {
    // The length, then format version 1 and empty settings.
    const REQUEST: [u8; 10] = [2, 0, 0, 0, 0, 0, 0, 0, 1, 0];
    let fixture = Fixture::start();
    let mut stream = UnixStream::connect(fixture.get_data_directory("host-0").join("takeover.sock")).unwrap();
    stream.write_all(&REQUEST).unwrap();
    assert_eq!(stream.read_to_end(&mut Vec::new()).unwrap(), 0);
    assert!(fixture.send_packet("host-0", Direction::Ingress, &create_inbound_header(80)).is_forwarded());
}

/// The test plays the other release, first as the successor and then as the predecessor.
#[test]
fn releases_with_different_formats_fall_back_to_a_clean_restart() {
    // The length, then the oldest format version, empty settings, and the newest format version.
    const REQUEST: [u8; 11] = [3, 0, 0, 0, 0, 0, 0, 0, 126, 0, 127];
    const SHUTTING_DOWN: [u8; 9] = [1, 0, 0, 0, 0, 0, 0, 0, 1];
    let fixture = Fixture::start();
    let socket = fixture.get_data_directory("host-0").join("takeover.sock");
    let (mut stream, mut answer) = (UnixStream::connect(&socket).unwrap(), Vec::new());
    stream.write_all(&REQUEST).unwrap();
    stream.read_to_end(&mut answer).unwrap();
    assert_eq!(answer, SHUTTING_DOWN);
    assert_ne!(fixture.read_json("host-0", "host get host-0")["state"], "live");

    std::fs::remove_file(&socket).unwrap();
    let listener = UnixListener::bind(&socket).unwrap();
    let mut successor =
        fixture.create_agent_command("host-0").arg("--take-over").stderr(Stdio::null()).spawn().unwrap();
    let (mut stream, _) = listener.accept().unwrap();
    read_message(&mut stream);
    stream.write_all(&SHUTTING_DOWN).unwrap();
    drop(stream);
    // A placement returns when the gate is open.
    let epoch = fixture.read_json("host-0", "vm get vm")["latest_epoch"].clone();
    fixture.read_json("host-0", &format!("vm place vm --host host-0 --expected-epoch {epoch}"));
    assert_eq!(fixture.read_json("host-0", "local status")["process_id"], successor.id());
    successor.kill().unwrap();
    successor.wait().unwrap();
}
