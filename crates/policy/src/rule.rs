//! One rule and what it matches.

use std::{fmt, net::IpAddr};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::{Description, Id, Reference};

/// IP protocol numbers and their names in rules.
pub mod protocol {
    pub const ICMP: u8 = 1;
    pub const TCP: u8 = 6;
    pub const UDP: u8 = 17;
    pub const AH: u8 = 51;
    pub const ICMPV6: u8 = 58;
    pub const SCTP: u8 = 132;

    const NAMES: [(&str, u8); 5] = [("tcp", TCP), ("udp", UDP), ("sctp", SCTP), ("icmp", ICMP), ("icmpv6", ICMPV6)];

    pub fn has_ports(number: u8) -> bool {
        matches!(number, TCP | UDP | SCTP)
    }

    pub fn is_icmp(number: u8) -> bool {
        matches!(number, ICMP | ICMPV6)
    }

    /// Whether IPv6 uses the number for an extension header. Rules match the protocol that follows such headers.
    pub fn is_ipv6_extension(number: u8) -> bool {
        matches!(number, 0 | 43 | 44 | AH | 60)
    }

    pub fn get_name(number: u8) -> Option<&'static str> {
        NAMES.iter().find(|entry| entry.1 == number).map(|entry| entry.0)
    }

    pub fn get_number(name: &str) -> Option<u8> {
        NAMES.iter().find(|entry| entry.0 == name).map(|entry| entry.1)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Direction {
    /// To the VM.
    Ingress,
    /// From the VM.
    Egress,
}

impl Direction {
    pub const ALL: [Self; 2] = [Self::Ingress, Self::Egress];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Ingress => "ingress",
            Self::Egress => "egress",
        }
    }
}

impl fmt::Display for Direction {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

/// What a matching rule does. At equal priority the lowest variant wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Action {
    Deny,
    /// Forwards the packet and its replies.
    Allow,
    /// Forwards the packet only.
    AllowStateless,
    /// Skips the rest of the policy's [tier](crate::Tier), so that the next tier decides.
    Pass,
}

impl Action {
    pub const ALL: [Self; 4] = [Self::Deny, Self::Allow, Self::AllowStateless, Self::Pass];
    /// The actions that decide a packet.
    pub const TERMINAL: [Self; 3] = [Self::Deny, Self::Allow, Self::AllowStateless];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Deny => "deny",
            Self::Allow => "allow",
            Self::AllowStateless => "allow-stateless",
            Self::Pass => "pass",
        }
    }
}

impl fmt::Display for Action {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

/// An inclusive range of ports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PortRange {
    pub first: u16,
    pub last: u16,
}

impl PortRange {
    pub const ANY: Self = Self { first: 0, last: u16::MAX };

    pub const fn single(port: u16) -> Self {
        Self { first: port, last: port }
    }

    #[inline]
    pub fn contains(self, port: u16) -> bool {
        self.first <= port && port <= self.last
    }
}

impl fmt::Display for PortRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.first == self.last {
            write!(formatter, "{}", self.first)
        } else {
            write!(formatter, "{}-{}", self.first, self.last)
        }
    }
}

/// One firewall rule. Its serde form is the public JSON object, validated when read.
///
/// Code may build rules that the public form cannot express, such as ports without a protocol.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Rule {
    pub id: Id,
    /// The lowest value wins.
    pub priority: u32,
    pub direction: Direction,
    pub action: Action,
    pub protocol: Option<u8>,
    pub source: Option<IpNet>,
    pub destination: Option<IpNet>,
    /// For ICMP, the type.
    pub source_ports: PortRange,
    /// For ICMP, the code.
    pub destination_ports: PortRange,
    /// Excludes `source`. It does not limit the rule to an address family.
    pub source_reference: Option<Reference>,
    /// Excludes `destination`.
    pub destination_reference: Option<Reference>,
    pub description: Option<Description>,
    /// The public field `log`. It has no effect on matching.
    pub is_logged: bool,
}

/// The fields of a packet that rules match.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PacketHeader {
    pub source: IpAddr,
    pub destination: IpAddr,
    pub protocol: u8,
    /// The type for ICMP; 0 for other protocols without ports.
    pub source_port: u16,
    /// The code for ICMP; 0 for other protocols without ports.
    pub destination_port: u16,
}

impl Rule {
    /// Whether the source of an ingress rule, or the destination of an egress rule, is narrower than a whole family.
    pub fn names_remote_address(&self) -> bool {
        let (prefix, reference) = match self.direction {
            Direction::Ingress => (self.source, &self.source_reference),
            Direction::Egress => (self.destination, &self.destination_reference),
        };
        reference.is_some() || prefix.is_some_and(|prefix| prefix.prefix_len() > 0)
    }

    /// Creates a rule that matches every packet in `direction`.
    pub fn new(id: Id, priority: u32, direction: Direction, action: Action) -> Self {
        Self {
            id,
            priority,
            direction,
            action,
            protocol: None,
            source: None,
            destination: None,
            source_ports: PortRange::ANY,
            destination_ports: PortRange::ANY,
            source_reference: None,
            destination_reference: None,
            description: None,
            is_logged: false,
        }
    }

    /// Like [`Self::matches_with`], with every reference empty.
    pub fn matches(&self, direction: Direction, header: &PacketHeader) -> bool {
        self.matches_with(direction, header, |_, _| false)
    }

    /// `is_member` tells whether a reference contains an address.
    pub fn matches_with(
        &self,
        direction: Direction,
        header: &PacketHeader,
        is_member: impl Fn(&Reference, IpAddr) -> bool,
    ) -> bool {
        self.direction == direction
            && self.protocol.is_none_or(|number| number == header.protocol)
            && self.source_ports.contains(header.source_port)
            && self.destination_ports.contains(header.destination_port)
            && self.source.is_none_or(|prefix| prefix.contains(&header.source))
            && self.destination.is_none_or(|prefix| prefix.contains(&header.destination))
            && self.source_reference.as_ref().is_none_or(|reference| is_member(reference, header.source))
            && self.destination_reference.as_ref().is_none_or(|reference| is_member(reference, header.destination))
    }

    pub fn iter_references(&self) -> impl Iterator<Item = &Reference> {
        self.source_reference.iter().chain(&self.destination_reference)
    }

    /// Whether an address limits the rule to IPv6 (`Some(true)`) or IPv4 (`Some(false)`).
    pub fn is_ipv6(&self) -> Option<bool> {
        self.source.or(self.destination).map(|prefix| prefix.addr().is_ipv6())
    }

    /// Whether the protocol is the ICMP of the other address family than the rule's addresses.
    pub(crate) fn has_icmp_family_mismatch(&self) -> bool {
        matches!(
            (self.protocol, self.is_ipv6()),
            (Some(protocol::ICMP), Some(true)) | (Some(protocol::ICMPV6), Some(false))
        )
    }
}
