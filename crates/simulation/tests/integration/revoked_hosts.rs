//! A revoked host loses its lease whatever the state of the relays, and no other host does.

use epochwall_simulation::cluster::{Config, Exit, Fault};
use epochwall_state::NodeCertificate;
use epochwall_state::command::Command;

use crate::scenario::*;

fn record_source_certificate(scenario: &mut Scenario, serial: &str) {
    let certificate = NodeCertificate {
        serial: serial.into(),
        issued_unix_time_ms: 0,
        expires_unix_time_ms: u64::MAX,
        overdue_unix_time_ms: u64::MAX,
        authority_expires_unix_time_ms: u64::MAX,
    };
    let node = format!("agent/{}", scenario.get_identity(scenario.source));
    scenario.accept(Command::RecordCertificate { node, certificate });
}

#[test]
fn only_the_revoked_host_stops_forwarding_while_every_relay_is_down() {
    run_scenario(Config { host_count: 8, embedded_relay_capacity: 0, ..Config::default() }, |scenario| {
        record_source_certificate(scenario, "0a");
        let other_hosts = Vec::from_iter(scenario.list_hosts().filter(|&host| host != scenario.source));
        scenario.require_availability(&other_hosts);
        for relay in scenario.list_dedicated_relays() {
            scenario.inject(Fault::Stopped(relay, Exit::Crash));
        }
        let (source, stores) = (scenario.source, scenario.list_stores());
        scenario.block_senders(stores, source);
        scenario.wait(LEASE * 2);
        assert!(scenario.get_gate("vm").is_some());
        scenario.accept(Command::RevokeCertificate { serial: "0a".into() });
        scenario.wait(LEASE + millis(500));
        assert_eq!(scenario.get_gate("vm"), None);
        scenario.wait(LEASE * 2);
        assert_eq!(scenario.get_gate("vm"), None);
    });
}

/// Stops the relays, cuts the source off from the store nodes, and revokes `serial`.
fn revoke_in_relay_outage(scenario: &mut Scenario, serial: &str, should_forward: bool) {
    let (source, stores) = (scenario.source, scenario.list_stores());
    let valid_hosts = Vec::from_iter(scenario.list_hosts().filter(|&host| should_forward || host != source));
    scenario.require_availability(&valid_hosts);
    for relay in scenario.list_dedicated_relays() {
        scenario.inject(Fault::Stopped(relay, Exit::Crash));
    }
    scenario.block_senders(stores, source);
    scenario.wait(LEASE * 2);
    scenario.accept(Command::RevokeCertificate { serial: serial.into() });
    for duration in [LEASE + millis(500), LEASE * 2] {
        scenario.wait(duration);
        assert_eq!(scenario.get_gate("vm").is_some(), should_forward, "{serial} is revoked");
    }
}

#[test]
fn host_that_reaches_only_the_witnesses_is_fenced_by_its_unreported_certificate() {
    run_scenario(Config { host_count: 8, embedded_relay_capacity: 0, ..Config::default() }, |scenario| {
        record_source_certificate(scenario, "0a");
        let source = scenario.source;
        scenario.install_certificate(source, "0b");
        // Only a repeated statement is still valid.
        scenario.wait(LEASE * 4);
        revoke_in_relay_outage(scenario, "0b", false);
    });
}

#[test]
fn statement_of_another_certificate_does_not_override_a_revoked_record() {
    run_scenario(Config { host_count: 8, embedded_relay_capacity: 0, ..Config::default() }, |scenario| {
        let source = scenario.source;
        scenario.install_certificate(source, "0a");
        record_source_certificate(scenario, "0b");
        revoke_in_relay_outage(scenario, "0b", false);
    });
}

#[test]
fn statement_that_a_host_no_longer_repeats_expires() {
    run_scenario(Config { host_count: 8, embedded_relay_capacity: 0, ..Config::default() }, |scenario| {
        let source = scenario.source;
        scenario.install_certificate(source, "0a");
        scenario.wait(LEASE);
        // The leader now has the statement too.
        scenario.accept(Command::RevokeCertificate { serial: "ff".into() });
        scenario.wait(LEASE);
        // The next process states no certificate.
        scenario.inject_for(Fault::Stopped(source, Exit::Upgrade), millis(10));
        record_source_certificate(scenario, "0b");
        scenario.wait(LEASE * 2);
        revoke_in_relay_outage(scenario, "0a", true);
    });
}

/// The simulated links check no certificate, as if the host had installed a new one and not yet reported it.
#[test]
fn host_that_has_replaced_its_revoked_certificate_keeps_forwarding() {
    run_scenario(Config::default(), |scenario| {
        record_source_certificate(scenario, "0a");
        scenario.require_full_availability();
        scenario.accept(Command::RevokeCertificate { serial: "0a".into() });
        scenario.wait(LEASE * 2);
        scenario.enforce_change("web", LEASE);
        scenario.wait(LEASE * 2);
    });
}
