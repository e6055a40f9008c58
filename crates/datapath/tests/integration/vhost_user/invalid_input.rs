//! Malformed rings and requests cost only their own frames or connection.

use std::fs::File;
use std::io::Read;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;

use az::Az;
use epochwall_policy::Direction::{Egress, Ingress};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::front_end::*;
use super::{Link, build_offloaded_segment};
use crate::fixture::{build_frame, create_id, read_port_counters, wait_until};

impl Link {
    /// Waits until the port has closed the guest's connection for `reason`, and connects again.
    #[track_caller]
    fn assert_guest_disconnected(&mut self, reason: &str) {
        let result = self.guest.socket.read_to_end(&mut Vec::new());
        assert!(
            !result.is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock),
            "{reason}: still connected"
        );
        let status = self.datapath.get_port_status(&create_id("a").into()).unwrap();
        // The list is empty if the port has already reconnected.
        assert!(status.disconnections.iter().all(|text| text.contains(reason)), "{reason}: {status:?}");
    }
}

/// Each chain would hold `length` valid bytes at `address`, but for one fault. `access` is the queue's write flag.
fn create_invalid_chains(front_end: &mut FrontEnd, address: u64, length: u32, access: u16) -> Vec<Vec<Descriptor>> {
    let mut store_table = |table: &[Descriptor]| front_end.store_bytes(&encode_descriptors(table));
    let valid_table = store_table(&[(address, length, access, 0)]);
    let long_chain = (0..300).map(|index| (address, 0, access | NEXT, index + 1)).chain([(address, length, access, 0)]);
    vec![
        vec![(address, length, access ^ WRITE, 0)],
        vec![(address, 11, access, 0)],
        vec![(MEMORY_SIZE, length, access, 0)],
        vec![(MEMORY_SIZE - 20, length, access, 0)],
        vec![(u64::MAX - 5, length, access, 0)],
        vec![(address, 0, access | NEXT, 0)],
        vec![(address, length, access | NEXT, QUEUE_SIZE)],
        long_chain.collect(),
        vec![(valid_table, 15, INDIRECT, 0)],
        vec![(MEMORY_SIZE - 8, 16, INDIRECT, 0)],
        vec![(store_table(&[(valid_table, 16, INDIRECT, 0)]), 16, INDIRECT, 0)],
        vec![(store_table(&[(address, 0, access | NEXT, 0)]), 16, INDIRECT, 0)],
        vec![(store_table(&[(address, 0, access | NEXT, 1), (address, length, access, 0)]), 16, INDIRECT, 0)],
    ]
}

#[test]
fn an_invalid_transmit_chain_is_returned_and_counted() {
    let mut link = Link::new(0, 0);
    link.assert_forwarding(&[]);
    let message = [&[0; 12], &build_frame(Egress, 53, b"invalid")[..]].concat();
    let address = link.guest.store_bytes(&message);
    let mut chains = create_invalid_chains(&mut link.guest, address, message.len().az::<u32>(), 0);
    chains.extend([vec![(address, u32::MAX, 0, 0)], vec![(address, 40_000, NEXT, 1), (address, 40_000, 0, 0)]]);
    for (error_count, chain) in (1..).zip(&chains) {
        link.guest.add_chain(TRANSMIT, chain);
        link.assert_forwarding(b"valid");
        assert_eq!(read_port_counters(&link.datapath).receive_errors, error_count, "{chain:?}");
    }
    link.guest.add_head(TRANSMIT, QUEUE_SIZE);
    link.assert_forwarding(b"valid");
    assert_eq!(usize::from(link.guest.get_used_index(TRANSMIT)), 2 * chains.len() + 3);
}

#[test]
fn an_invalid_receive_chain_gets_no_frame() {
    for index in 0..13 {
        let mut link = Link::new(MERGED_BUFFERS, 0);
        let address = link.guest.store_bytes(&[0; 2048]);
        let chain = create_invalid_chains(&mut link.guest, address, 2048, WRITE).remove(index);
        link.guest.add_chain(RECEIVE, &chain);
        link.uplink.send_frame(&build_frame(Ingress, 53, &[]));
        wait_until(|| read_port_counters(&link.datapath).received == 1);
        assert_eq!(
            (read_port_counters(&link.datapath).transmit_errors, link.guest.get_used_index(RECEIVE)),
            (1, 0),
            "{chain:?}"
        );
    }
}

#[test]
fn an_available_index_beyond_the_ring_stops_the_queue_until_it_is_valid() {
    let mut link = Link::new(0, 0);
    link.guest.publish_available_index(TRANSMIT, QUEUE_SIZE + 1);
    link.guest.kick_device();
    link.guest.wait_for_requests();
    assert_eq!(link.guest.get_used_index(TRANSMIT), 0);
    link.guest.publish_available_index(TRANSMIT, 0);
    link.assert_forwarding(&[]);
}

#[test]
fn an_offload_header_that_disagrees_with_its_frame_does_not_reach_a_driver() {
    let mut link = Link::new(OFFLOADS | MERGED_BUFFERS, OFFLOADS);
    link.guest.add_receive_buffers(10, 4096);
    // UDP fragmentation, an unknown kind, no segment size, and a checksum start and offset too late.
    for (offset, bytes) in [(1, &[3][..]), (1, &[9]), (4, &[0, 0]), (6, &[60, 0]), (8, &[0, 0x7f])] {
        let mut message = build_offloaded_segment(&[7; 3000], 1448);
        message[offset..][..bytes.len()].copy_from_slice(bytes);
        link.uplink.send_message(&message);
    }
    // TCP segmentation inside a datagram that is no tunnel.
    let mut header = build_offloaded_segment(&[], 1448)[..12].to_vec();
    header[6] = 104;
    link.uplink.send_message(&[header, build_frame(Ingress, 53, &[7; 3000])].concat());
    wait_until(|| read_port_counters(&link.datapath).received == 6);
    assert_eq!(read_port_counters(&link.datapath).transmit_errors, 1);
    assert_eq!(link.datapath.get_counters().get_drop_count(epochwall_datapath::DropReason::InvalidOffload), 5);
    assert_eq!(link.guest.get_used_index(RECEIVE), 0);
}

#[test]
fn a_merged_frame_reaches_a_driver_with_a_deferred_checksum() {
    let mut link = Link::new(OFFLOADS | MERGED_BUFFERS, OFFLOADS);
    link.guest.add_receive_buffers(1, 4096);
    let expected = build_offloaded_segment(&[7; 3000], 1448);
    let mut message = expected.clone();
    message[0] = 0;
    message[6..10].fill(0);
    message[12 + 50..][..2].fill(0xaa);
    link.uplink.send_message(&message);
    let received = link.guest.receive_message();
    assert_eq!((&received[..10], &received[12..]), (&expected[..10], &expected[12..]));
}

#[test]
fn random_rings_deliver_nothing_and_leave_the_port_working() {
    let (mut link, mut random) = (Link::new(OFFLOADS | MERGED_BUFFERS, 0), StdRng::seed_from_u64(1));
    link.uplink.add_receive_buffers(1, 2048);
    for _ in 0..200 {
        for queue in [RECEIVE, TRANSMIT] {
            let mut create_descriptor = || {
                let address = match random.random_range(0..10) {
                    0 => random.random(),
                    // A table or a buffer inside the transmit queue's descriptors.
                    1..5 => get_ring_addresses(TRANSMIT)[0] + 16 * random.random_range(0..256),
                    _ => random.random_range(1 << 20..MEMORY_SIZE + 100),
                };
                let length = random.random::<u32>() >> random.random_range(12..32);
                (address, length, random.random_range(0..8), random.random_range(0..QUEUE_SIZE + 10))
            };
            let table: Vec<_> = (0..QUEUE_SIZE).map(|_| create_descriptor()).collect();
            link.guest.memory.write_all_at(&encode_descriptors(&table), get_ring_addresses(queue)[0]).unwrap();
        }
        (0..20).for_each(|_| link.guest.add_head(TRANSMIT, random.random_range(0..QUEUE_SIZE + 10)));
        link.guest.add_head(RECEIVE, 0);
        link.uplink.send_frame(&build_frame(Ingress, 53, &[]));
        link.guest.kick_device();
        link.guest.wait_for_requests();
    }
    let reply = build_frame(Egress, 53, b"valid");
    link.guest.send_frame(&reply);
    link.uplink.assert_next_frame(&reply);
    assert!(read_port_counters(&link.datapath).receive_errors > 1000);
}

#[test]
fn a_frame_that_its_sender_rewrites_is_delivered_only_as_it_was_filtered() {
    let mut link = Link::new(0, 0);
    let [allowed, denied] = [53, 22].map(|port| [&[0; 12], &build_frame(Ingress, port, &[])[..]].concat());
    let (address, memory) = (link.uplink.store_bytes(&allowed), link.uplink.memory.try_clone().unwrap());
    let mut delivered_count = 0;
    link.guest.add_receive_buffers(64, 64);
    while delivered_count < 500 {
        (0..64).for_each(|_| link.uplink.add_chain(TRANSMIT, &[(address, allowed.len().az::<u32>(), 0, 0)]));
        link.uplink.kick_device();
        for message in [&denied, &allowed].into_iter().cycle().take(200) {
            memory.write_all_at(message, address).unwrap();
        }
        link.uplink.wait_for_requests();
        while link.guest.get_used_index(RECEIVE) > delivered_count {
            link.guest.assert_next_frame(&allowed[12..]);
            link.guest.add_receive_buffers(1, 64);
            delivered_count += 1;
        }
    }
}

#[test]
fn truncated_memory_disconnects_only_its_front_end() {
    let mut link = Link::new(0, 0);
    link.guest.add_receive_buffers(1, 2048);
    link.guest.memory.set_len(1 << 20).unwrap();
    link.uplink.send_frame(&build_frame(Ingress, 53, &[]));
    link.assert_guest_disconnected("truncated");
    link.guest.memory.set_len(MEMORY_SIZE).unwrap();
    link.guest.start();
    link.assert_forwarding(&[]);
}

#[test]
fn an_invalid_request_disconnects_its_front_end() {
    let mut link = Link::new(0, 0);
    let (memory, device) = (create_memory(PAGE_SIZE), File::open("/dev/zero").unwrap());
    for (request, payload, descriptors, reason) in [
        (request::SET_VRING_NUM, &[100 << 32][..], &[][..], "queue size 100"),
        (request::SET_VRING_NUM, &[2 | 64 << 32], &[], "queue 2"),
        (request::SET_FEATURES, &[1 << 34], &[], "not offered"),
        (request::SET_MEM_TABLE, &[1, 0, 2 * PAGE_SIZE, 0, 0], &[memory.as_fd()], "exceed a file"),
        (request::SET_MEM_TABLE, &[1, 0, 1 << 50, 0, 0], &[memory.as_fd()], "exceed"),
        (request::SET_MEM_TABLE, &[1, 0, PAGE_SIZE, 0, 0], &[device.as_fd()], "not a memfd"),
        (request::SET_VRING_KICK, &[1], &[memory.as_fd()], "not an eventfd"),
        (request::SET_VRING_KICK, &[0x101], &[], "no kick"),
        (request::SET_VRING_CALL, &[1], &[memory.as_fd()], "not an eventfd"),
        (request::SET_VRING_CALL, &[1], &[memory.as_fd(); 33], "more than 32 descriptors"),
        (request::SET_VRING_CALL, &[1], &[memory.as_fd(); 64], "more than 32 descriptors"),
        (request::GET_FEATURES, &[0; 600], &[], "4800 bytes"),
        (999, &[], &[], "invalid message"),
    ] {
        link.guest.send_request(request, payload, descriptors);
        link.assert_guest_disconnected(reason);
        link.guest.accept_back_end();
    }
    // Requests whose replies nobody reads.
    let requests = [[request::GET_FEATURES, 1, 0]; 2000];
    rustix::io::write(&link.guest.socket, bytemuck::cast_slice(&requests)).unwrap();
    link.guest.start();
    link.assert_forwarding(&[]);
}

#[test]
fn a_full_blocking_call_eventfd_does_not_stop_the_worker() {
    let mut link = Link::new(0, 0);
    let call = link.guest.calls[RECEIVE].try_clone().unwrap();
    rustix::io::read(&call, &mut [0; 8]).unwrap();
    rustix::io::write(&call, &(u64::MAX - 1).to_ne_bytes()).unwrap();
    rustix::io::ioctl_fionbio(&call, false).unwrap();
    // A blocked worker would keep a failing test from ending.
    let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| link.assert_forwarding(&[])));
    rustix::io::ioctl_fionbio(&call, true).unwrap();
    rustix::io::read(&call, &mut [0; 8]).unwrap();
    result.unwrap();
}

#[test]
fn every_interrupt_arrives_after_more_than_the_kernel_queues_completions_for() {
    const REQUEST_COUNT: u64 = 5000;
    let mut link = Link::new(0, 0);
    let (call, mut counter) = (link.guest.calls[RECEIVE].try_clone().unwrap(), [0; 8]);
    (0..REQUEST_COUNT).for_each(|_| link.guest.send_request(request::SET_VRING_CALL, &[0], &[call.as_fd()]));
    link.guest.wait_for_requests();
    rustix::io::read(&call, &mut counter).unwrap();
    assert_eq!(u64::from_ne_bytes(counter), 1 + REQUEST_COUNT);
}

#[test]
fn a_takeover_disconnects_only_the_front_end_whose_memory_has_shrunk() {
    let mut link = Link::new(0, 0);
    link.guest.memory.set_len(MEMORY_SIZE / 2).unwrap();
    link.take_over(|_| ());
    link.guest.memory.set_len(MEMORY_SIZE).unwrap();
    link.guest.start();
    link.assert_forwarding(&[]);
}
