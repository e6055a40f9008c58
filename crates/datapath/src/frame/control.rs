//! Recognizes well-formed DHCP, neighbor discovery, MLD and IGMP messages. Checksums are not verified.

use epochwall_policy::Direction;

use super::{read_array, read_u16, read_u32};
use crate::DropReason;

pub(crate) const IGMP: u8 = 2;

pub(crate) mod icmpv6_type {
    pub const LISTENER_QUERY: u8 = 130;
    pub const LISTENER_REPORT: u8 = 131;
    pub const LISTENER_DONE: u8 = 132;
    pub const ROUTER_SOLICITATION: u8 = 133;
    pub const ROUTER_ADVERTISEMENT: u8 = 134;
    pub const NEIGHBOR_ADVERTISEMENT: u8 = 136;
    pub const REDIRECT: u8 = 137;
    pub const LISTENER_REPORT_V2: u8 = 143;
}
use icmpv6_type::*;

pub(crate) const DHCP_COOKIE: [u8; 4] = [99, 130, 83, 99];
pub(crate) const DHCP_CLIENT_MAC_OFFSET: usize = 28;
pub(crate) const DHCP_COOKIE_OFFSET: usize = 236;

/// Returns the client's and the server's port.
#[inline(always)]
pub(crate) fn get_dhcp_ports(is_ipv6: bool) -> [u16; 2] {
    if is_ipv6 { [546, 547] } else { [68, 67] }
}

pub(crate) struct Dhcpv4Message {
    pub transaction_id: u32,
    pub client_mac: [u8; 6],
}

/// Returns `None` unless `message` is a reply, or a request that names no relay, as `is_request` says (RFC 2131).
pub(crate) fn parse_dhcpv4(message: &[u8], is_request: bool) -> Option<Dhcpv4Message> {
    const PAD: u8 = 0;
    const END: u8 = 255;
    let mut options = message.get(DHCP_COOKIE_OFFSET..)?.strip_prefix(&DHCP_COOKIE)?;
    // The operation, and the type and length of an Ethernet address. A server sends its reply to the relay's address.
    if message[..3] != [if is_request { 1 } else { 2 }, 1, 6] || (is_request && read_u32(message, 24) != 0) {
        return None;
    }
    loop {
        options = match options {
            [] | [END, ..] => break,
            [PAD, rest @ ..] => rest,
            [_, length, rest @ ..] => rest.get(usize::from(*length)..)?,
            [_] => return None,
        };
    }
    Some(Dhcpv4Message {
        transaction_id: read_u32(message, 4),
        client_mac: read_array(message, DHCP_CLIENT_MAC_OFFSET),
    })
}

/// Whether `message` is from a client or from a server, as `is_request` says (RFC 8415).
pub(crate) fn is_dhcpv6(message: &[u8], is_request: bool) -> bool {
    let Some((&[message_type, ..], mut options)) = message.split_first_chunk::<4>() else { return false };
    while let Some((header, rest)) = options.split_first_chunk::<4>()
        && let Some(rest) = rest.get(usize::from(read_u16(header, 2))..)
    {
        options = rest;
    }
    // Advertise, Reply and Reconfigure are a server's. Later types are a relay's.
    options.is_empty() && (1..=11).contains(&message_type) && matches!(message_type, 2 | 7 | 10) != is_request
}

/// Returns the length of a solicitation or advertisement without options.
pub(crate) fn get_discovery_length(icmp_type: u8) -> usize {
    match icmp_type {
        ROUTER_SOLICITATION => 8,
        ROUTER_ADVERTISEMENT => 16,
        _ => 24,
    }
}

/// Returns the target of a neighbor solicitation or advertisement. Passes each link-layer address to `check_mac`.
pub(crate) fn parse_discovery(
    message: &[u8],
    check_mac: impl Fn([u8; 6]) -> Result<(), DropReason>,
) -> Result<Option<u128>, DropReason> {
    const SOURCE_LINK_LAYER_ADDRESS: u8 = 1;
    const TARGET_LINK_LAYER_ADDRESS: u8 = 2;
    let (fixed, mut options) =
        message.split_at_checked(get_discovery_length(message[0])).ok_or(DropReason::Truncated)?;
    while !options.is_empty() {
        let option = options.first_chunk::<8>().filter(|option| option[1] > 0).ok_or(DropReason::MalformedHeader)?;
        if matches!(option[0], SOURCE_LINK_LAYER_ADDRESS | TARGET_LINK_LAYER_ADDRESS) {
            check_mac(read_array(option, 2))?;
        }
        options = options.get(usize::from(option[1]) * 8..).ok_or(DropReason::MalformedHeader)?;
    }
    Ok(fixed[8..].first_chunk().map(|target| u128::from_be_bytes(*target)))
}

/// Whether `message` is IGMP (RFC 3376) or MLD (RFC 3810) of any version, with nothing after its last field. Only an
/// ingress query may have further bytes, which a listener must ignore (RFC 3376, 4.1.10; RFC 3810, 5.1.12).
pub(crate) fn is_membership_message(message: &[u8], is_ipv6: bool, direction: Direction) -> bool {
    let Some((header, body)) = message.split_first_chunk::<8>() else { return false };
    let (address_length, basic_length) = if is_ipv6 { (16, 24) } else { (4, 8) };
    match (is_ipv6, header[0]) {
        (false, 0x11) | (true, LISTENER_QUERY) if message.len() >= basic_length + 4 => {
            let length = basic_length + 4 + usize::from(read_u16(message, basic_length + 2)) * address_length;
            message.len() == length || (direction == Direction::Ingress && message.len() > length)
        }
        (false, 0x11 | 0x12 | 0x16 | 0x17) | (true, LISTENER_QUERY | LISTENER_REPORT | LISTENER_DONE) => {
            message.len() == basic_length
        }
        (false, 0x22) | (true, LISTENER_REPORT_V2) => {
            let remainder = (0..read_u16(header, 6)).try_fold(body, |records, _| {
                let record = records.first_chunk::<4>()?;
                // The header, the auxiliary words, the group and the sources.
                records.get(4 + usize::from(record[1]) * 4 + (1 + usize::from(read_u16(record, 2))) * address_length..)
            });
            remainder.is_some_and(<[u8]>::is_empty)
        }
        _ => false,
    }
}
