//! Traffic during a store outage. `client::faults` tests refused and blocked changes, and `local::commands` the release.

use std::time::Duration;

use epochwall_harness::cluster::{ClusterConfig, RestartDisk};
use serde_json::{Value, json};

use crate::client::fixture::{TestCluster, create_rule, wait_until};

const LEASE_MS: u64 = 2000;

/// Starts one store, three relays and one host, which runs `acme-vm`.
fn start_cluster(witness_count: usize) -> TestCluster {
    let mut config = ClusterConfig::new(1, 3, 1).with_lease_ms(LEASE_MS);
    config.options.witnesses = Some(witness_count);
    let cluster = TestCluster::start(&config);
    wait_until("the witness set is complete", || {
        cluster.get_operator().get("/v1/cluster")["lease"]["witnesses"].as_array().unwrap().len() == witness_count
    });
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
fn witnesses_renew_without_the_store_and_one_relay_but_not_as_a_minority() {
    let cluster = start_cluster(3);
    let session = get_session(&cluster);
    // The witnesses' floor tables follow the set's commit, and the API does not report them.
    outlast_lease();
    for node in ["store-0", "relay-0"] {
        cluster.kill_node(node).unwrap();
        outlast_lease();
        wait_until("the witnesses renew the lease", || is_vm_forwarded(&cluster));
    }
    cluster.kill_node("relay-1").unwrap();
    wait_until("the lease expires", || !is_vm_forwarded(&cluster));

    restart_and_change_rules(&cluster, &["store-0", "relay-0", "relay-1"]);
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
