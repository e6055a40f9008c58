//! Which relays reach each host, and whether they answer. The shards are told of every change.

use std::collections::BTreeMap;

use az::Az;
use epochwall_policy::Id;
use epochwall_protocol::messages::Slot;
use epochwall_protocol::timing::{RELAY_AVOIDANCE_DURATION, RELAY_REMOVAL_TIMEOUT};
use epochwall_protocol::{HostIndex, LinkId, SessionId, Time};
use epochwall_state::State;

use super::shards::ShardLinks;
use crate::RelayLinks;
use crate::host_routes::{Candidate, HostRoutes, RelayHealth, RelayIndex, Route};
use crate::shard::messages::ShardCommand;

/// Bounds the memory that a relay's slot numbers can claim.
const SLOT_LIMIT: Slot = 1 << 22;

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
    candidates: Vec<HostRoutes>,
    /// Indexed by host: when it last lost a route, or this leader started.
    loss_times: Vec<Time>,
    started_at: Time,
    /// The number of hosts that have a route.
    pub connected_count: usize,
    /// Since when the longest-disconnected host had had no route, among those with a session that have reconnected since
    /// the fencer's last tick.
    pub served_since: Option<Time>,
    /// The routes of each host that has never had a session.
    unknown_routes: BTreeMap<Id, Vec<Route>>,
}

impl Routes {
    pub fn new(now: Time) -> Self {
        Self { started_at: now, ..Self::default() }
    }

    pub fn add_relay(&mut self, shards: &mut ShardLinks, link: LinkId, now: Time) {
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
        shards.broadcast_command(&ShardCommand::AddRelay(index.az::<RelayIndex>(), link));
    }

    pub fn remove_relay(&mut self, shards: &mut ShardLinks, relay: RelayIndex, now: Time) {
        self.relay_removed_at = now;
        let slot_count = self.get_relay(relay).hosts.len().az::<Slot>();
        (0..slot_count).for_each(|slot| _ = self.remove_route(Route { relay, slot }, now));
        if let Some(removed) = self.relays[relay as usize].take() {
            self.relays_by_link.remove(&removed.link);
        }
        shards.broadcast_command(&ShardCommand::RemoveRelay(relay));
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

    pub fn update_health(&mut self, shards: &mut ShardLinks, links: &RelayLinks, now: Time) {
        let suspect_links: Vec<_> = links.list_suspect_links().collect();
        let mut changes = Vec::new();
        for (index, relay) in (0..).zip(&mut self.relays).filter_map(|(index, relay)| Some((index, relay.as_mut()?))) {
            let is_responsive = links.is_responsive(relay.link, now);
            let is_prompt = is_responsive && !links.is_slow(relay.link);
            relay.responsive_since = is_prompt.then(|| relay.responsive_since.unwrap_or(now));
            let health = if is_responsive && !suspect_links.contains(&relay.link) {
                if now < relay.avoided_until { RelayHealth::Recovering } else { RelayHealth::Steady }
            } else {
                relay.avoided_until = now + RELAY_AVOIDANCE_DURATION;
                RelayHealth::Silent
            };
            if std::mem::replace(&mut relay.health, health) != health {
                changes.push((health, index));
            }
        }
        // A silent relay's hosts take their other routes at once, which must be those that answer now.
        changes.sort_unstable_by_key(|&(health, _)| std::cmp::Reverse(health));
        changes
            .into_iter()
            .for_each(|(health, relay)| shards.broadcast_command(&ShardCommand::SetHealth(relay, health)));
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

    /// Ignores a slot that another host has had, because that host's shard would take the slot's confirmations for its own.
    pub fn attach_host(
        &mut self,
        shards: &mut ShardLinks,
        state: &State,
        route: Route,
        id: Id,
        is_primary: bool,
        now: Time,
    ) {
        let (host, previous) = (state.find_host(id.as_str()), self.find_host(route));
        if route.slot >= SLOT_LIMIT || previous.is_some_and(|previous| state.get_host(previous).id != id) {
            return;
        }
        let was_primary = self.find_candidate(route).is_some_and(|candidate| candidate.is_primary);
        match host {
            Some(_) => self.remove_unknown_route(route),
            None => self.detach_host(shards, route, now),
        }
        let relay = self.get_relay_mut(route.relay);
        relay.hosts.resize(relay.hosts.len().max(route.slot as usize + 1), None);
        relay.hosts[route.slot as usize] = host;
        let Some(host) = host else {
            relay.unknown_hosts.insert(route.slot, (id.clone(), is_primary));
            return self.unknown_routes.entry(id).or_default().push(route);
        };
        relay.primary_count = relay.primary_count + usize::from(is_primary) - usize::from(was_primary);
        self.candidates.resize_with(state.hosts.len(), HostRoutes::default);
        self.loss_times.resize(state.hosts.len(), self.started_at);
        if self.get_candidates(host).is_empty() {
            self.connected_count += 1;
            let lost_at = state.get_session_id(host).map(|_| self.loss_times[host as usize]);
            self.served_since = self.served_since.into_iter().chain(lost_at).min();
        }
        self.candidates[host as usize].attach_route(route, is_primary);
        shards.send_for_host(host, ShardCommand::Attach { host, route, is_primary });
    }

    pub fn detach_host(&mut self, shards: &mut ShardLinks, route: Route, now: Time) {
        if let Some(host) = self.remove_route(route, now) {
            shards.send_for_host(host, ShardCommand::Detach { host, route });
        }
    }

    /// Call this when a session has opened, which may be the host's first.
    pub fn register_host(&mut self, shards: &mut ShardLinks, state: &State, host: HostIndex, now: Time) {
        for route in self.unknown_routes.remove(&state.get_host(host).id).unwrap_or_default() {
            if let Some((id, is_primary)) = self.get_relay_mut(route.relay).unknown_hosts.remove(&route.slot) {
                self.attach_host(shards, state, route, id, is_primary, now);
            }
        }
    }

    pub fn find_host(&self, route: Route) -> Option<HostIndex> {
        *self.get_relay(route.relay).hosts.get(route.slot as usize)?
    }

    pub fn find_host_id<'a>(&'a self, state: &'a State, route: Route) -> Option<&'a Id> {
        let unknown = self.get_relay(route.relay).unknown_hosts.get(&route.slot).map(|(id, _)| id);
        unknown.or_else(|| Some(&state.get_host(self.find_host(route)?).id))
    }

    /// The host's shard learns this from the report.
    pub fn record_session(&mut self, host: HostIndex, route: Route, session: SessionId) {
        self.candidates[host as usize].record_session(route, session);
    }

    pub fn has_reported(&self, host: HostIndex, route: Route, session: SessionId) -> bool {
        self.get_candidates(host).iter().any(|candidate| candidate.route == route && candidate.session == session)
    }

    pub fn list_routes(&self, host: HostIndex) -> impl Iterator<Item = Route> {
        self.get_candidates(host).iter().map(|candidate| candidate.route)
    }

    /// Returns another route if the host has no primary one.
    pub fn find_primary_route(&self, host: HostIndex) -> Option<Route> {
        let candidates = self.get_candidates(host).iter();
        candidates.max_by_key(|candidate| (candidate.is_primary, candidate.session)).map(|candidate| candidate.route)
    }

    /// Returns the route's host, if it was attached.
    fn remove_route(&mut self, route: Route, now: Time) -> Option<HostIndex> {
        self.remove_unknown_route(route);
        let host = self.find_host(route)?;
        let candidate = self.candidates[host as usize].detach_route(route)?;
        self.get_relay_mut(route.relay).primary_count -= usize::from(candidate.is_primary);
        self.loss_times[host as usize] = now;
        self.connected_count -= usize::from(self.get_candidates(host).is_empty());
        Some(host)
    }

    fn remove_unknown_route(&mut self, route: Route) {
        if let Some((id, _)) = self.get_relay_mut(route.relay).unknown_hosts.remove(&route.slot)
            && let Some(routes) = self.unknown_routes.get_mut(&id)
        {
            routes.retain(|other| *other != route);
            if routes.is_empty() {
                self.unknown_routes.remove(&id);
            }
        }
    }

    fn get_candidates(&self, host: HostIndex) -> &[Candidate] {
        self.candidates.get(host as usize).map_or(&[], HostRoutes::get_candidates)
    }

    fn find_candidate(&self, route: Route) -> Option<&Candidate> {
        self.get_candidates(self.find_host(route)?).iter().find(|candidate| candidate.route == route)
    }

    fn get_relay(&self, relay: RelayIndex) -> &RelayRoutes {
        self.relays[relay as usize].as_ref().expect("a relay index is used only while its link is open")
    }

    fn get_relay_mut(&mut self, relay: RelayIndex) -> &mut RelayRoutes {
        self.relays[relay as usize].as_mut().expect("a relay index is used only while its link is open")
    }
}
