//! Whether a VM's ports pass frames.

use std::fmt;

use epochwall_policy::Id;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The ports of a VM, as its host sees them now.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct VmPorts {
    /// The host that answered.
    pub host: Id,
    /// The primary NIC, the additional ones, and any removed one that still has a port.
    pub nics: Vec<NicPort>,
}

impl VmPorts {
    /// Whether any NIC has a real port, working or not.
    pub fn has_attached_port(&self) -> bool {
        self.nics.iter().any(|nic| nic.is_attached)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NicPort {
    /// Null for the primary NIC.
    pub nic: Option<Id>,
    pub state: PortState,
    /// Whether `port attach` has given the NIC a port on this host.
    pub is_attached: bool,
    /// The causes of `port_down` and `lossy`. They name the host's interfaces, so a tenant gets none.
    pub faults: Vec<String>,
    /// The frames that were lost before the filter. Null without a port, and for a tenant.
    pub receive_errors: Option<u64>,
    /// The frames that passed the filter, and that an interface refused. Null like `receive_errors`.
    pub transmit_errors: Option<u64>,
}

/// `open`, `lossy` and `probe_only` pass frames. Any other state passes none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PortState {
    Open,
    /// Large frames are lost.
    Lossy,
    /// The NIC has never had a port, and a development cluster's probe port stands in for one.
    ProbeOnly,
    NoPort,
    /// An interface is deleted, down or without a carrier, or a vhost-user socket has no front end.
    PortDown,
    GateClosed,
    LeaseExpired,
    IdentityUndeclared,
}

impl PortState {
    pub const ALL: [Self; 8] = [
        Self::Open,
        Self::Lossy,
        Self::ProbeOnly,
        Self::NoPort,
        Self::PortDown,
        Self::GateClosed,
        Self::LeaseExpired,
        Self::IdentityUndeclared,
    ];

    pub fn passes_frames(self) -> bool {
        matches!(self, Self::Open | Self::Lossy | Self::ProbeOnly)
    }
}

/// Writes the name that JSON has.
impl fmt::Display for PortState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}
