//! Arrays that use memory only where they are written, the release of mappings, and cache prefetching.
#![allow(unsafe_code)]

use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};
use std::sync::LazyLock;
use std::sync::mpsc::{SyncSender, sync_channel};

use bytemuck::Pod;
use memmap2::{Advice, MmapMut, MmapOptions};

pub(crate) const HUGE_PAGE_SIZE: usize = 2 << 20;
const MAX_QUEUED_RELEASES: usize = 1024;

/// A zeroed, page-aligned array in a mapping of its own.
pub(crate) struct MappedArray<T> {
    /// At least `length` elements long.
    mapping: MmapMut,
    length: usize,
    element: PhantomData<T>,
}

impl<T: Pod> MappedArray<T> {
    /// Uses memory in small pages, so an array with few elements in use stays small.
    ///
    /// # Panics
    /// If the address space is exhausted, as `Vec` does.
    pub fn new(length: usize) -> Self {
        Self::map(length, 1, Advice::NoHugePage)
    }

    /// Uses memory in huge pages if the kernel has them, which makes random accesses much faster.
    pub fn with_huge_pages(length: usize) -> Self {
        // The kernel aligns a mapping whose size is a multiple of the huge page size.
        Self::map(length, HUGE_PAGE_SIZE, Advice::HugePage)
    }

    fn map(length: usize, size_multiple: usize, advice: Advice) -> Self {
        const { assert!(align_of::<T>() <= 4096) };
        let size = length.strict_mul(size_of::<T>()).next_multiple_of(size_multiple);
        let mapping = MmapOptions::new().len(size).no_reserve_swap().map_anon();
        let mapping = mapping.unwrap_or_else(|error| panic!("cannot map {size} bytes: {error}"));
        // A kernel without transparent huge pages refuses either advice.
        let _ = mapping.advise(advice);
        Self { mapping, length, element: PhantomData }
    }
}

impl<T: Pod> Deref for MappedArray<T> {
    type Target = [T];

    #[inline(always)]
    fn deref(&self) -> &[T] {
        // SAFETY: the mapping is page-aligned, holds `length` elements, and any bytes are a valid `T`.
        unsafe { std::slice::from_raw_parts(self.mapping.as_ptr().cast(), self.length) }
    }
}

impl<T: Pod> DerefMut for MappedArray<T> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut [T] {
        // SAFETY: as in `deref`, and `self` is borrowed exclusively.
        unsafe { std::slice::from_raw_parts_mut(self.mapping.as_mut_ptr().cast(), self.length) }
    }
}

/// Starts loading the cache line of `value`.
#[inline(always)]
pub(crate) fn prefetch<T>(value: &T) {
    prefetch_address(std::ptr::from_ref(value).cast(), false);
}

/// Starts loading the cache line at `address`, which need not be valid, in the state that a read or a write needs.
#[inline(always)]
pub(crate) fn prefetch_address(address: *const u8, is_write: bool) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 CPU accepts both instructions, and a prefetch has no observable effect.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        match is_write {
            // The intrinsic gives this instruction only with a target feature that the baseline lacks.
            true => std::arch::asm!("prefetchw [{}]", in(reg) address, options(nostack, readonly, preserves_flags)),
            false => _mm_prefetch::<_MM_HINT_T0>(address.cast()),
        }
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = (address, is_write);
}

/// Unmaps on another thread. The last reference to an exited guest's memory frees all of it, which can take seconds.
pub(crate) fn release_mappings(mappings: impl IntoIterator<Item = impl Send + 'static>) {
    static RELEASER: LazyLock<SyncSender<Box<dyn Send>>> = LazyLock::new(|| {
        let (sender, receiver) = sync_channel(MAX_QUEUED_RELEASES);
        let thread = std::thread::Builder::new().name("memory-releaser".into());
        let _ = thread.spawn(move || {
            crate::worker::use_main_thread_cpus();
            receiver.into_iter().for_each(drop)
        });
        sender
    });
    // If the thread is missing or behind, the error holds the mapping, and this thread drops it.
    mappings.into_iter().for_each(|mapping| drop(RELEASER.try_send(Box::new(mapping))));
}
