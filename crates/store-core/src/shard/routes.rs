//! Chooses the relay through which each host's effects travel.

use epochwall_protocol::messages::Slot;
use epochwall_protocol::{HostIndex, LinkId, SessionId};

use super::host_table::{HostTable, Partition};
use crate::host_routes::{Candidate, HostRoutes, RelayHealth, RelayIndex, Route};

/// Marks a slot whose host is unknown, or in another shard. An `Option` would double what a confirmation reads.
const NO_HOST: HostIndex = HostIndex::MAX;

#[derive(Clone, Copy, Debug)]
struct Selection {
    route: Route,
    /// No other route would be better, even if every relay were steady.
    is_best: bool,
}

#[derive(Clone, Debug)]
struct Relay {
    link: LinkId,
    health: RelayHealth,
    /// The host of each slot. It stays after a detachment, which a confirmation in the same batch may precede.
    hosts: Vec<HostIndex>,
}

#[derive(Clone, Debug)]
pub(super) struct Routes {
    relays: Vec<Option<Relay>>,
    candidates: HostTable<HostRoutes>,
    /// Apart from `candidates`, because a new effect usually reads only this.
    selections: HostTable<Option<Selection>>,
}

impl Routes {
    pub fn new(partition: Partition) -> Self {
        let (candidates, selections) = (HostTable::new(partition, Vec::new()), HostTable::new(partition, Vec::new()));
        Self { relays: Vec::new(), candidates, selections }
    }

    pub fn grow_hosts(&mut self, host_count: usize) {
        self.candidates.grow_hosts(host_count, HostRoutes::default);
        self.selections.grow_hosts(host_count, || None);
    }

    pub fn add_relay(&mut self, relay: RelayIndex, link: LinkId) {
        self.relays.resize_with(self.relays.len().max(relay as usize + 1), || None);
        self.relays[relay as usize] = Some(Relay { link, health: RelayHealth::Steady, hosts: Vec::new() });
    }

    /// Returns the hosts whose effects went through the relay.
    pub fn remove_relay(&mut self, relay: RelayIndex) -> Vec<HostIndex> {
        let hosts = self.relays[relay as usize].take().map(|removed| removed.hosts).unwrap_or_default();
        let attached = (0..).zip(hosts).filter(|&(_, host)| host != NO_HOST);
        attached.filter(|&(slot, host)| self.detach_host(host, Route { relay, slot })).map(|(_, host)| host).collect()
    }

    /// Returns the hosts whose effects went through the relay, if it has become silent.
    pub fn set_health(&mut self, relay: RelayIndex, health: RelayHealth) -> Vec<HostIndex> {
        self.get_relay_mut(relay).health = health;
        let is_routed = |host: &HostIndex| self.get_selected_route(*host).is_some_and(|route| route.relay == relay);
        let hosts = self.get_relay(relay).hosts.iter().copied().take_while(|_| health == RelayHealth::Silent);
        hosts.filter(|&host| host != NO_HOST).filter(is_routed).collect()
    }

    pub fn find_relay(&self, link: LinkId) -> Option<RelayIndex> {
        (0..).zip(&self.relays).find(|(_, relay)| relay.as_ref().is_some_and(|it| it.link == link)).map(|it| it.0)
    }

    pub fn get_link(&self, relay: RelayIndex) -> LinkId {
        self.get_relay(relay).link
    }

    pub fn find_host(&self, relay: RelayIndex, slot: Slot) -> Option<HostIndex> {
        self.get_relay(relay).hosts.get(slot as usize).copied().filter(|&host| host != NO_HOST)
    }

    pub fn attach_host(&mut self, host: HostIndex, route: Route, is_primary: bool) {
        let hosts = &mut self.get_relay_mut(route.relay).hosts;
        hosts.resize(hosts.len().max(route.slot as usize + 1), NO_HOST);
        hosts[route.slot as usize] = host;
        self.candidates[host].attach_route(route, is_primary);
        self.review_selection(host);
    }

    /// Returns whether the host's effects went through `route`.
    pub fn detach_host(&mut self, host: HostIndex, route: Route) -> bool {
        self.candidates[host].detach_route(route);
        self.selections[host].take_if(|selection| selection.route == route).is_some()
    }

    pub fn handle_session_change(&mut self, host: HostIndex) {
        self.selections[host] = None;
    }

    /// Returns the route's candidate if this is the first report of `session` on it.
    pub fn record_session(&mut self, host: HostIndex, route: Route, session: SessionId) -> Option<Candidate> {
        self.candidates[host].record_session(route, session).inspect(|_| self.review_selection(host))
    }

    pub fn list_routes(&self, host: HostIndex) -> impl Iterator<Item = Route> {
        self.candidates[host].list_routes()
    }

    /// Returns the route that the host's last effects took.
    pub fn get_selected_route(&self, host: HostIndex) -> Option<Route> {
        Some(self.selections[host]?.route)
    }

    /// Returns the route for a new effect. `has_effects_in_flight` keeps the host on its route, which preserves their order.
    pub fn choose_route(&mut self, host: HostIndex, has_effects_in_flight: bool) -> Option<Route> {
        match self.selections[host] {
            Some(Selection { route, .. }) if has_effects_in_flight => Some(route),
            Some(Selection { route, is_best: true }) if self.get_relay(route.relay).health == RelayHealth::Steady => {
                Some(route)
            }
            _ => self.select_route(host, None),
        }
    }

    /// Returns the route for a retransmission: another one than before, if one is not silent.
    pub fn switch_route(&mut self, host: HostIndex) -> Option<Route> {
        self.select_route(host, self.get_selected_route(host))
    }

    fn select_route(&mut self, host: HostIndex, avoided: Option<Route>) -> Option<Route> {
        let candidates = self.candidates[host].get_candidates();
        let get_rank = |candidate: &&Candidate| {
            let health = self.get_relay(candidate.route.relay).health;
            let is_avoided = Some(candidate.route) == avoided;
            (candidate.session, health != RelayHealth::Silent, !is_avoided, health, candidate.is_primary)
        };
        let chosen = candidates.iter().max_by_key(get_rank)?;
        let is_best =
            candidates.iter().all(|other| (other.session, other.is_primary) <= (chosen.session, chosen.is_primary));
        self.selections[host] = Some(Selection { route: chosen.route, is_best });
        Some(chosen.route)
    }

    /// Effects in flight stay on their route, so that later ones cannot overtake them.
    fn review_selection(&mut self, host: HostIndex) {
        if let Some(selection) = &mut self.selections[host] {
            selection.is_best = false;
        }
    }

    fn get_relay(&self, relay: RelayIndex) -> &Relay {
        self.relays[relay as usize].as_ref().expect("a relay index is used only while its link is open")
    }

    fn get_relay_mut(&mut self, relay: RelayIndex) -> &mut Relay {
        self.relays[relay as usize].as_mut().expect("a relay index is used only while its link is open")
    }
}
