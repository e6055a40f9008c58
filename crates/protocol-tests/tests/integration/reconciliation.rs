//! Comparing restored tables with inventories that are stale or contradict each other, and applying the result.

mod doubtful_differences;
mod nic_policies;
mod random_writes;
mod restore_review;

use epochwall_protocol::lineage::Position;
use epochwall_protocol::messages::{HistoryInventory, InventoryVm};
use epochwall_protocol::{Epoch, HostIndex, Revision};
use epochwall_state::command::{Command, LostWrite, Refusal};
use epochwall_state::reconciliation::{Comparison, DifferenceKind, Obstacle};
use epochwall_state::{Decision, VmEdit};

use crate::fixture::*;

/// The fixture's revision. Its VM is on host 0, at the epoch before this.
const BACKUP: Revision = Revision(8);
const HISTORY: Revision = Revision(1_000_000);

/// A VM's id, its epoch, and whether it runs on the host.
type Claim<'a> = (&'a str, Epoch, bool);

/// Each host has its last revision and its claims.
fn compare(hosts: &[(Revision, &[Claim])]) -> Vec<(DifferenceKind, Option<HostIndex>, Option<Obstacle>)> {
    compare_created_vms(hosts, Revision(6))
}

/// Like [`compare`], for VMs that were created at `existence_revision`.
fn compare_created_vms(
    hosts: &[(Revision, &[Claim])],
    existence_revision: Revision,
) -> Vec<(DifferenceKind, Option<HostIndex>, Option<Obstacle>)> {
    let state = Fixture::new().state;
    let (position, tables) = (state.get_position(), state.start_history(HISTORY.0));
    let build_vm = |&(id, epoch, is_running): &Claim| InventoryVm {
        id: parse_id(id),
        epoch,
        is_running,
        spec_version: Revision(6),
        spec: Some(Box::new(build_spec(&["acme.web"]))),
        existence_revision: epochwall_encoding::Extension::new(existence_revision),
    };
    let build_inventory = |&(revision, claims): &(Revision, &[Claim])| {
        let (position, vms) = (Position { revision, ..position }, claims.iter().map(build_vm).collect());
        vec![HistoryInventory { position, vms, ..HistoryInventory::default() }]
    };
    let inventories = (0..).zip(hosts.iter().map(build_inventory)).collect();
    let restore = tables.restore.as_ref().unwrap();
    assert_eq!(restore.backup_revision, BACKUP);
    let differences = Comparison { tables: &tables, restore, inventories: &inventories }.list_differences();
    differences.into_iter().map(|difference| (difference.kind, difference.host, difference.obstacle)).collect()
}

#[test]
fn host_that_was_cut_off_before_the_backup_causes_no_difference() {
    assert_eq!(
        compare(&[
            (BACKUP, &[("vm", Epoch(7), true)]),
            (Revision(5), &[("vm", Epoch(4), true), ("deleted", Epoch(3), true)])
        ]),
        []
    );
    assert_eq!(compare(&[(Revision(5), &[])]), []);
    assert_eq!(compare(&[(BACKUP + 1, &[])]), [(DifferenceKind::Deleted, None, Some(Obstacle::Unclaimed))]);
}

#[test]
fn vm_that_was_created_again_on_its_host_is_placed_there() {
    let hosts: [(Revision, &[Claim]); 1] = [(Revision(99), &[("vm", Epoch(99), true)])];
    assert_eq!(compare_created_vms(&hosts, BACKUP), []);
    assert_eq!(compare_created_vms(&hosts, BACKUP + 1), [(DifferenceKind::Moved, Some(0), None)]);
}

#[test]
fn higher_epoch_does_not_take_a_vm_from_a_host_that_claims_it_too() {
    let differences = compare(&[(BACKUP, &[("vm", Epoch(7), true)]), (Revision(99), &[("vm", Epoch(99), true)])]);
    assert_eq!(differences, [(DifferenceKind::Moved, Some(1), Some(Obstacle::RivalHost(parse_id("host-0"))))]);
}

#[test]
fn vm_between_hosts_is_neither_moved_nor_deleted_without_its_operator() {
    let target: (Revision, &[Claim]) = (Revision(20), &[("vm", Epoch(20), false)]);
    assert_eq!(compare(&[(Revision(20), &[("vm", Epoch(7), true)]), target]), []);
    let blocked = [(DifferenceKind::Moved, Some(1), Some(Obstacle::UnfinishedMigration))];
    assert_eq!(compare(&[(Revision(21), &[]), target]), blocked);
    // The source's hypervisor has released the VM, and the handoff has not arrived.
    assert_eq!(compare(&[(Revision(20), &[("vm", Epoch(7), false)]), target]), blocked);
}

fn restore_fixture(fixture: Fixture) -> Fixture {
    Fixture { state: fixture.state.start_history(HISTORY.0).into(), first_epoch: Epoch::from_revision(HISTORY) }
}

fn reconcile_vm(id: &str, write: LostWrite) -> Command {
    Command::ReconcileVm { id: parse_id(id), write }
}

fn build_placement(host: usize) -> LostWrite {
    LostWrite::Place { host: parse_id(HOSTS[host]) }
}

fn build_edit() -> Box<VmEdit> {
    Box::new(VmEdit {
        can_create: true,
        tenant: Some(parse_id("acme")),
        policies: Some(Vec::new()),
        ..VmEdit::default()
    })
}

#[track_caller]
fn assert_refused(fixture: &mut Fixture, id: &str, write: LostWrite, change: &'static str) {
    assert_eq!(fixture.refuse(reconcile_vm(id, write)), Refusal::WrittenSinceRestore { vm: parse_id(id), change });
}

#[test]
fn lost_write_applies_only_after_a_restore() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.refuse(reconcile_vm("vm", LostWrite::Delete)), Refusal::NotRestored);
    let mut fixture = restore_fixture(fixture);
    assert_eq!(
        fixture.refuse(reconcile_vm("new", LostWrite::Edit(build_edit()))),
        Refusal::VmNotFound(parse_id("new"))
    );
    fixture.accept(reconcile_vm("new", LostWrite::Create(build_edit())));
    let epoch = fixture.accept(reconcile_vm("new", build_placement(1))).epoch;
    assert_eq!(fixture.state.vms["new"].get_placement().map(|grant| (grant.host, grant.epoch)), Some(1).zip(epoch));
    fixture.accept(reconcile_vm("vm", LostWrite::Delete));
    assert!(fixture.state.get_vm("vm").is_none());
}

#[test]
fn lost_write_does_not_override_a_placement_that_precedes_it_in_the_log() {
    for placement in [place_vm("vm", 1, Epoch::from_revision(HISTORY)), prepare_migration("vm", 1)] {
        let mut fixture = restore_fixture(Fixture::new());
        fixture.accept(placement);
        assert_refused(&mut fixture, "vm", LostWrite::Delete, "placed");
        assert_refused(&mut fixture, "vm", build_placement(2), "placed");
        fixture.accept(reconcile_vm("vm", LostWrite::Edit(build_edit())));
    }
}

#[test]
fn lost_write_does_not_override_a_cutover_that_keeps_the_restored_epoch() {
    let mut fixture = Fixture::new();
    fixture.stage(1);
    let mut fixture = restore_fixture(fixture);
    assert_eq!(
        fixture.accept(finish_migration("vm", Epoch::from_revision(HISTORY), Decision::Cutover)).epoch,
        Some(Epoch::from_revision(HISTORY))
    );
    assert_refused(&mut fixture, "vm", LostWrite::Delete, "placed");
    assert_refused(&mut fixture, "vm", build_placement(2), "placed");
}

#[test]
fn lost_write_does_not_override_a_change_a_creation_or_a_deletion() {
    let mut fixture = restore_fixture(Fixture::new());
    fixture.accept(put_vm("vm", &["acme.db"]));
    assert_refused(&mut fixture, "vm", LostWrite::Delete, "changed");
    assert_refused(&mut fixture, "vm", LostWrite::Edit(build_edit()), "changed");
    fixture.accept(put_vm("new", &[]));
    assert_refused(&mut fixture, "new", LostWrite::Create(build_edit()), "created");
    fixture.accept(delete_vm("new"));
    assert_refused(&mut fixture, "new", LostWrite::Create(build_edit()), "deleted");
    // A VM that reuses the id has no epoch yet.
    fixture.accept(delete_vm("vm"));
    fixture.accept(put_vm("vm", &[]));
    assert_refused(&mut fixture, "vm", LostWrite::Delete, "deleted");
    assert_refused(&mut fixture, "vm", build_placement(2), "deleted");
}

#[test]
fn bulk_load_does_not_hide_a_missed_reconciliation() {
    let (mut fixture, id, host) = (restore_fixture(Fixture::new()), parse_id("vm"), parse_id("host-1"));
    fixture.accept(Command::ReconcileVm { id: id.clone(), write: LostWrite::Place { host: host.clone() } });
    let vms = vec![(id.clone(), Default::default(), Some(host))];
    fixture.accept(Command::EditBulk(epochwall_state::BulkEdit { vms, ..Default::default() }));
    let arrival = fixture.state.get_arrival(&id, &fixture.state.vms["vm"], 1);
    assert_eq!(arrival, epochwall_protocol::messages::Arrival::Reconciliation);
}
