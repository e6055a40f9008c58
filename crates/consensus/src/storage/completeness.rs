//! Shows that a stopped node's directory has every record of its log. Checksums do not reveal a missing file or end.

use std::path::Path;
use std::{fs, io};

use super::file::{DataFile, sync_directory};
use super::replay::Replay;

const FILE_NAME: &str = "record-count";

/// Holds the number of records that the log has synchronized, and its checksum.
///
/// It is updated after each batch, and synchronized for each segment. So a power loss can leave a lower number, but
/// not one from before the last segment. A node must run on a full disk, so after a failure the file is deleted.
pub struct RecordCountFile(Option<DataFile>);

impl RecordCountFile {
    pub fn create(directory: &Path, record_count: u64) -> Self {
        let path = directory.join(FILE_NAME);
        let create_file = || {
            let file = DataFile::open(path.clone()).or_else(|_| DataFile::create(path.clone()))?;
            write_count(&file, record_count, true)?;
            sync_directory(directory).map(|()| file)
        };
        Self(create_file().inspect_err(|error| discard_file(&path, error)).ok())
    }

    pub fn update_count(&mut self, record_count: u64, should_sync: bool) {
        if let Some(file) = &self.0
            && let Err(error) = write_count(file, record_count, should_sync)
        {
            discard_file(&file.path, &error);
            self.0 = None;
        }
    }
}

fn write_count(file: &DataFile, record_count: u64, should_sync: bool) -> io::Result<()> {
    let count_bytes = record_count.to_le_bytes();
    file.write_at(0, &[&count_bytes[..], &crc32fast::hash(&count_bytes).to_le_bytes()].concat())?;
    if should_sync { file.sync_data() } else { Ok(()) }
}

fn discard_file(path: &Path, error: &io::Error) {
    tracing::warn!(%error, "cannot record the number of the log's records");
    let _ = fs::remove_file(path);
}

fn read_record_count(directory: &Path) -> Option<u64> {
    let bytes = fs::read(directory.join(FILE_NAME)).ok()?;
    let (count_bytes, checksum) = bytes.split_first_chunk()?;
    (checksum == crc32fast::hash(count_bytes).to_le_bytes()).then(|| u64::from_le_bytes(*count_bytes))
}

/// Returns why the log of `replay` may lack synchronized records, unless the directory proves that it does not.
pub fn find_missing_records(directory: &Path, replay: &Replay) -> Option<String> {
    let actual_count = replay.next_sequence;
    let Some((last, _)) = replay.segments.back() else {
        let is_unused = read_record_count(directory) == Some(0) && replay.trailing_segments.is_empty();
        return (!is_unused).then(|| "the log is missing".to_owned());
    };
    if let Some(expected_count) = read_record_count(directory).filter(|count| *count > 0) {
        return (actual_count < expected_count)
            .then(|| format!("the log is incomplete: it has {actual_count} of {expected_count} records"));
    }
    // Release 0.4 has no count. Its writer leaves a segment only once that is full, and prepares one successor.
    let is_full = replay.end_offset >= last.length;
    let is_complete = match &replay.trailing_segments[..] {
        [] => !is_full,
        [next] => next.number == last.number + 1 && (!is_full || next.length > 0 && last.has_nominal_length()),
        _ => false,
    };
    (!is_complete).then(|| format!("the log may be incomplete after {}", last.file.path.display()))
}
