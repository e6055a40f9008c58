//! Fresh builds.

use epochwall_classifier::{InstructionSet, PolicyIndex};
use epochwall_policy::{RuleSet, testing::RuleGenerator};

use crate::reference::{assert_matches_reference, classify_packets, generate_packets};

#[test]
fn random_rule_sets_match_the_reference() {
    for (seed, rule_count) in (0..).zip([0, 1, 2, 7, 8, 9, 17, 40, 100, 300].repeat(10).into_iter().chain([1500, 6000]))
    {
        let mut generator = RuleGenerator::new(seed);
        let rules = generator.generate_rules(rule_count);
        let packets = generate_packets(&mut generator, &rules, 500);
        let rules = RuleSet::from_rules(rules).unwrap();
        assert_matches_reference(&PolicyIndex::build(&rules), &rules, &packets, &format!("seed {seed}"));
    }
}

#[test]
fn a_batch_may_mix_policies() {
    let mut generator = RuleGenerator::new(1);
    let policies = [0, 1, 30, 200, 3000].map(|rule_count| {
        let rules = generator.generate_rules(rule_count);
        let set = RuleSet::from_rules(rules.clone()).unwrap();
        (PolicyIndex::build(&set), set, rules)
    });
    let cases: Vec<_> = (policies.iter().cycle().take(1001))
        .map(|(index, set, rules)| (index, set, generator.generate_packet(rules)))
        .collect();
    let packets: Vec<_> = cases.iter().map(|&(index, _, packet)| (index, packet)).collect();
    let expected: Vec<_> = (cases.iter())
        .map(|(_, set, (direction, header))| {
            set.find_match(*direction, header).map(|rule| (rule.priority, rule.action))
        })
        .collect();
    for instruction_set in InstructionSet::list_supported() {
        let outcomes = classify_packets(instruction_set, &packets);
        let actual: Vec<_> = outcomes.iter().map(|outcome| outcome.get_priority().zip(outcome.get_action())).collect();
        assert_eq!(actual, expected, "{}", instruction_set.get_name());
    }
}
