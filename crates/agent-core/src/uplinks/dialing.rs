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

use super::known_relays::{Failure, Rank};
use super::{LINK_COUNT, Uplink, Uplinks};
use crate::AgentAction;

/// The most concurrent attempts to connect, apart from those at the two best relays.
const ATTEMPT_LIMIT: usize = 6;
/// A seed that the directory does not list is tried only after each listed relay has failed this often.
const UNLISTED_FAILURE_COUNT: u32 = 2;

impl Uplinks {
    /// `link` has been removed.
    pub(super) fn record_failure(&mut self, link: Uplink, now: Time) {
        let previous = link.rank.and_then(|rank| self.known.get_failure(rank)).copied();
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
        if let Some(rank) = link.rank {
            self.known.relays[rank].failure = Some(Failure { count, retry_at, has_admitted, is_primary_role_refused });
        }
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
        let usable_ranks = 0..self.known.count_usable();
        if is_link_missing {
            for rank in usable_ranks.clone().take(LINK_COUNT) {
                if self.is_due(rank, now) {
                    if self.known.get_failure(rank).is_none() {
                        self.postpone_search(now);
                    }
                    self.dial_known_relay(rank, now, actions);
                }
            }
        }
        let worse_rank = self.links.get(LINK_COUNT - 1).filter(|_| !is_link_missing).and_then(|link| link.rank);
        let better_ranks = usable_ranks.take_while(|&rank| Some(rank) != worse_rank);
        let candidates = better_ranks.skip(if is_link_missing { LINK_COUNT } else { 0 });
        let get_retry_time = |&rank: &Rank| self.known.get_failure(rank).map(|failure| failure.retry_at);
        let rank = candidates.filter(|&rank| self.is_due(rank, now)).min_by_key(get_retry_time)?;
        if now >= self.next_search_at && self.count_attempts() < ATTEMPT_LIMIT {
            self.postpone_search(now);
            self.dial_known_relay(rank, now, actions);
        }
        Some(self.next_search_at).filter(|&time| time > now)
    }

    fn open_first_link<I>(&mut self, now: Time, actions: &mut VecDeque<AgentAction<I>>) -> Option<Time> {
        let attempt_count = Some(self.count_attempts()).filter(|&count| count < ATTEMPT_LIMIT)?;
        // A lost packet stalls an attempt for a second, so the next one does not wait for its timeout.
        let due_at = self.next_attempt_at + CONNECT_INTERVAL * attempt_count.az::<u32>();
        if now < due_at {
            return Some(due_at);
        }
        let is_unlinked = |address: &&String| self.links.iter().all(|link| link.address != **address);
        let (address, rank) = match self.inherited_addresses.iter().find(is_unlinked) {
            Some(address) => (address.clone(), self.known.find_rank(address)),
            None => self.choose_first_relay(now).map(|rank| (self.known.relays[rank].address.clone(), Some(rank)))?,
        };
        let failure_count = rank.map_or(0, |rank| self.count_failures(rank));
        self.next_attempt_at =
            now + add_jitter(CONNECT_INTERVAL, self.derive_random(now)) * (1 + 4 * failure_count.min(3)) / 4;
        self.inherited_addresses.retain(|other| *other != address);
        self.dial_relay(address, rank, now, actions);
        Some(self.next_attempt_at)
    }

    fn dial_known_relay<I>(&mut self, rank: Rank, now: Time, actions: &mut VecDeque<AgentAction<I>>) {
        self.dial_relay(self.known.relays[rank].address.clone(), Some(rank), now, actions);
    }

    fn dial_relay<I>(
        &mut self,
        address: String,
        rank: Option<Rank>,
        now: Time,
        actions: &mut VecDeque<AgentAction<I>>,
    ) {
        let prefers_secondary_role = self.count_working_links(now) == 1
            && rank.and_then(|rank| self.known.get_failure(rank)).is_some_and(|it| it.is_primary_role_refused);
        let id = self.next_link;
        self.next_link += 1;
        actions.push_back(AgentAction::Connect { link: id, address: address.clone() });
        let link = Uplink {
            id,
            address,
            rank,
            dialed_at: now,
            prefers_secondary_role,
            needs_report: true,
            ..Uplink::default()
        };
        self.links.push(link);
    }

    pub(super) fn count_working_links(&self, now: Time) -> usize {
        self.links.iter().filter(|link| link.is_working(now)).count()
    }

    /// Only its backoff delays one of the two best relays that has worked, so that hosts return to their own after a restart of all.
    fn count_failures(&self, rank: Rank) -> u32 {
        let is_own = rank < LINK_COUNT.min(self.known.count_usable());
        let failure = self.known.get_failure(rank).filter(|failure| !(is_own && failure.has_admitted));
        failure.map_or(0, |failure| failure.count)
    }

    fn count_attempts(&self) -> usize {
        self.links.iter().filter(|link| link.heard_at.is_none()).count()
    }

    fn is_due(&self, rank: Rank, now: Time) -> bool {
        self.known.get_failure(rank).is_none_or(|failure| now >= failure.retry_at)
            && self.links.iter().all(|link| link.rank != Some(rank))
    }

    fn choose_first_relay(&self, now: Time) -> Option<Rank> {
        let (known, listed_count) = (&self.known, self.known.listed_count);
        let get_handicap = |rank| if rank < listed_count { 0 } else { UNLISTED_FAILURE_COUNT };
        // Only a host below its floor, or without a directory, turns to the store nodes that the directory does not list.
        let stores = known.store_ranks.iter().filter(|_| self.is_below_floor || listed_count == 0);
        let candidates =
            (0..known.seeded_count).map(|rank| (rank, get_handicap(rank))).chain(stores.map(|&rank| (rank, 0)));
        // A host below its floor has no time to try each relay.
        let is_fallback = |rank: Rank| known.relays[rank].is_fallback;
        let needs_fallback = self.is_below_floor && !self.links.iter().filter_map(|link| link.rank).any(is_fallback);
        // A few unreachable relays must not take turns, so those that have failed least come first.
        let get_order = |&(rank, handicap): &(Rank, u32)| {
            (self.count_failures(rank).saturating_add(handicap), needs_fallback && !is_fallback(rank))
        };
        candidates.filter(|&(rank, _)| self.is_due(rank, now)).min_by_key(get_order).map(|(rank, _)| rank)
    }
}
