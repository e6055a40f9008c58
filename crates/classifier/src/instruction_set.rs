//! Run-time selection of the vector instructions.

use fearless_simd::Level;

/// A vector instruction set that this CPU supports.
#[derive(Clone, Copy, Debug)]
pub struct InstructionSet {
    name: &'static str,
    pub(crate) level: Level,
}

impl InstructionSet {
    /// Returns every supported instruction set, fastest first. The last is the compilation target's baseline.
    pub fn list_supported() -> Vec<Self> {
        let mut supported = Vec::new();
        #[cfg(target_arch = "x86_64")]
        {
            let best = Level::new();
            supported.extend(best.as_avx512().map(|token| Self { name: "avx512", level: Level::Avx512(token) }));
            supported.extend(best.as_avx2().map(|token| Self { name: "avx2", level: Level::Avx2(token) }));
            supported.extend(best.as_sse4_2().map(|token| Self { name: "sse4.2", level: Level::Sse4_2(token) }));
        }
        supported.push(Self { name: "portable", level: Level::baseline() });
        supported
    }

    pub fn get_name(self) -> &'static str {
        self.name
    }
}

/// Starts loading every cache line of `value`, which must be aligned to 64 bytes or lie within one line.
#[inline(always)]
pub(crate) fn prefetch<T>(value: &T) {
    #[cfg(target_arch = "x86_64")]
    for offset in (0..size_of::<T>()).step_by(64) {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        let line = std::ptr::from_ref(value).cast::<i8>().wrapping_add(offset);
        // SAFETY: SSE is part of the x86-64 baseline, and a prefetch never faults.
        #[allow(unsafe_code)]
        unsafe {
            _mm_prefetch::<_MM_HINT_T0>(line);
        }
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = value;
}
