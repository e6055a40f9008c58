//! `epochwall bench pipeline`: the production workers on a simulated host. `docs/packets.md` describes the method.

mod changes;
mod comparison;
mod denied_flood;
mod flow_logging;
mod host;
mod workload;

use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use az::Az;
use changes::ChangeStream;
use clap::{ValueEnum, value_parser};
use comparison::{SLICE, Usage, compare_hosts};
use epochwall_policy::{MAX_POLICIES_PER_VM, MAX_SET_RULES_PER_POLICY};
use host::Host;
use serde::Serialize;
use serde_json::{Map, Value, json};
use workload::{VM_COUNT, Workload};

use crate::filter::BATCH_SIZE;
use crate::ports::synthetic::Trace;
use crate::{ConnectionTable, DatapathConfig, VmCounters};

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Scenario {
    /// Established connections with skewed popularity
    Steady,
    /// Every packet opens a connection and evicts another
    NewConnections,
    /// Steady, during 300 one-rule changes per second to random policies and replacements of the 20,000-rule policy
    Changes,
    /// As changes, but every change is to the policy that all VMs try first
    SharedChanges,
    /// As shared-changes, but each changed rule covers all addresses and destination ports
    WideChanges,
    /// As changes, but each change removes and adds again an allow rule, so its connections are searched again
    MatchingChanges,
    /// As changes, but every change is to the 20,000-rule policy
    LargeChanges,
    /// As shared-changes, but each change replaces the whole policy, so every connection is searched again
    SharedReplacements,
    /// Steady on both hosts: the measurement error of the other comparisons
    OrdinaryNeighbor,
    /// Steady, except that one VM has 16 hostile policies of 20,000 rules
    HostileNeighbor,
    /// Steady, except that the packets of one VM miss 1,000 rules with a set each
    ManySetsNeighbor,
    /// Steady, except that one VM has 16 policies of 4,096 rules whose sets no index can rule out
    HostileSetsNeighbor,
    /// Steady, except that one VM receives a connection flood
    FloodedNeighbor,
    /// Every packet is a denied SYN, with and without the drop log
    DeniedFlood,
    /// Steady, while one VM opens 10,000 connections per second, with and without a flow log
    LoggedFlows,
    /// Export and import of 1,000 and 100,000 connections
    Transfer,
}

#[derive(clap::Args, Clone, Debug)]
pub struct PipelineBenchmark {
    /// What to measure [default: everything]
    #[arg(long, value_delimiter = ',')]
    pub scenario: Vec<Scenario>,
    /// Use IPv6 rules and packets
    #[arg(long)]
    pub ipv6: bool,
    /// Number of worker threads
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u16).range(1..=VM_COUNT as i64))]
    pub workers: u16,
    /// Pin the workers to these CPUs
    #[arg(long, value_delimiter = ',', value_name = "CPU,...")]
    pub worker_cpus: Vec<usize>,
    /// Number of connections, over all 20 VMs
    #[arg(long, default_value_t = 1_000_000, value_parser = value_parser!(u32).range(1000..=10_000_000))]
    pub flows: u32,
    /// Length of each measurement
    #[arg(long, default_value_t = 1000, value_parser = value_parser!(u64).range(1..))]
    pub duration_ms: u64,
    /// Number of measurements per scenario
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u16).range(1..))]
    pub repeats: u16,
    /// Seed of the rules and packets
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

#[derive(Serialize)]
struct Summary {
    min: f64,
    p50: f64,
    p99: f64,
    max: f64,
}

/// `samples` must not be empty.
#[expect(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "a cast from a float saturates")]
fn summarize(samples: impl IntoIterator<Item = f64>) -> Summary {
    let mut samples: Vec<f64> = samples.into_iter().collect();
    samples.sort_by(f64::total_cmp);
    let get_quantile = |quantile: f64| {
        (samples[((samples.len() as f64 * quantile).ceil() as usize).max(1) - 1] * 1000.0).round() / 1000.0
    };
    Summary { min: get_quantile(0.0), p50: get_quantile(0.5), p99: get_quantile(0.99), max: get_quantile(1.0) }
}

fn get_elapsed_microseconds(start: Instant) -> f64 {
    start.elapsed().as_secs_f64() * 1e6
}

impl PipelineBenchmark {
    /// Returns the figures of each scenario by its name. Fails if any packet gets a wrong verdict.
    pub fn run(&self) -> anyhow::Result<Map<String, Value>> {
        let scenarios = if self.scenario.is_empty() { Scenario::value_variants() } else { &self.scenario };
        let run_scenario = |scenario: &Scenario| {
            let name = scenario.to_possible_value().expect("no scenario is hidden").get_name().replace('-', "_");
            Ok((name, self.run_scenario(*scenario)?))
        };
        scenarios.iter().map(run_scenario).collect()
    }

    fn run_scenario(&self, scenario: Scenario) -> anyhow::Result<Value> {
        let mut workload = Workload::generate(self.ipv6, self.seed);
        let mut config =
            DatapathConfig { workers: self.workers, worker_cpus: self.worker_cpus.clone(), ..Default::default() };
        let flow_count = self.flows as usize / VM_COUNT;
        match scenario {
            Scenario::Transfer => return self.measure_transfers(&config, &workload),
            Scenario::DeniedFlood => return self.measure_drop_logging(&config, &workload),
            Scenario::LoggedFlows => return self.measure_flow_logging(&config),
            Scenario::HostileNeighbor => workload.make_first_vm_hostile(self.seed),
            Scenario::ManySetsNeighbor => workload.give_first_vm_sets(1, 1000, false),
            Scenario::HostileSetsNeighbor => {
                workload.give_first_vm_sets(MAX_POLICIES_PER_VM, MAX_SET_RULES_PER_POLICY, true)
            }
            Scenario::NewConnections => config.connections.max_connections = flow_count.az::<u32>(),
            _ => {}
        }
        if scenario != Scenario::NewConnections {
            config.connections.max_connections = config.connections.max_connections.max(2 * flow_count.az::<u32>());
        }
        let mut host = Host::start(&config, &workload, self.seed, |number, vm, random| match (scenario, number) {
            (Scenario::NewConnections, _) => workload.generate_opening_trace(vm, flow_count, BATCH_SIZE, random),
            (Scenario::FloodedNeighbor, 0) => {
                workload.generate_opening_trace(vm, config.connections.max_connections as usize / 2, BATCH_SIZE, random)
            }
            (Scenario::HostileNeighbor, 0) => workload.generate_hostile_trace(vm, random),
            (Scenario::ManySetsNeighbor | Scenario::HostileSetsNeighbor, 0) => {
                workload.generate_nonmember_trace(vm, random)
            }
            _ => workload.generate_established_trace(vm, flow_count, random),
        })?;
        let report = if matches!(scenario, Scenario::Steady | Scenario::NewConnections) {
            self.measure_rate(&mut host)
        } else {
            let workload = Workload::generate(self.ipv6, self.seed);
            let mut reference = Host::start(&config, &workload, self.seed, |_, vm, random| {
                workload.generate_established_trace(vm, flow_count, random)
            })?;
            let report = match scenario {
                Scenario::OrdinaryNeighbor
                | Scenario::HostileNeighbor
                | Scenario::ManySetsNeighbor
                | Scenario::HostileSetsNeighbor
                | Scenario::FloodedNeighbor => self.measure_fairness(&mut reference, &mut host),
                _ => self.measure_changes(&mut reference, &mut host, scenario),
            };
            reference.finish()?;
            report
        };
        host.finish()?;
        Ok(report)
    }

    fn get_duration(&self) -> Duration {
        Duration::from_millis(self.duration_ms)
    }

    fn measure_rate(&self, host: &mut Host<'_>) -> Value {
        let rates = summarize((0..self.repeats).map(|_| {
            let mut usage = Usage::default();
            host.measure_usage(&mut usage, |_| thread::sleep(self.get_duration()));
            usage.get_rate(0..VM_COUNT)
        }));
        let counters: Vec<_> = host.gates.iter().map(|gate| gate.connections.get_counters()).collect();
        let created_count: u64 = counters.iter().map(|counters| counters.created_connections).sum();
        let packet_count: u64 = counters.iter().map(VmCounters::get_packet_count).sum();
        json!({
            "packets_per_second": rates,
            "connections": counters.iter().map(|counters| counters.connections).sum::<u64>(),
            "new_connection_share": (created_count as f64 / packet_count as f64 * 1000.0).round() / 1000.0,
        })
    }

    fn measure_changes(&self, reference: &mut Host<'_>, host: &mut Host<'_>, scenario: Scenario) -> Value {
        let mut changes = ChangeStream::new(scenario, self.seed);
        let rates: Vec<_> = (0..self.repeats)
            .map(|_| compare_hosts(reference, host, self.get_duration(), |host| changes.apply_changes(host)))
            .map(|usages| usages.map(|usage| usage.get_rate(0..VM_COUNT)))
            .collect();
        json!({
            "packets_per_second": summarize(rates.iter().map(|[_, rate]| *rate)),
            "ratio_to_steady": summarize(rates.iter().map(|[steady_rate, rate]| rate / steady_rate)),
            "change_count": changes.latencies.len(),
            "change_us": summarize(changes.latencies),
        })
    }

    /// Compares the worker time and the rate of every VM but the first with those on `reference`.
    fn measure_fairness(&self, reference: &mut Host<'_>, host: &mut Host<'_>) -> Value {
        let usages: Vec<_> = (0..self.repeats)
            .map(|_| compare_hosts(reference, host, self.get_duration(), |_| thread::sleep(SLICE)))
            .collect();
        let summarize_lowest = |get_ratio: &dyn Fn(&[Usage; 2], usize) -> f64| {
            summarize(usages.iter().map(|pair| (1..VM_COUNT).map(|vm| get_ratio(pair, vm)).fold(f64::MAX, f64::min)))
        };
        let get_time_ratio = |[_, actual]: &[Usage; 2], vm: usize| {
            // The ports go to the workers in rotation.
            let same_worker =
                actual.worker_times.iter().skip(vm % usize::from(self.workers)).step_by(self.workers.into());
            let equal_share = same_worker.clone().sum::<Duration>() / same_worker.count().az::<u32>();
            actual.worker_times[vm].div_duration_f64(equal_share)
        };
        let get_rate_ratio =
            |[expected, actual]: &[Usage; 2], vms: Range<usize>| actual.get_rate(vms.clone()) / expected.get_rate(vms);
        host.start_traffic();
        let publish_times = summarize((0..self.duration_ms).map(|_| {
            thread::sleep(Duration::from_micros(500));
            let start = Instant::now();
            host.datapath.update_gates(Duration::MAX, [(host.gates[1].vm.clone(), Some(host.gates[1].clone()))]);
            get_elapsed_microseconds(start)
        }));
        json!({
            "lowest_neighbor_time_ratio": summarize_lowest(&get_time_ratio),
            "all_neighbors_ratio": summarize(usages.iter().map(|pair| get_rate_ratio(pair, 1..VM_COUNT))),
            "slowest_neighbor_ratio": summarize_lowest(&|pair, vm| get_rate_ratio(pair, vm..vm + 1)),
            "first_vm_packets_per_second": summarize(usages.iter().map(|[_, actual]| actual.get_rate(0..1))),
            "publish_us": publish_times,
        })
    }

    /// Times the worst cutover: every connection changed, and the target's table is unused.
    fn measure_transfers(&self, config: &DatapathConfig, workload: &Workload) -> anyhow::Result<Value> {
        let mut report = Map::new();
        for (connection_count, sample_count) in [(1000, 100), (self.flows as usize / 10, 10)] {
            let host = Host::start(config, workload, self.seed, |number, vm, random| {
                let mut trace = Trace::new(&vm.identity);
                trace.add_handshakes(&workload.generate_flows(
                    vm,
                    if number == 0 { connection_count } else { 1 },
                    random,
                ));
                trace
            })?;
            let source = &host.gates[0].connections;
            let (mut export_times, mut import_times, mut byte_count) = (Vec::new(), Vec::new(), 0);
            // Kept, so that no import reuses the memory of an earlier one.
            let mut targets = Vec::new();
            for _ in 0..sample_count * self.repeats {
                let (target, start) = (ConnectionTable::new(config.connections), Instant::now());
                let chunks = source.export_all();
                export_times.push(get_elapsed_microseconds(start));
                let start = Instant::now();
                chunks.iter().try_for_each(|chunk| target.import(chunk))?;
                import_times.push(get_elapsed_microseconds(start));
                anyhow::ensure!(
                    target.get_counters().connections == source.get_counters().connections,
                    "connections were lost"
                );
                byte_count = chunks.iter().map(|chunk| chunk.len()).sum();
                targets.push(target);
            }
            let figures = json!({"export_us": summarize(export_times), "import_us": summarize(import_times), "bytes": byte_count});
            report.insert(format!("connections_{connection_count}"), figures);
            host.finish()?;
        }
        Ok(report.into())
    }
}
