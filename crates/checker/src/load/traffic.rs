//! Random rules and packets over a small set of values, so that rules overlap and changes flip verdicts.

use std::net::{IpAddr, Ipv4Addr};
use std::sync::atomic::Ordering;

use epochwall_policy::{Action, Direction, PortRange, Rule, protocol};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::{Load, VmView};
use crate::packet::{CONNECTION_PORT, FIRST_SOURCE_PORT, Packet};
use crate::rules::{Padding, create_id};

pub const RANDOM_RULE_COUNT: usize = 6;
const LAST_RANDOM_PORT: u16 = 4;
const PEERS: [&str; 4] = ["203.0.113.1", "203.0.113.129", "198.51.100.1", "2001:db8::1"];
const PREFIXES: [&str; 5] = ["0.0.0.0/0", "203.0.113.0/24", "203.0.113.128/25", "198.51.100.1/32", "2001:db8::/32"];

/// Each write moves a policy's marker rule to the next port, so one probe tells its versions apart.
pub fn get_generation_port(generation: u32) -> u16 {
    100 + (generation % 30_000) as u16
}

fn get_marker_address(policy_index: usize) -> IpAddr {
    Ipv4Addr::from_bits(Ipv4Addr::new(198, 18, 0, 1).to_bits() + policy_index as u32).into()
}

pub fn create_marker_rule(policy_index: usize, generation: u32) -> Rule {
    Rule {
        protocol: Some(protocol::TCP),
        source: Some(get_marker_address(policy_index).into()),
        destination_ports: PortRange::single(get_generation_port(generation)),
        ..Rule::new(create_id("marker"), 10, Direction::Ingress, Action::Allow)
    }
}

/// Returns the rules that permit or revoke tracked connections.
pub fn create_connection_rules(random: &mut StdRng) -> [Rule; 2] {
    [protocol::TCP, protocol::UDP].map(|protocol| {
        let action = if random.random_bool(0.75) { Action::Allow } else { Action::Deny };
        Rule {
            protocol: Some(protocol),
            destination_ports: PortRange::single(CONNECTION_PORT),
            ..Rule::new(create_id(format!("connections-{protocol}")), 10, Direction::Egress, action)
        }
    })
}

pub fn create_random_rule(index: usize, random: &mut StdRng) -> Rule {
    let (direction, action) = (choose_value(&Direction::ALL, random), choose_value(&Action::TERMINAL, random));
    let prefix = random.random_bool(0.6).then(|| choose_value(&PREFIXES, random).parse().expect("a valid prefix"));
    let first = random.random_range(1..=LAST_RANDOM_PORT);
    Rule {
        protocol: Some(choose_value(&[protocol::TCP, protocol::UDP], random)),
        source: prefix.filter(|_| direction == Direction::Ingress),
        destination: prefix.filter(|_| direction == Direction::Egress),
        destination_ports: PortRange { first, last: random.random_range(first..=LAST_RANDOM_PORT) },
        ..Rule::new(create_id(format!("random-{index}")), random.random_range(0..3), direction, action)
    }
}

pub fn create_marker_packet(policy_index: usize, generation: u32, random: &mut StdRng) -> Packet {
    create_ingress_packet(protocol::TCP, get_marker_address(policy_index), get_generation_port(generation), random)
}

fn create_ingress_packet(protocol: u8, peer: IpAddr, destination_port: u16, random: &mut StdRng) -> Packet {
    // Few source ports, so that some packets find an entry in the connection table and some do not.
    let source_port = FIRST_SOURCE_PORT + random.random_range(0..4);
    Packet { direction: Direction::Ingress, protocol, peer, source_port, destination_port, is_reply: false }
}

/// Returns the reply on one of the VM's latest connections.
pub fn create_reply_packet(view: &VmView, random: &mut StdRng) -> Packet {
    // Older connections date from before a migration's staging.
    let age_limit = if random.random_bool(0.7) { 3 } else { 24 };
    let index = view.connection_count.saturating_sub(random.random_range(1..=age_limit));
    Packet { is_reply: true, ..Packet::create_connection(index) }
}

pub fn create_random_packet(load: &Load, view: &VmView, random: &mut StdRng) -> Packet {
    let policy_index = view.policy_indexes.choose(random).copied().unwrap_or(0);
    let policy = &load.policies[policy_index];
    let padding = *policy.padding.lock();
    match random.random_range(0..10) {
        0..3 => create_reply_packet(view, random),
        3..6 => {
            let generation = policy.generation.load(Ordering::Relaxed).saturating_sub(random.random_range(0..2));
            create_marker_packet(policy_index, generation, random)
        }
        6..8 if padding.count > 0 => {
            let peer = Padding::get_address(random.random_range(0..=padding.count));
            create_ingress_packet(protocol::UDP, peer, padding.port, random)
        }
        _ => {
            let peer = choose_value(&PEERS, random).parse().expect("a valid address");
            let protocol = choose_value(&[protocol::TCP, protocol::UDP], random);
            let packet = create_ingress_packet(protocol, peer, random.random_range(1..=LAST_RANDOM_PORT), random);
            Packet { direction: choose_value(&Direction::ALL, random), ..packet }
        }
    }
}

fn choose_value<T: Copy>(values: &[T], random: &mut StdRng) -> T {
    values[random.random_range(0..values.len())]
}
