//! What passes while entries are missing, and what stale entries admit.

use std::time::Duration;

use epochwall_policy::Direction::{Egress, Ingress};
use epochwall_policy::Rule;

use super::fixture::{TestVm, allow_port};
use super::frames::{FAMILIES, Packet};
use crate::DropReason::*;
use crate::flow::tcp_flag::{ACK, RST, SYN};

const IPV4: [&str; 2] = FAMILIES[0];

/// Returns a VM whose table is late, and whose rule for ingress to port 53 has been removed.
fn create_late_vm() -> TestVm {
    let rules = [allow_port(Ingress, 53), allow_port(Egress, 0)];
    let mut vm = TestVm::new(&rules);
    vm.gate.connections.set_delivery_deadline(Some(Duration::MAX));
    vm.gate.connections.add_earlier_rules(vm.gate.clone());
    vm.set_rules(&rules[1..]);
    vm
}

#[test]
fn a_possible_reply_in_a_revoked_connection_is_dropped_until_the_table_arrives() {
    let request = Packet::create_udp(IPV4, Ingress, [9, 53], 0);
    let segment = Packet::create_tcp(IPV4, Egress, [53, 9], ACK);
    let (mut vm, own_request) = (create_late_vm(), Packet::create_udp(IPV4, Egress, [54, 9], 0));
    [&request.to_reply(), &segment].into_iter().for_each(|reply| vm.assert_dropped(reply, ConnectionRevoked));
    vm.assert_dropped(&request, NoMatchingRule);
    vm.connect(IPV4, Egress, [53, 10]);
    [&own_request, &own_request.to_reply()].into_iter().for_each(|packet| vm.assert_forwarded(packet));
    vm.gate.connections.set_delivery_deadline(None);
    [&request.to_reply(), &request].into_iter().for_each(|packet| vm.assert_forwarded(packet));
}

#[test]
fn a_possible_reply_passes_once_the_missing_entry_would_have_expired() {
    let (mut vm, reply) = (create_late_vm(), Packet::create_udp(IPV4, Egress, [53, 9], 0));
    vm.gate.connections.set_fence_time(vm.pipeline.now);
    vm.advance_seconds(180);
    vm.assert_dropped(&reply, ConnectionRevoked);
    vm.advance_seconds(2);
    vm.assert_forwarded(&reply);
}

#[test]
fn a_late_table_does_not_revive_a_connection_that_has_closed() {
    let [mut source, mut target] = [(); 2].map(|()| TestVm::new(&[allow_port(Egress, 0)]));
    let [segment, reply] = source.connect(IPV4, Egress, [1, 443]);
    target.import_chunks(&source.gate.connections.export_all());
    let [_, late_reply] = source.connect(IPV4, Egress, [2, 443]);
    target.gate.connections.set_delivery_deadline(Some(Duration::MAX));
    // An import reads the clock, so the entry must have expired by that.
    target.pipeline.now -= Duration::from_secs(61);
    target.assert_forwarded(&segment.with_flags(RST));
    target.advance_seconds(61);
    target.import_chunks(&source.gate.connections.export_all());
    target.assert_dropped(&reply, NoMatchingRule);
    target.assert_forwarded(&late_reply);
}

#[test]
fn a_moved_entry_admits_no_denied_connection_in_the_other_direction() {
    for direction in [Egress, Ingress] {
        let [mut source, mut vm] = [(); 2].map(|()| TestVm::new(&[allow_port(direction, 0)]));
        let [_, reply] = source.connect(IPV4, direction, [1, 443]);
        vm.import_chunks(&source.gate.connections.export_all());
        vm.assert_dropped(&reply.with_flags(SYN), NoMatchingRule);
        vm.assert_forwarded(&reply.with_flags(SYN | ACK));
        vm.set_rules(&[allow_port(Egress, 0), allow_port(Ingress, 0)]);
        vm.assert_forwarded(&reply.with_flags(SYN));
    }
}

#[test]
fn a_successor_removes_the_staged_copies_of_connections_that_ended_while_the_link_was_down() {
    let rules = [allow_port(Egress, 0)];
    let ([mut source, mut successor], mut target) =
        ([(); 2].map(|()| TestVm::with_limit(&rules, 2)), TestVm::new(&rules));
    let connections = [1, 2].map(|port| source.connect(IPV4, Egress, [port, 443]));
    target.import_chunks(&source.gate.connections.export_all());
    source.assert_forwarded(&connections[0][0].with_flags(RST));
    source.connect(IPV4, Egress, [3, 443]);
    successor.import_chunks(&source.gate.connections.export_all());
    successor.gate.connections.mark_all_exported();
    successor.assert_forwarded(&connections[1][0].with_flags(RST));
    successor.connect(IPV4, Egress, [4, 443]);
    target.import_chunks(&successor.gate.connections.export_all());
    connections.iter().for_each(|[_, reply]| target.assert_dropped(reply, NoMatchingRule));
}

#[test]
fn a_returned_table_replaces_the_entries_from_before_the_release_and_restarts_no_timeout() {
    let [mut source, mut target] = [(); 2].map(|()| TestVm::new(&[allow_port(Egress, 0)]));
    let [segment, reply] = source.connect(IPV4, Egress, [1, 443]);
    let datagrams = [1, 2].map(|port| Packet::create_udp(IPV4, Egress, [port, 53], 0));
    source.pipeline.now -= Duration::from_secs(20);
    datagrams.iter().for_each(|datagram| source.assert_forwarded(datagram));
    target.import_chunks(&source.gate.connections.export_all());
    target.assert_forwarded(&segment.with_flags(RST));
    source.gate.connections.mark_entries_outdated();
    source.assert_forwarded(&datagrams[1]);
    source.import_chunks(&target.gate.connections.export_all());
    source.advance_seconds(35);
    datagrams.iter().for_each(|datagram| source.assert_dropped(&datagram.to_reply(), NoMatchingRule));
    source.advance_seconds(3600);
    source.assert_dropped(&reply, NoMatchingRule);
}

#[test]
fn a_query_finds_the_drops_that_an_uncertain_origin_causes() {
    let (mut vm, port_53) = (create_late_vm(), Packet::create_udp(IPV4, Egress, [53, 9], 0));
    let has_connection = |vm: &TestVm, origin, is_revoked| {
        let addresses = IPV4.map(|address| crate::flow::to_bits(address.parse().unwrap()));
        let header = crate::flow::FlowKey::new(Egress, false, 17, addresses, [53, 9]).to_header(origin);
        vm.gate.connections.has_connection(origin, &header, is_revoked, vm.gate.version)
    };
    vm.assert_dropped(&port_53, ConnectionRevoked);
    assert!(has_connection(&vm, Ingress, true));
    vm.set_rules(&[allow_port(Ingress, 53), allow_port(Egress, 0)]);
    vm.assert_forwarded(&port_53);
    assert!(has_connection(&vm, Ingress, true) && !has_connection(&vm, Egress, false));
}

#[test]
fn an_unused_table_that_awaits_entries_has_a_file() {
    let (directory, vm) = (tempfile::tempdir().unwrap(), TestVm::new(&[]));
    vm.gate.connections.set_file_path(Some(directory.path().join("table")));
    vm.gate.connections.set_delivery_deadline(Some(Duration::MAX));
    assert!(directory.path().join("table").exists());
}

#[test]
fn a_notice_returns_its_payload_and_imports_as_nothing() {
    let (mut vm, payload) = (TestVm::allow_everything(), std::array::from_fn(|index| u8::try_from(index).unwrap()));
    let notice = crate::encode_notice(payload);
    assert_eq!(crate::decode_notice(&notice), Some(payload));
    vm.import_chunks(&[notice.into()]);
    assert_eq!(vm.gate.connections.get_counters().connections, 0);
    vm.connect(FAMILIES[1], Egress, [1, 443]);
    assert_eq!(crate::decode_notice(&vm.gate.connections.export_all().concat()), None);
}

#[test]
fn only_a_flow_that_starts_before_the_delivery_deadline_needs_both_rules() {
    let rules = [allow_port(Ingress, 53), allow_port(Egress, 0)];
    let mut vm = TestVm::new(&rules);
    let [early_reply, late_reply] = [9, 10].map(|port| Packet::create_udp(IPV4, Egress, [53, port], 0));
    vm.gate.connections.set_delivery_deadline(Some(vm.pipeline.now + Duration::from_secs(1)));
    vm.assert_forwarded(&early_reply);
    vm.advance_seconds(2);
    vm.assert_forwarded(&late_reply);
    vm.apply_delta(0, &rules[..1], &[]);
    vm.assert_dropped(&early_reply, ConnectionRevoked);
    vm.assert_forwarded(&late_reply);
}

#[test]
fn a_table_confirms_no_origin_of_a_flow_whose_entry_may_have_expired_before_the_delivery() {
    let (rules, request) =
        ([allow_port(Ingress, 53), allow_port(Egress, 0)], Packet::create_udp(IPV4, Ingress, [9, 53], 0));
    for (delay_seconds, has_expired_record, is_confirmed) in [(31, false, false), (2, true, false), (2, false, true)] {
        let [mut source, mut target] = [(); 2].map(|()| TestVm::new(&rules));
        target.gate.connections.set_fence_time(target.pipeline.now - Duration::from_secs(delay_seconds));
        target.gate.connections.set_delivery_deadline(Some(Duration::MAX));
        target.assert_forwarded(&request.to_reply());
        if has_expired_record {
            source.pipeline.now -= Duration::from_secs(31);
            source.assert_forwarded(&request);
        }
        target.import_chunks(&source.gate.connections.export_all());
        target.gate.connections.set_delivery_deadline(None);
        target.set_rules(&rules[1..]);
        assert_eq!(target.send_packet(&request) == crate::verdict::Verdict::Forward, is_confirmed);
    }
}

#[test]
fn connection_that_reverses_a_moved_entry_ends_with_its_own_rule() {
    for [old_origin, new_origin] in [[Egress, Ingress], [Ingress, Egress]] {
        let rules = [allow_port(old_origin, 0), allow_port(new_origin, 0)];
        let [mut source, mut vm] = [(); 2].map(|()| TestVm::new(&rules));
        source.connect(IPV4, old_origin, [1, 443]);
        vm.import_chunks(&source.gate.connections.export_all());
        let segments = vm.connect(IPV4, new_origin, [443, 1]);
        vm.set_rules(&rules[1..]);
        segments.iter().for_each(|segment| vm.assert_forwarded(segment));
        vm.set_rules(&rules[..1]);
        segments.iter().for_each(|segment| vm.assert_dropped(segment, ConnectionRevoked));
    }
}

#[test]
fn a_late_table_confirms_no_origin_if_its_source_has_lost_a_table() {
    let (rules, request) =
        ([allow_port(Ingress, 53), allow_port(Egress, 0)], Packet::create_udp(IPV4, Ingress, [9, 53], 0));
    let [source, mut target] = [(); 2].map(|()| TestVm::new(&rules));
    source.gate.connections.record_loss(source.pipeline.now);
    target.gate.connections.set_delivery_deadline(Some(Duration::MAX));
    target.assert_forwarded(&request.to_reply());
    target.import_chunks(&source.gate.connections.export_all());
    target.gate.connections.set_delivery_deadline(None);
    target.set_rules(&rules[1..]);
    target.assert_dropped(&request, ConnectionRevoked);
}

#[test]
fn a_late_record_does_not_undo_the_reversal_of_a_connection() {
    for is_staged in [false, true] {
        let rules = [allow_port(Egress, 0), allow_port(Ingress, 0)];
        let [mut source, mut vm] = [(); 2].map(|()| TestVm::new(&rules));
        source.connect(IPV4, Egress, [1, 443]);
        if is_staged {
            vm.import_chunks(&source.gate.connections.export_all());
        }
        let segments = vm.connect(IPV4, Ingress, [443, 1]);
        (0..2).for_each(|_| vm.import_chunks(&source.gate.connections.export_all()));
        vm.set_rules(&rules[..1]);
        segments.iter().for_each(|segment| vm.assert_dropped(segment, ConnectionRevoked));
    }
}

#[test]
fn restarted_source_confirms_no_origin_of_an_expired_entry() {
    let rules = [allow_port(Ingress, 53), allow_port(Egress, 0)];
    let requests = [9, 10, 11, 12].map(|port| Packet::create_udp(IPV4, Ingress, [port, 53], 0));
    let [expired_requests @ .., other_request] = &requests;
    for [has_file, is_relayed] in [[false, false], [true, false], [true, true]] {
        let [mut source, relay, mut target] = [(); 3].map(|()| TestVm::new(&rules));
        source.pipeline.now -= Duration::from_secs(31);
        expired_requests.iter().for_each(|request| source.assert_forwarded(request));
        source = (0..2).fold(source, |source, _| restart_vm(&source, &rules, has_file, true));
        if is_relayed {
            relay.gate.connections.set_released(true);
            deliver_table(&source, &relay);
            source = relay;
        }
        target.gate.connections.set_fence_time(target.pipeline.now - Duration::from_secs(2));
        target.gate.connections.set_delivery_deadline(Some(Duration::MAX));
        requests.iter().for_each(|request| target.assert_forwarded(&request.to_reply()));
        deliver_table(&source, &target);
        target.gate.connections.set_delivery_deadline(None);
        target.set_rules(&rules[1..]);
        expired_requests.iter().for_each(|request| target.assert_dropped(request, ConnectionRevoked));
        target.assert_forwarded(other_request);
    }
}

/// Returns the VM in the next process on its host, which reads the table's file, or else its chunks as in a takeover.
/// A table that is not released awaits a late one.
fn restart_vm(vm: &TestVm, rules: &[Rule], has_file: bool, is_released: bool) -> TestVm {
    let (restarted, mut bytes) = (TestVm::new(rules), Vec::new());
    restarted.gate.connections.set_released(is_released);
    vm.gate.connections.set_delivery_deadline((!is_released).then_some(Duration::MAX));
    if has_file {
        vm.gate.connections.write_file(&mut bytes).unwrap();
        restarted.gate.connections.import_file(&bytes[..]).unwrap();
    } else {
        restarted.import_chunks(&vm.gate.connections.export_all());
    }
    restarted
}

fn deliver_table(source: &TestVm, target: &TestVm) {
    for chunk in source.gate.connections.export_all() {
        target.gate.connections.import_from_peer(&chunk, false).unwrap();
    }
}

#[test]
fn reversed_connection_keeps_its_origin_through_a_restart_and_a_late_record() {
    let rules = [allow_port(Egress, 0), allow_port(Ingress, 0)];
    for [has_file, is_staged, has_traffic] in (0..8).map(|bits| [1, 2, 4].map(|bit| bits & bit != 0)) {
        let [mut source, mut vm] = [(); 2].map(|()| TestVm::new(&rules));
        source.connect(IPV4, Egress, [1, 443]);
        if is_staged {
            deliver_table(&source, &vm);
        }
        let [segment, _] = vm.connect(IPV4, Ingress, [443, 1]);
        let mut restarted = (0..2).fold(vm, |vm, _| restart_vm(&vm, &rules, has_file, false));
        if has_traffic {
            restarted.assert_forwarded(&segment);
        }
        deliver_table(&source, &restarted);
        restarted.set_rules(&rules[1..]);
        restarted.assert_forwarded(&segment);
        restarted.set_rules(&rules[..1]);
        restarted.assert_dropped(&segment, ConnectionRevoked);
    }
}

#[test]
fn late_removal_does_not_end_a_connection_that_was_opened_before_a_restart() {
    let rules = [allow_port(Egress, 0)];
    let [mut source, mut vm] = [(); 2].map(|()| TestVm::new(&rules));
    source.pipeline.now -= Duration::from_secs(61);
    source.assert_forwarded(&Packet::create_tcp(IPV4, Egress, [1, 443], SYN));
    let [_, reply] = vm.connect(IPV4, Egress, [1, 443]);
    let mut restarted = restart_vm(&vm, &rules, true, false);
    deliver_table(&source, &restarted);
    restarted.assert_forwarded(&reply);
}

#[test]
fn newer_record_reverses_a_staged_copy_an_outdated_entry_and_the_snapshot_of_a_takeover() {
    let rules = [allow_port(Egress, 0), allow_port(Ingress, 0)];
    let [mut first, mut second, staged] = [(); 3].map(|()| TestVm::new(&rules));
    first.connect(IPV4, Egress, [1, 443]);
    let [segment, _] = second.connect(IPV4, Ingress, [443, 1]);
    deliver_table(&first, &staged);
    let [staged, outdated, successor] = [&staged, &first, &first].map(|vm| restart_vm(vm, &rules, true, false));
    outdated.gate.connections.mark_entries_outdated();
    [&staged, &outdated].into_iter().for_each(|vm| deliver_table(&second, vm));
    successor.import_chunks(&second.gate.connections.export_all());
    for mut vm in [staged, outdated, successor] {
        vm.set_rules(&rules[..1]);
        vm.assert_dropped(&segment, ConnectionRevoked);
    }
}

/// A known issue: after a release, a table cannot tell a late record from that of a host which has had the VM since.
#[test]
#[should_panic(expected = "ConnectionRevoked")]
fn reversed_connection_keeps_its_origin_through_another_epoch_and_a_late_record() {
    let rules = [allow_port(Egress, 0), allow_port(Ingress, 0)];
    let [mut source, mut vm] = [(); 2].map(|()| TestVm::new(&rules));
    source.connect(IPV4, Egress, [1, 443]);
    let [segment, _] = vm.connect(IPV4, Ingress, [443, 1]);
    vm.gate.connections.mark_entries_outdated();
    deliver_table(&source, &vm);
    vm.set_rules(&rules[..1]);
    vm.assert_dropped(&segment, ConnectionRevoked);
}
