//! What a store node asks an agent. A query has a link of its own, so it shares no queue with effects and reports.

use std::time::Duration;

use bytes::Bytes;
use epochwall_address_set::AddressSet;
use epochwall_encoding::{Extension, tags};
use epochwall_policy::{Direction, Id, PacketHeader, Reference, RuleDelta};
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
    /// Keeps the index of a query of release 0.2, which no longer decodes.
    Retired(Never),
    /// A `bool`: whether the table of `vm` at `epoch` has a connection whose first packet had `header` and direction
    /// `origin`. `is_revoked` says whether the committed rules deny that packet. Without `nic`, any NIC may have it.
    Connection {
        vm: Id,
        epoch: Epoch,
        origin: Direction,
        header: PacketHeader,
        is_revoked: bool,
        nic: Extension<Option<Id>, { tags::QUERY_NIC }>,
        /// The gate must be this tenant's, and the connections from before the VM's last change of tenant do not count.
        tenant: Extension<Id, { tags::QUERY_TENANT }>,
    },
    /// A `Vec<HistoryInventory>` for the histories from `first` and before `history`.
    Inventories { first: HistoryId, history: HistoryId },
    /// Like `Traffic`, if the host also knows that the VM is `tenant`'s.
    TenantTraffic { vm: Id, epoch: Epoch, tenant: Id },
    /// The API's `Vec<NicPort>`, under the condition of `Traffic`. Release 0.3 closes the link instead.
    Ports { vm: Id, epoch: Epoch, additional_nics: Vec<Id> },
    /// A `Vec<String>`: the result of [`SerialSummary::select_differing`] for the serials that the host knows as revoked.
    RevokedSerials(Box<SerialSummary>),
    /// A `Result` of the API's `ConnectionPage` or [`StaleCursor`], if the host has `gate`.
    Connections { gate: GateSelector, cursor: Option<ConnectionCursor>, limit: u32 },
    /// The API's `RuleHitPage`, if the host has `gate`. `after` is a policy and one of its rules.
    RuleHits { gate: GateSelector, after: Option<(Id, Id)>, limit: u32 },
    /// The API's `Vec<VmPreview>`, for those of `gates` that the host has and judges within `timeout`. `change` is an encoded
    /// [`PreviewedChange`].
    Preview { change: Bytes, gates: Vec<GateSelector>, timeout: Duration },
    /// A `bool`: whether the hypervisor can still move `vm` under the staged `epoch`, or has moved it. The host asks it to
    /// cancel that copy. From feature level 5.
    RequestAbort { vm: Id, epoch: Epoch },
}

/// Of an encoded [`PreviewedChange`].
pub const MAX_PREVIEWED_CHANGE_BYTES: usize = 8 << 20;

/// A change of one policy that is not committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PreviewedChange {
    pub policy: Id,
    pub delta: RuleDelta,
    /// The sets and groups that only the added rules name. A group comes with the tenant of its members.
    pub new_sets: Vec<(Option<Id>, Reference, AddressSet)>,
}

/// An open gate under a valid lease.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GateSelector {
    pub vm: Id,
    pub epoch: Epoch,
    pub tenant: Id,
    pub min_version: Revision,
    /// Whether the answer must have only the rules and the connections of `tenant`.
    pub is_for_tenant: bool,
}

/// An index in one connection table.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ConnectionCursor {
    pub table_id: u64,
    pub index: u32,
}

impl ConnectionCursor {
    pub fn parse(text: &str) -> Option<Self> {
        let (table_id, index) = text.split_once('-')?;
        Some(Self { table_id: u64::from_str_radix(table_id, 16).ok()?, index: index.parse().ok()? })
    }
}

impl std::fmt::Display for ConnectionCursor {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:x}-{}", self.table_id, self.index)
    }
}

/// The gate has another table than the cursor's.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StaleCursor;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Never {}

/// A digest of each bucket of a set of serial numbers, so that 100,000 hosts need not send their whole lists.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SerialSummary([u64; 32]);

impl SerialSummary {
    pub fn new<'a>(serials: impl IntoIterator<Item = &'a String>) -> Self {
        let mut summary = Self::default();
        for serial in serials {
            let (bucket, digest) = summary.locate_serial(serial);
            summary.0[bucket] ^= digest;
        }
        summary
    }

    /// Returns those of the distinct `serials` whose bucket differs, which include each one that the summarized set lacks.
    pub fn select_differing(&self, mut serials: Vec<String>) -> Vec<String> {
        let other = Self::new(&serials);
        serials.retain(|serial| {
            let (bucket, _) = self.locate_serial(serial);
            self.0[bucket] != other.0[bucket]
        });
        serials
    }

    fn locate_serial(&self, serial: &str) -> (usize, u64) {
        let [bucket, rest @ ..] = crate::compute_digest(serial.as_bytes());
        (usize::from(bucket) % self.0.len(), u64::from_le_bytes(*rest.first_chunk().expect("31 bytes")))
    }
}

/// What a host held when its last session of a history ended. It is the host's claim, and proves nothing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HistoryInventory {
    /// The host's last effect.
    pub position: Position,
    /// A store node of release 0.3 blocks every claim of an inventory that lacks this.
    pub encoded_true: EncodedTrue,
    pub vms: Vec<InventoryVm>,
    pub versions: Vec<(DependencyId, Revision)>,
    pub fleet_version: Revision,
    pub lease_ages: Option<LeaseAges>,
    /// Those of the list of `fleet_version` that had a scope. `None` if an agent before release 0.5 recorded the inventory.
    pub scoped_fleet_policies: Extension<Vec<Id>, { tags::SCOPED_FLEET_POLICIES }>,
}

/// Fills a field of release 0.3's encoding that is always true.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct EncodedTrue(bool);

impl Default for EncodedTrue {
    fn default() -> Self {
        Self(true)
    }
}

/// How long ago a session's last lease ended, and how long ago it was half over. The hosts' clocks need not agree.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LeaseAges {
    pub end: Duration,
    pub midpoint: Duration,
    /// The host has rebooted since, so only its wall clock gives the ages, and that may have stepped.
    pub spans_reboot: bool,
    /// `None` before release 0.5.
    pub leader_contact: Extension<ContactAges, { tags::LEADER_CONTACT_AGES }>,
}

/// How long ago a host last had a route to a serving leader of a history.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ContactAges {
    /// It is known to have had one this recently.
    pub proven: Option<Duration>,
    /// It has had none for at least this long.
    pub latest: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InventoryVm {
    pub id: Id,
    /// The host's newest grant, which was not revoked.
    pub epoch: Epoch,
    /// False for a migration's target before the cutover, and for its source after the release.
    pub is_running: bool,
    pub spec_version: Revision,
    /// No agent omits it.
    pub spec: Option<Box<VmSpec>>,
    /// The first revision that the store knew of the VM. An earlier VM with its id is another one.
    pub existence_revision: Extension<Revision, { tags::CLAIM_EXISTENCE_REVISION }>,
}
