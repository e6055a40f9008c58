use std::collections::HashMap;
use std::sync::Arc;

use epochwall_classifier::PolicyIndex;
use epochwall_policy::Direction::{Egress, Ingress};
use epochwall_policy::testing::RuleGenerator;
use epochwall_policy::{
    Action, Direction, Id, NicIdentity, PacketHeader, PortRange, Rule, RuleDelta, RuleSet, find_policy_match, protocol,
};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::fixture::{TestVm, allow_port, create_id, create_rule};
use super::frames::{FAMILIES, Packet, VM_MAC};
use crate::DropReason::*;
use crate::flow::tcp_flag::SYN;
use crate::ports::synthetic::{SyntheticFlow, write_frame};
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

/// A connection table that classifies with the linear matcher on every packet. It has no timeouts and no limit.
#[derive(Default)]
struct ReferenceFilter {
    policies: Vec<(Id, RuleSet)>,
    /// The first packet of each connection, under both of its directions and headers.
    connections: HashMap<(Direction, PacketHeader), SyntheticFlow>,
}

impl ReferenceFilter {
    fn find_action(&self, direction: Direction, header: &PacketHeader) -> Option<Action> {
        find_policy_match(self.policies.iter().map(|(id, rules)| (id, rules)), direction, header)
            .map(|found| found.rule.action)
    }

    fn is_forwarded(&mut self, direction: Direction, header: PacketHeader) -> bool {
        let own_action = self.find_action(direction, &header).filter(|&action| action != Action::Deny);
        if let Some(flow) = self.connections.get(&(direction, header)) {
            return match self.find_action(flow.origin, &flow.header) {
                Some(Action::AllowStateless) => own_action.is_some(),
                action => action == Some(Action::Allow),
            };
        }
        if own_action == Some(Action::Allow) && !protocol::is_icmp(header.protocol) {
            let flow = SyntheticFlow { origin: direction, header };
            self.connections.extend(Direction::ALL.map(|direction| ((direction, flow.get_header(direction)), flow)));
        }
        own_action.is_some()
    }
}

/// Covers the shortcuts that skip unchanged policies and unaffected connections: edits, reordering, attaching and detaching.
#[test]
fn after_each_random_change_batches_agree_with_a_reference_filter() {
    let mut outcome_counts = HashMap::<_, u32>::new();
    for seed in 0..60 {
        let (mut generator, mut random) = (RuleGenerator::new(seed), SmallRng::seed_from_u64(seed));
        let (mut vm, mut reference) = (TestVm::new(&[]), ReferenceFilter::default());
        vm.set_identity(NicIdentity::default());
        let pool = generator.generate_rules(60);
        let flows: Vec<_> = std::iter::repeat_with(|| generator.generate_packet(&pool))
            .map(|(origin, header)| SyntheticFlow { origin, header })
            .filter(|flow| matches!(flow.header.protocol, protocol::TCP | protocol::UDP | protocol::SCTP))
            .filter(|flow| {
                [flow.header.source_port, flow.header.destination_port]
                    .iter()
                    .all(|port| ![67, 68, 546, 547].contains(port))
            })
            .take(150)
            .collect();
        let mut policies: Vec<(Id, RuleSet, Arc<PolicyIndex>)> = Vec::new();
        for step in 0..100 {
            let rules = RuleSet::from_rules(pool.choose_multiple(&mut random, 8).cloned().collect()).unwrap();
            let policy = (create_id(&format!("policy-{step}")), rules.clone(), Arc::new(PolicyIndex::build(&rules)));
            match (
                random.random_range(0..if seed % 2 == 0 { 12 } else { 200 }),
                random.random_range(0..=policies.len()),
            ) {
                (0, _) => policies.shuffle(&mut random),
                (1 | 2, position) if position < policies.len() => drop(policies.remove(position)),
                (3, position) if position < policies.len() => policies[position] = policy,
                (6.., position) if position < policies.len() => {
                    // Several deltas between two batches, sometimes more than the filter remembers.
                    for _ in 0..[1, 1, 1, 2, 12][random.random_range(0..5)] {
                        let (_, old_rules, index) = &mut policies[position];
                        let rule = pool.choose(&mut random).unwrap();
                        let (mut delta, changed) =
                            (RuleDelta::default(), RuleSet::from_rules(vec![rule.clone()]).unwrap());
                        *(if old_rules.get(rule.id.as_str()).is_some() {
                            &mut delta.removed
                        } else {
                            &mut delta.added
                        }) = changed;
                        *old_rules = old_rules.apply_delta(&delta).unwrap();
                        *index = Arc::new(index.apply_delta(&delta).unwrap_or_else(|| PolicyIndex::build(old_rules)));
                    }
                }
                (_, position) => policies.insert(position, policy),
            }
            policies.truncate(5);
            reference.policies = policies.iter().map(|(id, rules, _)| (id.clone(), rules.clone())).collect();
            vm.gate.policies = policies.iter().map(|(id, _, index)| (id.clone(), index.clone())).collect();
            vm.publish_gate();

            let direction = Direction::ALL[random.random_range(0..2)];
            let headers: Vec<_> = (0..random.random_range(0..=64))
                .map(|_| flows.choose(&mut random).unwrap().get_header(direction))
                .collect();
            let mut frames = vec![Vec::new(); headers.len()];
            frames.iter_mut().zip(&headers).for_each(|(frame, header)| write_frame(frame, VM_MAC, header, SYN));
            let verdicts = vm.send_batch(direction, &frames.iter().map(Vec::as_slice).collect::<Vec<_>>());
            for (header, verdict) in headers.into_iter().zip(verdicts) {
                let expected = reference.is_forwarded(direction, header);
                assert_eq!(verdict == Verdict::Forward, expected, "seed {seed}, step {step}, {header:?}");
                *outcome_counts.entry(format!("{verdict:?}")).or_default() += 1;
            }
        }
    }
    assert!(outcome_counts.len() == 4 && outcome_counts.values().all(|&count| count > 1000), "{outcome_counts:?}");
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
