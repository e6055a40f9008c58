//! Builds frames byte by byte, so that tests can also build invalid ones.

use std::net::IpAddr;

use az::Az;
use epochwall_policy::{Direction, protocol};

use crate::flow::reverse_direction;

pub const VM_MAC: [u8; 6] = [0x52, 0x54, 0, 0x12, 0x34, 0x56];
/// The VM's address and a remote address, for each family.
pub const FAMILIES: [[&str; 2]; 2] = [["10.0.0.5", "203.0.113.9"], ["2001:db8::5", "2001:db8:1::9"]];

pub fn get_octets(address: &str) -> Vec<u8> {
    match address.parse().unwrap() {
        IpAddr::V4(address) => address.octets().to_vec(),
        IpAddr::V6(address) => address.octets().to_vec(),
    }
}

pub fn build_ethernet(ether_type: u16, payload: &[u8]) -> Vec<u8> {
    [&VM_MAC[..], &VM_MAC, &ether_type.to_be_bytes(), payload].concat()
}

/// An IP packet with its direction.
#[derive(Clone, Debug)]
pub struct Packet {
    pub direction: Direction,
    pub source: &'static str,
    pub destination: &'static str,
    pub protocol: u8,
    pub hop_limit: u8,
    pub ipv4_options: Vec<u8>,
    /// The IPv4 identification, flags and fragment offset.
    pub ipv4_fragment: [u8; 4],
    pub payload: Vec<u8>,
}

impl Packet {
    pub fn new([local, remote]: [&'static str; 2], direction: Direction, protocol: u8, payload: &[u8]) -> Self {
        let (source, destination) = if direction == Direction::Egress { (local, remote) } else { (remote, local) };
        let payload = payload.to_vec();
        Self {
            direction,
            source,
            destination,
            protocol,
            hop_limit: 255,
            ipv4_options: vec![],
            ipv4_fragment: [0; 4],
            payload,
        }
    }

    pub fn create_udp(ends: [&'static str; 2], direction: Direction, ports: [u16; 2], data_length: u16) -> Self {
        let header = [ports[0], ports[1], 8 + data_length, 0].map(u16::to_be_bytes).concat();
        Self::new(ends, direction, protocol::UDP, &[header, vec![0; data_length.into()]].concat())
    }

    pub fn create_tcp(ends: [&'static str; 2], direction: Direction, ports: [u16; 2], flags: u8) -> Self {
        let header = [ports[0], ports[1], 0, 1000, 0, 1000, 0x5000 | u16::from(flags), 512, 0, 0];
        Self::new(ends, direction, protocol::TCP, &header.map(u16::to_be_bytes).concat())
    }

    /// `body` starts after the checksum.
    pub fn create_icmp(ends: [&'static str; 2], direction: Direction, icmp_type: u8, body: &[u8]) -> Self {
        let protocol = if ends[0].contains(':') { protocol::ICMPV6 } else { protocol::ICMP };
        Self::new(ends, direction, protocol, &[&[icmp_type, 0, 0, 0], body].concat())
    }

    pub fn is_ipv6(&self) -> bool {
        self.source.contains(':')
    }

    /// Swaps the direction, the addresses and the ports.
    pub fn to_reply(&self) -> Self {
        let mut reply = self.clone();
        (reply.direction, reply.source, reply.destination) =
            (reverse_direction(self.direction), self.destination, self.source);
        reply.payload[..4].rotate_left(2);
        reply
    }

    /// Overwrites part of the payload.
    pub fn with_bytes(&self, offset: usize, bytes: &[u8]) -> Self {
        let mut packet = self.clone();
        packet.payload[offset..offset + bytes.len()].copy_from_slice(bytes);
        packet
    }

    pub fn with_flags(&self, tcp_flags: u8) -> Self {
        self.with_bytes(13, &[tcp_flags])
    }

    /// Prepends an IPv6 extension header. `fields` follow its next-header byte.
    pub fn with_extension(&self, kind: u8, fields: &[u8], length: usize) -> Self {
        let mut header = [&[self.protocol], fields].concat();
        header.resize(length, 0);
        Self { protocol: kind, payload: [header, self.payload.clone()].concat(), ..self.clone() }
    }

    pub fn to_fragment(&self, identification: u16, range: std::ops::Range<usize>) -> Self {
        let (start, has_more) = (range.start.az::<u16>(), u16::from(range.end < self.payload.len()));
        let mut fragment = Self { payload: self.payload[range].to_vec(), ..self.clone() };
        if self.is_ipv6() {
            let fields = [&[0][..], &(start | has_more).to_be_bytes(), &u32::from(identification).to_be_bytes()];
            return fragment.with_extension(44, &fields.concat(), 8);
        }
        fragment.ipv4_fragment =
            (u32::from(identification) << 16 | u32::from(has_more << 13 | start >> 3)).to_be_bytes();
        fragment
    }

    pub fn to_ip_bytes(&self) -> Vec<u8> {
        let header = if self.is_ipv6() {
            [&[0x60, 0, 0, 0][..], &self.payload.len().az::<u16>().to_be_bytes(), &[self.protocol, self.hop_limit]]
                .concat()
        } else {
            let header_length = 20 + self.ipv4_options.len();
            let total_length = (header_length + self.payload.len()).az::<u16>().to_be_bytes();
            let version = 0x40 | (header_length / 4).az::<u8>();
            [&[version, 0][..], &total_length, &self.ipv4_fragment, &[self.hop_limit, self.protocol, 0, 0]].concat()
        };
        [header, get_octets(self.source), get_octets(self.destination), self.ipv4_options.clone(), self.payload.clone()]
            .concat()
    }

    pub fn to_frame(&self) -> Vec<u8> {
        build_ethernet(if self.is_ipv6() { 0x86dd } else { 0x0800 }, &self.to_ip_bytes())
    }
}
