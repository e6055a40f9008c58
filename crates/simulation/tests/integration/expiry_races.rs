//! Attempts to renew a lease past its expiry. Random runs seldom line up this many faults.

use epochwall_protocol::command::Command;
use epochwall_protocol::leader::Condition;
use epochwall_simulation::cluster::{Config, Exit, Fault, NodeId};
use epochwall_simulation::workload::Edit;

use crate::scenario::*;

/// Isolates the source and changes its policy. Returns with the expiry proposed, and held back by the returned fault.
fn stall_expiry(scenario: &mut Scenario) -> Fault {
    let (source, stall) = (scenario.source, Fault::StalledProposals(scenario.get_leader().unwrap()));
    scenario.inject(Fault::Isolated(source));
    scenario.change_policy("web", Edit::Patch);
    scenario.inject(stall);
    scenario.run_until(TIMEOUT, |cluster| cluster.get_count("expiry proposals") > 0).unwrap();
    stall
}

fn expire_source(scenario: &mut Scenario) {
    let source = scenario.source;
    scenario.inject(Fault::Isolated(source));
    scenario.enforce_change("web", TIMEOUT);
}

/// Lets the isolated source reach only `relays`, for long enough to find them.
fn connect_source_to(scenario: &mut Scenario, relays: &[NodeId]) {
    let source = scenario.source;
    for node in scenario.list_nodes().filter(|node| !relays.contains(node)) {
        scenario.inject(Fault::Blocked(source, node));
        scenario.inject(Fault::Blocked(node, source));
    }
    scenario.repair(Fault::Isolated(source));
    scenario.wait(TIMEOUT * 2);
}

/// Returns a follower whose relay hears no leader from now on, and so asks the witnesses about ended sessions.
fn cut_off_follower(scenario: &mut Scenario) -> NodeId {
    let leader = scenario.get_leader().unwrap();
    let follower = (leader + 1) % 3;
    scenario.inject(Fault::Blocked(leader, follower));
    follower
}

fn restart_witnesses(scenario: &mut Scenario) {
    scenario.list_dedicated_relays().for_each(|relay| scenario.restart_node(relay, Exit::Crash));
    scenario.wait(millis(1_000));
}

#[test]
fn expiry_proposed_in_an_earlier_term_is_void() {
    run_scenario(Config::default(), |scenario| {
        let (source, leader, stall) = (scenario.source, scenario.get_leader().unwrap(), stall_expiry(scenario));
        scenario.elect_leader(leader);
        scenario.repair(Fault::Isolated(source));
        scenario.wait_for_gate(LEASE, source);
        scenario.repair(stall);
        scenario.wait(LEASE);
        assert_eq!(scenario.get_count("expiries"), 0);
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
fn new_leader_renews_nothing_until_it_has_applied_earlier_expiries() {
    run_scenario(Config { relay_count: 0, ..Config::default() }, |scenario| {
        let follower = (scenario.get_leader().unwrap() + 1) % 3;
        scenario.inject(Fault::StalledApply(follower));
        expire_source(scenario);
        scenario.elect_leader(follower);
        connect_source_to(scenario, &[follower]);
        assert_eq!(scenario.get_gate("vm"), None);
    });
}

#[test]
fn lease_from_an_earlier_boot_extends_nothing() {
    run_scenario(Config::default(), |scenario| {
        let (source, message_count) = (scenario.source, scenario.count_replayable_messages());
        scenario.restart_node(source, Exit::PowerLoss);
        scenario.wait_for_gate(TIMEOUT, source);
        scenario.replay_messages(message_count);
        expire_source(scenario);
        assert_eq!(scenario.get_gate("vm"), None);
    });
}

#[test]
fn restarted_witness_refuses_a_session_whose_expiry_is_uncommitted() {
    run_scenario(Config::default(), |scenario| {
        let follower = cut_off_follower(scenario);
        let stall = stall_expiry(scenario);
        restart_witnesses(scenario);
        connect_source_to(scenario, &[follower]);
        scenario.repair(stall);
        scenario.wait(millis(100));
        assert_eq!((scenario.get_gate("vm"), scenario.get_count("expiries") > 0), (None, true));
    });
}

#[test]
fn restarted_witness_refuses_an_expired_session() {
    run_scenario(Config::default(), |scenario| {
        let follower = cut_off_follower(scenario);
        expire_source(scenario);
        restart_witnesses(scenario);
        connect_source_to(scenario, &[follower]);
        assert_eq!(scenario.get_gate("vm"), None);
    });
}

#[test]
fn restarted_witness_waits_out_the_leases_that_it_has_forgotten() {
    run_scenario(Config::default(), |scenario| {
        let source = scenario.source;
        let partition =
            Fault::Partitioned(scenario.list_dedicated_relays().chain([source]).map(|node| 1 << node).sum());
        scenario.inject(partition);
        let revision = scenario.change_policy("web", Edit::Patch);
        scenario.wait(LEASE + millis(2_000));
        assert_eq!(find_host(scenario, "vm"), Some(source));
        scenario.inject(Fault::Isolated(source));
        scenario.list_dedicated_relays().for_each(|relay| scenario.restart_node(relay, Exit::Crash));
        scenario.repair(partition);
        assert!(scenario.wait_for(TIMEOUT, Condition::Acknowledged(revision)) > LEASE);
    });
}

#[test]
fn late_floor_table_does_not_undo_a_fence() {
    for (has_election, has_restart) in [(false, false), (true, false), (false, true)] {
        run_scenario(Config::default(), |scenario| {
            let (leader, message_count) = (scenario.get_leader().unwrap(), scenario.count_replayable_messages());
            let follower = cut_off_follower(scenario);
            if has_election {
                scenario.elect_leader(leader);
            }
            expire_source(scenario);
            // Without a quorum the leader sends no newer table.
            scenario.inject(Fault::Stopped((leader + 2) % 3, Exit::Crash));
            if has_restart {
                restart_witnesses(scenario);
            }
            scenario.replay_messages(message_count);
            connect_source_to(scenario, &[follower]);
            assert_eq!(scenario.get_gate("vm"), None);
        });
    }
}

#[test]
fn retired_witness_set_cannot_renew() {
    run_scenario(Config { relay_count: 6, witness_limit: 3, ..Config::default() }, |scenario| {
        let members = scenario.get_state().get_witness_set().members.iter();
        let old_set: Vec<_> = members.map(|member| scenario.find_node(&member.address)).collect();
        let get_mask = |nodes: &[NodeId]| nodes.iter().map(|node| 1 << node).sum::<u64>();
        scenario.inject(Fault::Partitioned(get_mask(&old_set)));
        scenario.wait(LEASE * 3);
        scenario.converge();
        expire_source(scenario);
        let source = scenario.source;
        scenario.inject(Fault::Partitioned(get_mask(&old_set) | 1 << source));
        scenario.repair(Fault::Partitioned(get_mask(&old_set)));
        connect_source_to(scenario, &old_set);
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
