use epochwall_policy::Direction::{Egress, Ingress};

use super::fixture::{TestVm, allow_port};
use super::frames::{FAMILIES, Packet};
use crate::DropReason::*;
use crate::flow::tcp_flag::SYN;
use crate::verdict::Verdict;

/// A datagram of 64 bytes, in which every 8 bytes after the header look like a UDP header for `payload_port`.
fn create_datagram(ends: [&'static str; 2], port: u16, payload_port: u16) -> Packet {
    let imitation = Packet::create_udp(ends, Ingress, [9, payload_port], 0).payload.repeat(7);
    Packet::create_udp(ends, Ingress, [9, port], 56).with_bytes(8, &imitation)
}

#[test]
fn later_fragments_inherit_the_verdict_and_are_never_read_as_ports() {
    for ends in FAMILIES {
        let mut vm = TestVm::new(&[allow_port(Ingress, 53)]);
        let (allowed, denied) = (create_datagram(ends, 53, 22), create_datagram(ends, 22, 53));
        for range in [0..16, 48..64, 16..48] {
            vm.assert_forwarded(&allowed.to_fragment(1, range.clone()));
            vm.assert_dropped(&denied.to_fragment(2, range), NoMatchingRule);
        }
        vm.assert_forwarded(&allowed.to_reply().to_fragment(1, 0..16));
        assert_eq!(vm.send_packet(&allowed.to_fragment(1, 16..48)), Verdict::Hold);
    }
}

#[test]
fn a_first_fragment_must_hold_the_whole_transport_header() {
    for ends in FAMILIES {
        let mut vm = TestVm::allow_everything();
        let mut segment = Packet::create_tcp(ends, Ingress, [9, 22], SYN).with_bytes(12, &[0x80]);
        segment.payload.resize(64, 1);
        for end in [8, 16, 24, 36] {
            vm.assert_dropped(&segment.to_fragment(1, 0..end), InvalidFragment);
        }
        assert_eq!(vm.send_packet(&segment.to_fragment(1, 8..64)), Verdict::Hold);
        vm.assert_forwarded(&segment.to_fragment(1, 0..32));
        vm.assert_dropped(&segment.to_fragment(1, 8..64), OverlappingFragment);
    }
}

#[test]
fn an_overlap_ends_the_datagram_and_a_duplicate_does_not() {
    for ends in FAMILIES {
        let mut vm = TestVm::new(&[allow_port(Ingress, 53)]);
        let datagram = create_datagram(ends, 53, 0);
        vm.assert_forwarded(&datagram.to_fragment(1, 0..16));
        vm.assert_dropped(&datagram.to_fragment(1, 0..16), OverlappingFragment);
        vm.assert_dropped(&create_datagram(ends, 22, 0).to_fragment(1, 0..16), OverlappingFragment);
        vm.assert_forwarded(&datagram.to_fragment(1, 32..48));
        vm.assert_dropped(&datagram.to_fragment(1, 24..40), OverlappingFragment);
        vm.assert_dropped(&datagram.to_fragment(1, 48..64), OverlappingFragment);
    }
}

#[test]
fn fragments_past_the_end_or_past_64_kib_are_dropped() {
    for ends in FAMILIES {
        let mut vm = TestVm::allow_everything();
        let (datagram, mut oversized) = (create_datagram(ends, 53, 0), create_datagram(ends, 53, 0));
        oversized.payload.resize(65_600, 0);
        vm.assert_forwarded(&datagram.to_fragment(1, 0..16));
        vm.assert_forwarded(&datagram.to_fragment(1, 48..64));
        vm.assert_dropped(&oversized.to_fragment(1, 64..72), InvalidFragment);
        vm.assert_dropped(&oversized.to_fragment(2, 65_528..65_600), InvalidFragment);
    }
}

#[test]
fn later_fragments_are_judged_under_the_current_version() {
    for ends in FAMILIES {
        let mut vm = TestVm::new(&[allow_port(Ingress, 53)]);
        let datagram = create_datagram(ends, 53, 0);
        vm.assert_forwarded(&datagram.to_fragment(1, 0..16));
        vm.set_rules(&[allow_port(Egress, 0)]);
        vm.assert_dropped(&datagram.to_fragment(1, 16..32), ConnectionRevoked);
        vm.set_rules(&[allow_port(Ingress, 53)]);
        vm.assert_forwarded(&datagram.to_fragment(1, 32..48));
    }
}

#[test]
fn a_datagram_that_lost_a_fragment_does_not_block_the_next_with_its_identification() {
    let mut vm = TestVm::new(&[allow_port(Ingress, 53)]);
    let datagram = create_datagram(FAMILIES[0], 53, 0);
    vm.assert_forwarded(&datagram.to_fragment(0, 0..16));
    vm.advance_seconds(30);
    for identification in (0..2000).chain([0]) {
        vm.assert_forwarded(&datagram.to_fragment(identification, 0..16));
    }
    vm.assert_forwarded(&datagram.to_fragment(1999, 16..64));
    assert_eq!(vm.send_packet(&datagram.to_fragment(1, 16..64)), Verdict::Hold);
}

#[test]
fn a_flood_of_denied_first_fragments_displaces_no_permitted_datagram() {
    let mut vm = TestVm::new(&[allow_port(Ingress, 53)]);
    let [allowed, denied] = [53, 22].map(|port| create_datagram(FAMILIES[0], port, 0));
    vm.assert_forwarded(&allowed.to_fragment(0, 0..16));
    (1..3000).for_each(|identification| vm.assert_dropped(&denied.to_fragment(identification, 0..16), NoMatchingRule));
    vm.assert_forwarded(&allowed.to_fragment(0, 16..64));
}

#[test]
fn a_dropped_fragment_does_not_refresh_its_connection() {
    let mut vm = TestVm::new(&[allow_port(Ingress, 53)]);
    let datagram = create_datagram(FAMILIES[0], 53, 0);
    vm.assert_forwarded(&datagram.to_fragment(1, 0..16));
    vm.advance_seconds(29);
    vm.set_rules(&[allow_port(Ingress, 0)]);
    vm.assert_dropped(&datagram.to_fragment(1, 8..24), OverlappingFragment);
    vm.advance_seconds(1);
    vm.assert_dropped(&datagram.to_reply(), NoMatchingRule);
}

#[test]
fn a_successor_continues_datagrams_in_transit_under_its_own_rules() {
    for ends in FAMILIES {
        let mut vm = TestVm::new(&[allow_port(Ingress, 53), allow_port(Ingress, 22)]);
        let (allowed, revoked) = (create_datagram(ends, 53, 22), create_datagram(ends, 22, 53));
        vm.assert_forwarded(&allowed.to_fragment(1, 0..16));
        vm.assert_forwarded(&revoked.to_fragment(2, 0..16));
        vm.reimport_filter_state();
        vm.set_rules(&[allow_port(Ingress, 53)]);
        vm.assert_dropped(&allowed.to_fragment(1, 8..16), OverlappingFragment);
        vm.assert_forwarded(&allowed.to_fragment(1, 16..64));
        vm.assert_dropped(&revoked.to_fragment(2, 16..64), NoMatchingRule);
    }
}
