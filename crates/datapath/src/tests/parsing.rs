use epochwall_policy::Direction::{Egress, Ingress};
use epochwall_policy::{NicIdentity, PortRange, Rule};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::fixture::{TestVm, allow_port, create_identity};
use super::frames::{FAMILIES, Packet, build_ethernet};
use crate::DropReason::*;
use crate::filter::PortKind;
use crate::flow::tcp_flag::{ACK, FIN, RST, SYN};
use crate::frame::{Content, parse_flow, parse_frame};
use crate::verdict::Verdict;

const IPV4: [&str; 2] = FAMILIES[0];
const IPV6: [&str; 2] = FAMILIES[1];

/// Hop-by-hop options, destination options, a spent routing header and an authentication header.
fn add_mixed_chain(packet: &Packet) -> Packet {
    packet
        .with_extension(51, &[4], 24)
        .with_extension(43, &[2, 4, 0], 24)
        .with_extension(60, &[31], 256)
        .with_extension(0, &[0], 8)
}

#[test]
fn foreign_link_layers_have_their_own_reasons() {
    let mut vm = TestVm::allow_everything();
    let payload = Packet::create_udp(IPV4, Ingress, [1, 2], 0).to_ip_bytes();
    for (ether_type, reason) in
        [(0x8100, VlanTag), (0x88a8, VlanTag), (0x88cc, UnknownEtherType), (46, UnknownEtherType)]
    {
        vm.assert_frame_dropped(Ingress, &build_ethernet(ether_type, &payload), reason);
    }
    vm.assert_frame_dropped(Ingress, &build_ethernet(0x86dd, &[payload, vec![0; 20]].concat()), MalformedHeader);
    vm.assert_frame_dropped(Ingress, &[0; 13], Truncated);
}

#[test]
fn padding_and_the_largest_frames_pass_and_every_truncation_is_dropped() {
    for ends in FAMILIES {
        let mut vm = TestVm::allow_everything();
        let frame = Packet::create_tcp(ends, Ingress, [1, 2], SYN).to_frame();
        assert_eq!(vm.send_frame(Ingress, &[&frame[..], &[0xff; 18]].concat()), Verdict::Forward);
        for length in 0..frame.len() {
            assert!(matches!(vm.send_frame(Ingress, &frame[..length]), Verdict::Drop(Truncated | InconsistentLength)));
        }
        vm.assert_forwarded(&Packet::create_udp(ends, Ingress, [1, 2], u16::MAX - 28));
    }
}

#[test]
fn inconsistent_lengths_are_dropped() {
    let mut vm = TestVm::allow_everything();
    for ends in FAMILIES {
        for udp_length in [0, 7, 11, 13] {
            vm.assert_dropped(
                &Packet::create_udp(ends, Ingress, [1, 2], 4).with_bytes(5, &[udp_length]),
                InconsistentLength,
            );
        }
        for data_offset in [0x40, 0x60] {
            vm.assert_dropped(
                &Packet::create_tcp(ends, Ingress, [1, 2], SYN).with_bytes(12, &[data_offset]),
                InconsistentLength,
            );
        }
    }
    // A short header length, a header longer than the packet, and a total length shorter than the header.
    for (offset, byte) in [(14, 0x44), (14, 0x4f), (17, 19)] {
        let mut frame = Packet::create_udp(IPV4, Ingress, [1, 2], 0).to_frame();
        frame[offset] = byte;
        vm.assert_frame_dropped(Ingress, &frame, InconsistentLength);
    }
}

#[test]
fn ipv4_options_pass_except_source_routes() {
    let mut vm = TestVm::new(&[allow_port(Ingress, 53)]);
    let create_packet = |port, options: &[u8]| Packet {
        ipv4_options: options.to_vec(),
        ..Packet::create_udp(IPV4, Ingress, [9, port], 0)
    };
    vm.assert_forwarded(&create_packet(53, &[1, 7, 7, 4, 131, 131, 131, 131]));
    vm.assert_dropped(&create_packet(54, &[0, 9, 0, 53]), NoMatchingRule);
    vm.assert_dropped(&create_packet(53, &[1, 131, 7, 4, 1, 2, 3, 4]), SourceRoute);
    vm.assert_dropped(&create_packet(53, &[148, 4, 0, 0, 137, 3, 4, 0]), SourceRoute);
    for options in [[7, 0, 0, 0], [7, 5, 0, 0], [1, 1, 1, 7]] {
        vm.assert_dropped(&create_packet(53, &options), MalformedHeader);
    }
}

#[test]
fn ports_are_read_behind_mixed_long_and_truncated_extension_chains() {
    let mut vm = TestVm::new(&[allow_port(Ingress, 443)]);
    let [allowed, denied] = [443, 22].map(|port| Packet::create_tcp(IPV6, Ingress, [9, port], SYN));
    vm.assert_forwarded(&add_mixed_chain(&allowed));
    vm.assert_dropped(&add_mixed_chain(&denied), NoMatchingRule);

    let add_long_chain =
        |packet: &Packet, count| (0..count).fold(packet.clone(), |packet, _| packet.with_extension(60, &[255], 2048));
    vm.assert_forwarded(&add_long_chain(&allowed, 8));
    vm.assert_dropped(&add_long_chain(&denied, 8), NoMatchingRule);
    vm.assert_dropped(&add_long_chain(&allowed, 9), ExtensionChainTooLong);

    let mut truncated = add_mixed_chain(&allowed);
    while truncated.payload.pop().is_some() {
        vm.assert_dropped(&truncated, Truncated);
    }
    vm.assert_dropped(&allowed.with_extension(0, &[0], 8).with_extension(60, &[0], 8), MalformedHeader);
    vm.assert_dropped(&allowed.with_extension(43, &[2, 0, 0], 24), SourceRoute);
    vm.assert_dropped(&allowed.with_extension(43, &[2, 4, 1], 24), SourceRoute);
}

#[test]
fn invalid_tcp_flags_are_dropped_inside_a_connection() {
    let mut vm = TestVm::allow_everything();
    let [segment, _] = vm.connect(IPV4, Ingress, [9, 22]);
    for flags in [0, 0xc0, SYN | FIN, SYN | RST, SYN | FIN | ACK] {
        vm.assert_dropped(&segment.with_flags(flags), InvalidTcpFlags);
    }
    vm.assert_forwarded(&segment.with_flags(0xc0 | SYN));
}

#[test]
fn a_port_range_opens_exactly_its_ports() {
    let range = PortRange { first: 1023, last: 4099 };
    let mut vm = TestVm::new(&[Rule { destination_ports: range, ..allow_port(Ingress, 0) }]);
    for ends in FAMILIES {
        for ports in (0..=u16::MAX).collect::<Vec<_>>().chunks(64) {
            let frames: Vec<_> =
                ports.iter().map(|&port| Packet::create_tcp(ends, Ingress, [9, port], SYN).to_frame()).collect();
            let verdicts = vm.send_batch(Ingress, &frames.iter().map(Vec::as_slice).collect::<Vec<_>>());
            for (&port, verdict) in ports.iter().zip(verdicts) {
                assert_eq!(verdict == Verdict::Forward, range.contains(port), "port {port}");
            }
        }
    }
}

#[test]
fn a_deferred_checksum_cannot_overwrite_filtered_fields() {
    let mut vm = TestVm::allow_everything();
    vm.port_kind = PortKind::Real;
    let add_header = |flags: u8, start: u16, offset: u16, packet: &Packet| {
        [&[flags, 0, 0, 0, 0, 0][..], &start.to_ne_bytes(), &offset.to_ne_bytes(), &packet.to_frame()].concat()
    };
    let (segment, datagram) =
        (Packet::create_tcp(IPV4, Egress, [9, 22], SYN), Packet::create_udp(IPV6, Egress, [9, 4789], 80));
    for frame in [add_header(1, 34, 16, &segment), add_header(1, 54, 6, &datagram), add_header(1, 104, 16, &datagram)] {
        assert_eq!(vm.send_frame(Egress, &frame), Verdict::Forward);
    }
    // The source address, the destination port and the flags.
    for (start, offset) in [(26, 0), (34, 2), (34, 12)] {
        vm.assert_frame_dropped(Egress, &add_header(1, start, offset, &segment), InvalidOffload);
    }
    vm.assert_frame_dropped(Egress, &add_header(crate::frame::virtio::HAD_VLAN_TAG, 0, 0, &segment), VlanTag);
    vm.assert_frame_dropped(Egress, &[0; 9], Truncated);

    let frame = add_header(0, 0, 0, &segment);
    for identity in
        [NicIdentity { mac: None, ..create_identity() }, NicIdentity { addresses: vec![], ..create_identity() }]
    {
        vm.set_identity(identity);
        vm.assert_frame_dropped(Egress, &frame, IdentityUndeclared);
        vm.assert_frame_dropped(Ingress, &frame, IdentityUndeclared);
    }
    vm.set_identity(NicIdentity { source_check: false, ..NicIdentity::default() });
    assert_eq!(vm.send_frame(Egress, &frame), Verdict::Forward);
}

#[test]
fn mutated_frames_never_panic_and_agree_with_etherparse() {
    let mut seeds = vec![add_mixed_chain(&Packet::create_udp(IPV6, Egress, [546, 547], 8))];
    for ends in FAMILIES {
        let (segment, datagram) =
            (Packet::create_tcp(ends, Egress, [9, 22], SYN), Packet::create_udp(ends, Egress, [68, 67], 40));
        let error_type = if segment.is_ipv6() { 1 } else { 3 };
        seeds.push(Packet::create_icmp(ends, Ingress, error_type, &[vec![0; 4], segment.to_ip_bytes()].concat()));
        seeds.push(Packet::create_icmp(ends, Egress, 136, &[vec![0; 20], vec![2, 1, 0, 0, 0, 0, 0, 0]].concat()));
        seeds.extend([datagram.to_fragment(1, 0..16), datagram.to_fragment(1, 16..48), segment, datagram]);
    }
    let (mut vm, mut random, mut compared_count) = (TestVm::allow_everything(), SmallRng::seed_from_u64(1), 0);
    for _ in 0..200_000 {
        let packet = &seeds[random.random_range(0..seeds.len())];
        let mut frame = packet.to_frame();
        for _ in 0..random.random_range(1..4) {
            let offset = random.random_range(12..frame.len().min(110));
            frame[offset] = [random.random(), 0, 1, 6, 17, 43, 44, 51, 58, 60][random.random_range(0..10)];
        }
        frame.truncate(random.random_range(0..frame.len() * 8));
        vm.send_frame(packet.direction, &frame);

        let Ok(Content::Ip(datagram)) = parse_frame(&frame, Egress, None).map(|frame| frame.content) else { continue };
        let (Ok(flow), Ok(sliced)) = (parse_flow(&datagram, Egress), etherparse::SlicedPacket::from_ethernet(&frame))
        else {
            continue;
        };
        let expected_ports = match sliced.transport {
            Some(etherparse::TransportSlice::Tcp(tcp)) => [tcp.source_port(), tcp.destination_port()],
            Some(etherparse::TransportSlice::Udp(udp)) => [udp.source_port(), udp.destination_port()],
            _ => continue,
        };
        // etherparse also walks an authentication header after IPv4.
        if datagram.protocol != 51 {
            assert_eq!(flow.key.get_ports(Egress), expected_ports, "{frame:02x?}");
            compared_count += 1;
        }
    }
    assert!(compared_count > 20_000, "only {compared_count} frames were compared");
}
