//! Copies of a table, and the verdicts that they give.

use std::collections::BTreeSet;

use epochwall_flow_log::FlowVerdict;
use epochwall_policy::Direction::{Egress, Ingress};

use super::adoption::{create_exchange, start_adoption};
use super::fixture::{TestVm, allow_port, create_identity};
use super::frames::{FAMILIES, Packet};
use crate::clock::TEST_TIME;
use crate::flow::tcp_flag::{ACK, FIN, RST, SYN};
use crate::{ConnectionState, CopyRange, Gate, TableCopy};

pub const WHOLE_TABLE: CopyRange = CopyRange { first_index: 0, entry_limit: usize::MAX, has_former_tenants: false };

fn copy_table(vm: &TestVm, range: CopyRange) -> TableCopy {
    TableCopy::new(&vm.gate, &vm.gate, range).unwrap()
}

#[test]
fn list_has_the_state_and_the_current_verdict_of_each_live_connection() {
    let mut vm = TestVm::new(&[allow_port(Ingress, 0)]);
    vm.assert_forwarded(&Packet::create_tcp(FAMILIES[0], Ingress, [9, 1], SYN));
    let [_, half_closed, reset] = [2, 3, 4].map(|port| vm.connect(FAMILIES[1], Ingress, [9, port]));
    vm.assert_forwarded(&half_closed[1].with_flags(FIN | ACK));
    vm.assert_forwarded(&reset[1].with_flags(RST | ACK));
    vm.set_rules(&[allow_port(Ingress, 2)]);
    let connections = copy_table(&vm, WHOLE_TABLE).list_connections();
    let rows = connections.iter().map(|row| (row.header.destination_port, row.state, row.verdict, row.rule.is_some()));
    let expected = [
        (1, ConnectionState::Opening, FlowVerdict::Drop, false),
        (2, ConnectionState::Established, FlowVerdict::Allow, true),
        (3, ConnectionState::HalfClosed, FlowVerdict::Drop, false),
    ];
    assert_eq!(rows.collect::<Vec<_>>(), expected);
}

#[test]
fn pages_have_each_lasting_connection_once_while_others_are_created() {
    for entry_limit in [1, 7, 1023, 1024, 3000] {
        let mut vm = TestVm::new(&[allow_port(Egress, 0)]);
        (0..3000).for_each(|port| vm.assert_forwarded(&Packet::create_udp(FAMILIES[0], Egress, [1000 + port, 1], 0)));
        let (mut next_index, mut ports) = (Some(0), BTreeSet::new());
        for page_index in 0.. {
            let Some(first_index) = next_index else { break };
            let copy = copy_table(&vm, CopyRange { first_index, entry_limit, ..WHOLE_TABLE });
            let connections = copy.list_connections();
            assert!(connections.len() == entry_limit || copy.next_index.is_none());
            assert!(connections.iter().all(|row| ports.insert((row.header.destination_port, row.header.source_port))));
            vm.assert_forwarded(&Packet::create_udp(FAMILIES[0], Egress, [1000 + page_index % 10, 2], 0));
            next_index = copy.next_index;
        }
        assert_eq!(ports.range((1, 0)..(2, 0)).count(), 3000);
    }
}

#[test]
fn copy_of_a_late_table_has_a_gap() {
    let vm = TestVm::allow_everything();
    for age in [Some(std::time::Duration::ZERO), None] {
        vm.set_late_gap(age);
        assert_eq!(copy_table(&vm, WHOLE_TABLE).has_gap, age.is_some());
    }
}

#[test]
fn copy_for_a_tenant_has_no_connection_of_another() {
    let mut vm = TestVm::allow_everything();
    vm.connect(FAMILIES[0], Egress, [9, 80]);
    let next_gate = Gate { tenant: "next".parse().unwrap(), ..vm.gate.clone() };
    assert!(TableCopy::new(&next_gate, &vm.gate, WHOLE_TABLE).is_none());
    vm.gate.connections.mark_former_tenant();
    for has_former_tenants in [false, true] {
        let connections = copy_table(&vm, CopyRange { has_former_tenants, ..WHOLE_TABLE }).list_connections();
        assert_eq!(connections.len(), usize::from(has_former_tenants));
    }
}

fn is_complete(vm: &TestVm) -> bool {
    TEST_TIME.set(Some(vm.pipeline.now));
    copy_table(vm, WHOLE_TABLE).find_incomplete_reason().is_none()
}

#[test]
fn copy_is_incomplete_during_an_adoption_also_after_a_takeover() {
    let mut vm = start_adoption(TestVm::allow_everything());
    assert!(!is_complete(&vm));
    vm.reimport_filter_state();
    assert!(!is_complete(&vm));
    vm.advance_seconds(3600);
    assert!(is_complete(&vm));
}

#[test]
fn copy_is_incomplete_while_a_tcp_connection_passes_without_an_entry() {
    let rules = [allow_port(Egress, 0), allow_port(Ingress, 22)];
    for last_flags in [RST, FIN | ACK] {
        let (mut vm, [local, remote]) = (TestVm::new(&rules), create_exchange([22, 40_000]));
        // Neither a remote sender nor a connection without a way back counts.
        [&remote, &create_exchange([40_000, 443])[0]].into_iter().for_each(|segment| vm.assert_forwarded(segment));
        assert!(is_complete(&vm));
        vm.assert_forwarded(&local);
        vm.reimport_filter_state();
        vm.advance_seconds(3600);
        for rule_count in [2, 1, 2] {
            vm.set_rules(&rules[..rule_count]);
            assert_eq!(is_complete(&vm), rule_count == 1);
        }
        vm.assert_forwarded(&local.with_flags(last_flags));
        vm.advance_seconds(120);
        assert!(is_complete(&vm));
    }
}

#[test]
fn copy_for_a_tenant_is_incomplete_while_a_connection_of_another_passes() {
    let mut vm = TestVm::allow_everything();
    vm.connect(FAMILIES[0], Egress, [9, 80]);
    vm.gate.connections.mark_former_tenant();
    assert!(!is_complete(&vm));
    assert_eq!(copy_table(&vm, CopyRange { has_former_tenants: true, ..WHOLE_TABLE }).find_incomplete_reason(), None);
    vm.set_rules(&[]);
    assert!(is_complete(&vm));
}

#[test]
fn list_omits_the_connections_of_a_removed_address_but_not_those_of_a_multicast_group() {
    let mut vm = TestVm::allow_everything();
    FAMILIES.into_iter().for_each(|ends| drop(vm.connect(ends, Ingress, [9, 22])));
    vm.assert_forwarded(&Packet::create_udp(["239.1.1.1", FAMILIES[0][1]], Ingress, [9, 5000], 0));
    let mut identity = create_identity();
    identity.addresses.remove(0);
    vm.set_identity(identity);
    let connections = copy_table(&vm, WHOLE_TABLE).list_connections();
    let destinations = Vec::from_iter(connections.iter().map(|row| row.header.destination.to_string()));
    assert_eq!(destinations, [FAMILIES[1][0], "239.1.1.1"]);
}
