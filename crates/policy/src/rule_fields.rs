//! A rule without its id, as plain integers. Decoding it is several times faster than decoding a [`Rule`].

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use ipnet::IpNet;

use crate::{Action, Direction, PortRange, Reference, ReferenceNumber, ReferenceTable, Rule};

/// Everything in a [`Rule`] that decides a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RuleFields {
    pub priority: u32,
    pub direction: Direction,
    pub action: Action,
    pub protocol: Option<u8>,
    /// `None` if the rule has no address, and so matches both families.
    pub is_ipv6: Option<bool>,
    pub source: PrefixBits,
    pub destination: PrefixBits,
    pub source_ports: PortRange,
    pub destination_ports: PortRange,
    /// With a reference, `source` matches every address.
    pub source_reference: Option<ReferenceNumber>,
    pub destination_reference: Option<ReferenceNumber>,
}

/// A prefix of either address family. The default matches every address.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PrefixBits {
    /// The prefix is in the `length` most significant bits. The others are zero.
    pub bits: u128,
    pub length: u8,
}

impl PrefixBits {
    #[inline]
    pub(crate) fn to_prefix(self, is_ipv6: bool) -> IpNet {
        let address: IpAddr = if is_ipv6 {
            Ipv6Addr::from_bits(self.bits).into()
        } else {
            Ipv4Addr::from_bits((self.bits >> 96) as u32).into()
        };
        IpNet::new_assert(address, self.length)
    }
}

impl From<IpNet> for PrefixBits {
    fn from(prefix: IpNet) -> Self {
        let bits = match prefix.network() {
            IpAddr::V4(address) => u128::from(address.to_bits()) << 96,
            IpAddr::V6(address) => address.to_bits(),
        };
        Self { bits, length: prefix.prefix_len() }
    }
}

impl RuleFields {
    #[inline]
    pub fn has_reference(&self) -> bool {
        self.source_reference.is_some() || self.destination_reference.is_some()
    }

    /// # Panics
    /// If `references` lacks a reference of `rule`.
    pub fn from_rule(rule: &Rule, references: &ReferenceTable) -> Self {
        let get_number =
            |reference: &Reference| references.get_number(reference).expect("`references` lists the rule's references");
        Self {
            priority: rule.priority,
            direction: rule.direction,
            action: rule.action,
            protocol: rule.protocol,
            is_ipv6: rule.is_ipv6(),
            source: rule.source.map(PrefixBits::from).unwrap_or_default(),
            destination: rule.destination.map(PrefixBits::from).unwrap_or_default(),
            source_ports: rule.source_ports,
            destination_ports: rule.destination_ports,
            source_reference: rule.source_reference.as_ref().map(get_number),
            destination_reference: rule.destination_reference.as_ref().map(get_number),
        }
    }
}
