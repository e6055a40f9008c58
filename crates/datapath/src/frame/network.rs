//! IPv4 and IPv6 headers.

use epochwall_policy::protocol;

use super::{read_array, read_u16, read_u32};
use crate::DropReason;

const IPV4_HEADER_LENGTH: usize = 20;
const IPV6_HEADER_LENGTH: usize = 40;
const MAX_EXTENSION_HEADERS: usize = 8;

const HOP_BY_HOP: u8 = 0;
const ROUTING: u8 = 43;
const FRAGMENT: u8 = 44;
const AUTHENTICATION: u8 = 51;
const DESTINATION_OPTIONS: u8 = 60;

const EXTENSIONS: [u8; 5] = [HOP_BY_HOP, ROUTING, FRAGMENT, AUTHENTICATION, DESTINATION_OPTIONS];

/// The kinds of IPv6 extension header in a packet, with one bit for each protocol number.
#[derive(Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct ExtensionSet(u64);

impl ExtensionSet {
    #[inline(always)]
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter_protocols(self) -> impl Iterator<Item = u8> {
        EXTENSIONS.into_iter().filter(move |number| self.0 >> number & 1 == 1)
    }
}

/// An IP packet.
#[derive(Clone, Copy)]
pub(crate) struct Datagram<'a> {
    pub is_ipv6: bool,
    /// The source and the destination.
    pub addresses: [u128; 2],
    pub protocol: u8,
    pub extensions: ExtensionSet,
    pub hop_limit: u8,
    pub fragment: Option<Fragment>,
    /// The offset of `payload` from the start of the IP header.
    pub payload_offset: usize,
    /// Starts with the transport header, except in a later fragment. Excludes Ethernet padding.
    pub payload: &'a [u8],
}

/// The position of a fragment in its datagram, in bytes.
#[derive(Clone, Copy)]
pub(crate) struct Fragment {
    pub identification: u32,
    pub start: u16,
    pub end: u16,
    pub is_last: bool,
}

impl Datagram<'_> {
    /// Whether the protocol is the ICMP of the packet's own address family.
    #[inline(always)]
    pub fn is_icmp(&self) -> bool {
        self.protocol == if self.is_ipv6 { protocol::ICMPV6 } else { protocol::ICMP }
    }

    #[inline(always)]
    pub fn is_later_fragment(&self) -> bool {
        self.fragment.is_some_and(|fragment| fragment.start > 0)
    }
}

/// A packet that `is_quoted` in an ICMP error may be shorter than its length field.
#[inline(always)]
pub(super) fn parse_ipv4(bytes: &[u8], is_quoted: bool) -> Result<Datagram<'_>, DropReason> {
    let header = bytes.first_chunk::<IPV4_HEADER_LENGTH>().ok_or(DropReason::Truncated)?;
    if header[0] >> 4 != 4 {
        return Err(DropReason::MalformedHeader);
    }
    let header_length = usize::from(header[0] & 0x0f) * 4;
    let total_length = if is_quoted { bytes.len() } else { read_u16(header, 2).into() };
    let payload = bytes.get(header_length..total_length).ok_or(DropReason::InconsistentLength)?;
    if header_length != IPV4_HEADER_LENGTH {
        check_ipv4_options(bytes.get(IPV4_HEADER_LENGTH..header_length).ok_or(DropReason::InconsistentLength)?)?;
    }
    let (start, is_last) = (read_u16(header, 6) << 3, header[6] & 0x20 == 0);
    Ok(Datagram {
        is_ipv6: false,
        addresses: [read_u32(header, 12).into(), read_u32(header, 16).into()],
        protocol: header[9],
        extensions: ExtensionSet::default(),
        hop_limit: header[8],
        fragment: locate_fragment(read_u16(header, 4).into(), start, is_last, payload.len(), is_quoted)?,
        payload_offset: header_length,
        payload,
    })
}

#[cold]
fn check_ipv4_options(mut options: &[u8]) -> Result<(), DropReason> {
    const END: u8 = 0;
    const NO_OPERATION: u8 = 1;
    const LOOSE_SOURCE_ROUTE: u8 = 131;
    const STRICT_SOURCE_ROUTE: u8 = 137;
    loop {
        let length = match *options {
            [] | [END, ..] => return Ok(()),
            [NO_OPERATION, ..] => 1,
            [LOOSE_SOURCE_ROUTE | STRICT_SOURCE_ROUTE, ..] => return Err(DropReason::SourceRoute),
            [_, length @ 2..=u8::MAX, ..] => length.into(),
            _ => return Err(DropReason::MalformedHeader),
        };
        options = options.get(length..).ok_or(DropReason::MalformedHeader)?;
    }
}

#[inline(always)]
pub(super) fn parse_ipv6(bytes: &[u8], is_quoted: bool) -> Result<Datagram<'_>, DropReason> {
    let (header, rest) = bytes.split_first_chunk::<IPV6_HEADER_LENGTH>().ok_or(DropReason::Truncated)?;
    if header[0] >> 4 != 6 {
        return Err(DropReason::MalformedHeader);
    }
    let payload_length = if is_quoted { rest.len() } else { read_u16(header, 4).into() };
    let payload = rest.get(..payload_length).ok_or(DropReason::InconsistentLength)?;
    let (protocol, extensions, chain_length, fragment) = match is_extension(header[6]) {
        true => walk_extensions(header[6], payload, is_quoted)?,
        false => (header[6], ExtensionSet::default(), 0, None),
    };
    Ok(Datagram {
        is_ipv6: true,
        addresses: [u128::from_be_bytes(read_array(header, 8)), u128::from_be_bytes(read_array(header, 24))],
        protocol,
        extensions,
        hop_limit: header[7],
        fragment,
        payload_offset: IPV6_HEADER_LENGTH + chain_length,
        payload: &payload[chain_length..],
    })
}

#[inline(always)]
fn is_extension(next_header: u8) -> bool {
    matches!(next_header, HOP_BY_HOP | ROUTING | FRAGMENT | AUTHENTICATION | DESTINATION_OPTIONS)
}

/// Returns the protocol after the extension headers, their kinds and total length, and the fragment that one of them describes.
#[cold]
fn walk_extensions(
    mut next_header: u8,
    payload: &[u8],
    is_quoted: bool,
) -> Result<(u8, ExtensionSet, usize, Option<Fragment>), DropReason> {
    let mut extensions = ExtensionSet::default();
    let (mut rest, mut fragment, mut has_fragment_header) = (payload, None::<Fragment>, false);
    for position in 0..MAX_EXTENSION_HEADERS {
        let truncation = if fragment.is_some() { DropReason::InvalidFragment } else { DropReason::Truncated };
        let header = rest.first_chunk::<8>().ok_or(truncation)?;
        let length = match next_header {
            HOP_BY_HOP if position > 0 => return Err(DropReason::MalformedHeader),
            // Type 0, or any type with segments left. Receivers skip other routing headers.
            ROUTING if header[2] == 0 || header[3] > 0 => return Err(DropReason::SourceRoute),
            FRAGMENT if has_fragment_header => return Err(DropReason::InvalidFragment),
            FRAGMENT => {
                let (start, is_last) = (read_u16(header, 2) & !7, header[3] & 1 == 0);
                fragment = locate_fragment(read_u32(header, 4), start, is_last, rest.len() - 8, is_quoted)?;
                has_fragment_header = true;
                8
            }
            AUTHENTICATION => (usize::from(header[1]) + 2) * 4,
            _ => (usize::from(header[1]) + 1) * 8,
        };
        extensions.0 |= 1 << next_header;
        (next_header, rest) = (header[0], rest.get(length..).ok_or(truncation)?);
        if !is_extension(next_header) || fragment.is_some_and(|fragment| fragment.start > 0) {
            return Ok((next_header, extensions, payload.len() - rest.len(), fragment));
        }
    }
    Err(DropReason::ExtensionChainTooLong)
}

/// Returns `None` for a whole datagram.
#[inline(always)]
fn locate_fragment(
    identification: u32,
    start: u16,
    is_last: bool,
    length: usize,
    is_quoted: bool,
) -> Result<Option<Fragment>, DropReason> {
    if start == 0 && is_last {
        return Ok(None);
    }
    let end = u16::try_from(usize::from(start) + length).map_err(|_| DropReason::InvalidFragment)?;
    if length == 0 || !(is_last || is_quoted || length.is_multiple_of(8)) {
        return Err(DropReason::InvalidFragment);
    }
    Ok(Some(Fragment { identification, start, end, is_last }))
}
