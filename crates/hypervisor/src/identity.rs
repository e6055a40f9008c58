//! Decides whether a QEMU process belongs to a VM, before a copy tags it with that VM.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use epochwall_policy::{Id, MacAddress};
use serde::{Deserialize, Serialize};

/// What connects a NIC to a port.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Backend {
    Tap(String),
    VhostUser(PathBuf),
}

/// The devices of one QEMU process.
#[derive(Debug, Default)]
pub struct Devices {
    /// The address that each NIC was configured with, and the one that the guest has set.
    pub macs: BTreeSet<MacAddress>,
    /// Lacks a back end that QEMU received as a file descriptor.
    pub backends: Vec<Backend>,
    /// The back end of each NIC, by QEMU's description of that NIC: its id, model and MAC address.
    pub nic_backends: BTreeMap<String, Backend>,
    pub disk_files: BTreeSet<String>,
}

/// What the firewall knows about the VM's NICs.
#[derive(Clone, Debug, Default)]
pub struct VmNetwork {
    /// Empty if the VM declares none, or the store is unavailable.
    pub macs: BTreeSet<MacAddress>,
    /// The VM and the back end of every port on the source host.
    pub source_ports: Vec<(Id, Backend)>,
    pub target_ports: Vec<(Id, Backend)>,
    /// The VM's own ports on each host.
    pub source_nics: Vec<NicPort>,
    pub target_nics: Vec<NicPort>,
}

/// The port of one of the VM's NICs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NicPort {
    /// `None` for the primary NIC.
    pub nic: Option<Id>,
    /// `None` if it is unknown.
    pub backend: Option<Backend>,
}

impl NicPort {
    /// Returns whether one of `ports` serves this NIC, through this back end if that is known.
    pub fn is_among(&self, ports: &[Self]) -> bool {
        ports.iter().any(|port| port.nic == self.nic && (self.backend.is_none() || port.backend == self.backend))
    }
}

/// Fails unless `source` and `target` are known to be QEMU processes of `vm`.
pub fn check_identity(vm: &Id, network: &VmNetwork, source: &Devices, target: &Devices) -> Result<()> {
    // No traffic depends on this gate. The remaining risk is to run one VM's memory on another's disks.
    if source.macs.is_empty() && target.macs.is_empty() && network.source_ports.iter().all(|(owner, _)| owner != vm) {
        ensure!(
            source.disk_files == target.disk_files,
            "the source and target QEMU have no NIC that identifies VM {vm}, and their disks differ: {:?} and {:?}",
            source.disk_files,
            target.disk_files
        );
        return Ok(());
    }
    check_process("source", vm, &network.macs, &network.source_ports, source)?;
    // The target has the source's arguments, and lacks an address that the guest has set.
    check_process("target", vm, &(&network.macs | &source.macs), &network.target_ports, target)?;
    check_target_taps(vm, network, source, target)?;
    check_nic_assignment(vm, network, source, target)
}

/// Fails if a device of the target QEMU uses the port of another NIC than on the source, and so gets that NIC's rules.
fn check_nic_assignment(vm: &Id, network: &VmNetwork, source: &Devices, target: &Devices) -> Result<()> {
    let find_nic = |ports: &[NicPort], backend| {
        let port = ports.iter().find(|port| port.backend.as_ref() == Some(backend))?;
        Some(port.nic.as_ref().map_or("the primary NIC".to_owned(), |nic| format!("NIC {nic}")))
    };
    for (device, source_backend) in &source.nic_backends {
        if let Some(backend) = target.nic_backends.get(device)
            && let Some(expected) = find_nic(&network.source_nics, source_backend)
            && let Some(actual) = find_nic(&network.target_nics, backend)
        {
            ensure!(
                actual == expected,
                "the target QEMU connects {expected} of VM {vm} to {backend:?}, the port of {actual}"
            );
        }
    }
    Ok(())
}

/// QEMU creates a TAP whose name is mistyped. A QEMU that got a TAP as a file descriptor does not name it, so the target
/// is judged only if it names as many as the source, and the source names all of its ports.
fn check_target_taps(vm: &Id, network: &VmNetwork, source: &Devices, target: &Devices) -> Result<()> {
    let is_tap = |backend: &&Backend| matches!(backend, Backend::Tap(_));
    let list_taps = |ports: &[(Id, Backend)]| {
        Vec::from_iter(
            ports.iter().filter(|(owner, _)| owner == vm).map(|(_, backend)| backend).filter(is_tap).cloned(),
        )
    };
    let (source_taps, target_taps) = (list_taps(&network.source_ports), list_taps(&network.target_ports));
    let count_taps = |devices: &Devices| devices.backends.iter().filter(is_tap).count();
    let is_comparable =
        source_taps.iter().all(|tap| source.backends.contains(tap)) && count_taps(target) >= count_taps(source);
    let used_count = target_taps.iter().filter(|tap| target.backends.contains(tap)).count();
    ensure!(
        !is_comparable || used_count >= source_taps.len().min(target_taps.len()),
        "the target QEMU uses {:?}, and the ports of VM {vm} on the target are {target_taps:?}; check its `ifname`",
        target.backends
    );
    Ok(())
}

/// A MAC address can be reused on one host, and the name of a back end on several, so both are compared.
fn check_process(
    side: &str,
    vm: &Id,
    expected_macs: &BTreeSet<MacAddress>,
    ports: &[(Id, Backend)],
    devices: &Devices,
) -> Result<()> {
    let owners: Vec<_> =
        ports.iter().filter(|(_, backend)| devices.backends.contains(backend)).map(|(owner, _)| owner).collect();
    if let Some(owner) = owners.iter().find(|owner| **owner != vm) {
        bail!("the {side} QEMU uses the port of VM {owner}, so it is not that of VM {vm}");
    }
    let format_macs = |macs: &BTreeSet<MacAddress>| Vec::from_iter(macs.iter().map(MacAddress::to_string)).join(", ");
    let actual_macs = format_macs(&devices.macs);
    ensure!(
        !expected_macs.is_empty() || !owners.is_empty(),
        "the {side} QEMU names no port of VM {vm}, and the store gave no mac of that VM to compare with its MAC \
         addresses [{actual_macs}]; if it runs VM {vm}, declare one with `epochwall vm update {vm} --mac`"
    );
    ensure!(
        expected_macs.is_empty() || !expected_macs.is_disjoint(&devices.macs),
        "the {side} QEMU has the MAC addresses [{actual_macs}], and VM {vm} has [{}]; check --{side}-qmp",
        format_macs(expected_macs)
    );
    Ok(())
}
