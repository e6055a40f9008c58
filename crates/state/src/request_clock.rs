//! The time by which idempotency keys age. It adds up the leaders' monotonic clocks, so no step of a wall clock moves it.

use serde::{Deserialize, Serialize};

use super::Tables;
use crate::command::ClockReading;

/// Never runs ahead of real time: it stands still between the last reading of one process and the first of the next.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RequestClock {
    time_ms: u64,
    last_reading: ClockReading,
}

impl Tables {
    /// Before its first reading, the clock shows the wall clock's time of the last request.
    pub(super) fn read_request_clock(&self) -> u64 {
        let get_last_request_time = || self.recent_requests.back().map_or(0, |request| request.unix_time_ms);
        self.request_clock.map_or_else(get_last_request_time, |clock| clock.time_ms)
    }

    pub(super) fn advance_request_clock(&mut self, reading: ClockReading) {
        if let Some(time_ms) = self.predict_request_clock(reading) {
            self.request_clock = Some(RequestClock { time_ms, last_reading: reading });
        }
    }

    /// Returns the time after an entry with `reading`, or `None` if the log has a later reading. Concurrent requests can
    /// enter the log in another order than they read the clock.
    pub(super) fn predict_request_clock(&self, reading: ClockReading) -> Option<u64> {
        let earlier = self.request_clock.map(|clock| clock.last_reading);
        let earlier = earlier.filter(|earlier| earlier.clock_id == reading.clock_id).unwrap_or(reading);
        Some(self.read_request_clock().saturating_add(reading.time_ms.checked_sub(earlier.time_ms)?))
    }

    pub(super) fn has_clock_reading(&self, clock_id: u64) -> bool {
        self.request_clock.is_some_and(|clock| clock.last_reading.clock_id == clock_id)
    }
}
