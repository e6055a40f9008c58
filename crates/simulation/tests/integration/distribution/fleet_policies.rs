//! A fleet policy's scope follows the VM, and an unconfirmed list is reverted on time.

use epochwall_protocol::messages::Scope;
use epochwall_simulation::cluster::{Config, Exit, Fault};
use epochwall_simulation::workload::*;
use epochwall_state::FleetWrite;
use epochwall_state::command::Command;
use epochwall_store_core::leader::Condition;

use crate::scenario::*;

/// Lists `db` for the VMs of `tenant`.
fn write_scope(tenant: &str, revert_after_ms: Option<u64>) -> Command {
    let scopes = Some([(parse_id("db"), Scope::Tenants([parse_id(tenant)].into()))].into());
    Command::WriteFleetPolicies(Box::new(FleetWrite { policies: vec![parse_id("db")], scopes, revert_after_ms }))
}

fn count_fleet_policies(scenario: &Scenario) -> Option<usize> {
    Some(scenario.oracle.find_forwarder("vm", scenario.get_time())?.1.tiers.fleet_count)
}

#[test]
fn host_has_a_fleet_policy_only_while_a_vm_is_in_its_scope() {
    run_scenario(Config::default(), |scenario| {
        let (mut source, mut target) = (scenario.source, scenario.target);
        for (tenant, expected_count) in [("other", 0), ("tenant", 1), ("other", 0), ("tenant", 1)] {
            scenario.accept(write_scope(tenant, None));
            scenario.enforce_change("db", TIMEOUT);
            assert_eq!(count_fleet_policies(scenario), Some(expected_count));
            assert_eq!(scenario.has_policy(source, "db"), expected_count == 1);
            scenario.migrate(source, target);
            assert_eq!(count_fleet_policies(scenario), Some(expected_count));
            (source, target) = (target, source);
        }
    });
}

#[test]
fn vm_that_enters_a_scope_by_its_tenant_gets_the_policy() {
    run_scenario(Config::default(), |scenario| {
        scenario.accept(write_scope("other", None));
        scenario.accept(edit_spec(put_vm("vm", &["web"]), |spec| spec.tenant = parse_id("other")));
        scenario.wait_for_convergence();
        assert_eq!(count_fleet_policies(scenario), Some(1));
    });
}

#[test]
fn edit_waits_for_a_host_that_missed_the_narrowing_of_a_scope() {
    run_scenario(Config::default(), |scenario| {
        scenario.accept(write_scope("tenant", None));
        scenario.wait_for_convergence();
        let source = scenario.source;
        scenario.inject(Fault::Isolated(source));
        scenario.accept(write_scope("other", None));
        let revision = scenario.change_policy("db", Edit::Patch);
        scenario.wait_for(TIMEOUT, Condition::Acknowledged(revision));
        assert_eq!(scenario.get_gate("vm"), None);
    });
}

#[test]
fn revert_counts_from_the_commit_through_an_election_and_a_dead_host() {
    run_scenario(Config::default(), |scenario| {
        let (third, leader) = (scenario.third, scenario.get_leader().unwrap());
        scenario.populate_hosts();
        scenario.stop_nodes([third], Exit::Crash);
        scenario.accept(write_scope("tenant", Some(3_000)));
        scenario.wait(millis(1_000));
        scenario.stop_nodes([leader], Exit::Crash);
        scenario.wait(millis(1_900));
        assert_eq!(count_fleet_policies(scenario), Some(1));
        scenario.wait(millis(400));
        assert_eq!(count_fleet_policies(scenario), Some(0));
    });
}

#[test]
fn revert_counts_from_the_commit_on_a_voter_that_was_late_or_has_restarted() {
    for is_restarted in [false, true] {
        run_scenario(Config::default(), |scenario| {
            let leader = scenario.get_leader().unwrap();
            let followers = Vec::from_iter(scenario.list_stores().filter(|&node| node != leader));
            for &follower in followers.iter().filter(|_| !is_restarted) {
                scenario.inject_for(Fault::StalledApply(follower), millis(6_000));
            }
            scenario.accept(write_scope("tenant", Some(12_000)));
            let deadline = scenario.get_time() + millis(12_000);
            // Both followers apply the write 6 s or more after its commit.
            scenario.wait(millis(6_000));
            for follower in followers {
                if is_restarted {
                    scenario.restart_node(follower, Exit::Crash);
                }
                scenario.wait(millis(1_500));
            }
            scenario.stop_nodes([leader], Exit::Crash);
            let remaining = deadline - scenario.get_time();
            scenario.wait(remaining - millis(200));
            assert_eq!(count_fleet_policies(scenario), Some(1));
            scenario.wait(millis(600));
            assert_eq!(count_fleet_policies(scenario), Some(0));
        });
    }
}
