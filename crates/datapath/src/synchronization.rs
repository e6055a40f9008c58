//! The primitives of [`crate::publication`]. The model check in `tests/integration` substitutes loom's.

pub(crate) use std::sync::atomic::{AtomicU64, fence};
use std::time::Duration;

pub(crate) use arc_swap::{ArcSwap, Guard};

/// About 30 µs: several batches. A worker that takes longer is probably descheduled and may need this CPU.
const SPIN_ATTEMPTS: u32 = 1500;

/// Waits between two polls of a condition that a worker makes true at the end of its batch.
pub(crate) fn back_off(attempt: u32) {
    if attempt < SPIN_ATTEMPTS { std::hint::spin_loop() } else { std::thread::sleep(Duration::from_micros(10)) }
}
