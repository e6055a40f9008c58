//! Detects that changes arrive faster than they can be distributed, and says how many more may wait for hosts.

use std::time::Duration;

use az::SaturatingAs;
use epochwall_protocol::Time;
use epochwall_protocol::timing::BACKLOG_WINDOW;

use super::delay_target::{DelayTarget, SMOOTHING_FACTOR};
use super::stalls::StallDetector;

/// Keeps the hosts busy. A smaller backlog is never the cause of slow changes.
const MIN_BACKLOG_LIMIT: usize = 256;
/// A wide change or a short stall makes one window slow.
const SLOW_WINDOW_COUNT: u32 = 2;
/// After this many windows in which no change completes, the backlog is one of changes that wait for a failed host. Fewer lie
/// between the bursts of a slow fleet's reports.
const EMPTY_WINDOW_COUNT: u32 = 3;
/// The bounds of the factor by which one window changes the limit.
const MIN_FACTOR: f64 = 0.75;
const MAX_FACTOR: f64 = 2.0;

/// The number of unacknowledged changes up to which further writes may start. It settles where the median change takes
/// its [`DelayTarget`]. Only completed changes count, so those that wait for a failed host do not lower it.
#[derive(Clone, Debug)]
pub struct BacklogLimit {
    limit: usize,
    /// While a backlog far above `limit` drains, this gives a quarter of the completions to new writes. Otherwise the flows below
    /// their share would be refused for as long.
    draining_limit: usize,
    window_end: Time,
    /// Of the changes that have completed in this window.
    durations: Vec<Duration>,
    /// Consecutive, up to the last one, apart from empty ones.
    slow_window_count: u32,
    /// Consecutive, up to the last one.
    empty_window_count: u32,
    average_pending_count: f64,
    /// Whether the last window ended with the smallest limit, and a backlog near it.
    is_at_minimum: bool,
    stalls: StallDetector,
    target: DelayTarget,
}

impl BacklogLimit {
    pub fn new(now: Time) -> Self {
        Self {
            limit: usize::MAX,
            draining_limit: 0,
            window_end: now,
            durations: Vec::new(),
            slow_window_count: 0,
            empty_window_count: 0,
            average_pending_count: 0.0,
            is_at_minimum: false,
            stalls: StallDetector::default(),
            target: DelayTarget::default(),
        }
    }

    /// Returns the number of changes that may wait besides `pending_count`.
    pub fn get_room(&self, pending_count: usize) -> usize {
        self.limit.max(self.draining_limit).saturating_sub(pending_count)
    }

    /// `duration` runs from a change's commit to its acknowledgement.
    pub fn record_completion(&mut self, duration: Duration) {
        self.durations.push(duration);
    }

    pub fn handle_tick(&mut self, pending_count: usize, now: Time) {
        if now < self.window_end {
            return;
        }
        self.window_end = now + BACKLOG_WINDOW;
        self.draining_limit = pending_count.saturating_sub((3 * self.durations.len()).div_ceil(4));
        let (completed_count, median) = (self.durations.len(), self.take_median());
        let target = self.target.get_delay();
        // An idle window is quick too.
        let is_quick = median.map_or(pending_count == 0, |median| median <= target);
        // Near the limit, the arrivals do not show the demand, and the durations include a queue.
        let is_unlimited = pending_count < self.limit / 2;
        let is_stall = self.stalls.record_window(is_quick, completed_count, pending_count) && is_unlimited;
        // A queue that grows slowly would otherwise raise its own target.
        let is_growing = pending_count as f64 > self.average_pending_count;
        self.average_pending_count += SMOOTHING_FACTOR * (pending_count as f64 - self.average_pending_count);
        // The changes of the first such window may have waited in a larger backlog.
        let is_at_minimum = self.limit == MIN_BACKLOG_LIMIT && !is_unlimited && pending_count < 5 * self.limit / 4;
        let was_at_minimum = std::mem::replace(&mut self.is_at_minimum, is_at_minimum);
        match median {
            Some(median) if is_at_minimum && was_at_minimum => {
                self.target.record_delay_at_minimum(median);
            }
            Some(median) if is_unlimited && (pending_count <= MIN_BACKLOG_LIMIT || (is_quick && !is_growing)) => {
                self.target.record_unqueued_delay(median);
            }
            _ => {}
        }
        self.empty_window_count = if median.is_none() { self.empty_window_count.saturating_add(1) } else { 0 };
        if (1..EMPTY_WINDOW_COUNT).contains(&self.empty_window_count) {
            return;
        }
        let median = median.unwrap_or_default();
        // A new limit shows in the durations only one window later, so the whole ratio would make it oscillate.
        let factor = target.div_duration_f64(median).sqrt().clamp(MIN_FACTOR, MAX_FACTOR);
        let scale_limit = |limit: usize| (limit as f64 * factor).saturating_as::<usize>();
        let is_slow = median > target;
        self.slow_window_count = if is_slow { self.slow_window_count.saturating_add(1) } else { 0 };
        if !is_slow {
            self.limit = scale_limit(self.limit);
        } else if self.slow_window_count >= SLOW_WINDOW_COUNT && pending_count >= MIN_BACKLOG_LIMIT && !is_stall {
            self.limit = MIN_BACKLOG_LIMIT.max(scale_limit(self.limit.min(pending_count)));
        }
    }

    fn take_median(&mut self) -> Option<Duration> {
        let mut durations = std::mem::take(&mut self.durations);
        let index = durations.len().checked_sub(1)? / 2;
        Some(*durations.select_nth_unstable(index).1)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use epochwall_protocol::timing::BACKLOG_DELAY;

    use super::*;

    /// Offers `offered_count` changes in each of 3,000 ms to a queue that completes five per millisecond. Of these changes,
    /// `stuck_count` never complete. Returns the refusals, the completions and the longest wait of the last second.
    fn simulate_queue(offered_count: usize, stuck_count: usize) -> (usize, usize, Duration) {
        let (mut backlog, mut queue, mut stuck_total) = (BacklogLimit::new(Time::ZERO), VecDeque::new(), 0);
        let (mut refusal_count, mut completed_count, mut longest_wait) = (0, 0, Duration::ZERO);
        for now in (0..3_000).map(Time::from_millis) {
            let is_measured = now >= Time::from_secs(2);
            for index in 0..offered_count {
                if backlog.get_room(queue.len() + stuck_total) == 0 {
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
        let (refusal_count, completed_count, longest_wait) = simulate_queue(10, 0);
        assert!((4_900..=5_100).contains(&refusal_count), "{refusal_count}");
        assert_eq!(completed_count, 5_000);
        assert!(longest_wait < Duration::from_millis(100), "{longest_wait:?}");
    }

    #[test]
    fn changes_that_wait_for_a_failed_host_cause_no_refusal() {
        assert_eq!(simulate_queue(5, 4), (0, 1_000, Duration::ZERO));
    }

    /// Offers three changes in each millisecond to a queue that completes five, and one during `slowdown`. Returns the time of
    /// the first refusal in 10 s.
    fn find_first_refusal(slowdown: std::ops::Range<Time>) -> Option<Time> {
        let (mut backlog, mut queue) = (BacklogLimit::new(Time::ZERO), VecDeque::new());
        (0..10_000).map(Time::from_millis).find(|&now| {
            queue.extend([now; 3]);
            let capacity = if slowdown.contains(&now) { 1 } else { 5 };
            queue.drain(..queue.len().min(capacity)).for_each(|start| backlog.record_completion(now - start));
            backlog.handle_tick(queue.len(), now);
            backlog.get_room(queue.len()) == 0
        })
    }

    #[test]
    fn stall_at_a_proven_rate_causes_no_refusal_unless_it_lasts() {
        let start = Time::from_secs(3);
        assert_eq!(find_first_refusal(start..start + Duration::from_millis(1_200)), None);
        let refusal = find_first_refusal(start..Time::MAX).unwrap();
        assert!((3..4).contains(&(refusal - start).as_secs()), "{refusal:?}");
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
        let (quick, slow) = (BACKLOG_DELAY * 64 / 81, 2 * BACKLOG_DELAY);
        let limits = [slow, quick, slow, slow, slow, quick].map(&mut run_window);
        assert_eq!(limits, [usize::MAX, usize::MAX, usize::MAX, 750, 562, 632]);
    }
}
