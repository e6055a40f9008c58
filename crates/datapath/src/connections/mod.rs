//! The connection table of one VM.

mod bitmap;
mod bloom_filter;
mod entry;
mod entry_array;
mod evicted;
mod index;
pub(crate) mod lost_rules;
mod revocations;
mod saved_rules;
mod store;
mod tcp;
mod transfer;

use std::io::{self, Read, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;
use std::{fmt, fs};

use az::SaturatingAs;
use bloom_filter::FilterBlock;
use bytes::Bytes;
pub(crate) use entry::Entry;
use entry::{OriginCertainty, Timeouts};
use epochwall_policy::{ChangeSummary, Direction, Id, PacketHeader, PortBlocks, RuleSet};
use evicted::{FlowRange, RULE_VERSION};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use saved_rules::RuleFragment;
pub(crate) use store::ConnectionStore;
use transfer::TableContent;
pub use transfer::{ImportError, decode_notice, encode_notice};

use crate::clock::{read_clock, to_milliseconds};
use crate::filter::{EarlierRules, RuleVersion, SavedFilterState, VmState};
use crate::flow::{FlowKey, to_bits};
use crate::{ConnectionConfig, DropRecord, Gate, VmCounters};

/// Raise this with any change after which [`ConnectionTable::import_file`] would misread an earlier release's file.
pub const TABLE_FILE_VERSION: u32 = 1;
/// An empty file which says that its directory has every entry of every table. A table that falls back to private memory
/// removes it, which needs no free space.
pub const TABLE_MARKER_NAME: &str = "in-use";
/// The entries that [`ConnectionTable::import_file`] merges under one lock.
const FILE_CHUNK_LENGTH: usize = 2048;

/// The connections and statistics of one VM in one epoch. Any thread may call its methods while workers run.
///
/// A worker takes the lock once per batch. The other methods hold it for at most one chunk.
pub struct ConnectionTable {
    config: ConnectionConfig,
    /// Absent until the first packet or import.
    state: Mutex<Option<Box<VmState>>>,
    /// Locked after `state`.
    file_path: Mutex<Option<PathBuf>>,
    /// In milliseconds of the clock. Until then, entries from another host are missing.
    delivery_deadline: AtomicU64,
    /// In milliseconds of the clock. That host has forwarded nothing since then.
    fence_time: AtomicU64,
    has_earlier_epoch: AtomicBool,
    is_released: AtomicBool,
    /// Locked after `state`.
    lost_rules: Mutex<lost_rules::LostRules>,
    /// Locked after `state`.
    earlier_rules: Mutex<EarlierRules>,
    /// The versions that another process has saved in the table. Locked after `state`.
    imported_rules: Mutex<EarlierRules>,
}

impl ConnectionTable {
    pub(crate) fn new(config: ConnectionConfig) -> Self {
        let (state, file_path, delivery_deadline, has_earlier_epoch, earlier_rules) = Default::default();
        Self {
            config,
            state,
            file_path,
            delivery_deadline,
            fence_time: AtomicU64::new(u64::MAX),
            has_earlier_epoch,
            is_released: AtomicBool::new(false),
            lost_rules: Mutex::default(),
            earlier_rules,
            imported_rules: Mutex::default(),
        }
    }

    #[inline]
    pub(crate) fn lock(&self) -> MappedMutexGuard<'_, VmState> {
        MutexGuard::map(self.state.lock(), |state| {
            &mut **state.get_or_insert_with(|| Box::new(VmState::new(&self.config, self.file_path.lock().as_deref())))
        })
    }

    /// Returns `None` for an unused table. Hands the lock to a waiting worker afterwards.
    fn access_state<T>(&self, access: impl FnOnce(&mut VmState) -> T) -> Option<T> {
        let mut guard = self.state.lock();
        let result = guard.as_deref_mut().map(access);
        MutexGuard::unlock_fair(guard);
        result
    }

    /// Returns every connection, in chunks of at most 64 KiB.
    pub fn export_all(&self) -> Vec<Bytes> {
        self.access_state(|state| state.connections.mark_all_changed());
        self.export_changes()
    }

    /// Returns the connections that changed since the last export, or all of them if there was none.
    pub fn export_changes(&self) -> Vec<Bytes> {
        let (mut cursor, now) = (transfer::ExportCursor::default(), to_milliseconds(read_clock()));
        let is_incomplete = self.is_incomplete(now);
        let export_chunk =
            || self.access_state(|state| state.connections.export_chunk(&mut cursor, is_incomplete, now)).flatten();
        std::iter::from_fn(export_chunk).map(Bytes::from).collect()
    }

    /// Returns the state that a successor on this host needs besides the connections, or `None` for an unused table.
    pub fn export_filter_state(&self) -> Option<SavedFilterState> {
        self.access_state(|state| state.save_filter_state(to_milliseconds(read_clock())))
    }

    /// Call this before the first packet. An imported datagram is judged again before its next fragment passes.
    pub fn import_filter_state(&self, saved: SavedFilterState) {
        self.lock().restore_filter_state(saved);
    }

    /// Completes when so many connections have changed since the last export that the next one should not wait.
    /// Only the latest caller is woken.
    pub async fn wait_for_backlog(&self) {
        std::future::poll_fn(|context| self.lock().connections.poll_backlog(context)).await
    }

    /// Merges one exported chunk, also after the gate has opened. Import chunks in the order of their export.
    ///
    /// An imported connection is judged under this host's rules before any of its packets passes.
    pub fn import(&self, chunk: &[u8]) -> Result<(), ImportError> {
        let content = transfer::decode_chunk(chunk, to_milliseconds(read_clock()))?;
        self.lock().connections.inherit_removals(&content.records);
        self.import_content(content)
    }

    /// Call this when the VM changes its tenant. The present entries then count in [`VmCounters::former_tenant_connections`].
    pub fn mark_former_tenant(&self) {
        self.access_state(|state| state.connections.mark_former_tenant());
    }

    /// Call this if an earlier process has sent the entries to another host, which must then learn of their removal.
    pub fn mark_all_exported(&self) {
        self.access_state(|state| state.connections.mark_all_exported());
    }

    /// As [`Self::import`], for a chunk of another host. That host's handoff does not confirm its uncertain origins.
    /// If `has_former_tenant` is set, the chunk's entries are marked as by [`Self::mark_former_tenant`].
    pub fn import_from_peer(&self, chunk: &[u8], has_former_tenant: bool) -> Result<(), ImportError> {
        let mut content = transfer::decode_chunk(chunk, to_milliseconds(read_clock()))?;
        content.fragments.iter_mut().for_each(RuleFragment::clear_covered_revision);
        content.records.iter_mut().for_each(transfer::Record::inherit_uncertainty);
        content.records.iter_mut().for_each(|record| record.has_former_tenant |= has_former_tenant);
        self.import_content(content)
    }

    /// Call this when the table passes to another epoch, which admits no delivery for the previous one. The origins that
    /// are uncertain now stay so, whatever [`Self::set_delivery_deadline`] says later.
    pub fn abandon_delivery(&self) {
        self.has_earlier_epoch.store(true, Ordering::Relaxed);
        self.access_state(|VmState { connections, .. }| {
            connections.resolve_pending_origins(OriginCertainty::Inherited, 0, 0);
            connections.closed_keys.clear();
        });
    }

    /// Says that the VM had a table until `time`, whose entries are lost. Until they would have expired, new flows are treated as
    /// under [`Self::set_delivery_deadline`], and nothing confirms their origins.
    pub fn record_loss(&self, time: Duration) {
        self.lock().connections.record_loss(to_milliseconds(time), to_milliseconds(read_clock()));
    }

    /// Says whether a host that already forwards may await this table. An import then keeps the expired flows that do not show
    /// their origin: that host may have taken a reply in one for a first packet.
    pub fn set_released(&self, is_released: bool) {
        self.is_released.store(is_released, Ordering::Relaxed);
    }

    /// Whether the table has passed from one epoch to another on this host.
    pub fn has_earlier_epoch(&self) -> bool {
        self.has_earlier_epoch.load(Ordering::Relaxed)
    }

    /// Call this if another host may have forwarded since this one. Its records then replace each entry that has no packet
    /// in between.
    pub fn mark_entries_outdated(&self) {
        self.access_state(|state| state.connections.mark_all_moved());
    }

    /// Says until when the VM's previous host may still deliver entries, or with `None` that all have been imported.
    ///
    /// Only TCP and ICMP echoes show which side has opened a flow. Another flow that starts before `deadline`, and that
    /// the rules would let either side open, passes only while they allow both. Its record or `None` ends that.
    pub fn set_delivery_deadline(&self, deadline: Option<Duration>) {
        self.delivery_deadline.store(deadline.map_or(0, |time| time.as_millis().saturating_as()), Ordering::Relaxed);
        if deadline.is_none() {
            // The table's records have corrected every origin that was wrong.
            let now = to_milliseconds(read_clock());
            let delay = now.saturating_sub(self.fence_time.load(Ordering::Relaxed));
            self.access_state(|state| state.connections.resolve_pending_origins(OriginCertainty::Certain, delay, now));
        } else {
            // A later process finds the deadline only with the table's file, so an unused table needs one too.
            drop(self.lock());
        }
        self.free_delivery_state();
    }

    /// Says that the VM's previous host has forwarded nothing since `time`, so that its entries have been idle since then.
    pub fn set_fence_time(&self, time: Duration) {
        self.fence_time.store(time.as_millis().saturating_as(), Ordering::Relaxed);
    }

    /// Adds a rule version under which the VM's previous host may have opened connections.
    /// Until that host's entries arrive, a packet is dropped if it may be a reply in such a connection that is now denied.
    pub fn add_earlier_rules(&self, gate: Gate) {
        // A gate that referred to this table would keep it alive.
        let gate = Gate { connections: Arc::new(Self::new(self.config)), ..gate };
        self.earlier_rules.lock().add_version(gate);
    }

    /// Keeps the `rules` of `version` with the entries until the table is complete. A table that imports them treats them as
    /// in [`Self::add_earlier_rules`]. If they are `None` or do not fit, it assumes that they allowed every connection to `ports`,
    /// unless it gets `version` here too.
    pub fn save_rules(&self, version: u64, ports: PortBlocks, rules: Option<RuleVersion>) {
        self.lock().connections.save_version(version, ports, rules.as_ref());
    }

    /// Keeps `summary` with the entries until the table is complete. Call this before a gate gets one of its changes.
    /// Without any summary, a missing version counts for all of its ports.
    pub fn record_changes(&self, summary: ChangeSummary) {
        self.lock().connections.record_changes(summary);
    }

    /// Call this before a process's first [`Self::record_changes`] if the VM's first `version` in it is from after the
    /// staging. The changes that no earlier process has recorded are unknown. No other host has forwarded under a version
    /// after `fence_revision`.
    pub fn resume_changes(&self, version: u64, fence_revision: u64) {
        self.lock().connections.resume_changes(version, fence_revision);
    }

    /// Call this before a gate opens if every entry has arrived, and [`Self::set_delivery_deadline`] says so only later.
    pub fn clear_saved_rules(&self) {
        if self.delivery_deadline.load(Ordering::Relaxed) != 0 {
            self.access_state(|state| state.connections.clear_saved_versions());
        }
    }

    /// Frees what the table keeps for a late delivery, if it awaits none.
    pub fn free_delivery_state(&self) {
        if !self.is_incomplete(to_milliseconds(read_clock())) {
            let closed_keys = self.access_state(|state| {
                state.connections.clear_saved_versions();
                std::mem::take(&mut state.connections.closed_keys)
            });
            let rules = [&self.earlier_rules, &self.imported_rules].map(|rules| std::mem::take(&mut *rules.lock()));
            drop((closed_keys, rules));
        }
    }

    /// Whether the VM's previous host may have an unexpired entry with `key` and `origin` from an earlier rule version.
    pub(crate) fn may_lack_entry(&self, store: &ConnectionStore, key: &FlowKey, origin: Direction, now: u64) -> bool {
        let idle_time = now.saturating_sub(self.fence_time.load(Ordering::Relaxed));
        idle_time < Timeouts::new(&self.config).get_longest_lifetime(key)
            && (store.may_missing_version_allow(key, origin)
                || [&self.earlier_rules, &self.imported_rules]
                    .iter()
                    .any(|rules| rules.lock().has_allowed(key, origin)))
    }

    #[inline]
    pub(crate) fn is_incomplete(&self, now: u64) -> bool {
        now < self.delivery_deadline.load(Ordering::Relaxed)
    }

    /// Keeps the entries in a file at `path`, which must be in a tmpfs, or moves the file there. `None` removes the file.
    /// The file is created with the first packet or import, and only if the table has a path then.
    pub fn set_file_path(&self, path: Option<PathBuf>) {
        let mut current_path = self.file_path.lock();
        let result = match (&*current_path, &path) {
            // An unused table has no file, and must not leave an older one at `path` either.
            (Some(from), Some(to)) => fs::rename(from, to).or_else(|_| fs::remove_file(to)),
            (Some(from), None) => fs::remove_file(from),
            (None, _) => Ok(()),
        };
        if let Some(error) = result.err().filter(|error| error.kind() != io::ErrorKind::NotFound) {
            tracing::warn!(path = ?current_path, %error, "cannot rename or remove the file of a connection table");
        }
        *current_path = path;
    }

    /// Whether the table has, or can get, entries that are not in its file.
    pub fn uses_private_memory(&self) -> bool {
        self.access_state(|state| !state.connections.entries.has_file()).unwrap_or(false)
    }

    /// Writes what [`Self::import_file`] reads. No worker may use the table meanwhile.
    pub fn write_file(&self, mut file: impl Write) -> io::Result<()> {
        let write_entries = |VmState { connections, .. }: &mut VmState| {
            file.write_all(bytemuck::cast_slice(&connections.entries[..connections.used_count as usize]))
        };
        self.access_state(write_entries).unwrap_or(Ok(()))
    }

    /// Merges the file of a table whose process has ended, in this boot. As with [`Self::import`], each connection is
    /// judged again. Its timeout has continued meanwhile.
    pub fn import_file(&self, mut file: impl Read) -> io::Result<()> {
        let (mut bytes, mut result, is_released) = (Vec::new(), Ok(()), self.is_released.load(Ordering::Relaxed));
        while file.by_ref().take((FILE_CHUNK_LENGTH * size_of::<Entry>()) as u64).read_to_end(&mut bytes)? > 0 {
            let now = to_milliseconds(read_clock());
            let entries = bytes.chunks_exact(size_of::<Entry>()).map(bytemuck::pod_read_unaligned);
            let records: Vec<_> =
                entries.clone().filter_map(|entry| transfer::Record::from_entry(&entry, now, is_released)).collect();
            let ranges: Vec<_> = entries.clone().filter_map(|entry| FlowRange::from_slot(&entry)).collect();
            let blocks = entries.clone().filter_map(|entry| FilterBlock::from_slot(&entry)).collect();
            let fragments = entries.filter_map(|entry| RuleFragment::from_slot(&entry)).collect();
            result = result.and(self.import_content(TableContent { records, ranges, blocks, fragments }));
            bytes.clear();
        }
        result.map_err(io::Error::other)
    }

    fn import_content(
        &self,
        TableContent { records, ranges, blocks, fragments }: TableContent,
    ) -> Result<(), ImportError> {
        let mut state = self.lock();
        let VmState { connections, policies, .. } = &mut *state;
        let now = to_milliseconds(read_clock());
        connections.import_version(ranges.iter().find(|range| range.service == RULE_VERSION), now);
        blocks.into_iter().for_each(|block| connections.add_filter_block(block, now));
        ranges.into_iter().for_each(|range| connections.add_range(range, now));
        let versions = Vec::from_iter(fragments.into_iter().filter_map(|fragment| connections.add_fragment(fragment)));
        connections.keeps_expired_flows = self.is_released.load(Ordering::Relaxed);
        let result = connections.import_records(&records, now);
        connections.keeps_expired_flows = false;
        policies.reserve_rows(connections);
        MappedMutexGuard::unlock_fair(state);
        for gate in versions.iter().filter_map(|bytes| RuleVersion::decode_gate(bytes, Self::new(self.config))) {
            self.imported_rules.lock().add_version(gate);
        }
        result
    }

    /// Returns whether a connection whose first packet had `header` and direction `origin` decides every packet with its
    /// key, on any NIC. It does not if a SYN would replace it. `is_revoked` says whether the rules deny that first packet,
    /// and `version` is that of the gate.
    pub fn has_connection(&self, origin: Direction, header: &PacketHeader, is_revoked: bool, version: u64) -> bool {
        let PacketHeader { source, destination, protocol, source_port, destination_port } = *header;
        let addresses = [source, destination].map(to_bits);
        let key = FlowKey::new(origin, source.is_ipv6(), protocol, addresses, [source_port, destination_port]);
        let now = to_milliseconds(read_clock());
        let has_entry = |VmState { connections, .. }: &mut VmState| {
            let mut entries =
                connections.find_on_all_nics(key).filter(|&index| connections.get(index).expiry > now).peekable();
            if entries.peek().is_none() {
                let may_be_late = || self.is_incomplete(now) && self.may_lack_entry(connections, &key, origin, now);
                let may_be_evicted = connections.may_be_evicted(&key, origin, now)
                    && connections.may_be_revoked(&key, origin, version, now);
                return is_revoked
                    && (may_be_evicted || may_be_late() || self.may_have_lost_entry(connections, &key, origin, now));
            }
            entries.any(|index| {
                let entry = connections.get(index);
                let is_replaceable = entry.is_closed() || is_revoked && connections.is_replaceable(index, now);
                // An uncertain entry passes only what each direction's own rule allows.
                if entry.is_origin_uncertain() { is_revoked } else { entry.get_origin() == origin && !is_replaceable }
            })
        };
        self.access_state(has_entry).unwrap_or(false)
    }

    pub fn get_counters(&self) -> VmCounters {
        self.access_state(|state| state.get_counters()).unwrap_or_default()
    }

    /// Returns the id and hit count of each rule in `rules`, the current rules of `policy`, that has any hits.
    ///
    /// A hit is one decision: a new connection, or a packet that belongs to no tracked connection.
    pub fn get_rule_hits(&self, policy: &Id, rules: &RuleSet) -> Vec<(Id, u64)> {
        let hits = self.access_state(|state| state.policies.copy_hits(policy)).flatten();
        hits.map(|hits| hits.resolve_rules(rules)).unwrap_or_default()
    }

    /// Returns the most recent logged drops, oldest first.
    pub fn get_drop_log(&self) -> Vec<DropRecord> {
        self.access_state(|state| state.drop_log.copy_records()).unwrap_or_default()
    }
}

impl Drop for ConnectionTable {
    /// A file that could not be renamed or removed must not give a later process connections that have since ended.
    fn drop(&mut self) {
        if let (None, Some(state)) = (self.file_path.get_mut(), self.state.get_mut())
            && let Err(error) = state.connections.entries.clear_linked_file()
        {
            tracing::warn!(%error, "cannot empty the file of a dropped connection table");
        }
    }
}

impl fmt::Debug for ConnectionTable {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("ConnectionTable").finish_non_exhaustive()
    }
}
