//! One check, from starting or finding a cluster to the report.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use az::SaturatingAs;
use clap::value_parser;
use epochwall_harness::cluster::{ClusterConfig, LocalCluster, Manifest, NodeOptions, Role, wait_until_ready};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use tokio::task::block_in_place;

use crate::faults::{
    FakeClocks, FaultKind, FaultLog, block_file_size_signal, check_stall_support, check_zone_support, inject_faults,
    select_kinds,
};
use crate::flow_logs::{add_flow_log, record_flow_logs};
use crate::history::{FORMAT_VERSION, History, Promise, Record, Recorder, Settings};
use crate::judge::{Report, judge_history};
use crate::load::{Load, LoadSettings};

const HISTORY_FILE: &str = "history.jsonl";
/// A cold move during a migration needs a third host.
const MIN_HOST_COUNT: u16 = 3;
const SECONDS_PER_FAULT: u64 = 7;
/// An agent writes its flow records every 20 ms.
const FLOW_LOG_DELAY: Duration = Duration::from_secs(1);
const MAX_THREAD_COUNT: usize = 6;

#[derive(Debug, clap::Args)]
pub struct CheckOptions {
    /// Drive the running cluster whose cluster.json is in this directory, and inject no faults
    #[arg(long, value_name = "DIRECTORY", conflicts_with_all = ["faults", "fault_kinds", "faketime_library", "stores", "relays", "zones", "NodeOptions"])]
    cluster: Option<PathBuf>,
    /// With --cluster: judge P6 too, because no host will fail or be cut off
    #[arg(long, requires = "cluster")]
    expect_no_drops: bool,
    /// With --cluster: judge every promise, given the faults that another tool appends to this file
    #[arg(long, value_name = "FILE", requires = "cluster", conflicts_with_all = ["expect_no_drops", "duration"])]
    fault_log: Option<PathBuf>,
    /// With --cluster: also change the list of fleet policies, which applies to every VM of the cluster
    #[arg(long = "fleet-policies", requires = "cluster")]
    has_fleet_policies: bool,
    /// Judge a saved history.jsonl instead of running
    #[arg(long, value_name = "FILE", conflicts_with_all = ["cluster", "directory", "duration", "faults", "hosts", "seed"])]
    history: Option<PathBuf>,
    /// Keep the history and the nodes' logs here [default: a temporary directory, kept only after a violation]
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: Option<PathBuf>,
    /// Number of hosts; with --cluster, the size of the sample that gets VMs
    #[arg(long, default_value_t = 24, value_parser = value_parser!(u16).range(i64::from(MIN_HOST_COUNT)..=10_000))]
    hosts: u16,
    /// Number of store nodes
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u8).range(3..=7))]
    stores: u8,
    /// Number of relays
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u8).range(1..))]
    relays: u8,
    /// Number of zones, which then also fail as a whole
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u8).range(3..=9))]
    zones: Option<u8>,
    /// Duration of the load; it is extended until the last fault has ended
    #[arg(long, value_name = "SECONDS", default_value_t = 60, value_parser = value_parser!(u64).range(1..=86_400))]
    duration: u64,
    /// Number of faults [default: one for every 7 seconds]
    #[arg(long, value_name = "COUNT")]
    faults: Option<u16>,
    /// Inject only these kinds of fault, such as kill:leader,pause:source:cutover [default: all]
    #[arg(long, value_name = "KINDS", value_delimiter = ',')]
    fault_kinds: Vec<String>,
    /// Also step the nodes' wall clocks, by preloading this copy of libfaketimeMT.so.1
    #[arg(long, value_name = "FILE")]
    faketime_library: Option<PathBuf>,
    /// Slew the nodes' clocks by 8.3% instead of stepping them
    #[arg(long = "slew-clocks", requires = "faketime_library")]
    are_clocks_slewed: bool,
    /// Seed of the load and the faults [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// How long the cluster may take to recover from each fault, and after the last
    #[arg(long, value_name = "SECONDS", default_value_t = 60, value_parser = value_parser!(u64).range(1..=86_400))]
    recovery_timeout: u64,
    #[command(flatten)]
    node_options: NodeOptions,
}

/// `binary` is the `epochwall` executable. Progress goes to standard error.
pub fn run_check(binary: &Path, options: &CheckOptions) -> Result<Report> {
    if let Some(path) = &options.history {
        return judge_file(path);
    }
    let mut fault_kinds = select_kinds(&options.fault_kinds)?;
    let mut temporary_directory = tempfile::Builder::new().prefix("epochwall-check-").tempdir()?;
    let directory = options.directory.clone().unwrap_or_else(|| temporary_directory.path().to_owned());
    std::fs::create_dir_all(&directory).with_context(|| format!("cannot create {}", directory.display()))?;
    let path = directory.join(HISTORY_FILE);
    ensure!(!path.exists(), "{} already exists; use a new --dir", path.display());

    let clocks = options
        .faketime_library
        .as_ref()
        .map(|library| FakeClocks::create(library, &directory, options.are_clocks_slewed))
        .transpose()?;
    let (manifest, cluster) = match &options.cluster {
        Some(cluster_directory) => (Manifest::read(cluster_directory)?, None),
        None => {
            let config = ClusterConfig::new(options.stores.into(), options.relays.into(), options.hosts.into());
            let config = ClusterConfig { options: options.node_options.clone(), ..config.with_proxies() };
            let config = config.with_zones(options.zones)?;
            check_zone_support(&mut fault_kinds, &config, !options.fault_kinds.is_empty())?;
            block_file_size_signal()?;
            let log_directory = std::path::absolute(&directory)?;
            let edit_node = |node: &mut _| {
                clocks.iter().for_each(|clocks| clocks.add_environment(node));
                add_flow_log(node, &log_directory);
            };
            let cluster = LocalCluster::start_with_node_edits(binary, &directory, &config, edit_node)?;
            clocks.iter().try_for_each(|clocks| clocks.check_preloaded(&cluster))?;
            check_stall_support(&cluster, &mut fault_kinds, !options.fault_kinds.is_empty())?;
            (cluster.get_manifest().clone(), Some(cluster))
        }
    };
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(get_thread_count()?).enable_all().build()?;
    runtime.block_on(record_history(options, &manifest, cluster.as_ref(), clocks.as_ref(), &fault_kinds, &path))?;
    drop((runtime, cluster));

    let report = judge_file(&path)?;
    if options.directory.is_some() || report.get_violation_count() > 0 {
        temporary_directory.disable_cleanup(options.directory.is_none());
        eprintln!("The history is in {}.", path.display());
    }
    Ok(report)
}

fn get_thread_count() -> Result<usize> {
    Ok(std::thread::available_parallelism()?.get().clamp(2, MAX_THREAD_COUNT))
}

fn judge_file(path: &Path) -> Result<Report> {
    let history = History::read(path)?;
    eprintln!(
        "Judging {} writes, {} reads and {} probes.",
        history.writes.len(),
        history.reads.len(),
        history.probes.len()
    );
    // Each thread holds the model of one shard, so their number bounds the memory.
    let threads = rayon::ThreadPoolBuilder::new().num_threads(get_thread_count()?).build()?;
    Ok(threads.install(|| judge_history(history)))
}

async fn record_history(
    options: &CheckOptions,
    manifest: &Manifest,
    cluster: Option<&LocalCluster>,
    clocks: Option<&FakeClocks>,
    fault_kinds: &[FaultKind],
    path: &Path,
) -> Result<()> {
    let seed = options.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let agents = manifest.iter_nodes(Role::Agent).filter(|node| node.probe_address.is_some());
    let hosts =
        agents.map(|node| node.id.clone()).choose_multiple(&mut StdRng::seed_from_u64(seed), options.hosts.into());
    let host_count = hosts.len();
    ensure!(
        host_count >= MIN_HOST_COUNT.into(),
        "the check needs {MIN_HOST_COUNT} hosts with a probe port, not {host_count}"
    );
    let fault_log = options.fault_log.as_deref().map(FaultLog::create).transpose()?;
    if fault_log.is_some() {
        eprintln!("Waiting for {} nodes to join.", manifest.nodes.len());
        block_in_place(|| wait_until_ready(manifest))?;
    }
    let lease_ms = manifest.create_client()?.get_cluster().await?.lease.duration_ms;
    let settings = Settings {
        format_version: FORMAT_VERSION,
        unix_time_ms: SystemTime::UNIX_EPOCH.elapsed()?.as_millis().saturating_as::<u64>(),
        seed,
        host_count,
        lease_ms,
        are_clocks_slewed: options.are_clocks_slewed,
        are_faults_known: cluster.is_some() || options.expect_no_drops || fault_log.is_some(),
    };
    let (recorder, writer) = Recorder::create(path, settings)?;
    let settings = LoadSettings {
        hosts,
        seed,
        lease: Duration::from_millis(lease_ms),
        recovery_timeout: Duration::from_secs(options.recovery_timeout),
        owns_cluster: cluster.is_some(),
        has_fleet_policies: cluster.is_some() || options.has_fleet_policies,
    };
    let load = Load::new(manifest, recorder, settings).await?;
    eprintln!("Running the load on {host_count} hosts with seed {seed}.");
    let mut fault_log_result = Ok(());
    let duration = Duration::from_secs(options.duration);
    match cluster {
        Some(cluster) => {
            let fault_count = options.faults.map_or((options.duration / SECONDS_PER_FAULT) as usize, usize::from);
            let run_load = load.run_during(inject_faults(cluster, &load, fault_kinds, fault_count, duration));
            match clocks.filter(|_| !options.are_clocks_slewed) {
                Some(clocks) => tokio::select! {
                    result = run_load => result?,
                    Err(error) = clocks.step_continuously(manifest, &load) => return Err(error),
                },
                None => run_load.await?,
            }
            if let Err(error) = cluster.check_running() {
                load.recorder.report_violation(Promise::Recovery, format!("{error:#}"));
            }
            tokio::time::sleep(FLOW_LOG_DELAY).await;
            record_flow_logs(manifest, path.parent().expect("the history is in a directory"), &load.recorder)?;
        }
        None => match fault_log {
            Some(log) => load.run_during(async { fault_log_result = log.follow(&load, manifest).await }).await?,
            None => load.run_during(tokio::time::sleep(duration)).await?,
        },
    }
    // Without every fault the history cannot be judged, so it gets no end record.
    let result = fault_log_result.and_then(|()| {
        load.recorder.append(Record::End(load.recorder.read_clock()));
        let result = writer.join().map_err(|_| anyhow!("the history writer panicked"))?;
        result.with_context(|| format!("cannot write {}", path.display()))?;
        load.recorder.print_progress(&format!("saved {}", path.display()));
        Ok(())
    });
    if cluster.is_none()
        && let Err(error) = load.delete_objects().await
    {
        eprintln!("warning: the check's VMs, policies and sets, named check-*, were not all deleted: {error:#}");
    }
    result
}
