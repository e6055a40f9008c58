//! The connection table of one VM.

mod adopted;
mod bitmap;
mod bloom_filter;
mod cached;
mod chunk;
mod earlier_rules;
mod entry;
mod entry_array;
mod evicted;
mod export;
mod file;
mod gaps;
mod index;
mod listing;
mod merge;
mod outdated;
mod pins;
mod reclaim;
mod released;
mod reopening;
mod slot;
mod store;
mod tcp;

use std::io::{self, Read, Seek, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;
use std::{fmt, fs};

use bytes::Bytes;
pub(crate) use cached::{SlotLink, convert_key};
pub use chunk::ImportError;
use chunk::TableContent;
use earlier_rules::EarlierRules;
pub(crate) use entry::{Entry, Origins};
use epochwall_flow_log::FlowQueue;
use epochwall_policy::{Direction, Id, PacketHeader, PortBitmap, RuleSet};
pub use file::TABLE_FILE_VERSION;
pub(crate) use gaps::Gap;
pub use gaps::LateGap;
pub use listing::ConnectionState;
pub(crate) use listing::EntryCopy;
use merge::Exporter;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
pub use pins::CopyHolder;
pub use released::{convert_to_released_chunk, decode_released_notice, encode_released_notice};
pub(crate) use store::ConnectionStore;

use crate::clock::{read_table_time, to_milliseconds};
use crate::filter::{FlowRecorder, SavedFilterState, VmState};
use crate::{ConnectionConfig, DropRecord, Gate, VmCounters};

/// The arguments of the last [`ConnectionTable::set_epoch`].
#[derive(Default)]
struct Binding {
    /// Zero before the first call.
    epoch: u64,
    late_gap: Option<LateGap>,
    has_earlier_epoch: bool,
    /// That of the last [`ConnectionTable::mark_outdated`], which is called first.
    marked_epoch: u64,
    /// See [`ConnectionTable::set_undecided_epoch`].
    undecided_epoch: Option<u64>,
}

/// The connections and statistics of one VM in one epoch. Any thread may call its methods while workers run.
///
/// A worker takes the lock once per batch. The other methods hold it for at most one chunk.
pub struct ConnectionTable {
    id: u64,
    config: ConnectionConfig,
    /// Absent until the first packet or import.
    state: Mutex<Option<Box<VmState>>>,
    /// Locked after `state`.
    file_path: Mutex<Option<PathBuf>>,
    /// Locked before `state`.
    binding: Mutex<Binding>,
    is_released: AtomicBool,
    /// Indexed by [`CopyHolder`]. A repeated [`Self::set_copy_holder`] thus waits for no worker.
    has_holder: [AtomicBool; 2],
    flow_queue: Option<FlowQueue>,
    import_count: AtomicU64,
}

/// Selects some connections of a table.
#[derive(Clone, Copy)]
pub struct ConnectionScope<'a> {
    /// One NIC and those that share its connections, or else any. `Some(None)` is the primary NIC.
    pub nic: Option<Option<&'a str>>,
    /// Whether the connections from before the VM's last change of tenant count.
    pub has_former_tenants: bool,
}

impl ConnectionTable {
    pub(crate) fn new(config: ConnectionConfig) -> Self {
        Self::with_flow_queue(config, None)
    }

    pub(crate) fn with_flow_queue(config: ConnectionConfig, flow_queue: Option<FlowQueue>) -> Self {
        let (state, file_path, binding, is_released, has_holder, import_count) = Default::default();
        Self {
            id: rand::random(),
            config,
            state,
            file_path,
            binding,
            is_released,
            has_holder,
            flow_queue,
            import_count,
        }
    }

    pub(crate) fn create_unused_table(&self) -> Self {
        Self::new(self.config)
    }

    #[inline]
    pub(crate) fn lock(&self) -> MappedMutexGuard<'_, VmState> {
        MutexGuard::map(self.state.lock(), |state| &mut **state.get_or_insert_with(|| self.create_state()))
    }

    #[cold]
    fn create_state(&self) -> Box<VmState> {
        let mut state = Box::new(VmState::new(&self.config, self.file_path.lock().as_deref()));
        state.flow_recorder = self.flow_queue.as_ref().map(|queue| FlowRecorder::new(queue.create_writer()));
        state
    }

    /// Says that the table has got entries without their first packets.
    pub(crate) fn count_import(&self) {
        self.import_count.fetch_add(1, Ordering::Relaxed);
    }

    /// Returns the number of calls of [`Self::count_import`].
    pub(crate) fn get_import_count(&self) -> u64 {
        self.import_count.load(Ordering::Relaxed)
    }

    /// Returns `None` for an unused table. Hands the lock to a waiting worker afterwards.
    pub(crate) fn access_state<T>(&self, access: impl FnOnce(&mut VmState) -> T) -> Option<T> {
        let mut guard = self.state.lock();
        let result = guard.as_deref_mut().map(access);
        MutexGuard::unlock_fair(guard);
        result
    }

    /// Returns every connection, in chunks of at most 64 KiB.
    pub fn export_all(&self) -> Vec<Bytes> {
        self.iter_all_chunks().collect()
    }

    /// Returns the connections that changed since the last export, or all of them if there was none.
    pub fn export_changes(&self) -> Vec<Bytes> {
        self.iter_changed_chunks().collect()
    }

    /// Like [`Self::export_all`], and exports each chunk only when it is requested.
    pub fn iter_all_chunks(&self) -> impl Iterator<Item = Bytes> {
        self.access_state(|state| state.connections.mark_all_changed());
        self.iter_changed_chunks()
    }

    /// The same for [`Self::export_changes`].
    pub fn iter_changed_chunks(&self) -> impl Iterator<Item = Bytes> {
        let now = read_table_time();
        self.collect_cached_activity(now);
        let mut round = self.access_state(|state| state.connections.start_export(now));
        let export_chunk = move || self.access_state(|state| state.connections.export_chunk(round.as_mut()?, now))?;
        std::iter::from_fn(export_chunk).map(Bytes::from)
    }

    /// Returns the state that a successor on this host needs besides the connections, or `None` for an unused table.
    pub fn export_filter_state(&self) -> Option<SavedFilterState> {
        self.access_state(|state| state.save_filter_state(read_table_time()))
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

    /// Merges one chunk of this host's previous process. Import chunks in the order of their export.
    ///
    /// An imported connection is judged under this host's rules before any of its packets passes.
    pub fn import(&self, chunk: &[u8]) -> Result<(), ImportError> {
        let now = read_table_time();
        let content = TableContent::decode_chunk(chunk, now)?;
        self.lock().connections.inherit_removals(&content.records);
        self.import_content(content, Exporter::EarlierProcess, now)
    }

    /// Call this when the VM changes its tenant. The present entries then count in [`VmCounters::former_tenant_connections`].
    pub fn mark_former_tenant(&self) {
        self.access_state(|state| {
            state.connections.mark_former_tenant();
            state.policies.clear_hits();
        });
    }

    /// Call this if an earlier process has shared the entries with `holder`, which must then learn of their removal.
    pub fn mark_all_exported(&self, holder: CopyHolder) {
        self.access_state(|state| state.connections.mark_all_exported());
        self.set_copy_holder(holder, true);
    }

    /// Says whether `holder` may forward with its copy of the entries. Until it no longer may, or has confirmed the removal
    /// of a TCP entry, no connection with that entry's key opens in the other direction.
    pub fn set_copy_holder(&self, holder: CopyHolder, is_present: bool) {
        if self.has_holder[holder as usize].swap(is_present, Ordering::Relaxed) != is_present {
            self.lock().connections.pins.set_holder(holder, is_present);
        }
    }

    /// Returns whether the target has yet to confirm any removal. Once it has merged the next export and all earlier ones
    /// of its link, call [`Self::finish_confirmation`].
    pub fn start_confirmation(&self) -> bool {
        self.access_state(|state| state.connections.pins.start_confirmation()).unwrap_or(false)
    }

    /// Says that the target has merged the removals before the last [`Self::start_confirmation`].
    pub fn finish_confirmation(&self) {
        self.access_state(|state| state.connections.pins.finish_confirmation());
    }

    /// As [`Self::import`], for a chunk that another host has sent for `epoch`, also after the gate has opened. One that cannot be read is a loss.
    /// If `has_former_tenant` is set, the chunk's entries are marked as by [`Self::mark_former_tenant`].
    pub fn import_from_peer(&self, chunk: &[u8], epoch: u64, has_former_tenant: bool) -> Result<(), ImportError> {
        let now = read_table_time();
        let mut content = TableContent::decode_chunk(chunk, now).inspect_err(|_| self.record_loss())?;
        if has_former_tenant {
            content.records.iter_mut().for_each(|record| record.attributes |= entry::FORMER_TENANT);
        }
        let binding = self.binding.lock();
        let newest_epoch = binding.epoch.max(binding.marked_epoch).max(binding.undecided_epoch.unwrap_or(0));
        let exporter = if epoch < newest_epoch { Exporter::EarlierPeer } else { Exporter::Peer };
        self.import_content(content, exporter, now)
    }

    /// Says that another host may have forwarded before `epoch` without this table's TCP entries, or without pinning them.
    /// They then need the rules of both directions, as do the TCP entries that a peer sends for an earlier epoch.
    pub fn mark_outdated(&self, epoch: u64) {
        let mut binding = self.binding.lock();
        binding.marked_epoch = epoch;
        self.access_state(|state| {
            state.connections.mark_outdated();
            state.connections.forget_earlier_rules(read_table_time());
        });
    }

    /// Says that the VM is released to `epoch`, from which an abort can return it. That host pins no entry that arrives here
    /// meanwhile, so those of earlier epochs are outdated.
    pub fn set_undecided_epoch(&self, epoch: Option<u64>) {
        self.binding.lock().undecided_epoch = epoch;
    }

    /// Says that the VM has flows which this table lacks, and which no host will deliver.
    pub fn record_loss(&self) {
        self.record_loss_at(Duration::from_millis(read_table_time()));
    }

    /// Like [`Self::record_loss`], for flows that have been idle since `time` of [`crate::read_clock`].
    pub fn record_loss_at(&self, time: Duration) {
        let connections = &mut self.lock().connections;
        connections.record_loss(to_milliseconds(time));
        connections.doubt_earlier_rules(read_table_time());
    }

    /// Like [`Self::record_loss_at`], for a new table whose guest most likely has no flows. No version before `revision` counts as
    /// having allowed a UDP flow, so the gap drops only what a later change has revoked.
    pub fn record_unlikely_loss(&self, time: Duration, revision: u64) {
        let (connections, now) = (&mut self.lock().connections, read_table_time());
        connections.record_loss(to_milliseconds(time));
        for origin in Direction::ALL {
            connections.add_earlier_rules(EarlierRules::new(revision, origin, &PortBitmap::default()), now);
        }
    }

    /// Says that the versions before `revision` may have allowed flows that no revocation record has.
    pub fn record_unknown_rules(&self, revision: u64) {
        let (connections, now) = (&mut self.lock().connections, read_table_time());
        for origin in Direction::ALL {
            connections.add_earlier_rules(EarlierRules::new(revision, origin, &PortBitmap::ALL), now);
        }
    }

    /// Says that the guest has stayed here from the gate of `epoch` until the restore whose history starts at `revision`. Its
    /// gaps then cover only the earlier flows that the rules of that gate can have allowed.
    pub fn confirm_restored_table(&self, epoch: u64, revision: u64) {
        self.access_state(|state| state.connections.confirm_closed_gate(epoch, revision, read_table_time()));
    }

    /// Call this with the table's gate before it closes.
    pub(crate) fn record_closing_gate(&self, gate: &Gate) {
        self.access_state(|state| {
            state.record_closing_gate(gate, read_table_time());
            state.interrupt_adoptions();
        });
    }

    /// Call this with the table's gate before it opens or changes, and after [`Self::set_epoch`].
    pub(crate) fn record_open_gate(&self, gate: &Gate) {
        let binding = self.binding.lock();
        if binding.late_gap.is_some() {
            self.lock().keep_first_gate(gate);
        }
        let may_have_moved = binding.late_gap.is_some() || binding.marked_epoch == gate.epoch;
        self.access_state(|state| {
            state.confirm_origins(gate);
            state.update_adoptions(gate, may_have_moved);
            state.follow_logging(gate);
        });
    }

    /// Gives each outdated TCP entry its origin back that `gate` shows not to have been reversed, before a change of the rules
    /// or a restart can hide that. Call this with the table's open gate after a late table has been imported.
    pub fn confirm_origins(&self, gate: &Gate) {
        self.access_state(|state| state.confirm_origins(gate));
    }

    /// Says that the table's gate has been open at `version`. A host that gets the next export and no later one then
    /// assumes missing entries only of that version and later ones.
    pub fn record_gate_version(&self, version: u64) {
        let connections = &mut self.lock().connections;
        if connections.late_gap.is_none() {
            connections.advance_complete_version(version);
        }
    }

    /// Makes the next export end with its checkpoint again. A receiver that has changed its epoch meanwhile needs that for the
    /// export's TCP entries.
    pub fn repeat_checkpoint(&self) {
        self.access_state(|state| state.connections.exported_version = 0);
    }

    /// Gives the table to `epoch`, and says whether another host has yet to deliver entries. `None` after a gap of the same
    /// epoch says that all of them have been imported.
    pub fn set_epoch(&self, epoch: u64, late_gap: Option<LateGap>) {
        let mut binding = self.binding.lock();
        let is_new_epoch = ![0, epoch].contains(&std::mem::replace(&mut binding.epoch, epoch));
        binding.has_earlier_epoch |= is_new_epoch;
        let previous_gap = std::mem::replace(&mut binding.late_gap, late_gap);
        if previous_gap == late_gap && !(is_new_epoch && late_gap.is_some()) {
            return;
        }
        let mut state = self.lock();
        let connections = &mut state.connections;
        if is_new_epoch {
            connections.abandon_delivery();
        }
        match late_gap {
            Some(_) => connections.late_gap = late_gap,
            None => connections.complete_delivery(read_table_time()),
        }
        state.release_first_gate();
    }

    /// Frees what the table keeps for a delivery whose deadline has passed.
    pub fn expire_late_gap(&self) {
        self.access_state(|state| {
            state.connections.expire_late_gap(read_table_time());
            state.release_first_gate();
        });
    }

    /// Says whether a host that already forwards may await this table. An import then keeps the expired flows that do not show
    /// their origin: that host may have taken a reply in one for a first packet.
    pub fn set_released(&self, is_released: bool) {
        self.is_released.store(is_released, Ordering::Relaxed);
    }

    /// Whether the table has passed from one epoch to another on this host.
    pub fn has_earlier_epoch(&self) -> bool {
        self.binding.lock().has_earlier_epoch
    }

    /// Keeps the table in a file at `path`, which must be in a tmpfs, or moves the file there. `None` removes the file.
    /// The file is empty until the first packet or import. A table that has had no path until then gets no file.
    pub fn set_file_path(&self, path: Option<PathBuf>) {
        let (state, mut current_path) = (self.state.lock(), self.file_path.lock());
        let result = match (&*current_path, &path) {
            // A table without a file must not leave an older one at `path`.
            (Some(from), Some(to)) => fs::rename(from, to).or_else(|_| fs::remove_file(to)),
            (Some(from), None) => fs::remove_file(from),
            (None, Some(to)) if state.is_none() => create_empty_file(to),
            (None, _) => Ok(()),
        };
        if let Some(error) = result.err().filter(|error| error.kind() != io::ErrorKind::NotFound) {
            tracing::warn!(from = ?current_path, to = ?path, %error, "cannot create, rename or remove the file of a connection table");
        }
        *current_path = path;
    }

    /// Writes what [`Self::import_file`] reads. No worker may use the table meanwhile.
    pub fn write_file(&self, file: impl Write) -> io::Result<()> {
        self.access_state(|state| state.connections.write_file(file)).unwrap_or(Ok(()))
    }

    /// Merges the file of a table whose process has ended, in this boot. As with [`Self::import`], each connection is
    /// judged again. Its timeout has continued meanwhile. A file that cannot be read whole is a loss.
    pub fn import_file(&self, file: impl Read + Seek) -> io::Result<()> {
        let mut result = Ok(());
        let import_part = |content, now| {
            result = result.clone().and(self.import_content(content, Exporter::EarlierProcess, now));
        };
        file::read_file(file, import_part).inspect_err(|_| self.record_loss())?;
        result.map_err(io::Error::other)
    }

    fn import_content(&self, content: TableContent, exporter: Exporter, now: u64) -> Result<(), ImportError> {
        let mut state = self.lock();
        let VmState { connections, policies, .. } = &mut *state;
        connections.keeps_expired_flows = self.is_released.load(Ordering::Relaxed);
        let result = connections.import_content(content, exporter, now);
        connections.keeps_expired_flows = false;
        policies.reserve_rows(connections);
        self.count_import();
        MappedMutexGuard::unlock_fair(state);
        result
    }

    /// Returns whether a connection whose first packet had `header` and direction `origin` decides every packet with its
    /// key, on any NIC. It does not if a SYN would replace it. `is_revoked` says whether the rules of `gate` deny that first packet.
    pub fn has_connection(&self, gate: &Gate, origin: Direction, header: &PacketHeader, is_revoked: bool) -> bool {
        self.has_connection_in(
            ConnectionScope { nic: None, has_former_tenants: true },
            gate,
            origin,
            header,
            is_revoked,
        )
    }

    /// As [`Self::has_connection`], among the connections of `scope`.
    pub fn has_connection_in(
        &self,
        scope: ConnectionScope<'_>,
        gate: &Gate,
        origin: Direction,
        header: &PacketHeader,
        is_revoked: bool,
    ) -> bool {
        self.access_state(|state| state.has_connection(gate, scope, origin, header, is_revoked, read_table_time()))
            .unwrap_or(false)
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

fn create_empty_file(path: &Path) -> io::Result<()> {
    let _ = fs::remove_file(path);
    fs::File::options().write(true).create_new(true).mode(0o600).open(path).map(drop)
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
