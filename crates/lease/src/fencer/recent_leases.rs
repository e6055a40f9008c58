//! Remembers the leases that were replaced, while hosts may still renew at their pace.

use std::collections::BTreeMap;
use std::time::Duration;

use epochwall_protocol::{Time, add_drift_margin};

/// Each lease duration, with the time by which its last grant has ended.
#[derive(Clone, Debug, Default)]
pub(super) struct RecentLeases(BTreeMap<Duration, Time>);

impl RecentLeases {
    /// Records that witnesses may have granted `lease` until `now`.
    pub fn record_lease(&mut self, lease: Duration, now: Time) {
        self.0.insert(lease, now + add_drift_margin(lease));
        self.0.retain(|_, end_at| now < *end_at);
    }

    /// Returns the longest lease that a host may hold. `current` is the table's.
    pub fn get_longest(&self, current: Duration, now: Time) -> Duration {
        self.0.iter().filter(|&(_, &end_at)| now < end_at).map(|(&lease, _)| lease).fold(current, Duration::max)
    }
}
