//! Divides a replay into its phases, and reports each: offered and accepted rates, latencies and usage.

use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, Instant};

use az::SaturatingAs;
use epochwall_client::Client;
use serde::Serialize;
use tokio::task::JoinHandle;

use super::history::{Operation, Sample, Status};
use super::hops::HopSummary;
use super::meter::{Measurement, Meter, Reading, round_figure};
use super::report::{Breakdown, LatencySummary, get_error, summarize_hops};
use super::spread::{WideChangeSpread, summarize_wide_changes};
use crate::swarm::Timelines;
use crate::workload::{Phase, PhaseKind};

const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A phase has collapsed if over one in this many operations failed, or took longer than [`COLLAPSE_LATENCY`].
const COLLAPSE_DIVISOR: usize = 10;
const COLLAPSE_LATENCY: Duration = Duration::from_secs(2);
/// A rate is stable if its narrow p99 is at most this multiple of the first `narrow` phase's.
const STABLE_LATENCY_FACTOR: f64 = 3.0;
const MAX_FAILURE_KIND_COUNT: usize = 3;

pub struct PhaseRecord {
    pub phase: Phase,
    /// From the start of the replay. It is later than `phase.start_ms` by the waits before isolated phases.
    pub start_time: Duration,
    /// At the phase's start and at its end.
    pub readings: [JoinHandle<Reading>; 2],
    /// From the end of the phase until the cluster was idle. `None` if it was not within the timeout, or no one waited.
    pub recovery_time: Option<Duration>,
}

/// Returns false if changes still wait or hosts are not live after [`IDLE_TIMEOUT`].
pub async fn wait_until_idle(client: &Client, live_host_count: usize) -> bool {
    let poll_cluster = async {
        while !client
            .get_cluster()
            .await
            .is_ok_and(|cluster| cluster.waiting_change_count == 0 && cluster.live_host_count >= live_host_count)
        {
            tokio::time::sleep(IDLE_POLL_INTERVAL).await;
        }
    };
    let is_idle = tokio::time::timeout(IDLE_TIMEOUT, poll_cluster).await.is_ok();
    if !is_idle {
        eprintln!("warning: the cluster is not idle after {IDLE_TIMEOUT:?}; continuing");
    }
    is_idle
}

impl PhaseRecord {
    /// Takes the readings on other tasks, so that they delay no event.
    pub fn start(phase: &Phase, meter: &Meter, start_time: Instant, replay_start_time: Instant) -> Self {
        let take_reading = |time: Instant| {
            let meter = meter.clone();
            tokio::spawn(async move {
                tokio::time::sleep_until(time.into()).await;
                meter.take_reading().await
            })
        };
        let readings = [start_time, start_time + Duration::from_millis(phase.duration_ms)].map(take_reading);
        Self { phase: phase.clone(), start_time: start_time - replay_start_time, readings, recovery_time: None }
    }
}

#[derive(Debug, Serialize)]
pub struct PhaseReport {
    name: String,
    kind: PhaseKind,
    /// On the clock of the samples.
    start_seconds: f64,
    seconds: f64,
    /// The operations that were scheduled in the phase.
    offered_per_second: f64,
    /// The operations that succeeded during the phase, whenever they were scheduled.
    accepted_per_second: f64,
    pub is_collapsed: bool,
    recovery_seconds: Option<f64>,
    #[serde(flatten)]
    breakdown: Breakdown,
    /// The most frequent errors without their digits, each with its count.
    failures: Vec<(String, usize)>,
    hops: BTreeMap<&'static str, HopSummary>,
    /// By label.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    wide_changes: BTreeMap<String, WideChangeSpread>,
    #[serde(flatten)]
    pub measurement: Measurement,
}

#[derive(Debug, Default, Serialize)]
pub struct PhaseReports {
    pub phases: Vec<PhaseReport>,
    /// Of all phases of that kind, if there is one.
    #[serde(skip_serializing_if = "Option::is_none")]
    calm_narrow_ack_ms: Option<LatencySummary>,
    #[serde(skip_serializing_if = "Option::is_none")]
    burst_narrow_ack_ms: Option<LatencySummary>,
    collapsed_phase_count: usize,
    /// See [`find_highest_stable_rate`]. It needs two `narrow` phases.
    #[serde(skip_serializing_if = "Option::is_none")]
    highest_stable_per_second: Option<f64>,
}

/// `phases` has each phase's offered rate, and its p99 unless an operation failed. The first is the reference. Returns the
/// highest rate that is stable like every lower one, or 0.
fn find_highest_stable_rate(mut phases: Vec<(f64, Option<f64>)>) -> f64 {
    let p99_limit = phases.first().and_then(|(_, p99)| *p99).map_or(0.0, |p99| p99 * STABLE_LATENCY_FACTOR);
    phases.sort_by(|left, right| left.0.total_cmp(&right.0));
    let stable_phases = phases.iter().take_while(|(_, p99)| p99.is_some_and(|p99| p99 <= p99_limit));
    stable_phases.last().map_or(0.0, |(rate, _)| *rate)
}

fn count_failure_kinds(samples: &[&Sample]) -> Vec<(String, usize)> {
    let mut counts = BTreeMap::<_, usize>::new();
    for error in samples.iter().filter_map(|sample| get_error(sample)) {
        *counts.entry(error.replace(|character: char| character.is_ascii_digit(), "")).or_default() += 1;
    }
    let mut counts = Vec::from_iter(counts);
    counts.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
    counts.truncate(MAX_FAILURE_KIND_COUNT);
    counts
}

impl PhaseReports {
    /// A sample belongs to the last phase that started at or before its scheduled time.
    pub async fn new(
        records: Vec<PhaseRecord>,
        samples: &[Sample],
        timelines: &Timelines,
        start_unix_time_ms: u64,
    ) -> anyhow::Result<Self> {
        let is_operation = |sample: &&Sample| {
            !sample.is_overload && sample.operation != Operation::CutoverGap && sample.status != Status::Cancelled
        };
        let mut groups = vec![Vec::new(); records.len()];
        for sample in samples.iter().filter(is_operation) {
            let started_count = records.partition_point(|record| record.start_time <= sample.scheduled_time);
            groups[started_count.saturating_sub(1)].push(sample);
        }
        let summarize_kind = |kind| {
            let mut groups = records.iter().zip(&groups).filter(|(record, _)| record.phase.kind == kind).peekable();
            groups.peek()?;
            let samples = groups.flat_map(|(_, group)| group).copied();
            Some(LatencySummary::from_samples(samples.filter(|sample| sample.operation == Operation::NarrowAck)))
        };
        let mut reports = Self {
            calm_narrow_ack_ms: summarize_kind(PhaseKind::Calm),
            burst_narrow_ack_ms: summarize_kind(PhaseKind::Burst),
            ..Self::default()
        };
        for (PhaseRecord { phase, start_time, readings: [first, second], recovery_time }, group) in
            records.into_iter().zip(groups)
        {
            let duration = Duration::from_millis(phase.duration_ms);
            let is_in_phase = |time: Duration| (start_time..start_time + duration).contains(&time);
            let to_rate = |count: usize| round_figure(count as f64 / duration.as_secs_f64());
            let successes = samples.iter().filter(is_operation).filter(|sample| sample.status == Status::Succeeded);
            let late_count =
                group.iter().filter(|sample| get_error(sample).is_some() || sample.latency > COLLAPSE_LATENCY).count();
            reports.phases.push(PhaseReport {
                name: phase.name,
                kind: phase.kind,
                start_seconds: round_figure(start_time.as_secs_f64()),
                seconds: duration.as_secs_f64(),
                offered_per_second: to_rate(group.iter().filter(|sample| is_in_phase(sample.scheduled_time)).count()),
                accepted_per_second: to_rate(
                    successes.filter(|sample| is_in_phase(sample.scheduled_time + sample.latency)).count(),
                ),
                is_collapsed: late_count * COLLAPSE_DIVISOR > group.len(),
                recovery_seconds: recovery_time.map(|time| round_figure(time.as_secs_f64())),
                breakdown: Breakdown::new(&group),
                failures: count_failure_kinds(&group),
                hops: summarize_hops(group.iter().copied()),
                wide_changes: summarize_wide_changes(&group, timelines, |time| {
                    start_unix_time_ms + time.as_millis().saturating_as::<u64>()
                }),
                measurement: Measurement::from_readings(&first.await?, &second.await?),
            });
        }
        reports.collapsed_phase_count = reports.phases.iter().filter(|phase| phase.is_collapsed).count();
        let summarize_rate = |phase: &PhaseReport| {
            let latency =
                phase.breakdown.latencies.get("narrow_ack_ms").filter(|_| phase.breakdown.failed_operations == 0);
            (phase.offered_per_second, latency.map(|latency| latency.p99))
        };
        let rates =
            Vec::from_iter(reports.phases.iter().filter(|phase| phase.name.starts_with("narrow")).map(summarize_rate));
        reports.highest_stable_per_second = (rates.len() > 1).then(|| find_highest_stable_rate(rates));
        Ok(reports)
    }
}

impl fmt::Display for PhaseReports {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for phase in &self.phases {
            write!(
                formatter,
                "\nphase {:?}, {} s: offered {:.0}/s, accepted {:.0}/s, {} failed",
                phase.name,
                phase.seconds,
                phase.offered_per_second,
                phase.accepted_per_second,
                phase.breakdown.failed_operations
            )?;
            phase.recovery_seconds.iter().try_for_each(|seconds| write!(formatter, ", idle after {seconds:.1} s"))?;
            writeln!(formatter, "{}", if phase.is_collapsed { ", COLLAPSED" } else { "" })?;
            phase
                .breakdown
                .latencies
                .iter()
                .try_for_each(|(name, summary)| writeln!(formatter, "  {name:<42} {summary}"))?;
            phase.failures.iter().try_for_each(|(error, count)| writeln!(formatter, "  {count} times: {error}"))?;
            phase.wide_changes.iter().try_for_each(|(label, spread)| writeln!(formatter, "  {label}: {spread}"))?;
            write!(formatter, "{}", phase.measurement)?;
        }
        let figures =
            [("calm_narrow_ack_ms", self.calm_narrow_ack_ms), ("burst_narrow_ack_ms", self.burst_narrow_ack_ms)];
        writeln!(formatter)?;
        for (name, summary) in figures.into_iter().filter_map(|(name, summary)| Some((name, summary?))) {
            writeln!(formatter, "{name:<44} {summary}")?;
        }
        self.highest_stable_per_second
            .iter()
            .try_for_each(|rate| writeln!(formatter, "highest_stable_per_second {rate:.0}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failure_or_a_slow_phase_ends_the_stable_rates() {
        let find_rate =
            |p99| find_highest_stable_rate(vec![(1e3, Some(10.0)), (9e3, Some(20.0)), (5e3, p99), (2e3, Some(9.0))]);
        assert_eq!([Some(30.0), Some(30.1), None].map(find_rate), [9e3, 2e3, 2e3]);
        assert_eq!(find_highest_stable_rate(vec![(1e3, None), (2e3, Some(1.0))]), 0.0);
    }
}
