//! The paths from the leader to a host: two relays, retransmission, whole states and rule bodies.

mod deltas;
mod fleet_policies;
mod sets;

use std::time::Duration;

use epochwall_simulation::cluster::{Cluster, Config, Exit, Fault, NodeId};
use epochwall_simulation::workload::{Edit, parse_id, put_vm};
use epochwall_state::Decision;
use epochwall_store_core::leader::Condition;

use crate::scenario::*;

fn list_primary_relays(cluster: &Cluster) -> Vec<Option<NodeId>> {
    cluster.list_hosts().map(|host| cluster.find_primary_relay(host)).collect()
}

#[test]
fn change_takes_the_other_relay_before_anyone_notices_a_failure() {
    let faults: [fn(NodeId, NodeId) -> Fault; 3] =
        [|relay, _| Fault::Paused(relay), Fault::Blocked, |relay, host| Fault::Blocked(host, relay)];
    for build_fault in faults {
        run_scenario(Config::default(), |scenario| {
            let (source, state_count) = (scenario.source, scenario.get_count("whole states"));
            let relay = scenario.find_primary_relay(source).unwrap();
            scenario.inject(build_fault(relay, source));
            scenario.enforce_change("web", millis(50));
            assert_eq!(scenario.get_count("whole states"), state_count);
        });
    }
}

#[test]
fn effect_that_overtakes_its_predecessor_is_applied_after_it() {
    run_scenario(Config::default(), |scenario| {
        let (source, relays) = (scenario.source, scenario.list_relays());
        scenario.block_senders(relays, source);
        scenario.change_policy("web", Edit::Patch);
        let (revision, message_count) =
            (scenario.change_policy("shared", Edit::Patch), scenario.count_replayable_messages());
        scenario.wait(millis(5));
        scenario.break_links(source, millis(1));
        scenario.repair_all();
        (message_count..scenario.count_replayable_messages()).for_each(|index| scenario.replay_message(index));
        scenario.wait_for(LEASE, Condition::Acknowledged(revision));
    });
}

#[test]
fn update_that_removes_a_vm_and_stages_it_again_leaves_it_a_connection_table() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        let (aborted_epoch, stall) = (scenario.stage(target), Fault::StalledProposals(scenario.get_leader().unwrap()));
        scenario.finish(aborted_epoch, Decision::Abort);
        scenario.inject(stall);
        scenario.wait(millis(20));
        scenario.inject(Fault::Isolated(target));
        scenario.break_links(target, millis(1));
        scenario.repair(stall);
        scenario.wait_for(millis(100), Condition::Settled { vm: parse_id("vm") });
        let epoch = scenario.prepare(target);
        scenario.repair_all();
        scenario.wait_for(LEASE, Condition::Staged { vm: parse_id("vm"), epoch });
        scenario.release(source, epoch);
        scenario.wait_for_gate(millis(5), target);
    });
}

#[test]
fn relay_that_joins_takes_only_its_share_of_the_hosts_and_returns_them_when_it_leaves() {
    run_scenario(Config { host_count: 24, ..Config::default() }, |scenario| {
        scenario.require_full_availability();
        scenario.populate_hosts();
        let (initial, relay) = (list_primary_relays(scenario), scenario.list_dedicated_relays().start);
        scenario.inject(Fault::Stopped(relay, Exit::PowerLoss));
        scenario.enforce_change("shared", millis(200));
        scenario.wait(LEASE * 3);
        let pairs = initial.iter().zip(list_primary_relays(scenario));
        assert!(
            initial.contains(&Some(relay))
                && pairs.into_iter().all(|(old, new)| (*old == new) == (*old != Some(relay)))
        );
        scenario.repair_all();
        for _ in 0..100 {
            scenario.enforce_change("shared", millis(100));
            scenario.wait(millis(100));
        }
        assert_eq!(list_primary_relays(scenario), initial);
    });
}

#[test]
fn hosts_that_a_full_relay_refuses_use_another() {
    run_scenario(Config { host_count: 12, relay_capacity: 2, ..Config::default() }, |scenario| {
        scenario.require_full_availability();
        scenario.populate_hosts();
        let aggregate_count = scenario.get_count("aggregated confirmations");
        for _ in 0..100 {
            scenario.enforce_change("shared", millis(100));
            scenario.wait(millis(100));
        }
        assert!(scenario.get_count("refused subscriptions") > 0);
        assert!(scenario.get_count("aggregated confirmations") > aggregate_count);
    });
}

#[test]
fn confirmation_of_a_relay_covers_only_the_hosts_that_answered() {
    run_scenario(Config { host_count: 12, relay_count: 1, ..Config::default() }, |scenario| {
        scenario.populate_hosts();
        let source = scenario.source;
        scenario.inject(Fault::Paused(source));
        let revision = scenario.change_policy("shared", Edit::Patch);
        scenario.wait(millis(100));
        let awaited_hosts = scenario.get_change_status(revision).unwrap().awaited_hosts;
        assert_eq!(Vec::from_iter(awaited_hosts.iter().map(|host| &host.id)), [scenario.get_identity(source)]);
    });
}

#[test]
fn followers_serve_the_bodies_and_the_leader_serves_those_that_they_lack() {
    run_scenario(Config { body_cache_limit_bytes: 0, ..Config::default() }, |scenario| {
        let (leader, leader_count) = (scenario.get_leader().unwrap(), scenario.get_count("bodies from leaders"));
        scenario.accept(put_vm("vm", &["shared", "web", "db"]));
        scenario.wait_for_convergence();
        assert_eq!(scenario.get_count("bodies from leaders"), leader_count);
        (1..3).for_each(|offset| scenario.inject(Fault::StalledApply((leader + offset) % 3)));
        let revision = scenario.change_policy("web", Edit::Fetch);
        scenario.wait_for(Duration::from_secs(1), Condition::Acknowledged(revision));
        assert!(scenario.get_count("bodies from leaders") > leader_count);
    });
}

#[test]
fn leader_that_reaches_no_relay_hands_over() {
    run_scenario(Config { embedded_relay_capacity: 0, ..Config::default() }, |scenario| {
        let (leader, relays) = (scenario.get_leader().unwrap(), scenario.list_dedicated_relays());
        scenario.require_full_availability();
        scenario.block_receivers(leader, relays);
        scenario.enforce_change("shared", Duration::from_secs(2));
        assert_ne!(scenario.get_leader(), Some(leader));
    });
}

#[test]
fn leader_that_reaches_no_relay_hands_over_to_whichever_follower_it_reaches() {
    for offset in [1, 2] {
        run_scenario(Config { embedded_relay_capacity: 0, ..Config::default() }, |scenario| {
            let (leader, relays) = (scenario.get_leader().unwrap(), scenario.list_dedicated_relays());
            scenario.block_receivers(leader, relays.chain([(leader + offset) % 3]));
            scenario.enforce_change("shared", Duration::from_secs(2));
        });
    }
}

#[test]
fn cutting_one_node_off_from_one_role_stops_neither_changes_nor_traffic() {
    let nodes: [fn(&Scenario) -> NodeId; 5] = [
        |scenario| scenario.get_leader().unwrap(),
        |scenario| (scenario.get_leader().unwrap() + 1) % 3,
        |scenario| scenario.find_primary_relay(scenario.source).unwrap(),
        |scenario| scenario.list_witness_members()[0],
        |scenario| scenario.source,
    ];
    let roles =
        [Cluster::list_stores, Cluster::list_dedicated_relays, Cluster::list_dedicated_witnesses, Cluster::list_hosts];
    let mut seeds = 0..;
    for (find_node, list_peers) in nodes.into_iter().flat_map(|node| roles.map(|role| (node, role))) {
        for ((cuts_output, cuts_input), seed) in
            [(true, false), (false, true), (true, true)].into_iter().zip(&mut seeds)
        {
            run_scenario_once(Config::default(), seed, |scenario| {
                let (node, peers) = (find_node(scenario), list_peers(scenario));
                println!("node {node}, peers {peers:?}, cuts_output: {cuts_output}, cuts_input: {cuts_input}");
                // A host that loses every relay may cost a lease.
                let is_cut_off = node == scenario.source && peers == scenario.list_dedicated_relays();
                let timeout = if is_cut_off { LEASE + millis(500) } else { Duration::from_secs(2) };
                let healthy_hosts = Vec::from_iter(scenario.list_hosts().skip(is_cut_off.into()));
                scenario.require_availability(&healthy_hosts);
                scenario.block_receivers(node, peers.clone().filter(|_| cuts_output));
                scenario.block_senders(peers.filter(|_| cuts_input), node);
                for _ in 0..8 {
                    scenario.enforce_change("shared", timeout);
                    scenario.wait(LEASE / 2);
                }
            });
        }
    }
}

#[test]
fn report_that_a_slower_relay_delivers_late_does_not_replace_a_newer_one() {
    run_scenario(Config::default(), |scenario| {
        let (source, target, leader) = (scenario.source, scenario.target, scenario.get_leader().unwrap());
        let primary = scenario.find_primary_relay(target).unwrap();
        let others: Vec<_> = scenario.list_dedicated_relays().filter(|&relay| relay != primary).collect();
        scenario.inject(Fault::Paused(source));
        scenario.inject(Fault::StalledBuilds(target));
        scenario.block_senders(others.clone(), leader);
        let staged = Condition::Staged { vm: parse_id("vm"), epoch: scenario.prepare(target) };
        scenario.wait(millis(20));
        scenario.block_receivers(target, others.clone());
        scenario.repair(Fault::StalledBuilds(target));
        scenario.wait(millis(50));
        others.into_iter().for_each(|relay| scenario.repair(Fault::Blocked(relay, leader)));
        scenario.repair(Fault::Paused(source));
        scenario.wait_for(millis(100), staged);
    });
}

#[test]
fn fetch_leaves_a_relay_that_answers_pings_but_reaches_no_store_node() {
    run_scenario(Config::default(), |scenario| {
        scenario.require_full_availability();
        let relay = scenario.find_primary_relay(scenario.source).unwrap();
        let revision = scenario.change_policy("web", Edit::Fetch);
        scenario.wait_for_event(millis(10), "policy fetches");
        scenario.block_receivers(relay, 0..3);
        scenario.wait_for(Duration::from_secs(2), Condition::Acknowledged(revision));
    });
}

#[test]
fn effect_whose_entry_has_left_the_effect_log_is_replaced_by_a_whole_state() {
    run_scenario(Config { effect_log_limit_bytes: 0, ..Config::default() }, |scenario| {
        let source = scenario.source;
        let relay = scenario.find_primary_relay(source).unwrap();
        scenario.inject(Fault::Blocked(relay, source));
        let revision = scenario.change_policy("web", Edit::Patch);
        scenario.change_policy("db", Edit::Patch);
        scenario.wait_for(millis(100), Condition::Acknowledged(revision));
    });
}

#[test]
fn late_report_does_not_replace_the_one_that_a_relay_keeps_for_the_next_leader() {
    run_scenario(Config::default(), |scenario| {
        let (source, target, leader) = (scenario.source, scenario.target, scenario.get_leader().unwrap());
        scenario.inject(Fault::Paused(source));
        scenario.inject(Fault::StalledBuilds(target));
        let staged = Condition::Staged { vm: parse_id("vm"), epoch: scenario.prepare(target) };
        scenario.wait(millis(20));
        let (message_count, relays) = (scenario.count_replayable_messages(), scenario.list_relays());
        scenario.repair(Fault::StalledBuilds(target));
        scenario.wait(millis(50));
        scenario.block_senders(relays, target);
        scenario.replay_messages(message_count);
        scenario.elect_leader((leader + 1) % 3);
        scenario.repair(Fault::Paused(source));
        scenario.wait_for(millis(100), staged);
    });
}
