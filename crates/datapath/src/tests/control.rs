use epochwall_policy::Direction::{Egress, Ingress};
use epochwall_policy::VmIdentity;

use super::fixture::{TestVm, create_identity};
use super::frames::{FAMILIES, Packet, VM_MAC, build_ethernet, get_octets};
use crate::DropReason::*;
use crate::verdict::Verdict;

const OTHER_MAC: [u8; 6] = [2, 9, 9, 9, 9, 9];
/// Derived from [`VM_MAC`].
const LINK_LOCAL: &str = "fe80::5054:ff:fe12:3456";

fn build_arp(ether_type: u16, sender_mac: [u8; 6], sender_address: &str) -> Vec<u8> {
    build_ethernet(
        ether_type,
        &[&[0, 1, 8, 0, 6, 4, 0, 1][..], &sender_mac, &get_octets(sender_address), &[0; 10]].concat(),
    )
}

fn create_neighbor_message(icmp_type: u8, source: &'static str, target: &str, mac: [u8; 6]) -> Packet {
    let body = [&[0; 4][..], &get_octets(target), &[icmp_type - 134, 1], &mac].concat();
    Packet::create_icmp([source, "ff02::1"], Egress, icmp_type, &body)
}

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

    vm.set_identity(VmIdentity { addresses: vec!["10.0.0.4/30".parse().unwrap()], ..create_identity() });
    vm.assert_forwarded(&create_packet("10.0.0.7"));
    vm.assert_dropped(&create_packet("10.0.0.8"), SpoofedAddress);
    for identity in [VmIdentity { source_check: false, ..create_identity() }, VmIdentity::default()] {
        vm.set_identity(identity);
        vm.assert_forwarded(&create_packet("10.9.9.9"));
        assert_eq!(vm.send_frame(Egress, &frame), Verdict::Forward);
    }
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
fn listener_reports_and_dhcp_clients_pass_without_an_address() {
    let mut vm = TestVm::new(&[]);
    for source in ["::", LINK_LOCAL] {
        let report = Packet::create_icmp([source, "ff02::16"], Egress, 143, &[0; 24]);
        vm.assert_forwarded(&Packet { hop_limit: 1, ..report.with_extension(0, &[0, 5, 2, 0, 0, 1, 0], 8) });
    }
    vm.assert_dropped(&Packet::create_icmp(FAMILIES[1], Ingress, 130, &[0; 20]), NoMatchingRule);
    for (ends, ports) in [(["0.0.0.0", "255.255.255.255"], [68, 67]), ([LINK_LOCAL, "ff02::1:2"], [546, 547])] {
        let request = Packet::create_udp(ends, Egress, ports, 40);
        vm.assert_forwarded(&request);
        vm.assert_forwarded(&request.to_reply());
        vm.assert_dropped(&Packet::create_udp(ends, Ingress, ports, 40), NoMatchingRule);
        vm.assert_dropped(&Packet::create_udp(ends, Ingress, [ports[1], 22], 40), NoMatchingRule);
    }
    vm.assert_dropped(&Packet::create_udp(["10.0.0.6", "10.0.0.1"], Egress, [68, 67], 40), SpoofedAddress);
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
