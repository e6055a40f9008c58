//! A VM's NICs with their addresses, and the other settings of its filter.

use std::{fmt, net::IpAddr, str::FromStr, sync::Arc};

use epochwall_encoding::{Extension, tags};
use ipnet::IpNet;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::Id;
use crate::error::quote;

/// The NICs of a VM, and what applies to all of them. They share its gate and its connection table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VmIdentity {
    pub primary_nic: NicIdentity,
    /// With distinct ids.
    pub additional_nics: Vec<(Id, NicIdentity)>,
    /// See [`Self::is_observed`].
    pub observation: Extension<(), { tags::VM_IS_OBSERVED }>,
    /// See [`Self::logs_drops`].
    pub drop_logging: Extension<(), { tags::VM_LOGS_DROPS }>,
}

impl VmIdentity {
    /// Whether the VM is in observe mode: what the tenant's tier would drop is allowed and logged.
    #[inline]
    pub fn is_observed(&self) -> bool {
        self.observation.is_some()
    }

    pub fn set_observed(&mut self, is_observed: bool) {
        *self.observation = is_observed.then_some(());
    }

    /// Whether the flows that match no rule are logged.
    #[inline]
    pub fn logs_drops(&self) -> bool {
        self.drop_logging.is_some()
    }

    /// Whether each NIC has a list of policies of its own. The VM's list is then that of the primary NIC.
    pub fn has_nic_policies(&self) -> bool {
        self.additional_nics.iter().any(|(_, nic)| nic.policies.is_some())
    }

    /// Yields the lists of the additional NICs, one after the other. A policy is repeated for each NIC that has it.
    pub fn iter_nic_policies(&self) -> impl Iterator<Item = &Id> + Clone {
        self.additional_nics.iter().filter_map(|(_, nic)| nic.get_policies()).flatten()
    }

    /// A `nic` of `None` is the primary NIC.
    #[inline]
    pub fn find_nic(&self, nic: Option<&str>) -> Option<&NicIdentity> {
        let Some(nic) = nic else { return Some(&self.primary_nic) };
        self.additional_nics.iter().find(|(id, _)| id.as_str() == nic).map(|(_, identity)| identity)
    }

    /// Yields the primary NIC first.
    pub fn iter_nics(&self) -> impl Iterator<Item = &NicIdentity> + Clone {
        std::iter::once(&self.primary_nic).chain(self.additional_nics.iter().map(|(_, identity)| identity))
    }

    /// Yields the `addresses` of every NIC.
    pub fn iter_addresses(&self) -> impl Iterator<Item = &IpNet> + Clone {
        self.iter_nics().flat_map(|nic| &nic.addresses)
    }
}

impl From<NicIdentity> for VmIdentity {
    fn from(primary_nic: NicIdentity) -> Self {
        Self { primary_nic, ..Self::default() }
    }
}

/// The inputs of the address checks and of the exemptions for control protocols, on one NIC.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NicIdentity {
    pub mac: Option<MacAddress>,
    pub addresses: Vec<IpNet>,
    pub source_check: bool,
    /// MAC addresses that the VM may use besides `mac`.
    pub additional_macs: Vec<MacAddress>,
    /// The unicast addresses of the DHCP servers and relays that the VM may exchange DHCP messages with.
    pub dhcp_servers: Vec<IpAddr>,
    /// Whether the VM may send DHCP replies.
    pub serves_dhcp: bool,
    /// Whether the VM may send router advertisements.
    pub advertises_routers: bool,
    /// The NICs of one VM with equal values share their connections.
    pub network: Extension<Arc<Id>, { tags::NIC_NETWORK }>,
    /// The tenant's tier on this NIC. Every additional NIC of a VM has it, or none has. The primary NIC never has.
    pub policies: Extension<Arc<Vec<Id>>, { tags::NIC_POLICIES }>,
}

impl NicIdentity {
    #[inline]
    pub fn get_network(&self) -> Option<&Id> {
        self.network.as_deref()
    }

    pub fn set_network(&mut self, network: Option<Id>) {
        *self.network = network.map(Arc::new);
    }

    pub fn get_policies(&self) -> Option<&[Id]> {
        self.policies.as_deref().map(Vec::as_slice)
    }

    pub fn set_policies(&mut self, policies: Option<Vec<Id>>) {
        *self.policies = policies.map(Arc::new);
    }
}

impl Default for NicIdentity {
    fn default() -> Self {
        Self {
            mac: None,
            addresses: Vec::new(),
            source_check: true,
            additional_macs: Vec::new(),
            dhcp_servers: Vec::new(),
            serves_dhcp: false,
            advertises_routers: false,
            network: Extension::NONE,
            policies: Extension::NONE,
        }
    }
}

/// An Ethernet address: `52:54:00:12:34:56` in text formats, six bytes in binary formats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MacAddress(pub [u8; 6]);

/// The text is not a unicast [`MacAddress`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MacAddressError {
    #[error("invalid mac {0}: use six hexadecimal pairs, such as 52:54:00:12:34:56")]
    Malformed(String),
    #[error("invalid mac {0}: a multicast address cannot be a source; the first byte must be even")]
    Multicast(String),
}

impl FromStr for MacAddress {
    type Err = MacAddressError;

    fn from_str(text: &str) -> Result<Self, MacAddressError> {
        let parse_pair = |pair: &str| {
            let is_hexadecimal = pair.len() == 2 && pair.bytes().all(|byte| byte.is_ascii_hexdigit());
            u8::from_str_radix(pair, 16).ok().filter(|_| is_hexadecimal)
        };
        let octets: Option<Vec<u8>> = text.splitn(7, ':').map(parse_pair).collect();
        match octets.and_then(|octets| <[u8; 6]>::try_from(octets).ok()) {
            None => Err(MacAddressError::Malformed(quote(text))),
            Some(octets) if octets[0] & 1 == 1 => Err(MacAddressError::Multicast(quote(text))),
            Some(octets) => Ok(Self(octets)),
        }
    }
}

impl fmt::Display for MacAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0.map(|octet| format!("{octet:02x}")).join(":"))
    }
}

impl Serialize for MacAddress {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() { serializer.collect_str(self) } else { self.0.serialize(serializer) }
    }
}

impl<'de> Deserialize<'de> for MacAddress {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
        } else {
            <[u8; 6]>::deserialize(deserializer).map(Self)
        }
    }
}
