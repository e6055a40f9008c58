use az::{Az, WrappingAs};
use epochwall_policy::Direction::Ingress;
use epochwall_policy::protocol::{TCP, UDP};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::frames::{FAMILIES, Packet, build_ethernet, get_octets};
use crate::flow::tcp_flag::{ACK, FIN};
use crate::frame::segmentation::OffloadedFrame;
use crate::ports::offloads::Offloads;

const SEGMENT_SIZE: usize = 1001;
const PUSH: u8 = 0x08;
const CONGESTION_WINDOW_REDUCED: u8 = 0x80;

#[derive(Clone, Copy, Debug)]
enum Encapsulation {
    Vxlan { has_checksum: bool },
    Gre { has_checksum: bool },
    IpInIp,
}

#[derive(Clone, Copy, Debug)]
struct Tunnel {
    encapsulation: Encapsulation,
    outer_ends: [&'static str; 2],
    inner_ends: [&'static str; 2],
    protocol: u8,
}

fn compute_sum(bytes: &[u8]) -> u16 {
    let words = bytes.chunks(2).map(|word| u64::from(word[0]) << 8 | u64::from(word.get(1).copied().unwrap_or(0)));
    ((words.sum::<u64>() + 0xfffe) % 0xffff + 1).az::<u16>()
}

fn build_pseudo_header(packet: &Packet) -> Vec<u8> {
    let fields = [packet.protocol.into(), packet.payload.len().az::<u16>()].map(u16::to_be_bytes).concat();
    [get_octets(packet.source), get_octets(packet.destination), fields].concat()
}

/// Returns the bytes of `packet`, with the IPv4 identification and header checksum.
fn finish_packet(packet: &Packet, identification: u8) -> Vec<u8> {
    let mut bytes = Packet { ipv4_fragment: [0, identification, 0, 0], ..packet.clone() }.to_ip_bytes();
    if !packet.is_ipv6() {
        let checksum = !compute_sum(&bytes[..20]);
        bytes[10..12].copy_from_slice(&checksum.to_be_bytes());
    }
    bytes
}

impl Tunnel {
    fn iter_all() -> impl Iterator<Item = Self> {
        let encapsulations = [false, true]
            .into_iter()
            .flat_map(|has_checksum| [Encapsulation::Vxlan { has_checksum }, Encapsulation::Gre { has_checksum }]);
        encapsulations.chain([Encapsulation::IpInIp]).flat_map(|encapsulation| {
            (0..8).map(move |bits: usize| Self {
                encapsulation,
                outer_ends: FAMILIES[bits & 1],
                inner_ends: FAMILIES[bits >> 1 & 1],
                protocol: [TCP, UDP][bits >> 2],
            })
        })
    }

    /// Returns the length of the inner transport header, and the offset of its checksum.
    fn get_transport_layout(self) -> (usize, usize) {
        if self.protocol == TCP { (20, 16) } else { (8, 6) }
    }

    /// Returns packet `index` of a stream, as a sender without offloads would transmit it.
    fn build_frame(self, index: usize, tcp_flags: u8, data: &[u8], is_deferred: bool) -> Vec<u8> {
        let mut inner = if self.protocol == TCP {
            let sequence = (u32::MAX - 1500).wrapping_add((index * SEGMENT_SIZE).az::<u32>());
            Packet::create_tcp(self.inner_ends, Ingress, [9, 80], tcp_flags).with_bytes(4, &sequence.to_be_bytes())
        } else {
            Packet::create_udp(self.inner_ends, Ingress, [9, 80], data.len().az::<u16>())
        };
        let (header_length, checksum_offset) = self.get_transport_layout();
        inner.payload.splice(header_length.., data.iter().copied());
        let checksum = match is_deferred {
            true => compute_sum(&build_pseudo_header(&inner)),
            false => !compute_sum(&[build_pseudo_header(&inner), inner.payload.clone()].concat()),
        };
        let inner_bytes =
            finish_packet(&inner.with_bytes(checksum_offset, &checksum.to_be_bytes()), index.wrapping_as::<u8>());
        let inner_type: u16 = if inner.is_ipv6() { 0x86dd } else { 0x0800 };
        let outer = match self.encapsulation {
            Encapsulation::Vxlan { has_checksum } => {
                let payload = [vec![8, 0, 0, 0, 0, 0, 7, 0], build_ethernet(inner_type, &inner_bytes)].concat();
                let outer = Packet::create_udp(self.outer_ends, Ingress, [9, 4789], payload.len().az::<u16>())
                    .with_bytes(8, &payload);
                let checksum = !compute_sum(&[build_pseudo_header(&outer), outer.payload.clone()].concat());
                if has_checksum { outer.with_bytes(6, &checksum.to_be_bytes()) } else { outer }
            }
            Encapsulation::Gre { has_checksum } => {
                let mut header = [[u8::from(has_checksum) << 7, 0], inner_type.to_be_bytes()].concat();
                header.resize(if has_checksum { 8 } else { 4 }, 0);
                let outer = Packet::new(self.outer_ends, Ingress, 47, &[header, inner_bytes].concat());
                if has_checksum { outer.with_bytes(4, &(!compute_sum(&outer.payload)).to_be_bytes()) } else { outer }
            }
            Encapsulation::IpInIp => {
                Packet::new(self.outer_ends, Ingress, if inner.is_ipv6() { 41 } else { 4 }, &inner_bytes)
            }
        };
        build_ethernet(
            if outer.is_ipv6() { 0x86dd } else { 0x0800 },
            &finish_packet(&outer, 100 + index.wrapping_as::<u8>()),
        )
    }

    /// Returns `data` in one frame, as a packet socket reports it.
    fn build_message(self, data: &[u8], segment_size: usize) -> Vec<u8> {
        let frame = self.build_frame(0, ACK | FIN | PUSH | CONGESTION_WINDOW_REDUCED, data, true);
        let (header_length, checksum_offset) = self.get_transport_layout();
        let fields = [0, segment_size, frame.len() - data.len() - header_length, checksum_offset];
        let kind = if self.protocol == UDP { 5 } else { 0x80 | if self.inner_ends[0].contains(':') { 4 } else { 1 } };
        [vec![1, kind], fields.map(|field| field.az::<u16>().to_ne_bytes()).concat(), frame].concat()
    }
}

/// Returns the frame that a device transmits for `message`.
fn write_deferred_checksum(message: &[u8]) -> Vec<u8> {
    assert_eq!(message[..6], [1, 0, 0, 0, 0, 0]);
    let [start, offset] = [6, 8].map(|index| usize::from(u16::from_ne_bytes([message[index], message[index + 1]])));
    let mut frame = message[10..].to_vec();
    let checksum = !compute_sum(&frame[start..]);
    frame[start + offset..][..2].copy_from_slice(&checksum.to_be_bytes());
    frame
}

#[test]
fn the_segments_of_a_tunneled_frame_equal_those_of_a_sender_without_offloads() {
    let data: Vec<u8> = SmallRng::seed_from_u64(0).random_iter().take(2 * SEGMENT_SIZE + 77).collect();
    for tunnel in Tunnel::iter_all() {
        let message = tunnel.build_message(&data, SEGMENT_SIZE);
        let (bytes, segment_length) = OffloadedFrame::parse(&message).unwrap().create_segments().unwrap();
        let flags = [ACK | CONGESTION_WINDOW_REDUCED, ACK, ACK | FIN | PUSH];
        let expected = data
            .chunks(SEGMENT_SIZE)
            .enumerate()
            .map(|(index, data)| tunnel.build_frame(index, flags[index], data, false));
        assert!(bytes.chunks(segment_length).map(write_deferred_checksum).eq(expected), "{tunnel:?}");
    }
}

#[test]
fn a_segment_size_that_makes_more_than_256_packets_is_refused() {
    let tunnel = Tunnel::iter_all().next().unwrap();
    for (segment_size, is_accepted) in [(0, false), (9, false), (10, true)] {
        let message = tunnel.build_message(&[7; 2560], segment_size);
        assert_eq!(OffloadedFrame::parse(&message).unwrap().create_segments().is_some(), is_accepted);
    }
}

#[test]
fn damaged_headers_never_panic_or_change_the_outer_addresses() {
    let (mut random, mut segmented_count) = (SmallRng::seed_from_u64(1), 0);
    for tunnel in Tunnel::iter_all() {
        let original = tunnel.build_message(&[7; 30], 12);
        for _ in 0..2000 {
            let mut message = original.clone();
            for _ in 0..random.random_range(1..4) {
                message[random.random_range(0..original.len())] = random.random();
            }
            if let Some((bytes, segment_length)) =
                OffloadedFrame::parse(&message).and_then(|frame| frame.create_segments())
            {
                let addresses = if message[22] == 0x86 { 32..64 } else { 36..44 };
                assert!(
                    bytes
                        .chunks(segment_length)
                        .all(|segment| segment[addresses.clone()] == message[addresses.clone()])
                );
                segmented_count += 1;
            }
        }
    }
    assert!(segmented_count > 10_000, "{segmented_count}");
}

#[test]
fn merged_frame_without_a_deferred_checksum_is_transmitted_with_valid_checksums() {
    let data: Vec<u8> = SmallRng::seed_from_u64(2).random_iter().take(2 * SEGMENT_SIZE + 77).collect();
    for tunnel in Tunnel::iter_all().filter(|tunnel| matches!(tunnel.encapsulation, Encapsulation::IpInIp)) {
        // Removing the outer IP header leaves a plain frame.
        let outer_length = if tunnel.outer_ends == FAMILIES[0] { 20 } else { 40 };
        let build_frame = |index, data: &[u8], is_deferred| {
            let ether_type = if tunnel.inner_ends == FAMILIES[0] { 0x0800 } else { 0x86dd };
            build_ethernet(ether_type, &tunnel.build_frame(index, ACK, data, is_deferred)[14 + outer_length..])
        };
        let mut header = tunnel.build_message(&data, SEGMENT_SIZE)[..10].to_vec();
        (header[0], header[1]) = (2, header[1] & 0x7f);
        header[6..].fill(0);
        let message = [header, build_frame(0, &data, false)].concat();
        let create_offloads =
            |has_tso| Offloads::Negotiated { checksum: true, tcp_ipv4: has_tso, tcp_ipv6: has_tso, ecn: false };

        let (bytes, packet_length) = create_offloads(false).convert_frame(&message).unwrap();
        let expected = data.chunks(SEGMENT_SIZE).enumerate().map(|(index, data)| build_frame(index, data, false));
        assert!(bytes.chunks(packet_length).map(write_deferred_checksum).eq(expected), "{tunnel:?}");

        let offloads = if tunnel.protocol == UDP { Offloads::Kernel } else { create_offloads(true) };
        assert!(!offloads.accepts_frame(&message));
        let (bytes, _) = offloads.convert_frame(&message).unwrap();
        assert!(offloads.accepts_frame(&bytes));
        assert_eq!(bytes[10..], build_frame(0, &data, true));
    }
}
