//! The distribution of the time from a change's commit to its enforcement, and the reports of slow changes.

use std::time::Duration;

use epochwall_protocol::{Revision, Time};

use super::LastHop;

const FIRST_BUCKET_BOUND: Duration = Duration::from_micros(250);
/// Each bound is twice the previous one, so the last is 65.536 s.
const BOUND_COUNT: usize = 19;
const SLOW_CHANGE_THRESHOLD: Duration = Duration::from_secs(1);
/// The minimum time between two reports of slow changes.
const REPORT_INTERVAL: Duration = Duration::from_secs(10);

/// Plain counters, because the leader is their only writer.
#[derive(Clone, Copy, Debug, Default)]
pub struct DurationHistogram {
    /// Not cumulative. The last bucket has no upper bound.
    counts: [u64; BOUND_COUNT + 1],
    sum: Duration,
}

impl DurationHistogram {
    fn iter_bounds() -> impl Iterator<Item = Duration> {
        (0..BOUND_COUNT).map(|index| FIRST_BUCKET_BOUND * (1 << index))
    }

    fn record_duration(&mut self, duration: Duration) {
        self.counts[Self::iter_bounds().take_while(|&bound| bound < duration).count()] += 1;
        self.sum += duration;
    }

    pub fn get_sum(&self) -> Duration {
        self.sum
    }

    /// Yields each bucket's inclusive upper bound, which is `None` for the last, and the count of that bucket alone.
    pub fn iter_buckets(&self) -> impl Iterator<Item = (Option<Duration>, u64)> {
        Self::iter_bounds().map(Some).chain([None]).zip(self.counts)
    }
}

/// The slowest of the `count` slow changes since the previous report.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SlowChanges {
    pub count: u64,
    pub revision: Revision,
    pub duration: Duration,
    /// `None` if the last shard to confirm the change awaited no host.
    pub last_hop: Option<LastHop>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct EnforcementTimes {
    pub histogram: DurationHistogram,
    unreported: Option<SlowChanges>,
    report_at: Time,
}

impl EnforcementTimes {
    pub fn record_change(&mut self, revision: Revision, duration: Duration, last_hop: Option<LastHop>) {
        self.histogram.record_duration(duration);
        if duration >= SLOW_CHANGE_THRESHOLD {
            let change = SlowChanges { count: 0, revision, duration, last_hop };
            let slowest = self.unreported.filter(|earlier| earlier.duration >= duration).unwrap_or(change);
            let count = self.unreported.map_or(0, |earlier| earlier.count) + 1;
            self.unreported = Some(SlowChanges { count, ..slowest });
        }
    }

    pub fn take_due_report(&mut self, now: Time) -> Option<SlowChanges> {
        let report = self.unreported.take_if(|_| now >= self.report_at)?;
        self.report_at = now + REPORT_INTERVAL;
        Some(report)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn duration_counts_in_the_first_bucket_whose_bound_is_not_lower() {
        let mut histogram = DurationHistogram::default();
        for microseconds in [0, 250, 251, 65_536_000, 65_536_001] {
            histogram.record_duration(Duration::from_micros(microseconds));
        }
        let buckets = histogram.iter_buckets().filter(|(_, count)| *count > 0);
        let buckets = Vec::from_iter(buckets.map(|(bound, count)| (bound.map(|bound| bound.as_micros()), count)));
        assert_eq!(buckets, [(Some(250), 2), (Some(500), 1), (Some(65_536_000), 1), (None, 1)]);
        assert_eq!(histogram.get_sum(), Duration::from_micros(131_072_502));
    }

    #[test]
    fn each_interval_reports_its_slowest_change_once_and_counts_the_others() {
        let mut times = EnforcementTimes::default();
        times.record_change(Revision(1), Duration::from_millis(999), None);
        assert_eq!(times.take_due_report(Time::ZERO), None);
        times.record_change(Revision(2), SLOW_CHANGE_THRESHOLD, None);
        assert_eq!(times.take_due_report(Time::ZERO).map(|report| report.revision), Some(Revision(2)));

        for (host, seconds) in [(3, 2), (4, 5), (5, 3)] {
            times.record_change(Revision(host.into()), Duration::from_secs(seconds), Some(LastHop::Fence(host)));
        }
        assert_eq!(times.take_due_report(REPORT_INTERVAL - Duration::from_millis(1)), None);
        let (duration, last_hop) = (Duration::from_secs(5), Some(LastHop::Fence(4)));
        let expected = SlowChanges { count: 3, revision: Revision(4), duration, last_hop };
        assert_eq!(times.take_due_report(REPORT_INTERVAL), Some(expected));
        assert_eq!(times.take_due_report(3 * REPORT_INTERVAL), None);
    }
}
