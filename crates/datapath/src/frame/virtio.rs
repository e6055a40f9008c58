//! The `virtio_net_hdr` that precedes each frame of a real port. It is forwarded unchanged, with the frame.

use epochwall_policy::protocol;

use super::{Content, ETHERNET_HEADER_LENGTH, read_array};
use crate::DropReason;

pub(crate) const HEADER_LENGTH: usize = 10;
const NEEDS_CHECKSUM: u8 = 0x01;
/// Not a virtio flag. A port sets it when the kernel reports that it has removed a VLAN tag from the frame.
pub(crate) const HAD_VLAN_TAG: u8 = 0x80;

/// The kernel writes a deferred checksum after the filter has run, wherever the guest's header says. This refuses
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
    let [start, offset] = [6, 8].map(|index| usize::from(u16::from_ne_bytes(read_array(header, index))));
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
