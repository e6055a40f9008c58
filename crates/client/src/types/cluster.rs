//! Hosts, relays and store nodes.

use epochwall_policy::Id;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HostState {
    /// The host has a session and renews its lease.
    Live,
    /// The host has a session, but the leader has not heard from it recently.
    Silent,
    /// The host has no session, so it forwards nothing.
    Down,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Host {
    pub id: Id,
    pub failure_domain: String,
    pub state: HostState,
    /// The revision that opened the live session.
    pub session: Option<u64>,
    pub relay: Option<Id>,
    pub applied_revision: u64,
    /// The number of VMs that are placed or staged on the host.
    pub vm_count: usize,
    pub closed_gate_count: u32,
    /// Cumulative for the agent process.
    pub dropped_vm_seconds: f64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct HostFilter {
    pub failure_domain: Option<String>,
    pub state: Option<HostState>,
}

/// Asserts that the host is stopped, or that a majority of its witnesses has been stopped for a lease. Otherwise the
/// host may go on forwarding under old rules, or beside the next host of one of its VMs.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Fence {
    /// The host's `session`. A later session is never affected.
    pub session: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Cluster {
    /// Null if the node that answered knows no leader. The other fields may then be stale.
    pub leader: Option<Id>,
    pub term: u64,
    pub revision: u64,
    pub history_id: u64,
    /// Why the store serves no policies or VMs, after a recovery or a restore. Null in normal operation.
    #[serde(default)]
    pub suspension: Option<String>,
    pub members: Vec<Member>,
    /// Includes the relay in each store node.
    pub relays: Vec<Relay>,
    pub lease: LeaseSettings,
    pub host_count: usize,
    pub live_host_count: usize,
    pub silent_host_count: usize,
    pub vm_count: usize,
    pub policy_count: usize,
    pub waiting_change_count: usize,
}

/// A store node.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Member {
    pub id: Id,
    pub api_url: String,
    pub peer_address: String,
    pub is_voter: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Relay {
    pub id: Id,
    pub address: String,
    pub failure_domain: String,
    pub host_count: usize,
    /// False if the leader has not heard from the relay recently.
    pub is_healthy: bool,
    /// How many revisions the relay was behind the leader at its last heartbeat. Null while it loads its replica.
    pub lag: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct LeaseSettings {
    pub duration_ms: u64,
    /// The relays whose majority renews leases while the leader does not answer.
    pub witnesses: Vec<Id>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Voters {
    pub voters: Vec<Id>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Leadership {
    pub leader: Id,
}
