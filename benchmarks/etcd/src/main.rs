//! Replays the rule changes of a `bench fleet` scenario on etcd.
//!
//! Each host is a watcher with its own connection. It watches one key per policy of its VMs, and acknowledges changes
//! by writing its own key. A change is timed from its scheduled time until the driver's watch has seen every holder's
//! acknowledgement. etcd is spared TLS, rule installation, leases, migrations and one process per host.

mod members;
mod rpc;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Parser;
use epochwall_harness::bench::{LatencySummary, sleep_precisely};
use epochwall_harness::workload::{Scenario, ScenarioConfig, Workload, is_wide_change};
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::members::Members;
use crate::rpc::{Connection, KeyRange, Watch};

const VALUE_BYTES: usize = 128;
const INDEX_BYTES: usize = size_of::<usize>();
const CONNECT_CONCURRENCY: usize = 64;
const TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Parser)]
struct Arguments {
    /// The etcd executable
    #[arg(long, default_value = "etcd")]
    etcd: PathBuf,
    #[arg(long)]
    scenario: Scenario,
    #[command(flatten)]
    config: ScenarioConfig,
    /// Give each narrow policy at most this many hosts, which is a lighter load than the scenario's
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    max_narrow_hosts: Option<u32>,
}

struct Change {
    key: String,
    scheduled_time: Duration,
    is_wide: bool,
    awaited_host_count: usize,
    latency: Option<Duration>,
}

/// Returns the changes, and the keys that each host watches.
fn plan_changes(workload: &Workload, max_narrow_hosts: usize) -> (Vec<Change>, BTreeMap<String, Vec<KeyRange>>) {
    let mut holders = HashMap::<_, (usize, BTreeSet<_>)>::new();
    for vm in &workload.vms {
        for policy in &vm.policies {
            let (vm_count, hosts) = holders.entry(policy).or_default();
            *vm_count += 1;
            hosts.insert(&vm.host);
        }
    }
    let mut keys_by_host = BTreeMap::<_, Vec<_>>::new();
    let mut shapes = HashMap::new();
    for (policy_index, policy) in workload.policies.iter().enumerate() {
        let Some((vm_count, hosts)) = holders.get(&policy.id) else { continue };
        let is_wide = is_wide_change(*vm_count, workload.vms.len());
        let host_count = if is_wide { hosts.len() } else { hosts.len().min(max_narrow_hosts) };
        for host in hosts.iter().cycle().skip(policy_index % hosts.len()).take(host_count) {
            let range = KeyRange { key: format!("policy/{}", policy.id), end: String::new() };
            keys_by_host.entry(host.to_string()).or_default().push(range);
        }
        shapes.insert(&policy.id, (is_wide, host_count));
    }
    let changes = workload.events.iter().filter_map(|event| {
        let policy = event.kind.get_policy()?;
        let (is_wide, awaited_host_count) = *shapes.get(policy)?;
        let scheduled_time = Duration::from_millis(event.time_ms);
        Some(Change { key: format!("policy/{policy}"), scheduled_time, is_wide, awaited_host_count, latency: None })
    });
    (changes.collect(), keys_by_host)
}

/// Keeps one acknowledgement in flight; changes that arrive meanwhile share the next one.
async fn run_watcher(host: String, mut connection: Connection, mut watch: Watch) -> Result<()> {
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let read_changes = async {
        loop {
            for value in watch.read_values().await? {
                sender.send(value[..INDEX_BYTES].to_vec())?;
            }
        }
    };
    let write_acknowledgements = async {
        let mut indexes = Vec::new();
        while receiver.recv_many(&mut indexes, usize::MAX).await > 0 {
            // An overloaded etcd refuses writes. A refusal has no effect, so the retry counts once.
            while connection.put_value(format!("ack/{host}"), indexes.concat()).await.is_err() {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            indexes.clear();
        }
        Ok(())
    };
    tokio::select! {
        result = read_changes => result,
        result = write_acknowledgements => result,
    }
}

async fn collect_acknowledgements(
    mut watch: Watch,
    changes: Arc<Mutex<Vec<Change>>>,
    start_time: Instant,
) -> Result<()> {
    let mut remaining_count = changes.lock().len();
    while remaining_count > 0 {
        let values = watch.read_values().await?;
        let mut changes = changes.lock();
        for index in values.iter().flat_map(|value| value.as_chunks().0) {
            let change = &mut changes[usize::from_le_bytes(*index)];
            change.awaited_host_count = change.awaited_host_count.saturating_sub(1);
            if change.awaited_host_count == 0 && change.latency.is_none() {
                change.latency = Some((start_time + change.scheduled_time).elapsed());
                remaining_count -= 1;
            }
        }
    }
    Ok(())
}

async fn send_changes(connection: Connection, schedule: Vec<(Duration, String)>, start_time: Instant) -> Result<()> {
    for (index, (scheduled_time, key)) in schedule.into_iter().enumerate() {
        sleep_precisely(start_time + scheduled_time).await?;
        let (mut connection, mut value) = (connection.clone(), index.to_le_bytes().to_vec());
        value.resize(VALUE_BYTES, 0);
        // A change that etcd refuses is never acknowledged, and so counts as a failure.
        tokio::spawn(async move { connection.put_value(key, value).await });
    }
    Ok(())
}

#[tokio::main(worker_threads = 8)]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let workload = arguments.scenario.generate_workload(&arguments.config)?;
    let (changes, keys_by_host) =
        plan_changes(&workload, arguments.max_narrow_hosts.map_or(usize::MAX, |count| count as usize));
    drop(workload);
    let (watcher_count, watch_count) = (keys_by_host.len(), keys_by_host.values().map(Vec::len).sum::<usize>());
    let narrow_host_counts: Vec<_> =
        changes.iter().filter(|change| !change.is_wide).map(|change| change.awaited_host_count).collect();
    let members = Members::start(&arguments.etcd).await?;
    let urls = &members.client_urls;
    eprintln!("Connecting {watcher_count} watchers with {watch_count} watches");
    let connect_watcher = async |(index, (host, keys)): (usize, (String, Vec<KeyRange>))| {
        let mut connection = Connection::open(&urls[index % urls.len()]).await?;
        let watch = connection.watch_keys(keys).await?;
        anyhow::Ok(run_watcher(host, connection, watch))
    };
    let connections = stream::iter(keys_by_host).enumerate().map(connect_watcher).buffer_unordered(CONNECT_CONCURRENCY);
    let mut watchers: JoinSet<_> = connections.try_collect::<Vec<_>>().await?.into_iter().collect();
    let writer = Connection::open(&urls[0]).await?;
    let mut reader = Connection::open(&urls[0]).await?;
    let acknowledgements = reader.watch_keys(vec![KeyRange { key: "ack/".into(), end: "ack0".into() }]).await?;

    let schedule = changes.iter().map(|change| (change.scheduled_time, change.key.clone())).collect();
    let changes = Arc::new(Mutex::new(changes));
    let start_time = Instant::now() + Duration::from_secs(1);
    let collector = tokio::spawn(collect_acknowledgements(acknowledgements, changes.clone(), start_time));
    tokio::spawn(send_changes(writer, schedule, start_time)).await??;
    if let Ok(result) = tokio::time::timeout(TIMEOUT, collector).await {
        result??;
    }
    if let Some(result) = watchers.try_join_next() {
        result?.context("a watcher failed")?;
    }

    let changes = changes.lock();
    let get_latency = |change: &Change| change.latency.unwrap_or(TIMEOUT).min(TIMEOUT);
    let summarize = |is_wide| {
        LatencySummary::from_latencies(changes.iter().filter(|change| change.is_wide == is_wide).map(get_latency))
    };
    let report = serde_json::json!({
        "watcher_count": watcher_count,
        "watch_count": watch_count,
        "mean_narrow_host_count": narrow_host_counts.iter().sum::<usize>() as f64 / narrow_host_counts.len() as f64,
        "narrow_ack_ms": summarize(false),
        "wide_ack_ms": summarize(true),
        "failed_operations": changes.iter().filter(|change| get_latency(change) == TIMEOUT).count(),
    });
    println!("{report}");
    Ok(())
}
