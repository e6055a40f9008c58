//! The migration commands and states of one QEMU process.

use std::path::PathBuf;
use std::time::Duration;

use serde_json::{Value, json};

use crate::identity::{Backend, Devices};
use crate::qmp::{Monitor, QmpError};
use crate::run_state::{Observation, RunState};
use crate::tag::{Notes, Tag, TagRecord};

pub type Result<T> = std::result::Result<T, QmpError>;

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

pub struct Qemu {
    pub monitor: Monitor,
    /// QEMU's reason for the failure of the last migration.
    pub last_failure: Option<String>,
    /// Whether this source was last seen to have stopped the guest for the last part of the copy.
    pub is_in_final_phase: bool,
    /// The tag that was last read or written.
    pub tag: Option<Tag>,
    /// The notes that were last read, with the changes that [`Self::write_tag`] is to store.
    pub notes: Notes,
    observation: Observation,
}

impl Qemu {
    pub fn new(qmp_socket: PathBuf, command_timeout: Duration) -> Self {
        Self {
            monitor: Monitor::new(qmp_socket, command_timeout),
            last_failure: None,
            is_in_final_phase: false,
            tag: None,
            notes: Notes::default(),
            observation: Observation::Unknown,
        }
    }

    /// Returns the guest's state at the switchover, if this run has observed it on this source.
    pub fn get_observed_run_state(&self) -> Option<RunState> {
        self.observation.get_final_state()
    }

    pub async fn read_state(&mut self) -> Result<CopyState> {
        Ok(self.query_if_reachable(Self::query_state).await?.unwrap_or(CopyState::Unreachable))
    }

    /// Both results come from one connection, and so from one process.
    pub async fn read_state_and_tag(&mut self) -> Result<(CopyState, Option<Tag>)> {
        let query = async |qemu: &mut Self| {
            let (state, record) = (qemu.query_state().await?, qemu.query_tag().await?);
            (qemu.tag, qemu.notes) = record.map(|record| (Some(record.tag), record.notes)).unwrap_or_default();
            Ok((state, qemu.tag.clone()))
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
        self.tag = Some(tag.clone());
        let identity = json!(TagRecord { tag: tag.clone(), notes: self.notes.clone() }).to_string();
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
        let events = self.monitor.take_events();
        self.observation = events.into_iter().fold(self.observation, Observation::apply_event).apply_status(run_status);
        self.is_in_final_phase = run_status == "finish-migrate";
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

    /// Before an incoming migration, `stop` has the effect of `-S`: the VM stays paused once it is loaded.
    pub async fn disable_autostart(&mut self) -> Result<()> {
        self.run_command("stop", json!({})).await
    }

    pub async fn start_receiving(&mut self, uri: &str) -> Result<()> {
        self.run_command("migrate-incoming", json!({"uri": uri})).await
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
            Some((_, label)) => find_chardev_path(&chardevs, label).map(Backend::VhostUser),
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

    pub async fn run_command(&mut self, command: &'static str, arguments: Value) -> Result<()> {
        self.monitor.execute_command(command, arguments).await.map(drop)
    }

    pub async fn run_human_command(&mut self, command_line: &str) -> Result<String> {
        let output =
            self.monitor.execute_command("human-monitor-command", json!({"command-line": command_line})).await?;
        Ok(output.as_str().unwrap_or_default().to_owned())
    }
}

/// `chardevs` is the result of `query-chardev`.
pub fn find_chardev_filename<'a>(chardevs: &'a Value, label: &str) -> Option<&'a str> {
    chardevs.as_array()?.iter().find(|chardev| chardev["label"] == label)?["filename"].as_str()
}

/// Returns the path of a Unix socket, whether or not it is connected.
pub fn find_chardev_path(chardevs: &Value, label: &str) -> Option<PathBuf> {
    let address = find_chardev_filename(chardevs, label)?.trim_start_matches("disconnected:");
    Some(address.strip_prefix("unix:")?.split(',').next()?.into())
}

/// Returns the ids of the netdev and the chardev in a line such as ` \ net: index=0,type=vhost-user,vhost-user0 to port`.
pub fn parse_vhost_user_line(line: &str) -> Option<(&str, &str)> {
    let (name, description) = line.trim().trim_start_matches("\\ ").split_once(": index=0,type=vhost-user,")?;
    Some((name, description.split_once(" to ")?.1))
}
