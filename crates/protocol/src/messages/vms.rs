//! What the replicated state and the hosts both know of a VM.

use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{Id, VmIdentity};
use serde::{Deserialize, Serialize};

use crate::Epoch;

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
