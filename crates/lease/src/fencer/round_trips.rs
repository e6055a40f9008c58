//! The round trips of distant hosts. A change takes that long without any fault, so their lateness starts that much later.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::time::Duration;

use epochwall_protocol::{HostIndex, Time};

use super::LateHost;
use crate::timing::AGE_LIFETIME;

/// Each round trip with the time at which a witness last reported it.
#[derive(Clone, Debug, Default)]
pub(super) struct RoundTrips(BTreeMap<HostIndex, (Duration, Time)>);

impl RoundTrips {
    pub fn record_report(&mut self, round_trips: &[(HostIndex, Duration)], now: Time) {
        self.0.extend(round_trips.iter().map(|&(host, round_trip)| (host, (round_trip, now))));
    }

    pub fn remove_expired(&mut self, now: Time) {
        self.0.retain(|_, (_, reported_at)| now < *reported_at + AGE_LIFETIME);
    }

    /// Returns zero unless `host` has stated a round trip.
    pub fn get_round_trip(&self, host: HostIndex) -> Duration {
        self.0.get(&host).map_or(Duration::ZERO, |&(round_trip, _)| round_trip)
    }

    /// Returns `late_hosts`, with each wait starting one round trip later.
    pub fn adjust_waits<'a>(&self, late_hosts: &'a [LateHost]) -> Cow<'a, [LateHost]> {
        let mut adjusted = Cow::from(late_hosts);
        for (index, late) in late_hosts.iter().enumerate() {
            if let Some(&(round_trip, _)) = self.0.get(&late.host)
                && let Some(awaited) = &mut adjusted.to_mut()[index].awaited
            {
                awaited.since = awaited.since.saturating_add(round_trip);
            }
        }
        adjusted
    }
}
