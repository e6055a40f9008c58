//! Compares the VMs of an import with those of the store.

use std::collections::{BTreeSet, HashMap};

use anyhow::Result;
use epochwall_client::types::{BulkVm, Vm, VmFilter};
use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{Id, RuleSet};

use super::Replacements;
use crate::client::Context;
use crate::client::exit_code::RefusalError;
use crate::client::output::format_quantity;

/// For more tenants, listing every VM takes fewer requests.
const LISTED_TENANT_LIMIT: usize = 1_000;

/// Returns those of `vms` that exist with other fields, without their hosts. Refuses `vms` if one of them would get the access of
/// a VM that the file no longer has.
pub async fn list_changed_vms(
    context: &Context,
    vms: &[BulkVm],
    policies: &Replacements<RuleSet>,
) -> Result<Vec<BulkVm>> {
    let tenants = BTreeSet::from_iter(vms.iter().map(|vm| Some(vm.tenant.clone())));
    let mut stored = HashMap::new();
    for tenant in if tenants.len() > LISTED_TENANT_LIMIT { [None].into() } else { tenants } {
        let listed = context.client.list_all_vms(&VmFilter { tenant, ..VmFilter::default() }).await?;
        stored.extend(listed.into_iter().map(|vm| (vm.id.clone(), vm)));
    }
    let changed = vms.iter().filter(|vm| stored.remove(&vm.id).is_some_and(|old| !has_equal_fields(vm, &old)));
    let changed = changed.map(|vm| BulkVm { host: None, ..vm.clone() }).collect();
    let mut absent =
        Vec::from_iter(stored.values().filter(|vm| vm.policies.iter().any(|id| policies.contains_key(id))));
    absent.sort_by_key(|vm| &vm.id);
    check_absent_vms(&absent, vms)?;
    Ok(changed)
}

/// A load gives an omitted field its default. It keeps only those that an export does not have.
fn has_equal_fields(new: &BulkVm, old: &Vm) -> bool {
    (&new.tenant, &new.policies, new.mac) == (&old.tenant, &old.policies, old.mac)
        && new.addresses.as_deref().unwrap_or_default() == old.addresses
        && new.source_check.unwrap_or(true) == old.source_check
        && new.additional_macs.as_deref().unwrap_or_default() == old.additional_macs
        && new.dhcp_servers.as_deref().unwrap_or_default() == old.dhcp_servers
        && [new.serves_dhcp, new.advertises_routers].map(Option::unwrap_or_default)
            == [old.serves_dhcp, old.advertises_routers]
        && new.operator_policies.as_ref().is_none_or(|policies| *policies == old.operator_policies)
        && new.mode.is_none_or(|mode| mode == old.mode)
        && new.additional_nics.as_deref().unwrap_or_default().is_empty()
        && old.additional_nics.is_empty()
}

/// `absent` are the members of imported groups that the file lacks. An import deletes no VM, so they stay members.
fn check_absent_vms(absent: &[&Vm], vms: &[BulkVm]) -> Result<()> {
    let Some(first) = absent.first() else { return Ok(()) };
    let mut owners: HashMap<(&Id, IpNet), &Id> = HashMap::new();
    for vm in absent {
        owners.extend(vm.addresses.iter().map(|address| ((&vm.tenant, address.trunc()), &vm.id)));
    }
    for vm in vms {
        for &address in vm.addresses.iter().flatten() {
            let mut prefixes = std::iter::successors(Some(address.trunc()), IpNet::supernet);
            if let Some(owner) = prefixes.find_map(|prefix| owners.get(&(&vm.tenant, prefix))) {
                return Err(RefusalError(format!(
                    "VM {} would get the groups of VM {owner}, which has its address {address} and is not in the file; \
                     run `epochwall vm delete {owner}` if its port is gone",
                    vm.id
                ))
                .into());
            }
        }
    }
    eprintln!(
        "warning: the imported groups keep the addresses of {} that the file lacks, such as {}; delete each whose port is gone",
        format_quantity(absent.len(), "VM"),
        first.id
    );
    Ok(())
}
