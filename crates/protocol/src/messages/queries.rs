//! What a store node asks an agent. A query has a link of its own, so it shares no queue with effects and reports.

use std::time::Duration;

use epochwall_policy::{Direction, Id, PacketHeader};
use serde::{Deserialize, Serialize};

use crate::content::DependencyId;
use crate::lineage::Position;
use crate::messages::VmSpec;
use crate::{Epoch, HistoryId, Revision};

/// The number of successive restores whose lost changes can be reconciled.
pub const SOURCE_LIMIT: usize = 3;

/// The agent answers each query with one message, which is an `Option` of the type that the variant names.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum HostQuery {
    /// The API's `VmTraffic`, if the host's newest grant on `vm` has `epoch`. A later VM with that id may be another tenant's.
    Traffic { vm: Id, epoch: Epoch },
    /// The host's last [`Inventory`] before `history`. It is the only such query that release 0.2 knows.
    Inventory { history: HistoryId, backup_revision: Revision },
    /// A `bool`: whether the table of `vm` at `epoch` has a connection whose first packet had `header` and direction
    /// `origin`. `is_revoked` says whether the committed rules deny that packet.
    Connection { vm: Id, epoch: Epoch, origin: Direction, header: PacketHeader, is_revoked: bool },
    /// A `Vec<HistoryInventory>` for the histories from `first` and before `history`. Release 0.2 closes the link instead.
    Inventories { first: HistoryId, history: HistoryId },
    /// Like `Traffic`, if the host also knows that the VM is `tenant`'s. Release 0.2 closes the link instead.
    TenantTraffic { vm: Id, epoch: Epoch, tenant: Id },
    /// The API's `Vec<NicPort>`, under the condition of `Traffic`. Release 0.3 closes the link instead.
    Ports { vm: Id, epoch: Epoch, additional_nics: Vec<Id> },
}

/// What a host held when its last session of a history ended. It is the host's claim, and proves nothing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HistoryInventory {
    /// The host's last effect.
    pub position: Position,
    /// False if this was made from an [`Inventory`], which names no history, era or version.
    pub is_exact: bool,
    pub vms: Vec<InventoryVm>,
    pub versions: Vec<(DependencyId, Revision)>,
    pub fleet_version: Revision,
    /// `None` if the inventory is not exact.
    pub lease_ages: Option<LeaseAges>,
}

/// How long ago a session's last lease ended, and how long ago it was half over. The hosts' clocks need not agree.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LeaseAges {
    pub end: Duration,
    pub midpoint: Duration,
    /// The host has rebooted since, so only its wall clock gives the ages, and that may have stepped.
    pub spans_reboot: bool,
    /// The receiver sets it. The lease may have ended this much earlier than `end` says.
    #[serde(skip)]
    pub query_duration: Duration,
}

/// The form of a [`HistoryInventory`] in release 0.2.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Inventory {
    /// The host's last effect.
    pub revision: Revision,
    /// Each with its id, `epoch` and `is_running`, and its `spec` if that was written after the backup.
    pub vms: Vec<(Id, Epoch, bool, Option<Box<VmSpec>>)>,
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
    pub spec_version: Revision,
    /// `None` only if the inventory is not exact.
    pub spec: Option<Box<VmSpec>>,
}

impl HistoryInventory {
    pub fn into_released(self, backup_revision: Revision) -> Inventory {
        let convert_vm =
            |vm: InventoryVm| (vm.id, vm.epoch, vm.is_running, vm.spec.filter(|_| vm.spec_version > backup_revision));
        let changed_versions = self.versions.into_iter().filter(|(_, version)| *version > backup_revision);
        Inventory {
            revision: self.position.revision,
            vms: self.vms.into_iter().map(convert_vm).collect(),
            changed_dependencies: changed_versions.map(|(id, _)| id).collect(),
            fleet_version: self.fleet_version,
        }
    }

    /// Takes `inventory` for one of `history` that may have any entry which the store lacks.
    pub fn from_released(inventory: Inventory, history: HistoryId, backup_revision: Revision) -> Self {
        let convert_vm =
            |(id, epoch, is_running, spec)| InventoryVm { id, epoch, is_running, spec_version: Revision::MAX, spec };
        Self {
            position: Position { history, revision: Revision::MAX, ..Position::default() },
            is_exact: false,
            vms: inventory.vms.into_iter().map(convert_vm).collect(),
            versions: inventory.changed_dependencies.into_iter().map(|id| (id, Revision::MAX)).collect(),
            fleet_version: if inventory.fleet_version > backup_revision { Revision::MAX } else { 0 },
            lease_ages: None,
        }
    }
}
