//! Delays between reconnection attempts.

use std::time::Duration;

use epochwall_pacing::{add_jitter, compute_backoff};

/// Counts failed attempts. Each doubles the longest delay, from `initial` up to `maximum`.
#[derive(Clone, Debug)]
pub struct Backoff {
    initial: Duration,
    maximum: Duration,
    retry_count: u32,
}

impl Backoff {
    pub fn new(initial: Duration, maximum: Duration) -> Self {
        Self { initial, maximum, retry_count: 0 }
    }

    /// Returns a random delay between a third of the longest delay and all of it.
    pub fn get_next_delay(&mut self) -> Duration {
        let longest_delay = compute_backoff(self.initial, 2, self.retry_count, self.maximum);
        self.retry_count = self.retry_count.saturating_add(1);
        add_jitter(longest_delay / 3 * 2, rand::random())
    }

    /// Sleeps for [`Self::get_next_delay`].
    pub async fn wait(&mut self) {
        tokio::time::sleep(self.get_next_delay()).await;
    }

    /// Returns to the initial delay. Call it after an attempt has succeeded.
    pub fn reset(&mut self) {
        self.retry_count = 0;
    }
}

impl Default for Backoff {
    /// From 20 ms to 1 s.
    fn default() -> Self {
        Self::new(Duration::from_millis(20), Duration::from_secs(1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delays_double_up_to_the_maximum_and_reset() {
        let mut backoff = Backoff::new(Duration::from_millis(12), Duration::from_millis(60));
        for _ in 0..2 {
            for ceiling in [12, 24, 48, 60, 60].map(Duration::from_millis) {
                assert!((ceiling / 3..=ceiling).contains(&backoff.get_next_delay()));
            }
            backoff.reset();
        }
    }
}
