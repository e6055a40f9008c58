//! The routes to one host. The leader and the host's shard apply the same changes to a copy each.

use epochwall_protocol::SessionId;
use epochwall_protocol::messages::Slot;
use smallvec::SmallVec;

/// The leader's number for a relay. It is reused after the relay's link closes.
pub(crate) type RelayIndex = u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Route {
    pub relay: RelayIndex,
    pub slot: Slot,
}

/// Worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum RelayHealth {
    Silent,
    /// It answers again, but was silent within [`RELAY_AVOIDANCE_DURATION`](epochwall_protocol::timing::RELAY_AVOIDANCE_DURATION).
    Recovering,
    Steady,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Candidate {
    pub route: Route,
    pub is_primary: bool,
    /// The newest session that has reported on this route. Another process of the same host may have routes too.
    pub session: SessionId,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct HostRoutes(SmallVec<[Candidate; 2]>);

impl HostRoutes {
    /// Adds `route`, or changes its role.
    pub fn attach_route(&mut self, route: Route, is_primary: bool) {
        let session = self.detach_route(route).map_or(SessionId::ZERO, |candidate| candidate.session);
        self.0.push(Candidate { route, is_primary, session });
    }

    pub fn detach_route(&mut self, route: Route) -> Option<Candidate> {
        Some(self.0.remove(self.0.iter().position(|candidate| candidate.route == route)?))
    }

    /// Returns the route's candidate if this is the first report of `session` on it.
    pub fn record_session(&mut self, route: Route, session: SessionId) -> Option<Candidate> {
        let candidate = self.0.iter_mut().find(|candidate| candidate.route == route && candidate.session < session)?;
        candidate.session = session;
        Some(*candidate)
    }

    pub fn get_candidates(&self) -> &[Candidate] {
        &self.0
    }

    pub fn list_routes(&self) -> impl Iterator<Item = Route> {
        self.0.iter().map(|candidate| candidate.route)
    }
}
