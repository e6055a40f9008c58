//! A long round trip is no stall.

use epochwall_protocol::command::Command;
use epochwall_protocol::lease::LeaseCommand;
use epochwall_simulation::cluster::{Config, Fault};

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
            // The delays before the first two samples can lead to probation, whose lease then lasts four round trips.
            assert!(is_sudden || scenario.get_state().leases.list_probation_hosts().count() == 0);
        });
    }
}
