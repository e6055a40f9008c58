//! Detects that changes arrive faster than they can be distributed, and says how many more may wait for hosts.

use std::time::Duration;

use epochwall_protocol::Time;
use epochwall_protocol::timing::{BACKLOG_DELAY, BACKLOG_WINDOW};

/// Keeps the hosts busy. A smaller backlog is never the cause of slow changes.
const MIN_BACKLOG_LIMIT: usize = 256;
/// A wide change or a short stall makes one window slow.
const SLOW_WINDOW_COUNT: u32 = 2;
/// While most changes take less than this, the backlog is one of changes that wait for a failed host.
const QUICK_DELAY: Duration = BACKLOG_DELAY.checked_div(4).unwrap();
/// So it is after this many windows in which none completes. Fewer lie between the bursts of a slow fleet's reports.
const EMPTY_WINDOW_COUNT: u32 = 3;

/// The number of unacknowledged changes up to which further writes may start. It falls while most changes are slow.
/// Only completed changes count as slow, so those that wait for a failed host do not lower it.
#[derive(Clone, Debug)]
pub(super) struct BacklogLimit {
    pub limit: usize,
    window_end: Time,
    completed_count: usize,
    slow_count: usize,
    quick_count: usize,
    /// Consecutive, up to the last one, apart from empty ones.
    slow_window_count: u32,
    /// Consecutive, up to the last one.
    empty_window_count: u32,
}

impl BacklogLimit {
    pub fn new(now: Time) -> Self {
        Self {
            limit: usize::MAX,
            window_end: now,
            completed_count: 0,
            slow_count: 0,
            quick_count: 0,
            slow_window_count: 0,
            empty_window_count: 0,
        }
    }

    /// `duration` runs from a change's commit to its acknowledgement.
    pub fn record_completion(&mut self, duration: Duration) {
        self.completed_count += 1;
        self.slow_count += usize::from(duration > BACKLOG_DELAY);
        self.quick_count += usize::from(duration < QUICK_DELAY);
    }

    pub fn handle_tick(&mut self, pending_count: usize, now: Time) {
        if now < self.window_end {
            return;
        }
        self.window_end = now + BACKLOG_WINDOW;
        let completed_count = std::mem::take(&mut self.completed_count);
        self.empty_window_count = if completed_count == 0 { self.empty_window_count.saturating_add(1) } else { 0 };
        if (1..EMPTY_WINDOW_COUNT).contains(&self.empty_window_count) {
            return;
        }
        let is_slow = 2 * std::mem::take(&mut self.slow_count) > completed_count;
        let is_quick = 2 * std::mem::take(&mut self.quick_count) >= completed_count;
        self.slow_window_count = if is_slow { self.slow_window_count.saturating_add(1) } else { 0 };
        if !is_slow {
            self.limit = self.limit.saturating_add(if is_quick { self.limit } else { self.limit / 8 });
        } else if self.slow_window_count >= SLOW_WINDOW_COUNT && pending_count >= MIN_BACKLOG_LIMIT {
            self.limit = MIN_BACKLOG_LIMIT.max(self.limit.min(pending_count) / 4 * 3);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Offers `offered_count` changes in each of 3,000 ms to a queue that completes five per millisecond. Of these changes,
    /// `stuck_count` never complete. Returns the refusals, the completions and the longest wait of the last second.
    fn simulate_queue(offered_count: usize, stuck_count: usize) -> (usize, usize, Duration) {
        let (mut backlog, mut queue, mut stuck_total) = (BacklogLimit::new(Time::ZERO), VecDeque::new(), 0);
        let (mut refusal_count, mut completed_count, mut longest_wait) = (0, 0, Duration::ZERO);
        for now in (0..3_000).map(Time::from_millis) {
            let is_measured = now >= Time::from_secs(2);
            for index in 0..offered_count {
                if queue.len() + stuck_total >= backlog.limit {
                    refusal_count += usize::from(is_measured);
                } else if index < stuck_count {
                    stuck_total += 1;
                } else {
                    queue.push_back(now);
                }
            }
            for start in queue.drain(..queue.len().min(5)) {
                backlog.record_completion(now - start);
                completed_count += usize::from(is_measured);
                longest_wait = longest_wait.max(if is_measured { now - start } else { Duration::ZERO });
            }
            backlog.handle_tick(queue.len() + stuck_total, now);
        }
        (refusal_count, completed_count, longest_wait)
    }

    #[test]
    fn twice_the_capacity_is_halved_and_the_rest_stays_quick() {
        let (_, completed_count, longest_wait) = simulate_queue(10, 0);
        assert_eq!(completed_count, 5_000);
        assert!(longest_wait < 2 * BACKLOG_DELAY, "{longest_wait:?}");
    }

    #[test]
    fn changes_that_wait_for_a_failed_host_cause_no_refusal() {
        assert_eq!(simulate_queue(5, 4), (0, 1_000, Duration::ZERO));
    }

    /// Returns the limit after a window for each of `durations`, with that one completion, if any, and 400 pending changes.
    fn run_windows(durations: &[Option<Duration>]) -> usize {
        let mut backlog = BacklogLimit::new(Time::ZERO);
        for (index, duration) in (0..).zip(durations) {
            duration.iter().for_each(|&duration| backlog.record_completion(duration));
            backlog.handle_tick(400, Time::ZERO + BACKLOG_WINDOW * index);
        }
        backlog.limit
    }

    #[test]
    fn a_limit_doubles_while_its_backlog_waits_for_a_failed_host() {
        let (quick, slow) = (Some(Duration::ZERO), Some(2 * BACKLOG_DELAY));
        assert_eq!(run_windows(&[slow, slow, quick, quick, quick]), 8 * 300);
        assert_eq!(run_windows(&[slow, slow, None, None, None, None, None]), 8 * 300);
    }

    #[test]
    fn slow_changes_that_complete_in_bursts_lower_the_limit() {
        let slow = Some(2 * BACKLOG_DELAY);
        assert_eq!(run_windows(&[slow, None, None, slow, None, None]), 300);
    }

    #[test]
    fn one_slow_window_sets_no_limit_and_a_limit_recovers() {
        let (mut backlog, mut now) = (BacklogLimit::new(Time::ZERO), Time::ZERO);
        let mut run_window = |duration| {
            now += BACKLOG_WINDOW;
            backlog.record_completion(duration);
            backlog.handle_tick(1_000, now);
            backlog.limit
        };
        let (quick, slow) = (BACKLOG_DELAY, 2 * BACKLOG_DELAY);
        let limits = [slow, quick, slow, slow, slow, quick].map(&mut run_window);
        assert_eq!(limits, [usize::MAX, usize::MAX, usize::MAX, 750, 561, 631]);
    }
}
