//! Attempts to renew a lease past its fence. Random runs seldom line up this many faults.

use epochwall_lease::LeaseCommand;
use epochwall_simulation::cluster::{Config, Exit, Fault, NodeId};
use epochwall_simulation::workload::Edit;
use epochwall_state::command::Command;
use epochwall_store_core::leader::Condition;

use crate::scenario::*;

/// Isolates the source and moves its VM. Returns with the expiry proposed, and held back by the returned fault.
fn stall_expiry(scenario: &mut Scenario) -> Fault {
    let (source, target) = (scenario.source, scenario.target);
    let stall = Fault::StalledProposals(scenario.get_leader().unwrap());
    scenario.inject(Fault::Isolated(source));
    scenario.place("vm", target);
    scenario.wait_for_event(TIMEOUT, "expiry proposals");
    scenario.inject(stall);
    stall
}

fn fence_source(scenario: &mut Scenario) {
    let source = scenario.source;
    scenario.inject(Fault::Isolated(source));
    scenario.enforce_change("web", TIMEOUT);
}

/// Lets the isolated source reach only `witnesses`, none of which may relay for it, for several renewals.
fn connect_source_to(scenario: &mut Scenario, witnesses: impl IntoIterator<Item = NodeId>) {
    let (source, witnesses) = (scenario.source, Vec::from_iter(witnesses));
    let others: Vec<_> = scenario.list_nodes().filter(|node| !witnesses.contains(node)).collect();
    scenario.block_senders(others.clone(), source);
    scenario.block_receivers(source, others);
    scenario.repair(Fault::Isolated(source));
    scenario.wait(LEASE * 4);
}

/// Returns a follower that applies nothing more, and so offers the witnesses a stale table.
fn stall_follower(scenario: &mut Scenario) -> NodeId {
    let follower = (scenario.get_leader().unwrap() + 1) % 3;
    scenario.inject(Fault::StalledApply(follower));
    follower
}

/// The new processes reach only the store node `store`.
fn restart_witnesses(scenario: &mut Scenario, store: Option<NodeId>) {
    for witness in scenario.list_dedicated_witnesses() {
        scenario.block_senders((0..3).filter(|&other| store.is_some_and(|store| store != other)), witness);
        scenario.restart_node(witness, Exit::Crash);
    }
    scenario.wait(millis(1_000));
}

#[test]
fn expiry_proposed_in_an_earlier_term_is_void_and_its_bar_stays() {
    run_scenario(Config::default(), |scenario| {
        let (leader, target, stall) = (scenario.get_leader().unwrap(), scenario.target, stall_expiry(scenario));
        scenario.elect_leader(leader);
        let witnesses = scenario.list_dedicated_witnesses();
        connect_source_to(scenario, witnesses);
        assert_eq!((scenario.get_gate("vm"), scenario.get_count("expiries")), (None, 0));
        scenario.repair(stall);
        scenario.wait_for_gate(LEASE, target);
    });
}

#[test]
fn late_end_of_a_session_spares_its_successor() {
    run_scenario(Config::default(), |scenario| {
        let (source, state) = (scenario.source, scenario.get_state());
        let host = state.find_host("host-0").unwrap();
        let session = state.get_session_id(host).unwrap();
        scenario.restart_node(source, Exit::Crash);
        scenario.wait_for_gate(LEASE, source);
        scenario.require_availability(&[source]);
        scenario.accept(Command::EndSession { host, session });
        scenario.wait(LEASE);
    });
}

#[test]
fn new_leader_acknowledges_nothing_until_it_has_applied_earlier_entries() {
    run_scenario(Config::default(), |scenario| {
        let (source, follower) = (scenario.source, stall_follower(scenario));
        scenario.inject(Fault::Isolated(source));
        let revision = scenario.change_policy("web", Edit::Patch);
        scenario.elect_leader(follower);
        scenario.wait(LEASE * 2);
        assert!(!scenario.is_resolved(&Condition::Acknowledged(revision)));
    });
}

#[test]
fn lease_from_an_earlier_boot_extends_nothing() {
    run_scenario(Config::default(), |scenario| {
        let (source, message_count) = (scenario.source, scenario.count_replayable_messages());
        scenario.restart_node(source, Exit::PowerLoss);
        scenario.wait_for_gate(TIMEOUT, source);
        scenario.replay_messages(message_count);
        fence_source(scenario);
        assert_eq!(scenario.get_gate("vm"), None);
    });
}

#[test]
fn restarted_witness_refuses_a_session_whose_expiry_is_uncommitted() {
    for has_stale_store in [false, true] {
        run_scenario(Config::default(), |scenario| {
            let (follower, witnesses) = (stall_follower(scenario), scenario.list_dedicated_witnesses());
            let stall = stall_expiry(scenario);
            restart_witnesses(scenario, has_stale_store.then_some(follower));
            connect_source_to(scenario, witnesses);
            assert_eq!(scenario.get_gate("vm"), None);
            scenario.repair(stall);
            scenario.wait_for_event(millis(100), "expiries");
        });
    }
}

#[test]
fn restarted_witness_refuses_a_fenced_session() {
    for has_stale_store in [false, true] {
        run_scenario(Config::default(), |scenario| {
            let (follower, witnesses) = (stall_follower(scenario), scenario.list_dedicated_witnesses());
            fence_source(scenario);
            restart_witnesses(scenario, has_stale_store.then_some(follower));
            connect_source_to(scenario, witnesses);
            assert_eq!(scenario.get_gate("vm"), None);
        });
    }
}

#[test]
fn restarted_witness_waits_out_the_leases_that_it_has_forgotten() {
    for shortens_lease in [false, true] {
        run_scenario(Config::default(), |scenario| {
            let source = scenario.source;
            let partition = Fault::Partitioned(build_mask(scenario.list_dedicated_witnesses().chain([source])));
            scenario.inject(partition);
            if shortens_lease {
                scenario.accept(Command::Lease(LeaseCommand::SetLease(millis(500))));
            }
            let revision = scenario.change_policy("web", Edit::Patch);
            scenario.wait(LEASE + millis(2_000));
            assert_eq!(find_host(scenario, "vm"), Some(source));
            scenario.inject(Fault::Isolated(source));
            scenario.list_dedicated_witnesses().for_each(|witness| scenario.restart_node(witness, Exit::Crash));
            scenario.repair(partition);
            assert!(scenario.wait_for(TIMEOUT, Condition::Acknowledged(revision)) > LEASE);
        });
    }
}

#[test]
fn late_floor_table_does_not_undo_a_fence() {
    for (has_election, has_restart) in [(false, false), (true, false), (false, true)] {
        run_scenario(Config::default(), |scenario| {
            let (leader, message_count) = (scenario.get_leader().unwrap(), scenario.count_replayable_messages());
            let (follower, witnesses) = (stall_follower(scenario), scenario.list_dedicated_witnesses());
            if has_election {
                scenario.elect_leader(leader);
            }
            fence_source(scenario);
            scenario.stop_nodes([leader, (leader + 2) % 3], Exit::Crash);
            if has_restart {
                restart_witnesses(scenario, Some(follower));
            }
            scenario.replay_messages(message_count);
            connect_source_to(scenario, witnesses);
            assert_eq!(scenario.get_gate("vm"), None);
        });
    }
}

#[test]
fn retired_witness_set_cannot_renew() {
    run_scenario(configure_spare_witnesses(3), |scenario| {
        let old_members = scenario.list_witness_members();
        scenario.inject(Fault::Partitioned(build_mask(old_members.clone())));
        scenario.give_slots_to_spares(3);
        scenario.wait(LEASE * 3);
        scenario.wait_for_convergence();
        fence_source(scenario);
        let source = scenario.source;
        scenario.inject(Fault::Partitioned(build_mask(old_members.clone()) | 1 << source));
        scenario.repair(Fault::Partitioned(build_mask(old_members.clone())));
        connect_source_to(scenario, old_members);
        assert_eq!(scenario.get_gate("vm"), None);
    });
}

#[test]
fn source_that_dies_during_its_handoff_is_expired() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        scenario.inject(Fault::Blocked(source, target));
        let revision = scenario.place("vm", target).revision;
        scenario.wait_for(millis(100), Condition::Acknowledged(revision));
        scenario.inject(Fault::Stopped(source, Exit::PowerLoss));
        scenario.wait_for_gate(LEASE + millis(500), target);
    });
}

#[test]
fn answer_from_before_a_floor_does_not_confirm_it() {
    run_scenario(Config::default(), |scenario| {
        let (source, leader) = (scenario.source, scenario.get_leader().unwrap());
        let witnesses = scenario.list_dedicated_witnesses();
        scenario.inject(Fault::Isolated(source));
        scenario.wait(LEASE + millis(500));
        let revision = scenario.change_policy("web", Edit::Patch);
        scenario.inject(Fault::StalledProposals(leader));
        scenario.wait_for_event(millis(500), "floor proposals");
        scenario.block_senders(witnesses.clone(), leader);
        scenario.wait(millis(100));
        witnesses.clone().for_each(|witness| scenario.block_senders(0..3, witness));
        scenario.repair(Fault::StalledProposals(leader));
        scenario.wait(millis(50));
        witnesses.clone().for_each(|witness| scenario.repair(Fault::Blocked(witness, leader)));
        connect_source_to(scenario, witnesses);
        assert!(scenario.get_gate("vm").is_some() && !scenario.is_resolved(&Condition::Acknowledged(revision)));
    });
}

#[test]
fn lost_expiry_is_proposed_again() {
    run_scenario(Config::default(), |scenario| {
        let (target, stall) = (scenario.target, stall_expiry(scenario));
        scenario.config.loss_probability = 1.0;
        scenario.repair(stall);
        scenario.wait(millis(50));
        scenario.config.loss_probability = 0.0;
        assert_eq!(scenario.get_count("expiries"), 0);
        scenario.wait_for_gate(millis(1_000), target);
    });
}

#[test]
fn fence_outlasts_the_last_lease_of_a_replaced_set() {
    run_scenario(configure_spare_witnesses(3), |scenario| {
        let source = scenario.source;
        scenario.list_witness_members().into_iter().for_each(|member| scenario.block_receivers(member, 0..3));
        scenario.give_slots_to_spares(3);
        scenario.wait_for_event(TIMEOUT, "witness installations");
        scenario.wait(millis(20));
        scenario.inject(Fault::Isolated(source));
        scenario.wait(millis(100));
        scenario.enforce_change("web", LEASE * 2);
    });
}
