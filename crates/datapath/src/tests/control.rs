use std::sync::Arc;

use az::Az;
use epochwall_classifier::PolicyIndex;
use epochwall_policy::Direction::{Egress, Ingress};
use epochwall_policy::{Action, Direction, NicIdentity, Rule, RuleSet};

use super::fixture::{TestVm, create_id, create_identity, create_rule};
use super::frames::{FAMILIES, Packet, VM_MAC, build_ethernet, get_octets};
use crate::DropReason::*;
use crate::Tiers;
use crate::verdict::Verdict;

pub const OTHER_MAC: [u8; 6] = [2, 9, 9, 9, 9, 9];
/// Derived from [`VM_MAC`].
pub const LINK_LOCAL: &str = "fe80::5054:ff:fe12:3456";

pub fn build_arp(ether_type: u16, sender_mac: [u8; 6], sender_address: &str) -> Vec<u8> {
    build_ethernet(
        ether_type,
        &[&[0, 1, 8, 0, 6, 4, 0, 1][..], &sender_mac, &get_octets(sender_address), &[0; 10]].concat(),
    )
}

pub fn create_neighbor_message(icmp_type: u8, source: &'static str, target: &str, mac: [u8; 6]) -> Packet {
    let body = [&[0; 4][..], &get_octets(target), &[icmp_type - 134, 1], &mac].concat();
    Packet::create_icmp([source, "ff02::1"], Egress, icmp_type, &body)
}

pub fn create_router_advertisement(ends: [&'static str; 2], direction: Direction) -> Packet {
    Packet::create_icmp(ends, direction, 134, &[0; 12])
}

/// A DHCPv4 discover or offer for [`VM_MAC`], or a DHCPv6 solicit or advertise.
pub fn create_dhcp_message(ends: [&'static str; 2], direction: Direction, is_request: bool) -> Packet {
    let message_type = if is_request { 1 } else { 2 };
    let (mut ports, message) = if ends[0].contains(':') {
        ([546, 547], vec![message_type, 7, 7, 7, 0, 8, 0, 2, 0, 0])
    } else {
        let options = [99, 130, 83, 99, 53, 1, message_type, 0, 255];
        ([68, 67], [&[message_type, 1, 6, 0, 7, 7, 7, 7][..], &[0; 20], &VM_MAC, &[0; 202], &options].concat())
    };
    ports.rotate_left(usize::from(!is_request));
    Packet::create_udp(ends, direction, ports, message.len().az::<u16>()).with_bytes(8, &message)
}

fn create_quarantined_vm() -> TestVm {
    TestVm::new(&Direction::ALL.map(|direction| create_rule(direction, Action::Deny, 0)))
}

#[test]
fn arp_and_the_vms_own_rarp_pass_without_rules() {
    let mut vm = TestVm::new(&[]);
    for frame in [
        build_arp(0x0806, VM_MAC, "10.0.0.5"),
        build_arp(0x0806, VM_MAC, "0.0.0.0"),
        build_arp(0x8035, VM_MAC, "0.0.0.0"),
    ] {
        assert_eq!(vm.send_frame(Egress, &frame), Verdict::Forward);
    }
    assert_eq!(vm.send_frame(Ingress, &build_arp(0x0806, OTHER_MAC, "10.0.0.1")), Verdict::Forward);
    vm.assert_frame_dropped(Egress, &build_arp(0x0806, VM_MAC, "10.0.0.1"), SpoofedAddress);
    vm.assert_frame_dropped(Egress, &build_arp(0x0806, OTHER_MAC, "10.0.0.5"), SpoofedMac);
    vm.assert_frame_dropped(Egress, &build_arp(0x8035, OTHER_MAC, "0.0.0.0"), SpoofedMac);
    vm.assert_frame_dropped(Ingress, &build_arp(0x8035, OTHER_MAC, "0.0.0.0"), UnknownEtherType);
    let mut frame = build_arp(0x0806, VM_MAC, "10.0.0.5");
    vm.assert_frame_dropped(Egress, &[&frame[..], &[7; 1000]].concat(), InconsistentLength);
    frame[21] = 4;
    vm.assert_frame_dropped(Egress, &frame, MalformedHeader);
}

#[test]
fn neighbor_discovery_passes_for_the_vms_own_addresses() {
    let mut vm = TestVm::new(&[]);
    vm.assert_forwarded(&create_neighbor_message(135, LINK_LOCAL, "fe80::1", VM_MAC));
    vm.assert_forwarded(&create_neighbor_message(135, "::", "2001:db8::5", VM_MAC));
    vm.assert_forwarded(&create_neighbor_message(136, LINK_LOCAL, "2001:db8::5", VM_MAC));
    vm.assert_forwarded(&Packet::create_icmp(["::", "ff02::2"], Egress, 133, &[0; 4]));
    vm.assert_dropped(&create_neighbor_message(136, LINK_LOCAL, "fe80::1", VM_MAC), SpoofedAddress);
    vm.assert_dropped(&create_neighbor_message(135, "2001:db8::6", "fe80::1", VM_MAC), SpoofedAddress);
    for icmp_type in [135, 136] {
        let message = create_neighbor_message(icmp_type, LINK_LOCAL, LINK_LOCAL, OTHER_MAC);
        vm.assert_dropped(&message, SpoofedMac);
        vm.assert_dropped(&message.with_bytes(25, &[0]), MalformedHeader);
        vm.assert_dropped(&message.to_fragment(1, 0..24), InvalidFragment);
    }
    let advertisement = Packet::create_icmp([LINK_LOCAL, "fe80::1"], Ingress, 134, &[0; 12]);
    vm.assert_forwarded(&advertisement);
    vm.assert_dropped(&Packet { hop_limit: 254, ..advertisement }, NoMatchingRule);
}

#[test]
fn neighbor_discovery_is_exempt_only_on_the_link_and_when_well_formed() {
    let mut vm = create_quarantined_vm();
    let [own, remote] = FAMILIES[1];
    let create_message =
        |icmp_type, destination| Packet { destination, ..create_neighbor_message(icmp_type, own, own, VM_MAC) };
    for icmp_type in [135, 136] {
        vm.assert_forwarded(&create_message(icmp_type, "2001:db8::6"));
        vm.assert_dropped(&create_message(icmp_type, "2001:db8::6").with_bytes(1, &[9]), DeniedByRule);
        vm.assert_dropped(&create_message(icmp_type, remote), DeniedByRule);
        vm.assert_dropped(&create_message(icmp_type, "ff0e::1"), DeniedByRule);
    }
    vm.assert_dropped(&Packet::create_icmp([own, remote], Egress, 133, &[0; 4]), DeniedByRule);
    vm.assert_dropped(&create_router_advertisement([own, remote], Ingress), DeniedByRule);
    let solicitation = Packet { direction: Ingress, ..create_neighbor_message(135, remote, own, OTHER_MAC) };
    vm.assert_dropped(&solicitation.with_bytes(25, &[9]), DeniedByRule);
    vm.assert_dropped(&Packet { hop_limit: 254, ..solicitation.clone() }, DeniedByRule);
    vm.assert_dropped(&create_message(136, remote), DeniedByRule);
    // A neighbor in another prefix has shown that it is on the link.
    vm.assert_forwarded(&solicitation);
    vm.assert_forwarded(&create_message(136, remote));
}

#[test]
fn igmp_and_mld_are_exempt_only_on_the_link_and_when_well_formed() {
    let mut vm = create_quarantined_vm();
    for (sources, groups, protocol, [query_type, report_type, list_type]) in [
        (["0.0.0.0", "10.0.0.5"], ["224.0.0.22", "239.1.1.1"], 2, [0x11, 0x16, 0x22]),
        (["::", LINK_LOCAL], ["ff02::16", "ff05::9"], 58, [130, 131, 143]),
    ] {
        let (group, remote) = (get_octets(groups[1]), FAMILIES[usize::from(protocol == 58)][1]);
        let create_basic = |kind| [&[kind, 0, 0, 0, 0, 0, 0, 0][..if protocol == 58 { 8 } else { 4 }], &group].concat();
        let messages = [
            create_basic(query_type),
            [create_basic(query_type), vec![0, 0, 0, 1], get_octets(remote)].concat(),
            create_basic(report_type),
            [&[list_type, 0, 0, 0, 0, 0, 0, 1, 1, 0, 0, 1][..], &group, &get_octets(remote)].concat(),
        ];
        for (message, has_source_count) in messages.into_iter().zip([false, true, false, false]) {
            let create_packet =
                |ends, direction| Packet { hop_limit: 1, ..Packet::new(ends, direction, protocol, &message) };
            for (source, group) in sources.into_iter().zip(groups) {
                vm.assert_forwarded(&create_packet([source, group], Egress));
                vm.assert_forwarded(&create_packet([group, remote], Ingress));
            }
            let packet = create_packet([sources[1], groups[1]], Egress);
            let padded = Packet { payload: [&message[..], &[7; 64]].concat(), ..packet.clone() };
            let padded_ingress =
                Packet { payload: padded.payload.clone(), ..create_packet([groups[1], remote], Ingress) };
            assert_eq!(vm.send_packet(&padded_ingress) == Verdict::Forward, has_source_count);
            for packet in [
                Packet { hop_limit: 2, ..packet.clone() },
                Packet { destination: remote, ..packet.clone() },
                packet.with_bytes(0, &[99]),
                padded.to_fragment(message.len().az::<u16>() + u16::from(message[0]), 0..message.len() / 8 * 8),
                padded,
            ] {
                vm.assert_dropped(&packet, DeniedByRule);
            }
            let other_source = if protocol == 58 { "2001:db8::6" } else { "10.0.0.6" };
            vm.assert_dropped(&Packet { source: other_source, ..packet }, SpoofedAddress);
        }
    }
    let report = Packet::create_icmp(["::", "ff02::16"], Egress, 143, &[0; 4]);
    vm.assert_forwarded(&report.with_extension(0, &[0, 5, 2, 0, 0, 1, 0], 8));
}

#[test]
fn dhcp_ports_alone_exempt_nothing() {
    let mut vm = create_quarantined_vm();
    let link_ends = [["10.0.0.5", "255.255.255.255"], [LINK_LOCAL, "ff02::1:2"]];
    for (ends, [own, group]) in FAMILIES.into_iter().zip(link_ends) {
        let request = create_dhcp_message([own, group], Egress, true);
        let reply = create_dhcp_message([if request.is_ipv6() { own } else { group }, ends[1]], Ingress, false);
        for message in [request, reply] {
            vm.assert_forwarded(&message);
            // From another source port.
            vm.assert_forwarded(&message.with_bytes(0, &[9]));
            let length = message.payload.len();
            let mut changed_messages = vec![
                message.with_bytes(8, &vec![b'x'; length - 8]),
                message.with_bytes(8, &[3 - message.payload[8]]),
                message.with_bytes(length - 4, &[200]),
                message.to_fragment(1, 0..length / 8 * 8),
                create_dhcp_message(ends, message.direction, message.direction == Egress),
            ];
            if !message.is_ipv6() {
                changed_messages.extend([message.with_bytes(36, &OTHER_MAC), message.with_bytes(244, &[0])]);
            }
            changed_messages.iter().for_each(|message| vm.assert_dropped(message, DeniedByRule));
        }
        vm.assert_dropped(&create_dhcp_message([group, ends[1]], Ingress, true), DeniedByRule);
    }
    let relayed = create_dhcp_message(link_ends[0], Egress, true).with_bytes(32, &[203, 0, 113, 9]);
    vm.assert_dropped(&relayed, DeniedByRule);
    vm.assert_dropped(&create_dhcp_message(["10.0.0.6", "255.255.255.255"], Egress, true), SpoofedAddress);
    vm.assert_dropped(&Packet::create_udp(["0.0.0.0", "255.255.255.255"], Egress, [68, 67], 40), SpoofedAddress);
}

#[test]
fn a_unicast_dhcp_offer_passes_as_the_answer_to_a_recent_broadcast() {
    let mut vm = create_quarantined_vm();
    let offer = create_dhcp_message(["10.0.0.5", "10.0.0.1"], Ingress, false);
    vm.assert_dropped(&offer, DeniedByRule);
    vm.assert_forwarded(&create_dhcp_message(["0.0.0.0", "255.255.255.255"], Egress, true));
    vm.advance_seconds(59);
    vm.assert_forwarded(&offer);
    vm.assert_dropped(&offer.with_bytes(12, &[8]), DeniedByRule);
    vm.assert_dropped(&create_dhcp_message(FAMILIES[0], Ingress, false), DeniedByRule);
    vm.advance_seconds(1);
    vm.assert_dropped(&offer, DeniedByRule);
}

#[test]
fn dhcp_with_a_declared_server_is_exempt_until_the_server_is_removed() {
    let mut vm = create_quarantined_vm();
    for ends in FAMILIES {
        let messages = [create_dhcp_message(ends, Egress, true), create_dhcp_message(ends, Ingress, false)];
        vm.set_identity(NicIdentity { dhcp_servers: vec![ends[1].parse().unwrap()], ..create_identity() });
        for message in &messages {
            vm.assert_forwarded(message);
            vm.assert_dropped(&message.with_bytes(8, &[99]), DeniedByRule);
        }
        vm.set_identity(create_identity());
        messages.iter().for_each(|message| vm.assert_dropped(message, DeniedByRule));
    }
}

#[test]
fn the_operator_can_let_a_guest_serve_dhcp_or_advertise_routers() {
    let mut vm = create_quarantined_vm();
    let advertisement = create_router_advertisement([LINK_LOCAL, "ff02::1"], Egress);
    let exchanges = [
        (["255.255.255.255", "0.0.0.0"], ["10.0.0.5", "255.255.255.255"]),
        (["255.255.255.255", "0.0.0.0"], ["10.0.0.5", "10.0.0.77"]),
        (["ff02::1:2", "fe80::77"], [LINK_LOCAL, "fe80::77"]),
    ];
    vm.set_identity(NicIdentity { serves_dhcp: true, ..create_identity() });
    for (request_ends, reply_ends) in exchanges {
        vm.assert_forwarded(&create_dhcp_message(request_ends, Ingress, true));
        vm.assert_forwarded(&create_dhcp_message(reply_ends, Egress, false));
    }
    FAMILIES.into_iter().for_each(|ends| vm.assert_dropped(&create_dhcp_message(ends, Egress, false), DeniedByRule));
    vm.assert_dropped(&advertisement, GuestServerMessage);

    vm.set_identity(NicIdentity { advertises_routers: true, ..create_identity() });
    vm.assert_forwarded(&advertisement);
    vm.assert_dropped(&Packet { source: "fe80::1", ..advertisement.clone() }, SpoofedAddress);
    vm.assert_dropped(&Packet { source: "fe80::1:2:3:4", ..advertisement.clone() }, SpoofedAddress);
    let with_other_mac = [&advertisement.payload[..], &[1, 1], &OTHER_MAC].concat();
    vm.assert_dropped(&Packet { payload: with_other_mac, ..advertisement }, SpoofedMac);
    vm.assert_dropped(&Packet::create_icmp([LINK_LOCAL, "fe80::77"], Egress, 137, &[0; 36]), DeniedByRule);
    vm.assert_dropped(&create_dhcp_message(exchanges[0].1, Egress, false), GuestServerMessage);
}

#[test]
fn no_rule_lets_a_guest_act_as_dhcp_server_or_router() {
    let mut vm = TestVm::allow_everything();
    vm.assert_dropped(&Packet::create_udp(FAMILIES[0], Egress, [67, 68], 40), GuestServerMessage);
    vm.assert_dropped(&Packet::create_udp(FAMILIES[1], Egress, [547, 546], 40), GuestServerMessage);
    // Clients listen on their port whatever the source port is.
    vm.assert_dropped(&Packet::create_udp(FAMILIES[0], Egress, [1067, 68], 40), GuestServerMessage);
    vm.assert_dropped(&Packet::create_udp(FAMILIES[1], Egress, [40_000, 546], 40), GuestServerMessage);
    for icmp_type in [134, 137] {
        let message = Packet::create_icmp([LINK_LOCAL, "ff02::1"], Egress, icmp_type, &[0; 36]);
        vm.assert_dropped(&message, GuestServerMessage);
        vm.assert_dropped(&message.with_extension(60, &[0], 8), GuestServerMessage);
        vm.assert_dropped(&message.with_extension(60, &[0], 8).to_fragment(1, 0..8), InvalidFragment);
    }
}

#[test]
fn a_successor_remembers_neighbors_and_dhcp_requests() {
    let (mut vm, [own, remote]) = (create_quarantined_vm(), FAMILIES[1]);
    vm.assert_forwarded(&create_dhcp_message(["0.0.0.0", "255.255.255.255"], Egress, true));
    vm.assert_forwarded(&Packet { direction: Ingress, ..create_neighbor_message(135, remote, own, OTHER_MAC) });
    vm.reimport_filter_state();
    vm.assert_forwarded(&create_dhcp_message(["10.0.0.5", "10.0.0.1"], Ingress, false));
    vm.assert_forwarded(&Packet { destination: remote, ..create_neighbor_message(136, own, own, VM_MAC) });
}

#[test]
fn a_fleet_or_operator_denial_of_an_address_stops_its_dhcp_and_router_advertisements() {
    let messages = [
        create_dhcp_message(["255.255.255.255", "10.0.0.1"], Ingress, false),
        create_dhcp_message([LINK_LOCAL, "fe80::1"], Ingress, false),
        create_dhcp_message(["10.0.0.5", "169.254.0.1"], Egress, true),
        create_router_advertisement(["ff02::1", "fe80::1"], Ingress),
    ];
    for message in messages {
        let direction = message.direction;
        let create_named_rule = |action, remote: &str| {
            let (rule, prefix) = (create_rule(direction, action, 0), epochwall_policy::parse_prefix(remote).ok());
            if direction == Ingress { Rule { source: prefix, ..rule } } else { Rule { destination: prefix, ..rule } }
        };
        let remote = if direction == Ingress { message.source } else { message.destination };
        let [denial, pass, permission] =
            [Action::Deny, Action::Pass, Action::Allow].map(|action| create_named_rule(action, remote));
        let [quarantine, other] = [["0.0.0.0/0", "::/0"], ["192.0.2.0/24", "2001:db8::/32"]]
            .map(|prefixes| create_named_rule(Action::Deny, prefixes[usize::from(message.is_ipv6())]));
        for (rules, [fleet_count, operator_count], is_forwarded) in [
            (vec![&denial], [1, 0], false),
            (vec![&denial], [0, 1], false),
            (vec![&denial], [0, 0], true),
            (vec![&quarantine, &other], [1, 1], true),
            (vec![&quarantine, &denial], [1, 1], false),
            (vec![&pass, &denial], [2, 0], true),
            (vec![&pass, &denial], [1, 1], false),
            (vec![&permission, &denial], [1, 1], true),
        ] {
            let mut vm = TestVm::new(&[]);
            let build_policy = |(rule, id): (&&Rule, _)| {
                (create_id(id), Arc::new(PolicyIndex::build(&RuleSet::from_rules(vec![Rule::clone(rule)]).unwrap())))
            };
            vm.gate.policies = rules.iter().zip(["first", "second"]).map(build_policy).collect();
            vm.gate.tiers = Tiers { fleet_count, operator_count };
            vm.publish_gate();
            let expected = if is_forwarded { Verdict::Forward } else { Verdict::Drop(DeniedByRule) };
            assert_eq!(vm.send_packet(&message), expected, "{remote} under {rules:?} in {:?}", vm.gate.tiers);
        }
    }
}
