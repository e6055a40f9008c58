//! A host whose table is late knows that.

use epochwall_agent_core::ORPHAN_RETENTION;
use epochwall_simulation::cluster::{Config, Exit, Fault};
use epochwall_state::Decision::Cutover;

use crate::scenario::*;

/// Stages `vm`, calls `during_staging`, and cuts over while the handoff is lost.
fn cut_over_without_handoff<T>(scenario: &mut Scenario, during_staging: impl FnOnce(&mut Scenario) -> T) -> T {
    let (source, target) = (scenario.source, scenario.target);
    let epoch = scenario.stage(target);
    scenario.inject(Fault::Blocked(source, target));
    let result = during_staging(scenario);
    scenario.finish(epoch, Cutover);
    scenario.wait_for_gate(LEASE, target);
    scenario.wait(millis(100));
    result
}

#[test]
fn table_of_a_source_that_was_fenced_while_staged_is_incomplete() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        let epoch = scenario.stage(target);
        scenario.inject(Fault::Stopped(source, Exit::PowerLoss));
        scenario.enforce_change("web", LEASE * 3);
        scenario.wait(LEASE);
        assert!(scenario.get_table_label(target, "vm").get_delivery_deadline().is_some());
        scenario.finish(epoch, Cutover);
        scenario.wait_for_gate(LEASE, target);
        assert!(scenario.get_table_label(target, "vm").get_delivery_deadline().is_some());
    });
}

#[test]
fn table_stays_incomplete_on_the_next_host_until_the_late_entries_follow() {
    for exit in [None, Some(Exit::Crash), Some(Exit::Upgrade)] {
        run_scenario(Config::default(), |scenario| {
            let (source, target, third) = (scenario.source, scenario.target, scenario.third);
            cut_over_without_handoff(scenario, |scenario| scenario.enforce_change("web", LEASE));
            scenario.migrate(target, third);
            exit.into_iter().for_each(|exit| scenario.restart_node(target, exit));
            scenario.wait(LEASE);
            assert!(scenario.get_table_label(third, "vm").get_delivery_deadline().is_some());
            scenario.repair_all();
            scenario.wait(millis(100));
            // A restart of the target loses the blocked handoff, and only the source's next process sends it again.
            scenario.restart_node(source, Exit::Upgrade);
            scenario.wait(LEASE);
            assert_eq!(scenario.get_table_label(third, "vm").get_delivery_deadline(), None);
            scenario.wait(ORPHAN_RETENTION);
            assert!([source, target].iter().all(|&host| !scenario.oracle.get_tables(host).contains_key("vm")));
        });
    }
}

#[test]
fn late_table_keeps_its_deadline_through_an_abort_of_the_next_migration() {
    run_scenario(Config::default(), |scenario| {
        let (target, third) = (scenario.target, scenario.third);
        cut_over_without_handoff(scenario, |_| ());
        let deadline = scenario.get_table_label(target, "vm").get_delivery_deadline().unwrap();
        assert!(deadline < epochwall_protocol::Time::MAX);
        let epoch = scenario.stage(third);
        scenario.finish(epoch, epochwall_state::Decision::Abort);
        scenario.wait(LEASE * 10);
        assert_eq!(scenario.get_table_label(target, "vm").get_delivery_deadline(), Some(deadline));
    });
}
