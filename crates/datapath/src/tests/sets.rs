//! Address sets, tiers and the action `pass`.

use std::net::IpAddr;
use std::time::{Duration, Instant};

use epochwall_address_set::{AddressDelta, AddressSet};
use epochwall_policy::Direction::{Egress, Ingress};
use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{Action, Reference, Rule, RuleSet};

use super::fixture::{TestVm, allow_port, create_id, create_rule};
use super::frames::{FAMILIES, Packet};
use crate::DropReason::*;
use crate::filter::{BATCH_SIZE, Batch, PortKind};
use crate::{GateIndex, SetBindings, Tiers};

fn get_reference() -> Reference {
    Reference::Group(create_id("web"))
}

fn parse_host(address: &str) -> IpNet {
    address.parse::<IpAddr>().unwrap().into()
}

fn create_group_rule(action: Action) -> Rule {
    Rule { source_reference: Some(get_reference()), ..create_rule(Ingress, action, 0) }
}

fn bind_group(vm: &mut TestVm, set: AddressSet) {
    vm.gate.sets = SetBindings::from_iter([(get_reference(), set)]);
    vm.publish_gate();
}

fn change_group(vm: &mut TestVm, removed: &[IpNet], added: &[IpNet]) {
    let delta = AddressDelta { removed: removed.to_vec(), added: added.to_vec() };
    bind_group(vm, vm.gate.sets.get(&get_reference()).unwrap().apply_delta(&delta));
}

/// Each element of `policies` is one policy's rules. The group is empty.
fn create_vm(policies: &[&[Rule]], tiers: Tiers) -> TestVm {
    let mut vm = TestVm::new(&[]);
    vm.gate.policies = policies.iter().flat_map(|rules| TestVm::new(rules).gate.policies).collect();
    vm.gate.tiers = tiers;
    bind_group(&mut vm, AddressSet::default());
    vm
}

#[test]
fn removing_a_member_cuts_its_connections_and_fragments_until_it_returns() {
    for ends in FAMILIES {
        let (mut vm, member) =
            (create_vm(&[&[create_group_rule(Action::Allow)]], Tiers::default()), [parse_host(ends[1])]);
        let datagram = Packet::create_udp(ends, Ingress, [9, 53], 56);
        vm.assert_dropped(&datagram, NoMatchingRule);
        change_group(&mut vm, &[], &member);
        let segments = vm.connect(ends, Ingress, [9, 22]);
        vm.assert_forwarded(&datagram.to_fragment(1, 0..16));
        change_group(&mut vm, &member, &[]);
        segments.iter().rev().for_each(|segment| vm.assert_dropped(segment, ConnectionRevoked));
        vm.assert_dropped(&datagram.to_fragment(1, 16..32), ConnectionRevoked);
        bind_group(&mut vm, AddressSet::from_prefixes(&member));
        segments.iter().rev().for_each(|segment| vm.assert_forwarded(segment));
        bind_group(&mut vm, AddressSet::from_prefixes(&[parse_host(ends[0])]));
        segments.iter().rev().for_each(|segment| vm.assert_dropped(segment, ConnectionRevoked));
    }
}

#[test]
fn a_new_member_of_a_block_list_loses_any_number_of_connections() {
    let member = [parse_host(FAMILIES[0][1])];
    for flow_count in [1, 1025] {
        let mut vm = create_vm(&[&[create_group_rule(Action::Deny)], &[allow_port(Ingress, 53)]], Tiers::default());
        let requests: Vec<_> =
            (0..flow_count).map(|port| Packet::create_udp(FAMILIES[0], Ingress, [1000 + port, 53], 0)).collect();
        requests.iter().for_each(|request| vm.assert_forwarded(request));
        change_group(&mut vm, &[], &member);
        requests.iter().for_each(|request| vm.assert_dropped(&request.to_reply(), ConnectionRevoked));
    }
}

#[test]
fn replacing_a_set_in_place_reevaluates_tracked_connections() {
    let replace_group = |vm: &mut TestVm, set: &AddressSet| {
        let reference = vm.gate.sets.iter().next().unwrap().0.clone();
        vm.replace_index(GateIndex::Set(reference, set.clone()))
    };
    let members = FAMILIES.map(|ends| parse_host(ends[1]));
    let allow_list = create_vm(&[&[create_group_rule(Action::Allow)]], Tiers::default());
    let block_list = create_vm(&[&[create_group_rule(Action::Deny)], &[allow_port(Ingress, 22)]], Tiers::default());
    let cases = [
        (allow_list, &members[..], AddressDelta { removed: vec![members[0]], added: vec![] }),
        (block_list, &[], AddressDelta { removed: vec![], added: vec![members[0]] }),
    ];
    for (mut vm, initial_members, delta) in cases {
        let initial_set = AddressSet::from_prefixes(initial_members);
        replace_group(&mut vm, &initial_set);
        let [affected, unaffected] = FAMILIES.map(|ends| vm.connect(ends, Ingress, [9, 22]));
        replace_group(&mut vm, &initial_set.apply_delta(&delta));
        affected.iter().rev().for_each(|segment| vm.assert_dropped(segment, ConnectionRevoked));
        unaffected.iter().rev().for_each(|segment| vm.assert_forwarded(segment));
        replace_group(&mut vm, &AddressSet::from_prefixes(initial_members));
        affected.iter().rev().for_each(|segment| vm.assert_forwarded(segment));
    }
}

#[test]
fn a_gate_that_lacks_a_set_drops_everything_and_then_judges_its_connections_again() {
    let mut vm = create_vm(
        &[&[create_group_rule(Action::Deny), allow_port(Ingress, 0), allow_port(Egress, 0)]],
        Tiers::default(),
    );
    let [segment, _] = vm.connect(FAMILIES[0], Ingress, [9, 22]);
    vm.gate.sets = SetBindings::default();
    vm.publish_gate();
    vm.assert_dropped(&Packet::create_udp(FAMILIES[1], Egress, [9, 53], 0), GateClosed);
    bind_group(&mut vm, AddressSet::from_prefixes(&[parse_host(FAMILIES[0][1])]));
    vm.assert_dropped(&segment, ConnectionRevoked);
}

#[test]
fn pass_skips_only_the_rest_of_its_tier() {
    let [pass, deny, allow] =
        [Action::Pass, Action::Deny, Action::Allow].map(|action| [create_rule(Ingress, action, 0)]);
    let datagram = Packet::create_udp(FAMILIES[0], Ingress, [9, 53], 0);
    let create_tiers = |fleet_count, operator_count| Tiers { fleet_count, operator_count };
    create_vm(&[&pass, &deny, &allow], create_tiers(2, 0)).assert_forwarded(&datagram);
    create_vm(&[&pass, &deny, &pass, &deny, &allow], create_tiers(2, 2)).assert_forwarded(&datagram);
    create_vm(&[&pass, &deny, &allow], create_tiers(1, 1)).assert_dropped(&datagram, DeniedByRule);
    create_vm(&[&pass, &allow], create_tiers(0, 2)).assert_dropped(&datagram, NoMatchingRule);
}

/// The tenant's rule is unchanged in each case, and so is the policy that `pass` skipped.
#[test]
fn a_connection_that_no_longer_passes_meets_the_skipped_denial() {
    let (pass, member) = ([create_group_rule(Action::Pass)], [parse_host(FAMILIES[0][1])]);
    let changes: [&dyn Fn(&mut TestVm); 5] = [
        &|vm| change_group(vm, &member, &[]),
        &|vm| bind_group(vm, AddressSet::default()),
        &|vm| vm.apply_delta(0, &pass, &[]),
        &|vm| vm.gate.policies[0] = TestVm::new(&[]).gate.policies.remove(0),
        &|vm| vm.gate.tiers = Tiers { fleet_count: 1, operator_count: 1 },
    ];
    for change in changes {
        let policies = [&pass[..], &[create_rule(Ingress, Action::Deny, 0)], &[allow_port(Ingress, 22)]];
        let mut vm = create_vm(&policies, Tiers { fleet_count: 0, operator_count: 2 });
        change_group(&mut vm, &[], &member);
        let [segment, _] = vm.connect(FAMILIES[0], Ingress, [9, 22]);
        change(&mut vm);
        vm.publish_gate();
        vm.assert_dropped(&segment, ConnectionRevoked);
    }
}

#[test]
fn an_allow_rule_that_pass_skips_does_not_keep_a_connection() {
    let policies = [&[create_rule(Ingress, Action::Pass, 0)][..], &[], &[allow_port(Ingress, 22)]];
    let mut vm = create_vm(&policies, Tiers { fleet_count: 2, operator_count: 0 });
    let [segment, _] = vm.connect(FAMILIES[0], Ingress, [9, 22]);
    vm.gate.policies[1] = TestVm::new(&[allow_port(Ingress, 0)]).gate.policies.remove(0);
    vm.gate.policies[2] = TestVm::new(&[]).gate.policies.remove(0);
    vm.publish_gate();
    vm.assert_dropped(&segment, ConnectionRevoked);
}

#[test]
fn hits_count_passes_and_references_in_every_tier_that_has_the_policy() {
    let other_rule = Rule {
        id: create_id("other"),
        source_reference: Some(Reference::Set(create_id("web"))),
        ..create_group_rule(Action::Pass)
    };
    let rules = [create_group_rule(Action::Pass), other_rule];
    let mut vm = create_vm(&[&rules, &rules], Tiers { fleet_count: 1, operator_count: 1 });
    for _ in 0..3 {
        let members = AddressSet::from_iter(FAMILIES.map(|ends| parse_host(ends[1])));
        vm.gate.sets = SetBindings::from_iter([
            (get_reference(), members),
            (Reference::Set(create_id("web")), AddressSet::default()),
        ]);
        vm.publish_gate();
        FAMILIES
            .iter()
            .for_each(|&ends| vm.assert_dropped(&Packet::create_udp(ends, Ingress, [9, 53], 0), NoMatchingRule));
    }
    let hits = vm.gate.connections.get_rule_hits(&create_id("policy"), &RuleSet::from_rules(rules.to_vec()).unwrap());
    assert_eq!(hits, [(rules[0].id.clone(), 12)]);
}

/// Sends `packet` until the VM gets whole batches, which with hundreds of candidate sets needs a set index.
fn wait_for_set_index(vm: &mut TestVm, packet: &Packet) {
    let (frame, deadline) = (packet.to_frame(), Instant::now() + Duration::from_secs(60));
    let batch = Batch { direction: Ingress, frames: &[&frame], port_kind: PortKind::Test, nic: None, can_hold: false };
    assert!(vm.pipeline.process_batch("vm", &batch).frame_limit < BATCH_SIZE);
    while vm.pipeline.process_batch("vm", &batch).frame_limit < BATCH_SIZE {
        assert!(Instant::now() < deadline, "no set index was built");
        std::thread::sleep(Duration::from_millis(1));
    }
}

#[test]
fn traffic_causes_a_set_index_that_follows_membership_changes() {
    for ends in FAMILIES {
        let references: Vec<_> =
            (0..500).map(|number| Reference::Group(create_id(&format!("group-{number}")))).collect();
        let create_set_rule = |reference: &Reference| Rule {
            id: reference.get_id().clone(),
            source_reference: Some(reference.clone()),
            ..create_group_rule(Action::Allow)
        };
        let mut vm = TestVm::new(&Vec::from_iter(references.iter().map(create_set_rule)));
        let datagram = Packet::create_udp(ends, Ingress, [9, 53], 0);
        // The second pass replaces every set, which makes the first index useless.
        for port in [22, 23] {
            vm.gate.sets =
                references.iter().map(|reference| (reference.clone(), AddressSet::from_prefixes(&[]))).collect();
            vm.publish_gate();
            wait_for_set_index(&mut vm, &datagram);
            vm.assert_dropped(&datagram, NoMatchingRule);
            let change_last_set = |vm: &mut TestVm, removed, added| {
                let (reference, set) = vm.gate.sets.iter().last().unwrap().clone();
                vm.replace_index(GateIndex::Set(reference, set.apply_delta(&AddressDelta { removed, added })));
            };
            change_last_set(&mut vm, vec![], vec![parse_host(ends[1])]);
            let segments = vm.connect(ends, Ingress, [9, port]);
            change_last_set(&mut vm, vec![parse_host(ends[1])], vec![]);
            segments.iter().for_each(|segment| vm.assert_dropped(segment, ConnectionRevoked));
            vm.assert_dropped(&datagram, NoMatchingRule);
        }
    }
}
