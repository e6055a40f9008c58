//! A directory without the revoked serial numbers that a host probably has.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Directory;
use crate::compute_digest;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DirectoryDelta {
    /// Has only recently revoked serial numbers.
    directory: Arc<Directory>,
    /// Of all revoked serial numbers.
    serials_digest: [u8; 32],
}

impl DirectoryDelta {
    /// Keeps the serial numbers of `directory` for which `is_recent` is true.
    pub fn new(directory: &Directory, is_recent: impl Fn(&String) -> bool) -> Self {
        let revoked_serials = directory.revoked_serials.iter().filter(|serial| is_recent(serial)).cloned().collect();
        Self {
            directory: Arc::new(Directory {
                stamp: directory.stamp,
                relays: directory.relays.clone(),
                revoked_serials,
            }),
            serials_digest: compute_serials_digest(&directory.revoked_serials),
        }
    }

    /// Returns the directory with the serial numbers of `known` added, and whether those are exactly the sender's.
    pub fn merge_directory(&self, known: &Directory) -> (Arc<Directory>, bool) {
        let mut directory = self.directory.clone();
        if !known.revoked_serials.is_empty() {
            let serials = BTreeSet::from_iter(known.revoked_serials.iter().chain(&self.directory.revoked_serials));
            Arc::make_mut(&mut directory).revoked_serials = serials.into_iter().cloned().collect();
        }
        let is_exact = compute_serials_digest(&directory.revoked_serials) == self.serials_digest;
        (directory, is_exact)
    }
}

fn compute_serials_digest(serials: &[String]) -> [u8; 32] {
    compute_digest(&epochwall_encoding::encode(serials))
}
