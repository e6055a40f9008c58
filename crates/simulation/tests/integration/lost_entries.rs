//! Restores, and the loss of a majority's disks.

use epochwall_lease::{LeaseCommand, MAX_RAISED_LEASE};
use epochwall_protocol::feature_level::LEVEL_3;
use epochwall_protocol::lineage::Continuity;
use epochwall_protocol::messages::SetStatus;
use epochwall_simulation::cluster::{Cluster, Config, Exit, Fault, NodeId};
use epochwall_simulation::workload::{Edit, parse_id, put_vm};
use epochwall_state::command::Command;
use epochwall_store_core::leader::Condition;

use crate::scenario::*;

/// Returns the node that proved the loss to the stopped store.
fn find_proving_node(cluster: &Cluster) -> NodeId {
    match &cluster.get_state().lineage.continuity {
        Continuity::Stopped(proof) => cluster.find_node(proof.node.as_str()),
        other => panic!("expected a stopped store, got {other:?}"),
    }
}

#[test]
fn store_that_lost_no_entry_serves_again_and_drops_no_traffic() {
    run_scenario(Config::default(), |scenario| {
        scenario.require_full_availability();
        let backup = scenario.take_backup();
        scenario.lose_disks(backup);
        scenario.enforce_change("web", LEASE * 2);
    });
}

#[test]
fn replaced_set_outlasts_a_recovery_and_is_retired_as_soon_as_it_ends() {
    run_scenario(configure_spare_witnesses(1), |scenario| {
        let has_replaced_set = |cluster: &Cluster| {
            cluster
                .get_state()
                .leases
                .list_sets()
                .iter()
                .any(|set| matches!(set.status, SetStatus::Replaced { .. }) && !set.is_announced())
        };
        let member = scenario.list_witness_members()[0];
        scenario.stop_nodes([member], Exit::Crash);
        scenario.give_slots_to_spares(1);
        scenario.run_until(TIMEOUT, has_replaced_set).unwrap();
        scenario.wait(LEASE / 5);
        let backup = scenario.take_backup();
        scenario.lose_disks(backup);
        // The replaced set has other members than the slots.
        scenario.wait(LEASE / 2);
        assert!(scenario.fence_unlisted_witnesses());
        scenario.run_until(TIMEOUT, Cluster::is_log_verified).unwrap();
        assert!(has_replaced_set(scenario));
        scenario.run_until(LEASE / 5, |cluster| !has_replaced_set(cluster)).unwrap();
    });
}

#[test]
fn store_stops_once_a_host_shows_a_lost_change_however_late() {
    for (witness_count, is_isolated) in [(0, false), (3, false), (3, true)] {
        run_scenario(Config { witness_count, ..Config::default() }, |scenario| {
            let (source, backup) = (scenario.source, scenario.take_backup());
            scenario.enforce_change("web", LEASE);
            if is_isolated {
                scenario.inject_for(Fault::Isolated(source), LEASE * 3);
                // The relays would otherwise prove the loss at once.
                let relays = scenario.list_relays();
                relays.for_each(|relay| scenario.inject_for(Fault::Stopped(relay, Exit::Crash), millis(500)));
                scenario.break_links(source, millis(1));
                scenario.wait(millis(5));
            }
            scenario.lose_disks(backup);
            let change = Condition::Acknowledged(scenario.change_policy("web", Edit::Patch));
            scenario.run_until(TIMEOUT, Cluster::is_history_stopped).unwrap();
            assert_eq!(scenario.is_resolved(&change), is_isolated);
            assert!(!is_isolated || find_proving_node(scenario) == source);
            let backup = scenario.take_backup();
            scenario.restore_with_attestation(backup);
        });
    }
}

#[test]
fn host_proves_a_lost_change_whose_revision_an_uncommitted_entry_has() {
    for exit in [None, Some(Exit::Upgrade), Some(Exit::PowerLoss)] {
        // From level 4 on, no entry has the revision of another.
        run_scenario(
            Config { witness_count: 0, relay_count: 0, feature_level: LEVEL_3, ..Config::default() },
            |scenario| {
                let disk = scenario.fork_log(100).unwrap();
                scenario.enforce_change("web", LEASE);
                scenario.lose_disks(disk);
                if let Some(exit) = exit {
                    scenario.list_hosts().for_each(|host| scenario.restart_node(host, exit));
                }
                scenario.run_until(TIMEOUT, Cluster::is_history_stopped).unwrap();
                let backup = scenario.take_backup();
                scenario.restore_with_attestation(backup);
            },
        );
    }
}

#[test]
fn store_stops_once_a_relay_shows_a_lost_change_that_no_host_holds() {
    run_scenario(Config { relay_count: 1, ..Config::default() }, |scenario| {
        let backup = scenario.take_backup();
        scenario.accept(put_vm("vm", &["db"]));
        scenario.wait(millis(200));
        let hosts = scenario.list_hosts();
        scenario.stop_nodes(hosts, Exit::Crash);
        scenario.wait(millis(5));
        scenario.lose_disks(backup);
        scenario.run_until(TIMEOUT, Cluster::is_history_stopped).unwrap();
        assert!(scenario.list_dedicated_relays().contains(&find_proving_node(scenario)));
        let backup = scenario.take_backup();
        scenario.restore_with_attestation(backup);
    });
}

#[test]
fn relays_prove_the_loss_before_a_change_waits_out_the_isolated_host() {
    run_scenario(Config::default(), |scenario| {
        let (source, backup) = (scenario.source, scenario.take_backup());
        scenario.enforce_change("web", LEASE);
        scenario.wait(millis(200));
        scenario.inject(Fault::Isolated(source));
        scenario.break_links(source, millis(1));
        scenario.wait(millis(5));
        scenario.lose_disks(backup);
        let change = Condition::Acknowledged(scenario.change_policy("web", Edit::Patch));
        scenario.wait(LEASE * 3);
        assert!(scenario.list_dedicated_relays().contains(&find_proving_node(scenario)));
        assert!(!scenario.is_resolved(&change));
        let backup = scenario.take_backup();
        scenario.restore_with_attestation(backup);
    });
}

#[test]
fn restored_store_waits_for_the_witnesses_that_renew_the_old_history() {
    run_scenario(Config::default(), |scenario| {
        let (source, backup) = (scenario.source, scenario.take_backup());
        let mask = build_mask(scenario.list_dedicated_witnesses().chain([source]));
        scenario.inject(Fault::Partitioned(mask));
        scenario.restore_with_false_attestation(backup);
        let change = Condition::Acknowledged(scenario.change_policy("web", Edit::Patch));
        scenario.wait(MAX_RAISED_LEASE * 2);
        assert!(find_host(scenario, "vm") == Some(source) && !scenario.is_resolved(&change));
    });
}

#[test]
fn restore_outlasts_a_lease_that_a_later_history_raised_and_no_node_reports() {
    run_scenario(Config::default(), |scenario| {
        let backup = scenario.take_backup();
        scenario.restore_with_lease(backup.clone(), MAX_RAISED_LEASE);
        scenario.wait(LEASE / 5);
        scenario.fence_unlisted_witnesses();
        scenario.wait_for_convergence();
        scenario.list_hosts().for_each(|host| scenario.inject(Fault::Isolated(host)));
        scenario.restore_with_attestation(backup);
        scenario.wait_for_event(TIMEOUT, "elections");
        scenario.wait(LEASE * 7 / 10);
        assert!(scenario.fence_unlisted_witnesses());
        scenario.enforce_change("web", TIMEOUT);
    });
}

#[test]
fn recovery_outlasts_a_lease_that_a_lost_entry_raised() {
    run_scenario(Config { max_lease: LEASE * 4, witness_count: 0, relay_count: 0, ..Config::default() }, |scenario| {
        let (source, backup) = (scenario.source, scenario.take_backup());
        scenario.accept(Command::Lease(LeaseCommand::SetLease(LEASE * 4)));
        scenario.wait(LEASE);
        scenario.inject(Fault::Isolated(source));
        scenario.lose_disks(backup);
        scenario.enforce_change("web", TIMEOUT);
    });
}

#[test]
fn restore_outlasts_the_leases_of_a_witness_set_that_is_newer_than_its_backup() {
    run_scenario(configure_spare_witnesses(3), |scenario| {
        let (source, backup, old_members) = (scenario.source, scenario.take_backup(), scenario.list_witness_members());
        scenario.stop_nodes(old_members.clone(), Exit::Crash);
        scenario.give_slots_to_spares(3);
        scenario.wait(LEASE * 3);
        scenario.repair_all();
        scenario.wait_for_convergence();
        let new_members = scenario.list_witness_members();
        assert!(new_members.iter().all(|member| !old_members.contains(member)));
        scenario.inject(Fault::Partitioned(build_mask(new_members.into_iter().chain([source]))));
        scenario.restore_with_false_attestation(backup);
        let change = Condition::Acknowledged(scenario.change_policy("web", Edit::Patch));
        scenario.wait(MAX_RAISED_LEASE * 2);
        assert!(find_host(scenario, "vm") == Some(source) && !scenario.is_resolved(&change));
        for _ in ["the recorded set", "the absent host"] {
            assert!(scenario.fence_unlisted_witnesses());
            scenario.wait(millis(100));
        }
        scenario.wait_for(TIMEOUT, change);
    });
}

/// Why the hosts of a backup no longer renew at a later witness set, or never did.
#[derive(Clone, Copy, PartialEq)]
enum ViewLoss {
    PowerLoss,
    Isolation,
    Replacement,
    /// The hosts were isolated, and the store nodes lose their records.
    Everywhere,
}

fn remove_silent_host(scenario: &mut Scenario, host: NodeId) {
    let (id, state) = (scenario.get_identity(host).clone(), scenario.get_state());
    let silent_session = state.get_session_id(state.find_host(id.as_str()).unwrap());
    scenario.accept(Command::RemoveHost { id, silent_session });
}

fn restore_beside_unlisted_host_and_set(view_loss: Option<ViewLoss>) {
    run_scenario(configure_spare_witnesses(3), |scenario| {
        let (target, old_members) = (scenario.target, scenario.list_witness_members());
        let listed_hosts = scenario.list_hosts().filter(|&host| host != target);
        scenario.stop_nodes([target], Exit::Crash);
        remove_silent_host(scenario, target);
        let backup = scenario.take_backup();
        if matches!(view_loss, Some(ViewLoss::Isolation | ViewLoss::Everywhere)) {
            for vm in ["vm", "bystander"] {
                scenario.accept(Command::DeleteVm { id: parse_id(vm) });
            }
            scenario.wait(millis(500));
            for host in listed_hosts.clone() {
                scenario.inject(Fault::Isolated(host));
                remove_silent_host(scenario, host);
            }
            scenario.accept(put_vm("vm", &["shared", "web"]));
        }
        scenario.stop_nodes(old_members.clone(), Exit::Crash);
        scenario.give_slots_to_spares(3);
        scenario.wait(LEASE * 3);
        old_members.iter().chain([&target]).for_each(|&node| scenario.repair(Fault::Stopped(node, Exit::Crash)));
        scenario.wait(LEASE * 2);
        scenario.place("vm", target);
        scenario.wait_for_gate(TIMEOUT, target);
        let new_members = scenario.list_witness_members();
        assert!(new_members.iter().all(|member| !old_members.contains(member)));
        scenario.inject(Fault::Partitioned(build_mask(new_members.iter().copied().chain([target]))));
        match view_loss {
            Some(ViewLoss::PowerLoss) => {
                listed_hosts.clone().for_each(|host| scenario.restart_node(host, Exit::PowerLoss))
            }
            Some(ViewLoss::Replacement) => {
                scenario.wait(LEASE * 3);
                assert!(scenario.list_witness_members().iter().all(|member| !new_members.contains(member)));
            }
            Some(ViewLoss::Isolation | ViewLoss::Everywhere) | None => {}
        }
        // Only one kind of node then has a record of the set.
        if view_loss != Some(ViewLoss::Isolation) {
            let stores = scenario.list_stores();
            scenario.stop_nodes(stores, Exit::PowerLoss);
        }
        // Without any such record, nothing can catch a false attestation.
        match view_loss == Some(ViewLoss::Everywhere) {
            true => scenario.restore_backup(backup),
            false => scenario.restore_with_false_attestation(backup),
        }
        scenario.list_stores().for_each(|store| scenario.repair(Fault::Stopped(store, Exit::PowerLoss)));
        listed_hosts.for_each(|host| scenario.repair(Fault::Isolated(host)));
        let change = Condition::Acknowledged(scenario.change_policy("web", Edit::Patch));
        scenario.wait(MAX_RAISED_LEASE * 2);
        assert!(find_host(scenario, "vm") == Some(target) && !scenario.is_resolved(&change));
        scenario.repair_all();
        if view_loss == Some(ViewLoss::Everywhere) {
            scenario.fence_unlisted_witnesses();
            scenario.wait(MAX_RAISED_LEASE);
        }
        scenario.wait_for(LEASE * 2, change);
    });
}

#[test]
fn restore_waits_for_the_witnesses_of_a_host_when_both_are_newer_than_its_backup() {
    restore_beside_unlisted_host_and_set(None);
}

#[test]
fn restore_waits_for_an_unlisted_set_that_only_rebooted_hosts_recorded() {
    restore_beside_unlisted_host_and_set(Some(ViewLoss::PowerLoss));
}

#[test]
fn restore_waits_for_an_unlisted_set_that_no_listed_host_learned_of() {
    restore_beside_unlisted_host_and_set(Some(ViewLoss::Isolation));
}

#[test]
fn restore_waits_for_an_unlisted_set_that_was_replaced_and_not_retired() {
    restore_beside_unlisted_host_and_set(Some(ViewLoss::Replacement));
}

#[test]
fn restore_waits_for_an_attestation_although_no_record_shows_the_unlisted_set() {
    restore_beside_unlisted_host_and_set(Some(ViewLoss::Everywhere));
}

#[test]
fn host_whose_fence_was_lost_does_not_forward_again() {
    for witness_count in [0, 3] {
        run_scenario(Config { witness_count, ..Config::default() }, |scenario| {
            let (source, target, backup) = (scenario.source, scenario.target, scenario.take_backup());
            scenario.inject(Fault::Isolated(source));
            scenario.place("vm", target);
            scenario.wait_for_gate(LEASE * 2, target);
            scenario.lose_disks(backup);
            scenario.repair_all();
            scenario.wait(LEASE * 4);
            assert!(scenario.is_history_stopped());
            assert_eq!(find_host(scenario, "vm"), (witness_count > 0).then_some(target));
            let backup = scenario.take_backup();
            scenario.restore_with_attestation(backup);
        });
    }
}

/// The first host has claimed a lost revision at the witnesses, or holds a lease from just before the loss.
#[test]
fn host_that_was_unreachable_during_the_recovery_still_proves_the_loss() {
    for claims_lost_revision in [false, true] {
        run_scenario(Config::default(), |scenario| {
            let (source, backup) = (scenario.source, scenario.take_backup());
            let relays = scenario.list_relays();
            scenario.enforce_change("web", LEASE);
            scenario.wait(if claims_lost_revision { LEASE / 2 } else { millis(0) });
            scenario.inject_for(Fault::Isolated(source), LEASE * 3);
            scenario.break_links(source, millis(1));
            scenario.wait(millis(5));
            // The new leader then reaches every relay at once, and raises a floor before the host is silent for a lease.
            scenario.stop_nodes(relays, Exit::Crash);
            scenario.lose_disks(backup);
            scenario.list_dedicated_relays().for_each(|relay| scenario.repair(Fault::Stopped(relay, Exit::Crash)));
            (0..3).for_each(|store| scenario.repair(Fault::Stopped(store, Exit::Crash)));
            scenario.run_until(TIMEOUT, Cluster::is_history_stopped).unwrap();
            let backup = scenario.take_backup();
            scenario.restore_with_attestation(backup);
        });
    }
}

#[test]
fn host_that_was_unreachable_during_the_recovery_loses_its_session_although_it_was_fenced() {
    run_scenario(Config::default(), |scenario| {
        let (source, disk) = (scenario.source, scenario.take_backup());
        let host = scenario.get_state().find_host(scenario.get_identity(source).as_str()).unwrap();
        scenario.block_senders(scenario.list_relays(), source);
        scenario.lose_disks(disk);
        scenario.run_until(TIMEOUT, Cluster::is_log_verified).unwrap();
        assert_eq!(scenario.get_state().get_session_id(host), None);
    });
}

#[test]
fn agent_with_lost_entries_opens_a_new_session_if_its_host_was_verified_without_it() {
    run_scenario(Config::default(), |scenario| {
        let (source, backup) = (scenario.source, scenario.take_backup());
        scenario.enforce_change("web", LEASE);
        scenario.inject(Fault::Isolated(source));
        scenario.break_links(source, millis(1));
        scenario.wait(millis(5));
        scenario.lose_disks(backup);
        // A relay that kept running would prove the loss.
        scenario.list_dedicated_relays().for_each(|relay| scenario.restart_node(relay, Exit::Crash));
        scenario.inject(Fault::Duplicated(source));
        scenario.wait_for_event(TIMEOUT, "sessions");
        // The leader believes the host until it has applied that session.
        scenario.wait(millis(20));
        scenario.repair_all();
        scenario.wait_for_gate(TIMEOUT, source);
    });
}

#[test]
fn restored_store_outlasts_the_last_approvals_of_witnesses_that_reach_it_late() {
    run_scenario(Config::default(), |scenario| {
        let (source, backup) = (scenario.source, scenario.take_backup());
        let partition = Fault::Partitioned(build_mask(scenario.list_dedicated_witnesses().chain([source])));
        scenario.inject(partition);
        scenario.restore_with_false_attestation(backup);
        scenario.wait(MAX_RAISED_LEASE * 2);
        scenario.inject(Fault::Isolated(source));
        scenario.repair(partition);
        scenario.wait(millis(1500));
        scenario.fence_unlisted_witnesses();
        scenario.enforce_change("web", TIMEOUT);
    });
}
