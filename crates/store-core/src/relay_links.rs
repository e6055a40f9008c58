//! A store node's links to relays. Every voter keeps and tests them, so an election needs no handshake.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use az::Az;
use epochwall_policy::Id;
use epochwall_protocol::messages::Pong;
use epochwall_protocol::timing::{
    RELAY_DISCONNECT_TIMEOUT, RELAY_PING_INTERVAL, RELAY_ROUND_TRIP_LIMIT, RELAY_STALL_TIMEOUT, RELAY_SUSPICION_TIMEOUT,
};
use epochwall_protocol::{LinkId, Time};

use super::Reach;

#[derive(Clone, Debug)]
pub struct RelayLink {
    pub id: Id,
    /// The relay runs inside a store node.
    pub is_embedded: bool,
    /// When the relay last answered a ping or an effect, which proves that the link works in both directions.
    answered_at: Time,
    /// The relay answers each ping, so this measures the round trip.
    unanswered_ping_count: u32,
    /// The number of hosts that it accepts as their primary. A relay of release 0.3 does not say, and counts as unlimited.
    capacity: u32,
}

/// What the relays have last said of another store node.
#[derive(Clone, Copy, Debug, Default)]
struct NamedStore {
    named_at: Time,
    encoded_count: u32,
    /// `None` if it runs release 0.3.
    has_capacity: Option<bool>,
}

#[derive(Clone, Debug, Default)]
pub struct RelayLinks {
    links: BTreeMap<LinkId, RelayLink>,
    stores: BTreeMap<Id, NamedStore>,
}

impl RelayLinks {
    pub fn add_link(&mut self, link: LinkId, id: Id, is_embedded: bool, now: Time) {
        self.links.insert(link, RelayLink { id, is_embedded, answered_at: now, unanswered_ping_count: 0, capacity: 0 });
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.links.remove(&link);
    }

    pub fn find_link(&self, link: LinkId) -> Option<&RelayLink> {
        self.links.get(&link)
    }

    pub fn list_links(&self) -> impl Iterator<Item = LinkId> {
        self.links.keys().copied()
    }

    pub fn record_answer(&mut self, link: LinkId, now: Time) {
        self.links.entry(link).and_modify(|relay| relay.answered_at = now);
    }

    /// Records a ping on every link.
    pub fn record_pings(&mut self) {
        self.links
            .values_mut()
            .for_each(|relay| relay.unanswered_ping_count = relay.unanswered_ping_count.saturating_add(1));
    }

    pub fn record_pong(&mut self, link: LinkId, pong: Pong, now: Time) {
        let Some(relay) = self.links.get_mut(&link) else { return };
        relay.unanswered_ping_count = relay.unanswered_ping_count.saturating_sub(1);
        relay.capacity = pong.capacity.unwrap_or(u32::MAX);
        self.stores.retain(|_, store| now < store.named_at + RELAY_DISCONNECT_TIMEOUT);
        if let Some((id, encoded_count)) = pong.other_store {
            let store = self.stores.entry(id).or_default();
            // A relay of release 0.3 removes `has_capacity`.
            *store =
                NamedStore { named_at: now, encoded_count, has_capacity: pong.has_capacity.or(store.has_capacity) };
        }
    }

    /// Returns whether the relay's answers are late, even if they have no gaps.
    pub fn is_slow(&self, link: LinkId) -> bool {
        self.links
            .get(&link)
            .is_some_and(|relay| RELAY_PING_INTERVAL * relay.unanswered_ping_count > RELAY_ROUND_TRIP_LIMIT)
    }

    /// Returns the links that have been silent while another has answered. A pause of this node silences them all alike.
    pub fn list_suspect_links(&self) -> impl Iterator<Item = LinkId> {
        let last_answer_at = self.links.values().map(|relay| relay.answered_at).max().unwrap_or_default();
        let is_suspect = move |relay: &RelayLink| last_answer_at >= relay.answered_at + RELAY_SUSPICION_TIMEOUT;
        self.links.iter().filter(move |(_, relay)| is_suspect(relay)).map(|(&link, _)| link)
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

    /// The directory lists the store nodes' relays only if they can serve all `host_count` hosts, so the two kinds do not add up.
    pub(crate) fn has_capacity(&self, host_count: usize, now: Time) -> bool {
        [false, true].into_iter().any(|is_embedded| {
            let relays = self.list_connected(now).filter(|relay| relay.is_embedded == is_embedded);
            relays.map(|relay| relay.capacity as usize).sum::<usize>() >= host_count
        })
    }

    /// Returns the other store nodes, best first. `own` is this node's reach.
    pub(crate) fn list_stores(&self, own: Reach, now: Time) -> Vec<(&Id, Reach)> {
        let recent = self.stores.iter().filter(|(_, store)| now < store.named_at + RELAY_DISCONNECT_TIMEOUT);
        let decode = |it: &NamedStore| Reach::decode(it.encoded_count, it.has_capacity.unwrap_or(own.has_capacity));
        let mut stores = Vec::from_iter(recent.map(|(id, store)| (id, decode(store))));
        stores.sort_by_key(|&(_, reach)| Reverse(reach));
        stores
    }

    fn list_connected(&self, now: Time) -> impl Iterator<Item = &RelayLink> {
        self.links.iter().filter(move |(link, _)| self.is_connected(**link, now)).map(|(_, relay)| relay)
    }

    fn get_silence(&self, link: LinkId, now: Time) -> Option<Duration> {
        self.links.get(&link).map(|relay| now.saturating_sub(relay.answered_at))
    }
}
