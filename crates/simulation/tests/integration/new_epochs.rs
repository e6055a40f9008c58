//! What a table lacks is still awaited at the VM's next epoch.

use epochwall_protocol::Epoch;
use epochwall_simulation::cluster::{Config, Exit, Fault, NodeId};
use epochwall_state::Decision::{Abort, Cutover};

use crate::scenario::*;

fn has_connections(scenario: &mut Scenario, host: NodeId, epoch: Epoch) -> bool {
    scenario.oracle.get_tables(host).get("vm").is_some_and(|epochs| epochs.contains(&epoch))
}

/// Cuts over while the handoff is lost. Returns the source's epoch.
fn lose_handoff(scenario: &mut Scenario) -> Epoch {
    let (target, (epoch, _)) = (scenario.target, scenario.get_gate("vm").unwrap());
    let staged_epoch = scenario.stage(target);
    scenario.inject(Fault::Stopped(target, Exit::Shutdown));
    scenario.finish(staged_epoch, Cutover);
    scenario.wait(LEASE * 3);
    scenario.repair_all();
    scenario.wait_for_gate(LEASE, target);
    epoch
}

/// The simulated link does not repeat a handoff, so only the source's next process sends it again.
#[track_caller]
fn assert_late_table_is_admitted(scenario: &mut Scenario, epoch: Epoch) {
    let (source, target) = (scenario.source, scenario.target);
    assert!(scenario.get_table_label(target, "vm").get_delivery_deadline().is_some());
    assert!(!has_connections(scenario, target, epoch));
    scenario.restart_node(source, Exit::Upgrade);
    scenario.wait(LEASE);
    assert!(has_connections(scenario, target, epoch), "the late table is lost");
}

#[test]
fn late_table_is_admitted_after_a_restart_in_the_next_staging() {
    run_scenario(Config::default(), |scenario| {
        let (target, third, epoch) = (scenario.target, scenario.third, lose_handoff(scenario));
        scenario.stage(third);
        scenario.restart_node(target, Exit::Shutdown);
        scenario.wait_for_gate(LEASE * 3, target);
        assert_late_table_is_admitted(scenario, epoch);
    });
}

#[test]
fn late_table_is_admitted_after_the_vm_has_left_and_returned() {
    for decision in [Cutover, Abort] {
        run_scenario(Config::default(), |scenario| {
            let (target, third, epoch) = (scenario.target, scenario.third, lose_handoff(scenario));
            let staged_epoch = scenario.stage(third);
            scenario.release(target, staged_epoch);
            scenario.wait_for_gate(LEASE, third);
            scenario.finish(staged_epoch, decision);
            scenario.wait_for_convergence();
            if decision == Cutover {
                scenario.migrate(third, target);
            }
            assert_late_table_is_admitted(scenario, epoch);
        });
    }
}

#[test]
fn source_that_is_down_at_an_abort_awaits_the_table_of_its_target() {
    for exit in [Exit::Crash, Exit::Shutdown] {
        run_scenario(Config::default(), |scenario| {
            let (source, target) = (scenario.source, scenario.target);
            let epoch = scenario.stage(target);
            scenario.release(source, epoch);
            scenario.wait_for_gate(LEASE, target);
            scenario.wait(millis(100));
            scenario.inject(Fault::Stopped(source, exit));
            scenario.wait(LEASE);
            scenario.finish(epoch, Abort);
            scenario.wait(LEASE);
            scenario.repair_all();
            scenario.wait_for_gate(LEASE * 3, source);
            assert!(scenario.get_table_label(source, "vm").get_delivery_deadline().is_some());
            scenario.restart_node(target, Exit::Upgrade);
            scenario.wait(LEASE);
            assert!(has_connections(scenario, source, epoch), "the target's connections are lost");
            assert_eq!(scenario.get_table_label(source, "vm").get_delivery_deadline(), None);
        });
    }
}

#[test]
fn late_table_is_delivered_after_an_aborted_migration_back_to_its_source() {
    run_scenario(Config::default(), |scenario| {
        let (source, epoch) = (scenario.source, lose_handoff(scenario));
        let staged_epoch = scenario.stage(source);
        scenario.finish(staged_epoch, Abort);
        scenario.wait_for_convergence();
        assert_late_table_is_admitted(scenario, epoch);
    });
}

#[test]
fn late_table_reaches_the_next_host_although_the_vm_is_staged_on_the_relaying_one() {
    for (decision, is_delivered_first) in [(Abort, true), (Abort, false), (Cutover, true), (Cutover, false)] {
        run_scenario(Config::default(), |scenario| {
            let (source, target, third) = (scenario.source, scenario.target, scenario.third);
            let epoch = lose_handoff(scenario);
            scenario.migrate(target, third);
            let staged_epoch = scenario.stage(target);
            let deliver_table = |scenario: &mut Scenario| {
                scenario.restart_node(source, Exit::Upgrade);
                scenario.wait(LEASE);
            };
            if is_delivered_first {
                deliver_table(scenario);
            }
            scenario.finish(staged_epoch, decision);
            scenario.wait_for_convergence();
            if !is_delivered_first {
                deliver_table(scenario);
            }
            let host = if decision == Abort { third } else { target };
            assert!(
                has_connections(scenario, host, epoch),
                "{decision:?}, {is_delivered_first}: the late table is lost"
            );
        });
    }
}
