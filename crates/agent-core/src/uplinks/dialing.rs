//! Decides when to connect, and to which relay.
//!
//! | The host has | It dials |
//! |---|---|
//! | No working link | The relay that has failed least, at short intervals. The failures of its two best ones do not count once they have worked |
//! | One | Each of its two best relays whenever that one's backoff ends, and it searches the others |
//! | Two | It searches the relays that rank before the worse link |
//!
//! A search tries one relay at a time, the longest-waiting first, so that no relay keeps the host from another.

use std::collections::VecDeque;

use az::Az;
use epochwall_pacing::{add_jitter, compute_backoff};
use epochwall_protocol::Time;
use epochwall_protocol::timing::{
    CONNECT_BACKOFF_LIMIT, CONNECT_INTERVAL, REFUSAL_BACKOFF_LIMIT, RELAY_SEARCH_INTERVAL,
};

use super::{LINK_COUNT, Uplink, Uplinks};
use crate::AgentAction;

/// The most concurrent attempts to connect, apart from those at the two best relays.
const ATTEMPT_LIMIT: usize = 6;
/// A seed that the directory does not list is tried only after each listed relay has failed this often.
const UNLISTED_FAILURE_COUNT: u32 = 2;

/// How the last link to a relay ended.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Failure {
    /// The number of consecutive links that carried no update.
    pub count: u32,
    pub retry_at: Time,
    /// The relay has admitted this host before, so it is probably restarting, and not unreachable.
    pub has_admitted: bool,
    /// The relay closed the link when the host asked for the primary role.
    pub is_primary_role_refused: bool,
}

impl Uplinks {
    /// `link` has been removed.
    pub(super) fn record_failure(&mut self, link: Uplink, now: Time) {
        let previous = self.failures.get(&link.address);
        // A relay that is full accepts the link and closes it, so only a link that has carried something ends the series.
        let count = if link.update_count > 0 { 0 } else { previous.map_or(0, |it| it.count).saturating_add(1) };
        let has_admitted = link.is_admitted || previous.is_some_and(|failure| failure.has_admitted);
        let is_refused = link.heard_at.is_some() && count > 0 && !link.is_admitted;
        if link.is_admitted || count == 0 {
            // The relay may only be restarting, and all of its hosts have lost it at once.
            self.postpone_search(now);
        } else if previous.is_none() && self.count_working_links(now) < LINK_COUNT {
            self.next_search_at = now;
        }
        // A refusal costs its relay a handshake. An attempt at a relay that is down costs it nothing.
        let limit = if link.heard_at.is_some() { REFUSAL_BACKOFF_LIMIT } else { CONNECT_BACKOFF_LIMIT };
        let backoff = compute_backoff(CONNECT_INTERVAL, 2, count.saturating_sub(1), limit);
        let retry_at = now + add_jitter(backoff, self.derive_random(now));
        let is_primary_role_refused = is_refused && link.is_primary == Some(true);
        self.failures.insert(link.address, Failure { count, retry_at, has_admitted, is_primary_role_refused });
    }

    pub(super) fn postpone_search(&mut self, now: Time) {
        self.next_search_at = now + add_jitter(RELAY_SEARCH_INTERVAL, self.derive_random(now));
    }

    /// Opens the links that are due. Returns when to call again, unless that is the end of a backoff.
    pub(super) fn open_link<I>(&mut self, now: Time, actions: &mut VecDeque<AgentAction<I>>) -> Option<Time> {
        let Some(best_link) = self.links.first().filter(|link| link.is_working(now)) else {
            return self.open_first_link(now, actions);
        };
        // A failure makes many agents reconnect at once. A relay admits a host only after the handshakes that arrived
        // before, so this leaves it to the agents without any link.
        let admission_deadline = best_link.dialed_at + RELAY_SEARCH_INTERVAL;
        if now < admission_deadline && !self.links.iter().any(|link| link.is_admitted && link.is_working(now)) {
            return Some(admission_deadline);
        }
        self.inherited_addresses.clear();
        let is_link_missing = self.count_working_links(now) < LINK_COUNT;
        if is_link_missing {
            let best_addresses = self.list_usable_relays().iter().take(LINK_COUNT);
            for address in Vec::from_iter(best_addresses.filter(|address| self.is_due(address, now)).cloned()) {
                if !self.failures.contains_key(&address) {
                    self.postpone_search(now);
                }
                self.dial_relay(address, now, actions);
            }
        }
        let worse_address = self.links.get(LINK_COUNT - 1).filter(|_| !is_link_missing).map(|link| &link.address);
        let better_relays = self.list_usable_relays().iter().take_while(|&address| Some(address) != worse_address);
        let candidates = better_relays.skip(if is_link_missing { LINK_COUNT } else { 0 });
        let get_retry_time = |address: &&String| self.failures.get(*address).map(|failure| failure.retry_at);
        let address = candidates.filter(|address| self.is_due(address, now)).min_by_key(get_retry_time)?.clone();
        if now >= self.next_search_at && self.count_attempts() < ATTEMPT_LIMIT {
            self.postpone_search(now);
            self.dial_relay(address, now, actions);
        }
        Some(self.next_search_at).filter(|&time| time > now)
    }

    fn open_first_link<I>(&mut self, now: Time, actions: &mut VecDeque<AgentAction<I>>) -> Option<Time> {
        let attempt_count = self.count_attempts();
        let address = self.choose_first_address(now).filter(|_| attempt_count < ATTEMPT_LIMIT)?.clone();
        // A lost packet stalls an attempt for a second, so the next one does not wait for its timeout.
        let due_at = self.next_attempt_at + CONNECT_INTERVAL * attempt_count.az::<u32>();
        if now < due_at {
            return Some(due_at);
        }
        let failure_count = self.count_failures(&address);
        self.next_attempt_at =
            now + add_jitter(CONNECT_INTERVAL, self.derive_random(now)) * (1 + 4 * failure_count.min(3)) / 4;
        self.inherited_addresses.retain(|other| *other != address);
        self.dial_relay(address, now, actions);
        Some(self.next_attempt_at)
    }

    fn dial_relay<I>(&mut self, address: String, now: Time, actions: &mut VecDeque<AgentAction<I>>) {
        let prefers_secondary_role = self.count_working_links(now) == 1
            && self.failures.get(&address).is_some_and(|failure| failure.is_primary_role_refused);
        let id = self.next_link;
        self.next_link += 1;
        actions.push_back(AgentAction::Connect { link: id, address: address.clone() });
        let link =
            Uplink { id, address, dialed_at: now, prefers_secondary_role, needs_report: true, ..Uplink::default() };
        self.links.push(link);
    }

    pub(super) fn count_working_links(&self, now: Time) -> usize {
        self.links.iter().filter(|link| link.is_working(now)).count()
    }

    /// Only its backoff delays one of the two best relays that has worked, so that hosts return to their own after a restart of all.
    fn count_failures(&self, address: &str) -> u32 {
        let is_own = self.list_usable_relays().iter().take(LINK_COUNT).any(|other| other == address);
        self.failures
            .get(address)
            .filter(|failure| !(is_own && failure.has_admitted))
            .map_or(0, |failure| failure.count)
    }

    fn count_attempts(&self) -> usize {
        self.links.iter().filter(|link| link.heard_at.is_none()).count()
    }

    /// Returns the directory's relays, or the seeds without one, best first.
    fn list_usable_relays(&self) -> &[String] {
        if self.directory.relays.is_empty() { &self.ranking } else { &self.ranking[..self.directory.relays.len()] }
    }

    fn has_link(&self, address: &str) -> bool {
        self.links.iter().any(|link| link.address == address)
    }

    fn is_due(&self, address: &str, now: Time) -> bool {
        !self.has_link(address) && self.failures.get(address).is_none_or(|failure| now >= failure.retry_at)
    }

    fn choose_first_address(&self, now: Time) -> Option<&String> {
        if let Some(address) = self.inherited_addresses.iter().find(|address| !self.has_link(address)) {
            return Some(address);
        }
        let listed_count = self.directory.relays.len();
        // A few unreachable relays must not take turns, so those that have failed least come first.
        let count_failures = |&(rank, address): &(usize, &String)| {
            let handicap = if rank < listed_count { 0 } else { UNLISTED_FAILURE_COUNT };
            self.count_failures(address).saturating_add(handicap)
        };
        let stores = self
            .store_addresses
            .iter()
            .filter(|_| self.is_below_floor || listed_count == 0)
            .map(|address| (0, address));
        let candidates = self
            .ranking
            .iter()
            .enumerate()
            .chain(stores.filter(|(_, address)| !self.ranking[..listed_count].contains(address)))
            .filter(|(_, address)| self.is_due(address, now));
        // A host below its floor has no time to try each relay. A store node's own relay depends on no other link.
        let is_fallback = |address: &String| {
            let entry = self.directory.relays.iter().find(|relay| relay.address == *address);
            entry.map_or(self.store_addresses.contains(address), |relay| !relay.is_preferred)
        };
        let needs_fallback = self.is_below_floor && !self.links.iter().any(|link| is_fallback(&link.address));
        let get_rank =
            |candidate: &(usize, &String)| (count_failures(candidate), needs_fallback && !is_fallback(candidate.1));
        candidates.min_by_key(get_rank).map(|(_, address)| address)
    }
}
