//! Comparing restored tables with inventories that are stale or contradict each other.

use epochwall_protocol::messages::{Inventory, InventoryVm};
use epochwall_protocol::reconciliation::{Comparison, DifferenceKind, Obstacle};
use epochwall_protocol::{Epoch, HostIndex, Revision};

use crate::fixture::*;

/// The fixture's revision. Its VM is on host 0, at the epoch before this.
const BACKUP: Revision = 8;

/// A VM's id, its epoch, and whether it runs on the host.
type Claim<'a> = (&'a str, Epoch, bool);

/// Each host has its last revision and its claims.
fn compare(hosts: &[(Revision, &[Claim])]) -> Vec<(DifferenceKind, Option<HostIndex>, Option<Obstacle>)> {
    let tables = Fixture::new().state.start_history(1000);
    let build_vm = |&(id, epoch, is_running): &Claim| InventoryVm {
        id: parse_id(id),
        epoch,
        is_running,
        spec: Some(Box::new(build_spec(&["acme.web"]))),
    };
    let build_inventory = |&(revision, claims): &(Revision, &[Claim])| Inventory {
        revision,
        vms: claims.iter().map(build_vm).collect(),
        ..Inventory::default()
    };
    let inventories = (0..).zip(hosts.iter().map(build_inventory)).collect();
    let restore = tables.restore.as_ref().unwrap();
    assert_eq!(restore.backup_revision, BACKUP);
    let differences =
        Comparison { tables: &tables, restore, inventories: &inventories, is_complete: true }.list_differences();
    differences.into_iter().map(|difference| (difference.kind, difference.host, difference.obstacle)).collect()
}

#[test]
fn host_that_was_cut_off_before_the_backup_causes_no_difference() {
    assert_eq!(compare(&[(BACKUP, &[("vm", 7, true)]), (5, &[("vm", 4, true), ("deleted", 3, true)])]), []);
    assert_eq!(compare(&[(5, &[])]), []);
    assert_eq!(compare(&[(BACKUP + 1, &[])]), [(DifferenceKind::Deleted, None, None)]);
}

#[test]
fn higher_epoch_does_not_take_a_vm_from_a_host_that_claims_it_too() {
    let differences = compare(&[(BACKUP, &[("vm", 7, true)]), (99, &[("vm", 99, true)])]);
    assert_eq!(differences, [(DifferenceKind::Moved, Some(1), Some(Obstacle::RivalHost(parse_id("host-0"))))]);
}

#[test]
fn vm_between_hosts_is_neither_moved_nor_deleted_without_its_operator() {
    let target: (Revision, &[Claim]) = (20, &[("vm", 20, false)]);
    assert_eq!(compare(&[(20, &[("vm", 7, true)]), target]), []);
    let blocked = [(DifferenceKind::Moved, Some(1), Some(Obstacle::UnfinishedMigration))];
    assert_eq!(compare(&[(21, &[]), target]), blocked);
    // The source's hypervisor has released the VM, and the handoff has not arrived.
    assert_eq!(compare(&[(20, &[("vm", 7, false)]), target]), blocked);
}
