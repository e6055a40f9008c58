//! A table is complete exactly if it descends from the last epoch whose gate was open. The oracle reports each gate whose table
//! lacks connections without a gap, and [`assert_complete_table`] reports the reverse error.

use epochwall_protocol::Epoch;
use epochwall_simulation::cluster::{Backup, Cluster, Config, Exit, Fault, NodeId};
use epochwall_simulation::workload::{parse_id, put_vm};
use epochwall_state::Decision::{Abort, Cutover};
use epochwall_state::command::{Command, LostWrite};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::scenario::*;
use crate::table_gaps::has_gap;
use crate::tables::has_connections;

/// Repairs every fault, and lets each host deliver what it has.
fn settle_cluster(scenario: &mut Scenario) {
    scenario.repair_all();
    scenario.wait_for_convergence();
    for _ in 0..3 {
        scenario.repeat_handoffs();
        scenario.wait(millis(300));
    }
}

#[track_caller]
fn assert_complete_table(scenario: &mut Scenario) {
    settle_cluster(scenario);
    scenario.oracle.check_complete_table(&parse_id("vm"), scenario.get_time()).unwrap();
}

fn get_epoch(scenario: &Scenario) -> Epoch {
    scenario.get_gate("vm").unwrap().0
}

fn stop_host(scenario: &mut Scenario, host: NodeId) {
    scenario.inject(Fault::Stopped(host, Exit::Shutdown));
    scenario.wait(millis(100));
}

fn unplace_vm(scenario: &mut Scenario) {
    let expected_epoch = scenario.get_state().vms["vm"].latest_epoch;
    scenario.accept(Command::UnplaceVm { id: parse_id("vm"), expected_epoch });
    scenario.wait_for_convergence();
}

fn revert_migration(scenario: &mut Scenario, epoch: Epoch) {
    scenario.accept(Command::RevertMigration { id: parse_id("vm"), epoch });
}

/// Every host but `host` gets its session in the new history.
fn restore_without_host(scenario: &mut Scenario, backup: Backup, host: NodeId) {
    scenario.restore_with_held_sessions(backup);
    scenario.run_until(TIMEOUT * 2, Cluster::is_log_verified).unwrap();
    stop_host(scenario, host);
    scenario.accept(Command::ReleaseSessions);
    scenario.wait(LEASE);
}

fn reconcile_vm(scenario: &mut Scenario, host: NodeId) {
    let write = LostWrite::Place { host: scenario.get_identity(host).clone() };
    scenario.accept(Command::ReconcileVm { id: parse_id("vm"), write });
}

#[test]
fn repeated_placement_keeps_the_gap_of_an_unplacement() {
    for is_on_other_host in [false, true] {
        run_scenario(Config::default(), |scenario| {
            let source = scenario.source;
            let first_host = if is_on_other_host { scenario.target } else { source };
            unplace_vm(scenario);
            stop_host(scenario, first_host);
            scenario.place("vm", first_host);
            scenario.place("vm", source);
            settle_cluster(scenario);
            assert!(has_gap(scenario, source));
        });
    }
}

#[test]
fn placement_keeps_the_gap_of_a_missed_revert_or_cutover() {
    for is_reverted in [false, true] {
        run_scenario(Config::default(), |scenario| {
            let (source, target) = (scenario.source, scenario.target);
            let (host, dead_host) = if is_reverted { (source, target) } else { (target, source) };
            if is_reverted {
                scenario.migrate(source, target);
            }
            let epoch = get_epoch(scenario);
            stop_host(scenario, host);
            if is_reverted {
                revert_migration(scenario, epoch);
            } else {
                let epoch = scenario.prepare(target);
                scenario.finish(epoch, Cutover);
            }
            scenario.inject(Fault::Stopped(dead_host, Exit::PowerLoss));
            scenario.place("vm", host);
            settle_cluster(scenario);
            assert!(has_gap(scenario, host));
        });
    }
}

#[test]
fn placement_on_the_stopped_host_keeps_its_table_current() {
    run_scenario(Config::default(), |scenario| {
        let source = scenario.source;
        stop_host(scenario, source);
        scenario.place("vm", source);
        assert_complete_table(scenario);
        assert!(!scenario.has_outdated_table(source, "vm"));
    });
}

#[test]
fn target_that_has_rebooted_since_the_staging_gets_the_table_of_its_source() {
    run_scenario(Config::default(), |scenario| {
        let target = scenario.target;
        let epoch = scenario.stage(target);
        scenario.wait(LEASE);
        scenario.inject(Fault::Stopped(target, Exit::PowerLoss));
        scenario.mark_reboot(target);
        scenario.finish(epoch, Cutover);
        scenario.wait(LEASE);
        assert_complete_table(scenario);
    });
}

#[test]
fn reboot_leaves_no_gap_whichever_process_gets_the_first_session() {
    for (next_exit, is_placed) in [(None, true), (Some(Exit::Shutdown), false), (Some(Exit::Upgrade), false)] {
        run_scenario(Config::default(), |scenario| {
            let (source, target, relays) = (scenario.source, scenario.target, scenario.list_relays());
            scenario.migrate(source, target);
            scenario.wait(LEASE);
            scenario.inject(Fault::Stopped(target, Exit::PowerLoss));
            scenario.mark_reboot(target);
            scenario.oracle.record_guest_exit(&parse_id("vm"));
            if is_placed {
                scenario.place("vm", target);
            }
            scenario.block_receivers(target, relays);
            scenario.repair(Fault::Stopped(target, Exit::PowerLoss));
            next_exit.into_iter().for_each(|exit| scenario.restart_node(target, exit));
            assert_complete_table(scenario);
        });
    }
}

#[test]
fn cutover_after_a_recovery_of_the_source_leaves_no_gap() {
    for (exit, is_stopped_again) in [(Exit::Shutdown, false), (Exit::Crash, false), (Exit::Shutdown, true)] {
        run_scenario(Config::default(), |scenario| {
            let source = scenario.source;
            let epoch = scenario.stage(scenario.target);
            scenario.restart_node(source, exit);
            scenario.wait_for_gate(LEASE * 3, source);
            scenario.wait(LEASE);
            if is_stopped_again {
                stop_host(scenario, source);
            }
            scenario.finish(epoch, Cutover);
            assert_complete_table(scenario);
        });
    }
}

#[test]
fn source_that_is_cut_over_during_its_recovery_hands_its_table_on() {
    run_scenario(Config::default(), |scenario| {
        let (source, target, relays) = (scenario.source, scenario.target, scenario.list_relays());
        let epoch = scenario.stage(target);
        scenario.block_senders(relays, target);
        scenario.restart_node(source, Exit::Shutdown);
        scenario
            .run_until(TIMEOUT, |cluster| cluster.get_state().vms["vm"].get_recovered_migration().is_some())
            .unwrap();
        scenario.finish(epoch, Cutover);
        assert_complete_table(scenario);
    });
}

#[test]
fn source_without_a_session_at_the_cutover_delivers_its_saved_table() {
    for (exit, is_target_stopped) in [(Exit::Shutdown, true), (Exit::Shutdown, false), (Exit::Crash, false)] {
        run_scenario(Config::default(), |scenario| {
            let (source, target) = (scenario.source, scenario.target);
            let epoch = scenario.stage(target);
            if is_target_stopped {
                stop_host(scenario, target);
            }
            scenario.inject(Fault::Stopped(source, exit));
            scenario.wait(LEASE * 2);
            scenario.finish(epoch, Cutover);
            assert_complete_table(scenario);
        });
    }
}

#[test]
fn handoff_from_before_a_recovery_does_not_end_the_late_gap() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        let epoch = scenario.stage(target);
        scenario.inject(Fault::Blocked(source, target));
        scenario.restart_node(source, Exit::Shutdown);
        scenario.wait_for_gate(LEASE * 3, source);
        scenario.wait(LEASE);
        scenario.inject(Fault::Stopped(source, Exit::PowerLoss));
        scenario.finish(epoch, Cutover);
        scenario.wait_for_gate(LEASE * 3, target);
        settle_cluster(scenario);
        assert!(has_gap(scenario, target));
    });
}

#[test]
fn revert_between_healthy_hosts_leaves_no_gap() {
    run_scenario(Config::default(), |scenario| {
        scenario.migrate(scenario.source, scenario.target);
        scenario.wait(LEASE);
        revert_migration(scenario, get_epoch(scenario));
        assert_complete_table(scenario);
    });
}

#[test]
fn target_without_a_session_at_a_revert_delivers_its_saved_table() {
    for is_released in [false, true] {
        run_scenario(Config::default(), |scenario| {
            let (source, target) = (scenario.source, scenario.target);
            let epoch = scenario.stage(target);
            if is_released {
                scenario.release(source, epoch);
            }
            scenario.finish(epoch, Cutover);
            scenario.wait(LEASE);
            stop_host(scenario, target);
            revert_migration(scenario, epoch);
            assert_complete_table(scenario);
        });
    }
}

#[test]
fn reconciliation_confirms_the_table_of_a_vm_that_was_created_again_on_its_host() {
    for is_reconciled in [false, true] {
        run_scenario(Config::default(), |scenario| {
            let (source, backup) = (scenario.source, scenario.take_backup());
            scenario.accept(Command::DeleteVm { id: parse_id("vm") });
            scenario.wait_for_convergence();
            scenario.accept(put_vm("vm", &["shared", "web"]));
            scenario.place("vm", source);
            scenario.wait_for_convergence();
            let lost_epoch = get_epoch(scenario);
            scenario.restore_with_held_sessions(backup);
            scenario.run_until(TIMEOUT * 2, Cluster::is_log_verified).unwrap();
            if is_reconciled {
                reconcile_vm(scenario, source);
            }
            scenario.accept(Command::ReleaseSessions);
            settle_cluster(scenario);
            let has_table = has_connections(scenario, source, lost_epoch);
            assert_eq!((has_table, has_gap(scenario, source)), (is_reconciled, !is_reconciled));
        });
    }
}

#[test]
fn target_that_loses_its_table_after_a_handoff_has_a_gap_although_the_handoff_is_repeated() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        let epoch = scenario.stage(target);
        scenario.inject(Fault::Blocked(target, source));
        scenario.release(source, epoch);
        scenario.wait_for_gate(LEASE, target);
        scenario.inject(Fault::Stopped(target, Exit::Crash));
        scenario.clear_runtime_directory(target);
        scenario.repair(Fault::Stopped(target, Exit::Crash));
        scenario.wait(LEASE * 2);
        scenario.repeat_handoffs();
        scenario.wait_for_gate(LEASE, target);
        assert!(has_gap(scenario, target));
    });
}

#[test]
fn handoff_ends_the_delivery_of_the_receivers_earlier_table() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        let epoch = scenario.stage(target);
        stop_host(scenario, target);
        scenario.finish(epoch, Cutover);
        scenario.wait(LEASE * 3);
        scenario.repair_all();
        scenario.wait_for_gate(LEASE, target);
        let epoch = scenario.stage(source);
        scenario.release(target, epoch);
        scenario.wait_for_gate(LEASE, source);
        // The oracle reports a handoff that passes an open gate.
        scenario.repeat_handoffs();
    });
}

#[test]
fn target_that_first_sees_its_staging_without_a_source_has_a_gap() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        stop_host(scenario, target);
        let epoch = scenario.prepare(target);
        stop_host(scenario, source);
        scenario.repair(Fault::Stopped(target, Exit::Shutdown));
        scenario.wait(LEASE);
        scenario.finish(epoch, Cutover);
        scenario.wait_for_gate(LEASE * 3, target);
        assert!(has_gap(scenario, target));
    });
}

#[test]
fn guest_that_is_created_again_while_its_table_is_lost_has_a_gap() {
    run_scenario(Config::default(), |scenario| {
        let source = scenario.source;
        stop_host(scenario, source);
        scenario.clear_runtime_directory(source);
        scenario.accept(Command::DeleteVm { id: parse_id("vm") });
        scenario.accept(put_vm("vm", &["web"]));
        scenario.place("vm", source);
        settle_cluster(scenario);
        assert!(has_gap(scenario, source));
    });
}

#[test]
fn returned_copy_does_not_stand_for_the_late_table_of_its_sender() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        let epoch = scenario.stage(target);
        scenario.inject(Fault::Stopped(source, Exit::PowerLoss));
        scenario.finish(epoch, Cutover);
        scenario.wait_for_gate(TIMEOUT, target);
        scenario.repair_all();
        scenario.wait(LEASE);
        scenario.stage(source);
        scenario.restart_node(target, Exit::Crash);
        scenario.wait_for_gate(TIMEOUT, target);
        settle_cluster(scenario);
        assert!(has_gap(scenario, target));
    });
}

#[test]
fn migration_that_is_repeated_after_a_restore_keeps_the_running_guests_table() {
    for is_aborted in [false, true] {
        run_scenario(Config::default(), |scenario| {
            let (source, target, backup) = (scenario.source, scenario.target, scenario.take_backup());
            let lost_epoch = scenario.stage(target);
            scenario.inject(Fault::Stopped(source, Exit::Crash));
            scenario.finish(lost_epoch, Cutover);
            scenario.wait_for_gate(TIMEOUT, target);
            scenario.restore_with_attestation(backup);
            settle_cluster(scenario);
            let epoch = scenario.stage(target);
            scenario.finish(epoch, if is_aborted { Abort } else { Cutover });
            scenario.wait(LEASE);
            if is_aborted {
                scenario.place("vm", target);
            }
            settle_cluster(scenario);
            assert!(has_connections(scenario, target, lost_epoch), "is_aborted={is_aborted}");
        });
    }
}

#[test]
fn staging_that_replaces_the_table_of_a_guest_which_a_restore_has_lost_has_a_gap() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        scenario.accept(Command::DeleteVm { id: parse_id("vm") });
        scenario.wait_for_convergence();
        let create_vm = |scenario: &mut Scenario| {
            scenario.accept(put_vm("vm", &["web"]));
            scenario.place("vm", source);
            scenario.wait_for_convergence();
            scenario.migrate(source, target);
        };
        let backup = scenario.take_backup();
        create_vm(scenario);
        scenario.restore_with_attestation(backup);
        scenario.wait_for_convergence();
        create_vm(scenario);
        assert!(scenario.count_table_losses(target, "vm") > 0);
    });
}

#[test]
fn restore_of_a_staged_vm_keeps_the_table_of_the_host_that_has_its_guest() {
    for decision in [Cutover, Abort] {
        run_scenario(Config::default(), |scenario| {
            let (source, target) = (scenario.source, scenario.target);
            let epoch = scenario.stage(target);
            let backup = scenario.take_backup();
            scenario.finish(epoch, decision);
            scenario.wait_for_convergence();
            scenario.wait(LEASE);
            let lost_epoch = get_epoch(scenario);
            restore_without_host(scenario, backup, source);
            settle_cluster(scenario);
            let host = if decision == Cutover { target } else { source };
            if decision == Cutover {
                reconcile_vm(scenario, target);
            }
            assert_complete_table(scenario);
            assert!(has_connections(scenario, host, lost_epoch) && !scenario.has_outdated_table(host, "vm"));
        });
    }
}

#[test]
fn placement_after_a_restore_has_a_gap_until_a_reconciliation() {
    for is_reconciled in [false, true] {
        run_scenario(Config::default(), |scenario| {
            let (target, backup) = (scenario.target, scenario.take_backup());
            scenario.restore_with_attestation(backup);
            scenario.wait_for_convergence();
            if is_reconciled {
                scenario.accept(Command::FinishReconciliation);
            }
            scenario.accept(put_vm("new", &["web"]));
            scenario.place("new", target);
            scenario.wait_for_convergence();
            assert_eq!(scenario.oracle.get_tables(target)["new"].has_gap(), !is_reconciled);
        });
    }
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Stage(NodeId),
    Release,
    Cutover,
    Abort,
    Revert,
    PlaceAgain,
    Place(NodeId),
    Unplace,
    Stop(NodeId, Exit),
    Isolate(NodeId),
    Repair,
}

/// A step that the VM's state does not permit is refused, and changes nothing.
fn perform_step(scenario: &mut Scenario, step: Step) {
    let (id, vm) = (parse_id("vm"), scenario.get_state().vms["vm"].clone());
    let (epoch, expected_epoch) =
        (vm.migration.as_ref().map(|migration| migration.epoch).unwrap_or_default(), vm.latest_epoch);
    let command = match step {
        Step::Stage(host) => Command::PrepareMigration { id, target: scenario.get_identity(host).clone() },
        Step::Cutover => Command::FinishMigration { id, epoch, decision: Cutover },
        Step::Abort => Command::FinishMigration { id, epoch, decision: Abort },
        Step::Revert => Command::RevertMigration { id, epoch },
        Step::Place(host) => Command::PlaceVm { id, host: scenario.get_identity(host).clone(), expected_epoch },
        Step::PlaceAgain => {
            let Some(grant) = vm.get_placement() else { return };
            Command::PlaceVm { id, host: scenario.get_state().get_host(grant.host).id.clone(), expected_epoch }
        }
        Step::Unplace => Command::UnplaceVm { id, expected_epoch },
        Step::Release => return scenario.list_hosts().for_each(|host| _ = scenario.release_vm(host, &id, epoch)),
        Step::Stop(host, exit) => return scenario.inject(Fault::Stopped(host, exit)),
        Step::Isolate(host) => return scenario.block_senders(scenario.list_nodes().filter(|&node| node != host), host),
        Step::Repair => return scenario.repair_all(),
    };
    _ = scenario.execute(command, TIMEOUT).unwrap();
}

#[test]
fn no_series_of_moves_and_faults_opens_an_incomplete_table_without_a_gap() {
    let seed_count = std::env::var("TABLE_DESCENT_SEEDS").map_or(400, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        run_scenario_once(Config::default(), seed, |scenario| {
            let mut random = SmallRng::seed_from_u64(seed);
            for _ in 0..14 {
                let host = scenario.source + random.random_range(0..5) % 3;
                let exit = *[Exit::Shutdown, Exit::Shutdown, Exit::Crash, Exit::PowerLoss].choose(&mut random).unwrap();
                let is_staged = scenario.get_state().vms["vm"].get_undecided_migration().is_some();
                let moves: &[Step] = match is_staged {
                    true => &[Step::Release, Step::Cutover, Step::Cutover, Step::Abort],
                    false => &[
                        Step::Stage(host),
                        Step::Stage(host),
                        Step::Revert,
                        Step::Revert,
                        Step::PlaceAgain,
                        Step::Place(host),
                        Step::Unplace,
                    ],
                };
                let faults =
                    [Step::Stop(host, exit), Step::Stop(host, exit), Step::Isolate(host), Step::Repair, Step::Repair];
                let step = *if random.random_bool(0.55) { moves } else { &faults }.choose(&mut random).unwrap();
                let delay = millis(*[0, 1, 5, 300, 300, 12_000].choose(&mut random).unwrap());
                println!("{step:?}, then {delay:?}");
                perform_step(scenario, step);
                scenario.wait(delay);
                if random.random_bool(0.3) {
                    scenario.repeat_handoffs();
                }
            }
            perform_step(scenario, Step::Cutover);
            settle_cluster(scenario);
        });
    }
}

/// Stages `vm`, and performs each step while the hosts of its mask are stopped: bit 0 is the source, and bit 1 the target.
fn check_migration(steps: &[(usize, Option<Step>)], seed: u64) -> Result<(), String> {
    let mut result = Ok(());
    run_scenario_once(Config::default(), seed, |scenario| {
        scenario.stage(scenario.target);
        for &(stopped_mask, step) in steps {
            for (bit, host) in [scenario.source, scenario.target].into_iter().enumerate() {
                let fault = Fault::Stopped(host, Exit::Shutdown);
                if stopped_mask >> bit & 1 == 1 { scenario.inject(fault) } else { scenario.repair(fault) }
            }
            scenario.wait(millis(300));
            scenario.repeat_handoffs();
            scenario.wait(millis(300));
            step.into_iter().for_each(|step| perform_step(scenario, step));
            scenario.wait(millis(300));
        }
        settle_cluster(scenario);
        result = scenario.oracle.check_complete_table(&parse_id("vm"), scenario.get_time());
    });
    result
}

/// Each host may be stopped gracefully before and at each step of one migration.
#[test]
fn graceful_restarts_during_a_migration_leave_no_gap() {
    use Step::{Abort, Cutover, Release, Revert};
    let endings: [&[Step]; 5] = [&[Cutover], &[Release, Cutover], &[Abort], &[Release, Abort], &[Cutover, Revert]];
    for ending in endings {
        for masks in 0..1 << (2 * ending.len() + 2) {
            let steps = [None].into_iter().chain(ending.iter().copied().map(Some)).enumerate();
            let steps = Vec::from_iter(steps.map(|(index, step)| (masks >> (2 * index) & 3, step)));
            // After a recovery of the source, the cutover gives the target an epoch that it never sees. So it cannot tell the
            // source that it has not forwarded at that epoch.
            let has_unseen_epoch = matches!(steps[..], [(1 | 3, None), (2, Some(Cutover)), (2 | 3, Some(Revert))]);
            let result = check_migration(&steps, masks as u64);
            assert_eq!(result.is_err(), has_unseen_epoch, "{steps:?}: {result:?}");
        }
    }
}
