//! The figures of a run.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use epochwall_policy::Id;
use serde::Serialize;

use super::drops::{DropCounters, Drops};
use super::history::{History, Operation, Sample, Status, to_milliseconds};
use super::hops::HopSummary;
use super::load::LoadTimes;
use super::meter::Measurement;
use super::phases::PhaseReports;
use super::swarm::SwarmReport;
use super::verify::{Findings, ViolationKind};
use crate::cluster::{Role, RoleUsage};
use crate::workload::Workload;

const MAX_FAILURE_EXAMPLE_COUNT: usize = 10;

/// Milliseconds. Percentiles are by nearest rank, so with 100 samples or fewer p99 is near the maximum. All are zero
/// if `count` is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct LatencySummary {
    pub count: usize,
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

impl LatencySummary {
    pub fn from_latencies(latencies: impl IntoIterator<Item = Duration>) -> Self {
        let mut sorted: Vec<_> = latencies.into_iter().collect();
        sorted.sort_unstable();
        let get_percentile = |percent: usize| {
            let rank = (sorted.len() * percent).div_ceil(100);
            rank.checked_sub(1).map_or(0.0, |index| to_milliseconds(sorted[index]))
        };
        Self { count: sorted.len(), p50: get_percentile(50), p99: get_percentile(99), max: get_percentile(100) }
    }

    pub(super) fn from_samples<'a>(samples: impl IntoIterator<Item = &'a Sample>) -> Self {
        let has_latency = |sample: &&Sample| matches!(sample.status, Status::Succeeded | Status::Failed(_));
        Self::from_latencies(samples.into_iter().filter(has_latency).map(|sample| sample.latency))
    }
}

impl fmt::Display for LatencySummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:>8} {:>10.3} {:>10.3} {:>10.3}", self.count, self.p50, self.p99, self.max)
    }
}

/// The figures of some operations: those of one label or one time window.
#[derive(Debug, Default, Serialize)]
pub struct Breakdown {
    /// By operation, such as `narrow_ack_ms`.
    #[serde(flatten)]
    pub(super) latencies: BTreeMap<&'static str, LatencySummary>,
    pub(super) failed_operations: usize,
    throttled_operations: usize,
}

#[derive(Debug, Serialize)]
pub struct Window {
    start_seconds: u64,
    #[serde(flatten)]
    breakdown: Breakdown,
}

/// The changes that affected at most `max_vm_count` VMs, a power of ten, and more than the previous class's.
#[derive(Debug, Serialize)]
pub struct WidthClass {
    max_vm_count: usize,
    ack_ms: LatencySummary,
}

/// The headline figures come last, so that they survive when the output is cut to its tail.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    #[serde(skip_serializing_if = "Vec::is_empty")]
    windows: Vec<Window>,
    labels: BTreeMap<String, Breakdown>,
    /// Narrowest first.
    widths: Vec<WidthClass>,
    /// By figure, such as `narrow_ack_ms`.
    hops: BTreeMap<&'static str, HopSummary>,
    #[serde(flatten)]
    pub(super) phases: PhaseReports,
    /// From the first request of the load until the tenants were prepared.
    pub(super) load_usage: Measurement,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) swarm: Option<SwarmReport>,
    failure_examples: Vec<String>,
    violation_examples: Vec<String>,
    host_count: usize,
    vm_count: usize,
    policy_count: usize,
    rule_count: usize,
    /// When the schedule's time 0 was.
    start_unix_time_ms: u64,
    /// Until every node had joined.
    pub(super) start_seconds: f64,
    #[serde(flatten)]
    pub(super) load: LoadTimes,
    /// The nodes on this machine, during the replay.
    pub(super) usage: BTreeMap<Role, RoleUsage>,
    /// Of one core, partition proxies included.
    pub(super) driver_cpu_percent: f64,
    /// How late the driver dispatched events. It is included in every latency.
    schedule_lag_ms: LatencySummary,
    /// Narrow changes that touched no host with a fault. Present if any operation did.
    #[serde(skip_serializing_if = "Option::is_none")]
    unaffected_narrow_ack_ms: Option<LatencySummary>,
    narrow_ack_ms: LatencySummary,
    wide_ack_ms: LatencySummary,
    stage_ms: LatencySummary,
    cutover_ms: LatencySummary,
    cutover_gap_ms: LatencySummary,
    unconfirmed_handoff_count: usize,
    probe_count: usize,
    /// Sent to hosts without a fault.
    unanswered_probe_count: usize,
    unverified_probe_count: usize,
    /// Hosts without a fault that were not live at the end, so that `dropped_vm_seconds` lacks their share.
    unreported_host_count: usize,
    /// The details of `load_dropped_vm_seconds`.
    pub(super) load_drops: Drops,
    /// The details of `dropped_vm_seconds`.
    drops: Drops,
    /// The hosts that were on probation at some time of the loading.
    pub(super) load_probation_host_count: usize,
    /// The same for the replay.
    pub(super) probation_host_count: usize,
    /// Those of them that had no fault.
    pub(super) healthy_probation_host_count: usize,
    pub crashed_node_count: usize,
    violations: BTreeMap<ViolationKind, usize>,
    failed_operations: usize,
    pub promise_violations: usize,
    /// Between the first request and the replay. A host that is not live then counts towards `dropped_vm_seconds`.
    pub(super) load_dropped_vm_seconds: f64,
    /// Of the hosts that had a fault and were live at the end. A killed agent's share is lost.
    faulty_dropped_vm_seconds: f64,
    /// Null if no store answered at the end.
    dropped_vm_seconds: Option<f64>,
}

fn get_figure_name(operation: Operation) -> &'static str {
    match operation {
        Operation::NarrowAck => "narrow_ack_ms",
        Operation::WideAck => "wide_ack_ms",
        Operation::Stage => "stage_ms",
        Operation::Cutover => "cutover_ms",
        Operation::CutoverGap => "cutover_gap_ms",
        Operation::Abort => "abort_ms",
        Operation::CreateVm => "create_vm_ms",
        Operation::DeleteVm => "delete_vm_ms",
    }
}

pub(super) fn get_error(sample: &Sample) -> Option<&str> {
    match &sample.status {
        Status::Refused(error) | Status::Failed(error) => Some(error),
        _ => None,
    }
}

fn group_samples<'a, Key: Ord>(
    samples: impl IntoIterator<Item = &'a Sample>,
    get_key: impl Fn(&'a Sample) -> Key,
) -> BTreeMap<Key, Vec<&'a Sample>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    samples.into_iter().for_each(|sample| groups.entry(get_key(sample)).or_default().push(sample));
    groups
}

/// Returns the hops by figure.
pub(super) fn summarize_hops<'a>(
    samples: impl Iterator<Item = &'a Sample> + Clone,
) -> BTreeMap<&'static str, HopSummary> {
    let summarize = |operation| {
        let samples = samples.clone().filter(|sample| sample.operation == operation);
        Some((get_figure_name(operation), HopSummary::from_samples(samples)?))
    };
    [Operation::NarrowAck, Operation::WideAck, Operation::Stage, Operation::Cutover]
        .into_iter()
        .filter_map(summarize)
        .collect()
}

impl Breakdown {
    pub(super) fn new(samples: &[&Sample]) -> Self {
        let groups = group_samples(samples.iter().copied(), |sample| get_figure_name(sample.operation));
        Self {
            latencies: groups.into_iter().map(|(name, group)| (name, LatencySummary::from_samples(group))).collect(),
            failed_operations: samples.iter().filter(|sample| get_error(sample).is_some()).count(),
            throttled_operations: samples.iter().filter(|sample| sample.status == Status::Throttled).count(),
        }
    }
}

impl Report {
    pub(super) fn new(
        workload: &Workload,
        history: &History,
        window_seconds: Option<u32>,
        start_unix_time_ms: u64,
    ) -> Self {
        let iter_samples = || history.samples.iter().filter(|sample| !sample.is_overload);
        let select = |operation| iter_samples().filter(move |sample| sample.operation == operation);
        let summarize = |operation| LatencySummary::from_samples(select(operation));
        let failures = history.samples.iter().filter_map(|sample| Some((sample, get_error(sample)?)));
        let describe_failure =
            |(sample, error): (&Sample, &str)| format!("event {:?}, {:?}: {error}", sample.event, sample.operation);
        let windows = window_seconds.map(u64::from).into_iter().flat_map(|length| {
            group_samples(iter_samples(), |sample| sample.scheduled_time.as_secs() / length * length)
        });
        let labels = group_samples(&history.samples, |sample| &sample.label);
        let widths = group_samples(select(Operation::NarrowAck).chain(select(Operation::WideAck)), |sample| {
            10_usize.pow(sample.vm_count.saturating_sub(1).checked_ilog10().map_or(0, |exponent| exponent + 1))
        });
        let unaffected = select(Operation::NarrowAck).filter(|sample| !sample.touches_faulty_host);
        Self {
            windows: windows
                .map(|(start_seconds, group)| Window { start_seconds, breakdown: Breakdown::new(&group) })
                .collect(),
            labels: labels.into_iter().map(|(label, group)| (label.clone(), Breakdown::new(&group))).collect(),
            widths: widths
                .into_iter()
                .map(|(max_vm_count, group)| WidthClass { max_vm_count, ack_ms: LatencySummary::from_samples(group) })
                .collect(),
            hops: summarize_hops(iter_samples()),
            failure_examples: failures.clone().take(MAX_FAILURE_EXAMPLE_COUNT).map(describe_failure).collect(),
            host_count: workload.hosts.len(),
            vm_count: workload.vms.len(),
            policy_count: workload.policies.len(),
            rule_count: workload.count_rules(),
            start_unix_time_ms,
            schedule_lag_ms: LatencySummary::from_latencies(history.schedule_lags.iter().copied()),
            unaffected_narrow_ack_ms: iter_samples()
                .any(|sample| sample.touches_faulty_host)
                .then(|| LatencySummary::from_samples(unaffected)),
            narrow_ack_ms: summarize(Operation::NarrowAck),
            wide_ack_ms: summarize(Operation::WideAck),
            stage_ms: summarize(Operation::Stage),
            cutover_ms: summarize(Operation::Cutover),
            cutover_gap_ms: summarize(Operation::CutoverGap),
            unconfirmed_handoff_count: history.unconfirmed_handoff_count,
            probe_count: history.probes.len(),
            unanswered_probe_count: history.unanswered_probe_count,
            failed_operations: failures.count(),
            ..Self::default()
        }
    }

    pub(super) fn record_findings(&mut self, findings: Findings) {
        self.promise_violations = findings.violation_counts.values().sum();
        self.violations = findings.violation_counts;
        self.violation_examples = findings.examples;
        self.unverified_probe_count = findings.unverified_probe_count;
    }

    pub(super) fn record_dropped_seconds(
        &mut self,
        before: &DropCounters,
        after: &DropCounters,
        is_healthy: impl Fn(&Id) -> bool,
    ) {
        self.faulty_dropped_vm_seconds =
            Drops::from_counters(before, after, |host| !is_healthy(host)).get_total_seconds();
        self.drops = Drops::from_counters(before, after, is_healthy);
        self.dropped_vm_seconds = Some(self.drops.get_total_seconds());
        self.unreported_host_count = self.drops.unreported_host_count;
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{:<44} {:>8} {:>10} {:>10} {:>10}", "", "count", "p50", "p99", "max")?;
        let windows = self.windows.iter().map(|window| (format!("from {} s", window.start_seconds), &window.breakdown));
        let labels = self.labels.iter().map(|(label, breakdown)| (format!("label {label:?}"), breakdown));
        for (title, breakdown) in windows.chain(labels) {
            for (name, summary) in &breakdown.latencies {
                writeln!(formatter, "{:<44} {summary}", format!("{title}: {name}"))?;
            }
            let (failed, throttled) = (breakdown.failed_operations, breakdown.throttled_operations);
            if failed + throttled > 0 {
                writeln!(formatter, "{title}: {failed} failed, {throttled} throttled")?;
            }
        }
        for WidthClass { max_vm_count, ack_ms } in &self.widths {
            writeln!(formatter, "{:<44} {ack_ms}", format!("on up to {max_vm_count} VMs: ack_ms"))?;
        }
        write!(formatter, "{}", self.phases)?;
        let figures = [
            ("narrow_ack_ms", Some(self.narrow_ack_ms)),
            ("unaffected_narrow_ack_ms", self.unaffected_narrow_ack_ms),
            ("wide_ack_ms", Some(self.wide_ack_ms)),
            ("stage_ms", Some(self.stage_ms)),
            ("cutover_ms", Some(self.cutover_ms)),
            ("cutover_gap_ms", Some(self.cutover_gap_ms)),
            ("schedule_lag_ms", Some(self.schedule_lag_ms)),
        ];
        for (name, summary) in figures.into_iter().filter_map(|(name, summary)| Some((name, summary?))) {
            writeln!(formatter, "{name:<44} {summary}")?;
        }
        for (name, HopSummary { median, tail }) in &self.hops {
            writeln!(formatter, "\n{name} at the median: {median}\n{name} of the slowest 1%: {tail}")?;
        }
        writeln!(
            formatter,
            "\n{} hosts, {} VMs, {} rules. Loaded {} rules in {:.1} s; \
             every gate open after {:.1} s; load_dropped_vm_seconds {:.3}",
            self.host_count,
            self.vm_count,
            self.rule_count,
            self.load.loaded_rule_count,
            self.load.policy_load_seconds,
            self.load.load_seconds,
            self.load_dropped_vm_seconds
        )?;
        write!(formatter, "{}", self.load_usage)?;
        self.swarm.iter().try_for_each(|swarm| write!(formatter, "{swarm}"))?;
        for (role, usage) in &self.usage {
            writeln!(formatter, "{role}: {usage}")?;
        }
        writeln!(formatter, "driver: CPU {:.1}% of a core", self.driver_cpu_percent)?;
        for example in self.failure_examples.iter().chain(&self.violation_examples) {
            writeln!(formatter, "{example}")?;
        }
        let exceptions = [
            ("unconfirmed_handoff_count", self.unconfirmed_handoff_count),
            ("unanswered_probe_count", self.unanswered_probe_count),
            ("unverified_probe_count", self.unverified_probe_count),
            ("unreported_host_count", self.unreported_host_count),
            ("load_probation_host_count", self.load_probation_host_count),
            ("probation_host_count", self.probation_host_count),
            ("healthy_probation_host_count", self.healthy_probation_host_count),
            ("crashed_node_count", self.crashed_node_count),
        ];
        for (name, count) in exceptions.into_iter().filter(|(_, count)| *count > 0) {
            writeln!(formatter, "{name} {count}")?;
        }
        write!(
            formatter,
            "probe_count {}, failed_operations {}, promise_violations {}, dropped_vm_seconds {}",
            self.probe_count,
            self.failed_operations,
            self.promise_violations,
            self.dropped_vm_seconds.map_or("unknown".into(), |seconds| format!("{seconds:.3}"))
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_are_by_nearest_rank() {
        let summarize = |count| LatencySummary::from_latencies((1..=count).rev().map(Duration::from_millis));
        assert_eq!(summarize(0), LatencySummary::default());
        assert_eq!(summarize(3), LatencySummary { count: 3, p50: 2.0, p99: 3.0, max: 3.0 });
        assert_eq!(summarize(1000), LatencySummary { count: 1000, p50: 500.0, p99: 990.0, max: 1000.0 });
    }
}
