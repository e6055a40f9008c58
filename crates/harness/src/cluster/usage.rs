//! CPU time and memory of the nodes on this machine, by role.

use std::collections::{BTreeMap, HashMap};
use std::time::Instant;

use anyhow::Result;
use epochwall_transport::Role;
use procfs::process::Process;
use serde::Serialize;

use super::Node;
use super::process::find_processes;

const BYTES_PER_MIB: f64 = (1 << 20) as f64;

/// CPU is in percent of one core per process. Memory is the proportional set size at the end of the measurement.
#[derive(Clone, Debug, Default, Serialize)]
pub struct RoleUsage {
    pub process_count: usize,
    pub mean_cpu_percent: f64,
    pub max_cpu_percent: f64,
    pub mean_pss_mib: f64,
    pub max_pss_mib: f64,
}

pub struct UsageMeter<'a> {
    nodes: &'a [Node],
    /// By pid: when the process was read, and its CPU seconds until then.
    first_readings: HashMap<i32, (Instant, f64)>,
    start_time: Instant,
}

impl<'a> UsageMeter<'a> {
    pub fn start(nodes: &'a [Node]) -> Result<Self> {
        let read_process = |pid| Some((pid, (Instant::now(), read_cpu_seconds(pid)?)));
        let first_readings =
            find_processes(nodes)?.iter().filter_map(|(_, process)| read_process(process.pid)).collect();
        Ok(Self { nodes, first_readings, start_time: Instant::now() })
    }

    /// Covers the processes that run now.
    pub fn finish(self) -> Result<BTreeMap<Role, RoleUsage>> {
        let measure_cpu_percent = |pid| {
            let (start_time, start_seconds) = self.first_readings.get(&pid).copied().unwrap_or((self.start_time, 0.0));
            Some((read_cpu_seconds(pid)? - start_seconds) / start_time.elapsed().as_secs_f64() * 100.0)
        };
        // Reading memory is slow, so all CPU times are read first.
        let readings: Vec<_> = (find_processes(self.nodes)?.into_iter())
            .filter_map(|(index, process)| {
                Some((self.nodes[index].role, process.pid, measure_cpu_percent(process.pid)?))
            })
            .collect();
        let mut usage_by_role = BTreeMap::<Role, RoleUsage>::new();
        for (role, pid, cpu_percent) in readings {
            let Some(pss_mib) = read_pss_mib(pid) else { continue };
            let usage = usage_by_role.entry(role).or_default();
            usage.process_count += 1;
            usage.mean_cpu_percent += (cpu_percent - usage.mean_cpu_percent) / usage.process_count as f64;
            usage.mean_pss_mib += (pss_mib - usage.mean_pss_mib) / usage.process_count as f64;
            usage.max_cpu_percent = usage.max_cpu_percent.max(cpu_percent);
            usage.max_pss_mib = usage.max_pss_mib.max(pss_mib);
        }
        Ok(usage_by_role)
    }
}

/// One reading of a process. Unlike that of the proportional set size, it does not lock the process's memory map.
pub struct ProcessUsage {
    pub pid: u32,
    pub time: Instant,
    pub cpu_seconds: f64,
    /// Resident memory that no file backs.
    pub memory_mib: f64,
}

impl ProcessUsage {
    pub fn read(pid: u32) -> Option<Self> {
        let process = Process::new(pid.try_into().ok()?).ok()?;
        let pages = process.statm().ok()?;
        let memory_mib = (pages.resident.saturating_sub(pages.shared) * procfs::page_size()) as f64 / BYTES_PER_MIB;
        Some(Self { pid, time: Instant::now(), cpu_seconds: read_cpu_seconds(process.pid)?, memory_mib })
    }
}

/// Covers the nodes that run on this machine and can be read.
pub fn read_node_usage(nodes: &[Node]) -> Vec<(&Node, ProcessUsage)> {
    let processes = find_processes(nodes).unwrap_or_default().into_iter();
    processes
        .filter_map(|(index, process)| Some((&nodes[index], ProcessUsage::read(process.pid.unsigned_abs())?)))
        .collect()
}

/// Reads the process's CPU clock, which counts nanoseconds. `/proc` counts 10 ms ticks, too coarse for an idle agent.
#[allow(unsafe_code)]
fn read_cpu_seconds(pid: i32) -> Option<f64> {
    let mut clock: libc::clockid_t = 0;
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: each call only writes through a pointer to a local variable of the type that it expects.
    let is_read =
        unsafe { libc::clock_getcpuclockid(pid, &mut clock) == 0 && libc::clock_gettime(clock, &mut time) == 0 };
    is_read.then(|| time.tv_sec as f64 + time.tv_nsec as f64 / 1e9)
}

fn read_pss_mib(pid: i32) -> Option<f64> {
    let rollup = Process::new(pid).ok()?.smaps_rollup().ok()?;
    Some(*rollup.memory_map_rollup.0.first()?.extension.map.get("Pss")? as f64 / BYTES_PER_MIB)
}

impl std::fmt::Display for RoleUsage {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "{} processes; CPU mean {:.3}%, max {:.3}% of a core; PSS mean {:.1} MiB, max {:.1} MiB",
            self.process_count, self.mean_cpu_percent, self.max_cpu_percent, self.mean_pss_mib, self.max_pss_mib
        )
    }
}
