//! How long a shard waits for a host before it sends an entry's effects again, through the host's other relay.

use std::time::Duration;

use epochwall_pacing::compute_backoff;
use epochwall_protocol::timing::{HEDGE_DELAY_RANGE, RETRANSMISSION_DELAY_LIMIT};

/// Entries whose host counts are within this factor share a delay.
const WIDTH_FACTOR: usize = 8;
const WIDTH_CLASS_COUNT: usize = 6;
/// That of the narrower classes. It doubles with each wider one.
const INITIAL_DELAY: Duration = Duration::from_millis(20);
/// The delay settles where one entry in this many is hedged.
const HEDGED_ENTRY_PERIOD: u32 = 20;
/// A hedged entry raises the delay by the inverse of this.
const STEP_DIVISOR: u32 = 5;
/// The factor between successive retransmissions to one host.
const BACKOFF_FACTOR: u32 = 4;

/// Tracks the 95th percentile of the time until every host of an entry has received it.
#[derive(Clone, Debug)]
pub(super) struct HedgeDelays([Duration; WIDTH_CLASS_COUNT]);

impl Default for HedgeDelays {
    fn default() -> Self {
        Self(std::array::from_fn(|class| INITIAL_DELAY * (1 << class.saturating_sub(2))))
    }
}

impl HedgeDelays {
    pub fn get_delay(&self, host_count: usize) -> Duration {
        self.0[get_width_class(host_count)]
    }

    /// Call this when the delay of an entry with `host_count` hosts has passed.
    pub fn record_result(&mut self, host_count: usize, was_hedged: bool) {
        let class = get_width_class(host_count);
        let step = self.0[class] / STEP_DIVISOR;
        let delay = if was_hedged { self.0[class] + step } else { self.0[class] - step / HEDGED_ENTRY_PERIOD };
        self.0[class] = delay.clamp(*HEDGE_DELAY_RANGE.start(), get_delay_limit(class));
    }

    /// Returns the time from a host's retransmission number `attempt_count` to its next one.
    pub fn get_backoff(&self, attempt_count: u32) -> Duration {
        compute_backoff(self.0[0], BACKOFF_FACTOR, attempt_count, RETRANSMISSION_DELAY_LIMIT)
    }
}

fn get_width_class(host_count: usize) -> usize {
    (host_count.max(1).ilog(WIDTH_FACTOR) as usize).min(WIDTH_CLASS_COUNT - 1)
}

/// Hedging an entry that is merely still being sent would double its cost, so wider ones may wait longer.
fn get_delay_limit(class: usize) -> Duration {
    *HEDGE_DELAY_RANGE.end() * (1 << class.saturating_sub(3))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_delay_settles_near_the_95th_percentile_of_its_own_width() {
        let mut delays = HedgeDelays::default();
        let initial_wide_delay = delays.get_delay(20_000);
        let mut hedged_count = 0;
        for index in 0..20_000 {
            let latency = Duration::from_micros(index * 7919 % 10_000);
            let was_hedged = latency > delays.get_delay(30);
            hedged_count += usize::from(was_hedged);
            delays.record_result(30, was_hedged);
        }
        assert!((800..1300).contains(&hedged_count), "{hedged_count} of 20,000 entries were hedged");
        assert_eq!(delays.get_delay(20_000), initial_wide_delay);
    }
}
