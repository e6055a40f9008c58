//! A machine's hardware clock.

use std::time::Duration;

use az::SaturatingAs;
use epochwall_protocol::Time;
use rand::Rng;
use rand::rngs::SmallRng;

const PPM: u64 = 1_000_000;

/// Its rate alternates between two values, which are equal for most clocks.
#[derive(Clone, Copy, Debug)]
pub(super) struct Clock {
    started_at: Time,
    offset: Duration,
    /// Local nanoseconds per million simulated ones.
    rates: [u64; 2],
    /// How long each rate lasts, in simulated milliseconds.
    period_ms: u64,
}

impl Clock {
    /// Each rate is within `error_ppm` of the true one, and mostly at one of the two extremes.
    pub fn generate(random: &mut SmallRng, error_ppm: u64, now: Time) -> Self {
        let (slowest, fastest) = (PPM - error_ppm, PPM + error_ppm);
        let rates = match random.random_range(0..3) {
            0 => [slowest; 2],
            1 => [fastest; 2],
            _ => [(); 2].map(|()| random.random_range(slowest..=fastest)),
        };
        let offset = Duration::from_millis(random.random_range(0..30_000));
        Self { started_at: now, offset, rates, period_ms: random.random_range(100..10_000) }
    }

    pub fn read(self, now: Time) -> Time {
        let ([first, second], period_ns) = (self.rates, self.period_ms * PPM);
        let elapsed_ns = (now - self.started_at).as_nanos().saturating_as::<u64>();
        let (cycle_count, rest_ns) = (elapsed_ns / (2 * period_ns), elapsed_ns % (2 * period_ns));
        let partial_ns = (rest_ns.min(period_ns) * first + rest_ns.saturating_sub(period_ns) * second) / PPM;
        self.offset + Duration::from_nanos(cycle_count * self.period_ms * (first + second) + partial_ns)
    }

    /// Returns the first simulated time at which the clock reads at least `reading`.
    pub fn find_time(self, reading: Time) -> Time {
        let [first, second] = self.rates;
        let (first_ns, cycle_ns) = (self.period_ms * first, self.period_ms * (first + second));
        let local_ns = reading.saturating_sub(self.offset).as_nanos().saturating_as::<u64>();
        let (cycle_count, rest_ns) = (local_ns / cycle_ns, local_ns % cycle_ns);
        let partial_ns =
            (rest_ns.min(first_ns) * PPM).div_ceil(first) + (rest_ns.saturating_sub(first_ns) * PPM).div_ceil(second);
        self.started_at + Duration::from_nanos(cycle_count * 2 * self.period_ms * PPM + partial_ns)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn find_time_returns_the_first_time_with_the_reading() {
        let mut random = SmallRng::seed_from_u64(0);
        for _ in 0..10_000 {
            let clock = Clock::generate(&mut random, 4_950, Time::from_secs(3));
            let reading = clock.offset + Duration::from_nanos(random.random_range(1..100_000_000_000));
            let time = clock.find_time(reading);
            assert!(clock.read(time - Duration::from_nanos(1)) < reading && reading <= clock.read(time));
        }
    }
}
