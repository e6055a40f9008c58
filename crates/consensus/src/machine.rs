//! The application's state machine, and its adapter to openraft.

use std::any::Any;
use std::io::{self, Read, Write};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};

use bytes::Bytes;
use futures_util::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, RaftSnapshotBuilder};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{OwnedMutexGuard, oneshot, watch};

use crate::retired_addresses::RetiredAddresses;
use crate::storage::{Log, SnapshotFile, SnapshotStore};
use crate::types::{Entry, LogId, Output, Snapshot, SnapshotMeta, StoredMembership, Types, get_compaction_bytes};

/// One call of [`StateMachine::apply`] ends with the entry that reaches this size.
const APPLY_BATCH_BYTES: u64 = 1 << 20;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CommittedEntry {
    pub term: u64,
    /// `None` for Raft's own entries.
    pub data: Option<Bytes>,
}

/// Serializes a captured state.
pub type SnapshotWriter = Box<dyn FnOnce(&mut dyn Write) -> io::Result<()> + Send>;

/// The methods are called one at a time, on a thread of their own, within the runtime that started the node.
pub trait StateMachine: Send + Sync + 'static {
    type Output: Send + 'static;

    /// The highest level of entries that this build can apply, as [`Consensus::list_members_below`](crate::Consensus::list_members_below) reads it.
    const FEATURE_LEVEL: u32 = 0;

    /// The size of the largest entry that [`Self::preview_entry`] receives.
    const MAX_PREVIEWED_BYTES: usize = 0;

    /// Shows an entry of the local log, committed or not, before the node opens a link. `position` counts from the restored
    /// snapshot, and includes Raft's own entries. No entry is applied until there is a leader.
    fn preview_entry(&self, _position: usize, _data: &[u8]) {}

    /// Returns whether the applied entries may revoke the certificate `serial`. Unlike the other methods, it may run at any time.
    fn is_certificate_revoked(&self, _serial: &str) -> bool {
        true
    }

    /// Precedes each call of `apply` and `restore_snapshot`. `term` is at least that of the leader that committed their entries.
    fn record_term(&self, _term: u64) {}

    /// Receives every entry once and in order, Raft's own included, and returns one output per entry.
    fn apply(&self, entries: Vec<CommittedEntry>) -> Vec<Self::Output>;

    /// Captures the state in constant time. The closure runs on another thread, concurrently with `apply`.
    fn capture_snapshot(&self) -> SnapshotWriter;

    /// Replaces the state. It is called before the first `apply`, and only with verified bytes.
    fn restore_snapshot(&self, reader: &mut dyn Read) -> io::Result<()>;
}

/// A [`StateMachine`] without its output type, so that the rest of the crate is not generic.
pub(crate) trait ErasedMachine: Send + Sync {
    fn is_certificate_revoked(&self, serial: &str) -> bool;
    fn record_term(&self, term: u64);
    fn apply(&self, entries: Vec<CommittedEntry>) -> Vec<Box<dyn Any + Send>>;
    fn capture_snapshot(&self) -> SnapshotWriter;
    fn restore_snapshot(&self, reader: &mut dyn Read) -> io::Result<()>;
}

impl<M: StateMachine> ErasedMachine for M {
    fn is_certificate_revoked(&self, serial: &str) -> bool {
        StateMachine::is_certificate_revoked(self, serial)
    }

    fn record_term(&self, term: u64) {
        StateMachine::record_term(self, term);
    }

    fn apply(&self, entries: Vec<CommittedEntry>) -> Vec<Box<dyn Any + Send>> {
        StateMachine::apply(self, entries).into_iter().map(|output| Box::new(output) as _).collect()
    }

    fn capture_snapshot(&self) -> SnapshotWriter {
        StateMachine::capture_snapshot(self)
    }

    fn restore_snapshot(&self, reader: &mut dyn Read) -> io::Result<()> {
        StateMachine::restore_snapshot(self, reader)
    }
}

pub(crate) fn load_committed_entry(entry: &Entry) -> io::Result<CommittedEntry> {
    let data = if let EntryPayload::Normal(data) = &entry.payload { Some(data.load()?) } else { None };
    Ok(CommittedEntry { term: entry.log_id.leader_id.term, data })
}

type Job = Box<dyn FnOnce() + Send>;

/// The state machine and its position in the log. It outlives Raft instances, of which a process can run several.
pub(crate) struct Applier {
    machine: Arc<dyn ErasedMachine>,
    runtime: Handle,
    /// To the thread that calls `machine`. One thread keeps the state's hot parts in one core's cache and one heap.
    jobs: mpsc::Sender<Job>,
    log: Log,
    snapshots: Arc<SnapshotStore>,
    membership: Mutex<StoredMembership>,
    pub retired_addresses: Mutex<RetiredAddresses>,
    pub last_applied: watch::Sender<Option<LogId>>,
    /// Compaction bytes applied since a snapshot was last captured or restored.
    pub bytes_since_snapshot: AtomicU64,
    /// Held by an adapter and by its running calls.
    adapter_lock: Arc<tokio::sync::Mutex<()>>,
}

impl Applier {
    /// Returns those of `serials` that no committed entry through `log_id` revokes, or none if that is unknown here.
    pub async fn list_unrevoked_serials(&self, mut serials: Vec<String>, log_id: Option<LogId>) -> Vec<String> {
        // The ids of committed entries ascend, so every one through `log_id` precedes a later id that is applied.
        if *self.last_applied.borrow() < log_id {
            return Vec::new();
        }
        let machine = Arc::clone(&self.machine);
        let filter_serials = move || {
            serials.retain(|serial| !machine.is_certificate_revoked(serial));
            serials
        };
        self.runtime.spawn_blocking(filter_serials).await.unwrap_or_default()
    }

    fn set_membership(&self, new: StoredMembership) {
        let mut membership = self.membership.lock();
        self.retired_addresses.lock().record_change(membership.membership(), new.membership());
        *membership = new;
    }

    pub fn new(
        machine: Arc<dyn ErasedMachine>,
        runtime: Handle,
        log: Log,
        snapshots: Arc<SnapshotStore>,
    ) -> io::Result<Self> {
        let ((jobs, job_receiver), thread_runtime) = (mpsc::channel::<Job>(), runtime.clone());
        std::thread::Builder::new().name("raft-apply".to_owned()).spawn(move || {
            let _context = thread_runtime.enter();
            // A panic drops the job's sender, which fails its caller.
            job_receiver.into_iter().for_each(|job| drop(catch_unwind(AssertUnwindSafe(job))));
        })?;
        Ok(Self {
            machine,
            runtime,
            jobs,
            retired_addresses: Mutex::default(),
            log,
            snapshots,
            membership: Mutex::default(),
            last_applied: watch::Sender::new(None),
            bytes_since_snapshot: AtomicU64::new(0),
            adapter_lock: Arc::default(),
        })
    }

    /// Waits until the previous adapter is dropped and its calls have returned.
    pub async fn create_adapter(self: &Arc<Self>) -> MachineAdapter {
        let guard = Arc::new(Arc::clone(&self.adapter_lock).lock_owned().await);
        MachineAdapter { applier: Arc::clone(self), guard }
    }

    /// Raft saves a leader's vote before it applies what that leader has committed.
    fn report_term(&self) {
        let vote = *self.log.watch_vote().borrow();
        self.machine.record_term(vote.map_or(0, |vote| vote.leader_id.term));
    }

    pub fn restore_snapshot(&self, snapshot: &SnapshotFile) -> io::Result<()> {
        self.report_term();
        self.machine.restore_snapshot(&mut snapshot.create_state_reader())?;
        self.set_membership(snapshot.meta.last_membership.clone());
        self.bytes_since_snapshot.store(0, Ordering::Relaxed);
        self.last_applied.send_replace(snapshot.meta.last_log_id);
        Ok(())
    }

    fn apply_batch(&self, batch: Vec<EntryResponder<Types>>) -> io::Result<()> {
        let entries = batch.iter().map(|(entry, _)| load_committed_entry(entry)).collect::<io::Result<_>>()?;
        self.report_term();
        let outputs = self.machine.apply(entries);
        if outputs.len() != batch.len() {
            let message = format!("apply returned {} outputs for {} entries", outputs.len(), batch.len());
            return Err(io::Error::other(message));
        }
        let mut last_applied = None;
        for ((entry, responder), output) in batch.into_iter().zip(outputs) {
            if let Some(responder) = responder {
                responder.send(Output { value: Mutex::new(Some(output)) });
            }
            last_applied = Some(entry.log_id);
            self.bytes_since_snapshot.fetch_add(get_compaction_bytes(&entry), Ordering::Relaxed);
            if let EntryPayload::Membership(membership) = entry.payload {
                self.set_membership(StoredMembership::new(last_applied, membership));
            }
        }
        self.last_applied.send_replace(last_applied);
        Ok(())
    }

    fn get_position(&self) -> SnapshotMeta {
        SnapshotMeta { last_log_id: *self.last_applied.borrow(), last_membership: self.membership.lock().clone() }
    }
}

pub(crate) struct MachineAdapter {
    applier: Arc<Applier>,
    guard: Arc<OwnedMutexGuard<()>>,
}

impl MachineAdapter {
    async fn run_blocking<T: Send + 'static>(
        &self,
        function: impl FnOnce(&Applier) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (applier, guard) = (Arc::clone(&self.applier), Arc::clone(&self.guard));
        let (sender, result) = oneshot::channel();
        let job = move || {
            let result = function(&applier);
            drop((applier, guard));
            // The caller may have stopped waiting.
            let _ = sender.send(result);
        };
        // If that fails, it drops `sender`.
        let _ = self.applier.jobs.send(Box::new(job));
        result.await.map_err(|_| io::Error::other("the state machine has panicked"))?
    }
}

impl RaftStateMachine<Types> for MachineAdapter {
    type SnapshotData = SnapshotFile;
    type SnapshotBuilder = SnapshotBuilder;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        let position = self.applier.get_position();
        Ok((position.last_log_id, position.last_membership))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        loop {
            let (mut batch, mut batch_bytes) = (Vec::new(), 0);
            while batch_bytes < APPLY_BATCH_BYTES
                && let Some(item) = entries.try_next().await?
            {
                batch_bytes += get_compaction_bytes(&item.0);
                batch.push(item);
            }
            if !batch.is_empty() {
                self.run_blocking(|applier| applier.apply_batch(batch)).await?;
            }
            if batch_bytes < APPLY_BATCH_BYTES {
                return Ok(());
            }
        }
    }

    async fn get_snapshot_builder(&mut self) -> SnapshotBuilder {
        self.applier.bytes_since_snapshot.store(0, Ordering::Relaxed);
        let captured = self.run_blocking(|applier| Ok((applier.get_position(), applier.machine.capture_snapshot())));
        SnapshotBuilder { captured: Mutex::new(Some(captured.await)), applier: Arc::clone(&self.applier) }
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, snapshot: SnapshotFile) -> io::Result<()> {
        let last_log_id = meta.last_log_id;
        // The truncation of a conflicting tail must be durable before the snapshot is.
        self.applier.log.flush().await?;
        let install = move |applier: &Applier| {
            applier.snapshots.publish(&snapshot)?;
            applier.restore_snapshot(&snapshot)
        };
        self.run_blocking(install).await?;
        self.applier.log.record_snapshot(last_log_id).await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.applier.snapshots.get_current().map(Into::into))
    }
}

pub(crate) struct SnapshotBuilder {
    applier: Arc<Applier>,
    /// The mutex only provides `Sync`.
    captured: Mutex<Option<io::Result<(SnapshotMeta, SnapshotWriter)>>>,
}

impl RaftSnapshotBuilder<Types> for SnapshotBuilder {
    type SnapshotData = SnapshotFile;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let captured = self.captured.get_mut().take();
        let (meta, write_state) = captured.ok_or_else(|| io::Error::other("the snapshot is already built"))??;
        let snapshots = Arc::clone(&self.applier.snapshots);
        let outcome = self.applier.runtime.spawn_blocking(move || snapshots.build(meta, write_state)).await?;
        let current = self.applier.snapshots.get_current();
        if let (Err(error), Some(_)) = (&outcome, &current) {
            // The previous snapshot and the log still hold everything, so a disk too full for this one is not fatal.
            tracing::error!(%error, "cannot write a snapshot; the log is not compacted until the next attempt");
        } else {
            outcome?;
        }
        current.map(Into::into).ok_or_else(|| io::Error::other("no snapshot was published"))
    }
}
