//! The `virtio_net_hdr` that precedes each frame of a real port. It is forwarded unchanged, with the frame.

use epochwall_policy::protocol;
use etherparse::checksum::Sum16BitWords;

use super::{Content, ETHERNET_HEADER_LENGTH, read_array};
use crate::DropReason;

pub(crate) const HEADER_LENGTH: usize = 10;
pub(crate) const NEEDS_CHECKSUM: u8 = 0x01;
/// Not a virtio flag. A port sets it when the kernel reports that it has removed a VLAN tag from the frame.
pub(crate) const HAD_VLAN_TAG: u8 = 0x80;
/// The kinds of segmentation, in the header's second byte.
pub(crate) const NO_SEGMENTATION: u8 = 0;
pub(crate) const TCP_IPV4: u8 = 1;
pub(crate) const TCP_IPV6: u8 = 4;
const UDP_SEGMENTS: u8 = 5;
pub(crate) const ECN: u8 = 0x80;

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

/// A deferred checksum is written after the filter has run, wherever the guest's header says. This refuses
/// a position that could change an address, a port or a flag.
#[inline(always)]
pub(crate) fn check_header(header: &[u8; HEADER_LENGTH], content: &Content<'_>) -> Result<(), DropReason> {
    if header[0] & HAD_VLAN_TAG != 0 {
        return Err(DropReason::VlanTag);
    }
    if header[0] & NEEDS_CHECKSUM == 0 {
        return Ok(());
    }
    let Content::Ip(datagram) = content else { return Err(DropReason::InvalidOffload) };
    let [start, offset] = [6, 8].map(|index| read_field(header, index));
    let position = (start + offset).checked_sub(ETHERNET_HEADER_LENGTH + datagram.payload_offset);
    // Later positions belong to the inner packets of tunnels.
    let is_harmless = position.is_some_and(|position| match datagram.protocol {
        protocol::TCP => position >= 16,
        protocol::UDP | protocol::SCTP => position >= 6,
        protocol::ICMP | protocol::ICMPV6 => position == 2,
        _ => true,
    });
    if is_harmless && datagram.fragment.is_none() { Ok(()) } else { Err(DropReason::InvalidOffload) }
}
