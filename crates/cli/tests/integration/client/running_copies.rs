//! Aborts of a migration whose hypervisor has reported its copy to a host's agent.

use epochwall_client::local::{AGENT_SOCKET_NAME, AgentClient, CopyReport, MigrationReport};
use epochwall_harness::cluster::ClusterConfig;
use serde_json::{Value, json};

use super::fixture::*;

/// `acme-vm` is staged from host-0 to host-1, and has a hypervisor on `host`.
struct Hypervisor {
    cluster: TestCluster,
    agent: AgentClient,
    epoch: u64,
}

fn block_on<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(future)
}

impl Hypervisor {
    fn stage_vm(host: &str) -> Self {
        let cluster = TestCluster::start(&ClusterConfig::new(1, 0, 2));
        cluster.create_vm("acme", "host-0");
        let staging = cluster.get_operator().send("POST /v1/vms/acme-vm/migration", json!({"target": "host-1"}));
        let node = cluster.get_manifest().nodes.iter().find(|node| node.id.as_str() == host).unwrap();
        let agent = AgentClient::new(node.data_directory.join(AGENT_SOCKET_NAME));
        Self { epoch: staging.expect(200)["epoch"].as_u64().unwrap(), agent, cluster }
    }

    /// Returns whether an abort is requested.
    fn report_copy(&self, timeout_ms: Option<u32>) -> bool {
        let (vm, report) = ("acme-vm".parse().unwrap(), CopyReport { epoch: self.epoch, timeout_ms });
        block_on(self.agent.report_copy(&vm, report)).unwrap().is_abort_requested
    }

    fn abort_migration(&self, timeout_ms: u64) -> Reply {
        let request = format!("POST /v1/vms/acme-vm/migration/abort?timeout_ms={timeout_ms}");
        self.cluster.get_operator().send(&request, json!({"epoch": self.epoch}))
    }

    fn get_decision(&self) -> Value {
        self.cluster.get_operator().get("/v1/vms/acme-vm")["current_migration"]["decision"].clone()
    }
}

#[test]
fn abort_gets_the_outcome_of_a_running_copy() {
    for (host, has_arrived, status, decision) in [("host-1", true, 409, "cutover"), ("host-0", false, 200, "abort")] {
        let hypervisor = Hypervisor::stage_vm(host);
        assert!(!hypervisor.report_copy(None));
        std::thread::scope(|scope| {
            let abort = scope.spawn(|| _ = hypervisor.abort_migration(30_000).expect(status));
            wait_until("the abort is requested", || hypervisor.report_copy(None));
            assert_eq!(hypervisor.get_decision(), Value::Null);
            let (vm, report) = ("acme-vm".parse().unwrap(), MigrationReport { epoch: hypervisor.epoch, has_arrived });
            block_on(hypervisor.agent.report_migration(&vm, report)).unwrap();
            abort.join().unwrap();
        });
        assert_eq!(hypervisor.get_decision(), decision);
    }
}

#[test]
fn abort_is_not_recorded_until_the_report_of_a_copy_ends() {
    let hypervisor = Hypervisor::stage_vm("host-1");
    hypervisor.report_copy(None);
    hypervisor.abort_migration(5_000).expect_problem(504, "can still move VM acme-vm");
    assert_eq!(hypervisor.get_decision(), Value::Null);
    assert!(hypervisor.report_copy(Some(0)));
    hypervisor.abort_migration(30_000).expect(200);
}
