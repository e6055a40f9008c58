//! `epochwall check` on real clusters.

use std::fs;
use std::io::Write;
use std::path::Path;
use std::process::{Command, Output, Stdio};
use std::time::{Duration, Instant, SystemTime};

use epochwall_client::WriteOptions;
use epochwall_harness::cluster::{ClusterConfig, LocalCluster};
use epochwall_harness::workload::PartitionDirection;
use serde_json::Value;

const BINARY: &str = env!("CARGO_BIN_EXE_epochwall");

fn create_command(arguments: &str, path: &Path) -> Command {
    let mut command = Command::new(BINARY);
    command.args(["check", "--json"]).args(arguments.split(' ')).arg(path);
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

#[track_caller]
fn parse_report(output: &Output, expected_exit_code: i32) -> Value {
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert_eq!(output.status.code(), Some(expected_exit_code), "{stderr}\n{stdout}");
    serde_json::from_str(&stdout).unwrap_or_else(|error| panic!("{error}: {stderr}"))
}

#[test]
fn a_cluster_keeps_its_promises_under_faults() {
    // A second, small cluster gets the disk and operator faults at the same time.
    let small_directory = tempfile::tempdir().unwrap();
    let arguments = "--hosts 3 --relays 3 --lease-ms 2000 --duration 6 --faults 7 --seed 1 --fault-kinds \
        stalled-disk:store-majority,full-disk:leader,remove-voter:follower,transfer:follower:cutover,\
        take-over:source:staged,duplicate:host,pause-and-duplicate:host --dir";
    let small_check = create_command(arguments, small_directory.path()).spawn().unwrap();
    let directory = tempfile::tempdir().unwrap();
    let arguments = "--hosts 8 --relays 3 --lease-ms 2000 --duration 15 --faults 7 --seed 1 --fault-kinds \
        kill:leader:cutover,empty-disk:follower,power-loss:all-stores,partition:relay:staged,\
        pause:source:staged,partition-inbound:host,kill:target:release --dir";
    let output = create_command(arguments, directory.path()).output().unwrap();
    assert_eq!(parse_report(&small_check.wait_with_output().unwrap(), 0)["counts"]["faults"], 7);
    let report = parse_report(&output, 0);
    assert_eq!(report["counts"]["faults"], 7);
    for name in ["reads", "flipped_verdicts", "healthy_host_probes", "migrated_connection_replies"] {
        assert!(report["counts"][name].as_u64().unwrap() > 0, "no {name} in {report}");
    }
    for name in ["observed_probes", "nic_specific_probes", "adopted_segments", "unadopted_segments"] {
        assert!(report["counts"][name].as_u64() > Some(0), "no {name} in {report}");
    }
    for name in ["put_set", "patch_set", "put_fleet_policies"] {
        assert!(report["committed_writes"][name].as_u64() > Some(0), "no {name} in {report}");
    }

    let path = directory.path().join("history.jsonl");
    assert_eq!(parse_report(&create_command("--history", &path).output().unwrap(), 0), report);

    // The same history, had every open gate forwarded every packet.
    let mut lines = Vec::new();
    for line in fs::read_to_string(&path).unwrap().lines() {
        let mut record: Value = serde_json::from_str(line).unwrap();
        if let Some(reply) = record.pointer_mut("/probe/reply").filter(|reply| reply["epoch"].as_u64() > Some(0)) {
            reply["verdict"] = 0.into();
        }
        lines.push(record.to_string());
    }
    fs::write(&path, lines.join("\n")).unwrap();
    let doctored_report = parse_report(&create_command("--history", &path).output().unwrap(), 1);
    assert!(doctored_report["violation_counts"]["P5"].as_u64() > Some(0), "{doctored_report}");

    fs::write(&path, lines[..lines.len() - 1].join("\n")).unwrap();
    let output = create_command("--history", &path).output().unwrap();
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("no end record"));
}

#[test]
fn writes_that_are_refused_under_overload_change_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = "--hosts 3 --relays 2 --duration 4 --faults 1 --seed 1 \
        --fault-kinds stalled-disk-and-flood:store-majority --dir";
    let report = parse_report(&create_command(arguments, directory.path()).output().unwrap(), 0);
    assert!(report["counts"]["overload_refusals"].as_u64() > Some(0), "{report}");
}

#[test]
fn a_partition_in_the_fault_log_must_end_the_leases_of_the_named_hosts() {
    let cluster = LocalCluster::start(BINARY, &ClusterConfig::new(1, 0, 3).with_lease_ms(2000).with_proxies()).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let log_path = directory.path().join("faults.log");
    let mut command = create_command("--fleet-policies --seed 1 --cluster", cluster.get_directory());
    let check = command.arg("--fault-log").arg(&log_path).arg("--dir").arg(directory.path()).spawn().unwrap();
    let (client, runtime) = (cluster.create_client().unwrap(), tokio::runtime::Runtime::new().unwrap());
    let deadline = Instant::now() + Duration::from_secs(60);
    while runtime.block_on(client.list_all_hosts(&Default::default())).unwrap().iter().all(|host| host.vm_count == 0) {
        assert!(Instant::now() < deadline, "the check placed no VM");
        std::thread::sleep(Duration::from_millis(10));
    }
    let mut log = fs::File::options().append(true).open(&log_path).unwrap();
    let mut append_event =
        |event| writeln!(log, "{} {event}", SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis()).unwrap();
    append_event("injecting partition host-0");
    let partition = cluster.partition_nodes(&["host-0"], PartitionDirection::Both).unwrap();
    append_event("injected");
    std::thread::sleep(Duration::from_secs(5));
    append_event("repairing");
    drop(partition);
    append_event("repaired");
    append_event("finished");
    let report = parse_report(&check.wait_with_output().unwrap(), 0);
    for name in ["faults", "isolated_host_probes", "healthy_host_probes"] {
        assert!(report["counts"][name].as_u64() > Some(0), "no {name} in {report}");
    }
    assert!(runtime.block_on(client.get_fleet_policies()).unwrap().policies.is_empty());

    // The same history, had the log named the two hosts that stayed connected.
    let path = directory.path().join("history.jsonl");
    let history = fs::read_to_string(&path).unwrap().replace(r#""nodes":["host-0"]"#, r#""nodes":["host-1","host-2"]"#);
    fs::write(&path, history).unwrap();
    let doctored_report = parse_report(&create_command("--history", &path).output().unwrap(), 1);
    assert!(doctored_report["violation_counts"]["Lease"].as_u64() > Some(0), "{doctored_report}");
}

#[tokio::test]
async fn rules_that_no_recorded_write_explains_are_a_violation() {
    let cluster = LocalCluster::start(BINARY, &ClusterConfig::new(1, 0, 3)).unwrap();
    let (client, directory) = (cluster.create_client().unwrap(), tempfile::tempdir().unwrap());
    let mut command = create_command("--duration 3 --cluster", cluster.get_directory());
    let check = command.arg("--dir").arg(directory.path()).spawn().unwrap();
    let deadline = Instant::now() + Duration::from_secs(60);
    let policies = loop {
        let policies = client.list_all_policies(&Default::default()).await.unwrap();
        if policies.iter().any(|policy| policy.vm_count > 0) {
            break policies;
        }
        assert!(Instant::now() < deadline, "the check attached no policy");
        tokio::time::sleep(Duration::from_millis(10)).await;
    };
    for policy in policies {
        client.put_policy(&policy.id, &Default::default(), &WriteOptions::default()).await.unwrap();
    }
    let report = parse_report(&check.wait_with_output().unwrap(), 1);
    assert!(report["violation_counts"]["P2"].as_u64() > Some(0), "{report}");
    assert!(client.list_all_vms(&Default::default()).await.unwrap().is_empty());
    assert!(client.list_all_policies(&Default::default()).await.unwrap().is_empty());
}
