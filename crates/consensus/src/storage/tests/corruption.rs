//! Damaged and torn logs. Opening must yield a prefix, and the mark must notice every missing entry.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use openraft::storage::RaftLogStorage;
use rand::prelude::*;

use super::{Disk, OpenDisk, RAFT_ID};
use crate::types::{Vote, create_log_id};

fn list_entries(last_index: u64) -> Vec<(u64, u64)> {
    (1..=last_index).map(|index| (1, index)).collect()
}

/// Each segment that has records, with the offset of its last byte that is not zero.
pub fn list_used_segments(files: &BTreeMap<PathBuf, Vec<u8>>) -> Vec<(PathBuf, usize)> {
    let segments = files.iter().filter(|(path, _)| path.file_name().unwrap().to_string_lossy().starts_with("log"));
    segments.filter_map(|(path, bytes)| Some((path.clone(), bytes.iter().rposition(|byte| *byte != 0)?))).collect()
}

/// Appends one entry per batch until `segment_count` segments have records, then ten more. Returns the last index.
pub async fn fill_segments(disk: &Disk, open: &OpenDisk, segment_count: usize, length: usize) -> u64 {
    let mut last_index = 0;
    while list_used_segments(&disk.read_files()).len() < segment_count {
        last_index += 1;
        open.append(1, last_index..=last_index, length).await;
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    for index in last_index + 1..=last_index + 10 {
        open.append(1, index..=index, 256).await;
    }
    last_index + 10
}

#[tokio::test]
async fn a_flipped_bit_never_loses_an_entry_silently() {
    let disk = Disk::new();
    let open = disk.start().await;
    open.0.log.clone().save_vote(&Vote::new_committed(1, RAFT_ID)).await.unwrap();
    for index in 1..=100 {
        open.append(1, index..=index, 256).await;
    }
    drop(open);
    let files = disk.read_files();
    let mut generator = StdRng::seed_from_u64(1);
    let segments = list_used_segments(&files);
    for _ in 0..300 {
        let (path, last_offset) = segments.choose(&mut generator).unwrap();
        let mut bytes = files[path].clone();
        bytes[generator.random_range(0..=*last_offset)] ^= 1 << generator.random_range(0..8);
        std::fs::write(path, bytes).unwrap();
        let open = disk.open();
        let entries = open.read_entries().await;
        assert_eq!(entries, list_entries(entries.len() as u64));
        assert_eq!(open.0.get_proven_raft_id().is_some(), entries.len() == 100);
        // Without the mark, only damage to the last batch can pass for a torn write.
        assert!(entries.len() >= 99 || open.0.lost_log_id == Some(create_log_id(1, 99)));
        std::fs::write(path, &files[path]).unwrap();
    }
}

#[tokio::test]
async fn any_subset_of_a_torn_batch_leaves_the_synchronized_entries_and_a_writable_log() {
    let disk = Disk::new();
    let open = disk.start().await;
    let last_index = fill_segments(&disk, &open, 2, 256).await;
    let synced_ends = list_used_segments(&disk.read_files());
    open.append(1, last_index + 1..=last_index + 24, 256).await;
    drop(open);
    let files = disk.read_files();
    let (path, synced_end) = synced_ends.last().unwrap();
    let mut generator = StdRng::seed_from_u64(2);
    for _ in 0..300 {
        let mut torn_files = files.clone();
        let bytes = torn_files.get_mut(path).unwrap();
        for sector in (synced_end / 512..synced_end / 512 + 15).filter(|_| generator.random_bool(0.3)) {
            bytes[(sector * 512).max(synced_end + 1)..(sector + 1) * 512].fill(0);
        }
        disk.replace_files(&torn_files);
        let open = disk.start().await;
        let entries = open.read_entries().await;
        assert!(entries.len() as u64 >= last_index);
        assert_eq!(entries, list_entries(entries.len() as u64));
        assert_eq!(open.0.lost_log_id, None);
        let next_index = entries.len() as u64 + 1;
        open.append(2, next_index..=next_index, 256).await;
        drop(open);
        let open = disk.open();
        assert_eq!(open.read_entries().await, [entries, vec![(2, next_index)]].concat());
        assert_eq!(open.0.lost_log_id, None);
    }
}

#[tokio::test]
async fn a_missing_or_shortened_segment_ends_the_log_and_the_rest_is_kept() {
    let disk = Disk::new();
    let open = disk.start().await;
    let last_index = fill_segments(&disk, &open, 3, 100_000).await;
    drop(open);
    let files = disk.read_files();
    let segments = list_used_segments(&files);
    for kept_bytes in [None, Some(0), Some(150_000)] {
        let mut damaged_files = files.clone();
        match kept_bytes {
            Some(length) => damaged_files.get_mut(&segments[1].0).unwrap().truncate(length),
            None => drop(damaged_files.remove(&segments[1].0)),
        }
        disk.replace_files(&damaged_files);
        let open = disk.open();
        let entries = open.read_entries().await;
        assert!((entries.len() as u64) < last_index - 10);
        assert_eq!(entries, list_entries(entries.len() as u64));
        assert_eq!(open.0.lost_log_id, Some(create_log_id(1, last_index - 1)));
        assert_eq!(disk.read_files(), damaged_files, "opening must change nothing");
        open.0.start_writer().unwrap();
        drop(open);
        assert_eq!(disk.read_files()[&segments[2].0.with_extension("damaged")], files[&segments[2].0]);
        assert_eq!(disk.open().read_entries().await, entries);
    }
}

#[tokio::test]
async fn a_snapshot_that_is_older_than_the_first_segment_leaves_no_gap() {
    let disk = Disk::new();
    let open = disk.start().await;
    let snapshot_path = disk.config.data_directory.join("snapshot");
    let old_snapshot = std::fs::read(&snapshot_path).unwrap();
    let last_log_id = create_log_id(1, fill_segments(&disk, &open, 3, 100_000).await - 5);
    open.write_snapshot(last_log_id);
    open.0.log.clone().purge(last_log_id).await.unwrap();
    drop(open);
    assert_eq!(list_used_segments(&disk.read_files()).len(), 1);
    assert_eq!(disk.open().read_entries().await.len(), 5);
    std::fs::write(&snapshot_path, old_snapshot).unwrap();
    let open = disk.open();
    assert_eq!((open.read_entries().await, open.0.get_proven_raft_id()), (vec![], None));
}

#[tokio::test]
async fn damage_after_opening_fails_the_read() {
    let disk = Disk::new();
    disk.start().await.append(1, 1..=1, 256).await;
    let open = disk.open();
    let (path, last_offset) = list_used_segments(&disk.read_files()).pop().unwrap();
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[last_offset] ^= 1;
    std::fs::write(&path, bytes).unwrap();
    let error = openraft::RaftLogReader::limited_get_log_entries(&mut open.0.log.clone(), 1, 2).await.unwrap_err();
    assert!(error.to_string().starts_with(&format!("{}: checksum mismatch", path.display())), "{error}");
}

#[tokio::test]
async fn the_rest_of_a_torn_batch_does_not_reappear() {
    let disk = Disk::new();
    // These records are as long as the vote record that the writer adds when it starts.
    disk.start().await.append(1, 1..=3, 8).await;
    let (path, _) = list_used_segments(&disk.read_files()).pop().unwrap();
    let mut bytes = std::fs::read(&path).unwrap();
    let offset = bytes.windows(8).position(|window| window == [3; 8]).unwrap() - 48;
    bytes[offset] ^= 1;
    std::fs::write(&path, bytes).unwrap();
    drop(disk.start().await);
    assert!(!std::fs::read(&path).unwrap().windows(8).any(|window| window == [3; 8]));
    assert_eq!(disk.open().read_entries().await, list_entries(1));
}

#[tokio::test]
async fn a_segment_that_lacks_a_truncation_does_not_join_the_next() {
    let disk = Disk::new();
    let open = disk.start().await;
    let last_index = fill_segments(&disk, &open, 2, 256).await;
    let old_files = disk.read_files();
    let (path, _) = list_used_segments(&old_files).pop().unwrap();
    open.0.log.clone().truncate_after(Some(create_log_id(1, last_index - 1))).await.unwrap();
    // It fills the segment, so the next entry starts another once that is prepared.
    open.append(2, last_index..=last_index, old_files[&path].len()).await;
    tokio::time::sleep(Duration::from_millis(200)).await;
    open.append(2, last_index + 1..=last_index + 1, 1).await;
    drop(open);
    std::fs::write(&path, &old_files[&path]).unwrap();
    assert_eq!(disk.open().read_entries().await, list_entries(last_index));
}
