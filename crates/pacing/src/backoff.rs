//! Capped exponential backoff, and jitter, so that nodes that lost the same peer do not retry in step.

use std::time::Duration;

/// Returns `initial` times `factor` to the power of `retry_count`, and at most `maximum`.
pub fn compute_backoff(initial: Duration, factor: u32, retry_count: u32, maximum: Duration) -> Duration {
    initial.saturating_mul(factor.saturating_pow(retry_count)).min(maximum)
}

/// Returns 50% to 149% of `duration`, uniformly if `random` is uniform.
pub fn add_jitter(duration: Duration, random: u64) -> Duration {
    duration.saturating_mul(50 + (random % 100) as u32) / 100
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backoff_grows_up_to_the_maximum_without_overflow() {
        let compute_delay = |count| compute_backoff(Duration::from_millis(10), 2, count, Duration::from_millis(50));
        assert_eq!([0, 1, 2, 3, u32::MAX].map(|count| compute_delay(count).as_millis()), [10, 20, 40, 50, 50]);
    }

    #[test]
    fn jitter_is_half_of_the_duration_in_each_direction() {
        let delays = [0, 99, 100].map(|random| add_jitter(Duration::from_millis(200), random).as_millis());
        assert_eq!(delays, [100, 298, 100]);
    }
}
