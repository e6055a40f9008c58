//! A shard that stalls delays its hosts' changes, and nothing else.

use epochwall_simulation::cluster::{Config, Exit, Fault, NodeId};
use epochwall_simulation::workload::Edit;
use epochwall_store_core::leader::Condition;

use crate::scenario::*;

/// Returns the fault that stalls the leader's shard of `host`. Each of the three hosts has its own among four.
fn stall_shard(scenario: &Scenario, host: NodeId) -> Fault {
    let index = scenario.get_state().find_host(scenario.get_identity(host).as_str()).unwrap();
    Fault::StalledShard(scenario.get_leader().unwrap(), index as usize)
}

fn configure_shards() -> Config {
    Config { shard_count: 4, ..Config::default() }
}

#[test]
fn change_waits_for_each_shard_of_its_holders_and_for_no_other() {
    run_scenario(configure_shards(), |scenario| {
        scenario.require_full_availability();
        let stall = stall_shard(scenario, scenario.source);
        scenario.inject(stall);
        let shared = Condition::Acknowledged(scenario.change_policy("shared", Edit::Patch));
        scenario.enforce_change("db", millis(50));
        scenario.wait(LEASE * 3);
        assert!(!scenario.is_resolved(&shared));
        scenario.repair(stall);
        scenario.wait_for(millis(50), shared);
    });
}

#[test]
fn host_whose_confirmation_waits_in_a_stalled_shard_gets_no_floor() {
    for duration in [millis(400), LEASE * 2] {
        run_scenario(configure_shards(), |scenario| {
            scenario.require_full_availability();
            let (source, floor_count) = (scenario.source, scenario.get_count("floor proposals"));
            // The shard sends the change, and its next probe precedes the confirmation.
            scenario.inject_for(Fault::Paused(source), millis(70));
            let change = Condition::Acknowledged(scenario.change_policy("web", Edit::Patch));
            scenario.wait(millis(10));
            let stall = stall_shard(scenario, source);
            scenario.inject_for(stall, duration);
            scenario.wait_for(duration + millis(50), change);
            scenario.wait(millis(500));
            assert_eq!(scenario.get_count("floor proposals"), floor_count);
        });
    }
}

#[test]
fn dead_host_is_waited_out_while_another_shard_stalls() {
    run_scenario(configure_shards(), |scenario| {
        let (source, third) = (scenario.source, scenario.third);
        scenario.require_availability(&[third]);
        let stall = stall_shard(scenario, third);
        scenario.inject(stall);
        scenario.inject(Fault::Stopped(source, Exit::PowerLoss));
        let change = Condition::Acknowledged(scenario.change_policy("web", Edit::Patch));
        scenario.wait_for(LEASE + millis(500), change);
    });
}
