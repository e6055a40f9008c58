//! Decides when a leader has committed nothing for too long. No I/O and no clock.
//!
//! Heartbeats have their own link and wait for no disk, so a majority can answer them while nothing commits.

use std::time::Duration;

use crate::network::MIN_BYTES_PER_SECOND;

const MIN_TIMEOUT: Duration = Duration::from_secs(2);
const ELECTION_TIMEOUT_FACTOR: u32 = 10;
const MAX_DOUBLING_COUNT: u32 = 5;

#[derive(Clone, Copy, Default)]
pub(crate) struct Progress {
    pub next_commit_index: u64,
    /// Changes while a voter receives committed entries, or a node receives a snapshot. The next commit may need that.
    pub catch_up_position: (u64, u64),
    /// The size of the request that the next commit needs. `None` if every entry is committed.
    pub pending_bytes: Option<usize>,
}

pub(crate) struct CommitMonitor {
    pub base_timeout: Duration,
    /// If every disk is slower than the timeout, no other leader does better. So each expiry doubles it, until a commit
    /// takes less than `base_timeout`.
    doubling_count: u32,
    previous: Progress,
    stall: Duration,
}

impl CommitMonitor {
    pub fn new(election_timeout: Duration) -> Self {
        let base_timeout = MIN_TIMEOUT.max(ELECTION_TIMEOUT_FACTOR * election_timeout);
        Self { base_timeout, doubling_count: 0, previous: Progress::default(), stall: Duration::ZERO }
    }

    pub fn reset_stall(&mut self) {
        (self.previous, self.stall) = Default::default();
    }

    /// Returns the length of the stall if the leader should step down. `interval` is the nominal time between two calls, so
    /// that a pause of the process does not count.
    pub fn record_progress(&mut self, progress: Progress, interval: Duration) -> Option<Duration> {
        let previous = std::mem::replace(&mut self.previous, progress);
        let has_committed = previous.next_commit_index != progress.next_commit_index;
        if has_committed && previous.next_commit_index > 0 && self.stall < self.base_timeout {
            self.doubling_count = 0;
        }
        let is_stalled = !has_committed && previous.catch_up_position == progress.catch_up_position;
        let Some(pending_bytes) = progress.pending_bytes.filter(|_| is_stalled) else {
            self.stall = Duration::ZERO;
            return None;
        };
        self.stall += interval;
        let transfer_time = Duration::from_secs_f64(pending_bytes as f64 / MIN_BYTES_PER_SECOND);
        if self.stall < self.base_timeout * (1 << self.doubling_count) + transfer_time {
            return None;
        }
        self.doubling_count = MAX_DOUBLING_COUNT.min(self.doubling_count + 1);
        Some(std::mem::take(&mut self.stall))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const STALLED: Progress = Progress { next_commit_index: 5, catch_up_position: (0, 0), pending_bytes: Some(0) };

    fn measure_stall(monitor: &mut CommitMonitor, get_progress: impl Fn(u64) -> Progress) -> Option<u64> {
        (0..100).find_map(|step| monitor.record_progress(get_progress(step), SECOND)).map(|stall| stall.as_secs())
    }

    #[test]
    fn an_idle_log_a_commit_and_a_catch_up_are_no_stall() {
        let monitor = &mut CommitMonitor::new(Duration::from_millis(300));
        assert_eq!(measure_stall(monitor, |_| Progress { pending_bytes: None, ..STALLED }), None);
        assert_eq!(measure_stall(monitor, |step| Progress { next_commit_index: step, ..STALLED }), None);
        assert_eq!(measure_stall(monitor, |step| Progress { catch_up_position: (0, step), ..STALLED }), None);
    }

    #[test]
    fn the_timeout_grows_with_the_request_and_doubles_until_a_commit_is_fast() {
        let monitor = &mut CommitMonitor::new(Duration::from_millis(300));
        assert_eq!(measure_stall(monitor, |_| Progress { pending_bytes: Some(10 << 20), ..STALLED }), Some(13));
        monitor.reset_stall();
        assert_eq!(measure_stall(monitor, |_| STALLED), Some(6));
        assert_eq!(measure_stall(monitor, |_| STALLED), Some(12));
        assert_eq!(measure_stall(monitor, |_| Progress { next_commit_index: 6, ..STALLED }), Some(3));
    }
}
