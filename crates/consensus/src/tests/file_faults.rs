//! Unreadable sectors, damage under a running node, and disks that are nearly full.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use parking_lot::Mutex;

use super::cluster::Cluster;
use super::{check_concurrently, wait_until};
use crate::storage::SnapshotStore;
use crate::types::SnapshotMeta;

/// The device, the inode, and the time of the last write, which ends the fault as it does on a real disk.
type FileVersion = (u64, u64, SystemTime);

/// Each with the offset of its unreadable byte.
static UNREADABLE_FILES: Mutex<Vec<(FileVersion, u64)>> = Mutex::new(Vec::new());
/// Directories, each with the capacity of its simulated file system.
static CAPACITIES: Mutex<Vec<(PathBuf, u64)>> = Mutex::new(Vec::new());

fn get_version(file: &File) -> io::Result<FileVersion> {
    let metadata = file.metadata()?;
    Ok((metadata.dev(), metadata.ino(), metadata.modified()?))
}

pub fn inject_read_fault(file: &File, offset: u64, length: usize) -> io::Result<()> {
    let (version, range) = (get_version(file)?, offset..offset + length as u64);
    let is_unreadable = UNREADABLE_FILES.lock().iter().any(|fault| fault.0 == version && range.contains(&fault.1));
    if is_unreadable { Err(rustix::io::Errno::IO.into()) } else { Ok(()) }
}

pub fn get_simulated_space(path: &Path) -> Option<u64> {
    let (directory, capacity) = CAPACITIES.lock().iter().find(|(directory, _)| path.starts_with(directory))?.clone();
    let used_bytes = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().metadata().unwrap().len()).sum();
    Some(capacity.saturating_sub(used_bytes))
}

fn make_unreadable(path: &Path, offset: u64) {
    UNREADABLE_FILES.lock().push((get_version(&File::open(path).unwrap()).unwrap(), offset));
}

#[tokio::test]
async fn a_voter_with_an_unreadable_sector_rejoins() {
    check_concurrently([("snapshot", 0), ("log", 0), ("log", 5000)], async |(name_prefix, offset)| {
        let mut cluster = Cluster::start(3).await;
        cluster.write_entry(10_000).await;
        let content = cluster.get_last_content();
        cluster.wait_until_converged().await;
        cluster.kill_stores([2]).await;
        let path = match name_prefix {
            "log" => cluster.find_content(2, name_prefix, &content).0,
            name => cluster.get_data_directory(2).join(name),
        };
        make_unreadable(&path, offset);
        cluster.start_stores([2]).await;
        cluster.wait_until_converged().await;
        assert!(path.with_extension("damaged").exists());
    })
    .await;
}

#[tokio::test]
async fn a_single_voter_with_an_unreadable_log_needs_an_operator() {
    let mut cluster = Cluster::start(1).await;
    cluster.power_off_stores([0]).await;
    make_unreadable(&cluster.get_data_directory(0).join("log-1-000000000000"), 0);
    cluster.start_stores([0]).await;
    let failure = cluster.wait_for_failure(0).await;
    assert!(failure.contains("has lost the log"), "{failure}");
}

#[tokio::test]
async fn a_leader_replaces_its_damaged_snapshot_for_a_voter_that_needs_it() {
    let mut cluster = Cluster::start_with_stable_leader().await;
    let node = cluster.get_consensus(0).node.clone();
    node.get_instance().unwrap().raft.trigger().snapshot().await.unwrap();
    let get_snapshot_index = || node.storage.snapshots.get_current().unwrap().meta.last_log_id.unwrap().index;
    wait_until("store 0 has a new snapshot", || get_snapshot_index() > 0).await;
    cluster.corrupt_file(0, "snapshot", &cluster.get_last_content());
    cluster.power_off_stores([2]).await;
    cluster.erase_disk(2);
    cluster.start_stores([2]).await;
    cluster.wait_until_converged().await;
}

#[test]
fn a_snapshot_that_does_not_fit_leaves_space_for_the_log() {
    let directory = tempfile::tempdir().unwrap();
    CAPACITIES.lock().push((directory.path().to_owned(), 16 << 20));
    let snapshots = SnapshotStore::new(directory.path(), None);
    snapshots.cluster_id.get_or_init(|| 1);
    let mut min_space = u64::MAX;
    let mut build = |size_mib| {
        snapshots.build(SnapshotMeta::default(), |writer| {
            (0..size_mib).try_for_each(|_| {
                let outcome = writer.write_all(&vec![1; 1 << 20]);
                min_space = min_space.min(get_simulated_space(directory.path()).unwrap());
                outcome
            })
        })
    };
    assert_eq!(build(20).unwrap_err().kind(), io::ErrorKind::StorageFull);
    build(7).unwrap();
    assert!(min_space >= 8 << 20, "only {min_space} bytes were left");
}

#[tokio::test]
async fn a_nearly_full_disk_does_not_get_a_segment_for_every_write() {
    let mut cluster = Cluster::create(1, 1).await;
    CAPACITIES.lock().push((cluster.get_data_directory(0).to_owned(), 64 << 20));
    cluster.start_stores([0]).await;
    for _ in 0..30 {
        cluster.write_entry(0).await;
        // Lets the allocator prepare the next segment.
        tokio::time::sleep(std::time::Duration::from_millis(20)).await;
    }
    let names = std::fs::read_dir(cluster.get_data_directory(0)).unwrap().map(|entry| entry.unwrap().file_name());
    let segment_count = names.filter(|name| name.to_string_lossy().starts_with("log-")).count();
    assert!(segment_count <= 3, "{segment_count} segments; expected the first, the current and the next");
}
