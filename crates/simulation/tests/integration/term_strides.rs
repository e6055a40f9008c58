//! Recoveries from the disk of a deposed leader, before, during and after the upgrade to term strides.

use epochwall_protocol::feature_level::LEVEL_3;
use epochwall_simulation::cluster::{Cluster, Config, Exit};
use epochwall_simulation::workload::Edit;
use epochwall_state::command::Command;

use crate::scenario::*;

const TAIL_LENGTH: usize = 100;

/// Loses a write that no other node has seen, beside a surviving tail. Returns whether the recovery skips that tail.
fn recover_from_tail(scenario: &mut Scenario) -> bool {
    let nodes = scenario.list_hosts();
    scenario.stop_nodes(nodes, Exit::Crash);
    scenario.wait(LEASE * 3);
    let last_tail_revision = scenario.get_state().revision + TAIL_LENGTH as u64;
    let disk = scenario.fork_log(TAIL_LENGTH).unwrap();
    scenario.change_policy("unused", Edit::Patch);
    scenario.lose_disks(disk);
    scenario.repair_all();
    scenario.run_until(TIMEOUT, Cluster::is_log_verified).unwrap();
    scenario.get_state().is_skipped(last_tail_revision)
}

#[test]
fn recovery_keeps_a_surviving_tail_once_the_leader_has_confirmed_the_strides() {
    for is_upgraded in [false, true] {
        let config = Config { witness_count: 0, relay_count: 0, feature_level: LEVEL_3, ..Config::default() };
        run_scenario(config, |scenario| {
            if is_upgraded {
                scenario.accept(Command::RaiseFeatureLevel);
                scenario.run_until(LEASE, |cluster| cluster.get_state().has_unique_revisions()).unwrap();
            }
            assert_eq!(recover_from_tail(scenario), !is_upgraded);
        });
    }
}
