//! The clocks that leases rest on.
//!
//! A time daemon slews `CLOCK_MONOTONIC` and `CLOCK_BOOTTIME`, and so `Instant` and every timer: chrony by up to 8.3%
//! with its defaults. The lease margin covers only the error of the hardware, so both sides of a lease count on
//! `CLOCK_MONOTONIC_RAW`. The holder, which must not undercount, adds the time that the machine was suspended.
//!
//! A timer may wake a process, but only a reading of these clocks may decide that a lease holds or has ended.

#![forbid(unsafe_code)]

#[cfg(test)]
mod tests;

use std::cell::Cell;
use std::io;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// Keeps lease clock readings positive in a time namespace, whose `CLOCK_BOOTTIME` may start at 0 on an old system.
const LEASE_CLOCK_ORIGIN_NS: i64 = 365 * 86_400 * 1_000_000_000;
/// A lease clock reading omits at most this much of the suspended time.
const SUSPENDED_TIME_TOLERANCE_NS: i64 = 100_000;
/// Bounds the retries on a clock source whose reads take longer than [`SUSPENDED_TIME_TOLERANCE_NS`].
const MEASUREMENT_ATTEMPT_LIMIT: usize = 16;
/// How long, on `CLOCK_BOOTTIME`, a thread reuses an upper bound of the lease clock.
const BOUND_VALIDITY_NS: i64 = 100_000;
/// A duration on `CLOCK_BOOTTIME` falls short of the true one by less than itself divided by this. The kernel slows that
/// clock by at most 10% through the tick length, and by 12.5% through its phase-locked loop.
const SLEW_DIVISOR: u32 = 3;
const NAMESPACE_OFFSETS_PATH: &str = "/proc/self/timens_offsets";

/// The greatest lower bound of `CLOCK_BOOTTIME - CLOCK_MONOTONIC` that this process has measured.
static SUSPENDED_TIME_NS: AtomicI64 = AtomicI64::new(i64::MIN);

/// Reads the clock of a lease holder. It counts suspension, is not slewed, and is the same in all processes of a boot
/// that have the same [`read_namespace_offset`].
pub fn read_lease_clock() -> Duration {
    to_duration(measure_lease_clock(&read_system_clock, &SUSPENDED_TIME_NS))
}

/// Returns the nanoseconds that this process's time namespace adds to [`read_lease_clock`] and [`read_boot_clock`].
///
/// The namespace's other offset applies to `CLOCK_MONOTONIC` and `CLOCK_MONOTONIC_RAW` alike, so it cancels out.
pub fn read_namespace_offset() -> io::Result<i128> {
    match std::fs::read_to_string(NAMESPACE_OFFSETS_PATH) {
        Ok(text) => parse_boot_clock_offset(&text).ok_or_else(|| {
            io::Error::other(format!("{NAMESPACE_OFFSETS_PATH} has no valid boottime offset: {text:?}"))
        }),
        // The kernel has no time namespaces.
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(0),
        Err(error) => Err(error),
    }
}

/// Each line has a clock, seconds and nanoseconds. The first kernels with the file give the clock's number.
fn parse_boot_clock_offset(text: &str) -> Option<i128> {
    text.lines().find_map(|line| {
        let ["boottime" | "7", seconds, nanoseconds] = Vec::from_iter(line.split_whitespace())[..] else { return None };
        Some(i128::from(seconds.parse::<i64>().ok()?) * 1_000_000_000 + i128::from(nanoseconds.parse::<u32>().ok()?))
    })
}

/// Returns a time that is not before [`read_lease_clock`], and less than 0.1 ms after it. It never decreases within a
/// thread. Frequent calls cost one system clock read each, in place of four.
#[inline]
pub fn read_lease_clock_upper_bound() -> Duration {
    thread_local!(static BOUND: Cell<UpperBound> = const { Cell::new(UpperBound::EXPIRED) });
    BOUND.with(|bound| read_upper_bound(bound, &read_system_clock, &SUSPENDED_TIME_NS))
}

/// Reads the clock of a node that waits for another node's lease to end. It is not slewed. It stops during a
/// suspension, which only lengthens the wait.
pub fn read_authority_clock() -> Duration {
    to_duration(read_system_clock(ClockId::MonotonicRaw))
}

/// Blocks until `duration` has passed on [`read_authority_clock`]. `std::thread::sleep` alone can return early.
pub fn sleep_on_authority_clock(duration: Duration) {
    let deadline = read_authority_clock().saturating_add(duration);
    while let Some(remaining_time) = deadline.checked_sub(read_authority_clock()) {
        std::thread::sleep(remaining_time);
    }
}

/// Reads `CLOCK_BOOTTIME`, which is slewed. It is the clock of times in saved connection tables, and of the previous release.
pub fn read_boot_clock() -> Duration {
    to_duration(read_system_clock(ClockId::Boottime))
}

/// Converts a past reading of [`read_boot_clock`] to a time of [`read_lease_clock`] that is not after the true one. A
/// lease that starts at the result therefore ends no later than it should, however the boot clock was slewed since.
pub fn convert_boot_time_to_lease_time(boot_time: Duration) -> Duration {
    convert_boot_time(boot_time, &read_system_clock, &SUSPENDED_TIME_NS)
}

/// Returns a time of [`read_boot_clock`] that is not after `deadline`, a time of [`read_lease_clock`], however the boot clock
/// is slewed until then. Returns `None` if `deadline` has passed.
pub fn convert_lease_deadline_to_boot_time(deadline: Duration) -> Option<Duration> {
    convert_lease_deadline(deadline, &read_system_clock, &SUSPENDED_TIME_NS)
}

#[inline]
fn read_system_clock(clock: ClockId) -> i64 {
    let time = clock_gettime(clock);
    time.tv_sec * 1_000_000_000 + time.tv_nsec
}

#[inline]
fn to_duration(nanoseconds: i64) -> Duration {
    Duration::from_nanos(nanoseconds.try_into().expect("a clock reading is not negative"))
}

/// `CLOCK_BOOTTIME` and `CLOCK_MONOTONIC` are slewed alike, so they differ by exactly the suspended time. They cannot
/// be read at once, and a thread can be descheduled between two reads, so the difference is bounded from both sides.
fn measure_lease_clock(read_clock: &impl Fn(ClockId) -> i64, suspended_time: &AtomicI64) -> i64 {
    let raw_time = read_clock(ClockId::MonotonicRaw);
    let mut lower_bound = suspended_time.load(Ordering::Relaxed);
    for _ in 0..MEASUREMENT_ATTEMPT_LIMIT {
        let monotonic_before = read_clock(ClockId::Monotonic);
        let boot_time = read_clock(ClockId::Boottime);
        let measured_bound = boot_time - read_clock(ClockId::Monotonic);
        if measured_bound > lower_bound {
            lower_bound = suspended_time.fetch_max(measured_bound, Ordering::Relaxed).max(measured_bound);
        }
        if boot_time - monotonic_before - lower_bound <= SUSPENDED_TIME_TOLERANCE_NS {
            break;
        }
    }
    LEASE_CLOCK_ORIGIN_NS + raw_time + lower_bound
}

/// Until `CLOCK_BOOTTIME` reaches `expires_at_ns`, the lease clock is at most `offset_ns` ahead of it.
#[derive(Clone, Copy)]
struct UpperBound {
    expires_at_ns: i64,
    offset_ns: i64,
    last_reading_ns: i64,
}

impl UpperBound {
    const EXPIRED: Self = Self { expires_at_ns: i64::MIN, offset_ns: 0, last_reading_ns: 0 };
}

#[inline]
fn read_upper_bound(
    bound: &Cell<UpperBound>,
    read_clock: &impl Fn(ClockId) -> i64,
    suspended_time: &AtomicI64,
) -> Duration {
    let boot_time = read_clock(ClockId::Boottime);
    let mut current = bound.get();
    if boot_time >= current.expires_at_ns {
        let maximum_slew = BOUND_VALIDITY_NS / i64::from(SLEW_DIVISOR);
        current.offset_ns = measure_lease_clock(read_clock, suspended_time) + maximum_slew - boot_time;
        current.expires_at_ns = boot_time + BOUND_VALIDITY_NS;
    }
    current.last_reading_ns = current.last_reading_ns.max(boot_time + current.offset_ns);
    bound.set(current);
    to_duration(current.last_reading_ns)
}

fn convert_lease_deadline(
    deadline: Duration,
    read_clock: &impl Fn(ClockId) -> i64,
    suspended_time: &AtomicI64,
) -> Option<Duration> {
    // In this order, a delay between the reads makes the result earlier.
    let boot_time = to_duration(read_clock(ClockId::Boottime));
    let remaining_time = deadline.checked_sub(to_duration(measure_lease_clock(read_clock, suspended_time)))?;
    Some(boot_time.saturating_add(remaining_time - remaining_time / (SLEW_DIVISOR + 1)))
}

fn convert_boot_time(
    boot_time: Duration,
    read_clock: &impl Fn(ClockId) -> i64,
    suspended_time: &AtomicI64,
) -> Duration {
    // In this order, a delay between the reads makes the result earlier.
    let now = to_duration(measure_lease_clock(read_clock, suspended_time));
    let age = to_duration(read_clock(ClockId::Boottime)).saturating_sub(boot_time);
    now.saturating_sub(age).saturating_sub(age / SLEW_DIVISOR)
}
