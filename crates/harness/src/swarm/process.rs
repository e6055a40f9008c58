//! Plans the swarm's threads, and runs its process.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Write};
use std::net::Ipv4Addr;
use std::path::Path;
use std::process::{Child, ChildStdin, ChildStdout, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use epochwall_authority::{Authority, CertificateRequest};
use epochwall_client::Client;
use epochwall_policy::Id;
use parking_lot::Mutex;

use super::{Command, RelayPlan, Statistics, SwarmPlan, ThreadPlan, ThreadStatistics};
use crate::cluster::{HOSTS_PER_RELAY, MIN_RELAY_COUNT, Manifest, Role};
use crate::workload::{Host, format_id};

/// Fewer would give a thread's two relays fewer hosts than a real one has.
const MIN_HOSTS_PER_THREAD: usize = HOSTS_PER_RELAY * MIN_RELAY_COUNT;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const COMMAND_TIMEOUT: Duration = Duration::from_secs(60);
const START_TIMEOUT: Duration = Duration::from_secs(300);

/// The process ends when this is dropped, and when its standard input closes.
pub struct SwarmProcess {
    child: Child,
    pipes: Arc<Mutex<(ChildStdin, BufReader<ChildStdout>)>>,
    pub plan: SwarmPlan,
}

/// `locate_relay` returns the address of the relay with a given number.
fn plan_threads(hosts: &[Host], thread_count: usize, locate_relay: impl Fn(u32) -> String) -> Vec<ThreadPlan> {
    let mut hosts_by_zone = BTreeMap::<_, Vec<_>>::new();
    hosts.iter().for_each(|host| hosts_by_zone.entry(host.zone.as_deref()).or_default().push(host.clone()));
    let (mut threads, mut relay_numbers) = (Vec::new(), 0..);
    for (zone, zone_hosts) in hosts_by_zone {
        let zone_thread_count = ((thread_count * zone_hosts.len() + hosts.len() / 2) / hosts.len()).max(1);
        for hosts in zone_hosts.chunks(zone_hosts.len().div_ceil(zone_thread_count)) {
            let relay_count = ((hosts.len() + HOSTS_PER_RELAY / 2) / HOSTS_PER_RELAY).max(MIN_RELAY_COUNT);
            let create_relay = |number| RelayPlan {
                id: format_id(format_args!("swarm-relay-{number}")),
                address: locate_relay(number),
            };
            threads.push(ThreadPlan {
                zone: format!("{}.swarm-{}", zone.unwrap_or_default(), threads.len()),
                relays: relay_numbers.by_ref().take(relay_count).map(create_relay).collect(),
                hosts: hosts.to_vec(),
            });
        }
    }
    threads
}

impl SwarmProcess {
    /// Starts the relays. `manifest` is that of a cluster on this machine.
    pub fn spawn(binary: &Path, manifest: &Manifest, hosts: &[Host], thread_count: Option<u16>) -> Result<Self> {
        ensure!(!manifest.options.has_zone_witnesses, "--swarm does not support --zone-witnesses");
        let default_count = std::thread::available_parallelism()?.get() * 3 / 4;
        let thread_count = thread_count.map_or(default_count.min(hosts.len() / MIN_HOSTS_PER_THREAD), usize::from);
        // The highest addresses of the cluster's own network, which no node has.
        let first_node = &manifest.nodes[0];
        let last_address = first_node.machine.parse::<Ipv4Addr>()?.to_bits() | 0xffff;
        let format_address = |offset| format!("{}:{}", Ipv4Addr::from_bits(last_address - offset), first_node.port);
        let plan = SwarmPlan {
            store_addresses: manifest.iter_nodes(Role::Store).map(|node| node.get_advertised_address(false)).collect(),
            certificate_directory: manifest.ca_file.parent().context("ca_file has no directory")?.to_owned(),
            handoff_address: format_address(0),
            threads: plan_threads(hosts, thread_count, |number| format_address(number + 1)),
        };
        let authority = Authority::load(&plan.certificate_directory)?;
        for relay in plan.threads.iter().flat_map(|thread| &thread.relays) {
            authority
                .issue_files(&CertificateRequest::new(Role::Relay, relay.id.clone()), &plan.certificate_directory)?;
        }
        let mut command = std::process::Command::new(binary);
        command.args(["bench", "swarm"]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = command.spawn().with_context(|| format!("cannot run {}", binary.display()))?;
        let (mut input, output) = child.stdin.take().zip(child.stdout.take()).expect("both are piped");
        writeln!(input, "{}", serde_json::to_string(&plan)?).context("cannot send the swarm its plan")?;
        Ok(Self { child, pipes: Arc::new(Mutex::new((input, BufReader::new(output)))), plan })
    }

    pub fn get_pid(&self) -> u32 {
        self.child.id()
    }

    pub fn count_hosts(&self) -> usize {
        self.plan.threads.iter().map(|thread| thread.hosts.len()).sum()
    }

    pub fn iter_relays(&self) -> impl Iterator<Item = &RelayPlan> {
        self.plan.threads.iter().flat_map(|thread| &thread.relays)
    }

    /// Lists the relays and the hosts whose role is in `roles`, each with its zone in the workload.
    pub fn list_nodes(&self, roles: &[Role]) -> Vec<(&Id, Option<&str>)> {
        let mut nodes = Vec::new();
        for thread in &self.plan.threads {
            let zone = thread.hosts[0].zone.as_deref();
            let relays = thread.relays.iter().map(|relay| &relay.id).filter(|_| roles.contains(&Role::Relay));
            let hosts = thread.hosts.iter().map(|host| &host.id).filter(|_| roles.contains(&Role::Agent));
            nodes.extend(relays.chain(hosts).map(|id| (id, zone)));
        }
        nodes
    }

    pub async fn run_command(&self, command: Command) -> Result<Statistics> {
        let (pipes, request) = (self.pipes.clone(), serde_json::to_string(&command)?);
        let exchange_lines = tokio::task::spawn_blocking(move || {
            let ((input, output), mut line) = (&mut *pipes.lock(), String::new());
            writeln!(input, "{request}")?;
            ensure!(output.read_line(&mut line)? > 0, "its process has exited");
            Ok(serde_json::from_str(&line)?)
        });
        let result = async { tokio::time::timeout(COMMAND_TIMEOUT, exchange_lines).await?? };
        result.await.with_context(|| format!("the swarm did not answer {:.60}", format!("{command:?}")))
    }

    /// Returns once the leader lists every relay, so that no host has to change its relays.
    pub async fn wait_for_relays(&self, client: &Client) -> Result<()> {
        let deadline = Instant::now() + START_TIMEOUT;
        loop {
            self.run_command(Command::ReadStatistics).await?;
            let relays = client.get_cluster().await?.relays;
            let Some(missing) = self.iter_relays().find(|plan| relays.iter().all(|relay| relay.id != plan.id)) else {
                return Ok(());
            };
            ensure!(Instant::now() < deadline, "{} has not reached the leader after {START_TIMEOUT:?}", missing.id);
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns once every host has a lease.
    pub async fn start_hosts(&self) -> Result<()> {
        self.run_command(Command::StartHosts).await?;
        self.wait_for_count("leases", self.count_hosts(), |thread| thread.leased_host_count, START_TIMEOUT).await
    }

    /// Waits until `get_count` adds up to `expected_count` over the threads. `name` says what it counts.
    pub async fn wait_for_count(
        &self,
        name: &str,
        expected_count: usize,
        get_count: fn(&ThreadStatistics) -> usize,
        timeout: Duration,
    ) -> Result<()> {
        let deadline = Instant::now() + timeout;
        loop {
            let count: usize = self.run_command(Command::ReadStatistics).await?.threads.iter().map(get_count).sum();
            if count >= expected_count {
                return Ok(());
            }
            ensure!(Instant::now() < deadline, "the swarm has {count} of {expected_count} {name} after {timeout:?}");
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

impl Drop for SwarmProcess {
    fn drop(&mut self) {
        // Both calls fail only for a process that has already been reaped.
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}
