//! File primitives shared by the log and the snapshots.

use std::fs::{File, OpenOptions, TryLockError};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, bail};
use az::Az;

/// The version of the snapshot, the log and the mark.
pub const FORMAT_VERSION: u32 = 1;
/// Background writers synchronize after this many bytes, so the log's `fdatasync` never queues behind more.
pub const MAX_DIRTY_BYTES: usize = 1 << 20;

/// An open file whose errors name its path.
#[derive(Debug)]
pub struct DataFile {
    /// `None` only during `drop`.
    file: Option<File>,
    pub path: PathBuf,
}

impl DataFile {
    pub fn open(path: PathBuf) -> io::Result<Self> {
        Self::open_with(OpenOptions::new().read(true).write(true), path)
    }

    /// Replaces the content of an existing file.
    pub fn create(path: PathBuf) -> io::Result<Self> {
        Self::open_with(OpenOptions::new().read(true).write(true).create(true).truncate(true).mode(0o600), path)
    }

    fn open_with(options: &OpenOptions, path: PathBuf) -> io::Result<Self> {
        Ok(Self { file: Some(options.open(&path).map_err(|error| add_path(error, &path))?), path })
    }

    fn run<T>(&self, operation: impl FnOnce(&File) -> io::Result<T>) -> io::Result<T> {
        operation(self.file.as_ref().expect("the file is open until it is dropped"))
            .map_err(|error| add_path(error, &self.path))
    }

    pub fn get_length(&self) -> io::Result<u64> {
        self.run(|file| Ok(file.metadata()?.len()))
    }

    pub fn set_length(&self, length: u64) -> io::Result<()> {
        self.run(|file| file.set_len(length))
    }

    pub fn read_at(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        self.run(|file| file.read_exact_at(&mut bytes, offset))?;
        Ok(bytes)
    }

    pub fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.run(|file| file.write_all_at(bytes, offset))
    }

    pub fn sync_data(&self) -> io::Result<()> {
        self.run(File::sync_data)
    }

    /// Makes reads return what the disk holds. The page cache can hold writes that a killed process never
    /// synchronized, and writes whose synchronization failed.
    pub fn sync_and_evict(&self) -> io::Result<()> {
        self.sync_data()?;
        self.run(|file| Ok(rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?))
    }
}

impl Drop for DataFile {
    /// Closing a deleted file frees its blocks, which can take long enough to cause an election.
    fn drop(&mut self) {
        let file = self.file.take();
        // If no thread can be started, the closure is dropped here and closes the file.
        let _ = std::thread::Builder::new().name("raft-close".to_owned()).spawn(move || drop(file));
    }
}

/// Reads `offset..end` of a file without using the file's own position.
pub struct RangeReader {
    pub file: Arc<DataFile>,
    pub offset: u64,
    pub end: u64,
}

impl Read for RangeReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = buffer.len().min((self.end - self.offset).az::<usize>());
        self.file.run(|file| file.read_exact_at(&mut buffer[..length], self.offset))?;
        self.offset += length as u64;
        Ok(length)
    }
}

pub fn add_path(error: io::Error, path: &Path) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

pub fn check_format_version(version: u32, path: &Path) -> io::Result<()> {
    if version == FORMAT_VERSION {
        return Ok(());
    }
    let message = format!("format version {version} is not supported; this release reads version {FORMAT_VERSION}");
    Err(add_path(io::Error::new(io::ErrorKind::Unsupported, message), path))
}

pub fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory).and_then(|file| file.sync_all()).map_err(|error| add_path(error, directory))
}

/// Opens or creates `path`, and holds an exclusive lock until the file is closed.
pub fn open_locked(path: &Path) -> anyhow::Result<File> {
    let file = OpenOptions::new().read(true).write(true).create(true).truncate(false).mode(0o600).open(path);
    let file = file.with_context(|| format!("cannot open {}", path.display()))?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => bail!("{} is locked by another store process", path.display()),
        Err(TryLockError::Error(error)) => Err(add_path(error, path).into()),
    }
}
