//! Keeps the host's position on its disk, so that it can prove to a store that has lost entries that they existed.
//!
//! Each position goes to a [record in the runtime directory](crate::position_record) before its report, which costs no
//! system call and outlives a crash. A thread copies it to the disk: at once after an idle second, and otherwise once per
//! second. One host's disk proves an entry, so the hosts of a wide change spread that first copy over up to a second. They
//! then neither start their threads during the change, nor all use a shared disk at once.
//! No report waits for the disk, because a stalled disk must not delay changes or leases.
//!
//! The file is overwritten in place, within one sector, with four little-endian integers and a digest of them. One more byte
//! follows while a record may be ahead of it. So the next process notices a runtime directory that has lost its record, and
//! from then on writes each position to the file.

#![allow(clippy::disallowed_methods, reason = "the reads precede the first renewal, and another thread writes")]

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use epochwall_protocol::compute_digest;
use epochwall_protocol::lineage::Position;
use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::position_record::{PositionFields, PositionRecord, decode_position, encode_position, read_record};

const FILE_NAME: &str = "position";
/// Names a runtime directory that has lost a record without a reboot.
const LOSS_FILE_NAME: &str = "lossy-runtime-directory";
const FIELD_BYTES: usize = size_of::<PositionFields>();
/// The least time between two synchronizations, and between two attempts after an error.
const SYNC_INTERVAL: Duration = Duration::from_secs(1);
/// The longest delay of the first synchronization. It leaves that the rest of a [`SYNC_INTERVAL`].
const FIRST_SYNC_DELAY_LIMIT: Duration = Duration::from_millis(950);
/// The mean time until the first of a change's hosts behind one relay synchronizes, and between any two of them.
const SYNC_SPACING: Duration = Duration::from_millis(4);
/// How long a stopping agent waits for the last write.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
/// Linux's `PROC_PID_INIT_INO`.
const INITIAL_PID_NAMESPACE_INODE: u64 = 0xEFFF_FFFC;

/// Whether the default runtime directory outlives a crash. A container's `/dev/shm` may end with its process, so a record
/// there would prove less than a write to the disk for each position.
pub fn is_default_directory_preserved() -> bool {
    std::fs::metadata("/proc/self/ns/pid").is_ok_and(|metadata| metadata.ino() == INITIAL_PID_NAMESPACE_INODE)
}

/// Returns whether `runtime_directory` has ever lost the record of a process in `data_directory`. After a reboot, a missing
/// record shows nothing. `earlier_directories` are as for [`PositionFile::open`].
pub fn detect_record_loss(
    data_directory: &Path,
    runtime_directory: &Path,
    earlier_directories: &[PathBuf],
    has_rebooted: bool,
) -> bool {
    let (loss_path, name) = (data_directory.join(LOSS_FILE_NAME), runtime_directory.as_os_str().as_encoded_bytes());
    let expects_record = std::fs::metadata(data_directory.join(FILE_NAME)).is_ok_and(|file| file.len() > count_bytes());
    let mut directories = earlier_directories.iter().map(PathBuf::as_path).chain([runtime_directory]);
    let is_lost = expects_record && !has_rebooted && directories.all(|directory| read_record(directory).is_none());
    if is_lost && let Err(error) = std::fs::write(&loss_path, name) {
        tracing::warn!(%error, path = %loss_path.display(), "cannot record the loss of --runtime-directory");
    }
    let is_lossy = is_lost || std::fs::read(&loss_path).is_ok_and(|recorded_name| recorded_name == name);
    if is_lossy {
        tracing::warn!(
            "--runtime-directory has lost its files without a reboot, so each change is written to --data-directory; \
             delete {} once the directory outlives the process",
            loss_path.display()
        );
    }
    is_lossy
}

pub struct PositionFile(Arc<Shared>);

struct Shared {
    path: PathBuf,
    /// Never held during an operation on the disk.
    state: Mutex<State>,
    /// Notified when [`State::needs_prompt_write`] becomes true, and after such a write.
    state_changed: Condvar,
}

struct State {
    position: Option<Position>,
    /// What the file has, be it durable or not.
    written_position: Option<Position>,
    /// Whether the file says that a record may be ahead of it.
    expects_record: bool,
    record: RecordState,
    writer: WriterState,
    /// The number of hosts that get the next position from this host's relay, or 0 if that is small or unknown.
    host_count: u32,
    has_durable_name: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum WriterState {
    Absent,
    /// The caller of [`PositionFile::schedule_writing`] has a delay to wait for.
    Scheduled,
    Running,
}

enum RecordState {
    /// It is mapped in this directory with the first position, because a successor must not write before its takeover.
    Unmapped(PathBuf),
    Mapped(PositionRecord),
    Unavailable,
}

/// Whether `newer` only adds entries to `older`. A record counts only then, so deleting the file discards the position.
fn is_continuation(older: Position, newer: Position) -> bool {
    (older.history, older.era) == (newer.history, newer.era)
        && (older.revision, older.term) <= (newer.revision, newer.term)
}

impl State {
    /// Whether the next process would not find `position` after a crash.
    fn needs_prompt_write(&self) -> bool {
        let is_recorded = self.has_record()
            && self.written_position.zip(self.position).is_some_and(|(older, newer)| is_continuation(older, newer));
        let is_mark_outdated = self.position.is_some() && self.expects_record != self.has_record();
        self.position != self.written_position && !is_recorded
            || is_mark_outdated && !matches!(self.record, RecordState::Unmapped(_))
    }

    fn has_record(&self) -> bool {
        matches!(self.record, RecordState::Mapped(_))
    }
}

impl PositionFile {
    /// A missing or damaged file holds no position. `earlier_directories` are the runtime directories of earlier processes.
    pub fn open(data_directory: &Path, runtime_directory: Option<&Path>, earlier_directories: &[PathBuf]) -> Self {
        let path = data_directory.join(FILE_NAME);
        let written_position = read_position(&path);
        let records = earlier_directories.iter().map(PathBuf::as_path).chain(runtime_directory).filter_map(read_record);
        let select_newer = |older, newer| if is_continuation(older, newer) { newer } else { older };
        let state = State {
            position: written_position.map(|position| records.fold(position, select_newer)),
            written_position,
            expects_record: std::fs::metadata(&path).is_ok_and(|metadata| metadata.len() > count_bytes()),
            record: runtime_directory.map_or(RecordState::Unavailable, |path| RecordState::Unmapped(path.to_owned())),
            writer: WriterState::Absent,
            host_count: 0,
            has_durable_name: false,
        };
        Self(Arc::new(Shared { path, state: Mutex::new(state), state_changed: Condvar::new() }))
    }

    pub fn get_position(&self) -> Option<Position> {
        self.0.state.lock().position
    }

    /// Call [`Self::schedule_writing`] once the report of `position` has been sent.
    pub fn set_position(&self, position: Position) {
        let mut state = self.0.state.lock();
        if state.position.replace(position) == Some(position) {
            return;
        }
        if let RecordState::Unmapped(directory) = &state.record {
            let record = PositionRecord::map(directory).inspect_err(|error| {
                tracing::warn!(%error, "cannot record the position in --runtime-directory; each change wakes a thread")
            });
            state.record = record.map_or(RecordState::Unavailable, RecordState::Mapped);
        }
        if let RecordState::Mapped(record) = &state.record {
            record.store_position(position);
        }
    }

    /// Call this before the event that applies an update which `host_count` hosts get.
    pub fn record_host_count(&self, host_count: u32) {
        self.0.state.lock().host_count = host_count;
    }

    /// Makes the disk follow the position. The caller must call [`Self::start_writing`] after the returned delay.
    pub fn schedule_writing(&self) -> Option<Duration> {
        let mut state = self.0.state.lock();
        let host_count = std::mem::take(&mut state.host_count);
        let needs_writer = state.writer == WriterState::Absent && state.position != state.written_position;
        if state.needs_prompt_write() || needs_writer && host_count == 0 {
            drop(state);
            self.start_writing();
            return None;
        }
        needs_writer.then(|| {
            state.writer = WriterState::Scheduled;
            FIRST_SYNC_DELAY_LIMIT.min(SYNC_SPACING * host_count).mul_f64(rand::random())
        })
    }

    /// If the system refuses a thread, the next call of [`Self::schedule_writing`] leads to another attempt.
    pub fn start_writing(&self) {
        let mut state = self.0.state.lock();
        if state.writer == WriterState::Running {
            if state.needs_prompt_write() {
                self.0.state_changed.notify_all();
            }
            return;
        }
        let (shared, thread) = (self.0.clone(), std::thread::Builder::new().name("position-writer".into()));
        let is_needed = state.position != state.written_position || state.needs_prompt_write();
        let is_started = is_needed && thread.spawn(move || shared.write_positions()).is_ok();
        state.writer = if is_started { WriterState::Running } else { WriterState::Absent };
    }

    /// For an agent that stops. The record is removed once the file has its position.
    pub fn close(&self) {
        let record = std::mem::replace(&mut self.0.state.lock().record, RecordState::Unavailable);
        self.start_writing();
        let mut state = self.0.state.lock();
        self.0.state_changed.wait_while_for(&mut state, |state| state.needs_prompt_write(), CLOSE_TIMEOUT);
        match record {
            _ if state.needs_prompt_write() => {}
            RecordState::Unmapped(directory) => PositionRecord::remove_from(&directory),
            RecordState::Mapped(record) => PositionRecord::remove_from(record.get_directory()),
            RecordState::Unavailable => {}
        }
    }
}

impl Shared {
    /// Returns once the position is durable and has not changed for [`SYNC_INTERVAL`].
    fn write_positions(&self) {
        let (mut file, mut state) = (None, self.state.lock());
        let (mut sync_at, mut durable_position) = (Instant::now(), None);
        while let Some(position) = state.position {
            let now = Instant::now();
            let (is_sync_due, has_durable_name) = (now >= sync_at, state.has_durable_name);
            if is_sync_due && durable_position == Some(position) && !state.needs_prompt_write() {
                break;
            }
            let new_mark = Some(state.has_record()).filter(|&has_record| has_record != state.expects_record);
            let mut result = MutexGuard::unlocked(&mut state, || {
                write_position(&self.path, &mut file, position)?;
                file.as_ref().zip(new_mark).map_or(Ok(()), |(file, mark)| file.set_len(count_bytes() + u64::from(mark)))
            });
            if result.is_ok() {
                state.expects_record = new_mark.unwrap_or(state.expects_record);
                (state.written_position, durable_position) = (Some(position), None);
                self.state_changed.notify_all();
            }
            if let Some(file) = file.as_ref().filter(|_| is_sync_due && result.is_ok()) {
                result = MutexGuard::unlocked(&mut state, || sync_file(&self.path, file, has_durable_name));
                (sync_at, durable_position) = (now + SYNC_INTERVAL, result.is_ok().then_some(position));
                state.has_durable_name |= result.is_ok();
            }
            match result {
                Ok(()) => {
                    _ = self.state_changed.wait_while_until(&mut state, |state| !state.needs_prompt_write(), sync_at)
                }
                Err(error) => MutexGuard::unlocked(&mut state, || {
                    tracing::warn!(%error, path = %self.path.display(), "cannot record the host's position");
                    file = None;
                    std::thread::sleep(SYNC_INTERVAL);
                }),
            }
        }
        state.writer = WriterState::Absent;
    }
}

/// Returns the length of a file that expects no record.
fn count_bytes() -> u64 {
    (FIELD_BYTES + compute_digest(&[]).len()) as u64
}

/// Opens `file` unless it is open.
fn write_position(path: &Path, file: &mut Option<File>, position: Position) -> io::Result<()> {
    let file = match file {
        Some(file) => file,
        None => file.insert(File::options().write(true).create(true).truncate(false).mode(0o600).open(path)?),
    };
    let fields = encode_position(position).map(u64::to_le_bytes);
    file.write_all_at(&[fields.as_flattened(), &compute_digest(fields.as_flattened())].concat(), 0)
}

fn sync_file(path: &Path, file: &File, has_durable_name: bool) -> io::Result<()> {
    file.sync_data()?;
    path.parent().filter(|_| !has_durable_name).map_or(Ok(()), |parent| File::open(parent)?.sync_all())
}

fn read_position(path: &Path) -> Option<Position> {
    let bytes = std::fs::read(path).ok()?;
    let (fields, digest) = bytes.split_first_chunk::<FIELD_BYTES>()?;
    let position = decode_position(std::array::from_fn(|index| u64::from_le_bytes(fields.as_chunks().0[index])));
    digest.starts_with(&compute_digest(fields)).then_some(position)
}

#[cfg(test)]
mod tests;
