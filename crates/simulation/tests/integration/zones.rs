//! The failure and the isolation of a whole zone, with the default witnesses and with each zone's own.

use std::collections::BTreeSet;
use std::time::Duration;

use epochwall_lease::{BACKLOG_TIMEOUT, LeaseCommand};
use epochwall_protocol::Revision;
use epochwall_protocol::messages::{SetKind, SetStatus};
use epochwall_simulation::cluster::{Cluster, Config, Exit, Fault, NodeId};
use epochwall_simulation::random_run::{Summary, run_zone_seed};
use epochwall_simulation::workload::{Edit, parse_id, put_vm};
use epochwall_state::command::{Command, Refusal};
use epochwall_state::{TransactionWrite, ZoneBacklog};
use epochwall_store_core::leader::Condition;

use crate::scenario::*;

/// That of the scenario's `source`. `target` and `third` are in the other two.
const ZONE: usize = 0;

fn configure_zones() -> Config {
    Config { zone_count: 3, relay_count: 6, host_count: 6, ..Config::default() }
}

fn configure_zone_witnesses() -> Config {
    Config { has_zone_witnesses: true, witness_count: 9, ..configure_zones() }
}

fn list_other_hosts(cluster: &Cluster) -> Vec<NodeId> {
    cluster.list_hosts().filter(|&host| cluster.find_zone(host) != Some(ZONE)).collect()
}

fn elect_leader(scenario: &mut Scenario, zone: usize) {
    scenario.elect_leader(zone);
    scenario.wait(LEASE);
}

/// Returns the partition once the log records it.
fn isolate_zone(scenario: &mut Scenario, zone: usize) -> Fault {
    let partition = scenario.create_zone_partition(zone);
    scenario.inject(partition);
    let is_isolated = |cluster: &Cluster| cluster.find_zone_backlog(zone).is_some_and(ZoneBacklog::is_isolated);
    scenario.run_until(LEASE * 3 / 5, is_isolated).unwrap();
    partition
}

#[track_caller]
fn expect_blocked(scenario: &mut Scenario, revision: Revision, expected_zones: &[&str]) {
    scenario.run_until(millis(200), |cluster| cluster.is_reported_blocked(revision)).unwrap();
    let status = scenario.get_change_status(revision).unwrap();
    assert_eq!(status.blocked_zones, expected_zones);
    assert!(status.awaited_hosts.is_empty(), "{status:?}");
}

#[test]
fn loss_of_the_leaders_zone_costs_other_changes_the_election_and_its_own_one_lease() {
    for exit in [Exit::Crash, Exit::PowerLoss] {
        run_scenario(configure_zones(), |scenario| {
            scenario.populate_hosts();
            elect_leader(scenario, ZONE);
            let (hosts, nodes) = (list_other_hosts(scenario), scenario.list_zone_nodes(ZONE));
            scenario.require_availability(&hosts);
            scenario.stop_nodes(nodes, exit);
            scenario.run_until(TIMEOUT, |cluster| cluster.get_leader().is_some()).unwrap();
            let (deadline, revision) = (scenario.get_time() + LEASE, scenario.change_policy("shared", Edit::Patch));
            while !scenario.is_resolved(&Condition::Acknowledged(revision)) {
                assert!(scenario.get_time() < deadline + millis(300), "the change has waited for over one lease");
                scenario.enforce_change("db", millis(150));
                scenario.wait(millis(50));
            }
            scenario.enforce_change("shared", millis(150));
            scenario.repair_all();
            scenario.run_until_converged(LEASE * 2).unwrap();
        });
    }
}

#[test]
fn zone_that_is_cut_off_for_ten_minutes_keeps_forwarding_and_blocks_only_its_changes() {
    for leader_zone in 0..2 {
        run_scenario_once(configure_zone_witnesses(), leader_zone as u64, |scenario| {
            let (source, target) = (scenario.source, scenario.target);
            scenario.populate_hosts();
            elect_leader(scenario, leader_zone);
            scenario.require_full_availability();
            isolate_zone(scenario, ZONE);
            let epoch = scenario.place("vm", target).epoch.unwrap();
            let (start, session_count) = (scenario.get_time(), scenario.get_count("sessions"));
            while scenario.get_time() < start + Duration::from_secs(600) {
                let revision = scenario.change_policy("shared", Edit::Patch);
                expect_blocked(scenario, revision, &["zone-0"]);
                scenario.enforce_change("db", millis(50));
                scenario.wait(millis(1_000));
                assert_eq!(find_host(scenario, "vm"), Some(source));
                assert_eq!(scenario.get_state().unacknowledged.len(), 0);
            }
            let backlog = scenario.find_zone_backlog(ZONE).unwrap();
            assert!(backlog.change_count > 500 && backlog.count_rows() < 60, "{backlog:?}");
            scenario.repair_all();
            scenario.run_until_converged(LEASE * 2).unwrap();
            assert_eq!((find_host(scenario, "vm"), scenario.get_gate("vm").unwrap().0), (Some(target), epoch));
            assert_eq!(scenario.get_count("sessions"), session_count);
        });
    }
}

#[test]
fn change_from_before_the_isolation_is_blocked_and_raises_no_floor() {
    // With one relay in each zone, a host's other relay keeps answering the leader.
    run_scenario(Config { relay_count: 3, ..configure_zone_witnesses() }, |scenario| {
        scenario.populate_hosts();
        elect_leader(scenario, 1);
        scenario.require_full_availability();
        let (partition, floor_count) = (scenario.create_zone_partition(ZONE), scenario.get_count("floor proposals"));
        scenario.inject(partition);
        let revision = scenario.change_policy("shared", Edit::Patch);
        scenario.run_until(millis(2_000), |cluster| cluster.is_reported_blocked(revision)).unwrap();
        scenario.wait(LEASE * 3);
        assert_eq!((scenario.get_count("floor proposals"), scenario.get_count("zone rejoins")), (floor_count, 0));
    });
}

#[test]
fn silent_host_of_another_zone_is_fenced_without_the_isolated_one() {
    run_scenario(configure_zone_witnesses(), |scenario| {
        let third = scenario.third;
        elect_leader(scenario, 1);
        isolate_zone(scenario, ZONE);
        // The store nodes' witnesses have then never renewed the host, so they alone would end its fence at once.
        scenario.wait(LEASE * 2);
        scenario.inject(Fault::Isolated(third));
        scenario.enforce_change("db", LEASE + millis(500));
    });
}

#[test]
fn host_that_reaches_only_the_witnesses_of_other_zones_has_no_lease() {
    run_scenario(configure_zone_witnesses(), |scenario| {
        let source = scenario.source;
        let nodes = [scenario.list_zone_witnesses(1), vec![source]].concat();
        scenario.inject(Fault::Partitioned(build_mask(nodes)));
        scenario.enforce_change("web", LEASE + millis(500));
        scenario.wait(LEASE);
        assert_eq!(find_host(scenario, "vm"), None);
    });
}

#[test]
fn change_that_depends_on_a_blocked_one_is_blocked_by_each_of_its_zones() {
    run_scenario(Config { store_count: 1, ..configure_zone_witnesses() }, |scenario| {
        for (vm, host) in [("first", scenario.target), ("second", scenario.third)] {
            scenario.accept(put_vm(vm, &["db"]));
            scenario.place(vm, host);
        }
        scenario.wait_for_convergence();
        let partitions = [1, 2].map(|zone| isolate_zone(scenario, zone));
        for vm in ["first", "second", "bystander"] {
            scenario.accept(put_vm(vm, &[]));
        }
        scenario.wait(millis(1_000));
        assert_eq!(scenario.get_state().unacknowledged.len(), 0);
        // No host holds the policy any more, and both zones still apply it.
        let edit = scenario.change_policy("db", Edit::Patch);
        expect_blocked(scenario, edit, &["zone-1", "zone-2"]);
        let deletions = [(); 2].map(|()| scenario.accept(Command::DeletePolicy { id: parse_id("db") }).revision);
        deletions.into_iter().for_each(|revision| expect_blocked(scenario, revision, &["zone-1", "zone-2"]));
        let write = TransactionWrite { command: Command::DeletePolicy { id: parse_id("db") }, expected_version: None };
        let transaction = scenario.accept(Command::Transact(vec![write])).revision;
        expect_blocked(scenario, transaction, &["zone-1", "zone-2"]);
        let deletions = [(); 2].map(|()| scenario.accept(Command::DeleteVm { id: parse_id("first") }).revision);
        deletions.into_iter().for_each(|revision| expect_blocked(scenario, revision, &["zone-1"]));
        scenario.repair(partitions[0]);
        scenario.wait_for(TIMEOUT, Condition::Acknowledged(deletions[1]));
        expect_blocked(scenario, edit, &["zone-2"]);
    });
}

#[test]
fn placement_and_staging_in_an_isolated_zone_are_refused() {
    run_scenario(configure_zone_witnesses(), |scenario| {
        isolate_zone(scenario, ZONE);
        let [source, target] = [scenario.source, scenario.target].map(|host| scenario.get_identity(host).clone());
        let (id, expected_epoch) = (parse_id("bystander"), scenario.get_state().vms["bystander"].latest_epoch);
        for command in [
            Command::PlaceVm { id: id.clone(), host: source.clone(), expected_epoch },
            Command::PrepareMigration { id, target: source.clone() },
            Command::PrepareMigration { id: parse_id("vm"), target },
        ] {
            let expected = Refusal::ZoneIsolated { host: source.clone(), zone: "zone-0".into() };
            assert_eq!(scenario.execute(command, TIMEOUT).unwrap(), Err(expected));
        }
    });
}

#[test]
fn returning_zone_gets_no_floor_while_it_catches_up() {
    run_scenario(configure_zone_witnesses(), |scenario| {
        let source = scenario.source;
        scenario.require_full_availability();
        let partition = isolate_zone(scenario, ZONE);
        let revision = scenario.change_policy("web", Edit::Build);
        // The host first waits for a relay and then for its index, each for over two leases.
        let relays = scenario.list_relays();
        relays.for_each(|relay| scenario.inject_for(Fault::Blocked(relay, source), LEASE * 2 + millis(500)));
        scenario.inject_for(Fault::StalledBuilds(source), LEASE * 5);
        scenario.repair(partition);
        scenario.wait(LEASE * 5 - millis(100));
        assert!(!scenario.is_resolved(&Condition::Acknowledged(revision)));
        scenario.wait_for(LEASE, Condition::Acknowledged(revision));
    });
}

#[test]
fn host_that_does_not_catch_up_is_fenced_once_its_zone_has_stopped_advancing() {
    run_scenario(configure_zone_witnesses(), |scenario| {
        let (source, relays) = (scenario.source, scenario.list_relays());
        let partition = isolate_zone(scenario, ZONE);
        let revision = scenario.change_policy("web", Edit::Patch);
        scenario.block_senders(relays, source);
        scenario.repair(partition);
        scenario.wait_for(BACKLOG_TIMEOUT + LEASE * 3, Condition::Acknowledged(revision));
    });
}

#[test]
fn second_isolation_voids_the_rejoin() {
    run_scenario(configure_zone_witnesses(), |scenario| {
        let (source, relays) = (scenario.source, scenario.list_relays());
        scenario.require_full_availability();
        let partition = isolate_zone(scenario, ZONE);
        let revision = scenario.change_policy("web", Edit::Patch);
        scenario.block_senders(relays, source);
        scenario.repair(partition);
        scenario.wait_for_event(TIMEOUT, "zone rejoins");
        isolate_zone(scenario, ZONE);
        scenario.wait(LEASE * 2);
        expect_blocked(scenario, revision, &["zone-0"]);
    });
}

#[test]
fn zone_without_its_witnesses_blocks_nothing_while_its_hosts_are_reachable() {
    run_scenario(configure_zone_witnesses(), |scenario| {
        let witnesses = scenario.list_zone_witnesses(ZONE);
        scenario.populate_hosts();
        scenario.require_full_availability();
        scenario.stop_nodes(witnesses, Exit::PowerLoss);
        scenario.wait(LEASE * 3);
        scenario.enforce_change("shared", millis(50));
        assert_eq!(scenario.get_count("zone isolations"), 0);
        scenario.require_availability(&[]);
        let partition = isolate_zone(scenario, ZONE);
        let revision = scenario.change_policy("shared", Edit::Patch);
        scenario.repair(partition);
        scenario.wait_for(LEASE * 2, Condition::Acknowledged(revision));
    });
}

#[test]
fn fence_ends_the_zones_sessions_and_its_witnesses_renew_none_of_them_again() {
    run_scenario(Config { max_lease: LEASE * 2, ..configure_zone_witnesses() }, |scenario| {
        let (source, target, hosts) = (scenario.source, scenario.target, list_other_hosts(scenario));
        elect_leader(scenario, 1);
        scenario.require_availability(&hosts);
        let partition = isolate_zone(scenario, ZONE);
        let revision = scenario.change_policy("shared", Edit::Patch);
        scenario.place("vm", target);
        let witnesses = scenario.list_zone_witnesses(ZONE);
        witnesses[1..].iter().for_each(|&witness| scenario.restart_node(witness, Exit::Crash));
        let fence = scenario.create_zone_fence(ZONE);
        scenario.accept(fence.clone());
        let state = scenario.get_state();
        let host = state.find_host("host-0").unwrap();
        assert!(state.leases.get_floor(host).bars_session(state.get_session_id(host).unwrap()));
        // The witnesses register again, and the host still reaches nothing but them.
        scenario.block_senders(0..witnesses[0], source);
        scenario.repair(partition);
        scenario.wait_for(LEASE * 3, Condition::Acknowledged(revision));
        scenario.wait_for_gate(LEASE, target);
        scenario.wait(LEASE * 2);
        assert_eq!(scenario.execute(fence, TIMEOUT).unwrap(), Err(Refusal::ZoneRegistrationMismatch("zone-0".into())));
    });
}

#[test]
fn fence_of_a_zone_that_stays_cut_off_waits_the_maximum_lease() {
    run_scenario(Config { max_lease: LEASE * 2, ..configure_zone_witnesses() }, |scenario| {
        isolate_zone(scenario, ZONE);
        let (revision, witnesses) = (scenario.change_policy("shared", Edit::Patch), scenario.list_zone_witnesses(ZONE));
        scenario.stop_nodes(witnesses, Exit::Crash);
        let fence = scenario.create_zone_fence(ZONE);
        scenario.accept(fence);
        assert!(scenario.wait_for(LEASE * 2 + millis(1_000), Condition::Acknowledged(revision)) > LEASE * 2);
        scenario.enforce_change("shared", millis(50));
    });
}

#[test]
fn replaced_set_stays_while_an_isolated_zone_lacks_its_successor() {
    run_scenario(configure_zone_witnesses(), |scenario| {
        isolate_zone(scenario, ZONE);
        scenario.wait(LEASE);
        let leases = &scenario.get_state().leases;
        let (id, members) = (leases.get_revision(), leases.get_current_members(SetKind::Store)[1..].to_vec());
        scenario.accept(Command::Lease(LeaseCommand::InstallSet { id, kind: SetKind::Store, members }));
        scenario.wait(LEASE * 4);
        let sets = scenario.get_state().leases.list_sets();
        assert!(sets.iter().any(|set| set.id < id && matches!(set.status, SetStatus::Replaced { .. })), "{sets:?}");
    });
}

/// Spares the zone's store node, because an election after a power loss needs every voter.
fn create_partition_without_store(cluster: &Cluster) -> Fault {
    Fault::Partitioned(build_mask(cluster.list_zone_nodes(2).into_iter().skip(1)))
}

#[test]
fn recovery_waits_for_every_zone_although_the_log_lists_no_set() {
    for seed in 0..3 {
        let mut cluster = Cluster::new(configure_zone_witnesses(), seed);
        cluster.run_until(LEASE, |cluster| cluster.get_state().revision > Revision::ZERO).unwrap();
        let image = cluster.take_backup();
        cluster.run_for(LEASE).unwrap();
        // Only the zone that is cut off has seen the lost entries.
        cluster.inject(create_partition_without_store(&cluster));
        let nodes = [0, 1].map(|zone| cluster.list_zone_nodes(zone)).concat();
        nodes.iter().for_each(|&node| cluster.inject(Fault::Stopped(node, Exit::PowerLoss)));
        cluster.lose_disks(image);
        cluster.run_for(LEASE * 4).unwrap();
        let sets = Vec::from_iter(cluster.get_state().leases.list_sets().iter().filter(|set| set.is_announced()));
        assert_eq!(BTreeSet::from_iter(sets.iter().map(|set| set.id)).len(), 3, "{sets:?}");
        assert_eq!(cluster.get_state().leases.list_zone_sets("zone-2").count(), 1);
        assert!(!cluster.is_log_verified());
    }
}

#[test]
fn recovery_does_not_end_while_a_zone_is_cut_off() {
    run_scenario(configure_zone_witnesses(), |scenario| {
        let partition = create_partition_without_store(scenario);
        scenario.inject(partition);
        scenario.wait_for_event(TIMEOUT, "zone isolations");
        let image = scenario.take_backup();
        scenario.lose_disks(image);
        scenario.wait(LEASE * 6);
        assert!(scenario.get_leader().is_some() && !scenario.is_log_verified());
        scenario.repair(partition);
        scenario.run_until(LEASE * 4, Cluster::is_log_verified).unwrap();
    });
}

#[test]
fn random_runs_with_zones_keep_every_promise_and_recover() {
    let mut total = Summary::default();
    for seed in 0..150 {
        total.add(run_zone_seed(seed, false).unwrap_or_else(|violation| panic!("seed {seed}: {violation}")));
    }
    for path in ["blocked changes", "zone fences", "zone isolations", "zone rejoins"] {
        assert!(total.counts.get(path).is_some_and(|&count| count >= 20), "too few {path}: {total:?}");
    }
}
