//! A connection table is deleted only once another copy is complete or its VM has left, and reaches no other VM.

use epochwall_agent_core::{ORPHAN_RETENTION, TABLE_DELIVERY_TIMEOUT};
use epochwall_protocol::Epoch;
use epochwall_simulation::cluster::{Config, Exit, Fault, NodeId};
use epochwall_simulation::workload::{parse_id, put_vm};
use epochwall_state::Decision::Cutover;
use epochwall_state::command::Command;

use crate::scenario::*;

/// Returns whether the table of `vm` on `host` has connections that were opened at `epoch`.
pub fn has_connections(scenario: &mut Scenario, host: NodeId, epoch: Epoch) -> bool {
    scenario.oracle.get_tables(host).get("vm").is_some_and(|epochs| epochs.contains(&epoch))
}

fn get_epoch(scenario: &Scenario) -> Epoch {
    scenario.get_gate("vm").unwrap().0
}

#[test]
fn source_that_restarts_while_staged_keeps_its_table_for_its_new_epoch() {
    for exit in [Exit::Crash, Exit::Shutdown] {
        run_scenario(Config::default(), |scenario| {
            let (source, target, epoch) = (scenario.source, scenario.target, get_epoch(scenario));
            scenario.stage(target);
            scenario.inject(Fault::Stopped(target, Exit::Shutdown));
            scenario.restart_node(source, exit);
            scenario.wait_for_gate(LEASE, source);
            assert!(get_epoch(scenario) > epoch);
            assert!(has_connections(scenario, source, epoch));
        });
    }
}

#[test]
fn source_keeps_the_table_of_a_vm_that_is_edited_and_gets_a_new_epoch_while_it_is_stopped() {
    run_scenario(Config::default(), |scenario| {
        let (source, target, epoch) = (scenario.source, scenario.target, get_epoch(scenario));
        scenario.stage(target);
        scenario.stop_nodes([target, source], Exit::Shutdown);
        scenario.wait(millis(100));
        scenario.accept(put_vm("vm", &["shared"]));
        scenario.accept(put_vm("vm", &["web"]));
        scenario.repair_all();
        scenario.wait_for_gate(LEASE * 2, source);
        assert!(get_epoch(scenario) > epoch && has_connections(scenario, source, epoch));
    });
}

#[test]
fn table_of_a_stopped_agent_does_not_reach_a_vm_that_reuses_the_id() {
    run_scenario(Config::default(), |scenario| {
        let (source, epoch) = (scenario.source, get_epoch(scenario));
        scenario.inject(Fault::Stopped(source, Exit::Shutdown));
        scenario.wait(millis(100));
        scenario.accept(Command::DeleteVm { id: parse_id("vm") });
        scenario.accept(put_vm("vm", &["shared", "web"]));
        scenario.place("vm", source);
        scenario.repair_all();
        scenario.wait_for_gate(LEASE, source);
        assert!(!has_connections(scenario, source, epoch));
    });
}

#[test]
fn table_of_a_vm_that_left_a_stopped_agent_is_dropped_after_the_retention_or_by_a_new_copy() {
    for is_staged_back in [false, true] {
        run_scenario(Config::default(), |scenario| {
            let (source, target, epoch) = (scenario.source, scenario.target, get_epoch(scenario));
            scenario.inject(Fault::Stopped(source, Exit::Shutdown));
            scenario.place("vm", target);
            scenario.wait_for_gate(LEASE, target);
            scenario.repair_all();
            scenario.wait(LEASE);
            assert!(has_connections(scenario, source, epoch));
            match is_staged_back {
                true => drop(scenario.stage(source)),
                false => scenario.wait(ORPHAN_RETENTION),
            }
            assert!(!has_connections(scenario, source, epoch));
        });
    }
}

#[test]
fn source_drops_its_table_once_the_handoff_is_confirmed() {
    run_scenario(Config::default(), |scenario| {
        let (source, target, epoch) = (scenario.source, scenario.target, get_epoch(scenario));
        scenario.migrate(source, target);
        scenario.wait(millis(100));
        assert!(has_connections(scenario, target, epoch) && !has_connections(scenario, source, epoch));
    });
}

/// Cuts over while the handoff is lost. Returns the source's epoch.
fn lose_handoff(scenario: &mut Scenario) -> Epoch {
    let (target, epoch) = (scenario.target, get_epoch(scenario));
    let staged_epoch = scenario.stage(target);
    scenario.inject(Fault::Stopped(target, Exit::Shutdown));
    scenario.finish(staged_epoch, Cutover);
    scenario.wait(LEASE * 3);
    scenario.repair_all();
    scenario.wait_for_gate(LEASE, target);
    assert!(!has_connections(scenario, target, epoch));
    epoch
}

/// The simulated link does not repeat a handoff, so only the source's next process sends it again.
#[test]
fn unconfirmed_table_is_delivered_after_restarts_of_both_hosts() {
    for exit in [Exit::Crash, Exit::Shutdown, Exit::Upgrade] {
        run_scenario(Config::default(), |scenario| {
            let (source, target, epoch) = (scenario.source, scenario.target, lose_handoff(scenario));
            scenario.restart_node(source, exit);
            scenario.wait(millis(100));
            assert!(has_connections(scenario, target, epoch));
        });
    }
}

#[test]
fn unconfirmed_table_is_dropped_at_the_delivery_timeout() {
    run_scenario_once(Config::default(), 0, |scenario| {
        let (source, epoch) = (scenario.source, lose_handoff(scenario));
        scenario.wait(TABLE_DELIVERY_TIMEOUT - LEASE * 5);
        assert!(has_connections(scenario, source, epoch));
        scenario.wait(LEASE * 5);
        assert!(!has_connections(scenario, source, epoch));
    });
}

#[test]
fn unconfirmed_table_is_kept_for_a_vm_that_returns() {
    run_scenario(Config::default(), |scenario| {
        let (source, target, epoch) = (scenario.source, scenario.target, lose_handoff(scenario));
        scenario.migrate(target, source);
        assert!(has_connections(scenario, source, epoch));
        // The oracle checks that the next process sends no handoff through the open gate.
        scenario.restart_node(source, Exit::Upgrade);
    });
}

#[test]
fn table_is_labeled_incomplete_until_the_late_handoff_arrives() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        lose_handoff(scenario);
        assert!(scenario.get_table_label(target, "vm").get_delivery_deadline() > Some(TABLE_DELIVERY_TIMEOUT));
        scenario.restart_node(source, Exit::Upgrade);
        scenario.wait(millis(100));
        assert_eq!(scenario.get_table_label(target, "vm").get_delivery_deadline(), None);
    });
}

#[test]
fn table_stays_complete_through_an_abort_before_the_release() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        let epoch = scenario.stage(target);
        scenario.finish(epoch, epochwall_state::Decision::Abort);
        scenario.wait(LEASE);
        assert!(get_epoch(scenario) > epoch);
        assert_eq!(scenario.get_table_label(source, "vm").get_delivery_deadline(), None);
    });
}

#[test]
fn table_that_never_arrives_is_never_labeled_complete() {
    run_scenario_once(Config::default(), 0, |scenario| {
        let target = scenario.target;
        lose_handoff(scenario);
        scenario.wait(TABLE_DELIVERY_TIMEOUT - LEASE * 5);
        let deadline = scenario.get_table_label(target, "vm").get_delivery_deadline().unwrap();
        assert!(scenario.read_clock(target) < deadline);
        scenario.wait(LEASE * 10);
        assert_eq!(scenario.get_table_label(target, "vm").get_delivery_deadline(), Some(deadline));
        assert!(deadline < scenario.read_clock(target));
    });
}

#[test]
fn target_that_restarts_between_the_release_and_an_abort_hands_its_connections_back() {
    for exit in [Exit::Crash, Exit::Shutdown] {
        run_scenario(Config::default(), |scenario| {
            let (source, target) = (scenario.source, scenario.target);
            let epoch = scenario.stage(target);
            scenario.release(source, epoch);
            scenario.wait_for_gate(LEASE, target);
            scenario.wait(millis(100));
            scenario.restart_node(target, exit);
            scenario.wait(LEASE);
            assert_eq!(scenario.get_table_label(target, "vm").get_delivery_deadline(), None);
            assert!(has_connections(scenario, target, epoch) && !has_connections(scenario, source, epoch));
            scenario.finish(epoch, epochwall_state::Decision::Abort);
            scenario.wait_for_gate(LEASE, source);
            scenario.wait(millis(100));
            assert!(has_connections(scenario, source, epoch));
        });
    }
}

#[test]
fn late_table_follows_a_vm_that_has_migrated_again() {
    run_scenario(Config::default(), |scenario| {
        let (source, target, third) = (scenario.source, scenario.target, scenario.third);
        let epoch = lose_handoff(scenario);
        scenario.migrate(target, third);
        scenario.restart_node(source, Exit::Upgrade);
        scenario.wait(LEASE);
        assert!(has_connections(scenario, third, epoch), "the late table is lost");
    });
}

#[test]
fn target_that_is_down_at_an_abort_hands_its_connections_back() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        let epoch = scenario.stage(target);
        scenario.release(source, epoch);
        scenario.wait_for_gate(LEASE, target);
        scenario.inject(Fault::Stopped(target, Exit::Shutdown));
        scenario.wait(LEASE);
        scenario.finish(epoch, epochwall_state::Decision::Abort);
        scenario.repair_all();
        scenario.wait(LEASE * 2);
        assert!(has_connections(scenario, source, epoch), "the target's connections are lost");
    });
}

#[test]
fn recovery_of_a_source_spares_a_running_target_that_reaches_no_relay() {
    run_scenario(Config::default(), |scenario| {
        let (source, target, relays) = (scenario.source, scenario.target, scenario.list_relays());
        let epoch = scenario.stage(target);
        scenario.release(source, epoch);
        scenario.wait_for_gate(LEASE, target);
        scenario.block_senders(relays.clone(), target);
        scenario.block_receivers(target, relays);
        scenario.restart_node(source, Exit::Crash);
        scenario.wait(LEASE * 4);
        assert_eq!(get_epoch(scenario), epoch, "the running target is revoked");
    });
}
