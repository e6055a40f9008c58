//! An adoption reports each guess, and restores no revoked connection.

use std::sync::Arc;

use epochwall_flow_log::FlowVerdict;
use epochwall_policy::Direction::{self, Egress, Ingress};
use epochwall_policy::{Action, PacketHeader, Rule, VmIdentity, protocol};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::{OUTBOUND_PORTS, PERIOD, create_exchange, set_observed, start_adoption};
use crate::DropReason::*;
use crate::TableCopy;
use crate::flow::reverse_direction;
use crate::flow::tcp_flag::{ACK, FIN, SYN};
use crate::tests::connection_lists::WHOLE_TABLE;
use crate::tests::fixture::{TestVm, allow_port, create_id, create_identity, create_rule};
use crate::tests::flow_logs::TestLog;
use crate::tests::frames::{FAMILIES, Packet};
use crate::verdict::Verdict;

fn start_observation(mut vm: TestVm) -> TestVm {
    set_observed(&mut vm, true);
    start_adoption(vm)
}

fn create_datagrams(ports: [u16; 2]) -> [Packet; 2] {
    let datagram = Packet::create_udp(FAMILIES[0], Egress, ports, 0);
    [datagram.clone(), datagram.to_reply()]
}

fn list_verdicts(vm: &TestVm) -> Vec<FlowVerdict> {
    let connections = TableCopy::new(&vm.gate, &vm.gate, WHOLE_TABLE).unwrap().list_connections();
    connections.iter().map(|connection| connection.verdict).collect()
}

/// One TCP connection under random rules, modes and pauses. It predates the attachment, or opens later and is half-closed, so
/// that its entry expires. The reference knows its origin.
#[test]
fn connection_passes_without_its_rule_only_if_it_is_reported_and_was_never_revoked_or_denied() {
    let (mut guessed_count, mut revoked_count) = (0, 0);
    for seed in 0..3000 {
        let (random, mut log) = (&mut SmallRng::seed_from_u64(seed), TestLog::new(1000));
        let origin = *Direction::ALL.choose(random).unwrap();
        let ports = *[[50_051, 40_000], [22, 20_000], [40_000, 873], [22, 40_000]].choose(random).unwrap();
        let [local, remote] = create_exchange(ports);
        let mut actions = Direction::ALL.map(|_| random.random_bool(0.5).then_some(Action::Allow));
        let list_rules = |actions: [Option<Action>; 2]| -> Vec<Rule> {
            Direction::ALL.into_iter().filter_map(|side| Some(create_rule(side, actions[side as usize]?, 0))).collect()
        };
        let (mut vm, mut is_observed) = (log.create_vm(&list_rules(actions)), random.random());
        set_observed(&mut vm, is_observed);
        let (mut vm, has_handshake) = (start_adoption(vm), random.random_bool(0.5));
        let is_origin_known = has_handshake || actions[origin as usize].is_some() && ports != [22, 40_000];
        let mut history = vec![format!("seed {seed}: {origin:?} {ports:?} {actions:?} {is_observed} {has_handshake}")];
        if has_handshake {
            if !is_observed {
                actions[origin as usize] = Some(Action::Allow);
                vm.set_rules(&list_rules(actions));
            }
            vm.connect(FAMILIES[0], origin, if origin == Egress { ports } else { [ports[1], ports[0]] });
            vm.assert_forwarded(&local.with_flags(FIN | ACK));
        }
        let (mut is_reported, mut was_revoked) = (false, false);
        for _ in 0..24 {
            match random.random_range(0..9) {
                0 | 1 => {
                    let choices = [None, None, Some(Action::Allow), Some(Action::Allow), Some(Action::Deny)];
                    actions[random.random_range(0..2)] = *choices.choose(random).unwrap();
                    vm.set_rules(&list_rules(actions));
                    history.push(format!("{actions:?}"));
                }
                2 => {
                    is_observed ^= true;
                    set_observed(&mut vm, is_observed);
                    history.push(format!("observed {is_observed}"));
                }
                3 => {
                    vm.advance_seconds(200);
                    crate::clock::TEST_TIME.set(Some(vm.pipeline.now));
                    history.push("pause".to_owned());
                }
                _ => {
                    let packet = *[&local, &remote].choose(random).unwrap();
                    let is_forwarded = vm.send_packet(packet) == Verdict::Forward;
                    history.push(format!("{:?} {is_forwarded}", packet.direction));
                    let records = log.take_records(&vm.gate);
                    is_reported |= records.iter().any(|record| {
                        record.verdict == FlowVerdict::WouldDrop || record.reason == Some("unknown_opener")
                    });
                    let action = actions[origin as usize];
                    if packet.direction == origin && action != Some(Action::Allow) && is_forwarded {
                        assert!(is_reported, "a connection without a rule is hidden: {history:?}");
                        assert!(is_observed || action.is_none(), "a denied connection passed: {history:?}");
                        assert!(is_observed || !was_revoked, "a revoked connection passed: {history:?}");
                        guessed_count += usize::from(!is_observed);
                    }
                    revoked_count += usize::from(was_revoked && !is_forwarded);
                }
            }
            let is_guessed = is_reported && has_handshake;
            was_revoked |=
                is_origin_known && !is_guessed && !is_observed && actions[origin as usize] != Some(Action::Allow);
        }
    }
    assert!(guessed_count > 300 && revoked_count > 3000, "{guessed_count} guessed, {revoked_count} revoked");
}

#[test]
fn guessed_origin_is_reported_and_a_denial_of_the_other_cuts_the_connection_also_after_a_migration() {
    let all_ports = [[50_051, 40_000], [22, 20_000], [50_051, 20_000]];
    for (ports, is_tcp, is_guest_first) in all_ports.into_iter().flat_map(|ports| {
        [(true, true), (true, false), (false, true), (false, false)].map(|(is_tcp, is_first)| (ports, is_tcp, is_first))
    }) {
        // This is the first datagram of an outbound flow to any port.
        if (ports, is_tcp, is_guest_first) == ([50_051, 20_000], false, true) {
            continue;
        }
        let (mut log, rules) =
            (TestLog::new(100), [allow_port(Egress, 0), create_rule(Ingress, Action::Deny, ports[0])]);
        let mut vm = start_observation(log.create_vm(&rules[..1]));
        let [local, remote] = if is_tcp { create_exchange(ports) } else { create_datagrams(ports) };
        [&remote, &local].into_iter().skip(is_guest_first.into()).for_each(|packet| vm.assert_forwarded(packet));
        let records = log.take_records(&vm.gate);
        assert_eq!(records.len(), 2 - usize::from(is_guest_first));
        assert!(records.iter().all(|record| record.reason == Some("unknown_opener")), "{records:?}");
        vm.set_rules(&rules);
        let [record] = &log.take_records(&vm.gate)[..] else { panic!("expected one record") };
        assert_eq!((record.direction, record.verdict), (Ingress, FlowVerdict::WouldDrop));
        vm.set_rules(&rules[..1]);
        set_observed(&mut vm, false);
        let mut target = TestVm::new(&rules[..1]);
        target.receive_table(&vm);
        let [destination, source] = FAMILIES[0].map(|address| address.parse().unwrap());
        let header = PacketHeader {
            source,
            destination,
            protocol: if is_tcp { protocol::TCP } else { protocol::UDP },
            source_port: ports[1],
            destination_port: ports[0],
        };
        for vm in [&mut vm, &mut target] {
            vm.assert_forwarded(&remote);
            assert_eq!(list_verdicts(vm), [FlowVerdict::Allow]);
            assert!(!vm.gate.connections.has_connection(&vm.gate, Ingress, &header, true));
            vm.set_rules(&rules);
            assert_eq!(list_verdicts(vm), [FlowVerdict::Drop]);
            assert!(vm.gate.connections.has_connection(&vm.gate, Ingress, &header, true));
            [&remote, &local].into_iter().for_each(|packet| vm.assert_dropped(packet, ConnectionRevoked));
        }
    }
}

/// Returns a host that has kept an adopted connection's entry while another host ran the VM.
fn keep_adopted_entry(rules: &[Rule], segment: &Packet) -> TestVm {
    let mut vm = start_adoption(TestVm::new(rules));
    vm.assert_forwarded(segment);
    vm.gate.connections.record_gate_version(vm.gate.version);
    vm.enter_next_epoch();
    vm.gate.connections.mark_outdated(vm.gate.epoch);
    vm.set_late_gap(Some(std::time::Duration::ZERO));
    vm
}

#[test]
fn kept_adopted_entry_admits_no_reversed_connection() {
    let (rules, [local, remote]) = ([allow_port(Egress, 0), allow_port(Ingress, 0)], create_exchange([50_051, 40_000]));
    let mut vm = keep_adopted_entry(&rules[..1], &local);
    vm.set_rules(&rules);
    vm.set_rules(&rules[..1]);
    vm.assert_dropped(&remote, ConnectionRevoked);
}

#[test]
fn kept_adopted_entry_stays_a_guess_if_its_reverse_was_never_allowed() {
    let rules = [allow_port(Egress, 0), create_rule(Ingress, Action::Deny, 50_051)];
    let [local, remote] = create_exchange([50_051, 40_000]);
    for has_packet_before_denial in [false, true] {
        let mut vm = keep_adopted_entry(&rules[..1], &local);
        if has_packet_before_denial {
            vm.assert_forwarded(&remote);
        }
        vm.set_rules(&rules);
        vm.assert_dropped(&remote, ConnectionRevoked);
    }
}

#[test]
fn guess_is_reported_under_enforce_and_needs_a_rule_that_is_added_for_the_other_origin() {
    let (mut log, [local, remote]) = (TestLog::new(100), create_exchange([50_051, 40_000]));
    let mut vm = start_adoption(log.create_vm(&[allow_port(Egress, 0)]));
    vm.assert_forwarded(&local);
    assert_eq!(Vec::from_iter(log.take_records(&vm.gate).iter().map(|record| record.reason)), [Some("unknown_opener")]);
    vm.set_rules(&[allow_port(Egress, 0), allow_port(Ingress, 50_051)]);
    vm.assert_forwarded(&remote);
    vm.set_rules(&[allow_port(Egress, 0)]);
    vm.assert_dropped(&remote, ConnectionRevoked);
}

#[test]
fn half_closed_connection_that_was_revoked_is_not_adopted_with_the_other_origin() {
    for (origin, is_observed) in [(Egress, false), (Egress, true), (Ingress, false), (Ingress, true)] {
        let (first_rule, [local, remote]) = (allow_port(reverse_direction(origin), 0), create_exchange([40_000; 2]));
        let mut vm = TestVm::new(std::slice::from_ref(&first_rule));
        set_observed(&mut vm, is_observed);
        let mut vm = start_adoption(vm);
        vm.set_rules(&[first_rule.clone(), allow_port(origin, 0)][..2 - usize::from(is_observed)]);
        vm.connect(FAMILIES[0], origin, [40_000; 2]);
        vm.assert_forwarded(&local.with_flags(FIN | ACK));
        vm.set_rules(&[first_rule]);
        set_observed(&mut vm, false);
        vm.advance_seconds(200);
        vm.send_packet(&local);
        vm.assert_dropped(if origin == Egress { &local } else { &remote }, NoMatchingRule);
    }
}

#[test]
fn revoked_connection_is_not_adopted_on_another_nic_of_the_vm() {
    for has_handshake in [false, true] {
        let (rules, [local, remote]) = ([allow_port(Egress, 0), allow_port(Ingress, 0)], create_exchange([40_000; 2]));
        let mut vm = TestVm::new(&rules[..1]);
        let mut identity = VmIdentity::from(create_identity());
        identity.additional_nics = vec![(create_id("second"), create_identity())];
        vm.gate.identity = Arc::new(identity);
        let mut vm = start_adoption(vm);
        vm.set_rules(&rules);
        vm.gate.connections.start_adoption(&vm.gate, Some("second"), PERIOD).unwrap();
        vm.nic = Some("second");
        if has_handshake {
            vm.connect(FAMILIES[0], Ingress, [40_000; 2]);
            vm.assert_forwarded(&local.with_flags(FIN | ACK));
            vm.advance_seconds(200);
            // These free the expired entry.
            (1..9).for_each(|port| drop(vm.connect(FAMILIES[1], Egress, [port, 80])));
        } else {
            vm.assert_forwarded(&local);
        }
        vm.set_rules(&rules[..1]);
        vm.nic = None;
        vm.assert_forwarded(&local);
        vm.assert_dropped(&remote, NoMatchingRule);
    }
}

#[test]
fn new_epoch_of_an_open_gate_and_port_scans_do_not_end_the_adoption() {
    let mut vm = start_observation(TestVm::new(&[allow_port(Egress, 0)]));
    vm.enter_next_epoch();
    for source_port in 61_000..61_009 {
        for port in 32_768..=u16::MAX {
            vm.send_packet(&Packet::create_tcp(FAMILIES[0], Ingress, [source_port, port], SYN));
        }
        vm.advance_seconds(200);
    }
    let [local, remote] = create_exchange(OUTBOUND_PORTS);
    vm.assert_forwarded(&local);
    set_observed(&mut vm, false);
    vm.assert_forwarded(&remote);
}

#[test]
fn rule_that_is_added_in_observe_mode_after_the_period_saves_an_active_or_idle_connection() {
    let services =
        [(Egress, [40_000, 5432]), (Ingress, [22, 40_000]), (Ingress, [50_051, 20_000]), (Egress, [900, 2049])];
    for ((origin, ports), is_idle) in services.into_iter().flat_map(|service| [(service, false), (service, true)]) {
        let (mut log, [local, remote]) = (TestLog::new(100), create_exchange(ports));
        let mut vm = start_observation(log.create_vm(&[]));
        [&local, &remote].into_iter().for_each(|packet| vm.assert_forwarded(packet));
        assert_eq!(
            Vec::from_iter(log.take_records(&vm.gate).iter().map(|record| record.verdict)),
            [FlowVerdict::WouldDrop]
        );
        assert_eq!(list_verdicts(&vm), [FlowVerdict::WouldDrop]);
        vm.advance_seconds(2 * PERIOD.as_secs());
        vm.set_rules(&[allow_port(origin, ports[usize::from(origin == Egress)])]);
        assert_eq!(list_verdicts(&vm), [FlowVerdict::Allow]);
        if !is_idle {
            vm.assert_forwarded(&remote);
        }
        set_observed(&mut vm, false);
        [&remote, &local].into_iter().for_each(|packet| vm.assert_forwarded(packet));
        vm.set_rules(&[allow_port(reverse_direction(origin), 0)]);
        [&remote, &local].into_iter().for_each(|packet| vm.assert_dropped(packet, ConnectionRevoked));
    }
}

#[test]
fn connection_that_enforce_has_cut_is_not_restored_by_a_rule_for_one_origin() {
    for origin in Direction::ALL {
        let (mut vm, [local, remote]) = (start_observation(TestVm::new(&[])), create_exchange([50_051, 40_000]));
        vm.assert_forwarded(&local);
        [false, true].into_iter().for_each(|is_observed| set_observed(&mut vm, is_observed));
        vm.set_rules(&[allow_port(origin, 0)]);
        vm.assert_forwarded(&local);
        set_observed(&mut vm, false);
        [&remote, &local].into_iter().for_each(|packet| vm.assert_dropped(packet, ConnectionRevoked));
    }
}
