//! Tells a host that waits its turn at the relays or the leader from one that has failed.
//!
//! When a mass of hosts waits, the control plane has a backlog, and serves them in any order. So a host's lateness counts
//! only from when the last of its peers was served. A peer is a host whose wait began at most a lease after the host's own.
//! Each such wait ends once, so later load cannot postpone a floor without end.

use std::collections::VecDeque;
use std::time::Duration;

use epochwall_protocol::Time;

/// A wait is long from this fraction of the lease. Shorter ones are usual under load, and end long before a lease does.
const LONG_WAIT_LEASE_DIVISOR: u32 = 4;

pub(super) fn is_long_wait(start: Time, lease: Duration, now: Time) -> bool {
    now >= start + lease / LONG_WAIT_LEASE_DIVISOR
}

#[derive(Clone, Debug, Default)]
pub(super) struct Backlog {
    /// The last time at which a mass of hosts had no route or a long wait.
    mass_seen_at: Option<Time>,
    /// The start and the end of long waits that have ended without a fence. Both rise.
    served_waits: VecDeque<(Time, Time)>,
}

impl Backlog {
    pub fn record_mass_wait(&mut self, now: Time) {
        self.mass_seen_at = Some(now);
    }

    /// Records that a host has got the route, the change or the rules for which it had waited since `start`.
    pub fn record_served_wait(&mut self, start: Time, lease: Duration, now: Time) {
        if is_long_wait(start, lease, now) && self.mass_seen_at.is_some_and(|time| start <= time) {
            while self.served_waits.pop_back_if(|&mut (other_start, _)| other_start >= start).is_some() {}
            self.served_waits.push_back((start, now));
        }
    }

    pub fn remove_expired(&mut self, lease: Duration, now: Time) {
        while self.served_waits.pop_front_if(|&mut (_, end)| now >= end + lease).is_some() {}
    }

    /// Returns when a peer of a host that has waited since `start` was last served, if that was within a lease.
    pub fn find_last_service(&self, start: Time, lease: Duration) -> Option<Time> {
        let peer_count = self.served_waits.partition_point(|&(other_start, _)| other_start <= start + lease);
        Some(self.served_waits[peer_count.checked_sub(1)?].1)
    }
}
