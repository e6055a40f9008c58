//! The one value of a port's BPF array, which the agent maps. All zeros is an empty, inactive cache.
//!
//! Times are the low 32 bits of the milliseconds of `CLOCK_BOOTTIME` in the initial time namespace.

use core::sync::atomic::{AtomicU32, AtomicU64, Ordering, compiler_fence};

use crate::Key;

pub const SLOT_COUNT: usize = 1 << 16;
/// A key has two buckets.
pub const BUCKET_SIZE: usize = 4;
pub const RECORD_COUNT: usize = 1 << 12;
/// For each direction.
pub const MISS_MARKER_COUNT: usize = 1 << 12;
pub const MAX_CPU_COUNT: usize = 1024;

/// The bits of [`Slot::stamp`].
pub mod stamp {
    /// Shifted left by a direction: its frames may pass.
    pub const FORWARD: u32 = 0x01;
    /// Shifted left by a direction: its SYN-ACKs may pass too.
    pub const FORWARD_SYN_ACK: u32 = 0x04;
    pub const PERMISSIONS: u32 = 0x0f;
    /// Each TCP segment needs a [`super::Record`], and none changes [`super::Slot::state`].
    pub const RECORDING: u32 = 0x10;
    /// [`super::Slot::state`] has newer sequence numbers than the connection's entry.
    pub const HAS_NUMBERS: u32 = 0x20;
    /// The other bits are the generation in which the agent gave the permissions.
    pub const GENERATION_SHIFT: u32 = 6;
}

#[repr(C)]
pub struct Memory {
    pub settings: Settings,
    pub control: Control,
    pub cpus: [Cpu; MAX_CPU_COUNT],
    /// A bit for each slot with activity that its entry lacks. The kernel sets it, and the agent clears it.
    pub dirty_words: [AtomicU64; SLOT_COUNT / 64],
    pub ring: Ring,
    /// By direction.
    pub miss_queues: [MissQueue; 2],
    pub slots: [Slot; SLOT_COUNT],
    /// For the agent's next process: a bit for each slot in use. The agent sets it before any permission.
    pub used_words: [AtomicU64; SLOT_COUNT / 64],
}

/// Written before the program is attached.
#[repr(C, align(64))]
pub struct Settings {
    /// Identifies the program, and so the layout. It is the first field in every release.
    pub program_hash: AtomicU32,
    pub cpu_count: AtomicU32,
    pub hash_seed: AtomicU64,
    /// By direction, the interface that receives its frames.
    pub interface_indexes: [AtomicU32; 2],
    pub kernel: KernelLayout,
}

/// Where the running kernel keeps the offloads of a frame. Offsets are in bytes, in `struct sk_buff`.
#[repr(C)]
pub struct KernelLayout {
    /// In bits.
    pub ip_summed_offset: AtomicU32,
    pub csum_start_offset: AtomicU32,
    pub mac_header_offset: AtomicU32,
    pub head_offset: AtomicU32,
    pub end_offset: AtomicU32,
    /// In `struct skb_shared_info`.
    pub gso_type_offset: AtomicU32,
    /// The flags of `gso_type` that do not change which headers are repeated.
    pub gso_ignored_flags: AtomicU32,
    pub gso_tcp_ipv4: AtomicU32,
    pub gso_tcp_ipv6: AtomicU32,
    pub gso_udp_segments: AtomicU32,
}

/// Only the agent writes it.
#[repr(C, align(64))]
pub struct Control {
    /// In nanoseconds. No frame hits from then on.
    pub lease_deadline: AtomicU64,
    /// A slot of another generation permits nothing.
    pub generation: AtomicU32,
    /// In milliseconds, below every timeout of the connection table. A slot that has been idle for longer permits nothing.
    pub max_idle_time: AtomicU32,
    /// Zero makes the program leave every frame alone.
    pub is_active: AtomicU32,
    /// For the agent's next process: the epoch of the VM whose connections the slots have, or zero.
    pub epoch: AtomicU64,
}

/// Only the program on one CPU writes it.
#[repr(C, align(64))]
pub struct Cpu {
    /// Odd while the program uses a slot.
    pub sequence: AtomicU64,
    /// By direction.
    pub hit_counts: [AtomicU64; 2],
}

/// The agent's permission for one key. The agent changes the key only while no run of the program can use the slot.
#[repr(C, align(64))]
pub struct Slot {
    addresses: [AtomicU64; 4],
    link: AtomicU64,
    ports: AtomicU32,
    /// See [`stamp`]. The kernel only sets [`stamp::RECORDING`] and clears permissions.
    pub stamp: AtomicU32,
    /// The time of the last hit.
    pub last_hit_time: AtomicU32,
    /// The entry's expiry accounts for the packets until this time.
    pub covered_time: AtomicU32,
    /// For TCP, packed [`crate::SequenceNumbers`]. For UDP, a bit for each direction with a hit that the agent has not read,
    /// and in the high half the agent's time of the first reply.
    pub state: AtomicU64,
}

/// The flows with a frame in the worker's socket. Only the agent writes the numbers, and only the kernel the markers.
#[repr(C, align(64))]
pub struct MissQueue {
    /// That of the worker's last receive call.
    pub(crate) receive_number: AtomicU32,
    /// A marker with a lower number is obsolete.
    pub(crate) drained_number: AtomicU32,
    padding: [AtomicU64; 7],
    /// By the flow's hash: a tag of the flow in the low half, and the `receive_number` at its last miss.
    pub(crate) markers: [AtomicU64; MISS_MARKER_COUNT],
}

/// The TCP segments that may change their connection's state. The agent replays them in order.
#[repr(C)]
pub struct Ring {
    /// The number of reserved records.
    pub head: RingPosition,
    /// The number of replayed records.
    pub tail: RingPosition,
    pub records: [Record; RECORD_COUNT],
}

#[repr(C, align(64))]
pub struct RingPosition(pub AtomicU32);

#[repr(C, align(32))]
pub struct Record {
    /// The record's position in the ring plus one, once its other fields are written.
    pub end_position: AtomicU32,
    pub slot_index: AtomicU32,
    pub time: AtomicU32,
    /// The slot's [`Slot::last_hit_time`] before this segment.
    pub previous_time: AtomicU32,
    pub remote_sequence: AtomicU32,
    pub local_sequence: AtomicU32,
    /// From the lowest bit: [`crate::Packet::sequence_length`] (16 bits), the flags (8), and the direction.
    pub segment: AtomicU32,
}

/// Keeps earlier memory accesses before later ones, except a store before a load. That takes no instruction on x86-64, the
/// only architecture for which the agent loads the program. eBPF has no acquire or release before Linux 6.15.
#[inline(always)]
pub(crate) fn keep_order() {
    compiler_fence(Ordering::AcqRel);
}

impl Slot {
    #[inline(always)]
    pub fn has_key(&self, key: &Key) -> bool {
        let has_address = |index: usize| self.addresses[index].load(Ordering::Relaxed) == key.addresses[index];
        self.ports.load(Ordering::Relaxed) == key.ports
            && self.link.load(Ordering::Relaxed) == key.link
            && has_address(0)
            && has_address(1)
            && has_address(2)
            && has_address(3)
    }

    pub fn get_key(&self) -> Key {
        Key {
            addresses: self.addresses.each_ref().map(|word| word.load(Ordering::Relaxed)),
            link: self.link.load(Ordering::Relaxed),
            ports: self.ports.load(Ordering::Relaxed),
        }
    }

    pub fn set_key(&self, key: &Key) {
        self.addresses.iter().zip(key.addresses).for_each(|(word, value)| word.store(value, Ordering::Relaxed));
        self.link.store(key.link, Ordering::Relaxed);
        self.ports.store(key.ports, Ordering::Relaxed);
    }
}

impl Memory {
    #[inline(always)]
    pub(crate) fn hash_key(&self, key: &Key) -> u64 {
        let mix_word = |hash: u64, word: u64| {
            let product = (hash ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            product ^ product >> 32
        };
        let [first, second, third, fourth] = key.addresses;
        let hash = mix_word(self.settings.hash_seed.load(Ordering::Relaxed), key.ports.into());
        mix_word(mix_word(mix_word(mix_word(mix_word(hash, first), second), third), fourth), 0)
    }

    /// Returns the index of the first slot of each bucket of `key`.
    #[inline(always)]
    pub fn find_buckets(&self, key: &Key) -> [usize; 2] {
        let hash = self.hash_key(key);
        [(hash >> 48) as usize & (SLOT_COUNT - BUCKET_SIZE), (hash >> 32) as usize & (SLOT_COUNT - BUCKET_SIZE)]
    }
}
