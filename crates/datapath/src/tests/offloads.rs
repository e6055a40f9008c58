//! A virtio header cannot make a port emit anything but what the filter has judged.

use epochwall_policy::Direction::Egress;

use super::control::create_dhcp_message;
use super::fixture::TestVm;
use super::frames::{FAMILIES, Packet};
use crate::DropReason::*;
use crate::filter::PortKind;
use crate::flow::tcp_flag::{ACK, FIN};
use crate::verdict::Verdict;

const IPV4: [&str; 2] = FAMILIES[0];
const TCP_IPV4: u8 = 1;
const UDP_FRAGMENTS: u8 = 3;
const TCP_IPV6: u8 = 4;
const UDP_SEGMENTS: u8 = 5;

/// `checksum` is the start and the offset of a deferred one.
fn build_message(packet: &Packet, kind: u8, segment_size: u16, checksum: Option<[u16; 2]>) -> Vec<u8> {
    let [start, offset] = checksum.unwrap_or_default();
    let fields = [0, segment_size, start, offset].map(u16::to_ne_bytes).concat();
    [&[checksum.is_some().into(), kind][..], &fields, &packet.to_frame()].concat()
}

fn use_real_port(mut vm: TestVm) -> TestVm {
    vm.port_kind = PortKind::Real;
    vm
}

fn create_segment(ends: [&'static str; 2], data_length: usize) -> Packet {
    let mut segment = Packet::create_tcp(ends, Egress, [9, 22], ACK);
    segment.payload.resize(20 + data_length, 0);
    segment
}

#[test]
fn no_fragment_passes_with_any_segmentation() {
    let mut vm = use_real_port(TestVm::allow_everything());
    for ends in FAMILIES {
        let datagram = Packet::create_udp(ends, Egress, [9, 53], 400);
        let [first, later] = [0..16, 16..408].map(|range| datagram.to_fragment(1, range));
        for fragment in [first, later] {
            for kind in 1..=u8::MAX {
                vm.assert_frame_dropped(Egress, &build_message(&fragment, kind, 64, None), InvalidOffload);
            }
            assert_eq!(vm.send_frame(Egress, &build_message(&fragment, 0, 0, None)), Verdict::Forward);
        }
    }
}

#[test]
fn a_segmentation_passes_only_if_it_describes_its_frame() {
    let mut vm = use_real_port(TestVm::allow_everything());
    let [segment, ipv6_segment] = FAMILIES.map(|ends| create_segment(ends, 3000));
    let datagram = Packet::create_udp(IPV4, Egress, [9, 4789], 3000);
    for message in [
        build_message(&segment, TCP_IPV4, 1448, Some([34, 16])),
        build_message(&segment, TCP_IPV4 | 0x80, 1448, None),
        build_message(&ipv6_segment, TCP_IPV6, 1428, Some([54, 16])),
        build_message(&datagram, UDP_SEGMENTS, 1200, Some([34, 6])),
        build_message(&datagram, TCP_IPV6, 1200, Some([104, 16])),
        build_message(&create_segment(IPV4, 65_495), TCP_IPV4, 64, Some([34, 16])),
    ] {
        assert_eq!(vm.send_frame(Egress, &message), Verdict::Forward);
    }
    for message in [
        build_message(&datagram, UDP_FRAGMENTS, 1200, Some([34, 6])),
        build_message(&datagram, UDP_FRAGMENTS, 1200, None),
        build_message(&datagram, TCP_IPV4, 1200, None),
        build_message(&datagram, UDP_SEGMENTS, 1200, Some([34, 8])),
        build_message(&segment, UDP_SEGMENTS, 1200, Some([34, 16])),
        build_message(&segment, TCP_IPV6, 1448, Some([34, 16])),
        build_message(&segment, TCP_IPV4, 1448, Some([14, 36])),
        build_message(&segment, TCP_IPV4, 1448, Some([54, 16])),
        build_message(&segment.with_flags(FIN), TCP_IPV4, 1448, Some([34, 16])),
        build_message(&segment, TCP_IPV4, 0, Some([34, 16])),
        build_message(&segment, TCP_IPV4, 2, Some([34, 16])),
        [build_message(&create_segment(IPV4, 10), TCP_IPV4, 2, Some([34, 16])), vec![0; 3000]].concat(),
    ] {
        vm.assert_frame_dropped(Egress, &message, InvalidOffload);
    }
}

#[test]
fn a_control_message_that_an_offload_would_change_is_not_exempt() {
    let mut vm = use_real_port(TestVm::new(&[]));
    for (ends, start) in [([IPV4[0], "255.255.255.255"], 34), ([super::control::LINK_LOCAL, "ff02::1:2"], 54)] {
        let request = create_dhcp_message(ends, Egress, true);
        assert_eq!(vm.send_frame(Egress, &build_message(&request, 0, 0, Some([start, 6]))), Verdict::Forward);
        for message in [
            build_message(&request, UDP_SEGMENTS, 4, Some([start, 6])),
            build_message(&request, 0, 0, Some([start, 8])),
        ] {
            vm.assert_frame_dropped(Egress, &message, NoMatchingRule);
        }
    }
    let report = Packet::new([IPV4[0], "224.0.0.22"], Egress, 2, &[0x16, 0, 0, 0, 239, 1, 1, 1]);
    assert_eq!(vm.send_frame(Egress, &build_message(&report, 0, 0, Some([34, 2]))), Verdict::Forward);
    vm.assert_frame_dropped(Egress, &build_message(&report, 0, 0, Some([34, 0])), InvalidOffload);
}
