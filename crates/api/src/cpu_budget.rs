//! Bounds the CPU time of optional work, such as listing the hosts that a change waits for.

use std::time::Duration;

use epochwall_pacing::RateLimiter;
use epochwall_protocol::Time;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

/// The work gets this fraction of one core.
const CORE_SHARE_DIVISOR: u32 = 50;
/// Allows 50 ms of work at once.
const BURST: Duration = Duration::from_millis(2500);

#[derive(Default)]
pub struct CpuBudget(Mutex<RateLimiter>);

impl CpuBudget {
    /// Returns `None`, and does not run `work`, while the budget is exhausted.
    pub fn run_if_available<T>(&self, now: Time, work: impl FnOnce() -> T) -> Option<T> {
        if !self.0.lock().is_available(BURST, now) {
            return None;
        }
        let start_cpu_time = read_thread_cpu_time();
        let result = work();
        self.0.lock().charge((read_thread_cpu_time() - start_cpu_time) * CORE_SHARE_DIVISOR, now);
        Some(result)
    }
}

pub fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_beyond_the_burst_is_skipped_until_the_budget_refills() {
        let budget = CpuBudget::default();
        let use_whole_burst = || {
            let end = read_thread_cpu_time() + BURST / CORE_SHARE_DIVISOR;
            while read_thread_cpu_time() < end {}
        };
        assert_eq!(budget.run_if_available(Time::ZERO, use_whole_burst), Some(()));
        assert_eq!(budget.run_if_available(Time::ZERO, || ()), None);
        assert_eq!(budget.run_if_available(Time::from_secs(3600), || ()), Some(()));
    }
}
