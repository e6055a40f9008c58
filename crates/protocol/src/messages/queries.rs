//! What a store node asks an agent. A query has a link of its own, so it shares no queue with effects and reports.

use epochwall_policy::{Direction, Id, PacketHeader};
use serde::{Deserialize, Serialize};

use crate::state::{DependencyId, VmSpec};
use crate::{Epoch, HistoryId, Revision};

/// The agent answers each query with one message, which is an `Option` of the type that the variant names.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum HostQuery {
    /// The API's `VmTraffic`, if the host's newest grant on `vm` has `epoch`. A later VM with that id may be another tenant's.
    Traffic { vm: Id, epoch: Epoch },
    /// The host's last [`Inventory`] before `history`.
    Inventory { history: HistoryId, backup_revision: Revision },
    /// A `bool`: whether the table of `vm` at `epoch` has a connection whose first packet had `header` and direction
    /// `origin`. `is_revoked` says whether the committed rules deny that packet.
    Connection { vm: Id, epoch: Epoch, origin: Direction, header: PacketHeader, is_revoked: bool },
}

/// What a host held when its last session of a history ended. It is the host's claim, and proves nothing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Inventory {
    /// The host's last effect.
    pub revision: Revision,
    pub vms: Vec<InventoryVm>,
    /// The dependencies whose version was later than the backup.
    pub changed_dependencies: Vec<DependencyId>,
    /// The version of the list of fleet policies.
    pub fleet_version: Revision,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InventoryVm {
    pub id: Id,
    /// The host's newest grant, which was not revoked.
    pub epoch: Epoch,
    /// False for a migration's target before the cutover, and for its source after the release.
    pub is_running: bool,
    /// Set if it was written after the backup.
    pub spec: Option<Box<VmSpec>>,
}
