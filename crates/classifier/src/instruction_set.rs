//! Run-time selection of the vector instructions.

use az::Az;
use fearless_simd::{Level, Simd};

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

/// Compiles `stage` as a function of its own, so that it has all registers and its own line in a profile.
#[inline(never)]
pub(crate) fn call_separately<S: Simd, T>(simd: S, stage: impl FnOnce() -> T) -> T {
    simd.vectorize(stage)
}

/// Counts the registers of a 64-byte vector. Only with one are permutations and compressions single instructions.
#[inline(always)]
pub(crate) fn count_registers<S: Simd>(_simd: S) -> u32 {
    (64 / size_of::<S::u8s>()).az::<u32>()
}
