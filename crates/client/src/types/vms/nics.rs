//! The additional NICs of a VM.

use std::net::IpAddr;

use epochwall_policy::{
    Id, MAX_ADDITIONAL_MACS_PER_NIC, MAX_ADDITIONAL_NICS_PER_VM, MAX_DHCP_SERVERS_PER_NIC, MAX_POLICIES_PER_VM,
    MacAddress, NicIdentity,
};
use ipnet::IpNet;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;

use super::{VmPatch, deserialize_addresses, deserialize_present};
use crate::types::bounded::{deserialize_list, deserialize_optional_list};

/// A NIC with a port of its own. Each field means what the VM's field of the same name means for the primary NIC.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Nic {
    /// Unique within the VM.
    pub id: Id,
    #[serde(default)]
    pub mac: Option<MacAddress>,
    #[serde(default, deserialize_with = "deserialize_nic_addresses")]
    #[schema(value_type = Vec<String>, max_items = 256)]
    pub addresses: Vec<IpNet>,
    #[serde(default = "get_default_source_check")]
    pub source_check: bool,
    #[serde(default, deserialize_with = "deserialize_list::<_, _, MAX_ADDITIONAL_MACS_PER_NIC>")]
    #[schema(max_items = 32)]
    pub additional_macs: Vec<MacAddress>,
    #[serde(default, deserialize_with = "deserialize_list::<_, _, MAX_DHCP_SERVERS_PER_NIC>")]
    #[schema(value_type = Vec<String>, max_items = 16)]
    pub dhcp_servers: Vec<IpAddr>,
    #[serde(default)]
    pub serves_dhcp: bool,
    #[serde(default)]
    pub advertises_routers: bool,
    /// Null removes it. If omitted, it keeps its value.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_present")]
    #[schema(value_type = Option<Id>)]
    pub network: Option<Option<Id>>,
    /// The tenant's policies on this NIC, in evaluation order. Every additional NIC has a list, or none has. Null on every NIC
    /// removes the lists, so that the VM's `policies` apply to all. If every NIC omits it, each keeps its value.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_nic_policies")]
    #[schema(value_type = Option<Vec<Id>>, max_items = 16)]
    pub policies: Option<Option<Vec<Id>>>,
}

/// The form of a VM's lists of policies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum PolicyLists {
    /// The VM's `policies` apply to every NIC.
    Shared,
    /// Each NIC has a list, and the VM's `policies` are the primary NIC's.
    PerNic,
}

/// An edit of single additional NICs, and of other fields of their VM.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NicPatch {
    /// The additional NICs to remove first. Each must exist.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[serde(deserialize_with = "deserialize_list::<_, _, MAX_ADDITIONAL_NICS_PER_VM>")]
    #[schema(max_items = 15)]
    pub remove: Vec<Id>,
    /// The additional NIC that `patch` changes instead of the primary one. It is added if it is missing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub nic: Option<Id>,
    /// `shared` removes the lists of the additional NICs. `per-nic` first gives each NIC a copy of a shared list, and lets
    /// `patch.policies` without `nic` replace the primary NIC's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub policy_lists: Option<PolicyLists>,
    /// Without `additional_nics`. With `nic`, also without `tenant`, `operator_policies`, `mode` and `log_drops`, which all NICs share.
    #[serde(default)]
    pub patch: VmPatch,
    /// The revision of the result in the system that owns it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(maximum = 9_007_199_254_740_991u64)]
    pub source_revision: Option<u64>,
    /// The `source_revision` that must be stored. Defaults to `source_revision` minus 1.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub base_source_revision: Option<u64>,
}

impl Nic {
    /// An omitted field and a null one both become `None`.
    pub fn into_parts(self) -> (Id, NicIdentity) {
        let Self {
            id,
            mac,
            addresses,
            source_check,
            additional_macs,
            dhcp_servers,
            serves_dhcp,
            advertises_routers,
            network,
            policies,
        } = self;
        let mut identity = NicIdentity {
            mac,
            addresses,
            source_check,
            additional_macs,
            dhcp_servers,
            serves_dhcp,
            advertises_routers,
            ..NicIdentity::default()
        };
        identity.set_network(network.flatten());
        identity.set_policies(policies.flatten());
        (id, identity)
    }

    pub fn get_policies(&self) -> Option<&[Id]> {
        self.policies.as_ref()?.as_deref()
    }
}

impl From<(Id, NicIdentity)> for Nic {
    /// Omits the fields that the NIC does not use, because a client of release 0.3 refuses them.
    fn from((id, identity): (Id, NicIdentity)) -> Self {
        let network = identity.get_network().cloned().map(Some);
        let policies = identity.get_policies().map(|policies| Some(policies.to_vec()));
        let NicIdentity {
            mac,
            addresses,
            source_check,
            additional_macs,
            dhcp_servers,
            serves_dhcp,
            advertises_routers,
            network: _,
            policies: _,
        } = identity;
        Self {
            id,
            mac,
            addresses,
            source_check,
            additional_macs,
            dhcp_servers,
            serves_dhcp,
            advertises_routers,
            network,
            policies,
        }
    }
}

fn deserialize_nic_policies<'de, D: Deserializer<'de>>(input: D) -> Result<Option<Option<Vec<Id>>>, D::Error> {
    deserialize_optional_list::<_, _, MAX_POLICIES_PER_VM>(input).map(Some)
}

fn get_default_source_check() -> bool {
    NicIdentity::default().source_check
}

fn deserialize_nic_addresses<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<IpNet>, D::Error> {
    deserialize_addresses(input).map(Option::unwrap_or_default)
}

pub(in crate::types) fn deserialize_nics<'de, D: Deserializer<'de>>(input: D) -> Result<Option<Vec<Nic>>, D::Error> {
    let Some(nics) = deserialize_optional_list::<_, Nic, MAX_ADDITIONAL_NICS_PER_VM>(input)? else { return Ok(None) };
    let get_form = |nic: &Nic| nic.policies.as_ref().map(Option::is_some);
    if let Some(nic) = nics.iter().find(|nic| get_form(nic) != get_form(&nics[0])) {
        return Err(D::Error::custom(format!(
            "additional_nics {} and {} differ in having policies: give every NIC a list, give every NIC null, or omit it on all",
            nics[0].id, nic.id
        )));
    }
    match (0..nics.len()).find(|&index| nics[..index].iter().any(|other| other.id == nics[index].id)) {
        Some(index) => Err(D::Error::custom(format!("additional_nics lists the id {} twice", nics[index].id))),
        None => Ok(Some(nics)),
    }
}
