//! The packets that probes carry.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use epochwall_policy::{Direction, protocol};
use etherparse::PacketBuilder;
use serde::{Deserialize, Serialize};

/// The destination port of tracked connections, which the VM opens. No rule matches their replies.
pub const CONNECTION_PORT: u16 = 31_000;
/// Source ports start here and destination ports end before it, so no first packet is the reply to another.
pub const FIRST_SOURCE_PORT: u16 = 32_768;

/// The number of addresses that sets, groups and the peers of tracked connections draw from.
pub const MEMBER_ADDRESS_COUNT: u32 = 16;

const VM_IPV4_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 5);
const VM_IPV6_ADDRESS: Ipv6Addr = Ipv6Addr::new(0xfd00, 0, 0, 0, 0, 0, 0, 5);

pub fn get_member_address(index: u32) -> IpAddr {
    Ipv4Addr::from_bits(Ipv4Addr::new(172, 16, 0, 1).to_bits() + index).into()
}

/// The first packet of a TCP or UDP connection between the VM and `peer`, or the reply to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Packet {
    /// Of the first packet, like the ports.
    pub direction: Direction,
    pub protocol: u8,
    pub peer: IpAddr,
    pub source_port: u16,
    pub destination_port: u16,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_reply: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_on_second_nic: bool,
}

impl Packet {
    /// Returns the first packet of a VM's tracked connection number `index`.
    pub fn create_connection(index: u32) -> Self {
        Self {
            direction: Direction::Egress,
            protocol: if index.is_multiple_of(2) { protocol::TCP } else { protocol::UDP },
            peer: get_member_address((index / 2 + (index >> 14)) % MEMBER_ADDRESS_COUNT),
            source_port: FIRST_SOURCE_PORT + (index % (1 << 14)) as u16,
            destination_port: CONNECTION_PORT,
            is_reply: false,
            is_on_second_nic: false,
        }
    }

    /// Returns whether this is the first packet of a tracked connection.
    pub fn opens_connection(&self) -> bool {
        self.destination_port == CONNECTION_PORT && !self.is_reply
    }

    /// Returns the first packet that has the direction and the header of this packet.
    pub fn to_first_packet(self) -> Self {
        if self.is_reply { self.to_reverse_flow() } else { self }
    }

    /// Returns the first packet of the flow with the same addresses and ports that the other side opens.
    pub fn to_reverse_flow(self) -> Self {
        let direction = if self.direction == Direction::Ingress { Direction::Egress } else { Direction::Ingress };
        Self {
            direction,
            source_port: self.destination_port,
            destination_port: self.source_port,
            is_reply: false,
            ..self
        }
    }

    /// Returns the source and destination of the first packet.
    pub fn get_addresses(&self) -> (IpAddr, IpAddr) {
        let vm_address = if self.peer.is_ipv4() { VM_IPV4_ADDRESS.into() } else { VM_IPV6_ADDRESS.into() };
        match self.direction {
            Direction::Ingress => (self.peer, vm_address),
            Direction::Egress => (vm_address, self.peer),
        }
    }

    /// Returns the Ethernet frame and the direction in which it travels.
    pub fn build_frame(&self) -> (Direction, Vec<u8>) {
        self.build_frame_in_phase(false)
    }

    /// Returns the frame of a TCP segment after the handshake.
    pub fn build_acknowledgement(&self) -> Vec<u8> {
        self.build_frame_in_phase(true).1
    }

    fn build_frame_in_phase(&self, is_established: bool) -> (Direction, Vec<u8>) {
        let (mut addresses, mut ports) = (self.get_addresses(), (self.source_port, self.destination_port));
        let mut direction = self.direction;
        if self.is_reply {
            addresses = (addresses.1, addresses.0);
            ports = (ports.1, ports.0);
            direction = if direction == Direction::Ingress { Direction::Egress } else { Direction::Ingress };
        }
        let ethernet = PacketBuilder::ethernet2([2, 0, 0, 0, 0, 1], [2, 0, 0, 0, 0, 2]);
        let ip = match addresses {
            (IpAddr::V4(source), IpAddr::V4(destination)) => ethernet.ipv4(source.octets(), destination.octets(), 64),
            (IpAddr::V6(source), IpAddr::V6(destination)) => ethernet.ipv6(source.octets(), destination.octets(), 64),
            _ => unreachable!("the VM's address has the family of the peer's"),
        };
        let mut frame = Vec::new();
        let result = match (self.protocol, self.is_reply) {
            (protocol::TCP, _) if is_established => ip.tcp(ports.0, ports.1, 2, u16::MAX).ack(2).write(&mut frame, &[]),
            (protocol::TCP, false) => ip.tcp(ports.0, ports.1, 1, u16::MAX).syn().write(&mut frame, &[]),
            (protocol::TCP, true) => ip.tcp(ports.0, ports.1, 1, u16::MAX).syn().ack(2).write(&mut frame, &[]),
            _ => ip.udp(ports.0, ports.1).write(&mut frame, &[]),
        };
        result.expect("a frame without a payload is valid");
        (direction, frame)
    }
}
