//! Hints that shorten random memory accesses.
#![allow(unsafe_code)]

use std::mem::MaybeUninit;

use rustix::mm::{Advice, madvise};

const HUGE_PAGE_SIZE: usize = 2 << 20;

/// Starts to load every cache line of `value`, which must not straddle more lines than its size needs.
#[inline(always)]
pub(crate) fn prefetch<T>(value: &T) {
    #[cfg(target_arch = "x86_64")]
    for offset in (0..size_of::<T>()).step_by(64) {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: every x86-64 CPU has SSE, and a prefetch has no observable effect.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(value).cast::<i8>().wrapping_add(offset)) }
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = value;
}

/// Requests huge pages for the aligned part of `memory`, which has not been written yet.
pub(crate) fn advise_huge_pages<T>(memory: &mut [MaybeUninit<T>]) {
    let range = memory.as_mut_ptr_range();
    let start = range.start.map_addr(|address| address.next_multiple_of(HUGE_PAGE_SIZE));
    let page_count = range.end.addr().saturating_sub(start.addr()) / HUGE_PAGE_SIZE;
    if page_count > 0 {
        // SAFETY: the pages are inside `memory`, and the advice changes no content. A kernel without transparent huge
        // pages refuses it.
        let _ = unsafe { madvise(start.cast(), page_count * HUGE_PAGE_SIZE, Advice::LinuxHugepage) };
    }
}
