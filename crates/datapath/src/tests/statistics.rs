use epochwall_policy::Direction::{Egress, Ingress};
use epochwall_policy::{Action, Rule, RuleSet};

use super::fixture::{TestVm, allow_port, create_id, create_rule};
use super::frames::{FAMILIES, Packet};
use crate::DropReason::*;

#[test]
fn rule_hits_count_decisions_in_both_families_and_survive_changes() {
    let rules = [allow_port(Ingress, 22), create_rule(Ingress, Action::Deny, 23), allow_port(Ingress, 80)];
    let mut vm = TestVm::new(&rules[..2]);
    for ends in FAMILIES {
        let [segment, _] = vm.connect(ends, Ingress, [9, 22]);
        (0..3).for_each(|_| vm.assert_dropped(&Packet::create_udp(ends, Ingress, [9, 23], 0), DeniedByRule));
        vm.set_rules(&rules);
        vm.assert_forwarded(&segment);
    }
    let hits = vm.gate.connections.get_rule_hits(&create_id("policy"), &RuleSet::from_rules(rules.to_vec()).unwrap());
    assert_eq!(hits, [(rules[0].id.clone(), 2), (rules[1].id.clone(), 6)]);
    let counters = vm.gate.connections.get_counters();
    assert_eq!((counters.ingress.forwarded, counters.egress.forwarded, counters.created_connections), (6, 2, 2));
}

#[test]
fn the_drop_log_names_the_packet_and_rule_at_a_bounded_rate() {
    let rule = create_rule(Ingress, Action::Deny, 23);
    let mut vm = TestVm::new(std::slice::from_ref(&rule));
    for _ in 0..20 {
        (0..100).for_each(|port| {
            vm.assert_dropped(&Packet::create_udp(FAMILIES[0], Ingress, [1000 + port, 23], 0), DeniedByRule)
        });
        vm.advance_seconds(1);
    }
    let log = vm.gate.connections.get_drop_log();
    assert_eq!(log.iter().map(|record| record.sequence).collect::<Vec<_>>(), (73..=200).collect::<Vec<_>>());
    let (record, header) = (&log[127], log[127].header.unwrap());
    assert_eq!(
        (header.source.to_string().as_str(), header.source_port, header.destination_port),
        (FAMILIES[0][1], 1009, 23)
    );
    assert_eq!((record.reason, record.policy.clone()), (DeniedByRule, Some(create_id("policy"))));
    assert_eq!(record.rule_fingerprint, epochwall_classifier::iter_fingerprints(&rule).next());
}

#[test]
fn connections_of_a_former_tenant_stay_marked_in_a_copy_until_they_expire() {
    let [mut source, mut target] = [(); 2].map(|()| TestVm::with_limit(&[allow_port(Ingress, 0)], 3));
    let create_packet = |port| Packet::create_udp(FAMILIES[0], Ingress, [port, 53], 0);
    let get_counts = |vm: &TestVm| {
        let counters = vm.gate.connections.get_counters();
        (counters.connections, counters.former_tenant_connections)
    };
    (1..3).for_each(|port| source.assert_forwarded(&create_packet(port)));
    target.import_chunks(&source.gate.connections.export_all());
    source.gate.connections.mark_former_tenant();
    source.assert_forwarded(&create_packet(1).to_reply());
    source.assert_forwarded(&create_packet(3));
    target.import_chunks(&source.gate.connections.export_changes());
    assert_eq!([&source, &target].map(get_counts), [(3, 2); 2]);
    target.advance_seconds(600);
    (1..4).for_each(|port| target.assert_forwarded(&create_packet(port)));
    assert_eq!(get_counts(&target), (3, 0));
}

#[test]
fn late_entries_of_a_former_tenant_are_marked_at_their_import() {
    for has_former_tenant in [false, true] {
        let [mut source, target] = [(); 2].map(|()| TestVm::with_limit(&[allow_port(Ingress, 0)], 3));
        source.assert_forwarded(&Packet::create_udp(FAMILIES[0], Ingress, [1, 53], 0));
        for chunk in source.gate.connections.export_all() {
            target.gate.connections.import_from_peer(&chunk, u64::MAX, has_former_tenant).unwrap();
        }
        let counters = target.gate.connections.get_counters();
        assert_eq!((counters.connections, counters.former_tenant_connections), (1, u64::from(has_former_tenant)));
    }
}

#[test]
fn rule_hits_survive_a_detachment_of_their_policy_and_a_new_priority() {
    let rule = allow_port(Ingress, 22);
    let mut vm = TestVm::new(std::slice::from_ref(&rule));
    let get_hits = |vm: &TestVm, rules: &[Rule]| {
        vm.gate.connections.get_rule_hits(&create_id("policy"), &RuleSet::from_rules(rules.to_vec()).unwrap())
    };
    vm.connect(FAMILIES[0], Ingress, [9, 22]);
    vm.gate.policies.clear();
    vm.publish_gate();
    vm.assert_dropped(&Packet::create_udp(FAMILIES[0], Ingress, [9, 23], 0), NoMatchingRule);
    vm.set_rules(std::slice::from_ref(&rule));
    assert_eq!(get_hits(&vm, std::slice::from_ref(&rule)), [(rule.id.clone(), 1)]);
    let rules =
        [Rule { priority: 70_000, ..rule.clone() }, Rule { id: create_id("shadowed"), priority: 80_000, ..rule }];
    vm.set_rules(&rules);
    vm.connect(FAMILIES[0], Ingress, [10, 22]);
    assert_eq!(get_hits(&vm, &rules), [(rules[0].id.clone(), 2)]);
    assert_eq!(vm.gate.connections.get_hit_restart_unix_time_ms(), 0);
    vm.gate.connections.mark_former_tenant();
    assert_eq!(get_hits(&vm, &rules), []);
}

#[test]
fn the_drop_log_names_the_rule_that_denies_the_first_packet_of_a_revoked_connection() {
    let [denial, reply_denial] = [(Ingress, 22), (Egress, 9)].map(|(side, port)| create_rule(side, Action::Deny, port));
    let mut vm = TestVm::new(&[allow_port(Ingress, 22)]);
    let segments = vm.connect(FAMILIES[0], Ingress, [9, 22]);
    let fingerprint = epochwall_classifier::iter_fingerprints(&denial).next();
    for (rule, expected) in [(reply_denial, None), (denial, fingerprint)] {
        vm.set_rules(&[rule]);
        for segment in &segments {
            vm.assert_dropped(segment, ConnectionRevoked);
            let record = vm.gate.connections.get_drop_log().pop().unwrap();
            assert_eq!((record.policy.is_some(), record.rule_fingerprint), (expected.is_some(), expected));
        }
    }
}
