//! Delays between reconnection attempts.

use std::time::Duration;

use rand::Rng;

/// Capped exponential backoff with jitter, so that nodes that lost the same peer do not retry in step.
#[derive(Clone, Debug)]
pub struct Backoff {
    initial: Duration,
    maximum: Duration,
    /// Upper bound of the next delay; between `initial` and `maximum`.
    ceiling: Duration,
}

impl Backoff {
    pub fn new(initial: Duration, maximum: Duration) -> Self {
        let initial = initial.min(maximum);
        Self { initial, maximum, ceiling: initial }
    }

    /// Returns a delay drawn uniformly from the upper half of the current ceiling, then doubles the ceiling.
    pub fn get_next_delay(&mut self) -> Duration {
        let delay = rand::rng().random_range(self.ceiling / 2..=self.ceiling);
        self.ceiling = self.ceiling.saturating_mul(2).min(self.maximum);
        delay
    }

    /// Sleeps for [`Self::get_next_delay`].
    pub async fn wait(&mut self) {
        tokio::time::sleep(self.get_next_delay()).await;
    }

    /// Returns to the initial delay. Call it after an attempt has succeeded.
    pub fn reset(&mut self) {
        self.ceiling = self.initial;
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
        let mut backoff = Backoff::new(Duration::from_millis(10), Duration::from_millis(50));
        for _ in 0..2 {
            for ceiling in [10, 20, 40, 50, 50].map(Duration::from_millis) {
                assert!((ceiling / 2..=ceiling).contains(&backoff.get_next_delay()));
            }
            backoff.reset();
        }
    }
}
