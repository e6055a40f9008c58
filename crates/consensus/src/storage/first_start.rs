//! The proof that the data directory of a new cluster has never been started.
//!
//! The directory alone cannot show that, because an image of it looks the same after any number of starts. So `store init`
//! leaves a file in memory. After a reboot, or on another machine, an operator's confirmation replaces that file.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use crate::types::RaftId;

/// With a file of this name in the data directory, an operator states that the cluster has never run.
pub const FIRST_START_FILE_NAME: &str = "confirm-first-start";

/// `store init` does not know the node's runtime directory. The Raft id is random.
fn get_path(raft_id: RaftId) -> PathBuf {
    format!("/dev/shm/epochwall-first-start-{raft_id}").into()
}

/// The node usually runs as the owner of `data_directory`, who can delete the file. The directory may get another owner
/// before the first start, so every user can empty the file, which only makes that start wait for a confirmation.
pub fn create_proof(raft_id: RaftId, data_directory: &Path) -> io::Result<()> {
    let mut file = File::create_new(get_path(raft_id))?;
    file.write_all(b"unused\n")?;
    file.set_permissions(Permissions::from_mode(0o666))?;
    fchown(file, Some(data_directory.metadata()?.uid()), None)
}

pub struct FirstStartProof {
    data_directory: PathBuf,
    /// `None` unless the snapshot lists this node as a voter.
    memory_path: Option<PathBuf>,
    /// This process has consumed a proof.
    is_consumed: AtomicBool,
}

impl FirstStartProof {
    /// The caller holds the lock of `data_directory`.
    pub fn new(data_directory: &Path, raft_id: Option<RaftId>) -> Self {
        Self {
            data_directory: data_directory.to_owned(),
            memory_path: raft_id.map(get_path),
            is_consumed: false.into(),
        }
    }

    /// Returns whether no earlier process has voted or stored an entry with this directory.
    pub fn is_valid(&self) -> bool {
        self.open_memory_file().is_some()
            || self.data_directory.join(FIRST_START_FILE_NAME).exists()
            || self.is_consumed.load(Ordering::SeqCst)
    }

    /// Makes the proof invalid for every later process. Call this before the first write to the log.
    pub fn consume(&self) -> io::Result<()> {
        self.is_consumed.store(self.is_valid(), Ordering::SeqCst);
        if let Some((file, path)) = self.open_memory_file().zip(self.memory_path.as_ref()) {
            file.set_len(0)?;
            let _ = fs::remove_file(path);
        }
        match fs::remove_file(self.data_directory.join(FIRST_START_FILE_NAME)) {
            Ok(()) => File::open(&self.data_directory)?.sync_all(),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Returns `None` unless the file is unused, and this process can empty it.
    fn open_memory_file(&self) -> Option<File> {
        let file = File::options().write(true).open(self.memory_path.as_ref()?).ok()?;
        file.metadata().is_ok_and(|metadata| metadata.len() > 0).then_some(file)
    }
}
