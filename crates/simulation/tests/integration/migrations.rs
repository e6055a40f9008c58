//! Migrations under failures.

use epochwall_agent_core::{ReleaseError, TABLE_DELIVERY_TIMEOUT, TransferAdmission};
use epochwall_protocol::Epoch;
use epochwall_simulation::cluster::{Config, Exit, Fault, NodeId};
use epochwall_simulation::workload::{Edit, parse_id};
use epochwall_state::Decision::{self, Abort, Cutover};
use epochwall_store_core::leader::Condition;

use crate::scenario::*;

const STEP_COUNT: usize = 7;
type FindVictim = fn(&Scenario) -> Option<NodeId>;
type BuildFault = fn(NodeId) -> Fault;

/// Injects the fault before step `failing_step`, for two leases. The caller carries on, as a retrying one would.
fn run_failing_migration(
    scenario: &mut Scenario,
    failing_step: usize,
    fault: Fault,
    decision: Decision,
    has_release: bool,
) {
    let (source, target, third, vm) = (scenario.source, scenario.target, scenario.third, parse_id("vm"));
    let mut epoch = Epoch::ZERO;
    scenario.require_availability(&[third]);
    for step in 0..STEP_COUNT {
        if step == failing_step {
            scenario.inject_for(fault, LEASE * 2);
        }
        match step {
            0 => epoch = scenario.prepare(target),
            // The caller's timeout may pass. It then carries on without the hypervisor's release.
            1 => {
                _ = scenario
                    .run_until(LEASE, |cluster| cluster.is_resolved(&Condition::Staged { vm: vm.clone(), epoch }))
            }
            2 => _ = scenario.change_policy("web", Edit::Patch),
            3 if has_release => _ = scenario.release_vm(source, &vm, epoch),
            4 => scenario.wait(millis(2)),
            5 => _ = scenario.finish(epoch, decision),
            _ => scenario.wait(millis(has_release.into()) + millis(1) / 2),
        }
    }
    scenario.wait(LEASE * 2);
    scenario.wait_for_convergence();
    let (winner, loser) = if decision == Cutover { (target, source) } else { (source, target) };
    assert_eq!(find_host(scenario, "vm"), Some(winner));
    scenario
        .run_until(TIMEOUT, |cluster| cluster.find_agent(loser).unwrap().get_policy_rules(&parse_id("web")).is_none())
        .unwrap();
    scenario.migrate(winner, third);
}

#[test]
fn any_node_can_fail_at_any_step() {
    let victims: [FindVictim; 5] = [
        |scenario| scenario.get_leader(),
        |scenario| Some(scenario.source),
        |scenario| Some(scenario.target),
        |scenario| scenario.find_primary_relay(scenario.source),
        |scenario| scenario.find_primary_relay(scenario.target),
    ];
    let faults: [BuildFault; 4] =
        [|node| Fault::Stopped(node, Exit::Crash), Fault::Paused, Fault::Isolated, Fault::StalledDisk];
    let mut seeds = 0..;
    for (victim_index, find_victim) in victims.into_iter().enumerate() {
        // Only the leader has a disk that matters.
        for build_fault in &faults[..if victim_index == 0 { 4 } else { 3 }] {
            for (decision, has_release) in [(Cutover, true), (Cutover, false), (Abort, true), (Abort, false)] {
                for (step, seed) in (0..STEP_COUNT).zip(&mut seeds) {
                    run_scenario_once(Config::default(), seed, |scenario| {
                        let fault = build_fault(find_victim(scenario).unwrap());
                        println!("{fault:?} at step {step}, {decision}, has_release: {has_release}");
                        run_failing_migration(scenario, step, fault, decision, has_release);
                    });
                }
            }
        }
    }
}

#[test]
fn paused_source_that_wakes_after_the_target_opened_forwards_nothing() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        let epoch = scenario.stage(target);
        // A renewal's answer waits for the source while it is paused.
        scenario.run_until(LEASE, |cluster| cluster.has_unread_datagram(source)).unwrap();
        scenario.inject(Fault::Paused(source));
        scenario.finish(epoch, Cutover);
        scenario.wait_for_gate(LEASE + millis(500), target);
        scenario.repair_all();
        scenario.wait(LEASE);
        assert_eq!(find_host(scenario, "vm"), Some(target));
    });
}

#[test]
fn cutover_by_the_log_hands_off_before_the_source_is_retired() {
    run_scenario(Config::default(), |scenario| {
        let target = scenario.target;
        let epoch = scenario.stage(target);
        scenario.finish(epoch, Cutover);
        scenario.wait_for_gate(millis(10), target);
        assert!(!scenario.get_state().vms["vm"].is_settled());
        scenario.wait_for_convergence();
        let handoff = scenario.get_state().vms["vm"].migration.as_ref().unwrap().handoff.unwrap();
        assert!(handoff.gap_us.is_some_and(|gap_us| gap_us < 10_000), "{handoff:?}");
    });
}

#[test]
fn lost_handoff_falls_back_to_the_log() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        let (first_epoch, _) = scenario.get_gate("vm").unwrap();
        let epoch = scenario.stage(target);
        scenario.inject(Fault::Blocked(source, target));
        scenario.finish(epoch, Cutover);
        assert!(scenario.wait_for_gate(millis(500), target) > millis(200));
        scenario.wait_for_convergence();
        scenario.repair_all();
        assert!(scenario.oracle.get_tables(target)["vm"].contains(&first_epoch), "the late table is not merged");
    });
}

#[test]
fn abort_has_no_gap_even_with_a_dead_target() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        scenario.require_availability(&[source]);
        let epoch = scenario.stage(target);
        scenario.inject(Fault::Stopped(target, Exit::PowerLoss));
        let opened = scenario.finish(epoch, Abort).epoch;
        scenario.wait(millis(100));
        assert_eq!(scenario.get_gate("vm").map(|(epoch, _)| epoch), opened);
    });
}

#[test]
fn release_is_refused_unless_the_view_shows_the_staged_epoch() {
    run_scenario(Config::default(), |scenario| {
        let (source, target, vm) = (scenario.source, scenario.target, parse_id("vm"));
        scenario.require_availability(&[source]);
        assert!(matches!(scenario.release_vm(source, &vm, Epoch(99)), Some(Err(ReleaseError::NotStaged { .. }))));
        let aborted = scenario.stage(target);
        assert!(matches!(scenario.release_vm(target, &vm, aborted), Some(Err(ReleaseError::NotActive(_)))));
        scenario.finish(aborted, Abort);
        scenario.wait_for_convergence();
        scenario.stage(target);
        assert!(matches!(scenario.release_vm(source, &vm, aborted), Some(Err(ReleaseError::NotStaged { .. }))));
    });
}

#[test]
fn staging_waits_for_the_source_to_contact_the_target() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        scenario.inject(Fault::Paused(source));
        let staged = Condition::Staged { vm: parse_id("vm"), epoch: scenario.prepare(target) };
        scenario.wait(millis(1_000));
        assert!(!scenario.is_resolved(&staged));
    });
}

#[test]
fn staging_a_slow_vm_delays_no_other_change() {
    run_scenario(Config::default(), |scenario| {
        let third = scenario.third;
        scenario.inject(Fault::StalledBuilds(third));
        scenario.prepare(third);
        scenario.wait(millis(100));
        scenario.enforce_change("web", millis(50));
        scenario.enforce_change("db", millis(50));
    });
}

#[test]
fn target_that_the_log_activates_never_opens_at_an_older_version() {
    run_scenario(Config { build_duration: millis(100), ..Config::default() }, |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        let epoch = scenario.stage(target);
        // Each change overtakes a build, so the target holds on to the last version that it has indexed.
        for _ in 0..3 {
            scenario.change_policy("web", Edit::Build);
            scenario.wait(millis(70));
        }
        scenario.inject(Fault::StalledBuilds(target));
        scenario.inject(Fault::Blocked(source, target));
        scenario.wait(millis(300));
        scenario.finish(epoch, Cutover);
        scenario.wait(millis(1_000));
        assert_eq!(scenario.get_gate("vm"), None);
    });
}

#[test]
fn target_admits_the_source_only_for_the_staged_epoch() {
    run_scenario(Config::default(), |scenario| {
        let target = scenario.target;
        let aborted_epoch = scenario.stage(target);
        scenario.finish(aborted_epoch, Decision::Abort);
        scenario.wait_for_convergence();
        let staged_epoch = scenario.stage(target);
        let admit = |epoch| admit_source(scenario, epoch);
        assert_eq!([aborted_epoch, staged_epoch].map(admit), [TransferAdmission::Refused, TransferAdmission::Accepted]);
    });
}

/// Returns whether the target would merge table entries from the source now.
fn admit_source(scenario: &Scenario, epoch: Epoch) -> TransferAdmission {
    let (source, history) = (scenario.get_identity(scenario.source), scenario.get_state().history);
    let agent = scenario.find_agent(scenario.target).unwrap();
    agent.admit_sender(source, history, &parse_id("vm"), epoch, scenario.read_clock(scenario.target))
}

#[test]
fn retired_source_that_delivered_its_handoff_is_refused() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        scenario.migrate(source, target);
        scenario.wait(millis(100));
        let (epoch, _) = scenario.get_gate("vm").unwrap();
        assert_eq!(admit_source(scenario, epoch), TransferAdmission::Refused);
    });
}

#[test]
fn retired_source_whose_handoff_is_late_is_admitted_only_for_the_delivery_timeout() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        let epoch = scenario.stage(target);
        scenario.inject(Fault::Blocked(source, target));
        scenario.finish(epoch, Cutover);
        scenario.wait_for_gate(millis(500), target);
        // The timeout runs on the target's clock, which drifts.
        let end = scenario.read_clock(target) + TABLE_DELIVERY_TIMEOUT - millis(500);
        scenario.wait(TABLE_DELIVERY_TIMEOUT * 99 / 100);
        while scenario.read_clock(target) < end {
            scenario.wait(millis(10));
        }
        assert_eq!(admit_source(scenario, epoch), TransferAdmission::Accepted);
        scenario.wait(millis(1_000));
        assert_eq!(admit_source(scenario, epoch), TransferAdmission::Refused);
    });
}

#[test]
fn source_that_is_fenced_before_the_cutover_is_refused() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        let epoch = scenario.stage(target);
        scenario.inject(Fault::Isolated(source));
        scenario.enforce_change("web", LEASE * 2);
        scenario.wait(millis(100));
        assert_eq!(admit_source(scenario, epoch), TransferAdmission::Refused);
    });
}

#[test]
fn source_that_restarts_during_the_precopy_forwards_again_and_either_decision_still_works() {
    for (exit, decision) in [(Exit::Crash, Cutover), (Exit::Crash, Abort), (Exit::PowerLoss, Cutover)] {
        for target_fault in [None, Some(Fault::Isolated as BuildFault), Some(|node| Fault::Stopped(node, Exit::Crash))]
        {
            run_scenario(Config::default(), |scenario| {
                let (source, target) = (scenario.source, scenario.target);
                let epoch = scenario.stage(target);
                if let Some(build_fault) = target_fault {
                    scenario.inject(build_fault(target));
                }
                scenario.inject_for(Fault::Stopped(source, exit), millis(100));
                scenario.wait_for_gate(LEASE * 2, source);
                assert!(scenario.get_gate("vm").unwrap().0 > epoch);
                scenario.repair_all();
                scenario.wait_for_convergence();
                let outcome = scenario.finish(epoch, decision);
                scenario.wait_for_convergence();
                assert_eq!(find_host(scenario, "vm"), Some(if decision == Cutover { target } else { source }));
                assert_eq!(scenario.get_gate("vm").map(|(epoch, _)| epoch), outcome.epoch);
                assert_eq!(scenario.finish(epoch, decision), outcome);
            });
        }
    }
}

#[test]
fn source_that_restarts_after_its_handoff_leaves_the_target_forwarding() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        let epoch = scenario.stage(target);
        scenario.release(source, epoch);
        scenario.wait_for_gate(millis(5), target);
        scenario.inject_for(Fault::Stopped(source, Exit::Crash), millis(100));
        scenario.wait(LEASE * 2);
        assert_eq!(scenario.get_gate("vm").map(|(epoch, _)| epoch), Some(epoch));
        assert_eq!(scenario.finish(epoch, Cutover).epoch, Some(epoch));
    });
}

#[test]
fn backup_from_the_precopy_restores_the_vm_on_its_source() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        scenario.stage(target);
        let backup = scenario.take_backup();
        scenario.restore_with_attestation(backup);
        scenario.wait_for_gate(TIMEOUT, source);
    });
}

#[test]
fn late_handoff_does_not_reopen_an_epoch_that_the_target_has_released() {
    run_scenario(Config::default(), |scenario| {
        let (source, target, third) = (scenario.source, scenario.target, scenario.third);
        let first_epoch = scenario.stage(target);
        scenario.inject(Fault::Blocked(source, target));
        scenario.finish(first_epoch, Cutover);
        scenario.wait_for_convergence();
        let epoch = scenario.stage(third);
        scenario.release(target, epoch);
        scenario.repair_all();
        scenario.wait(millis(100));
        assert_eq!(find_host(scenario, "vm"), Some(third));
    });
}

#[test]
fn source_is_not_recovered_on_a_report_from_before_its_handoff() {
    run_scenario(Config::default(), |scenario| {
        let (source, target, relays) = (scenario.source, scenario.target, scenario.list_relays());
        let epoch = scenario.stage(target);
        scenario.block_receivers(target, relays);
        scenario.release(source, epoch);
        scenario.wait_for_gate(millis(5), target);
        scenario.restart_node(source, Exit::Crash);
        scenario.wait(millis(1_000));
        scenario.repair_all();
        scenario.wait(LEASE * 2);
        assert_eq!(scenario.get_gate("vm").map(|(epoch, _)| epoch), Some(epoch));
    });
}

#[test]
fn target_admits_a_revoked_source_only_for_its_own_newest_epoch() {
    run_scenario(Config::default(), |scenario| {
        let (source, target, third) = (scenario.source, scenario.target, scenario.third);
        let revoked_epoch = scenario.stage(target);
        scenario.inject(Fault::Isolated(source));
        scenario.finish(revoked_epoch, Abort);
        scenario.place("vm", third);
        let newest_epoch = scenario.place("vm", target).epoch.unwrap();
        scenario.wait(millis(100));
        let admit = |epoch| admit_source(scenario, epoch);
        assert_eq!([revoked_epoch, newest_epoch].map(admit), [TransferAdmission::Refused, TransferAdmission::Accepted]);
    });
}
