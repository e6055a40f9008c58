//! Changes of address sets, groups and fleet policies have the guarantees of a rule change.

use epochwall_policy::{Action, Reference};
use epochwall_protocol::Epoch;
use epochwall_simulation::cluster::{Config, Exit, Fault};
use epochwall_simulation::workload::*;
use epochwall_state::Decision;
use epochwall_state::command::Command;
use epochwall_store_core::leader::Condition;

use crate::scenario::*;

const ADDRESS: &str = "10.0.0.2/31";

fn put_member(id: &str, policies: &[&str], address: &str) -> Command {
    edit_spec(put_vm(id, policies), |spec| spec.identity.primary_nic.addresses = parse_prefixes(&[address]))
}

fn delete_vm(id: &str) -> Command {
    Command::DeleteVm { id: parse_id(id) }
}

fn set_fleet_policies(policies: &[&str]) -> Command {
    Command::SetFleetPolicies { policies: policies.iter().copied().map(parse_id).collect() }
}

/// Returns a command that removes [`ADDRESS`] from the set, and one that removes it from the group.
fn list_revocations() -> [Command; 2] {
    [put_set("office", &[]), delete_vm("member")]
}

/// `web` names the set `office` and the group `db`. Both hold [`ADDRESS`], which belongs to the unplaced VM `member`.
fn run_with_references(script: impl Fn(&mut Scenario)) {
    run_scenario(Config::default(), |scenario| {
        scenario.accept(put_set("office", &[ADDRESS]));
        scenario.accept(put_member("member", &["db"], ADDRESS));
        let (set, group) = (Reference::Set(parse_id("office")), Reference::Group(parse_id("db")));
        scenario.accept(add_reference(put_policy("web", Edit::Patch, 100), Action::Allow, set, Some(group)));
        scenario.wait_for_convergence();
        assert_eq!(count_gate_addresses(scenario), Some(2));
        script(scenario);
    });
}

/// Returns the total size of the sets and groups with which `vm` forwards.
fn count_gate_addresses(scenario: &Scenario) -> Option<usize> {
    let (_, gate) = scenario.oracle.find_forwarder("vm", scenario.get_time())?;
    Some(gate.sets.iter().map(|(_, addresses)| addresses.len()).sum())
}

/// Isolates the host of `vm` and commits `commands`. The last one must be acknowledged only once that host has stopped.
#[track_caller]
fn assert_waits_for_isolated_host(scenario: &mut Scenario, commands: &[&Command]) {
    let (source, gate) = (scenario.source, scenario.get_gate("vm"));
    scenario.inject(Fault::Isolated(source));
    let revisions: Vec<_> = commands.iter().map(|&command| scenario.accept(command.clone()).revision).collect();
    let acknowledged = Condition::Acknowledged(*revisions.last().unwrap());
    scenario.wait(LEASE / 4);
    assert_eq!(scenario.get_gate("vm"), gate);
    assert!(!scenario.is_resolved(&acknowledged), "{commands:?}");
    scenario.wait_for(TIMEOUT, acknowledged);
    assert_eq!(scenario.get_gate("vm"), None);
}

#[test]
fn change_needs_no_build_and_interrupts_no_gate() {
    run_with_references(|scenario| {
        for host in scenario.require_full_availability() {
            scenario.inject(Fault::StalledBuilds(host));
        }
        let [set_removal, member_removal] = list_revocations();
        let addition = put_member("new", &["db"], "fd00::1/128");
        let foreign_member = edit_spec(put_member("foreign", &["db"], ADDRESS), |spec| spec.tenant = parse_id("other"));
        for (command, expected_count) in [(addition, 3), (set_removal, 2), (member_removal, 1), (foreign_member, 1)] {
            let revision = scenario.accept(command).revision;
            scenario.wait_for(millis(20), Condition::Acknowledged(revision));
            assert_eq!(count_gate_addresses(scenario), Some(expected_count));
        }
    });
}

#[test]
fn change_waits_for_an_isolated_host_that_uses_it() {
    for command in list_revocations().into_iter().chain([set_fleet_policies(&["db"])]) {
        run_with_references(|scenario| assert_waits_for_isolated_host(scenario, &[&command]));
    }
}

#[test]
fn repeated_vm_write_waits_for_a_host_that_admits_its_group() {
    let departure = put_member("member", &[], ADDRESS);
    let other_write = edit_spec(departure.clone(), |spec| spec.identity.primary_nic.serves_dhcp = true);
    run_with_references(|scenario| assert_waits_for_isolated_host(scenario, &[&departure, &other_write, &other_write]));
}

#[test]
fn repeated_vm_deletion_waits_for_a_host_that_admits_its_group() {
    run_with_references(|scenario| assert_waits_for_isolated_host(scenario, &[&delete_vm("member"); 2]));
}

#[test]
fn change_does_not_wait_for_an_isolated_host_that_has_only_a_member() {
    run_with_references(|scenario| {
        let third = scenario.third;
        scenario.inject(Fault::Isolated(third));
        for revocation in list_revocations() {
            let revision = scenario.accept(revocation).revision;
            scenario.wait_for(millis(20), Condition::Acknowledged(revision));
        }
    });
}

#[test]
fn change_waits_for_a_host_that_missed_the_end_of_its_reference() {
    let change_tenant = |policies| edit_spec(put_vm("vm", policies), |spec| spec.tenant = parse_id("other"));
    let removals = [
        (false, put_policy("web", Edit::Patch, 101)),
        (false, put_vm("vm", &[])),
        (false, change_tenant(&["web"])),
        (true, set_fleet_policies(&[])),
        (true, change_tenant(&[])),
    ];
    for (is_fleet_policy, removal) in &removals {
        for revocation in &list_revocations() {
            run_with_references(|scenario| {
                if *is_fleet_policy {
                    scenario.accept(set_fleet_policies(&["web"]));
                    scenario.accept(put_vm("vm", &[]));
                    scenario.wait_for_convergence();
                }
                assert_waits_for_isolated_host(scenario, &[removal, revocation]);
            });
        }
    }
}

#[test]
fn address_is_reused_or_freed_only_once_its_removal_is_acknowledged() {
    let reuses = [ADDRESS, "10.0.0.3/32", "10.0.0.0/24"].map(|address| put_member("successor", &[], address));
    for command in reuses.into_iter().chain([delete_vm("member")]) {
        let removal = put_member("member", &[], ADDRESS);
        run_with_references(|scenario| assert_waits_for_isolated_host(scenario, &[&removal, &command]));
    }
}

#[test]
fn member_with_a_shared_address_waits_for_it_and_keeps_it_in_the_group() {
    run_with_references(|scenario| {
        let members = ["first", "second"].map(|id| put_member(id, &["db"], "10.0.1.1/32"));
        assert_waits_for_isolated_host(scenario, &members.each_ref());
        scenario.repair_all();
        for (id, expected_count) in [("first", 3), ("second", 2)] {
            scenario.accept(delete_vm(id));
            scenario.wait_for_convergence();
            assert_eq!(count_gate_addresses(scenario), Some(expected_count));
        }
    });
}

/// Commits `commands` as one batch, and returns the condition that each item's caller waits for.
fn commit_batch<const N: usize>(scenario: &mut Scenario, commands: [Command; N]) -> [Condition; N] {
    let last_revision = scenario.accept(write_batch(commands)).revision;
    std::array::from_fn(|index| Condition::Acknowledged(last_revision - (N - 1 - index) as u64))
}

#[test]
fn batch_reaches_a_host_as_one_edit() {
    run_with_references(|scenario| {
        let count_bodies = |scenario: &Scenario| {
            scenario.get_count("bodies from leaders") + scenario.get_count("bodies from followers")
        };
        let body_count = count_bodies(scenario);
        scenario.require_full_availability();
        let members = [("first", "10.0.1.1/32"), ("second", ADDRESS)].map(|(id, it)| put_member(id, &["db"], it));
        let [first, second] = members;
        for condition in commit_batch(scenario, [first, delete_vm("member"), second, put_vm("no-member", &[])]) {
            scenario.wait_for(millis(20), condition);
            assert_eq!(count_gate_addresses(scenario), Some(3));
        }
        assert_eq!(count_bodies(scenario), body_count);
    });
}

#[test]
fn batch_gives_each_host_the_edits_of_its_own_groups_on_either_relay() {
    for (is_retransmitted, has_wide_group) in [(false, false), (false, true), (true, false), (true, true)] {
        run_with_references(|scenario| {
            // The other hosts name the group `shared`, and only the source names `db`.
            let group = Reference::Group(parse_id("shared"));
            scenario.accept(add_reference(put_policy("shared", Edit::Patch, 200), Action::Allow, group, None));
            scenario.populate_hosts();
            if !has_wide_group {
                scenario.accept(put_vm("vm", &["web"]));
                let source = scenario.source;
                scenario.accept(delete_vm(&format!("vm-{source}")));
                scenario.wait_for_convergence();
            }
            scenario.require_full_availability();
            let count_events =
                |scenario: &Scenario| ["retransmissions", "whole states"].map(|it| scenario.get_count(it));
            let [retransmission_count, state_count] = count_events(scenario);
            if is_retransmitted {
                let relay = scenario.find_primary_relay(scenario.source).unwrap();
                scenario.inject(Fault::Paused(relay));
            }
            let members =
                [put_member("first", &["shared", "db"], "10.0.1.1/32"), put_member("second", &["db"], "10.0.1.2/32")];
            for condition in commit_batch(scenario, members) {
                scenario.wait_for(millis(100), condition);
            }
            assert_eq!(count_gate_addresses(scenario), Some(4 + usize::from(has_wide_group)));
            let [new_retransmission_count, new_state_count] = count_events(scenario);
            assert_eq!(
                (new_retransmission_count > retransmission_count, new_state_count),
                (is_retransmitted, state_count)
            );
        });
    }
}

#[test]
fn every_item_of_a_batch_waits_for_an_isolated_host_through_an_election() {
    run_with_references(|scenario| {
        let source = scenario.source;
        scenario.inject(Fault::Isolated(source));
        let conditions = commit_batch(scenario, [delete_vm("member"), put_member("new", &["db"], "10.0.1.1/32")]);
        scenario.wait(LEASE / 8);
        let successor = scenario.list_stores().find(|&node| Some(node) != scenario.get_leader()).unwrap();
        scenario.elect_leader(successor);
        scenario.wait(LEASE / 8);
        assert!(conditions.iter().all(|condition| !scenario.is_resolved(condition)));
        conditions.into_iter().for_each(|condition| _ = scenario.wait_for(TIMEOUT, condition));
        assert_eq!(scenario.get_gate("vm"), None);
    });
}

#[test]
fn batch_waits_for_a_gate_that_lags_behind_its_first_item() {
    run_with_references(|scenario| {
        let source = scenario.source;
        scenario.inject(Fault::StalledBuilds(source));
        let [condition, _] = commit_batch(scenario, [put_vm("vm", &["db"]), put_vm("no-member", &[])]);
        scenario.wait(LEASE / 8);
        assert!(!scenario.is_resolved(&condition));
    });
}

#[test]
fn rule_change_after_a_deletion_waits_only_for_the_host_that_lost_the_policy() {
    for is_own_host_isolated in [false, true] {
        run_with_references(|scenario| {
            let (source, target) = (scenario.source, scenario.target);
            scenario.place("member", target);
            scenario.wait_for_convergence();
            scenario.inject(Fault::Isolated(if is_own_host_isolated { target } else { source }));
            let deletion = Condition::Acknowledged(scenario.accept(delete_vm("member")).revision);
            let change = Condition::Acknowledged(scenario.change_policy("db", Edit::Patch));
            scenario.wait(millis(100));
            assert_eq!([deletion, change].map(|it| scenario.is_resolved(&it)), [false, !is_own_host_isolated]);
        });
    }
}

#[test]
fn revocation_at_any_step_of_a_migration_holds_on_the_target() {
    for (revocation, revocation_step) in list_revocations().iter().flat_map(|command| [command; 3].into_iter().zip(0..))
    {
        run_with_references(|scenario| {
            let (source, target, mut epoch) = (scenario.source, scenario.target, Epoch::ZERO);
            scenario.require_full_availability();
            for step in 0..3 {
                match step {
                    0 => epoch = scenario.stage(target),
                    1 => scenario.release(source, epoch),
                    _ => _ = scenario.finish(epoch, Decision::Cutover),
                }
                if step == revocation_step {
                    let revision = scenario.accept(revocation.clone()).revision;
                    scenario.wait_for(millis(50), Condition::Acknowledged(revision));
                    assert_eq!(count_gate_addresses(scenario), Some(1));
                }
            }
            scenario.wait_for_gate(millis(5), target);
            assert_eq!(count_gate_addresses(scenario), Some(1));
        });
    }
}

#[test]
fn entry_that_edits_a_policy_and_a_group_changes_the_gate_once() {
    run_with_references(|scenario| {
        let commands = [put_policy("shared", Edit::Patch, 101), put_member("member", &[], ADDRESS)];
        let revision = scenario.accept(load_bulk(commands, None)).revision;
        scenario.wait_for(millis(20), Condition::Acknowledged(revision));
        assert_eq!((scenario.get_gate("vm").unwrap().1, count_gate_addresses(scenario)), (revision, Some(1)));
    });
}

#[test]
fn successor_process_reopens_a_gate_with_its_sets_while_the_store_is_down() {
    run_with_references(|scenario| {
        let (source, relays) = (scenario.source, scenario.list_relays());
        scenario.accept(set_fleet_policies(&["db"]));
        scenario.accept(put_member("new", &["db"], "fd00::1/128"));
        scenario.wait_for_convergence();
        scenario.stop_nodes(relays, Exit::Crash);
        scenario.inject_for(Fault::Stopped(source, Exit::Upgrade), millis(10));
        scenario.wait_for_gate(millis(500), source);
        assert_eq!(count_gate_addresses(scenario), Some(3));
    });
}
