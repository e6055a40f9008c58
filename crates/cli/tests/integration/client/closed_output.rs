//! Commands whose standard output and standard error have no reader.

use std::process::Command;

use epochwall_harness::cluster::ClusterConfig;
use serde_json::json;

use super::fixture::*;

fn run_with_closed_output(cluster: &TestCluster, arguments: &str) -> Option<i32> {
    let (_, writer) = std::io::pipe().unwrap();
    let mut command = Command::new(BINARY);
    command.current_dir(cluster.get_directory()).env("EPOCHWALL_DIR", ".").args(arguments.split(' '));
    command.stderr(writer.try_clone().unwrap()).stdout(writer).status().unwrap().code()
}

#[test]
fn closed_output_changes_neither_the_work_nor_the_exit_code() {
    let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 2));
    cluster.create_vm("acme", "host-0");
    let rules = json!({"rules": [create_rule(443)]});
    std::fs::write(cluster.get_directory().join("rules.json"), rules.to_string()).unwrap();
    assert_eq!(run_with_closed_output(&cluster, "policy apply acme.web rules.json"), Some(0));
    assert!(!cluster.is_forwarded("host-0", "acme-vm", 80));
    assert_eq!(run_with_closed_output(&cluster, "host evacuate host-0 --hook false"), Some(1));
    for arguments in ["cluster top", "audit follow --after 0", "openapi"] {
        assert_eq!(run_with_closed_output(&cluster, arguments), Some(0), "{arguments}");
    }
}
