//! Which relays reach each host, and which of them the leader sends its effects through.

use std::collections::BTreeMap;

use az::Az;
use epochwall_policy::Id;
use epochwall_protocol::messages::Slot;
use epochwall_protocol::timing::{RELAY_AVOIDANCE_DURATION, RELAY_REMOVAL_TIMEOUT};
use epochwall_protocol::{HostIndex, LinkId, SessionId, Time};
use epochwall_state::State;
use smallvec::SmallVec;

use crate::RelayLinks;

/// Bounds the memory that a relay's slot numbers can claim.
const SLOT_LIMIT: Slot = 1 << 22;

/// An index of [`Routes::relays`]. It is reused after the relay's link closes.
pub(super) type RelayIndex = u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Route {
    pub relay: RelayIndex,
    pub slot: Slot,
}

#[derive(Clone, Copy, Debug)]
struct Candidate {
    route: Route,
    is_primary: bool,
    /// The newest session that has reported on this route. Another process of the same host may have routes too.
    session: SessionId,
}

#[derive(Clone, Copy, Debug)]
struct Selection {
    route: Route,
    /// No other route would be better, even if every relay were steady.
    is_best: bool,
}

/// Worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum RelayHealth {
    Silent,
    /// It answers again, but was silent within [`RELAY_AVOIDANCE_DURATION`].
    Recovering,
    Steady,
}

#[derive(Clone, Debug)]
struct RelayRoutes {
    link: LinkId,
    health: RelayHealth,
    /// When `health` can become steady again.
    avoided_until: Time,
    /// Set while the relay is responsive, and not slow.
    responsive_since: Option<Time>,
    /// The host of each slot.
    hosts: Vec<Option<HostIndex>>,
    /// The attached slots whose host has never had a session, each with its id and whether this relay is its primary.
    unknown_hosts: BTreeMap<Slot, (Id, bool)>,
    primary_count: usize,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Routes {
    relays: Vec<Option<RelayRoutes>>,
    relays_by_link: BTreeMap<LinkId, RelayIndex>,
    relay_removed_at: Time,
    /// Indexed by host.
    candidates: Vec<SmallVec<[Candidate; 2]>>,
    /// Indexed by host, and apart from `candidates`, because a wide change reads only this.
    selections: Vec<Option<Selection>>,
    /// The routes of each host that has never had a session.
    unknown_routes: BTreeMap<Id, Vec<Route>>,
}

impl Routes {
    pub fn add_relay(&mut self, link: LinkId, now: Time) {
        let index = self.relays.iter().position(Option::is_none).unwrap_or(self.relays.len());
        self.relays.resize_with(self.relays.len().max(index + 1), || None);
        let relay = RelayRoutes {
            link,
            health: RelayHealth::Steady,
            avoided_until: now,
            responsive_since: Some(now),
            hosts: Vec::new(),
            unknown_hosts: BTreeMap::new(),
            primary_count: 0,
        };
        self.relays[index] = Some(relay);
        self.relays_by_link.insert(link, index.az::<RelayIndex>());
    }

    /// Returns the hosts whose effects went through the relay.
    pub fn remove_relay(&mut self, relay: RelayIndex, now: Time) -> Vec<HostIndex> {
        self.relay_removed_at = now;
        let hosts = self.list_routed_hosts(relay);
        let slot_count = self.get_relay(relay).hosts.len().az::<Slot>();
        (0..slot_count).for_each(|slot| _ = self.detach_host(Route { relay, slot }));
        if let Some(removed) = self.relays[relay as usize].take() {
            self.relays_by_link.remove(&removed.link);
        }
        hosts
    }

    pub fn find_relay(&self, link: LinkId) -> Option<RelayIndex> {
        self.relays_by_link.get(&link).copied()
    }

    pub fn get_link(&self, relay: RelayIndex) -> LinkId {
        self.get_relay(relay).link
    }

    pub fn is_steady(&self, relay: RelayIndex) -> bool {
        self.get_relay(relay).health == RelayHealth::Steady
    }

    pub fn count_primary_hosts(&self, relay: RelayIndex) -> usize {
        self.get_relay(relay).primary_count
    }

    /// Returns the hosts whose effects went through a relay that has just become silent.
    pub fn update_health(&mut self, links: &RelayLinks, now: Time) -> Vec<HostIndex> {
        let suspect_links: Vec<_> = links.list_suspect_links().collect();
        let mut silenced_relays = Vec::new();
        for (index, relay) in (0..).zip(&mut self.relays).filter_map(|(index, relay)| Some((index, relay.as_mut()?))) {
            let is_responsive = links.is_responsive(relay.link, now);
            let is_prompt = is_responsive && !links.is_slow(relay.link);
            relay.responsive_since = is_prompt.then(|| relay.responsive_since.unwrap_or(now));
            if is_responsive && !suspect_links.contains(&relay.link) {
                relay.health = if now < relay.avoided_until { RelayHealth::Recovering } else { RelayHealth::Steady };
                continue;
            }
            relay.avoided_until = now + RELAY_AVOIDANCE_DURATION;
            if std::mem::replace(&mut relay.health, RelayHealth::Silent) != RelayHealth::Silent {
                silenced_relays.push(index);
            }
        }
        silenced_relays.into_iter().flat_map(|relay| self.list_routed_hosts(relay)).collect()
    }

    /// Returns whether the host's lateness since `time` is its own: one of its relays was responsive throughout. A host
    /// without a route could have chosen any relay, so all of them must have been.
    pub fn was_reachable_since(&self, host: HostIndex, time: Time) -> bool {
        let is_steady = |relay: &RelayRoutes| relay.responsive_since.is_some_and(|since| since <= time);
        match self.list_routes(host).next() {
            Some(_) => self.list_routes(host).any(|route| is_steady(self.get_relay(route.relay))),
            None => {
                self.relay_removed_at + RELAY_REMOVAL_TIMEOUT <= time && self.relays.iter().flatten().all(is_steady)
            }
        }
    }

    pub fn list_relays(&self) -> impl Iterator<Item = (LinkId, RelayIndex)> {
        self.relays_by_link.iter().map(|(&link, &relay)| (link, relay))
    }

    pub fn attach_host(&mut self, state: &State, route: Route, id: Id, is_primary: bool) {
        if route.slot >= SLOT_LIMIT {
            return;
        }
        let session = self.find_candidate(route).map_or(SessionId::ZERO, |candidate| candidate.session);
        let selection = self.find_host(route).and_then(|host| self.selections[host as usize]);
        self.detach_host(route);
        let host = state.find_host(id.as_str());
        let relay = self.get_relay_mut(route.relay);
        relay.hosts.resize(relay.hosts.len().max(route.slot as usize + 1), None);
        relay.hosts[route.slot as usize] = host;
        let Some(host) = host else {
            relay.unknown_hosts.insert(route.slot, (id.clone(), is_primary));
            return self.unknown_routes.entry(id).or_default().push(route);
        };
        relay.primary_count += usize::from(is_primary);
        self.grow_hosts(state.hosts.len());
        self.candidates[host as usize].push(Candidate { route, is_primary, session });
        // Effects in flight stay on their route, so that later ones cannot overtake them.
        let selection = selection.or(self.selections[host as usize]);
        self.selections[host as usize] = selection.map(|selection| Selection { is_best: false, ..selection });
    }

    /// Returns the route's host if its effects went through that route.
    pub fn detach_host(&mut self, route: Route) -> Option<HostIndex> {
        let is_primary = self.find_candidate(route).is_some_and(|candidate| candidate.is_primary);
        let relay = self.get_relay_mut(route.relay);
        relay.primary_count -= usize::from(is_primary);
        if let Some((id, _)) = relay.unknown_hosts.remove(&route.slot)
            && let Some(routes) = self.unknown_routes.get_mut(&id)
        {
            routes.retain(|other| *other != route);
            if routes.is_empty() {
                self.unknown_routes.remove(&id);
            }
        }
        let host = self.find_host(route)?;
        self.candidates[host as usize].retain(|candidate| candidate.route != route);
        self.selections[host as usize].take_if(|selection| selection.route == route).map(|_| host)
    }

    /// Call this when a session has opened, which may be the host's first.
    pub fn register_host(&mut self, state: &State, host: HostIndex) {
        self.grow_hosts(state.hosts.len());
        for route in self.unknown_routes.remove(&state.get_host(host).id).unwrap_or_default() {
            if let Some((id, is_primary)) = self.get_relay_mut(route.relay).unknown_hosts.remove(&route.slot) {
                self.attach_host(state, route, id, is_primary);
            }
        }
        self.selections[host as usize] = None;
    }

    pub fn find_host(&self, route: Route) -> Option<HostIndex> {
        *self.get_relay(route.relay).hosts.get(route.slot as usize)?
    }

    pub fn find_host_id<'a>(&'a self, state: &'a State, route: Route) -> Option<&'a Id> {
        let unknown = self.get_relay(route.relay).unknown_hosts.get(&route.slot).map(|(id, _)| id);
        unknown.or_else(|| Some(&state.get_host(self.find_host(route)?).id))
    }

    /// Returns whether this is the first report of `session` on `route`.
    pub fn record_session(&mut self, host: HostIndex, route: Route, session: SessionId) -> bool {
        let candidate = self.candidates[host as usize].iter_mut().find(|candidate| candidate.route == route);
        let Some(candidate) = candidate.filter(|candidate| candidate.session < session) else { return false };
        candidate.session = session;
        if let Some(selection) = &mut self.selections[host as usize] {
            selection.is_best = false;
        }
        true
    }

    pub fn has_reported(&self, host: HostIndex, route: Route, session: SessionId) -> bool {
        self.candidates[host as usize].iter().any(|candidate| candidate.route == route && candidate.session == session)
    }

    pub fn is_primary(&self, host: HostIndex, route: Route) -> bool {
        self.candidates[host as usize].iter().any(|candidate| candidate.route == route && candidate.is_primary)
    }

    pub fn list_routes(&self, host: HostIndex) -> impl Iterator<Item = Route> {
        self.candidates.get(host as usize).into_iter().flatten().map(|candidate| candidate.route)
    }

    /// Returns another route if the host has no primary one.
    pub fn find_primary_route(&self, host: HostIndex) -> Option<Route> {
        let candidates = self.candidates.get(host as usize)?.iter();
        candidates.max_by_key(|candidate| (candidate.is_primary, candidate.session)).map(|candidate| candidate.route)
    }

    /// Returns the route that the host's last effects took.
    pub fn get_selected_route(&self, host: HostIndex) -> Option<Route> {
        Some(self.selections.get(host as usize).copied()??.route)
    }

    /// Returns the route for a new effect. `has_effects_in_flight` keeps the host on its route, which preserves their order.
    pub fn choose_route(&mut self, host: HostIndex, has_effects_in_flight: bool) -> Option<Route> {
        match *self.selections.get(host as usize)? {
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
        let candidates = self.candidates.get(host as usize)?;
        let get_rank = |candidate: &&Candidate| {
            let health = self.get_relay(candidate.route.relay).health;
            let is_avoided = Some(candidate.route) == avoided;
            (candidate.session, health != RelayHealth::Silent, !is_avoided, health, candidate.is_primary)
        };
        let chosen = candidates.iter().max_by_key(get_rank)?;
        let is_best =
            candidates.iter().all(|other| (other.session, other.is_primary) <= (chosen.session, chosen.is_primary));
        self.selections[host as usize] = Some(Selection { route: chosen.route, is_best });
        Some(chosen.route)
    }

    fn list_routed_hosts(&self, relay: RelayIndex) -> Vec<HostIndex> {
        let is_routed = |host: &HostIndex| self.get_selected_route(*host).is_some_and(|route| route.relay == relay);
        self.get_relay(relay).hosts.iter().flatten().copied().filter(is_routed).collect()
    }

    fn find_candidate(&self, route: Route) -> Option<&Candidate> {
        self.candidates[self.find_host(route)? as usize].iter().find(|candidate| candidate.route == route)
    }

    fn grow_hosts(&mut self, host_count: usize) {
        self.candidates.resize_with(host_count, SmallVec::new);
        self.selections.resize(host_count, None);
    }

    fn get_relay(&self, relay: RelayIndex) -> &RelayRoutes {
        self.relays[relay as usize].as_ref().expect("a relay index is used only while its link is open")
    }

    fn get_relay_mut(&mut self, relay: RelayIndex) -> &mut RelayRoutes {
        self.relays[relay as usize].as_mut().expect("a relay index is used only while its link is open")
    }
}
