//! Decides whether a frame hits, and records it if so.
//!
//! A run reads the lease deadline, the generation, the slot and last the clock, all while its CPU's sequence is odd.
//! The agent revokes in the opposite order, and then waits for every odd sequence to change. So a run either sees the
//! revocation or is waited for, and never pairs an old slot with a later lease.

use core::sync::atomic::Ordering::{Relaxed, SeqCst};

use crate::layout::{BUCKET_SIZE, Memory, RECORD_COUNT, SLOT_COUNT, Slot, keep_order, stamp};
use crate::order::MissMarker;
use crate::tcp_flag::{ACK, FIN, RST, SYN};
use crate::{EGRESS, Headers, Key, Packet, SequenceNumbers, TCP, UDP, parse_packet};

/// The most packets that one frame may stand for.
pub const MAX_FRAME_SEGMENTS: u32 = 1024;
/// A frame misses after losing this many races with other CPUs.
const MAX_ATTEMPT_COUNT: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Segmentation {
    None,
    TcpIpv4,
    TcpIpv6,
    UdpSegments,
    Other,
}

/// What the sender of a frame has asked the kernel or a NIC to do after the filter.
pub struct Offloads {
    /// Where in the frame a deferred checksum starts, and the offset from there at which it is written.
    pub checksum: Option<[u32; 2]>,
    pub segmentation: Segmentation,
    pub segment_size: u32,
}

/// What a run gets from the kernel.
pub trait Environment {
    fn get_cpu_index(&self) -> u32;
    /// Whether the frame has already missed, and the worker's socket has just queued it.
    fn is_queued_miss(&self) -> bool;
    /// Returns the nanoseconds of `CLOCK_BOOTTIME`.
    fn read_clock(&self) -> u64;
    /// Returns `None` if they cannot be read.
    fn read_offloads(&self) -> Option<Offloads>;
}

/// Returns whether the frame may be forwarded. It must have no VLAN tag outside its bytes.
#[inline(always)]
pub fn match_frame(
    memory: &Memory,
    environment: &impl Environment,
    headers: &Headers,
    frame_length: u32,
    direction: usize,
) -> bool {
    let Some(packet) = parse_packet(headers, frame_length, direction) else { return false };
    let marker = MissMarker::find(memory, &packet.key, direction);
    let is_hit = !environment.is_queued_miss()
        && !marker.has_queued_miss()
        && match_packet(memory, environment, &packet, frame_length, direction);
    // A connection's other segments wait for the answer to its SYN, so they need no marker to follow it.
    if !is_hit && packet.tcp_flags & (SYN | ACK) != SYN {
        marker.record_miss();
    }
    is_hit
}

#[inline(always)]
fn match_packet(
    memory: &Memory,
    environment: &impl Environment,
    packet: &Packet,
    frame_length: u32,
    direction: usize,
) -> bool {
    let cpu_index = environment.get_cpu_index();
    let Some(cpu) = memory.cpus.get(cpu_index as usize) else { return false };
    if cpu_index >= memory.settings.cpu_count.load(Relaxed)
        || !environment.read_offloads().is_some_and(|offloads| are_offloads_safe(&offloads, packet, frame_length))
    {
        return false;
    }
    // A full barrier, which pairs with the agent's. A run that has preempted another on its CPU misses.
    let sequence = cpu.sequence.load(Relaxed) & !1;
    if cpu.sequence.compare_exchange(sequence, sequence + 1, SeqCst, SeqCst).is_err() {
        return false;
    }
    let is_hit = use_slot(memory, environment, packet, direction).is_some();
    if is_hit {
        let hit_count = &cpu.hit_counts[direction & 1];
        hit_count.store(hit_count.load(Relaxed) + 1, Relaxed);
    }
    keep_order();
    cpu.sequence.store(sequence + 2, Relaxed);
    is_hit
}

/// Accepts only the protocol's own checksum and segmentation, which change no field that the agent has judged.
#[inline(always)]
fn are_offloads_safe(offloads: &Offloads, packet: &Packet, frame_length: u32) -> bool {
    let Some([start, offset]) = offloads.checksum else { return offloads.segmentation == Segmentation::None };
    let (own_offset, own_segmentation) = match packet.key.get_protocol() {
        TCP if packet.key.is_ipv6() => (16, Segmentation::TcpIpv6),
        TCP => (16, Segmentation::TcpIpv4),
        _ => (6, Segmentation::UdpSegments),
    };
    let has_few_segments = u64::from(frame_length - packet.transport_offset)
        <= u64::from(MAX_FRAME_SEGMENTS) * u64::from(offloads.segment_size);
    (start, offset) == (packet.transport_offset, own_offset)
        && (offloads.segmentation == Segmentation::None
            || offloads.segmentation == own_segmentation && has_few_segments)
}

/// Returns the bit of a stamp that `packet` needs, or `None` if only the agent may forward it.
#[inline(always)]
fn find_permission(packet: &Packet, direction: usize) -> Option<u32> {
    let flags = packet.tcp_flags;
    if packet.key.get_protocol() == UDP || flags & (SYN | ACK) == ACK {
        Some(stamp::FORWARD << direction)
    } else {
        (flags & (SYN | ACK | FIN | RST) == SYN | ACK).then_some(stamp::FORWARD_SYN_ACK << direction)
    }
}

/// Returns the index and the stamp of the slot for `key`, if the stamp's bits in `mask` are `expected`.
#[inline(always)]
fn find_slot(memory: &Memory, key: &Key, mask: u32, expected: u32) -> Option<(usize, u32)> {
    const { assert!(BUCKET_SIZE == 4) };
    let [first, second] = memory.find_buckets(key);
    macro_rules! match_slots {
        ($($index:expr),*) => {$(
            let (slot, index) = (&memory.slots[($index) % SLOT_COUNT], $index);
            let stamp = slot.stamp.load(Relaxed);
            keep_order();
            if stamp & mask == expected && slot.has_key(key) {
                return Some((index, stamp));
            }
        )*};
    }
    match_slots!(first, first + 1, first + 2, first + 3, second, second + 1, second + 2, second + 3);
    None
}

#[inline(always)]
fn use_slot(memory: &Memory, environment: &impl Environment, packet: &Packet, direction: usize) -> Option<()> {
    let permission = find_permission(packet, direction)?;
    let lease_deadline = memory.control.lease_deadline.load(Relaxed);
    keep_order();
    let generation = memory.control.generation.load(Relaxed) << stamp::GENERATION_SHIFT;
    keep_order();
    let mask = u32::MAX << stamp::GENERATION_SHIFT | permission;
    let (slot_index, stamp) = find_slot(memory, &packet.key, mask, generation | permission)?;
    let slot = &memory.slots[slot_index % SLOT_COUNT];
    let (last_hit_time, covered_time) = (slot.last_hit_time.load(Relaxed), slot.covered_time.load(Relaxed));
    keep_order();
    let nanoseconds = environment.read_clock();
    let now = (nanoseconds / 1_000_000) as u32;
    let (hit_age, covered_age) =
        (now.wrapping_sub(last_hit_time).cast_signed(), now.wrapping_sub(covered_time).cast_signed());
    if nanoseconds >= lease_deadline
        || hit_age.min(covered_age) > memory.control.max_idle_time.load(Relaxed).cast_signed()
    {
        return None;
    }

    let mut is_dirty = covered_age > 0;
    if packet.key.get_protocol() == UDP {
        if slot.state.load(Relaxed) >> direction & 1 == 0 {
            slot.state.fetch_or(1 << direction, SeqCst);
        }
    } else if stamp & stamp::RECORDING != 0 || packet.tcp_flags & (SYN | FIN | RST) != 0 {
        record_segment(memory, slot_index, packet, direction, [last_hit_time, now])?;
    } else {
        is_dirty |= advance_numbers(slot, packet, direction)?;
    }
    if hit_age > 0 {
        // A barrier, so that an agent which has just cleared the dirty bit reads this time.
        slot.last_hit_time.swap(now, SeqCst);
    }
    let (dirty_word, dirty_bit) = (&memory.dirty_words[slot_index % SLOT_COUNT / 64], 1 << (slot_index % 64));
    if is_dirty && dirty_word.load(Relaxed) & dirty_bit == 0 {
        dirty_word.fetch_or(dirty_bit, SeqCst);
    }
    Some(())
}

/// Returns whether the numbers have changed.
#[inline(always)]
fn advance_numbers(slot: &Slot, packet: &Packet, direction: usize) -> Option<bool> {
    for _ in 0..MAX_ATTEMPT_COUNT {
        let word = slot.state.load(Relaxed);
        let numbers = SequenceNumbers::from_word(word);
        let next_word = match direction {
            EGRESS => numbers.add_acknowledgement(packet.remote_sequence).to_word(),
            _ => numbers.add_remote_data(packet.remote_sequence, packet.sequence_length).to_word(),
        };
        if next_word == word || slot.state.compare_exchange(word, next_word, SeqCst, SeqCst).is_ok() {
            return Some(next_word != word);
        }
    }
    None
}

/// Returns `None` if the ring is full.
#[inline(always)]
fn record_segment(
    memory: &Memory,
    slot_index: usize,
    packet: &Packet,
    direction: usize,
    [previous_time, time]: [u32; 2],
) -> Option<()> {
    let slot = &memory.slots[slot_index % SLOT_COUNT];
    // The sequence numbers stay as they were before this segment, until the agent has replayed it.
    if slot.stamp.load(Relaxed) & stamp::RECORDING == 0 {
        slot.stamp.fetch_or(stamp::RECORDING, SeqCst);
    }
    // Later segments need not restart the timeout of a reset connection, so the agent decides them.
    if packet.tcp_flags & RST != 0 {
        slot.stamp.fetch_and(!stamp::PERMISSIONS, SeqCst);
    }
    let position = reserve_record(memory)?;
    let record = &memory.ring.records[position as usize % RECORD_COUNT];
    record.slot_index.store(slot_index as u32, Relaxed);
    record.time.store(time, Relaxed);
    record.previous_time.store(previous_time, Relaxed);
    record.remote_sequence.store(packet.remote_sequence, Relaxed);
    record.local_sequence.store(packet.local_sequence, Relaxed);
    let segment = u32::from(packet.sequence_length) | u32::from(packet.tcp_flags) << 16 | (direction as u32) << 24;
    record.segment.store(segment, Relaxed);
    keep_order();
    record.end_position.store(position.wrapping_add(1), Relaxed);
    Some(())
}

#[inline(always)]
fn reserve_record(memory: &Memory) -> Option<u32> {
    let (head, tail) = (&memory.ring.head.0, &memory.ring.tail.0);
    for _ in 0..MAX_ATTEMPT_COUNT {
        let position = head.load(Relaxed);
        if position.wrapping_sub(tail.load(Relaxed)) < RECORD_COUNT as u32
            && head.compare_exchange(position, position.wrapping_add(1), SeqCst, SeqCst).is_ok()
        {
            return Some(position);
        }
    }
    None
}
