//! Limits the updates of wide changes that are in flight. Without a limit they fill every queue on the way to the hosts
//! and back, and a narrow change waits behind them there, where the relay can no longer put it first.

use std::collections::VecDeque;
use std::time::Duration;

use epochwall_protocol::{LinkId, Time};

/// The full window sustains one update in this interval, if the hosts answer as fast as they do when idle.
const UPDATE_INTERVAL: Duration = Duration::from_micros(10);
/// With less, a few hosts that answer late stall the whole change.
const MIN_WINDOW: usize = 6;
/// Queueing takes at most this many updates off the window. The jitter of a distant network, which looks like queueing,
/// therefore leaves most of its larger window.
const REDUCTION_LIMIT: usize = 96;
/// Each report moves the window by the inverse of this. Larger steps make it oscillate.
const STEPS_PER_UPDATE: usize = 4;
/// A longer round trip says more about one host than about the network.
const ROUND_TRIP_LIMIT: Duration = Duration::from_millis(20);
/// An update stops counting after this long plus two round trips, so that silent hosts cannot fill the window.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(10);

#[derive(Clone, Debug, Default)]
pub(super) struct Pacer {
    /// A low quantile of the time from an update to its report, without other paced updates ahead of it.
    idle_round_trip: Duration,
    /// How far queueing has shrunk the window.
    reduction_steps: usize,
    /// Oldest first.
    in_flight: VecDeque<(Time, LinkId)>,
}

impl Pacer {
    /// Returns how many more paced updates may be sent now.
    pub fn get_capacity(&self) -> usize {
        let window = MIN_WINDOW + self.get_window_range().saturating_sub(self.reduction_steps / STEPS_PER_UPDATE);
        window.saturating_sub(self.in_flight.len())
    }

    /// Returns by how much the full window exceeds [`MIN_WINDOW`].
    fn get_window_range(&self) -> usize {
        (self.idle_round_trip.as_micros() / UPDATE_INTERVAL.as_micros()) as usize
    }

    /// The window settles where half of the paced updates take twice the idle round trip.
    pub fn record_paced_round_trip(&mut self, round_trip: Duration) {
        let step = if round_trip > 2 * self.idle_round_trip { 1 } else { -1 };
        let step_limit = self.get_window_range().min(REDUCTION_LIMIT) * STEPS_PER_UPDATE;
        self.reduction_steps = self.reduction_steps.saturating_add_signed(step).min(step_limit);
    }

    pub fn get_idle_round_trip(&self) -> Duration {
        self.idle_round_trip
    }

    pub fn is_idle(&self) -> bool {
        self.in_flight.is_empty()
    }

    pub fn record_idle_round_trip(&mut self, round_trip: Duration) {
        // It falls fast and rises slowly. A mean would follow the queues that the window is meant to prevent.
        let raised = (self.idle_round_trip * 33 / 32 + UPDATE_INTERVAL / 10).min(ROUND_TRIP_LIMIT);
        self.idle_round_trip = raised.min((self.idle_round_trip + round_trip) / 2);
    }

    pub fn add_update(&mut self, link: LinkId, now: Time) {
        self.in_flight.push_back((now, link));
    }

    pub fn remove_update(&mut self, link: LinkId) {
        if let Some(index) = self.in_flight.iter().position(|&(_, other)| other == link) {
            self.in_flight.remove(index);
        }
    }

    pub fn expire_updates(&mut self, now: Time) {
        while self.get_next_deadline().is_some_and(|deadline| now >= deadline) {
            self.in_flight.pop_front();
        }
    }

    /// Returns when the oldest update stops counting.
    pub fn get_next_deadline(&self) -> Option<Time> {
        self.in_flight.front().map(|(sent_at, _)| *sent_at + ANSWER_TIMEOUT + 2 * self.idle_round_trip)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_window_grows_on_a_slow_network_but_not_with_queueing() {
        let (mut distant, mut congested) = (Pacer::default(), Pacer::default());
        for sample_index in 0..1000 {
            distant.record_idle_round_trip(Duration::from_millis(3));
            congested.record_idle_round_trip(Duration::from_micros(if sample_index % 2 == 0 { 100 } else { 10_000 }));
        }
        assert!((300..=306).contains(&distant.get_capacity()));
        assert_eq!(congested.get_capacity(), MIN_WINDOW + 10);
    }

    #[test]
    fn queueing_closes_the_window_of_a_near_network_but_not_of_a_distant_one() {
        for (idle_microseconds, reduced_window) in [(500, MIN_WINDOW), (3000, 210)] {
            let idle_round_trip = Duration::from_micros(idle_microseconds);
            let mut pacer = Pacer { idle_round_trip, ..Pacer::default() };
            let full_window = pacer.get_capacity();
            (0..1000).for_each(|_| pacer.record_paced_round_trip(3 * idle_round_trip));
            assert_eq!(pacer.get_capacity(), reduced_window);
            (0..400).for_each(|_| pacer.record_paced_round_trip(idle_round_trip));
            assert_eq!(pacer.get_capacity(), full_window);
        }
    }

    #[test]
    fn silent_hosts_fill_the_window_only_until_the_timeout() {
        let mut pacer = Pacer::default();
        (0..MIN_WINDOW as LinkId).for_each(|link| pacer.add_update(link, Time::ZERO));
        pacer.remove_update(3);
        pacer.expire_updates(ANSWER_TIMEOUT / 2);
        assert_eq!(pacer.get_capacity(), 1);
        pacer.expire_updates(ANSWER_TIMEOUT);
        assert_eq!(pacer.get_capacity(), MIN_WINDOW);
    }
}
