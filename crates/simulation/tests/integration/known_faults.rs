//! Control-plane faults that have been reported in other systems.

use epochwall_simulation::cluster::{Config, Exit, Fault};
use epochwall_simulation::workload::{Edit, parse_id, put_vm};
use epochwall_state::Decision;
use epochwall_state::command::{Command, Refusal};
use epochwall_store_core::leader::Condition;
use rand::seq::SliceRandom;

use crate::scenario::*;

#[test]
fn new_vm_is_closed_until_its_rules_arrive() {
    for fault in [Fault::Isolated, Fault::StalledBuilds] {
        run_scenario(Config::default(), |scenario| {
            let target = scenario.target;
            scenario.inject(fault(target));
            scenario.accept(put_vm("new", &["web"]));
            let epoch = scenario.place("new", target).epoch.unwrap();
            scenario.wait(LEASE * 2);
            assert_eq!(scenario.get_gate("new"), None);
            assert!(!scenario.is_resolved(&Condition::Open { vm: parse_id("new"), epoch }));
        });
    }
}

#[test]
fn restarted_agent_never_forwards_under_a_revoked_rule() {
    for exit in [Exit::Crash, Exit::PowerLoss, Exit::Upgrade] {
        run_scenario(Config::default(), |scenario| {
            let source = scenario.source;
            scenario.inject(Fault::Stopped(source, exit));
            let revision = scenario.enforce_change("web", LEASE + millis(500));
            scenario.repair_all();
            scenario.wait_for_gate(millis(500), source);
            assert_eq!(scenario.get_gate("vm").unwrap().1, revision);
        });
    }
}

#[test]
fn slow_build_delays_the_acknowledgement_and_keeps_the_gate_open() {
    run_scenario(Config { build_duration: millis(500), ..Config::default() }, |scenario| {
        let source = scenario.source;
        scenario.require_availability(&[source]);
        let revision = scenario.change_policy("web", Edit::Build);
        assert!(scenario.wait_for(millis(600), Condition::Acknowledged(revision)) >= millis(500));
        assert_eq!(scenario.get_gate("vm").unwrap().1, revision);
    });
}

#[test]
fn constant_changes_starve_neither_a_migration_nor_an_acknowledgement() {
    for (edit, has_release) in [(Edit::Build, true), (Edit::Build, false), (Edit::Fetch, true), (Edit::Fetch, false)] {
        let config = Config { build_duration: millis(100), ..Config::default() };
        run_scenario(config, |scenario| {
            let (source, target) = (scenario.source, scenario.target);
            let change_until = |scenario: &mut Scenario, condition: Condition| {
                for _ in 0..40 {
                    if scenario.is_resolved(&condition) {
                        return;
                    }
                    scenario.change_policy("web", edit);
                    scenario.wait(millis(30));
                }
                panic!("{condition:?} starves under {edit:?} changes");
            };
            scenario.require_availability(&[source, target]);
            let (vm, epoch) = (parse_id("vm"), scenario.prepare(target));
            change_until(scenario, Condition::Staged { vm: vm.clone(), epoch });
            let revision = scenario.change_policy("web", edit);
            change_until(scenario, Condition::Acknowledged(revision));
            // A release waits up to 500 ms for the target's version.
            let try_release = |elapsed_ms: u64| {
                if elapsed_ms % 30 == 29 {
                    scenario.change_policy("web", edit);
                }
                scenario.wait(millis(1));
                scenario.release_vm(source, &vm, epoch).unwrap().is_ok()
            };
            assert!(!has_release || (0..500).any(try_release), "the release starves under {edit:?} changes");
            scenario.finish(epoch, Decision::Cutover);
            change_until(scenario, Condition::Open { vm, epoch });
        });
    }
}

#[test]
fn gate_stays_closed_while_one_staged_policy_is_missing() {
    run_scenario(Config::default(), |scenario| {
        let (source, third) = (scenario.source, scenario.third);
        scenario.inject(Fault::StalledBuilds(third));
        let epoch = scenario.prepare(third);
        scenario.wait(LEASE);
        assert!(!scenario.is_resolved(&Condition::Staged { vm: parse_id("vm"), epoch }));
        assert!(scenario.release_vm(source, &parse_id("vm"), epoch).unwrap().is_err());
        scenario.finish(epoch, Decision::Cutover);
        scenario.wait(LEASE);
        assert_eq!(scenario.get_gate("vm"), None);
    });
}

#[test]
fn competing_migrations_with_an_unreachable_source_open_one_host() {
    run_scenario(Config::default(), |scenario| {
        let (source, target, third) = (scenario.source, scenario.target, scenario.third);
        let epoch = scenario.stage(target);
        scenario.inject(Fault::Isolated(source));
        let second = Command::PrepareMigration { id: parse_id("vm"), target: scenario.get_identity(third).clone() };
        assert!(matches!(scenario.execute(second, TIMEOUT).unwrap(), Err(Refusal::MigrationInProgress { .. })));
        scenario.finish(epoch, Decision::Cutover);
        scenario.place("vm", third);
        scenario.release(source, epoch);
        scenario.wait(millis(1_000));
        scenario.repair_all();
        scenario.wait_for_gate(LEASE, third);
    });
}

#[test]
fn replaying_every_message_after_a_round_trip_changes_nothing() {
    run_scenario(Config::default(), |scenario| {
        let (source, target, third) = (scenario.source, scenario.target, scenario.third);
        scenario.require_availability(&[source, target, third]);
        scenario.migrate(source, target);
        scenario.migrate(target, source);
        let (gate, session_count) = (scenario.get_gate("vm"), scenario.get_count("sessions"));
        let mut indexes: Vec<_> = (0..scenario.count_replayable_messages()).collect();
        indexes.shuffle(&mut scenario.random);
        for index in indexes {
            scenario.replay_message(index);
            scenario.wait(millis(2));
            assert_eq!((find_host(scenario, "vm"), scenario.get_gate("vm")), (Some(source), gate));
        }
        assert_eq!(scenario.get_count("sessions"), session_count);
    });
}

#[test]
fn rule_revoked_between_staging_and_cutover_holds_on_a_lagging_target() {
    run_scenario(Config::default(), |scenario| {
        let target = scenario.target;
        let epoch = scenario.stage(target);
        let relays = scenario.list_relays();
        scenario.block_senders(relays, target);
        let revision = scenario.change_policy("web", Edit::Patch);
        scenario.wait(millis(100));
        assert!(!scenario.is_resolved(&Condition::Acknowledged(revision)));
        scenario.finish(epoch, Decision::Cutover);
        scenario.wait(millis(100));
        assert_eq!(scenario.get_gate("vm"), None);
        scenario.repair_all();
        scenario.wait_for_gate(millis(10), target);
        assert_eq!(scenario.get_gate("vm"), Some((epoch, revision)));
    });
}

#[test]
fn connections_survive_a_round_trip() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        let (first_epoch, _) = scenario.get_gate("vm").unwrap();
        scenario.migrate(source, target);
        scenario.migrate(target, source);
        let table = &scenario.oracle.get_tables(source)["vm"];
        assert!(table.contains(&first_epoch) && table.epochs.len() == 3, "{table:?}");
        assert!(!scenario.oracle.get_tables(target).contains_key("vm"));
    });
}

#[test]
fn resynchronization_misses_no_deletion() {
    for outage in [millis(2_000), LEASE * 2] {
        run_scenario(Config { effect_log_limit_bytes: 2_000, ..Config::default() }, |scenario| {
            let source = scenario.source;
            scenario.accept(put_vm("doomed", &["db"]));
            scenario.place("doomed", source);
            scenario.wait_for_convergence();
            let state_count = scenario.get_count("whole states");
            scenario.inject(Fault::Isolated(source));
            scenario.break_links(source, millis(1));
            scenario.accept(Command::DeleteVm { id: parse_id("doomed") });
            scenario.accept(put_vm("vm", &["shared"]));
            scenario.accept(Command::DeletePolicy { id: parse_id("web") });
            for round in 0..50 {
                if round == 40 {
                    scenario.wait(outage);
                    scenario.repair_all();
                }
                scenario.change_policy("shared", Edit::Patch);
            }
            scenario.wait_for_convergence();
            assert!(scenario.get_count("whole states") > state_count);
            assert_eq!(["shared", "web", "db"].map(|policy| scenario.has_policy(source, policy)), [true, false, false]);
            assert_eq!(scenario.find_agent(source).unwrap().list_vm_statuses(scenario.get_time()).count(), 1);
        });
    }
}

#[test]
fn restarting_the_leader_and_every_relay_drops_nothing_and_fetches_nothing() {
    run_scenario(Config { host_count: 12, ..Config::default() }, |scenario| {
        scenario.require_full_availability();
        scenario.populate_hosts();
        let names = ["sessions", "policy fetches", "agent connections"];
        let before = names.map(|name| scenario.get_count(name));
        scenario
            .list_dedicated_relays()
            .chain(scenario.get_leader())
            .for_each(|node| scenario.restart_node(node, Exit::Crash));
        scenario.enforce_change("shared", millis(1_000));
        scenario.wait(LEASE * 4);
        let after = names.map(|name| scenario.get_count(name));
        assert_eq!(after[..2], before[..2]);
        assert!(after[2] - before[2] <= 12 * 12, "{} connections", after[2] - before[2]);
    });
}

#[test]
fn leader_stalled_on_disk_stops_renewing_once_it_is_deposed() {
    run_scenario(
        Config { relay_count: 0, witness_count: 0, step_down_probability: 0.0, ..Config::default() },
        |scenario| {
            let (source, leader) = (scenario.source, scenario.get_leader().unwrap());
            scenario.inject(Fault::StalledDisk(leader));
            scenario.inject(Fault::Partitioned(1 << source | 1 << leader));
            scenario.enforce_change("web", LEASE + millis(1_200));
            scenario.wait(LEASE);
            assert_eq!(scenario.get_gate("vm"), None);
        },
    );
}
