//! Keeps the completed releases on the host's disk, so that a repeat of one also succeeds after a restart of the agent.

use std::path::{Path, PathBuf};
use std::time::Duration;

use epochwall_agent_core::CompletedReleases;
use tokio::sync::watch;

use crate::checked_file::{read_value, write_value};

/// Another encoding needs another name.
const FILE_NAME: &str = "releases";
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

pub struct ReleaseFile {
    path: PathBuf,
    releases: watch::Sender<CompletedReleases>,
    /// Has seen only what the file held at the start.
    receiver: watch::Receiver<CompletedReleases>,
}

impl ReleaseFile {
    /// A missing or damaged file holds no releases.
    pub fn open(data_directory: &Path) -> Self {
        let path = data_directory.join(FILE_NAME);
        let (releases, receiver) = watch::channel(read_value(&path).unwrap_or_default());
        Self { path, releases, receiver }
    }

    pub fn get_releases(&self) -> CompletedReleases {
        self.releases.borrow().clone()
    }

    /// Call this after each event. It does not wait for the disk.
    pub fn set_releases(&self, releases: &CompletedReleases) {
        if !self.releases.borrow().is_clone_of(releases) {
            self.releases.send_replace(releases.clone());
        }
    }

    /// Returns the task that writes each new value, until `self` is dropped.
    pub fn write_releases(&self) -> impl Future<Output = ()> + use<> {
        let (path, mut receiver) = (self.path.clone(), self.receiver.clone());
        async move {
            while receiver.changed().await.is_ok() {
                let (path, releases) = (path.clone(), receiver.borrow_and_update().clone());
                if let Ok(Err(error)) = tokio::task::spawn_blocking(move || write_value(&path, &releases)).await {
                    tracing::warn!("cannot record the completed releases: {error:#}");
                    tokio::time::sleep(RETRY_INTERVAL).await;
                    receiver.mark_changed();
                }
            }
        }
    }
}
