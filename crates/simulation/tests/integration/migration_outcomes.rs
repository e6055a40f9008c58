//! A migration that its hosts decide, without a call of the API.

use epochwall_protocol::Epoch;
use epochwall_simulation::cluster::{Config, Exit, NodeId};
use epochwall_simulation::workload::parse_id;
use epochwall_state::Decision;

use crate::scenario::*;

fn report_outcome(scenario: &mut Scenario, host: NodeId, epoch: Epoch, has_arrived: bool) {
    scenario.report_migration_outcome(host, &parse_id("vm"), epoch, has_arrived);
}

fn find_decision(scenario: &Scenario) -> Option<Decision> {
    scenario.get_state().vms["vm"].migration.as_ref()?.result.map(|(decision, _)| decision)
}

#[test]
fn arrival_that_the_target_reports_is_a_cutover() {
    for is_released in [false, true] {
        run_scenario(Config::default(), |scenario| {
            let (source, target) = (scenario.source, scenario.target);
            let epoch = scenario.stage(target);
            if is_released {
                scenario.release(source, epoch);
            }
            report_outcome(scenario, target, epoch, true);
            scenario.wait(millis(200));
            assert_eq!((find_decision(scenario), find_host(scenario, "vm")), (Some(Decision::Cutover), Some(target)));
        });
    }
}

#[test]
fn failure_that_either_host_reports_returns_a_released_vm() {
    for is_reported_by_source in [false, true] {
        run_scenario(Config::default(), |scenario| {
            let (source, target) = (scenario.source, scenario.target);
            let epoch = scenario.stage(target);
            scenario.release(source, epoch);
            scenario.wait_for_gate(millis(5), target);
            report_outcome(scenario, if is_reported_by_source { source } else { target }, epoch, false);
            scenario.wait(millis(200));
            assert_eq!((find_decision(scenario), find_host(scenario, "vm")), (Some(Decision::Abort), Some(source)));
        });
    }
}

#[test]
fn outcome_from_a_host_that_cannot_know_it_decides_nothing() {
    run_scenario(Config::default(), |scenario| {
        let (source, target, third) = (scenario.source, scenario.target, scenario.third);
        let epoch = scenario.stage(target);
        for (host, has_arrived) in [(third, false), (third, true), (source, true)] {
            report_outcome(scenario, host, epoch, has_arrived);
            scenario.wait(millis(200));
            assert_eq!((find_decision(scenario), find_host(scenario, "vm")), (None, Some(source)));
        }
        scenario.finish(epoch, Decision::Abort);
    });
}

#[test]
fn outcome_of_an_earlier_migration_leaves_the_next_one_undecided() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        let epoch = scenario.stage(target);
        report_outcome(scenario, source, epoch, false);
        scenario.wait(millis(200));
        let next_epoch = scenario.stage(target);
        scenario.wait(LEASE);
        assert_eq!(find_decision(scenario), None);
        report_outcome(scenario, target, next_epoch, true);
        scenario.wait(millis(200));
        assert_eq!(find_decision(scenario), Some(Decision::Cutover));
    });
}

#[test]
fn outcome_that_is_reported_during_a_store_outage_takes_effect_after_it() {
    run_scenario(Config::default(), |scenario| {
        let (source, target, relays) = (scenario.source, scenario.target, scenario.list_relays());
        let epoch = scenario.stage(target);
        scenario.stop_nodes(relays, Exit::Crash);
        scenario.release(source, epoch);
        report_outcome(scenario, source, epoch, false);
        scenario.wait(LEASE * 2);
        scenario.repair_all();
        scenario.wait_for_gate(TIMEOUT, source);
        assert_eq!(find_decision(scenario), Some(Decision::Abort));
    });
}

#[test]
fn arrival_cuts_over_a_migration_whose_source_was_recovered() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        let epoch = scenario.stage(target);
        scenario.restart_node(source, Exit::Crash);
        scenario.run_until(TIMEOUT, |cluster| cluster.get_state().vms["vm"].latest_epoch > epoch).unwrap();
        scenario.wait_for_gate(TIMEOUT, source);
        report_outcome(scenario, target, epoch, true);
        scenario.wait_for_gate(millis(500), target);
    });
}

#[test]
fn arrival_that_a_released_source_reports_is_a_cutover() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        let epoch = scenario.stage(target);
        scenario.release(source, epoch);
        report_outcome(scenario, source, epoch, true);
        scenario.wait(millis(200));
        assert_eq!((find_decision(scenario), find_host(scenario, "vm")), (Some(Decision::Cutover), Some(target)));
    });
}

#[test]
fn abort_is_overruled_only_by_both_hosts() {
    for is_source_first in [false, true] {
        run_scenario(Config::default(), |scenario| {
            let (source, target) = (scenario.source, scenario.target);
            let epoch = scenario.stage(target);
            scenario.finish(epoch, Decision::Abort);
            let [first, second] = if is_source_first { [source, target] } else { [target, source] };
            for (host, expected) in [(scenario.third, source), (first, source), (second, target)] {
                report_outcome(scenario, host, epoch, true);
                scenario.wait(millis(500));
                assert_eq!(find_host(scenario, "vm"), Some(expected));
            }
        });
    }
}

#[test]
fn placement_after_an_abort_is_not_overruled() {
    run_scenario(Config::default(), |scenario| {
        let (source, target, third) = (scenario.source, scenario.target, scenario.third);
        let epoch = scenario.stage(target);
        scenario.finish(epoch, Decision::Abort);
        scenario.place("vm", third);
        [source, target].into_iter().for_each(|host| report_outcome(scenario, host, epoch, true));
        scenario.wait(millis(500));
        assert_eq!(find_host(scenario, "vm"), Some(third));
    });
}
