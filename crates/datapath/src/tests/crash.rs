//! Connection tables in files, as a crashed process leaves them.

use std::fs::{self, File};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use epochwall_policy::Direction::{Egress, Ingress};
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};

use super::fixture::{TestVm, allow_port};
use super::frames::{FAMILIES, Packet};
use crate::DropReason::*;
use crate::clock::to_milliseconds;
use crate::connections::ConnectionStore;
use crate::flow::{Flow, FlowKey};
use crate::{ConnectionConfig, DatapathConfig, read_clock};

const CHILD_PATH_VARIABLE: &str = "EPOCHWALL_TEST_TABLE_FILE";
/// The offset of the expiry in an entry, in words. The key precedes it.
const EXPIRY_WORD: usize = 5;

#[test]
fn connections_in_a_file_are_judged_again_under_the_rules_of_the_next_process() {
    let directory = tempfile::tempdir().unwrap();
    let [first_path, path] = ["first", "renamed"].map(|name| directory.path().join(name));
    let mut crashed = TestVm::new(&[allow_port(Egress, 443), allow_port(Egress, 22)]);
    crashed.gate.connections.set_file_path(Some(first_path));
    let [revoked_segment, revoked_reply] = crashed.connect(FAMILIES[0], Egress, [9, 22]);
    crashed.gate.connections.set_file_path(Some(path.clone()));
    // They fill more than one huge page.
    let ports = FAMILIES.into_iter().flat_map(|ends| (1000..21_000).map(move |port| (ends, port)));
    let replies: Vec<_> = ports.map(|(ends, port)| crashed.connect(ends, Egress, [port, 443])[1].clone()).collect();

    let mut restarted = TestVm::new(&[allow_port(Egress, 443), allow_port(Ingress, 9)]);
    restarted.gate.connections.import_file(File::open(&path).unwrap()).unwrap();
    replies.iter().for_each(|reply| restarted.assert_forwarded(reply));
    restarted.assert_dropped(&revoked_segment, ConnectionRevoked);
    restarted.assert_dropped(&revoked_reply, ConnectionRevoked);
    assert_eq!(restarted.gate.connections.get_counters().connections, 40_001);
    crashed.gate.connections.set_file_path(None);
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}

#[test]
fn a_table_whose_file_cannot_be_created_still_tracks_connections() {
    let mut vm = TestVm::new(&[allow_port(Egress, 443)]);
    vm.gate.connections.set_file_path(Some("/nonexistent/table".into()));
    vm.connect(FAMILIES[0], Egress, [9, 443]);
}

#[test]
fn only_whole_unexpired_entries_of_file_version_1_are_imported_and_never_their_verdicts() {
    let now = to_milliseconds(read_clock());
    // UDP from the VM's port 9 to port 53, answered, and allowed in generation 1.
    let create_entry = |local_high: u64, expiry: u64| -> Vec<u8> {
        let words = [0x0a00_0005, local_high, 0xcb00_7109, 0, 17 << 32 | 53 << 16 | 9, expiry, 1 << 32, 0x03 << 32];
        bytemuck::bytes_of(&words).to_vec()
    };
    let reply = Packet::create_udp(["10.0.0.5", "203.0.113.9"], Egress, [9, 53], 0).to_reply();
    let import_entry = |port, bytes: &[u8]| {
        let vm = TestVm::new(&[allow_port(Egress, port)]);
        vm.gate.connections.import_file(std::io::Cursor::new(bytes)).unwrap();
        vm
    };
    let valid = create_entry(0, now + 30_000);
    import_entry(53, &valid).assert_forwarded(&reply);
    import_entry(54, &valid).assert_dropped(&reply, ConnectionRevoked);
    let invalid_entries =
        [(0, 0), (0, now), (0, u64::MAX), (1, now + 30_000)].map(|(high, expiry)| create_entry(high, expiry));
    for bytes in invalid_entries.iter().map(Vec::as_slice).chain([&valid[..63]]) {
        assert_eq!(import_entry(53, bytes).gate.connections.get_counters().connections, 0);
    }
}

#[test]
fn a_file_that_may_lack_entries_is_a_loss_and_an_unused_table_has_an_empty_file() {
    let (directory, rules) = (tempfile::tempdir().unwrap(), [allow_port(Ingress, 53), allow_port(Egress, 0)]);
    let (path, mut crashed) = (directory.path().join("table"), TestVm::new(&rules));
    crashed.gate.connections.set_file_path(Some(path.clone()));
    let unused = fs::read(&path).unwrap();
    crashed.connect(FAMILIES[0], Egress, [9, 443]);
    let whole = fs::read(&path).unwrap();
    let edit_byte = |offset: usize, value| [&whole[..offset], &[value], &whole[offset + 1..]].concat();
    let (in_private_memory, with_unknown_slot) = (edit_byte(56, 1), edit_byte(2 * 64 + 62, 0x81));
    let cases = [
        (&unused[..], false),
        (&whole, false),
        (&whole[..4096], true),
        (&in_private_memory, true),
        (&with_unknown_slot, true),
    ];
    for (index, (bytes, is_loss)) in cases.into_iter().enumerate() {
        let mut restarted = TestVm::new(&rules);
        let _ = restarted.gate.connections.import_file(std::io::Cursor::new(bytes));
        restarted.set_rules(&rules[1..]);
        let verdict = restarted.send_packet(&Packet::create_udp(FAMILIES[0], Egress, [53, 9], 0));
        assert_eq!(verdict == crate::verdict::Verdict::Drop(ConnectionRevoked), is_loss, "case {index}");
    }
}

/// Replaces one entry continually, each time by one whose key has five equal words.
fn replace_entries(path: &Path) {
    let config = ConnectionConfig { max_connections: 1, ..DatapathConfig::default().connections };
    let (mut store, start) = (ConnectionStore::new(&config, Some(path)), Instant::now());
    for number in (1..).take_while(|number| number % 4096 != 0 || start.elapsed() < Duration::from_secs(60)) {
        let key = FlowKey { local: [number; 2], remote: [number; 2], transport: number };
        let flow =
            Flow { key, remote_sequence: 0, local_sequence: 0, sequence_length: 0, tcp_flags: 0, can_open: true };
        store.open(&flow, store.hash_key(&key), Egress, number).unwrap();
    }
}

/// A stopped process shows the file as a kill at the same instruction would leave it.
#[test]
fn a_process_that_stops_at_any_instruction_leaves_no_torn_entry() {
    if let Some(path) = std::env::var_os(CHILD_PATH_VARIABLE) {
        return replace_entries(path.as_ref());
    }
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let path = directory.path().join("table");
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.arg("leaves_no_torn_entry").env(CHILD_PATH_VARIABLE, &path).stdout(Stdio::null());
    let mut child = command.spawn().unwrap();
    let (id, mut entries) = (Pid::from_child(&child), Vec::<[u64; 8]>::new());
    while entries.len() < 1000 {
        std::thread::sleep(Duration::from_micros(20));
        kill_process(id, Signal::STOP).unwrap();
        if !waitpid(Some(id), WaitOptions::UNTRACED).unwrap().is_some_and(|(_, status)| status.stopped()) {
            break;
        }
        let entry =
            fs::read(&path).ok().and_then(|bytes| Some(bytemuck::pod_read_unaligned::<[u64; 8]>(bytes.get(64..128)?)));
        entries.extend(entry.filter(|entry| entry[EXPIRY_WORD] != 0));
        kill_process(id, Signal::CONT).unwrap();
    }
    let _ = child.kill().and_then(|()| child.wait());
    assert!(entries.first() < entries.last(), "the child replaced no entry");
    let timeout = u64::from(DatapathConfig::default().connections.other_timeout_seconds) * 1000;
    for entry in entries {
        assert_eq!((&entry[..EXPIRY_WORD], entry[EXPIRY_WORD]), (&[entry[0]; 5][..], entry[0] + timeout));
    }
}

#[test]
fn a_dropped_table_empties_a_file_that_it_should_have_removed_and_keeps_any_other() {
    for is_released in [false, true] {
        let (directory, mut vm) = (tempfile::tempdir().unwrap(), TestVm::new(&[allow_port(Egress, 443)]));
        let path = directory.path().join("table");
        vm.gate.connections.set_file_path(Some(path.clone()));
        vm.connect(FAMILIES[0], Egress, [9, 443]);
        if is_released {
            vm.gate.connections.set_file_path(Some("/nonexistent/table".into()));
            vm.gate.connections.set_file_path(None);
        }
        drop(vm);
        let restarted = TestVm::new(&[]);
        restarted.gate.connections.import_file(File::open(path).unwrap()).unwrap();
        assert_eq!(restarted.gate.connections.get_counters().connections, u64::from(!is_released));
    }
}
