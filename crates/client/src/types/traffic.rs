//! What a VM's port has counted and dropped.

use epochwall_policy::Id;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::local::{DroppedPacket, PacketCounts};

/// A VM's counters and recent drops. They follow a live migration.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct VmTraffic {
    /// The host that answered.
    pub host: Id,
    /// While this is false, the host drops every frame of the VM.
    pub is_forwarding: bool,
    /// When counting began: at the VM's placement or cold move, or at the start of an agent's process.
    pub since_unix_time_ms: u64,
    pub ingress: PacketCounts,
    pub egress: PacketCounts,
    /// The tracked connections, including expired ones whose entries have not been reused.
    pub connections: u64,
    /// The last 128 of a sample of up to 10 drops per second, oldest first.
    pub drops: Vec<DroppedPacket>,
}
