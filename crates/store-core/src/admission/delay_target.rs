//! The duration of a change above which the fleet has a queue. A fleet on a slow network needs long even without one, and a
//! smaller backlog would only lower its throughput.

use std::time::Duration;

use epochwall_protocol::timing::{BACKLOG_DELAY, MAX_BACKLOG_DELAY};

/// The target's multiple of the duration without a queue, which also grows with the rate as effects share updates.
const QUEUE_FACTOR: f64 = 2.0;
/// The share of the duration at the smallest limit that counts as free of a queue. It lets the limit grow by half, and without
/// bound if the duration does not follow it.
const UNQUEUED_SHARE_AT_MINIMUM: f64 = 0.75;
/// The weight of a window in an average.
pub(super) const SMOOTHING_FACTOR: f64 = 1.0 / 16.0;

#[derive(Clone, Debug, Default)]
pub(super) struct DelayTarget {
    /// The average of the medians of the windows without a queue.
    unqueued_delay: Duration,
}

impl DelayTarget {
    pub fn get_delay(&self) -> Duration {
        self.unqueued_delay.mul_f64(QUEUE_FACTOR).clamp(BACKLOG_DELAY, MAX_BACKLOG_DELAY)
    }

    pub fn record_unqueued_delay(&mut self, median: Duration) {
        // The few changes that have waited out a stall or a lease must not dominate the average.
        let median = median.min(2 * self.get_delay());
        self.unqueued_delay = self.unqueued_delay.mul_f64(1.0 - SMOOTHING_FACTOR) + median.mul_f64(SMOOTHING_FACTOR);
    }

    pub fn record_delay_at_minimum(&mut self, median: Duration) {
        self.unqueued_delay = median.mul_f64(UNQUEUED_SHARE_AT_MINIMUM).min(2 * self.get_delay());
    }
}
