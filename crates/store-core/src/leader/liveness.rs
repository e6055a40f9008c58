//! Whether a host runs. A lack of evidence, as just after an election, makes it neither live nor silent.

use std::collections::BTreeMap;
use std::time::Duration;

use epochwall_protocol::{HostIndex, Time};
use epochwall_state::State;

use super::Leader;

/// How long a new leader expects its witnesses' first reports of approval ages.
const FIRST_AGES_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Liveness {
    /// The session renews its lease, and has reported over a route that it still has.
    Live,
    /// The session has shown no sign of life for a lease.
    Silent,
    /// The host has no session.
    Down,
    Unknown,
}

/// The times from which a host's silence can be counted.
#[derive(Clone, Debug)]
pub(super) struct Observations {
    started_at: Time,
    /// When each host's session last opened or ended in this term.
    session_times: BTreeMap<HostIndex, Time>,
    /// When each host last lost a route in this term.
    route_loss_times: BTreeMap<HostIndex, Time>,
    /// When the last relay was removed, which any host may have lost a route by, or else `started_at`.
    relay_loss_time: Time,
}

impl Observations {
    pub fn new(now: Time) -> Self {
        Self {
            started_at: now,
            session_times: BTreeMap::new(),
            route_loss_times: BTreeMap::new(),
            relay_loss_time: now,
        }
    }

    pub fn record_session_change(&mut self, host: HostIndex, now: Time) {
        self.session_times.insert(host, now);
    }

    pub fn record_route_loss(&mut self, host: HostIndex, now: Time) {
        self.route_loss_times.insert(host, now);
    }

    pub fn record_relay_loss(&mut self, now: Time) {
        self.relay_loss_time = now;
    }
}

impl Leader {
    /// Returns whether this leader is so new that even a host that died long ago is unknown.
    pub fn awaits_first_ages(&self, now: Time) -> bool {
        now < self.observations.started_at + FIRST_AGES_TIMEOUT
            && self.fencing.fencer.get_complete_ages_time(None, now).is_none()
            && !self.fencing.fencer.may_lack_approvals(None, now)
    }

    pub fn get_liveness(&self, state: &State, host: HostIndex, now: Time) -> Liveness {
        if state.get_session_id(host).is_none() {
            return Liveness::Down;
        }
        // Its own witnesses may be renewing it.
        if state.find_isolated_zone(host).is_some() {
            return Liveness::Unknown;
        }
        let (fencer, zone) = (&self.fencing.fencer, state.get_host(host).get_session_zone().map(AsRef::as_ref));
        let lease = fencer.get_silence_limit(&state.leases, now);
        let silence = fencer.get_silence(host, now);
        if silence.is_none_or(|silence| silence >= lease) {
            // An approval may be that of an earlier session. Without any, only this leader's own wait is evidence.
            let opened_at = self.observations.session_times.get(&host).copied();
            let counted_from = opened_at.or(silence.is_none().then_some(self.observations.started_at));
            let is_overdue = |time| counted_from.is_none_or(|counted_from| time >= counted_from + lease);
            match fencer.get_complete_ages_time(zone, now) {
                Some(reported_at) if is_overdue(reported_at) => return Liveness::Silent,
                Some(_) => {}
                None if fencer.may_lack_approvals(zone, now) && is_overdue(now) => return Liveness::Unknown,
                None if fencer.may_lack_approvals(zone, now) => {}
                None if self.is_unresponsive(state, host, now) => return Liveness::Silent,
                None => return Liveness::Unknown,
            }
        }
        if self.is_session_active(state, host) { Liveness::Live } else { Liveness::Unknown }
    }

    /// Returns whether the host has been unreachable for a lease, or has not reported the receipt of a change for as long.
    fn is_unresponsive(&self, state: &State, host: HostIndex, now: Time) -> bool {
        let Observations { session_times, route_loss_times, relay_loss_time, .. } = &self.observations;
        let changed_at =
            session_times.get(&host).into_iter().chain(route_loss_times.get(&host)).fold(relay_loss_time, Ord::max);
        let unreachable_since = (!self.is_session_active(state, host)).then_some(*changed_at);
        let probed = self.probes.find_host(host).filter(|probed| Some(probed.session) == state.get_session_id(host));
        let awaited_since = probed.filter(|_| !self.probes.is_round_slow()).and_then(|it| it.awaited?.unreceived_since);
        unreachable_since.into_iter().chain(awaited_since).any(|time| now >= time + state.leases.get_lease())
    }
}
