//! What the replicated state and the hosts both know of a VM.

use epochwall_encoding::{Extension, tags};
use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{Id, RevocationRecord, VmIdentity};
use serde::{Deserialize, Serialize};

use crate::{Epoch, Revision};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VmSpec {
    pub tenant: Id,
    pub operator_policies: Vec<Id>,
    pub policies: Vec<Id>,
    pub identity: VmIdentity,
}

impl VmSpec {
    /// Returns the attached policies in evaluation order.
    pub fn list_policies(&self) -> impl Iterator<Item = &Id> {
        self.operator_policies.iter().chain(&self.policies)
    }

    /// Returns what the VM contributes to its groups.
    pub fn list_addresses(&self) -> impl Iterator<Item = IpNet> {
        self.identity.iter_addresses().map(IpNet::trunc)
    }
}

/// The policies that are tried first on every VM.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FleetPolicies {
    /// The revision of the last change to the list, or 0.
    pub version: Revision,
    pub policies: Vec<Id>,
    /// Every gate has it, so it also covers the entries that a restore has lost.
    pub revocations: Extension<RevocationRecord, { tags::FLEET_RECORD }>,
}

impl FleetPolicies {
    pub fn get_record(&self) -> RevocationRecord {
        self.revocations.0.clone().unwrap_or_else(|| RevocationRecord::from_pruned_revision(self.version.0))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum GrantState {
    /// The host loads the rules and awaits the cutover.
    Staged,
    /// The host awaits a handoff, or the fence of every other grant.
    Pending,
    Active,
    Revoked,
}

/// How a source's handoff to the holder of `epoch` ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HandoffResult {
    pub epoch: Epoch,
    /// From closing the gate until the target confirmed its gate open, on the source's clock. `None` after a timeout.
    pub gap_us: Option<u32>,
}
