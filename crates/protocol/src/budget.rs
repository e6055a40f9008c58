//! Bounds the rate of messages that could also be sent later, in fewer and larger ones.

use std::time::Duration;

use crate::Time;

/// How far spending may run ahead of the clock.
const BURST: Duration = Duration::from_millis(20);

/// Each message spends some time. Ordinary load never exhausts the budget, so only overload is batched.
#[derive(Clone, Debug, Default)]
pub(crate) struct MessageBudget {
    spent_until: Time,
}

impl MessageBudget {
    pub fn is_available(&self, now: Time) -> bool {
        self.spent_until < now + BURST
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
