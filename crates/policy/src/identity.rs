//! A VM's addresses, and the network services that it may use or provide.

use std::{fmt, net::IpAddr, str::FromStr};

use ipnet::IpNet;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::Id;
use crate::error::quote;

/// The NICs of a VM. They share its gate, its policies and its connection table. Only an operator sets them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VmIdentity {
    pub primary_nic: NicIdentity,
    /// With distinct ids.
    pub additional_nics: Vec<(Id, NicIdentity)>,
}

impl VmIdentity {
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
        Self { primary_nic, additional_nics: Vec::new() }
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
