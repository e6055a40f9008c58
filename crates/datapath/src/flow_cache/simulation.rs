//! Runs the program's logic in user space, for tests that have no privileges.

use std::fs::File;
use std::sync::atomic::Ordering;
use std::time::Duration;

use az::{Az, SaturatingAs};
use epochwall_flow_cache_program::layout::Memory;
use epochwall_flow_cache_program::{Environment, Headers, Offloads, Segmentation, match_frame};
use epochwall_policy::Direction;
use rustix::fs::{MemfdFlags, memfd_create};

use super::{FlowCache, KernelClock};
use crate::frame::virtio;

const CPU_COUNT: u32 = 4;

/// Has the offloads that Linux derives from a virtio header.
struct SimulatedKernel<'a, C> {
    header: &'a [u8; virtio::HEADER_LENGTH],
    cpu_index: u32,
    read_clock: C,
}

impl<C: Fn() -> Duration> Environment for SimulatedKernel<'_, C> {
    fn get_cpu_index(&self) -> u32 {
        self.cpu_index
    }

    fn read_clock(&self) -> u64 {
        (self.read_clock)().as_nanos().saturating_as()
    }

    fn read_offloads(&self) -> Option<Offloads> {
        let [flags, kind, ..] = *self.header;
        let read_field = |offset: usize| u16::from_ne_bytes([self.header[offset], self.header[offset + 1]]).into();
        let segmentation = match kind & !virtio::ECN {
            _ if kind == virtio::NO_SEGMENTATION => Segmentation::None,
            virtio::TCP_IPV4 => Segmentation::TcpIpv4,
            virtio::TCP_IPV6 => Segmentation::TcpIpv6,
            virtio::UDP_SEGMENTS => Segmentation::UdpSegments,
            _ => Segmentation::Other,
        };
        let checksum = (flags & virtio::NEEDS_CHECKSUM != 0).then(|| [read_field(6), read_field(8)]);
        Some(Offloads { checksum, segmentation, segment_size: read_field(4) })
    }
}

impl FlowCache {
    /// Returns a cache that no kernel uses.
    pub fn create_simulated() -> Self {
        let file = File::from(memfd_create("flow-cache", MemfdFlags::CLOEXEC).expect("a memory file can be created"));
        file.set_len(size_of::<Memory>() as u64).expect("a memory file can grow");
        let cache = Self::map_memory(file.into(), KernelClock::Table).expect("a memory file can be mapped");
        cache.get_memory().settings.cpu_count.store(CPU_COUNT, Ordering::Relaxed);
        cache
    }

    /// Returns whether the program forwards `message`, a virtio header and a frame. `cpu_index` is below 4.
    pub fn simulate_frame(
        &self,
        direction: Direction,
        message: &[u8],
        cpu_index: u32,
        read_clock: impl Fn() -> Duration,
    ) -> bool {
        let Some((header, frame)) = message.split_first_chunk() else { return false };
        let (memory, kernel) = (self.get_memory(), SimulatedKernel { header, cpu_index, read_clock });
        memory.control.is_active.load(Ordering::Relaxed) != 0
            && header[0] & virtio::HAD_VLAN_TAG == 0
            && match_frame(memory, &kernel, &Headers::from_frame(frame), frame.len().az(), direction as usize)
    }
}
