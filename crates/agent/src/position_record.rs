//! The host's newest position, in a shared mapping of a file in the runtime directory.
//!
//! The directory is in a tmpfs, so a store to the mapping never faults for a write-back and never waits for a disk. The
//! record has two slots and the number of the valid one, which is stored last. So a process that is killed between two
//! stores leaves its previous position.

#![allow(clippy::disallowed_methods, reason = "the file is in a tmpfs")]

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use epochwall_protocol::lineage::Position;
use epochwall_protocol::{Revision, Term};
use memmap2::MmapRaw;

/// Another layout needs another name.
pub const RECORD_FILE_NAME: &str = "position1";

pub type PositionFields = [u64; 4];

#[repr(C)]
struct Layout {
    /// 1 or 2 for the valid one of `slots`, and 0 before the first position.
    slot_number: AtomicU64,
    slots: [[AtomicU64; 4]; 2],
}

pub struct PositionRecord {
    directory: PathBuf,
    mapping: MmapRaw,
}

pub fn encode_position(Position { history, era, revision, term }: Position) -> PositionFields {
    [history, era, revision.0, term.0]
}

pub fn decode_position([history, era, revision, term]: PositionFields) -> Position {
    Position { history, era, revision: Revision(revision), term: Term(term) }
}

/// Returns the position that a process has left in `directory`.
pub fn read_record(directory: &Path) -> Option<Position> {
    let bytes = fs::read(directory.join(RECORD_FILE_NAME)).ok()?;
    let words = Vec::from_iter(bytes.as_chunks().0.iter().copied().map(u64::from_ne_bytes));
    let (&slot_number, slots) = words.split_first()?;
    let slot_index = usize::try_from(slot_number.checked_sub(1)?).ok()?;
    slots.as_chunks().0.get(slot_index).copied().map(decode_position)
}

impl PositionRecord {
    /// Keeps the position that the file has. The caller must be the only process that writes in `directory`.
    pub fn map(directory: &Path) -> io::Result<Self> {
        let path = directory.join(RECORD_FILE_NAME);
        let file = File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)?;
        // The write allocates the page. In a full tmpfs, a store to a hole would raise SIGBUS.
        if file.metadata()?.len() < size_of::<Layout>() as u64 {
            file.write_all_at(&[0; size_of::<Layout>()], 0)?;
        }
        Ok(Self { directory: directory.to_owned(), mapping: MmapRaw::map_raw(&file)? })
    }

    pub fn remove_from(directory: &Path) {
        let _ = fs::remove_file(directory.join(RECORD_FILE_NAME));
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    #[allow(unsafe_code)]
    pub fn store_position(&self, position: Position) {
        // SAFETY: the mapping is aligned to a page and at least as long as `Layout`, whose atomics accept any bytes.
        let Layout { slot_number, slots } = unsafe { &*self.mapping.as_ptr().cast::<Layout>() };
        let slot_index = usize::from(slot_number.load(Ordering::Relaxed) == 1);
        for (word, field) in slots[slot_index].iter().zip(encode_position(position)) {
            word.store(field, Ordering::Release);
        }
        slot_number.store(slot_index as u64 + 1, Ordering::Release);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn store_never_changes_the_slot_of_the_previous_position() {
        let directory = tempfile::tempdir().unwrap();
        let (record, path) = (PositionRecord::map(directory.path()).unwrap(), directory.path().join(RECORD_FILE_NAME));
        let mut previous_position = None;
        for position in (1..5).map(|number| decode_position([number; 4])) {
            let previous_number = fs::read(&path).unwrap()[..size_of::<u64>()].to_vec();
            record.store_position(position);
            assert_eq!(read_record(directory.path()), Some(position));
            // A process that is killed before its last store leaves the previous slot number.
            File::options().write(true).open(&path).unwrap().write_all_at(&previous_number, 0).unwrap();
            assert_eq!(read_record(directory.path()), previous_position.replace(position));
            record.store_position(position);
        }
    }
}
