//! A relay's links to the store nodes. The runtime keeps one to each, and the leader announces itself on its own.

use std::collections::BTreeMap;

use epochwall_policy::Id;
use epochwall_protocol::lineage::{Era, Position, get_era};
use epochwall_protocol::messages::{HasCapacity, LeaderSilence, Pong, RelayToStore};
use epochwall_protocol::timing::{RELAY_DISCONNECT_TIMEOUT, RELAY_STALL_TIMEOUT, STORE_CATCH_UP_DURATION};
use epochwall_protocol::{HistoryId, LinkId, Revision, Term, Time};

#[derive(Clone, Debug)]
struct StoreLink {
    id: Id,
    opened_at: Time,
    pinged_at: Time,
    /// The fields of its last ping.
    reach: Option<(u32, HasCapacity)>,
    /// The link of the store node that the last answer to this one's ping named.
    named_link: Option<LinkId>,
    /// The history and era in which this store node last announced its leadership.
    led_era: Option<(HistoryId, Era)>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct StoreLinks {
    links: BTreeMap<LinkId, StoreLink>,
    /// The link to the leader of `term`, while it is open.
    leader_link: Option<LinkId>,
    history: HistoryId,
    term: Term,
    /// The last one that a leader has stated.
    position: Option<Position>,
    /// When the leaders of the last two histories last stated theirs, which they do only while they serve.
    served_at: BTreeMap<HistoryId, Time>,
}

impl StoreLinks {
    pub fn add_link(&mut self, link: LinkId, id: Id, now: Time) {
        self.links.insert(
            link,
            StoreLink { id, opened_at: now, pinged_at: now, reach: None, named_link: None, led_era: None },
        );
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.links.remove(&link);
        self.leader_link.take_if(|current| *current == link);
    }

    /// Names each other store node in turn. A leader may be unable to hand over to the best one.
    pub fn answer_ping(
        &mut self,
        link: LinkId,
        relay_count: u32,
        has_capacity: HasCapacity,
        now: Time,
    ) -> Option<Pong> {
        let own = self.links.get_mut(&link)?;
        (own.pinged_at, own.reach) = (now, Some((relay_count, has_capacity)));
        let own = &self.links[&link];
        let others = self.list_connected(now).filter(|(_, store)| store.id != own.id && store.reach.is_some());
        let (&named_link, store) = others.min_by_key(|(other, _)| Some(**other) <= own.named_link)?;
        let (relay_count, has_capacity) = store.reach?;
        let pong = Pong { other_store: Some((store.id.clone(), relay_count)), has_capacity, ..Pong::default() };
        self.links.get_mut(&link)?.named_link = Some(named_link);
        Some(pong)
    }

    /// Returns false for a leader that a later one has replaced.
    pub fn follow_leader(&mut self, link: LinkId, history: HistoryId, term: Term) -> bool {
        self.links.entry(link).and_modify(|store| store.led_era = Some((history, get_era(term))));
        let is_newest = (history, term) >= (self.history, self.term);
        if is_newest {
            self.leader_link = Some(link);
            self.history = history;
            self.term = term;
        }
        is_newest
    }

    pub fn record_position(&mut self, link: LinkId, position: Position, now: Time) {
        if self.leader_link == Some(link) {
            self.position = Some(position);
            self.served_at.insert(position.history, now);
            if self.served_at.len() > 2 {
                self.served_at.pop_first();
            }
        }
    }

    pub fn measure_leader_silence(&self, now: Time) -> LeaderSilence {
        LeaderSilence::new(self.served_at.iter().map(|(&history, &time)| (history, now.saturating_sub(time))).collect())
    }

    pub fn get_position(&self) -> Option<Position> {
        self.position
    }

    pub fn get_leader_link(&self) -> Option<LinkId> {
        self.leader_link
    }

    /// Returns the history and era of the newest leader.
    pub fn get_era(&self) -> (HistoryId, Era) {
        (self.history, get_era(self.term))
    }

    /// Returns the messages that are due if the store node on `link` has led an earlier era than the newest leader. It
    /// has been deposed, has lost that era, or belongs to a history that was replaced while it ran.
    pub fn list_era_notices(&self, link: LinkId) -> Vec<(LinkId, RelayToStore)> {
        let (history, era) = self.get_era();
        let led_era = self.links.get(&link).and_then(|store| store.led_era).filter(|&led| led < (history, era));
        let Some((led_history, _)) = led_era else { return Vec::new() };
        let leader_link = self.leader_link.filter(|_| led_history < history);
        let notice =
            (link, RelayToStore::Position(Position { history, era, revision: Revision::ZERO, term: Term::ZERO }));
        leader_link.map(|link| (link, RelayToStore::EarlierStore)).into_iter().chain([notice]).collect()
    }

    /// Returns the links on which a store node has pinged recently, each with its id.
    pub fn list_connected_links(&self, now: Time) -> impl Iterator<Item = (LinkId, &Id)> {
        self.list_connected(now).map(|(&link, store)| (link, &store.id))
    }

    /// Returns whether the store node on `link` has been silent while another has pinged.
    pub fn is_suspect(&self, link: LinkId) -> bool {
        let Some(store) = self.links.get(&link) else { return true };
        self.links.values().any(|other| other.pinged_at >= store.pinged_at + RELAY_STALL_TIMEOUT)
    }

    /// Returns whether the store node on `link` may have just started, and still be applying its log.
    pub fn is_new(&self, link: LinkId, now: Time) -> bool {
        self.links.get(&link).is_none_or(|store| now < store.opened_at + STORE_CATCH_UP_DURATION)
    }

    fn list_connected(&self, now: Time) -> impl Iterator<Item = (&LinkId, &StoreLink)> {
        self.links.iter().filter(move |(_, store)| now < store.pinged_at + RELAY_DISCONNECT_TIMEOUT)
    }
}
