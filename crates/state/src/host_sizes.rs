//! Limits the size of each host's VMs, so that its whole state fits in one message.

use std::collections::{BTreeMap, BTreeSet};

use epochwall_policy::NicIdentity;
use epochwall_protocol::HostIndex;
use epochwall_protocol::feature_level::LEVEL_3;
use epochwall_protocol::messages::VmSpec;

use super::{State, Vm};
use crate::command::Refusal;

// These constants decide the results of entries, so they do not follow the layout of any type.
/// Leaves a quarter of [`MAX_EFFECT_BYTES`](epochwall_protocol::messages::MAX_EFFECT_BYTES) to the policies' references.
const MAX_HOST_VM_BYTES: usize = 768 << 20;
/// Covers a VM's ids and grants. It is constant, so that no edit of the VM's own list meets the limit.
const VM_BYTES: usize = 4 << 10;
const ADDITIONAL_NIC_BYTES: usize = 256;
const ADDRESS_BYTES: usize = 18;
/// For a NIC's network, and for each policy in an additional NIC's list.
const ID_BYTES: usize = 160;

pub(super) fn compute_vm_bytes(VmSpec { identity, .. }: &VmSpec) -> usize {
    let count_addresses = |nic: &NicIdentity| nic.addresses.len() + nic.additional_macs.len() + nic.dhcp_servers.len();
    let address_count: usize = identity.iter_nics().map(count_addresses).sum();
    let id_count =
        identity.iter_nics().filter_map(NicIdentity::get_network).chain(identity.iter_nic_policies()).count();
    VM_BYTES
        + ADDITIONAL_NIC_BYTES * identity.additional_nics.len()
        + ADDRESS_BYTES * address_count
        + ID_BYTES * id_count
}

/// Lists once each host that has a grant of `vm`.
pub(super) fn list_distinct_hosts(vm: &Vm) -> impl Iterator<Item = HostIndex> {
    let is_first = |&(index, host): &(usize, HostIndex)| vm.grants[..index].iter().all(|other| other.host != host);
    vm.grants.iter().map(|grant| grant.host).enumerate().filter(is_first).map(|(_, host)| host)
}

impl State {
    /// Refuses `writes` if they enlarge a host beyond [`MAX_HOST_VM_BYTES`]. Each is the record of a distinct VM, if it has one,
    /// with its new specification, and the host that gets a grant of it.
    pub(super) fn check_host_sizes<'a>(
        &self,
        writes: impl IntoIterator<Item = (Option<&'a Vm>, &'a VmSpec, Option<HostIndex>)>,
    ) -> Result<(), Refusal> {
        if self.feature_level < LEVEL_3 {
            return Ok(());
        }
        // By host: the size of the written VMs before and after.
        let mut sizes = BTreeMap::<HostIndex, (usize, usize)>::new();
        for (old, spec, new_host) in writes {
            let mut hosts = BTreeSet::from_iter(new_host);
            if let Some(old) = old {
                for host in list_distinct_hosts(old) {
                    sizes.entry(host).or_default().0 += compute_vm_bytes(&old.spec);
                    hosts.insert(host);
                }
            }
            hosts.into_iter().for_each(|host| sizes.entry(host).or_default().1 += compute_vm_bytes(spec));
        }
        for (host, (old_bytes, new_bytes)) in sizes {
            let size_bytes = self.indexes.host_vm_bytes[host as usize] + new_bytes - old_bytes;
            if new_bytes > old_bytes && size_bytes > MAX_HOST_VM_BYTES {
                let host = self.get_host(host).id.clone();
                return Err(Refusal::HostFull { host, size_bytes, limit_bytes: MAX_HOST_VM_BYTES });
            }
        }
        Ok(())
    }
}
