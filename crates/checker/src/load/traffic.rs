//! Random rules and packets over a small set of values, so that rules overlap and changes flip verdicts.

use std::net::{IpAddr, Ipv4Addr};
use std::sync::atomic::Ordering;

use az::Az;
use epochwall_policy::{Action, Direction, PortRange, Reference, Rule, protocol};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::sets::SET_PADDING_COUNT;
use super::{Load, VmView};
use crate::packet::{CONNECTION_PORT, FIRST_SOURCE_PORT, MEMBER_ADDRESS_COUNT, Packet, get_member_address};
use crate::rules::{Padding, create_id};

pub const RANDOM_RULE_COUNT: usize = 6;
const LAST_RANDOM_PORT: u16 = 4;
/// The destination port of the rules whose source is a set or a group.
const MEMBER_PORT: u16 = 90;
const PEERS: [&str; 4] = ["203.0.113.1", "203.0.113.129", "198.51.100.1", "2001:db8::1"];
pub const PREFIXES: [&str; 5] = ["0.0.0.0/0", "203.0.113.0/24", "203.0.113.128/25", "198.51.100.1/32", "2001:db8::/32"];
const WEIGHTED_ACTIONS: [Action; 4] = [Action::Allow, Action::Allow, Action::Allow, Action::Deny];

/// Each write moves a policy's marker rule to the next port, so one probe tells its versions apart.
pub fn get_generation_port(generation: u32) -> u16 {
    100 + (generation % 30_000) as u16
}

fn get_marker_address(policy_index: usize) -> IpAddr {
    Ipv4Addr::from_bits(Ipv4Addr::new(198, 18, 0, 1).to_bits() + policy_index.az::<u32>()).into()
}

pub fn create_marker_rule(policy_index: usize, generation: u32) -> Rule {
    Rule {
        protocol: Some(protocol::TCP),
        source: Some(get_marker_address(policy_index).into()),
        destination_ports: PortRange::single(get_generation_port(generation)),
        ..Rule::new(create_id("marker"), 10, Direction::Ingress, Action::Allow)
    }
}

/// Generates the rules of one write, which name one set and one group.
pub struct RuleGenerator {
    set: Reference,
    group: Reference,
    is_operator_policy: bool,
}

impl RuleGenerator {
    pub fn new(load: &Load, policy_index: usize, generation: u32, random: &mut StdRng) -> Self {
        // At generation 0 the other policies may not exist yet.
        let group_index =
            if generation == 0 { policy_index } else { random.random_range(0..load.get_tenant_policy_count()) };
        Self {
            set: Reference::Set(load.sets.choose(random).expect("there are sets").clone()),
            group: Reference::Group(load.policies[group_index].id.clone()),
            is_operator_policy: policy_index >= load.get_tenant_policy_count(),
        }
    }

    /// An operator policy often passes, so that the later tiers decide too.
    fn choose_action(&self, actions: &[Action], random: &mut StdRng) -> Action {
        if self.is_operator_policy && random.random_bool(0.6) { Action::Pass } else { choose_value(actions, random) }
    }

    /// Returns the rules that permit or revoke tracked connections.
    pub fn create_connection_rules(&self, random: &mut StdRng) -> [Rule; 2] {
        [protocol::TCP, protocol::UDP].map(|protocol| {
            let action = self.choose_action(&WEIGHTED_ACTIONS, random);
            Rule {
                protocol: Some(protocol),
                destination_reference: choose_value(&[Some(&self.set), Some(&self.group), None, None], random).cloned(),
                destination_ports: PortRange::single(CONNECTION_PORT),
                ..Rule::new(create_id(format!("connections-{protocol}")), 10, Direction::Egress, action)
            }
        })
    }

    /// Returns a TCP rule for the set's members and a UDP rule for the group's.
    pub fn create_member_rules(&self, random: &mut StdRng) -> [Rule; 2] {
        [protocol::TCP, protocol::UDP].map(|protocol| {
            let action = self.choose_action(&WEIGHTED_ACTIONS, random);
            Rule {
                protocol: Some(protocol),
                source_reference: Some(if protocol == protocol::TCP { &self.set } else { &self.group }.clone()),
                destination_ports: PortRange::single(MEMBER_PORT),
                ..Rule::new(create_id(format!("members-{protocol}")), 10, Direction::Ingress, action)
            }
        })
    }

    pub fn create_random_rule(&self, index: usize, random: &mut StdRng) -> Rule {
        let (direction, action) =
            (choose_value(&Direction::ALL, random), self.choose_action(&Action::TERMINAL, random));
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
}

pub fn choose_member_address(random: &mut StdRng) -> IpAddr {
    get_member_address(random.random_range(0..MEMBER_ADDRESS_COUNT))
}

/// Returns a packet whose verdict depends on the members of a set or a group.
pub fn create_member_packet(random: &mut StdRng) -> Packet {
    let (protocol, peer) = match random.random_range(0..8) {
        0 => (protocol::TCP, Padding::get_address(random.random_range(0..2 * SET_PADDING_COUNT))),
        1 => (protocol::TCP, choose_value(&PEERS, random).parse().expect("a valid address")),
        2..4 => (protocol::TCP, choose_member_address(random)),
        _ => (protocol::UDP, choose_member_address(random)),
    };
    create_ingress_packet(protocol, peer, MEMBER_PORT, random)
}

pub fn create_marker_packet(policy_index: usize, generation: u32, random: &mut StdRng) -> Packet {
    create_ingress_packet(protocol::TCP, get_marker_address(policy_index), get_generation_port(generation), random)
}

fn create_ingress_packet(protocol: u8, peer: IpAddr, destination_port: u16, random: &mut StdRng) -> Packet {
    // Few source ports, so that some packets find an entry in the connection table and some do not.
    let source_port = FIRST_SOURCE_PORT + random.random_range(0..4);
    Packet {
        direction: Direction::Ingress,
        protocol,
        peer,
        source_port,
        destination_port,
        is_reply: false,
        is_on_second_nic: false,
    }
}

/// Returns the reply on one of the VM's latest connections.
pub fn create_reply_packet(view: &VmView, random: &mut StdRng) -> Packet {
    // Older connections date from before a migration's staging.
    let age_limit = if random.random_bool(0.7) { 3 } else { 24 };
    let index = view.connection_count.saturating_sub(random.random_range(1..=age_limit));
    let opening = create_opening_packet(view, index);
    let is_on_other_nic = view.may_have_second_nic && random.random_bool(0.3);
    Packet { is_reply: true, is_on_second_nic: opening.is_on_second_nic != is_on_other_nic, ..opening }
}

/// Returns the first packet of the VM's connection number `index`.
pub fn create_opening_packet(view: &VmView, index: u32) -> Packet {
    Packet { is_on_second_nic: view.may_have_second_nic && index % 5 >= 3, ..Packet::create_connection(index) }
}

pub fn create_random_packet(load: &Load, view: &VmView, random: &mut StdRng) -> Packet {
    let policy_index = view.policy_indexes.choose(random).copied().unwrap_or(0);
    let policy = &load.policies[policy_index];
    let padding = *policy.padding.lock();
    let packet = match random.random_range(0..14) {
        0..3 => return create_reply_packet(view, random),
        3..6 => {
            let generation = policy.generation.load(Ordering::Relaxed).saturating_sub(random.random_range(0..2));
            create_marker_packet(policy_index, generation, random)
        }
        6..8 if padding.count > 0 => {
            let peer = Padding::get_address(random.random_range(0..=padding.count));
            create_ingress_packet(protocol::UDP, peer, padding.port, random)
        }
        10.. => create_member_packet(random),
        _ => {
            let peer = choose_value(&PEERS, random).parse().expect("a valid address");
            let protocol = choose_value(&[protocol::TCP, protocol::UDP], random);
            let packet = create_ingress_packet(protocol, peer, random.random_range(1..=LAST_RANDOM_PORT), random);
            Packet { direction: choose_value(&Direction::ALL, random), ..packet }
        }
    };
    Packet { is_on_second_nic: view.may_have_second_nic && random.random(), ..packet }
}

fn choose_value<T: Copy>(values: &[T], random: &mut StdRng) -> T {
    values[random.random_range(0..values.len())]
}
