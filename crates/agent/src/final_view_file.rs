//! Keeps what the host held before a restore on its disk, so that reconciliation outlasts a restart of the agent.
//!
//! The file has the views of the histories before one history, and is valid in a later one only if the host has had no
//! session since. Otherwise it would lack that session's view, whose writes may have replaced those that it shows.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use epochwall_agent_core::{Agent, FinalView};
use epochwall_clock::{read_lease_clock, read_namespace_offset};
use epochwall_protocol::HistoryId;
use epochwall_transport::renewal::read_unix_time;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::Index;
use crate::checked_file::{read_value, write_value};

const FILE_NAME: &str = "final-views";
/// Precedes the record. Another encoding needs another value.
const FORMAT_TAG: [u8; 8] = *b"views/3\n";
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// The host's current history, and the views before it.
type Record = (HistoryId, Vec<Arc<FinalView>>);
/// The boot id, and the offset of the time namespace.
type LeaseClockId = (String, Option<i128>);

pub struct FinalViewFile {
    path: PathBuf,
    clock_id: LeaseClockId,
    /// What an earlier process wrote, until the agent knows its history.
    inherited: Mutex<Option<Record>>,
    /// The history of the last session of an earlier process, if that is known.
    session_history: Option<HistoryId>,
    record: watch::Sender<Option<Record>>,
}

impl FinalViewFile {
    /// A missing or damaged file holds no views.
    pub fn open(data_directory: &Path, boot_id: &str, session_history: Option<HistoryId>) -> Self {
        let path = data_directory.join(FILE_NAME);
        let clock_id = (boot_id.to_owned(), read_namespace_offset().ok());
        let mut inherited = read_value::<([u8; 8], LeaseClockId, Record)>(&path).filter(|(tag, ..)| *tag == FORMAT_TAG);
        if let Some((.., (_, views))) = inherited.as_mut().filter(|(_, recorded_id, _)| *recorded_id != clock_id) {
            views.iter_mut().for_each(|view| Arc::make_mut(view).discard_lease_deadline());
        }
        Self {
            inherited: Mutex::new(inherited.map(|(.., record)| record)),
            clock_id,
            session_history,
            record: watch::Sender::new(None),
            path,
        }
    }

    /// Call this after each event. It does not wait for the disk: a host that fails first is reported as one without views.
    pub fn follow_history(&self, agent: &mut Agent<Index>) {
        agent.set_unix_deadlines(|deadline| (read_unix_time() + deadline).saturating_sub(read_lease_clock()));
        let Some(history) = agent.get_current_history() else { return };
        if self.record.borrow().as_ref().is_some_and(|(recorded, _)| *recorded == history) {
            return;
        }
        let mut inherited = self.inherited.lock();
        // A relay that has not heard of the restore offers no session.
        if !agent.has_session() && inherited.as_ref().is_some_and(|(recorded, _)| history < *recorded) {
            return;
        }
        let is_valid = |&(recorded, _): &Record| {
            recorded == history || recorded < history && self.session_history.is_some_and(|last| last < recorded)
        };
        if let Some((_, views)) = inherited.take().filter(is_valid) {
            agent.inherit_final_views(views);
        }
        self.record.send_replace(Some((history, agent.list_final_views(0..history))));
    }

    /// Returns the task that writes each new record, until `self` is dropped.
    pub fn write_records(&self) -> impl Future<Output = ()> + use<> {
        let (path, clock_id, mut records) = (self.path.clone(), self.clock_id.clone(), self.record.subscribe());
        records.mark_changed();
        async move {
            while records.changed().await.is_ok() {
                let record = records.borrow_and_update().clone();
                let (path, clock_id, Some(record)) = (path.clone(), clock_id.clone(), record) else { continue };
                if let Ok(Err(error)) =
                    tokio::task::spawn_blocking(move || write_record(&path, &clock_id, &record)).await
                {
                    tracing::warn!("cannot record what this host held before the restore: {error:#}");
                    tokio::time::sleep(RETRY_INTERVAL).await;
                    records.mark_changed();
                }
            }
        }
    }
}

#[allow(clippy::disallowed_methods, reason = "it runs on a blocking thread")]
fn write_record(path: &Path, clock_id: &LeaseClockId, record: &Record) -> anyhow::Result<()> {
    if record.1.is_empty() && !path.exists() {
        return Ok(());
    }
    write_value(path, &(FORMAT_TAG, clock_id, record))
}
