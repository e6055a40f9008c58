//! Follows the QEMU domains of a host's libvirt.
//!
//! The hook runs inside libvirt's own operations, so it can plug a port before the guest runs, or refuse the operation. The
//! service reacts to what has no hook: the pause and the end of a migration, and hot-plugged interfaces. They share one
//! record for each domain, and [`tracker`] makes every decision about a migration.

#![forbid(unsafe_code)]

mod domain;
mod follower;
mod hook;
mod host_watch;
mod interfaces;
mod nics;
mod ports;
mod program;
mod record;
mod service;
mod tap_isolation;
pub mod tracker;
mod unfilterable;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use epochwall_client::local::AgentClient;
use epochwall_policy::Id;

pub use self::hook::HookOperation;

/// One host's libvirt and agent. The hook and the service need equal values.
pub struct LibvirtHost {
    pub agent: AgentClient,
    /// The bridge of each NIC whose `network` is not in `network_bridges`.
    pub bridge: String,
    pub network_bridges: BTreeMap<Id, String>,
    /// Names each uplink for OVN: by its NIC's id, or by the VM's for a primary NIC.
    pub uses_ovn: bool,
    /// Where libvirt's QEMU driver keeps the status of each running domain.
    pub status_directory: PathBuf,
    /// Must be emptied by a reboot, and only by that.
    pub record_directory: PathBuf,
    /// How long a domain's start waits for an agent that has no session.
    pub agent_timeout: Duration,
}
