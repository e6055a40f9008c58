//! A store node's links to relays. Every voter keeps and tests them, so an election needs no handshake.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use az::Az;
use epochwall_policy::Id;
use epochwall_protocol::timing::{
    HANDOVER_DELAY, RELAY_DISCONNECT_TIMEOUT, RELAY_PING_INTERVAL, RELAY_ROUND_TRIP_LIMIT, RELAY_STALL_TIMEOUT,
    RELAY_SUSPICION_TIMEOUT, WITNESS_HANDOVER_DELAY,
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
    /// The store nodes that the relay names in turn, each with its encoded [`Reach`]. The latest is last.
    named_stores: Vec<(Id, u32)>,
}

#[derive(Clone, Debug, Default)]
pub struct RelayLinks(BTreeMap<LinkId, RelayLink>);

impl RelayLinks {
    pub fn add_link(&mut self, link: LinkId, id: Id, is_embedded: bool, now: Time) {
        self.0.insert(
            link,
            RelayLink { id, is_embedded, answered_at: now, unanswered_ping_count: 0, named_stores: Vec::new() },
        );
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
            // A node that was not named between two mentions of another has left the rotation.
            let is_named = |(id, _): &(Id, u32)| best_store.as_ref().is_none_or(|(named_id, _)| named_id == id);
            let outdated_count = relay.named_stores.iter().rposition(is_named).map_or(0, |index| index + 1);
            relay.named_stores.drain(..outdated_count);
            relay.named_stores.extend(best_store);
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

    /// Returns the store nodes that reach more than twice as many dedicated relays as this one, whose reach is `own`, or as
    /// many and the witnesses that this one lacks, the best first. Also returns for how long that must hold before a handover.
    pub(crate) fn list_better_stores(&self, own: Reach, now: Time) -> Vec<(&Id, Duration)> {
        let stores = self.list_connected(now).flat_map(|relay| &relay.named_stores);
        let get_delay = |reach: Reach| match reach.relay_count > 2 * own.relay_count {
            true => Some(HANDOVER_DELAY),
            false => (reach.has_witnesses && !own.has_witnesses && reach.relay_count >= own.relay_count)
                .then_some(WITNESS_HANDOVER_DELAY),
        };
        let candidates = stores.filter_map(|(id, value)| Some((Reverse(value), id, get_delay(Reach::decode(*value))?)));
        let (candidates, mut listed_ids) = (BTreeSet::from_iter(candidates), BTreeSet::new());
        candidates.into_iter().filter(|(_, id, _)| listed_ids.insert(*id)).map(|(_, id, delay)| (id, delay)).collect()
    }

    fn list_connected(&self, now: Time) -> impl Iterator<Item = &RelayLink> {
        self.0.iter().filter(move |(link, _)| self.is_connected(**link, now)).map(|(_, relay)| relay)
    }

    fn get_silence(&self, link: LinkId, now: Time) -> Option<Duration> {
        self.0.get(&link).map(|relay| now.saturating_sub(relay.answered_at))
    }
}
