//! Limits the updates of wide changes that are in flight. Without a limit they fill every queue on the way to the hosts
//! and back, and a narrow change waits behind them there, where the relay can no longer put it first.

use std::collections::VecDeque;
use std::time::Duration;

use crate::{LinkId, Time};

/// The largest window sustains one update in this interval, if the hosts answer as fast as they do when idle.
const UPDATE_INTERVAL: Duration = Duration::from_micros(10);
/// With less, a few hosts that answer late stall the whole change.
const MIN_WINDOW: usize = 24;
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
        let (smallest, largest) = self.get_window_bounds();
        let window = largest.saturating_sub(self.reduction_steps / STEPS_PER_UPDATE).max(smallest);
        window.saturating_sub(self.in_flight.len())
    }

    /// Returns the smallest and the largest window. On a network whose delay varies, half of the round trips look queued
    /// at any window, so the smallest grows with the round trip too.
    fn get_window_bounds(&self) -> (usize, usize) {
        let largest = (self.idle_round_trip.as_micros() / UPDATE_INTERVAL.as_micros()) as usize;
        ((largest / 2).max(MIN_WINDOW), largest.max(MIN_WINDOW))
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

    /// Returns when the link's update was sent, if it still counts.
    pub fn remove_update(&mut self, link: LinkId) -> Option<Time> {
        let position = self.in_flight.iter().position(|&(_, other)| other == link)?;
        self.in_flight.remove(position).map(|(sent_at, _)| sent_at)
    }

    /// The window settles where half of the updates take twice the idle round trip: the path is busy, and its queues
    /// are no longer than the path itself.
    pub fn acknowledge_update(&mut self, link: LinkId, now: Time) {
        let Some(sent_at) = self.remove_update(link) else { return };
        let (smallest, largest) = self.get_window_bounds();
        self.reduction_steps = match now.saturating_sub(sent_at) > 2 * self.idle_round_trip {
            true => self.reduction_steps + 1,
            false => self.reduction_steps.saturating_sub(1),
        }
        .min((largest - smallest) * STEPS_PER_UPDATE);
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
        assert!((290..=300).contains(&distant.get_capacity()));
        assert_eq!(congested.get_capacity(), MIN_WINDOW);
    }

    #[test]
    fn the_window_follows_the_rate_that_the_path_sustains() {
        let idle_round_trip = Duration::from_millis(1);
        let (mut pacer, mut now) = (Pacer::default(), Time::ZERO);
        (0..1000).for_each(|_| pacer.record_idle_round_trip(idle_round_trip));
        // The path serves one update per `service_time`, so it holds 33, then 200, then 1 without queueing.
        for (service_micros, expected_windows) in [(30, 55..=80), (5, 95..=100), (1000, 49..=50)] {
            let service_time = Duration::from_micros(service_micros);
            for _ in 0..2000 {
                (0..pacer.get_capacity()).for_each(|_| pacer.add_update(0, now));
                now = (now + service_time).max(pacer.in_flight[0].0 + idle_round_trip);
                pacer.acknowledge_update(0, now);
            }
            let window = pacer.get_capacity() + pacer.in_flight.len();
            assert!(expected_windows.contains(&window), "window {window} at {service_time:?}");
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
