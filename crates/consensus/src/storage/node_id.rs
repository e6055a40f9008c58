//! The file that names a data directory's node, so that a restore counts each voter once.

use std::fs;
use std::path::Path;

use epochwall_policy::Id;
use epochwall_transport::certificates::{WriteMode, write_file};

const FILE_NAME: &str = "node-id";

/// Returns `None` for a directory that no node of this release has used.
pub fn read_node_id(data_directory: &Path) -> Option<Id> {
    fs::read_to_string(data_directory.join(FILE_NAME)).ok()?.trim().parse().ok()
}

/// A node must start on a full disk, so a failure is only logged.
pub fn record_node_id(data_directory: &Path, id: &Id) {
    let path = data_directory.join(FILE_NAME);
    if read_node_id(data_directory).as_ref() != Some(id)
        && let Err(error) = write_file(&path, format!("{id}\n").as_bytes(), 0o600, WriteMode::ReplaceDurably)
    {
        let _ = fs::remove_file(path);
        tracing::warn!("a restore will not know this directory's node: {error:#}");
    }
}
