use epochwall_datapath::benchmark::{PipelineBenchmark, Scenario};
use epochwall_datapath::{Datapath, DatapathConfig};

use crate::fixture::{VALID_LEASE, create_gate, wait_until};

#[test]
fn the_synthetic_stream_follows_the_open_gates() {
    let config = DatapathConfig { synthetic_rate: Some(100_000), synthetic_flows: 200, ..Default::default() };
    let datapath = Datapath::start(&config).unwrap();
    for vm in ["a", "b"] {
        let gate = create_gate(&datapath, vm, 1, 443);
        datapath.publish(VALID_LEASE, vec![gate.clone()]);
        wait_until(|| gate.connections.get_counters().ingress.get_total() > 1000);
        let counters = gate.connections.get_counters();
        assert!(counters.connections > 0 && counters.egress.forwarded > 0 && !counters.ingress.dropped.is_empty());
    }
}

#[test]
fn the_synthetic_stream_reopens_its_connections_only_with_churn() {
    for synthetic_churn in [false, true] {
        let config = DatapathConfig {
            synthetic_rate: Some(1_000_000),
            synthetic_flows: 1000,
            synthetic_churn,
            ..Default::default()
        };
        let datapath = Datapath::start(&config).unwrap();
        let gate = create_gate(&datapath, "a", 1, 443);
        datapath.publish(VALID_LEASE, vec![gate.clone()]);
        wait_until(|| gate.connections.get_counters().ingress.get_total() > 5000);
        let counters = gate.connections.get_counters();
        // The gate allows one of two origins and one of four ports.
        assert!((90..160).contains(&counters.connections), "{counters:?}");
        assert_eq!(counters.created_connections > counters.connections, synthetic_churn);
    }
}

/// The benchmark fails if any packet gets a wrong verdict.
#[test]
fn verdicts_stay_right_under_load_while_rules_change() {
    let scenario = vec![Scenario::NewConnections, Scenario::SharedChanges, Scenario::Transfer];
    let benchmark = PipelineBenchmark {
        scenario,
        ipv6: true,
        workers: 2,
        worker_cpus: vec![],
        flows: 4000,
        duration_ms: 50,
        repeats: 1,
        seed: 3,
    };
    let report = benchmark.run().unwrap();
    assert_eq!(report["new_connections"]["new_connection_share"], 1.0);
    assert_eq!(report["shared_changes"]["change_count"], 15);
}
