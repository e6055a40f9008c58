//! Zones with witnesses of their own.

use epochwall_policy::Id;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Zone {
    pub id: String,
    pub state: ZoneState,
    /// The number of hosts whose session the zone's witnesses renew.
    pub host_count: usize,
    /// The number of changes that are not acknowledged because the zone may lack them.
    pub blocked_change_count: u64,
    /// The zone's backlog is full, so it blocks every further change.
    pub is_blocking_all_changes: bool,
    pub witnesses: Vec<Id>,
    /// Names the current processes of `witnesses`, for a fence.
    pub registration: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ZoneState {
    Connected,
    /// The leader reaches neither the zone's witnesses nor most of its hosts, which may be forwarding under their last rules.
    Isolated,
    /// The zone has returned or is fenced. Its blocked changes are acknowledged once each host has them or has lost its lease.
    Rejoining,
}

/// Asserts that a majority of the zone's witnesses is stopped. Otherwise its hosts may go on forwarding under old rules, or
/// beside the next hosts of their VMs.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ZoneFence {
    /// The zone's `registration`, as read before the stop was checked.
    pub registration: String,
}
