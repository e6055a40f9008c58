//! Applies what the kernel has forwarded to the entries. All of it passes through [`ConnectionStore::record_packet`].
//!
//! A slot summarizes the packets that can only restart a timeout and advance the sequence numbers. Any other TCP segment
//! is a record in the port's ring, as are the connection's later segments until the agent has replayed it.

use std::ops::Range;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};

use az::{Az, WrappingAs};
use epochwall_flow_cache_program::SequenceNumbers;
use epochwall_flow_cache_program::layout::{RECORD_COUNT, Record, SLOT_COUNT, stamp};
use epochwall_policy::{Direction, protocol};

use super::{DIRECTION_BITS, SlotLink, iter_slots};
use crate::connections::entry::{ANSWERED, ESTABLISHED, EXPORTED};
use crate::connections::store::ConnectionStore;
use crate::flow::tcp_flag::SYN;
use crate::flow::{Flow, FlowKey, reverse_direction};
use crate::memory::prefetch_address;
use crate::synchronization::wait_until;

/// The slots that are collected under one lock.
const PART_LENGTH: usize = 1024;
/// In slots.
const PREFETCH_DISTANCE: usize = 8;

impl ConnectionStore {
    /// Call this before a batch. Returns whether the kernel had recorded any segment.
    pub fn collect_records(&mut self, now: u64) -> bool {
        (0..self.cached_ports.len()).fold(false, |has_records, position| {
            self.cached_ports[position].set_time(now);
            self.replay_records(position) | has_records
        })
    }

    /// Brings the entry with the key of `flow` up to date, so that the packet can be judged and recorded. `position` is that of
    /// the cache of the packet's port.
    pub fn prepare_packet(&mut self, position: Option<usize>, flow: &Flow, hash: u32) {
        let Some(link) = self.find_any(&flow.key, hash).and_then(|index| self.find_link(index)) else { return };
        if flow.tcp_flags & SYN != 0 || position != Some(link.position) {
            // It may replace the entry or reverse its origin, or the connection has moved to another NIC of its network.
            return self.release_link(link);
        }
        self.collect_slot(link);
        self.take_numbers(link);
        self.cached_ports[link.position].changed_slots.push(link.slot_index.az());
    }

    /// Brings the entries with `key` up to date, on any NIC.
    pub fn collect_key(&mut self, key: FlowKey, now: u64) {
        self.collect_records(now);
        for position in 0..self.cached_ports.len() {
            let key = key.with_nic_tag(self.cached_ports[position].nic_tag);
            let link = self.find_any(&key, self.hash_key(&key)).and_then(|index| self.find_link(index));
            link.into_iter().for_each(|link| self.collect_slot(link));
        }
    }

    /// Returns the flags, attributes, expiry and TCP numbers of the unexpired entry with `key`.
    #[cfg(test)]
    pub fn describe_entry(&self, key: &FlowKey, now: u64) -> Option<(u8, u8, u64, Option<SequenceNumbers>)> {
        let entry = self.get(self.find(key, self.hash_key(key), now)?);
        let numbers = (key.get_protocol() == protocol::TCP).then(|| entry.get_sequence_numbers());
        Some((entry.flags & !EXPORTED, entry.attributes, entry.expiry, numbers))
    }

    /// Collects the next part of the dirty slots, from `cursor`, which starts at 0. Returns whether any part is left.
    pub(in crate::connections) fn collect_next_part(&mut self, cursor: &mut usize, now: u64) -> bool {
        if !self.has_cached_flows() {
            return false;
        }
        self.cached_ports.iter_mut().for_each(|port| port.set_time(now));
        let mut slot_count = 0;
        while *cursor < SLOT_COUNT && slot_count < PART_LENGTH {
            for position in 0..self.cached_ports.len() {
                slot_count += self.collect_dirty_slots(position, *cursor..*cursor + PART_LENGTH);
            }
            *cursor += PART_LENGTH;
        }
        *cursor < SLOT_COUNT
    }

    /// The bounds of `slots` are multiples of 64. Returns the number of dirty ones.
    pub(super) fn collect_dirty_slots(&mut self, position: usize, slots: Range<usize>) -> usize {
        self.replay_records(position);
        let port = &self.cached_ports[position];
        let words = port.cache.get_memory().dirty_words[slots.start / 64..slots.end / 64].iter();
        let words = words.map(|word| if word.load(Relaxed) == 0 { 0 } else { word.swap(0, SeqCst) });
        let links =
            Vec::from_iter(iter_slots(words).filter_map(|offset| port.get_link(position, slots.start + offset)));
        for (index, &link) in links.iter().enumerate() {
            if let Some(&upcoming) = links.get(index + PREFETCH_DISTANCE) {
                prefetch_address(std::ptr::from_ref(self.get_slot(upcoming)).cast(), true);
                self.prefetch_entry(upcoming.entry_index);
            }
            self.collect_slot(link);
        }
        links.len()
    }

    /// Applies the packets that the slot summarizes.
    pub fn collect_slot(&mut self, link: SlotLink) {
        let (port, slot, entry) = (&self.cached_ports[link.position], self.get_slot(link), self.get(link.entry_index));
        if entry.key.get_protocol() == protocol::TCP {
            let (time, stamp) = (slot.last_hit_time.load(Acquire), slot.stamp.load(Acquire));
            let ring = &port.cache.get_memory().ring;
            // The time may be that of a recorded segment, whose effect depends on the time before it.
            let may_be_recorded =
                stamp & stamp::RECORDING != 0 && ring.head.0.load(Acquire) != ring.tail.0.load(Relaxed);
            if stamp & stamp::HAS_NUMBERS != 0 {
                self.load_numbers(link);
                if !may_be_recorded {
                    self.record_hit(link, Direction::Ingress, time, false);
                }
            }
        } else {
            let has_hits = slot.state.load(Relaxed) & DIRECTION_BITS != 0;
            let directions = if has_hits { slot.state.fetch_and(!DIRECTION_BITS, SeqCst) & DIRECTION_BITS } else { 0 };
            let origin = entry.get_origin();
            let is_reply = entry.flags & ANSWERED != 0 && directions >> origin as u32 & 1 == 0;
            let direction = if is_reply { reverse_direction(origin) } else { origin };
            self.record_hit(link, direction, slot.last_hit_time.load(Acquire), directions != 0);
        }
        self.update_covered_time(link);
    }

    /// Records a packet without flags or data at `time`, a time of the slots. Unless it `is_new`, the entry may have it already.
    fn record_hit(&mut self, link: SlotLink, direction: Direction, time: u32, is_new: bool) {
        let (entry, time) = (self.get(link.entry_index), self.cached_ports[link.position].to_table_time(time));
        if is_new || time + self.timeouts.get_timeout(entry) > entry.expiry {
            let flow = Flow {
                key: entry.key,
                remote_sequence: 0,
                local_sequence: 0,
                sequence_length: 0,
                tcp_flags: 0,
                can_open: false,
            };
            self.record_packet(link.entry_index, &flow, direction, time);
        }
    }

    /// Tells the kernel from when on a packet makes the slot dirty.
    pub(super) fn update_covered_time(&self, link: SlotLink) {
        let (port, entry) = (&self.cached_ports[link.position], self.get(link.entry_index));
        let mut time = entry.expiry.saturating_sub(self.timeouts.get_timeout(entry));
        if entry.flags & (ANSWERED | ESTABLISHED) == ANSWERED {
            // Any packet may change the flags, also in this millisecond, or within the slack of an exported entry.
            time = time.min(port.clock_readings.0).saturating_sub(1);
        }
        let (covered_time, time) = (&self.get_slot(link).covered_time, port.to_slot_time(time));
        if covered_time.load(Relaxed) != time {
            covered_time.store(time, Relaxed);
        }
    }

    fn load_numbers(&mut self, link: SlotLink) {
        let numbers = SequenceNumbers::from_word(self.get_slot(link).state.load(Acquire));
        let entry = self.get_mut(link.entry_index);
        if entry.get_sequence_numbers() != numbers {
            entry.set_sequence_numbers(numbers);
            if entry.flags & EXPORTED != 0 {
                self.refreshed.set(link.entry_index, true);
            }
        }
    }

    /// Moves the sequence numbers from the slot to the entry, and makes the kernel record. Returns whether the slot had them.
    fn take_numbers(&mut self, link: SlotLink) -> bool {
        let has_numbers = self.get_slot(link).stamp.load(Relaxed) & stamp::HAS_NUMBERS != 0;
        if has_numbers {
            self.get_slot(link).stamp.fetch_or(stamp::RECORDING, SeqCst);
            self.load_numbers(link);
            self.get_slot(link).stamp.fetch_and(!stamp::HAS_NUMBERS, SeqCst);
        }
        has_numbers
    }

    /// Replays every record that was reserved before the call. Returns whether there was any.
    pub fn replay_records(&mut self, position: usize) -> bool {
        let ring = &self.cached_ports[position].cache.get_memory().ring;
        let (mut tail, head) = (ring.tail.0.load(Relaxed), ring.head.0.load(Acquire));
        if tail == head {
            return false;
        }
        let cache = self.cached_ports[position].cache.clone();
        let ring = &cache.get_memory().ring;
        while tail != head {
            let record = &ring.records[tail as usize % RECORD_COUNT];
            tail = tail.wrapping_add(1);
            // A run always writes the record that it has reserved.
            wait_until(|| record.end_position.load(Acquire) == tail);
            if let Some(link) = self.get_link(position, record.slot_index.load(Relaxed)) {
                self.replay_record(link, record);
            }
        }
        ring.tail.0.store(tail, Release);
        true
    }

    fn replay_record(&mut self, link: SlotLink, record: &Record) {
        if self.take_numbers(link) {
            self.record_hit(link, Direction::Ingress, record.previous_time.load(Relaxed), false);
        }
        let segment = record.segment.load(Relaxed);
        let flow = Flow {
            key: self.get(link.entry_index).key,
            remote_sequence: record.remote_sequence.load(Relaxed),
            local_sequence: record.local_sequence.load(Relaxed),
            sequence_length: segment.wrapping_as(),
            tcp_flags: (segment >> 16).wrapping_as(),
            can_open: false,
        };
        let port = &mut self.cached_ports[link.position];
        port.changed_slots.push(link.slot_index.az());
        let time = port.to_table_time(record.time.load(Relaxed));
        self.record_packet(link.entry_index, &flow, Direction::ALL[(segment >> 24) as usize], time);
    }
}
