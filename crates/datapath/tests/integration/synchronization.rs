//! Loom's versions of the primitives that `src/publication.rs` uses.

pub(crate) use loom::cell::UnsafeCell;
pub(crate) use loom::sync::atomic::{AtomicU64, AtomicUsize, fence};

pub(crate) fn back_off(_attempt: u32) {
    loom::thread::yield_now();
}
