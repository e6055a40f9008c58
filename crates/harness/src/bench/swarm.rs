//! Starts the swarm of a run, and reports what was simulated.

use std::fmt;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::Result;
use az::SaturatingAs;
use serde::Serialize;

use super::spread::HostSpread;
use crate::cluster::Manifest;
use crate::swarm::{Command, HostPartition, SwarmOptions, SwarmProcess};

const SIMULATED: &str = "A simulated host or relay is the real state machine, with real leases and real links to the store. \
    The links among them are in memory, and they share one copy of each body and merge the edits of a set. They have no index, datapath, connection \
    table or disk, and are not probed. The zones have no delay between them.";

#[derive(Debug, Default, Serialize)]
pub struct SwarmReport {
    simulated: &'static str,
    simulated_host_count: usize,
    simulated_relay_count: usize,
    thread_count: usize,
    real_host_count: usize,
    /// Migrations that got another target, so as not to lead from a real host to a simulated one or back.
    retargeted_migration_count: usize,
    /// From the start of the first simulated host until each had a lease.
    first_leases: HostSpread,
    /// From the first request of the load until each simulated host had opened its last gate.
    pub last_gate_openings: HostSpread,
    /// From each restart of a simulated host until it had a lease and the rules of every VM.
    pub recoveries: HostSpread,
    /// The phases whose latencies may be the swarm's and not the cluster's.
    pub saturated_phase_count: usize,
}

pub fn read_unix_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis().saturating_as()
}

/// Returns once every simulated host has a lease.
pub fn start_swarm(
    binary: &Path,
    manifest: &Manifest,
    partition: &HostPartition,
    options: &SwarmOptions,
) -> Result<(Arc<SwarmProcess>, SwarmReport)> {
    let swarm = SwarmProcess::spawn(binary, manifest, &partition.simulated_hosts, options.swarm_threads)?;
    let mut report = SwarmReport {
        simulated: SIMULATED,
        simulated_host_count: swarm.count_hosts(),
        simulated_relay_count: swarm.iter_relays().count(),
        thread_count: swarm.plan.threads.len(),
        real_host_count: partition.real_hosts.len(),
        retargeted_migration_count: partition.retargeted_migration_count,
        ..SwarmReport::default()
    };
    eprintln!("Starting {} simulated hosts on {} threads", report.simulated_host_count, report.thread_count);
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        swarm.wait_for_relays(&manifest.create_client()?).await?;
        let start_unix_time_ms = read_unix_time_ms();
        swarm.start_hosts().await?;
        let timelines = swarm.run_command(Command::TakeTimelines).await?.timelines;
        report.first_leases = HostSpread::new(&timelines.first_leases, start_unix_time_ms);
        anyhow::Ok(())
    })?;
    Ok((Arc::new(swarm), report))
}

impl fmt::Display for SwarmReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "swarm: {} simulated hosts and {} simulated relays on {} threads; {} real hosts; {} retargeted migrations. {}",
            self.simulated_host_count,
            self.simulated_relay_count,
            self.thread_count,
            self.real_host_count,
            self.retargeted_migration_count,
            self.simulated
        )?;
        writeln!(formatter, "swarm: first lease: {}", self.first_leases)?;
        writeln!(formatter, "swarm: last gate: {}", self.last_gate_openings)?;
        writeln!(formatter, "swarm: recovery after a restart: {}", self.recoveries)?;
        writeln!(formatter, "swarm: saturated in {} phases", self.saturated_phase_count)
    }
}
