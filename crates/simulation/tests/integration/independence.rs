//! A change waits only for its own VMs, and a staged write delays only its author.

use epochwall_protocol::Revision;
use epochwall_simulation::cluster::{Author, Cluster, Config, Exit, Fault};
use epochwall_simulation::workload::{Edit, parse_id, put_policy, put_vm};
use epochwall_state::command::Command;
use epochwall_store_core::leader::Condition;

use crate::scenario::*;

fn get_version(cluster: &Cluster, policy: &str) -> u64 {
    cluster.get_state().get_policy_version(&parse_id(policy)).0
}

#[test]
fn change_is_acknowledged_while_another_vm_of_its_host_waits_for_a_build_that_never_ends() {
    for has_election in [false, true] {
        run_scenario(Config::default(), |scenario| {
            let source = scenario.source;
            scenario.change_policy("other.db", Edit::Patch);
            scenario.accept(put_vm("bystander", &["other.db"]));
            scenario.place("bystander", source);
            scenario.wait_for_convergence();
            scenario.inject(Fault::StalledLargeBuilds(source));
            let stalled = Condition::Acknowledged(scenario.change_policy("web", Edit::Fetch));
            if has_election {
                let follower = (scenario.get_leader().unwrap() + 1) % 3;
                scenario.elect_leader(follower);
            }
            // This outlasts the floor that closes the waiting VM's gate.
            for (round, edit) in (0..60).zip([Edit::Patch, Edit::Build].into_iter().cycle()) {
                let revision = scenario.change_policy("other.db", edit);
                scenario.wait_for(millis(50), Condition::Acknowledged(revision));
                assert_eq!(scenario.get_gate("bystander").map(|(_, version)| version), Some(revision));
                assert!(round > 10 || !scenario.is_resolved(&stalled));
                scenario.wait(LEASE / 20);
            }
            assert_eq!(scenario.get_gate("vm"), None);
        });
    }
}

#[test]
fn edit_of_another_policy_of_a_vm_that_waits_for_a_build_waits_too() {
    for misses_effects in [false, true] {
        run_scenario(Config { effect_log_limit_bytes: 0, ..Config::default() }, |scenario| {
            let source = scenario.source;
            scenario.inject(Fault::StalledBuilds(source));
            if misses_effects {
                scenario.inject_for(Fault::Isolated(source), millis(50));
                scenario.break_links(source, millis(1));
            }
            let revisions = [("web", Edit::Build), ("shared", Edit::Patch), ("web", Edit::Patch)]
                .map(|(policy, edit)| scenario.change_policy(policy, edit));
            scenario.wait(LEASE / 2);
            assert!(revisions.iter().all(|&revision| !scenario.is_resolved(&Condition::Acknowledged(revision))));
        });
    }
}

#[test]
fn prepared_upload_is_enforced_without_a_build_after_its_commit() {
    run_scenario(Config { build_duration: millis(500), ..Config::default() }, |scenario| {
        let (gate, start) = (scenario.get_gate("vm"), scenario.get_time());
        scenario.require_full_availability();
        scenario.start_upload(put_policy("web", Edit::Fetch, 100), Author::Waits);
        scenario.wait(millis(100));
        assert_eq!(scenario.get_gate("vm"), gate);
        scenario.enforce_change("shared", millis(20));
        scenario.wait_for_event(LEASE, "committed uploads");
        assert!(scenario.get_time() > start + millis(500));
        let revision = get_version(scenario, "web");
        scenario.wait_for(millis(20), Condition::Acknowledged(Revision(revision)));
    });
}

#[test]
fn prepared_attachment_is_enforced_without_a_build_after_its_commit() {
    run_scenario(Config { build_duration: millis(500), ..Config::default() }, |scenario| {
        let (_, version) = scenario.get_gate("vm").unwrap();
        scenario.start_attachment(put_vm("vm", &["shared", "web", "db"]), Author::Waits);
        assert!(scenario.wait_for_event(LEASE, "preparations") > millis(500));
        scenario.wait(millis(20));
        assert!(scenario.get_gate("vm").unwrap().1 > version);
    });
}

#[test]
fn edit_after_a_prepared_attachment_is_not_lost() {
    run_scenario(Config::default(), |scenario| {
        scenario.start_attachment(put_vm("vm", &["db"]), Author::Abandons);
        scenario.wait_for_event(LEASE, "preparations");
        scenario.enforce_change("db", millis(50));
        let revision = scenario.accept(put_vm("vm", &["db"])).revision;
        scenario.wait_for(millis(50), Condition::Acknowledged(revision));
    });
}

#[test]
fn upload_that_is_not_committed_whole_changes_no_gate() {
    for author in [Author::Abandons, Author::Frees, Author::LosesChunk, Author::ReordersChunk] {
        run_scenario(Config::default(), |scenario| {
            let (gate, version) = (scenario.get_gate("vm"), get_version(scenario, "web"));
            scenario.start_upload(put_policy("web", Edit::Build, 100), author);
            scenario.wait_for_event(LEASE, "preparations");
            scenario.wait(millis(100));
            assert_eq!((scenario.get_gate("vm"), get_version(scenario, "web")), (gate, version));
            scenario.enforce_change("web", millis(20));
        });
    }
}

#[test]
fn upload_is_void_after_an_edit_of_its_base_or_an_election() {
    for has_election in [false, true] {
        run_scenario(Config { build_duration: millis(200), ..Config::default() }, |scenario| {
            scenario.start_upload(put_policy("web", Edit::Build, 100), Author::Waits);
            scenario.wait(millis(100));
            match scenario.get_leader().filter(|_| has_election) {
                Some(leader) => scenario.elect_leader((leader + 1) % 3),
                None => drop(scenario.enforce_change("web", millis(20))),
            }
            scenario.wait(millis(500));
            assert_eq!((scenario.get_count("preparations"), scenario.get_count("committed uploads")), (1, 0));
        });
    }
}

#[test]
fn upload_is_void_if_its_policy_was_deleted_meanwhile() {
    run_scenario(Config::default(), |scenario| {
        let source = scenario.source;
        scenario.inject(Fault::StalledBuilds(source));
        scenario.start_upload(put_policy("web", Edit::Build, 100), Author::Waits);
        scenario.wait(millis(100));
        scenario.accept(put_vm("vm", &["shared"]));
        scenario.accept(Command::DeletePolicy { id: parse_id("web") });
        scenario.repair_all();
        scenario.wait(millis(500));
        assert_eq!(get_version(scenario, "web"), 0);
    });
}

#[test]
fn preparation_does_not_wait_for_a_silent_host_which_builds_afterwards() {
    run_scenario(Config::default(), |scenario| {
        let source = scenario.source;
        scenario.inject(Fault::Stopped(source, Exit::Upgrade));
        scenario.start_upload(put_policy("shared", Edit::Build, 100), Author::Waits);
        scenario.wait_for_event(millis(400), "committed uploads");
        scenario.repair_all();
        let revision = get_version(scenario, "shared");
        scenario.wait_for(millis(500), Condition::Acknowledged(Revision(revision)));
    });
}
