//! Evacuations and hooks that fail, are interrupted or are repeated.

use epochwall_harness::cluster::ClusterConfig;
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
fn hook_that_times_out_leaves_its_migration_undecided() {
    let cluster = start_cluster("exec sleep 600");
    let operator = cluster.get_operator();
    let run = operator.run("host evacuate host-0 --hook ./hook --hook-timeout 50ms");
    assert_contains(&run.expect(1, "1 of 1 VMs").stdout, "is undecided");
    assert_eq!(get_migration(&cluster)["decision"], Value::Null);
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
