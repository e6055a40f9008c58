//! After a restore, a host keeps a connection table only for the VM that had it.

use epochwall_protocol::Epoch;
use epochwall_simulation::cluster::{Backup, Cluster, Config, Exit, Fault};
use epochwall_simulation::workload::{parse_id, put_vm};
use epochwall_state::Decision::{Abort, Cutover};
use epochwall_state::command::{Command, LostWrite};

use crate::scenario::*;
use crate::table_gaps::has_gap;
use crate::tables::has_connections;

/// Waits until the source forwards `vm` in the current history, and returns the epoch.
fn wait_for_epoch(scenario: &mut Scenario) -> Epoch {
    scenario.wait_for_convergence();
    scenario.wait_for_gate(TIMEOUT, scenario.source);
    scenario.get_gate("vm").unwrap().0
}

fn delete_vm(scenario: &mut Scenario) {
    scenario.accept(Command::DeleteVm { id: parse_id("vm") });
    scenario.wait_for_convergence();
}

fn create_vm(scenario: &mut Scenario) -> Epoch {
    scenario.accept(put_vm("vm", &["shared", "web"]));
    scenario.place("vm", scenario.source);
    wait_for_epoch(scenario)
}

fn change_tenant(scenario: &mut Scenario) {
    let mut spec = scenario.get_state().vms["vm"].spec.clone();
    spec.tenant = parse_id("other");
    scenario.accept(Command::PutVm { id: parse_id("vm"), spec });
}

/// Returns whether the source still has the connections of `old_epoch`, and whether its table has a gap.
fn inspect_table(scenario: &mut Scenario, old_epoch: Epoch) -> (bool, bool) {
    assert!(wait_for_epoch(scenario) > old_epoch);
    let source = scenario.source;
    (has_connections(scenario, source, old_epoch), has_gap(scenario, source))
}

#[test]
fn restore_keeps_the_table_of_an_edited_vm_without_a_gap() {
    for is_restarted in [false, true] {
        run_scenario(Config::default(), |scenario| {
            scenario.accept(put_vm("vm", &["web"]));
            let backup = scenario.take_backup();
            scenario.accept(put_vm("vm", &["shared"]));
            let old_epoch = wait_for_epoch(scenario);
            scenario.restore_with_attestation(backup);
            if is_restarted {
                let source = scenario.source;
                scenario.restart_node(source, Exit::Crash);
            }
            assert_eq!(inspect_table(scenario, old_epoch), (true, false));
        });
    }
}

#[test]
fn restored_vm_gets_a_gap_instead_of_the_table_of_its_successor() {
    run_scenario(Config::default(), |scenario| {
        let backup = scenario.take_backup();
        delete_vm(scenario);
        let old_epoch = create_vm(scenario);
        scenario.restore_with_attestation(backup);
        assert_eq!(inspect_table(scenario, old_epoch), (false, true));
    });
}

#[test]
fn change_of_tenant_keeps_the_table_also_if_a_restore_undoes_it() {
    run_scenario(Config::default(), |scenario| {
        let (source, old_epoch, backup) = (scenario.source, wait_for_epoch(scenario), scenario.take_backup());
        change_tenant(scenario);
        scenario.wait_for_convergence();
        assert!(has_connections(scenario, source, old_epoch));
        scenario.restore_with_attestation(backup);
        assert_eq!(inspect_table(scenario, old_epoch), (true, false));
    });
}

#[test]
fn vm_that_is_staged_before_its_host_has_a_session_keeps_its_table_without_a_gap() {
    for (is_reconciled, abort_count) in [(false, 0), (false, 1), (false, 2), (true, 0), (true, 1)] {
        run_scenario(Config::default(), |scenario| {
            let (source, target) = (scenario.source, scenario.target);
            let mut backup = scenario.take_backup();
            if is_reconciled {
                scenario.migrate(source, target);
                backup = scenario.take_backup();
                scenario.migrate(target, source);
            }
            let old_epoch = wait_for_epoch(scenario);
            scenario.restore_with_held_sessions(backup);
            scenario.run_until(TIMEOUT * 2, Cluster::is_log_verified).unwrap();
            if is_reconciled {
                let write = LostWrite::Place { host: scenario.get_identity(source).clone() };
                scenario.accept(Command::ReconcileVm { id: parse_id("vm"), write });
            }
            let mut epoch = scenario.prepare(target);
            for index in 0..abort_count {
                scenario.finish(epoch, Abort);
                epoch = if index + 1 < abort_count { scenario.prepare(target) } else { epoch };
            }
            scenario.accept(Command::ReleaseSessions);
            assert_eq!(inspect_table(scenario, old_epoch), (true, false));
            assert!(!is_source_table_outdated(scenario));
        });
    }
}

#[test]
fn vm_that_returns_to_its_host_after_a_restore_keeps_its_table_without_a_gap() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        scenario.migrate(source, target);
        scenario.wait_for_convergence();
        let backup = scenario.take_backup();
        scenario.migrate(target, source);
        let old_epoch = wait_for_epoch(scenario);
        scenario.restore_with_attestation(backup);
        scenario.wait_for_convergence();
        scenario.place("vm", source);
        assert_eq!(inspect_table(scenario, old_epoch), (true, false));
    });
}

#[test]
fn source_of_a_staged_vm_keeps_its_table_without_a_gap() {
    for is_staged_in_backup in [false, true] {
        run_scenario(Config::default(), |scenario| {
            let (old_epoch, early_backup) = (wait_for_epoch(scenario), scenario.take_backup());
            scenario.stage(scenario.target);
            let backup = if is_staged_in_backup { scenario.take_backup() } else { early_backup };
            scenario.restore_with_attestation(backup);
            assert_eq!(inspect_table(scenario, old_epoch), (true, false), "is_staged_in_backup={is_staged_in_backup}");
        });
    }
}

#[test]
fn incomplete_copy_has_a_gap_after_a_restore() {
    for is_cut_over in [false, true] {
        run_scenario(Config::default(), |scenario| {
            let (source, target, backup) = (scenario.source, scenario.target, scenario.take_backup());
            scenario.migrate(source, target);
            scenario.wait_for_convergence();
            let epoch = scenario.stage(source);
            scenario.inject(Fault::Blocked(target, source));
            if is_cut_over {
                scenario.finish(epoch, Cutover);
                scenario.wait_for_gate(TIMEOUT, source);
                assert!(has_gap(scenario, source));
            } else {
                scenario.release(target, epoch);
            }
            scenario.restore_with_attestation(backup);
            scenario.wait(LEASE * 2);
            scenario.wait_for_gate(TIMEOUT, source);
            assert!(has_gap(scenario, source), "is_cut_over={is_cut_over}");
        });
    }
}

#[test]
fn running_guest_that_a_restore_has_lost_gets_a_gap_when_it_is_placed() {
    for (is_lost, next_exit) in [(false, None), (true, None), (true, Some(Exit::Crash)), (true, Some(Exit::Upgrade))] {
        run_scenario(Config::default(), |scenario| {
            let source = scenario.source;
            delete_vm(scenario);
            let backup = scenario.take_backup();
            create_vm(scenario);
            scenario.inject(Fault::Stopped(source, Exit::Crash));
            if is_lost {
                scenario.clear_runtime_directory(source);
            }
            scenario.restore_with_attestation(backup);
            scenario.repair_all();
            scenario.wait_for_convergence();
            next_exit.into_iter().for_each(|exit| scenario.restart_node(source, exit));
            scenario.wait_for_convergence();
            create_vm(scenario);
            assert!(has_gap(scenario, source), "is_lost={is_lost}, next_exit={next_exit:?}");
            // Only a host that has lost its tables takes each new VM for a running guest.
            scenario.accept(put_vm("new", &["web"]));
            scenario.place("new", source);
            scenario.wait_for_convergence();
            assert_eq!(scenario.count_table_losses(source, "new") > 0, is_lost);
        });
    }
}

#[test]
fn staged_copy_has_a_gap_if_its_vm_is_placed_there_after_a_restore() {
    run_scenario(Config::default(), |scenario| {
        let (source, target, backup) = (scenario.source, scenario.target, scenario.take_backup());
        scenario.stage(target);
        scenario.restore_with_attestation(backup);
        scenario.wait_for_convergence();
        assert!(!has_gap(scenario, source));
        // The target ignores the source's table, and its handoff ends the late gap.
        scenario.place("vm", target);
        scenario.wait_for_gate(TIMEOUT, target);
        scenario.wait(LEASE);
        assert!(has_gap(scenario, target));
    });
}

#[test]
fn only_a_table_whose_guest_has_stayed_keeps_its_rules_from_before_a_restore() {
    for is_released in [false, true] {
        run_scenario(Config::default(), |scenario| {
            let (source, target, backup) = (scenario.source, scenario.target, scenario.take_backup());
            let epoch = scenario.stage(target);
            if is_released {
                scenario.release(source, epoch);
            }
            scenario.restore_with_attestation(backup);
            wait_for_epoch(scenario);
            assert_eq!(scenario.are_earlier_rules_known(source, "vm"), (!is_released).then_some(true));
        });
    }
}

/// The host has lost the end of its position with its tables, so a recovery may have lost entries that it has enforced.
#[test]
fn table_that_is_lost_at_a_recovery_has_unknown_rules() {
    for is_lost in [false, true] {
        run_scenario(Config::default(), |scenario| {
            let (source, backup) = (scenario.source, scenario.take_backup());
            scenario.inject(Fault::Stopped(source, Exit::Crash));
            if is_lost {
                scenario.clear_runtime_directory(source);
            }
            scenario.lose_disks(backup);
            scenario.repair_all();
            wait_for_epoch(scenario);
            assert_eq!(scenario.are_earlier_rules_known(source, "vm"), is_lost.then_some(false));
            scenario.accept(put_vm("new", &["web"]));
            scenario.place("new", source);
            scenario.wait_for_convergence();
            assert_eq!(scenario.count_table_losses(source, "new") > 0, is_lost);
        });
    }
}

#[test]
fn table_that_only_waits_for_late_entries_gives_no_new_vm_a_gap_after_a_restore() {
    run_scenario(Config::default(), |scenario| {
        let (source, target, third) = (scenario.source, scenario.target, scenario.third);
        let (backup, epoch) = (scenario.take_backup(), scenario.stage(target));
        scenario.inject(Fault::Stopped(source, Exit::PowerLoss));
        scenario.finish(epoch, Cutover);
        scenario.wait_for_gate(TIMEOUT, target);
        scenario.migrate(target, third);
        scenario.wait(LEASE);
        assert!(scenario.get_table_label(target, "vm").may_deliver_table());
        scenario.restore_with_attestation(backup);
        scenario.repair_all();
        scenario.wait_for_convergence();
        delete_vm(scenario);
        scenario.accept(put_vm("vm", &["web"]));
        scenario.place("vm", target);
        scenario.wait_for_gate(TIMEOUT, target);
        assert!(!has_gap(scenario, target));
    });
}

fn is_source_table_outdated(scenario: &Scenario) -> bool {
    scenario.has_outdated_table(scenario.source, "vm")
}

/// Restores `backup`, and checks that the source's table then has a loss and outdated TCP entries.
fn assert_stale_after_restore(scenario: &mut Scenario, backup: Backup) {
    let source = scenario.source;
    scenario.restore_with_attestation(backup);
    scenario.repair(Fault::Stopped(source, Exit::Crash));
    scenario.list_relays().for_each(|relay| scenario.repair(Fault::Blocked(source, relay)));
    wait_for_epoch(scenario);
    assert_eq!((scenario.count_table_losses(source, "vm") > 0, is_source_table_outdated(scenario)), (true, true));
}

#[test]
fn released_table_is_stale_after_a_restore() {
    for is_restarted in [false, true] {
        run_scenario(Config::default(), |scenario| {
            let (source, target, backup) = (scenario.source, scenario.target, scenario.take_backup());
            let epoch = scenario.stage(target);
            scenario.release(source, epoch);
            scenario.wait_for_gate(millis(5), target);
            if is_restarted {
                scenario.inject(Fault::Stopped(source, Exit::Crash));
            }
            assert_stale_after_restore(scenario, backup);
        });
    }
}

#[test]
fn table_whose_grant_was_not_yet_retired_is_stale_after_a_restore() {
    run_scenario(Config::default(), |scenario| {
        let (source, target, backup) = (scenario.source, scenario.target, scenario.take_backup());
        let epoch = scenario.stage(target);
        scenario.list_relays().for_each(|relay| scenario.inject(Fault::Blocked(source, relay)));
        scenario.finish(epoch, Cutover);
        scenario.wait_for_gate(millis(500), target);
        scenario.wait(millis(20));
        assert!(!scenario.get_table_label(source, "vm").may_deliver_table());
        assert_stale_after_restore(scenario, backup);
    });
}

#[test]
fn undelivered_table_is_stale_after_a_restore() {
    run_scenario(Config::default(), |scenario| {
        let (source, target, backup) = (scenario.source, scenario.target, scenario.take_backup());
        let epoch = scenario.stage(target);
        scenario.inject(Fault::Blocked(source, target));
        scenario.finish(epoch, Cutover);
        scenario.wait_for_gate(TIMEOUT, target);
        assert_stale_after_restore(scenario, backup);
    });
}

#[test]
fn table_that_an_earlier_view_lacked_is_stale_after_a_restore() {
    run_scenario(Config::default(), |scenario| {
        let (source, target, backup) = (scenario.source, scenario.target, scenario.take_backup());
        let epoch = scenario.stage(target);
        scenario.inject(Fault::Stopped(source, Exit::Crash));
        scenario.finish(epoch, Cutover);
        scenario.wait_for_gate(TIMEOUT, target);
        scenario.repair_all();
        scenario.wait(LEASE);
        scenario.inject(Fault::Stopped(source, Exit::Crash));
        assert_stale_after_restore(scenario, backup);
    });
}

#[test]
fn placement_after_a_restore_outdates_a_table_unless_the_guest_has_stayed() {
    for (is_held, is_reconciled) in [(false, false), (false, true), (true, false), (true, true)] {
        run_scenario(Config::default(), |scenario| {
            let (source, target) = (scenario.source, scenario.target);
            scenario.migrate(source, target);
            let backup = scenario.take_backup();
            scenario.migrate(target, source);
            let old_epoch = wait_for_epoch(scenario);
            if is_held {
                scenario.restore_with_held_sessions(backup);
                scenario.run_until(TIMEOUT * 2, Cluster::is_log_verified).unwrap();
            } else {
                scenario.restore_with_attestation(backup);
                scenario.wait_for_convergence();
            }
            let write = LostWrite::Place { host: scenario.get_identity(source).clone() };
            match is_reconciled {
                true => scenario.accept(Command::ReconcileVm { id: parse_id("vm"), write }),
                false => scenario.place("vm", source),
            };
            scenario.accept(Command::ReleaseSessions);
            assert_eq!(inspect_table(scenario, old_epoch), (true, false));
            assert_eq!(is_source_table_outdated(scenario), !is_held && !is_reconciled);
        });
    }
}
