//! Neutron ports, each of which becomes a VM with one NIC.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv6Addr};

use anyhow::{Context, Result, ensure};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use super::group::{create_rule, parse_network};
use super::{Conversion, Options};
use crate::{
    Action, Direction, Id, MAX_ADDITIONAL_MACS_PER_NIC, MAX_ADDRESSES_PER_NIC, MAX_DHCP_SERVERS_PER_NIC,
    MAX_POLICIES_PER_VM, MacAddress, Reference, RuleSet, error::quote,
};

/// The policy of the ports without port security.
const UNFILTERED_POLICY: &str = "neutron-unfiltered";

#[derive(Deserialize)]
pub(super) struct Port {
    id: Id,
    project_id: Option<String>,
    tenant_id: Option<String>,
    device_owner: String,
    admin_state_up: bool,
    mac_address: MacAddress,
    fixed_ips: Vec<FixedIp>,
    security_groups: Vec<Id>,
    /// This field and the next are absent where Neutron lacks their extensions.
    port_security_enabled: Option<bool>,
    #[serde(default)]
    allowed_address_pairs: Vec<AddressPair>,
    #[serde(rename = "binding:host_id")]
    host: Option<String>,
}

#[derive(Deserialize)]
struct FixedIp {
    subnet_id: String,
    ip_address: IpAddr,
}

#[derive(Deserialize)]
struct AddressPair {
    ip_address: String,
    mac_address: MacAddress,
}

#[derive(Deserialize)]
pub(super) struct Subnet {
    id: String,
    enable_dhcp: bool,
    gateway_ip: Option<IpAddr>,
}

/// An item of a bulk load's `vms`.
#[derive(Debug, PartialEq, Eq, Serialize)]
pub struct ConvertedVm {
    pub id: Id,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub host: Option<Id>,
    pub tenant: Id,
    pub policies: BTreeSet<Id>,
    pub mac: MacAddress,
    pub addresses: BTreeSet<IpNet>,
    pub additional_macs: Vec<MacAddress>,
    pub dhcp_servers: BTreeSet<IpAddr>,
    pub source_check: bool,
    pub serves_dhcp: bool,
    pub advertises_routers: bool,
}

/// The addresses that answer DHCP on each subnet.
type DhcpServers<'a> = BTreeMap<&'a str, Vec<IpAddr>>;

/// Adds the VMs to `conversion`, whose policies do not have the tenant's prefix yet.
pub(super) fn add_ports(
    conversion: &mut Conversion,
    ports: &[Port],
    subnets: Option<&[Subnet]>,
    options: &Options,
) -> Result<()> {
    let dhcp_servers = list_dhcp_servers(ports, subnets.unwrap_or_default());
    // Neutron applies no security group to its own routers and DHCP servers.
    let is_selected = |port: &&Port| {
        !port.device_owner.starts_with("network:")
            && options.owner.as_deref().is_none_or(|owner| port.get_project() == owner)
    };
    let ports = Vec::from_iter(ports.iter().filter(is_selected));
    let projects = BTreeSet::from_iter(ports.iter().map(|port| port.get_project()));
    if let Some(tenant) = options.tenant.as_ref().filter(|_| projects.len() > 1) {
        anyhow::bail!(
            "the export has ports of {} projects, and tenant {tenant} could change them all; convert one project at a time \
             with --owner, or omit --tenant",
            projects.len()
        );
    }
    if subnets.is_none() && !ports.is_empty() {
        conversion.warnings.push(
            "the export has no subnets, so dhcp_servers lacks the gateways, from which OVN answers DHCP".to_owned(),
        );
    }
    let mut ids = BTreeSet::new();
    for port in &ports {
        ensure!(ids.insert(&port.id), "port {} appears more than once", port.id);
        let vm = port.convert_to_vm(conversion, &dhcp_servers, options).with_context(|| format!("port {}", port.id))?;
        conversion.vms.push(vm);
    }
    if ports.iter().any(|port| port.is_unfiltered()) {
        let allow_all = |direction: Direction| {
            create_rule(Id::from_validated(direction.as_str()), direction, Action::AllowStateless)
        };
        let rules = RuleSet::from_rules(Direction::ALL.map(allow_all).into())?;
        let is_new = conversion.policies.insert(Id::from_validated(UNFILTERED_POLICY), rules).is_none();
        ensure!(is_new, "group {UNFILTERED_POLICY}: this id is needed for the ports without port security");
    }
    warn_about_pair_members(conversion, &ports);
    warn_about_shared_groups(conversion, &ports, options)
}

fn list_dhcp_servers<'a>(ports: &'a [Port], subnets: &'a [Subnet]) -> DhcpServers<'a> {
    let mut servers = DhcpServers::new();
    for address in ports.iter().filter(|port| port.device_owner == "network:dhcp").flat_map(|port| &port.fixed_ips) {
        servers.entry(&address.subnet_id).or_default().push(address.ip_address);
    }
    for subnet in subnets {
        match subnet.enable_dhcp {
            true => servers.entry(&subnet.id).or_default().extend(subnet.gateway_ip),
            false => drop(servers.remove(&*subnet.id)),
        }
    }
    servers
}

/// A VM's addresses are also its groups' members. `conversion.vms` has the VMs of `ports`, in their order.
fn warn_about_pair_members(conversion: &mut Conversion, ports: &[&Port]) {
    let mut named_groups = BTreeSet::new();
    for (_, reference) in conversion.policies.values().flat_map(|rules| rules.get_references().iter()) {
        if let Reference::Group(group) = reference {
            named_groups.insert(group);
        }
    }
    for (port, vm) in ports.iter().zip(&conversion.vms) {
        let pairs = Vec::from_iter(port.allowed_address_pairs.iter().map(|pair| pair.ip_address.as_str())).join(", ");
        for group in vm.policies.iter().filter(|group| !pairs.is_empty() && named_groups.contains(group)) {
            conversion.warnings.push(format!(
                "port {}: the rules that name group {group} also match its allowed_address_pairs {pairs}, as with the \
                 iptables and OVS drivers; with OVN they do not, so move the port to a group that no rule names",
                port.id
            ));
        }
    }
}

/// A rule matches only the members that have the filtered VM's tenant.
fn warn_about_shared_groups(conversion: &mut Conversion, ports: &[&Port], options: &Options) -> Result<()> {
    let mut projects = BTreeMap::<Id, BTreeSet<&str>>::new();
    for (port, group) in ports.iter().flat_map(|port| port.security_groups.iter().map(move |group| (port, group))) {
        projects.entry(options.qualify_id(group)?).or_default().insert(port.get_project());
    }
    for (policy, rules) in &conversion.policies {
        let Some(own_projects) = projects.get(&options.qualify_id(policy)?) else { continue };
        for (_, reference) in rules.get_references().iter() {
            if let Reference::Group(group) = reference
                && projects.get(group).is_some_and(|members| members.union(own_projects).count() > 1)
            {
                conversion.warnings.push(format!(
                    "group {policy} names group {group}, and their ports belong to several projects; a rule matches only \
                     the members in the port's own project"
                ));
            }
        }
    }
    Ok(())
}

fn derive_link_local_address(MacAddress([a, b, c, d, e, f]): MacAddress) -> IpNet {
    IpAddr::from(Ipv6Addr::from([0xfe, 0x80, 0, 0, 0, 0, 0, 0, a ^ 2, b, c, 0xff, 0xfe, d, e, f])).into()
}

impl Port {
    fn get_project(&self) -> &str {
        self.project_id.as_deref().or(self.tenant_id.as_deref()).unwrap_or_default()
    }

    fn is_unfiltered(&self) -> bool {
        self.admin_state_up && self.port_security_enabled == Some(false)
    }

    fn list_policies(&self, conversion: &mut Conversion) -> Result<Vec<Id>> {
        if !self.admin_state_up {
            conversion.warnings.push(format!("port {}: admin_state_up is false; converted without policies", self.id));
            return Ok(Vec::new());
        }
        if self.is_unfiltered() {
            return Ok(vec![Id::from_validated(UNFILTERED_POLICY)]);
        }
        for group in &self.security_groups {
            ensure!(
                conversion.policies.contains_key(group),
                "security group {group} is not converted; add it to the export, or omit --owner if another project shares it"
            );
        }
        Ok(self.security_groups.clone())
    }

    fn convert_to_vm(
        &self,
        conversion: &mut Conversion,
        servers: &DhcpServers,
        options: &Options,
    ) -> Result<ConvertedVm> {
        let project = || self.get_project().parse::<Id>().ok().filter(|id| !id.as_str().contains('.'));
        let tenant = options.tenant.clone().or_else(project);
        let tenant = tenant.with_context(|| format!("project_id {} is no tenant id", quote(self.get_project())))?;
        let policies =
            self.list_policies(conversion)?.iter().map(|id| options.qualify_id(id)).collect::<Result<_, _>>()?;
        let entry = format!("port {}", self.id);
        let mut addresses = BTreeSet::from_iter(self.fixed_ips.iter().map(|address| IpNet::from(address.ip_address)));
        let mut additional_macs = Vec::new();
        for pair in &self.allowed_address_pairs {
            addresses.insert(parse_network(&entry, "ip_address", &pair.ip_address, &mut conversion.warnings)?);
            if pair.mac_address != self.mac_address && !additional_macs.contains(&pair.mac_address) {
                additional_macs.push(pair.mac_address);
            }
        }
        if !additional_macs.is_empty() {
            let warning =
                "an address pair has a MAC address of its own; the VM may send each address from each MAC address";
            conversion.warnings.push(format!("{entry}: {warning}"));
        }
        // A VM without an address cannot have a port, and this one is always its own.
        if addresses.is_empty() {
            addresses.insert(derive_link_local_address(self.mac_address));
        }
        let host = self.host.as_deref().filter(|host| options.places_vms && !host.is_empty());
        let parse_host = |host: &str| host.to_ascii_lowercase().parse::<Id>().context("binding:host_id");
        let vm = ConvertedVm {
            id: self.id.clone(),
            host: host.map(parse_host).transpose()?,
            tenant,
            policies,
            mac: self.mac_address,
            addresses,
            additional_macs,
            dhcp_servers: self
                .fixed_ips
                .iter()
                .filter_map(|it| servers.get(&*it.subnet_id))
                .flatten()
                .copied()
                .collect(),
            source_check: !self.is_unfiltered(),
            serves_dhcp: self.is_unfiltered(),
            advertises_routers: self.is_unfiltered(),
        };
        for (field, count, limit) in [
            ("policies", vm.policies.len(), MAX_POLICIES_PER_VM),
            ("addresses", vm.addresses.len(), MAX_ADDRESSES_PER_NIC),
            ("additional_macs", vm.additional_macs.len(), MAX_ADDITIONAL_MACS_PER_NIC),
            ("dhcp_servers", vm.dhcp_servers.len(), MAX_DHCP_SERVERS_PER_NIC),
        ] {
            ensure!(count <= limit, "the VM would have {count} {field}; the limit is {limit}");
        }
        Ok(vm)
    }
}
