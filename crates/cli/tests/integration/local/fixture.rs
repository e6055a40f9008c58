//! A cluster of two hosts, with the VM `vm` on `host-0`.

use std::path::PathBuf;
use std::process::{Command, Output};

use epochwall_client::WriteOptions;
use epochwall_client::types::{Placement, PolicyRules};
use epochwall_harness::cluster::{ClusterConfig, LocalCluster};
use epochwall_harness::probe::{ProbeReply, Prober, create_tcp_header};
use epochwall_policy::{Direction, PacketHeader};
use serde_json::{Value, from_value, json};
use tokio::runtime::Runtime;

const BINARY: &str = env!("CARGO_BIN_EXE_epochwall");
const UDP: u8 = 17;

pub struct Fixture {
    pub cluster: LocalCluster,
    prober: Prober,
    runtime: Runtime,
}

impl Fixture {
    pub fn start() -> Self {
        Self::start_with_agent_arguments(&[])
    }

    pub fn start_with_agent_arguments(arguments: &[&str]) -> Self {
        let mut config = ClusterConfig::new(1, 0, 2);
        config.options.agent_arguments = arguments.iter().map(ToString::to_string).collect();
        let cluster = LocalCluster::start(BINARY, &config).unwrap();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let (client, options) = (cluster.create_client().unwrap(), WriteOptions::default());
        let create_rule = |id, direction, action, protocol, ports| {
            json!({"id": id, "priority": 1, "direction": direction, "action": action, "protocol": protocol,
                "destination_ports": ports})
        };
        let rules = json!([
            create_rule("web", "ingress", "allow", "tcp", "80"),
            create_rule("telnet", "ingress", "deny", "tcp", "23"),
            create_rule("dns", "egress", "allow", "udp", "53"),
        ]);
        let prober = runtime.block_on(async {
            let policy: PolicyRules = from_value(json!({"rules": rules})).unwrap();
            client.put_policy("t.base", &policy.rules, &options).await.unwrap();
            let spec = from_value(json!({"tenant": "t", "policies": ["t.base"]})).unwrap();
            client.put_vm("vm", &spec, &options).await.unwrap();
            let placement = Placement { host: "host-0".parse().unwrap(), expected_epoch: None };
            client.place_vm("vm", &placement, &options).await.unwrap();
            Prober::new(cluster.get_manifest()).await.unwrap()
        });
        Self { cluster, prober, runtime }
    }

    pub fn get_data_directory(&self, host: &str) -> PathBuf {
        self.cluster.get_manifest().find_node(host).unwrap().data_directory.clone()
    }

    /// Runs `epochwall` with `arguments`, where local commands reach the agent of `host`.
    pub fn run_command(&self, host: &str, arguments: &str) -> Output {
        let mut command = Command::new(BINARY);
        command.args(arguments.split(' ')).current_dir(self.cluster.get_directory());
        command.env("EPOCHWALL_DIR", ".").env("EPOCHWALL_DATA_DIRECTORY", self.get_data_directory(host));
        command.output().unwrap()
    }

    #[track_caller]
    pub fn read_text(&self, host: &str, arguments: &str) -> String {
        let output = self.run_command(host, arguments);
        assert!(output.status.success(), "{arguments}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    #[track_caller]
    pub fn read_json(&self, host: &str, arguments: &str) -> Value {
        serde_json::from_str(&self.read_text(host, &format!("{arguments} --json"))).unwrap()
    }

    /// Returns once the decision is committed, whether or not its hosts run.
    pub fn commit_decision(&self, epoch: u64, is_cutover: bool) {
        let options = WriteOptions { wait: false, ..WriteOptions::default() };
        let result = self.runtime.block_on(async {
            let client = self.cluster.create_client().unwrap();
            match is_cutover {
                true => client.cut_over_migration("vm", epoch, &options).await,
                false => client.abort_migration("vm", epoch, &options).await,
            }
        });
        result.unwrap();
    }

    /// Replaces the VM's rules by one for egress to UDP port 53 and, if `has_service`, one for ingress to UDP port 5000.
    pub fn set_udp_rules(&self, has_service: bool) {
        let rules = [("egress", "53"), ("ingress", "5000")].map(|(direction, ports)| {
            json!({"id": direction, "priority": 1, "direction": direction, "action": "allow", "protocol": "udp",
                "destination_ports": ports})
        });
        let policy: PolicyRules = from_value(json!({"rules": rules[..=usize::from(has_service)]})).unwrap();
        let result = self.runtime.block_on(async {
            self.cluster.create_client().unwrap().put_policy("t.base", &policy.rules, &WriteOptions::default()).await
        });
        result.unwrap();
    }

    /// Gives the VM to `tenant`, without a policy.
    pub fn change_tenant(&self, tenant: &str) {
        let spec = from_value(json!({"tenant": tenant, "policies": []})).unwrap();
        let result = self.runtime.block_on(async {
            self.cluster.create_client().unwrap().put_vm("vm", &spec, &WriteOptions::default()).await
        });
        result.unwrap();
    }

    /// Returns the command that started the agent of `host`.
    pub fn create_agent_command(&self, host: &str) -> Command {
        let arguments = &self.cluster.get_manifest().find_node(host).unwrap().command;
        let mut command = Command::new(&arguments[0]);
        command.args(&arguments[1..]);
        command
    }

    pub fn send_packet(&self, host: &str, direction: Direction, header: &PacketHeader) -> ProbeReply {
        self.runtime.block_on(self.prober.send_packet(host, "vm", direction, header)).unwrap()
    }

    /// Opens an outbound connection from `port`.
    #[track_caller]
    pub fn send_query(&self, host: &str, port: u16) {
        assert!(self.send_packet(host, Direction::Egress, &create_query(port)).is_forwarded());
    }

    /// Opens outbound connections that last long enough to become streams, which a full table never evicts.
    pub fn open_streams(&self, host: &str, ports: std::ops::Range<u16>) {
        for port in ports.clone() {
            self.send_query(host, port);
            assert!(self.is_answer_forwarded(host, port));
        }
        std::thread::sleep(std::time::Duration::from_millis(2_100));
        ports.for_each(|port| self.send_query(host, port));
    }

    /// No rule allows the answer, so it passes only if `host` tracks the connection.
    pub fn is_answer_forwarded(&self, host: &str, port: u16) -> bool {
        self.send_packet(host, Direction::Ingress, &create_answer(port)).is_forwarded()
    }
}

pub fn create_inbound_header(port: u16) -> PacketHeader {
    create_tcp_header(([203, 0, 113, 9], 50_000), ([10, 0, 0, 5], port))
}

fn create_query(port: u16) -> PacketHeader {
    PacketHeader { protocol: UDP, ..create_tcp_header(([10, 0, 0, 5], port), ([203, 0, 113, 9], 53)) }
}

fn create_answer(port: u16) -> PacketHeader {
    PacketHeader { protocol: UDP, ..create_tcp_header(([203, 0, 113, 9], 53), ([10, 0, 0, 5], port)) }
}

#[track_caller]
pub fn assert_failure(output: Output, exit_code: i32, message: &str) {
    let errors = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(exit_code) && errors.contains(message), "{}: {errors}", output.status);
}
