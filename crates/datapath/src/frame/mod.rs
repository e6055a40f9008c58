//! Parses Ethernet frames. Nothing here has state, and no input panics.

pub(crate) mod control;
pub(crate) mod fragmentation;
mod network;
pub(crate) mod segmentation;
mod transport;
pub(crate) mod virtio;

use epochwall_policy::Direction;
pub(crate) use network::{Datagram, ExtensionSet, Fragment};
pub(crate) use transport::{is_icmp_error, parse_flow, parse_quoted_key};

use crate::DropReason;

pub(crate) const ETHERNET_HEADER_LENGTH: usize = 14;
pub(crate) const ETHER_TYPE_OFFSET: usize = 12;
/// The length of an ARP or RARP message for IPv4 over Ethernet.
const ARP_LENGTH: usize = 28;
/// With the padding of any Ethernet device.
const MAX_PADDED_ARP_LENGTH: usize = 64;

pub(crate) mod ether_type {
    pub const IPV4: u16 = 0x0800;
    pub const ARP: u16 = 0x0806;
    pub const RARP: u16 = 0x8035;
    pub const IPV6: u16 = 0x86dd;
    pub const VLAN_TAGS: [u16; 3] = [0x8100, 0x88a8, 0x9100];
}

pub(crate) struct Frame<'a> {
    /// The source of an egress frame, or the destination of an ingress one.
    pub local_mac: [u8; 6],
    pub content: Content<'a>,
}

pub(crate) enum Content<'a> {
    Ip(Datagram<'a>),
    /// ARP, or the RARP announcement of a VM.
    Arp {
        sender_mac: [u8; 6],
        sender_address: u32,
    },
}

/// A caller that has read the `ether_type` passes it, and gets code for that type alone.
#[inline(always)]
pub(crate) fn parse_frame(
    bytes: &[u8],
    direction: Direction,
    ether_type: Option<u16>,
) -> Result<Frame<'_>, DropReason> {
    let (header, payload) = bytes.split_first_chunk::<ETHERNET_HEADER_LENGTH>().ok_or(DropReason::Truncated)?;
    let content = match ether_type.unwrap_or(read_u16(header, ETHER_TYPE_OFFSET)) {
        ether_type::IPV4 => Content::Ip(network::parse_ipv4(payload, false)?),
        ether_type::IPV6 => Content::Ip(network::parse_ipv6(payload, false)?),
        ether_type::ARP => parse_arp(payload)?,
        ether_type::RARP if direction == Direction::Egress => parse_arp(payload)?,
        other if ether_type::VLAN_TAGS.contains(&other) => return Err(DropReason::VlanTag),
        _ => return Err(DropReason::UnknownEtherType),
    };
    Ok(Frame { local_mac: read_array(header, if direction == Direction::Egress { 6 } else { 0 }), content })
}

#[inline(always)]
fn parse_arp(payload: &[u8]) -> Result<Content<'_>, DropReason> {
    const ETHERNET_AND_IPV4: [u8; 6] = [0, 1, 0x08, 0x00, 6, 4];
    let message = payload.first_chunk::<ARP_LENGTH>().ok_or(DropReason::Truncated)?;
    // A request, a reply or a reverse request.
    if !message.starts_with(&ETHERNET_AND_IPV4) || !(1..=3).contains(&read_u16(message, 6)) {
        return Err(DropReason::MalformedHeader);
    }
    if payload.len() > MAX_PADDED_ARP_LENGTH {
        return Err(DropReason::InconsistentLength);
    }
    Ok(Content::Arp { sender_mac: read_array(message, 8), sender_address: read_u32(message, 14) })
}

/// The caller has checked that `bytes` has `offset + N` bytes.
#[inline(always)]
pub(crate) fn read_array<const N: usize>(bytes: &[u8], offset: usize) -> [u8; N] {
    bytes[offset..offset + N].try_into().expect("the range has N bytes")
}

#[inline(always)]
pub(crate) fn read_u16(bytes: &[u8], offset: usize) -> u16 {
    u16::from_be_bytes(read_array(bytes, offset))
}

#[inline(always)]
fn read_u32(bytes: &[u8], offset: usize) -> u32 {
    u32::from_be_bytes(read_array(bytes, offset))
}
