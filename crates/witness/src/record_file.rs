//! Keeps a node's last witness view in a file, from which a restored store learns of the sets that its source predates.

use std::path::{Path, PathBuf};
use std::time::Duration;

use epochwall_protocol::messages::WitnessView;
use epochwall_transport::certificates::{WriteMode, write_file};
use tokio::sync::watch;

const RETRY_INTERVAL: Duration = Duration::from_secs(5);
const FILE_MODE: u32 = 0o600;

pub struct RecordFile {
    path: PathBuf,
    view: watch::Sender<Option<WitnessView>>,
}

impl RecordFile {
    /// A missing, empty or damaged file holds no view.
    pub fn open(path: PathBuf) -> Self {
        Self { view: watch::Sender::new(read_view(&path)), path }
    }

    pub fn get_view(&self) -> Option<WitnessView> {
        self.view.borrow().clone()
    }

    /// Does not wait for the disk. A node that fails before the write is like one that never received `view`.
    pub fn set_view(&self, view: &WitnessView) {
        self.view.send_if_modified(|current| current.replace(view.clone()).as_ref() != Some(view));
    }

    /// Returns the task that writes each new view, until `self` is dropped.
    pub fn write_views(&self) -> impl Future<Output = ()> + use<> {
        let (path, mut views) = (self.path.clone(), self.view.subscribe());
        if *views.borrow() != read_view(&path) {
            views.mark_changed();
        }
        async move {
            while views.changed().await.is_ok() {
                let bytes =
                    serde_json::to_vec(&*views.borrow_and_update()).expect("a view has no unserializable field");
                let path = path.clone();
                let write = move || write_file(&path, &bytes, FILE_MODE, WriteMode::ReplaceDurably);
                if let Ok(Err(error)) = tokio::task::spawn_blocking(write).await {
                    tracing::warn!("cannot record the witness sets for a later restore: {error:#}");
                    tokio::time::sleep(RETRY_INTERVAL).await;
                    views.mark_changed();
                }
            }
        }
    }
}

fn read_view(path: &Path) -> Option<WitnessView> {
    serde_json::from_slice(&std::fs::read(path).ok()?).ok()
}
