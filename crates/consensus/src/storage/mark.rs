//! The high-water mark: a copy in memory of the last durable vote and entry, by which a restart detects an old disk.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use az::WrappingAs;
use epochwall_policy::Id;
use serde::{Deserialize, Serialize};

use super::file::{FORMAT_VERSION, add_path, open_locked};
use crate::config::get_default_runtime_directory;
use crate::types::{LogId, RaftId, Vote};

/// A mark has a fixed length, so that one `pwrite` replaces it.
const MARK_BYTES: usize = 128;
const TMPFS_MAGIC: u64 = 0x0102_1994;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HighWaterMark {
    pub cluster_id: u64,
    pub raft_id: RaftId,
    pub vote: Option<Vote>,
    pub last_log_id: Option<LogId>,
}

pub struct MarkFile {
    file: File,
    path: PathBuf,
    /// Part of the checksum, so that a reboot voids the mark even in a directory that is not memory-backed.
    boot_id: Vec<u8>,
}

impl MarkFile {
    pub fn open(runtime_directory: Option<&Path>, data_directory: &Path, name: &Id) -> anyhow::Result<Self> {
        let user_id = rustix::process::geteuid().as_raw();
        let default_directory = get_default_runtime_directory();
        let directory = runtime_directory.unwrap_or(&default_directory);
        let created = DirBuilder::new().recursive(true).mode(0o700).create(directory);
        created.with_context(|| format!("cannot create --runtime-directory {}", directory.display()))?;
        if runtime_directory.is_none() {
            let owner = fs::symlink_metadata(directory)?.uid();
            ensure!(owner == user_id, "{} belongs to user {owner}; set --runtime-directory", directory.display());
        }
        if rustix::fs::statfs(directory)?.f_type.wrapping_as::<u64>() != TMPFS_MAGIC {
            tracing::warn!(
                directory = %directory.display(),
                "--runtime-directory is not memory-backed; never restore it together with the data directory"
            );
        }
        let path_checksum = crc32fast::hash(data_directory.canonicalize()?.as_os_str().as_bytes());
        let path = directory.join(format!("mark-{FORMAT_VERSION}-{name}-{path_checksum:08x}"));
        let boot_id = fs::read("/proc/sys/kernel/random/boot_id").context("cannot read the kernel's boot id")?;
        Ok(Self { file: open_locked(&path)?, path, boot_id })
    }

    /// Returns `None` unless the file holds an intact mark of this boot.
    pub fn read(&mut self) -> io::Result<Option<HighWaterMark>> {
        let mut bytes = Vec::new();
        self.file.read_to_end(&mut bytes).map_err(|error| add_path(error, &self.path))?;
        let intact = bytes.split_last_chunk().filter(|(body, checksum)| self.compute_checksum(body) == **checksum);
        Ok(intact.and_then(|(body, _)| postcard::from_bytes(body).ok()?))
    }

    pub fn write(&self, mark: Option<HighWaterMark>) -> io::Result<()> {
        let mut bytes = [0; MARK_BYTES];
        let (body, checksum) = bytes.split_at_mut(MARK_BYTES - 4);
        postcard::to_slice(&mark, body).map_err(io::Error::other)?;
        checksum.copy_from_slice(&self.compute_checksum(body));
        self.file.write_all_at(&bytes, 0).map_err(|error| add_path(error, &self.path))
    }

    fn compute_checksum(&self, body: &[u8]) -> [u8; 4] {
        let mut hasher = crc32fast::Hasher::new();
        hasher.update(&self.boot_id);
        hasher.update(body);
        hasher.finalize().to_le_bytes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_of_another_boot_is_void() {
        let directory = tempfile::tempdir().unwrap();
        let open = || MarkFile::open(Some(directory.path()), directory.path(), &"store".parse().unwrap()).unwrap();
        let mark = Some(HighWaterMark { cluster_id: 1, raft_id: 2, vote: None, last_log_id: None });
        open().write(mark).unwrap();
        assert_eq!(open().read().unwrap(), mark);
        assert_eq!(MarkFile { boot_id: b"another".to_vec(), ..open() }.read().unwrap(), None);
    }
}
