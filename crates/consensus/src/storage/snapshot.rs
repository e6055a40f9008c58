//! Snapshot files.
//!
//! A file holds `MAGIC`, the format version, the header's length, the header, the state, and a CRC-32 of all that
//! precedes it. The integers are little-endian `u32`. The same bytes are sent to a node that needs the snapshot.

use std::fs;
use std::io::{self, BufRead, BufReader, BufWriter, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use az::Az;
use bytes::Buf;
use openraft::LogIdOptionExt;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::file::{
    DataFile, FORMAT_VERSION, LOG_RESERVE_BYTES, MAX_DIRTY_BYTES, RangeReader, add_path, check_format_version,
    sync_directory,
};
use crate::types::{Snapshot, SnapshotMeta};

const MAGIC: &[u8; 8] = b"EWRAFTSN";
const PREFIX_BYTES: u64 = 16;
const CHECKSUM_BYTES: u64 = 4;
/// The CRC-32 of any bytes that end with their own little-endian CRC-32.
const CRC32_RESIDUE: u32 = 0x2144_df1c;
/// A transfer from a lost leader may linger beside the current one. More would only pile up on a stalled disk.
const MAX_CONCURRENT_RECEIVES: usize = 2;
pub const SNAPSHOT_NAME: &str = "snapshot";
pub const TEMPORARY_EXTENSION: &str = "partial";

/// Deletes an unpublished file. After publication the path no longer exists.
#[derive(Debug)]
struct TemporaryPath(PathBuf);

impl Drop for TemporaryPath {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.0);
    }
}

/// A complete and verified snapshot. It stays readable after a newer one has replaced it.
#[derive(Clone, Debug)]
pub(crate) struct SnapshotFile {
    pub cluster_id: u64,
    pub meta: SnapshotMeta,
    /// Declared before `file`, so that the blocks are freed when the file is closed, on another thread.
    temporary_path: Option<Arc<TemporaryPath>>,
    pub file: Arc<DataFile>,
    pub length: u64,
    state_offset: u64,
    /// Set when a read finds the file damaged. A new snapshot of the same entry may then replace it.
    is_damaged: Arc<AtomicBool>,
    /// Set with `is_damaged`, and cleared by the task that starts a build.
    pub needs_rebuild: Arc<AtomicBool>,
}

impl SnapshotFile {
    /// Fails with [`ErrorKind::InvalidData`] if the file is damaged.
    pub fn open(path: PathBuf) -> io::Result<Self> {
        let file = Arc::new(DataFile::open(path)?);
        file.sync_data()?;
        Self::verify(file, None)
    }

    fn verify(file: Arc<DataFile>, temporary_path: Option<Arc<TemporaryPath>>) -> io::Result<Self> {
        let create_error = |message: String| add_path(io::Error::new(ErrorKind::InvalidData, message), &file.path);
        let length = file.get_length()?;
        if length < PREFIX_BYTES + CHECKSUM_BYTES {
            return Err(create_error(format!("truncated to {length} bytes")));
        }
        let mut hasher = crc32fast::Hasher::new();
        let mut reader = create_reader(&file, 0, length);
        while let chunk @ [_, ..] = reader.fill_buf()? {
            hasher.update(chunk);
            let chunk_length = chunk.len();
            reader.consume(chunk_length);
        }
        let prefix = file.read_at(0, PREFIX_BYTES.az::<usize>())?;
        let checksum = file.read_at(length - CHECKSUM_BYTES, CHECKSUM_BYTES.az::<usize>())?;
        let Some(mut fields) = prefix.strip_prefix(MAGIC).filter(|_| checksum == hasher.finalize().to_le_bytes())
        else {
            return Err(create_error("checksum mismatch".to_owned()));
        };
        let (version, header_length) = (fields.get_u32_le(), fields.get_u32_le());
        check_format_version(version, &file.path)?;
        let (cluster_id, last_log_id, last_membership) =
            postcard::from_bytes(&file.read_at(PREFIX_BYTES, header_length as usize)?)
                .map_err(|error| create_error(format!("malformed header: {error}")))?;
        let meta = SnapshotMeta { last_log_id, last_membership };
        Ok(Self {
            cluster_id,
            meta,
            temporary_path,
            file,
            length,
            state_offset: PREFIX_BYTES + u64::from(header_length),
            is_damaged: Arc::default(),
            needs_rebuild: Arc::default(),
        })
    }

    pub fn create_state_reader(&self) -> impl Read + use<> {
        create_reader(&self.file, self.state_offset, self.length)
    }

    pub fn create_chunk_reader(&self) -> ChunkReader {
        ChunkReader { snapshot: self.clone(), offset: 0, hasher: crc32fast::Hasher::new() }
    }
}

/// Reads a whole snapshot file, and verifies it again, since it may have been written long ago.
pub struct ChunkReader {
    snapshot: SnapshotFile,
    offset: u64,
    hasher: crc32fast::Hasher,
}

impl ChunkReader {
    /// Returns the next `max_bytes`. The last chunk is returned only if the whole file is intact.
    pub fn read_chunk(&mut self, max_bytes: u64) -> io::Result<Vec<u8>> {
        let outcome = self.read_verified_chunk(max_bytes);
        if let Err(error) = &outcome {
            tracing::error!(%error, "the snapshot is damaged; writing a new one");
            self.snapshot.is_damaged.store(true, Ordering::Relaxed);
            self.snapshot.needs_rebuild.store(true, Ordering::Relaxed);
        }
        outcome
    }

    fn read_verified_chunk(&mut self, max_bytes: u64) -> io::Result<Vec<u8>> {
        let SnapshotFile { file, length, .. } = &self.snapshot;
        let chunk = file.read_at(self.offset, max_bytes.min(length - self.offset).az::<usize>())?;
        self.offset += chunk.len() as u64;
        self.hasher.update(&chunk);
        if self.offset == *length && self.hasher.clone().finalize() != CRC32_RESIDUE {
            return Err(add_path(io::Error::new(ErrorKind::InvalidData, "checksum mismatch"), &file.path));
        }
        Ok(chunk)
    }
}

/// Reads from `offset` up to the checksum.
fn create_reader(file: &Arc<DataFile>, offset: u64, file_length: u64) -> BufReader<RangeReader> {
    BufReader::with_capacity(
        1 << 20,
        RangeReader { file: Arc::clone(file), offset, end: file_length - CHECKSUM_BYTES, is_salvaging: false },
    )
}

impl From<SnapshotFile> for Snapshot {
    fn from(snapshot: SnapshotFile) -> Self {
        Self { meta: snapshot.meta.clone(), snapshot }
    }
}

/// A snapshot file that is being built or received. It never has more than `MAX_DIRTY_BYTES` unsynchronized.
pub struct PartialSnapshot {
    temporary_path: Arc<TemporaryPath>,
    file: Arc<DataFile>,
    length: u64,
    hasher: crc32fast::Hasher,
    /// The space that it leaves to the log. On a nearly full disk that is half, since only a snapshot can free the log.
    reserve_bytes: u64,
}

impl PartialSnapshot {
    /// Verifies the bytes as they are read back, so that a faulty write never replaces a good snapshot.
    pub fn finish(self) -> io::Result<SnapshotFile> {
        self.file.sync_data()?;
        SnapshotFile::verify(self.file, Some(self.temporary_path))
    }
}

impl Write for PartialSnapshot {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let remaining_bytes = MAX_DIRTY_BYTES - self.length.az::<usize>() % MAX_DIRTY_BYTES;
        let bytes = &bytes[..bytes.len().min(remaining_bytes)];
        if self.file.get_available_bytes()? < self.reserve_bytes + bytes.len() as u64 {
            let message = format!("no space for the snapshot beside {} bytes for the log", self.reserve_bytes);
            return Err(add_path(io::Error::new(ErrorKind::StorageFull, message), &self.file.path));
        }
        self.file.write_at(self.length, bytes)?;
        self.hasher.update(bytes);
        self.length += bytes.len() as u64;
        if bytes.len() == remaining_bytes {
            self.file.sync_data()?;
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub struct SnapshotStore {
    directory: PathBuf,
    /// Known from the snapshot, or learned from the peers by a node with an empty disk.
    pub cluster_id: OnceLock<u64>,
    current: Mutex<Option<SnapshotFile>>,
    /// Its lock serializes publication without blocking the readers of `current`.
    is_closed: Mutex<bool>,
    pub receive_permits: Semaphore,
}

impl SnapshotStore {
    pub fn new(directory: &Path, current: Option<SnapshotFile>) -> Self {
        Self {
            directory: directory.to_owned(),
            cluster_id: current.as_ref().map_or_else(OnceLock::new, |snapshot| snapshot.cluster_id.into()),
            current: Mutex::new(current),
            is_closed: Mutex::new(false),
            receive_permits: Semaphore::new(MAX_CONCURRENT_RECEIVES),
        }
    }

    pub fn get_current(&self) -> Option<SnapshotFile> {
        self.current.lock().clone()
    }

    /// Keeps a build that is still running from changing a directory that another process may own by then.
    pub fn close(&self) {
        *self.is_closed.lock() = true;
    }

    pub fn create_partial(&self) -> io::Result<PartialSnapshot> {
        let name = format!("{SNAPSHOT_NAME}-{:016x}.{TEMPORARY_EXTENSION}", rand::random::<u64>());
        let file = Arc::new(DataFile::create(self.directory.join(name))?);
        let temporary_path = Arc::new(TemporaryPath(file.path.clone()));
        let reserve_bytes = LOG_RESERVE_BYTES.min(file.get_available_bytes()? / 2);
        Ok(PartialSnapshot { temporary_path, file, length: 0, hasher: crc32fast::Hasher::new(), reserve_bytes })
    }

    /// Writes and publishes a snapshot.
    pub fn build(
        &self,
        meta: SnapshotMeta,
        write_state: impl FnOnce(&mut dyn Write) -> io::Result<()>,
    ) -> io::Result<()> {
        let cluster_id = self.cluster_id.get().ok_or_else(|| io::Error::other("the cluster id is not known"))?;
        let header = (cluster_id, meta.last_log_id, meta.last_membership);
        let header = postcard::to_stdvec(&header).map_err(io::Error::other)?;
        let mut writer = BufWriter::with_capacity(MAX_DIRTY_BYTES, self.create_partial()?);
        for part in [&MAGIC[..], &FORMAT_VERSION.to_le_bytes(), &header.len().az::<u32>().to_le_bytes(), &header] {
            writer.write_all(part)?;
        }
        write_state(&mut writer)?;
        let mut partial = writer.into_inner()?;
        partial.write_all(&partial.hasher.clone().finalize().to_le_bytes())?;
        self.publish(&partial.finish()?)
    }

    /// Makes `snapshot` the current one durably, unless a newer one was installed while it was being built.
    pub fn publish(&self, snapshot: &SnapshotFile) -> io::Result<()> {
        let is_closed = self.is_closed.lock();
        if *is_closed {
            return Err(io::Error::other("the node has stopped"));
        }
        let is_newer = |current: SnapshotFile| {
            let (index, current_index) = (snapshot.meta.last_log_id.index(), current.meta.last_log_id.index());
            index > current_index || (index == current_index && current.is_damaged.load(Ordering::Relaxed))
        };
        if let Some(temporary_path) = &snapshot.temporary_path
            && self.get_current().is_none_or(is_newer)
        {
            let path = self.directory.join(SNAPSHOT_NAME);
            fs::rename(&temporary_path.0, &path).map_err(|error| add_path(error, &path))?;
            sync_directory(&self.directory)?;
            let file = Arc::new(DataFile::open(path)?);
            *self.current.lock() = Some(SnapshotFile { temporary_path: None, file, ..snapshot.clone() });
        }
        Ok(())
    }
}
