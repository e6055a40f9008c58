//! The JSON types of an agent's local API.

use epochwall_policy::Id;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AgentStatus {
    pub host: Id,
    pub process_id: u32,
    /// Null while the agent has no session.
    pub session: Option<u64>,
    /// 0 without a valid lease, and then nothing is forwarded.
    pub lease_remaining_ms: u64,
    pub gates: Vec<GateStatus>,
}

/// The host's newest grant on one VM.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GateStatus {
    pub vm: Id,
    pub epoch: u64,
    pub grant: GrantState,
    /// The complete rule set is indexed.
    pub is_ready: bool,
    /// The gate is open at `epoch`, under a valid lease.
    pub is_open: bool,
    /// The rule version of an open gate.
    pub version: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GrantState {
    Staged,
    Pending,
    Active,
    Revoked,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OpenQuery {
    /// The lowest epoch that counts.
    #[serde(default)]
    pub epoch: u64,
    pub timeout_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PortSpec {
    /// The interface that leads to the VM.
    pub tap: String,
    /// The interface that leads to the network.
    pub uplink: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Port {
    pub vm: Id,
    pub tap: String,
    pub uplink: String,
}
