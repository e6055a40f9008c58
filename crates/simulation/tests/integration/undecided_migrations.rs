//! Nothing but a migration's own decision takes the gate from a target that holds its handoff.

use epochwall_protocol::state::Decision::Cutover;
use epochwall_simulation::cluster::{Config, Exit, Fault};
use epochwall_simulation::workload::Edit;

use crate::scenario::*;

#[test]
fn recovery_waits_for_a_target_whose_witnesses_the_leader_does_not_reach() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        let epoch = scenario.stage(target);
        // The leader would hand over to a follower that reaches them.
        for witness in scenario.list_dedicated_witnesses() {
            let stores = scenario.list_stores();
            scenario.block_senders(stores.clone(), witness);
            scenario.block_receivers(witness, stores);
        }
        scenario.wait(LEASE * 2);
        scenario.release(source, epoch);
        scenario.wait_for_gate(millis(10), target);
        scenario.inject(Fault::Stopped(source, Exit::Crash));
        scenario.inject(Fault::Paused(target));
        scenario.repair(Fault::Stopped(source, Exit::Crash));
        scenario.wait(millis(300));
        assert!(scenario.get_state().vms["vm"].get_placement().is_none(), "the source has its grant");
        scenario.repair(Fault::Paused(target));
        scenario.wait(LEASE);
        assert_eq!(scenario.get_gate("vm").map(|(epoch, _)| epoch), Some(epoch));
    });
}

/// A known issue. The API waits for the target's version before it proposes a cutover, and the log does not compare it.
#[test]
#[should_panic(expected = "no host forwards")]
fn host_forwards_in_an_outage_after_a_change_that_commits_just_before_the_cutover() {
    run_scenario(Config::default(), |scenario| {
        let (target, relays) = (scenario.target, scenario.list_relays());
        let epoch = scenario.stage(target);
        scenario.block_senders(relays.clone(), target);
        scenario.change_policy("web", Edit::Patch);
        scenario.finish(epoch, Cutover);
        scenario.wait(millis(50));
        scenario.stop_nodes(relays, Exit::Crash);
        scenario.wait(LEASE);
        assert!(scenario.get_gate("vm").is_some(), "no host forwards");
    });
}
