//! Single faults under which a change or a placement must still complete.

use epochwall_simulation::cluster::{Config, Exit, Fault};
use epochwall_simulation::workload::Edit;
use epochwall_store_core::leader::Condition;

use crate::scenario::*;

/// Separates the dedicated relays from the store nodes. Every host still reaches both.
fn cut_off_relays(scenario: &mut Scenario) {
    for relay in scenario.list_dedicated_relays() {
        let stores = scenario.list_stores();
        scenario.block_receivers(relay, stores.clone());
        scenario.block_senders(stores, relay);
    }
}

#[test]
fn vm_leaves_a_host_that_only_receives_and_its_other_vms_keep_forwarding() {
    run_scenario(Config::default(), |scenario| {
        let (source, target, relays) = (scenario.source, scenario.target, scenario.list_relays());
        scenario.populate_hosts();
        scenario.require_availability(&[source]);
        scenario.block_receivers(source, relays.chain([target]));
        scenario.place("vm", target);
        scenario.wait_for_gate(LEASE * 2, target);
    });
}

#[test]
fn claim_below_a_revocation_retires_no_grant() {
    run_scenario(Config::default(), |scenario| {
        let (source, target, relays) = (scenario.source, scenario.target, scenario.list_relays());
        scenario.block_senders(relays.clone(), source);
        scenario.block_receivers(source, relays);
        // A leader that cannot commit raises no floor, so the source keeps its lease and its gate.
        scenario.place("vm", target);
        let stall = Fault::StalledProposals(scenario.get_leader().unwrap());
        scenario.inject_for(stall, LEASE * 2);
        scenario.wait(LEASE * 2);
        assert_eq!(find_host(scenario, "vm"), Some(source));
        scenario.wait_for_gate(LEASE * 3, target);
    });
}

#[test]
fn restarted_agent_leaves_relays_that_are_cut_off_from_the_store() {
    run_scenario(Config { has_store_seeds: false, ..Config::default() }, |scenario| {
        let source = scenario.source;
        cut_off_relays(scenario);
        scenario.restart_node(source, Exit::Crash);
        scenario.wait(millis(100));
        scenario.wait_for_gate(LEASE * 2, source);
    });
}

#[test]
fn activation_reaches_a_host_whose_relays_are_cut_off_from_the_store() {
    for has_election in [false, true] {
        run_scenario(Config::default(), |scenario| {
            let (source, target) = (scenario.source, scenario.target);
            scenario.stop_nodes([source], Exit::Crash);
            scenario.place("vm", target);
            scenario.wait(millis(500));
            cut_off_relays(scenario);
            if has_election {
                scenario.wait_for_event(LEASE * 2, "expiries");
                let leader = scenario.get_leader().unwrap();
                scenario.stop_nodes([leader], Exit::Crash);
            }
            scenario.wait_for_gate(LEASE * 3, target);
        });
    }
}

#[test]
fn leader_that_is_cut_off_from_the_witnesses_hands_over() {
    for relay_count in [0, 3] {
        run_scenario(Config { relay_count, ..Config::default() }, |scenario| {
            let (source, leader) = (scenario.source, scenario.get_leader().unwrap());
            let witnesses = scenario.list_dedicated_witnesses();
            scenario.block_receivers(leader, witnesses.clone());
            scenario.block_senders(witnesses, leader);
            scenario.stop_nodes([source], Exit::Crash);
            scenario.enforce_change("web", LEASE * 2);
        });
    }
}

#[test]
fn leader_without_witnesses_hands_over_to_a_voter_with_fewer_relays() {
    run_scenario(Config { relay_count: 3, ..Config::default() }, |scenario| {
        let (source, leader) = (scenario.source, scenario.get_leader().unwrap());
        let (witnesses, relay) = (scenario.list_dedicated_witnesses(), scenario.list_dedicated_relays().start);
        let followers = scenario.list_stores().filter(|&store| store != leader);
        scenario.block_receivers(relay, followers);
        scenario.block_senders(witnesses, leader);
        scenario.stop_nodes([source], Exit::Crash);
        scenario.enforce_change("web", LEASE * 2);
    });
}

#[test]
fn leader_stays_when_no_store_node_hears_the_witnesses() {
    run_scenario(Config::default(), |scenario| {
        let (leader, witnesses) = (scenario.get_leader(), scenario.list_dedicated_witnesses());
        scenario.stop_nodes(witnesses, Exit::PowerLoss);
        assert!(scenario.run_until(LEASE * 3, |cluster| cluster.get_leader() != leader).is_err());
    });
}

#[test]
fn leader_that_stalls_briefly_and_often_waits_out_a_host_that_still_renews() {
    run_scenario(Config::default(), |scenario| {
        let (source, third, leader) = (scenario.source, scenario.third, scenario.get_leader().unwrap());
        scenario.require_availability(&[third]);
        let relays = scenario.list_relays();
        scenario.block_senders(relays, source);
        scenario.inject_for(Fault::Paused(leader), millis(130));
        scenario.wait(millis(200));
        let change = Condition::Acknowledged(scenario.change_policy("web", Edit::Patch));
        for _ in 0..7 {
            scenario.inject_for(Fault::Paused(leader), millis(130));
            scenario.wait(millis(1_500));
        }
        assert_eq!(scenario.get_leader(), Some(leader));
        assert!(scenario.is_resolved(&change));
    });
}
