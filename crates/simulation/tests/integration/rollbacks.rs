//! The evidence of a witness set that the hosts hold, for a rollback of every voter's disk.

use epochwall_simulation::cluster::{Cluster, Config, Exit, Fault, NodeId};
use epochwall_state::command::Command;

use crate::recoveries::{has_witnesses, isolate_witnesses, stop_witnesses};
use crate::scenario::*;

fn find_node_of_host(cluster: &Cluster, index: u32) -> NodeId {
    cluster.find_node(cluster.get_state().get_host(index).id.as_str())
}

fn restart_nodes(scenario: &mut Scenario, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| scenario.repair(Fault::Stopped(node, Exit::Crash)));
}

#[test]
fn no_set_is_installed_until_most_hosts_have_its_announcement() {
    run_scenario(Config::default(), |scenario| {
        let (witnesses, others) = (stop_witnesses(scenario), [scenario.target, scenario.third]);
        scenario.stop_nodes(others, Exit::Crash);
        restart_nodes(scenario, &witnesses);
        scenario.wait(LEASE * 2);
        assert_eq!(scenario.get_state().leases.list_sets().len(), 1, "no fence depends on the announced set");
        let revision = scenario.get_state().leases.get_settings_revision();
        scenario.wait(LEASE * 3);
        assert!(!has_witnesses(scenario));
        assert_eq!(scenario.get_state().leases.get_settings_revision(), revision, "the announcement is not repeated");
        restart_nodes(scenario, &others[..1]);
        scenario.run_until(LEASE * 2, has_witnesses).unwrap();
    });
}

#[test]
fn half_of_the_hosts_prove_a_rollback_to_a_log_without_the_set() {
    run_scenario(Config::default(), |scenario| {
        let (source, witnesses) = (scenario.source, stop_witnesses(scenario));
        scenario.stop_nodes([scenario.target], Exit::Crash);
        scenario.wait(LEASE);
        let disk = scenario.take_backup();
        restart_nodes(scenario, &witnesses);
        scenario.run_until(LEASE, has_witnesses).unwrap();
        let others = [scenario.target, scenario.third];
        scenario.stop_nodes([others[1]], Exit::Crash);
        scenario.wait(LEASE / 2);
        isolate_witnesses(scenario, [source]);
        scenario.lose_disks(disk);
        restart_nodes(scenario, &others);
        scenario.run_until(TIMEOUT, Cluster::is_history_stopped).unwrap();
        scenario.repair_all();
        let backup = scenario.take_backup();
        scenario.restore_with_attestation(backup);
    });
}

#[test]
fn an_announcement_outlasts_a_voter_that_takes_longer_than_a_lease_to_store_it() {
    run_scenario(Config::default(), |scenario| {
        let witnesses = stop_witnesses(scenario);
        let fault = Fault::StalledDisk((scenario.get_leader().unwrap() + 1) % 3);
        let find_announcement =
            |cluster: &Cluster| cluster.get_state().leases.list_sets().iter().find(|set| set.is_announced()).cloned();
        restart_nodes(scenario, &witnesses);
        scenario.run_until(LEASE, |cluster| find_announcement(cluster).is_some()).unwrap();
        let announcement = find_announcement(scenario);
        scenario.inject(fault);
        scenario.wait(LEASE * 3);
        assert_eq!(find_announcement(scenario), announcement);
        scenario.repair(fault);
        scenario.run_until(LEASE, has_witnesses).unwrap();
    });
}

#[test]
fn a_dead_first_host_blocks_no_set() {
    run_scenario(Config::default(), |scenario| {
        let witnesses = stop_witnesses(scenario);
        scenario.stop_nodes([find_node_of_host(scenario, 0)], Exit::Crash);
        restart_nodes(scenario, &witnesses);
        scenario.run_until(LEASE, has_witnesses).unwrap();
    });
}

/// Two of the four hosts are a majority of the current list only without the removed one.
#[test]
fn a_removed_host_blocks_no_set() {
    run_scenario(Config { host_count: 4, ..Config::default() }, |scenario| {
        let (witnesses, dead_hosts) = (stop_witnesses(scenario), [scenario.target, scenario.third + 1]);
        scenario.stop_nodes(dead_hosts, Exit::Crash);
        restart_nodes(scenario, &witnesses);
        scenario.wait(LEASE * 2);
        assert!(!has_witnesses(scenario));
        let id = scenario.get_identity(dead_hosts[0]).clone();
        let silent_session = scenario.get_state().get_session_id(scenario.get_state().find_host(id.as_str()).unwrap());
        scenario.accept(Command::RemoveHost { id, silent_session });
        scenario.run_until(LEASE, has_witnesses).unwrap();
    });
}
