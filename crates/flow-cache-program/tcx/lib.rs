//! The eBPF program on the ingress of both interfaces of a port. After a change here or in `src`, run
//! `scripts/build_flow_cache_program.py`.
//!
//! A packet socket sees a frame before this program does, so the agent's sockets accept only [`MISS_MARK`]. A miss gets
//! that mark and is received again by the same interface. A hit is transmitted by the other interface.

#![no_std]
#![allow(unsafe_code)]

use core::sync::atomic::{AtomicU32, Ordering::Relaxed};

use epochwall_flow_cache_program::layout::{KernelLayout, Memory};
use epochwall_flow_cache_program::{
    AGENT_MARK, EGRESS, Environment, HEADER_CAPACITY, Headers, INGRESS, MISS_MARK, Offloads, Segmentation, match_frame,
};

const TCX_NEXT: u64 = u64::MAX;
const BPF_F_INGRESS: u64 = 1;
const CHECKSUM_PARTIAL: u8 = 3;
/// An IPv4 packet with an empty UDP datagram.
const MIN_FRAME_LENGTH: u64 = 42;

/// The 32-bit fields of `struct __sk_buff`, by index.
#[derive(Clone, Copy)]
enum Field {
    Length = 0,
    Mark = 2,
    VlanPresent = 5,
    InterfaceIndex = 10,
    GsoSize = 44,
}

/// The numbers of `enum bpf_func_id`.
mod helper {
    pub const GET_SMP_PROCESSOR_ID: usize = 8;
    pub const REDIRECT: usize = 23;
    pub const SKB_LOAD_BYTES: usize = 26;
    pub const PROBE_READ_KERNEL: usize = 113;
    pub const KTIME_GET_BOOT_NS: usize = 125;
}

unsafe extern "C" {
    /// The loader replaces its address by that of the map's value.
    safe static MEMORY: Memory;
}

macro_rules! call_helper {
    ($number:expr $(, $argument:expr)*) => {
        // SAFETY: eBPF calls a helper by its number, and the verifier checks the arguments.
        unsafe {
            core::mem::transmute::<usize, extern "C" fn($(call_helper!(@type $argument)),*) -> u64>($number)($($argument),*)
        }
    };
    (@type $argument:expr) => { _ };
}

/// The kernel's `struct sk_buff`, whose direct accesses the verifier translates from `struct __sk_buff`.
#[repr(transparent)]
pub struct SocketBuffer(*mut u32);

impl SocketBuffer {
    #[inline(always)]
    fn read_field(&self, field: Field) -> u32 {
        // SAFETY: the pointer is the program's context, which has `field`.
        unsafe { self.0.add(field as usize).read_volatile() }
    }

    #[inline(always)]
    fn redirect_frame(&self, mark: u32, interface_index: u32, flags: u64) -> u64 {
        // SAFETY: as in `read_field`, and a tcx program may write the mark.
        unsafe { self.0.add(Field::Mark as usize).write_volatile(mark) };
        call_helper!(helper::REDIRECT, u64::from(interface_index), flags)
    }

    #[inline(always)]
    fn read_member<T: Default>(&self, offset: u32) -> Option<T> {
        // The verifier needs a bound on what is added to a pointer.
        read_kernel(self.0 as u64 + u64::from(offset & 0xfff))
    }

    #[inline(always)]
    fn read_segmentation(&self, layout: &KernelLayout) -> Option<Segmentation> {
        let head = self.read_member::<u64>(layout.head_offset.load(Relaxed))?;
        let shared_info = head + u64::from(self.read_member::<u32>(layout.end_offset.load(Relaxed))?);
        let flags = read_kernel::<u32>(shared_info + u64::from(layout.gso_type_offset.load(Relaxed)))?;
        let is_kind = |kind: &AtomicU32| flags & !layout.gso_ignored_flags.load(Relaxed) == kind.load(Relaxed);
        Some(match () {
            () if is_kind(&layout.gso_tcp_ipv4) => Segmentation::TcpIpv4,
            () if is_kind(&layout.gso_tcp_ipv6) => Segmentation::TcpIpv6,
            () if is_kind(&layout.gso_udp_segments) => Segmentation::UdpSegments,
            () => Segmentation::Other,
        })
    }

    #[inline(always)]
    fn is_hit(&self, direction: usize) -> bool {
        let frame_length = self.read_field(Field::Length);
        // The verifiers of Linux 6.12 and earlier follow only a comparison of the very register that the length comes from.
        // The volatile read keeps the compiler from changing that.
        let extra_length = u64::from(frame_length).min(HEADER_CAPACITY as u64).wrapping_sub(MIN_FRAME_LENGTH);
        // SAFETY: the reference is valid.
        let (extra_length, mut headers) = (unsafe { (&raw const extra_length).read_volatile() }, Headers::EMPTY);
        let (bytes, length) = (&raw mut headers.bytes, MIN_FRAME_LENGTH.wrapping_add(extra_length));
        extra_length <= HEADER_CAPACITY as u64 - MIN_FRAME_LENGTH
            && self.read_field(Field::VlanPresent) == 0
            && call_helper!(helper::SKB_LOAD_BYTES, self.0, 0u64, bytes, length) == 0
            && match_frame(&MEMORY, self, &headers, frame_length, direction)
    }
}

#[inline(always)]
fn read_kernel<T: Default>(address: u64) -> Option<T> {
    let mut value = T::default();
    (call_helper!(helper::PROBE_READ_KERNEL, &raw mut value, size_of::<T>(), address) == 0).then_some(value)
}

impl Environment for SocketBuffer {
    #[inline(always)]
    fn get_cpu_index(&self) -> u32 {
        u32::try_from(call_helper!(helper::GET_SMP_PROCESSOR_ID)).unwrap_or(u32::MAX)
    }

    #[inline(always)]
    fn is_queued_miss(&self) -> bool {
        self.read_field(Field::Mark) == MISS_MARK
    }

    #[inline(always)]
    fn read_clock(&self) -> u64 {
        call_helper!(helper::KTIME_GET_BOOT_NS)
    }

    /// A guest chooses these in its virtio header, and `struct __sk_buff` shows only the segment size.
    #[inline(always)]
    fn read_offloads(&self) -> Option<Offloads> {
        let layout = &MEMORY.settings.kernel;
        let bit_offset = layout.ip_summed_offset.load(Relaxed);
        let checksum = match self.read_member::<u8>(bit_offset / 8)? >> (bit_offset % 8) & 3 {
            CHECKSUM_PARTIAL => {
                // `csum_start` and `csum_offset`. The first counts from the start of the buffer.
                let fields = self.read_member::<u32>(layout.csum_start_offset.load(Relaxed))?;
                let frame_start = self.read_member::<u16>(layout.mac_header_offset.load(Relaxed))?;
                Some([(fields & 0xffff).wrapping_sub(frame_start.into()), fields >> 16])
            }
            _ => None,
        };
        let segment_size = self.read_field(Field::GsoSize);
        let segmentation = if segment_size == 0 { Segmentation::None } else { self.read_segmentation(layout)? };
        Some(Offloads { checksum, segmentation, segment_size })
    }
}

#[unsafe(no_mangle)]
pub extern "C" fn filter_frame(buffer: SocketBuffer) -> u64 {
    // The interface's `tc` filter drops these frames.
    if MEMORY.control.is_active.load(Relaxed) == 0 {
        return TCX_NEXT;
    }
    let (interface_index, interfaces) = (buffer.read_field(Field::InterfaceIndex), &MEMORY.settings.interface_indexes);
    let (guest_index, uplink_index) = (interfaces[EGRESS].load(Relaxed), interfaces[INGRESS].load(Relaxed));
    if interface_index == guest_index && buffer.is_hit(EGRESS) {
        buffer.redirect_frame(0, uplink_index, 0)
    } else if interface_index == uplink_index && buffer.is_hit(INGRESS) {
        buffer.redirect_frame(AGENT_MARK, guest_index, 0)
    } else if buffer.is_queued_miss() {
        // It has only renewed its marker, and is dropped likewise.
        TCX_NEXT
    } else {
        buffer.redirect_frame(MISS_MARK, interface_index, BPF_F_INGRESS)
    }
}
