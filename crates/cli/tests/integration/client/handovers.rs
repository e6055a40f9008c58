//! Store nodes whose API clients cannot use.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use epochwall_harness::cluster::{ClusterConfig, LocalCluster, Node};
use epochwall_harness::workload::PartitionDirection;
use serde_json::Value::Null;
use serde_json::json;

use super::certificates::install_certificate;
use super::fixture::{TestCluster, wait_until};
use super::readiness::restart_with_api_url;

/// Uses the plain HTTP port, which needs no certificate.
fn fetch_monitoring(cluster: &LocalCluster, store: &str, path: &str) -> String {
    let address = cluster.get_manifest().find_node(store).unwrap().metrics_address.as_ref().unwrap();
    let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    write!(stream, "GET {path} HTTP/1.0\r\n\r\n").unwrap();
    stream.read_to_string(&mut response).unwrap();
    response
}

fn read_log(cluster: &LocalCluster, store: &str) -> String {
    fs::read_to_string(&cluster.get_manifest().find_node(store).unwrap().log_file).unwrap()
}

/// Cuts the only voter with a correct name off from `peers`, in a fleet that needs its dedicated relay.
fn check_that_reach_outranks_name(peers: &[&str]) {
    let (directory, config) = (tempfile::tempdir().unwrap(), ClusterConfig::new(3, 1, 1).with_proxies());
    let remove_embedded_capacity = |node: &mut Node| {
        if node.id.as_str().starts_with("store-") {
            node.command.extend(["--max-hosts", "0"].map(String::from));
        }
    };
    let binary = env!("CARGO_BIN_EXE_epochwall");
    let cluster =
        LocalCluster::start_with_node_edits(binary, directory.path(), &config, remove_embedded_capacity).unwrap();
    let cluster = TestCluster::wrap_cluster(cluster);
    let misnamed_stores = ["store-1", "store-2"];
    misnamed_stores.iter().for_each(|store| install_certificate(&cluster, store, Some("store.invalid"), "1h"));
    let is_leader = || fetch_monitoring(&cluster, "store-0", "/metrics").contains("\nepochwall_raft_is_leader 1");
    wait_until("store-0 leads", is_leader);
    let _partition = cluster.partition_links(&["store-0"], peers, PartitionDirection::Both).unwrap();
    wait_until("store-0 has handed over", || !is_leader());
    wait_until("its successor declines to hand back", || {
        misnamed_stores.iter().any(|store| read_log(&cluster, store).contains("Transfer([])"))
    });
}

#[test]
fn voter_with_a_wrong_name_outranks_one_that_is_cut_off() {
    check_that_reach_outranks_name(&["relay-0", "witness-0", "witness-1", "witness-2"]);
}

#[test]
fn voter_with_a_wrong_name_outranks_one_without_relays() {
    check_that_reach_outranks_name(&["relay-0"]);
}

#[test]
fn voter_with_a_wrong_name_outranks_one_without_witnesses() {
    check_that_reach_outranks_name(&["witness-0", "witness-1", "witness-2"]);
}

#[test]
fn leader_whose_api_no_follower_reaches_hands_over() {
    let cluster = TestCluster::start(&ClusterConfig::new(3, 0, 1));
    let _process = restart_with_api_url(&cluster, "store-2", "https://127.0.0.1:1");
    let follower = cluster.get_operator().with_store("store-0");
    wait_until("store-2 leads", || {
        drop(follower.send("PUT /v1/cluster/leader?timeout_ms=1000", json!({"leader": "store-2"})));
        follower.send("GET /readyz", Null).text.contains("api-advertise")
    });
    wait_until("store-0 serves requests again", || follower.send("GET /v1/vms?timeout_ms=500", Null).status == 200);
}

#[test]
fn follower_with_an_expired_certificate_is_not_ready() {
    let cluster = TestCluster::start(&ClusterConfig::new(3, 0, 0));
    let (_, follower) = cluster.find_leader_and_follower();
    let is_ready = || fetch_monitoring(&cluster, &follower, "/readyz").contains(" 200 ");
    wait_until("the follower is ready", is_ready);
    install_certificate(&cluster, &follower, None, "8s");
    // This makes it load the files.
    fetch_monitoring(&cluster, &follower, "/metrics");
    wait_until("the follower is not ready", || !is_ready());
}
