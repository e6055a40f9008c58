//! Finds the NIC for an interface by its MAC address, among the VMs that are placed or staged on the host.

use anyhow::{Result, bail, ensure};
use epochwall_client::local::{GrantState, GuestNic, HostGrants, VmGrant};
use epochwall_policy::{Id, MacAddress};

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

/// MAC addresses are unique only on one network. Among several NICs, the VM's id must be the domain's name or UUID, or
/// begin with what follows `tap` in the TAP's name, as under OpenStack.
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
    let mut nics = list_nics(grants, |other| other == *mac);
    if nics.iter().any(|(vm, _)| is_named(vm)) {
        nics.retain(|(vm, _)| is_named(vm));
    }
    select_only_nic(nics, &mac.to_string())
}

/// libvirt gives a TAP the guest's address with another first byte.
pub fn find_tap_nic(grants: &HostGrants, tap_mac: MacAddress) -> Result<FoundNic<'_>> {
    select_only_nic(list_nics(grants, |mac| mac.0[1..] == tap_mac.0[1..]), &format!("*{}", &tap_mac.to_string()[2..]))
}

fn list_nics(grants: &HostGrants, is_match: impl Fn(MacAddress) -> bool) -> Vec<FoundNic<'_>> {
    let held_grants = grants.grants.iter().filter(|grant| grant.gate.grant != GrantState::Revoked);
    let nics = held_grants.flat_map(|grant| grant.nics.iter().map(|nic| (&grant.gate.vm, nic)));
    nics.filter(|(_, nic)| nic.mac.is_some_and(&is_match)).collect()
}

fn select_only_nic<'a>(nics: Vec<FoundNic<'a>>, mac: &str) -> Result<FoundNic<'a>> {
    match nics[..] {
        [] => bail!("no VM that is placed or staged on this host has a NIC with mac {mac}"),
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
        let interface = Interface { kind, mac, tap, is_managed: false, is_multi_queue: false, mtu: None };
        let domain = Domain { name: "web".into(), uuid: "1".into(), is_unfiltered: false, interfaces: Vec::new() };
        find_interface_nic(&grants, &domain, &interface)
            .map_or_else(|error| error.to_string(), |(vm, _)| vm.to_string())
    }

    #[test]
    fn an_interface_belongs_to_the_one_vm_that_may_run_here() {
        assert_eq!(find_vm(&[("a", "revoked"), ("b", "staged")], "ethernet", "tap0"), "b");
        assert!(find_vm(&[("a", "revoked")], "ethernet", "tap0").starts_with("no VM"));
        assert!(find_vm(&[("a", "active")], "bridge", "tap0").contains("use type 'ethernet'"));
    }

    #[test]
    fn equal_macs_need_a_name_that_identifies_the_vm() {
        let vms = [("0a1b2c3d-4e5f", "active"), ("db", "active"), ("web", "active")];
        assert!(find_vm(&vms[..2], "ethernet", "tap0").contains("both have mac"));
        assert_eq!(find_vm(&vms[..2], "ethernet", "tap0a1b2c3d-4e"), "0a1b2c3d-4e5f");
        assert_eq!(find_vm(&vms, "ethernet", "tap0"), "web");
    }
}
