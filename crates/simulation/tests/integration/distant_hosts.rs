//! A long round trip is no stall.

use epochwall_lease::LeaseCommand;
use epochwall_simulation::cluster::{Config, Exit, Fault};
use epochwall_simulation::workload::Edit;
use epochwall_state::command::Command;

use crate::scenario::*;

fn delay_source(scenario: &mut Scenario, delay_ms: u16) {
    let source = scenario.source;
    scenario.inject(Fault::Delayed(source, delay_ms));
    scenario.inject(Fault::DelayedDatagrams(source, delay_ms));
}

#[test]
fn distant_host_keeps_its_lease_and_stays_off_probation_under_continuous_changes() {
    for delay_ms in [100, 160, 250, 400] {
        run_scenario(Config::default(), |scenario| {
            scenario.require_full_availability();
            delay_source(scenario, delay_ms);
            scenario.wait(LEASE * 2);
            for _ in 0..40 {
                scenario.enforce_change("web", LEASE);
            }
            assert_eq!(scenario.get_state().leases.list_probation_hosts().count(), 0);
        });
    }
}

#[test]
fn host_that_becomes_distant_under_continuous_changes_keeps_its_lease() {
    run_scenario(Config::default(), |scenario| {
        scenario.require_full_availability();
        delay_source(scenario, 250);
        for _ in 0..40 {
            scenario.enforce_change("web", LEASE);
        }
        assert_eq!(scenario.get_state().leases.list_probation_hosts().count(), 0);
    });
}

#[test]
fn distant_host_on_probation_gets_a_lease_that_it_can_renew() {
    run_scenario(Config::default(), |scenario| {
        scenario.require_full_availability();
        delay_source(scenario, 250);
        scenario.wait(LEASE * 2);
        let source = scenario.source;
        let host = scenario.get_state().find_host(scenario.get_identity(source).as_str()).unwrap();
        scenario.accept(Command::Lease(LeaseCommand::SetProbation { host, lease: Some(millis(200)) }));
        for _ in 0..20 {
            scenario.enforce_change("web", LEASE);
        }
        assert!(scenario.find_agent(source).unwrap().get_lease_deadline() < scenario.read_clock(source) + LEASE / 2);
    });
}

#[test]
fn host_that_is_distant_only_from_its_relays_keeps_its_lease_under_continuous_changes() {
    for (delay_ms, is_sudden) in [160, 250, 400].into_iter().flat_map(|delay_ms| [(delay_ms, false), (delay_ms, true)])
    {
        run_scenario(Config::default(), |scenario| {
            scenario.require_full_availability();
            let source = scenario.source;
            scenario.inject(Fault::Delayed(source, delay_ms));
            if !is_sudden {
                scenario.wait(LEASE * 2);
            }
            for _ in 0..40 {
                scenario.enforce_change("web", LEASE);
            }
            // The delays before the first two samples can lead to probation, which ends once the round trip is known.
            assert_eq!(scenario.get_state().leases.list_probation_hosts().count(), 0, "{delay_ms} ms, {is_sudden}");
        });
    }
}

#[test]
fn takeovers_do_not_put_a_distant_host_on_probation() {
    for (delay_ms, is_near_witnesses) in [(160, false), (250, false), (160, true), (250, true)] {
        run_scenario(Config::default(), |scenario| {
            let source = scenario.source;
            scenario.inject(Fault::Delayed(source, delay_ms));
            scenario.inject(Fault::DelayedDatagrams(source, if is_near_witnesses { 0 } else { delay_ms }));
            scenario.wait(LEASE * 2);
            for _ in 0..8 {
                scenario.restart_node(source, Exit::Upgrade);
                for _ in 0..4 {
                    scenario.enforce_change("web", TIMEOUT);
                    let probation_count = scenario.get_state().leases.list_probation_hosts().count();
                    assert_eq!(probation_count, 0, "{delay_ms} ms, is_near_witnesses: {is_near_witnesses}");
                    assert!(scenario.find_agent(source).unwrap().has_lease(scenario.read_clock(source)));
                }
            }
        });
    }
}

#[test]
fn distant_host_that_keeps_stalling_goes_on_probation_and_stays_there() {
    run_scenario(Config::default(), |scenario| {
        let source = scenario.source;
        delay_source(scenario, 60);
        scenario.wait(LEASE * 2);
        for _ in 0..5 {
            scenario.inject(Fault::Paused(source));
            scenario.change_policy("web", Edit::Patch);
            scenario.wait(LEASE * 3 / 4);
            scenario.repair(Fault::Paused(source));
            scenario.wait(LEASE / 2);
        }
        scenario.wait(LEASE * 2);
        assert_eq!(scenario.get_state().leases.list_probation_hosts().count(), 1);
    });
}
