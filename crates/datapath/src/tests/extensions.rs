//! Stored rules that name an IPv6 extension header.

use std::sync::Arc;

use epochwall_classifier::PolicyIndex;
use epochwall_policy::Action::{Allow, Deny, Pass};
use epochwall_policy::Direction::{Egress, Ingress};
use epochwall_policy::{Action, Rule, RuleSet, protocol};

use super::fixture::{TestVm, allow_port, create_id};
use super::frames::{FAMILIES, Packet};
use crate::DropReason::{DeniedByRule, NoMatchingRule};
use crate::flow::tcp_flag::SYN;

const IPV6: [&str; 2] = FAMILIES[1];

fn create_protocol_rule(priority: u32, action: Action, protocol: Option<u8>) -> Rule {
    Rule { protocol, ..Rule::new(create_id(&format!("rule-{priority}")), priority, Ingress, action) }
}

fn authenticate_packet(packet: &Packet) -> Packet {
    packet.with_extension(protocol::AH, &[4], 24)
}

#[test]
fn deny_for_an_extension_header_drops_the_packets_with_it() {
    let packet = Packet::create_udp(IPV6, Ingress, [1, 2], 64);
    let chains = [
        (0, packet.with_extension(0, &[0], 8)),
        (43, packet.with_extension(43, &[2, 4, 0], 24)),
        (44, packet.to_fragment(1, 0..16)),
        (51, authenticate_packet(&packet)),
        (60, packet.with_extension(60, &[0], 8)),
    ];
    for (number, _) in &chains {
        let deny = create_protocol_rule(1, Deny, Some(*number));
        let mut vm = TestVm::new(&[deny.clone(), allow_port(Ingress, 0)]);
        // The tracked connection does not admit the header.
        vm.assert_forwarded(&packet);
        for (other, packet) in &chains {
            if other == number { vm.assert_dropped(packet, DeniedByRule) } else { vm.assert_forwarded(packet) }
        }
        let fingerprint = vm.gate.connections.get_drop_log()[0].rule_fingerprint;
        assert!(epochwall_classifier::iter_fingerprints(&deny).any(|other| Some(other) == fingerprint));
    }
}

#[test]
fn rule_for_an_extension_header_keeps_its_priority_and_only_restricts() {
    let create_packet = |port| authenticate_packet(&Packet::create_tcp(IPV6, Ingress, [1, port], SYN));
    let allow_tcp = |priority, port| Rule { priority, protocol: Some(protocol::TCP), ..allow_port(Ingress, port) };
    let deny = create_protocol_rule(2, Deny, Some(protocol::AH));
    let mut vm =
        TestVm::new(&[allow_tcp(1, 22), allow_tcp(2, 23), allow_tcp(3, 24), create_protocol_rule(9, Deny, None)]);
    vm.assert_forwarded(&create_packet(24));
    vm.apply_delta(0, &[], std::slice::from_ref(&deny));
    vm.assert_forwarded(&create_packet(22));
    [23, 24].into_iter().for_each(|port| vm.assert_dropped(&create_packet(port), DeniedByRule));

    vm.apply_delta(0, &[], &[create_protocol_rule(0, Allow, Some(protocol::AH))]);
    vm.assert_forwarded(&create_packet(24));
    vm.assert_dropped(&create_packet(25), DeniedByRule);
}

#[test]
fn reply_with_a_denied_extension_header_passes_only_while_its_connection_is_allowed() {
    let rules = [create_protocol_rule(1, Deny, Some(protocol::AH)), allow_port(Ingress, 0), allow_port(Egress, 0)];
    let mut vm = TestVm::new(&rules);
    let request = Packet::create_udp(IPV6, Egress, [1, 2], 0);
    let reply = authenticate_packet(&request.to_reply());
    vm.assert_dropped(&reply, DeniedByRule);
    vm.assert_forwarded(&authenticate_packet(&request));
    vm.assert_forwarded(&reply);
    vm.set_rules(&[rules[0].clone(), rules[1].clone(), Rule { action: Action::AllowStateless, ..rules[2].clone() }]);
    vm.assert_dropped(&reply, DeniedByRule);
}

#[test]
fn pass_for_an_extension_header_leaves_the_packet_to_the_next_tier() {
    let mut vm = TestVm::new(&[create_protocol_rule(1, Pass, Some(protocol::AH)), allow_port(Ingress, 0)]);
    let index = PolicyIndex::build(&RuleSet::from_rules(vec![allow_port(Ingress, 22)]).unwrap());
    vm.gate.policies.push((create_id("tenant"), Arc::new(index)));
    vm.gate.tiers.operator_count = 1;
    vm.publish_gate();
    let create_packet = |port| Packet::create_udp(IPV6, Ingress, [1, port], 0);
    vm.assert_forwarded(&authenticate_packet(&create_packet(22)));
    vm.assert_dropped(&authenticate_packet(&create_packet(23)), NoMatchingRule);
    vm.assert_forwarded(&create_packet(23));
}

#[test]
fn ingress_deny_for_an_extension_header_spares_the_reply_to_an_inbound_request() {
    let mut vm = TestVm::new(&[create_protocol_rule(1, Deny, Some(protocol::AH)), allow_port(Ingress, 0)]);
    let request = Packet::create_udp(IPV6, Ingress, [1, 2], 0);
    vm.assert_forwarded(&request);
    vm.assert_forwarded(&authenticate_packet(&request.to_reply()));
    vm.assert_dropped(&authenticate_packet(&request), DeniedByRule);
}
