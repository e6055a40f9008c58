//! A TCP entry that no host has pinned admits no connection in the other direction.

use std::time::Duration;

use epochwall_policy::Direction::{Egress, Ingress};

use super::fixture::{TestVm, allow_port};
use super::frames::{FAMILIES, Packet};
use crate::DropReason::ConnectionRevoked;

fn create_vm() -> TestVm {
    TestVm::new(&[allow_port(Egress, 0)])
}

/// Returns a host that has released the VM, and the segments of an outbound connection in its table.
fn release_connection() -> (TestVm, [Packet; 2]) {
    let mut vm = create_vm();
    let segments = vm.connect(FAMILIES[0], Egress, [873, 2049]);
    vm.gate.connections.record_gate_version(vm.gate.version);
    (vm, segments)
}

fn return_without_handoff(vm: &mut TestVm) {
    vm.enter_next_epoch();
    vm.gate.connections.mark_outdated(vm.gate.epoch);
    vm.set_late_gap(Some(Duration::ZERO));
}

/// Lets an ingress rule come and go.
fn change_rules(vm: &mut TestVm) {
    vm.set_rules(&[allow_port(Egress, 0), allow_port(Ingress, 0)]);
    vm.set_rules(&[allow_port(Egress, 0)]);
}

#[test]
fn table_kept_from_an_ended_migration_admits_no_reversed_connection() {
    for has_takeover in [false, true] {
        let (mut vm, [segment, reply]) = release_connection();
        return_without_handoff(&mut vm);
        if has_takeover {
            let chunks = std::mem::replace(&mut vm, create_vm()).gate.connections.export_all();
            vm.import_chunks(&chunks);
            vm.set_late_gap(Some(Duration::ZERO));
        }
        vm.set_rules(&[allow_port(Egress, 0), allow_port(Ingress, 0)]);
        vm.assert_forwarded(&reply);
        vm.set_rules(&[allow_port(Egress, 0)]);
        vm.assert_dropped(&segment, ConnectionRevoked);
        // The host in between may have lost the reversed connection's entry.
        vm.set_late_gap(None);
        vm.assert_dropped(&reply, ConnectionRevoked);
    }
}

#[test]
fn outdated_entry_does_not_block_a_permitted_syn() {
    let (mut vm, _) = release_connection();
    change_rules(&mut vm);
    return_without_handoff(&mut vm);
    let [_, reply] = vm.connect(FAMILIES[0], Egress, [873, 2049]);
    vm.assert_forwarded(&reply);
}

#[test]
fn outdated_entry_survives_if_the_rules_have_denied_its_reverse_throughout() {
    let (mut vm, [_, reply]) = release_connection();
    return_without_handoff(&mut vm);
    vm.assert_forwarded(&reply);
    change_rules(&mut vm);
    vm.assert_forwarded(&reply);
}

#[test]
fn only_a_record_for_the_current_epoch_confirms_an_outdated_entry() {
    let (mut vm, [_, reply]) = release_connection();
    let chunks = vm.gate.connections.export_all();
    let import_table = |vm: &TestVm, epoch| {
        chunks.iter().for_each(|chunk| vm.gate.connections.import_from_peer(chunk, epoch, false).unwrap());
    };
    change_rules(&mut vm);
    return_without_handoff(&mut vm);
    let epoch = vm.gate.epoch;
    import_table(&vm, epoch - 1);
    vm.assert_dropped(&reply, ConnectionRevoked);
    import_table(&vm, epoch);
    vm.assert_forwarded(&reply);
}

#[test]
fn late_table_of_an_earlier_epoch_is_outdated_unless_its_entry_is_known() {
    let (source, [_, reply]) = release_connection();
    let chunks = source.gate.connections.export_all();
    for (is_known, has_rule_change) in [(false, false), (false, true), (true, true)] {
        let mut vm = create_vm();
        (vm.gate.version, vm.gate.epoch) = (source.gate.version, source.gate.epoch + 2);
        vm.publish_same_version();
        vm.set_late_gap(Some(Duration::ZERO));
        if is_known {
            vm.receive_table(&source);
        }
        if has_rule_change {
            change_rules(&mut vm);
        }
        for chunk in &chunks {
            vm.gate.connections.import_from_peer(chunk, vm.gate.epoch - 1, false).unwrap();
        }
        match has_rule_change && !is_known {
            true => vm.assert_dropped(&reply, ConnectionRevoked),
            false => vm.assert_forwarded(&reply),
        }
    }
}

#[test]
fn late_table_that_follows_a_release_is_outdated_after_the_abort() {
    let (source, [_, reply]) = release_connection();
    let mut vm = create_vm();
    vm.enter_next_epoch();
    vm.set_late_gap(Some(Duration::ZERO));
    let (table, epoch) = (vm.gate.connections.clone(), vm.gate.epoch);
    table.set_undecided_epoch(Some(epoch + 1));
    source.gate.connections.export_all().iter().for_each(|chunk| table.import_from_peer(chunk, epoch, false).unwrap());
    change_rules(&mut vm);
    vm.enter_next_epoch();
    vm.assert_dropped(&reply, ConnectionRevoked);
}

#[test]
fn outdated_entry_moves_with_its_version() {
    for has_rule_change in [false, true] {
        let (mut source, [_, reply]) = release_connection();
        let mut vm = create_vm();
        vm.gate.version = source.gate.version;
        vm.enter_next_epoch();
        return_without_handoff(&mut source);
        if has_rule_change {
            change_rules(&mut vm);
            source.set_late_gap(None);
            source.gate.connections.record_gate_version(vm.gate.version);
        }
        vm.receive_table(&source);
        match has_rule_change {
            true => vm.assert_dropped(&reply, ConnectionRevoked),
            false => vm.assert_forwarded(&reply),
        }
    }
}

#[test]
fn idle_entry_is_confirmed_when_its_gate_opens() {
    let mut vm = create_vm();
    change_rules(&mut vm);
    let [_, reply] = vm.connect(FAMILIES[0], Egress, [873, 2049]);
    vm.gate.connections.record_closing_gate(&vm.gate);
    return_without_handoff(&mut vm);
    vm.publish_same_version();
    change_rules(&mut vm);
    vm.assert_forwarded(&reply);
}

#[test]
fn outdated_entry_survives_a_change_that_revokes_no_reverse_connection() {
    let (mut vm, [_, reply]) = release_connection();
    vm.set_rules(&[allow_port(Egress, 0), allow_port(Egress, 53)]);
    return_without_handoff(&mut vm);
    vm.assert_forwarded(&reply);
}
