//! Limits the updates that are in flight to what the hosts answer without queueing. More would only fill the queues on the
//! way to the hosts and back, where the relay can neither put a narrow change first nor merge a host's effects.
//! See journal/relay-pacing.md.

use std::collections::VecDeque;
use std::time::Duration;

use az::SaturatingAs;
use epochwall_protocol::Time;

/// The largest window sustains one update in this interval, if answers take the idle round trip plus [`QUEUEING_TARGET`].
const UPDATE_INTERVAL: Duration = Duration::from_micros(10);
/// An answer is late if it has queued for longer than both this and the idle round trip.
const QUEUEING_TARGET: Duration = Duration::from_millis(1);
/// With less, a few hosts that answer late stall a whole change.
pub const MIN_WINDOW: usize = 16;
/// Queueing takes at most this many updates off the window. The jitter of a distant network, which looks like queueing,
/// therefore leaves most of its larger window.
const REDUCTION_LIMIT: usize = 192;
/// Each answer moves the window by the inverse of this. Larger steps make it oscillate.
const STEPS_PER_UPDATE: usize = 4;
/// A longer round trip says more about one host than about the network.
const ROUND_TRIP_LIMIT: Duration = Duration::from_millis(20);
/// Only an update with fewer than this many ahead of it raises the idle round trip, which must not follow their queue.
const IDLE_UPDATE_LIMIT: usize = MIN_WINDOW / 2;

/// Each class has a window of its own, so an urgent update never waits for the answers to a wide change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum UpdateClass {
    Urgent,
    Paced,
}

impl UpdateClass {
    pub const ALL: [Self; 2] = [Self::Urgent, Self::Paced];

    /// Returns the class's window as a multiple of the common one. Urgent updates come in bursts that should leave at once.
    fn get_window_factor(self) -> usize {
        match self {
            Self::Urgent => 2,
            Self::Paced => 1,
        }
    }

    /// An update stops counting after this long plus two round trips, so that silent hosts cannot fill the window.
    fn get_answer_timeout(self) -> Duration {
        match self {
            Self::Urgent => Duration::from_millis(3),
            Self::Paced => Duration::from_millis(10),
        }
    }
}

/// Names an update in flight.
#[derive(Clone, Copy, Debug)]
pub(super) struct UpdateTicket {
    pub class: UpdateClass,
    pub sent_at: Time,
    number: u64,
    is_idle_sample: bool,
}

#[derive(Clone, Debug, Default)]
struct InFlightUpdates {
    /// Oldest first, and `None` once answered. The first is unanswered.
    sent_times: VecDeque<Option<Time>>,
    first_number: u64,
    unanswered_count: usize,
}

impl InFlightUpdates {
    fn remove_update(&mut self, number: u64) {
        let index = number.checked_sub(self.first_number).map(SaturatingAs::saturating_as::<usize>);
        let sent_at = index.and_then(|index| self.sent_times.get_mut(index)?.take());
        self.unanswered_count -= usize::from(sent_at.is_some());
        while self.sent_times.pop_front_if(|sent_at| sent_at.is_none()).is_some() {
            self.first_number += 1;
        }
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Pacer {
    /// A low quantile of the time from an update to its answer. It starts at zero, because the first answers come from hosts
    /// that are starting.
    idle_round_trip: Duration,
    /// How far prompt answers have grown the window beyond its smallest size.
    growth_steps: usize,
    /// By class.
    in_flight: [InFlightUpdates; 2],
}

impl Pacer {
    /// Returns how many more updates of `class` may be sent now.
    pub fn get_capacity(&self, class: UpdateClass) -> usize {
        let growth = self.get_window_range().saturating_sub(REDUCTION_LIMIT) + self.growth_steps / STEPS_PER_UPDATE;
        (class.get_window_factor() * (MIN_WINDOW + growth)).saturating_sub(self.count_in_flight(class))
    }

    pub fn count_in_flight(&self, class: UpdateClass) -> usize {
        self.in_flight[class as usize].unanswered_count
    }

    /// Returns by how much the largest window exceeds [`MIN_WINDOW`].
    fn get_window_range(&self) -> usize {
        (self.idle_round_trip + QUEUEING_TARGET).div_duration_f32(UPDATE_INTERVAL).round().saturating_as::<usize>()
    }

    pub fn get_idle_round_trip(&self) -> Duration {
        self.idle_round_trip
    }

    pub fn add_update(&mut self, class: UpdateClass, now: Time) -> UpdateTicket {
        let is_idle_sample =
            self.in_flight.iter().map(|updates| updates.unanswered_count).sum::<usize>() < IDLE_UPDATE_LIMIT;
        let updates = &mut self.in_flight[class as usize];
        let number = updates.first_number + updates.sent_times.len() as u64;
        updates.sent_times.push_back(Some(now));
        updates.unanswered_count += 1;
        UpdateTicket { class, sent_at: now, number, is_idle_sample }
    }

    /// Does nothing if the update has expired.
    pub fn remove_update(&mut self, ticket: UpdateTicket) {
        self.in_flight[ticket.class as usize].remove_update(ticket.number);
    }

    /// The window settles where half of the answers are late.
    pub fn record_answer(&mut self, ticket: UpdateTicket, now: Time) {
        self.remove_update(ticket);
        let round_trip = now.saturating_sub(ticket.sent_at);
        let step = if round_trip > self.idle_round_trip + self.idle_round_trip.max(QUEUEING_TARGET) { -1 } else { 1 };
        let step_limit = self.get_window_range().min(REDUCTION_LIMIT) * STEPS_PER_UPDATE;
        self.growth_steps = self.growth_steps.saturating_add_signed(step).min(step_limit);
        // It falls fast and rises slowly. A mean would follow the queues that the window is meant to prevent.
        let raised = self.idle_round_trip * 33 / 32 + UPDATE_INTERVAL / 10;
        let limit = if ticket.is_idle_sample { raised } else { self.idle_round_trip };
        self.idle_round_trip = limit.min((self.idle_round_trip + round_trip) / 2).min(ROUND_TRIP_LIMIT);
    }

    pub fn expire_updates(&mut self, now: Time) {
        for class in UpdateClass::ALL {
            while self.get_expiry_time(class).is_some_and(|expires_at| now >= expires_at) {
                let updates = &mut self.in_flight[class as usize];
                updates.remove_update(updates.first_number);
            }
        }
    }

    /// Returns when the oldest update of `class` stops counting.
    pub fn get_expiry_time(&self, class: UpdateClass) -> Option<Time> {
        let sent_at = (*self.in_flight[class as usize].sent_times.front()?)?;
        Some(sent_at + class.get_answer_timeout() + 2 * self.idle_round_trip)
    }
}

#[cfg(test)]
mod tests {
    use super::UpdateClass::{Paced, Urgent};
    use super::*;

    /// Keeps the paced window full for 20,000 answers. The hosts answer in order, one in each `service_time` at most.
    fn fill_window(pacer: &mut Pacer, now: &mut Time, round_trip: Duration, service_time: Duration) {
        let mut tickets = VecDeque::new();
        for remaining_count in (0..20_000).rev() {
            while tickets.len() <= remaining_count && pacer.get_capacity(Paced) > 0 {
                tickets.push_back(pacer.add_update(Paced, *now));
            }
            let ticket = tickets.pop_front().unwrap();
            *now = (*now + service_time).max(ticket.sent_at + round_trip);
            pacer.record_answer(ticket, *now);
        }
    }

    fn create_warm_pacer(round_trip: Duration) -> (Pacer, Time) {
        let (mut pacer, mut now) = (Pacer::default(), Time::ZERO);
        for _ in 0..1_000 {
            let ticket = pacer.add_update(Urgent, now);
            now += round_trip;
            pacer.record_answer(ticket, now);
        }
        (pacer, now)
    }

    #[test]
    fn window_follows_the_rate_at_which_the_hosts_answer() {
        let round_trip = Duration::from_micros(200);
        let (mut pacer, mut now) = create_warm_pacer(round_trip);
        for (service_time_us, expected_windows) in [(1, 130..=136), (20, 55..=90), (200, 16..=30), (1, 130..=136)] {
            fill_window(&mut pacer, &mut now, round_trip, Duration::from_micros(service_time_us));
            let window = pacer.get_capacity(Paced);
            assert!(expected_windows.contains(&window), "{window} at {service_time_us} µs");
        }
    }

    #[test]
    fn late_answers_leave_a_distant_network_most_of_its_window() {
        let round_trip = Duration::from_millis(3);
        let (mut pacer, now) = create_warm_pacer(round_trip);
        assert_eq!(pacer.get_capacity(Paced), MIN_WINDOW + 400);
        let tickets = Vec::from_iter((0..1_000).map(|_| pacer.add_update(Paced, now)));
        tickets.into_iter().for_each(|ticket| pacer.record_answer(ticket, now + 3 * round_trip));
        assert!((220..=320).contains(&pacer.get_capacity(Paced)), "{}", pacer.get_capacity(Paced));
    }

    #[test]
    fn silent_hosts_fill_only_their_own_class_and_only_until_its_timeout() {
        let mut pacer = Pacer::default();
        let tickets = Vec::from_iter((0..MIN_WINDOW).map(|_| pacer.add_update(Paced, Time::ZERO)));
        pacer.remove_update(tickets[3]);
        pacer.expire_updates(Paced.get_answer_timeout() / 2);
        assert_eq!(UpdateClass::ALL.map(|class| pacer.get_capacity(class)), [2 * MIN_WINDOW, 1]);
        pacer.expire_updates(Paced.get_answer_timeout());
        tickets.into_iter().for_each(|ticket| pacer.remove_update(ticket));
        assert_eq!(pacer.get_capacity(Paced), MIN_WINDOW);
    }
}
