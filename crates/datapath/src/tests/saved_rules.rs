//! The rule versions that move with an incomplete table.

use std::fs::File;
use std::time::Duration;

use epochwall_address_set::AddressSet;
use epochwall_policy::Direction::{Egress, Ingress};
use epochwall_policy::{Action, ChangeSummary, PortBlocks, Reference, Rule, RuleSet, Tier};

use super::fixture::{TestVm, allow_port, create_id, create_rule};
use super::frames::{FAMILIES, Packet};
use crate::DropReason::*;
use crate::RuleVersion;
use crate::verdict::Verdict;

const IPV4: [&str; 2] = FAMILIES[0];

fn create_late_vm() -> TestVm {
    let vm = TestVm::new(&[allow_port(Egress, 0)]);
    vm.gate.connections.set_delivery_deadline(Some(Duration::MAX));
    vm
}

fn create_version(rules: impl IntoIterator<Item = Rule>) -> RuleVersion {
    RuleVersion { policies: vec![(Tier::Tenant, RuleSet::from_rules(Vec::from_iter(rules)).unwrap())], sets: vec![] }
}

fn save_version(vm: &TestVm, number: u64, version: RuleVersion) {
    let ports = version.policies.iter().fold(PortBlocks::default(), |ports, (_, rules)| ports.add_rules(rules));
    vm.gate.connections.save_rules(number, ports, Some(version));
}

/// Returns a late VM that has imported the export of `vm`.
fn move_table(vm: &TestVm) -> TestVm {
    let next = create_late_vm();
    next.import_chunks(&vm.gate.connections.export_all());
    next
}

fn create_reply(port: u16) -> Packet {
    Packet::create_udp(IPV4, Egress, [port, 9], 0)
}

#[test]
fn a_saved_version_survives_crashes_and_moves_until_the_table_is_complete() {
    let (directory, vm) = (tempfile::tempdir().unwrap(), TestVm::new(&[]));
    let path = directory.path().join("table");
    vm.gate.connections.set_file_path(Some(path.clone()));
    save_version(&vm, 1, create_version((1300..1400).map(|port| allow_port(Ingress, port))));
    save_version(&vm, 2, create_version([allow_port(Ingress, 53)]));
    let restarted = create_late_vm();
    restarted.gate.connections.import_file(File::open(&path).unwrap()).unwrap();
    for mut copy in [move_table(&move_table(&restarted)), restarted] {
        [53, 1399].into_iter().for_each(|port| copy.assert_dropped(&create_reply(port), ConnectionRevoked));
        copy.assert_forwarded(&create_reply(54));
        assert_eq!(copy.gate.connections.get_counters().connections, 1);
        copy.gate.connections.set_delivery_deadline(None);
        move_table(&copy).assert_forwarded(&create_reply(53));
        copy.assert_forwarded(&create_reply(53));
    }
}

#[test]
fn a_saved_version_keeps_its_denials_tiers_and_sets() {
    let reference = Reference::Set(create_id("peers"));
    let mut version = create_version([Rule { source_reference: Some(reference.clone()), ..allow_port(Ingress, 0) }]);
    let fleet_rules = vec![create_rule(Ingress, Action::Deny, 54), create_rule(Ingress, Action::Pass, 53)];
    let denials = [fleet_rules, vec![create_rule(Ingress, Action::Deny, 53)]];
    version.policies.splice(..0, denials.map(|rules| (Tier::Fleet, RuleSet::from_rules(rules).unwrap())));
    version.sets.push((reference, AddressSet::from_prefixes(&[IPV4[1].parse::<std::net::IpAddr>().unwrap().into()])));
    let vm = create_late_vm();
    save_version(&vm, 1, version);
    let mut next = move_table(&vm);
    next.assert_dropped(&create_reply(53), ConnectionRevoked);
    next.assert_forwarded(&create_reply(54));
    next.assert_forwarded(&Packet::create_udp([IPV4[0], "192.0.2.77"], Egress, [53, 9], 0));
}

#[test]
fn late_table_knows_the_first_of_33_rule_versions() {
    let vm = create_late_vm();
    (1..=33).for_each(|port| save_version(&vm, port.into(), create_version([allow_port(Ingress, port)])));
    for mut copy in [move_table(&vm), vm] {
        (1..=33).for_each(|port| copy.assert_dropped(&create_reply(port), ConnectionRevoked));
        copy.assert_forwarded(&create_reply(2048));
        copy.gate.connections.clear_saved_rules();
        copy.assert_forwarded(&create_reply(33));
    }
}

#[test]
fn moved_late_table_knows_a_large_policy() {
    let vm = create_late_vm();
    save_version(&vm, 1, create_version((1..2000).map(|port| allow_port(Ingress, port))));
    let mut next = move_table(&vm);
    save_version(&next, 2, create_version([]));
    next.gate.connections.set_fence_time(next.pipeline.now);
    next.assert_dropped(&create_reply(1), ConnectionRevoked);
    next.assert_forwarded(&create_reply(40_000));
    let addresses = IPV4.map(|address| crate::flow::to_bits(address.parse().unwrap()));
    let header = crate::flow::FlowKey::new(Egress, false, 17, addresses, [1, 9]).to_header(Ingress);
    assert!(next.gate.connections.has_connection(Ingress, &header, true, 2));
    next.advance_seconds(182);
    next.assert_forwarded(&create_reply(1));
}

#[test]
fn an_unsaved_version_drops_nothing_in_a_process_that_has_it() {
    let mut version = create_version([allow_port(Ingress, 0)]);
    version
        .policies
        .splice(..0, create_version((1..2000).map(|port| create_rule(Ingress, Action::Deny, port))).policies);
    let vm = create_late_vm();
    save_version(&vm, 7, version.clone());
    let mut next = move_table(&vm);
    save_version(&next, 7, version);
    next.assert_forwarded(&create_reply(53));
}

#[test]
fn all_saved_versions_share_one_size_limit() {
    let vm = create_late_vm();
    for number in 1..=32 {
        save_version(&vm, number.into(), create_version((number..number + 100).map(|port| allow_port(Ingress, port))));
    }
    assert!(vm.gate.connections.export_all().concat().len() < 16 * 1024);
    move_table(&vm).assert_dropped(&create_reply(131), ConnectionRevoked);
}

fn collect_ports(rule: Rule) -> PortBlocks {
    PortBlocks::default().add_rules(&RuleSet::from_rules(vec![rule]).unwrap())
}

#[test]
fn a_missing_version_drops_only_ports_that_a_change_can_have_revoked() {
    let vm = create_late_vm();
    (1..=33).for_each(|number| save_version(&vm, number, create_version([])));
    let allowed_ports = collect_ports(allow_port(Ingress, 0));
    let revocation = ChangeSummary::from_revocation(collect_ports(allow_port(Ingress, 5000)));
    vm.gate.connections.record_changes(ChangeSummary { allowed_ports, ..revocation });
    for mut copy in [move_table(&vm), vm] {
        copy.assert_forwarded(&create_reply(40_000));
        copy.assert_forwarded(&create_reply(53));
        copy.assert_dropped(&create_reply(5000), ConnectionRevoked);
    }
}

#[test]
fn a_change_that_no_process_has_recorded_is_unknown() {
    // The first version of the next process, the fence, and whether ports 5,000 and 40,000 are then forwarded.
    let cases = [(7, u64::MAX, [true, true]), (8, u64::MAX, [false, false]), (8, 7, [true, false])];
    for (version, fence_revision, expected) in cases {
        let vm = create_late_vm();
        vm.gate.connections.save_rules(6, collect_ports(allow_port(Ingress, 40_000)), None);
        vm.gate.connections.record_changes(ChangeSummary { covered_revision: 7, ..ChangeSummary::default() });
        let mut next = move_table(&vm);
        next.gate.connections.resume_changes(version, fence_revision);
        let actual = [5000, 40_000].map(|port| next.send_packet(&create_reply(port)) == Verdict::Forward);
        assert_eq!(actual, expected, "version {version}, fence_revision {fence_revision}");
        next.assert_forwarded(&create_reply(50_000));
        next.gate.connections.set_delivery_deadline(None);
        next.assert_forwarded(&create_reply(5001));
    }
}

#[test]
fn another_hosts_summary_hides_no_gap() {
    let (source, mut target) = (create_late_vm(), create_late_vm());
    source.gate.connections.record_changes(ChangeSummary { covered_revision: 7, ..ChangeSummary::default() });
    target.gate.connections.import_from_peer(&source.gate.connections.export_all()[0], false).unwrap();
    target.gate.connections.resume_changes(7, u64::MAX);
    target.assert_dropped(&create_reply(5000), ConnectionRevoked);
}
