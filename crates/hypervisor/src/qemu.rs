//! The migration commands and states of one QEMU process.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::identity::{Backend, Devices};
use crate::qmp::{Monitor, QmpError};
use crate::tag::{Role, Tag, TagRecord};

type Result<T> = std::result::Result<T, QmpError>;

/// QEMU sends an event for each change of the migration status, so this interval is only a fallback.
const COPY_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The run state follows the migration status without an event.
const TRANSITION_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// How long a source that has paused the guest may transfer nothing before its migration is cancelled.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);
/// The id of the object that holds the [`Tag`]. An `authz-simple` object that nothing refers to is only a string.
const TAG_OBJECT_ID: &str = "epochwall-migration";

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CopyState {
    Unreachable,
    Running,
    /// A target that does not listen yet.
    Deferred,
    /// A target to which no source has connected yet.
    Listening,
    /// A source that sends, or a target that receives.
    Copying,
    /// The copy has ended, and QEMU is about to change its run state.
    Finishing,
    /// A paused source that has sent everything.
    Sent,
    /// A paused target that has loaded everything.
    Loaded,
    /// Any other run state, such as `io-error`.
    Other(String),
}

/// Detects a last part of the copy that makes no progress.
#[derive(Default)]
struct StallDetector {
    /// The count of transferred bytes, and when it was first observed.
    progress: Option<(u64, Instant)>,
}

impl StallDetector {
    /// `transferred_bytes` is `None` outside the last part of the copy.
    fn detect_stall(&mut self, transferred_bytes: Option<u64>, now: Instant) -> bool {
        if self.progress.map(|(bytes, _)| bytes) != transferred_bytes {
            self.progress = transferred_bytes.map(|bytes| (bytes, now));
        }
        self.progress.is_some_and(|(_, since)| now - since >= STALL_TIMEOUT)
    }
}

/// Whether a guest in `run_state` has stopped, and waits for its manager.
pub fn is_halted(run_state: &str) -> bool {
    matches!(run_state, "shutdown" | "guest-panicked" | "watchdog" | "internal-error")
}

pub struct Qemu {
    monitor: Monitor,
    /// QEMU's reason for the failure of the last migration.
    pub last_failure: Option<String>,
    /// Whether another client's `stop` was in effect when this QEMU was last seen to copy. Its later states hide that.
    observed_pause: Option<bool>,
    /// Whether the tag records such a pause, for a later run.
    pub has_pause_record: bool,
    /// The bytes transferred so far, if this source was last seen to have paused the guest for the last part of the copy.
    final_phase_bytes: Option<u64>,
}

impl Qemu {
    pub fn new(qmp_socket: PathBuf) -> Self {
        Self {
            monitor: Monitor::new(qmp_socket),
            last_failure: None,
            observed_pause: None,
            has_pause_record: false,
            final_phase_bytes: None,
        }
    }

    pub fn is_paused_by_owner(&self) -> bool {
        self.observed_pause.unwrap_or(self.has_pause_record)
    }

    pub async fn read_state(&mut self) -> Result<CopyState> {
        Ok(self.query_if_reachable(Self::query_state).await?.unwrap_or(CopyState::Unreachable))
    }

    /// Both results come from one connection, and so from one process.
    pub async fn read_state_and_tag(&mut self) -> Result<(CopyState, Option<Tag>)> {
        let query = async |qemu: &mut Self| {
            let (state, record) = (qemu.query_state().await?, qemu.query_tag().await?);
            qemu.has_pause_record =
                state != CopyState::Running && record.as_ref().is_some_and(|record| record.is_paused);
            Ok((state, record.map(|record| record.tag)))
        };
        Ok(self.query_if_reachable(query).await?.unwrap_or((CopyState::Unreachable, None)))
    }

    async fn query_if_reachable<T>(&mut self, query: impl AsyncFn(&mut Self) -> Result<T>) -> Result<Option<T>> {
        // The second attempt uses a new connection.
        for _ in 0..2 {
            match query(self).await {
                Err(QmpError::Unreachable { .. }) => {}
                result => return result.map(Some),
            }
        }
        Ok(None)
    }

    async fn query_tag(&mut self) -> Result<Option<TagRecord>> {
        let arguments = json!({"path": format!("/objects/{TAG_OBJECT_ID}"), "property": "identity"});
        match self.monitor.execute_command("qom-get", arguments).await {
            Ok(identity) => Ok(serde_json::from_str(identity.as_str().unwrap_or_default()).ok()),
            Err(QmpError::Refused { class, .. }) if class == "DeviceNotFound" => Ok(None),
            Err(error) => Err(error),
        }
    }

    pub async fn write_tag(&mut self, tag: &Tag) -> Result<()> {
        self.write_tag_with_pause(tag, false).await
    }

    pub async fn write_tag_with_pause(&mut self, tag: &Tag, is_paused: bool) -> Result<()> {
        self.write_identity(json!(TagRecord { tag: tag.clone(), is_paused }).to_string()).await?;
        self.has_pause_record = is_paused;
        Ok(())
    }

    /// Treats the guest of this source as paused by its owner, also in a later run.
    pub async fn keep_paused(&mut self) -> Result<()> {
        self.observed_pause = Some(true);
        self.record_pause().await
    }

    /// Makes the tag of a source follow its owner's `stop` and `cont`.
    async fn record_pause(&mut self) -> Result<()> {
        if let Some(is_paused) = self.observed_pause.filter(|is_paused| *is_paused != self.has_pause_record)
            && let Some(TagRecord { tag, .. }) = self.query_tag().await?
            && tag.role == Role::Source
        {
            self.write_tag_with_pause(&tag, is_paused).await?;
        }
        Ok(())
    }

    async fn write_identity(&mut self, identity: String) -> Result<()> {
        let arguments = json!({"path": format!("/objects/{TAG_OBJECT_ID}"), "property": "identity", "value": identity});
        match self.run_command("qom-set", arguments).await {
            Err(QmpError::Refused { class, .. }) if class == "DeviceNotFound" => {
                let object = json!({"qom-type": "authz-simple", "id": TAG_OBJECT_ID, "identity": identity});
                self.run_command("object-add", object).await
            }
            result => result,
        }
    }

    async fn query_state(&mut self) -> Result<CopyState> {
        let migration = self.monitor.execute_command("query-migrate", json!({})).await?;
        let run_state = self.monitor.execute_command("query-status", json!({})).await?;
        self.last_failure = migration["error-desc"].as_str().map(str::to_owned);
        let migration_status = migration["status"].as_str().unwrap_or("none");
        let is_copying = !matches!(migration_status, "none" | "completed" | "failed" | "cancelled");
        let run_status = run_state["status"].as_str().unwrap_or_default();
        // QEMU's own pause for the last part of the copy is `finish-migrate`.
        if is_copying && (matches!(run_status, "paused" | "running") || is_halted(run_status)) {
            self.observed_pause = Some(run_status != "running");
        }
        // In `pre-switchover`, QEMU waits for another client's `migrate-continue`.
        let is_final_phase = run_status == "finish-migrate" && matches!(migration_status, "active" | "device");
        self.final_phase_bytes = is_final_phase.then(|| migration["ram"]["transferred"].as_u64().unwrap_or_default());
        Ok(match (run_status, migration_status) {
            ("inmigrate", "setup") => CopyState::Listening,
            _ if is_copying => CopyState::Copying,
            ("running", _) => CopyState::Running,
            ("inmigrate", "none") => CopyState::Deferred,
            ("inmigrate" | "finish-migrate", _) => CopyState::Finishing,
            ("postmigrate", "completed") => CopyState::Sent,
            ("paused", "completed") => CopyState::Loaded,
            (other, _) => CopyState::Other(other.to_owned()),
        })
    }

    /// Returns the first state in which no copy is in progress. A source whose target stalls while the guest is paused
    /// would wait forever, so its migration is cancelled after [`STALL_TIMEOUT`].
    pub async fn wait_for_copy_end(&mut self) -> Result<CopyState> {
        let (mut detector, mut has_stalled) = (StallDetector::default(), false);
        loop {
            match self.read_state().await? {
                CopyState::Copying => {
                    if detector.detect_stall(self.final_phase_bytes, Instant::now()) {
                        has_stalled = true;
                        self.cancel_migration().await?;
                    }
                    // The next iteration repeats a failed write, or finds the process unreachable.
                    let _ = self.record_pause().await;
                    self.monitor.wait_for_event(COPY_POLL_INTERVAL).await;
                }
                CopyState::Finishing => self.monitor.wait_for_event(TRANSITION_POLL_INTERVAL).await,
                state => {
                    if has_stalled {
                        self.last_failure = Some(format!(
                            "the target accepted no data for {STALL_TIMEOUT:?} while the guest was paused"
                        ));
                    }
                    return Ok(state);
                }
            }
        }
    }

    /// Before an incoming migration, `stop` has the effect of `-S`: the VM stays paused once it is loaded.
    pub async fn disable_autostart(&mut self) -> Result<()> {
        self.run_command("stop", json!({})).await
    }

    pub async fn start_receiving(&mut self, uri: &str) -> Result<()> {
        self.enable_capabilities().await?;
        self.run_command("migrate-incoming", json!({"uri": uri})).await
    }

    pub async fn start_sending(&mut self, uri: &str) -> Result<()> {
        self.enable_capabilities().await?;
        self.run_command("migrate", json!({"uri": uri})).await
    }

    /// With `return-path`, a source completes only once its target has loaded the VM, and otherwise resumes it.
    async fn enable_capabilities(&mut self) -> Result<()> {
        let capabilities = ["events", "return-path"].map(|name| json!({"capability": name, "state": true}));
        self.run_command("migrate-set-capabilities", json!({"capabilities": capabilities})).await
    }

    /// Takes the locks of the VM's disks, so that `cont` cannot fail on them. Before version 10, QEMU lacks the
    /// command and takes them as it loads the VM.
    pub async fn activate_disks(&mut self) -> Result<()> {
        match self.run_command("blockdev-set-active", json!({"active": true})).await {
            Err(QmpError::Refused { class, .. }) if class == "CommandNotFound" => Ok(()),
            result => result,
        }
    }

    /// Makes the guest and QEMU send the frames from which switches learn the VM's new port. The parameters are
    /// QEMU's defaults, in milliseconds.
    pub async fn announce_addresses(&mut self) -> Result<()> {
        self.run_command("announce-self", json!({"initial": 50, "max": 550, "rounds": 5, "step": 100})).await
    }

    /// Only the human monitor lists every NIC model and every network back end: `query-rx-filter` omits all but virtio.
    pub async fn read_devices(&mut self) -> Result<Devices> {
        let (tree, network) =
            (self.run_human_command("info qtree").await?, self.run_human_command("info network").await?);
        let chardevs = self.monitor.execute_command("query-chardev", json!({})).await?;
        let drives = self.monitor.execute_command("query-block", json!({})).await?;
        let configured_macs = tree.lines().filter_map(|line| line.trim().strip_prefix("mac = \"")?.strip_suffix('"'));
        let list_fields = |prefix| network.split([',', '\r', '\n']).filter_map(move |field| field.strip_prefix(prefix));
        let parse_backend = |line: &str| match parse_vhost_user_line(line) {
            Some((_, label)) => {
                let address = find_chardev_filename(&chardevs, label)?.trim_start_matches("disconnected:");
                Some(Backend::VhostUser(address.strip_prefix("unix:")?.split(',').next()?.into()))
            }
            None => {
                line.split(',').find_map(|field| field.strip_prefix("ifname=")).map(|name| Backend::Tap(name.into()))
            }
        };
        // A NIC's back end is on the next line, after a backslash.
        let line_pairs = network.lines().zip(network.lines().skip(1));
        let nic_lines = line_pairs.filter(|(nic, peer)| nic.contains("index=0,type=nic,") && peer.starts_with(" \\ "));
        let disk_files = drives.as_array().into_iter().flatten().filter_map(|drive| drive["inserted"]["file"].as_str());
        Ok(Devices {
            macs: configured_macs.chain(list_fields("macaddr=")).filter_map(|text| text.parse().ok()).collect(),
            backends: network.lines().filter_map(parse_backend).collect(),
            nic_backends: nic_lines.filter_map(|(nic, peer)| Some((nic.to_owned(), parse_backend(peer)?))).collect(),
            disk_files: disk_files.map(str::to_owned).collect(),
        })
    }

    /// Returns the id of each vhost-user netdev, and whether its back end is connected.
    pub async fn list_vhost_user_netdevs(&mut self) -> Result<BTreeMap<String, bool>> {
        // QMP has no command that lists the network back ends.
        let network = self.run_human_command("info network").await?;
        if !network.lines().any(|line| parse_vhost_user_line(line).is_some()) {
            return Ok(BTreeMap::new());
        }
        let chardevs = self.monitor.execute_command("query-chardev", json!({})).await?;
        let is_connected = |label| {
            find_chardev_filename(&chardevs, label).is_some_and(|filename| !filename.starts_with("disconnected:"))
        };
        let netdevs = network.lines().filter_map(parse_vhost_user_line);
        Ok(netdevs.map(|(name, label)| (name.to_owned(), is_connected(label))).collect())
    }

    pub async fn raise_link(&mut self, netdev: &str) -> Result<()> {
        self.run_command("set_link", json!({"name": netdev, "up": true})).await
    }

    pub async fn cancel_migration(&mut self) -> Result<()> {
        self.run_command("migrate_cancel", json!({})).await
    }

    pub async fn resume_vm(&mut self) -> Result<()> {
        self.run_command("cont", json!({})).await
    }

    /// An error leaves open whether the process has ended.
    pub async fn quit_process(&mut self) -> Result<()> {
        self.run_command("quit", json!({})).await
    }

    pub async fn wait_for_exit(&mut self) {
        self.monitor.wait_for_close().await;
    }

    async fn run_command(&mut self, command: &'static str, arguments: Value) -> Result<()> {
        self.monitor.execute_command(command, arguments).await.map(drop)
    }

    async fn run_human_command(&mut self, command_line: &str) -> Result<String> {
        let output =
            self.monitor.execute_command("human-monitor-command", json!({"command-line": command_line})).await?;
        Ok(output.as_str().unwrap_or_default().to_owned())
    }
}

/// `chardevs` is the result of `query-chardev`.
fn find_chardev_filename<'a>(chardevs: &'a Value, label: &str) -> Option<&'a str> {
    chardevs.as_array()?.iter().find(|chardev| chardev["label"] == label)?["filename"].as_str()
}

/// Returns the ids of the netdev and the chardev in a line such as ` \ net: index=0,type=vhost-user,vhost-user0 to port`.
fn parse_vhost_user_line(line: &str) -> Option<(&str, &str)> {
    let (name, description) = line.trim().trim_start_matches("\\ ").split_once(": index=0,type=vhost-user,")?;
    Some((name, description.split_once(" to ")?.1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_final_phase_without_progress_is_a_stall() {
        let (mut detector, start) = (StallDetector::default(), Instant::now());
        let samples = [None, None, Some(1), Some(2), Some(3), None, Some(3), Some(3)];
        let stalls =
            (0..).zip(samples).map(|(index, bytes)| detector.detect_stall(bytes, start + STALL_TIMEOUT * index));
        assert_eq!(stalls.collect::<Vec<_>>(), [false, false, false, false, false, false, false, true]);
    }
}
