//! The witness sets around a recovery.

use epochwall_protocol::messages::WitnessSet;
use epochwall_simulation::cluster::{Cluster, Config, Exit, Fault, NodeId};
use epochwall_simulation::workload::Edit;
use epochwall_store_core::leader::{Condition, Suspension};

use crate::scenario::*;

/// Leaves the cluster without dedicated witnesses.
pub fn stop_witnesses(scenario: &mut Scenario) -> Vec<NodeId> {
    let witnesses = Vec::from_iter(scenario.list_dedicated_witnesses());
    scenario.stop_nodes(witnesses.clone(), Exit::Crash);
    scenario.run_until(TIMEOUT, |cluster| cluster.get_state().leases.list_sets().len() == 1).unwrap();
    witnesses
}

pub fn has_witnesses(cluster: &Cluster) -> bool {
    cluster.get_state().list_dedicated_witnesses().next().is_some()
}

/// Cuts off `hosts` with the witnesses, and restarts the relays, so that no other running node knows of the set.
pub fn isolate_witnesses(scenario: &mut Scenario, hosts: impl IntoIterator<Item = NodeId>) {
    let mask = build_mask(scenario.list_dedicated_witnesses().chain(hosts));
    scenario.inject(Fault::Partitioned(mask));
    let relays = scenario.list_relays();
    relays.for_each(|relay| scenario.inject_for(Fault::Stopped(relay, Exit::PowerLoss), millis(500)));
}

#[test]
fn no_set_is_installed_until_every_voter_has_stored_its_announcement() {
    run_scenario(Config::default(), |scenario| {
        let witnesses = stop_witnesses(scenario);
        let follower = (scenario.get_leader().unwrap() + 1) % 3;
        scenario.stop_nodes([follower], Exit::Crash);
        witnesses.iter().for_each(|&witness| scenario.repair(Fault::Stopped(witness, Exit::Crash)));
        scenario.wait(LEASE * 3);
        assert!(!has_witnesses(scenario));
        scenario.repair_all();
        scenario.run_until(LEASE, has_witnesses).unwrap();
    });
}

#[test]
fn recovery_waits_for_an_announced_set_whose_installation_was_lost() {
    run_scenario(Config::default(), |scenario| {
        let source = scenario.source;
        stop_witnesses(scenario);
        let others = Vec::from_iter(scenario.list_hosts().filter(|&host| host != source));
        scenario.repair_all();
        let has_announcement =
            |cluster: &Cluster| cluster.get_state().leases.list_sets().iter().any(WitnessSet::is_announced);
        scenario.run_until(LEASE, has_announcement).unwrap();
        let disk = scenario.take_backup();
        scenario.run_until(LEASE, has_witnesses).unwrap();
        scenario.stop_nodes(others.clone(), Exit::Crash);
        scenario.wait(LEASE / 2);
        isolate_witnesses(scenario, [source]);
        scenario.lose_disks(disk);
        others.iter().for_each(|&host| scenario.repair(Fault::Stopped(host, Exit::Crash)));
        let change = Condition::Acknowledged(scenario.change_policy("web", Edit::Patch));
        scenario.wait(LEASE * 5);
        assert!(find_host(scenario, "vm") == Some(source) && !scenario.is_resolved(&change));
        scenario.repair_all();
        scenario.run_until(TIMEOUT, Cluster::is_history_stopped).unwrap();
        let backup = scenario.take_backup();
        scenario.restore_with_attestation(backup);
    });
}

#[test]
fn recovery_without_any_current_disk_waits_for_half_of_the_hosts_or_an_attestation() {
    run_scenario(Config::default(), |scenario| {
        let (source, hosts) = (scenario.source, scenario.list_hosts());
        stop_witnesses(scenario);
        let disk = scenario.take_backup();
        scenario.repair_all();
        scenario.run_until(LEASE, has_witnesses).unwrap();
        scenario.wait(LEASE / 2);
        isolate_witnesses(scenario, hosts);
        scenario.lose_disks(disk);
        let change = Condition::Acknowledged(scenario.change_policy("web", Edit::Patch));
        scenario.wait(LEASE * 5);
        assert!(matches!(scenario.get_suspension(), Some(Suspension::AbsentHosts { .. })));
        assert!(find_host(scenario, "vm") == Some(source) && !scenario.is_resolved(&change));
        assert!(scenario.fence_unlisted_witnesses());
        scenario.wait_for(LEASE * 2, change);
        scenario.repair_all();
        scenario.run_until(TIMEOUT, Cluster::is_history_stopped).unwrap();
        let backup = scenario.take_backup();
        scenario.restore_with_attestation(backup);
    });
}

#[test]
fn hosts_keep_their_leases_at_witnesses_that_a_recovered_store_cannot_reach() {
    run_scenario(Config::default(), |scenario| {
        scenario.require_full_availability();
        for witness in scenario.list_dedicated_witnesses() {
            let stores = scenario.list_stores();
            scenario.block_senders(stores.clone(), witness);
            scenario.block_receivers(witness, stores);
        }
        let disk = scenario.take_backup();
        scenario.lose_disks(disk);
        scenario.wait(LEASE * 3);
        scenario.repair_all();
        scenario.enforce_change("web", LEASE * 3);
    });
}
