//! Failures of the control plane that must not end a healthy host's lease.

use epochwall_lease::{LeaseCommand, MIN_LEASE};
use epochwall_simulation::cluster::{Cluster, Config, Exit, Fault};
use epochwall_simulation::workload::Edit;
use epochwall_state::command::Command;

use crate::scenario::*;

fn count_probation_hosts(cluster: &Cluster) -> usize {
    cluster.get_state().leases.list_probation_hosts().count()
}

#[test]
fn shorter_lease_bars_no_host_that_a_change_waits_for() {
    run_scenario(Config { embedded_relay_capacity: 0, ..Config::default() }, |scenario| {
        scenario.populate_hosts();
        scenario.require_full_availability();
        let relays = scenario.list_dedicated_relays();
        scenario.stop_nodes(relays, Exit::Crash);
        scenario.wait(millis(1_000));
        scenario.change_policy("shared", Edit::Patch);
        scenario.wait(millis(1_000));
        scenario.accept(Command::Lease(LeaseCommand::SetLease(LEASE / 10)));
        scenario.wait(LEASE * 2);
    });
}

#[test]
fn short_power_loss_of_the_store_drops_no_traffic_without_dedicated_witnesses() {
    run_scenario(Config { witness_count: 0, ..Config::default() }, |scenario| {
        scenario.require_full_availability();
        let backup = scenario.take_backup();
        scenario.lose_disks(backup);
        scenario.enforce_change("web", LEASE * 2);
    });
}

#[test]
fn lapsed_lease_is_not_extended_after_its_floor_was_lost() {
    run_scenario(Config { witness_count: 0, relay_count: 0, ..Config::default() }, |scenario| {
        let (source, third, backup) = (scenario.source, scenario.third, scenario.take_backup());
        scenario.inject(Fault::Isolated(source));
        scenario.enforce_change("shared", LEASE * 2);
        // The only host that holds the lost change would otherwise stop the store at once.
        scenario.inject(Fault::Isolated(third));
        scenario.break_links(source, millis(1));
        scenario.wait(millis(5));
        scenario.lose_disks(backup);
        scenario.repair(Fault::Isolated(source));
        for _ in 0..40 {
            scenario.wait(LEASE / 50);
            assert!(!scenario.find_agent(source).unwrap().has_lease(scenario.read_clock(source)));
        }
        assert!(!scenario.is_history_stopped());
        scenario.repair_all();
        scenario.run_until(TIMEOUT, Cluster::is_history_stopped).unwrap();
        let backup = scenario.take_backup();
        scenario.restore_with_attestation(backup);
    });
}

#[test]
fn new_leader_bars_no_host_that_still_holds_a_longer_lease() {
    run_scenario(Config { lease: LEASE * 4, embedded_relay_capacity: 0, ..Config::default() }, |scenario| {
        scenario.populate_hosts();
        scenario.require_full_availability();
        let relays = scenario.list_dedicated_relays();
        scenario.stop_nodes(relays, Exit::Crash);
        scenario.wait(millis(1_000));
        scenario.accept(Command::Lease(LeaseCommand::SetLease(LEASE / 10)));
        let follower = (scenario.get_leader().unwrap() + 1) % 3;
        scenario.elect_leader(follower);
        scenario.wait(millis(100));
        scenario.change_policy("shared", Edit::Patch);
        scenario.wait(LEASE * 2);
    });
}

#[test]
fn hosts_that_reach_no_store_witness_keep_their_era_while_the_dedicated_ones_lack_the_new_one() {
    run_scenario(Config::default(), |scenario| {
        scenario.require_full_availability();
        for node in scenario.list_dedicated_witnesses().chain(scenario.list_hosts()) {
            let stores = scenario.list_stores();
            scenario.block_senders(stores.clone(), node);
            scenario.block_receivers(node, stores);
        }
        let backup = scenario.take_backup();
        scenario.lose_disks(backup);
        scenario.wait(LEASE * 3);
    });
}

#[test]
fn two_running_witnesses_of_three_carry_traffic_through_a_store_outage() {
    run_scenario(Config::default(), |scenario| {
        scenario.require_full_availability();
        let members = scenario.list_witness_members();
        scenario.stop_nodes([members[0]], Exit::PowerLoss);
        scenario.inject_for(Fault::Stopped(members[1], Exit::PowerLoss), LEASE * 4);
        scenario.wait(LEASE * 6);
        let stores = scenario.list_stores();
        scenario.stop_nodes(stores, Exit::Crash);
        scenario.wait(LEASE * 3);
        scenario.repair_all();
        scenario.run_until(TIMEOUT, |cluster| cluster.get_state().list_dedicated_witnesses().count() == 3).unwrap();
    });
}

#[test]
fn host_below_its_floor_is_admitted_by_a_full_store_node() {
    run_scenario(Config { host_count: 12, embedded_relay_capacity: 1, ..Config::default() }, |scenario| {
        let (source, relays) = (scenario.source, scenario.list_dedicated_relays());
        scenario.require_full_availability();
        let is_late = |cluster: &Cluster| cluster.get_count("floor proposals") > 0;
        scenario.block_senders(relays.clone(), source);
        let stores = scenario.list_stores();
        scenario.block_receivers(source, stores.clone());
        scenario.change_policy("web", Edit::Patch);
        scenario.run_until(LEASE, is_late).unwrap();
        scenario.stop_nodes(relays, Exit::Crash);
        // The other hosts fill the store nodes meanwhile.
        scenario.wait(millis(1_500));
        stores.for_each(|store| scenario.repair(Fault::Blocked(source, store)));
        scenario.wait(LEASE * 2);
    });
}

#[test]
fn host_with_a_short_lease_leaves_hung_relays_in_time() {
    run_scenario(Config::default(), |scenario| {
        scenario.accept(Command::Lease(LeaseCommand::SetLease(millis(200))));
        scenario.wait(LEASE * 2);
        scenario.require_full_availability();
        scenario.list_dedicated_relays().for_each(|relay| scenario.inject(Fault::Paused(relay)));
        scenario.enforce_change("web", LEASE);
        scenario.wait(LEASE);
    });
}

#[test]
fn host_with_a_short_lease_leaves_its_relays_after_a_quarter_of_it() {
    run_scenario(Config::default(), |scenario| {
        let source = scenario.source;
        scenario.accept(Command::Lease(LeaseCommand::SetLease(MIN_LEASE)));
        scenario.wait(LEASE * 2);
        scenario.list_dedicated_relays().for_each(|relay| scenario.inject(Fault::Paused(relay)));
        scenario.change_policy("web", Edit::Patch);
        let is_below_floor = |cluster: &Cluster| cluster.find_agent(source).unwrap().get_required_revision().is_some();
        scenario.run_until(LEASE, is_below_floor).unwrap();
        scenario.wait_for_event(MIN_LEASE / 3, "agent connections");
    });
}

#[test]
fn provisional_leases_end_when_the_store_does() {
    run_scenario(Config::default(), |scenario| {
        let (source, relays) = (scenario.source, scenario.list_relays());
        scenario.require_full_availability();
        scenario.block_receivers(source, relays.clone());
        let witnesses = scenario.list_dedicated_witnesses();
        scenario.block_receivers(source, witnesses.clone());
        scenario.change_policy("web", Edit::Patch);
        scenario.wait(millis(400));
        witnesses.for_each(|witness| scenario.repair(Fault::Blocked(source, witness)));
        scenario.wait(LEASE);
        assert!(scenario.find_agent(source).unwrap().get_lease_deadline() < scenario.read_clock(source) + LEASE / 3);
        scenario.stop_nodes(relays, Exit::Crash);
        scenario.wait(LEASE);
        scenario.inject_for(Fault::Isolated(source), LEASE * 3 / 10);
        scenario.wait(LEASE);
    });
}

#[test]
fn relays_that_are_far_from_the_store_put_no_host_on_probation() {
    // A delay at the relays also lengthens the round trip that each host states. One at the store nodes does not.
    for list_delayed_nodes in [Cluster::list_dedicated_relays, Cluster::list_stores] {
        run_scenario(Config::default(), |scenario| {
            scenario.require_full_availability();
            list_delayed_nodes(scenario).for_each(|node| scenario.inject(Fault::Delayed(node, 350)));
            for _ in 0..60 {
                scenario.enforce_change("web", LEASE);
                scenario.wait(millis(200));
                assert_eq!(count_probation_hosts(scenario), 0);
            }
        });
    }
}

#[test]
fn probation_of_a_distant_host_ends_and_that_of_a_stalling_host_does_not() {
    for is_stalling in [false, true] {
        run_scenario_once(Config::default(), 0, |scenario| {
            let source = scenario.source;
            let stall_source = |scenario: &mut Scenario| {
                scenario.inject_for(Fault::Paused(source), millis(1_000));
                scenario.change_policy("web", Edit::Patch);
                scenario.wait(millis(1_200));
            };
            (0..8).for_each(|_| stall_source(scenario));
            assert_eq!(count_probation_hosts(scenario), 1);
            // The leader that has seen the first delays may put them down to the distance, and end the probation for that.
            let leader = scenario.get_leader().unwrap();
            scenario.elect_leader(leader);
            scenario.inject(Fault::Delayed(source, 60));
            for _ in 0..7 {
                if is_stalling {
                    stall_source(scenario);
                }
                scenario.enforce_change("web", LEASE);
                scenario.wait(LEASE * 2);
            }
            assert_eq!(count_probation_hosts(scenario), usize::from(is_stalling));
        });
    }
}

#[test]
fn elections_neither_prolong_the_probation_of_a_prompt_host_nor_end_that_of_a_stalling_one() {
    for is_stalling in [false, true] {
        run_scenario_once(Config::default(), 0, |scenario| {
            let source = scenario.source;
            let change_policy = |scenario: &mut Scenario, is_stalled: bool| {
                if is_stalled {
                    scenario.inject_for(Fault::Paused(source), millis(1_000));
                }
                scenario.change_policy("web", Edit::Patch);
                scenario.wait(millis(1_200));
            };
            (0..8).for_each(|_| change_policy(scenario, true));
            assert_eq!(count_probation_hosts(scenario), 1);
            for round in 0..16 {
                // A single stall in each term could not start another probation.
                scenario.elect_leader(round % 3);
                scenario.wait(LEASE / 2);
                change_policy(scenario, is_stalling);
                scenario.wait(LEASE / 2);
                assert!(count_probation_hosts(scenario) == 1 || !is_stalling && round >= 8, "round {round}");
            }
            assert_eq!(count_probation_hosts(scenario), usize::from(is_stalling));
        });
    }
}
