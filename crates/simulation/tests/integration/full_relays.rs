//! A host that the dedicated relays refuse has links to two store nodes, so that the failure of one delays no change.

use epochwall_simulation::cluster::{Config, Exit, Fault};
use epochwall_simulation::workload::Edit;

use crate::scenario::*;

#[test]
fn host_behind_an_isolated_store_node_keeps_its_gate_while_the_relays_are_full() {
    // A host that learns of a change only from its floor has less than `build_duration` to index it.
    let (lease, build_duration) = (millis(2_000), millis(900));
    let config = Config { host_count: 12, relay_capacity: 1, lease, build_duration, ..Config::default() };
    for store in 0..config.store_count {
        run_scenario(config.clone(), |scenario| {
            scenario.populate_hosts();
            scenario.wait(LEASE * 2);
            scenario.require_full_availability();
            let other_stores = scenario.list_stores().filter(|&other| other != store);
            scenario.block_senders(other_stores.clone(), store);
            scenario.block_receivers(store, other_stores);
            scenario.wait(lease);
            scenario.change_policy("shared", Edit::Build);
            scenario.wait(lease * 2);
        });
    }
}

#[test]
fn host_that_cannot_reach_the_dedicated_relays_has_a_second_route() {
    run_scenario(Config::default(), |scenario| {
        let (source, relays) = (scenario.source, scenario.list_dedicated_relays());
        scenario.block_senders(relays, source);
        scenario.wait(LEASE * 12);
        let store = scenario.find_primary_relay(source).unwrap();
        assert!(scenario.list_stores().contains(&store));
        scenario.inject(Fault::Blocked(store, source));
        scenario.enforce_change("web", millis(100));
    });
}

fn create_restart_config() -> Config {
    Config { relay_capacity: 0, lease: millis(2_000), build_duration: millis(900), ..Config::default() }
}

/// Pauses the source's store node once the gate is open, and the agent has dialed at least `attempt_count` relays.
fn pause_store_node_after_restart(scenario: &mut Scenario, attempt_count: u64) {
    let (source, earlier_count) = (scenario.source, scenario.count_connection_attempts(scenario.source));
    scenario.restart_node(source, Exit::Crash);
    scenario.wait_for_gate(LEASE, source);
    scenario
        .run_until(LEASE, |cluster| cluster.count_connection_attempts(source) >= earlier_count + attempt_count)
        .unwrap();
    scenario.require_full_availability();
    let store = scenario.find_primary_relay(source).unwrap();
    scenario.inject(Fault::Paused(store));
    scenario.change_policy("web", Edit::Build);
    scenario.wait(create_restart_config().lease * 2);
}

#[test]
fn restarted_host_keeps_its_gate_if_its_store_node_hangs_while_the_relays_are_full() {
    run_scenario(create_restart_config(), |scenario| pause_store_node_after_restart(scenario, 2));
}

/// A gate closes only if a renewal just precedes the pause, so few seeds would show a late second link.
#[test]
fn host_keeps_its_gate_if_its_relay_hangs_before_its_second_link_opens() {
    for seed in 0..1000 {
        run_scenario_once(create_restart_config(), seed, |scenario| pause_store_node_after_restart(scenario, 1));
    }
}

#[test]
fn hosts_beyond_the_primaries_of_their_best_relay_are_its_secondaries() {
    // The relays have room for every link, but only if each takes as many hosts in both roles.
    let config =
        Config { host_count: 4, relay_count: 2, relay_capacity: 2, embedded_relay_capacity: 0, ..Config::default() };
    for relay_index in 0..config.relay_count {
        run_scenario(config.clone(), |scenario| {
            scenario.populate_hosts();
            scenario.wait(LEASE * 4);
            let relay = scenario.list_dedicated_relays().nth(relay_index).unwrap();
            scenario.inject(Fault::Paused(relay));
            scenario.enforce_change("shared", millis(100));
        });
    }
}
