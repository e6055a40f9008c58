//! One voter, which follows the instructions on its standard input.

use std::io::{self, Read};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use epochwall_consensus::{CommittedEntry, Consensus, ConsensusConfig, SERVICES, SnapshotWriter, StateMachine};
use epochwall_transport::{Endpoint, TransportConfig};
use prometheus_client::registry::Registry;

use crate::{Instruction, Load, format_percentiles, get_store_id};

pub const RUNTIME_DIRECTORY_VARIABLE: &str = "EPOCHWALL_RUNTIME_DIRECTORY";
const SMALL_ENTRY: Bytes = Bytes::from_static(&[1; 256]);

/// An entry's output is the time at which it was applied.
struct Clock {
    state_mib: u64,
}

impl StateMachine for Clock {
    type Output = Instant;

    fn apply(&self, entries: Vec<CommittedEntry>) -> Vec<Instant> {
        vec![Instant::now(); entries.len()]
    }

    fn capture_snapshot(&self) -> SnapshotWriter {
        let (state_mib, chunk) = (self.state_mib, vec![1; 1 << 20]);
        Box::new(move |writer| (0..state_mib).try_for_each(|_| writer.write_all(&chunk)))
    }

    fn restore_snapshot(&self, reader: &mut dyn Read) -> io::Result<()> {
        io::copy(reader, &mut io::sink()).map(drop)
    }
}

#[tokio::main(worker_threads = 4)]
pub async fn run_node(directory: &Path, index: usize, addresses: Vec<String>, state_mib: u64) -> Result<()> {
    let endpoint = Endpoint::new(&TransportConfig::from_directory(directory, get_store_id(index)?.as_str()))?;
    let mut listener = endpoint.listen(addresses[index].parse()?, SERVICES).await?;
    let mut config = ConsensusConfig::new(directory.join(index.to_string()));
    config.runtime_directory = std::env::var_os(RUNTIME_DIRECTORY_VARIABLE).map(Into::into);
    let threshold_mib = config.snapshot_threshold_bytes >> 20;
    let (address, machine) = (addresses[index].clone(), Arc::new(Clock { state_mib }));
    let consensus = Consensus::start(config, endpoint, address, addresses, "unused".to_owned(), machine).await?;
    let acceptor = consensus.clone();
    tokio::spawn(async move {
        loop {
            acceptor.accept_link(listener.accept().await);
        }
    });
    for line in io::stdin().lines() {
        let answer = match serde_json::from_str(&line?)? {
            Instruction::WaitUntilAdmitted => {
                consensus.watch_status().wait_for(|status| status.is_admitted && status.leader.is_some()).await?;
                String::new()
            }
            Instruction::Propose => consensus.propose(SMALL_ENTRY).await.is_ok().to_string(),
            Instruction::TriggerSnapshot => {
                // A voter's threshold is up to 25% above the configured one.
                for _ in 0..threshold_mib * 5 / 4 {
                    consensus.propose(vec![1; 1 << 20].into()).await?;
                }
                String::new()
            }
            Instruction::RunLoad(load) => run_load(&consensus, load).await?,
        };
        println!("{}", serde_json::to_string(&answer)?);
    }
    Ok(())
}

async fn run_load(consensus: &Consensus<Clock>, load: Load) -> Result<String> {
    let first_term = consensus.watch_status().borrow().term;
    let end = Instant::now() + Duration::from_secs(load.seconds);
    let confirmations = tokio::spawn(repeat_until(end, Duration::from_millis(5), consensus.clone(), None));
    let bulk_entry = load.bulk_mib.map(|size_mib| Bytes::from(vec![1; size_mib << 20]));
    let bulk = bulk_entry.map(|entry| tokio::spawn(repeat_until(end, Duration::ZERO, consensus.clone(), Some(entry))));

    // The load is open: a slow commit delays no later proposal. This thread is not one of the runtime's workers.
    let (mut proposals, mut next_arrival) = (Vec::new(), Instant::now());
    while next_arrival < end {
        std::thread::sleep(next_arrival.saturating_duration_since(Instant::now()));
        next_arrival += Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / load.rate);
        let consensus = consensus.clone();
        proposals.push(tokio::spawn(async move {
            let start = Instant::now();
            Some(consensus.propose(SMALL_ENTRY).await.ok()? - start)
        }));
    }
    let mut results = vec![("apply", futures_util::future::try_join_all(proposals).await?)];
    results.push(("confirm", confirmations.await?));
    if let Some(bulk) = bulk {
        results.push(("bulk", bulk.await?));
    }
    let failure_count = results.iter().flat_map(|(_, durations)| durations).filter(|time| time.is_none()).count();
    let format_result =
        |(label, durations): (_, Vec<_>)| format_percentiles(label, durations.into_iter().flatten().collect());
    let mut lines: Vec<_> = results.into_iter().map(format_result).collect();
    let process_status = std::fs::read_to_string("/proc/self/status")?;
    let peak_memory = process_status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or_default().trim();
    lines.push(format!(
        "failures {failure_count}, new terms {}, leader's mean log sync {:.3} ms, leader's peak memory {peak_memory}",
        consensus.watch_status().borrow().term - first_term,
        compute_mean_sync_seconds(consensus)? * 1e3
    ));
    Ok(lines.join("\n"))
}

/// Times proposals of `entry`, or confirmations of leadership without one. A failure is `None`.
async fn repeat_until(
    end: Instant,
    pause: Duration,
    consensus: Consensus<Clock>,
    entry: Option<Bytes>,
) -> Vec<Option<Duration>> {
    let mut durations = Vec::new();
    while let start = Instant::now()
        && start < end
    {
        let has_succeeded = match &entry {
            Some(entry) => consensus.propose(entry.clone()).await.is_ok(),
            None => consensus.confirm_leadership().await.is_ok(),
        };
        durations.push(has_succeeded.then(|| start.elapsed()));
        tokio::time::sleep(pause).await;
    }
    durations
}

fn compute_mean_sync_seconds(consensus: &Consensus<Clock>) -> Result<f64> {
    let (mut registry, mut text) = (Registry::default(), String::new());
    consensus.register_metrics(&mut registry);
    prometheus_client::encoding::text::encode(&mut text, &registry)?;
    let parse_value = |name| text.lines().find_map(|line| line.strip_prefix(name)).unwrap_or_default().parse::<f64>();
    Ok(parse_value("raft_log_sync_seconds_sum ")? / parse_value("raft_log_sync_seconds_count ")?)
}
