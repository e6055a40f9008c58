//! One VM's entries: lookup, insertion and state changes. Times are milliseconds of the clock.

use std::collections::{BTreeSet, HashSet};
use std::path::Path;
use std::task::Waker;

use az::WrappingAs;
use epochwall_policy::{Direction, protocol};

use super::adopted::LocalHandshakes;
use super::bitmap::Bitmap;
use super::bloom_filter::MAX_BLOCK_SLOTS;
use super::cached::CachedPort;
use super::earlier_rules::EarlierRuleState;
use super::entry::{
    EGRESS_ORIGIN, ESTABLISHED, EXPORTED, Entry, EvictionClass, FORMER_TENANT, HAS_NIC, RESET, Stamp, Timeouts,
};
use super::entry_array::EntryArray;
use super::evicted::{EvictedFlows, MAX_RANGE_SLOTS};
use super::export::Removal;
use super::gaps::LateGap;
use super::index::HashIndex;
use super::pins::Pins;
use super::reclaim::ReclaimCursors;
use super::slot::Slot;
use crate::ConnectionConfig;
use crate::flow::tcp_flag::SYN;
use crate::flow::{Flow, FlowKey};
use crate::memory::prefetch;

/// The entries checked for expiry before the table grows by one.
const SWEEP_STEP: u32 = 2;
/// The index of a larger table moves to huge pages. It must be a capacity of [`HashIndex`].
const MAX_SMALL_PAGE_ENTRIES: usize = 16_384;
/// Bounds the memory of [`ConnectionStore::closed_keys`].
const MAX_CLOSED_KEYS: usize = 65_536;
const MAX_SLOTS: usize = 1 + Direction::ALL.len() + MAX_RANGE_SLOTS + MAX_BLOCK_SLOTS;
pub(super) const HEADER_INDEX: u32 = 0;
/// The connections that can start in a millisecond without running ahead of the clock in [`Stamp::opened_time`].
const OPENINGS_PER_MILLISECOND: u64 = 1 << 16;

/// An entry keeps its index for life, so bitmaps and export cursors stay valid while the table grows.
pub(crate) struct ConnectionStore {
    /// Has room for `limit` connections, and for the header and the slots of `evicted_flows` among them.
    pub(super) entries: EntryArray,
    pub(super) limit: usize,
    /// The entries from this index on have never been used.
    pub(super) used_count: u32,
    free_indexes: Vec<u32>,
    pub(super) index: HashIndex,
    /// Secret, so that a sender cannot choose colliding keys.
    seeds: [u64; 6],
    pub(super) timeouts: Timeouts,
    /// Indexed by [`EvictionClass`].
    pub(super) evictable: [Bitmap; EvictionClass::COUNT],
    /// The inbound streams that are not [`EvictionClass::ExcessStream`].
    protected_streams: Bitmap,
    /// The entries that the next export must include.
    pub(super) changed: Bitmap,
    pub(super) changed_slots: Bitmap,
    /// Exported entries with a newer expiry or sequence number. The next export has them last, and they never hasten it.
    pub(super) refreshed: Bitmap,
    /// Exported entries that were removed. Their copies could outlive them, and fill the other table.
    pub(super) removals: Vec<Removal>,
    pub(super) pins: Pins,
    /// No [outdated](super::outdated) entry was reversed under an earlier version of the rules.
    pub(super) outdated_version: Option<u64>,
    /// No entry has become outdated since each was last judged by its reverse.
    pub(super) are_outdated_entries_judged: bool,
    /// That of the last exported checkpoint.
    pub(super) exported_version: u64,
    /// Woken when the next export has become large.
    pub(super) export_waker: Option<Waker>,
    /// Of every additional NIC that has had an entry.
    nic_tags: BTreeSet<u32>,
    /// Whether an entry without [`HAS_NIC`] has been imported.
    pub(super) has_legacy_entries: bool,
    pub(super) evicted_flows: EvictedFlows,
    pub(super) earlier_rules: EarlierRuleState,
    /// The entries that serve as slots, including the header and `free_slots`.
    pub(super) slot_indexes: Vec<u32>,
    pub(super) free_slots: Vec<u32>,
    /// That of the gate of the last batch.
    pub(super) epoch: u64,
    /// The last [`Stamp::opened_time`].
    opened_time: u64,
    /// The time of the first entry with provisional origins, while there may be any.
    pub(super) provisional_since: Option<u64>,
    /// Set during an import into a table that is [released](super::ConnectionTable::set_released).
    pub(super) keeps_expired_flows: bool,
    pub(super) late_gap: Option<LateGap>,
    /// The TCP connections that have closed during the late gap. The late records must not revive them.
    pub(super) closed_keys: HashSet<FlowKey>,
    pub(super) cursors: ReclaimCursors,
    pub(super) cached_ports: Vec<CachedPort>,
    pub local_handshakes: LocalHandshakes,
    pub created_count: u64,
    pub evicted_count: u64,
    /// The number of entries with [`FORMER_TENANT`].
    pub former_tenant_count: u64,
}

impl ConnectionStore {
    /// The entries are in a new file at `path`, if there is one.
    pub fn new(config: &ConnectionConfig, path: Option<&Path>) -> Self {
        let limit = config.max_connections.max(1) as usize;
        let mut store = Self {
            entries: EntryArray::new(limit + MAX_SLOTS, path),
            limit,
            used_count: 0,
            free_indexes: Vec::new(),
            index: HashIndex::with_capacity(0, false),
            seeds: rand::random(),
            timeouts: Timeouts::new(config),
            evictable: Default::default(),
            protected_streams: Bitmap::default(),
            late_gap: None,
            changed_slots: Bitmap::default(),
            closed_keys: HashSet::new(),
            changed: Bitmap::default(),
            refreshed: Bitmap::default(),
            nic_tags: BTreeSet::new(),
            has_legacy_entries: false,
            evicted_flows: EvictedFlows::new(&Timeouts::new(config)),
            earlier_rules: EarlierRuleState::default(),
            slot_indexes: Vec::new(),
            free_slots: Vec::new(),
            epoch: 0,
            opened_time: 0,
            provisional_since: None,
            keeps_expired_flows: false,
            removals: Vec::new(),
            exported_version: 0,
            pins: Pins::default(),
            outdated_version: None,
            are_outdated_entries_judged: true,
            export_waker: None,
            cursors: ReclaimCursors::default(),
            cached_ports: Vec::new(),
            local_handshakes: LocalHandshakes::default(),
            created_count: 0,
            evicted_count: 0,
            former_tenant_count: 0,
        };
        store.allocate_slot();
        store
    }

    /// Call this before each batch.
    #[inline]
    pub fn enter_epoch(&mut self, epoch: u64) {
        match std::mem::replace(&mut self.epoch, epoch) {
            previous if previous == epoch => {}
            // The removals of the previous process matter only to a migration that has continued.
            0 => self.pins.clear_if_unused(),
            // An entry's first packet in the epoch then finds it unjudged, and stamps it.
            _ => self.clear_generations(),
        }
    }

    /// Call this when the entry at `index` is first judged in this epoch.
    #[inline]
    pub fn record_use(&mut self, index: u32) {
        self.entries.get_stamps_mut()[index as usize].last_use = Stamp::new(self.epoch, 0).last_use;
    }

    #[inline]
    fn create_stamp(&mut self, now: u64) -> Stamp {
        self.opened_time = (self.opened_time + 1).max(now * OPENINGS_PER_MILLISECOND);
        Stamp::new(self.epoch, self.opened_time)
    }

    /// Includes expired entries that have not been reclaimed.
    pub fn get_entry_count(&self) -> usize {
        self.used_count as usize - self.free_indexes.len() - self.slot_indexes.len()
    }

    #[inline(always)]
    pub fn hash_key(&self, key: &FlowKey) -> u32 {
        let fold = |left: u64, right: u64| {
            let product = u128::from(left) * u128::from(right);
            product.wrapping_as::<u64>() ^ (product >> 64) as u64
        };
        let seeds = &self.seeds;
        let addresses = fold(key.local[0] ^ seeds[0], key.remote[0] ^ seeds[1])
            ^ fold(key.local[1] ^ seeds[2], key.remote[1] ^ seeds[3]);
        let mixed = fold(addresses ^ seeds[4], key.transport ^ seeds[5]);
        // A fixed multiplier spreads consecutive ports evenly whatever the seeds are.
        fold(mixed, 0x9e37_79b9_7f4a_7c15).wrapping_as::<u32>()
    }

    #[inline(always)]
    pub fn prefetch_bucket(&self, hash: u32) {
        self.index.prefetch_bucket(hash);
    }

    /// Returns a hint for [`Self::find_with_hint`].
    #[inline(always)]
    pub fn guess_entry(&self, hash: u32) -> u32 {
        self.index.guess_entry(hash)
    }

    #[inline(always)]
    pub fn prefetch_entry(&self, index: u32) {
        prefetch(self.get(index));
    }

    #[inline(always)]
    pub fn find_with_hint(&self, key: &FlowKey, hash: u32, hint: u32, now: u64) -> Option<u32> {
        let entry = self.get(hint);
        if entry.key == *key && entry.expiry > now { Some(hint) } else { self.find(key, hash, now) }
    }

    /// Returns the index of the unexpired entry with `key`.
    #[inline]
    pub fn find(&self, key: &FlowKey, hash: u32, now: u64) -> Option<u32> {
        self.find_any(key, hash).filter(|&index| self.get(index).expiry > now)
    }

    #[inline]
    pub(super) fn find_any(&self, key: &FlowKey, hash: u32) -> Option<u32> {
        self.index.find(hash, |index| self.get(index).key == *key)
    }

    /// Whether any entry may have another tag than `nic_tag`.
    #[inline(always)]
    pub fn may_span_nics(&self, nic_tag: u32) -> bool {
        (nic_tag != 0) | !self.nic_tags.is_empty()
    }

    /// Yields every tag that an entry may have.
    pub(super) fn iter_nic_tags(&self) -> impl Iterator<Item = u32> {
        [0].into_iter().chain(self.nic_tags.iter().copied())
    }

    /// Returns the entries, also expired ones, that have `key` on any NIC.
    pub(super) fn find_on_all_nics(&self, key: FlowKey) -> impl Iterator<Item = u32> {
        let keys = self.iter_nic_tags().map(move |nic_tag| key.with_nic_tag(nic_tag));
        keys.filter_map(|key| self.find_any(&key, self.hash_key(&key)))
    }

    /// Returns the unexpired entries that have `key` on any NIC.
    pub fn find_live_entries(&self, key: FlowKey, now: u64) -> impl Iterator<Item = u32> {
        self.find_on_all_nics(key).filter(move |&index| self.get(index).expiry > now)
    }

    /// Gives `key`, which has no unexpired entry, the entry of its connection from release 0.2, whose keys have no NIC.
    #[inline(always)]
    pub fn adopt_entry(&mut self, key: &FlowKey, now: u64) -> Option<u32> {
        (self.has_legacy_entries && key.get_nic_tag() != 0).then(|| self.move_legacy_entry(*key, now))?
    }

    #[cold]
    fn move_legacy_entry(&mut self, key: FlowKey, now: u64) -> Option<u32> {
        let legacy_key = key.with_nic_tag(0);
        let [hash, legacy_hash] = [key, legacy_key].map(|key| self.hash_key(&key));
        let index = self.find(&legacy_key, legacy_hash, now).filter(|&index| self.get(index).flags & HAS_NIC == 0)?;
        if let Some(expired_index) = self.find_any(&key, hash) {
            self.remove(expired_index);
        }
        if self.get(index).flags & EXPORTED != 0 {
            self.removals.push(self.describe_removal(index));
        }
        self.index.remove(legacy_hash, index);
        // The NIC may have other policies than the primary one.
        self.update_entry(index, |entry| (entry.key.transport, entry.generation) = (key.transport, 0));
        self.index.insert(hash, index);
        self.nic_tags.insert(key.get_nic_tag());
        Some(index)
    }

    /// Returns the end of the indexes that have ever had an entry.
    pub fn get_used_count(&self) -> u32 {
        self.used_count
    }

    #[inline(always)]
    pub fn get(&self, index: u32) -> &Entry {
        &self.entries[index as usize]
    }

    #[inline(always)]
    pub fn get_mut(&mut self, index: u32) -> &mut Entry {
        &mut self.entries[index as usize]
    }

    /// Advances the connection's state for a forwarded packet.
    #[inline(always)]
    pub fn record_packet(&mut self, index: u32, flow: &Flow, direction: Direction, now: u64) {
        if flow.tcp_flags & SYN != 0 && direction == Direction::Egress {
            self.record_local_syn(index, flow, now);
        }
        let entry = &mut self.entries[index as usize];
        let (previous_sequence, previous_acknowledged) = (entry.next_sequence, entry.acknowledged);
        let flags = entry.advance_state(flow, direction, now, &self.timeouts);
        if flags != entry.flags {
            self.change_flags(index, flags, now);
            if self.late_gap.is_some() {
                self.remember_closure(index);
            }
        } else if flags & (RESET | EXPORTED) == 0 {
            entry.expiry = now + self.timeouts.get_timeout(entry);
        } else if flags & RESET == 0 {
            let expiry = now + self.timeouts.get_timeout(entry);
            if expiry > entry.expiry {
                entry.expiry = expiry + self.timeouts.get_expiry_slack(entry);
            } else if (entry.next_sequence, entry.acknowledged) == (previous_sequence, previous_acknowledged)
                || entry.key.get_protocol() != protocol::TCP
            {
                return;
            }
            self.refreshed.set(index, true);
        } else if flags & EXPORTED != 0 && entry.acknowledged != previous_acknowledged {
            // A further RST has changed which segments of the VM restore the entry.
            self.refreshed.set(index, true);
        }
    }

    /// A SYN or SYN-ACK of the VM starts a connection, also in an entry whose end the port has missed.
    #[inline(never)]
    fn record_local_syn(&mut self, index: u32, flow: &Flow, now: u64) {
        self.local_handshakes.record_segment(flow, now);
        self.keep_pin(index);
        self.entries.get_stamps_mut()[index as usize] = self.create_stamp(now);
        self.changed.set(index, true);
    }

    #[cold]
    fn remember_closure(&mut self, index: u32) {
        let entry = &self.entries[index as usize];
        if entry.is_closed() && entry.flags & ESTABLISHED != 0 && self.closed_keys.len() < MAX_CLOSED_KEYS {
            self.closed_keys.insert(entry.key);
        }
    }

    /// Also restarts the timeout.
    #[inline]
    pub(super) fn change_flags(&mut self, index: u32, flags: u8, now: u64) {
        let timeouts = self.timeouts;
        self.update_entry(index, |entry| {
            entry.set_flags(flags);
            entry.expiry = now + timeouts.get_timeout(entry);
        });
    }

    /// As [`Self::update_entry`], for a change that is no packet: the entry keeps its idle time under its new timeout.
    pub(super) fn update_entry_state(&mut self, index: u32, update: impl FnOnce(&mut Entry)) {
        let timeouts = self.timeouts;
        self.update_entry(index, |entry| {
            let previous_timeout = timeouts.get_timeout(entry);
            update(entry);
            entry.expiry = (entry.expiry + timeouts.get_timeout(entry)).saturating_sub(previous_timeout).max(1);
        });
    }

    /// Every change of an entry's state flags goes through here.
    #[inline]
    pub(super) fn update_entry(&mut self, index: u32, update: impl FnOnce(&mut Entry)) {
        let was_protected = self.get(index).is_inbound_stream() && self.protected_streams.contains(index);
        self.set_evictable(index, false);
        self.former_tenant_count -= u64::from(self.get(index).has_former_tenant());
        update(self.get_mut(index));
        self.former_tenant_count += u64::from(self.get(index).has_former_tenant());
        match was_protected && self.get(index).is_inbound_stream() {
            true => self.protected_streams.set(index, true),
            false => self.set_evictable(index, true),
        }
        self.changed.set(index, true);
    }

    /// Adds the entry to the set of its eviction class, if it has one, or removes it.
    #[inline(always)]
    fn set_evictable(&mut self, index: u32, is_member: bool) {
        if let Some(class) = self.get(index).get_eviction_class() {
            self.evictable[class as usize].set(index, is_member);
        } else if self.get(index).is_inbound_stream() {
            // Inbound streams get at most half of the room that the other unevictable entries leave.
            let room = self.limit - self.get_entry_count() + self.count_evictable();
            let is_protected = self.protected_streams.get_count() <= room;
            self.protected_streams.set(index, is_member && is_protected);
            self.evictable[EvictionClass::ExcessStream as usize].set(index, is_member && !is_protected);
        }
    }

    #[inline]
    pub(super) fn count_evictable(&self) -> usize {
        self.evictable.iter().map(Bitmap::get_count).sum()
    }

    /// Whether a SYN with the key of the revoked entry at `index` starts another connection.
    pub fn is_replaceable(&self, index: u32, now: u64) -> bool {
        // An outdated entry may be of a connection that has long ended elsewhere.
        self.get(index).is_outdated() || self.timeouts.is_idle_tcp(self.get(index), now)
    }

    /// Creates the entry of a connection's first packet, replacing an expired, closed or revoked one. Returns the
    /// existing entry of an open connection unchanged, or `None` if the table is full.
    #[inline]
    pub fn open(&mut self, flow: &Flow, hash: u32, direction: Direction, now: u64) -> Option<u32> {
        if let Some(index) = self.find_any(&flow.key, hash) {
            let entry = self.get(index);
            if entry.expiry > now && !entry.is_closed() && !entry.is_revoked() {
                return Some(index);
            }
            self.remove(index);
        }
        let mut entry = Entry::new(flow.key, HAS_NIC | if direction == Direction::Egress { EGRESS_ORIGIN } else { 0 });
        if flow.key.get_protocol() == protocol::TCP {
            entry.start_handshake(flow, direction);
        }
        entry.expiry = now + self.timeouts.get_timeout(&entry);
        let stamp = self.create_stamp(now);
        let index = self.insert(entry, stamp, hash, now)?;
        self.created_count += 1;
        Some(index)
    }

    /// The table must have no entry with the same key.
    #[inline(always)]
    pub(super) fn insert(&mut self, entry: Entry, stamp: Stamp, hash: u32, now: u64) -> Option<u32> {
        let index = self.allocate(now)?;
        self.entries.get_stamps_mut()[index as usize] = stamp;
        self.get_mut(index).replace_with(entry);
        self.former_tenant_count += u64::from(entry.has_former_tenant());
        self.index.insert(hash, index);
        if entry.key.get_nic_tag() != 0 {
            self.nic_tags.insert(entry.key.get_nic_tag());
        }
        self.set_evictable(index, true);
        self.changed.set(index, true);
        Some(index)
    }

    #[inline]
    pub(super) fn remove(&mut self, index: u32) {
        self.release_slot(index);
        self.keep_pin(index);
        self.index.remove(self.hash_key(&self.get(index).key), index);
        let entry = &mut self.entries[index as usize];
        entry.expiry = 0;
        self.former_tenant_count -= u64::from(entry.has_former_tenant());
        if entry.flags & EXPORTED != 0 {
            self.refreshed.set(index, false);
            self.removals.push(self.describe_removal(index));
        }
        self.changed.set(index, false);
        self.set_evictable(index, false);
        self.free_indexes.push(index);
    }

    #[inline]
    fn allocate(&mut self, now: u64) -> Option<u32> {
        if self.free_indexes.is_empty() && !self.keeps_expired_flows {
            self.sweep(SWEEP_STEP, now);
        }
        if self.free_indexes.is_empty() {
            if self.get_entry_count() < self.limit {
                return Some(self.append());
            }
            self.evict(now);
        }
        self.free_indexes.pop()
    }

    /// Returns `None` only after an import of ranges with ports that their protocol lacks.
    pub(super) fn allocate_slot(&mut self) -> Option<u32> {
        self.free_slots.pop().or_else(|| {
            let index = (self.slot_indexes.len() < MAX_SLOTS).then(|| self.append())?;
            self.slot_indexes.push(index);
            Some(index)
        })
    }

    pub(super) fn write_slot(&mut self, index: u32, slot: Slot) {
        *self.get_mut(index) = bytemuck::cast(slot);
        self.changed_slots.set(index, true);
    }

    fn append(&mut self) -> u32 {
        let index = self.used_count;
        self.reserve(self.get_entry_count() + 1);
        self.entries.grow_to(index as usize + 1);
        self.changed.grow_to(index);
        self.changed_slots.grow_to(index);
        self.refreshed.grow_to(index);
        self.protected_streams.grow_to(index);
        self.evictable.iter_mut().for_each(|set| set.grow_to(index));
        self.used_count += 1;
        index
    }

    /// Makes the hash index large enough for `entry_count` entries.
    #[inline]
    pub(super) fn reserve(&mut self, entry_count: usize) {
        let entry_count = entry_count.min(self.limit);
        if entry_count > self.index.get_capacity() {
            self.index = HashIndex::with_capacity(entry_count, entry_count > MAX_SMALL_PAGE_ENTRIES);
            for (entry, index) in self.entries.iter().zip(0..self.used_count).filter(|(entry, _)| entry.expiry != 0) {
                self.index.insert(self.hash_key(&entry.key), index);
            }
        }
    }

    pub(super) fn mark_former_tenant(&mut self) {
        for index in 0..self.used_count {
            if self.get(index).expiry != 0 {
                self.get_mut(index).attributes |= FORMER_TENANT;
                self.changed.set(index, true);
            }
        }
        self.former_tenant_count = self.get_entry_count() as u64;
    }

    /// Makes every entry unjudged.
    pub fn clear_generations(&mut self) {
        self.flush_slots();
        self.entries[..self.used_count as usize].iter_mut().for_each(|entry| entry.generation = 0);
    }
}
