//! What the replicated state and the hosts both know of a VM.

use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{Id, NicIdentity, VmIdentity};
use serde::{Deserialize, Serialize};

use crate::Epoch;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VmSpec {
    pub tenant: Id,
    pub operator_policies: Vec<Id>,
    /// Those of every NIC, or of the primary one if the others [have lists](VmIdentity::has_nic_policies).
    pub policies: Vec<Id>,
    pub identity: VmIdentity,
}

impl VmSpec {
    /// Returns each attached policy once: the operator's, the primary NIC's, and then the other NICs'.
    pub fn list_policies(&self) -> impl Iterator<Item = &Id> {
        let is_first = |&(index, policy): &(usize, &Id)| {
            self.iter_tenant_policies().take(self.policies.len() + index).all(|earlier| earlier != policy)
        };
        let nic_policies = self.identity.iter_nic_policies().enumerate().filter(is_first).map(|(_, policy)| policy);
        self.operator_policies.iter().chain(&self.policies).chain(nic_policies)
    }

    /// Yields the tenant's lists, one after the other.
    pub fn iter_tenant_policies(&self) -> impl Iterator<Item = &Id> {
        self.policies.iter().chain(self.identity.iter_nic_policies())
    }

    pub fn has_policy(&self, policy: &Id) -> bool {
        self.operator_policies.iter().chain(self.iter_tenant_policies()).any(|other| other == policy)
    }

    /// Returns the tenant's tier on `nic`, which is one of the VM's.
    pub fn get_nic_policies<'a>(&'a self, nic: &'a NicIdentity) -> &'a [Id] {
        nic.get_policies().unwrap_or(&self.policies)
    }

    /// Returns the addresses of all NICs.
    pub fn list_addresses(&self) -> impl Iterator<Item = IpNet> {
        self.identity.iter_addresses().map(IpNet::trunc)
    }

    /// Returns what the VM contributes to the group of `policy`, which is attached: the addresses of the NICs that have it.
    pub fn list_group_addresses(&self, policy: &Id) -> impl Iterator<Item = IpNet> {
        let is_on_all_nics = !self.identity.has_nic_policies() || self.operator_policies.contains(policy);
        let nics = self.identity.iter_nics();
        let nics = nics.filter(move |nic| is_on_all_nics || self.get_nic_policies(nic).contains(policy));
        nics.flat_map(|nic| &nic.addresses).map(IpNet::trunc)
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
