//! Ports with a vhost-user front end on both sides.

mod backlogs;
mod closing;
mod front_end;
mod invalid_input;
mod regions;
mod switch;

use std::os::unix::fs::FileExt;
use std::time::Duration;

use az::{Az, WrappingAs};
use epochwall_datapath::{Datapath, DatapathConfig, Descriptors, PortDevice, PortDevices};
use epochwall_policy::Direction::{Egress, Ingress};
use etherparse::{PacketBuilder, SlicedPacket, TransportSlice};
use tempfile::TempDir;

use self::front_end::*;
use crate::fixture::{
    REMOTE_ADDRESS, VALID_LEASE, VM_ADDRESS, VM_MAC, build_frame, create_gate, create_id, read_port_counters,
    start_with_open_gate, wait_until,
};

struct Link {
    datapath: Datapath,
    guest: FrontEnd,
    uplink: FrontEnd,
    _directory: TempDir,
}

impl Link {
    fn new(guest_features: u64, uplink_features: u64) -> Self {
        let (datapath, directory) = (start_with_open_gate(), tempfile::tempdir().unwrap());
        let (mut guest, guest_device) = FrontEnd::listen(&directory.path().join("guest"), BASIC | guest_features);
        let (mut uplink, uplink_device) = FrontEnd::listen(&directory.path().join("uplink"), BASIC | uplink_features);
        datapath
            .attach_port(create_id("a").into(), PortDevices { guest: guest_device, uplink: uplink_device })
            .unwrap();
        guest.start();
        uplink.start();
        Self { datapath, guest, uplink, _directory: directory }
    }

    /// Passes a permitted datagram and its reply.
    #[track_caller]
    fn assert_forwarding(&mut self, payload: &[u8]) {
        let [request, reply] = [Ingress, Egress].map(|direction| build_frame(direction, 53, payload));
        self.guest.add_receive_buffers(1, 2048);
        self.uplink.send_frame(&request);
        self.guest.assert_next_frame(&request);
        self.uplink.add_receive_buffers(1, 2048);
        self.guest.send_frame(&reply);
        self.uplink.assert_next_frame(&reply);
    }

    /// Replaces the datapath, as a takeover does. `while_suspended` runs in between.
    fn take_over(&mut self, while_suspended: impl FnOnce(&mut Self)) {
        let (id, devices) = self.datapath.suspend().ports.remove(0);
        let ports = vec![(id, copy_devices(&devices))];
        drop(devices);
        while_suspended(self);
        self.datapath = Datapath::start_suspended(&DatapathConfig::default()).unwrap();
        self.datapath.publish(VALID_LEASE, vec![create_gate(&self.datapath, "a", 1, 53)]);
        self.datapath.resume(Descriptors { ports, ..Descriptors::default() }).unwrap();
    }
}

/// Returns the devices as a successor restores them.
fn copy_devices(devices: &PortDevices) -> PortDevices {
    let [guest, uplink] = [&devices.guest, &devices.uplink].map(|device| {
        let (saved, descriptors) = device.save().unwrap();
        let (bytes, mut descriptors) = (postcard::to_stdvec(&saved).unwrap(), descriptors.into_iter());
        PortDevice::restore(postcard::from_bytes(&bytes).unwrap(), || Ok(descriptors.next().unwrap())).unwrap()
    });
    PortDevices { guest, uplink }
}

/// An ingress TCP segment as Linux offloads it: the checksum field has the sum of the pseudo-header.
fn build_offloaded_segment(payload: &[u8], segment_size: u16) -> Vec<u8> {
    let kind = u8::from(segment_size > 0);
    let mut message = [&[1, kind][..], &[54, segment_size, 34, 16, 0].map(u16::to_le_bytes).concat()].concat();
    let builder = PacketBuilder::ethernet2(VM_MAC, VM_MAC).ipv4(REMOTE_ADDRESS, VM_ADDRESS, 64).tcp(9, 53, 100, 512);
    builder.ack(1).write(&mut message, payload).unwrap();
    let sum = etherparse::checksum::Sum16BitWords::new().add_4bytes(REMOTE_ADDRESS).add_4bytes(VM_ADDRESS);
    let sum = sum.add_2bytes([0, 6]).add_2bytes((20 + payload.len().az::<u16>()).to_be_bytes());
    message[12 + 50..][..2].copy_from_slice(&(!sum.ones_complement()).to_ne_bytes());
    message
}

#[test]
fn only_permitted_frames_cross_while_the_rings_wrap_around() {
    let mut link = Link::new(0, MERGED_BUFFERS);
    for round in 0..QUEUE_SIZE + 10 {
        link.uplink.send_frame(&build_frame(Ingress, 22, &[]));
        link.assert_forwarding(&round.to_be_bytes());
    }
    let counters = read_port_counters(&link.datapath);
    assert_eq!((counters.received, counters.transmitted), (3 * 522, 2 * 522));
}

#[test]
fn direct_and_indirect_chains_cross_also_over_the_boundary_of_two_regions() {
    let mut link = Link::new(0, 0);
    let frame = build_frame(Ingress, 53, &[7; 300]);
    let (message, start) = ([&[0; 12], &frame[..]].concat(), MEMORY_SIZE / 2 - 100);
    link.uplink.memory.write_all_at(&message, start).unwrap();
    let chain = [(start, 5, NEXT, 1), (start + 5, 0, NEXT, 2), (start + 5, message.len().az::<u32>() - 5, 0, 0)];
    let table = link.uplink.store_bytes(&encode_descriptors(&chain));
    for chain in [&chain[..], &[(table, 48, INDIRECT, 0)]] {
        link.guest.add_chain(RECEIVE, &[(start, 7, WRITE | NEXT, 1), (start + 50, 1000, WRITE, 0)]);
        link.uplink.add_chain(TRANSMIT, chain);
        link.uplink.kick_device();
        link.guest.assert_next_frame(&frame);
    }
}

#[test]
fn an_offloaded_frame_crosses_whole_in_merged_buffers_or_not_at_all() {
    let mut link = Link::new(OFFLOADS | MERGED_BUFFERS, OFFLOADS);
    let message = build_offloaded_segment(&[7; 60_000], 1448);
    link.guest.add_receive_buffers(39, 1536);
    link.uplink.send_message(&message);
    wait_until(|| read_port_counters(&link.datapath).transmit_errors == 1);
    assert_eq!(link.guest.get_used_index(RECEIVE), 0);
    link.guest.add_receive_buffers(1, 1536);
    link.uplink.send_message(&message);
    assert_eq!(link.guest.receive_message(), [&message[..10], &[40, 0], &message[12..]].concat());
}

#[test]
fn a_batch_stays_in_order_when_only_some_frames_fit_one_buffer() {
    let mut link = Link::new(MERGED_BUFFERS, 0);
    let frames =
        [99, 100, 101, 98, 400, 100].map(|length| build_frame(Ingress, 53, &vec![length.wrapping_as::<u8>(); length]));
    link.take_over(|link| {
        link.guest.add_receive_buffers(9, 12 + frames[1].len().az::<u32>());
        frames.iter().for_each(|frame| link.uplink.send_frame(frame));
    });
    frames.iter().for_each(|frame| link.guest.assert_next_frame(frame));
    assert_eq!(link.guest.get_used_index(RECEIVE), 9);
}

#[test]
fn a_driver_without_offloads_gets_segments_with_complete_checksums() {
    let mut link = Link::new(0, OFFLOADS);
    link.guest.add_receive_buffers(50, 1536);
    for (length, segment_size) in [(1001, 0), (60_001, 1448)] {
        let (payload, mut received): (Vec<_>, _) =
            ((0..length).map(|index| (index % 251).az::<u8>()).collect(), vec![]);
        link.uplink.send_message(&build_offloaded_segment(&payload, segment_size));
        while received.len() < length {
            let message = link.guest.receive_message();
            let packet = SlicedPacket::from_ethernet(&message[12..]).unwrap();
            let Some(TransportSlice::Tcp(segment)) = packet.transport else { panic!("{packet:?} is not TCP") };
            let header = etherparse::Ipv4Header::from_slice(&message[26..]).unwrap().0;
            assert_eq!((&message[..10], header.header_checksum), (&[0; 10][..], header.calc_header_checksum()));
            assert_eq!(segment.checksum(), segment.calc_checksum_ipv4(REMOTE_ADDRESS, VM_ADDRESS).unwrap());
            assert_eq!(segment.sequence_number() as usize, 100 + received.len());
            received.extend_from_slice(segment.payload());
        }
        assert_eq!(received, payload);
    }
}

#[test]
fn an_idle_port_asks_for_kicks_and_interrupts_only_a_driver_that_asks_for_it() {
    let mut link = Link::new(0, 0);
    let take_interrupt = |link: &mut Link| {
        link.guest.wait_for_requests();
        rustix::io::read(&link.guest.calls[RECEIVE], &mut [0; 8]).is_ok()
    };
    for is_polling in [false, true, false] {
        link.guest.memory.write_all_at(&[is_polling.into()], get_ring_addresses(RECEIVE)[1]).unwrap();
        take_interrupt(&mut link);
        link.assert_forwarding(&[]);
        assert_eq!(take_interrupt(&mut link), !is_polling);
        wait_until(|| link.guest.is_kick_needed() && link.uplink.is_kick_needed());
    }
}

#[test]
fn frames_that_are_in_a_ring_when_the_gate_opens_are_returned_and_never_delivered() {
    let mut link = Link::new(0, 0);
    let gate = link.datapath.get_gate("a").unwrap();
    let message = [&[0; 12], &build_frame(Ingress, 53, b"closed")[..]].concat();
    let address = link.uplink.store_bytes(&message);
    link.datapath.publish(Duration::ZERO, vec![gate]);
    (0..200).for_each(|_| link.uplink.add_chain(TRANSMIT, &[(address, message.len().az::<u32>(), 0, 0)]));
    link.datapath.extend_lease(VALID_LEASE);
    link.assert_forwarding(b"open");
    assert_eq!(link.uplink.get_used_index(TRANSMIT), 201);
    let counters = read_port_counters(&link.datapath);
    assert_eq!((counters.discarded + counters.received, counters.transmitted, counters.transmit_errors), (202, 2, 0));
}

#[test]
fn the_log_marks_exactly_the_written_pages_across_a_takeover_and_a_stopped_ring_is_not_written() {
    let mut link = Link::new(OFFLOADS | MERGED_BUFFERS, OFFLOADS);
    link.take_over(|_| ());
    link.guest.add_receive_buffers(60, 3000);
    let log = link.guest.start_logging();
    link.guest.send_frame(&build_frame(Egress, 54, &[]));
    let before = link.guest.read_bytes(1 << 20, 1 << 20);
    let message = build_offloaded_segment(&[7; 30_000], 1448);
    link.uplink.send_message(&message);
    link.guest.receive_message();
    link.take_over(|link| link.uplink.send_message(&message));
    link.guest.receive_message();
    link.guest.send_request(request::GET_VRING_BASE, &[RECEIVE as u64], &[]);
    assert_eq!(link.guest.receive_reply() >> 32, 22);
    link.uplink.send_message(&message);
    wait_until(|| read_port_counters(&link.datapath).transmit_errors == 1);

    let after = link.guest.read_bytes(1 << 20, 1 << 20);
    let pages = (256..).zip(before.chunks(4096).zip(after.chunks(4096)));
    let mut expected = [RECEIVE, TRANSMIT].map(|queue| get_ring_addresses(queue)[2] / PAGE_SIZE).to_vec();
    expected.extend(pages.filter(|(_, (old, new))| old != new).map(|(page, _)| page));
    let mut bits = [0; 128];
    log.read_exact_at(&mut bits, 0).unwrap();
    let marked: Vec<_> = (0..1024u64).filter(|page| bits[(*page).az::<usize>() / 8] >> (page % 8) & 1 == 1).collect();
    assert_eq!((marked.len(), marked), (18, expected));
}

#[test]
fn a_successor_keeps_the_connection_a_partial_request_and_the_queued_frames() {
    let mut link = Link::new(0, 0);
    link.assert_forwarding(b"before");
    let (request, frame) = ([request::GET_FEATURES, 1, 0], build_frame(Ingress, 53, b"queued"));
    rustix::io::write(&link.guest.socket, &bytemuck::bytes_of(&request)[..5]).unwrap();
    link.assert_forwarding(b"beside a partial request");
    link.guest.add_receive_buffers(1, 2048);
    link.take_over(|link| link.uplink.send_frame(&frame));
    link.guest.assert_next_frame(&frame);
    rustix::io::write(&link.guest.socket, &bytemuck::bytes_of(&request)[5..]).unwrap();
    assert_eq!(link.guest.receive_reply() & BASIC, BASIC);
    link.assert_forwarding(b"after");
}

#[test]
fn a_port_reconnects_and_continues_at_the_used_index() {
    let mut link = Link::new(0, 0);
    link.assert_forwarding(b"before");
    link.guest.socket.shutdown(std::net::Shutdown::Both).unwrap();
    link.guest.start();
    link.assert_forwarding(b"after");
    assert_eq!(read_port_counters(&link.datapath).received, 4);
}

#[test]
fn queues_that_restart_during_a_migration_are_not_written_before_the_new_log_arrives() {
    let mut link = Link::new(0, 0);
    link.guest.start_logging();
    link.assert_forwarding(b"logged");
    link.guest.restart_queues();
    link.guest.add_receive_buffers(1, 2048);
    let [request, reply] = [Ingress, Egress].map(|direction| build_frame(direction, 53, b"restarted"));
    link.uplink.add_receive_buffers(1, 2048);
    link.guest.send_frame(&reply);
    let before = link.guest.read_bytes(0, MEMORY_SIZE.az::<usize>());
    link.uplink.send_frame(&request);
    wait_until(|| read_port_counters(&link.datapath).received >= 3);
    assert!(link.guest.read_bytes(0, before.len()) == before, "the port wrote to the guest's memory without a log");

    let log = link.guest.start_logging();
    link.uplink.assert_next_frame(&reply);
    link.uplink.send_frame(&request);
    link.guest.assert_next_frame(&request);
    let mut bits = [0];
    log.read_exact_at(&mut bits, (1 << 20) / PAGE_SIZE / 8).unwrap();
    assert_ne!(bits, [0]);
}
