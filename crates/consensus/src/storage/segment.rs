//! The log's files, and the thread that creates and deletes them.
//!
//! Segments are filled with zeros before use. `fdatasync` of a write into allocated and written blocks changes no
//! metadata, so it does not wait for the file system's journal (journal/raft-log.md).

use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};
use std::{fs, io};

use az::Az;

use super::file::{
    DataFile, FORMAT_VERSION, LOG_RESERVE_BYTES, MAX_DIRTY_BYTES, add_path, check_format_version, sync_directory,
};

/// The first segments are smaller, so that a small cluster starts quickly.
const FIRST_SEGMENT_BYTES: u64 = 256 << 10;
const MAX_DOUBLING_COUNT: u64 = 6;
/// Limits the bandwidth spent on zeros. A bulk load outruns it and extends its segment instead.
const ZEROED_BYTES_PER_SECOND: f64 = (16 << 20) as f64;

#[derive(Clone, Debug)]
pub struct Segment {
    pub number: u64,
    pub file: Arc<DataFile>,
    /// The file's length when it was opened or created.
    pub length: u64,
}

impl Segment {
    pub fn create(directory: &Path, number: u64, length: u64) -> io::Result<Self> {
        let file = DataFile::create(directory.join(format!("log-{FORMAT_VERSION}-{number:012}")))?;
        // Zeros must not take the space that the current segment needs to grow.
        let length = if file.get_available_bytes()? >= length + LOG_RESERVE_BYTES { length } else { 0 };
        let zeros = vec![0; FIRST_SEGMENT_BYTES.az::<usize>()];
        for offset in (0..length).step_by(zeros.len()) {
            if offset.is_multiple_of(MAX_DIRTY_BYTES as u64) {
                file.sync_data()?;
            }
            file.write_at(offset, &zeros)?;
        }
        file.sync_data()?;
        sync_directory(directory)?;
        Ok(Self { number, file: Arc::new(file), length })
    }

    /// Returns the offset from which the next segment should take over. One that got no zeros on a nearly full disk grows to
    /// the same size as any other, since each keeps a file open until it is purged. Segment 0 only bridges the first start.
    pub fn get_capacity(&self) -> u64 {
        if self.length == 0 && self.number > 0 { get_nominal_length(self.number) } else { self.length }
    }

    /// Returns false for a segment that was shortened, or that got no zeros on a nearly full disk.
    pub fn has_nominal_length(&self) -> bool {
        self.number == 0 || self.length >= get_nominal_length(self.number)
    }

    /// Opens every segment of `directory`, in order.
    pub fn open_all(directory: &Path) -> io::Result<Vec<Self>> {
        let mut segments = Vec::new();
        for directory_entry in fs::read_dir(directory)? {
            let path = directory_entry?.path();
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            if let Some((version, number)) = name.strip_prefix("log-").and_then(|suffix| suffix.split_once('-'))
                && let (Ok(version), Ok(number)) = (version.parse(), number.parse())
            {
                check_format_version(version, &path)?;
                let file = Arc::new(DataFile::open(path)?);
                file.sync_and_evict()?;
                segments.push(Self { number, length: file.get_length()?, file });
            }
        }
        segments.sort_by_key(|segment| segment.number);
        Ok(segments)
    }
}

fn get_nominal_length(number: u64) -> u64 {
    FIRST_SEGMENT_BYTES << number.min(MAX_DOUBLING_COUNT)
}

enum Task {
    Prepare { number: u64 },
    Delete(PathBuf),
}

/// Keeps the next segment ready, so that the log's writer never creates or deletes a file.
pub struct SegmentAllocator {
    /// `None` only during `drop`.
    worker: Option<(mpsc::Sender<Task>, JoinHandle<()>)>,
    prepared: mpsc::Receiver<Segment>,
}

impl SegmentAllocator {
    pub fn start(directory: PathBuf, next_number: u64) -> io::Result<Self> {
        let (tasks, task_receiver) = mpsc::channel();
        let (prepared_sender, prepared) = mpsc::channel();
        let run = move || run_tasks(&directory, &task_receiver, &prepared_sender);
        let thread = std::thread::Builder::new().name("raft-segments".to_owned()).spawn(run)?;
        let allocator = Self { worker: Some((tasks, thread)), prepared };
        allocator.submit_task(Task::Prepare { number: next_number });
        Ok(allocator)
    }

    pub fn take_prepared(&self) -> Option<Segment> {
        let segment = self.prepared.try_recv().ok()?;
        self.submit_task(Task::Prepare { number: segment.number + 1 });
        Some(segment)
    }

    pub fn delete_segment(&self, segment: &Segment) {
        self.submit_task(Task::Delete(segment.file.path.clone()));
    }

    fn submit_task(&self, task: Task) {
        if let Some((tasks, _)) = &self.worker {
            let _ = tasks.send(task);
        }
    }
}

impl Drop for SegmentAllocator {
    fn drop(&mut self) {
        if let Some((tasks, thread)) = self.worker.take() {
            drop(tasks);
            let _ = thread.join();
        }
    }
}

fn run_tasks(directory: &Path, tasks: &mpsc::Receiver<Task>, prepared: &mpsc::Sender<Segment>) {
    let mut requested_number = None;
    let mut earliest_start = Instant::now();
    loop {
        let timeout = requested_number.map(|_| earliest_start.saturating_duration_since(Instant::now()));
        match (tasks.recv_timeout(timeout.unwrap_or(Duration::MAX)), requested_number) {
            (Ok(Task::Prepare { number }), _) => requested_number = Some(number),
            (Ok(Task::Delete(path)), _) => {
                if let Err(error) = fs::remove_file(&path) {
                    tracing::warn!(error = %add_path(error, &path), "cannot delete a log segment");
                }
            }
            (Err(mpsc::RecvTimeoutError::Timeout), Some(number)) => {
                let length = get_nominal_length(number);
                earliest_start = Instant::now() + Duration::from_secs_f64(length as f64 / ZEROED_BYTES_PER_SECOND);
                // On a nearly full disk, an empty segment still allows the current one to be deleted later.
                match Segment::create(directory, number, length).or_else(|_| Segment::create(directory, number, 0)) {
                    Ok(segment) => {
                        requested_number = None;
                        let _ = prepared.send(segment);
                    }
                    Err(error) => {
                        tracing::warn!(%error, "cannot prepare a log segment");
                        earliest_start += Duration::from_secs(1);
                    }
                }
            }
            (Err(_), _) => return,
        }
    }
}
