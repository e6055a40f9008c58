//! A hypervisor's release while a change is in flight and the store is down.

use epochwall_agent_core::ReleaseError;
use epochwall_protocol::messages::GrantState;
use epochwall_simulation::cluster::{Cluster, Config, Exit, Fault};
use epochwall_simulation::workload::{Edit, parse_id};
use epochwall_state::Decision;
use epochwall_state::command::Command;
use epochwall_store_core::leader::Condition;

use crate::scenario::*;

#[test]
fn release_to_a_target_that_lacks_the_sources_version_is_refused_and_drops_nothing() {
    run_scenario(Config::default(), |scenario| {
        let (source, target, relays) = (scenario.source, scenario.target, scenario.list_relays());
        scenario.require_full_availability();
        let epoch = scenario.stage(target);
        scenario.block_senders(relays.clone(), target);
        let revision = scenario.change_policy("web", Edit::Patch);
        scenario.wait(millis(50));
        scenario.stop_nodes(relays, Exit::Crash);
        let refusal = scenario.release_vm(source, &parse_id("vm"), epoch).unwrap().unwrap_err();
        assert!(matches!(refusal, ReleaseError::TargetBehind { version, .. } if version == revision));
        scenario.wait(LEASE * 2);
        assert_eq!(find_host(scenario, "vm"), Some(source));
        scenario.repair_all();
        scenario.wait_for_convergence();
        scenario.release(source, epoch);
        scenario.wait_for_gate(millis(5), target);
    });
}

#[test]
fn target_that_cannot_index_a_newer_version_opens_at_the_one_that_it_confirmed() {
    run_scenario(Config::default(), |scenario| {
        let (source, target, relays) = (scenario.source, scenario.target, scenario.list_relays());
        let (epoch, (_, version)) = (scenario.stage(target), scenario.get_gate("vm").unwrap());
        [source, target].into_iter().for_each(|host| scenario.inject(Fault::StalledBuilds(host)));
        scenario.change_policy("web", Edit::Build);
        scenario.wait(millis(50));
        scenario.stop_nodes(relays, Exit::Crash);
        scenario.release(source, epoch);
        scenario.wait_for_gate(millis(5), target);
        assert_eq!(scenario.get_gate("vm"), Some((epoch, version)));
    });
}

/// The stores and relays die at a random moment of a change's delivery.
#[test]
fn some_host_forwards_after_a_release_at_any_moment_of_a_change() {
    for (seed, edit) in (0..150).zip([Edit::Patch, Edit::Build, Edit::Fetch].into_iter().cycle()) {
        run_scenario_once(Config::default(), seed, |scenario| {
            let (source, target, relays) = (scenario.source, scenario.target, scenario.list_relays());
            let epoch = scenario.stage(target);
            scenario.change_policy("web", edit);
            let delay = scenario.generate_duration(millis(8));
            scenario.wait(delay);
            scenario.stop_nodes(relays, Exit::PowerLoss);
            scenario.wait(millis(20));
            let is_released = scenario.release_vm(source, &parse_id("vm"), epoch).unwrap().is_ok();
            scenario.wait(LEASE * 2);
            assert_eq!(find_host(scenario, "vm"), Some(if is_released { target } else { source }));
        });
    }
}

#[test]
fn host_that_missed_the_departure_of_a_returning_vm_offers_no_version_from_before_it() {
    // Without an effect log, the host gets its whole state and not the VM's removal.
    run_scenario(Config { effect_log_limit_bytes: 0, ..Config::default() }, |scenario| {
        let (source, target, relays, vm) = (scenario.source, scenario.target, scenario.list_relays(), parse_id("vm"));
        let epoch = scenario.stage(target);
        scenario.release(source, epoch);
        scenario.wait_for_gate(millis(5), target);
        scenario.submit(Command::FinishMigration { id: vm.clone(), epoch, decision: Decision::Cutover }.into());
        let get_grant_state = |cluster: &Cluster| cluster.find_agent(source).unwrap().get_grant_state(&vm);
        scenario.run_until(TIMEOUT, |cluster| get_grant_state(cluster) == Some(GrantState::Revoked)).unwrap();
        scenario.block_senders(relays, source);
        scenario.inject(Fault::StalledBuilds(source));
        scenario.wait(millis(100));
        let revision = scenario.change_policy("web", Edit::Build);
        scenario.wait_for(millis(500), Condition::Acknowledged(revision));
        let epoch = scenario.prepare(source);
        scenario.list_dedicated_relays().for_each(|relay| scenario.restart_node(relay, Exit::PowerLoss));
        scenario.repair_all();
        scenario.inject(Fault::StalledBuilds(source));
        let has_new_view = |cluster: &Cluster| get_grant_state(cluster) != Some(GrantState::Revoked);
        scenario.run_until(TIMEOUT, has_new_view).unwrap();
        assert_eq!(get_grant_state(scenario), Some(GrantState::Staged));
        assert_eq!(scenario.find_agent(source).unwrap().get_staged_version(&vm, epoch), None);
    });
}
