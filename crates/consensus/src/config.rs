//! A node's settings, and openraft's settings derived from them.

use std::path::PathBuf;
use std::time::Duration;

use az::SaturatingAs;
use clap::value_parser;
use openraft::SnapshotPolicy;

const DEFAULT_ELECTION_TIMEOUT_MS: u64 = 300;
const DEFAULT_SNAPSHOT_THRESHOLD_BYTES: u64 = 128 << 20;

#[derive(Clone, Debug, clap::Args)]
pub struct ConsensusConfig {
    /// Directory for the log and the snapshot
    #[arg(long, env = "EPOCHWALL_DATA_DIRECTORY", value_name = "DIRECTORY")]
    pub data_directory: PathBuf,
    /// Memory-backed directory that survives a process restart but not a reboot [default: /dev/shm/epochwall-UID]
    #[arg(long, env = "EPOCHWALL_RUNTIME_DIRECTORY", value_name = "DIRECTORY")]
    pub runtime_directory: Option<PathBuf>,
    /// An election starts after the leader has been silent for this long, or at once if its process exits
    #[arg(long, env = "EPOCHWALL_ELECTION_TIMEOUT_MS", value_name = "MS")]
    #[arg(default_value_t = DEFAULT_ELECTION_TIMEOUT_MS, value_parser = value_parser!(u64).range(60..=60_000))]
    pub election_timeout_ms: u64,
    /// A snapshot is written when the log has grown by this much and by half of the previous snapshot's size
    #[arg(long, env = "EPOCHWALL_SNAPSHOT_THRESHOLD_BYTES", value_name = "BYTES")]
    #[arg(default_value_t = DEFAULT_SNAPSHOT_THRESHOLD_BYTES, value_parser = value_parser!(u64).range(1..=1 << 40))]
    pub snapshot_threshold_bytes: u64,
}

pub(crate) fn get_default_runtime_directory() -> PathBuf {
    format!("/dev/shm/epochwall-{}", rustix::process::geteuid().as_raw()).into()
}

impl ConsensusConfig {
    /// The default settings.
    pub fn new(data_directory: impl Into<PathBuf>) -> Self {
        Self {
            data_directory: data_directory.into(),
            runtime_directory: None,
            election_timeout_ms: DEFAULT_ELECTION_TIMEOUT_MS,
            snapshot_threshold_bytes: DEFAULT_SNAPSHOT_THRESHOLD_BYTES,
        }
    }

    pub fn get_runtime_directory(&self) -> PathBuf {
        self.runtime_directory.clone().unwrap_or_else(get_default_runtime_directory)
    }

    pub(crate) fn get_election_timeout(&self) -> Duration {
        Duration::from_millis(self.election_timeout_ms)
    }

    pub(crate) fn get_heartbeat_interval(&self) -> Duration {
        Duration::from_millis(self.election_timeout_ms / 6)
    }

    pub(crate) fn build_raft_config(&self) -> Result<openraft::Config, openraft::ConfigError> {
        openraft::Config {
            election_timeout_min: self.election_timeout_ms / 2,
            election_timeout_max: self.election_timeout_ms,
            heartbeat_interval: self.get_heartbeat_interval().as_millis().saturating_as::<u64>(),
            // `elections` starts every campaign.
            enable_elect: false,
            enable_pre_vote: Some(true),
            // A restored leader would skip the pre-vote.
            enable_leader_restore: Some(false),
            // `maintenance` triggers snapshots and purges by bytes; openraft can count only entries.
            snapshot_policy: SnapshotPolicy::Never,
            max_in_snapshot_log_to_keep: u64::MAX,
            max_payload_entries: 4096,
            // A slow state machine must not block the task that answers heartbeats. The buffer holds index ranges.
            enable_unbounded_state_machine_buffer: Some(true),
            backoff: Some("100ms".to_owned()),
            ..Default::default()
        }
        .validate()
    }
}
