//! Failures of the store, the relays and the witnesses.

use std::time::Duration;

use epochwall_protocol::Epoch;
use epochwall_simulation::cluster::{Config, Exit, Fault};
use epochwall_simulation::workload::{Edit, put_vm};
use epochwall_state::Decision;
use epochwall_store_core::leader::Condition;

use crate::scenario::*;

#[test]
fn more_hosts_than_a_relay_admits_at_once_all_return() {
    run_scenario_once(Config { host_count: 28, relay_count: 1, ..Config::default() }, 0, |scenario| {
        scenario.populate_hosts();
        let hosts = scenario.list_hosts();
        scenario.stop_nodes(hosts, Exit::PowerLoss);
        scenario.enforce_change("shared", LEASE * 3);
        scenario.repair_all();
        scenario.wait_for_convergence();
    });
}

#[test]
fn traffic_survives_ten_minutes_without_the_store_the_relays_and_one_witness() {
    for (witness_count, exit) in [(3, Exit::Crash), (3, Exit::PowerLoss), (5, Exit::PowerLoss)] {
        run_scenario_once(Config { witness_count, ..Config::default() }, witness_count as u64, |scenario| {
            let (source, target, third) = (scenario.source, scenario.target, scenario.third);
            scenario.require_availability(&[source, target, third]);
            let epoch = scenario.stage(target);
            let names = ["sessions", "policy fetches", "expiries"];
            let before = names.map(|name| scenario.get_count(name));
            scenario.list_stores().for_each(|store| scenario.inject(Fault::Stopped(store, exit)));
            scenario.wait(Duration::from_secs(200));
            let (relays, witness) = (scenario.list_dedicated_relays(), scenario.list_witness_members()[0]);
            scenario.stop_nodes(relays.chain([witness]), exit);
            scenario.wait(Duration::from_secs(200));
            scenario.release(source, epoch);
            scenario.wait_for_gate(millis(2), target);
            scenario.wait(Duration::from_secs(200));
            scenario.list_stores().for_each(|store| scenario.repair(Fault::Stopped(store, exit)));
            scenario.wait(LEASE);
            scenario.enforce_change("shared", millis(50));
            scenario.finish(epoch, Decision::Cutover);
            scenario.wait(LEASE * 4);
            assert_eq!(names.map(|name| scenario.get_count(name)), before);
        });
    }
}

#[test]
fn without_witnesses_traffic_stops_within_a_lease_and_resumes_in_the_same_session() {
    run_scenario(Config { witness_count: 0, ..Config::default() }, |scenario| {
        let (source, session_count) = (scenario.source, scenario.get_count("sessions"));
        scenario.list_stores().for_each(|store| scenario.inject(Fault::Stopped(store, Exit::Crash)));
        scenario.wait(LEASE + millis(30));
        assert_eq!(scenario.get_gate("vm"), None);
        scenario.wait(LEASE * 10);
        scenario.repair_all();
        scenario.wait_for_gate(millis(2_000), source);
        assert_eq!(scenario.get_count("sessions"), session_count);
    });
}

#[test]
fn traffic_survives_the_loss_of_every_dedicated_relay() {
    run_scenario(Config::default(), |scenario| {
        scenario.require_full_availability();
        scenario.list_dedicated_relays().for_each(|relay| scenario.inject(Fault::Stopped(relay, Exit::Crash)));
        scenario.enforce_change("shared", millis(500));
        scenario.wait(LEASE * 4);
    });
}

#[test]
fn changes_resume_soon_after_the_leader_or_a_relay_fails() {
    for fault in [|node| Fault::Stopped(node, Exit::Crash), Fault::Paused, Fault::Isolated] {
        run_scenario(Config::default(), |scenario| {
            scenario.require_full_availability();
            let relay = scenario.find_primary_relay(scenario.source).unwrap();
            scenario.inject(fault(relay));
            scenario.enforce_change("web", millis(500));
            scenario.repair_all();
            scenario.wait(LEASE * 2);
            let leader = scenario.get_leader().unwrap();
            scenario.inject(fault(leader));
            scenario.enforce_change("web", millis(1_000));
            scenario.wait(LEASE * 2);
        });
    }
}

#[test]
fn host_that_loses_its_relay_reports_through_another() {
    run_scenario(Config::default(), |scenario| {
        let source = scenario.source;
        scenario.require_availability(&[source]);
        let relay = scenario.find_primary_relay(source).unwrap();
        scenario.inject(Fault::Blocked(source, relay));
        scenario.wait(LEASE * 4);
        scenario.enforce_change("web", millis(2_000));
    });
}

#[test]
fn dead_witness_is_replaced_and_the_new_set_renews() {
    run_scenario(configure_spare_witnesses(2), |scenario| {
        scenario.require_full_availability();
        for witness in scenario.list_witness_members().into_iter().take(2) {
            scenario.inject(Fault::Stopped(witness, Exit::PowerLoss));
            let members = scenario.list_witness_members().into_iter().filter(|&member| member != witness);
            scenario.change_slots(members.chain([witness + 3]));
            scenario.wait(LEASE * 3);
            assert!(!scenario.list_witness_members().contains(&witness));
        }
        scenario.list_stores().for_each(|store| scenario.inject(Fault::Stopped(store, Exit::Crash)));
        scenario.wait(LEASE * 4);
    });
}

#[test]
fn change_blocked_by_witnesses_names_them_and_the_operator_can_force_it() {
    run_scenario(Config::default(), |scenario| {
        let source = scenario.source;
        let witnesses = scenario.list_witness_members();
        let nodes = [source, witnesses[0], witnesses[1]];
        scenario.inject(Fault::Partitioned(build_mask(nodes)));
        let revision = scenario.change_policy("web", Edit::Patch);
        scenario.wait(LEASE * 6);
        assert_eq!(find_host(scenario, "vm"), Some(source));
        let awaited_hosts = scenario.get_change_status(revision).unwrap().awaited_hosts;
        let names: Vec<_> =
            awaited_hosts.iter().flat_map(|host| [&host.id].into_iter().chain(&host.blocking_witnesses)).collect();
        assert_eq!(names, nodes.map(|node| scenario.get_identity(node)));
        scenario.inject(Fault::Stopped(source, Exit::PowerLoss));
        scenario.force_expiry(source);
        scenario.wait_for(LEASE + millis(500), Condition::Acknowledged(revision));
    });
}

#[test]
fn restore_fences_a_host_that_still_holds_a_later_epoch() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        let backup = scenario.take_backup();
        scenario.migrate(source, target);
        let revision = scenario.enforce_change("web", TIMEOUT);
        scenario.restore_with_attestation(backup);
        scenario.wait_for_gate(TIMEOUT, source);
        assert!(
            scenario.get_gate("vm").is_some_and(
                |(epoch, version)| epoch.min(Epoch::from_revision(version)) > Epoch::from_revision(revision)
            )
        );
    });
}

/// The relays notice their dead links only after a timeout, which here is as long as the lease.
#[test]
fn hosts_on_witness_leases_are_not_expired_while_their_relays_reconnect() {
    run_scenario(Config { lease: Duration::from_secs(2), ..Config::default() }, |scenario| {
        scenario.require_full_availability();
        scenario.list_stores().for_each(|store| scenario.restart_node(store, Exit::PowerLoss));
        scenario.elect_leader(0);
        scenario.enforce_change("shared", LEASE);
    });
}

#[test]
fn rules_from_an_earlier_history_are_ignored() {
    run_scenario(Config::default(), |scenario| {
        let (source, backup) = (scenario.source, scenario.take_backup());
        scenario.change_policy("web", Edit::Fetch);
        scenario.wait_for_convergence();
        let message_count = scenario.count_replayable_messages();
        scenario.restore_with_attestation(backup);
        scenario.wait(TIMEOUT);
        scenario.replay_messages(message_count);
        scenario.accept(put_vm("new", &["web"]));
        scenario.place("new", source);
        scenario.wait(millis(100));
        assert_eq!(find_host(scenario, "new"), Some(source));
    });
}

#[test]
fn open_gate_survives_a_relay_that_fails_before_it_answers_a_fetch() {
    run_scenario(Config { build_duration: millis(300), ..Config::default() }, |scenario| {
        let source = scenario.source;
        scenario.require_availability(&[source]);
        let phase = scenario.generate_duration(LEASE / 5);
        scenario.wait(phase);
        let relay = scenario.find_primary_relay(source).unwrap();
        scenario.inject(Fault::Blocked(source, relay));
        let revision = scenario.change_policy("web", Edit::Fetch);
        scenario.wait_for(LEASE / 2, Condition::Acknowledged(revision));
    });
}

#[test]
fn traffic_survives_a_store_outage_before_a_new_witness_set_has_its_tables() {
    run_scenario(Config { host_count: 24, ..configure_spare_witnesses(1) }, |scenario| {
        scenario.require_full_availability();
        scenario.populate_hosts();
        let (old_members, phase) = (scenario.list_witness_members(), scenario.generate_duration(LEASE / 5));
        scenario.wait(phase);
        scenario.inject(Fault::Stopped(old_members[0], Exit::Crash));
        scenario.give_slots_to_spares(1);
        scenario.wait_for_event(TIMEOUT, "witness installations");
        for witness in scenario.list_dedicated_witnesses() {
            scenario.block_senders(0..3, witness);
        }
        scenario.wait(millis(150));
        assert_ne!(scenario.list_witness_members(), old_members);
        scenario.stop_nodes(0..3, Exit::Crash);
        scenario.wait(LEASE * 2);
    });
}

#[test]
fn fleet_that_the_store_nodes_cannot_serve_keeps_its_leases_while_every_relay_is_down() {
    run_scenario(Config { embedded_relay_capacity: 0, ..Config::default() }, |scenario| {
        scenario.require_full_availability();
        scenario.populate_hosts();
        for relay in scenario.list_dedicated_relays() {
            scenario.inject_for(Fault::Stopped(relay, Exit::Crash), LEASE * 3);
        }
        scenario.enforce_change("shared", LEASE * 4);
        scenario.wait(LEASE * 2);
    });
}

#[test]
fn host_that_is_below_its_floor_when_every_relay_fails_turns_to_an_unlisted_store_node() {
    let config = Config { host_count: 4, embedded_relay_capacity: 1, has_store_seeds: false, ..Config::default() };
    run_scenario(config, |scenario| {
        scenario.require_full_availability();
        scenario.wait(LEASE);
        let (source, relays) = (scenario.source, scenario.list_dedicated_relays());
        scenario.block_senders(relays.clone(), source);
        scenario.change_policy("web", Edit::Patch);
        scenario.wait_for_event(LEASE / 2, "floor proposals");
        relays.for_each(|relay| scenario.inject_for(Fault::Stopped(relay, Exit::Crash), LEASE * 3));
        scenario.wait(LEASE * 3);
        scenario.repair_all();
    });
}

#[test]
fn hosts_on_witness_leases_keep_their_sessions_when_the_store_is_cut_off_as_a_whole() {
    for outage in [LEASE, LEASE * 2, LEASE * 8] {
        run_scenario(Config::default(), |scenario| {
            scenario.require_full_availability();
            scenario.populate_hosts();
            scenario.inject_for(Fault::Partitioned(0b111), outage);
            scenario.enforce_change("shared", outage + LEASE);
            scenario.wait(LEASE * 2);
        });
    }
}

#[test]
fn agent_finds_its_seed_relays_when_every_listed_node_falls_silent() {
    run_scenario(Config::default(), |scenario| {
        let (source, relays) = (scenario.source, scenario.list_dedicated_relays());
        scenario.require_full_availability();
        scenario.stop_nodes(relays.clone(), Exit::Crash);
        scenario.wait(LEASE * 2);
        assert!(scenario.list_stores().contains(&scenario.find_primary_relay(source).unwrap()));
        scenario.block_senders(0..3, source);
        relays.for_each(|relay| scenario.repair(Fault::Stopped(relay, Exit::Crash)));
        scenario.enforce_change("web", LEASE);
        scenario.wait(LEASE * 2);
    });
}

/// The host knows of a change whose rules no remaining relay has. Nothing waits for it, so closing would only drop traffic.
#[test]
fn open_gate_waits_for_its_new_rules_while_no_relay_can_deliver_them() {
    run_scenario(Config::default(), |scenario| {
        let source = scenario.source;
        scenario.require_availability(&[source]);
        let (primary, gate) = (scenario.find_primary_relay(source).unwrap(), scenario.get_gate("vm"));
        scenario.inject(Fault::Blocked(source, primary));
        let fetch_count = scenario.get_count("policy fetches");
        scenario.change_policy("web", Edit::Fetch);
        scenario.run_until(millis(100), |cluster| cluster.get_count("policy fetches") > fetch_count).unwrap();
        scenario.list_stores().chain([primary]).for_each(|node| scenario.inject(Fault::Stopped(node, Exit::Crash)));
        scenario.wait(LEASE * 4);
        assert_eq!(scenario.get_gate("vm"), gate);
    });
}

#[test]
fn agent_returns_to_its_best_relay_after_a_search_settled_for_a_store_node() {
    run_scenario(Config::default(), |scenario| {
        let source = scenario.source;
        scenario.require_availability(&[source]);
        let best_relay = scenario.find_primary_relay(source);
        scenario.list_dedicated_relays().for_each(|relay| scenario.inject(Fault::Blocked(relay, source)));
        let stores = scenario.list_stores();
        scenario.run_until(TIMEOUT, |cluster| stores.contains(&cluster.find_primary_relay(source).unwrap())).unwrap();
        scenario.repair_all();
        scenario.run_until(LEASE * 2, |cluster| cluster.find_primary_relay(source) == best_relay).unwrap();
    });
}

#[test]
fn traffic_survives_while_every_relay_answers_later_than_the_ping_timeout() {
    run_scenario(Config::default(), |scenario| {
        scenario.require_full_availability();
        scenario.populate_hosts();
        (0..scenario.list_dedicated_relays().end).for_each(|relay| scenario.inject(Fault::SlowRelay(relay)));
        scenario.wait(LEASE * 4);
        scenario.repair_all();
        scenario.enforce_change("shared", LEASE);
        scenario.wait(LEASE);
    });
}
