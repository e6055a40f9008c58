//! For each pair of roles, one node loses its links to every node of the other role.

use std::time::Duration;

use az::Az;
use epochwall_simulation::cluster::{Config, Exit, Fault, NodeId};
use epochwall_simulation::workload::Edit;
use epochwall_store_core::leader::Condition;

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
fn run_with_cut_links(role: Role, peer_role: Role, lease_ms: u64, script: impl Fn(&mut Scenario, NodeId)) {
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
                script(scenario, node);
            });
        }
    }
}

/// Changes a policy of every host for 12 s, which outlasts the removal of a silent relay and of a silent witness.
fn measure_changes(scenario: &mut Scenario, edits: [Edit; 2]) -> Vec<Duration> {
    let end = scenario.get_time() + millis(12_000);
    let mut latencies = Vec::new();
    for edit in edits.into_iter().cycle() {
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
            run_with_cut_links(role, peer_role, lease_ms, |scenario, _| {
                let latencies = measure_changes(scenario, [Edit::Fetch, Edit::Patch]);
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
fn host_that_loses_every_relay_delays_changes_by_one_lease_in_all() {
    for lease_ms in [2_000, 5_000] {
        for edits in [[Edit::Fetch, Edit::Patch], [Edit::Patch, Edit::Fetch], [Edit::Patch, Edit::Patch]] {
            run_with_cut_links(Role::Host, Role::AnyRelay, lease_ms, |scenario, host| {
                let healthy_hosts: Vec<_> = scenario.list_hosts().filter(|&other| other != host).collect();
                scenario.require_availability(&healthy_hosts);
                let latencies = measure_changes(scenario, edits);
                let delay: Duration = latencies.iter().filter(|&&latency| latency > millis(200)).sum();
                // The host renews until its floor rises, 200 ms after the change, and the wait has a drift margin.
                assert!(delay <= millis(lease_ms + 500), "{edits:?}: {latencies:?}");
            });
        }
    }
}

#[test]
fn provisional_leases_last_until_the_host_reaches_a_relay() {
    run_scenario(Config::default(), |scenario| {
        scenario.require_full_availability();
        let (host, relays) = (scenario.source, scenario.list_relays());
        let get_remaining_lease = |scenario: &Scenario| {
            scenario.find_agent(host).unwrap().get_lease_deadline().saturating_sub(scenario.read_clock(host))
        };
        scenario.block_receivers(host, relays);
        let witnesses = scenario.list_dedicated_witnesses();
        scenario.block_receivers(host, witnesses.clone());
        let revision = scenario.change_policy("web", Edit::Patch);
        scenario.wait(millis(400));
        witnesses.for_each(|witness| scenario.repair(Fault::Blocked(host, witness)));
        scenario.wait_for(LEASE / 2, Condition::Acknowledged(revision));
        let dedicated_relays = scenario.list_dedicated_relays();
        scenario.stop_nodes(dedicated_relays, Exit::Crash);
        scenario.wait(LEASE * 3);
        assert!(get_remaining_lease(scenario) <= LEASE / 4);
        scenario.repair_all();
        scenario.wait(LEASE * 3);
        assert!(get_remaining_lease(scenario) > LEASE / 2);
    });
}
