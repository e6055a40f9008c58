//! Keeps the host's position on its disk, so that it can prove to a store that has lost entries that they existed.
//!
//! The file is overwritten in place, within one sector, with four little-endian integers and a digest of them. No report
//! waits for it: a stalled disk must not delay changes or leases.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use epochwall_protocol::lineage::Position;
use epochwall_protocol::{Revision, Term, compute_digest};
use tokio::sync::{Notify, watch};

const FILE_NAME: &str = "position";
const FIELD_BYTES: usize = 4 * size_of::<u64>();
/// The least time between two synchronizations, and between two attempts after an error.
const SYNC_INTERVAL: Duration = Duration::from_secs(1);

pub struct PositionFile {
    path: PathBuf,
    position: watch::Sender<Option<Position>>,
}

impl PositionFile {
    /// A missing or damaged file holds no position.
    pub fn open(data_directory: &Path) -> Self {
        let path = data_directory.join(FILE_NAME);
        Self { position: watch::Sender::new(read_position(&path)), path }
    }

    pub fn get_position(&self) -> Option<Position> {
        *self.position.borrow()
    }

    pub fn set_position(&self, position: Position) {
        self.position.send_if_modified(|current| current.replace(position) != Some(position));
    }

    /// Returns the task that writes each new position at once and synchronizes it soon, until `self` is dropped.
    pub fn write_positions(&self) -> impl Future<Output = ()> + use<> {
        let (path, mut positions) = (self.path.clone(), self.position.subscribe());
        if *positions.borrow() != read_position(&path) {
            positions.mark_changed();
        }
        async move {
            let written = Notify::new();
            let write_changes = async {
                while positions.changed().await.is_ok() {
                    let Some(position) = *positions.borrow_and_update() else { continue };
                    if run_file_operation(&path, move |path| write_position(path, position)).await {
                        written.notify_one();
                    } else {
                        tokio::time::sleep(SYNC_INTERVAL).await;
                        positions.mark_changed();
                    }
                }
            };
            let sync_changes = async {
                let mut has_durable_name = false;
                loop {
                    written.notified().await;
                    let sync = move |path: &Path| {
                        File::open(path)?.sync_data()?;
                        path.parent()
                            .filter(|_| !has_durable_name)
                            .map_or(Ok(()), |parent| File::open(parent)?.sync_all())
                    };
                    has_durable_name |= run_file_operation(&path, sync).await;
                    tokio::time::sleep(SYNC_INTERVAL).await;
                }
            };
            tokio::select! {
                () = write_changes => {}
                () = sync_changes => {}
            }
        }
    }
}

/// Returns whether `operation` succeeded.
async fn run_file_operation(path: &Path, operation: impl FnOnce(&Path) -> io::Result<()> + Send + 'static) -> bool {
    let owned_path = path.to_owned();
    let result =
        tokio::task::spawn_blocking(move || operation(&owned_path)).await.unwrap_or_else(|error| Err(error.into()));
    result
        .inspect_err(|error| tracing::warn!(%error, path = %path.display(), "cannot record the host's position"))
        .is_ok()
}

fn write_position(path: &Path, Position { history, era, revision, term }: Position) -> io::Result<()> {
    let fields = [history, era, revision.0, term.0].map(u64::to_le_bytes).concat();
    let file = File::options().write(true).create(true).truncate(false).mode(0o600).open(path)?;
    file.write_all_at(&[&fields[..], &compute_digest(&fields)].concat(), 0)
}

fn read_position(path: &Path) -> Option<Position> {
    let bytes = std::fs::read(path).ok()?;
    let (fields, digest) = bytes.split_first_chunk::<FIELD_BYTES>()?;
    let [history, era, revision, term] = std::array::from_fn(|index| u64::from_le_bytes(fields.as_chunks().0[index]));
    digest.starts_with(&compute_digest(fields)).then_some(Position {
        history,
        era,
        revision: Revision(revision),
        term: Term(term),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_damaged_file_holds_no_position() {
        let directory = tempfile::tempdir().unwrap();
        let (path, position) =
            (directory.path().join(FILE_NAME), Position { history: 1, era: 2, revision: Revision(3), term: Term(4) });
        write_position(&path, position).unwrap();
        assert_eq!(PositionFile::open(directory.path()).get_position(), Some(position));
        let bytes = std::fs::read(&path).unwrap();
        for index in 0..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[index] ^= 1;
            for content in [&damaged[..], &bytes[..index]] {
                std::fs::write(&path, content).unwrap();
                assert_eq!(read_position(&path), None);
            }
        }
    }
}
