use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use epochwall_client::WriteOptions;
use epochwall_harness::cluster::{ClusterConfig, LocalCluster};
use epochwall_policy::RuleSet;
use serde_json::{Value, json};
use tempfile::TempDir;

use super::{BINARY, run_successfully};

fn create_rule(port: u16) -> Value {
    json!({"id": format!("port-{port}"), "priority": 1, "direction": "ingress", "action": "allow", "protocol": "tcp",
           "destination_ports": port.to_string()})
}

/// Writes a workload of four hosts in two racks. Host `hN` has the VM `vN` with the policy `t.pN`.
fn write_workload(mut events: Vec<Value>) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    let write_file = |name: &str, records: Vec<Value>| {
        std::fs::write(
            directory.path().join(name),
            records.iter().map(|record| format!("{record}\n")).collect::<String>(),
        )
        .unwrap();
    };
    let create_records = |create: fn(u16) -> Value| (0..4).map(create).collect();
    write_file(
        "hosts.jsonl",
        create_records(|index| json!({"id": format!("h{index}"), "rack": format!("r{}", index / 2), "extra": 1})),
    );
    write_file(
        "policies.jsonl",
        create_records(|index| json!({"id": format!("t.p{index}"), "rules": [create_rule(443)]})),
    );
    write_file(
        "vms.jsonl",
        create_records(
            |index| json!({"id": format!("v{index}"), "tenant": "t", "host": format!("h{index}"), "policies": [format!("t.p{index}")]}),
        ),
    );
    events.sort_by_key(|event| event["time_ms"].as_u64());
    for (index, event) in events.iter_mut().enumerate() {
        event.as_object_mut().unwrap().entry("id").or_insert(index.into());
    }
    write_file("events.jsonl", events);
    directory
}

/// Adds one rule to `policy` every 100 ms.
fn create_additions(policy: &str, count: u16) -> Vec<Value> {
    let create_event = |index: u16| json!({"time_ms": index * 100, "label": policy, "type": "add_rules", "policy": policy, "rules": [create_rule(1000 + index)]});
    (0..count).map(create_event).collect()
}

#[track_caller]
fn run_clean_benchmark(options: &str, arguments: &[&Path]) -> Value {
    let report: Value =
        serde_json::from_str(&run_successfully(&format!("bench fleet --json {options}"), arguments)).unwrap();
    for name in ["failed_operations", "promise_violations", "unverified_probe_count"] {
        assert_eq!(report[name], 0, "{name} in {report}");
    }
    report
}

#[test]
fn a_short_storm_has_no_violation_and_no_failure() {
    let samples = tempfile::NamedTempFile::new().unwrap();
    let report = run_clean_benchmark("--scenario storm --hosts 8 --duration 2 --window 1 --samples", &[samples.path()]);
    let get_count = |name: &str| report[name]["count"].as_u64().unwrap();
    assert!(
        get_count("narrow_ack_ms") > 500 && get_count("wide_ack_ms") == 1 && get_count("stage_ms") >= 10,
        "{report}"
    );
    assert_eq!([get_count("cutover_ms"), get_count("cutover_gap_ms")], [get_count("stage_ms"); 2]);
    assert!(report["probe_count"].as_u64().unwrap() > get_count("narrow_ack_ms"));
    assert_eq!(report["load_dropped_vm_seconds"], 0.0, "{report}");
    assert_eq!(
        (&report["dropped_vm_seconds"], &report["windows"][1]["start_seconds"]),
        (&json!(0.0), &json!(1)),
        "{report}"
    );
    let sample_count = std::fs::read_to_string(samples.path()).unwrap().lines().count() as u64;
    assert_eq!(sample_count, get_count("narrow_ack_ms") + 1 + 3 * get_count("stage_ms"));
}

#[test]
fn a_swarm_confirms_every_kind_of_region_event_and_its_real_hosts_are_probed() {
    let options = "--swarm --real-hosts 3 --swarm-threads 3 --scenario region --hosts 18 \
        --phase calm,seconds=2,changes=40,vms=5,migrations-per-hour=36000 \
        --phase narrow,seconds=1,changes=20,wide-changes=2,group-vms=5,refreshes=1";
    let report = run_clean_benchmark(options, &[]);
    let swarm = &report["swarm"];
    assert_eq!([&swarm["simulated_host_count"], &swarm["real_host_count"]], [15, 3], "{report}");
    assert_eq!([&swarm["first_leases"]["host_count"], &swarm["last_gate_openings"]["host_count"]], [15, 15]);
    for label in "narrow wide block_list_patch block_list_refresh create_vm create_group_vm delete_vm".split(' ') {
        assert!(report["labels"][label].is_object(), "{label} in {report}");
    }
    assert!(report["cutover_ms"]["count"].as_u64().unwrap() >= 10, "{report}");
    assert_eq!(report["cutover_gap_ms"]["count"], report["stage_ms"]["count"], "{report}");
    assert!(report["probe_count"].as_u64().unwrap() > 0, "{report}");
    let [calm, narrow] = &report["phases"].as_array().unwrap()[..] else { panic!("{report}") };
    assert_eq!(calm["narrow_ack_ms"], report["calm_narrow_ack_ms"], "{report}");
    assert!(calm["recovery_seconds"].is_number() && narrow["offered_per_second"].as_f64().unwrap() > 0.0, "{report}");
    assert!(narrow["swarm"]["counts"]["deferred_updates"].as_u64().unwrap() > 0, "{report}");
    assert!(calm["usage"]["swarm"]["memory_mib"].as_f64().unwrap() > 0.0, "{report}");
}

#[test]
fn simulated_relays_and_a_zone_fail_and_return() {
    let options = "--swarm --real-hosts 3 --swarm-threads 3 --scenario region --hosts 60 --lease-ms 2000 \
        --phase narrow,seconds=2,changes=20,stutter-relay-at=0,restart-relays-at=1.9 \
        --phase narrow,seconds=1,changes=20,kill-zone-at=0,return-at=0.1";
    let report = run_clean_benchmark(options, &[]);
    assert!(report["swarm"]["recoveries"]["host_count"].as_u64() > Some(0), "{report}");
}

#[test]
fn a_short_production_run_has_no_violation_and_records_revisions() {
    let samples = tempfile::NamedTempFile::new().unwrap();
    let options =
        "--scenario production --hosts 8 --duration 4 --changes-per-second 50 --wide-set-interval 1 --samples";
    let report = run_clean_benchmark(options, &[samples.path()]);
    let labels =
        "wide_edit burst_edit large_replace_few create_vm attachment cutover_race membership set_edit fleet_edit";
    for label in labels.split(' ') {
        assert!(report["labels"][label].is_object(), "{label} in {report}");
    }
    assert!(report["hops"]["narrow_ack_ms"]["median"]["hops_ms"]["commit"].as_f64().unwrap() > 0.0, "{report}");
    let get_count = |summary: &Value| summary["count"].as_u64().unwrap();
    let widths = report["widths"].as_array().unwrap();
    assert_eq!(widths.iter().map(|class| &class["max_vm_count"]).collect::<Vec<_>>(), [1, 10, 100, 1000], "{report}");
    assert_eq!(
        widths.iter().map(|class| get_count(&class["ack_ms"])).sum::<u64>(),
        get_count(&report["narrow_ack_ms"]) + get_count(&report["wide_ack_ms"])
    );
    for line in std::fs::read_to_string(samples.path()).unwrap().lines() {
        let sample: Value = serde_json::from_str(line).unwrap();
        assert!(sample["revision"].is_u64() || sample["status"] == "cancelled", "{sample}");
    }
}

#[test]
fn simultaneous_events_keep_their_order_and_cancelled_cutovers_are_no_failure() {
    let mut events = Vec::new();
    for _ in 0..10 {
        events.push(json!({"time_ms": 0, "type": "add_rules", "policy": "t.p0", "rules": [create_rule(22)]}));
        events.push(json!({"time_ms": 0, "type": "remove_rules", "policy": "t.p0", "rule_ids": ["port-22"]}));
    }
    let create_vm = |label| json!({"time_ms": 0, "label": label, "type": "create_vm", "vm": "new", "tenant": "t", "host": "h0", "policies": ["t.new"]});
    events.extend([
        json!({"time_ms": 0, "type": "replace_policy", "policy": "t.new", "rules": [create_rule(80)]}),
        create_vm("deleted"),
        json!({"time_ms": 0, "type": "set_vm_policies", "vm": "new", "policies": ["t.p0", "t.new"]}),
        json!({"time_ms": 0, "type": "migrate", "vm": "new", "target_host": "h1", "precopy_ms": 600_000}),
        json!({"time_ms": 0, "type": "delete_vm", "vm": "new"}),
        create_vm("kept"),
        json!({"id": "aborted", "time_ms": 0, "type": "migrate", "vm": "v1", "target_host": "h2", "precopy_ms": 600_000}),
        json!({"time_ms": 0, "type": "abort_migration", "vm": "v1", "migration": "aborted"}),
        json!({"time_ms": 0, "label": "last", "type": "migrate", "vm": "v1", "target_host": "h3", "precopy_ms": 0}),
    ]);
    let (workload, samples) = (write_workload(events), tempfile::NamedTempFile::new().unwrap());
    let arguments = [workload.path(), Path::new("--samples"), samples.path()];
    let report = run_clean_benchmark("--stores 1 --relays 0 --lease-ms 2000 --workload", &arguments);
    assert_eq!([&report["cutover_ms"]["count"], &report["labels"]["last"]["cutover_ms"]["count"]], [1, 1], "{report}");
    assert_eq!(report["labels"]["kept"]["create_vm_ms"]["count"], 1);
    // The deletion may cancel the first creation, but only after its commit.
    let samples = std::fs::read_to_string(samples.path()).unwrap();
    let samples = samples.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    assert_eq!(samples.filter(|sample| sample["operation"] == "create_vm" && sample["revision"].is_u64()).count(), 2);
}

#[test]
fn a_creation_that_a_deletion_overtakes_is_no_failure() {
    let workload = write_workload(vec![
        json!({"time_ms": 0, "type": "pause", "target": "host", "name": "h0", "duration_ms": 3000}),
        json!({"time_ms": 500, "type": "create_vm", "vm": "new", "tenant": "t", "host": "h0", "policies": ["t.p0"]}),
        json!({"time_ms": 500, "type": "delete_vm", "vm": "new"}),
    ]);
    let report = run_clean_benchmark("--stores 1 --relays 0 --lease-ms 10000 --workload", &[workload.path()]);
    assert_eq!(report["labels"][""]["delete_vm_ms"]["count"], 1, "{report}");
}

#[test]
fn fault_events_take_effect_and_break_no_promise() {
    let mut events = [create_additions("t.p0", 50), create_additions("t.p3", 10)].concat();
    events.extend([
        json!({"time_ms": 200, "type": "partition", "target": "rack", "name": "r1", "direction": "inbound", "duration_ms": 4500}),
        json!({"id": "leader", "time_ms": 500, "type": "kill", "target": "store_leader", "name": "current"}),
        json!({"time_ms": 2000, "type": "restart", "kill": "leader", "disk": "old", "snapshot_time_ms": 100}),
        json!({"id": "host", "time_ms": 2500, "type": "kill", "target": "host", "name": "h1"}),
        json!({"time_ms": 2600, "type": "restart", "kill": "host", "disk": "empty"}),
        json!({"time_ms": 3000, "type": "pause", "target": "relay", "name": "any", "duration_ms": 1000}),
    ]);
    let report = run_clean_benchmark("--lease-ms 3000 --workload", &[write_workload(events).path()]);
    // A lower bound: the change cannot be acknowledged while the partitioned host's lease may last.
    assert!(report["labels"]["t.p3"]["wide_ack_ms"]["max"].as_f64().unwrap() > 2000.0, "{report}");
    assert_eq!(report["dropped_vm_seconds"], 0.0, "{report}");
}

#[test]
fn outstanding_calls_do_not_hold_back_later_ones() {
    let create_addition = |time_ms: u64, policy: &str, port| json!({"time_ms": time_ms, "label": policy, "type": "add_rules", "policy": policy, "rules": [create_rule(port)]});
    // These wait for the paused host, and outnumber the requests that the client lets wait for a connection.
    let mut events: Vec<_> = (1000..1100).map(|port| create_addition(500, "t.p3", port)).collect();
    events.push(json!({"time_ms": 0, "type": "pause", "target": "host", "name": "h3", "duration_ms": 4000}));
    events.push(create_addition(600, "t.p0", 22));
    let (workload, samples) = (write_workload(events), tempfile::NamedTempFile::new().unwrap());
    let options = "--stores 1 --lease-ms 10000 --workload";
    run_clean_benchmark(options, &[workload.path(), Path::new("--samples"), samples.path()]);
    // Samples are in order of completion.
    let samples = std::fs::read_to_string(samples.path()).unwrap();
    let first_sample: Value = serde_json::from_str(samples.lines().next().unwrap()).unwrap();
    assert_eq!(first_sample["label"], "t.p0");
}

#[tokio::test]
async fn the_violation_counter_fires_when_rules_change_behind_the_benchmark() {
    let mut config = ClusterConfig::new(1, 0, 4).with_lease_ms(2000);
    for (index, host) in config.hosts.iter_mut().enumerate() {
        host.id = format!("h{index}").parse().unwrap();
    }
    let cluster = LocalCluster::start(BINARY, &config).unwrap();
    let workload = write_workload(create_additions("t.p0", 20));
    let mut command = Command::new(BINARY);
    command
        .args(["bench", "fleet", "--json", "--cluster"])
        .arg(cluster.get_directory())
        .arg("--workload")
        .arg(workload.path());
    let mut benchmark = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let client = cluster.create_client().unwrap();
    let deny_all = json!([{"id": "deny", "priority": 0, "direction": "ingress", "action": "deny"}]);
    let deny_all = RuleSet::from_rules(serde_json::from_value(deny_all).unwrap()).unwrap();
    while !client.get_policy("t.p0").await.is_ok_and(|policy| policy.rules.len() > 1) {
        assert!(benchmark.try_wait().unwrap().is_none(), "the benchmark ended before its first change");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    client.put_policy("t.p0", &deny_all, &WriteOptions::default()).await.unwrap();
    let output = benchmark.wait_with_output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(!output.status.success() && report["promise_violations"].as_u64().unwrap() > 1, "{report}");
    assert!(report["violations"]["wrong_verdict"].as_u64().unwrap() > 0, "{report}");
    assert_eq!(report["violations"]["lost_change"], 1);
}
