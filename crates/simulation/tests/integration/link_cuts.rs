//! For each pair of roles, one node loses its links to every node of the other role.

use std::time::Duration;

use az::Az;
use epochwall_protocol::leader::Condition;
use epochwall_simulation::cluster::{Config, NodeId};
use epochwall_simulation::workload::Edit;

use crate::scenario::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Role {
    Leader,
    Follower,
    /// The leader and the followers.
    Store,
    Relay,
    /// The dedicated relays and those inside the store nodes.
    AnyRelay,
    Witness,
    Host,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Direction {
    Inbound,
    Outbound,
    Both,
}

fn list_role_nodes(scenario: &Scenario, role: Role) -> Vec<NodeId> {
    let leader = scenario.get_leader().unwrap();
    match role {
        Role::Leader => vec![leader],
        Role::Follower => scenario.list_stores().filter(|&store| store != leader).collect(),
        Role::Store => scenario.list_stores().collect(),
        Role::Relay => scenario.list_dedicated_relays().collect(),
        Role::AnyRelay => scenario.list_relays().collect(),
        Role::Witness => scenario.list_dedicated_witnesses().collect(),
        Role::Host => scenario.list_hosts().collect(),
    }
}

/// Cuts the links of one node of `role` to `peer_role` in each direction, and passes that node to `script`.
fn run_with_cut_links(role: Role, peer_role: Role, lease_ms: u64, script: impl Fn(&mut Scenario, NodeId, Direction)) {
    for direction in [Direction::Inbound, Direction::Outbound, Direction::Both] {
        for seed in 0..3 {
            println!("{role:?} to {peer_role:?}, {direction:?}, lease of {lease_ms} ms");
            let config = Config { lease: millis(lease_ms), host_count: 6, ..Config::default() };
            run_scenario_once(config, seed, |scenario| {
                scenario.populate_hosts();
                scenario.require_full_availability();
                let phase = scenario.generate_duration(millis(lease_ms));
                scenario.wait(phase);
                let [nodes, peers] = [role, peer_role].map(|role| list_role_nodes(scenario, role));
                let node = nodes[seed.az::<usize>() % nodes.len()];
                if direction != Direction::Outbound {
                    scenario.block_senders(peers.clone(), node);
                }
                if direction != Direction::Inbound {
                    scenario.block_receivers(node, peers);
                }
                script(scenario, node, direction);
            });
        }
    }
}

/// Changes a policy of every host for 12 s, which outlasts the removal of a silent relay and of a silent witness.
fn measure_changes(scenario: &mut Scenario) -> Vec<Duration> {
    let end = scenario.get_time() + millis(12_000);
    let mut latencies = Vec::new();
    for edit in [Edit::Fetch, Edit::Patch].into_iter().cycle() {
        let start = scenario.get_time();
        if start >= end {
            break;
        }
        let revision = scenario.change_policy("shared", edit);
        scenario.wait_for(TIMEOUT, Condition::Acknowledged(revision));
        latencies.push(scenario.get_time() - start);
        scenario.wait(millis(200));
    }
    latencies
}

fn assert_cuts_are_tolerated(role: Role) {
    for peer_role in [Role::Leader, Role::Store, Role::Relay, Role::Witness, Role::Host] {
        for lease_ms in [2_000, 5_000].into_iter().filter(|_| (role, peer_role) != (Role::Leader, Role::Leader)) {
            run_with_cut_links(role, peer_role, lease_ms, |scenario, _, _| {
                let latencies = measure_changes(scenario);
                assert!(latencies.iter().all(|&latency| latency <= millis(2_000)), "{latencies:?}");
                let state = scenario.get_state();
                assert!((0..state.hosts.len().az::<u32>()).all(|host| !state.leases.is_on_probation(host)));
            });
        }
    }
}

#[test]
fn leader_that_loses_one_role_delays_no_change_by_two_seconds_and_drops_nothing() {
    assert_cuts_are_tolerated(Role::Leader);
}

#[test]
fn follower_that_loses_one_role_delays_no_change_by_two_seconds_and_drops_nothing() {
    assert_cuts_are_tolerated(Role::Follower);
}

#[test]
fn relay_that_loses_one_role_delays_no_change_by_two_seconds_and_drops_nothing() {
    assert_cuts_are_tolerated(Role::Relay);
}

#[test]
fn witness_that_loses_one_role_delays_no_change_by_two_seconds_and_drops_nothing() {
    assert_cuts_are_tolerated(Role::Witness);
}

#[test]
fn host_that_loses_one_role_delays_no_change_by_two_seconds_and_drops_nothing() {
    assert_cuts_are_tolerated(Role::Host);
}

#[test]
fn host_that_loses_every_relay_delays_a_change_by_one_lease() {
    for lease_ms in [2_000, 5_000] {
        run_with_cut_links(Role::Host, Role::AnyRelay, lease_ms, |scenario, host, direction| {
            let healthy_hosts: Vec<_> = scenario.list_hosts().filter(|&other| other != host).collect();
            scenario.require_availability(&healthy_hosts);
            // The host renews until its floor rises, 200 ms after the change, and the wait has a drift margin.
            let latencies = measure_changes(scenario);
            assert!(latencies.iter().all(|&latency| latency <= millis(lease_ms + 500)), "{latencies:?}");
            // A host that receives a change but cannot fetch it closes only the lagging gates, and so gets one more lease.
            let delayed_count = latencies.iter().filter(|&&latency| latency > millis(200)).count();
            assert!(delayed_count <= if direction == Direction::Outbound { 2 } else { 1 }, "{latencies:?}");
        });
    }
}
