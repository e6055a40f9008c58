//! Long sequences of deltas with no rebuild in between.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use az::WrappingAs;
use epochwall_classifier::PolicyIndex;
use epochwall_policy::{
    Direction, MAX_PATCHED_RULES, PortRange, Rule, RuleSet, ipnet::IpNet, protocol, testing::RuleGenerator,
};
use rand::{Rng, seq::SliceRandom};

use crate::reference::{assert_matches_reference, create_delta, create_rule, generate_packets};

/// An index and its rules, which edits change together.
struct EditedPolicy {
    generator: RuleGenerator,
    index: PolicyIndex,
    rules: Vec<Rule>,
    /// The rules that were removed or added since the last check.
    changed: Vec<Rule>,
}

impl EditedPolicy {
    fn new(rules: Vec<Rule>) -> Self {
        let index = PolicyIndex::build(&RuleSet::from_rules(rules.clone()).unwrap());
        Self { generator: RuleGenerator::new(rules.len() as u64), index, rules, changed: Vec::new() }
    }

    /// Removes random rules.
    fn edit_rules(&mut self, removed_count: usize, added: Vec<Rule>) {
        let mut remove_rule = || {
            let index = self.generator.random.random_range(0..self.rules.len());
            self.rules.swap_remove(index)
        };
        let removed: Vec<_> = (0..removed_count).map(|_| remove_rule()).collect();
        self.index = self.index.apply_delta(&create_delta(&removed, &added)).expect("a small delta is patched");
        self.changed.extend(removed.iter().chain(&added).cloned());
        self.rules.extend(added);
    }

    fn check_verdicts(&mut self, packet_count: usize, context: &str) {
        let mut packets = generate_packets(&mut self.generator, &std::mem::take(&mut self.changed), packet_count);
        packets.extend(generate_packets(&mut self.generator, &self.rules, packet_count));
        assert_matches_reference(&self.index, &RuleSet::from_rules(self.rules.clone()).unwrap(), &packets, context);
    }
}

fn create_prefix(is_ipv6: bool, bits: u32, length: u8) -> Option<IpNet> {
    let address: IpAddr =
        if is_ipv6 { Ipv6Addr::from_bits(u128::from(bits) << 96).into() } else { Ipv4Addr::from_bits(bits).into() };
    Some(IpNet::new_assert(address, length).trunc())
}

/// All these rules have one slot in any table, and each matches about one packet in 500 of the others.
fn create_range_rule(is_ipv6: bool, number: u32, priority: u32) -> Rule {
    let hash = number.wrapping_mul(0x9e37_79b1);
    let first = (hash >> 17) as u16;
    Rule {
        priority,
        protocol: Some(hash.wrapping_as::<u8>()),
        source: create_prefix(is_ipv6, 0, 1),
        destination_ports: PortRange { first, last: first + 32_768 },
        ..create_rule(number)
    }
}

#[test]
fn random_edits_of_any_size_match_the_reference() {
    for (seed, rule_count) in (0..).zip([0, 50, 800, 6_000]) {
        let mut generator = RuleGenerator::new(seed);
        let mut policy = EditedPolicy::new(generator.generate_rules(rule_count));
        for step in 1..=240 {
            let max_count = [1, 1, 8, 60, 512][generator.random.random_range(0..5)];
            let [removed_count, added_count] = [(); 2].map(|()| generator.random.random_range(0..=max_count));
            policy.edit_rules(removed_count.min(policy.rules.len()), generator.generate_rules(added_count));
            if step % 30 == 0 {
                policy.check_verdicts(150, &format!("{rule_count} rules, step {step}"));
            }
        }
    }
}

/// The bound is that of `docs/classifier.md`. With one priority, removals cannot find a rule by its precedence.
#[test]
fn rules_that_fit_no_table_are_patched_without_limit_at_a_bounded_lookup_cost() {
    for (is_ipv6, priority_count, edit_size) in [(false, 5_000, 300), (true, 5_000, 300), (false, 1, 97), (true, 50, 1)]
    {
        let mut numbers = 0..;
        let mut create_rules = |rule_count| {
            let numbers = numbers.by_ref().take(rule_count);
            Vec::from_iter(numbers.map(|number| create_range_rule(is_ipv6, number, number * 7 % priority_count)))
        };
        let mut policy = EditedPolicy::new(create_rules(5_000));
        let get_cost = |index: &PolicyIndex| index.get_lookup_cost(Direction::Ingress, is_ipv6) as usize;
        let (built_cost, remainder_cost) = (get_cost(&policy.index), 300);
        for step in 1..=400 {
            policy.edit_rules(edit_size, create_rules(edit_size));
            let overflow_count = 7 + (step * edit_size).min(policy.rules.len()) / 900;
            assert!(get_cost(&policy.index) <= built_cost + overflow_count * remainder_cost, "step {step}");
            if step % 100 == 2 {
                policy.check_verdicts(200, &format!("is_ipv6 {is_ipv6}, edits of {edit_size}, step {step}"));
            }
        }
        assert!(policy.index.needs_rebuild());
        while policy.rules.len() > 1 {
            policy.edit_rules(policy.rules.len().div_ceil(2).min(MAX_PATCHED_RULES), Vec::new());
            policy.check_verdicts(20, &format!("is_ipv6 {is_ipv6}, {} rules left", policy.rules.len()));
        }
    }
}

/// Each host has three rules, so most removals need a new block.
#[test]
fn edits_go_on_after_the_patched_blocks_reach_their_limit() {
    for is_ipv6 in [false, true] {
        let create_host_rule = |number: u32| Rule {
            protocol: Some([protocol::TCP, protocol::UDP, protocol::SCTP][number as usize % 3]),
            source: create_prefix(is_ipv6, number / 3, 32),
            ..create_rule(number)
        };
        let mut policy = EditedPolicy::new((0..45_000).map(create_host_rule).collect());
        for first_number in (45_000..65_000).step_by(400) {
            policy.edit_rules(600, (first_number..first_number + 400).map(create_host_rule).collect());
        }
        assert!(policy.index.get_lookup_cost(Direction::Ingress, is_ipv6) > 200, "the overflow has rules");
        policy.check_verdicts(150, &format!("is_ipv6 {is_ipv6}"));
    }
}

#[test]
fn a_patch_changes_no_earlier_version() {
    let create_rules = |numbers: std::ops::Range<u32>| Vec::from_iter(numbers.map(|n| create_range_rule(false, n, n)));
    let mut policy = EditedPolicy::new(create_rules(0..1_000));
    let mut versions = Vec::new();
    for step in 1..6 {
        let mut added = create_rules(step * 1_000..step * 1_000 + 200);
        added.extend(policy.generator.generate_rules(200).into_iter().map(|rule| Rule { priority: u32::MAX, ..rule }));
        policy.edit_rules(300, added);
        versions.push((policy.index.clone(), policy.rules.clone()));
    }
    for (index, rules) in versions {
        let packets = generate_packets(&mut policy.generator, &policy.changed, 300);
        assert_matches_reference(&index, &RuleSet::from_rules(rules).unwrap(), &packets, "an earlier version");
    }
}

#[test]
fn only_apply_large_delta_accepts_a_delta_that_is_not_patchable() {
    let mut generator = RuleGenerator::new(1);
    let mut rules: Vec<_> = (0..9_000).map(|number| create_range_rule(false, number, number)).collect();
    rules.shuffle(&mut generator.random);
    let index = PolicyIndex::build(&RuleSet::from_rules(rules[..3_000].to_vec()).unwrap());
    let create_addition = |added_count| create_delta(&rules[..1], &rules[3_000..][..added_count]);
    assert!(index.apply_delta(&create_addition(MAX_PATCHED_RULES - 1)).is_some());
    assert!(index.apply_delta(&create_addition(MAX_PATCHED_RULES)).is_none());
    let patched = index.apply_large_delta(&create_delta(&rules[..2_000], &rules[3_000..])).unwrap();
    let packets = generate_packets(&mut generator, &rules, 500);
    assert_matches_reference(&patched, &RuleSet::from_rules(rules[2_000..].to_vec()).unwrap(), &packets, "large delta");
}

#[test]
fn adding_and_removing_one_rule_repeatedly_needs_no_rebuild() {
    let create_host_rule = |number| Rule { source: create_prefix(false, number, 32), ..create_rule(number) };
    let mut index = PolicyIndex::build(&RuleSet::from_rules((0..800).map(create_host_rule).collect()).unwrap());
    for number in 800..810 {
        let delta = create_delta(&[], &[create_host_rule(number)]);
        for _ in 0..100 {
            index = index.apply_delta(&delta).unwrap().apply_delta(&delta.invert()).unwrap();
        }
    }
    assert!(!index.needs_rebuild());
}
