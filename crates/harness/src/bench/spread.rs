//! When half, 90% and all of the simulated hosts had finished a step.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use az::SaturatingAs;
use serde::Serialize;

use super::history::{Sample, Status};
use crate::swarm::{Histogram, Timelines};

/// Milliseconds since the step began.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct HostSpread {
    host_count: u64,
    p50_ms: u64,
    p90_ms: u64,
    last_ms: u64,
}

impl HostSpread {
    pub fn new(unix_times_ms: &Histogram, start_unix_time_ms: u64) -> Self {
        let [p50_ms, p90_ms, last_ms] = [50, 90, 100]
            .map(|percent| unix_times_ms.find_percentile(percent).unwrap_or(0).saturating_sub(start_unix_time_ms));
        Self { host_count: unix_times_ms.count_values(), p50_ms, p90_ms, last_ms }
    }
}

impl fmt::Display for HostSpread {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { host_count, p50_ms, p90_ms, last_ms } = self;
        write!(formatter, "half of {host_count} hosts after {p50_ms} ms, 90% after {p90_ms}, the last after {last_ms}")
    }
}

/// The times count from a change's scheduled time. Each figure is the median over the sampled changes.
#[derive(Debug, Serialize)]
pub struct WideChangeSpread {
    change_count: usize,
    first_relay_ms: u64,
    last_relay_ms: u64,
    #[serde(flatten)]
    hosts: HostSpread,
    ack_ms: u64,
}

/// Covers the acknowledged changes that reached most of the simulated relays, by label.
pub fn summarize_wide_changes(
    samples: &[&Sample],
    timelines: &Timelines,
    to_unix_time_ms: impl Fn(Duration) -> u64,
) -> BTreeMap<String, WideChangeSpread> {
    let relay_counts = timelines.wide_changes.values().map(|timeline| timeline.relay_arrivals.count_values());
    let max_relay_count = relay_counts.max().unwrap_or(0);
    let mut changes_by_label = BTreeMap::<_, Vec<_>>::new();
    for sample in samples.iter().filter(|sample| sample.status == Status::Succeeded) {
        let timeline = sample.revision.and_then(|revision| timelines.wide_changes.get(&revision));
        if let Some(timeline) = timeline.filter(|timeline| timeline.relay_arrivals.count_values() * 2 > max_relay_count)
        {
            let start_ms = to_unix_time_ms(sample.scheduled_time);
            let [first_relay_ms, last_relay_ms] = [0, 100]
                .map(|percent| timeline.relay_arrivals.find_percentile(percent).unwrap_or(0).saturating_sub(start_ms));
            let (hosts, ack_ms) =
                (HostSpread::new(&timeline.enforcements, start_ms), sample.latency.as_millis().saturating_as());
            let change = WideChangeSpread { change_count: 1, first_relay_ms, last_relay_ms, hosts, ack_ms };
            changes_by_label.entry(sample.label.clone()).or_default().push(change);
        }
    }
    changes_by_label.into_iter().map(|(label, changes)| (label, WideChangeSpread::from_medians(&changes))).collect()
}

impl WideChangeSpread {
    fn from_medians(changes: &[Self]) -> Self {
        let find_median = |get_figure: fn(&Self) -> u64| {
            Histogram::from_iter(changes.iter().map(get_figure)).find_percentile(50).unwrap_or(0)
        };
        Self {
            change_count: changes.len(),
            first_relay_ms: find_median(|change| change.first_relay_ms),
            last_relay_ms: find_median(|change| change.last_relay_ms),
            hosts: HostSpread {
                host_count: find_median(|change| change.hosts.host_count),
                p50_ms: find_median(|change| change.hosts.p50_ms),
                p90_ms: find_median(|change| change.hosts.p90_ms),
                last_ms: find_median(|change| change.hosts.last_ms),
            },
            ack_ms: find_median(|change| change.ack_ms),
        }
    }
}

impl fmt::Display for WideChangeSpread {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { first_relay_ms, last_relay_ms, hosts, ack_ms, .. } = self;
        write!(formatter, "relays after {first_relay_ms} to {last_relay_ms} ms; {hosts}; acknowledged after {ack_ms}")
    }
}
