//! Whether one VM can open a connection to another.

use std::net::IpAddr;

use epochwall_policy::{Direction, Id};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Explanation;

#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ReachQuery {
    pub destination_vm: Id,
    /// `tcp`, `udp`, `sctp`, `icmp` for an echo of either address family, or 0-255. Defaults to `tcp`.
    #[param(example = "tcp")]
    pub protocol: Option<String>,
    /// The destination port. Required for a protocol with ports.
    #[param(maximum = 65535)]
    pub port: Option<u16>,
    /// Defaults to the first address of the source's NIC whose family the destination has.
    #[param(value_type = Option<String>)]
    pub source_address: Option<IpAddr>,
    #[param(value_type = Option<String>)]
    pub destination_address: Option<IpAddr>,
    /// Defaults to the first NIC that has `source_address`, or else to the primary NIC.
    pub source_nic: Option<Id>,
    pub destination_nic: Option<Id>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ReachVerdict {
    Reachable,
    Blocked,
    /// The rules permit it, but a host has not said whether its port works.
    Unknown,
}

/// What both VMs' ports do with a new connection, under the rules of one revision. The network between them is not checked.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Reachability {
    pub verdict: ReachVerdict,
    /// Describes the first of `steps` that drops its packet, or else the first that is unknown.
    pub obstacle: Option<String>,
    #[schema(value_type = String)]
    pub source_address: IpAddr,
    #[schema(value_type = String)]
    pub destination_address: IpAddr,
    /// In the order in which the packets meet the ports. A reply has a step only where no entry tracks the connection.
    pub steps: Vec<ReachStep>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ReachStep {
    pub vm: Id,
    /// Null for the primary NIC.
    pub nic: Option<Id>,
    pub direction: Direction,
    pub is_reply: bool,
    pub explanation: Explanation,
}
