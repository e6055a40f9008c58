use epochwall_policy::Direction::{Egress, Ingress};

use super::fixture::{TestVm, allow_port};
use super::frames::{FAMILIES, Packet};
use crate::DropReason::*;
use crate::flow::tcp_flag::{ACK, FIN, SYN};

const IPV4: [&str; 2] = FAMILIES[0];

/// Sends `exchange_count` queries with their replies, and returns the reply.
#[track_caller]
fn exchange_datagrams(vm: &mut TestVm, port: u16, exchange_count: usize) -> Packet {
    let query = Packet::create_udp(IPV4, Ingress, [port, 53], 0);
    for _ in 0..exchange_count {
        vm.assert_forwarded(&query);
        vm.assert_forwarded(&query.to_reply());
    }
    query.to_reply()
}

/// Returns a segment from the VM.
#[track_caller]
fn create_half_closed_connection(vm: &mut TestVm, port: u16) -> Packet {
    let segments = vm.connect(IPV4, Ingress, [port, 443]);
    vm.assert_forwarded(&segments[usize::from(port % 2)].with_flags(FIN | ACK));
    segments[1].clone()
}

#[test]
fn half_closed_connections_and_short_exchanges_never_fill_the_table() {
    let create_entries: [fn(&mut TestVm, u16) -> Packet; 3] = [
        create_half_closed_connection,
        |vm, port| exchange_datagrams(vm, port, 1),
        |vm, port| exchange_datagrams(vm, port, 2),
    ];
    for create_entry in create_entries {
        let mut vm = TestVm::with_limit(&[allow_port(Ingress, 0)], 100);
        let [_, established] = vm.connect(IPV4, Ingress, [1, 22]);
        exchange_datagrams(&mut vm, 1, 1);
        vm.advance_seconds(2);
        let stream = exchange_datagrams(&mut vm, 1, 1);
        (1000..1500).for_each(|port| drop(create_entry(&mut vm, port)));
        let segment = Packet::create_tcp(IPV4, Ingress, [2, 22], SYN);
        vm.assert_forwarded(&segment);
        (2000..2500).for_each(|port| drop(create_entry(&mut vm, port)));
        for packet in [established, stream, segment.to_reply().with_flags(SYN | ACK)] {
            vm.assert_forwarded(&packet);
        }
    }
}

#[test]
fn a_flood_displaces_neither_a_half_closed_connection_nor_a_young_flow() {
    for is_answered in [false, true] {
        let mut vm = TestVm::with_limit(&[allow_port(Ingress, 0)], 100);
        let replies = [create_half_closed_connection(&mut vm, 2), exchange_datagrams(&mut vm, 1, 2)];
        for port in 1000..2000 {
            if is_answered {
                exchange_datagrams(&mut vm, port, 1);
            } else {
                vm.assert_forwarded(&Packet::create_tcp(IPV4, Ingress, [port, 22], SYN));
            }
        }
        replies.iter().for_each(|reply| vm.assert_forwarded(reply));
    }
}

#[test]
fn new_connections_replace_the_silent_entries_of_a_denied_flood_and_no_others() {
    let rules = [allow_port(Ingress, 22), allow_port(Ingress, 80)];
    let revocations: [&dyn Fn(TestVm) -> TestVm; 3] = [
        &|mut vm| {
            vm.set_rules(&rules[..1]);
            vm
        },
        &|mut vm| {
            vm.apply_delta(0, &rules[1..], &[]);
            vm
        },
        &|source| {
            let mut target = TestVm::with_limit(&rules[..1], 5000);
            target.assert_dropped(&Packet::create_udp(IPV4, Egress, [1, 1], 0), NoMatchingRule);
            let chunks = source.gate.connections.export_all();
            target.import_chunks(&chunks);
            target
        },
    ];
    for revoke_flood in revocations {
        let mut vm = TestVm::with_limit(&rules, 5000);
        let mut permitted: Vec<_> = (1000..5000).map(|port| vm.connect(IPV4, Ingress, [port, 22])).collect();
        (0..1000).for_each(|port| drop(vm.connect(IPV4, Ingress, [port, 80])));
        let first_segment = Packet::create_tcp(IPV4, Ingress, [1, 22], SYN);
        vm.assert_dropped(&first_segment, TableFull);
        let mut vm = revoke_flood(vm);
        // No handshake completes before the last has started.
        let segments: Vec<_> = (5000..6000).map(|port| Packet::create_tcp(IPV4, Ingress, [port, 22], SYN)).collect();
        segments.iter().for_each(|segment| vm.assert_forwarded(segment));
        segments.iter().for_each(|segment| vm.assert_forwarded(&segment.to_reply().with_flags(SYN | ACK)));
        permitted.extend(segments.iter().map(|segment| [segment.with_flags(ACK), segment.to_reply().with_flags(ACK)]));
        permitted.iter().flatten().for_each(|segment| vm.assert_forwarded(segment));
        vm.assert_dropped(&first_segment, TableFull);
    }
}

#[test]
fn a_connection_whose_rule_has_returned_is_not_evicted() {
    let rules = [allow_port(Ingress, 22), allow_port(Ingress, 80)];
    let mut vm = TestVm::with_limit(&rules, 1);
    let [_, reply] = vm.connect(IPV4, Ingress, [9, 80]);
    vm.set_rules(&rules[..1]);
    vm.assert_dropped(&reply, ConnectionRevoked);
    vm.set_rules(&rules);
    vm.assert_dropped(&Packet::create_tcp(IPV4, Ingress, [9, 22], SYN), TableFull);
    vm.assert_forwarded(&reply);
}

#[test]
fn an_evicted_revoked_entry_is_removed_from_a_staged_copy() {
    let rules = [allow_port(Ingress, 22), allow_port(Ingress, 80)];
    let [mut source, mut target] = [(); 2].map(|()| TestVm::with_limit(&rules, 1));
    let transfer_changes = |source: &TestVm, target: &TestVm| {
        target.import_chunks(&source.gate.connections.export_changes());
    };
    source.connect(IPV4, Ingress, [9, 80]);
    transfer_changes(&source, &target);
    source.set_rules(&rules[..1]);
    let [_, reply] = source.connect(IPV4, Ingress, [9, 22]);
    transfer_changes(&source, &target);
    target.assert_forwarded(&reply);
}

#[test]
fn inbound_streams_leave_half_of_the_room_to_new_connections_and_displace_no_older_stream() {
    for connection_count in [0, 80] {
        let mut vm = TestVm::with_limit(&[allow_port(Ingress, 0)], 100);
        let connect = |vm: &mut TestVm, port| vm.connect(IPV4, Ingress, [port, 22])[1].clone();
        let mut replies: Vec<_> = (0..connection_count).map(|port| connect(&mut vm, port)).collect();
        for port in 1000..1300 {
            exchange_datagrams(&mut vm, port, 1);
            vm.advance_seconds(2);
            let reply = exchange_datagrams(&mut vm, port, 1);
            // No stream expires in this test.
            vm.pipeline.now -= std::time::Duration::from_secs(2);
            replies.extend((port < 1010).then_some(reply));
        }
        replies.extend((0..(100 - connection_count) / 2).map(|port| connect(&mut vm, 1000 + port)));
        replies.iter().for_each(|reply| vm.assert_forwarded(reply));
    }
}

#[test]
fn a_protected_stream_stays_protected_when_its_record_arrives_in_a_full_table() {
    let mut vm = TestVm::with_limit(&[allow_port(Ingress, 0)], 100);
    (0..10).for_each(|port| drop(exchange_datagrams(&mut vm, port, 1)));
    vm.advance_seconds(2);
    let replies: Vec<_> = (0..10).map(|port| exchange_datagrams(&mut vm, port, 1)).collect();
    (0..90).for_each(|port| drop(vm.connect(IPV4, Ingress, [port, 22])));
    vm.import_chunks(&vm.gate.connections.export_all());
    vm.send_packet(&Packet::create_tcp(IPV4, Ingress, [1000, 22], SYN));
    replies.iter().for_each(|reply| vm.assert_forwarded(reply));
}

#[test]
fn unanswered_packets_displace_excess_streams_only_up_to_their_reserve() {
    // The reserve is 10 entries.
    for stream_count in [140, 150] {
        let mut vm = TestVm::with_limit(&[allow_port(Ingress, 0)], 160);
        (1000..1000 + stream_count).for_each(|port| _ = exchange_datagrams(&mut vm, port, 1));
        vm.advance_seconds(2);
        let replies = Vec::from_iter((1000..1000 + stream_count).map(|port| exchange_datagrams(&mut vm, port, 1)));
        (0..500).for_each(|port| vm.assert_forwarded(&Packet::create_tcp(IPV4, Ingress, [port, 22], SYN)));
        replies.iter().for_each(|reply| vm.assert_forwarded(reply));
    }
}

#[test]
fn an_evicted_stream_does_not_outlive_its_rule_as_an_outbound_flow() {
    for is_reopened_first in [false, true] {
        let mut vm = TestVm::with_limit(&[allow_port(Ingress, 0), allow_port(Egress, 0)], 160);
        (1000..1160).for_each(|port| _ = exchange_datagrams(&mut vm, port, 1));
        vm.advance_seconds(2);
        let replies = Vec::from_iter((1000..1160).map(|port| exchange_datagrams(&mut vm, port, 1)));
        (0..50).for_each(|port| vm.assert_forwarded(&Packet::create_tcp(IPV4, Ingress, [port, 22], SYN)));
        if is_reopened_first {
            replies.iter().for_each(|reply| vm.assert_forwarded(reply));
        }
        vm.set_rules(&[allow_port(Egress, 0)]);
        for reply in &replies {
            vm.assert_dropped(reply, ConnectionRevoked);
            assert!(vm.send_packet(&reply.to_reply()) != crate::verdict::Verdict::Forward);
        }
        vm.assert_forwarded(&Packet::create_udp(IPV4, Egress, [54, 1000], 0));
        vm.advance_seconds(200);
        vm.assert_forwarded(&replies[0]);
    }
}

#[test]
fn a_revoked_stream_stays_cut_after_its_eviction() {
    let rules = [allow_port(Ingress, 22), allow_port(Egress, 0), allow_port(Ingress, 53)];
    let mut vm = TestVm::with_limit(&rules, 110);
    (100..200).for_each(|port| drop(vm.connect(IPV4, Ingress, [port, 22])));
    (1000..1010).for_each(|port| _ = exchange_datagrams(&mut vm, port, 1));
    vm.advance_seconds(2);
    let replies = Vec::from_iter((1000..1010).map(|port| exchange_datagrams(&mut vm, port, 1)));
    vm.set_rules(&rules[..2]);
    (0..5).for_each(|port| vm.assert_forwarded(&Packet::create_tcp(IPV4, Ingress, [port, 22], SYN)));
    replies.iter().for_each(|reply| vm.assert_dropped(reply, ConnectionRevoked));
}
