//! The data directory: one snapshot, and log segments for the entries after it.

mod completeness;
mod file;
mod first_start;
mod log;
mod mark;
mod node_id;
mod offline;
mod record;
mod replay;
mod segment;
mod snapshot;
#[cfg(test)]
mod tests;
mod writer;

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;

use anyhow::Context;
use epochwall_policy::Id;
use openraft::storage::IOFlushed;
use parking_lot::Mutex;

use self::file::{open_locked, sync_directory};
pub use self::first_start::FIRST_START_FILE_NAME;
use self::first_start::FirstStartProof;
pub(crate) use self::log::{EntryReference, Log};
use self::mark::{HighWaterMark, MarkFile};
pub use self::offline::{LogChoice, choose_stopped_node, create_cluster, read_stopped_node};
pub(crate) use self::record::Location;
use self::replay::{Replay, replay_segments};
use self::segment::Segment;
use self::snapshot::{SNAPSHOT_NAME, TEMPORARY_EXTENSION};
pub(crate) use self::snapshot::{SnapshotFile, SnapshotStore};
use self::writer::{Operation, Request, Writer};
use crate::ConsensusConfig;
use crate::node::Failure;
use crate::types::{LogId, Membership, NO_CANDIDATE, RaftId, Vote, find_voter_id};

/// What is intact in a data directory.
struct DiskContents {
    snapshot: Option<SnapshotFile>,
    snapshot_damage: Option<io::Error>,
    replay: Replay,
}

impl DiskContents {
    fn read(directory: &Path) -> io::Result<Self> {
        sync_directory(directory)?;
        let (snapshot, snapshot_damage) = match SnapshotFile::open(directory.join(SNAPSHOT_NAME)) {
            Ok(snapshot) => (Some(snapshot), None),
            Err(error) if error.kind() == ErrorKind::NotFound => (None, None),
            Err(error) if error.kind() == ErrorKind::InvalidData => (None, Some(error)),
            Err(error) => return Err(error),
        };
        // Without a snapshot the first entry, whose index is never 0, ends the intact prefix.
        let snapshot_log_id = snapshot.as_ref().and_then(|snapshot| snapshot.meta.last_log_id);
        let replay = replay_segments(Segment::open_all(directory)?, snapshot_log_id)?;
        if let Some(error) = &snapshot_damage {
            tracing::error!(%error, "the snapshot is damaged, so the disk counts as empty");
        }
        match (&replay.damage, replay.lost_log_id) {
            (Some(position), Some(lost)) => tracing::error!(position, %lost, "the log is damaged"),
            (Some(position), None) => tracing::warn!(position, "the log ends with a torn or damaged write"),
            (None, _) => {}
        }
        Ok(Self { snapshot, snapshot_damage, replay })
    }
}

/// Creates the directory durably if it is missing, and returns its lock.
fn lock_data_directory(directory: &Path) -> anyhow::Result<File> {
    let missing_count = directory.ancestors().take_while(|path| !path.exists()).count();
    let created = DirBuilder::new().recursive(true).mode(0o700).create(directory);
    created.with_context(|| format!("cannot create --data-directory {}", directory.display()))?;
    directory.canonicalize()?.ancestors().skip(1).take(missing_count).try_for_each(sync_directory)?;
    open_locked(&directory.join("lock"))
}

enum WriterState {
    /// Damage is left as it is until the node joins, so that a restart before then still finds the evidence.
    Unstarted {
        replay: Box<Replay>,
        has_damaged_snapshot: bool,
        queue: mpsc::Receiver<Request>,
    },
    Running(JoinHandle<()>),
    Closed,
}

pub(crate) struct Storage {
    directory: PathBuf,
    pub log: Log,
    pub snapshots: Arc<SnapshotStore>,
    pub mark_file: Arc<MarkFile>,
    pub first_start_proof: FirstStartProof,
    /// The mark that the node found, if the disk is older.
    newer_mark: Option<HighWaterMark>,
    lost_log_id: Option<LogId>,
    writer: Mutex<WriterState>,
    lock: Mutex<Option<File>>,
}

impl Storage {
    pub fn open(config: &ConsensusConfig, name: &Id, failure: Failure) -> anyhow::Result<Self> {
        let directory = config.data_directory.clone();
        let lock = lock_data_directory(&directory)?;
        for directory_entry in fs::read_dir(&directory)? {
            let path = directory_entry?.path();
            if path.extension().is_some_and(|extension| extension == TEMPORARY_EXTENSION) {
                fs::remove_file(path)?;
            }
        }
        let mark_file = Arc::new(MarkFile::open(config.runtime_directory.as_deref(), &directory, name)?);
        let DiskContents { snapshot, snapshot_damage, mut replay } = DiskContents::read(&directory)?;
        node_id::record_node_id(&directory, name);

        let snapshot_log_id = snapshot.as_ref().and_then(|snapshot| snapshot.meta.last_log_id);
        let last_log_id = replay.entries.back().map(|entry| entry.log_id).or(snapshot_log_id);
        // A snapshot can outlive the segments that held the vote, and Raft requires a vote as new as the log.
        let vote = match last_log_id.map(|log_id| log_id.leader_id.term) {
            Some(term) if replay.vote.is_none_or(|vote| vote.leader_id.term < term) => {
                Some(Vote::new(term, NO_CANDIDATE))
            }
            _ => replay.vote,
        };
        let (log, queue) = Log::new(vote, snapshot_log_id, std::mem::take(&mut replay.entries), failure)?;

        let is_covered = |mark: &HighWaterMark| {
            // A node that is waiting for its first snapshot has only a vote.
            let has_only_vote = mark.vote.is_some() && mark.last_log_id.is_none();
            snapshot.as_ref().map_or(has_only_vote, |snapshot| snapshot.cluster_id == mark.cluster_id)
                && replay.vote >= mark.vote
                && mark.last_log_id.is_none_or(|log_id| log.contains(log_id))
        };
        let newer_mark = mark_file.load_mark(is_covered)?;
        if let Some(mark) = newer_mark {
            tracing::warn!(?mark, ?vote, ?last_log_id, "the disk is older than the high-water mark");
        }
        let voter_id = snapshot.as_ref().and_then(|it| find_voter_id(it.meta.last_membership.membership(), name));
        Ok(Self {
            first_start_proof: FirstStartProof::new(&directory, voter_id),
            snapshots: Arc::new(SnapshotStore::new(&directory, snapshot)),
            directory,
            log,
            mark_file,
            newer_mark,
            lost_log_id: replay.lost_log_id,
            writer: Mutex::new(WriterState::Unstarted {
                replay: Box::new(replay),
                has_damaged_snapshot: snapshot_damage.is_some(),
                queue,
            }),
            lock: Mutex::new(Some(lock)),
        })
    }

    pub fn get_cluster_id(&self) -> Option<u64> {
        self.snapshots.cluster_id.get().copied()
    }

    /// The id for which the mark proves that the disk has lost nothing.
    pub fn get_proven_raft_id(&self) -> Option<RaftId> {
        self.mark_file.get_state().mark.filter(|mark| mark.required_log_id.is_none()).map(|mark| mark.raft_id)
    }

    /// The newest entry that this node is known to have synchronized and lost.
    pub fn get_lost_log_id(&self) -> Option<LogId> {
        let mark = self.newer_mark.filter(|mark| Some(mark.cluster_id) == self.get_cluster_id());
        self.lost_log_id.max(mark.and_then(|mark| mark.last_log_id))
    }

    /// The newest membership, committed or not.
    pub fn get_membership(&self) -> Option<Membership> {
        self.find_membership(|_| true)
    }

    /// The newest membership in the log or the snapshot that satisfies `predicate`.
    pub fn find_membership(&self, predicate: impl Fn(&Membership) -> bool) -> Option<Membership> {
        let read_snapshot = || Some(self.snapshots.get_current()?.meta.last_membership.membership().clone());
        self.log.find_membership(&predicate).or_else(|| read_snapshot().filter(&predicate))
    }

    /// Repairs the directory and starts the log's writer, unless that has been done. Blocks on the disk.
    pub fn start_writer(&self) -> io::Result<()> {
        let mut state = self.writer.lock();
        *state = match std::mem::replace(&mut *state, WriterState::Closed) {
            WriterState::Unstarted { replay, has_damaged_snapshot, queue } => {
                self.first_start_proof.consume()?;
                if has_damaged_snapshot {
                    let path = self.directory.join(SNAPSHOT_NAME);
                    fs::rename(&path, path.with_extension("damaged"))?;
                }
                let (shared, mark_file) = (Arc::clone(&self.log.shared), Arc::clone(&self.mark_file));
                let writer = Writer::repair_and_open(&self.directory, *replay, shared, mark_file)?;
                let builder = std::thread::Builder::new().name("raft-log".to_owned());
                WriterState::Running(builder.spawn(move || writer.run(&queue))?)
            }
            other => other,
        };
        Ok(())
    }

    /// Writes what is queued and releases the directory. Blocks on the disk.
    pub fn close(&self) {
        self.snapshots.close();
        if let WriterState::Running(thread) = std::mem::replace(&mut *self.writer.lock(), WriterState::Closed) {
            // Submission fails only if the writer has already stopped.
            let _ = self.log.submit_operation(Operation::Stop, IOFlushed::noop());
            let _ = thread.join();
        }
        self.mark_file.unlock();
        *self.lock.lock() = None;
    }
}
