//! Decides whether an empty ring is polled, or the port waits for a notification.

use std::time::Duration;

/// A ring whose last two batches were at most this far apart is polled for as long again, before the port sleeps.
const POLL_DURATION: Duration = Duration::from_micros(100);

#[derive(Default)]
pub(super) struct PollTimer {
    last_batch_time: Duration,
    deadline: Duration,
}

impl PollTimer {
    #[inline]
    pub fn record_batch(&mut self, now: Duration) {
        if now <= std::mem::replace(&mut self.last_batch_time, now) + POLL_DURATION {
            self.deadline = now + POLL_DURATION;
        }
    }

    #[inline]
    pub fn is_polling(&self, now: Duration) -> bool {
        now < self.deadline
    }
}
