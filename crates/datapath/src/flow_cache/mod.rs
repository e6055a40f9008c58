//! The kernel's flow cache: forwards the frames of permitted connections between a port's two interfaces.
//!
//! | Part | Job |
//! |---|---|
//! | [`epochwall_flow_cache_program`] | The shared memory, and what the kernel does with a frame |
//! | [`FlowCache`] | One port's mapping of that memory: the lease deadline, and the wait for running programs |
//! | [`program`] | Loads, attaches and detaches the program |
//! | [`bindings`] | Gives each cache to its VM's table, and revokes before a change of the gates returns |
//! | `filter::caching` | Decides what each slot permits |
//! | `connections::cached` | Keeps slots and entries in step |
//!
//! `journal/flow-cache.md` has the safety argument.
#![allow(unsafe_code)]

pub(crate) mod bindings;
mod btf;
pub(crate) mod maintenance;
pub(crate) mod program;
#[cfg(any(test, feature = "test-tools"))]
pub(crate) mod simulation;

use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::{Ordering, fence};
use std::time::Duration;
use std::{fmt, io};

use az::{SaturatingAs, WrappingAs};
use epochwall_clock::{convert_lease_deadline_to_boot_time, read_boot_clock, read_namespace_offset};
use epochwall_flow_cache_program::layout::{Cpu, Memory};
use memmap2::{MmapOptions, MmapRaw};

use crate::clock::{read_clock, to_milliseconds};
use crate::synchronization::wait_until;

/// The clock of the program.
#[derive(Clone, Copy)]
enum KernelClock {
    /// `CLOCK_BOOTTIME` without the offset of this process's time namespace.
    Boot { namespace_offset_ns: i128 },
    /// A simulated program reads the clock of the connection table.
    #[cfg(any(test, feature = "test-tools"))]
    Table,
}

/// The memory that one port shares with its program. The program and the memory outlive the process.
pub struct FlowCache {
    mapping: MmapRaw,
    descriptor: OwnedFd,
    clock: KernelClock,
    /// The hits of earlier processes, by direction.
    initial_hit_counts: [u64; 2],
}

impl FlowCache {
    /// `descriptor` has at least the size of a [`Memory`].
    fn map_memory(descriptor: OwnedFd, clock: KernelClock) -> io::Result<Self> {
        let mapping = MmapOptions::new().len(size_of::<Memory>()).map_raw(&descriptor)?;
        let mut cache = Self { mapping, descriptor, clock, initial_hit_counts: [0; 2] };
        cache.initial_hit_counts = cache.count_hits();
        Ok(cache)
    }

    fn map_kernel_memory(descriptor: OwnedFd) -> io::Result<Self> {
        Self::map_memory(descriptor, KernelClock::Boot { namespace_offset_ns: read_namespace_offset()? })
    }

    #[inline]
    pub(crate) fn get_memory(&self) -> &Memory {
        // SAFETY: the mapping is page-aligned and has the size of a `Memory`, which consists of atomic integers.
        unsafe { &*self.mapping.as_ptr().cast() }
    }

    /// Returns the descriptor of the BPF map, with which another process can continue the cache.
    pub fn get_descriptor(&self) -> BorrowedFd<'_> {
        self.descriptor.as_fd()
    }

    fn get_cpus(&self) -> &[Cpu] {
        let Memory { settings, cpus, .. } = self.get_memory();
        &cpus[..cpus.len().min(settings.cpu_count.load(Ordering::Relaxed) as usize)]
    }

    /// Returns the frames that the kernel has forwarded since this process mapped the cache, by direction.
    pub(crate) fn count_hits(&self) -> [u64; 2] {
        [0, 1].map(|direction| {
            let counts = self.get_cpus().iter().map(|cpu| cpu.hit_counts[direction].load(Ordering::Relaxed));
            counts.sum::<u64>() - self.initial_hit_counts[direction]
        })
    }

    /// Returns when no run of the program acts on what the memory held before the call.
    pub(crate) fn wait_for_programs(&self) {
        // Pairs with the exchange that makes a sequence odd.
        fence(Ordering::SeqCst);
        for Cpu { sequence, .. } in self.get_cpus() {
            let observed = sequence.load(Ordering::Acquire);
            wait_until(|| observed % 2 == 0 || sequence.load(Ordering::Acquire) != observed);
        }
    }

    /// `lease_deadline` is a time of [`read_clock`]. The kernel stops at up to a quarter of the remaining time before it.
    pub(crate) fn set_lease_deadline(&self, lease_deadline: Duration) {
        let nanoseconds = match self.clock {
            KernelClock::Boot { namespace_offset_ns } => convert_lease_deadline_to_boot_time(lease_deadline)
                .map_or(0, |time| (time.as_nanos().saturating_as::<i128>() - namespace_offset_ns).saturating_as()),
            #[cfg(any(test, feature = "test-tools"))]
            KernelClock::Table => lease_deadline.as_nanos().saturating_as(),
        };
        self.get_memory().control.lease_deadline.store(nanoseconds, Ordering::SeqCst);
    }

    /// No frame hits after the call, until the cache has a lease again.
    pub(crate) fn stop_forwarding(&self) {
        self.get_memory().control.lease_deadline.store(0, Ordering::SeqCst);
        self.wait_for_programs();
    }

    pub(crate) fn is_stopped(&self) -> bool {
        self.get_memory().control.lease_deadline.load(Ordering::Relaxed) == 0
    }

    /// An inactive program leaves every frame to the interface's other filters.
    fn set_active(&self, is_active: bool) {
        self.get_memory().control.is_active.store(is_active.into(), Ordering::SeqCst);
    }

    /// After the call, the program forwards and changes no frame.
    pub fn deactivate(&self) {
        self.stop_forwarding();
        self.set_active(false);
    }

    /// Returns what turns a time of the connection table into one of the slots, with wrapping.
    pub(crate) fn measure_clock_offset(&self) -> u32 {
        match self.clock {
            KernelClock::Boot { namespace_offset_ns } => {
                let boot_time =
                    (read_boot_clock().as_nanos().saturating_as::<i128>() - namespace_offset_ns) / 1_000_000;
                boot_time.wrapping_as::<u32>().wrapping_sub(to_milliseconds(read_clock()).wrapping_as())
            }
            #[cfg(any(test, feature = "test-tools"))]
            KernelClock::Table => 0,
        }
    }
}

impl fmt::Debug for FlowCache {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("FlowCache").finish_non_exhaustive()
    }
}
