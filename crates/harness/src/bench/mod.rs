//! The fleet benchmark: loads a workload into a cluster, replays its events open-loop, and checks the probes.

mod driver;
mod drops;
mod faults;
mod fleet;
mod history;
mod hops;
mod load;
mod meter;
mod migration;
mod packets;
mod phases;
mod probing;
mod report;
mod requests;
mod schedule;
mod spread;
mod swarm;
mod timer;
mod verify;

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use epochwall_client::Client;
use epochwall_policy::Id;

use self::driver::Driver;
use self::drops::{Drops, ProbationMonitor, read_drop_counters};
use self::faults::Faults;
use self::load::TenantTokens;
use self::meter::{Measurement, Meter};
use self::phases::PhaseReports;
pub use self::report::{LatencySummary, Report};
use self::schedule::Schedule;
use self::spread::HostSpread;
pub use self::timer::sleep_precisely;
use crate::cluster::{
    ClusterConfig, LocalCluster, MIN_RELAY_COUNT, Manifest, NodeOptions, Role, UsageMeter, count_default_relays,
    list_zones, wait_until_ready,
};
use crate::probe::Prober;
use crate::swarm::{Command, HostPartition, Statistics, SwarmOptions};
use crate::workload::{Host, Workload, get_tenant};

/// The driver needs about one core at 8,000 events per second. More threads than these would only add wake-ups.
const EVENTS_PER_SECOND_PER_THREAD: usize = 2500;
const MIN_THREAD_COUNT: usize = 4;
/// Bounds the reads after the replay, so that a store that has collapsed is still reported.
const FINAL_READ_TIMEOUT: Duration = Duration::from_secs(120);
const READ_BACK_POLICY_COUNT: usize = 200;

#[derive(Clone, Debug, clap::Args)]
pub struct BenchConfig {
    /// Drive the running cluster whose cluster.json is in this directory, instead of starting one
    #[arg(long, value_name = "DIRECTORY", conflicts_with_all = [
        "directory", "stores", "relays", "lease_ms", "max_lease_ms", "witnesses", "store_arguments", "relay_arguments", "agent_arguments"
    ])]
    pub cluster: Option<PathBuf>,
    /// Keep the data and logs of the started cluster in this new directory
    #[arg(long = "dir", value_name = "DIRECTORY")]
    pub directory: Option<PathBuf>,
    /// Number of store nodes to start
    #[arg(long, default_value_t = 3)]
    pub stores: u8,
    /// Number of relays to start [default: one per 1,000 hosts, at least 2 in each zone]
    #[arg(long)]
    pub relays: Option<u8>,
    #[command(flatten)]
    pub options: NodeOptions,
    #[command(flatten)]
    pub swarm: SwarmOptions,
    /// Hosts, racks or machines that get faults from outside, so that their dropped traffic is not counted
    #[arg(long, value_delimiter = ',', value_name = "NAME")]
    pub faulty: Vec<String>,
    /// An operation fails if it has not finished this long after its scheduled time
    #[arg(long, default_value_t = epochwall_client::DEFAULT_TIMEOUT_MS,
        value_parser = clap::value_parser!(u64).range(1..=epochwall_client::MAX_TIMEOUT_MS))]
    pub timeout_ms: u64,
    /// VMs to probe after a narrow change; a wide change gets 16 times as many
    #[arg(long, default_value_t = 4)]
    pub probes_per_change: u16,
    /// Set every tenant's rate quota to this, instead of leaving the store's default
    #[arg(long, value_name = "RATE", value_parser = clap::value_parser!(u32).range(1..))]
    pub tenant_changes_per_second: Option<u32>,
    /// Also report latencies per window of this length
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    pub window: Option<u32>,
    /// Write one JSON line per operation to this file
    #[arg(long, value_name = "FILE")]
    pub samples: Option<PathBuf>,
}

/// Runs `workload`, printing progress to standard error. `binary` is the `epochwall` executable.
pub fn run_benchmark(binary: &Path, mut workload: Workload, config: &BenchConfig) -> Result<Report> {
    epochwall_transport::reserve_file_descriptors().context("cannot raise the open file limit")?;
    let partition =
        config.swarm.has_swarm.then(|| HostPartition::new(&mut workload, config.swarm.real_hosts)).transpose()?;
    let schedule = Schedule::compile(&workload)?;
    let create_file =
        |path: &PathBuf| std::fs::File::create(path).with_context(|| format!("cannot create {}", path.display()));
    let samples_file = config.samples.as_ref().map(create_file).transpose()?;
    let start_time = Instant::now();
    let real_hosts = partition.as_ref().map_or(&workload.hosts, |partition| &partition.real_hosts);
    let (manifest, local_cluster) = connect_or_start(binary, &workload, real_hosts, config)?;
    let start_swarm = |partition| swarm::start_swarm(binary, &manifest, partition, &config.swarm);
    let (swarm, mut swarm_report) = partition.as_ref().map(start_swarm).transpose()?.unzip();
    let phase_meter = Meter { nodes: manifest.nodes.clone().into(), swarm: swarm.clone() };
    let take_swarm_statistics = async || match &swarm {
        Some(swarm) => swarm.run_command(Command::TakeTimelines).await,
        None => Ok(Statistics::default()),
    };
    let start_seconds = start_time.elapsed().as_secs_f64();
    let faults = Faults::new(&workload, &manifest, local_cluster.clone(), swarm.clone(), &config.faulty)?;
    eprintln!(
        "Loading {} policies with {} rules, and {} VMs on {} hosts",
        workload.policies.len(),
        workload.count_rules(),
        workload.vms.len(),
        workload.hosts.len()
    );
    let workload = Arc::new(workload);
    let check_nodes = || local_cluster.as_deref().map_or(Ok(()), LocalCluster::check_running);
    // Encoding the rules takes every core, so loading has a runtime of its own.
    let loaded = tokio::runtime::Runtime::new()?.block_on(async {
        let client = manifest.create_client()?;
        let (dropped_before_load, monitor) = (read_drop_counters(&client).await?, ProbationMonitor::start(&client));
        let first_reading = phase_meter.take_reading().await;
        let (times, tokens) = load::load_fleet(&manifest, &workload, swarm.as_deref(), config).await?;
        let usage = Measurement::from_readings(&first_reading, &phase_meter.take_reading().await);
        if let Some(report) = &mut swarm_report {
            let openings = take_swarm_statistics().await?.timelines.last_gate_openings;
            report.last_gate_openings = HostSpread::new(&openings, times.load_start_unix_time_ms);
        }
        anyhow::Ok((dropped_before_load, monitor.finish().await, times, usage, tokens))
    });
    check_nodes()?;
    let (dropped_before_load, load_probation_hosts, load_times, load_usage, tokens) = loaded?;

    let create_runtime =
        |thread_count| tokio::runtime::Builder::new_multi_thread().worker_threads(thread_count).enable_all().build();
    let thread_count = workload.count_peak_events(1000).div_ceil(EVENTS_PER_SECOND_PER_THREAD);
    let runtime = create_runtime(thread_count.min(std::thread::available_parallelism()?.get()).max(MIN_THREAD_COUNT))?;
    let background_runtime = create_runtime(MIN_THREAD_COUNT)?;
    let mut report = runtime.block_on(async {
        let client = manifest.create_client()?;
        wait_for_renewals(&client).await?;
        let dropped_before = read_drop_counters(&client).await?;
        let load_drops = Drops::from_counters(&dropped_before_load, &dropped_before, |host| !faults.is_faulty(host));
        let load_dropped_seconds = load_drops.get_total_seconds();
        let probation_monitor = ProbationMonitor::start(&client);
        client.open_connection().await?;
        let tenant_clients = create_tenant_clients(&manifest, &workload, &client, &tokens)?;
        let prober = Prober::new(&manifest).await?;
        eprintln!(
            "Every gate is open after {:.1} s, with {load_dropped_seconds:.3} dropped VM-seconds. Replaying {} events",
            load_times.load_seconds,
            workload.events.len()
        );
        let meter = UsageMeter::start(&manifest.nodes)?;
        let driver =
            Arc::new(Driver::new(workload.clone(), schedule, client.clone(), tenant_clients, prober, faults, config)?);
        let cpu_seconds_before = read_own_cpu_seconds();
        let phase_records =
            tokio::spawn(driver.clone().replay_events(background_runtime.handle().clone(), phase_meter)).await??;
        let cpu_share = (read_own_cpu_seconds() - cpu_seconds_before)
            / driver.start_time.elapsed().max(Duration::from_secs(1)).as_secs_f64();
        let usage = meter.finish().unwrap_or_default();
        let swarm_statistics = take_swarm_statistics().await;

        let history = std::mem::take(&mut *driver.history.lock());
        if let Some(file) = samples_file {
            history.write_samples(file).context("cannot write the samples")?;
        }
        let mut findings = verify::verify_history(&workload, &history);
        let mut report = Report::new(&workload, &history, config.window, driver.start_unix_time_ms);
        (report.usage, report.driver_cpu_percent) = (usage, cpu_share * 100.0);
        (report.load_dropped_vm_seconds, report.load_drops) = (load_dropped_seconds, load_drops);
        report.load_probation_host_count = load_probation_hosts.len();
        let swarm_statistics = swarm_statistics.unwrap_or_else(|error| {
            report.crashed_node_count += 1;
            eprintln!("error: {error:#}");
            Statistics::default()
        });
        findings.record_content_mismatches(swarm_statistics.content_mismatch_count);
        let timelines = &swarm_statistics.timelines;
        swarm_report.iter_mut().for_each(|report| report.recoveries = HostSpread::new(&timelines.recovery_times_ms, 0));
        report.phases =
            PhaseReports::new(phase_records, &history.samples, timelines, driver.start_unix_time_ms).await?;
        // A workload may end with a store outage, and its latencies are still worth reporting.
        let read_final_state = async {
            wait_for_renewals(&client).await?;
            let dropped_after = read_drop_counters(&client).await?;
            let probation_hosts = probation_monitor.finish().await;
            report.probation_host_count = probation_hosts.len();
            report.healthy_probation_host_count =
                probation_hosts.iter().filter(|host| !driver.faults.is_faulty(host)).count();
            findings.read_back_policies(&client, READ_BACK_POLICY_COUNT).await?;
            report.record_dropped_seconds(&dropped_before, &dropped_after, |host| !driver.faults.is_faulty(host));
            load::revoke_tokens(&client, &tokens).await
        };
        if let Err(error) = async { tokio::time::timeout(FINAL_READ_TIMEOUT, read_final_state).await? }.await {
            eprintln!("warning: the store did not answer after the run: {error:#}");
        }
        report.record_findings(findings);
        anyhow::Ok(report)
    })?;
    while let Err(error) = check_nodes() {
        report.crashed_node_count += 1;
        eprintln!("error: {error:#}");
    }
    (report.start_seconds, report.load, report.load_usage) = (start_seconds, load_times, load_usage);
    if let Some(swarm_report) = &mut swarm_report {
        let loads = report.phases.phases.iter().filter_map(|phase| phase.measurement.swarm.as_ref());
        swarm_report.saturated_phase_count = loads.filter(|load| load.is_saturated).count();
    }
    report.swarm = swarm_report;
    Ok(report)
}

fn connect_or_start(
    binary: &Path,
    workload: &Workload,
    real_hosts: &[Host],
    config: &BenchConfig,
) -> Result<(Manifest, Option<Arc<LocalCluster>>)> {
    if let Some(directory) = &config.cluster {
        let manifest = Manifest::read(directory)?;
        let agents: HashMap<_, _> = manifest.iter_nodes(Role::Agent).map(|node| (&node.id, node)).collect();
        for host in &workload.hosts {
            ensure!(agents.contains_key(&host.id), "the cluster of {} hosts has no host \"{}\"", agents.len(), host.id);
        }
        ensure!(!workload.has_faults(), "fault events need a cluster that the benchmark starts; omit --cluster");
        wait_until_ready(&manifest)?;
        return Ok((manifest, None));
    }
    let relay_count = config.relays.map_or(count_default_relays(real_hosts), usize::from);
    // A real agent would turn to the simulated relays, which it cannot reach.
    let min_relay_count = if config.swarm.has_swarm { MIN_RELAY_COUNT * list_zones(real_hosts).len() } else { 0 };
    ensure!(relay_count >= min_relay_count, "--relays {relay_count} is below the {min_relay_count} that --swarm needs");
    let cluster_config = ClusterConfig {
        store_count: config.stores.into(),
        relay_count,
        hosts: real_hosts.to_vec(),
        options: config.options.clone(),
        has_proxies: workload.has_partitions(),
    };
    eprintln!(
        "Starting {} stores, {} relays and {} agents",
        config.stores,
        cluster_config.relay_count,
        real_hosts.len()
    );
    let cluster = match &config.directory {
        Some(directory) => LocalCluster::start_in(binary, directory, &cluster_config)?,
        None => LocalCluster::start(binary, &cluster_config)?,
    };
    Ok((cluster.get_manifest().clone(), Some(Arc::new(cluster))))
}

/// Returns clients that share the connections of `client`. Tenants that send deliberate overload get a pool of their own,
/// because in production they could not occupy another tenant's connections.
fn create_tenant_clients(
    manifest: &Manifest,
    workload: &Workload,
    client: &Client,
    tokens: &TenantTokens,
) -> Result<HashMap<Id, Client>> {
    let overload_events = workload.events.iter().filter(|event| event.is_overload);
    let overloading: HashSet<_> = overload_events.filter_map(|event| get_tenant(event.kind.get_policy()?)).collect();
    let mut clients = HashMap::new();
    for (tenant, token) in tokens {
        let base = if overloading.contains(tenant) { manifest.create_client()? } else { client.clone() };
        clients.insert(tenant.clone(), base.with_token(&token.secret)?);
    }
    Ok(clients)
}

/// Waits until every live host has reported its counter, which it does when it renews, five times per lease.
async fn wait_for_renewals(client: &Client) -> Result<()> {
    let lease = Duration::from_millis(client.get_cluster().await?.lease.duration_ms);
    tokio::time::sleep(lease / 4).await;
    Ok(())
}

fn read_own_cpu_seconds() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}
