//! Evacuations and hooks that fail, are interrupted or are repeated.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

use epochwall_harness::cluster::{ClusterConfig, RestartDisk};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use super::fixture::*;

/// `acme-vm` is placed on host-0, and `./hook` runs `script`.
fn start_cluster(script: &str) -> TestCluster {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 3).with_lease_ms(2000));
    cluster.create_vm("acme", "host-0");
    write_script(&cluster.get_directory().join("hook"), script);
    cluster
}

fn get_migration(cluster: &TestCluster) -> Value {
    cluster.get_operator().get("/v1/vms/acme-vm")["current_migration"].clone()
}

fn format_release(cluster: &TestCluster, epoch: &str) -> String {
    let source = cluster.get_manifest().nodes.iter().find(|node| node.id.as_str() == "host-0").unwrap();
    format!("local release acme-vm --epoch {epoch} --data-directory {}", source.data_directory.display())
}

#[test]
fn failed_hook_aborts_nothing_after_the_release() {
    let cluster = start_cluster("exit 1");
    let operator = cluster.get_operator();
    operator.run("vm migrate acme-vm --to host-1 --hook ./hook").expect(1, "was aborted");
    let script = format!("{BINARY} {} && exit 1", format_release(&cluster, "$3"));
    write_script(&cluster.get_directory().join("release"), &script);
    operator.run("vm migrate acme-vm --to host-1 --hook ./release").expect(1, "has closed its gate");
    // The hook of a repeat fails too, as it does for a VM that is no longer on its source.
    operator.run("host evacuate host-0 --hook ./hook").expect(1, "1 of 1 VMs");
    assert_eq!(get_migration(&cluster)["decision"], Value::Null);
    wait_until("host-1 forwards", || cluster.is_forwarded("host-1", "acme-vm", 80));
    operator.run("host evacuate host-0 --hook true").expect(0, "host-1");
    assert_eq!(get_migration(&cluster)["decision"], "cutover");
}

#[test]
fn gate_leaves_a_source_that_does_not_answer_only_with_firewall_only() {
    let cluster = start_cluster("exit 0");
    let operator = cluster.get_operator();
    operator.run("vm migrate acme-vm --to host-1 --prepare").expect(0, "staged on host-1");
    cluster.kill_node("host-0").unwrap();
    operator.run("vm migrate acme-vm --to host-1").expect(7, "add --firewall-only");
    assert_eq!(get_migration(&cluster)["decision"], Value::Null);
    operator.run("vm migrate acme-vm --to host-1 --firewall-only").expect(0, "open on host-1");
}

#[test]
fn hook_that_times_out_leaves_its_migration_undecided() {
    let cluster = start_cluster("exec sleep 600");
    let operator = cluster.get_operator();
    let run = operator.run("host evacuate host-0 --hook ./hook --hook-timeout 50ms");
    assert_contains(&run.expect(1, "1 of 1 VMs").stdout, "is undecided");
    assert_eq!(get_migration(&cluster)["decision"], Value::Null);
}

#[test]
fn hook_runs_in_its_own_session() {
    let cluster = start_cluster("[ $(cut -d ' ' -f 6 /proc/$$/stat) = $$ ]");
    cluster.get_operator().run("host evacuate host-0 --to host-1 --hook ./hook").expect(0, "open at epoch");
}

#[test]
fn timeout_of_a_hook_ends_its_child_processes() {
    let cluster = start_cluster("sleep 60 >/dev/null 2>&1 &\necho $! >child-id\nwait");
    cluster.get_operator().run("host evacuate host-0 --hook ./hook --hook-timeout 5s").expect(1, "1 of 1 VMs");
    let child_id = std::fs::read_to_string(cluster.get_directory().join("child-id")).unwrap();
    let stat = std::fs::read_to_string(format!("/proc/{}/stat", child_id.trim())).unwrap_or_default();
    assert!(stat.is_empty() || stat.contains(") Z ") || stat.contains(") X "), "{stat}");
}

#[test]
fn signal_does_not_keep_a_moved_vm_from_its_cutover() {
    let cluster = start_cluster("kill -TERM $PPID");
    cluster.get_operator().run("host evacuate host-0 --to host-1 --hook ./hook").expect(0, "open at epoch");
    assert!(cluster.is_forwarded("host-1", "acme-vm", 80));
}

#[test]
fn evacuation_leaves_a_vm_that_was_placed_elsewhere_meanwhile() {
    let cluster = start_cluster("exit 0");
    cluster.create_vm("globex", "host-0");
    let operator = cluster.get_operator();
    let epoch = &operator.get("/v1/vms/globex-vm")["latest_epoch"];
    let script = format!("[ $1 != acme-vm ] || {BINARY} vm place globex-vm --host host-2 --expected-epoch {epoch}");
    write_script(&cluster.get_directory().join("place"), &script);
    operator.run("host evacuate host-0 --to host-1 --concurrency 1 --hook ./place").expect(1, "1 of 2 VMs");
    assert!(cluster.is_forwarded("host-2", "globex-vm", 80));
}

#[test]
fn cold_evacuation_leaves_an_undecided_migration() {
    let cluster = start_cluster("exit 0");
    let operator = cluster.get_operator();
    let epoch = &operator.send("POST /v1/vms/acme-vm/migration", json!({"target": "host-1"})).expect(200)["epoch"];
    operator.run(&format_release(&cluster, &epoch.to_string())).expect(0, "");
    wait_until("host-1 forwards", || cluster.is_forwarded("host-1", "acme-vm", 80));
    cluster.kill_node("host-0").unwrap();
    wait_until("host-0 is not live", || operator.get("/v1/hosts/host-0")["state"] != "live");
    operator.run("host evacuate host-0 --cold --to host-2").expect(1, "1 of 1 VMs");
    assert_eq!(operator.get("/v1/vms/acme-vm")["migration"]["epoch"], *epoch);
}

#[test]
fn cutover_to_a_dead_target_is_confirmed_neither_by_a_repeat_nor_as_a_change() {
    let cluster = start_cluster("exit 0");
    let operator = cluster.get_operator();
    let epoch = &operator.send("POST /v1/vms/acme-vm/migration", json!({"target": "host-1"})).expect(200)["epoch"];
    cluster.kill_node("host-1").unwrap();
    let cutover = operator.send("POST /v1/vms/acme-vm/migration/cutover?wait=false", json!({"epoch": epoch}));
    let path = format!("GET /v1/changes/{}", cutover.expect(202)["revision"]);
    wait_until("no change is awaited", || operator.get("/v1/cluster")["waiting_change_count"] == 0);
    operator.send(&format!("{path}?timeout_ms=200"), Value::Null).expect(504);
    operator.send(&format!("{path}?wait=false"), Value::Null).expect(202);
    operator.run("host evacuate host-0 --firewall-only --timeout-ms 5000").expect(6, "not open on host-1");
}

#[test]
fn cutover_waits_for_a_target_that_lacks_the_newest_rules() {
    // The dead target keeps its session for this long.
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 2).with_lease_ms(30_000));
    cluster.create_vm("acme", "host-0");
    let operator = cluster.get_operator();
    let epoch = &operator.send("POST /v1/vms/acme-vm/migration", json!({"target": "host-1"})).expect(200)["epoch"];
    cluster.kill_node("host-1").unwrap();
    operator.send("PUT /v1/policies/acme.web?wait=false", json!({"rules": [create_rule(443)]})).expect(202);
    let cutover = operator.send("POST /v1/vms/acme-vm/migration/cutover?timeout_ms=200", json!({"epoch": epoch}));
    cutover.expect_problem(504, "left the gate on the source");
    assert_eq!(get_migration(&cluster)["decision"], Value::Null);
}

#[test]
fn hook_of_a_recovered_migration_runs_only_after_a_new_staging() {
    let cluster = start_cluster("echo $3 >> epochs; exit 1");
    let (operator, epochs_path) = (cluster.get_operator(), cluster.get_directory().join("epochs"));
    let wait_until_live = |host| {
        cluster.restart_node(host, RestartDisk::Current).unwrap();
        wait_until("the host is live", || operator.get(&format!("/v1/hosts/{host}"))["state"] == "live");
    };
    let epoch = &operator.send("POST /v1/vms/acme-vm/migration", json!({"target": "host-1"})).expect(200)["epoch"];
    ["host-1", "host-0"].into_iter().for_each(|host| cluster.stop_node(host).unwrap());
    wait_until_live("host-0");
    wait_until("the source is recovered", || operator.get("/v1/vms/acme-vm")["recovered_migration_epoch"] == *epoch);
    operator.run("vm migrate acme-vm --to host-1 --hook ./hook").expect(1, "host host-1 is");
    assert_contains(&operator.run("host evacuate host-0 --hook ./hook").expect(1, "1 of 1").stdout, "is undecided");
    wait_until_live("host-1");
    operator.run("host cordon host-1").expect(0, "");
    operator.run("vm migrate acme-vm --to host-1 --hook ./hook").expect(1, "host-1 is cordoned");
    assert!(!epochs_path.exists());
    assert_eq!(operator.get("/v1/vms/acme-vm")["recovered_migration_epoch"], *epoch);

    operator.run("host uncordon host-1").expect(0, "");
    // An earlier hook may have moved the VM, so this failure aborts nothing.
    operator.run("vm migrate acme-vm --to host-1 --hook ./hook").expect(1, "is undecided");
    let staged_epoch = &operator.get("/v1/vms/acme-vm")["migration"]["epoch"];
    assert!(staged_epoch.as_u64() > epoch.as_u64());
    assert_eq!(fs::read_to_string(epochs_path).unwrap().trim(), staged_epoch.to_string());
    operator.run("host evacuate host-0 --hook true").expect(0, "host-1");
    assert!(cluster.is_forwarded("host-1", "acme-vm", 80));
}

#[test]
fn signal_during_the_staging_starts_no_hook() {
    // The paused target stays live for this long.
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 2).with_lease_ms(30_000));
    cluster.create_vm("acme", "host-0");
    write_script(&cluster.get_directory().join("hook"), "touch started");
    let operator = cluster.get_operator();
    for arguments in ["vm migrate acme-vm --to host-1 --hook ./hook", "host evacuate host-0 --hook ./hook"] {
        wait_until("host-1 has no grant", || operator.get("/v1/hosts/host-1")["vm_count"] == 0);
        wait_until("host-1 is live", || operator.get("/v1/hosts/host-1")["state"] == "live");
        cluster.pause_node("host-1").unwrap();
        let mut command = Command::new(BINARY);
        command.current_dir(cluster.get_directory()).env("EPOCHWALL_DIR", ".").env("EPOCHWALL_TOKEN", &operator.token);
        let mut client =
            command.args(arguments.split(' ')).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
        wait_until("the migration is staged", || !operator.get("/v1/vms/acme-vm")["migration"].is_null());
        kill_process(Pid::from_child(&client), Signal::INT).unwrap();
        let mut lines = BufReader::new(client.stderr.take().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().starts_with("interrupted")), "{arguments}");
        cluster.resume_node("host-1").unwrap();
        assert_eq!(client.wait().unwrap().code(), Some(1), "{arguments}");
        assert!(!cluster.get_directory().join("started").exists(), "{arguments}");
        assert_eq!(get_migration(&cluster)["decision"], "abort", "{arguments}");
    }
}

#[test]
fn shorter_lease_makes_no_running_host_silent() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 1).with_lease_ms(30_000));
    let operator = cluster.get_operator();
    wait_until("the last renewal is older than the new lease", || {
        operator.get("/v1/hosts/host-0")["last_renewal_ms"].as_u64() > Some(500)
    });
    operator.send("PUT /v1/cluster/lease", json!({"duration_ms": 300})).expect(200);
    assert_ne!(operator.get("/v1/hosts/host-0")["state"], "silent");
}

/// Starts a client command in the cluster's directory, after the shell commands `prefix`.
fn start_client(cluster: &TestCluster, prefix: &str, arguments: &str) -> Child {
    let mut command = Command::new("sh");
    command.current_dir(cluster.get_directory()).env("EPOCHWALL_DIR", ".");
    command.env("EPOCHWALL_TOKEN", &cluster.get_operator().token);
    let command = command.arg("-c").arg(format!("{prefix} exec {BINARY} {arguments}"));
    command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

#[test]
fn gate_leaves_a_staged_source_without_a_session_only_with_firewall_only() {
    let cluster = start_cluster("exit 0");
    let operator = cluster.get_operator();
    operator.run("vm migrate acme-vm --to host-1 --prepare").expect(0, "staged on host-1");
    cluster.stop_node("host-0").unwrap();
    wait_until("the VM has no host", || operator.get("/v1/vms/acme-vm")["host"].is_null());
    operator.run("vm migrate acme-vm --to host-1").expect(7, "add --firewall-only");
    assert_eq!(get_migration(&cluster)["decision"], Value::Null);
}

#[test]
fn repeat_that_has_waited_for_another_command_runs_no_hook_for_its_aborted_epoch() {
    let cluster = start_cluster("echo $3 >> epochs; until [ -e exit ]; do sleep 0.02; done; exit 1");
    let path = |name| cluster.get_directory().join(name);
    let mut first = start_client(&cluster, "", "vm migrate acme-vm --to host-1 --hook ./hook");
    wait_until("the hook runs", || path("epochs").exists());
    let mut repeat = start_client(&cluster, "", "host evacuate host-0 --to host-1 --hook ./hook");
    let mut lines = BufReader::new(repeat.stderr.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().starts_with("waiting for another command")));
    fs::write(path("exit"), "").unwrap();
    assert_eq!(first.wait().unwrap().code(), Some(1));
    assert_eq!(repeat.wait().unwrap().code(), Some(1));
    assert_eq!(get_migration(&cluster)["decision"], "abort");
    assert_eq!(fs::read_to_string(path("epochs")).unwrap().lines().count(), 1);
}

#[test]
fn evacuation_names_a_guest_that_has_moved_without_its_gate() {
    let cluster = start_cluster(&format!("[ $1 = acme-vm ] && {BINARY} vm migrate $1 --abort"));
    cluster.create_vm("other", "host-0");
    let run = cluster.get_operator().run("host evacuate host-0 --to host-1 --hook ./hook --json");
    run.expect(1, "may have no network until their cutover: acme-vm\n");
    let report: Value = serde_json::from_str(&run.stdout).unwrap();
    let hosts = [0, 1].map(|index| ["vm", "guest_host", "gate_host"].map(|field| &report["moves"][index][field]));
    assert_eq!(json!(hosts), json!([["acme-vm", "host-1", null], ["other-vm", "host-0", "host-0"]]));
}

#[test]
fn evacuation_replaces_a_target_that_has_failed_since_its_plan() {
    let cluster = start_cluster("touch started; until [ -e exit ]; do sleep 0.02; done");
    cluster.create_vm("other", "host-0");
    let (operator, path) = (cluster.get_operator(), |name| cluster.get_directory().join(name));
    let client = start_client(&cluster, "", "host evacuate host-0 --hook ./hook --concurrency 1");
    wait_until("the first hook runs", || path("started").exists());
    cluster.kill_node("host-2").unwrap();
    wait_until("host-2 is not live", || operator.get("/v1/hosts/host-2")["state"] != "live");
    fs::write(path("exit"), "").unwrap();
    let output = client.wait_with_output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(operator.get("/v1/vms/other-vm")["host"], "host-1");
}

#[test]
fn evacuation_raises_only_its_own_limit_on_open_files_or_is_refused() {
    let cluster = start_cluster("echo $(ulimit -Sn) $(awk '/open files/ { print $4 }' /proc/$PPID/limits) > limits");
    let run_evacuation =
        |limits| start_client(&cluster, limits, "host evacuate host-0 --hook ./hook").wait_with_output().unwrap();
    assert_eq!(run_evacuation("ulimit -n 64;").status.code(), Some(4));
    assert_eq!(cluster.get_operator().get("/v1/hosts/host-0")["is_cordoned"], false);
    assert_eq!(run_evacuation("ulimit -Sn 64; ulimit -Hn 512;").status.code(), Some(0));
    assert_eq!(fs::read_to_string(cluster.get_directory().join("limits")).unwrap(), "64 512\n");
}
