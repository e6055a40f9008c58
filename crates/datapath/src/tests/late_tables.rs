//! What passes while entries are missing, and what stale entries admit.

use std::time::Duration;

use epochwall_policy::Direction::{Egress, Ingress};
use epochwall_policy::{Action, Rule};

use super::fixture::{TestVm, allow_port};
use super::frames::{FAMILIES, Packet};
use crate::DropReason::*;
use crate::flow::tcp_flag::{ACK, RST, SYN};

const IPV4: [&str; 2] = FAMILIES[0];

/// Returns a VM whose table is late, and whose rule for ingress to port 53 has been removed.
fn create_late_vm() -> TestVm {
    let rules = [allow_port(Ingress, 53), allow_port(Egress, 0)];
    let mut vm = TestVm::new(&rules);
    vm.set_late_gap(Some(Duration::ZERO));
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
    vm.set_late_gap(None);
    [&request.to_reply(), &request].into_iter().for_each(|packet| vm.assert_forwarded(packet));
}

#[test]
fn a_possible_reply_passes_once_the_missing_entry_would_have_expired() {
    let (mut vm, reply) = (create_late_vm(), Packet::create_udp(IPV4, Egress, [53, 9], 0));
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
    target.set_late_gap(Some(Duration::ZERO));
    // An import reads the clock, so the entry must have expired by that.
    target.pipeline.now -= Duration::from_secs(61);
    target.assert_forwarded(&segment.with_flags(RST));
    target.advance_seconds(61);
    target.import_chunks(&source.gate.connections.export_all());
    target.assert_dropped(&reply, NoMatchingRule);
    target.assert_forwarded(&late_reply);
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
    successor.gate.connections.mark_all_exported(crate::CopyHolder::Target);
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
    source.enter_next_epoch();
    source.assert_forwarded(&datagrams[1]);
    source.receive_table(&target);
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
        vm.gate.connections.has_connection(&vm.gate, origin, &header, is_revoked)
    };
    vm.assert_dropped(&port_53, ConnectionRevoked);
    assert!(has_connection(&vm, Ingress, true));
    vm.set_rules(&[allow_port(Ingress, 53), allow_port(Egress, 0)]);
    vm.assert_forwarded(&port_53);
    assert!(has_connection(&vm, Ingress, true) && !has_connection(&vm, Egress, false));
}

#[test]
fn a_notice_returns_its_payload_and_imports_as_nothing() {
    let (mut vm, payload) = (TestVm::allow_everything(), std::array::from_fn(|index| u8::try_from(index).unwrap()));
    let notice = crate::encode_released_notice(payload);
    assert_eq!(crate::decode_released_notice(&notice), Some(payload));
    vm.import_chunks(&[notice.into()]);
    assert_eq!(vm.gate.connections.get_counters().connections, 0);
    vm.connect(FAMILIES[1], Egress, [1, 443]);
    assert_eq!(crate::decode_released_notice(&vm.gate.connections.export_all().concat()), None);
}

#[test]
fn a_table_confirms_no_origin_of_a_flow_whose_entry_may_have_expired_before_the_delivery() {
    let (rules, request) =
        ([allow_port(Ingress, 53), allow_port(Egress, 0)], Packet::create_udp(IPV4, Ingress, [9, 53], 0));
    for (delay_seconds, has_expired_record, is_confirmed) in [(31, false, false), (2, true, false), (2, false, true)] {
        let [mut source, mut target] = [(); 2].map(|()| TestVm::new(&rules));
        target.set_late_gap(Some(Duration::from_secs(delay_seconds)));
        target.assert_forwarded(&request.to_reply());
        if has_expired_record {
            source.pipeline.now -= Duration::from_secs(31);
            source.assert_forwarded(&request);
        }
        target.receive_table(&source);
        target.set_late_gap(None);
        target.set_rules(&rules[1..]);
        assert_eq!(target.send_packet(&request) == crate::verdict::Verdict::Forward, is_confirmed);
    }
}

#[test]
fn late_removal_does_not_end_a_connection_that_was_opened_before_a_restart() {
    let rules = [allow_port(Egress, 0)];
    let [mut source, mut vm] = [(); 2].map(|()| TestVm::new(&rules));
    source.pipeline.now -= Duration::from_secs(61);
    source.assert_forwarded(&Packet::create_tcp(IPV4, Egress, [1, 443], SYN));
    let [_, reply] = vm.connect(IPV4, Egress, [1, 443]);
    let (mut restarted, mut bytes) = (TestVm::new(&rules), Vec::new());
    vm.gate.connections.write_file(&mut bytes).unwrap();
    restarted.gate.connections.import_file(std::io::Cursor::new(bytes)).unwrap();
    restarted.receive_table(&source);
    restarted.assert_forwarded(&reply);
}

#[test]
fn reversed_connection_keeps_its_origin_through_another_epoch_and_a_late_record() {
    let rules = [allow_port(Egress, 0), allow_port(Ingress, 0)];
    let [mut source, mut vm] = [(); 2].map(|()| TestVm::new(&rules));
    source.connect(IPV4, Egress, [1, 443]);
    let [segment, _] = vm.connect(IPV4, Ingress, [443, 1]);
    vm.enter_next_epoch();
    vm.receive_table(&source);
    vm.set_rules(&rules[..1]);
    vm.assert_dropped(&segment, ConnectionRevoked);
}

#[test]
fn a_late_gap_starts_at_the_version_of_the_last_copy() {
    let rules = [allow_port(Ingress, 53), allow_port(Ingress, 54), allow_port(Egress, 0)];
    let [mut source, mut target] = [(); 2].map(|()| TestVm::new(&rules));
    [&mut source, &mut target].into_iter().for_each(|vm| vm.set_rules(&rules[1..]));
    source.gate.connections.record_gate_version(source.gate.version);
    target.set_late_gap(Some(Duration::ZERO));
    target.receive_table(&source);
    target.assert_forwarded(&Packet::create_tcp(IPV4, Egress, [53, 9], ACK));
    target.set_rules(&rules[2..]);
    target.assert_forwarded(&Packet::create_udp(IPV4, Egress, [53, 9], 0));
    target.assert_dropped(&Packet::create_udp(IPV4, Egress, [54, 9], 0), ConnectionRevoked);
}

#[test]
fn a_tcp_connection_of_release_0_3_against_a_local_one_needs_both_rules() {
    let rules = [allow_port(Egress, 0), allow_port(Ingress, 0)];
    let [mut source, mut vm] = [(); 2].map(|()| TestVm::new(&rules));
    source.connect(IPV4, Egress, [1, 443]);
    let [segment, _] = vm.connect(IPV4, Ingress, [443, 1]);
    let chunk = crate::convert_to_released_chunk(&source.gate.connections.export_all()[0]).unwrap();
    vm.gate.connections.import_from_peer(&chunk, u64::MAX, false).unwrap();
    vm.assert_forwarded(&segment);
    for rule in rules.chunks(1) {
        vm.set_rules(rule);
        vm.assert_dropped(&segment, ConnectionRevoked);
    }
}

#[test]
fn the_complete_table_of_a_later_epoch_or_host_confirms_no_origin_of_an_earlier_one() {
    let rules = [allow_port(Ingress, 53), allow_port(Egress, 0)];
    let request = Packet::create_udp(IPV4, Ingress, [9, 53], 0);
    let [mut target, mut next_target] = [(); 2].map(|()| TestVm::new(&rules));
    for vm in [&mut target, &mut next_target] {
        vm.set_late_gap(Some(Duration::ZERO));
        vm.assert_forwarded(&request.to_reply());
    }
    next_target.receive_table(&target);
    target.enter_next_epoch();
    target.set_late_gap(Some(Duration::ZERO));
    for mut vm in [target, next_target] {
        vm.set_late_gap(None);
        vm.assert_forwarded(&request);
        vm.set_rules(&rules[1..]);
        vm.assert_dropped(&request, ConnectionRevoked);
    }
}

#[test]
fn a_late_gap_becomes_a_loss_at_its_deadline() {
    let (mut vm, reply) = (create_late_vm(), Packet::create_udp(IPV4, Egress, [53, 9], 0));
    let gap = crate::LateGap { fence_time: vm.pipeline.now, deadline: Duration::ZERO };
    vm.gate.connections.set_epoch(vm.gate.epoch, Some(gap));
    vm.gate.connections.expire_late_gap();
    vm.assert_dropped(&reply, ConnectionRevoked);
    vm.advance_seconds(182);
    vm.assert_forwarded(&reply);
}

#[test]
fn a_loss_covers_a_protocol_without_ports_for_its_own_timeout() {
    let rules = [Ingress, Egress].map(|direction| Rule { protocol: Some(47), ..allow_port(direction, 0) });
    let (mut vm, reply) = (TestVm::new(&rules), Packet::new(IPV4, Egress, 47, &[0; 12]));
    vm.gate.connections.record_loss();
    vm.set_rules(&rules[1..]);
    vm.advance_seconds(590);
    vm.assert_dropped(&reply, ConnectionRevoked);
    vm.advance_seconds(70);
    vm.assert_forwarded(&reply);
}

#[test]
fn a_change_after_the_gate_has_opened_cuts_only_the_tcp_connections_that_its_first_rules_allowed() {
    let stateless_rule = Rule { action: Action::AllowStateless, ..allow_port(Egress, 0) };
    let mut vm = TestVm::new(&[stateless_rule.clone(), allow_port(Ingress, 53)]);
    vm.gate.connections.record_gate_version(vm.gate.version);
    vm.set_late_gap(Some(Duration::ZERO));
    vm.publish_same_version();
    vm.set_rules(&[stateless_rule]);
    vm.assert_forwarded(&Packet::create_tcp(IPV4, Egress, [80, 9], ACK));
    vm.assert_dropped(&Packet::create_tcp(IPV4, Egress, [53, 9], ACK), ConnectionRevoked);
}
