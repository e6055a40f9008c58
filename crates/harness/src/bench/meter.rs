//! The CPU time and memory of every process, and the swarm's load, between two readings. A reading disturbs no node.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Instant;

use serde::Serialize;

use crate::cluster::{Node, ProcessUsage, Role, read_node_usage};
use crate::swarm::{Command, Histogram, SwarmProcess, ThreadStatistics};

/// Above this share of the time, a thread's queue is a large part of the latencies.
const SATURATED_BUSY_PERCENT: f64 = 85.0;

#[derive(Clone)]
pub struct Meter {
    pub nodes: Arc<[Node]>,
    pub swarm: Option<Arc<SwarmProcess>>,
}

pub struct Reading {
    time: Instant,
    /// By pid, each with the name under which it is reported.
    processes: BTreeMap<u32, (String, ProcessUsage)>,
    /// Empty without a swarm, or if it did not answer.
    swarm_threads: Vec<ThreadStatistics>,
}

/// The totals of one store node or witness, or of all processes of another role.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Usage {
    cores: f64,
    /// Resident memory that no file backs, at the second reading.
    memory_mib: f64,
}

#[derive(Debug, Serialize)]
pub struct SwarmLoad {
    pub is_saturated: bool,
    /// The share of the time for which a thread had work, whether or not it had a core.
    mean_busy_percent: f64,
    max_busy_percent: f64,
    /// How late the hosts' timers ran.
    lag_p99_ms: f64,
    lag_max_ms: f64,
    /// At the second reading.
    leased_host_count: usize,
    counts: BTreeMap<&'static str, u64>,
}

#[derive(Debug, Default, Serialize)]
pub struct Measurement {
    /// The time between the two readings.
    measured_seconds: f64,
    usage: BTreeMap<String, Usage>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub swarm: Option<SwarmLoad>,
}

pub fn round_figure(value: f64) -> f64 {
    (value * 1000.0).round() / 1000.0
}

impl Meter {
    /// Omits the processes that it cannot read.
    pub async fn take_reading(&self) -> Reading {
        let (time, nodes) = (Instant::now(), self.nodes.clone());
        let own_pids =
            [("driver", Some(std::process::id())), ("swarm", self.swarm.as_ref().map(|swarm| swarm.get_pid()))];
        let read_processes = tokio::task::spawn_blocking(move || {
            let read_own = |(name, pid): (&str, Option<u32>)| Some((name.to_owned(), ProcessUsage::read(pid?)?));
            let name_node = |(node, usage): (&Node, ProcessUsage)| match node.role {
                Role::Store | Role::Witness => (node.id.to_string(), usage),
                role => (format!("{role}s"), usage),
            };
            let mut processes = Vec::from_iter(own_pids.into_iter().filter_map(read_own));
            processes.extend(read_node_usage(&nodes).into_iter().map(name_node));
            processes.into_iter().map(|(name, usage)| (usage.pid, (name, usage))).collect()
        });
        let swarm_threads = match &self.swarm {
            Some(swarm) => swarm.run_command(Command::ReadStatistics).await.unwrap_or_default().threads,
            None => Vec::new(),
        };
        Reading { time, processes: read_processes.await.unwrap_or_default(), swarm_threads }
    }
}

impl Measurement {
    pub fn from_readings(first: &Reading, second: &Reading) -> Self {
        let seconds = (second.time - first.time).as_secs_f64();
        let mut usage = BTreeMap::<_, Usage>::new();
        for (pid, (name, process)) in &second.processes {
            let Some((_, earlier)) = first.processes.get(pid) else { continue };
            let total = usage.entry(name.clone()).or_default();
            total.cores += (process.cpu_seconds - earlier.cpu_seconds) / (process.time - earlier.time).as_secs_f64();
            total.memory_mib += process.memory_mib;
        }
        for total in usage.values_mut() {
            *total = Usage { cores: round_figure(total.cores), memory_mib: total.memory_mib.round() };
        }
        let swarm = SwarmLoad::from_threads(&first.swarm_threads, &second.swarm_threads, seconds);
        Self { measured_seconds: round_figure(seconds), usage, swarm }
    }
}

impl SwarmLoad {
    fn from_threads(first: &[ThreadStatistics], second: &[ThreadStatistics], seconds: f64) -> Option<Self> {
        let (mut busy_percents, mut lags_us, mut counts) = (Vec::new(), Histogram::default(), BTreeMap::new());
        for (first, second) in first.iter().zip(second) {
            busy_percents.push(second.busy_time.saturating_sub(first.busy_time).as_secs_f64() / seconds * 100.0);
            lags_us.merge(&second.lags_us.subtract(&first.lags_us));
            for ((name, earlier), (_, count)) in first.counters.iter_values().zip(second.counters.iter_values()) {
                *counts.entry(name).or_default() += count - earlier;
            }
        }
        let max_busy_percent = busy_percents.iter().copied().reduce(f64::max)?;
        let find_lag_ms = |percent| lags_us.find_percentile(percent).unwrap_or(0) as f64 / 1000.0;
        Some(Self {
            is_saturated: max_busy_percent > SATURATED_BUSY_PERCENT,
            mean_busy_percent: round_figure(busy_percents.iter().sum::<f64>() / busy_percents.len() as f64),
            max_busy_percent: round_figure(max_busy_percent),
            lag_p99_ms: find_lag_ms(99),
            lag_max_ms: find_lag_ms(100),
            leased_host_count: second.iter().map(|thread| thread.leased_host_count).sum(),
            counts,
        })
    }
}

impl fmt::Display for Measurement {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_usage = |(name, usage): (&String, &Usage)| format!("{name} {:.2}/{}", usage.cores, usage.memory_mib);
        writeln!(formatter, "  cores/MiB: {}", Vec::from_iter(self.usage.iter().map(format_usage)).join(", "))?;
        let Some(swarm) = &self.swarm else { return Ok(()) };
        writeln!(
            formatter,
            "  swarm: {}; threads busy {:.0}%, at most {:.0}%; lag p99 {} ms; {:.0} updates/s; {} hosts have a lease",
            if swarm.is_saturated { "SATURATED" } else { "not saturated" },
            swarm.mean_busy_percent,
            swarm.max_busy_percent,
            swarm.lag_p99_ms,
            swarm.counts["updates"] as f64 / self.measured_seconds,
            swarm.leased_host_count
        )
    }
}
