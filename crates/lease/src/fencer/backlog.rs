//! Tells a host that waits its turn at the relays or the leader from one that has failed.
//!
//! When a mass of hosts waits, the control plane has a backlog, and serves them in any order. So a host's lateness counts
//! only from when the last of its peers was served. A peer is a host whose wait began at most a lease after the host's own.
//! A revoked host has no peers, and [`MAX_POSTPONEMENT`] bounds the delay by peers that return one at a time.

use std::collections::VecDeque;
use std::time::Duration;

use epochwall_protocol::Time;

use super::floors::count_mass_lateness_hosts;
use super::{FencerInput, LateHost};

/// 100,000 hosts have reconnected within 13 s; see journal/region-on-many-machines.md.
const MAX_POSTPONEMENT: Duration = Duration::from_secs(60);

/// Shorter waits are usual under load, and end long before a lease does.
pub fn get_long_wait(lease: Duration) -> Duration {
    lease / 4
}

#[derive(Clone, Debug, Default)]
pub(super) struct Backlog {
    /// The last time at which a mass of hosts had no route or a long wait.
    mass_seen_at: Option<Time>,
    /// The start and the end of the long waits that have ended without a fence within the last lease. Both rise.
    served_waits: VecDeque<(Time, Time)>,
}

impl Backlog {
    pub fn handle_tick(&mut self, input: &FencerInput, lease: Duration, now: Time) {
        while self.served_waits.pop_front_if(|&mut (_, end)| now >= end + lease).is_some() {}
        if input.waiting_count >= count_mass_lateness_hosts(input.session_count) {
            self.mass_seen_at = Some(now);
        }
        if let Some(start) = input.served_since
            && now >= start + get_long_wait(lease)
            && self.mass_seen_at.is_some_and(|time| start <= time)
        {
            while self.served_waits.pop_back_if(|&mut (other_start, _)| other_start >= start).is_some() {}
            self.served_waits.push_back((start, now));
        }
    }

    /// Returns when a peer of `late` was last served, if that was within a lease.
    pub fn find_last_service(&self, late: &LateHost, lease: Duration) -> Option<Time> {
        let start = late.awaited.filter(|_| !late.is_revoked)?.since;
        let peer_count = self.served_waits.partition_point(|&(other_start, _)| other_start <= start + lease);
        Some(self.served_waits[peer_count.checked_sub(1)?].1.min(start + MAX_POSTPONEMENT))
    }

    /// Returns the time before which a wait must have begun for its lateness to count from `time` or earlier.
    pub fn find_unserved_start(&self, time: Time, lease: Duration) -> Time {
        let served_wait = self.served_waits.iter().find(|&&(_, end)| end > time);
        served_wait
            .map_or(time, |&(start, _)| time.min(start.saturating_sub(lease)))
            .max(time.saturating_sub(MAX_POSTPONEMENT))
    }
}
