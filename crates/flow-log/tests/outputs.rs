//! The outputs under rotation, stalls and overload.

use std::io::{BufRead, BufReader};
use std::net::UdpSocket;
use std::os::unix::net::UnixListener;
use std::path::Path;
use std::time::{Duration, Instant};

use epochwall_flow_log::{FlowEvent, FlowLog, FlowLogConfig, FlowRecord, FlowVerdict, LossReason, RuleName};
use epochwall_policy::{Direction, Id, PacketHeader, Tier};
use serde_json::{Value, json};

const TIMEOUT: Duration = Duration::from_secs(60);

fn create_id(text: &str) -> Id {
    text.parse().unwrap()
}

fn create_record(policy: &str) -> FlowRecord {
    let (source, destination) = ("203.0.113.9".parse().unwrap(), "10.0.0.5".parse().unwrap());
    FlowRecord {
        unix_time_ms: 5,
        event: FlowEvent::New,
        tenant: create_id("acme"),
        vm: create_id("web-1"),
        nic: None,
        direction: Direction::Ingress,
        header: PacketHeader { source, destination, protocol: 6, source_port: 50_000, destination_port: 22 },
        verdict: FlowVerdict::WouldDrop,
        reason: Some("denied_by_rule"),
        policy: Some((Tier::Tenant, create_id(policy))),
        rule: Some(RuleName::Id(create_id("ssh"))),
        version: 7,
        epoch: 3,
    }
}

fn open_log(config: FlowLogConfig) -> FlowLog {
    FlowLog::open(&config, create_id("host-0")).unwrap().unwrap()
}

fn start_log(config: FlowLogConfig) -> FlowLog {
    let log = open_log(config);
    log.start(|_| ()).unwrap();
    log
}

fn create_file_config(path: &Path) -> FlowLogConfig {
    FlowLogConfig { flow_log_file: Some(path.to_owned()), ..Default::default() }
}

fn submit_records(log: &FlowLog, count: usize) {
    let mut writer = log.get_queue().create_writer();
    (0..count).for_each(|_| assert!(writer.submit_record(create_record("acme.web"))));
}

fn read_lines(path: &Path) -> Vec<Value> {
    std::fs::read_to_string(path).unwrap().lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn wait_until(is_met: impl Fn() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_met() {
        assert!(Instant::now() < deadline);
        std::thread::sleep(Duration::from_millis(5));
    }
}

#[test]
fn line_names_only_the_rules_that_its_tenant_may_read() {
    for flow_log_operator_rules in [false, true] {
        let file = tempfile::NamedTempFile::new().unwrap();
        let log = start_log(FlowLogConfig { flow_log_operator_rules, ..create_file_config(file.path()) });
        for policy in ["acme.web", "block-list", "globex.web"] {
            log.get_queue().create_writer().submit_record(create_record(policy));
        }
        assert!(log.flush(TIMEOUT));
        let lines = read_lines(file.path());
        let expected = json!({"unix_time_ms": 5, "event": "new", "tenant": "acme", "vm": "web-1", "nic": null,
            "direction": "ingress", "protocol": 6, "source": "203.0.113.9", "source_port": 50_000, "destination": "10.0.0.5",
            "destination_port": 22, "verdict": "would_drop", "reason": "denied_by_rule", "tier": "tenant", "policy": "acme.web",
            "rule": "ssh", "version": 7, "epoch": 3, "host": "host-0", "process": lines[1]["process"], "sequence": 1,
            "lost_count": 0});
        assert_eq!(lines[0], expected);
        let expected_rule = json!(flow_log_operator_rules.then_some("ssh"));
        assert_eq!([&lines[1]["rule"], &lines[2]["rule"]], [&expected_rule; 2]);
    }
}

#[test]
fn file_continues_after_a_rename_a_removal_and_a_truncation() {
    let directory = tempfile::tempdir().unwrap();
    let (path, rotated_path) = (directory.path().join("flows"), directory.path().join("flows.1"));
    let log = start_log(create_file_config(&path));
    let write_record = || {
        submit_records(&log, 1);
        assert!(log.flush(TIMEOUT));
        Vec::from_iter(read_lines(&path).iter().map(|line| line["sequence"].as_u64().unwrap()))
    };
    assert_eq!([write_record(), write_record()], [vec![1], vec![1, 2]]);
    std::fs::rename(&path, &rotated_path).unwrap();
    assert_eq!((write_record(), read_lines(&rotated_path).len()), (vec![3], 2));
    std::fs::remove_file(&path).unwrap();
    assert_eq!(write_record(), [4]);
    std::fs::write(&path, "").unwrap();
    assert_eq!(write_record(), [5]);
}

#[test]
fn line_of_a_killed_process_does_not_corrupt_the_next() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(file.path(), "{\"unix").unwrap();
    let log = start_log(create_file_config(file.path()));
    submit_records(&log, 1);
    assert!(log.flush(TIMEOUT));
    assert!(std::fs::read_to_string(file.path()).unwrap().starts_with("{\"unix\n{\"unix_time_ms\":5,"));
}

#[test]
fn records_wait_while_the_disk_is_full() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("flows");
    std::os::unix::fs::symlink("/dev/full", &path).unwrap();
    let log = start_log(create_file_config(&path));
    submit_records(&log, 100);
    assert!(!log.flush(Duration::from_millis(100)));
    std::fs::remove_file(&path).unwrap();
    assert!(log.flush(TIMEOUT));
    assert_eq!(read_lines(&path).len(), 100);
}

#[test]
fn stalled_reader_delays_no_other_output_and_is_told_what_it_lost() {
    const RECORD_COUNT: u64 = 200_000;
    let directory = tempfile::tempdir().unwrap();
    let (file_path, socket_path) = (directory.path().join("flows"), directory.path().join("socket"));
    let listener = UnixListener::bind(&socket_path).unwrap();
    let log = start_log(FlowLogConfig { flow_log_socket: Some(socket_path), ..create_file_config(&file_path) });
    let mut file = BufReader::new(std::fs::File::open(&file_path).unwrap());
    for _ in 0..RECORD_COUNT / 20_000 {
        submit_records(&log, 20_000);
        let (mut line, mut line_count) = (String::new(), 0);
        let deadline = Instant::now() + TIMEOUT;
        while line_count < 20_000 {
            line.clear();
            assert!(file.read_line(&mut line).unwrap() > 0 || Instant::now() < deadline);
            line_count += usize::from(line.ends_with('\n'));
        }
    }
    let (mut lines, mut counts) = (BufReader::new(listener.accept().unwrap().0).lines(), [0; 2]);
    while counts[0] + counts[1] < RECORD_COUNT {
        let line: Value = serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap();
        counts[0] += u64::from(line["event"] == "new");
        counts[1] += line["lost_count"].as_u64().unwrap();
    }
    assert_eq!(counts[0] + counts[1], RECORD_COUNT);
    assert!(counts[1] > 0 && counts[1] == log.get_counters().get_loss_count(LossReason::OutputStalled), "{counts:?}");
}

#[test]
fn socket_connects_to_a_late_listener_and_to_its_successor() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("socket");
    let log = start_log(FlowLogConfig { flow_log_socket: Some(path.clone()), ..Default::default() });
    for sequence in 1..=2 {
        submit_records(&log, 1);
        wait_until(|| log.get_counters().get_record_count() == sequence);
        let stream = UnixListener::bind(&path).unwrap().accept().unwrap().0;
        let line: Value = serde_json::from_str(&BufReader::new(stream).lines().next().unwrap().unwrap()).unwrap();
        assert_eq!(line["sequence"], sequence);
        std::fs::remove_file(&path).unwrap();
    }
}

#[test]
fn losses_of_a_departed_vm_are_reported_to_the_tenant_that_had_them() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let log = open_log(FlowLogConfig { flow_log_rate_limit: 10, ..create_file_config(file.path()) });
    let mut writer = log.get_queue().create_writer();
    for (tenant, count) in [("acme", 25), ("globex", 4)] {
        (0..count).for_each(|_| _ = writer.admit_record(&create_id(tenant), &create_id("web-1"), Duration::ZERO));
    }
    while writer.submit_record(create_record("acme.web")) {}
    drop(writer);
    log.start(Vec::clear).unwrap();
    assert!(log.flush(TIMEOUT));
    let format_loss =
        |line: &Value| format!("{} {} {}", line["tenant"], line["reason"], line["lost_count"]).replace('"', "");
    let losses = Vec::from_iter(read_lines(file.path()).iter().map(format_loss));
    assert_eq!(losses, ["acme rate_limit 15", "globex rate_limit 4", "acme queue_full 1"]);
}

#[test]
fn ipfix_messages_fit_a_packet_and_count_their_records() {
    let collector = UdpSocket::bind("127.0.0.1:0").unwrap();
    collector.set_read_timeout(Some(TIMEOUT)).unwrap();
    let log = open_log(FlowLogConfig {
        ipfix_collector: Some(collector.local_addr().unwrap().to_string()),
        ..Default::default()
    });
    let long_id = create_id(&"a".repeat(Id::MAX_LENGTH));
    let record = FlowRecord {
        tenant: create_id("a"),
        rule: Some(RuleName::Id(long_id.clone())),
        ..create_record(&format!("a.{}", &long_id.as_str()[2..]))
    };
    (0..10).for_each(|_| assert!(log.get_queue().create_writer().submit_record(record.clone())));
    log.start(|_| ()).unwrap();
    // The fixed fields, and the four strings with their lengths.
    const RECORD_LENGTH: usize = 45 + 2 + 6 + 1 + 3 + 257;
    let (mut message, mut record_count) = ([0; 2000], 0);
    while record_count < 10 {
        let length = collector.recv(&mut message).unwrap();
        let read_field = |offset: usize| usize::from(u16::from_be_bytes([message[offset], message[offset + 1]]));
        assert_eq!([read_field(0), read_field(2), read_field(10)], [10, length, record_count]);
        assert!(length <= 1232);
        if read_field(16) == 256 {
            assert_eq!((read_field(18), (length - 20) % RECORD_LENGTH), (length - 16, 0));
            record_count += (length - 20) / RECORD_LENGTH;
        }
    }
}

#[test]
fn unusable_paths_are_refused() {
    let directory = tempfile::tempdir().unwrap();
    let get_error = |config| format!("{:#}", FlowLog::open(&config, create_id("host-0")).err().unwrap());
    assert!(get_error(create_file_config(directory.path())).contains("Is a directory"));
    assert!(get_error(create_file_config(&directory.path().join("missing/flows"))).contains("No such file"));
    let long_path = Some(directory.path().join("a".repeat(200)));
    assert!(
        get_error(FlowLogConfig { flow_log_socket: long_path, ..Default::default() }).contains("--flow-log-socket")
    );

    let (data_directory, link) = (directory.path().join("data"), directory.path().join("link"));
    std::fs::create_dir(&data_directory).unwrap();
    std::os::unix::fs::symlink(&data_directory, &link).unwrap();
    let check_location = |path: &Path| create_file_config(path).check_file_location([data_directory.as_path()]);
    assert!(check_location(&link.join("flows")).unwrap_err().to_string().contains("must not fill up"));
    check_location(&directory.path().join("data.jsonl")).unwrap();
}
