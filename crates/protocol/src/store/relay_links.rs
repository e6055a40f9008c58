//! A store node's links to relays. Every voter keeps and tests them, so an election needs no handshake.

use std::collections::BTreeMap;
use std::time::Duration;

use az::Az;
use epochwall_policy::Id;

use super::Reach;
use crate::state::State;
use crate::timing::{
    HANDOVER_DELAY, RELAY_DISCONNECT_TIMEOUT, RELAY_PING_INTERVAL, RELAY_ROUND_TRIP_LIMIT, RELAY_STALL_TIMEOUT,
    RELAY_SUSPICION_TIMEOUT, WITNESS_HANDOVER_DELAY,
};
use crate::{LinkId, Time};

#[derive(Clone, Debug)]
pub struct RelayLink {
    pub id: Id,
    /// The relay runs inside a store node.
    pub is_embedded: bool,
    /// When the relay last answered a ping or an effect, which proves that the link works in both directions.
    answered_at: Time,
    /// The relay answers each ping, so this measures the round trip.
    unanswered_ping_count: u32,
    /// The store node with the highest encoded [`Reach`], as far as this relay knows.
    best_store: Option<(Id, u32)>,
}

#[derive(Clone, Debug, Default)]
pub struct RelayLinks(BTreeMap<LinkId, RelayLink>);

impl RelayLinks {
    pub fn add_link(&mut self, link: LinkId, id: Id, is_embedded: bool, now: Time) {
        self.0
            .insert(link, RelayLink { id, is_embedded, answered_at: now, unanswered_ping_count: 0, best_store: None });
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.0.remove(&link);
    }

    pub fn find_link(&self, link: LinkId) -> Option<&RelayLink> {
        self.0.get(&link)
    }

    pub fn list_links(&self) -> impl Iterator<Item = LinkId> {
        self.0.keys().copied()
    }

    pub fn record_answer(&mut self, link: LinkId, now: Time) {
        self.0.entry(link).and_modify(|relay| relay.answered_at = now);
    }

    /// Records a ping on every link.
    pub fn record_pings(&mut self) {
        self.0
            .values_mut()
            .for_each(|relay| relay.unanswered_ping_count = relay.unanswered_ping_count.saturating_add(1));
    }

    pub fn record_pong(&mut self, link: LinkId, best_store: Option<(Id, u32)>) {
        if let Some(relay) = self.0.get_mut(&link) {
            relay.unanswered_ping_count = relay.unanswered_ping_count.saturating_sub(1);
            relay.best_store = best_store;
        }
    }

    /// Returns whether the relay's answers are late, even if they have no gaps.
    pub fn is_slow(&self, link: LinkId) -> bool {
        self.0
            .get(&link)
            .is_some_and(|relay| RELAY_PING_INTERVAL * relay.unanswered_ping_count > RELAY_ROUND_TRIP_LIMIT)
    }

    /// Returns the links that have been silent while another has answered. A pause of this node silences them all alike.
    pub fn list_suspect_links(&self) -> impl Iterator<Item = LinkId> {
        let last_answer_at = self.0.values().map(|relay| relay.answered_at).max().unwrap_or_default();
        let is_suspect = move |relay: &RelayLink| last_answer_at >= relay.answered_at + RELAY_SUSPICION_TIMEOUT;
        self.0.iter().filter(move |(_, relay)| is_suspect(relay)).map(|(&link, _)| link)
    }

    /// Returns whether the relay's hosts can be expected to be on time.
    pub fn is_responsive(&self, link: LinkId, now: Time) -> bool {
        self.get_silence(link, now).is_some_and(|silence| silence < RELAY_STALL_TIMEOUT)
    }

    /// Returns whether the relay is at most briefly stalled.
    pub fn is_connected(&self, link: LinkId, now: Time) -> bool {
        self.get_silence(link, now).is_some_and(|silence| silence < RELAY_DISCONNECT_TIMEOUT)
    }

    pub fn count_dedicated_relays(&self, now: Time) -> u32 {
        self.list_connected(now).filter(|relay| !relay.is_embedded).count().az::<u32>()
    }

    /// Returns a store node that reaches more than twice as many dedicated relays as this one, whose reach is `own`, or as
    /// many and the witnesses that this one lacks. Also returns for how long that must hold before a handover.
    pub(crate) fn find_better_store(&self, state: &State, own: Reach, now: Time) -> Option<(&Id, Duration)> {
        let stores = self.list_connected(now).filter_map(|relay| relay.best_store.as_ref());
        let (id, value) = stores.max_by_key(|(_, value)| value)?;
        let best = Reach::decode(*value, state);
        if best.relay_count > 2 * own.relay_count {
            return Some((id, HANDOVER_DELAY));
        }
        let is_better = best.has_witnesses && !own.has_witnesses && best.relay_count >= own.relay_count;
        is_better.then_some((id, WITNESS_HANDOVER_DELAY))
    }

    fn list_connected(&self, now: Time) -> impl Iterator<Item = &RelayLink> {
        self.0.iter().filter(move |(link, _)| self.is_connected(**link, now)).map(|(_, relay)| relay)
    }

    fn get_silence(&self, link: LinkId, now: Time) -> Option<Duration> {
        self.0.get(&link).map(|relay| now.saturating_sub(relay.answered_at))
    }
}
