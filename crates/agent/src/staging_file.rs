//! Keeps the staged VMs that this host has not released in the data directory, which can outlast the runtime directory.
//!
//! No release waits for the disk, because a host is often evacuated when its disk fails. The file is not synced, so it
//! counts only in the boot that wrote it.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use epochwall_agent_core::StagedSource;
use epochwall_transport::certificates::WriteMode;
use tokio::sync::watch;

use crate::checked_file::{read_value, write_value_with_mode};

/// Another encoding needs another name.
const FILE_NAME: &str = "staged-vms";

pub struct StagingFile {
    path: PathBuf,
    boot_id: String,
    sources: watch::Sender<Vec<StagedSource>>,
    /// Has seen only what the file held at the start.
    receiver: watch::Receiver<Vec<StagedSource>>,
}

impl StagingFile {
    /// A missing or damaged file lists no VM.
    pub fn open(data_directory: &Path, boot_id: &str) -> Self {
        let path = data_directory.join(FILE_NAME);
        let content = read_value::<(String, _)>(&path).filter(|(other_id, _)| other_id == boot_id);
        let (sources, receiver) = watch::channel(content.map(|(_, sources)| sources).unwrap_or_default());
        Self { path, boot_id: boot_id.to_owned(), sources, receiver }
    }

    pub fn get_sources(&self) -> Vec<StagedSource> {
        self.sources.borrow().clone()
    }

    pub fn set_sources(&self, sources: Vec<StagedSource>) {
        if *self.sources.borrow() != sources {
            self.sources.send_replace(sources);
        }
    }

    /// Returns the task that writes each new value, until `self` is dropped.
    pub fn write_sources(&self) -> impl Future<Output = ()> + use<> {
        let (path, boot_id, mut receiver) = (self.path.clone(), self.boot_id.clone(), self.receiver.clone());
        async move {
            while receiver.changed().await.is_ok() {
                let (path, content) = (path.clone(), (boot_id.clone(), receiver.borrow_and_update().clone()));
                // A removal also succeeds on a full disk.
                #[allow(clippy::disallowed_methods, reason = "it runs on a blocking thread")]
                let replace_file = move || {
                    if let Err(error) = std::fs::remove_file(&path)
                        && error.kind() != ErrorKind::NotFound
                    {
                        tracing::warn!("cannot remove {}, which may list a released VM: {error}", path.display());
                    }
                    if content.1.is_empty() {
                        Ok(())
                    } else {
                        write_value_with_mode(&path, &content, WriteMode::Replace)
                    }
                };
                if let Ok(Err(error)) = tokio::task::spawn_blocking(replace_file).await {
                    tracing::warn!("cannot record the staged VMs: {error:#}");
                }
            }
        }
    }
}
