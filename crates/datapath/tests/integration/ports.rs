//! Real ports, with Unix datagram sockets in place of the devices, which would need root.

use std::io::ErrorKind;
use std::os::unix::net::UnixDatagram;
use std::sync::Arc;

use epochwall_classifier::PolicyIndex;
use epochwall_datapath::{Datapath, DatapathConfig, DeviceKind, DropReason, KernelDevice, PortDevice, PortDevices};
use epochwall_policy::Direction::{Egress, Ingress};
use epochwall_policy::{Action, PortRange, Rule, RuleSet};
use etherparse::PacketBuilder;

use crate::fixture::{
    TIMEOUT, VALID_LEASE, build_fragments, build_frame, create_gate, create_id, read_port_counters,
    start_with_open_gate, wait_until,
};

/// The far end of a device.
struct Peer(UnixDatagram);

impl Peer {
    fn create_device(kind: DeviceKind) -> (Self, PortDevice) {
        let (peer, device) = UnixDatagram::pair().unwrap();
        peer.set_read_timeout(Some(TIMEOUT)).unwrap();
        device.set_nonblocking(true).unwrap();
        (Self(peer), KernelDevice::new(kind, device.into()).into())
    }

    fn send_frame(&self, frame: &[u8]) {
        self.0.send(&[&[0; 10], frame].concat()).unwrap();
    }

    fn receive_message(&self) -> Vec<u8> {
        let mut buffer = vec![0; 70_000];
        let length = self.0.recv(&mut buffer).unwrap();
        buffer[..length].to_vec()
    }

    #[track_caller]
    fn assert_next_frame(&self, expected: &[u8]) {
        assert_eq!(&self.receive_message()[10..], expected);
    }
}

/// Returns the guest's and the uplink's far ends.
fn attach_port(datapath: &Datapath, kind: DeviceKind) -> (Peer, Peer) {
    let [(guest_peer, guest), (uplink_peer, uplink)] = [DeviceKind::PacketSocket, kind].map(Peer::create_device);
    datapath.attach_port(create_id("a").into(), PortDevices { guest, uplink }).unwrap();
    (guest_peer, uplink_peer)
}

#[test]
fn a_port_with_expensive_policies_delivers_every_queued_frame_in_its_short_turns() {
    for kind in [DeviceKind::PacketSocket, DeviceKind::Tap] {
        let datapath = Datapath::start(&DatapathConfig::default()).unwrap();
        let mut gate = create_gate(&datapath, "a", 1, 53);
        let create_rule = |number| Rule {
            source_ports: PortRange { first: number, last: 40_000 - number },
            destination_ports: PortRange { first: 9000 - number, last: 50_000 + number },
            ..Rule::new(create_id(&format!("rule-{number}")), 0, Ingress, Action::Deny)
        };
        let index = Arc::new(PolicyIndex::build(&RuleSet::from_rules((1..4000).map(create_rule).collect()).unwrap()));
        // So many that at most 8 frames fit in the time of a batch.
        let policy_count = 10_000_u32.div_ceil(index.get_lookup_cost(Ingress, false));
        gate.policies.extend((0..policy_count).map(|_| (create_id("expensive"), index.clone())));
        datapath.publish(VALID_LEASE, vec![gate]);
        let (guest, uplink) = attach_port(&datapath, kind);
        // The frames queue while the datapath is suspended. The first batch sets the port's limit for the others.
        let frames: Vec<_> = (0..100).map(|number| build_frame(Ingress, 53, &[number])).collect();
        let descriptors = datapath.suspend();
        frames.iter().for_each(|frame| uplink.send_frame(frame));
        datapath.resume(descriptors).unwrap();
        frames.iter().for_each(|frame| guest.assert_next_frame(frame));
    }
}

#[test]
fn permitted_frames_cross_in_order_with_their_virtio_headers() {
    for kind in [DeviceKind::PacketSocket, DeviceKind::Tap] {
        let datapath = start_with_open_gate();
        let (guest, uplink) = attach_port(&datapath, kind);
        let [first, last] = build_fragments(53, 1);
        for frame in [&build_frame(Ingress, 22, &[]), &last, &first] {
            uplink.send_frame(frame);
        }
        guest.assert_next_frame(&first);
        guest.assert_next_frame(&last);

        let header = [&[1, 5][..], &[42, 1400, 34, 6].map(u16::to_ne_bytes).concat()].concat();
        let offloaded = [header, build_frame(Egress, 53, &[7; 65_507])].concat();
        guest.send_frame(&build_frame(Egress, 54, &[]));
        guest.0.send(&offloaded).unwrap();
        assert_eq!(uplink.receive_message(), offloaded);
        let counters = read_port_counters(&datapath);
        assert_eq!((counters.received, counters.transmitted, counters.transmit_errors), (5, 3, 0));
    }
}

#[test]
fn an_offloaded_tunnel_frame_crosses_as_segments_in_order_or_is_counted() {
    let datapath = start_with_open_gate();
    let (guest, uplink) = attach_port(&datapath, DeviceKind::PacketSocket);
    let mut inner = vec![8, 0, 0, 0, 0, 0, 7, 0];
    let builder = PacketBuilder::ethernet2([2; 6], [4; 6]).ipv4([10, 7, 0, 1], [10, 7, 0, 2], 64).tcp(9, 80, 0, 512);
    builder.write(&mut inner, &[7; 35_000]).unwrap();
    let plain = build_frame(Ingress, 53, &[]);
    for checksum_start in [86, 84] {
        let header = [&[1, 1][..], &[104, 500, checksum_start, 16].map(u16::to_ne_bytes).concat()].concat();
        uplink.send_frame(&plain);
        uplink.0.send(&[header, build_frame(Ingress, 53, &inner)].concat()).unwrap();
    }
    uplink.send_frame(&plain);
    (0..2).for_each(|_| guest.assert_next_frame(&plain));
    for index in 0..70u32 {
        let message = guest.receive_message();
        assert_eq!((message.len(), message[1], &message[98..102]), (614, 0, &(index * 500).to_be_bytes()[..]));
    }
    guest.assert_next_frame(&plain);
    let counters = read_port_counters(&datapath);
    assert_eq!((counters.received, counters.transmitted, counters.transmit_errors), (5, 4, 1));
}

#[test]
fn a_fragment_that_is_held_at_a_takeover_follows_its_first_fragment() {
    let predecessor = start_with_open_gate();
    let (guest, uplink) = attach_port(&predecessor, DeviceKind::PacketSocket);
    let [first, last] = build_fragments(53, 1);
    uplink.send_frame(&last);
    wait_until(|| read_port_counters(&predecessor).received == 1);
    predecessor.start_buffering().unwrap();
    uplink.send_frame(&first);

    let successor = Datapath::start_suspended(&DatapathConfig::default()).unwrap();
    successor.publish(VALID_LEASE, vec![create_gate(&successor, "a", 1, 53)]);
    successor.resume(predecessor.suspend()).unwrap();
    guest.assert_next_frame(&first);
    guest.assert_next_frame(&last);
}

/// The header of a frame that a packet socket on a TAP has delivered without its own.
const FRAGMENTATION_HEADER: [u8; 10] = [0, 0x7f, 0, 0, 0, 0, 0, 0, 0, 0];

#[test]
fn a_datagram_with_fragmentation_offload_is_filtered_and_crosses_as_fragments_in_order() {
    let datapath = start_with_open_gate();
    let (guest, uplink) = attach_port(&datapath, DeviceKind::PacketSocket);
    let plain = build_frame(Ingress, 53, &[]);
    for length in [1473, 4000, 65_507] {
        let data: Vec<_> = (0..=250).cycle().take(length).collect();
        let [denied, permitted] = [22, 53].map(|port| build_frame(Ingress, port, &data));
        let mut deferred_checksum = permitted.clone();
        deferred_checksum[40] ^= 1;
        uplink.send_frame(&plain);
        for frame in [&denied, &deferred_checksum] {
            uplink.0.send(&[&FRAGMENTATION_HEADER, &frame[..]].concat()).unwrap();
        }
        uplink.send_frame(&plain);
        guest.assert_next_frame(&plain);
        let mut payload = Vec::new();
        while payload.len() < 8 + length {
            let message = guest.receive_message();
            let (header, data) = etherparse::Ipv4Header::from_slice(&message[24..]).unwrap();
            assert_eq!((&message[..10], header.header_checksum), (&[0; 10][..], header.calc_header_checksum()));
            assert_eq!(usize::from(header.total_len), 20 + data.len());
            assert_eq!(usize::from(header.fragment_offset.value()) * 8, payload.len());
            payload.extend_from_slice(data);
            assert!(header.total_len <= 1280 && header.more_fragments == (payload.len() < 8 + length));
        }
        assert!(payload == permitted[34..], "the fragments of {length} bytes differ from the datagram");
        guest.assert_next_frame(&plain);
    }
}

#[test]
fn fragmentation_offload_on_a_fragment_is_dropped() {
    let datapath = start_with_open_gate();
    let (guest, uplink) = attach_port(&datapath, DeviceKind::PacketSocket);
    for fragment in build_fragments(53, 1) {
        uplink.0.send(&[&FRAGMENTATION_HEADER, &fragment[..]].concat()).unwrap();
    }
    uplink.send_frame(&build_frame(Ingress, 53, &[]));
    guest.assert_next_frame(&build_frame(Ingress, 53, &[]));
    assert_eq!(datapath.get_counters().get_drop_count(DropReason::InvalidOffload), 2);
}

#[test]
fn a_fragment_that_is_held_when_the_gate_reopens_is_counted() {
    let datapath = start_with_open_gate();
    let (_guest, uplink) = attach_port(&datapath, DeviceKind::PacketSocket);
    uplink.send_frame(&build_fragments(53, 1)[1]);
    wait_until(|| read_port_counters(&datapath).received == 1);
    datapath.publish(VALID_LEASE, vec![]);
    datapath.publish(VALID_LEASE, vec![create_gate(&datapath, "a", 1, 53)]);
    assert_eq!(read_port_counters(&datapath).discarded + datapath.get_counters().get_total(), 1);
}

#[test]
fn frames_from_before_the_gate_opened_are_never_delivered() {
    let datapath = Datapath::start(&DatapathConfig::default()).unwrap();
    let (guest, uplink) = attach_port(&datapath, DeviceKind::PacketSocket);
    let gate = create_gate(&datapath, "a", 1, 53);
    for round in 0..300u16 {
        let is_lease_lapse = round % 2 == 0;
        match is_lease_lapse {
            true => datapath.publish(Default::default(), vec![gate.clone()]),
            false => datapath.publish(VALID_LEASE, vec![]),
        }
        (0..5).for_each(|_| uplink.send_frame(&build_frame(Ingress, 53, b"closed")));
        match is_lease_lapse {
            true => datapath.extend_lease(VALID_LEASE),
            false => datapath.publish(VALID_LEASE, vec![gate.clone()]),
        }
        let frame = build_frame(Ingress, 53, &round.to_be_bytes());
        uplink.send_frame(&frame);
        guest.assert_next_frame(&frame);
    }
    let counters = datapath.get_counters();
    let dropped_count =
        counters.get_drop_count(DropReason::GateClosed) + counters.get_drop_count(DropReason::LeaseExpired);
    assert_eq!(dropped_count + read_port_counters(&datapath).discarded, 1500);
}

#[test]
fn a_guest_that_stops_reading_costs_only_its_own_frames() {
    let datapath = start_with_open_gate();
    let (guest, uplink) = attach_port(&datapath, DeviceKind::PacketSocket);
    (0..3000).for_each(|_| uplink.send_frame(&build_frame(Ingress, 53, &[0; 1000])));
    wait_until(|| read_port_counters(&datapath).received == 3000);
    assert!(read_port_counters(&datapath).transmit_errors > 0);
    guest.send_frame(&build_frame(Egress, 53, &[]));
    uplink.assert_next_frame(&build_frame(Egress, 53, &[]));
}

#[test]
fn a_port_is_attached_once_and_closed_by_detaching() {
    let datapath = start_with_open_gate();
    let (_guest, uplink) = attach_port(&datapath, DeviceKind::PacketSocket);
    let [guest_device, uplink_device] = [DeviceKind::Tap; 2].map(|kind| Peer::create_device(kind).1);
    let error = datapath
        .attach_port(create_id("a").into(), PortDevices { guest: guest_device, uplink: uplink_device })
        .unwrap_err();
    assert_eq!(error.kind(), ErrorKind::AlreadyExists);
    assert!(datapath.detach_port(&create_id("a").into()) && !datapath.detach_port(&create_id("a").into()));
    assert_eq!(uplink.0.send(&[0]).unwrap_err().kind(), ErrorKind::ConnectionRefused);
    assert!(KernelDevice::open_interface("no-such-link").unwrap_err().to_string().contains("no-such-link"));
}

#[test]
fn a_successor_keeps_the_port_its_queued_frames_and_its_connections() {
    let predecessor = start_with_open_gate();
    let (guest, uplink) = attach_port(&predecessor, DeviceKind::PacketSocket);
    uplink.send_frame(&build_frame(Ingress, 53, &[]));
    guest.receive_message();
    let descriptors = predecessor.suspend();
    guest.send_frame(&build_frame(Egress, 53, b"queued"));

    let successor = Datapath::start_suspended(&DatapathConfig::default()).unwrap();
    let gate = create_gate(&successor, "a", 1, 53);
    for chunk in predecessor.get_gate("a").unwrap().connections.export_all() {
        gate.connections.import(&chunk).unwrap();
    }
    successor.publish(VALID_LEASE, vec![gate]);
    successor.resume(descriptors).unwrap();
    uplink.assert_next_frame(&build_frame(Egress, 53, b"queued"));
    assert_eq!(predecessor.get_counters().get_total(), 1);
}
