//! The clock of leases and timeouts.

use std::time::Duration;

/// Reads the clock that workers compare with the lease deadline. It is never behind the lease clock, so a gate closes
/// on time or less than 0.1 ms early.
#[inline]
pub fn read_clock() -> Duration {
    epochwall_clock::read_lease_clock_upper_bound()
}

#[inline]
pub(crate) fn to_milliseconds(time: Duration) -> u64 {
    time.as_secs() * 1000 + u64::from(time.subsec_millis())
}
