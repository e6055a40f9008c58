//! Paces the sessions of hosts that return with VMs.
//!
//! No change waits for a host without a session. Once it has one, every change of its VMs waits until it has received its
//! whole state. So when a zone returns, its hosts queue before their sessions open, and not behind each other afterwards.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use epochwall_pacing::RateLimiter;
use epochwall_protocol::messages::SessionRequest;
use epochwall_protocol::timing::{LEADER_TICK_INTERVAL, PROPOSAL_RETRY_INTERVAL};
use epochwall_protocol::{HostIndex, Time};

use crate::host_routes::RelayIndex;

/// The sum of the weights of one relay's returning hosts.
const RELAY_WINDOW: usize = 128;
/// A host that has not reported its state yet delays changes, so a relay has at most 16 of those.
const OPENING_WEIGHT: usize = 8;
/// One that fetches its rules only loads its relay.
const FETCHING_WEIGHT: usize = 1;
/// Such a host leaves the window after this long without a report. It reports only once a VM has all its rules, and with a
/// shorter timeout a slow relay gets ever more hosts, of which none finishes; see journal/returning-hosts.md.
const FETCH_TIMEOUT: Duration = Duration::from_secs(10);
/// Allows 4,000 sessions per second, which leaves half of the log's capacity to other writes.
const SESSION_COST: Duration = Duration::from_micros(250);

#[derive(Clone, Debug, Default)]
struct RelayWindow {
    queue: VecDeque<HostIndex>,
    weight: usize,
}

#[derive(Clone, Copy, Debug)]
struct AdmittedHost {
    relay: RelayIndex,
    weight: usize,
    expires_at: Time,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Returns {
    /// The latest request of each host that is in a queue.
    requests: BTreeMap<HostIndex, SessionRequest>,
    windows: BTreeMap<RelayIndex, RelayWindow>,
    admitted: BTreeMap<HostIndex, AdmittedHost>,
    /// The relays take turns, from this one.
    next_relay: RelayIndex,
    budget: RateLimiter,
}

impl Returns {
    /// Returns `request` if its host is in the window already.
    pub fn queue_request(
        &mut self,
        host: HostIndex,
        relay: RelayIndex,
        request: SessionRequest,
    ) -> Option<SessionRequest> {
        if self.admitted.contains_key(&host) {
            return Some(request);
        }
        if self.requests.insert(host, request).is_none() {
            self.windows.entry(relay).or_default().queue.push_back(host);
        }
        None
    }

    /// Returns the next request that there is room for. Drops those of the hosts for which `is_waiting` is false.
    pub fn admit_request(
        &mut self,
        is_waiting: impl Fn(HostIndex) -> bool,
        now: Time,
    ) -> Option<(HostIndex, SessionRequest)> {
        while !self.requests.is_empty() && self.budget.is_available(LEADER_TICK_INTERVAL, now) {
            let mut windows = self.windows.range(self.next_relay..).chain(self.windows.range(..self.next_relay));
            let (&relay, _) =
                windows.find(|(_, it)| !it.queue.is_empty() && it.weight + OPENING_WEIGHT <= RELAY_WINDOW)?;
            let window = self.windows.get_mut(&relay)?;
            let (host, request) = self.requests.remove_entry(&window.queue.pop_front()?)?;
            if is_waiting(host) {
                window.weight += OPENING_WEIGHT;
                let expires_at = now + PROPOSAL_RETRY_INTERVAL;
                self.admitted.insert(host, AdmittedHost { relay, weight: OPENING_WEIGHT, expires_at });
                self.budget.charge(SESSION_COST, now);
                self.next_relay = relay.wrapping_add(1);
                return Some((host, request));
            }
        }
        None
    }

    /// Call this for each new report of a live session, and with `is_fetching` false when a session ends.
    pub fn record_report(&mut self, host: HostIndex, is_fetching: bool, now: Time) {
        let Some(admitted) = self.admitted.remove(&host) else { return };
        let window = self.windows.entry(admitted.relay).or_default();
        window.weight -= admitted.weight;
        if is_fetching {
            window.weight += FETCHING_WEIGHT;
            self.admitted
                .insert(host, AdmittedHost { weight: FETCHING_WEIGHT, expires_at: now + FETCH_TIMEOUT, ..admitted });
        }
    }

    pub fn remove_expired(&mut self, now: Time) {
        for (_, admitted) in self.admitted.extract_if(.., |_, admitted| now >= admitted.expires_at) {
            self.windows.entry(admitted.relay).or_default().weight -= admitted.weight;
        }
    }
}
