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

#[cfg(test)]
thread_local! {
    /// Replaces the clock in [`read_table_time`].
    pub(crate) static TEST_TIME: std::cell::Cell<Option<Duration>> = const { std::cell::Cell::new(None) };
}

/// Returns the milliseconds of the clock, for the work on a table between batches.
pub(crate) fn read_table_time() -> u64 {
    #[cfg(test)]
    if let Some(time) = TEST_TIME.get() {
        return to_milliseconds(time);
    }
    to_milliseconds(read_clock())
}
