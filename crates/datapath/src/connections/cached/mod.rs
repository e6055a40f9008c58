//! Links entries to the slots of their ports' [flow caches](crate::flow_cache).
//!
//! A slot has permissions only while its entry is current and allowed. So whatever removes or unjudges an entry first
//! releases or suspends its slot here, and whatever reads an entry's state first collects the kernel's [`activity`].

mod activity;

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, Release, SeqCst};

use az::{Az, WrappingAs};
use epochwall_flow_cache_program::layout::{BUCKET_SIZE, SLOT_COUNT, Slot, stamp};
use epochwall_flow_cache_program::{EGRESS, INGRESS, Key};
use epochwall_policy::{Direction, protocol};

use super::entry::{ANSWERED, ESTABLISHED, HAS_NIC};
use super::store::{ConnectionStore, HEADER_INDEX};
use crate::flow::{FlowKey, reverse_direction};
use crate::flow_cache::FlowCache;
use crate::mask::iter_bits;

/// In milliseconds, like the other times here.
const MAX_IDLE_TIME: u64 = 10_000;
/// A new flow takes the slot of one that has been idle for this long, if its buckets are full.
const REPLACEABLE_IDLE_TIME: u32 = 1000;
/// The reviews of each slot within the time after which it is idle.
const REVIEWS_PER_IDLE_TIME: u64 = 4;
/// Of the state of a UDP slot.
const DIRECTION_BITS: u64 = 3;
const MAX_GENERATION: u32 = u32::MAX >> stamp::GENERATION_SHIFT;

const _: () = assert!(INGRESS == Direction::Ingress as usize && EGRESS == Direction::Egress as usize);

/// A table's view of one port's cache.
pub(super) struct CachedPort {
    cache: Arc<FlowCache>,
    /// Identifies the NIC.
    port_tag: u32,
    /// That of the keys of its entries, which the NICs of one network share. An entry has a slot in at most one cache.
    nic_tag: u32,
    /// By slot. [`HEADER_INDEX`] marks a free one. Empty while no slot has been used.
    entry_indexes: Vec<u32>,
    /// By entry, the index of its slot plus one, or zero.
    slot_numbers: Vec<u32>,
    used_count: usize,
    /// The slots whose entries have changed since their permissions were set.
    changed_slots: Vec<u32>,
    /// The next slot of the review in progress.
    review_cursor: Option<usize>,
    /// Whether the slots from `review_cursor` on may have permissions that the adopted gate does not give.
    has_stale_permissions: bool,
    next_review_time: u64,
    /// Those that the cache had when the table got it, by direction.
    initial_hit_counts: [u64; 2],
    /// A recent time of the table, and the same time in the slots.
    clock_readings: (u64, u32),
}

/// A slot in use.
#[derive(Clone, Copy)]
pub(crate) struct SlotLink {
    /// An index of [`ConnectionStore::cached_ports`].
    position: usize,
    slot_index: usize,
    pub entry_index: u32,
}

pub(crate) fn convert_key(key: &Key, nic_tag: u32) -> FlowKey {
    let [local_low, local_high, remote_low, remote_high] = key.addresses;
    let family = if key.is_ipv6() { FlowKey::IPV6 } else { 0 };
    let transport = u64::from(key.ports) | u64::from(key.get_protocol()) << 32 | family;
    FlowKey { local: [local_low, local_high], remote: [remote_low, remote_high], transport }.with_nic_tag(nic_tag)
}

/// Returns the index of each bit in `words`.
fn iter_slots(words: impl Iterator<Item = u64>) -> impl Iterator<Item = usize> {
    words.enumerate().flat_map(|(word_index, word)| iter_bits(word).map(move |bit| word_index * 64 + bit))
}

impl CachedPort {
    fn set_time(&mut self, now: u64) {
        self.clock_readings = (now, now.wrapping_as::<u32>().wrapping_add(self.cache.measure_clock_offset()));
    }

    fn to_slot_time(&self, time: u64) -> u32 {
        self.clock_readings.1.wrapping_add(time.wrapping_sub(self.clock_readings.0).wrapping_as())
    }

    fn to_table_time(&self, time: u32) -> u64 {
        self.clock_readings.0.saturating_add_signed(time.wrapping_sub(self.clock_readings.1).cast_signed().into())
    }

    fn get_link(&self, position: usize, slot_index: usize) -> Option<SlotLink> {
        let entry_index = *self.entry_indexes.get(slot_index).filter(|&&index| index != HEADER_INDEX)?;
        Some(SlotLink { position, slot_index, entry_index })
    }

    fn add_link(&mut self, SlotLink { slot_index, entry_index, .. }: SlotLink) {
        self.entry_indexes.resize(SLOT_COUNT, HEADER_INDEX);
        self.slot_numbers.resize(self.slot_numbers.len().max(entry_index as usize + 1), 0);
        (self.entry_indexes[slot_index], self.slot_numbers[entry_index as usize]) =
            (entry_index, slot_index.az::<u32>() + 1);
        self.used_count += 1;
        let word = &self.cache.get_memory().used_words[slot_index / 64];
        word.store(word.load(Relaxed) | 1 << (slot_index % 64), Release);
    }

    fn clear_slot(&self, slot_index: usize) {
        let memory = self.cache.get_memory();
        memory.slots[slot_index].stamp.store(0, Release);
        let word = &memory.used_words[slot_index / 64];
        word.store(word.load(Relaxed) & !(1 << (slot_index % 64)), Release);
    }

    /// Frees every slot. No run of the program may use one.
    fn forget_slots(&mut self) {
        let memory = self.cache.get_memory();
        let mut generation = memory.control.generation.load(Relaxed) + 1;
        if generation >= MAX_GENERATION {
            memory.slots.iter().for_each(|slot| slot.stamp.store(0, Relaxed));
            generation = 1;
        }
        memory.control.generation.store(generation, SeqCst);
        memory.ring.tail.0.store(memory.ring.head.0.load(Relaxed), Release);
        memory.dirty_words.iter().chain(&memory.used_words).for_each(|word| word.store(0, Relaxed));
        (self.entry_indexes, self.slot_numbers, self.changed_slots) = Default::default();
        (self.used_count, self.review_cursor, self.has_stale_permissions) = (0, None, false);
    }
}

impl ConnectionStore {
    #[inline(always)]
    pub fn has_flow_caches(&self) -> bool {
        !self.cached_ports.is_empty()
    }

    pub fn has_cached_flows(&self) -> bool {
        self.cached_ports.iter().any(|port| port.used_count > 0)
    }

    /// Returns the position of the NIC's cache.
    pub fn find_flow_cache(&self, port_tag: u32) -> Option<usize> {
        self.cached_ports.iter().position(|port| port.port_tag == port_tag)
    }

    /// Returns the NIC tag of the entries that the cache at `position` takes.
    pub fn get_cache_tag(&self, position: usize) -> u32 {
        self.cached_ports[position].nic_tag
    }

    /// Returns the hits since each cache was attached, by direction.
    pub fn count_cache_hits(&self) -> [u64; 2] {
        self.cached_ports.iter().fold([0; 2], |sums, port| {
            let counts = port.cache.count_hits();
            [0, 1].map(|direction| sums[direction] + counts[direction] - port.initial_hit_counts[direction])
        })
    }

    fn get_max_idle_time(&self) -> u64 {
        // The other half covers a slewed clock.
        (self.timeouts.get_shortest_timeout() / 2).min(MAX_IDLE_TIME)
    }

    /// Returns the cache's position. If an earlier process has left slots of `epoch` in it, they keep their permissions and
    /// the caller must review them all.
    pub fn attach_flow_cache(
        &mut self,
        cache: Arc<FlowCache>,
        (port_tag, nic_tag): (u32, u32),
        epoch: u64,
        now: u64,
    ) -> usize {
        let (position, memory) = (self.cached_ports.len(), cache.get_memory());
        let mut port = CachedPort {
            cache: cache.clone(),
            port_tag,
            nic_tag,
            entry_indexes: Vec::new(),
            slot_numbers: Vec::new(),
            used_count: 0,
            changed_slots: Vec::new(),
            review_cursor: Some(0),
            has_stale_permissions: false,
            next_review_time: 0,
            initial_hit_counts: cache.count_hits(),
            clock_readings: (0, 0),
        };
        port.set_time(now);
        memory.control.max_idle_time.store(self.get_max_idle_time().az(), Relaxed);
        if epoch != 0 && memory.control.epoch.load(Relaxed) == epoch {
            for slot_index in iter_slots(memory.used_words.iter().map(|word| word.load(Relaxed))) {
                let slot = &memory.slots[slot_index];
                let key = convert_key(&slot.get_key(), nic_tag);
                let is_unlinked = |&index: &u32| {
                    self.find_link(index).is_none()
                        && port.slot_numbers.get(index as usize).is_none_or(|&number| number == 0)
                };
                match self.find_any(&key, self.hash_key(&key)).filter(is_unlinked) {
                    Some(entry_index) => {
                        port.add_link(SlotLink { position, slot_index, entry_index });
                        // An import loses the time of the first reply, which the earlier hits are compared with.
                        let first_reply_time = (slot.state.load(Relaxed) >> 32) as u32;
                        if key.get_protocol() == protocol::UDP && first_reply_time != 0 {
                            self.get_mut(entry_index).next_sequence = first_reply_time;
                        }
                    }
                    None => port.clear_slot(slot_index),
                }
            }
            cache.wait_for_programs();
        } else {
            cache.stop_forwarding();
            port.forget_slots();
            memory.control.epoch.store(epoch, Relaxed);
        }
        self.cached_ports.push(port);
        self.replay_records(position);
        position
    }

    /// `cache` has no lease.
    pub fn detach_flow_cache(&mut self, cache: &Arc<FlowCache>, now: u64) {
        let Some(position) = self.cached_ports.iter().position(|port| Arc::ptr_eq(&port.cache, cache)) else { return };
        self.cached_ports[position].set_time(now);
        self.flush_port(position);
        cache.get_memory().control.epoch.store(0, Relaxed);
        self.cached_ports.remove(position);
    }

    /// Frees every slot, and leaves the entries with all that the kernel has forwarded. It reads only the dirty slots.
    pub(super) fn flush_slots(&mut self) {
        for position in 0..self.cached_ports.len() {
            if self.cached_ports[position].used_count > 0 {
                self.flush_port(position);
            }
        }
    }

    fn flush_port(&mut self, position: usize) {
        let cache = self.cached_ports[position].cache.clone();
        // No slot has this generation, and the next one follows it. `suspend_slots` leaves room for it.
        cache.get_memory().control.generation.fetch_add(1, SeqCst);
        cache.wait_for_programs();
        self.collect_dirty_slots(position, 0..SLOT_COUNT);
        self.cached_ports[position].forget_slots();
    }

    /// Restarts the review, and leaves the permissions. Before the change is reported, it must end or the slots be suspended.
    pub fn require_review(&mut self) {
        for port in self.cached_ports.iter_mut().filter(|port| port.used_count > 0) {
            (port.review_cursor, port.has_stale_permissions) = (Some(0), true);
        }
    }

    pub fn has_stale_permissions(&self, position: usize) -> bool {
        self.cached_ports[position].has_stale_permissions && self.cached_ports[position].used_count > 0
    }

    pub fn has_any_stale_permissions(&self) -> bool {
        (0..self.cached_ports.len()).any(|position| self.has_stale_permissions(position))
    }

    /// Takes the permissions of every slot until its review. Running programs may still use them.
    pub fn suspend_slots(&mut self) {
        for position in 0..self.cached_ports.len() {
            let port = &mut self.cached_ports[position];
            let generation = &port.cache.get_memory().control.generation;
            if generation.load(Relaxed) + 1 >= MAX_GENERATION {
                self.flush_port(position);
            } else if port.used_count > 0 {
                generation.fetch_add(1, SeqCst);
                (port.review_cursor, port.has_stale_permissions) = (Some(0), false);
            }
        }
    }

    /// As [`Self::suspend_slots`], for one entry, and until its next packet.
    #[inline]
    pub fn suspend_slot(&mut self, entry_index: u32) {
        if let Some(link) = self.find_link(entry_index) {
            self.get_slot(link).stamp.fetch_and(!stamp::PERMISSIONS, SeqCst);
        }
    }

    #[inline(always)]
    pub fn find_link(&self, entry_index: u32) -> Option<SlotLink> {
        self.cached_ports.iter().enumerate().find_map(|(position, port)| {
            let slot_index = port.slot_numbers.get(entry_index as usize)?.checked_sub(1)? as usize;
            Some(SlotLink { position, slot_index, entry_index })
        })
    }

    fn get_slot(&self, link: SlotLink) -> &Slot {
        &self.cached_ports[link.position].cache.get_memory().slots[link.slot_index]
    }

    /// Returns the MAC address that the slot requires of the VM's end.
    pub fn get_slot_mac(&self, link: SlotLink) -> [u8; 6] {
        self.get_slot(link).get_key().get_mac()
    }

    /// Frees the entry's slot, and leaves the entry with all that the kernel has forwarded. Returns whether it had one.
    #[inline(always)]
    pub fn release_slot(&mut self, entry_index: u32) -> bool {
        self.find_link(entry_index).map(|link| self.release_link(link)).is_some()
    }

    #[inline(never)]
    fn release_link(&mut self, link: SlotLink) {
        self.get_slot(link).stamp.fetch_and(!stamp::PERMISSIONS, SeqCst);
        self.cached_ports[link.position].cache.wait_for_programs();
        self.replay_records(link.position);
        self.collect_slot(link);
        let port = &mut self.cached_ports[link.position];
        port.clear_slot(link.slot_index);
        (port.entry_indexes[link.slot_index], port.slot_numbers[link.entry_index as usize]) = (HEADER_INDEX, 0);
        port.used_count -= 1;
    }

    /// Returns the permissions under which the kernel changes a permitted entry as [`Self::record_packet`] would.
    pub fn list_trackable_packets(&self, entry_index: u32, now: u64) -> u32 {
        let entry = self.get(entry_index);
        let is_active = now < entry.expiry && self.timeouts.get_idle_time(entry, now) <= self.get_max_idle_time();
        if !is_active || entry.is_closed() || entry.has_both_origins() || entry.flags & HAS_NIC == 0 {
            return 0;
        }
        let [origin, reverse] = [entry.get_origin(), reverse_direction(entry.get_origin())].map(|side| side as u32);
        stamp::FORWARD << origin
            | match entry.key.get_protocol() {
                // A SYN-ACK changes those entries too.
                protocol::TCP if self.find_reversed_entries(entry.key, entry.get_origin()).next().is_some() => {
                    stamp::FORWARD << reverse
                }
                // A SYN-ACK may start another connection, which needs a flow record.
                protocol::TCP if entry.flags & ESTABLISHED != 0 => stamp::FORWARD << reverse,
                protocol::TCP => (stamp::FORWARD | stamp::FORWARD_SYN_ACK) << reverse,
                // The time of the first reply decides when the flow becomes a stream.
                _ if entry.flags & ANSWERED == 0 => 0,
                _ => stamp::FORWARD << reverse,
            }
    }

    /// Gives a slot without permissions to an entry that has none. Returns `None` if both buckets are busy.
    pub fn allocate_link(&mut self, position: usize, key: &Key, entry_index: u32) -> Option<SlotLink> {
        let (port, cache) = (&self.cached_ports[position], self.cached_ports[position].cache.clone());
        let (memory, now) = (cache.get_memory(), port.clock_readings.1);
        let [first, second] = memory.find_buckets(key).map(|start| start..start + BUCKET_SIZE);
        let is_free = |&slot_index: &usize| port.get_link(position, slot_index).is_none();
        // The kernel searches the first bucket first, so it gets a slight preference.
        let [first_count, second_count] = [&first, &second].map(|bucket| bucket.clone().filter(is_free).count());
        let buckets = if first_count + 1 >= second_count { first.chain(second) } else { second.chain(first) };
        let get_idle_time = |&slot_index: &usize| {
            let Slot { last_hit_time, covered_time, .. } = &memory.slots[slot_index];
            let [hit_age, covered_age] =
                [last_hit_time, covered_time].map(|time| now.wrapping_sub(time.load(Relaxed)).cast_signed());
            hit_age.min(covered_age)
        };
        let is_replaceable = |index: &usize| get_idle_time(index) >= REPLACEABLE_IDLE_TIME.cast_signed();
        let slot_index =
            buckets.clone().find(is_free).or_else(|| buckets.max_by_key(get_idle_time).filter(is_replaceable))?;
        if let Some(previous_link) = port.get_link(position, slot_index) {
            self.release_link(previous_link);
        }
        let (slot, link) = (&memory.slots[slot_index], SlotLink { position, slot_index, entry_index });
        slot.stamp.store(0, Relaxed);
        slot.set_key(key);
        slot.last_hit_time.store(now, Relaxed);
        slot.state.store(0, Relaxed);
        self.cached_ports[position].add_link(link);
        Some(link)
    }

    /// No `permissions` free the slot.
    pub fn set_permissions(&mut self, link: SlotLink, permissions: u32) {
        if permissions == 0 {
            return self.release_link(link);
        }
        self.update_covered_time(link);
        let (entry, slot) = (self.get(link.entry_index), self.get_slot(link));
        let generation = self.cached_ports[link.position].cache.get_memory().control.generation.load(Relaxed);
        let granted = generation << stamp::GENERATION_SHIFT | permissions;
        if entry.key.get_protocol() != protocol::TCP {
            if entry.flags & (ANSWERED | ESTABLISHED) == ANSWERED {
                slot.state
                    .update(Relaxed, Relaxed, |state| u64::from(entry.next_sequence) << 32 | state & DIRECTION_BITS);
            }
            slot.stamp.store(granted, Release);
        } else if !entry.is_steady() {
            slot.stamp.store(granted | stamp::RECORDING, Release);
        } else if slot.stamp.load(Relaxed) & stamp::HAS_NUMBERS == 0 {
            slot.state.store(entry.get_sequence_numbers().to_word(), Relaxed);
            slot.stamp.store(granted | stamp::HAS_NUMBERS, Release);
        } else {
            // The kernel may have started to record meanwhile.
            slot.stamp.update(Release, Relaxed, |current| granted | stamp::HAS_NUMBERS | current & stamp::RECORDING);
        }
    }

    /// Returns the slots whose permissions are to be set again.
    pub fn take_changed_slots(&mut self, position: usize) -> Vec<u32> {
        let mut slot_indexes = std::mem::take(&mut self.cached_ports[position].changed_slots);
        slot_indexes.sort_unstable();
        slot_indexes.dedup();
        slot_indexes
    }

    /// Returns `None` for a free slot.
    pub fn get_link(&self, position: usize, slot_index: u32) -> Option<SlotLink> {
        self.cached_ports[position].get_link(position, slot_index as usize)
    }

    /// Returns the next slot of the review, if one is in progress or due.
    pub fn take_unreviewed_slot(&mut self, position: usize, now: u64) -> Option<SlotLink> {
        let review_interval = self.get_max_idle_time() / REVIEWS_PER_IDLE_TIME;
        let port = &mut self.cached_ports[position];
        let start = port.review_cursor.or((now >= port.next_review_time).then_some(0))?;
        let first_slot = start / 64 * 64;
        let words = port.cache.get_memory().used_words[start / 64..].iter().zip((first_slot..).step_by(64));
        let words = words.map(|(word, slot_index)| word.load(Relaxed) & u64::MAX << start.saturating_sub(slot_index));
        let link = iter_slots(words).find_map(|offset| port.get_link(position, first_slot + offset));
        (port.review_cursor, port.next_review_time) = (link.map(|link| link.slot_index + 1), now + review_interval);
        port.has_stale_permissions &= link.is_some();
        link
    }
}
