//! Plugs and unplugs the ports of a domain's interfaces.

use std::os::unix::net::UnixDatagram;

use anyhow::{Result, bail};
use epochwall_client::local::HostGrants;
use epochwall_host_network::{PlugSpec, is_deleted, plug_port, unplug_port};
use epochwall_policy::Id;

use crate::LibvirtHost;
use crate::domain::{Domain, Interface};
use crate::interfaces::join_errors;
use crate::nics::{FoundNic, find_interface_nic};
use crate::record::{DomainRecord, LockedRecord, PortRecord, list_recorded_domains};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum DomainPhase {
    /// libvirt has not created its TAPs yet.
    Preparing,
    /// libvirt has opened each TAP, so frames can wait there for QEMU.
    Starting,
    Running,
}

pub fn find_interface_index(name: &str) -> Option<u32> {
    rustix::net::netdevice::name_to_index(UnixDatagram::unbound().ok()?, name).ok()
}

/// Returns whether a port that has `attached_tap` is the one for `tap`, or has lost its TAP.
fn is_replaceable(attached_tap: Option<&str>, tap: Option<&str>) -> bool {
    attached_tap.is_some_and(|attached| Some(attached) == tap || find_interface_index(attached).is_none())
}

impl PortRecord {
    pub fn is_for_interface(&self, interface: &Interface) -> bool {
        interface.kind == "ethernet" && self.mac == interface.mac && (self.tap.is_none() || self.tap == interface.tap)
    }

    /// Returns whether the TAP that was plugged still exists, and no other interface has its name.
    pub fn is_plugged(&self) -> bool {
        let named_index = self.tap.as_deref().and_then(find_interface_index);
        self.tap_index.is_some_and(|index| named_index.map_or_else(|| !is_deleted(index), |other| other == index))
    }
}

impl DomainRecord {
    pub fn has_plugged_port(&self, interface: &Interface) -> bool {
        self.ports.iter().any(|port| port.is_for_interface(interface) && port.is_plugged())
    }
}

impl LibvirtHost {
    /// Only records the port while libvirt has yet to create its TAP.
    pub(crate) async fn plug_interface(
        &self,
        locked: &mut LockedRecord,
        grants: &HostGrants,
        domain: &Domain,
        interface: &Interface,
        phase: DomainPhase,
    ) -> Result<()> {
        let (vm, nic) = find_interface_nic(grants, domain, interface)?;
        let Interface { mac, ref tap, is_managed, is_multi_queue, mtu, .. } = *interface;
        let is_same_nic = |port: &PortRecord| port.vm == *vm && port.nic == nic.id;
        if let Some(name) = self.find_port_domain(|name, port| {
            is_same_nic(port) && (name != locked.domain_name || !port.is_for_interface(interface))
        })? {
            bail!("the NIC of VM {vm} with mac {mac} is in use by domain {name}");
        }
        // Otherwise the failure of this start would unplug that port.
        let attached_tap = self.find_attached_tap(vm, nic.id.as_ref()).await?;
        if attached_tap.as_ref().is_some_and(|attached| !is_replaceable(attached.as_deref(), tap.as_deref())) {
            bail!("the NIC of VM {vm} with mac {mac} already has another port");
        }
        locked.record.ports.retain(|port| !is_same_nic(port));
        let index = locked.record.ports.len();
        locked.record.ports.push(PortRecord {
            vm: vm.clone(),
            nic: nic.id.clone(),
            mac,
            tap: tap.clone(),
            tap_index: None,
        });
        locked.save()?;
        // `plug_port` refuses a NIC that has a port with another TAP or with other options, even if that TAP is deleted.
        if attached_tap.flatten().is_some_and(|attached| find_interface_index(&attached).is_none()) {
            unplug_port(&self.agent, vm, nic.id.as_ref()).await?;
        }
        let Some(tap) = tap.as_ref().filter(|_| phase != DomainPhase::Preparing || !is_managed) else { return Ok(()) };
        let refuses_member = phase == DomainPhase::Starting;
        self.plug_nic(
            (vm, nic),
            PlugSpec { tap: tap.clone(), is_multi_queue, mtu, refuses_member, ..PlugSpec::default() },
        )
        .await?;
        locked.record.ports[index].tap_index = find_interface_index(tap);
        locked.save()
    }

    /// Fills in the bridge of `spec`.
    async fn plug_nic(&self, (vm, nic): FoundNic<'_>, spec: PlugSpec) -> Result<()> {
        let bridge = nic.network.as_ref().and_then(|network| self.network_bridges.get(network)).unwrap_or(&self.bridge);
        let iface_id = self.uses_ovn.then(|| nic.id.as_ref().unwrap_or(vm).to_string());
        let spec = PlugSpec { bridge: bridge.clone(), iface_id, ..spec };
        plug_port(&self.agent, vm, nic.id.as_ref(), &spec).await?;
        tracing::info!(%vm, tap = spec.tap, bridge, "plugged a port");
        Ok(())
    }

    /// Unplugs each recorded port that none of `kept_interfaces` has.
    pub(crate) async fn unplug_ports(&self, locked: &mut LockedRecord, kept_interfaces: &[Interface]) -> Result<()> {
        let is_unused = |port: &PortRecord| !kept_interfaces.iter().any(|interface| port.is_for_interface(interface));
        let mut errors = Vec::new();
        for port in Vec::from_iter(locked.record.ports.iter().filter(|port| is_unused(port)).cloned()) {
            match self.unplug_recorded_port(&port).await {
                Ok(()) => locked.record.ports.retain(|other| *other != port),
                Err(error) => errors.push(error),
            }
            locked.save()?;
        }
        join_errors(errors)
    }

    async fn unplug_recorded_port(&self, PortRecord { vm, nic, tap, tap_index, .. }: &PortRecord) -> Result<()> {
        // An operator may have replaced the port, or renamed its TAP.
        let is_own = |attached: Option<String>| {
            is_replaceable(attached.as_deref(), tap.as_deref())
                || tap_index.is_some() && *tap_index == attached.as_deref().and_then(find_interface_index)
        };
        if self.find_attached_tap(vm, nic.as_ref()).await?.is_none_or(is_own) {
            unplug_port(&self.agent, vm, nic.as_ref()).await?;
            tracing::info!(%vm, tap, "unplugged a port");
        }
        Ok(())
    }

    /// Returns the name of a domain that has a recorded port for which `is_match` is true.
    pub(crate) fn find_port_domain(&self, is_match: impl Fn(&str, &PortRecord) -> bool) -> Result<Option<String>> {
        for name in list_recorded_domains(&self.record_directory)? {
            if DomainRecord::read_file(&self.record_directory, &name)?.ports.iter().any(|port| is_match(&name, port)) {
                return Ok(Some(name));
            }
        }
        Ok(None)
    }

    /// Returns `None` if the NIC has no port, and `Some(None)` if its port has no TAP.
    async fn find_attached_tap(&self, vm: &Id, nic: Option<&Id>) -> Result<Option<Option<String>>> {
        let mut ports = self.agent.list_ports().await?.into_iter();
        Ok(ports.find(|port| port.vm == *vm && port.nic.as_ref() == nic).map(|port| port.spec.tap))
    }
}
