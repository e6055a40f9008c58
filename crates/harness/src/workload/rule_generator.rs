//! Random rules shaped like cloud security groups: mostly ingress allows from hosts and subnets to service ports.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::ops::Range;

use epochwall_policy::ipnet::IpNet;
use epochwall_policy::protocol::{ICMP, ICMPV6, TCP, UDP};
use epochwall_policy::{Action, Direction, Id, PortRange, Rule};
use rand::Rng;

pub const ICMP_ECHO_REQUEST: u16 = 8;
pub const ICMPV6_ECHO_REQUEST: u16 = 128;
const ACTIONS: &[(Action, u32)] = &[(Action::Allow, 80), (Action::Deny, 17), (Action::AllowStateless, 3)];
const PROTOCOLS: &[(Option<u8>, u32)] = &[(Some(TCP), 74), (Some(UDP), 18), (Some(ICMP), 3), (None, 5)];
const IPV4_PREFIX_LENGTHS: &[(u8, u32)] =
    &[(32, 46), (30, 2), (29, 2), (28, 6), (27, 3), (26, 3), (24, 24), (23, 2), (22, 4), (20, 4), (16, 4)];
const IPV6_PREFIX_LENGTHS: &[(u8, u32)] = &[(128, 35), (64, 35), (56, 15), (48, 15)];
const SERVICE_PORTS: &[(u16, u32)] = &[
    (443, 30),
    (22, 15),
    (80, 12),
    (8080, 6),
    (5432, 6),
    (3306, 5),
    (53, 5),
    (6379, 4),
    (3389, 4),
    (9092, 3),
    (9100, 3),
    (27017, 2),
    (2049, 2),
    (123, 2),
    (25, 1),
];

pub fn generate_rule(random: &mut impl Rng, id: Id, priorities: Range<u32>, ipv6_percent: u32) -> Rule {
    let is_ipv6 = random.random_ratio(ipv6_percent, 100);
    let direction = if random.random_ratio(3, 4) { Direction::Ingress } else { Direction::Egress };
    let protocol = choose_weighted(random, PROTOCOLS).map(|protocol| match protocol {
        ICMP if is_ipv6 => ICMPV6,
        other => other,
    });
    let (source_ports, destination_ports) = match protocol {
        None => (PortRange::ANY, PortRange::ANY),
        Some(ICMP) => (PortRange::single(ICMP_ECHO_REQUEST), PortRange::ANY),
        Some(ICMPV6) => (PortRange::single(ICMPV6_ECHO_REQUEST), PortRange::ANY),
        Some(_) if random.random_ratio(1, 12) => (PortRange { first: 1024, last: u16::MAX }, generate_ports(random)),
        Some(_) => (PortRange::ANY, generate_ports(random)),
    };
    // A public service has no remote prefix. It is rare enough that it seldom shadows a later policy's rules.
    let is_public = destination_ports.first == destination_ports.last && random.random_ratio(1, 2000);
    let remote = (!is_public).then(|| {
        let is_private = random.random_ratio(3, 5);
        generate_prefix(random, is_ipv6, is_private)
    });
    let local = random.random_ratio(1, 4).then(|| generate_prefix(random, is_ipv6, true));
    let (source, destination) = match direction {
        Direction::Ingress => (remote, local),
        Direction::Egress => (local, remote),
    };
    let (priority, action) = (random.random_range(priorities), choose_weighted(random, ACTIONS));
    Rule {
        protocol,
        source,
        destination,
        source_ports,
        destination_ports,
        ..Rule::new(id, priority, direction, action)
    }
}

fn generate_ports(random: &mut impl Rng) -> PortRange {
    match random.random_range(0..100) {
        0..60 => PortRange::single(choose_weighted(random, SERVICE_PORTS)),
        60..82 => PortRange::single(random.random_range(1024..50_000)),
        82..95 => {
            let first = random.random_range(10..500) * 100;
            PortRange { first, last: first + choose_weighted(random, &[(9, 3), (99, 3), (999, 2), (2767, 1)]) }
        }
        _ => PortRange::ANY,
    }
}

pub fn generate_prefix(random: &mut impl Rng, is_ipv6: bool, is_private: bool) -> IpNet {
    let (address, prefix_lengths): (IpAddr, _) = if is_ipv6 {
        let network: u128 = if is_private { 0xfd00_0000 } else { 0x2001_0db8 };
        (Ipv6Addr::from(network << 96 | random.random::<u128>() >> 32).into(), IPV6_PREFIX_LENGTHS)
    } else {
        let first_octet: u32 = if is_private { 10 } else { random.random_range(11..127) };
        (Ipv4Addr::from(first_octet << 24 | random.random::<u32>() >> 8).into(), IPV4_PREFIX_LENGTHS)
    };
    IpNet::new_assert(address, choose_weighted(random, prefix_lengths)).trunc()
}

pub fn choose_weighted<T: Copy>(random: &mut impl Rng, choices: &[(T, u32)]) -> T {
    let total_weight: u32 = choices.iter().map(|(_, weight)| weight).sum();
    let mut remaining = random.random_range(0..total_weight);
    for &(value, weight) in choices {
        match remaining.checked_sub(weight) {
            Some(rest) => remaining = rest,
            None => return value,
        }
    }
    unreachable!("the sample is below the total weight {total_weight}")
}
