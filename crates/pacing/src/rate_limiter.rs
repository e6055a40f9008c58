//! A rate with a burst. Costs are durations: the time in which the rate pays for them.

use std::time::Duration;

/// A reading of any one monotonic clock.
type Time = Duration;

/// The generic cell rate algorithm.
#[derive(Clone, Debug, Default)]
pub struct RateLimiter {
    /// When the requests admitted so far would have been sent at exactly the permitted rate.
    paid_until: Time,
}

impl RateLimiter {
    /// Returns how long the rate takes to pay for what was admitted or charged.
    pub fn get_debt(&self, now: Time) -> Duration {
        self.paid_until.saturating_sub(now)
    }

    /// Returns whether the debt is less than `burst`.
    pub fn is_available(&self, burst: Duration, now: Time) -> bool {
        self.get_debt(now) < burst
    }

    /// Returns the earliest time at which [`Self::is_available`] is true.
    pub fn get_available_time(&self, burst: Duration) -> Time {
        (self.paid_until + Duration::from_nanos(1)).saturating_sub(burst)
    }

    /// Records a `cost` that was not subject to admission.
    pub fn charge(&mut self, cost: Duration, now: Time) {
        self.paid_until = self.paid_until.max(now) + cost;
    }

    /// Takes back a part of an earlier charge. It never leaves a credit.
    pub fn refund(&mut self, cost: Duration) {
        self.paid_until = self.paid_until.saturating_sub(cost);
    }

    /// Admits a request that uses `cost` of the rate, or returns how long until it would be admitted.
    pub fn acquire(&mut self, cost: Duration, burst: Duration, now: Time) -> Result<(), Duration> {
        self.reserve(cost, burst, Duration::ZERO, now).map(drop)
    }

    /// Like [`Self::acquire`], but also admits a request that must first wait for up to `max_delay`, and returns its delay.
    pub fn reserve(
        &mut self,
        cost: Duration,
        burst: Duration,
        max_delay: Duration,
        now: Time,
    ) -> Result<Duration, Duration> {
        let paid_until = self.paid_until.max(now) + cost;
        let delay = paid_until.saturating_sub(now + burst);
        if delay > max_delay {
            return Err(delay);
        }
        self.paid_until = paid_until;
        Ok(delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BURST: Duration = Duration::from_secs(1);

    #[test]
    fn idle_time_allows_only_one_burst() {
        let (mut limiter, now, cost) = (RateLimiter::default(), Time::from_secs(100), BURST / 10);
        for _ in 0..10 {
            assert!(limiter.is_available(BURST, now));
            limiter.charge(cost, now);
        }
        assert!(!limiter.is_available(BURST, now));
        assert_eq!(limiter.get_available_time(BURST), now + Duration::from_nanos(1));
        assert!(limiter.is_available(BURST, limiter.get_available_time(BURST)));
    }

    #[test]
    fn rate_limiter_spaces_reservations_beyond_the_burst() {
        let (start, millisecond) = (Time::from_secs(100), Duration::from_millis(1));
        let mut limiter = RateLimiter::default();
        let mut reserve = || limiter.reserve(10 * millisecond, 20 * millisecond, 25 * millisecond, start);
        let expected = [Ok(0), Ok(0), Ok(10), Ok(20), Err(30), Err(30)];
        let to_milliseconds = |delay: Duration| delay.as_millis();
        assert_eq!(expected.map(|_| reserve().map(to_milliseconds).map_err(to_milliseconds)), expected);
    }

    #[test]
    fn rate_limiter_admits_one_burst_and_then_the_rate() {
        let start = Time::from_secs(100);
        let (mut limiter, cost) = (RateLimiter::default(), Duration::from_secs(1) / 200);
        assert_eq!((0..500).filter(|_| limiter.acquire(cost, BURST, start).is_ok()).count(), 200);
        assert_eq!(limiter.acquire(cost, BURST, start), Err(Duration::from_millis(5)));
        let times = (1..=3000).map(|index| start + Duration::from_secs(1) * index / 3000);
        assert_eq!(times.filter(|&now| limiter.acquire(cost, BURST, now).is_ok()).count(), 200);
    }
}
