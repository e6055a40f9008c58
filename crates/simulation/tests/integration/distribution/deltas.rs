//! A host that has an earlier version fetches only the difference. The oracle compares each gate with the log.

use std::net::Ipv4Addr;

use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{Action, Reference};
use epochwall_simulation::cluster::{Author, Config, Exit, Fault};
use epochwall_simulation::workload::*;
use epochwall_state::command::Command;

use crate::scenario::*;

fn put_address_range(start: u32) -> Command {
    let addresses = (start..start + 9_000).map(|bits| IpNet::V4(Ipv4Addr::from_bits(bits).into())).collect();
    Command::PutAddressSet { id: parse_id("blocked"), addresses }
}

/// Passes `script` a write of a large policy, and then one of a large set. Neither edit fits an effect.
fn run_with_large_edits(expected_delta_count: u64, script: impl Fn(&mut Scenario, Command)) {
    for command in [put_policy("web", Edit::Fetch, 101), put_address_range(4_100)] {
        run_scenario(Config::default(), |scenario| {
            let reference = Reference::Set(parse_id("blocked"));
            scenario.accept(put_address_range(0));
            scenario.accept(add_reference(put_policy("shared", Edit::Patch, 100), Action::Deny, reference, None));
            scenario.accept(put_policy("web", Edit::Fetch, 100));
            scenario.accept(Command::DeleteVm { id: parse_id("bystander") });
            scenario.wait_for_convergence();
            let gate = scenario.get_gate("vm");
            script(scenario, command.clone());
            scenario.repair_all();
            scenario.wait(millis(1_000));
            scenario.wait_for_convergence();
            assert!(scenario.get_gate("vm") > gate);
            assert_eq!(scenario.get_count("applied deltas"), expected_delta_count);
        });
    }
}

#[test]
fn large_edit_reaches_a_host_as_a_delta_with_or_without_a_preparation() {
    for author in [Author::Waits, Author::SkipsPreparation] {
        run_with_large_edits(1, |scenario, command| {
            scenario.require_full_availability();
            scenario.start_upload(command, author);
        });
    }
}

#[test]
fn successor_process_fetches_a_delta_from_the_version_that_it_inherits() {
    run_with_large_edits(1, |scenario, command| {
        let source = scenario.source;
        scenario.inject(Fault::Stopped(source, Exit::Upgrade));
        scenario.accept(command);
    });
}

#[test]
fn host_whose_base_is_no_longer_retained_fetches_the_whole_body() {
    run_with_large_edits(0, |scenario, command| {
        let (source, is_policy) = (scenario.source, matches!(command, Command::PutPolicy { .. }));
        scenario.inject(Fault::Paused(source));
        scenario.accept(command);
        for serial in 0..33 {
            scenario.accept(if is_policy {
                add_rule("web", 200 + u64::from(serial))
            } else {
                put_address_range(4_101 + serial)
            });
        }
    });
}
