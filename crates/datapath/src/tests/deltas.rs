//! Small changes, which mark the connections that they match instead of having all searched again.

use epochwall_policy::Direction::{Egress, Ingress};
use epochwall_policy::{Action, PortRange, Rule};

use super::fixture::{TestVm, allow_port, create_id, create_rule};
use super::frames::{FAMILIES, Packet};
use crate::DropReason::{ConnectionRevoked, NoMatchingRule};

/// Opens ingress UDP flows to port 53, and returns a reply of each.
fn open_flows(vm: &mut TestVm, source_ports: std::ops::Range<u16>) -> Vec<Packet> {
    let open_flow = |port| {
        let request = Packet::create_udp(FAMILIES[0], Ingress, [port, 53], 0);
        vm.assert_forwarded(&request);
        request.to_reply()
    };
    source_ports.map(open_flow).collect()
}

/// The second policy allows ingress to port 53.
fn create_vm_with_empty_first_policy() -> TestVm {
    let mut vm = TestVm::new(&[]);
    vm.gate.policies.extend(TestVm::new(&[allow_port(Ingress, 53)]).gate.policies);
    vm.publish_gate();
    vm
}

fn deny_source_port(port: u16) -> Rule {
    let id = create_id(&format!("deny-from-{port}"));
    Rule { id, source_ports: PortRange::single(port), ..create_rule(Ingress, Action::Deny, 0) }
}

#[test]
fn a_revocation_reaches_a_connection_that_was_idle_during_many_later_changes() {
    for later_change_count in [0, 31, 32, 100] {
        let mut vm = TestVm::new(&[allow_port(Ingress, 22)]);
        let [segment, _] = vm.connect(FAMILIES[0], Ingress, [9, 22]);
        for port in 22..=22 + later_change_count {
            vm.apply_delta(0, &[], &[create_rule(Ingress, Action::Deny, port)]);
            let datagram = Packet::create_udp(FAMILIES[0], Ingress, [9, 1], 0);
            vm.assert_dropped(&datagram, NoMatchingRule);
        }
        vm.assert_dropped(&segment, ConnectionRevoked);
    }
}

#[test]
fn a_delta_revokes_and_restores_any_number_of_connections() {
    let (allow, deny) = ([allow_port(Ingress, 53)], [create_rule(Ingress, Action::Deny, 53)]);
    for flow_count in [1, 1024, 1025, 3000] {
        for (position, removed, added) in [(1, &allow[..], &[][..]), (1, &[], &deny), (0, &[], &deny)] {
            let mut vm = create_vm_with_empty_first_policy();
            let replies = open_flows(&mut vm, 1000..1000 + flow_count);
            vm.apply_delta(position, removed, added);
            replies.iter().for_each(|reply| vm.assert_dropped(reply, ConnectionRevoked));
            vm.apply_delta(position, added, removed);
            replies.iter().for_each(|reply| vm.assert_forwarded(reply));
        }
    }
}

#[test]
fn deltas_with_more_rules_than_one_batch_may_scan_revoke_every_connection() {
    let mut vm = TestVm::new(&[allow_port(Ingress, 53)]);
    let replies = open_flows(&mut vm, 1000..21_000);
    let rules: Vec<_> = (1000..1064).map(deny_source_port).collect();
    rules.chunks(16).for_each(|rules| vm.apply_delta(0, &[], rules));
    replies[..64].iter().for_each(|reply| vm.assert_dropped(reply, ConnectionRevoked));
    replies[64..].iter().for_each(|reply| vm.assert_forwarded(reply));
}

#[test]
fn an_allow_rule_added_to_an_earlier_policy_keeps_a_connection_whose_policy_is_replaced() {
    let mut vm = create_vm_with_empty_first_policy();
    let reply = open_flows(&mut vm, 9..10).remove(0);
    vm.apply_delta(0, &[], &[allow_port(Ingress, 0)]);
    vm.assert_forwarded(&reply);
    vm.gate.policies[1] = TestVm::new(&[create_rule(Ingress, Action::Deny, 53)]).gate.policies.remove(0);
    vm.publish_gate();
    vm.assert_forwarded(&reply);
    vm.apply_delta(0, &[allow_port(Ingress, 0)], &[]);
    vm.assert_dropped(&reply, ConnectionRevoked);
}

#[test]
fn a_delta_revokes_an_echo_by_the_type_of_its_request() {
    for (ends, [request_type, reply_type]) in FAMILIES.into_iter().zip([[8, 0], [128, 129]]) {
        let rule = [Rule { source_ports: PortRange::single(request_type.into()), ..allow_port(Egress, 0) }];
        let mut vm = TestVm::new(&rule);
        vm.assert_forwarded(&Packet::create_icmp(ends, Egress, request_type, &[0, 7, 0, 1]));
        vm.apply_delta(0, &rule, &[]);
        vm.assert_dropped(&Packet::create_icmp(ends, Ingress, reply_type, &[0, 7, 0, 1]), ConnectionRevoked);
    }
}

#[test]
fn a_delta_revokes_a_connection_that_reuses_an_evicted_entry() {
    let mut vm = TestVm::with_limit(&[allow_port(Ingress, 53)], 1);
    let replies = open_flows(&mut vm, 9..11);
    vm.apply_delta(0, &[], &[deny_source_port(10)]);
    vm.assert_dropped(&replies[1], ConnectionRevoked);
}

#[test]
fn a_delta_revokes_an_imported_connection_also_after_its_direction_was_corrected() {
    let rules = [allow_port(Ingress, 53), allow_port(Egress, 0)];
    let (mut source, mut target) = (TestVm::new(&rules), TestVm::new(&rules));
    let replies = open_flows(&mut source, 9..11);
    target.assert_forwarded(&replies[0]);
    target.import_chunks(&source.gate.connections.export_all());
    replies.iter().for_each(|reply| target.assert_forwarded(reply));
    target.apply_delta(0, &rules[..1], &[]);
    replies.iter().for_each(|reply| target.assert_dropped(reply, ConnectionRevoked));
}
