//! A staged target tells its table which rule changes can have revoked a connection, and which ones it has missed.

use epochwall_policy::{ChangeSummary, PortBlocks};
use epochwall_protocol::Revision;
use epochwall_simulation::cluster::{Config, Exit, Fault};
use epochwall_simulation::workload::{add_rule, put_vm};
use epochwall_state::Decision::Cutover;

use crate::scenario::*;

fn get_summary(scenario: &Scenario) -> ChangeSummary {
    scenario.list_recorded_changes(scenario.target, "vm").last().expect("the target has recorded nothing").1
}

fn list_first_versions(scenario: &Scenario) -> Vec<Revision> {
    let changes = scenario.list_recorded_changes(scenario.target, "vm");
    changes.iter().filter_map(|(start, _)| start.map(|start| start.version)).collect()
}

#[test]
fn added_allow_rules_revoke_nothing_and_a_removed_one_does() {
    run_scenario(Config::default(), |scenario| {
        scenario.stage(scenario.target);
        let revision = scenario.accept(add_rule("web", 1000)).revision;
        scenario.wait(LEASE);
        let summary = get_summary(scenario);
        assert_eq!((summary.revocable_ports, summary.covered_revision), (PortBlocks::default(), revision));
        scenario.enforce_change("web", LEASE);
        scenario.wait(LEASE);
        assert_ne!(get_summary(scenario).revocable_ports, PortBlocks::default());
        assert!(list_first_versions(scenario).is_empty());
    });
}

#[test]
fn detachment_can_revoke_any_connection() {
    run_scenario(Config::default(), |scenario| {
        scenario.stage(scenario.target);
        scenario.accept(put_vm("vm", &[]));
        scenario.wait(LEASE);
        assert_eq!(get_summary(scenario).revocable_ports, PortBlocks::ALL);
    });
}

#[test]
fn late_table_records_a_revocation_after_the_fence() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        let epoch = scenario.stage(target);
        scenario.inject(Fault::Blocked(source, target));
        scenario.finish(epoch, Cutover);
        scenario.wait_for_gate(LEASE, target);
        scenario.wait(LEASE);
        let revision = scenario.enforce_change("web", LEASE);
        let summary = get_summary(scenario);
        assert!(summary.revocable_ports != PortBlocks::default() && summary.covered_revision == revision);
    });
}

#[test]
fn new_process_reports_its_first_version_if_that_follows_the_staging() {
    for has_change in [false, true] {
        run_scenario(Config::default(), |scenario| {
            scenario.stage(scenario.target);
            let expected = Vec::from_iter(has_change.then(|| scenario.enforce_change("web", LEASE)));
            let target = scenario.target;
            scenario.restart_node(target, Exit::Crash);
            scenario.wait(LEASE * 2);
            assert_eq!(list_first_versions(scenario), expected);
        });
    }
}
