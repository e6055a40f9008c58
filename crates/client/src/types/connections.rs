//! What only a VM's host knows: its tracked connections and the hits of its rules.

use std::net::IpAddr;

use epochwall_policy::{Direction, Id, PacketHeader};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A tracked connection that has neither expired nor closed. Its addresses and ports are those of its first packet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Connection {
    /// Null for the primary NIC.
    pub nic: Option<Id>,
    pub direction: Direction,
    pub protocol: u8,
    #[schema(value_type = String)]
    pub source: IpAddr,
    /// For ICMP, the type.
    pub source_port: u16,
    #[schema(value_type = String)]
    pub destination: IpAddr,
    /// For ICMP, the code.
    pub destination_port: u16,
    pub state: ConnectionState,
    /// The time since its last forwarded packet.
    pub idle_time_ms: u64,
    pub verdict: ConnectionVerdict,
    /// Null if no rule matches.
    pub policy: Option<Id>,
    /// Null if `policy` is, or if the caller cannot read the policy.
    pub rule: Option<Id>,
}

impl Connection {
    pub fn to_header(&self) -> PacketHeader {
        let Self { source, destination, protocol, source_port, destination_port, .. } = *self;
        PacketHeader { source, destination, protocol, source_port, destination_port }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ConnectionState {
    /// TCP in its handshake, or another protocol without a reply.
    Opening,
    Established,
    /// One side of a TCP connection has sent a FIN.
    HalfClosed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ConnectionVerdict {
    Allow,
    /// The rules have revoked it, in at least one direction.
    Drop,
    /// It passes only because the VM is in observe mode.
    WouldDrop,
}

/// One page of a VM's connections. The pages have each connection that exists throughout, once.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ConnectionPage {
    pub items: Vec<Connection>,
    /// Pass this as `after` to get the next page. Null on the last page.
    pub next: Option<String>,
    pub host: Id,
    pub epoch: u64,
    /// That of the rules which give the verdicts.
    pub version: u64,
    /// False if the host's table may lack connections, as while a migration's table is late.
    pub is_complete: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RuleHitCount {
    pub policy: Id,
    pub rule: Id,
    /// One for each new connection, and for each packet outside a tracked connection.
    pub hits: u64,
}

/// One page of the rules that have decided a VM's packets, ordered by policy and rule.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RuleHitPage {
    pub items: Vec<RuleHitCount>,
    /// Pass this as `after` to get the next page. Null on the last page.
    pub next: Option<String>,
    pub host: Id,
    pub epoch: u64,
    pub version: u64,
    /// When counting began: at the VM's arrival on the host, its change of tenant, or the start of the agent's process.
    pub since_unix_time_ms: u64,
}
