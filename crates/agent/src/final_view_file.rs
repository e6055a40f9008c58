//! Keeps what the host held before a restore on its disk, so that reconciliation outlasts a restart of the agent.
//!
//! The file has the views of the histories before one history, and is valid only in that one. In a later history it
//! would lack the view of its own, whose writes may have replaced those that it shows.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use epochwall_protocol::HistoryId;
use epochwall_protocol::agent::{Agent, FinalView};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::Index;
use crate::checked_file::{read_value, write_value};

/// Another encoding needs another name.
const FILE_NAME: &str = "final-views";
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// The host's current history, and the views before it.
type Record = (HistoryId, Vec<Arc<FinalView>>);

pub struct FinalViewFile {
    path: PathBuf,
    /// What an earlier process wrote, until the agent knows its history.
    inherited: Mutex<Option<Record>>,
    record: watch::Sender<Option<Record>>,
}

impl FinalViewFile {
    /// A missing or damaged file holds no views.
    pub fn open(data_directory: &Path) -> Self {
        let path = data_directory.join(FILE_NAME);
        Self { inherited: Mutex::new(read_value(&path)), record: watch::Sender::new(None), path }
    }

    /// Call this after each event. It does not wait for the disk: a host that fails first is reported as one without views.
    pub fn follow_history(&self, agent: &mut Agent<Index>) {
        let Some(history) = agent.get_current_history() else { return };
        if self.record.borrow().as_ref().is_some_and(|(recorded, _)| *recorded == history) {
            return;
        }
        let mut inherited = self.inherited.lock();
        // A relay that has not heard of the restore offers no session.
        if !agent.has_session() && inherited.as_ref().is_some_and(|(recorded, _)| history < *recorded) {
            return;
        }
        if let Some((_, views)) = inherited.take().filter(|(recorded, _)| *recorded == history) {
            agent.inherit_final_views(views);
        }
        self.record.send_replace(Some((history, agent.list_final_views(0..history))));
    }

    /// Returns the task that writes each new record, until `self` is dropped.
    pub fn write_records(&self) -> impl Future<Output = ()> + use<> {
        let (path, mut records) = (self.path.clone(), self.record.subscribe());
        records.mark_changed();
        async move {
            while records.changed().await.is_ok() {
                let record = records.borrow_and_update().clone();
                let (path, Some(record)) = (path.clone(), record) else { continue };
                if let Ok(Err(error)) = tokio::task::spawn_blocking(move || write_record(&path, &record)).await {
                    tracing::warn!("cannot record what this host held before the restore: {error:#}");
                    tokio::time::sleep(RETRY_INTERVAL).await;
                    records.mark_changed();
                }
            }
        }
    }
}

fn write_record(path: &Path, record: &Record) -> anyhow::Result<()> {
    if record.1.is_empty() && !path.exists() {
        return Ok(());
    }
    write_value(path, record)
}
