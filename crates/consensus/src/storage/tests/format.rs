//! Version 1 of the disk format. A change to these files needs a new version, and a reader for the old one.

use std::fs;
use std::io::Read;

use openraft::EntryPayload;
use openraft::storage::{RaftLogStorage, RaftLogStorageExt};

use super::super::segment::Segment;
use super::{CLUSTER_ID, Disk, RAFT_ID, create_membership};
use crate::types::{Entry, Vote, create_log_id};

const GOLDEN_FILES: [(&str, &[u8]); 2] = [
    ("snapshot", include_bytes!("format-1/snapshot")),
    ("log-1-000000000000", include_bytes!("format-1/log-1-000000000000")),
];

fn create_golden_disk() -> Disk {
    let disk = Disk::new();
    fs::create_dir(&disk.config.data_directory).unwrap();
    GOLDEN_FILES.iter().for_each(|(name, bytes)| fs::write(disk.config.data_directory.join(name), bytes).unwrap());
    disk
}

#[tokio::test]
async fn the_writer_produces_the_golden_files() {
    let disk = Disk::new();
    let directory = &disk.config.data_directory;
    // The first segment is given its one record and spare room, so that the writer does not switch segments.
    drop(disk.start().await);
    Segment::open_all(directory).unwrap()[0].file.set_length(1024).unwrap();
    let open = disk.start().await;
    let mut log = open.0.log.clone();
    log.save_vote(&Vote::new_committed(2, RAFT_ID)).await.unwrap();
    open.append(1, 1..=3, 5).await;
    log.truncate_after(Some(create_log_id(1, 2))).await.unwrap();
    log.flush().await.unwrap();
    let blank = Entry { log_id: create_log_id(2, 3), payload: EntryPayload::Blank };
    let membership = Entry { log_id: create_log_id(2, 4), payload: EntryPayload::Membership(create_membership()) };
    log.blocking_append([blank, membership]).await.unwrap();
    for (name, expected) in GOLDEN_FILES {
        assert_eq!(fs::read(directory.join(name)).unwrap(), expected, "{name}");
    }
}

#[tokio::test]
async fn the_golden_files_are_read() {
    let disk = create_golden_disk();
    let open = disk.open();
    assert_eq!(open.read_entries().await, [(1, 1), (1, 2), (2, 3), (2, 4)]);
    assert_eq!(open.0.log.shared.get_position().0, Some(Vote::new_committed(2, RAFT_ID)));
    assert_eq!(open.0.log.find_membership(|_| true), Some(create_membership()));
    assert_eq!(open.0.get_cluster_id(), Some(CLUSTER_ID));
    let mut state = String::new();
    open.0.snapshots.get_current().unwrap().create_state_reader().read_to_string(&mut state).unwrap();
    assert_eq!(state, "state");
}

#[test]
fn a_newer_version_is_refused_and_left_unchanged() {
    let mut snapshot = GOLDEN_FILES[0].1.to_vec();
    snapshot[8] = 2;
    let (body, checksum) = snapshot.split_last_chunk_mut().unwrap();
    *checksum = crc32fast::hash(body).to_le_bytes();
    for (name, bytes) in [("snapshot", snapshot), ("log-2-000000000001", Vec::new())] {
        let disk = create_golden_disk();
        drop(disk.open());
        fs::write(disk.config.data_directory.join(name), bytes).unwrap();
        let files = disk.read_files();
        let error = disk.try_open().err().unwrap().to_string();
        assert!(error.contains("format version 2 is not supported"), "{error}");
        assert_eq!(disk.read_files(), files);
    }
}
