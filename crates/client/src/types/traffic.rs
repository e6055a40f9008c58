//! What a VM's port has counted and dropped.

use epochwall_policy::Id;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::NicPort;
use crate::local::{DroppedPacket, PacketCounts};

/// A VM's counters and recent drops. They follow a live migration.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct VmTraffic {
    /// The host that answered.
    pub host: Id,
    /// False while no frame of the VM passes: its gate is closed, its host has no lease, or none of `ports` works. Between
    /// nodes, it describes only the gate and the lease.
    pub is_forwarding: bool,
    /// When counting began: at the VM's placement or cold move, or at the start of an agent's process.
    pub since_unix_time_ms: u64,
    pub ingress: PacketCounts,
    pub egress: PacketCounts,
    /// The tracked connections, including expired ones whose entries have not been reused.
    pub connections: u64,
    /// The last 128 of a sample of up to 10 drops per second, oldest first.
    pub drops: Vec<DroppedPacket>,
    /// Null if the host did not say, as an agent of release 0.3 does not.
    #[serde(default, with = "json_only")]
    pub ports: Option<Vec<NicPort>>,
}

/// Keeps a field out of the binary form that nodes exchange.
mod json_only {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<T: Serialize, S: Serializer>(value: &Option<T>, output: S) -> Result<S::Ok, S::Error> {
        if output.is_human_readable() { value.serialize(output) } else { output.serialize_unit() }
    }

    pub fn deserialize<'de, T: Deserialize<'de>, D: Deserializer<'de>>(input: D) -> Result<Option<T>, D::Error> {
        if input.is_human_readable() { Option::deserialize(input) } else { <()>::deserialize(input).map(|()| None) }
    }
}
