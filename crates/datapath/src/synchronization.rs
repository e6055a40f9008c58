//! The primitives of [`crate::publication`]. The model check in `tests/integration` substitutes loom's.
#![allow(unsafe_code)]

pub(crate) use std::sync::atomic::{AtomicU64, AtomicUsize, fence};
use std::time::{Duration, Instant};

/// Has the interface of loom's cell, which detects a write during the life of a [`ConstPtr`].
#[derive(Default)]
pub(crate) struct UnsafeCell<T>(std::cell::UnsafeCell<T>);

pub(crate) struct ConstPtr<T>(*const T);

impl<T> UnsafeCell<T> {
    pub fn get(&self) -> ConstPtr<T> {
        ConstPtr(self.0.get())
    }

    pub fn with_mut<R>(&self, access: impl FnOnce(*mut T) -> R) -> R {
        access(self.0.get())
    }
}

impl<T> ConstPtr<T> {
    /// # Safety
    /// The cell must exist and must not be written while the reference is used.
    pub unsafe fn deref(&self) -> &T {
        // SAFETY: the caller guarantees it.
        unsafe { &*self.0 }
    }
}

/// Longer than the longest batch, or a timer interrupt in a virtual machine. A worker that takes longer is probably
/// descheduled and may need this CPU.
const SPIN_DURATION: Duration = Duration::from_micros(150);

/// Polls a condition that a worker makes true at the end of its batch.
#[inline]
pub(crate) fn wait_until(is_done: impl Fn() -> bool) {
    let mut start = None;
    while !is_done() {
        if start.get_or_insert_with(Instant::now).elapsed() < SPIN_DURATION {
            std::hint::spin_loop();
        } else {
            std::thread::sleep(Duration::from_micros(10));
        }
    }
}
