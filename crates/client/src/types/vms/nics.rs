//! The additional NICs of a VM.

use std::net::IpAddr;

use epochwall_policy::{Id, MAX_ADDITIONAL_NICS_PER_VM, MacAddress, NicIdentity};
use ipnet::IpNet;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;

use super::{MAX_ADDITIONAL_MACS_PER_VM, MAX_DHCP_SERVERS_PER_VM, VmPatch, deserialize_addresses};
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
    #[serde(default, deserialize_with = "deserialize_list::<_, _, MAX_ADDITIONAL_MACS_PER_VM>")]
    #[schema(max_items = 32)]
    pub additional_macs: Vec<MacAddress>,
    #[serde(default, deserialize_with = "deserialize_list::<_, _, MAX_DHCP_SERVERS_PER_VM>")]
    #[schema(value_type = Vec<String>, max_items = 16)]
    pub dhcp_servers: Vec<IpAddr>,
    #[serde(default)]
    pub serves_dhcp: bool,
    #[serde(default)]
    pub advertises_routers: bool,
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
    /// Without `additional_nics`. With `nic`, also without `tenant`, `policies` and `operator_policies`, which all NICs share.
    #[serde(default)]
    pub patch: VmPatch,
}

impl Nic {
    pub fn into_parts(self) -> (Id, NicIdentity) {
        let Self { id, mac, addresses, source_check, additional_macs, dhcp_servers, serves_dhcp, advertises_routers } =
            self;
        (
            id,
            NicIdentity {
                mac,
                addresses,
                source_check,
                additional_macs,
                dhcp_servers,
                serves_dhcp,
                advertises_routers,
            },
        )
    }
}

impl From<(Id, NicIdentity)> for Nic {
    fn from((id, identity): (Id, NicIdentity)) -> Self {
        let NicIdentity {
            mac,
            addresses,
            source_check,
            additional_macs,
            dhcp_servers,
            serves_dhcp,
            advertises_routers,
        } = identity;
        Self { id, mac, addresses, source_check, additional_macs, dhcp_servers, serves_dhcp, advertises_routers }
    }
}

fn get_default_source_check() -> bool {
    NicIdentity::default().source_check
}

fn deserialize_nic_addresses<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<IpNet>, D::Error> {
    deserialize_addresses(input).map(Option::unwrap_or_default)
}

pub(in crate::types) fn deserialize_nics<'de, D: Deserializer<'de>>(input: D) -> Result<Option<Vec<Nic>>, D::Error> {
    let Some(nics) = deserialize_optional_list::<_, Nic, MAX_ADDITIONAL_NICS_PER_VM>(input)? else { return Ok(None) };
    match (0..nics.len()).find(|&index| nics[..index].iter().any(|other| other.id == nics[index].id)) {
        Some(index) => Err(D::Error::custom(format!("additional_nics lists the id {} twice", nics[index].id))),
        None => Ok(Some(nics)),
    }
}
