//! Floors, probation, changes of the lease, and the bound on clock rates.

use std::time::Duration;

use epochwall_lease::LeaseCommand;
use epochwall_simulation::cluster::{Cluster, Config, Exit, Fault, NodeId};
use epochwall_simulation::workload::{Edit, put_vm};
use epochwall_state::command::Command;
use epochwall_store_core::leader::{Condition, Liveness};

use crate::scenario::*;

fn is_on_probation(cluster: &Cluster, host: NodeId) -> bool {
    let state = cluster.get_state();
    state.leases.is_on_probation(state.find_host(cluster.get_identity(host).as_str()).unwrap())
}

/// Pauses the source, and returns how long a change then waits for it.
fn measure_stall(scenario: &mut Scenario, duration: Duration) -> Duration {
    let source = scenario.source;
    scenario.inject_for(Fault::Paused(source), duration);
    let revision = scenario.change_policy("web", Edit::Patch);
    let wait = scenario.wait_for(TIMEOUT, Condition::Acknowledged(revision));
    scenario.wait(duration + millis(200) - wait);
    wait
}

#[test]
fn host_that_meets_its_floor_keeps_its_session_and_its_traffic() {
    run_scenario(Config::default(), |scenario| {
        scenario.require_full_availability();
        let session_count = scenario.get_count("sessions");
        measure_stall(scenario, LEASE / 2);
        assert!(scenario.get_count("floor proposals") > 0);
        scenario.wait(LEASE * 2);
        assert_eq!(scenario.get_count("sessions"), session_count);
    });
}

#[test]
fn host_that_stalls_repeatedly_delays_changes_only_briefly_until_it_has_recovered() {
    run_scenario(Config::default(), |scenario| {
        let (source, third) = (scenario.source, scenario.third);
        scenario.require_availability(&[third]);
        let waits: Vec<_> = (0..14).map(|_| measure_stall(scenario, millis(1_000))).collect();
        assert!(waits[0] > millis(900) && waits[10..].iter().all(|&wait| wait < millis(300)), "{waits:?}");
        assert_eq!([source, third].map(|host| is_on_probation(scenario, host)), [true, false]);
        scenario.run_until(TIMEOUT * 2, |cluster| !is_on_probation(cluster, source)).unwrap();
    });
}

#[test]
fn fence_outlasts_the_lease_from_before_a_change_of_its_duration() {
    for lease in [LEASE / 10, LEASE * 2] {
        run_scenario(Config::default(), |scenario| {
            let (source, third) = (scenario.source, scenario.third);
            scenario.require_availability(&[third]);
            scenario.inject(Fault::Isolated(source));
            scenario.accept(Command::Lease(LeaseCommand::SetLease(lease)));
            scenario.enforce_change("web", LEASE + millis(500));
            scenario.repair_all();
            scenario.wait(LEASE * 2);
            scenario.inject(Fault::Isolated(source));
            scenario.enforce_change("web", lease + millis(500));
        });
    }
}

/// The clocks that a time daemon slews differ by this much, so the machines must not read them.
#[test]
fn oracle_notices_a_lease_that_is_measured_on_slewed_clocks() {
    let is_violated = |seed| {
        let mut scenario = Scenario::create(Config { clock_error_ppm: 83_000, ..Config::default() }, seed);
        let source = scenario.source;
        scenario.inject(Fault::Isolated(source));
        scenario.change_policy("web", Edit::Patch);
        scenario.run_for(LEASE * 2).is_err_and(|violation| violation.starts_with("P2") || violation.starts_with("P5"))
    };
    assert!((0..20).any(is_violated));
}

#[test]
fn witness_that_missed_a_shorter_lease_does_not_prolong_it() {
    for index in 0..3 {
        run_scenario(Config::default(), |scenario| {
            let (source, witness) = (scenario.source, scenario.list_witness_members()[index]);
            scenario.block_senders(0..3, witness);
            scenario.accept(Command::Lease(LeaseCommand::SetLease(LEASE / 10)));
            scenario.wait(LEASE * 2);
            scenario.inject(Fault::Isolated(source));
            scenario.enforce_change("web", millis(1_000));
        });
    }
}

#[test]
fn host_that_receives_its_floor_late_in_its_lease_still_gets_to_index_it() {
    run_scenario(Config::default(), |scenario| {
        let (source, relays) = (scenario.source, scenario.list_relays());
        scenario.require_full_availability();
        scenario.block_senders(relays, source);
        scenario.change_policy("web", Edit::Build);
        let is_late = |cluster: &Cluster| {
            cluster.find_agent(source).unwrap().get_lease_deadline() < cluster.read_clock(source) + LEASE / 5
        };
        scenario.run_until(LEASE, is_late).unwrap();
        scenario.repair_all();
        scenario.wait(LEASE);
    });
}

#[test]
fn host_that_still_renews_at_the_pace_of_a_longer_lease_is_not_silent() {
    run_scenario(Config { lease: LEASE * 4, ..Config::default() }, |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        scenario.accept(put_vm("moved", &[]));
        scenario.place("moved", source);
        scenario.wait_for_convergence();
        scenario.require_full_availability();
        scenario.accept(Command::Lease(LeaseCommand::SetLease(LEASE / 10)));
        scenario.inject(Fault::Blocked(source, target));
        scenario.place("moved", target);
        scenario.wait(LEASE * 2);
    });
}

#[test]
fn restarted_witnesses_make_no_renewing_host_silent_and_find_a_stopped_one_within_a_lease() {
    for has_relays in [true, false] {
        run_scenario(Config::default(), |scenario| {
            let (source, third) = (scenario.source, scenario.third);
            if !has_relays {
                let relays = scenario.list_relays();
                scenario.block_receivers(source, relays);
            }
            scenario.wait(LEASE * 3);
            let deadline = scenario.find_agent(source).unwrap().get_lease_deadline();
            let has_renewed = |cluster: &Cluster| cluster.find_agent(source).unwrap().get_lease_deadline() > deadline;
            scenario.run_until(LEASE, has_renewed).unwrap();
            scenario.inject(Fault::Paused(third));
            scenario.list_witness_members().into_iter().for_each(|witness| scenario.restart_node(witness, Exit::Crash));
            for _ in 0..(LEASE + millis(1_000)).as_millis() / 20 {
                scenario.wait(millis(20));
                assert_ne!(scenario.get_liveness(source), Some(Liveness::Silent));
            }
            assert_eq!(scenario.get_liveness(third), Some(Liveness::Silent));
        });
    }
}
