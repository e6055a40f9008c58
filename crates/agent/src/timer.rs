//! The state machine's timer, for deadlines of [`read_lease_clock`].
//!
//! The kernel has timers only on slewed clocks, so this one can expire early or late by the rate of slewing. The state
//! machine reads the lease clock itself, and sets the deadline again after an early expiry.
//!
//! A timer of the runtime would make each `epoll_wait` start and cancel a kernel timer, and would wake the agent a
//! second time for each deadline, to move it to the lowest level of the timer wheel.

use std::io;
use std::os::fd::OwnedFd;
use std::time::Duration;

use epochwall_clock::read_lease_clock;
use epochwall_protocol::Time;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

pub(crate) struct Timer(AsyncFd<OwnedFd>);

impl Timer {
    #[allow(unsafe_code)]
    pub fn new() -> io::Result<Self> {
        let descriptor = timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK)?;
        // SAFETY: an `OwnedFd` stays open and unchanged for as long as the `AsyncFd` owns it.
        Ok(Self(unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?))
    }

    /// Replaces the previous deadline. A `deadline` in the past expires at once, and `None` never does.
    pub fn set_deadline(&self, deadline: Option<Time>) {
        // A zero `it_value` disarms the timer.
        let delay = deadline.map(|deadline| deadline.saturating_sub(read_lease_clock()).max(Duration::from_nanos(1)));
        let expiry = delay.and_then(|delay| Timespec::try_from(delay).ok());
        let setting = Itimerspec { it_interval: Timespec::default(), it_value: expiry.unwrap_or_default() };
        timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &setting).expect("the descriptor and the time are valid");
    }

    /// Returns once after each expiry, even if the deadline has been replaced since.
    pub async fn wait_for_expiry(&self) -> io::Result<()> {
        // The registration is edge-triggered, so the expiry count need not be read.
        self.0.readable().await?.clear_ready();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn each_deadline_expires_once_unless_it_is_replaced() {
        let timer = Timer::new().unwrap();
        let soon = read_lease_clock() + Duration::from_millis(20);
        for deadline in [soon, soon, Time::ZERO, Time::ZERO] {
            timer.set_deadline(Some(deadline));
            timeout(Duration::from_secs(30), timer.wait_for_expiry()).await.unwrap().unwrap();
            // A time daemon can shorten the 20 ms by less than a quarter.
            assert!(read_lease_clock() + Duration::from_millis(5) >= deadline);
            assert!(timeout(Duration::from_millis(10), timer.wait_for_expiry()).await.is_err());
        }
        for replacement in [None, Some(read_lease_clock() + Duration::from_secs(3600)), Some(Time::MAX)] {
            timer.set_deadline(Some(read_lease_clock() + Duration::from_millis(5)));
            timer.set_deadline(replacement);
            assert!(timeout(Duration::from_millis(20), timer.wait_for_expiry()).await.is_err());
        }
    }
}
