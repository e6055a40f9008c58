//! Completes UDP fragmentation offload before the filter, which then judges and tracks each fragment.

use az::Az;
use epochwall_policy::{Direction, protocol};
use etherparse::checksum::Sum16BitWords;

use super::network::Datagram;
use super::segmentation::write_u16;
use super::virtio::{self, HEADER_LENGTH};
use super::{Content, ETHERNET_HEADER_LENGTH, parse_frame, read_u16};

/// The kernel does not report the sender's fragment size. Every IPv6 link carries this many bytes.
const MAX_PACKET_LENGTH: usize = 1280;
/// Bounds the IP headers that each fragment repeats, so that a datagram has at most 65 fragments of that length.
const MAX_IP_HEADERS_LENGTH: usize = 256;
/// RFC 791: the longest IPv4 header and 8 bytes.
const MIN_IPV4_MTU: usize = 68;
const UDP_CHECKSUM_OFFSET: usize = 6;
const IPV4_MORE_FRAGMENTS: u16 = 0x2000;
const IPV6_HEADER_LENGTH: usize = 40;
const IPV6_FRAGMENT: u8 = 44;
const IPV6_AUTHENTICATION: u8 = 51;
const IPV6_FRAGMENT_HEADER_LENGTH: usize = 8;

/// Returns the fragments of `message`, a virtio header and a frame, with a complete checksum and without offloads.
/// Returns `None` unless the frame is a whole UDP datagram. `mtu` limits only IPv4 fragments.
pub(crate) fn create_fragments(message: &[u8], mtu: Option<usize>) -> Option<Vec<Vec<u8>>> {
    let (virtio_header, frame) = message.split_first_chunk::<HEADER_LENGTH>()?;
    let Content::Ip(datagram) = parse_frame(frame, Direction::Ingress, None).ok()?.content else { return None };
    let is_valid = datagram.protocol == protocol::UDP
        && datagram.fragment.is_none()
        && datagram.payload_offset <= MAX_IP_HEADERS_LENGTH
        && !datagram.extensions.iter_protocols().any(|kind| matches!(kind, IPV6_FRAGMENT | IPV6_AUTHENTICATION));
    let payload = is_valid.then(|| complete_checksum(&datagram))??;
    let mut headers = vec![0; HEADER_LENGTH];
    headers[0] = virtio_header[0] & virtio::HAD_VLAN_TAG;
    headers.extend(&frame[..ETHERNET_HEADER_LENGTH + datagram.payload_offset]);
    let ip_offset = HEADER_LENGTH + ETHERNET_HEADER_LENGTH;
    if datagram.is_ipv6 {
        append_fragment_header(&mut headers, ip_offset);
    }
    let headers_length = headers.len() - ip_offset;
    let mtu = mtu.filter(|_| !datagram.is_ipv6).unwrap_or(MAX_PACKET_LENGTH);
    let fragment_size = (mtu.clamp(MIN_IPV4_MTU, MAX_PACKET_LENGTH) - headers_length) & !7;
    let create_fragment = |(index, data): (usize, &[u8])| {
        let (mut fragment, start) = ([&headers, data].concat(), index * fragment_size);
        let (header, has_more) = (&mut fragment[ip_offset..headers.len()], start + data.len() < payload.len());
        let (start, length) = (start.az::<u16>(), headers_length + data.len());
        if datagram.is_ipv6 {
            write_u16(header, 4, (length - IPV6_HEADER_LENGTH).az::<u16>());
            write_u16(header, headers_length - IPV6_FRAGMENT_HEADER_LENGTH + 2, start | u16::from(has_more));
        } else {
            write_u16(header, 2, length.az::<u16>());
            write_u16(header, 6, (start / 8) | if has_more { IPV4_MORE_FRAGMENTS } else { 0 });
            write_u16(header, 10, 0);
            write_u16(header, 10, Sum16BitWords::new().add_slice(header).ones_complement().to_be());
        }
        fragment
    };
    Some(payload.chunks(fragment_size).enumerate().map(create_fragment).collect())
}

/// Returns the UDP header and data with a new checksum, as the kernel computes one for this offload.
fn complete_checksum(datagram: &Datagram<'_>) -> Option<Vec<u8>> {
    let length = read_u16(datagram.payload.first_chunk::<8>()?, 4);
    let mut payload = (usize::from(length) == datagram.payload.len()).then(|| datagram.payload.to_vec())?;
    write_u16(&mut payload, UDP_CHECKSUM_OFFSET, 0);
    let sum = Sum16BitWords::new()
        .add_slice(datagram.addresses.map(u128::to_be_bytes).as_flattened())
        .add_2bytes([0, protocol::UDP])
        .add_2bytes(length.to_be_bytes())
        .add_slice(&payload);
    write_u16(&mut payload, UDP_CHECKSUM_OFFSET, sum.to_ones_complement_with_no_zero().to_be());
    Some(payload)
}

/// `headers` ends with an IPv6 header at `ip_offset` and its extension headers, whose lengths are in units of 8 bytes.
fn append_fragment_header(headers: &mut Vec<u8>, ip_offset: usize) {
    let (mut next_header_index, mut end) = (ip_offset + 6, ip_offset + IPV6_HEADER_LENGTH);
    while end < headers.len() {
        (next_header_index, end) = (end, end + (usize::from(headers[end + 1]) + 1) * 8);
    }
    headers[next_header_index] = IPV6_FRAGMENT;
    headers.extend([protocol::UDP, 0, 0, 0]);
    headers.extend(rand::random::<u32>().to_be_bytes());
}
