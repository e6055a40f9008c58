//! Tests of one data directory, without Raft.

mod completeness;
mod conformance;
mod corruption;
mod format;

use std::collections::BTreeMap;
use std::fs;
use std::ops::RangeInclusive;
use std::path::PathBuf;

use az::WrappingAs;
use openraft::storage::{IOFlushed, RaftLogStorage, RaftLogStorageExt};
use openraft::{EntryPayload, RaftLogReader};
use tempfile::TempDir;

use super::Storage;
use crate::ConsensusConfig;
use crate::types::{Data, Entry, LogId, Membership, Peer, SnapshotMeta, StoredMembership, Vote, create_log_id};

const CLUSTER_ID: u64 = 0x1122;
const RAFT_ID: u64 = 5;

struct Disk {
    config: ConsensusConfig,
    _directory: TempDir,
}

/// Closes the storage when it is dropped.
struct OpenDisk(Storage);

impl Drop for OpenDisk {
    fn drop(&mut self) {
        self.0.close();
    }
}

impl Disk {
    fn new() -> Self {
        // Memory-backed, because these tests open directories thousands of times.
        let directory = tempfile::tempdir_in("/dev/shm").unwrap();
        let runtime_directory = Some(directory.path().join("runtime"));
        let config = ConsensusConfig { runtime_directory, ..ConsensusConfig::new(directory.path().join("data")) };
        Self { config, _directory: directory }
    }

    fn try_open(&self) -> anyhow::Result<OpenDisk> {
        Storage::open(&self.config, &"store-0".parse()?, Default::default()).map(OpenDisk)
    }

    fn open(&self) -> OpenDisk {
        self.try_open().unwrap()
    }

    /// Opens the directory for writing, with a mark and at least the first snapshot.
    async fn start(&self) -> OpenDisk {
        let disk = self.open();
        disk.0.snapshots.cluster_id.get_or_init(|| CLUSTER_ID);
        disk.0.start_writer().unwrap();
        disk.write_snapshot(create_log_id(0, 0));
        disk.0.log.set_mark_owner(Some((CLUSTER_ID, RAFT_ID, None))).await.unwrap();
        disk
    }

    fn read_files(&self) -> BTreeMap<PathBuf, Vec<u8>> {
        let paths = fs::read_dir(&self.config.data_directory).unwrap().map(|entry| entry.unwrap().path());
        paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
    }

    fn replace_files(&self, files: &BTreeMap<PathBuf, Vec<u8>>) {
        fs::remove_dir_all(&self.config.data_directory).unwrap();
        fs::create_dir(&self.config.data_directory).unwrap();
        files.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    }
}

impl OpenDisk {
    fn write_snapshot(&self, log_id: LogId) {
        let last_membership = StoredMembership::new(Some(create_log_id(0, 0)), create_membership());
        let meta = SnapshotMeta { last_log_id: Some(log_id), last_membership };
        self.0.snapshots.build(meta, |writer| writer.write_all(b"state")).unwrap();
    }

    /// Appends one batch.
    async fn append(&self, term: u64, indexes: RangeInclusive<u64>, length: usize) {
        let create_entry = |index| Entry {
            log_id: create_log_id(term, index),
            payload: EntryPayload::Normal(Data::Loaded(vec![index.wrapping_as::<u8>(); length].into())),
        };
        self.0.log.clone().blocking_append(indexes.map(create_entry).collect::<Vec<_>>()).await.unwrap();
    }

    /// Returns each entry's term and index, after checking its content.
    async fn read_entries(&self) -> Vec<(u64, u64)> {
        let entries = self.0.log.clone().try_get_log_entries(..).await.unwrap();
        for entry in &entries {
            if let EntryPayload::Normal(data) = &entry.payload {
                assert!(data.load().unwrap().iter().all(|byte| *byte == entry.log_id.index.wrapping_as::<u8>()));
            }
        }
        entries.iter().map(|entry| (entry.log_id.leader_id.term, entry.log_id.index)).collect()
    }
}

fn create_membership() -> Membership {
    let peer = Peer { name: "store-0".parse().unwrap(), address: "a:1".to_owned(), api_url: "https://a:2".to_owned() };
    Membership::new(vec![[RAFT_ID].into()], BTreeMap::from([(RAFT_ID, peer)])).unwrap()
}

#[tokio::test]
async fn an_append_that_leaves_a_gap_is_refused() {
    let disk = Disk::new();
    let open = disk.start().await;
    open.append(1, 1..=2, 1).await;
    let entry = Entry { log_id: create_log_id(1, 4), payload: EntryPayload::Blank };
    assert!(open.0.log.clone().append([entry], IOFlushed::noop()).await.is_err());
}

#[tokio::test]
async fn a_late_or_failed_build_does_not_replace_the_snapshot() {
    let disk = Disk::new();
    let open = disk.start().await;
    open.write_snapshot(create_log_id(1, 9));
    open.write_snapshot(create_log_id(1, 5));
    let meta = SnapshotMeta { last_log_id: Some(create_log_id(1, 12)), ..Default::default() };
    assert!(open.0.snapshots.build(meta, |_| Err(rustix::io::Errno::NOSPC.into())).is_err());
    drop(open);
    assert!(disk.read_files().keys().all(|path| path.extension().is_none()), "a partial snapshot is left");
    assert_eq!(disk.open().0.snapshots.get_current().unwrap().meta.last_log_id, Some(create_log_id(1, 9)));
}

#[tokio::test]
async fn a_tail_that_conflicts_with_the_snapshot_is_dropped_on_open() {
    for (tail_term, expected) in [(1, vec![]), (2, vec![(2, 6), (2, 7)]), (3, vec![])] {
        let disk = Disk::new();
        let open = disk.start().await;
        open.append(tail_term, 1..=7, 1).await;
        open.write_snapshot(create_log_id(2, 5));
        drop(open);
        let open = disk.start().await;
        assert_eq!(open.read_entries().await, expected);
        let next_index = 6 + expected.len() as u64;
        open.append(4, next_index..=next_index, 1).await;
        drop(open);
        assert_eq!(disk.open().read_entries().await, [expected, vec![(4, next_index)]].concat());
    }
}

#[tokio::test]
async fn the_mark_rejects_a_log_that_is_longer_but_lacks_the_marked_entry() {
    let disk = Disk::new();
    let open = disk.start().await;
    open.0.log.clone().save_vote(&Vote::new_committed(4, 9)).await.unwrap();
    open.append(1, 1..=2, 1).await;
    open.append(3, 3..=9, 1).await;
    drop(open);
    let old_files = disk.read_files();
    let open = disk.start().await;
    open.0.log.clone().truncate_after(Some(create_log_id(1, 2))).await.unwrap();
    open.append(2, 3..=3, 1).await;
    drop(open);
    assert_eq!(disk.open().0.get_proven_raft_id(), Some(RAFT_ID));
    disk.replace_files(&old_files);
    assert_eq!(disk.open().0.get_proven_raft_id(), None);
}
