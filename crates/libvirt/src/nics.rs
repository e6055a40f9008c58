//! Finds the NIC for an interface, among the VMs that are placed or staged on the host.

use anyhow::{Result, bail, ensure};
use epochwall_client::local::{GrantState, GuestNic, HostGrants, VmGrant};
use epochwall_policy::Id;

use crate::domain::{Domain, Interface};
use crate::tracker::{Grant, Placement};

pub type FoundNic<'a> = (&'a Id, &'a GuestNic);

pub fn find_placement(grants: &HostGrants, vm: &Id) -> Placement {
    match grants.grants.iter().find(|grant| grant.gate.vm == *vm) {
        _ if !grants.has_session => Placement::Unknown,
        None => Placement::Elsewhere,
        Some(&VmGrant { ref gate, successor_epoch, .. }) => {
            Placement::Here(Grant { epoch: gate.epoch, state: gate.grant, is_open: gate.is_open, successor_epoch })
        }
    }
}

/// Another tenant's VM can have the same MAC address. So the VM's id must also be the domain's name or UUID, or begin with
/// what follows `tap` in the TAP's name, as under OpenStack.
pub fn find_interface_nic<'a>(grants: &'a HostGrants, domain: &Domain, interface: &Interface) -> Result<FoundNic<'a>> {
    let Interface { kind, mac, tap, .. } = interface;
    ensure!(
        kind == "ethernet",
        "the interface with mac {mac} has type '{kind}', which libvirt connects without a filter; use type 'ethernet'"
    );
    let id_prefix = tap.as_deref().and_then(|tap| tap.strip_prefix("tap")).filter(|prefix| prefix.len() >= 8);
    let is_named = |vm: &Id| {
        let vm = vm.as_str();
        vm == domain.name || vm == domain.uuid || id_prefix.is_some_and(|prefix| vm.starts_with(prefix))
    };
    let held_grants =
        grants.grants.iter().filter(|grant| grant.gate.grant != GrantState::Revoked && is_named(&grant.gate.vm));
    let nics = held_grants.flat_map(|grant| grant.nics.iter().map(|nic| (&grant.gate.vm, nic)));
    match Vec::from_iter(nics.filter(|(_, nic)| nic.mac == Some(*mac)))[..] {
        [] => bail!(
            "no VM that is placed or staged on this host, and named by domain {} or its TAP, has a NIC with mac {mac}",
            domain.name
        ),
        [nic] => Ok(nic),
        [(first, _), (second, _), ..] => bail!("a NIC of VM {first} and one of VM {second} both have mac {mac}"),
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    const MAC: &str = "52:54:00:00:00:05";

    /// Returns the VM for an interface of the domain `web`, or the error. Each VM has the same MAC address.
    fn find_vm(vms: &[(&str, &str)], kind: &str, tap: &str) -> String {
        let grants = vms.iter().map(|(vm, grant)| {
            json!({"vm": vm, "epoch": 1, "grant": grant, "is_ready": true, "is_open": true, "nics": [{"mac": MAC}]})
        });
        let grants = serde_json::from_value(json!({"has_session": true, "grants": Vec::from_iter(grants)})).unwrap();
        let (kind, mac, tap) = (kind.into(), MAC.parse().unwrap(), Some(tap.into()));
        let interface = Interface {
            kind,
            mac,
            tap,
            is_managed: false,
            is_multi_queue: false,
            mtu: None,
            script: None,
            alias: None,
            is_host_device: false,
        };
        let domain = Domain { name: "web".into(), uuid: "1".into(), ..Domain::default() };
        find_interface_nic(&grants, &domain, &interface)
            .map_or_else(|error| error.to_string(), |(vm, _)| vm.to_string())
    }

    #[test]
    fn an_interface_belongs_to_the_vm_that_its_domain_or_tap_names() {
        let vms = [("0a1b2c3d-4e5f", "active"), ("db", "active"), ("web", "staged")];
        assert_eq!(find_vm(&vms, "ethernet", "tap0"), "web");
        assert_eq!(find_vm(&vms[..2], "ethernet", "tap0a1b2c3d-4e"), "0a1b2c3d-4e5f");
        assert_eq!(find_vm(&[("1", "active")], "ethernet", "tap0"), "1");
        assert!(find_vm(&vms, "ethernet", "tap0a1b2c3d-4e").contains("both have mac"));
        assert!(find_vm(&vms, "bridge", "tap0").contains("use type 'ethernet'"));
    }

    #[test]
    fn another_vm_with_the_same_mac_does_not_replace_one_that_is_not_here() {
        let vms = [("0a1b2c3d-4e5f", "active"), ("web", "revoked")];
        for tap in ["tap0", "tapffffffff-ff"] {
            assert!(find_vm(&vms, "ethernet", tap).starts_with("no VM"), "{tap}");
        }
    }
}
