//! The log's index and cache in memory, as openraft's log storage. No method blocks its thread on the disk.

use std::collections::VecDeque;
use std::fmt::Debug;
use std::io;
use std::ops::{Bound, RangeBounds};
use std::sync::{Arc, Weak, mpsc};

use az::Az;
use bytes::Bytes;
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::type_config::TypeConfigExt;
use openraft::{EntryPayload, LogIdOptionExt, LogState, RaftLogReader};
use parking_lot::Mutex;
use prometheus_client::metrics::histogram::Histogram;
use tokio::sync::watch;

use super::record::Location;
use super::writer::{Operation, Request};
use crate::metrics::create_latency_histogram;
use crate::node::Failure;
use crate::types::{Data, Entry, LogId, Membership, RaftId, Types, Vote, get_compaction_bytes, get_data_length};

/// Limits the contents of durable entries that stay in memory.
const CACHE_BYTES: usize = 32 << 20;
/// What a cached entry costs besides its content.
const CACHE_OVERHEAD_BYTES: usize = 128;
/// An append request ends with the entry that reaches this size.
const REQUEST_BYTES: usize = 1 << 20;
/// The largest content that openraft may hold while it waits for `apply`.
const READ_AHEAD_CONTENT_BYTES: usize = 8 << 10;

#[derive(Default)]
struct Index {
    last_purged: Option<LogId>,
    /// Contiguous. Includes entries that are not durable yet.
    entries: VecDeque<Entry>,
    /// The indexes of the membership entries in `entries`, ascending.
    membership_indexes: Vec<u64>,
    /// Durable entries whose contents are still in memory, oldest first.
    cached: VecDeque<(LogId, Location)>,
    cached_bytes: usize,
}

impl Index {
    fn get_last_log_id(&self) -> Option<LogId> {
        self.entries.back().map(|entry| entry.log_id).or(self.last_purged)
    }

    /// The number of entries before `index`.
    fn count_before(&self, index: u64) -> usize {
        let first_index = self.entries.front().map_or(0, |entry| entry.log_id.index);
        index.saturating_sub(first_index).min(self.entries.len() as u64).az::<usize>()
    }

    fn find_entry(&mut self, log_id: LogId) -> Option<&mut Entry> {
        let position = self.count_before(log_id.index);
        self.entries.get_mut(position).filter(|entry| entry.log_id == log_id)
    }

    fn push_entry(&mut self, entry: Entry) -> io::Result<()> {
        if let Some(last_log_id) = self.get_last_log_id()
            && entry.log_id.index != last_log_id.index + 1
        {
            return Err(io::Error::other(format!("entry {} does not follow entry {last_log_id}", entry.log_id)));
        }
        if matches!(entry.payload, EntryPayload::Membership(_)) {
            self.membership_indexes.push(entry.log_id.index);
        }
        self.entries.push_back(entry);
        Ok(())
    }
}

/// The part of the log that its writer also uses.
pub struct SharedLog {
    index: Mutex<Index>,
    /// The newest vote, which may not be durable yet.
    vote: watch::Sender<Option<Vote>>,

    pub sync_seconds: Histogram,
    pub failure: Failure,
    #[cfg(test)]
    pub faults: crate::tests::DiskFaults,
}

impl SharedLog {
    /// The vote and the last entry, durable or not.
    pub fn get_position(&self) -> (Option<Vote>, Option<LogId>) {
        (*self.vote.borrow(), self.index.lock().get_last_log_id())
    }

    /// Makes durable entries evictable, and evicts the oldest.
    pub fn add_locations(&self, locations: impl Iterator<Item = (LogId, Location)>) {
        // Declared first, so that the contents are freed after the lock is released.
        let mut evicted_payloads = Vec::new();
        let mut index = self.index.lock();
        for (log_id, location) in locations {
            index.cached_bytes += location.get_length() + CACHE_OVERHEAD_BYTES;
            index.cached.push_back((log_id, location));
        }
        while index.cached_bytes > CACHE_BYTES
            && let Some((log_id, location)) = index.cached.pop_front()
        {
            index.cached_bytes -= location.get_length() + CACHE_OVERHEAD_BYTES;
            if let Some(entry) = index.find_entry(log_id) {
                let stored = EntryPayload::Normal(Data::Stored(location));
                evicted_payloads.push(std::mem::replace(&mut entry.payload, stored));
            }
        }
    }
}

/// Names a committed entry without keeping its content in memory. It is purged only after it is applied.
#[derive(Clone)]
pub struct EntryReference {
    log: Weak<SharedLog>,
    log_id: LogId,
    pub length: usize,
}

impl EntryReference {
    pub fn load(&self) -> io::Result<Bytes> {
        let entry = self.log.upgrade().and_then(|log| log.index.lock().find_entry(self.log_id).cloned());
        match entry.map(|entry| entry.payload) {
            Some(EntryPayload::Normal(data)) => data.load(),
            _ => Err(io::Error::other(format!("entry {} is no longer in the log", self.log_id))),
        }
    }
}

#[derive(Clone)]
pub struct Log {
    pub shared: Arc<SharedLog>,
    requests: mpsc::Sender<Request>,
}

impl Log {
    /// Returns the log and the queue for its writer.
    pub(super) fn new(
        vote: Option<Vote>,
        last_purged: Option<LogId>,
        entries: VecDeque<Entry>,
        failure: Failure,
    ) -> io::Result<(Self, mpsc::Receiver<Request>)> {
        let mut index = Index { last_purged, ..Default::default() };
        entries.into_iter().try_for_each(|entry| index.push_entry(entry))?;
        let shared = SharedLog {
            index: Mutex::new(index),
            vote: watch::Sender::new(vote),

            sync_seconds: create_latency_histogram(),
            failure,
            #[cfg(test)]
            faults: Default::default(),
        };
        let (requests, request_receiver) = mpsc::channel();
        Ok((Self { shared: Arc::new(shared), requests }, request_receiver))
    }

    pub fn watch_vote(&self) -> watch::Receiver<Option<Vote>> {
        self.shared.vote.subscribe()
    }

    /// Whether the log holds this entry, or the snapshot covers it.
    pub fn contains(&self, log_id: LogId) -> bool {
        let mut index = self.shared.index.lock();
        Some(log_id.index) <= index.last_purged.index() || index.find_entry(log_id).is_some()
    }

    /// The index of the first entry whose term exceeds that of `log_id`, if it is not after `log_id`.
    pub fn find_newer_entry_through(&self, log_id: LogId) -> Option<u64> {
        let index = self.shared.index.lock();
        let position = index.entries.partition_point(|entry| entry.log_id.leader_id <= log_id.leader_id);
        index.entries.get(position).map(|entry| entry.log_id.index).filter(|index| *index <= log_id.index)
    }

    /// The content bytes of the append request that starts at `start`.
    pub fn get_request_bytes(&self, start: u64) -> usize {
        let index = self.shared.index.lock();
        let totals = index.entries.range(index.count_before(start)..).scan(0, |total_bytes, entry| {
            (*total_bytes < REQUEST_BYTES).then(|| {
                *total_bytes += get_data_length(entry);
                *total_bytes
            })
        });
        totals.last().unwrap_or(0)
    }

    /// The proposed contents of at most `max_bytes`, each with its position in the log.
    pub fn list_contents(&self, max_bytes: usize) -> Vec<(usize, Data)> {
        let get_content = |(position, entry): (usize, &Entry)| match &entry.payload {
            EntryPayload::Normal(data) if data.get_length() <= max_bytes => Some((position, data.clone())),
            _ => None,
        };
        self.shared.index.lock().entries.iter().enumerate().filter_map(get_content).collect()
    }

    /// The newest membership in the log that satisfies `predicate`.
    pub fn find_membership(&self, predicate: impl Fn(&Membership) -> bool) -> Option<Membership> {
        let index = self.shared.index.lock();
        index.membership_indexes.iter().rev().find_map(|entry_index| {
            match &index.entries[index.count_before(*entry_index)].payload {
                EntryPayload::Membership(membership) if predicate(membership) => Some(membership.clone()),
                _ => None,
            }
        })
    }

    /// The newest index that can be purged while `retained_bytes` of the entries through `snapshot_index` remain.
    pub fn find_purge_index(&self, snapshot_index: u64, retained_bytes: u64) -> Option<u64> {
        let index = self.shared.index.lock();
        let mut total_bytes = 0;
        let newest_purged = index.entries.range(..index.count_before(snapshot_index + 1)).rfind(|entry| {
            total_bytes += get_compaction_bytes(entry);
            total_bytes > retained_bytes
        });
        newest_purged.map(|entry| entry.log_id.index)
    }

    /// Waits until everything submitted so far is durable.
    pub async fn flush(&self) -> io::Result<()> {
        self.execute_operation(Operation::Flush).await
    }

    /// Extends the mark over an installed snapshot.
    pub async fn record_snapshot(&self, last_log_id: Option<LogId>) -> io::Result<()> {
        self.execute_operation(Operation::RecordSnapshot(last_log_id)).await
    }

    pub async fn set_mark_owner(&self, owner: Option<(u64, RaftId, Option<LogId>)>) -> io::Result<()> {
        self.execute_operation(Operation::SetMarkOwner(owner)).await
    }

    pub(super) fn submit_operation(&self, operation: Operation, callback: IOFlushed<Types>) -> io::Result<()> {
        self.requests.send(Request { operation, callback }).map_err(|_| create_stopped_error())
    }

    async fn execute_operation(&self, operation: Operation) -> io::Result<()> {
        let (sender, receiver) = Types::oneshot();
        self.submit_operation(operation, IOFlushed::signal(sender))?;
        receiver.await.map_err(|_| create_stopped_error())?
    }
}

fn create_stopped_error() -> io::Error {
    io::Error::other("the log's writer has stopped")
}

impl RaftLogReader<Types> for Log {
    /// openraft reads 1,024 entries ahead of `apply` whatever their size, so large contents are left in the log.
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let index = self.shared.index.lock();
        let start = match range.start_bound() {
            Bound::Included(start) => *start,
            Bound::Excluded(start) => start.saturating_add(1),
            Bound::Unbounded => 0,
        };
        let entries = index.entries.range(index.count_before(start)..);
        let copy_entry = |entry: &Entry| match &entry.payload {
            EntryPayload::Normal(Data::Loaded(content)) if content.len() > READ_AHEAD_CONTENT_BYTES => {
                let (log, log_id, length) = (Arc::downgrade(&self.shared), entry.log_id, content.len());
                Entry { log_id, payload: EntryPayload::Normal(Data::Deferred(EntryReference { log, log_id, length })) }
            }
            _ => entry.clone(),
        };
        Ok(entries.take_while(|entry| range.contains(&entry.log_id.index)).map(copy_entry).collect())
    }

    /// Returns entries with their contents, for replication.
    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let (mut entries, mut total_bytes) = (Vec::new(), 0);
        {
            let index = self.shared.index.lock();
            for entry in index.entries.range(index.count_before(start)..) {
                if entry.log_id.index >= end || total_bytes >= REQUEST_BYTES {
                    break;
                }
                total_bytes += get_data_length(entry);
                entries.push(entry.clone());
            }
        }
        if !entries.iter().any(|entry| matches!(entry.payload, EntryPayload::Normal(Data::Stored(_)))) {
            return Ok(entries);
        }
        let load_entries = move || {
            for entry in &mut entries {
                if let EntryPayload::Normal(data) = &mut entry.payload {
                    *data = Data::Loaded(data.load()?);
                }
            }
            Ok(entries)
        };
        tokio::task::spawn_blocking(load_entries).await?
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(*self.shared.vote.borrow())
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let index = self.shared.index.lock();
        Ok(LogState { last_purged_log_id: index.last_purged, last_log_id: index.get_last_log_id() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let previous = self.shared.vote.send_replace(Some(*vote));
        if previous.is_some_and(|previous| previous.leader_id == vote.leader_id) {
            // Learning that the candidate has won is no new promise. Waiting would delay a new leader's heartbeats.
            return self.submit_operation(Operation::SaveVote(*vote), IOFlushed::noop());
        }
        self.execute_operation(Operation::SaveVote(*vote)).await
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let entries: Vec<_> = entries.into_iter().collect();
        let mut index = self.shared.index.lock();
        entries.iter().try_for_each(|entry| index.push_entry(entry.clone()))?;
        drop(index);
        self.submit_operation(Operation::Append(entries), callback)
    }

    /// Does not wait: the writer keeps the order, and only a later append is acknowledged.
    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        let mut index = self.shared.index.lock();
        let entry_count = index.count_before(last_log_id.next_index());
        index.entries.truncate(entry_count);
        index.membership_indexes.retain(|entry_index| *entry_index < last_log_id.next_index());
        self.submit_operation(Operation::TruncateAfter(index.get_last_log_id()), IOFlushed::noop())
    }

    /// Does not wait: a restart purges everything that the snapshot covers.
    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        let mut index = self.shared.index.lock();
        let entry_count = index.count_before(log_id.index + 1);
        index.entries.drain(..entry_count);
        index.membership_indexes.retain(|entry_index| *entry_index > log_id.index);
        // A location keeps its segment's blocks allocated.
        while let Some((_, location)) = index.cached.pop_front_if(|(cached, _)| cached.index <= log_id.index) {
            index.cached_bytes -= location.get_length() + CACHE_OVERHEAD_BYTES;
        }
        if Some(log_id.index) > index.last_purged.index() {
            index.last_purged = Some(log_id);
        }
        self.submit_operation(Operation::Purge(log_id), IOFlushed::noop())
    }
}
