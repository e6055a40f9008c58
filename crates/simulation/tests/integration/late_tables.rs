//! A host whose table is late knows that, and the rule versions under which the missing connections may have opened.

use epochwall_agent_core::ORPHAN_RETENTION;
use epochwall_protocol::Revision;
use epochwall_simulation::cluster::{Config, Exit, Fault};
use epochwall_state::Decision::Cutover;

use crate::scenario::*;

/// Changes the rules of `vm`. Returns the version that this supersedes.
fn supersede_version(scenario: &mut Scenario) -> Revision {
    let (_, version) = scenario.get_gate("vm").unwrap();
    scenario.enforce_change("web", LEASE);
    version
}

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
fn late_table_gets_the_versions_from_before_and_after_the_cutover() {
    run_scenario(Config::default(), |scenario| {
        let expected = [cut_over_without_handoff(scenario, supersede_version), supersede_version(scenario)];
        assert_eq!(scenario.list_earlier_versions(scenario.target, "vm"), expected);
    });
}

#[test]
fn late_table_gets_the_latest_32_versions_of_a_long_staging() {
    run_scenario_once(Config::default(), 0, |scenario| {
        let versions =
            cut_over_without_handoff(scenario, |scenario| Vec::from_iter((0..40).map(|_| supersede_version(scenario))));
        assert_eq!(scenario.list_earlier_versions(scenario.target, "vm"), versions[8..]);
    });
}

#[test]
fn table_that_is_not_late_gets_no_earlier_version() {
    run_scenario_once(Config::default(), 0, |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        let epoch = scenario.stage(target);
        (0..40).for_each(|_| _ = supersede_version(scenario));
        scenario.finish(epoch, Cutover);
        scenario.wait_for_gate(LEASE, target);
        supersede_version(scenario);
        assert_eq!([source, target].map(|host| scenario.list_earlier_versions(host, "vm").len()), [0, 0]);
    });
}

#[test]
fn table_of_a_source_that_was_fenced_while_staged_is_incomplete() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        let epoch = scenario.stage(target);
        scenario.inject(Fault::Stopped(source, Exit::PowerLoss));
        scenario.enforce_change("web", LEASE * 3);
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
            cut_over_without_handoff(scenario, supersede_version);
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

#[test]
fn target_saves_each_version_from_the_staging_to_the_end_of_the_sources_grant() {
    run_scenario(Config::default(), |scenario| {
        let expected = [cut_over_without_handoff(scenario, supersede_version), supersede_version(scenario)];
        supersede_version(scenario);
        assert_eq!(scenario.list_saved_versions(scenario.target, "vm"), expected);
        assert!(scenario.list_saved_versions(scenario.source, "vm").is_empty());
    });
}

#[test]
fn abort_of_the_next_migration_adds_no_version_to_a_late_table() {
    run_scenario(Config::default(), |scenario| {
        let (target, third) = (scenario.target, scenario.third);
        let expected = [cut_over_without_handoff(scenario, supersede_version), supersede_version(scenario)];
        let epoch = scenario.stage(third);
        // The abort then removes the grant of `third` at once, so no other host can have forwarded.
        scenario.inject(Fault::Stopped(third, Exit::Shutdown));
        scenario.wait(millis(100));
        scenario.finish(epoch, epochwall_state::Decision::Abort);
        scenario.wait(millis(100));
        supersede_version(scenario);
        assert_eq!(scenario.list_earlier_versions(target, "vm"), expected);
        assert_eq!(scenario.list_saved_versions(target, "vm"), expected);
    });
}
