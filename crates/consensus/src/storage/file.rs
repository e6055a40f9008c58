//! File primitives shared by the log and the snapshots.

use std::fs::{File, OpenOptions, TryLockError};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, bail};
use az::Az;
use rustix::io::Errno;

/// The version of the snapshot, the log and the mark.
pub const FORMAT_VERSION: u32 = 1;
/// Background writers synchronize after this many bytes, so the log's `fdatasync` never queues behind more.
pub const MAX_DIRTY_BYTES: usize = 1 << 20;
/// Background writers leave this much space to the log, whose failed write stops the node: an entry and a segment.
pub const LOG_RESERVE_BYTES: u64 = 96 << 20;
const PAGE_BYTES: usize = 4096;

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
        self.read_into(offset, &mut bytes)?;
        Ok(bytes)
    }

    /// Fails with [`io::ErrorKind::InvalidData`] at an unreadable sector, which is damage like a wrong checksum.
    fn read_into(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.run(|file| {
            let outcome = file.read_exact_at(buffer, offset);
            #[cfg(test)]
            let outcome = outcome.and(crate::tests::inject_read_fault(file, offset, buffer.len()));
            outcome.map_err(|error| match Errno::from_io_error(&error) {
                Some(Errno::IO | Errno::BADMSG) => io::Error::new(io::ErrorKind::InvalidData, error),
                _ => error,
            })
        })
    }

    /// Fills unreadable pages with bytes that are neither a record nor zero. Returns whether every page was readable.
    pub fn read_salvaging(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        match self.read_into(offset, buffer) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {}
            outcome => return outcome.map(|()| true),
        }
        let first_length = (PAGE_BYTES - offset.az::<usize>() % PAGE_BYTES).min(buffer.len());
        let (first_page, other_pages) = buffer.split_at_mut(first_length);
        let (mut page_offset, mut is_readable) = (offset, true);
        for page in std::iter::once(first_page).chain(other_pages.chunks_mut(PAGE_BYTES)) {
            match self.read_into(page_offset, page) {
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                    page.fill(0xff);
                    is_readable = false;
                }
                outcome => outcome?,
            }
            page_offset += page.len() as u64;
        }
        Ok(is_readable)
    }

    /// The free space of the file system, for this user.
    pub fn get_available_bytes(&self) -> io::Result<u64> {
        #[cfg(test)]
        if let Some(available_bytes) = crate::tests::get_simulated_space(&self.path) {
            return Ok(available_bytes);
        }
        self.run(|file| Ok(rustix::fs::fstatvfs(file).map(|space| space.f_bavail.saturating_mul(space.f_frsize))?))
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
    /// Whether to use [`DataFile::read_salvaging`].
    pub is_salvaging: bool,
}

impl Read for RangeReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = buffer.len().min((self.end - self.offset).az::<usize>());
        match self.is_salvaging {
            true => drop(self.file.read_salvaging(self.offset, &mut buffer[..length])?),
            false => self.file.read_into(self.offset, &mut buffer[..length])?,
        }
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
