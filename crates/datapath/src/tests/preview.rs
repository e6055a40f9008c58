//! A preview against the real change, under random rules, sets and connections.

use std::collections::BTreeSet;
use std::sync::Arc;

use epochwall_address_set::AddressSet;
use epochwall_classifier::PolicyIndex;
use epochwall_policy::Direction::{Egress, Ingress};
use epochwall_policy::{Action, Direction, PacketHeader, PortRange, Reference, Rule, RuleSet, protocol};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::adoption::set_observed;
use super::connection_lists::WHOLE_TABLE;
use super::fixture::{TestVm, create_id};
use super::frames::{FAMILIES, Packet};
use crate::flow::tcp_flag::{ACK, SYN};
use crate::verdict::Verdict;
use crate::{TableCopy, Tiers};

const SEED_COUNT: u64 = 1500;
/// Both ends use them, so that a rule can also match a reply.
const PORTS: std::ops::RangeInclusive<u16> = 1..=5;

fn generate_rules(random: &mut SmallRng, actions: &[Action], sets: &[(Reference, AddressSet)]) -> RuleSet {
    let generate_rule = |number| {
        let direction = *Direction::ALL.choose(random).unwrap();
        let mut rule = Rule::new(
            create_id(&format!("r{number}")),
            random.random_range(0..3),
            direction,
            *actions.choose(random).unwrap(),
        );
        rule.protocol = *[Some(protocol::TCP), Some(protocol::UDP), None].choose(random).unwrap();
        let first = random.random_range(PORTS);
        rule.destination_ports = PortRange { first, last: random.random_range(first..=*PORTS.end()) };
        let reference = sets.choose(random).filter(|_| random.random_bool(0.3)).map(|(reference, _)| reference.clone());
        *(if direction == Ingress { &mut rule.source_reference } else { &mut rule.destination_reference }) = reference;
        rule
    };
    RuleSet::from_rules((0..5).map(generate_rule).collect()).unwrap()
}

/// Returns a packet in the opening direction of each connection that got an entry.
fn open_connections(vm: &mut TestVm, random: &mut SmallRng) -> Vec<Packet> {
    let mut connections = Vec::new();
    let port_pairs = PORTS.flat_map(|local| PORTS.map(move |remote| [local, remote]));
    for (ends, [local, remote]) in port_pairs.flat_map(|ports| FAMILIES.map(|ends| (ends, ports))) {
        let (direction, ports) = *[(Egress, [local, remote]), (Ingress, [remote, local])].choose(random).unwrap();
        let (is_tcp, created_count) = (random.random(), vm.gate.connections.get_counters().created_connections);
        let packet = if is_tcp {
            Packet::create_tcp(ends, direction, ports, ACK)
        } else {
            Packet::create_udp(ends, direction, ports, 0)
        };
        vm.send_packet(&if is_tcp { packet.with_flags(SYN) } else { packet.clone() });
        if vm.gate.connections.get_counters().created_connections > created_count {
            connections.push(packet);
        }
    }
    connections
}

fn to_key(packet: &Packet) -> (Direction, u8, String, [u16; 2]) {
    let ports = [0, 2].map(|offset| u16::from_be_bytes([packet.payload[offset], packet.payload[offset + 1]]));
    (packet.direction, packet.protocol, packet.source.to_owned(), ports)
}

fn list_passing(vm: &mut TestVm, connections: &[Packet]) -> BTreeSet<(Direction, u8, String, [u16; 2])> {
    let is_passing = |packet: &&Packet| {
        [(*packet).clone(), packet.to_reply()].map(|packet| vm.send_packet(&packet)) == [Verdict::Forward; 2]
    };
    connections.iter().filter(is_passing).map(to_key).collect()
}

#[test]
fn preview_names_exactly_the_connections_that_the_change_then_cuts() {
    let sets = FAMILIES.map(|[_, remote]| {
        let set = AddressSet::from_iter([remote.parse::<std::net::IpAddr>().unwrap().into()]);
        (Reference::Set(create_id(&format!("s{}", remote.len()))), set)
    });
    let tenant_actions = [Action::Allow, Action::Allow, Action::Allow, Action::AllowStateless, Action::Deny];
    let fleet_actions = [Action::Pass, Action::Pass, Action::Allow, Action::Deny];
    let get_actions = |position| if position == 0 { &fleet_actions[..] } else { &tenant_actions };
    let (mut cut_count, mut kept_count) = (0, 0);
    for seed in 0..SEED_COUNT {
        let (random, mut vm) = (&mut SmallRng::seed_from_u64(seed), TestVm::new(&[]));
        let mut rule_sets = [0, 1, 2].map(|position| generate_rules(random, get_actions(position), &sets[..1]));
        let create_policy =
            |(position, rules)| (create_id(&format!("p{position}")), Arc::new(PolicyIndex::build(rules)));
        vm.gate.policies = rule_sets.iter().enumerate().map(create_policy).collect();
        (vm.gate.tiers, vm.gate.sets) =
            (Tiers { fleet_count: 1, operator_count: 0 }, sets[..1].iter().cloned().collect());
        set_observed(&mut vm, random.random_bool(0.2));
        // The flows that open in a gap need the rules of both directions.
        if random.random_bool(0.3) {
            vm.gate.connections.record_loss();
        }
        let connections = open_connections(&mut vm, random);
        // The later rounds meet revoked entries, and entries that no packet has judged since the last change.
        for _ in 0..3 {
            let position = random.random_range(0..rule_sets.len());
            let mut patch = epochwall_policy::RulePatch {
                add: generate_rules(random, get_actions(position), &sets),
                remove: vec![],
            };
            patch.add = RuleSet::from_rules(patch.add.iter().filter(|_| random.random()).collect()).unwrap();
            let removed_rules = rule_sets[position]
                .iter()
                .filter(|rule| patch.add.get(rule.id.as_str()).is_some() || random.random_bool(0.2));
            patch.remove = removed_rules.map(|rule| rule.id).collect();
            let delta = rule_sets[position].patch_in_place(&patch).unwrap();

            let (policy, index) = &vm.gate.policies[position];
            let candidate = Arc::new(index.apply_large_delta(&delta).unwrap());
            let copy = TableCopy::new(&vm.gate, &vm.gate, WHOLE_TABLE).unwrap();
            let preview = copy.find_cut_connections((policy, &candidate), &sets[1..], usize::MAX).unwrap();

            let passing_before = list_passing(&mut vm, &connections);
            vm.gate.sets = sets.iter().cloned().collect();
            vm.apply_delta(position, &Vec::from_iter(delta.removed.iter()), &Vec::from_iter(delta.added.iter()));
            let cut = &passing_before - &list_passing(&mut vm, &connections);
            let previewed = preview.samples.iter().map(|sample| {
                let PacketHeader { protocol, source, source_port, destination_port, .. } = sample.header;
                (sample.direction, protocol, source.to_string(), [source_port, destination_port])
            });
            assert_eq!(previewed.collect::<BTreeSet<_>>(), cut, "seed {seed}");
            assert_eq!(
                [preview.cut_count, preview.passing_count],
                [cut.len() as u64, passing_before.len() as u64],
                "seed {seed}"
            );
            (cut_count, kept_count) = (cut_count + cut.len(), kept_count + passing_before.len() - cut.len());
        }
    }
    assert!(cut_count > 3000 && kept_count > 3000, "{cut_count} cut, {kept_count} kept");
}
