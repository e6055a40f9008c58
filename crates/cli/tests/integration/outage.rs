//! Leases, and traffic during an outage. `client::faults` tests refused and blocked changes, and `local::commands` the release.

use std::time::Duration;

use epochwall_harness::cluster::{ClusterConfig, RestartDisk};
use serde_json::{Value, json};

use crate::client::fixture::{TestCluster, assert_contains, create_rule, wait_until};

const LEASE_MS: u64 = 2000;

/// Starts one store, one relay and one host, which runs `acme-vm`.
fn start_cluster(witness_count: usize) -> TestCluster {
    let mut config = ClusterConfig::new(1, 1, 1).with_lease_ms(LEASE_MS);
    config.options.max_lease_ms = Some(600_000);
    config.options.witnesses = Some(witness_count);
    let cluster = TestCluster::start(&config);

    cluster.create_vm("acme", "host-0");
    cluster
}

fn is_vm_forwarded(cluster: &TestCluster) -> bool {
    cluster.is_forwarded("host-0", "acme-vm", 80)
}

fn get_session(cluster: &TestCluster) -> Value {
    cluster.get_operator().get("/v1/hosts/host-0")["session"].clone()
}

/// Any lease that is valid afterwards was granted after the call began.
fn outlast_lease() {
    std::thread::sleep(Duration::from_millis(LEASE_MS));
}

fn restart_and_change_rules(cluster: &TestCluster, nodes: &[&str]) {
    nodes.iter().for_each(|node| cluster.restart_node(node, RestartDisk::Current).unwrap());
    cluster.wait_until_ready().unwrap();
    let operator = cluster.get_operator();
    operator.send("PATCH /v1/policies/acme.web", json!({"add": [create_rule(22)]})).expect(200);
    wait_until("the new rule is in force", || cluster.is_forwarded("host-0", "acme-vm", 22));
}

#[test]
fn witnesses_renew_without_the_store_the_relay_and_one_witness_but_not_as_a_minority() {
    let cluster = start_cluster(3);
    let session = get_session(&cluster);
    for nodes in [&["store-0", "relay-0"][..], &["witness-0"]] {
        nodes.iter().for_each(|node| cluster.kill_node(node).unwrap());
        outlast_lease();
        wait_until("the witnesses renew the lease", || is_vm_forwarded(&cluster));
    }
    cluster.kill_node("witness-1").unwrap();
    wait_until("the lease expires", || !is_vm_forwarded(&cluster));

    restart_and_change_rules(&cluster, &["store-0", "relay-0", "witness-0", "witness-1"]);
    assert_eq!(get_session(&cluster), session);
}

#[test]
fn without_witnesses_a_store_outage_stops_traffic_until_the_store_returns() {
    let cluster = start_cluster(0);
    cluster.kill_node("store-0").unwrap();
    outlast_lease();
    assert!(!is_vm_forwarded(&cluster));
    restart_and_change_rules(&cluster, &["store-0"]);
}

#[test]
fn the_lease_changes_on_a_running_cluster() {
    let cluster = start_cluster(0);
    let operator = cluster.get_operator();
    cluster.create_tenant("globex").send("PUT /v1/cluster/lease", json!({"duration_ms": 1000})).expect(403);
    operator.run("cluster set-lease 99").expect(4, "use 100 to 600000");
    operator.run("cluster set-lease 600001").expect(4, "--max-lease-ms");
    operator.run("cluster set-lease 600000").expect(0, "600000 ms");
    operator.run("cluster status").expect(0, "600000 ms (maximum 600000 ms)");
    wait_until("the host holds the longer lease", || {
        let status = operator.run("local --data-directory data/host-0 status --json").expect_json();
        status["lease_remaining_ms"].as_u64() > Some(LEASE_MS)
    });
    cluster.kill_node("store-0").unwrap();
    outlast_lease();
    assert!(is_vm_forwarded(&cluster));
}

#[test]
fn a_lost_witness_set_blocks_a_silent_host_until_it_is_fenced() {
    let cluster = start_cluster(3);
    let operator = cluster.get_operator();
    let find_dedicated_set = || {
        let sets = operator.get("/v1/cluster")["lease"]["witness_sets"].clone();
        sets.as_array().unwrap().iter().find(|set| set["kind"] == "dedicated").cloned()
    };
    let fence_command = format!("cluster fence-witnesses {} --confirm-stopped", find_dedicated_set().unwrap()["id"]);
    operator.run(&fence_command).expect(4, "are running");
    operator.send("POST /v1/cluster/witness-sets/999999/fence", Value::Null).expect_problem(404, "does not exist");
    for node in ["witness-0", "witness-1", "host-0"] {
        cluster.kill_node(node).unwrap();
    }
    let timeout_ms = 2 * LEASE_MS;
    let problem =
        operator.send(&format!("PUT /v1/policies/acme.web?timeout_ms={timeout_ms}"), json!({"rules": []})).expect(504);
    assert_eq!(problem["blocking_witnesses"], json!(["witness-0", "witness-1"]));
    operator.run(&fence_command).expect(0, "fenced");
    assert_eq!(find_dedicated_set(), None);
    operator.run(&format!("cluster wait {}", problem["revision"])).expect(0, "enforced");
}

#[test]
fn a_host_that_keeps_stalling_is_named_in_the_status_and_the_metrics() {
    let cluster = start_cluster(3);
    let operator = cluster.get_operator();
    let mut port = 1000;
    wait_until("the host is on probation", || {
        port += 1;
        cluster.pause_node("host-0").unwrap();
        let change =
            operator.send("PATCH /v1/policies/acme.web?wait=false", json!({"add": [create_rule(port)]})).expect(202);
        std::thread::sleep(Duration::from_millis(LEASE_MS / 2));
        cluster.resume_node("host-0").unwrap();
        operator.get(&format!("/v1/changes/{}", change["revision"]));
        operator.get("/v1/hosts/host-0")["is_on_probation"] == true
    });
    assert_eq!(operator.get("/v1/cluster")["lease"]["probation_hosts"], json!(["host-0"]));
    operator.run("host list").expect(0, "on probation");
    assert_contains(&operator.send("GET /metrics", Value::Null).text, r#"store_host_on_probation{host="host-0"} 1"#);
}
