//! A timer that is precise to microseconds.

use std::io;
use std::time::{Duration, Instant};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// Tokio's timer rounds up to a millisecond twice, so it covers only the time until this long before the deadline.
const COARSE_TIMER_MARGIN: Duration = Duration::from_millis(3);
/// About the time that a sleeping thread takes to wake.
const SPIN_MARGIN: Duration = Duration::from_micros(120);

/// Returns at `deadline`, never earlier.
pub async fn sleep_precisely(deadline: Instant) -> io::Result<()> {
    // The connections to an overloaded store can take every file descriptor.
    if sleep_on_timerfd(deadline - SPIN_MARGIN).await.is_err() {
        tokio::time::sleep_until(deadline.into()).await;
    }
    while Instant::now() < deadline {
        std::hint::spin_loop();
    }
    Ok(())
}

#[allow(unsafe_code)]
async fn sleep_on_timerfd(deadline: Instant) -> io::Result<()> {
    if deadline > Instant::now() + 2 * COARSE_TIMER_MARGIN {
        tokio::time::sleep_until((deadline - COARSE_TIMER_MARGIN).into()).await;
    }
    if deadline <= Instant::now() {
        return Ok(());
    }
    let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
    // SAFETY: `timer` is an `OwnedFd`, which stays open and unchanged for as long as the `AsyncFd` owns it.
    let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?;
    // Zero would disarm the timer.
    let remaining = deadline.saturating_duration_since(Instant::now()).max(Duration::from_nanos(1));
    let setting =
        Itimerspec { it_interval: Timespec::default(), it_value: remaining.try_into().map_err(io::Error::other)? };
    timerfd_settime(&timer, TimerfdTimerFlags::empty(), &setting)?;
    timer.readable().await.map(drop)
}
