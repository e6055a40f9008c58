//! Chooses packets whose verdict depends on the rules alone: no control protocol, no reply, no ICMP error.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{Direction, PacketHeader, PortRange, Rule, protocol};
use rand::Rng;

use crate::probe::create_tcp_header;
use crate::workload::{ICMP_ECHO_REQUEST, ICMPV6_ECHO_REQUEST};

const DHCP_PORTS: [u16; 4] = [67, 68, 546, 547];

#[derive(Clone, Copy, Debug)]
pub struct Packet {
    pub direction: Direction,
    pub header: PacketHeader,
}

impl Packet {
    /// For probes that only read a gate's state.
    pub fn create_default() -> Self {
        Self {
            direction: Direction::Ingress,
            header: create_tcp_header(([192, 0, 2, 1], 49_152), ([10, 0, 0, 1], 443)),
        }
    }

    /// Returns a packet that matches `rule`, unless the rule matches only packets with special handling.
    pub fn generate_match(random: &mut impl Rng, rule: &Rule) -> Option<Self> {
        let number = rule.protocol.unwrap_or(protocol::TCP);
        let is_ipv6 = rule.is_ipv6().unwrap_or(number == protocol::ICMPV6);
        let (source_port, destination_port) = match number {
            protocol::TCP | protocol::UDP => {
                (choose_port(random, rule.source_ports), choose_port(random, rule.destination_ports))
            }
            protocol::ICMP if !is_ipv6 => (ICMP_ECHO_REQUEST, 0),
            protocol::ICMPV6 if is_ipv6 => (ICMPV6_ECHO_REQUEST, 0),
            _ => return None,
        };
        let source = choose_address(random, rule.source, is_ipv6);
        let destination = choose_address(random, rule.destination, is_ipv6);
        let header = PacketHeader { source, destination, protocol: number, source_port, destination_port };
        let is_dhcp =
            number == protocol::UDP && [source_port, destination_port].iter().any(|port| DHCP_PORTS.contains(port));
        (!is_dhcp && rule.matches(rule.direction, &header)).then_some(Self { direction: rule.direction, header })
    }
}

fn choose_port(random: &mut impl Rng, range: PortRange) -> u16 {
    random.random_range(range.first.max(1).min(range.last)..=range.last)
}

fn choose_address(random: &mut impl Rng, prefix: Option<IpNet>, is_ipv6: bool) -> IpAddr {
    let private_prefix = match is_ipv6 {
        true => IpNet::new_assert(Ipv6Addr::new(0xfd00, 0, 0, 0, 0, 0, 0, 0).into(), 8),
        false => IpNet::new_assert(Ipv4Addr::new(10, 0, 0, 0).into(), 8),
    };
    match prefix.filter(|prefix| prefix.prefix_len() > 0).unwrap_or(private_prefix) {
        IpNet::V4(prefix) => (prefix.network() | Ipv4Addr::from_bits(random.random()) & prefix.hostmask()).into(),
        IpNet::V6(prefix) => (prefix.network() | Ipv6Addr::from_bits(random.random()) & prefix.hostmask()).into(),
    }
}
