//! When sessions expire, and when they must not.

use epochwall_agent_core::{Agent, AgentAction, AgentConfig};
use epochwall_protocol::Time;
use epochwall_simulation::cluster::{Cluster, Config, Exit, Fault};
use epochwall_simulation::workload::{Edit, LinearIndex, parse_id, put_vm};
use epochwall_state::Decision;
use epochwall_state::command::Command;
use epochwall_store_core::leader::Condition;

use crate::scenario::*;

#[test]
fn silent_host_stops_within_a_lease_and_delays_only_its_own_changes() {
    run_scenario(Config::default(), |scenario| {
        let (source, third, start) = (scenario.source, scenario.third, scenario.get_time());
        scenario.require_availability(&[third]);
        scenario.inject(Fault::Isolated(source));
        let revision = scenario.change_policy("web", Edit::Patch);
        scenario.enforce_change("db", millis(50));
        scenario.wait_for(LEASE + millis(500), Condition::Acknowledged(revision));
        assert!(scenario.get_time() <= start + LEASE + millis(500));
        assert_eq!(scenario.get_gate("vm"), None);
    });
}

#[test]
fn silent_session_that_nothing_waits_on_resumes() {
    run_scenario(Config::default(), |scenario| {
        let (source, session_count) = (scenario.source, scenario.get_count("sessions"));
        scenario.inject(Fault::Isolated(source));
        scenario.wait(LEASE * 3);
        scenario.enforce_change("db", millis(50));
        scenario.repair_all();
        scenario.wait_for_gate(LEASE, source);
        assert_eq!(scenario.get_count("sessions"), session_count);
    });
}

#[test]
fn host_that_renews_but_receives_nothing_costs_a_change_one_lease() {
    run_scenario(Config::default(), |scenario| {
        let (source, relays) = (scenario.source, scenario.list_dedicated_relays());
        scenario.block_senders(scenario.list_stores().chain(relays), source);
        scenario.enforce_change("web", LEASE + millis(500));
        assert_eq!(scenario.get_gate("vm"), None);
    });
}

#[test]
fn stalled_build_closes_only_its_own_gate_once_the_floor_requires_it() {
    run_scenario(Config::default(), |scenario| {
        let source = scenario.source;
        scenario.place("bystander", source);
        scenario.wait_for_convergence();
        let dropped_time = scenario.find_agent(source).unwrap().get_dropped_vm_time();
        scenario.inject(Fault::StalledBuilds(source));
        let revision = scenario.change_policy("web", Edit::Build);
        assert!(scenario.wait_for(LEASE * 2, Condition::Acknowledged(revision)) > LEASE);
        assert_eq!(scenario.find_agent(source).unwrap().get_dropped_vm_time().as_secs(), dropped_time.as_secs());
        let start = scenario.get_time();
        let is_done =
            |cluster: &Cluster| find_host(cluster, "bystander").is_none() || cluster.get_time() > start + LEASE;
        scenario.run_until(TIMEOUT, is_done).unwrap();
        assert_eq!((find_host(scenario, "vm"), find_host(scenario, "bystander")), (None, Some(source)));
    });
}

#[test]
fn policy_change_waits_for_a_host_that_missed_its_detachment() {
    for detachment in [put_vm("vm", &["shared"]), Command::DeleteVm { id: parse_id("vm") }] {
        run_scenario(Config::default(), |scenario| {
            let (source, follower) = (scenario.source, (scenario.get_leader().unwrap() + 1) % 3);
            scenario.inject(Fault::Isolated(source));
            scenario.accept(detachment.clone());
            let revision = scenario.change_policy("web", Edit::Patch);
            scenario.elect_leader(follower);
            assert!(scenario.wait_for(TIMEOUT, Condition::Acknowledged(revision)) > LEASE / 2);
            assert_eq!(scenario.get_gate("vm"), None);
        });
    }
}

#[test]
fn restarted_agent_reopens_its_gates_without_waiting_for_the_lease() {
    for exit in [Exit::Crash, Exit::Shutdown, Exit::Upgrade] {
        run_scenario(Config::default(), |scenario| {
            let source = scenario.source;
            scenario.restart_node(source, exit);
            scenario.wait_for_gate(millis(500), source);
        });
    }
}

/// Whether a successor of `agent` forwards `vm` once it has built its indexes, before it reaches any relay.
fn is_open_in_successor(agent: &Agent<LinearIndex>, now: Time) -> bool {
    let (failure_domain, zone, handoff_address, seed_addresses, random_seed) = Default::default();
    let config =
        AgentConfig { host: parse_id("host"), failure_domain, zone, handoff_address, seed_addresses, random_seed };
    let mut successor = Agent::resume(config, agent.save(), now);
    while let Some(action) = successor.poll_action() {
        if let AgentAction::BuildIndex { build, rules, .. } = action {
            successor.handle_index_built(build, LinearIndex(rules), now);
        }
    }
    successor.list_vm_statuses(now).any(|status| status.vm.as_str() == "vm" && status.is_open)
}

#[test]
fn agent_is_not_resumable_while_an_open_gate_waits_for_a_fetch() {
    run_scenario(Config::default(), |scenario| {
        let (source, mut closed_count) = (scenario.source, 0);
        scenario.accept(put_vm("vm", &["shared", "web", "db"]));
        for _ in 0..500 {
            let agent = scenario.find_agent(source).unwrap();
            let is_open = is_open_in_successor(agent, Time::ZERO);
            assert!(is_open || !agent.is_resumable());
            closed_count += usize::from(!is_open);
            scenario.wait(millis(1) / 10);
        }
        assert!(closed_count > 0 && scenario.find_agent(source).unwrap().is_resumable());
    });
}

#[test]
fn agent_is_not_resumable_until_its_handoff_is_confirmed_or_has_timed_out() {
    for (is_target_isolated, duration) in [(false, millis(20)), (true, millis(300))] {
        run_scenario(Config::default(), |scenario| {
            let (source, target) = (scenario.source, scenario.target);
            let epoch = scenario.stage(target);
            assert!(scenario.find_agent(source).unwrap().is_resumable());
            if is_target_isolated {
                scenario.inject(Fault::Isolated(target));
            }
            scenario.release(source, epoch);
            assert!(!scenario.find_agent(source).unwrap().is_resumable());
            scenario.wait(duration);
            assert!(scenario.find_agent(source).unwrap().is_resumable());
            scenario.finish(epoch, Decision::Cutover);
        });
    }
}

#[test]
fn nothing_waits_for_an_agent_that_shut_down() {
    run_scenario(Config::default(), |scenario| {
        let source = scenario.source;
        scenario.inject(Fault::Stopped(source, Exit::Shutdown));
        scenario.enforce_change("web", millis(100));
    });
}

#[test]
fn duplicate_agent_gets_a_session_only_after_the_first_has_expired() {
    run_scenario(Config::default(), |scenario| {
        let (source, session_count) = (scenario.source, scenario.get_count("sessions"));
        scenario.require_availability(&[source]);
        scenario.inject(Fault::Duplicated(source));
        scenario.wait(LEASE * 4);
        assert_eq!(scenario.get_count("sessions"), session_count);
        scenario.require_availability(&[]);
        scenario.inject(Fault::Paused(source));
        scenario.wait(LEASE * 2);
        assert_eq!((find_host(scenario, "vm"), scenario.get_count("sessions")), (Some(source), session_count + 1));
        scenario.repair(Fault::Paused(source));
        scenario.wait(LEASE * 2);
        assert_eq!(scenario.get_count("sessions"), session_count + 1);
    });
}

#[test]
fn report_of_an_ended_session_shows_no_readiness() {
    run_scenario(Config::default(), |scenario| {
        let (source, target) = (scenario.source, scenario.target);
        scenario.inject_for(Fault::Paused(source), millis(500));
        let staged = Condition::Staged { vm: parse_id("vm"), epoch: scenario.prepare(target) };
        scenario.wait(millis(100));
        scenario.inject(Fault::Stopped(target, Exit::Shutdown));
        scenario.wait(millis(1_000));
        assert!(!scenario.is_resolved(&staged));
    });
}

#[test]
fn update_of_an_earlier_session_does_not_start_the_next_one() {
    run_scenario(Config::default(), |scenario| {
        let source = scenario.source;
        scenario.restart_node(source, Exit::Crash);
        scenario.wait_for_gate(LEASE, source);
        let message_count = scenario.count_replayable_messages();
        scenario.enforce_change("web", LEASE);
        scenario.restart_node(source, Exit::Crash);
        scenario.run_until(LEASE, |cluster| cluster.find_agent(source).unwrap().has_session()).unwrap();
        scenario.replay_messages(message_count);
        scenario.wait_for_gate(millis(500), source);
    });
}

#[test]
fn late_request_to_end_an_earlier_session_does_not_end_the_next_one() {
    run_scenario(Config::default(), |scenario| {
        let (source, first_index) = (scenario.source, scenario.count_replayable_messages());
        scenario.restart_node(source, Exit::Shutdown);
        let shutdown_indexes = first_index..scenario.count_replayable_messages();
        scenario.wait(LEASE);
        scenario.require_full_availability();
        let session_count = scenario.get_count("sessions");
        shutdown_indexes.for_each(|index| scenario.replay_message(index));
        scenario.wait(LEASE);
        assert_eq!((find_host(scenario, "vm"), scenario.get_count("sessions")), (Some(source), session_count));
    });
}
