//! The work and the bytes that large state causes. Allocated bytes stand for work, because they do not depend on timing.

mod agent;
mod host_limit;
mod many_vms;
mod shared_policies;
mod store;

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

thread_local! {
    static ALLOCATED_BYTES: Cell<usize> = const { Cell::new(0) };
}

struct CountingAllocator;

// SAFETY: both methods forward their arguments unchanged to the system allocator.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get() + layout.size());
        // SAFETY: the caller meets the same contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: the caller meets the same contract.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

/// Returns the sum of the allocations of `work` on this thread.
fn count_allocated_bytes(work: impl FnOnce()) -> usize {
    let initial_bytes = ALLOCATED_BYTES.get();
    work();
    ALLOCATED_BYTES.get() - initial_bytes
}
