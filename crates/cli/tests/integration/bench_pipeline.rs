//! `epochwall bench pipeline`.

use std::process::Command;

#[test]
fn pipeline_reports_the_rate_over_all_requested_connections() {
    let arguments = "bench pipeline --scenario steady --flows 1000 --duration-ms 20 --repeats 1 --json";
    let output = Command::new(env!("CARGO_BIN_EXE_epochwall")).args(arguments.split(' ')).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(report["steady"]["packets_per_second"]["p50"].is_number(), "{report}");
    assert!(report["steady"]["connections"].as_u64() >= Some(1000), "{report}");
}

/// This seed's workload has a rule for the port of DHCPv6 clients, to which no guest may send.
#[test]
fn the_workload_expects_no_message_to_a_dhcp_client() {
    let arguments = "bench pipeline --scenario new-connections --ipv6 --seed 2 --repeats 1";
    let output = Command::new(env!("CARGO_BIN_EXE_epochwall")).args(arguments.split(' ')).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

/// The command fails if any packet gets a wrong verdict.
#[test]
fn the_scenarios_that_evict_connections_get_no_wrong_verdict() {
    let arguments = "bench pipeline --scenario new-connections,flooded-neighbor --repeats 1";
    let output = Command::new(env!("CARGO_BIN_EXE_epochwall")).args(arguments.split(' ')).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}
