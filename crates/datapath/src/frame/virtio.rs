//! The `virtio_net_hdr` that precedes each frame of a real port. It is forwarded unchanged, with the frame.

use epochwall_policy::{Direction, protocol};
use etherparse::checksum::Sum16BitWords;

use super::control::IGMP;
use super::segmentation::is_tunnel_protocol;
use super::{Content, Datagram, ETHERNET_HEADER_LENGTH, parse_frame, read_array};
use crate::DropReason;
use crate::flow::tcp_flag::ACK;

pub(crate) const HEADER_LENGTH: usize = 10;
pub(crate) const NEEDS_CHECKSUM: u8 = 0x01;
/// Not a virtio flag. A port sets it when the kernel reports that it has removed a VLAN tag from the frame.
pub(crate) const HAD_VLAN_TAG: u8 = 0x80;
/// The kinds of segmentation, in the header's second byte.
pub(crate) const NO_SEGMENTATION: u8 = 0;
pub(crate) const TCP_IPV4: u8 = 1;
pub(crate) const UDP_FRAGMENTS: u8 = 3;
pub(crate) const TCP_IPV6: u8 = 4;
pub(crate) const UDP_SEGMENTS: u8 = 5;
/// Not a virtio kind. A port sets it on a frame that it must fragment before the filter, and never transmits it.
pub(crate) const NEEDS_FRAGMENTATION: u8 = 0x7f;
pub(crate) const ECN: u8 = 0x80;
/// The most packets that one frame may stand for: 64 KiB in segments of 64 bytes. The kernel segments a frame within
/// the worker's system call.
pub(crate) const MAX_FRAME_SEGMENTS: usize = epochwall_flow_cache_program::MAX_FRAME_SEGMENTS as usize;
/// The offsets of the checksum in each protocol's header.
const TCP_CHECKSUM_OFFSET: usize = 16;
const UDP_CHECKSUM_OFFSET: usize = 6;
const ICMP_CHECKSUM_OFFSET: usize = 2;

/// A frame that stands for several packets, and has a deferred checksum.
#[derive(Clone, Copy)]
pub(super) struct Segmentation {
    /// TCP or UDP.
    pub protocol: u8,
    /// The payload bytes of each packet.
    pub segment_size: usize,
    /// The offset of the header of `protocol` in the frame.
    pub checksum_start: usize,
}

#[inline(always)]
fn read_field(header: &[u8; HEADER_LENGTH], offset: usize) -> usize {
    u16::from_ne_bytes(read_array(header, offset)).into()
}

#[inline(always)]
pub(super) fn parse_segmentation(header: &[u8; HEADER_LENGTH]) -> Option<Segmentation> {
    let protocol = match header[1] & !ECN {
        TCP_IPV4 | TCP_IPV6 => protocol::TCP,
        UDP_SEGMENTS => protocol::UDP,
        _ => return None,
    };
    let (segment_size, checksum_start) = (read_field(header, 4), read_field(header, 6));
    (header[0] & NEEDS_CHECKSUM != 0).then_some(Segmentation { protocol, segment_size, checksum_start })
}

/// Whether `message` stands for several packets, but has no deferred checksum. A NIC's driver has merged such a frame.
#[inline(always)]
pub(crate) fn is_merged_frame(message: &[u8]) -> bool {
    matches!(*message, [flags, kind, ..] if flags & NEEDS_CHECKSUM == 0 && kind != NO_SEGMENTATION)
}

/// Returns a [merged](is_merged_frame) `message` with a deferred checksum, as a sender would have given it to its NIC.
pub(crate) fn defer_merged_checksum(message: &[u8]) -> Option<Vec<u8>> {
    let (header, frame) = message.split_first_chunk::<HEADER_LENGTH>()?;
    let Content::Ip(datagram) = parse_frame(frame, Direction::Ingress, None).ok()?.content else { return None };
    let offset = match datagram.protocol {
        protocol::TCP => TCP_CHECKSUM_OFFSET,
        protocol::UDP => UDP_CHECKSUM_OFFSET,
        _ => return None,
    };
    let start = ETHERNET_HEADER_LENGTH + datagram.payload_offset;
    let pseudo_header_sum = Sum16BitWords::new()
        .add_slice(datagram.addresses.map(u128::to_be_bytes).as_flattened())
        .add_2bytes([0, datagram.protocol])
        .add_2bytes(u16::try_from(datagram.payload.len()).ok()?.to_be_bytes());
    let mut deferred = create_checksum_header(start.try_into().ok()?, offset.try_into().ok()?);
    deferred[1..6].copy_from_slice(&header[1..6]);
    let mut output = [&deferred, frame].concat();
    let field = output.get_mut(HEADER_LENGTH + start + offset..)?.first_chunk_mut()?;
    *field = (!pseudo_header_sum.ones_complement()).to_ne_bytes();
    Some(output)
}

/// Returns the header of one packet whose checksum at `start + offset` is deferred.
pub(super) fn create_checksum_header(start: u16, offset: u16) -> [u8; HEADER_LENGTH] {
    let ([start_0, start_1], [offset_0, offset_1]) = (start.to_ne_bytes(), offset.to_ne_bytes());
    [NEEDS_CHECKSUM, 0, 0, 0, 0, 0, start_0, start_1, offset_0, offset_1]
}

/// Returns where a deferred checksum starts in `message`, a header and a frame, and where it is written. Returns `None`
/// if there is none, or if it is outside the frame.
pub(crate) fn locate_checksum(message: &[u8]) -> Option<[usize; 2]> {
    let header = message.first_chunk().filter(|header| header[0] & NEEDS_CHECKSUM != 0)?;
    let start = HEADER_LENGTH + read_field(header, 6);
    let position = start + read_field(header, 8);
    (position + 2 <= message.len()).then_some([start, position])
}

/// Writes the deferred checksum of one packet, and clears its header.
pub(crate) fn complete_checksum(message: &mut [u8]) -> Option<()> {
    let [start, position] = locate_checksum(message)?;
    let checksum = Sum16BitWords::new().add_slice(&message[start..]).to_ones_complement_with_no_zero();
    message[position..position + 2].copy_from_slice(&checksum.to_ne_bytes());
    message[..HEADER_LENGTH].fill(0);
    Some(())
}

/// Returns an upper bound of the packets that `message`, a header and a frame, stands for. It is at most
/// [`MAX_FRAME_SEGMENTS`], because the filter drops a frame with more.
#[inline(always)]
pub(crate) fn count_segments(message: &[u8]) -> usize {
    match message.first_chunk::<HEADER_LENGTH>() {
        Some(header) if header[1] != NO_SEGMENTATION => {
            message.len().div_ceil(read_field(header, 4).max(1)).min(MAX_FRAME_SEGMENTS)
        }
        _ => 1,
    }
}

/// Whether the offloads of `header`, which [`check_header`] has accepted, change or split the payload of a UDP
/// `datagram`.
pub(crate) fn changes_udp_payload(header: &[u8; HEADER_LENGTH], datagram: &Datagram<'_>) -> bool {
    let checksum_position = ETHERNET_HEADER_LENGTH + datagram.payload_offset + UDP_CHECKSUM_OFFSET;
    header[1] != NO_SEGMENTATION
        || (header[0] & NEEDS_CHECKSUM != 0 && read_field(header, 6) + read_field(header, 8) != checksum_position)
}

/// Offloads are completed after the filter has run, as the sender's header says. This accepts only a header under which
/// every resulting packet has the addresses, protocol, ports and connection flags of `content`.
#[inline(always)]
pub(crate) fn check_header(
    header: &[u8; HEADER_LENGTH],
    content: &Content<'_>,
    frame_length: usize,
) -> Result<(), DropReason> {
    if header[0] & HAD_VLAN_TAG != 0 {
        return Err(DropReason::VlanTag);
    }
    if (header[0] & NEEDS_CHECKSUM) | header[1] == 0 {
        return Ok(());
    }
    let Content::Ip(datagram) = content else { return Err(DropReason::InvalidOffload) };
    let is_valid = datagram.fragment.is_none()
        && (header[0] & NEEDS_CHECKSUM == 0 || is_checksum_valid(header, datagram))
        && (header[1] == NO_SEGMENTATION || is_segmentation_valid(header, datagram, frame_length));
    if is_valid { Ok(()) } else { Err(DropReason::InvalidOffload) }
}

#[inline(always)]
fn is_checksum_valid(header: &[u8; HEADER_LENGTH], datagram: &Datagram<'_>) -> bool {
    let start = read_field(header, 6).checked_sub(ETHERNET_HEADER_LENGTH + datagram.payload_offset);
    // Later positions belong to the inner packets of tunnels.
    start.map(|start| start + read_field(header, 8)).is_some_and(|position| match datagram.protocol {
        protocol::TCP => position >= TCP_CHECKSUM_OFFSET,
        protocol::UDP | protocol::SCTP => position >= UDP_CHECKSUM_OFFSET,
        protocol::ICMP | protocol::ICMPV6 | IGMP => position == ICMP_CHECKSUM_OFFSET,
        _ => true,
    })
}

/// The kernel and a NIC repeat the headers that `header` describes, so those must be the ones that the filter read.
/// UDP fragmentation is never valid: it creates fragments that the filter has not tracked.
#[inline(always)]
fn is_segmentation_valid(header: &[u8; HEADER_LENGTH], datagram: &Datagram<'_>, frame_length: usize) -> bool {
    let transport_offset = ETHERNET_HEADER_LENGTH + datagram.payload_offset;
    let (is_own_protocol, checksum_offset) = match header[1] & !ECN {
        kind @ (TCP_IPV4 | TCP_IPV6) => {
            // Segmentation clears FIN and PSH, so a frame without ACK could yield segments without any flag.
            let has_ack = datagram.payload.get(13).is_some_and(|flags| flags & ACK != 0);
            let is_own_family = datagram.is_ipv6 == (kind == TCP_IPV6);
            (datagram.protocol == protocol::TCP && is_own_family && has_ack, TCP_CHECKSUM_OFFSET)
        }
        UDP_SEGMENTS => (datagram.protocol == protocol::UDP, UDP_CHECKSUM_OFFSET),
        _ => return false,
    };
    // The kernel also segments any bytes after the IP packet.
    if frame_length - transport_offset > MAX_FRAME_SEGMENTS * read_field(header, 4) {
        return false;
    }
    match (header[0] & NEEDS_CHECKSUM != 0).then(|| read_field(header, 6)) {
        // A NIC that has merged segments may report their checksums as verified.
        None => is_own_protocol,
        Some(start) if start == transport_offset => is_own_protocol && read_field(header, 8) == checksum_offset,
        // The port segments this frame itself.
        Some(_) => is_tunnel_protocol(datagram.protocol),
    }
}
