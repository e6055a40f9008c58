//! Incomplete copies of a stopped node's directory.

use std::fs;

use super::Disk;
use super::corruption::{fill_segments, list_used_segments};
use crate::storage::DiskContents;
use crate::storage::completeness::find_missing_records;

fn is_complete(disk: &Disk) -> bool {
    let directory = &disk.config.data_directory;
    let replay = DiskContents::read(directory).unwrap().replay;
    replay.damage.is_none() && find_missing_records(directory, &replay).is_none()
}

#[tokio::test]
async fn no_copy_that_lacks_a_record_is_complete() {
    let disk = Disk::new();
    let open = disk.start().await;
    fill_segments(&disk, &open, 3, 100_000).await;
    drop(open);
    let mut files = disk.read_files();
    let (last_path, last_offset) = list_used_segments(&files).pop().unwrap();
    // The next segment may not have been prepared yet.
    files.insert(last_path.with_file_name("log-1-000000000003"), vec![0; 2 << 20]);
    for has_record_count in [true, false] {
        files.retain(|path, _| has_record_count || !path.ends_with("record-count"));
        disk.replace_files(&files);
        assert!(is_complete(&disk));
        let paths = Vec::from_iter(files.keys().filter(|path| path.to_string_lossy().contains("log-1")));
        // Segment 0 has only the vote, which the next one repeats, unless that one was prepared late.
        let required_mask = if files[paths[0]].len() > 100_000 { 0b0111 } else { 0b0110 };
        // Each subset of the segments, apart from the full set and the one without the unused segment.
        for mask in 0..(1 << paths.len()) - 1 {
            disk.replace_files(&files);
            let missing_paths = paths.iter().enumerate().filter(|(index, _)| mask & 1 << index == 0);
            missing_paths.for_each(|(_, path)| fs::remove_file(path).unwrap());
            assert_eq!(is_complete(&disk), mask & required_mask == required_mask, "{has_record_count} {mask:04b}");
        }
        // The last record has 296 bytes.
        for length in [0, last_offset + 1 - 296] {
            disk.replace_files(&files);
            fs::write(&last_path, &files[&last_path][..length]).unwrap();
            assert!(!is_complete(&disk), "{has_record_count} {length}");
        }
    }
}

#[tokio::test]
async fn an_earlier_copy_of_the_last_segment_is_incomplete() {
    let disk = Disk::new();
    let open = disk.start().await;
    let last_index = fill_segments(&disk, &open, 2, 256).await;
    let old_files = disk.read_files();
    open.append(1, last_index + 1..=last_index + 1, 8).await;
    drop(open);
    assert!(is_complete(&disk));
    let (path, _) = list_used_segments(&old_files).pop().unwrap();
    fs::write(&path, &old_files[&path]).unwrap();
    assert!(!is_complete(&disk));
}
