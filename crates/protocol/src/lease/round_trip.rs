//! Measures a host's round trip to the witnesses, and does not mistake a stall of its own process for one.

use std::time::Duration;

use super::timing::{MIN_STATED_ROUND_TRIP, REPLY_READ_DELAY};
use crate::Time;

#[derive(Clone, Debug, Default)]
pub(super) struct RoundTripMeter {
    /// When the host was last running.
    polled_at: Time,
    /// When it last polled or read a reply.
    active_at: Time,
    /// When its last stall ended. The reply to an earlier request may have waited unread.
    resumed_at: Time,
    /// When the last sampled request was sent, and when its first reply was read.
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
}
