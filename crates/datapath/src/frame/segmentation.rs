//! Segments offloaded TCP and UDP frames, also inside a tunnel such as VXLAN, Geneve, GRE or IP in IP.
//!
//! A virtio header cannot describe a tunnel. A packet socket reports such a frame as plain TCP or UDP, and the kernel
//! then refuses to transmit it, because the outer protocol is another. The innermost checksum stays deferred.

use az::Az;
use epochwall_policy::{Direction, protocol};
use etherparse::checksum::Sum16BitWords;

use super::network::{Datagram, parse_ipv4, parse_ipv6};
use super::virtio::{self, Segmentation};
use super::{Content, ETHERNET_HEADER_LENGTH, parse_frame, read_u16, read_u32};
use crate::flow::tcp_flag::FIN;

const IPV4_IN_IP: u8 = 4;
const IPV6_IN_IP: u8 = 41;
const GRE: u8 = 47;
const GRE_HAS_CHECKSUM: u8 = 0x80;
const UDP_HEADER_LENGTH: usize = 8;
const TCP_PUSH: u8 = 0x08;
const TCP_CONGESTION_WINDOW_REDUCED: u8 = 0x80;
/// Bounds the work that a guest can ask for. 64 KiB in TCP's default segments of 536 bytes makes 123.
const MAX_SEGMENTS: usize = 256;
/// Bounds the search for the inner IP header. A Geneve header with every option has 260 bytes.
const MAX_CHECKSUM_START: usize = 512;

/// Whether an outer packet of `protocol` can carry an offloaded inner one.
#[inline(always)]
pub(super) fn is_tunnel_protocol(protocol: u8) -> bool {
    matches!(protocol, protocol::UDP | GRE | IPV4_IN_IP | IPV6_IN_IP)
}

pub(crate) struct OffloadedFrame<'a> {
    /// Without the virtio header.
    bytes: &'a [u8],
    outer: Datagram<'a>,
    segmentation: Segmentation,
}

impl<'a> OffloadedFrame<'a> {
    /// `message` starts with a virtio header. Returns `None` unless that asks for segmentation.
    #[inline]
    pub fn parse(message: &'a [u8]) -> Option<Self> {
        let (header, bytes) = message.split_first_chunk()?;
        let segmentation = virtio::parse_segmentation(header)?;
        let Content::Ip(outer) = parse_frame(bytes, Direction::Ingress, None).ok()?.content else { return None };
        Some(Self { bytes, outer, segmentation })
    }

    pub fn is_tunnel(&self) -> bool {
        self.segmentation.checksum_start > ETHERNET_HEADER_LENGTH + self.outer.payload_offset
    }

    /// Whether the virtio header describes the outer packet.
    fn is_plain(&self) -> bool {
        let Segmentation { protocol, checksum_start, segment_size } = self.segmentation;
        checksum_start == ETHERNET_HEADER_LENGTH + self.outer.payload_offset
            && protocol == self.outer.protocol
            && segment_size > 0
    }

    pub fn is_plain_tcp(&self, is_ipv6: bool) -> bool {
        self.is_plain() && self.outer.protocol == protocol::TCP && self.outer.is_ipv6 == is_ipv6
    }

    /// Returns the packets back to back, each with a virtio header, and the length of each but the last. Returns
    /// `None` if the frame has no valid inner headers, or more than [`MAX_SEGMENTS`] packets.
    ///
    /// Every packet has the addresses, protocol and ports that the filter read in the frame.
    pub fn create_segments(&self) -> Option<(Vec<u8>, usize)> {
        let Segmentation { protocol, segment_size, checksum_start } = self.segmentation;
        let (inner_offset, inner) =
            if self.is_plain() { (ETHERNET_HEADER_LENGTH, self.outer) } else { self.find_inner_datagram()? };
        let (transport_length, checksum_offset) = match protocol {
            protocol::TCP => (Some(usize::from(inner.payload.get(12)? >> 4) * 4).filter(|&length| length >= 20)?, 16),
            _ => (UDP_HEADER_LENGTH, 6),
        };
        let payload = inner.payload.get(transport_length..)?;
        if payload.is_empty() || payload.len() > MAX_SEGMENTS * segment_size {
            return None;
        }
        let headers = &self.bytes[..checksum_start + transport_length];
        let virtio_header = virtio::create_checksum_header(checksum_start.az::<u16>(), checksum_offset.az::<u16>());
        let (prefix_length, segment_count) =
            (virtio_header.len() + headers.len(), payload.len().div_ceil(segment_size));
        let mut output = Vec::with_capacity(payload.len() + segment_count * prefix_length);
        for (index, data) in payload.chunks(segment_size).enumerate() {
            output.extend(virtio_header);
            let start = output.len();
            output.extend(headers);
            output.extend(data);
            let frame = &mut output[start..];
            let transport = &mut frame[checksum_start..];
            if protocol == protocol::TCP {
                update_tcp_header(transport, index * segment_size, index + 1 == segment_count);
            } else {
                write_u16(transport, 4, transport.len().az::<u16>());
            }
            // The field of a deferred checksum holds the sum of the pseudo-header, which includes the length.
            let length_change = [!inner.payload.len().az::<u16>(), transport.len().az::<u16>()].map(u16::to_be_bytes);
            let pseudo_header_sum = Sum16BitWords::new()
                .add_slice(&transport[checksum_offset..][..2])
                .add_slice(length_change.as_flattened());
            write_u16(transport, checksum_offset, !pseudo_header_sum.ones_complement().to_be());
            update_ip_header(&mut frame[inner_offset..], &inner, index);
            if self.is_tunnel() {
                self.update_tunnel_header(frame, pseudo_header_sum.ones_complement());
                update_ip_header(&mut frame[ETHERNET_HEADER_LENGTH..], &self.outer, index);
            }
        }
        Some((output, prefix_length + segment_size))
    }

    /// Returns the offset and content of the IP packet whose payload runs from the deferred checksum's start to the end
    /// of the outer packet. Searching for it needs no knowledge of the headers before it.
    fn find_inner_datagram(&self) -> Option<(usize, Datagram<'a>)> {
        let Segmentation { protocol, checksum_start, .. } = self.segmentation;
        let tunnel_offset = ETHERNET_HEADER_LENGTH + self.outer.payload_offset;
        let end = tunnel_offset + self.outer.payload.len();
        let tunnel_header_length = match self.outer.protocol {
            protocol::UDP => UDP_HEADER_LENGTH,
            GRE if self.outer.payload.first()? & GRE_HAS_CHECKSUM != 0 => 8,
            GRE => 4,
            IPV4_IN_IP | IPV6_IN_IP => 0,
            _ => return None,
        };
        if checksum_start > MAX_CHECKSUM_START.min(end) {
            return None;
        }
        // Checksums add 16-bit words, so every header has an even offset.
        (tunnel_offset + tunnel_header_length..checksum_start).step_by(2).find_map(|offset| {
            let bytes = &self.bytes[offset..end];
            let inner = parse_ipv4(bytes, false).or_else(|_| parse_ipv6(bytes, false)).ok()?;
            let is_match = inner.protocol == protocol
                && inner.fragment.is_none()
                && offset + inner.payload_offset == checksum_start
                && checksum_start + inner.payload.len() == end;
            is_match.then_some((offset, inner))
        })
    }

    /// Writes the outer UDP or GRE header's length and checksum. `inner_sum` is what the bytes from the deferred
    /// checksum's start will add up to once it is written, in the byte order of the frame.
    fn update_tunnel_header(&self, frame: &mut [u8], inner_sum: u16) {
        let tunnel_offset = ETHERNET_HEADER_LENGTH + self.outer.payload_offset;
        let length = (frame.len() - tunnel_offset).az::<u16>();
        let headers = &mut frame[tunnel_offset..self.segmentation.checksum_start];
        let mut sum = Sum16BitWords::new().add_2bytes(inner_sum.to_ne_bytes());
        let checksum_offset = match self.outer.protocol {
            protocol::UDP => {
                write_u16(headers, 4, length);
                if read_u16(headers, 6) == 0 {
                    return;
                }
                let addresses = self.outer.addresses.map(u128::to_be_bytes);
                sum = sum
                    .add_slice(addresses.as_flattened())
                    .add_2bytes([0, protocol::UDP])
                    .add_2bytes(length.to_be_bytes());
                6
            }
            GRE if headers[0] & GRE_HAS_CHECKSUM != 0 => 4,
            _ => return,
        };
        write_u16(headers, checksum_offset, 0);
        write_u16(headers, checksum_offset, sum.add_slice(headers).to_ones_complement_with_no_zero().to_be());
    }
}

/// `payload_offset` is the position of the segment's data in the frame's.
fn update_tcp_header(header: &mut [u8], payload_offset: usize, is_last: bool) {
    let sequence = read_u32(header, 4).wrapping_add(payload_offset.az::<u32>());
    header[4..8].copy_from_slice(&sequence.to_be_bytes());
    if payload_offset > 0 {
        header[13] &= !TCP_CONGESTION_WINDOW_REDUCED;
    }
    if !is_last {
        header[13] &= !(FIN | TCP_PUSH);
    }
}

/// `packet` is segment `segment_index` of `datagram`.
fn update_ip_header(packet: &mut [u8], datagram: &Datagram<'_>, segment_index: usize) {
    let length = packet.len();
    if datagram.is_ipv6 {
        write_u16(packet, 4, (length - 40).az::<u16>());
        return;
    }
    let header = &mut packet[..datagram.payload_offset];
    write_u16(header, 2, length.az::<u16>());
    write_u16(header, 4, read_u16(header, 4).wrapping_add(segment_index.az::<u16>()));
    write_u16(header, 10, 0);
    write_u16(header, 10, Sum16BitWords::new().add_slice(header).ones_complement().to_be());
}

pub(super) fn write_u16(bytes: &mut [u8], offset: usize, value: u16) {
    bytes[offset..offset + 2].copy_from_slice(&value.to_be_bytes());
}
