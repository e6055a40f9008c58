//! Only one process acts for a host, and a session that has ended gets no further lease.

use epochwall_agent_core::{ReleaseError, TransferAdmission};
use epochwall_protocol::Epoch;
use epochwall_simulation::cluster::{Config, Exit, Fault};
use epochwall_simulation::workload::parse_id;
use epochwall_state::Decision::{Abort, Cutover};

use crate::scenario::*;

fn admit_source(scenario: &Scenario, epoch: Epoch) -> TransferAdmission {
    let (sender, history) = (scenario.get_identity(scenario.source), scenario.get_state().history);
    let agent = scenario.find_agent(scenario.target).unwrap();
    agent.admit_sender(sender, history, &parse_id("vm"), epoch, scenario.read_clock(scenario.target))
}

#[test]
fn stopping_agent_is_not_resumable() {
    run_scenario(Config::default(), |scenario| {
        let mut agent = scenario.find_agent(scenario.source).unwrap().clone();
        assert!(agent.is_resumable());
        agent.shut_down(scenario.read_clock(scenario.source));
        assert!(agent.has_session() && !agent.is_resumable());
    });
}

#[test]
fn takeover_keeps_the_session_of_a_host_without_vms() {
    run_scenario(Config::default(), |scenario| {
        let target = scenario.target;
        let session = scenario.find_agent(target).unwrap().get_session_key();
        scenario.restart_node(target, Exit::Upgrade);
        scenario.wait(millis(500));
        assert_eq!(scenario.find_agent(target).unwrap().get_session_key(), session);
    });
}

#[test]
fn session_that_is_ended_or_abandoned_is_barred() {
    for exit in [Exit::Shutdown, Exit::Crash] {
        run_scenario(Config::default(), |scenario| {
            let source = scenario.source;
            let session = scenario.find_agent(source).unwrap().get_session_key().unwrap();
            scenario.restart_node(source, exit);
            scenario.wait_for_gate(millis(500), source);
            let state = scenario.get_state();
            let host = state.find_host(scenario.get_identity(source).as_str()).unwrap();
            assert!(state.leases.get_floor(host).bars_session(session.id));
        });
    }
}

#[test]
fn target_admits_a_late_table_after_a_takeover() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        let epoch = scenario.stage(target);
        scenario.inject(Fault::Blocked(source, target));
        scenario.finish(epoch, Cutover);
        scenario.wait_for_gate(millis(500), target);
        scenario.restart_node(target, Exit::Upgrade);
        assert_eq!(admit_source(scenario, epoch), TransferAdmission::Accepted);
    });
}

#[test]
fn takeovers_after_a_handoff_keep_the_source_closed_and_end_its_admission() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        let epoch = scenario.stage(target);
        scenario.release(source, epoch);
        scenario.wait(millis(100));
        [source, target].into_iter().for_each(|host| scenario.restart_node(host, Exit::Upgrade));
        scenario.wait(millis(100));
        assert_eq!(find_host(scenario, "vm"), Some(target));
        scenario.finish(epoch, Cutover);
        scenario.wait(millis(500));
        assert_eq!(admit_source(scenario, epoch), TransferAdmission::Refused);
    });
}

#[test]
fn agent_that_hears_only_its_witnesses_gives_up_a_session_that_has_ended() {
    run_scenario(Config::default(), |scenario| {
        let (source, relays) = (scenario.source, scenario.list_relays());
        let session = scenario.find_agent(source).unwrap().get_session_key().unwrap().id;
        scenario.block_senders(relays, source);
        scenario.force_expiry(source);
        scenario.wait(LEASE);
        assert_ne!(scenario.find_agent(source).unwrap().get_session_key().map(|key| key.id), Some(session));
    });
}

#[test]
fn successor_connects_to_the_relays_that_worked_for_its_predecessor() {
    run_scenario(Config::default(), |scenario| {
        let (source, relays) = (scenario.source, scenario.list_dedicated_relays());
        scenario.block_receivers(source, relays.clone());
        scenario.block_senders(relays, source);
        scenario.wait(LEASE * 4);
        scenario.restart_node(source, Exit::Upgrade);
        scenario.enforce_change("web", millis(100));
    });
}

#[test]
fn restarted_agent_whose_seeds_are_down_connects_to_the_store_nodes_of_its_witness_record() {
    run_scenario(Config { has_store_seeds: false, ..Config::default() }, |scenario| {
        let (source, relays) = (scenario.source, scenario.list_dedicated_relays());
        scenario.stop_nodes(relays, Exit::Crash);
        scenario.restart_node(source, Exit::Crash);
        scenario.wait_for_gate(LEASE, source);
    });
}

#[test]
fn repeated_release_succeeds_only_until_the_abort() {
    run_scenario(Config::default(), |scenario| {
        let (source, target, vm) = (scenario.source, scenario.target, parse_id("vm"));
        let epoch = scenario.stage(target);
        scenario.release(source, epoch);
        scenario.release(source, epoch);
        scenario.finish(epoch, Abort);
        scenario.wait_for_gate(millis(500), source);
        assert_eq!(scenario.release_vm(source, &vm, epoch), Some(Err(ReleaseError::NotStaged { vm, epoch })));
    });
}
