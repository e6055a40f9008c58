//! Loom's versions of the primitives that `src/publication.rs` uses.

pub(crate) use loom::cell::UnsafeCell;
pub(crate) use loom::sync::atomic::{AtomicU64, AtomicUsize, fence};

pub(crate) fn wait_until(is_done: impl Fn() -> bool) {
    while !is_done() {
        loom::thread::yield_now();
    }
}
