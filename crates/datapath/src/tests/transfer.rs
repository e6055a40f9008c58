use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Context, Wake, Waker};

use az::Az;
use epochwall_policy::Direction::{Egress, Ingress};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::fixture::{TestVm, allow_port};
use super::frames::{FAMILIES, Packet};
use crate::DropReason::*;
use crate::ImportError;
use crate::flow::tcp_flag::{ACK, RST, SYN};
use crate::frame::{Content, parse_flow, parse_frame};
use crate::verdict::Verdict;

const IPV4: [&str; 2] = FAMILIES[0];
/// Of a TCP connection.
const IPV4_RECORD_LENGTH: usize = 40;
/// The version, and a record of epochs.
const CHUNK_HEADER_LENGTH: usize = 19;
/// The version of release 0.3, and a context record for the primary NIC.
const RELEASED_CHUNK_HEADER: [u8; 24] = [1, 0, 0, 0, 0, 0, 2, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0];

#[test]
fn outbound_connections_survive_two_migrations_under_ingress_default_deny() {
    let rules = [allow_port(Egress, 0)];
    let (mut source, mut replies) = (TestVm::new(&rules), Vec::new());
    for (ends, echo_types) in FAMILIES.into_iter().zip([[8, 0], [128, 129]]) {
        source.assert_forwarded(&Packet::create_icmp(ends, Egress, echo_types[0], &[0, 7, 0, 1]));
        replies.push(Packet::create_icmp(ends, Ingress, echo_types[1], &[0, 7, 0, 1]));
        replies.extend((0..3000).map(|port| source.connect(ends, Egress, [port, 443])[1].clone()));
    }
    for late_port in [5000, 5001] {
        let mut target = TestVm::new(&rules);
        let chunks = source.gate.connections.export_all();
        assert!(chunks.len() > 2 && chunks.iter().all(|chunk| chunk.len() <= 64 * 1024));
        target.import_chunks(&chunks);
        replies.iter().for_each(|reply| source.assert_forwarded(reply));
        target.import_chunks(&source.gate.connections.export_changes());

        // Traffic without data on known connections is no change.
        replies.iter().for_each(|reply| source.assert_forwarded(reply));
        replies.push(source.connect(IPV4, Egress, [late_port, 443])[1].clone());
        let changes = source.gate.connections.export_changes();
        assert_eq!(changes.concat().len(), CHUNK_HEADER_LENGTH + IPV4_RECORD_LENGTH);
        target.import_chunks(&changes);
        replies.iter().for_each(|reply| target.assert_forwarded(reply));
        source = target;
    }
}

#[test]
fn a_rule_revoked_between_staging_and_cutover_cuts_the_imported_connection() {
    let rules = [allow_port(Ingress, 22), allow_port(Egress, 0)];
    let (mut source, mut target) = (TestVm::new(&rules), TestVm::new(&rules));
    let segments = source.connect(IPV4, Ingress, [9, 22]);
    target.import_chunks(&source.gate.connections.export_changes());
    target.set_rules(&rules[1..]);
    segments.iter().rev().for_each(|segment| target.assert_dropped(segment, ConnectionRevoked));
}

#[test]
fn a_late_record_corrects_the_direction_of_a_connection() {
    let rules = [allow_port(Ingress, 53), allow_port(Egress, 0)];
    let (mut source, mut target) = (TestVm::new(&rules), TestVm::new(&rules));
    let request = Packet::create_udp(IPV4, Ingress, [9, 53], 0);
    source.assert_forwarded(&request);
    target.assert_forwarded(&request.to_reply());
    let [_, own_reply] = target.connect(IPV4, Egress, [9, 443]);
    target.set_rules(&rules[1..]);
    target.assert_forwarded(&request);
    target.import_chunks(&source.gate.connections.export_all());
    target.assert_dropped(&request, ConnectionRevoked);
    target.assert_forwarded(&own_reply);
}

#[test]
fn a_flow_that_stays_active_during_a_long_precopy_is_exported_again() {
    let mut source = TestVm::new(&[allow_port(Egress, 0)]);
    let datagram = Packet::create_udp(IPV4, Egress, [9, 53], 0);
    source.assert_forwarded(&datagram);
    source.gate.connections.export_all();
    assert!(source.gate.connections.export_changes().is_empty());
    source.advance_seconds(4);
    source.assert_forwarded(&datagram);
    let chunks = source.gate.connections.export_changes();
    for (idle_time, is_forwarded) in [(29, true), (35, false)] {
        let mut target = TestVm::new(&[allow_port(Egress, 0)]);
        target.import_chunks(&chunks);
        target.advance_seconds(idle_time);
        assert_eq!(target.send_packet(&datagram.to_reply()) == Verdict::Forward, is_forwarded);
    }
}

#[test]
fn a_connection_that_ended_after_staging_is_removed_unless_it_was_reopened() {
    let rules = [allow_port(Egress, 0)];
    let (mut source, mut target) = (TestVm::with_limit(&rules, 2), TestVm::new(&rules));
    let [ended, reopened] = [1, 2].map(|port| source.connect(IPV4, Egress, [port, 443]));
    target.import_chunks(&source.gate.connections.export_all());
    source.assert_forwarded(&reopened[0].with_flags(RST));
    source.connect(IPV4, Egress, [2, 443]);
    source.assert_forwarded(&ended[0].with_flags(RST));
    source.assert_forwarded(&Packet::create_tcp(IPV4, Egress, [3, 443], SYN));
    target.import_chunks(&source.gate.connections.export_changes());
    target.assert_dropped(&ended[1], NoMatchingRule);
    target.advance_seconds(3600);
    target.assert_forwarded(&reopened[1]);
}

#[test]
fn a_connection_that_replaces_an_expired_one_in_a_full_table_replaces_its_copy() {
    let rules = [allow_port(Egress, 0)];
    let (mut source, mut target) = (TestVm::with_limit(&rules, 1), TestVm::with_limit(&rules, 1));
    source.connect(IPV4, Egress, [1, 443]);
    target.import_chunks(&source.gate.connections.export_all());
    source.advance_seconds(6 * 86_400);
    let [_, reply] = source.connect(IPV4, Egress, [2, 443]);
    target.import_chunks(&source.gate.connections.export_changes());
    target.assert_forwarded(&reply);
}

#[derive(Default)]
struct WakeCounter(AtomicUsize);

impl Wake for WakeCounter {
    fn wake(self: Arc<Self>) {
        self.0.fetch_add(1, Ordering::Relaxed);
    }
}

#[test]
fn a_backlog_of_changes_wakes_the_exporter_once_and_unchanged_connections_do_not() {
    let mut source = TestVm::new(&[allow_port(Egress, 0)]);
    let (table, counter) = (source.gate.connections.clone(), Arc::new(WakeCounter::default()));
    let waker = Waker::from(counter.clone());
    let is_ready = || pin!(table.wait_for_backlog()).poll(&mut Context::from_waker(&waker)).is_ready();
    for round in 0..2 {
        assert!(!is_ready());
        let mut ports = round * 1000..;
        let segments: Vec<_> = ports.by_ref().take(127).map(|port| source.connect(IPV4, Egress, [port, 443])).collect();
        segments.iter().flatten().for_each(|segment| source.assert_forwarded(segment));
        assert_eq!(counter.0.load(Ordering::Relaxed), usize::from(round));
        ports.take(200).for_each(|port| drop(source.connect(IPV4, Egress, [port, 443])));
        assert_eq!(counter.0.load(Ordering::Relaxed), usize::from(round) + 1);
        assert!(is_ready());
        table.export_changes();
    }
}

/// Looks the connection up without sending a packet, which would judge its entry.
fn has_entry(vm: &TestVm, packet: &Packet) -> bool {
    let frame = packet.to_frame();
    let Content::Ip(datagram) = parse_frame(&frame, packet.direction, None).unwrap().content else { panic!("not IP") };
    let key = parse_flow(&datagram, packet.direction).unwrap().key;
    let store = &vm.gate.connections.lock().connections;
    store.find(&key, store.hash_key(&key), 0).is_some()
}

/// The source opens, resets, reopens, evicts and revokes connections between exports, and after the last but one.
#[test]
fn the_target_decides_like_the_source_whenever_the_changes_are_exported() {
    const CONNECTION_LIMIT: u32 = 12;
    let rule_sets = [vec![allow_port(Egress, 0)], vec![allow_port(Egress, 443)]];
    for seed in 0..200 {
        let mut random = SmallRng::seed_from_u64(seed);
        let (mut source, mut target) = (TestVm::with_limit(&rule_sets[0], CONNECTION_LIMIT), TestVm::new(&[]));
        let segments: Vec<_> = (0..24)
            .map(|port| Packet::create_tcp(IPV4, Egress, [port, [80, 443][usize::from(port % 2)]], ACK))
            .collect();
        let (mut rule_index, mut is_open) = (0, vec![false; segments.len()]);
        for _ in 0..100 {
            let index = random.random_range(0..segments.len());
            let segment = &segments[index];
            match random.random_range(0..10) {
                0 => target.import_chunks(&source.gate.connections.export_changes()),
                1 => {
                    rule_index = 1 - rule_index;
                    source.set_rules(&rule_sets[rule_index]);
                }
                2..5 => is_open[index] &= source.send_packet(&segment.with_flags(RST)) != Verdict::Forward,
                _ => {
                    let handshake =
                        [segment.with_flags(SYN), segment.to_reply().with_flags(SYN | ACK), segment.clone()];
                    let was_full = source.gate.connections.get_counters().connections == u64::from(CONNECTION_LIMIT);
                    is_open[index] |= handshake.iter().all(|packet| source.send_packet(packet) == Verdict::Forward);
                    // A full table may evict a revoked connection, and no other open one.
                    let is_evicted = |&index: &usize| is_open[index] && !has_entry(&source, &segments[index]);
                    let evicted_indexes: Vec<_> = (0..segments.len()).filter(is_evicted).collect();
                    assert!(evicted_indexes.len() <= usize::from(was_full), "seed {seed}");
                    for index in evicted_indexes {
                        assert!(rule_index == 1 && index % 2 == 0, "seed {seed}, connection {index}");
                        is_open[index] = false;
                    }
                }
            }
        }
        target.import_chunks(&source.gate.connections.export_changes());
        target.set_rules(&rule_sets[rule_index]);
        // Only established connections outlast this. A closed one that the source has evicted may remain until then.
        [&mut source, &mut target].into_iter().for_each(|vm| vm.advance_seconds(120));
        for (index, reply) in segments.iter().map(Packet::to_reply).enumerate() {
            let verdict = target.send_packet(&reply);
            assert_eq!(verdict, source.send_packet(&reply), "seed {seed}, connection {index}");
            let is_permitted = is_open[index] && (rule_index == 0 || index % 2 == 1);
            assert_eq!(verdict == Verdict::Forward, is_permitted, "seed {seed}, connection {index}");
        }
    }
}

#[test]
fn bad_chunks_are_refused_whole_and_a_full_table_reports_its_loss() {
    let (mut source, target) = (TestVm::allow_everything(), TestVm::with_limit(&[], 2));
    (0..3).for_each(|port| drop(source.connect(IPV4, Egress, [port, 443])));
    let (chunk, table) = (source.gate.connections.export_all().concat(), &target.gate.connections);
    assert_eq!(table.import(&[]), Err(ImportError::Malformed(0)));
    assert_eq!(table.import(&[&[3], &chunk[1..]].concat()), Err(ImportError::UnknownVersion(3)));
    assert_eq!(
        table.import(&chunk[..chunk.len() - 1]),
        Err(ImportError::Malformed(CHUNK_HEADER_LENGTH + 2 * IPV4_RECORD_LENGTH))
    );
    assert_eq!(table.get_counters().connections, 0);
    for _ in 0..2 {
        assert_eq!(table.import(&chunk), Err(ImportError::TableFull { rejected_count: 1, limit: 2 }));
        assert_eq!(table.get_counters().connections, 2);
    }
}

/// Different releases exchange these bytes. A change to them needs a new format version.
#[test]
fn format_version_1_has_fixed_bytes() {
    let ipv4_addresses = b"\x05\0\0\x0a\x09\x71\0\xcb".as_slice();
    let ipv6_addresses = b"\x05\0\0\0\0\0\0\0\0\0\0\0\xb8\x0d\x01\x20\x09\0\0\0\0\0\0\0\0\0\x01\0\xb8\x0d\x01\x20";
    for (family, addresses) in [ipv4_addresses, ipv6_addresses].into_iter().enumerate() {
        let before_time = [1, 0x40, 0x9c, 0xbb, 0x01, 6, family.az::<u8>(), 0x07, 0xe8, 0x03, 0, 0];
        let [mut source, mut target] = [(); 2].map(|()| TestVm::new(&[allow_port(Egress, 0)]));
        let [_, reply] = source.connect(FAMILIES[family], Egress, [40_000, 443]);
        let chunk = crate::convert_to_released_chunk(&source.gate.connections.export_all().concat()).unwrap();
        let record = chunk.strip_prefix(&RELEASED_CHUNK_HEADER).unwrap();
        assert_eq!((&record[..11], &record[15..]), (&before_time[1..], addresses));

        // 65,536 ms remain.
        target.import_chunks(&[[&before_time, [0, 0, 1, 0].as_slice(), addresses].concat().into()]);
        target.advance_seconds(60);
        target.assert_forwarded(&reply);
    }
}

/// Different releases exchange these bytes. A change to them needs a new format version.
#[test]
fn format_version_2_has_fixed_bytes_and_can_gain_fields_and_records() {
    let epochs = [&[4, 16][..], &7u64.to_le_bytes(), &15u64.to_le_bytes()].concat();
    // UDP from the VM's port 9 to port 53, with 65,536 ms left.
    let fields = b"\x09\0\x35\0\x11\0\0\0\x81\0\0\0\x01\0\x05\0\0\x0a\x09\x71\0\xcb".as_slice();
    let (rules, request) =
        ([allow_port(Ingress, 54), allow_port(Egress, 0)], Packet::create_udp(IPV4, Egress, [9, 53], 0));
    let mut source = TestVm::new(&rules);
    source.gate.epoch = 7;
    source.publish_gate();
    source.assert_forwarded(&request);
    let (chunk, expected) =
        (source.gate.connections.export_all().concat(), [&[2][..], &epochs, &[1, 22], fields].concat());
    assert_eq!((&chunk[..31], &chunk[35..]), (&expected[..31], &expected[35..]));
    for unknown_record in [&[][..], &[200, 1, 0]] {
        let mut target = TestVm::new(&rules);
        target.import_chunks(&[[&[2, 1, 24], fields, &[7, 7], unknown_record].concat().into()]);
        target.set_rules(&rules[1..]);
        target.assert_forwarded(&request.to_reply());
        let verdict = target.send_packet(&Packet::create_udp(IPV4, Egress, [54, 9], 0));
        assert_eq!(verdict == Verdict::Forward, unknown_record.is_empty());
    }
}

#[test]
fn gaps_and_origins_survive_the_format_of_release_0_3() {
    let rules = [allow_port(Ingress, 53), allow_port(Egress, 0)];
    let replies = [9, 10].map(|port| Packet::create_udp(IPV4, Egress, [53, port], 0));
    let create_sources: [fn(&mut TestVm, &[Packet; 2]); 3] = [
        |vm, _| vm.gate.connections.record_loss(),
        |vm, replies| replies.iter().for_each(|reply| vm.assert_forwarded(&reply.to_reply())),
        |vm, replies| {
            vm.set_late_gap(Some(std::time::Duration::ZERO));
            vm.assert_forwarded(&replies[0]);
        },
    ];
    for (index, prepare_source) in create_sources.into_iter().enumerate() {
        let [mut source, mut target] = [(); 2].map(|()| TestVm::with_limit(&rules, 1));
        prepare_source(&mut source, &replies);
        for chunk in source.gate.connections.export_all() {
            target
                .gate
                .connections
                .import_from_peer(&crate::convert_to_released_chunk(&chunk).unwrap(), u64::MAX, false)
                .unwrap();
        }
        target.set_rules(&rules[1..]);
        assert_eq!(target.send_packet(&replies[0]), Verdict::Drop(ConnectionRevoked), "source {index}");
        target.assert_forwarded(&Packet::create_tcp(IPV4, Egress, [54, 9], ACK));
    }
}

/// The fixture is the file `connections` that the agent of commit 6bbaf7d wrote when it stopped. A takeover passes the
/// same chunks.
#[test]
fn every_connection_of_a_released_agents_table_is_imported() {
    const CHUNK_RANGE: std::ops::Range<usize> = 0x34..0x105;
    let file = include_bytes!("../../tests/fixtures/connections-6bbaf7d.bin");
    let create_segment = |ends, port| Packet::create_tcp(ends, Ingress, [443, port], ACK);
    // Each reply, with the seconds for which its entry must last.
    let cases = [
        (create_segment(IPV4, 40_000), 400_000),
        (create_segment(FAMILIES[1], 40_000), 400_000),
        (create_segment(IPV4, 40_001), 119),
        (create_segment(IPV4, 40_002).with_flags(SYN | ACK), 59),
        (Packet::create_udp(IPV4, Ingress, [53, 40_000], 0), 179),
        (Packet::create_udp(IPV4, Ingress, [53, 40_001], 0), 29),
        (Packet::create_icmp(IPV4, Ingress, 0, &[0, 7, 0, 1]), 29),
        (Packet::new(IPV4, Ingress, 47, &[0; 12]), 599),
    ];
    for (reply, idle_time) in &cases {
        let mut vm = TestVm::new(&[allow_port(Egress, 0)]);
        vm.gate.connections.import(&file[CHUNK_RANGE]).unwrap();
        assert_eq!(vm.gate.connections.get_counters().connections, cases.len() as u64);
        vm.advance_seconds(*idle_time);
        vm.assert_forwarded(reply);
    }
}

#[test]
fn a_revoked_connection_yields_to_a_syn_on_time_after_any_number_of_moves() {
    let mut vm = TestVm::new(&[allow_port(Egress, 0)]);
    let [_, reply] = vm.connect(IPV4, Egress, [9, 443]);
    for _ in 0..3 {
        let target = TestVm::new(&[allow_port(Ingress, 0)]);
        target.import_chunks(&vm.gate.connections.export_all());
        vm = target;
    }
    vm.pipeline.update_time();
    vm.assert_dropped(&reply.with_flags(SYN), ConnectionRevoked);
    vm.advance_seconds(61);
    vm.assert_forwarded(&reply.with_flags(SYN));
}

#[test]
fn moves_extend_an_idle_timeout_once_by_at_most_a_second() {
    let datagram = Packet::create_udp(IPV4, Egress, [9, 53], 0);
    let read_remaining_time = |chunk: &[u8]| u64::from(u32::from_le_bytes(chunk[31..35].try_into().unwrap()));
    // The flow's expiries have many different low bits.
    for age in (0..2000).step_by(100) {
        let mut vm = TestVm::new(&[allow_port(Egress, 0)]);
        vm.pipeline.now -= std::time::Duration::from_millis(age);
        vm.assert_forwarded(&datagram);
        let mut limit = 31_000 - age;
        for _ in 0..3 {
            let chunks = vm.gate.connections.export_all();
            assert!(read_remaining_time(&chunks[0]) <= limit, "the flow is {age} ms old");
            limit = read_remaining_time(&chunks[0]);
            vm = TestVm::new(&[]);
            vm.import_chunks(&chunks);
        }
    }
}

#[test]
fn a_busy_flow_is_exported_about_once_a_second() {
    let (mut vm, datagram) = (TestVm::new(&[allow_port(Egress, 0)]), Packet::create_udp(IPV4, Egress, [9, 53], 0));
    let is_exported = |_: &u32| {
        vm.pipeline.now += std::time::Duration::from_millis(100);
        vm.assert_forwarded(&datagram);
        !vm.gate.connections.export_changes().is_empty()
    };
    assert!((4..=6).contains(&(0..50).filter(is_exported).count()));
}

#[test]
fn a_flow_that_either_side_may_have_opened_on_the_source_needs_both_rules_until_the_table_arrives() {
    let rules = [allow_port(Ingress, 53), allow_port(Egress, 0)];
    let request = Packet::create_udp(IPV4, Ingress, [9, 53], 0);
    let own_request = Packet::create_udp(IPV4, Egress, [9, 53], 0);
    let (directory, mut target) = (tempfile::tempdir().unwrap(), TestVm::new(&rules));
    target.gate.connections.set_file_path(Some(directory.path().join("table")));
    target.set_late_gap(Some(std::time::Duration::ZERO));
    target.assert_forwarded(&request.to_reply());
    target.assert_forwarded(&own_request);
    let [mut successor, mut restarted] = [(); 2].map(|()| TestVm::new(&rules));
    successor.import_chunks(&target.gate.connections.export_all());
    restarted.gate.connections.import_file(std::fs::File::open(directory.path().join("table")).unwrap()).unwrap();
    for vm in [&mut target, &mut successor, &mut restarted] {
        vm.assert_forwarded(&request);
        vm.apply_delta(0, &rules[..1], &[]);
        vm.assert_dropped(&request, ConnectionRevoked);
        vm.assert_dropped(&request.to_reply(), ConnectionRevoked);
        vm.assert_forwarded(&own_request.to_reply());
        // The complete table lacks the flow, so the VM has opened it.
        vm.set_late_gap(Some(std::time::Duration::ZERO));
        vm.set_late_gap(None);
        vm.assert_forwarded(&request);
    }
}

#[test]
fn a_repeated_copy_removes_a_connection_whose_end_a_failed_link_has_lost() {
    let rules = [allow_port(Egress, 0)];
    let (mut source, mut target) = (TestVm::with_limit(&rules, 1), TestVm::new(&rules));
    let [segment, reply] = source.connect(IPV4, Egress, [1, 443]);
    target.import_chunks(&source.gate.connections.export_all());
    source.assert_forwarded(&segment.with_flags(RST));
    let [_, next_reply] = source.connect(IPV4, Egress, [2, 443]);
    drop([source.gate.connections.export_changes(), source.gate.connections.export_all()]);
    target.import_chunks(&source.gate.connections.export_all());
    target.assert_dropped(&reply, NoMatchingRule);
    target.assert_forwarded(&next_reply);
}

#[test]
fn moved_udp_flow_keeps_the_time_of_its_first_reply() {
    for (delay_seconds, is_stream) in [(1, false), (2, true)] {
        let [mut source, mut target] = [(); 2].map(|()| TestVm::new(&[allow_port(Egress, 53)]));
        let query = Packet::create_udp(FAMILIES[0], Egress, [9, 53], 0);
        [&query, &query.to_reply()].into_iter().for_each(|packet| source.assert_forwarded(packet));
        source.advance_seconds(delay_seconds);
        target.pipeline.now = source.pipeline.now;
        crate::clock::TEST_TIME.set(Some(source.pipeline.now));
        target.receive_table(&source);
        target.assert_forwarded(&query);
        target.advance_seconds(100);
        assert_eq!(target.send_packet(&query.to_reply()) == Verdict::Forward, is_stream);
    }
}
