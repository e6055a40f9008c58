//! Nothing but a migration's own decision takes the gate from a target that holds its handoff.

use epochwall_protocol::Epoch;
use epochwall_protocol::command::{Command, Refusal};
use epochwall_protocol::state::Decision::Cutover;
use epochwall_simulation::cluster::{Config, Exit, Fault};
use epochwall_simulation::workload::{Edit, parse_id};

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
fn release_and_restart_source(scenario: &mut Scenario, has_store_outage: bool) -> Epoch {
    let (source, target, relays) = (scenario.source, scenario.target, scenario.list_relays());
    let epoch = scenario.stage(target);
    scenario.block_senders(relays.clone(), target);
    scenario.block_receivers(target, relays.clone());
    let stopped_nodes = relays.filter(|_| has_store_outage);
    scenario.stop_nodes(stopped_nodes.clone(), Exit::Crash);
    scenario.release(source, epoch);
    scenario.wait_for_gate(LEASE, target);
    scenario.wait(millis(100));
    scenario.restart_node(source, Exit::Crash);
    stopped_nodes.for_each(|node| scenario.repair(Fault::Stopped(node, Exit::Crash)));
    epoch
}

#[test]
fn reported_release_spares_an_isolated_target_across_an_election_until_it_dies() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        let epoch = release_and_restart_source(scenario, false);
        scenario.wait(LEASE);
        let leader = scenario.get_leader().unwrap();
        scenario.inject(Fault::Stopped(leader, Exit::Crash));
        scenario.wait(LEASE * 4);
        assert_eq!(scenario.get_gate("vm").map(|(epoch, _)| epoch), Some(epoch));
        scenario.inject(Fault::Stopped(target, Exit::Crash));
        scenario.wait_for_gate(LEASE * 4, source);
    });
}

/// A known issue: no report tells the leader which host runs the VM, and it chooses the source.
#[test]
#[should_panic(expected = "the running target is revoked")]
fn recovery_spares_an_isolated_target_after_an_unreported_release() {
    run_scenario(Config::default(), |scenario| {
        let epoch = release_and_restart_source(scenario, true);
        scenario.wait(LEASE * 4);
        assert_eq!(scenario.get_gate("vm").map(|(epoch, _)| epoch), Some(epoch), "the running target is revoked");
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

/// A known issue. So that continuous edits cannot block a cutover, the API's last attempt compares no version.
#[test]
#[should_panic(expected = "no host forwards")]
fn host_forwards_in_an_outage_after_a_change_that_commits_just_before_the_cutover() {
    run_scenario(Config::default(), |scenario| {
        let (target, relays) = (scenario.target, scenario.list_relays());
        let epoch = scenario.stage(target);
        scenario.block_senders(relays.clone(), target);
        scenario.change_policy("web", Edit::Patch);
        scenario.finish(epoch, Cutover);
        scenario.wait(millis(50));
        scenario.stop_nodes(relays, Exit::Crash);
        scenario.wait(LEASE);
        assert!(scenario.get_gate("vm").is_some(), "no host forwards");
    });
}
