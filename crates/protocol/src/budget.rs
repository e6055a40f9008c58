//! Bounds the rate of messages that can wait: to be sent later in fewer and larger ones, or to be read later.

use std::time::Duration;

use crate::Time;

/// How far spending may run ahead of the clock.
const BURST: Duration = Duration::from_millis(20);

/// Each message spends some time. Ordinary load never exhausts the budget, so only overload waits.
#[derive(Clone, Debug, Default)]
pub struct MessageBudget {
    spent_until: Time,
}

impl MessageBudget {
    pub fn is_available(&self, now: Time) -> bool {
        self.get_delay(BURST, now).is_none()
    }

    /// Returns the earliest time at which [`Self::is_available`] is true.
    pub fn get_available_time(&self) -> Time {
        (self.spent_until + Duration::from_nanos(1)).saturating_sub(BURST)
    }

    /// Returns the time until spending is less than `burst` ahead of the clock, or `None` if it already is.
    pub fn get_delay(&self, burst: Duration, now: Time) -> Option<Duration> {
        self.spent_until.checked_sub(now + burst)
    }

    pub fn spend(&mut self, cost: Duration, now: Time) {
        self.spent_until = self.spent_until.max(now) + cost;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_time_allows_only_one_burst() {
        let (mut budget, now, cost) = (MessageBudget::default(), Time::from_secs(100), BURST / 10);
        for _ in 0..10 {
            assert!(budget.is_available(now));
            budget.spend(cost, now);
        }
        assert!(!budget.is_available(now));
        assert!(budget.is_available(now + cost));
    }
}
