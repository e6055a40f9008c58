//! One VM's entries: lookup, insertion, expiry and eviction. Times are milliseconds of the clock.

use std::collections::{BTreeSet, HashSet, VecDeque};
use std::path::Path;
use std::task::Waker;

use az::{Az, WrappingAs};
use epochwall_policy::{Direction, protocol};

use super::bitmap::Bitmap;
use super::bloom_filter::MAX_BLOCK_SLOTS;
use super::entry::{
    EGRESS_ORIGIN, ESTABLISHED, EXPORTED, Entry, EvictionClass, FORMER_TENANT, HAS_NIC, OriginCertainty, RESET,
    Timeouts,
};
use super::entry_array::EntryArray;
use super::evicted::{EvictedFlows, MAX_RANGE_SLOTS};
use super::index::HashIndex;
use super::revocations::Revocations;
use super::saved_rules::{MAX_FRAGMENT_SLOTS, SavedVersions, VersionHistory};
use crate::ConnectionConfig;
use crate::flow::{Flow, FlowKey, reverse_direction};
use crate::memory::prefetch;

/// The entries checked for expiry before the table grows by one.
const SWEEP_STEP: u32 = 2;
/// A table that is full of established entries is scanned for expired ones at most this often.
const FULL_SWEEP_INTERVAL: u64 = 1000;
/// How many entries ahead of a cursor their buckets are prefetched. The entries themselves are twice as far ahead.
const PREFETCH_DISTANCE: usize = 8;
/// The index of a larger table moves to huge pages. It must be a capacity of [`HashIndex`].
const MAX_SMALL_PAGE_ENTRIES: usize = 16_384;
/// The step of the search for revoked entries. It is a prime above any table's limit, so the search visits every entry
/// once. Neighbors tend to share a rule, and a linear search could spend many batches among permitted ones.
const REVOCATION_STRIDE: u64 = 2_654_435_761;
/// Excess streams yield to the other evictable entries until those have the table's limit divided by this.
const EVICTABLE_RESERVE_DIVISOR: usize = 16;
/// Bounds the memory of [`ConnectionStore::closed_keys`].
const MAX_CLOSED_KEYS: usize = 65_536;
const MAX_SLOTS: usize = MAX_RANGE_SLOTS + MAX_BLOCK_SLOTS + MAX_FRAGMENT_SLOTS;

/// An entry keeps its index for life, so bitmaps and export cursors stay valid while the table grows.
pub(crate) struct ConnectionStore {
    /// Has room for `limit` connections, and for the slots of `evicted_flows` and `saved_versions` among them.
    pub(super) entries: EntryArray,
    pub(super) limit: usize,
    /// The entries from this index on have never been used.
    pub(super) used_count: u32,
    free_indexes: Vec<u32>,
    index: HashIndex,
    /// Secret, so that a sender cannot choose colliding keys.
    seeds: [u64; 6],
    pub(super) timeouts: Timeouts,
    /// Indexed by [`EvictionClass`].
    evictable: [Bitmap; EvictionClass::COUNT],
    /// The inbound streams that are not [`EvictionClass::ExcessStream`].
    protected_streams: Bitmap,
    /// The entries that the next export must include.
    pub(super) changed: Bitmap,
    /// Exported entries with a newer expiry or sequence number. The next export has them last, and they never hasten it.
    pub(super) refreshed: Bitmap,
    /// Exported entries that were removed. Their copies could outlive them, and fill the other table.
    pub(super) removed_keys: Vec<FlowKey>,
    /// The latest exported removals of TCP entries, oldest first. A link that has failed may have lost them.
    pub(super) exported_removals: VecDeque<FlowKey>,
    /// Woken when the next export has become large.
    pub(super) export_waker: Option<Waker>,
    /// Of every additional NIC that has had an entry.
    nic_tags: BTreeSet<u32>,
    /// Whether an entry without [`HAS_NIC`] has been imported.
    pub(super) has_legacy_entries: bool,
    pub(super) evicted_flows: EvictedFlows,
    pub(super) revocations: Revocations,
    pub(super) saved_versions: SavedVersions,
    pub(super) version_history: VersionHistory,
    /// The entries that serve as slots, including `free_slots`.
    slot_count: usize,
    pub(super) free_slots: Vec<u32>,
    /// Whether any entry may be [`OriginCertainty::Pending`].
    pub(super) has_uncertain_origins: bool,
    /// Set during an import into a table that is [released](super::ConnectionTable::set_released).
    pub(super) keeps_expired_flows: bool,
    /// Whether another host has yet to deliver entries, as of the current batch.
    pub is_incomplete: bool,
    /// The TCP connections that have closed meanwhile. That host's records must not revive them.
    pub(super) closed_keys: HashSet<FlowKey>,
    eviction_cursors: [u32; EvictionClass::COUNT],
    sweep_cursor: u32,
    next_full_sweep: u64,
    revocation_cursor: u32,
    /// The end of the indexes that the search for revoked entries visits, and how many are left. `None` until it starts.
    revocation_search: Option<(u32, u32)>,
    pub created_count: u64,
    pub evicted_count: u64,
    /// The number of entries with [`FORMER_TENANT`].
    pub former_tenant_count: u64,
}

impl ConnectionStore {
    /// The entries are in a new file at `path`, if there is one.
    pub fn new(config: &ConnectionConfig, path: Option<&Path>) -> Self {
        let limit = config.max_connections.max(1) as usize;
        Self {
            entries: EntryArray::new(limit + MAX_SLOTS, path),
            limit,
            used_count: 0,
            free_indexes: Vec::new(),
            index: HashIndex::with_capacity(0, false),
            seeds: rand::random(),
            timeouts: Timeouts::new(config),
            evictable: Default::default(),
            protected_streams: Bitmap::default(),
            is_incomplete: false,
            closed_keys: HashSet::new(),
            changed: Bitmap::default(),
            refreshed: Bitmap::default(),
            nic_tags: BTreeSet::new(),
            has_legacy_entries: false,
            evicted_flows: EvictedFlows::default(),
            revocations: Revocations::default(),
            saved_versions: SavedVersions::new(),
            version_history: VersionHistory::default(),
            slot_count: 0,
            free_slots: Vec::new(),
            has_uncertain_origins: false,
            keeps_expired_flows: false,
            removed_keys: Vec::new(),
            exported_removals: VecDeque::new(),
            export_waker: None,
            eviction_cursors: Default::default(),
            sweep_cursor: 0,
            next_full_sweep: 0,
            revocation_cursor: 0,
            revocation_search: Some((0, 0)),
            created_count: 0,
            evicted_count: 0,
            former_tenant_count: 0,
        }
    }

    /// Includes expired entries that have not been reclaimed.
    pub fn get_entry_count(&self) -> usize {
        self.used_count as usize - self.free_indexes.len() - self.slot_count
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

    /// Returns the entries, also expired ones, that have `key` on any NIC.
    pub(super) fn find_on_all_nics(&self, key: FlowKey) -> impl Iterator<Item = u32> {
        let keys = [0].iter().chain(&self.nic_tags).map(move |&nic_tag| key.with_nic_tag(nic_tag));
        keys.filter_map(|key| self.find_any(&key, self.hash_key(&key)))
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
            self.removed_keys.push(legacy_key);
        }
        self.index.remove(legacy_hash, index);
        self.update_entry(index, |entry| entry.key.transport = key.transport);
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
        let entry = &mut self.entries[index as usize];
        let (previous_sequence, previous_acknowledged) = (entry.next_sequence, entry.acknowledged);
        let flags = entry.advance_state(flow, direction, now, &self.timeouts);
        if flags != entry.flags {
            self.change_flags(index, flags, now);
            if self.is_incomplete {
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
    fn count_evictable(&self) -> usize {
        self.evictable.iter().map(Bitmap::get_count).sum()
    }

    /// Whether a SYN with the key of the revoked entry at `index` starts another connection.
    pub fn is_replaceable(&self, index: u32, now: u64) -> bool {
        self.timeouts.is_idle_tcp(self.get(index), now)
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
        let index = self.insert(entry, hash, now)?;
        self.created_count += 1;
        if !flow.key.shows_origin() {
            self.create_version_slot();
        }
        Some(index)
    }

    /// The table must have no entry with the same key.
    #[inline(always)]
    pub(super) fn insert(&mut self, entry: Entry, hash: u32, now: u64) -> Option<u32> {
        let index = self.allocate(now)?;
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
        self.index.remove(self.hash_key(&self.get(index).key), index);
        let entry = &mut self.entries[index as usize];
        entry.expiry = 0;
        self.former_tenant_count -= u64::from(entry.has_former_tenant());
        if entry.flags & EXPORTED != 0 {
            self.refreshed.set(index, false);
            self.removed_keys.push(entry.key);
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
            (self.slot_count < MAX_SLOTS).then(|| {
                self.slot_count += 1;
                self.append()
            })
        })
    }

    pub(super) fn write_slot(&mut self, slot: u32, content: Entry) {
        *self.get_mut(slot) = content;
        self.changed.set(slot, true);
    }

    fn append(&mut self) -> u32 {
        let index = self.used_count;
        self.reserve(index as usize + 1);
        self.entries.grow_to(index as usize + 1);
        self.changed.grow_to(index);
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

    /// Frees the expired entries among the next `entry_count`.
    #[inline]
    fn sweep(&mut self, entry_count: u32, now: u64) {
        for _ in 0..entry_count.min(self.used_count) {
            self.sweep_cursor = if self.sweep_cursor + 1 < self.used_count { self.sweep_cursor + 1 } else { 0 };
            if let Some(upcoming) = self.entries.get(self.sweep_cursor as usize + 2 * PREFETCH_DISTANCE) {
                prefetch(upcoming);
            }
            if (1..=now).contains(&self.get(self.sweep_cursor).expiry) {
                self.remove(self.sweep_cursor);
            }
        }
    }

    /// Frees an entry of the largest eviction class, in rotation, or else the expired ones. A flood thus displaces
    /// its own entries. Excess streams count only while the other classes are below their reserve.
    #[inline]
    fn evict(&mut self, now: u64) {
        let stream_class = EvictionClass::ExcessStream as usize;
        let other_count = self.count_evictable() - self.evictable[stream_class].get_count();
        let has_reserve = other_count >= self.limit.div_ceil(EVICTABLE_RESERVE_DIVISOR);
        let classes = (0..EvictionClass::COUNT).rev().filter(|&class| class != stream_class || !has_reserve);
        let class = classes.max_by_key(|&class| self.evictable[class].get_count()).unwrap_or(0);
        let set = &self.evictable[class];
        if let Some(index) = set.find_from(self.eviction_cursors[class]).or_else(|| set.find_from(0)) {
            if let Some([later_entry, .., latest_entry]) =
                self.entries.get(index as usize + PREFETCH_DISTANCE..=index as usize + 2 * PREFETCH_DISTANCE)
            {
                prefetch(latest_entry);
                self.index.prefetch_bucket(self.hash_key(&later_entry.key));
            }
            self.eviction_cursors[class] = index + 1;
            self.evict_entry(index, now);
        } else if now >= self.next_full_sweep {
            self.next_full_sweep = now + FULL_SWEEP_INTERVAL;
            self.sweep(self.used_count, now);
        }
    }

    /// As [`Self::mark_origin_uncertain`], but no delivery of a table confirms the origin.
    pub fn mark_origin_unknown(&mut self, index: u32) {
        self.get_mut(index).set_origin_certainty(OriginCertainty::Inherited);
    }

    /// Call this when entries may have become revoked.
    pub fn restart_revocation_search(&mut self) {
        self.revocation_search = None;
    }

    /// Returns the next entry to check for revocation, while the table is full and short of evictable entries.
    #[inline]
    pub fn find_revocation_candidate(&mut self) -> Option<u32> {
        if self.get_entry_count() < self.limit || self.count_evictable() > self.limit / 2 {
            return None;
        }
        let (end, unsearched_count) = self.revocation_search.get_or_insert((self.used_count, self.used_count));
        while *unsearched_count > 0 {
            *unsearched_count -= 1;
            self.revocation_cursor =
                ((u64::from(self.revocation_cursor) + REVOCATION_STRIDE) % u64::from(*end)).az::<u32>();
            if self.entries[self.revocation_cursor as usize].expiry != 0 {
                return Some(self.revocation_cursor);
            }
        }
        None
    }

    #[inline]
    pub fn evict_entry(&mut self, index: u32, now: u64) {
        let entry = *self.get(index);
        self.record_eviction(&entry, now);
        self.evicted_count += 1;
        self.remove(index);
    }

    pub fn mark_origin_uncertain(&mut self, index: u32) {
        self.get_mut(index).set_origin_certainty(OriginCertainty::Pending);
        self.has_uncertain_origins = true;
    }

    /// Gives `certainty` to every entry that is [`OriginCertainty::Pending`], unless the other host may have forgotten
    /// its flow: by an eviction, the loss of its table, or an expiry in the `delay` since that host last forwarded.
    pub(super) fn resolve_pending_origins(&mut self, certainty: OriginCertainty, delay: u64, now: u64) {
        if std::mem::take(&mut self.has_uncertain_origins) {
            for index in 0..self.used_count {
                let entry = self.get(index);
                if entry.expiry != 0 && entry.get_origin_certainty() == OriginCertainty::Pending {
                    let may_be_forgotten = delay >= self.timeouts.get_timeout(&Entry::new(entry.key, 0))
                        || self.may_be_lost(&entry.key, now.saturating_sub(delay))
                        || self.may_be_evicted(&entry.key, reverse_direction(entry.get_origin()), now);
                    let entry = self.get_mut(index);
                    entry.set_origin_certainty(if may_be_forgotten { OriginCertainty::Inherited } else { certainty });
                    entry.generation = 0;
                    self.changed.set(index, true);
                }
            }
        }
    }

    pub(super) fn mark_former_tenant(&mut self) {
        for index in 0..self.used_count {
            if self.get(index).expiry != 0 {
                self.get_mut(index).timeout_class |= FORMER_TENANT;
                self.changed.set(index, true);
            }
        }
        self.former_tenant_count = self.get_entry_count() as u64;
    }

    /// Makes every entry unjudged.
    pub fn clear_generations(&mut self) {
        self.entries[..self.used_count as usize].iter_mut().for_each(|entry| entry.generation = 0);
    }
}
