//! Only a placement opens a gate with neither a complete table nor a gap.

use epochwall_simulation::cluster::{Config, Exit, Fault, NodeId};
use epochwall_simulation::workload::{parse_id, put_vm};
use epochwall_state::Decision::{Abort, Cutover};
use epochwall_state::command::Command;

use crate::scenario::*;

pub fn has_gap(scenario: &Scenario, host: NodeId) -> bool {
    scenario.count_table_losses(host, "vm") > 0
        || scenario.get_table_label(host, "vm").get_delivery_deadline().is_some()
}

#[test]
fn placement_handoff_and_intact_file_leave_no_gap() {
    run_scenario(Config::default(), |scenario| {
        let (source, target, third) = (scenario.source, scenario.target, scenario.third);
        scenario.migrate(source, target);
        scenario.restart_node(target, Exit::Crash);
        scenario.wait_for_gate(LEASE * 3, target);
        assert!(!has_gap(scenario, source) && !has_gap(scenario, target));
        scenario.inject(Fault::Stopped(target, Exit::PowerLoss));
        scenario.place("vm", third);
        scenario.wait_for_gate(LEASE * 3, third);
        assert!(!has_gap(scenario, third));
    });
}

#[test]
fn vm_of_an_earlier_session_without_a_table_has_a_gap() {
    run_scenario(Config::default(), |scenario| {
        let source = scenario.source;
        scenario.restart_node(source, Exit::PowerLoss);
        scenario.wait_for_gate(LEASE * 3, source);
        assert!(has_gap(scenario, source));
    });
}

#[test]
fn vm_whose_file_alone_is_missing_has_a_gap() {
    for is_staged in [false, true] {
        run_scenario(Config::default(), |scenario| {
            let source = scenario.source;
            let epoch = is_staged.then(|| scenario.stage(scenario.target));
            scenario.inject(Fault::Stopped(source, Exit::Crash));
            scenario.remove_table_file(source, "vm");
            scenario.repair_all();
            scenario.wait(LEASE * 3);
            epoch.into_iter().for_each(|epoch| _ = scenario.finish(epoch, Abort));
            scenario.wait_for_gate(LEASE * 3, source);
            assert!(scenario.count_table_losses(source, "vm") > 0, "is_staged={is_staged}");
        });
    }
}

#[test]
fn placement_on_a_stopped_host_leaves_no_gap() {
    run_scenario(Config::default(), |scenario| {
        let target = scenario.target;
        scenario.inject(Fault::Stopped(target, Exit::Shutdown));
        scenario.wait(millis(100));
        scenario.place("vm", target);
        scenario.repair_all();
        scenario.wait_for_gate(LEASE * 3, target);
        assert!(!has_gap(scenario, target));
        // That session has had the placement.
        scenario.restart_node(target, Exit::PowerLoss);
        scenario.wait_for_gate(LEASE * 3, target);
        assert!(has_gap(scenario, target));
    });
}

#[test]
fn guest_that_is_placed_again_while_its_table_is_lost_has_a_gap() {
    run_scenario(Config::default(), |scenario| {
        let source = scenario.source;
        scenario.inject(Fault::Stopped(source, Exit::Shutdown));
        scenario.clear_runtime_directory(source);
        scenario.wait(millis(100));
        scenario.place("vm", source);
        scenario.repair_all();
        scenario.wait_for_gate(LEASE * 3, source);
        assert!(has_gap(scenario, source));
        // The store has named every running guest, so a later one is new.
        scenario.accept(put_vm("new", &["web"]));
        scenario.place("new", source);
        scenario.wait_for_convergence();
        assert_eq!(scenario.count_table_losses(source, "new"), 0);
    });
}

#[test]
fn placement_that_a_cut_off_host_has_missed_leaves_no_gap() {
    for (is_staged, is_aborted) in [(false, false), (true, false), (true, true)] {
        run_scenario(Config::default(), |scenario| {
            let (target, third) = (scenario.target, scenario.third);
            let old_session = get_session(scenario, target);
            let nodes = scenario.list_nodes();
            scenario.block_senders(nodes.clone().filter(|&node| node != target), target);
            scenario.block_receivers(target, nodes.filter(|&node| node != target));
            scenario.place("vm", target);
            scenario.wait(LEASE * 4);
            assert!(old_session.is_some() && get_session(scenario, target).is_none());
            if is_staged {
                let epoch = scenario.prepare(third);
                is_aborted.then(|| scenario.finish(epoch, Abort));
            }
            scenario.repair_all();
            scenario.wait_for_gate(TIMEOUT, target);
            assert!(!has_gap(scenario, target), "is_staged={is_staged}, is_aborted={is_aborted}");
        });
    }
}

fn get_session(scenario: &Scenario, host: NodeId) -> Option<epochwall_protocol::SessionId> {
    let state = scenario.get_state();
    state.get_session_id(state.find_host(scenario.get_identity(host).as_str())?)
}

#[test]
fn recovered_source_without_a_table_has_a_gap() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        let epoch = scenario.stage(target);
        scenario.restart_node(source, Exit::PowerLoss);
        scenario.wait(LEASE * 3);
        scenario.finish(epoch, Abort);
        scenario.wait_for_gate(LEASE * 3, source);
        assert!(scenario.count_table_losses(source, "vm") > 0);
    });
}

#[test]
fn target_that_loses_its_copy_after_the_source_has_died_has_a_gap() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        let epoch = scenario.stage(target);
        scenario.inject(Fault::Stopped(source, Exit::Shutdown));
        scenario.wait(LEASE);
        scenario.restart_node(target, Exit::PowerLoss);
        scenario.wait(LEASE * 3);
        scenario.finish(epoch, Cutover);
        scenario.wait_for_gate(LEASE * 3, target);
        assert!(has_gap(scenario, target));
    });
}

#[test]
fn source_that_gets_its_vm_back_from_a_dead_target_has_a_gap() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        scenario.migrate(source, target);
        let (epoch, _) = scenario.get_gate("vm").unwrap();
        scenario.wait(millis(100));
        scenario.inject(Fault::Stopped(target, Exit::PowerLoss));
        scenario.accept(Command::RevertMigration { id: parse_id("vm"), epoch });
        scenario.wait_for_gate(LEASE * 3, source);
        assert!(has_gap(scenario, source));
    });
}

#[test]
fn target_whose_copy_is_from_before_a_recovery_of_the_source_has_a_gap() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        let epoch = scenario.stage(target);
        scenario.inject(Fault::Stopped(target, Exit::Shutdown));
        scenario.restart_node(source, Exit::Crash);
        scenario.wait_for_gate(LEASE * 3, source);
        scenario.finish(epoch, Cutover);
        scenario.wait(LEASE * 3);
        scenario.repair_all();
        scenario.wait_for_gate(LEASE * 3, target);
        assert!(has_gap(scenario, target));
        assert!(scenario.has_outdated_table(target, "vm"));
    });
}

#[test]
fn undelivered_table_is_outdated_when_its_vm_is_staged_there_again() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        let epoch = scenario.stage(target);
        scenario.inject(Fault::Blocked(source, target));
        scenario.finish(epoch, Cutover);
        scenario.wait_for_gate(LEASE * 3, target);
        assert!(!scenario.has_outdated_table(source, "vm"));
        scenario.prepare(source);
        scenario.wait(LEASE);
        assert!(scenario.has_outdated_table(source, "vm") && !scenario.has_outdated_table(target, "vm"));
    });
}

#[test]
fn undelivered_table_has_a_gap_if_it_is_staged_without_a_source() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        let epoch = scenario.stage(target);
        scenario.inject(Fault::Blocked(source, target));
        scenario.finish(epoch, Cutover);
        scenario.wait_for_gate(LEASE * 3, target);
        scenario.inject(Fault::Stopped(source, Exit::Shutdown));
        let epoch = scenario.prepare(source);
        scenario.wait(LEASE);
        scenario.inject(Fault::Stopped(target, Exit::Shutdown));
        scenario.wait(LEASE);
        scenario.repair(Fault::Stopped(source, Exit::Shutdown));
        scenario.wait(LEASE);
        scenario.finish(epoch, Cutover);
        scenario.wait_for_gate(LEASE * 3, source);
        assert!(has_gap(scenario, source));
    });
}

#[test]
fn placement_outdates_a_table_only_after_another_host() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        scenario.inject(Fault::Blocked(source, target));
        for (host, is_outdated) in [(source, false), (target, false), (source, true)] {
            scenario.place("vm", host);
            scenario.wait(LEASE);
            scenario.wait_for_gate(LEASE * 3, host);
            assert_eq!(scenario.has_outdated_table(source, "vm"), is_outdated);
        }
    });
}

#[test]
fn host_that_misses_an_arrival_and_the_next_staging_has_a_gap() {
    for is_aborted in [false, true] {
        run_scenario(Config::default(), |scenario| {
            let (source, target, third) = (scenario.source, scenario.target, scenario.third);
            let epoch = scenario.stage(target);
            scenario.inject(Fault::Stopped(target, Exit::Shutdown));
            scenario.restart_node(source, Exit::Crash);
            scenario.wait_for_gate(LEASE * 3, source);
            scenario.finish(epoch, Cutover);
            scenario.wait(LEASE * 3);
            let next_epoch = scenario.prepare(third);
            if is_aborted {
                scenario.finish(next_epoch, Abort);
            }
            scenario.repair_all();
            scenario.wait_for_gate(LEASE * 3, target);
            assert!(scenario.count_table_losses(target, "vm") > 0);
        });
    }
}

#[test]
fn aborts_after_an_arrival_leave_no_gap() {
    run_scenario(Config::default(), |scenario| {
        let (source, target, third) = (scenario.source, scenario.target, scenario.third);
        scenario.migrate(source, target);
        for _ in 0..2 {
            scenario.wait(LEASE);
            let epoch = scenario.stage(third);
            scenario.finish(epoch, Abort);
            scenario.wait_for_gate(LEASE * 3, target);
        }
        assert!(!has_gap(scenario, target) && !scenario.has_outdated_table(target, "vm"));
    });
}
