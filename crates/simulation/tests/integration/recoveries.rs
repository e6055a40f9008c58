//! The witness slots around a recovery.

use epochwall_lease::{LeaseCommand, MAX_RAISED_LEASE, SlotCommand, SlotState};
use epochwall_protocol::messages::SetStatus;
use epochwall_simulation::cluster::{Backup, Cluster, Config, Exit, Fault, NodeId};
use epochwall_simulation::workload::Edit;
use epochwall_state::command::Command;
use epochwall_store_core::leader::{Condition, Suspension};

use crate::scenario::*;

/// Leaves the cluster without a dedicated set.
fn stop_witnesses(scenario: &mut Scenario) {
    let witnesses = scenario.list_dedicated_witnesses();
    scenario.stop_nodes(witnesses, Exit::Crash);
    scenario.run_until(TIMEOUT, |cluster| cluster.get_state().leases.list_sets().len() == 1).unwrap();
}

fn has_witnesses(cluster: &Cluster) -> bool {
    cluster.get_state().list_dedicated_witnesses().next().is_some()
}

/// Returns the voters to `disk`, while the source renews at the dedicated witnesses and no other node knows of a later entry.
/// Returns a change that the recovered store must not acknowledge.
fn roll_back_beside_isolated_source(scenario: &mut Scenario, disk: Backup, stopped_hosts: &[NodeId]) -> Condition {
    let source = scenario.source;
    scenario.run_until(LEASE, has_witnesses).unwrap();
    scenario.wait(LEASE / 2);
    let mask = build_mask(scenario.list_dedicated_witnesses().chain([source]));
    scenario.inject(Fault::Partitioned(mask));
    let relays = scenario.list_relays();
    relays.for_each(|relay| scenario.inject_for(Fault::Stopped(relay, Exit::PowerLoss), millis(500)));
    scenario.lose_disks(disk);
    stopped_hosts.iter().for_each(|&host| scenario.repair(Fault::Stopped(host, Exit::Crash)));
    let change = Condition::Acknowledged(scenario.change_policy("web", Edit::Patch));
    scenario.wait(LEASE * 5);
    assert!(find_host(scenario, "vm") == Some(source) && !scenario.is_resolved(&change));
    change
}

fn restore_stopped_history(scenario: &mut Scenario) {
    scenario.repair_all();
    scenario.run_until(TIMEOUT, Cluster::is_history_stopped).unwrap();
    let backup = scenario.take_backup();
    scenario.restore_with_attestation(backup);
}

fn restart_witnesses(scenario: &mut Scenario) {
    scenario.list_dedicated_witnesses().for_each(|witness| scenario.repair(Fault::Stopped(witness, Exit::Crash)));
}

#[test]
fn recovery_waits_for_slots_whose_set_was_lost_without_evidence_from_any_host() {
    for is_attested_in_image in [false, true] {
        run_scenario(Config::default(), |scenario| {
            let (others, witnesses) = ([scenario.target, scenario.third], scenario.list_dedicated_witnesses());
            if is_attested_in_image {
                let set = scenario.get_state().leases.get_witness_view().sets[0].id;
                scenario.stop_nodes(witnesses, Exit::Crash);
                scenario.accept(Command::Lease(LeaseCommand::AttestStopped { set }));
                assert!(scenario.get_state().leases.list_sets().iter().any(|set| set.status == SetStatus::Stopped));
            } else {
                stop_witnesses(scenario);
            }
            scenario.stop_nodes(others, Exit::Crash);
            let disk = scenario.take_backup();
            restart_witnesses(scenario);
            roll_back_beside_isolated_source(scenario, disk, &others);
            assert!(matches!(scenario.get_suspension(), Some(Suspension::Witnesses { .. })));
            restore_stopped_history(scenario);
        });
    }
}

#[test]
fn recovery_with_pending_slots_waits_for_an_attestation() {
    run_scenario(Config::default(), |scenario| {
        let (others, witnesses) = ([scenario.target, scenario.third], scenario.list_dedicated_witnesses());
        stop_witnesses(scenario);
        scenario.stop_nodes(others, Exit::Crash);
        scenario.change_slots([]);
        let is_pending =
            |cluster: &Cluster| matches!(cluster.get_state().leases.get_slot_state(), SlotState::Pending { .. });
        scenario.run_until(LEASE, is_pending).unwrap();
        let disk = scenario.take_backup();
        scenario.change_slots(witnesses);
        restart_witnesses(scenario);
        let change = roll_back_beside_isolated_source(scenario, disk, &others);
        assert!(matches!(scenario.get_suspension(), Some(Suspension::OpenSlots { .. })));
        assert!(scenario.fence_unlisted_witnesses());
        scenario.wait_for(LEASE * 2, change);
        restore_stopped_history(scenario);
    });
}

#[test]
fn changed_slots_form_no_set_until_every_voter_has_stored_them() {
    run_scenario(configure_spare_witnesses(3), |scenario| {
        let (old_members, follower) = (scenario.list_witness_members(), (scenario.get_leader().unwrap() + 1) % 3);
        scenario.stop_nodes([follower], Exit::Crash);
        scenario.give_slots_to_spares(3);
        scenario.wait(LEASE * 3);
        assert_eq!(scenario.list_witness_members(), old_members);
        scenario.repair_all();
        scenario.wait(LEASE);
        assert!(scenario.list_witness_members().iter().all(|member| !old_members.contains(member)));
    });
}

#[test]
fn slots_form_a_set_again_while_a_voter_and_most_hosts_are_down() {
    run_scenario(Config::default(), |scenario| {
        stop_witnesses(scenario);
        let nodes = [(scenario.get_leader().unwrap() + 1) % 3, scenario.target, scenario.third];
        scenario.stop_nodes(nodes, Exit::Crash);
        restart_witnesses(scenario);
        scenario.run_until(LEASE, has_witnesses).unwrap();
    });
}

#[test]
fn recovery_counts_no_witness_on_another_machine_until_its_slot_is_released() {
    run_scenario(Config::default(), |scenario| {
        let disk = scenario.take_backup();
        scenario.list_dedicated_witnesses().for_each(|witness| scenario.move_witness(witness));
        scenario.lose_disks(disk);
        scenario.wait(LEASE * 4);
        assert!(matches!(scenario.get_suspension(), Some(Suspension::Witnesses { .. })));
        assert!(scenario.release_refused_slots());
        scenario.enforce_change("web", LEASE * 4);
    });
}

#[test]
fn a_release_in_a_disk_image_admits_no_machine_after_a_recovery() {
    run_scenario(Config::default(), |scenario| {
        let witnesses = scenario.list_dedicated_witnesses();
        witnesses.clone().for_each(|witness| scenario.move_witness(witness));
        scenario.wait(LEASE / 5);
        assert!(scenario.release_refused_slots());
        scenario.wait(LEASE / 5);
        let disk = scenario.take_backup();
        scenario.lose_disks(disk);
        scenario.wait(LEASE);
        assert!(scenario.release_refused_slots());
    });
}

#[test]
fn recovery_admits_no_witness_that_its_log_has_never_registered() {
    for is_released_in_image in [false, true] {
        run_scenario(configure_spare_witnesses(3), |scenario| {
            let members = scenario.list_witness_members();
            let spares = Vec::from_iter(scenario.list_dedicated_witnesses().filter(|node| !members.contains(node)));
            scenario.stop_nodes(spares.clone(), Exit::Crash);
            scenario.change_slots(spares.clone());
            scenario.wait(LEASE);
            for &spare in spares.iter().filter(|_| is_released_in_image) {
                let id = scenario.get_identity(spare).clone();
                let release = SlotCommand::Release { id: id.clone(), era: 0, registration: None };
                scenario.accept(Command::Lease(LeaseCommand::Slots(release)));
                assert!(scenario.get_state().leases.is_slot_released(&id));
            }
            let disk = scenario.take_backup();
            scenario.lose_disks(disk);
            restart_witnesses(scenario);
            scenario.wait(LEASE * 4);
            assert!(matches!(scenario.get_suspension(), Some(Suspension::Witnesses { .. })));
            assert!(scenario.release_refused_slots());
            // The image still lists the set of the earlier slots.
            scenario.wait(LEASE * 2);
            assert!(scenario.fence_unlisted_witnesses());
        });
    }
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

#[test]
fn recovery_of_a_restore_counts_recorded_witnesses_that_have_no_slot() {
    run_scenario(configure_spare_witnesses(3), |scenario| {
        let (backup, old_members) = (scenario.take_backup(), scenario.list_witness_members());
        scenario.give_slots_to_spares(3);
        scenario.wait(LEASE * 3);
        assert!(scenario.list_witness_members().iter().all(|member| !old_members.contains(member)));
        scenario.restore_with_attestation(backup);
        scenario.wait(LEASE);
        let disk = scenario.take_backup();
        scenario.lose_disks(disk);
        scenario.enforce_change("web", MAX_RAISED_LEASE + LEASE * 3);
    });
}

#[test]
fn late_witness_leaves_no_replaced_set_for_a_lease() {
    run_scenario(Config::default(), |scenario| {
        let mut witnesses = scenario.list_dedicated_witnesses();
        let late_witness = witnesses.next().unwrap();
        stop_witnesses(scenario);
        scenario.require_full_availability();
        witnesses.for_each(|witness| scenario.repair(Fault::Stopped(witness, Exit::Crash)));
        scenario.run_until(LEASE, has_witnesses).unwrap();
        let list_set_ids =
            |cluster: &Cluster| Vec::from_iter(cluster.get_state().leases.list_sets().iter().map(|set| set.id));
        let incomplete_set = *list_set_ids(scenario).last().unwrap();
        scenario.wait(LEASE * 2);
        scenario.repair(Fault::Stopped(late_witness, Exit::Crash));
        scenario.run_until(LEASE / 2, |cluster| !list_set_ids(cluster).contains(&incomplete_set)).unwrap();
        scenario.wait(LEASE * 2);
    });
}

#[test]
fn image_of_an_unused_restore_issues_no_revision_again() {
    run_scenario(Config::default(), |scenario| {
        let backup = scenario.take_backup();
        scenario.restore_with_attestation(backup);
        let disk = scenario.take_backup();
        scenario.wait(LEASE / 5);
        let lost_revision = scenario.get_state().revision;
        (0..scenario.list_hosts().end).for_each(|node| scenario.restart_node(node, Exit::PowerLoss));
        scenario.lose_disks(disk);
        scenario.run_until(MAX_RAISED_LEASE + LEASE * 3, Cluster::is_log_verified).unwrap();
        assert!(scenario.get_state().is_skipped(lost_revision));
    });
}

#[test]
fn slot_that_was_vacant_in_a_recovery_admits_no_machine_until_its_release() {
    run_scenario(configure_spare_witnesses(3), |scenario| {
        let members = scenario.list_witness_members();
        let spares = Vec::from_iter(scenario.list_dedicated_witnesses().filter(|node| !members.contains(node)));
        let (late_witness, id) = (spares[0], scenario.get_identity(spares[0]).clone());
        scenario.stop_nodes([late_witness], Exit::Crash);
        scenario.change_slots(spares);
        scenario.wait(LEASE * 3);
        let disk = scenario.take_backup();
        scenario.lose_disks(disk);
        scenario.enforce_change("web", LEASE * 4);
        scenario.repair_all();
        scenario.wait(LEASE * 2);
        let is_registered = |cluster: &Cluster| cluster.get_state().leases.find_registration_revision(&id).is_some();
        assert!(!is_registered(scenario));
        assert!(scenario.release_refused_slots());
        scenario.run_until(LEASE * 2, is_registered).unwrap();
    });
}

/// The recovered store would use the former set again, and an image from after its retirement would not fence it.
#[test]
fn recovery_with_a_set_of_earlier_slots_waits_for_an_attestation() {
    run_scenario(configure_spare_witnesses(3), |scenario| {
        let former_slots = scenario.get_state().leases.list_slots();
        scenario.give_slots_to_spares(3);
        let has_new_slots = |cluster: &Cluster| matches!(cluster.get_state().leases.get_slot_state(), SlotState::Fixed(slots) if *slots != former_slots);
        scenario.run_until(LEASE, has_new_slots).unwrap();
        scenario.wait(LEASE / 2);
        let disk = scenario.take_backup();
        scenario.lose_disks(disk);
        scenario.wait(LEASE * 4);
        assert!(matches!(scenario.get_suspension(), Some(Suspension::OpenSlots { .. })));
        assert!(scenario.fence_unlisted_witnesses());
        scenario.enforce_change("web", LEASE * 4);
    });
}

#[test]
fn recovery_after_the_replacement_of_machines_needs_no_operator() {
    run_scenario(Config::default(), |scenario| {
        scenario.list_dedicated_witnesses().for_each(|witness| scenario.move_witness(witness));
        scenario.wait(LEASE / 5);
        assert!(scenario.release_refused_slots());
        scenario.wait(LEASE * 3 / 2);
        let disk = scenario.take_backup();
        scenario.lose_disks(disk);
        scenario.enforce_change("web", LEASE * 4);
    });
}
