//! Runs the program's logic in user space, for tests that have no privileges.

use std::fs::File;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use az::{Az, SaturatingAs};
use epochwall_flow_cache_program::layout::Memory;
use epochwall_flow_cache_program::{Environment, Headers, Offloads, Segmentation, match_frame};
use epochwall_policy::Direction;
use rustix::fs::{MemfdFlags, memfd_create};

use super::bindings::CacheBindings;
use super::{FlowCache, KernelClock};
use crate::filter::{Batch, PortKind};
use crate::frame::virtio;
use crate::gate::Gates;
use crate::pipeline::Pipeline;
use crate::publication::Publisher;
use crate::{Gate, PortId};

/// Has the offloads that Linux derives from a virtio header.
struct SimulatedKernel<'a, C> {
    header: &'a [u8; virtio::HEADER_LENGTH],
    read_clock: C,
}

impl<C: Fn() -> Duration> Environment for SimulatedKernel<'_, C> {
    fn get_cpu_index(&self) -> u32 {
        0
    }

    fn is_queued_miss(&self) -> bool {
        false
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
    pub(crate) fn create_simulated() -> Self {
        let file = File::from(memfd_create("flow-cache", MemfdFlags::CLOEXEC).expect("a memory file can be created"));
        file.set_len(size_of::<Memory>() as u64).expect("a memory file can grow");
        let cache = Self::map_memory(file.into(), KernelClock::Table).expect("a memory file can be mapped");
        cache.get_memory().settings.cpu_count.store(1, Ordering::Relaxed);
        cache
    }

    /// Returns whether the program forwards `message`, a virtio header and a frame.
    pub(crate) fn simulate_frame(
        &self,
        direction: Direction,
        message: &[u8],
        read_clock: impl Fn() -> Duration,
    ) -> bool {
        let Some((header, frame)) = message.split_first_chunk() else { return false };
        let (memory, kernel) = (self.get_memory(), SimulatedKernel { header, read_clock });
        memory.control.is_active.load(Ordering::Relaxed) != 0
            && header[0] & virtio::HAD_VLAN_TAG == 0
            && match_frame(memory, &kernel, &Headers::from_frame(frame), frame.len().az(), direction as usize)
    }
}

/// One NIC of a VM, whose kernel and worker both run on the caller's thread.
pub struct SimulatedPort {
    pub(crate) id: PortId,
    pub(crate) cache: Arc<FlowCache>,
    pub(crate) bindings: CacheBindings,
    publisher: Publisher<Gates>,
    pub(crate) pipeline: Pipeline,
}

impl SimulatedPort {
    /// Starts with a lease that never ends.
    pub fn new(gate: Gate) -> Self {
        Self::with_cache(gate, Arc::new(FlowCache::create_simulated()))
    }

    pub(crate) fn with_cache(gate: Gate, cache: Arc<FlowCache>) -> Self {
        Self::with_id(PortId::from(gate.vm.clone()), gate, cache)
    }

    pub(crate) fn with_id(id: PortId, gate: Gate, cache: Arc<FlowCache>) -> Self {
        let (mut publisher, mut readers) = Publisher::new(1);
        let mut bindings = CacheBindings::default();
        publisher.publish(
            Duration::MAX,
            move |gates: &mut Gates| gates.set_gate(&gate.vm, Some(gate.clone())),
            |_, _, _| (),
        );
        publisher.inspect(|deadline, gates| bindings.add_cache(id.clone(), cache.clone(), deadline, gates));
        Self { id, cache, bindings, publisher, pipeline: Pipeline::new(readers.remove(0)) }
    }

    /// Opens, replaces or (with `None`) closes the gate, as [`crate::Datapath::update_gates`] does.
    pub fn set_gate(&mut self, gate: Option<Gate>) {
        let vm = self.id.vm.clone();
        self.publisher.publish(Duration::MAX, move |gates| gates.set_gate(&vm, gate.clone()), |_, _, _| ());
        self.publisher.inspect(|deadline, gates| self.bindings.follow_gates(deadline, gates, [&self.id.vm]));
    }

    /// As [`crate::Datapath::continue_slot_reviews`].
    #[cfg(test)]
    pub(crate) fn continue_reviews(&mut self, is_overdue: bool) -> bool {
        self.publisher.inspect(|_, gates| self.bindings.continue_reviews(gates, is_overdue))
    }

    /// Returns whether the kernel forwards `message`, a virtio header and a frame.
    pub fn send_to_kernel(&self, direction: Direction, message: &[u8]) -> bool {
        self.cache.simulate_frame(direction, message, || self.pipeline.now)
    }

    /// Tells the kernel that no miss is queued.
    pub fn drain_queues(&self) {
        for queue in &self.cache.get_memory().miss_queues {
            queue.start_receive();
            queue.mark_drained();
        }
    }

    /// Returns whether the worker forwards `message`, which is the last queued miss.
    pub fn send_to_worker(&mut self, direction: Direction, message: &[u8]) -> bool {
        let nic = self.id.nic.as_ref().map(epochwall_policy::Id::as_str);
        let batch = Batch { direction, frames: &[message], port_kind: PortKind::Real, nic, can_hold: false };
        let is_forwarded = self.pipeline.process_batch(self.id.vm.as_str(), &batch).forwarded == 1;
        self.drain_queues();
        is_forwarded
    }
}
