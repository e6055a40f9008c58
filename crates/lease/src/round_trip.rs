//! Measures a host's round trip to the witnesses and to each relay, and does not mistake a stall of its own process for one.

use std::collections::VecDeque;
use std::time::Duration;

use epochwall_protocol::Time;

use super::timing::{MIN_STATED_ROUND_TRIP, REPLY_READ_DELAY};

/// A relay whose last ping was slow is pinged again this long after the reply, so that its round trip can also fall.
const RESAMPLE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub(super) struct RoundTripMeter {
    /// When the host was last running.
    polled_at: Time,
    /// When it last polled or read a reply.
    active_at: Time,
    /// When its last stall ended. The reply to an earlier request may have waited unread.
    resumed_at: Time,
    /// When the last sampled request was sent, and when its reply was read.
    last_exchange: (Time, Time),
    /// Oldest first. A reply that had arrived when the host first looked counts as zero.
    samples: [Duration; 2],
}

impl RoundTripMeter {
    /// Call this before each poll and each reply. `due_at` is when the host's timer was to fire.
    pub fn record_activity(&mut self, due_at: Time, now: Time) {
        if now.saturating_sub(due_at.max(self.active_at)) > REPLY_READ_DELAY {
            self.resumed_at = now;
        }
        self.active_at = now;
    }

    pub fn record_poll(&mut self, now: Time) {
        self.polled_at = now;
    }

    /// Returns whether the host has found the reply to a request missing. A stopped process has not, however late it reads it.
    pub fn is_reply_late(&self, sent_at: Time) -> bool {
        self.polled_at >= sent_at + REPLY_READ_DELAY
    }

    /// Returns whether this reply gives the host a round trip to state.
    pub fn record_reply(&mut self, sent_at: Time, now: Time) -> bool {
        let ((last_sent_at, last_read_at), is_late) = (self.last_exchange, self.is_reply_late(sent_at));
        // Nothing may have looked for the reply to a retry that the previous reply has made unnecessary.
        if sent_at <= last_sent_at || sent_at < self.resumed_at || !is_late && sent_at < last_read_at {
            return false;
        }
        let was_stated = self.get_stated_round_trip().is_some();
        self.last_exchange = (sent_at, now);
        self.samples = [self.samples[1], if is_late { now.saturating_sub(sent_at) } else { Duration::ZERO }];
        !was_stated && self.get_stated_round_trip().is_some()
    }

    pub fn get_stated_round_trip(&self) -> Option<Duration> {
        self.samples.into_iter().min().filter(|&round_trip| round_trip >= MIN_STATED_ROUND_TRIP)
    }
}

/// Samples the pings of one link, which its relay answers in order.
#[derive(Clone, Debug, Default)]
pub struct PingMeter {
    meter: RoundTripMeter,
    /// The send times of the unanswered pings, oldest first.
    ping_times: VecDeque<Time>,
}

impl PingMeter {
    pub fn record_poll(&mut self, now: Time) {
        self.record_activity(now);
        self.meter.record_poll(now);
    }

    pub fn record_ping(&mut self, now: Time) {
        self.ping_times.push_back(now);
    }

    pub fn record_pong(&mut self, now: Time) {
        self.record_activity(now);
        // Pings that wait out one outage together give one sample.
        if let Some(sent_at) = self.ping_times.pop_front().filter(|&time| time >= self.meter.last_exchange.1) {
            self.meter.record_reply(sent_at, now);
        }
    }

    fn record_activity(&mut self, now: Time) {
        self.meter.record_activity(self.get_poll_deadline().unwrap_or(Time::MAX), now);
    }

    /// Returns whether the link has neither a sample nor an unanswered ping.
    pub fn needs_first_sample(&self) -> bool {
        self.ping_times.is_empty() && self.meter.last_exchange.1.is_zero()
    }

    /// Returns whether a slow sample has to be confirmed or refreshed.
    pub fn needs_sample(&self, now: Time) -> bool {
        let is_due = self.get_stated_round_trip().is_none() || now >= self.meter.last_exchange.1 + RESAMPLE_INTERVAL;
        self.ping_times.is_empty() && self.meter.samples[1] >= MIN_STATED_ROUND_TRIP && is_due
    }

    /// Returns when the host must poll to find the oldest ping unanswered.
    pub fn get_poll_deadline(&self) -> Option<Time> {
        self.ping_times.front().filter(|&&time| !self.meter.is_reply_late(time)).map(|&time| time + REPLY_READ_DELAY)
    }

    pub fn get_stated_round_trip(&self) -> Option<Duration> {
        self.meter.get_stated_round_trip()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_poll_after_a_stall_does_not_make_the_stall_a_round_trip() {
        let mut meter = RoundTripMeter::default();
        for sent_at in [2, 4, 6].map(Time::from_secs) {
            let resumed_at = sent_at + Duration::from_secs(1);
            meter.record_activity(sent_at, sent_at);
            meter.record_activity(sent_at + REPLY_READ_DELAY, resumed_at);
            meter.record_poll(resumed_at);
            meter.record_reply(sent_at, resumed_at);
        }
        assert_eq!(meter.get_stated_round_trip(), None);
    }

    #[test]
    fn late_replies_count_only_if_the_host_was_running() {
        let delay = Duration::from_millis(500);
        for is_running in [false, true] {
            let mut meter = RoundTripMeter::default();
            for sent_at in (1..4).map(Time::from_secs) {
                meter.record_poll(if is_running { sent_at + REPLY_READ_DELAY } else { sent_at });
                meter.record_reply(sent_at, sent_at + delay);
            }
            assert_eq!(meter.get_stated_round_trip(), is_running.then_some(delay));
        }
    }

    #[test]
    fn pings_that_wait_out_one_outage_state_no_round_trip() {
        let (mut meter, end_at) = (PingMeter::default(), Time::from_secs(5));
        (1..4).map(Time::from_secs).for_each(|time| meter.record_ping(time));
        for time in [Time::from_secs(1) + REPLY_READ_DELAY, Time::from_secs(4)] {
            meter.record_poll(time);
        }
        (1..4).for_each(|_| meter.record_pong(end_at));
        assert_eq!(meter.get_stated_round_trip(), None);
        assert!(meter.needs_sample(end_at));
    }

    #[test]
    fn late_pongs_count_only_if_the_host_was_running() {
        let delay = Duration::from_millis(500);
        for is_running in [false, true] {
            let mut meter = PingMeter::default();
            for sent_at in (1..4).map(Time::from_secs) {
                meter.record_ping(sent_at);
                meter.record_poll(sent_at + if is_running { REPLY_READ_DELAY } else { delay });
                meter.record_pong(sent_at + delay);
            }
            assert_eq!(meter.get_stated_round_trip(), is_running.then_some(delay));
        }
    }
}
