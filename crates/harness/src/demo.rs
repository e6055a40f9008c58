//! `epochwall demo`: the main job on a small cluster, with every verdict checked.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use epochwall_client::types::{HostState, Placement, PolicyPatch, VmSpec};
use epochwall_client::{Client, ClientError, WriteOptions};
use epochwall_policy::{Direction, Id, PacketHeader, RuleSet, protocol};
use serde_json::json;
use tokio::time::sleep;

use crate::cluster::{ClusterConfig, LocalCluster};
use crate::probe::{Prober, create_tcp_header};
use crate::workload::PartitionDirection;

const LEASE_MS: u64 = 2000;
const VM: &str = "web-1";
const POLICY: &str = "shop.web";
const VM_ADDRESS: [u8; 4] = [10, 0, 0, 5];
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const POLL_TIMEOUT: Duration = Duration::from_secs(15);

struct Flow {
    description: &'static str,
    direction: Direction,
    header: PacketHeader,
}

struct Demo<'a> {
    cluster: &'a LocalCluster,
    client: Client,
    prober: Prober,
    options: WriteOptions,
    https: Flow,
    ssh: Flow,
    postgres: Flow,
    dns_query: Flow,
    dns_reply: Flow,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Verdict {
    Forwarded,
    DroppedByRules,
    DroppedAtGate,
}

/// Fails at the first verdict that differs from the expected one. `binary` is the `epochwall` executable.
pub fn run_demo(binary: &Path) -> Result<()> {
    let start_time = Instant::now();
    println!("1. Start 3 store nodes, 2 relays and 3 hosts, each a process, with a lease of {LEASE_MS} ms.");
    let cluster = LocalCluster::start(binary, &ClusterConfig::new(3, 2, 3).with_lease_ms(LEASE_MS).with_proxies())?;
    print_time("ready", start_time);
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let demo = Demo::new(&cluster).await?;
        demo.filter_traffic().await?;
        demo.revoke_rule().await?;
        demo.migrate_vm().await?;
        demo.fence_source().await
    })?;
    cluster.check_running()?;
    drop(cluster);
    println!("\nEvery verdict was as expected. Cleaned up after {:.1} s.", start_time.elapsed().as_secs_f64());
    Ok(())
}

impl<'a> Demo<'a> {
    async fn new(cluster: &'a LocalCluster) -> Result<Self> {
        let create_ingress = |description, source: [u8; 4], port| Flow {
            description,
            direction: Direction::Ingress,
            header: create_tcp_header((source, 50_000), (VM_ADDRESS, port)),
        };
        let create_udp = |description, direction, source, destination| Flow {
            description,
            direction,
            header: PacketHeader { protocol: protocol::UDP, ..create_tcp_header(source, destination) },
        };
        let (resolver, dns_client) = (([192, 0, 2, 53], 53), (VM_ADDRESS, 40_000));
        let client = cluster.create_client()?;
        client.open_connection().await?;
        Ok(Self {
            cluster,
            client,
            prober: Prober::new(cluster.get_manifest()).await?,
            options: WriteOptions::with_timeout(POLL_TIMEOUT),
            https: create_ingress("HTTPS from anywhere", [198, 51, 100, 7], 443),
            ssh: create_ingress("SSH from the office", [203, 0, 113, 9], 22),
            postgres: create_ingress("PostgreSQL from anywhere", [198, 51, 100, 7], 5432),
            dns_query: create_udp("the VM's DNS query", Direction::Egress, dns_client, resolver),
            dns_reply: create_udp("the reply to that query", Direction::Ingress, resolver, dns_client),
        })
    }

    async fn filter_traffic(&self) -> Result<()> {
        println!("\n2. Place VM {VM} on host-0. Its policy allows HTTPS, SSH from the office, and outbound DNS.");
        let rules = RuleSet::from_rules(serde_json::from_value(json!([
            {"id": "https", "priority": 100, "direction": "ingress", "action": "allow", "protocol": "tcp",
             "destination_ports": "443"},
            {"id": "ssh-office", "priority": 100, "direction": "ingress", "action": "allow", "protocol": "tcp",
             "source": "203.0.113.0/24", "destination_ports": "22"},
            {"id": "dns", "priority": 100, "direction": "egress", "action": "allow", "protocol": "udp",
             "destination_ports": "53"},
        ]))?)?;
        self.client.put_policy(POLICY, &rules, &self.options).await?;
        self.client.put_vm(VM, &VmSpec::new("shop".parse()?, vec![POLICY.parse()?]), &self.options).await?;
        let placement = Placement { host: "host-0".parse()?, expected_epoch: None };
        time_call("gate open", self.client.place_vm(VM, &placement, &self.options)).await?;
        self.check_flow("host-0", &self.https, Verdict::Forwarded).await?;
        self.check_flow("host-0", &self.ssh, Verdict::Forwarded).await?;
        self.check_flow("host-0", &self.postgres, Verdict::DroppedByRules).await?;
        self.check_flow("host-0", &self.dns_query, Verdict::Forwarded).await
    }

    async fn revoke_rule(&self) -> Result<()> {
        println!("\n3. Revoke the SSH rule. The call returns when the host enforces the change.");
        self.remove_rule("ssh-office").await?;
        self.check_flow("host-0", &self.ssh, Verdict::DroppedByRules).await?;
        self.check_flow("host-0", &self.https, Verdict::Forwarded).await
    }

    async fn migrate_vm(&self) -> Result<()> {
        println!("\n4. Migrate {VM} to host-1. Its rules and tracked connections move with it.");
        let epoch = self.stage_migration("host-1").await?;
        self.check_flow("host-1", &self.https, Verdict::DroppedAtGate).await?;
        time_call("cut over", self.client.cut_over_migration(VM, epoch, &self.options)).await?;
        self.check_flow("host-0", &self.https, Verdict::DroppedAtGate).await?;
        self.check_flow("host-1", &self.https, Verdict::Forwarded).await?;
        self.check_flow("host-1", &self.ssh, Verdict::DroppedByRules).await?;
        self.check_flow("host-1", &self.dns_reply, Verdict::Forwarded).await?;
        let read_cutover =
            async || Ok(self.client.get_vm(VM).await?.last_cutover.filter(|cutover| cutover.epoch == epoch));
        let gap_us =
            poll_until("the cutover's report", read_cutover).await?.gap_us.context("the handoff was not confirmed")?;
        println!("   neither gate was open for at most {:.2} ms", f64::from(gap_us) / 1000.0);
        Ok(())
    }

    async fn fence_source(&self) -> Result<()> {
        println!("\n5. Migrate {VM} to host-2, and cut host-1 off from the network before the cutover.");
        let epoch = self.stage_migration("host-2").await?;
        let partition = self.cluster.partition_nodes(&["host-1"], PartitionDirection::Both)?;
        let partition_time = Instant::now();
        self.check_flow("host-1", &self.https, Verdict::Forwarded).await?;
        let watch_source = async {
            poll_until("the end of host-1's lease", async || {
                // The target is probed first, so two forwarded packets would prove an overlap.
                let target = self.probe_flow("host-2", &self.https).await?.0;
                let source = self.probe_flow("host-1", &self.https).await?.0;
                ensure!((target, source) != (Verdict::Forwarded, Verdict::Forwarded), "both hosts forwarded for {VM}");
                Ok((source == Verdict::DroppedAtGate).then_some(()))
            })
            .await?;
            print_time("host-1's lease expired and it stopped forwarding", partition_time);
            Ok(())
        };
        let cut_over = time_call(
            "cut over, having waited out host-1's lease,",
            self.client.cut_over_migration(VM, epoch, &self.options),
        );
        tokio::try_join!(watch_source, cut_over)?;
        self.check_flow("host-1", &self.https, Verdict::DroppedAtGate).await?;
        self.check_flow("host-2", &self.https, Verdict::Forwarded).await?;

        println!("\n6. Revoke the HTTPS rule, which host-1 no longer delays, then reconnect host-1.");
        self.remove_rule("https").await?;
        self.check_flow("host-2", &self.https, Verdict::DroppedByRules).await?;
        drop(partition);
        let heal_time = Instant::now();
        let read_live_host =
            async || Ok((self.client.get_host("host-1").await?.state == HostState::Live).then_some(()));
        poll_until("host-1's new session", read_live_host).await?;
        print_time("host-1 has a new session", heal_time);
        self.check_flow("host-1", &self.https, Verdict::DroppedAtGate).await
    }

    async fn remove_rule(&self, rule_id: &str) -> Result<()> {
        let patch = PolicyPatch { remove: vec![rule_id.parse()?], ..PolicyPatch::default() };
        time_call("enforced", self.client.patch_policy(POLICY, &patch, &self.options)).await.map(drop)
    }

    async fn stage_migration(&self, target: &str) -> Result<u64> {
        let change = time_call("staged", self.client.prepare_migration(VM, &Id::new(target)?, &self.options)).await?;
        change.epoch.context("preparing the migration returned no epoch")
    }

    /// Returns the verdict and its description.
    async fn probe_flow(&self, host: &str, flow: &Flow) -> Result<(Verdict, String)> {
        let reply = self.prober.send_packet(host, VM, flow.direction, &flow.header).await?;
        let gate = format!("epoch {}, version {}", reply.epoch, reply.version);
        Ok(match (reply.is_forwarded(), reply.is_gate_open()) {
            (true, _) => (Verdict::Forwarded, format!("forwarded  {gate}")),
            (false, true) => (Verdict::DroppedByRules, format!("dropped    {gate}")),
            (false, false) => (Verdict::DroppedAtGate, "dropped    no open gate".into()),
        })
    }

    async fn check_flow(&self, host: &str, flow: &Flow, expected: Verdict) -> Result<()> {
        let (verdict, description) = self.probe_flow(host, flow).await?;
        println!("   {host}  {:<26}{description}", flow.description);
        ensure!(verdict == expected, "{} on {host}: expected {expected:?}, got {verdict:?}", flow.description);
        Ok(())
    }
}

async fn time_call<T>(description: &str, call: impl Future<Output = Result<T, ClientError>>) -> Result<T> {
    let start_time = Instant::now();
    let output = call.await?;
    print_time(description, start_time);
    Ok(output)
}

fn print_time(description: &str, start_time: Instant) {
    println!("   {description} after {:.1} ms", start_time.elapsed().as_secs_f64() * 1000.0);
}

async fn poll_until<T>(description: &str, poll: impl AsyncFn() -> Result<Option<T>>) -> Result<T> {
    let deadline = Instant::now() + POLL_TIMEOUT;
    loop {
        if let Some(value) = poll().await? {
            return Ok(value);
        }
        ensure!(Instant::now() < deadline, "waited {POLL_TIMEOUT:?} for {description}");
        sleep(POLL_INTERVAL).await;
    }
}
