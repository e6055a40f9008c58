//! The lock that an agent holds for life, and the session secrets with which its successor proves it gone.

#![allow(clippy::disallowed_methods, reason = "the reads precede the first renewal, and another thread writes")]

use std::fs::{self, File, TryLockError};
use std::io::Read;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, bail};
use epochwall_protocol::messages::SessionSecret;
use epochwall_transport::WriteQueue;
use serde::{Deserialize, Serialize};

pub(crate) const FILE_NAME: &str = "agent.lock";
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
const FORMAT_VERSION: u32 = 1;

/// Secrets prove nothing in a copy of the file, or on another machine, where the lock is a different one.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
struct LockIdentity {
    format_version: u32,
    boot_id: String,
    device: u64,
    inode: u64,
}

pub struct DirectoryLock {
    pub(crate) file: Arc<File>,
    identity: LockIdentity,
    writes: WriteQueue<Vec<u8>>,
}

impl DirectoryLock {
    pub fn acquire(directory: &Path) -> anyhow::Result<Self> {
        let path = directory.join(FILE_NAME);
        let open_file = || {
            fs::DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
            File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(&path)
        };
        let file = open_file().with_context(|| format!("cannot open {}", path.display()))?;
        match file.try_lock() {
            Ok(()) => Self::from_locked_file(file),
            Err(TryLockError::WouldBlock) => bail!("another agent is running in {}", directory.display()),
            Err(TryLockError::Error(error)) => Err(error).with_context(|| format!("cannot lock {}", path.display())),
        }
    }

    /// A descriptor that a predecessor passed shares its lock, which is therefore never free in between.
    pub(crate) fn from_locked_file(file: File) -> anyhow::Result<Self> {
        let boot_id = fs::read_to_string(BOOT_ID_PATH).with_context(|| format!("cannot read {BOOT_ID_PATH}"))?;
        let metadata = file.metadata()?;
        let identity =
            LockIdentity { format_version: FORMAT_VERSION, boot_id, device: metadata.dev(), inode: metadata.ino() };
        // The thread's reference must not keep the lock after `self` is dropped.
        let file = Arc::new(file);
        let weak_file = Arc::downgrade(&file);
        let write_record = move |bytes: Vec<u8>, _| {
            if let Some(Err(error)) = weak_file.upgrade().map(|file| file.write_all_at(&bytes, 0)) {
                tracing::warn!(%error, "cannot write {FILE_NAME}; after a crash, the next agent will wait for one lease");
            }
        };
        Ok(Self { file, identity, writes: WriteQueue::new("secret-writer", 1, write_record) })
    }

    pub(crate) fn get_boot_id(&self) -> &str {
        self.identity.boot_id.trim()
    }

    /// Returns whether an agent has run in this directory before, in any boot.
    pub(crate) fn has_earlier_holder(&self) -> bool {
        self.file.metadata().is_ok_and(|metadata| metadata.len() > 0)
    }

    /// Returns whether the last agent in this directory ran in another boot. This process must not have written yet.
    pub(crate) fn is_from_earlier_boot(&self) -> bool {
        let mut bytes = [0; 128];
        let length = self.file.read_at(&mut bytes, 0).unwrap_or(0);
        let identity = postcard::from_bytes::<LockIdentity>(&bytes[..length]);
        identity.is_ok_and(|identity| identity.boot_id != self.identity.boot_id)
    }

    /// Returns the secrets that an earlier holder of this very lock wrote.
    pub(crate) fn read_secrets(&self) -> Vec<SessionSecret> {
        let mut bytes = Vec::new();
        let record = (&*self.file).read_to_end(&mut bytes).ok().and_then(|_| postcard::from_bytes(&bytes).ok());
        record
            .filter(|(identity, _): &(LockIdentity, _)| *identity == self.identity)
            .map_or_else(Vec::new, |(_, list)| list)
    }

    /// The secrets are of no use after a reboot, so they are not synced. A stalled disk does not delay the session: if
    /// the agent crashes before the write, its successor waits for one lease.
    pub(crate) fn write_secrets(&self, secrets: Vec<SessionSecret>) {
        let bytes = postcard::to_stdvec(&(&self.identity, secrets)).expect("the record has no unserializable field");
        self.writes.write_item(bytes);
    }

    /// Waits until the file has the last secrets.
    pub(crate) fn flush_secrets(&self) {
        self.writes.flush();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns `None` if the kernel has no I/O accounting.
    fn count_write_calls_of_thread() -> Option<u64> {
        let text = fs::read_to_string("/proc/thread-self/io").ok()?;
        text.lines().find_map(|line| line.strip_prefix("syscw: ")?.parse().ok())
    }

    #[test]
    fn secrets_are_written_by_another_thread() {
        let directory = tempfile::tempdir().unwrap();
        let lock = DirectoryLock::acquire(directory.path()).unwrap();
        let call_count = count_write_calls_of_thread();
        lock.write_secrets(Vec::new());
        lock.flush_secrets();
        assert_eq!(count_write_calls_of_thread(), call_count);
        assert!(lock.has_earlier_holder());
    }
}
