//! The metrics behind the alerts stay raised when a node has lost its knowledge of the failure.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;

use epochwall_harness::cluster::{ClusterConfig, LocalCluster, RestartDisk};

use crate::client::fixture::{TestCluster, wait_until};

/// Returns false while `node` does not listen.
fn has_metric(cluster: &LocalCluster, node: &str, line: &str) -> bool {
    let address = cluster.get_manifest().find_node(node).unwrap().metrics_address.clone().unwrap();
    let mut response = String::new();
    let result = TcpStream::connect(address).and_then(|mut stream| {
        stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n")?;
        stream.read_to_string(&mut response)
    });
    result.is_ok() && response.contains(&format!("\nepochwall_{line}"))
}

#[test]
fn witness_without_a_link_to_the_store_is_not_reported_active() {
    let mut config = ClusterConfig::new(1, 0, 1);
    config.options.witnesses = Some(3);
    let cluster = TestCluster::start(&config);
    wait_until("the witness is active", || has_metric(&cluster, "witness-0", "witness_is_active 1"));
    cluster.kill_node("store-0").unwrap();
    wait_until("the witness is not active", || has_metric(&cluster, "witness-0", "witness_is_active 0"));
}

#[test]
fn dead_host_counts_as_silent_after_every_witness_has_restarted() {
    let mut config = ClusterConfig::new(1, 0, 1).with_lease_ms(2000);
    config.options.witnesses = Some(0);
    let cluster = TestCluster::start(&config);
    // A change that the log does not record as acknowledged would expire the dead host's session.
    wait_until("no change waits", || cluster.get_operator().get("/v1/cluster")["waiting_change_count"] == 0);
    ["host-0", "store-0"].iter().for_each(|node| cluster.kill_node(node).unwrap());
    cluster.restart_node("store-0", RestartDisk::Current).unwrap();
    wait_until("the host is silent", || has_metric(&cluster, "store-0", "leader_silent_hosts 1"));
}

fn start_with_agent_metrics(directory: &Path, config: &ClusterConfig) -> LocalCluster {
    LocalCluster::start_with_node_edits(env!("CARGO_BIN_EXE_epochwall"), directory, config, |node| {
        if node.metrics_address.is_none() {
            // The third port of each node is reserved for its metrics.
            let address = format!("{}:{}", node.machine, node.port + 2);
            node.command.push(format!("--metrics-listen={address}"));
            node.metrics_address = Some(address);
        }
    })
    .unwrap()
}

#[test]
fn agent_reports_witnesses_that_do_not_answer_its_renewals() {
    let (directory, mut config) = (tempfile::tempdir().unwrap(), ClusterConfig::new(1, 0, 1));
    config.options.witnesses = Some(0);
    let cluster = start_with_agent_metrics(directory.path(), &config);
    wait_until("the agent has a lease", || has_metric(&cluster, "host-0", "agent_lease_valid 1"));
    wait_until("the witness answers", || has_metric(&cluster, "host-0", "agent_witnesses_unreachable 0"));
    cluster.kill_node("store-0").unwrap();
    wait_until("no witness answers", || has_metric(&cluster, "host-0", "agent_witnesses_unreachable 1"));
}

#[test]
fn restarted_agent_reports_that_it_has_no_session() {
    let directory = tempfile::tempdir().unwrap();
    let cluster = start_with_agent_metrics(directory.path(), &ClusterConfig::new(1, 0, 1));
    wait_until("the agent has a session", || has_metric(&cluster, "host-0", "agent_has_session 1"));
    ["store-0", "host-0"].iter().for_each(|node| cluster.kill_node(node).unwrap());
    cluster.restart_node("host-0", RestartDisk::Current).unwrap();
    wait_until("the agent has no session", || has_metric(&cluster, "host-0", "agent_has_session 0"));
}
