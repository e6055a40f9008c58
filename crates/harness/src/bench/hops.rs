//! Where calls waited, from their `Server-Timing` headers.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use super::history::{Sample, to_milliseconds};

/// The part of a latency that no hop of the header covers, such as the driver and the network to the store.
const CLIENT_HOP: &str = "client";

/// The mean time per hop of some operations, in milliseconds. The hops add up to `total_ms`.
#[derive(Debug, Default, PartialEq, Serialize)]
pub struct HopMeans {
    count: usize,
    total_ms: f64,
    hops_ms: BTreeMap<String, f64>,
}

/// Covers the operations that have a header.
#[derive(Debug, PartialEq, Serialize)]
pub struct HopSummary {
    /// From the 45th to the 55th percentile.
    pub median: HopMeans,
    /// The slowest 1%.
    pub tail: HopMeans,
}

/// Yields the name and milliseconds of each metric that has a duration.
fn parse_header(header: &str) -> impl Iterator<Item = (&str, f64)> {
    header.split(',').filter_map(|metric| {
        let mut parts = metric.split(';').map(str::trim);
        Some((parts.next()?, parts.find_map(|part| part.strip_prefix("dur="))?.parse().ok()?))
    })
}

impl HopMeans {
    fn new(timings: &[(f64, &str)]) -> Self {
        let mut means = Self { count: timings.len(), ..Self::default() };
        for &(latency_ms, header) in timings {
            means.total_ms += latency_ms;
            let client_ms = latency_ms - parse_header(header).map(|(_, duration_ms)| duration_ms).sum::<f64>();
            for (name, duration_ms) in parse_header(header).chain([(CLIENT_HOP, client_ms)]) {
                *means.hops_ms.entry(name.to_owned()).or_default() += duration_ms;
            }
        }
        for sum_ms in means.hops_ms.values_mut().chain([&mut means.total_ms]) {
            *sum_ms = (*sum_ms / timings.len() as f64 * 1000.0).round() / 1000.0;
        }
        means
    }
}

impl HopSummary {
    pub fn from_samples<'a>(samples: impl Iterator<Item = &'a Sample>) -> Option<Self> {
        let get_timing = |sample: &'a Sample| Some((to_milliseconds(sample.latency), sample.server_timing.as_deref()?));
        Self::from_timings(samples.filter_map(get_timing).collect())
    }

    /// Takes each operation's latency in milliseconds and its header.
    fn from_timings(mut timings: Vec<(f64, &str)>) -> Option<Self> {
        timings.sort_by(|left, right| left.0.total_cmp(&right.0));
        let count = timings.len();
        (count > 0).then(|| Self {
            median: HopMeans::new(&timings[count * 45 / 100..(count * 55).div_ceil(100)]),
            tail: HopMeans::new(&timings[count - count.div_ceil(100)..]),
        })
    }
}

impl fmt::Display for HopMeans {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let hops: Vec<_> = self.hops_ms.iter().map(|(name, mean_ms)| format!("{name} {mean_ms:.2}")).collect();
        write!(formatter, "{:.2} = {}", self.total_ms, hops.join(" + "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hops_are_averaged_over_the_median_and_the_tail() {
        let mut timings = vec![(50.0, "commit;dur=2, fence;dur=40.5;desc=host-1"), (30.0, "commit;dur=4, cache")];
        timings.extend([(3.0, "commit;dur=1.00, host;dur=1.50;desc=host-2"); 198]);
        let summary = HopSummary::from_timings(timings).unwrap();
        assert_eq!([summary.median.count, summary.tail.count], [20, 2]);
        assert_eq!(summary.median.to_string(), "3.00 = client 0.50 + commit 1.00 + host 1.50");
        assert_eq!(summary.tail.to_string(), "40.00 = client 16.75 + commit 3.00 + fence 20.25");
        assert_eq!(HopSummary::from_timings(vec![(1.0, "")]).unwrap().median.count, 1);
        assert_eq!(HopSummary::from_timings(Vec::new()), None);
    }
}
