//! Clusters of node processes, on this machine or planned over several.

mod agents;
mod config;
mod launch;
mod local;
mod machines;
mod manifest;
mod process;
mod proxy;
mod readiness;
mod restored_token;
mod usage;

pub use agents::DuplicateAgent;
pub use config::{ClusterConfig, NodeOptions};
pub(crate) use config::{HOSTS_PER_RELAY, MIN_RELAY_COUNT, count_default_relays, list_zones};
pub use epochwall_transport::Role;
pub use launch::{start_cluster, stop_cluster};
pub use local::{DiskSnapshot, LocalCluster, RestartDisk};
pub use machines::{MachinePlan, plan_cluster, start_machine};
pub use manifest::{Manifest, Node};
pub use process::StopMode;
pub use proxy::Partition;
pub use readiness::wait_until_ready;
pub(crate) use usage::{ProcessUsage, read_node_usage};
pub use usage::{RoleUsage, UsageMeter};
