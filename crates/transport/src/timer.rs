//! A timer that any thread can set without waking the one that waits for it.
//!
//! A timer of the runtime has a resolution of a millisecond, makes each `epoll_wait` start and cancel a kernel timer, and
//! wakes its thread a second time for each deadline, to move it to the lowest level of the timer wheel.
//!
//! The kernel has timers only on slewed clocks, so this one can expire early or late by the rate of slewing. Its user
//! reads its own clock after an expiry.

use std::io;
use std::os::fd::OwnedFd;
use std::time::Duration;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

pub struct Timer(AsyncFd<OwnedFd>);

impl Timer {
    /// The current runtime polls the timer.
    #[allow(unsafe_code)]
    pub fn new() -> io::Result<Self> {
        let descriptor = timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK)?;
        // SAFETY: an `OwnedFd` stays open and unchanged for as long as the `AsyncFd` owns it.
        Ok(Self(unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?))
    }

    /// Replaces the previous delay. A `delay` that the kernel cannot represent never expires.
    pub fn set_delay(&self, delay: Duration) {
        // A zero `it_value` disarms the timer.
        let expiry = Timespec::try_from(delay.max(Duration::from_nanos(1))).unwrap_or_default();
        let setting = Itimerspec { it_interval: Timespec::default(), it_value: expiry };
        timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &setting).expect("the descriptor and the time are valid");
    }

    /// Sets the timer for `deadline`, unless it is already set for an earlier time. `armed_at` holds that time, and is reset
    /// by the caller after each expiry. A deadline that moves later thus costs one needless expiry and no system call.
    pub fn advance_deadline(&self, armed_at: &mut Option<Duration>, deadline: Duration, now: Duration) {
        if armed_at.is_none_or(|time| deadline < time) {
            *armed_at = Some(deadline);
            self.set_delay(deadline.saturating_sub(now));
        }
    }

    /// Returns once after each expiry, even if the delay has been replaced since.
    pub async fn wait_for_expiry(&self) -> io::Result<()> {
        // The registration is edge-triggered, so the expiry count need not be read.
        self.0.readable().await?.clear_ready();
        Ok(())
    }
}

/// For the long sleeps of a thread whose `epoll_wait` is to have no timeout. Without a free descriptor, it uses the runtime's timer.
pub async fn sleep_on_descriptor(duration: Duration) {
    let Ok(timer) = Timer::new() else { return tokio::time::sleep(duration).await };
    timer.set_delay(duration);
    // It fails only when the runtime shuts down.
    let _ = timer.wait_for_expiry().await;
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn each_delay_expires_once_unless_it_is_replaced() {
        let timer = Timer::new().unwrap();
        for delay in [20, 20, 0, 0].map(Duration::from_millis) {
            let started_at = Instant::now();
            timer.set_delay(delay);
            timeout(Duration::from_secs(30), timer.wait_for_expiry()).await.unwrap().unwrap();
            assert!(started_at.elapsed() >= delay);
            assert!(timeout(Duration::from_millis(10), timer.wait_for_expiry()).await.is_err());
        }
        for replacement in [Duration::from_secs(3600), Duration::MAX] {
            timer.set_delay(Duration::from_millis(200));
            timer.set_delay(replacement);
            assert!(timeout(Duration::from_millis(250), timer.wait_for_expiry()).await.is_err());
        }
    }
}
