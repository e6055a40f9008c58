//! The source's side of QEMU's copy: the capabilities that it needs, and the deadline of its last part.

use std::time::{Duration, Instant};

use anyhow::{Context as _, ensure};
use epochwall_policy::Id;
use serde_json::json;
use tokio::time::timeout;

use crate::qemu::{CopyState, Qemu, Result};
use crate::tag::{Notes, Tag};

/// QEMU sends an event for each change of the migration status, and none for `set_link`.
const LINK_SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// The run state follows the migration status without an event.
const TRANSITION_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// With `return-path`, a source completes only once its target has loaded the VM, and otherwise resumes it. The target
/// needs neither capability.
const CAPABILITIES: [&str; 2] = ["events", "return-path"];

impl Qemu {
    /// Tags this source before it changes anything, so that any later run can undo the changes.
    pub async fn start_sending(&mut self, tag: &Tag, uri: &str) -> Result<()> {
        let links = self.read_links().await?;
        let states = self.monitor.execute_command("query-migrate-capabilities", json!({})).await?;
        let is_enabled = |name: &str| {
            states.as_array().into_iter().flatten().any(|entry| entry["capability"] == name && entry["state"] == true)
        };
        // An earlier run may have been killed with its capabilities enabled.
        let mut enabled_capabilities = self.notes.enabled_capabilities.clone();
        enabled_capabilities.extend(CAPABILITIES.into_iter().filter(|name| !is_enabled(name)).map(str::to_owned));
        self.notes = Notes { enabled_capabilities, ..Notes::default() };
        self.notes.record_links(&links);
        self.write_tag(tag).await?;
        self.set_noted_capabilities(true).await?;
        self.run_command("migrate", json!({"uri": uri})).await
    }

    /// Disables the capabilities that a driver of `vm` has enabled, and removes the notes that no later run needs.
    pub async fn restore_capabilities(&mut self, vm: &Id) -> anyhow::Result<()> {
        // The ports are those of the migration in which this QEMU was the target.
        if (Notes { ports: None, ..self.notes.clone() }) == Notes::default() {
            return Ok(());
        }
        let restoration = async {
            let (state, tag) = self.read_state_and_tag().await?;
            ensure!(state != CopyState::Unreachable, "it is unreachable");
            let Some(tag) = tag.filter(|tag| tag.vm == *vm) else { return Ok(()) };
            // QEMU refuses this during a copy.
            self.set_noted_capabilities(false).await?;
            match state {
                CopyState::Sent | CopyState::Copying | CopyState::Finishing => self.notes.enabled_capabilities.clear(),
                _ => self.notes = Notes::default(),
            }
            Ok(self.write_tag(&tag).await?)
        };
        restoration.await.context("cannot restore the migration capabilities of the source QEMU")
    }

    async fn set_noted_capabilities(&mut self, state: bool) -> Result<()> {
        let names = self.notes.enabled_capabilities.iter();
        let capabilities = Vec::from_iter(names.map(|name| json!({"capability": name, "state": state})));
        self.run_command("migrate-set-capabilities", json!({"capabilities": capabilities})).await
    }

    /// Returns the first state in which no copy is in progress. The copy is cancelled once its last part has taken
    /// `pause_timeout`. Neither QEMU reports that part's progress, and the source may answer no command during it.
    pub async fn wait_for_copy_end(&mut self, pause_timeout: Duration) -> Result<CopyState> {
        let Some(result) = self.poll_copy(pause_timeout).await else {
            self.close_migration_connection().await;
            self.cancel_migration().await?;
            let result = self.poll_copy(Duration::MAX).await.unwrap_or(Ok(CopyState::Unreachable));
            self.last_failure =
                Some(format!("the guest was paused, or the source silent, for over --pause-timeout {pause_timeout:?}"));
            return result;
        };
        result
    }

    /// Returns `None` once the source has not been seen before the last part of the copy for `pause_timeout`.
    async fn poll_copy(&mut self, pause_timeout: Duration) -> Option<Result<CopyState>> {
        let mut pause_start = Instant::now();
        // An event causes no sample, because one directly precedes the pause, which a sample would prolong.
        let mut last_sample = Instant::now();
        loop {
            let remaining = pause_timeout.checked_sub(pause_start.elapsed())?;
            let query = async {
                if last_sample.elapsed() >= LINK_SAMPLE_INTERVAL {
                    if !self.is_in_final_phase {
                        // The next query reports a source that has failed.
                        let _ = self.sample_links().await;
                    }
                    last_sample = Instant::now();
                }
                self.read_state().await
            };
            match timeout(remaining, query).await.ok()? {
                Ok(CopyState::Copying) => {
                    self.monitor.wait_for_event(LINK_SAMPLE_INTERVAL.saturating_sub(last_sample.elapsed())).await;
                }
                Ok(CopyState::Finishing) => self.monitor.wait_for_event(TRANSITION_POLL_INTERVAL).await,
                result => return Some(result),
            }
            if !self.is_in_final_phase {
                pause_start = Instant::now();
            }
        }
    }

    /// Fails the copy. This also frees a source that is blocked in a write while it holds its global lock.
    pub async fn close_migration_connection(&mut self) {
        self.monitor.execute_out_of_band("yank", json!({"instances": [{"type": "migration"}]})).await;
    }

    pub async fn cancel_migration(&mut self) -> Result<()> {
        self.run_command("migrate_cancel", json!({})).await
    }
}
