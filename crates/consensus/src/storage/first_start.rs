//! A file in memory which proves that the data directory of a new cluster has never been started.
//!
//! The directory alone cannot show that, because an image of it looks the same after any number of starts.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};

use crate::types::RaftId;

/// `store init` does not know the node's runtime directory. The Raft id is random.
fn get_path(raft_id: RaftId) -> PathBuf {
    format!("/dev/shm/epochwall-first-start-{raft_id}").into()
}

/// The node runs as the owner of `data_directory`, and must be able to delete the file.
pub fn create_proof(raft_id: RaftId, data_directory: &Path) -> io::Result<()> {
    let file = File::create_new(get_path(raft_id))?;
    fchown(file, Some(data_directory.metadata()?.uid()), None)
}

/// Returns `true` at most once for each call of [`create_proof`].
pub fn consume_proof(raft_id: RaftId) -> bool {
    fs::remove_file(get_path(raft_id)).is_ok()
}
