//! Relays that serve their hosts more slowly than leases end. Changes wait for them, and no healthy host drops traffic.

use epochwall_simulation::cluster::{Cluster, Config, Exit, Fault};
use epochwall_simulation::workload::Edit;
use epochwall_store_core::leader::Condition;

use crate::scenario::*;

/// The store nodes admit no host, as in a large fleet.
fn create_config() -> Config {
    Config { host_count: 24, relay_count: 2, embedded_relay_capacity: 0, has_store_seeds: false, ..Config::default() }
}

/// Limits the rate of each dedicated relay and store node.
fn slow_down_relays(scenario: &mut Scenario, create_fault: impl Fn(usize) -> Fault) {
    scenario.list_relays().for_each(|relay| scenario.inject(create_fault(relay)));
}

fn restart_slow_relays(scenario: &mut Scenario) {
    slow_down_relays(scenario, |relay| Fault::SlowHandshakes(relay, 700));
    scenario.list_dedicated_relays().for_each(|relay| scenario.restart_node(relay, Exit::Crash));
}

/// Fails if the leader proposes a floor or ends a session before `policy` is enforced. Returns false if that took under
/// two leases, so that the run says little.
fn enforce_without_floors(scenario: &mut Scenario, policy: &str) -> bool {
    let names = ["floor proposals", "expiries"];
    let counts = names.map(|name| scenario.get_count(name));
    let change = Condition::Acknowledged(scenario.change_policy(policy, Edit::Patch));
    let duration = scenario.wait_for(LEASE * 8, change);
    assert_eq!(names.map(|name| scenario.get_count(name)), counts, "after {duration:?}");
    duration > LEASE * 2
}

#[test]
fn fleet_that_reconnects_for_several_leases_keeps_forwarding() {
    run_scenario(create_config(), |scenario| {
        scenario.populate_hosts();
        scenario.require_full_availability();
        restart_slow_relays(scenario);
        assert!(enforce_without_floors(scenario, "shared"));
    });
}

/// Only one host is late, so only the reconnections of the others show the backlog.
#[test]
fn narrow_change_waits_for_a_host_that_reconnects_among_the_last() {
    let long_run_count = std::cell::Cell::new(0);
    run_scenario(create_config(), |scenario| {
        scenario.require_full_availability();
        restart_slow_relays(scenario);
        scenario.wait(millis(2_500));
        long_run_count.update(|count| count + usize::from(enforce_without_floors(scenario, "web")));
    });
    assert!(long_run_count.get() > 0);
}

#[test]
fn fleet_whose_updates_queue_for_several_leases_keeps_forwarding() {
    run_scenario(create_config(), |scenario| {
        scenario.populate_hosts();
        scenario.require_full_availability();
        slow_down_relays(scenario, |relay| Fault::SlowUpdates(relay, 1_000));
        assert!(enforce_without_floors(scenario, "shared"));
    });
}

#[test]
fn host_that_is_cut_off_during_a_backlog_delays_a_change_by_two_more_leases() {
    run_scenario(create_config(), |scenario| {
        scenario.populate_hosts();
        let (source, relays) = (scenario.source, scenario.list_relays());
        let others = Vec::from_iter(scenario.list_hosts().filter(|&host| host != source));
        scenario.require_availability(&others);
        scenario.block_senders(relays, source);
        restart_slow_relays(scenario);
        let revision = scenario.change_policy("shared", Edit::Patch);
        let count_awaited_hosts = |cluster: &Cluster| cluster.get_change_status(revision).unwrap().awaited_hosts.len();
        scenario.wait(LEASE);
        scenario.run_until(LEASE * 8, |cluster| count_awaited_hosts(cluster) == 1).unwrap();
        scenario.wait_for(LEASE * 2 + millis(500), Condition::Acknowledged(revision));
    });
}

#[test]
fn later_backlogs_do_not_postpone_the_floor_of_a_host_that_is_cut_off() {
    run_scenario(create_config(), |scenario| {
        let (source, relays) = (scenario.source, scenario.list_relays());
        scenario.block_senders(relays, source);
        let others = Vec::from_iter(scenario.list_hosts().filter(|&host| host != source));
        let disconnect_others = |scenario: &mut Scenario| {
            for &host in &others {
                scenario.break_links(host, millis(1));
                scenario.inject_for(Fault::Paused(host), millis(2_000));
            }
            scenario.wait(millis(3_000));
        };
        disconnect_others(scenario);
        let change = Condition::Acknowledged(scenario.change_policy("web", Edit::Patch));
        // The last peer is served after 5 s. The floor follows a lease later, and its fence after one more.
        (0..6).for_each(|_| disconnect_others(scenario));
        assert!(scenario.is_resolved(&change));
    });
}
