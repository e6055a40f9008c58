//! Revocation records age from their acknowledgement. The oracle checks their contents in every scenario.

use std::time::Duration;

use az::Az;
use epochwall_policy::REVOCATION_RETENTION;
use epochwall_protocol::Revision;
use epochwall_protocol::feature_level::LEVEL_3;
use epochwall_simulation::cluster::{Config, Exit, Fault, NodeId};
use epochwall_simulation::workload::{Edit, add_rule, put_vm};
use epochwall_state::command::Command;

use crate::scenario::*;

/// Returns the revision through which `host` takes every change for acknowledged `age` ago.
fn find_acknowledged_revision(scenario: &Scenario, host: NodeId, age: Duration) -> Revision {
    let time_ms = scenario.read_clock(host).saturating_sub(age).as_millis().az();
    Revision(scenario.find_agent(host).unwrap().get_acknowledged_timeline().find_revision(time_ms))
}

#[test]
fn restarted_host_and_new_target_learn_since_when_a_change_is_acknowledged() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        let revision = scenario.enforce_change("web", LEASE);
        scenario.wait(LEASE * 4);
        scenario.restart_node(source, Exit::Crash);
        scenario.wait_for_convergence();
        scenario.stage(target);
        for host in [source, target] {
            assert!(find_acknowledged_revision(scenario, host, LEASE * 2) >= revision);
            assert!(find_acknowledged_revision(scenario, host, LEASE * 6) < revision);
        }
    });
}

#[test]
fn change_that_a_host_lacks_does_not_age() {
    run_scenario(Config::default(), |scenario| {
        let (third, target) = (scenario.third, scenario.target);
        scenario.block_senders(scenario.list_relays(), third);
        let revision = scenario.change_policy("db", Edit::Patch);
        scenario.prepare(target);
        scenario.wait(millis(100));
        assert!((Revision(1)..revision).contains(&find_acknowledged_revision(scenario, target, Duration::ZERO)));
    });
}

#[test]
fn removals_expire_after_the_retention_and_an_idle_log_stops_growing() {
    run_scenario_once(Config::default(), 0, |scenario| {
        let get_pruned_revisions = |scenario: &Scenario| {
            let (_, gate) = scenario.oracle.find_forwarder("vm", scenario.get_time()).unwrap();
            let record = scenario.get_state().policies["web"].get_record().unwrap().record;
            [gate.policy_records[1].get_pruned_revision(), record.get_pruned_revision()]
        };
        let revision = scenario.enforce_change("web", LEASE);
        scenario.wait(REVOCATION_RETENTION - LEASE * 4);
        assert_eq!(scenario.get_state().get_expired_revision(), Some(Revision::ZERO));
        scenario.wait(LEASE * 8);
        let last_revision = scenario.get_state().revision;
        scenario.wait(REVOCATION_RETENTION + LEASE * 4);
        assert_eq!(scenario.get_state().revision, last_revision);
        scenario.accept(add_rule("web", 1_000));
        scenario.wait(LEASE);
        assert_eq!(get_pruned_revisions(scenario), [revision.0; 2]);

        // Store nodes that have just started know no age but that of the expiry.
        let (stores, source) = (0..scenario.list_dedicated_relays().start, scenario.source);
        scenario.stop_nodes(stores, Exit::Crash);
        scenario.inject(Fault::Stopped(source, Exit::Crash));
        scenario.repair_all();
        scenario.wait_for_convergence();
        assert!(find_acknowledged_revision(scenario, source, REVOCATION_RETENTION / 2) >= revision);
    });
}

#[test]
fn records_cover_the_changes_before_and_after_an_upgrade() {
    run_scenario(Config { feature_level: LEVEL_3, ..Config::default() }, |scenario| {
        let change_rules = |scenario: &mut Scenario, policies| {
            for edit in [Edit::Patch, Edit::Fetch, Edit::Fetch, Edit::Build] {
                scenario.change_policy("web", edit);
                scenario.wait_for_convergence();
            }
            scenario.accept(put_vm("vm", policies));
        };
        change_rules(scenario, &["web", "db"]);
        scenario.accept(Command::RaiseFeatureLevel);
        change_rules(scenario, &["web"]);
        scenario.migrate(scenario.source, scenario.target);
    });
}
