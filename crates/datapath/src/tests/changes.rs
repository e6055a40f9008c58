use epochwall_policy::Direction::{Egress, Ingress};
use epochwall_policy::{Action, PortRange, Rule};

use super::fixture::{TestVm, allow_port, create_id, create_rule};
use super::frames::{FAMILIES, Packet};
use crate::DropReason::*;
use crate::flow::tcp_flag::SYN;
use crate::verdict::Verdict;

#[test]
fn revoking_a_rule_cuts_its_connections_both_ways_until_it_returns() {
    for ends in FAMILIES {
        let rules = [allow_port(Ingress, 22), allow_port(Ingress, 443), allow_port(Egress, 0)];
        let mut vm = TestVm::new(&rules);
        let [revoked, other] = [22, 443].map(|port| vm.connect(ends, Ingress, [40_000, port]));
        vm.set_rules(&rules[1..]);
        revoked.iter().rev().for_each(|segment| vm.assert_dropped(segment, ConnectionRevoked));
        vm.assert_dropped(&revoked[1].with_flags(SYN), ConnectionRevoked);
        other.iter().for_each(|segment| vm.assert_forwarded(segment));
        vm.set_rules(&rules[..1]);
        revoked.iter().rev().for_each(|segment| vm.assert_forwarded(segment));
    }
}

#[test]
fn a_revoked_flow_blocks_both_directions_until_it_expires_and_retries_do_not_delay_that() {
    let mut vm = TestVm::new(&[allow_port(Ingress, 53), allow_port(Egress, 0)]);
    let request = Packet::create_udp(FAMILIES[0], Ingress, [9, 53], 0);
    vm.assert_forwarded(&request);
    vm.set_rules(&[allow_port(Egress, 0)]);
    for _ in 0..30 {
        vm.assert_dropped(&request.to_reply(), ConnectionRevoked);
        vm.assert_dropped(&request, ConnectionRevoked);
        vm.advance_seconds(1);
    }
    vm.assert_dropped(&request, NoMatchingRule);
    vm.assert_forwarded(&request.to_reply());
}

#[test]
fn a_revoked_tcp_connection_blocks_its_segments_but_after_a_minute_not_a_new_connection() {
    let rules = [allow_port(Ingress, 179), allow_port(Egress, 0)];
    let mut vm = TestVm::new(&rules);
    let [restored, replaced] = [1, 2].map(|port| vm.connect(FAMILIES[0], Ingress, [port, 179]));
    vm.set_rules(&rules[1..]);
    vm.advance_seconds(59);
    vm.assert_dropped(&replaced[1].with_flags(SYN), ConnectionRevoked);
    vm.advance_seconds(1);
    vm.connect(FAMILIES[0], Egress, [179, 2]);
    vm.advance_seconds(3600);
    vm.assert_dropped(&restored[0].with_flags(SYN), NoMatchingRule);
    restored.iter().for_each(|segment| vm.assert_dropped(segment, ConnectionRevoked));
    vm.set_rules(&rules[..1]);
    restored.iter().rev().for_each(|segment| vm.assert_forwarded(segment));
}

#[test]
fn no_denial_outlives_the_rules_return() {
    let mut vm = TestVm::new(&[]);
    let datagram = Packet::create_udp(FAMILIES[0], Ingress, [9, 53], 0);
    vm.assert_dropped(&datagram, NoMatchingRule);
    for _ in 0..3 {
        vm.set_rules(&[allow_port(Ingress, 53)]);
        vm.assert_forwarded(&datagram);
        vm.set_rules(&[allow_port(Ingress, 53), create_rule(Ingress, Action::Deny, 0)]);
        vm.assert_dropped(&datagram, ConnectionRevoked);
    }
}

#[test]
fn a_broad_deny_of_higher_priority_beats_a_narrow_allow_in_every_order() {
    let prefixes = [
        ("203.0.113.9/32", 30, Action::Allow),
        ("203.0.0.0/16", 20, Action::Deny),
        ("203.0.113.0/28", 20, Action::Allow),
    ];
    let rules = prefixes.map(|(prefix, priority, action)| Rule {
        priority,
        source: prefix.parse().ok(),
        ..create_rule(Ingress, action, 0)
    });
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let (mut vm, mut added) = (TestVm::new(&[]), Vec::new());
        for (position, index) in order.into_iter().enumerate() {
            added.push(Rule { id: create_id(&format!("rule-{position}")), ..rules[index].clone() });
            vm.set_rules(&added);
            let verdict = vm.send_packet(&Packet::create_udp(FAMILIES[0], Ingress, [9, 53], 0));
            assert_eq!(verdict == Verdict::Forward, !order[..=position].contains(&1), "order {order:?}");
        }
    }
}

#[test]
fn a_batch_that_expensive_policies_split_keeps_every_verdict() {
    let rules: Vec<_> = (1..2000)
        .map(|number| {
            let (id, source_ports) =
                (create_id(&format!("rule-{number}")), PortRange { first: number, last: 40_000 - number });
            Rule {
                id,
                source_ports,
                destination_ports: PortRange { first: 9000 - number, last: 50_000 + number },
                ..allow_port(Ingress, 0)
            }
        })
        .collect();
    let mut vm = TestVm::new(&rules);
    let policy = vm.gate.policies[0].clone();
    // So many that at most 16 packets fit in the time of a batch.
    vm.gate.policies = vec![policy.clone(); 5000_usize.div_ceil(policy.1.get_lookup_cost(Ingress, false) as usize)];
    vm.publish_gate();
    let frames: Vec<_> = (0..64)
        .map(|index| {
            Packet::create_udp(FAMILIES[0], Ingress, [3000 + index, if index % 3 == 0 { 10_000 } else { 1 }], 0)
                .to_frame()
        })
        .collect();
    let verdicts = vm.send_batch(Ingress, &frames.iter().map(Vec::as_slice).collect::<Vec<_>>());
    let expected = (0..64).map(|index| if index % 3 == 0 { Verdict::Forward } else { Verdict::Drop(NoMatchingRule) });
    assert_eq!(verdicts, expected.collect::<Vec<_>>());
    assert_eq!(vm.gate.connections.get_counters().get_packet_count(), 64);
}
