//! Reads the frames that a cache can hold: unfragmented TCP and UDP without IP options or extension headers.

use crate::tcp_flag::FIN;
use crate::{EGRESS, TCP, UDP};

/// The Ethernet, IPv6 and TCP headers.
pub const HEADER_CAPACITY: usize = 74;
const ETHERNET_HEADER_LENGTH: u32 = 14;
const IPV4_TRANSPORT_OFFSET: usize = 34;
const IPV6_TRANSPORT_OFFSET: usize = 54;
/// Only a frame of at most this length may have bytes after its packet.
const MAX_PADDED_LENGTH: u32 = 60;

/// The first bytes of a frame, followed by zeros. The padding aligns the IP header, as the verifier requires.
#[repr(C, align(8))]
pub struct Headers {
    padding: [u8; 2],
    pub bytes: [u8; HEADER_CAPACITY],
}

/// Everything in a frame on which the agent's verdict depends, apart from its direction, TCP flags and offloads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Key {
    /// The low and the high half of the VM's address, and of the remote one.
    pub addresses: [u64; 4],
    /// From the lowest bit: the VM's MAC address (48 bits), the protocol (8), and whether the packet is IPv6.
    pub link: u64,
    /// The VM's port in the low half, and the remote one.
    pub ports: u32,
}

#[derive(Clone, Copy, Debug)]
pub struct Packet {
    pub key: Key,
    pub transport_offset: u32,
    /// The fields from here on are zero for UDP.
    pub tcp_flags: u8,
    /// The sequence number of an ingress segment, or the acknowledgement number of an egress one.
    pub remote_sequence: u32,
    pub local_sequence: u32,
    /// The sequence numbers that the segment's data and FIN occupy.
    pub sequence_length: u16,
}

impl Key {
    pub fn get_mac(&self) -> [u8; 6] {
        let [mac @ .., _, _] = self.link.to_le_bytes();
        mac
    }

    #[inline(always)]
    pub fn get_protocol(&self) -> u8 {
        (self.link >> 48) as u8
    }

    #[inline(always)]
    pub fn is_ipv6(&self) -> bool {
        self.link >> 56 != 0
    }
}

impl Headers {
    pub const EMPTY: Self = Self { padding: [0; 2], bytes: [0; HEADER_CAPACITY] };

    pub fn from_frame(frame: &[u8]) -> Self {
        let (mut headers, length) = (Self::EMPTY, frame.len().min(HEADER_CAPACITY));
        headers.bytes[..length].copy_from_slice(&frame[..length]);
        headers
    }

    #[inline(always)]
    fn read_u16(&self, offset: usize) -> u16 {
        u16::from_be_bytes([self.bytes[offset], self.bytes[offset + 1]])
    }

    #[inline(always)]
    fn read_u32(&self, offset: usize) -> u32 {
        let bytes = &self.bytes;
        u32::from_be_bytes([bytes[offset], bytes[offset + 1], bytes[offset + 2], bytes[offset + 3]])
    }

    #[inline(always)]
    fn read_ipv6_address(&self, offset: usize) -> [u64; 2] {
        let read_half = |offset| u64::from(self.read_u32(offset)) << 32 | u64::from(self.read_u32(offset + 4));
        [read_half(offset + 8), read_half(offset)]
    }

    #[inline(always)]
    fn read_mac(&self, offset: usize) -> u64 {
        u64::from(self.read_u16(offset).swap_bytes())
            | u64::from(self.read_u16(offset + 2).swap_bytes()) << 16
            | u64::from(self.read_u16(offset + 4).swap_bytes()) << 32
    }
}

/// Returns `None` for any other frame, whether or not it is valid.
#[inline(always)]
pub fn parse_packet(headers: &Headers, frame_length: u32, direction: usize) -> Option<Packet> {
    const DO_NOT_FRAGMENT: u16 = 0x4000;
    match headers.read_u16(12) {
        0x0800 if headers.bytes[14] == 0x45 && headers.read_u16(20) & !DO_NOT_FRAGMENT == 0 => {
            let addresses = [[headers.read_u32(26).into(), 0], [headers.read_u32(30).into(), 0]];
            let ends = [ETHERNET_HEADER_LENGTH + u32::from(headers.read_u16(16)), frame_length];
            parse_transport::<IPV4_TRANSPORT_OFFSET>(headers, addresses, headers.bytes[23], ends, direction)
        }
        0x86dd if headers.bytes[14] >> 4 == 6 => {
            let addresses = [headers.read_ipv6_address(22), headers.read_ipv6_address(38)];
            let ends = [IPV6_TRANSPORT_OFFSET as u32 + u32::from(headers.read_u16(18)), frame_length];
            parse_transport::<IPV6_TRANSPORT_OFFSET>(headers, addresses, headers.bytes[20], ends, direction)
        }
        _ => None,
    }
}

#[inline(always)]
fn parse_transport<const OFFSET: usize>(
    headers: &Headers,
    [source, destination]: [[u64; 2]; 2],
    protocol: u8,
    [packet_end, frame_length]: [u32; 2],
    direction: usize,
) -> Option<Packet> {
    if packet_end != frame_length && !(packet_end < frame_length && frame_length <= MAX_PADDED_LENGTH) {
        return None;
    }
    let length = packet_end.checked_sub(OFFSET as u32)?;
    let (tcp_flags, sequence, acknowledgement, sequence_length) = match protocol {
        TCP if headers.bytes[OFFSET + 12] >= 0x50 => {
            let data_length = length.checked_sub(u32::from(headers.bytes[OFFSET + 12] >> 4) * 4)?;
            let flags = headers.bytes[OFFSET + 13] & 0x3f;
            let sequence_length = (data_length + u32::from(flags & FIN)) as u16;
            (flags, headers.read_u32(OFFSET + 4), headers.read_u32(OFFSET + 8), sequence_length)
        }
        UDP if length >= 8 && u32::from(headers.read_u16(OFFSET + 4)) == length => (0, 0, 0, 0),
        _ => return None,
    };
    let source = (source, headers.read_u16(OFFSET), headers.read_mac(6), sequence);
    let destination = (destination, headers.read_u16(OFFSET + 2), headers.read_mac(0), acknowledgement);
    let ((local, local_port, mac, local_sequence), (remote, remote_port, _, remote_sequence)) =
        if direction == EGRESS { (source, destination) } else { (destination, source) };
    let key = Key {
        addresses: [local[0], local[1], remote[0], remote[1]],
        link: mac | u64::from(protocol) << 48 | u64::from(OFFSET == IPV6_TRANSPORT_OFFSET) << 56,
        ports: u32::from(local_port) | u32::from(remote_port) << 16,
    };
    Some(Packet { key, transport_offset: OFFSET as u32, tcp_flags, remote_sequence, local_sequence, sequence_length })
}
