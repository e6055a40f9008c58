//! Nothing but a migration's own decision takes the gate from a target that holds its handoff.

use epochwall_agent_core::ReleaseError;
use epochwall_protocol::Epoch;
use epochwall_simulation::cluster::{Config, Exit, Fault};
use epochwall_simulation::workload::{Edit, parse_id};
use epochwall_state::Decision::{Abort, Cutover};
use epochwall_state::command::{Command, Idempotency, Refusal, Request};
use epochwall_store_core::leader::Condition;

use crate::scenario::*;

#[test]
fn recovery_waits_for_a_target_whose_witnesses_the_leader_does_not_reach() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        let epoch = scenario.stage(target);
        // The leader would hand over to a follower that reaches them.
        for witness in scenario.list_dedicated_witnesses() {
            let stores = scenario.list_stores();
            scenario.block_senders(stores.clone(), witness);
            scenario.block_receivers(witness, stores);
        }
        scenario.wait(LEASE * 2);
        scenario.release(source, epoch);
        scenario.wait_for_gate(millis(10), target);
        scenario.inject(Fault::Stopped(source, Exit::Crash));
        scenario.inject(Fault::Paused(target));
        scenario.repair(Fault::Stopped(source, Exit::Crash));
        scenario.wait(millis(300));
        assert!(scenario.get_state().vms["vm"].get_placement().is_none(), "the source has its grant");
        scenario.repair(Fault::Paused(target));
        scenario.wait(LEASE);
        assert_eq!(scenario.get_gate("vm").map(|(epoch, _)| epoch), Some(epoch));
    });
}

/// Releases the VM while its target reaches no relay, and restarts its source. Returns the staged epoch.
fn release_and_restart_source(scenario: &mut Scenario, has_store_outage: bool, exit: Exit) -> Epoch {
    let (source, target, relays) = (scenario.source, scenario.target, scenario.list_relays());
    let epoch = scenario.stage(target);
    scenario.block_senders(relays.clone(), target);
    scenario.block_receivers(target, relays.clone());
    let stopped_nodes = relays.filter(|_| has_store_outage);
    scenario.stop_nodes(stopped_nodes.clone(), Exit::Crash);
    scenario.release(source, epoch);
    scenario.wait_for_gate(LEASE, target);
    scenario.wait(millis(100));
    scenario.restart_node(source, exit);
    stopped_nodes.for_each(|node| scenario.repair(Fault::Stopped(node, Exit::Crash)));
    epoch
}

#[test]
fn reported_release_spares_an_isolated_target_across_an_election_until_it_dies() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        let epoch = release_and_restart_source(scenario, false, Exit::Crash);
        scenario.wait(LEASE);
        let leader = scenario.get_leader().unwrap();
        scenario.inject(Fault::Stopped(leader, Exit::Crash));
        scenario.wait(LEASE * 4);
        assert_eq!(scenario.get_gate("vm").map(|(epoch, _)| epoch), Some(epoch));
        scenario.inject(Fault::Stopped(target, Exit::Crash));
        scenario.wait_for_gate(LEASE * 4, source);
    });
}

#[test]
fn recovery_spares_an_isolated_target_after_an_unreported_release() {
    for exit in [Exit::Crash, Exit::Shutdown, Exit::PowerLoss] {
        run_scenario(Config::default(), |scenario| {
            let epoch = release_and_restart_source(scenario, true, exit);
            scenario.wait(LEASE * 4);
            assert_eq!(scenario.get_gate("vm").map(|(epoch, _)| epoch), Some(epoch), "the running target is revoked");
        });
    }
}

#[test]
fn source_that_has_not_released_is_recovered_although_its_isolated_target_renews() {
    for exit in [Exit::Crash, Exit::Shutdown] {
        run_scenario(Config::default(), |scenario| {
            let (source, target, relays) = (scenario.source, scenario.target, scenario.list_relays());
            scenario.stage(target);
            scenario.block_senders(relays.clone(), target);
            scenario.block_receivers(target, relays);
            scenario.restart_node(source, exit);
            scenario.wait(LEASE / 2);
            scenario.restart_node(source, Exit::Upgrade);
            scenario.wait_for_event(LEASE, "source recoveries");
            scenario.wait_for_gate(LEASE * 2, source);
        });
    }
}

#[test]
fn source_is_recovered_after_a_power_loss_from_which_its_target_does_not_return() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        scenario.stage(target);
        let nodes = Vec::from_iter(scenario.list_relays().chain(scenario.list_dedicated_witnesses()).chain([source]));
        scenario.stop_nodes(nodes.iter().copied().chain([target]), Exit::PowerLoss);
        scenario.wait(LEASE);
        nodes.into_iter().for_each(|node| scenario.repair(Fault::Stopped(node, Exit::PowerLoss)));
        scenario.wait_for_gate(LEASE * 8, source);
    });
}

#[test]
fn recovered_migration_is_staged_again_and_its_cutover_reverted() {
    run_scenario(Config::default(), |scenario| {
        let (source, target, id) = (scenario.source, scenario.target, parse_id("vm"));
        scenario.stage(target);
        scenario.restart_node(source, Exit::Crash);
        scenario.wait_for_event(LEASE, "source recoveries");
        scenario.wait_for_convergence();
        let (host, expected_epoch) =
            (scenario.get_identity(target).clone(), scenario.get_state().vms["vm"].latest_epoch);
        let epoch =
            scenario.accept(Command::RestageMigration { id: id.clone(), target: host, expected_epoch }).epoch.unwrap();
        scenario.wait_for(TIMEOUT, Condition::Staged { vm: id.clone(), epoch });
        scenario.finish(epoch, Cutover);
        scenario.wait_for_gate(LEASE, target);
        scenario.accept(Command::RevertMigration { id, epoch });
        scenario.wait_for_gate(LEASE, source);
        assert!(scenario.oracle.get_tables(source)["vm"].contains(&expected_epoch), "the connections are lost");
    });
}

#[test]
fn release_is_repeatable_after_the_cutover_until_the_vm_returns() {
    run_scenario(Config::default(), |scenario| {
        let (source, target, vm) = (scenario.source, scenario.target, parse_id("vm"));
        let is_refused = |scenario: &mut Scenario, epoch| scenario.release_vm(source, &vm, epoch).unwrap().is_err();
        let epoch = scenario.stage(target);
        scenario.release(source, epoch);
        scenario.finish(epoch, Cutover);
        scenario.wait_for_convergence();
        scenario.restart_node(source, Exit::Upgrade);
        scenario.wait(LEASE);
        assert_eq!([epoch, epoch + 1].map(|epoch| is_refused(scenario, epoch)), [false, true]);
        scenario.migrate(target, source);
        assert!(is_refused(scenario, epoch));
    });
}

#[test]
fn release_is_not_repeatable_after_an_abort_and_a_move_that_the_source_missed() {
    run_scenario(Config { effect_log_limit_bytes: 0, ..Config::default() }, |scenario| {
        let (source, target, third, relays) =
            (scenario.source, scenario.target, scenario.third, scenario.list_relays());
        let epoch = scenario.stage(target);
        scenario.release(source, epoch);
        scenario.block_senders(relays, source);
        scenario.finish(epoch, Abort);
        scenario.place("vm", third);
        scenario.wait_for_gate(TIMEOUT, third);
        scenario.break_links(source, millis(1));
        scenario.repair_all();
        scenario.wait(LEASE * 2);
        assert!(scenario.release_vm(source, &parse_id("vm"), epoch).unwrap().is_err());
    });
}

#[test]
fn cutover_at_an_outdated_version_leaves_the_gate_on_the_source() {
    run_scenario(Config::default(), |scenario| {
        let (source, target, relays) = (scenario.source, scenario.target, scenario.list_relays());
        let epoch = scenario.stage(target);
        let build_cutover = |version| Command::CutOverAtVersion { id: parse_id("vm"), epoch, version };
        let (_, confirmed_version) = scenario.get_gate("vm").unwrap();
        scenario.block_senders(relays.clone(), target);
        let version = scenario.change_policy("web", Edit::Patch);
        let result = scenario.execute(build_cutover(confirmed_version), TIMEOUT).unwrap();
        scenario.wait(millis(50));
        scenario.stop_nodes(relays, Exit::Crash);
        scenario.wait(LEASE);
        assert_eq!(find_host(scenario, "vm"), Some(source));
        assert_eq!(result, Err(Refusal::RulesChanged(parse_id("vm"))));
        scenario.repair_all();
        scenario.accept(build_cutover(version));
        scenario.wait_for_gate(TIMEOUT, target);
    });
}

/// The API repeats a cutover under its idempotency key, and each of its attempts compares the version.
#[test]
fn host_forwards_in_an_outage_after_a_change_that_commits_just_before_the_cutover() {
    run_scenario(Config::default(), |scenario| {
        let (source, target, relays) = (scenario.source, scenario.target, scenario.list_relays());
        let epoch = scenario.stage(target);
        let attempt_cutover = |scenario: &mut Scenario, version| {
            let command = Command::CutOverAtVersion { id: parse_id("vm"), epoch, version };
            scenario.submit(Request { idempotency: Some(Idempotency { key: 1, fingerprint: 0 }), ..command.into() });
            scenario.wait(millis(50));
        };
        let (_, first_version) = scenario.get_gate("vm").unwrap();
        let mut version = first_version;
        for index in 0..10 {
            if index == 9 {
                scenario.block_senders(relays.clone(), target);
            }
            let confirmed_version = std::mem::replace(&mut version, scenario.change_policy("web", Edit::Patch));
            attempt_cutover(scenario, confirmed_version);
        }
        assert_eq!(scenario.get_count("outdated cutovers"), 10);
        scenario.stop_nodes(relays, Exit::Crash);
        scenario.wait(LEASE);
        assert_eq!(find_host(scenario, "vm"), Some(source), "no host forwards");
        scenario.repair_all();
        scenario.wait_for_convergence();
        attempt_cutover(scenario, version);
        scenario.wait_for_gate(LEASE, target);
        // A late copy of the first attempt gets the result of the last.
        attempt_cutover(scenario, first_version);
        assert_eq!(["outdated cutovers", "cutovers at a version"].map(|name| scenario.get_count(name)), [10, 2]);
    });
}

/// An agent of release 0.2 keeps no label either.
#[test]
fn source_that_stops_and_loses_its_tables_is_recovered_unless_it_has_released() {
    for is_released in [false, true] {
        run_scenario(Config::default(), |scenario| {
            let (source, target, relays) = (scenario.source, scenario.target, scenario.list_relays());
            let epoch = scenario.stage(target);
            scenario.block_senders(relays.clone(), target);
            scenario.block_receivers(target, relays);
            if is_released {
                scenario.release(source, epoch);
                scenario.wait_for_gate(LEASE, target);
                scenario.wait(millis(100));
            }
            scenario.inject(Fault::Stopped(source, Exit::Shutdown));
            scenario.wait(millis(100));
            scenario.repair(Fault::Stopped(source, Exit::Shutdown));
            scenario.restart_node(source, Exit::PowerLoss);
            scenario.wait(LEASE * 5);
            assert_eq!(find_host(scenario, "vm"), Some(if is_released { target } else { source }));
        });
    }
}

#[test]
fn source_that_loses_its_runtime_directory_is_recovered_unless_it_has_released() {
    for (is_released, exit) in [false, true].into_iter().flat_map(|it| [(it, Exit::Crash), (it, Exit::Shutdown)]) {
        run_scenario(Config::default(), |scenario| {
            let (source, target, relays) = (scenario.source, scenario.target, scenario.list_relays());
            let epoch = scenario.stage(target);
            scenario.block_senders(relays.clone(), target);
            scenario.block_receivers(target, relays);
            if is_released {
                scenario.release(source, epoch);
                scenario.wait_for_gate(LEASE, target);
            }
            scenario.inject(Fault::Stopped(source, exit));
            scenario.clear_runtime_directory(source);
            scenario.wait(millis(100));
            // The next leader lacks the final report.
            let follower = (scenario.get_leader().unwrap() + 1) % 3;
            scenario.elect_leader(follower);
            scenario.repair(Fault::Stopped(source, exit));
            scenario.wait(LEASE * 5);
            assert_eq!(find_host(scenario, "vm"), Some(if is_released { target } else { source }));
        });
    }
}

/// The source crashes after an unreported release, and loses its runtime directory.
fn assert_isolated_target_keeps_gate(is_staging_file_stalled: bool) {
    run_scenario(Config::default(), |scenario| {
        let (source, target, relays) = (scenario.source, scenario.target, scenario.list_relays());
        let epoch = scenario.stage(target);
        scenario.block_senders(relays.clone(), target);
        scenario.block_receivers(target, relays.clone());
        scenario.stop_nodes(relays.clone(), Exit::Crash);
        if is_staging_file_stalled {
            scenario.stall_staging_file(source);
        }
        scenario.release(source, epoch);
        scenario.wait_for_gate(LEASE, target);
        scenario.inject(Fault::Stopped(source, Exit::Crash));
        scenario.clear_runtime_directory(source);
        relays.chain([source]).for_each(|node| scenario.repair(Fault::Stopped(node, Exit::Crash)));
        scenario.wait(LEASE * 5);
        assert_eq!(find_host(scenario, "vm"), Some(target), "the running target is fenced");
    });
}

#[test]
fn isolated_target_keeps_its_gate_with_current_release_evidence() {
    assert_isolated_target_keeps_gate(false);
}

/// The file of staged VMs is rewritten only after the release.
#[test]
fn isolated_target_keeps_its_gate_with_stale_release_evidence() {
    assert_isolated_target_keeps_gate(true);
}

#[test]
fn repeated_release_has_an_unknown_outcome_if_the_source_restarted_before_the_decision() {
    // The source's next view lacks the VM after both decisions.
    for decision in [Cutover, Abort] {
        run_scenario(Config::default(), |scenario| {
            let (source, target, third) = (scenario.source, scenario.target, scenario.third);
            let epoch = scenario.stage(target);
            scenario.release(source, epoch);
            scenario.wait_for_gate(LEASE, target);
            scenario.inject(Fault::Stopped(source, Exit::Crash));
            scenario.finish(epoch, decision);
            if decision == Abort {
                scenario.place("vm", third);
            }
            scenario.repair_all();
            scenario.wait_for_convergence();
            let result = scenario.release_vm(source, &parse_id("vm"), epoch).unwrap();
            assert_eq!(result, Err(ReleaseError::OutcomeUnknown { vm: parse_id("vm"), epoch }));
        });
    }
}

#[test]
fn source_without_its_vms_refuses_a_release_only_if_its_table_shows_none() {
    for (is_released, is_restarted) in [(false, false), (false, true), (true, false), (true, true)] {
        run_scenario(Config::default(), |scenario| {
            let (source, vm) = (scenario.source, parse_id("vm"));
            let epoch = scenario.stage(scenario.target);
            scenario.block_senders(scenario.list_relays(), source);
            scenario.block_receivers(source, scenario.list_relays());
            if is_released {
                scenario.release(source, epoch);
            }
            if is_restarted {
                scenario.restart_node(source, Exit::Crash);
            }
            let mut agent = scenario.find_agent(source).unwrap().clone();
            if !is_restarted {
                agent.shut_down(scenario.read_clock(source));
            }
            assert_eq!(agent.has_session(), !is_restarted);
            let expected = match is_released {
                true => ReleaseError::OutcomeUnknown { vm: vm.clone(), epoch },
                false => ReleaseError::NotActive(vm.clone()),
            };
            assert_eq!(agent.check_release(&vm, epoch), Err(expected), "restarted: {is_restarted}");
        });
    }
}
