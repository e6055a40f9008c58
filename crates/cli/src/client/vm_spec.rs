//! The options of `vm create` and `vm update` that give a VM's specification.

use std::net::IpAddr;

use anyhow::{Result, ensure};
use clap::Args;
use epochwall_client::types::{Nic, NicPatch, PolicyLists, VmMode, VmPatch, VmSpec};
use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{Id, MacAddress, NicIdentity, parse_prefix};

#[derive(Args)]
pub struct SpecArgs {
    /// The tenant's policies, in evaluation order: for all NICs, or with --nic for that one. The flag without a value detaches all
    #[arg(long, value_name = "ID,...", value_delimiter = ',', num_args = 0..=1)]
    policies: Option<Vec<Id>>,
    /// The policies that are evaluated before the tenant's
    #[arg(long, value_name = "ID,...", value_delimiter = ',', num_args = 0..=1)]
    operator_policies: Option<Vec<Id>>,
    /// Change this additional NIC instead of the primary one, and add it if it is missing. With --policies, it gets a list of its
    /// own, which every additional NIC then needs
    #[arg(long, value_name = "ID", conflicts_with_all = ["operator_policies", "mode", "log_drops"])]
    nic: Option<Id>,
    /// per-nic gives each NIC a copy of a shared list, and lets --policies without --nic replace the primary NIC's. shared makes
    /// the VM's policies apply to every NIC again
    #[arg(long, value_name = "per-nic|shared", value_parser = parse_policy_lists)]
    policy_lists: Option<PolicyLists>,
    /// NICs of the VM on one network share their connections, as a bond needs; the flag without a value removes it
    #[arg(long, value_name = "ID", num_args = 0..=1)]
    network: Option<Option<Id>>,
    /// observe lets what the tenant's policies would drop pass, and logs it; only for operators
    #[arg(long, value_name = "enforce|observe", value_parser = parse_mode)]
    mode: Option<VmMode>,
    /// True logs the flows that match no rule
    #[arg(long, value_name = "BOOL")]
    log_drops: Option<bool>,
    /// Remove these additional NICs
    #[arg(long, value_name = "ID,...", value_delimiter = ',')]
    remove_nics: Vec<Id>,
    #[arg(long)]
    mac: Option<MacAddress>,
    /// The addresses or prefixes that the VM may send from
    #[arg(long, value_name = "ADDRESS,...", value_delimiter = ',', num_args = 0..=1, value_parser = parse_prefix)]
    addresses: Option<Vec<IpNet>>,
    /// False lets a router VM send from any address
    #[arg(long, value_name = "BOOL")]
    source_check: Option<bool>,
    /// MAC addresses that the VM may use besides --mac
    #[arg(long, value_name = "MAC,...", value_delimiter = ',', num_args = 0..=1)]
    additional_macs: Option<Vec<MacAddress>>,
    /// The unicast addresses of the DHCP servers and relays that the VM may use
    #[arg(long, value_name = "ADDRESS,...", value_delimiter = ',', num_args = 0..=1)]
    dhcp_servers: Option<Vec<IpAddr>>,
    /// True lets the VM send DHCP replies
    #[arg(long, value_name = "BOOL")]
    serves_dhcp: Option<bool>,
    /// True lets the VM send router advertisements
    #[arg(long, value_name = "BOOL")]
    advertises_routers: Option<bool>,
}

impl SpecArgs {
    /// An omitted field keeps its value, and an orchestrator token may not send `operator_policies`.
    pub fn build_nic_patch(self) -> NicPatch {
        let patch = VmPatch {
            tenant: None,
            policies: self.policies,
            operator_policies: self.operator_policies,
            mac: self.mac.map(Some),
            addresses: self.addresses,
            source_check: self.source_check,
            additional_macs: self.additional_macs,
            dhcp_servers: self.dhcp_servers,
            serves_dhcp: self.serves_dhcp,
            advertises_routers: self.advertises_routers,
            additional_nics: None,
            network: self.network,
            mode: self.mode,
            log_drops: self.log_drops,
            source_revision: None,
            base_source_revision: None,
        };
        NicPatch {
            remove: self.remove_nics,
            nic: self.nic,
            policy_lists: self.policy_lists,
            patch,
            ..NicPatch::default()
        }
    }

    pub fn build_spec(self, tenant: Id) -> Result<VmSpec> {
        let NicPatch { remove, nic, policy_lists, patch, .. } = self.build_nic_patch();
        ensure!(policy_lists.is_none(), "--policy-lists: a new VM has no list yet; give --nic with --policies");
        ensure!(remove.is_empty(), "--remove-nics: a new VM has no additional NIC");
        if let Some(id) = nic {
            return Ok(VmSpec { additional_nics: Some(vec![build_nic(id, patch)]), ..VmSpec::new(tenant, Vec::new()) });
        }
        Ok(VmSpec {
            tenant,
            policies: patch.policies.unwrap_or_default(),
            operator_policies: patch.operator_policies,
            mac: patch.mac.flatten(),
            addresses: patch.addresses,
            source_check: patch.source_check,
            additional_macs: patch.additional_macs,
            dhcp_servers: patch.dhcp_servers,
            serves_dhcp: patch.serves_dhcp,
            advertises_routers: patch.advertises_routers,
            additional_nics: patch.additional_nics,
            network: patch.network,
            mode: patch.mode,
            log_drops: patch.log_drops,
            source_revision: None,
        })
    }
}

fn build_nic(id: Id, patch: VmPatch) -> Nic {
    let default = NicIdentity::default();
    Nic {
        id,
        mac: patch.mac.flatten(),
        addresses: patch.addresses.unwrap_or(default.addresses),
        source_check: patch.source_check.unwrap_or(default.source_check),
        additional_macs: patch.additional_macs.unwrap_or(default.additional_macs),
        dhcp_servers: patch.dhcp_servers.unwrap_or(default.dhcp_servers),
        serves_dhcp: patch.serves_dhcp.unwrap_or(default.serves_dhcp),
        advertises_routers: patch.advertises_routers.unwrap_or(default.advertises_routers),
        network: patch.network,
        policies: patch.policies.map(Some),
    }
}

fn parse_mode(text: &str) -> Result<VmMode, &'static str> {
    VmMode::ALL.into_iter().find(|mode| mode.as_str() == text).ok_or("use enforce or observe")
}

fn parse_policy_lists(text: &str) -> Result<PolicyLists, &'static str> {
    match text {
        "shared" => Ok(PolicyLists::Shared),
        "per-nic" => Ok(PolicyLists::PerNic),
        _ => Err("use shared or per-nic"),
    }
}
