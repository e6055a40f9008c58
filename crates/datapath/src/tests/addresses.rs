use epochwall_policy::Direction::{Egress, Ingress};
use epochwall_policy::{MacAddress, NicIdentity, VmIdentity};

use super::control::{LINK_LOCAL, OTHER_MAC, build_arp, create_neighbor_message, create_router_advertisement};
use super::fixture::{TestVm, create_id, create_identity};
use super::frames::{FAMILIES, Packet, VM_MAC};
use crate::DropReason::*;
use crate::verdict::Verdict;

const RANDOM_LINK_LOCAL: &str = "fe80::1234:5678:9abc:def0";
const ROUTER: &str = "fe80::aaaa:bbbb:cccc:dddd";

#[test]
fn egress_needs_the_vms_own_mac_and_address() {
    let mut vm = TestVm::allow_everything();
    let create_packet = |source: &'static str| {
        Packet::create_udp([source, FAMILIES[usize::from(source.contains(':'))][1]], Egress, [9, 53], 16)
    };
    for source in ["10.0.0.5", "2001:db8::5", LINK_LOCAL] {
        vm.assert_forwarded(&create_packet(source));
    }
    for source in ["10.0.0.6", "0.0.0.0", "2001:db8::6", "::", "fe80::1", "::10.0.0.5", "::ffff:10.0.0.5"] {
        vm.assert_dropped(&create_packet(source), SpoofedAddress);
        vm.assert_dropped(&create_packet(source).to_fragment(1, 0..16), SpoofedAddress);
        vm.assert_dropped(&create_packet(source).to_fragment(1, 16..24), SpoofedAddress);
    }
    let mut frame = create_packet("10.0.0.5").to_frame();
    frame[6..12].copy_from_slice(&OTHER_MAC);
    vm.assert_frame_dropped(Egress, &frame, SpoofedMac);

    vm.set_identity(NicIdentity { addresses: vec!["10.0.0.4/30".parse().unwrap()], ..create_identity() });
    vm.assert_forwarded(&create_packet("10.0.0.7"));
    vm.assert_dropped(&create_packet("10.0.0.8"), SpoofedAddress);
    for identity in [NicIdentity { source_check: false, ..create_identity() }, NicIdentity::default()] {
        vm.set_identity(identity);
        vm.assert_forwarded(&create_packet("10.9.9.9"));
        assert_eq!(vm.send_frame(Egress, &frame), Verdict::Forward);
    }
}

#[test]
fn ingress_unicast_needs_the_vms_own_mac_and_address() {
    const BROADCAST_MAC: [u8; 6] = [0xff; 6];
    const MULTICAST_MAC: [u8; 6] = [1, 0, 0x5e, 0, 0, 9];
    let mut vm = TestVm::allow_everything();
    let create_packet = |destination: &'static str| {
        Packet::create_udp([destination, FAMILIES[usize::from(destination.contains(':'))][1]], Ingress, [9, 53], 16)
    };
    let build_frame = |mac: [u8; 6], packet: &Packet| [&mac, &packet.to_frame()[6..]].concat();
    let cases = [
        (VM_MAC, "10.0.0.5", None),
        (VM_MAC, LINK_LOCAL, None),
        (VM_MAC, "239.0.0.9", None),
        (MULTICAST_MAC, "ff05::9", None),
        (BROADCAST_MAC, "255.255.255.255", None),
        (BROADCAST_MAC, "10.0.0.255", None),
        (OTHER_MAC, "10.0.0.5", Some(SpoofedMac)),
        (OTHER_MAC, "2001:db8::6", Some(SpoofedMac)),
        (VM_MAC, "10.0.0.7", Some(SpoofedAddress)),
        (VM_MAC, "0.0.0.0", Some(SpoofedAddress)),
        (VM_MAC, "2001:db8::6", Some(SpoofedAddress)),
        (VM_MAC, "fe80::1", Some(SpoofedAddress)),
        (MULTICAST_MAC, "10.0.0.7", Some(SpoofedAddress)),
        (BROADCAST_MAC, "10.0.0.6", Some(SpoofedAddress)),
        (BROADCAST_MAC, "2001:db8::7", Some(SpoofedAddress)),
    ];
    for (mac, destination, reason) in cases {
        let packet = create_packet(destination);
        for packet in [packet.to_fragment(1, 0..16), packet.to_fragment(1, 16..24), packet] {
            let verdict = vm.send_frame(Ingress, &build_frame(mac, &packet));
            assert_eq!(verdict, reason.map_or(Verdict::Forward, Verdict::Drop), "{mac:?} {destination}");
        }
    }
    let arp = build_arp(0x0806, OTHER_MAC, "10.0.0.1");
    vm.assert_frame_dropped(Ingress, &[&OTHER_MAC, &arp[6..]].concat(), SpoofedMac);
    for identity in [NicIdentity { source_check: false, ..create_identity() }, NicIdentity::default()] {
        vm.set_identity(identity);
        assert_eq!(vm.send_frame(Ingress, &build_frame(OTHER_MAC, &create_packet("10.0.0.7"))), Verdict::Forward);
    }
}

#[test]
fn an_additional_mac_counts_as_the_vms_own_everywhere() {
    let mut vm = TestVm::allow_everything();
    let datagram = Packet::create_udp(FAMILIES[0], Egress, [9, 53], 0);
    let replace_macs = |packet: &Packet| [&OTHER_MAC, &OTHER_MAC, &packet.to_frame()[12..]].concat();
    let derived_address = "fe80::9:9ff:fe09:909";
    let frames = [
        (Egress, replace_macs(&datagram)),
        (Ingress, replace_macs(&datagram.to_reply())),
        (Egress, build_arp(0x0806, OTHER_MAC, "10.0.0.5")),
        (Egress, replace_macs(&create_neighbor_message(136, derived_address, derived_address, OTHER_MAC))),
    ];
    frames.iter().for_each(|(direction, frame)| vm.assert_frame_dropped(*direction, frame, SpoofedMac));
    vm.set_identity(NicIdentity { additional_macs: vec![MacAddress(OTHER_MAC)], ..create_identity() });
    frames.iter().for_each(|(direction, frame)| assert_eq!(vm.send_frame(*direction, frame), Verdict::Forward));
    vm.assert_forwarded(&datagram);
    vm.assert_frame_dropped(Egress, &build_arp(0x0806, [2; 6], "10.0.0.5"), SpoofedMac);
}

fn create_advertisement(address: &'static str, destination: &'static str) -> Packet {
    Packet { destination, ..create_neighbor_message(136, address, address, VM_MAC) }
}

#[test]
fn a_guest_with_a_declared_random_link_local_address_configures_itself_without_rules() {
    let mut vm = TestVm::new(&[]);
    let addresses = vec![RANDOM_LINK_LOCAL.parse::<std::net::IpAddr>().unwrap().into()];
    vm.set_identity(NicIdentity { addresses, ..create_identity() });
    vm.assert_forwarded(&create_neighbor_message(135, "::", RANDOM_LINK_LOCAL, VM_MAC));
    vm.assert_forwarded(&Packet::create_icmp([RANDOM_LINK_LOCAL, "ff02::16"], Egress, 143, &[0; 4]));
    vm.assert_forwarded(&Packet::create_icmp([RANDOM_LINK_LOCAL, "ff02::2"], Egress, 133, &[0; 4]));
    vm.assert_forwarded(&create_router_advertisement([RANDOM_LINK_LOCAL, ROUTER], Ingress));
    let solicit = Packet::create_udp([RANDOM_LINK_LOCAL, "ff02::1:2"], Egress, [546, 547], 4).with_bytes(8, &[1]);
    vm.assert_forwarded(&solicit);
    vm.assert_forwarded(&create_advertisement(RANDOM_LINK_LOCAL, ROUTER));
    vm.assert_forwarded(&Packet { source: ROUTER, ..solicit.to_reply().with_bytes(8, &[2]) });
    vm.assert_forwarded(&create_neighbor_message(135, RANDOM_LINK_LOCAL, ROUTER, VM_MAC));
}

#[test]
fn each_nic_has_its_own_addresses_and_link_history() {
    let mut vm = TestVm::allow_everything();
    let addresses = vec!["10.1.0.5/32".parse().unwrap()];
    let storage = NicIdentity { mac: Some(MacAddress(OTHER_MAC)), addresses, ..NicIdentity::default() };
    let additional_nics = vec![(create_id("storage"), storage), (create_id("twin"), create_identity())];
    vm.gate.identity = VmIdentity { primary_nic: create_identity(), additional_nics, ..VmIdentity::default() }.into();
    vm.publish_gate();
    let [primary, storage] =
        ["10.0.0.5", "10.1.0.5"].map(|local| Packet::create_udp([local, "192.0.2.1"], Egress, [9, 53], 0));
    let replace_macs = |packet: &Packet| [&OTHER_MAC, &OTHER_MAC, &packet.to_frame()[12..]].concat();
    vm.assert_forwarded(&primary);
    vm.assert_dropped(&storage, SpoofedAddress);
    vm.assert_frame_dropped(Egress, &replace_macs(&storage), SpoofedMac);
    let [own, neighbor] = FAMILIES[1];
    vm.set_rules(&[]);
    vm.assert_forwarded(&Packet { direction: Ingress, ..create_neighbor_message(135, neighbor, own, OTHER_MAC) });
    vm.assert_forwarded(&create_advertisement(own, neighbor));
    vm.set_rules(&[super::fixture::allow_port(Egress, 53)]);

    vm.nic = Some("storage");
    assert_eq!(vm.send_frame(Egress, &replace_macs(&storage)), Verdict::Forward);
    vm.assert_frame_dropped(Egress, &replace_macs(&primary), SpoofedAddress);
    vm.assert_dropped(&storage, SpoofedMac);
    vm.nic = Some("twin");
    vm.assert_dropped(&create_advertisement(own, neighbor), NoMatchingRule);
    vm.nic = Some("missing");
    vm.assert_dropped(&primary, crate::DropReason::IdentityUndeclared);
}

#[test]
fn an_undeclared_link_local_address_serves_nothing_but_mld() {
    let mut vm = TestVm::allow_everything();
    vm.assert_dropped(&create_advertisement(RANDOM_LINK_LOCAL, ROUTER), SpoofedAddress);
    for router in [ROUTER, "fe80::2"] {
        vm.assert_forwarded(&create_router_advertisement(["ff02::1", router], Ingress));
    }
    let create_solicitation = |source| Packet::create_icmp([source, "ff02::2"], Egress, 133, &[0; 4]);
    let report = Packet::create_icmp([RANDOM_LINK_LOCAL, "ff02::16"], Egress, 143, &[0; 4]);
    vm.assert_forwarded(&report);
    for packet in [
        create_advertisement(RANDOM_LINK_LOCAL, ROUTER),
        create_neighbor_message(135, RANDOM_LINK_LOCAL, ROUTER, VM_MAC),
        create_solicitation(RANDOM_LINK_LOCAL),
        Packet::create_udp([RANDOM_LINK_LOCAL, "ff02::1:2"], Egress, [546, 547], 4).with_bytes(8, &[1]),
        Packet { source: "fe80::1", ..report.clone() },
        Packet::create_udp([RANDOM_LINK_LOCAL, ROUTER], Egress, [9, 53], 0),
        Packet::create_udp([RANDOM_LINK_LOCAL, FAMILIES[1][1]], Egress, [546, 547], 4).with_bytes(8, &[1]),
        Packet::create_icmp([RANDOM_LINK_LOCAL, ROUTER], Egress, 128, &[0; 4]),
        create_advertisement(RANDOM_LINK_LOCAL, "ff02::1"),
        create_advertisement(RANDOM_LINK_LOCAL, "2001:db8::6"),
        create_neighbor_message(136, LINK_LOCAL, RANDOM_LINK_LOCAL, VM_MAC),
        create_neighbor_message(135, RANDOM_LINK_LOCAL, "2001:db8::6", VM_MAC),
        create_advertisement(ROUTER, "fe80::2"),
        create_solicitation(ROUTER),
        create_solicitation("fe80::1"),
        create_solicitation("fe80::5054:ff:fe00:1"),
    ] {
        vm.assert_dropped(&packet, SpoofedAddress);
    }
    vm.set_identity(NicIdentity { addresses: vec!["fe80::5/128".parse().unwrap()], ..create_identity() });
    vm.assert_dropped(&report, SpoofedAddress);
}
