//! When a host last had a route to a serving leader. A lease does not show that, because witnesses renew without a store.

use std::time::Duration;

use epochwall_protocol::Time;
use epochwall_protocol::messages::ContactAges;
use epochwall_protocol::timing::{
    AGENT_PING_INTERVAL, AGENT_PING_TIMEOUT, RELAY_DISCONNECT_TIMEOUT, RELAY_STALL_TIMEOUT, STORE_LINK_TIMEOUT,
};
use serde::{Deserialize, Serialize};

/// A host with a working route gets an update or a pong at least this often.
const MESSAGE_INTERVAL: Duration = AGENT_PING_INTERVAL.saturating_add(AGENT_PING_TIMEOUT);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct LeaderContact {
    /// The leader served at this time or later. A message may have waited in a socket, so only a ping's own time proves that.
    proven_at: Option<Time>,
    /// The last contact of this host that any message shows.
    heard_at: Option<Time>,
    /// A relay has stated that it has heard nothing since `heard_at`.
    has_ended: bool,
    /// The first pong after an interruption. The leader may have ended before it had sent what the host has missed.
    resumed_at: Option<Time>,
}

impl LeaderContact {
    pub fn record_update(&mut self, now: Time) {
        (self.heard_at, self.has_ended, self.resumed_at) = (self.heard_at.max(Some(now)), false, None);
    }

    /// Records a pong that answers the ping of `pinged_at`.
    pub fn record_message(&mut self, silence: Duration, pinged_at: Option<Time>, now: Time) {
        self.proven_at = self.proven_at.max(pinged_at.and_then(|time| time.checked_sub(silence)));
        let heard_at = now.saturating_sub(silence);
        // A relay's earlier contact is not the host's if the host was cut off then, or kept the leader through another relay.
        let continues =
            |last: Time| (last.saturating_sub(RELAY_DISCONNECT_TIMEOUT)..=last + MESSAGE_INTERVAL).contains(&heard_at);
        let is_interrupted = self.heard_at.is_some_and(|last| pinged_at.unwrap_or(now) > last + MESSAGE_INTERVAL);
        let is_current = silence < RELAY_STALL_TIMEOUT
            && (!is_interrupted || heard_at >= *self.resumed_at.get_or_insert(heard_at) + STORE_LINK_TIMEOUT);
        if is_current || self.heard_at.is_some_and(continues) {
            self.resumed_at = None;
            (self.heard_at, self.has_ended) = (self.heard_at.max(Some(heard_at)), silence >= STORE_LINK_TIMEOUT);
        }
    }

    /// For a session that has ended, possibly before any pong showed the leader's end. No later contact has reached its view.
    pub fn record_end(&mut self, silence: Duration, pinged_at: Option<Time>, now: Time) {
        if silence >= STORE_LINK_TIMEOUT && !self.has_ended {
            self.record_message(silence, pinged_at, now);
        }
    }

    pub fn compute_ages(&self, now: Time) -> Option<ContactAges> {
        let latest = self.heard_at? + if self.has_ended { Duration::ZERO } else { MESSAGE_INTERVAL };
        let proven = self.proven_at.map(|time| now.saturating_sub(time));
        Some(ContactAges { proven, latest: now.saturating_sub(latest) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_pong_of_a_working_route_proves_a_contact_or_its_end() {
        let mut contact = LeaderContact::default();
        let mut record_message = |silence, pinged_at: Option<u64>, now| {
            contact.record_message(Time::from_secs(silence), pinged_at.map(Time::from_secs), Time::from_secs(now));
            let ages = contact.compute_ages(Time::from_secs(100)).unwrap();
            (ages.proven.map(|age| age.as_millis()), ages.latest.as_millis())
        };
        assert_eq!(record_message(0, None, 10), (None, 83_500));
        // The agent was paused for 5 s with this pong unread.
        assert_eq!(record_message(0, Some(15), 20), (Some(85_000), 73_500));
        assert_eq!(record_message(20, Some(25), 25), (Some(85_000), 73_500));
        assert_eq!(record_message(4, Some(26), 26), (Some(78_000), 78_000));
        // After an isolation, the host reaches a relay that had the leader until a second ago.
        assert_eq!(record_message(1, Some(61), 61), (Some(40_000), 78_000));
    }

    #[test]
    fn pong_after_an_isolation_is_a_contact_only_if_the_leader_has_outlived_it() {
        let mut contact = LeaderContact::default();
        contact.record_update(Time::from_secs(10));
        let mut record_pong = |silence, now| {
            contact.record_message(Time::from_secs(silence), Some(Time::from_secs(now)), Time::from_secs(now));
            contact.heard_at.unwrap().as_secs()
        };
        assert_eq!([record_pong(0, 60), record_pong(0, 61), record_pong(4, 65)], [10; 3]);
        assert_eq!(record_pong(0, 70), 70);
    }
}
