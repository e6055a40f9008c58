use epochwall_policy::Direction::{Egress, Ingress};
use epochwall_policy::{Action, Direction, NicIdentity, Rule, RuleSet, find_policy_match, protocol};

use super::control::{LINK_LOCAL, create_dhcp_message, create_neighbor_message, create_router_advertisement};
use super::fixture::{TestVm, allow_port, create_id, create_identity, create_rule};
use super::frames::{FAMILIES, Packet, VM_MAC};
use crate::DropReason::*;
use crate::flow::tcp_flag::SYN;
use crate::frame::{Content, parse_flow, parse_frame};
use crate::verdict::Verdict;
use crate::{Decision, Prediction, predict_verdict};

fn predict_packet(identity: &NicIdentity, rules: &[Rule], packet: &Packet) -> Prediction {
    let (frame, direction) = (packet.to_frame(), packet.direction);
    let Content::Ip(datagram) = parse_frame(&frame, direction, None).unwrap().content else { panic!("not IP") };
    let header = parse_flow(&datagram, direction).unwrap().key.to_header(direction);
    let (id, rules) = (create_id("policy"), RuleSet::from_rules(rules.to_vec()).unwrap());
    let find_action = |direction, header: &_| Some(find_policy_match([(&id, &rules)], direction, header)?.rule.action);
    predict_verdict(identity, direction, &header, find_action(direction, &header), find_action)
}

/// Returns well-formed packets of every kind that a port treats specially, between every pair of addresses.
fn list_packets() -> Vec<Packet> {
    let ipv4_addresses = ["10.0.0.5", "10.0.0.1", "203.0.113.9", "0.0.0.0", "255.255.255.255", "239.1.1.1"];
    let ipv6_addresses = ["2001:db8::5", "2001:db8:1::9", "::", LINK_LOCAL, "fe80::1:2:3:4", "ff02::1"];
    let mut packets = Vec::new();
    for addresses in [ipv4_addresses, ipv6_addresses] {
        let pairs = addresses.into_iter().flat_map(|local| addresses.map(|remote| [local, remote]));
        for (ends, direction) in pairs.flat_map(|ends| Direction::ALL.map(|direction| (ends, direction))) {
            let segment = Packet::create_tcp(ends, direction, [9, 22], SYN);
            let create_icmp = |icmp_type, body| Packet::create_icmp(ends, direction, icmp_type, body);
            packets.extend([true, false].map(|is_request| create_dhcp_message(ends, direction, is_request)));
            packets.extend([0, 3, 8, 128, 129, 133, 137].map(|icmp_type| create_icmp(icmp_type, &[0; 4])));
            packets.push(create_router_advertisement(ends, direction));
            let membership_messages =
                [create_icmp(131, &[0; 20]), create_icmp(143, &[0; 4]), Packet::new(ends, direction, 2, &[0x16; 8])];
            packets.extend(membership_messages.map(|packet| Packet { hop_limit: 1, ..packet }));
            if let Packet { source, destination, .. } = segment
                && segment.is_ipv6()
            {
                for (icmp_type, target) in [(135, destination), (136, source)] {
                    packets.push(Packet {
                        direction,
                        destination,
                        ..create_neighbor_message(icmp_type, source, target, VM_MAC)
                    });
                }
            }
            packets.push(segment);
        }
    }
    packets
}

#[test]
fn the_prediction_is_a_new_ports_verdict_and_names_an_exception_where_a_used_port_differs() {
    let dhcp_servers = FAMILIES.map(|ends| ends[1].parse().unwrap()).to_vec();
    let identities = [
        create_identity(),
        NicIdentity { dhcp_servers, serves_dhcp: true, advertises_routers: true, ..create_identity() },
        NicIdentity { source_check: false, ..create_identity() },
    ];
    let rule_sets = [
        vec![allow_port(Ingress, 0)],
        vec![allow_port(Egress, 0), create_rule(Ingress, Action::Deny, 0)],
        vec![create_rule(Egress, Action::AllowStateless, 0)],
    ];
    let mut packets = list_packets();
    packets.extend(list_packets().iter().filter(|packet| packet.protocol == protocol::TCP).map(Packet::to_reply));
    let mut exception_count = 0;
    for identity in identities {
        let mut used_vm = TestVm::new(&[]);
        used_vm.set_identity(identity.clone());
        for rules in &rule_sets {
            used_vm.set_rules(rules);
            let mut new_vm = TestVm::new(rules);
            new_vm.set_identity(identity.clone());
            for packet in &packets {
                let Prediction { decision, exceptions, .. } = predict_packet(&identity, rules, packet);
                let expected = decision.get_drop_reason().map_or(Verdict::Forward, Verdict::Drop);
                new_vm.clear_state();
                assert_eq!(new_vm.send_packet(packet), expected, "{packet:?}");
                if (used_vm.send_packet(packet) == Verdict::Forward) != (expected == Verdict::Forward) {
                    assert!(!exceptions.is_empty(), "{packet:?}");
                    exception_count += 1;
                }
            }
        }
    }
    assert!(exception_count > 100, "{exception_count}");
}

#[test]
fn a_prediction_names_only_the_exceptions_that_can_apply() {
    let (identity, both_directions) = (create_identity(), Direction::ALL.map(|direction| allow_port(direction, 0)));
    let datagram = Packet::create_udp(FAMILIES[0], Egress, [53, 9], 0);
    let discover = create_dhcp_message(["0.0.0.0", "255.255.255.255"], Egress, true);
    let allowed = Decision::Rule(Some(Action::Allow));
    let cases: [(&[Rule], Packet, Decision, Option<&str>); 7] = [
        (&both_directions, datagram.clone(), allowed, None),
        (&both_directions[1..], datagram.clone(), allowed, Some("under earlier rules")),
        (&both_directions[..1], datagram.clone(), Decision::Rule(None), Some("its destination opened")),
        (&[], datagram, Decision::Rule(None), None),
        (&[], discover, Decision::Exempt, Some("not a well-formed")),
        (&[], Packet::create_icmp(FAMILIES[0], Ingress, 3, &[0; 4]), Decision::Rule(None), Some("quotes")),
        (
            &both_directions,
            create_dhcp_message(FAMILIES[0], Egress, false),
            Decision::Refused(GuestServerMessage),
            None,
        ),
    ];
    for (rules, packet, expected, expected_text) in cases {
        let Prediction { decision, exceptions, .. } = predict_packet(&identity, rules, &packet);
        assert_eq!((decision, exceptions.len()), (expected, usize::from(expected_text.is_some())), "{packet:?}");
        assert!(
            exceptions.iter().zip(expected_text).all(|(condition, text)| condition.contains(text)),
            "{exceptions:?}"
        );
    }
}
