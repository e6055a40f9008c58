//! What a gap covers once the store has lost the records of earlier rules.

use std::time::Duration;

use epochwall_policy::Direction::{Egress, Ingress};
use epochwall_policy::{RevocationRecord, Rule};

use super::fixture::{TestVm, allow_port};
use super::frames::{FAMILIES, Packet};
use crate::DropReason::ConnectionRevoked;
use crate::verdict::Verdict;

const HISTORY: u64 = 1000;

/// Returns a VM with a gap, which allows inbound flows to port 53 and has allowed those to port 161.
fn create_vm(is_late: bool) -> TestVm {
    let rules = [allow_port(Egress, 0), allow_port(Ingress, 53), allow_port(Ingress, 161)];
    let mut vm = TestVm::new(&rules);
    vm.set_rules(&rules[..2]);
    if is_late {
        vm.set_late_gap(Some(Duration::ZERO))
    } else {
        vm.gate.connections.record_loss()
    }
    vm
}

/// Gives `vm` the rules of a backup that allows nothing inbound.
fn restore_rules(vm: &mut TestVm, history: u64, rules: &[Rule]) {
    vm.set_rules(rules);
    (vm.gate.version, vm.gate.epoch) = (history, vm.gate.epoch + 1);
    vm.gate.records.policies[0] = RevocationRecord::default();
    vm.gate.records.lists[0] = RevocationRecord::from_pruned_revision(history);
    vm.publish_same_version();
}

fn restore_with_table(vm: &mut TestVm, history: u64) {
    vm.gate.connections.record_closing_gate(&vm.gate);
    vm.gate.connections.confirm_restored_table(vm.gate.epoch, history);
    restore_rules(vm, history, &[allow_port(Egress, 0)]);
}

/// Returns those of the ports 53, 123 and 161 from which the guest can open no flow to `remote_port`.
fn list_dropped_ports(vm: &mut TestVm, remote_port: u16) -> Vec<u16> {
    let is_dropped = |&port: &u16| {
        let packet = Packet::create_udp(FAMILIES[0], Egress, [port, remote_port], 0);
        vm.send_packet(&packet) == Verdict::Drop(ConnectionRevoked)
    };
    [53, 123, 161].into_iter().filter(is_dropped).collect()
}

#[test]
fn a_gap_from_before_a_restore_covers_only_the_ports_that_its_rules_have_allowed() {
    for is_late in [false, true] {
        let mut vm = create_vm(is_late);
        for (history, remote_port) in [(HISTORY, 1), (2 * HISTORY, 2)] {
            restore_with_table(&mut vm, history);
            assert_eq!(list_dropped_ports(&mut vm, remote_port), [53, 161], "is_late={is_late}, history={history}");
        }
    }
}

#[test]
fn the_earlier_ports_move_with_the_table_unless_the_receiver_has_a_loss_of_its_own() {
    let mut source = create_vm(false);
    restore_with_table(&mut source, HISTORY);
    let mut file = Vec::new();
    source.gate.connections.write_file(&mut file).unwrap();
    for (is_file, has_loss, expected) in
        [(false, false, &[53, 161][..]), (true, false, &[53, 161]), (false, true, &[53, 123, 161])]
    {
        let mut target = TestVm::new(&[]);
        restore_rules(&mut target, HISTORY, &[allow_port(Egress, 0)]);
        has_loss.then(|| target.gate.connections.record_loss());
        match is_file {
            true => target.gate.connections.import_file(std::io::Cursor::new(&file)).unwrap(),
            false => target.import_chunks(&source.gate.connections.export_all()),
        }
        assert_eq!(list_dropped_ports(&mut target, 1), expected, "is_file={is_file}, has_loss={has_loss}");
    }
}

#[test]
fn a_gap_covers_every_port_if_another_host_may_have_run_the_guest() {
    let doubts: [fn(&mut TestVm); 3] = [
        |vm| restore_rules(vm, HISTORY, &[allow_port(Egress, 0)]),
        |vm| {
            vm.gate.connections.record_closing_gate(&vm.gate);
            vm.gate.connections.confirm_restored_table(vm.gate.epoch + 1, HISTORY);
            restore_rules(vm, HISTORY, &[allow_port(Egress, 0)]);
        },
        |vm| {
            restore_with_table(vm, HISTORY);
            vm.gate.connections.mark_outdated(vm.gate.epoch);
        },
    ];
    for (index, doubt) in doubts.into_iter().enumerate() {
        let mut vm = create_vm(false);
        doubt(&mut vm);
        assert_eq!(list_dropped_ports(&mut vm, 1), [53, 123, 161], "case {index}");
    }
}

#[test]
fn unknown_rules_cover_every_port_on_the_next_host_too() {
    let [mut source, mut target] = [(); 2].map(|()| TestVm::new(&[allow_port(Egress, 0)]));
    source.gate.connections.record_loss();
    assert_eq!(list_dropped_ports(&mut source, 1), [0; 0]);
    source.gate.connections.record_unknown_rules(source.gate.version + 1);
    target.import_chunks(&source.gate.connections.export_all());
    [&mut source, &mut target].into_iter().for_each(|vm| assert_eq!(list_dropped_ports(vm, 2), [53, 123, 161]));
}
