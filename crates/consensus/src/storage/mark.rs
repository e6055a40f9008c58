//! The high-water mark: a copy in memory of the last durable vote and entry, by which a restart detects an old disk.
//!
//! A mark shows that its own disk has lost nothing. It cannot show that no other disk has resumed the Raft id since. So a
//! node that resumes an id first raises the *generation* in the mark of every voter, and a mark of an earlier one is void.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use az::WrappingAs;
use epochwall_policy::Id;
use parking_lot::Mutex;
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
    /// See [`Instance::required_log_id`](crate::node::Instance::required_log_id).
    pub required_log_id: Option<LogId>,
}

/// The marks of release 0.4 end with zeros before `required_log_id`, so they have none, and generation 0.
#[derive(Serialize, Deserialize)]
enum FileContent {
    Void,
    Complete(HighWaterMark, u64),
    /// Has a `required_log_id`. It is a variant of its own, which release 0.4 takes for no mark.
    Recovering(HighWaterMark, u64),
}

#[derive(Clone, Copy, Default)]
pub struct MarkState {
    /// What the file holds, if the disk covers it.
    pub mark: Option<HighWaterMark>,
    /// `mark` is an earlier process's, and no majority has yet shown that its generation is the newest.
    pub is_unconfirmed: bool,
    /// The newest generation that this process knows, also without a mark.
    pub generation: u64,
}

pub struct MarkFile {
    file: File,
    directory: PathBuf,
    /// Shared by the node's marks for all data directories.
    name_prefix: String,
    path: PathBuf,
    /// Part of the checksum, so that a reboot voids the mark even in a directory that is not memory-backed.
    boot_id: Vec<u8>,
    state: Mutex<MarkState>,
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
        let name_prefix = format!("mark-{FORMAT_VERSION}-{name}");
        let path = directory.join(format!("{name_prefix}-{path_checksum:08x}"));
        let boot_id = fs::read("/proc/sys/kernel/random/boot_id").context("cannot read the kernel's boot id")?;
        let (file, directory) = (open_locked(&path)?, directory.to_owned());
        Ok(Self { file, directory, name_prefix, path, boot_id, state: Mutex::default() })
    }

    /// Adopts the file's mark, unconfirmed, if `is_covered` accepts it. Otherwise returns it.
    pub fn load_mark(&self, is_covered: impl FnOnce(&HighWaterMark) -> bool) -> io::Result<Option<HighWaterMark>> {
        let Some((mark, generation)) = self.read_file(&self.path)? else { return Ok(None) };
        if !is_covered(&mark) {
            return Ok(Some(mark));
        }
        *self.state.lock() = MarkState { mark: Some(mark), is_unconfirmed: true, generation };
        Ok(None)
    }

    pub fn get_state(&self) -> MarkState {
        *self.state.lock()
    }

    /// Returns the mark, unless it has become void.
    pub fn confirm_mark(&self) -> Option<HighWaterMark> {
        let mut state = self.state.lock();
        state.is_unconfirmed = false;
        state.mark
    }

    /// Voids an unconfirmed mark of an earlier generation, and raises the generation of any other.
    pub fn raise_generation(&self, generation: u64) -> io::Result<()> {
        let mut state = self.state.lock();
        if generation <= state.generation {
            return Ok(());
        }
        state.generation = generation;
        let Some(mark) = state.mark else { return Ok(()) };
        if state.is_unconfirmed {
            tracing::warn!(mark.raft_id, "the high-water mark is void, because a recovery has taken place without it");
            return self.write_file(&mut state, None);
        }
        self.write_file(&mut state, Some(mark))
    }

    pub fn write(&self, mark: Option<HighWaterMark>) -> io::Result<()> {
        self.write_file(&mut self.state.lock(), mark)
    }

    /// Lets another process use the file. This one no longer changes it.
    pub fn unlock(&self) {
        self.state.lock().mark = None;
        let _ = self.file.unlock();
    }

    /// Deletes this node's marks of `cluster_id` for other data directories, which are old copies from now on.
    pub fn remove_other_marks(&self, cluster_id: u64) -> io::Result<()> {
        for directory_entry in fs::read_dir(&self.directory).map_err(|error| add_path(error, &self.directory))? {
            let path = directory_entry?.path();
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            if path != self.path
                && name.rsplit_once('-').is_some_and(|(prefix, _)| prefix == self.name_prefix)
                && self.read_file(&path).is_ok_and(|found| found.is_some_and(|(mark, _)| mark.cluster_id == cluster_id))
            {
                fs::remove_file(&path).map_err(|error| add_path(error, &path))?;
            }
        }
        Ok(())
    }

    /// Returns the mark and its generation, if the file holds an intact mark of this boot.
    fn read_file(&self, path: &Path) -> io::Result<Option<(HighWaterMark, u64)>> {
        let bytes = fs::read(path).map_err(|error| add_path(error, path))?;
        let intact = bytes.split_last_chunk().filter(|(body, checksum)| self.compute_checksum(body) == **checksum);
        Ok(match intact.and_then(|(body, _)| postcard::from_bytes(body).ok()) {
            Some(FileContent::Complete(mark, generation) | FileContent::Recovering(mark, generation)) => {
                Some((mark, generation))
            }
            Some(FileContent::Void) | None => None,
        })
    }

    fn write_file(&self, state: &mut MarkState, mark: Option<HighWaterMark>) -> io::Result<()> {
        (state.mark, state.is_unconfirmed) = (mark, false);
        let content = match mark {
            None => FileContent::Void,
            Some(mark) if mark.required_log_id.is_some() => FileContent::Recovering(mark, state.generation),
            Some(mark) => FileContent::Complete(mark, state.generation),
        };
        let mut bytes = [0; MARK_BYTES];
        let (body, checksum) = bytes.split_at_mut(MARK_BYTES - 4);
        postcard::to_slice(&content, body).map_err(io::Error::other)?;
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
    use crate::types::create_log_id;

    const MARK: HighWaterMark =
        HighWaterMark { cluster_id: 1, raft_id: 2, vote: None, last_log_id: None, required_log_id: None };

    fn open_mark_file(directory: &Path) -> MarkFile {
        MarkFile::open(Some(directory), directory, &"store".parse().unwrap()).unwrap()
    }

    #[test]
    fn a_mark_of_another_boot_is_void() {
        let directory = tempfile::tempdir().unwrap();
        let open = || open_mark_file(directory.path());
        open().write(Some(MARK)).unwrap();
        assert_eq!(open().load_mark(|_| false).unwrap(), Some(MARK));
        assert_eq!(MarkFile { boot_id: b"another".to_vec(), ..open() }.load_mark(|_| false).unwrap(), None);
    }

    #[test]
    fn the_longest_mark_fits() {
        let directory = tempfile::tempdir().unwrap();
        let (file, log_id) = (open_mark_file(directory.path()), Some(create_log_id(u64::MAX, u64::MAX)));
        let (vote, cluster_id, raft_id) = (Some(Vote::new(u64::MAX, u64::MAX)), u64::MAX, u64::MAX);
        let mark = HighWaterMark { cluster_id, raft_id, vote, last_log_id: log_id, required_log_id: log_id };
        file.write(Some(mark)).unwrap();
        file.raise_generation(u64::MAX).unwrap();
        assert_eq!(file.read_file(&file.path).unwrap(), Some((mark, u64::MAX)));
    }

    #[test]
    fn a_mark_of_release_0_4_has_generation_0() {
        let directory = tempfile::tempdir().unwrap();
        let file = open_mark_file(directory.path());
        let mut body =
            postcard::to_stdvec(&Some((MARK.cluster_id, MARK.raft_id, MARK.vote, MARK.last_log_id))).unwrap();
        body.resize(MARK_BYTES - 4, 0);
        fs::write(&file.path, [&body[..], &file.compute_checksum(&body)].concat()).unwrap();
        assert_eq!(file.read_file(&file.path).unwrap(), Some((MARK, 0)));
    }
}
