//! Arrays that use memory only where they are written, and cache prefetching.

use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};

use bytemuck::Pod;
use memmap2::{Advice, MmapMut, MmapOptions};

const HUGE_PAGE_SIZE: usize = 2 << 20;

/// A zeroed, page-aligned array in a mapping of its own.
pub(crate) struct MappedArray<T> {
    mapping: MmapMut,
    element: PhantomData<T>,
}

impl<T: Pod> MappedArray<T> {
    /// # Panics
    /// If the address space is exhausted, as `Vec` does.
    pub fn new(length: usize) -> Self {
        let size = length * size_of::<T>();
        let mapping = MmapOptions::new().len(size).no_reserve_swap().map_anon();
        let mapping = mapping.unwrap_or_else(|error| panic!("cannot map {size} bytes: {error}"));
        // A kernel without transparent huge pages refuses the advice, and then has none to avoid.
        let _ = mapping.advise(Advice::NoHugePage);
        Self { mapping, element: PhantomData }
    }

    /// Asks for huge pages past the first 2 MiB, so that an array with few elements in use stays small.
    pub fn with_huge_pages(self) -> Self {
        if let Some(length) = self.mapping.len().checked_sub(HUGE_PAGE_SIZE) {
            // Only speed depends on the advice.
            let _ = self.mapping.advise_range(Advice::HugePage, HUGE_PAGE_SIZE, length);
        }
        self
    }
}

impl<T: Pod> Deref for MappedArray<T> {
    type Target = [T];

    #[inline(always)]
    fn deref(&self) -> &[T] {
        bytemuck::cast_slice(&self.mapping)
    }
}

impl<T: Pod> DerefMut for MappedArray<T> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut [T] {
        bytemuck::cast_slice_mut(&mut self.mapping)
    }
}

/// Starts loading the cache line of `value`.
#[inline(always)]
#[allow(unsafe_code)]
pub(crate) fn prefetch<T>(value: &T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 CPU has SSE, and a prefetch has no observable effect.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(value).cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = value;
}
