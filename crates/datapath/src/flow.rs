//! The identity of a connection, and what one packet says about it.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use az::WrappingAs;
use bytemuck::{Pod, Zeroable};
pub(crate) use epochwall_flow_cache_program::tcp_flag;
use epochwall_policy::{Direction, NicIdentity, PacketHeader, VmIdentity, protocol};
use serde::{Deserialize, Serialize};

/// The two ends of a connection as its VM sees them, so both directions have one key.
///
/// An ICMP echo has its identifier as the local port, and its code and the direction of its requests in the remote
/// port. Any other ICMP message has its type as the source port and its code as the destination port.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Pod, Zeroable, Serialize, Deserialize)]
#[repr(C)]
pub(crate) struct FlowKey {
    /// The low and high halves of the VM's address. An IPv4 address is in the low half.
    pub local: [u64; 2],
    pub remote: [u64; 2],
    /// From the lowest bit: the local port (16 bits), the remote port (16), the protocol (8), `IPV6`, `ECHO`, and
    /// the NIC's tag (22).
    pub transport: u64,
}

impl FlowKey {
    pub const IPV6: u64 = 1 << 40;
    pub const ECHO: u64 = 1 << 41;
    const NIC_TAG_SHIFT: u32 = 42;

    /// `addresses` and `ports` are the source and the destination of a packet that travels in `direction`.
    #[inline(always)]
    pub fn new(direction: Direction, is_ipv6: bool, protocol: u8, addresses: [u128; 2], ports: [u16; 2]) -> Self {
        let [local, remote] =
            orient_pair(direction, addresses).map(|address| [address.wrapping_as::<u64>(), (address >> 64) as u64]);
        let [local_port, remote_port] = orient_pair(direction, ports).map(u64::from);
        let family = if is_ipv6 { Self::IPV6 } else { 0 };
        Self { local, remote, transport: local_port | remote_port << 16 | u64::from(protocol) << 32 | family }
    }

    /// Replaces the ports by the fields that match an echo reply to its request.
    #[inline]
    pub fn into_echo(self, request_direction: Direction, identifier: u16, code: u8) -> Self {
        let fields = u64::from(identifier) | u64::from(code) << 16 | (request_direction as u64) << 24;
        Self { transport: self.transport >> 32 << 32 | Self::ECHO | fields, ..self }
    }

    /// Replaces the result of [`compute_connection_tag`] in the key. A new key has that of the primary NIC.
    #[inline(always)]
    pub fn with_nic_tag(self, nic_tag: u32) -> Self {
        let transport = self.transport & ((1 << Self::NIC_TAG_SHIFT) - 1) | u64::from(nic_tag) << Self::NIC_TAG_SHIFT;
        Self { transport, ..self }
    }

    #[inline(always)]
    pub fn get_nic_tag(&self) -> u32 {
        (self.transport >> Self::NIC_TAG_SHIFT) as u32
    }

    #[inline(always)]
    pub fn is_ipv6(&self) -> bool {
        self.transport & Self::IPV6 != 0
    }

    #[inline(always)]
    pub fn get_protocol(&self) -> u8 {
        (self.transport >> 32).wrapping_as::<u8>()
    }

    /// Whether a packet of this connection shows that it is the first.
    pub fn shows_origin(&self) -> bool {
        self.get_protocol() == protocol::TCP || self.transport & Self::ECHO != 0
    }

    /// Returns the source and the destination of this connection's packets in `direction`.
    #[inline(always)]
    pub fn get_addresses(&self, direction: Direction) -> [u128; 2] {
        orient_pair(direction, [self.local, self.remote]).map(|[low, high]| u128::from(high) << 64 | u128::from(low))
    }

    /// Returns the ports, or the ICMP type and code, of this connection's packets in `direction`.
    #[inline(always)]
    pub fn get_ports(&self, direction: Direction) -> [u16; 2] {
        if self.transport & Self::ECHO == 0 {
            return orient_pair(
                direction,
                [self.transport.wrapping_as::<u16>(), (self.transport >> 16).wrapping_as::<u16>()],
            );
        }
        let is_request = (self.transport >> 24).wrapping_as::<u8>() == direction as u8;
        let [request, reply] = get_echo_types(self.is_ipv6());
        [if is_request { request } else { reply }, (self.transport >> 16).wrapping_as::<u8>()].map(u16::from)
    }

    pub fn to_header(self, direction: Direction) -> PacketHeader {
        let [source, destination] = self.get_addresses(direction).map(|address| to_address(address, self.is_ipv6()));
        let [source_port, destination_port] = self.get_ports(direction);
        PacketHeader { source, destination, protocol: self.get_protocol(), source_port, destination_port }
    }
}

const MAX_TAG: u32 = (1 << (u64::BITS - FlowKey::NIC_TAG_SHIFT)) - 1;

/// Returns 0 for the primary NIC, and else a hash of the name (FNV-1a). Tables keep it, so it must never change.
#[inline]
pub(crate) fn compute_nic_tag(nic: Option<&str>) -> u32 {
    nic.map_or(0, |name| compute_stable_hash(name.as_bytes()) % MAX_TAG + 1)
}

/// Returns the tag in the keys of the connections of `nic`. The NICs of one network have the same, and the primary NIC always
/// has 0. A NIC without a network has that of [`compute_nic_tag`].
#[inline]
pub(crate) fn compute_connection_tag(identity: &VmIdentity, nic: Option<&str>) -> u32 {
    let Some(name) = nic else { return 0 };
    identity.find_nic(nic).map_or_else(|| compute_nic_tag(nic), |nic| compute_additional_tag(identity, name, nic))
}

fn compute_additional_tag(identity: &VmIdentity, name: &str, nic: &NicIdentity) -> u32 {
    match nic.get_network() {
        None => compute_nic_tag(Some(name)),
        network if network == identity.primary_nic.get_network() => 0,
        // The complement separates a network from a NIC of the same name.
        Some(network) => !compute_stable_hash(network.as_str().as_bytes()) % MAX_TAG + 1,
    }
}

/// FNV-1a. Every process and release gets the same result.
#[inline]
pub fn compute_stable_hash(bytes: &[u8]) -> u32 {
    bytes.iter().fold(0x811c_9dc5, |hash, &byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193))
}

/// Whether no other NIC of `identity` has the tag of `nic`, nor that of its connections without being on its network.
#[inline]
pub fn has_distinct_tag(identity: &VmIdentity, nic: Option<&str>) -> bool {
    let Some(name) = nic else { return true };
    let network = identity.find_nic(nic).and_then(NicIdentity::get_network);
    let (tag, connection_tag) = (compute_nic_tag(nic), compute_connection_tag(identity, nic));
    identity.additional_nics.iter().filter(|(id, _)| id.as_str() != name).all(|(id, other)| {
        let other_tag = compute_nic_tag(Some(id.as_str()));
        other_tag != tag
            && match other.get_network() {
                None => other_tag != connection_tag,
                other_network => {
                    other_network == network || compute_additional_tag(identity, id.as_str(), other) != connection_tag
                }
            }
    })
}

/// The part of a packet that connection tracking reads.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Flow {
    pub key: FlowKey,
    /// The sequence number of an ingress TCP segment, or the acknowledgement number of an egress one.
    pub remote_sequence: u32,
    /// The acknowledgement number of an ingress TCP segment, or the sequence number of an egress one.
    pub local_sequence: u32,
    /// The sequence numbers that the segment's data and FIN occupy.
    pub sequence_length: u16,
    /// Zero for other protocols.
    pub tcp_flags: u8,
    /// Whether the packet may create a table entry.
    pub can_open: bool,
}

impl Flow {
    #[inline(always)]
    pub fn with_nic_tag(self, nic_tag: u32) -> Self {
        Self { key: self.key.with_nic_tag(nic_tag), ..self }
    }
}

/// Converts between source and destination order, and local and remote order.
#[inline(always)]
pub(crate) fn orient_pair<T>(direction: Direction, [first, second]: [T; 2]) -> [T; 2] {
    if direction == Direction::Egress { [first, second] } else { [second, first] }
}

#[inline(always)]
pub(crate) fn reverse_direction(direction: Direction) -> Direction {
    if direction == Direction::Egress { Direction::Ingress } else { Direction::Egress }
}

/// Returns the ICMP types of an echo request and an echo reply.
#[inline(always)]
pub(crate) fn get_echo_types(is_ipv6: bool) -> [u8; 2] {
    if is_ipv6 { [128, 129] } else { [8, 0] }
}

#[inline(always)]
pub(crate) fn to_address(bits: u128, is_ipv6: bool) -> IpAddr {
    if is_ipv6 { Ipv6Addr::from_bits(bits).into() } else { Ipv4Addr::from_bits(bits.wrapping_as::<u32>()).into() }
}

#[inline(always)]
pub(crate) fn to_bits(address: IpAddr) -> u128 {
    match address {
        IpAddr::V4(address) => address.to_bits().into(),
        IpAddr::V6(address) => address.to_bits(),
    }
}
