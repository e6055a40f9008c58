//! A file in memory which proves that the data directory of a new cluster has never been started.
//!
//! The directory alone cannot show that, because an image of it looks the same after any number of starts.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use crate::types::RaftId;

/// `store init` does not know the node's runtime directory. The Raft id is random.
fn get_path(raft_id: RaftId) -> PathBuf {
    format!("/dev/shm/epochwall-first-start-{raft_id}").into()
}

/// The node usually runs as the owner of `data_directory`, who can delete the file. The directory may get another owner
/// before the first start, so every user can empty the file, which only makes that start wait for every address.
pub fn create_proof(raft_id: RaftId, data_directory: &Path) -> io::Result<()> {
    let mut file = File::create_new(get_path(raft_id))?;
    file.write_all(b"unused\n")?;
    file.set_permissions(Permissions::from_mode(0o666))?;
    fchown(file, Some(data_directory.metadata()?.uid()), None)
}

/// Returns `true` at most once for each call of [`create_proof`]. The caller holds the lock of the data directory.
pub fn consume_proof(raft_id: RaftId) -> bool {
    let path = get_path(raft_id);
    let Ok(file) = File::options().write(true).open(&path) else { return false };
    let is_unused = file.metadata().is_ok_and(|metadata| metadata.len() > 0) && file.set_len(0).is_ok();
    let _ = fs::remove_file(path);
    is_unused
}
