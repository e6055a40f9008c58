//! Incremental changes.

use epochwall_classifier::PolicyIndex;
use epochwall_policy::testing::RuleGenerator;

use crate::reference::{assert_matches_reference, generate_packets};

#[test]
fn verdicts_after_each_random_edit_equal_the_reference() {
    for (seed, rule_count) in (0..).zip([0, 3, 20, 100, 400, 3000]) {
        let mut generator = RuleGenerator::new(seed);
        let mut rules = generator.generate_rule_set(rule_count);
        let mut index = PolicyIndex::build(&rules);
        for step in 0..60 {
            let next_rules = rules.apply_patch(&generator.generate_patch(&rules, 6)).unwrap();
            let delta = rules.compute_delta(&next_rules);
            index = index.apply_delta(&delta).expect("a small delta applies");
            rules = next_rules;
            let changed: Vec<_> = delta.removed.iter().chain(delta.added.iter()).collect();
            let mut packets = generate_packets(&mut generator, &changed, 60);
            packets.extend(generate_packets(&mut generator, &Vec::from_iter(rules.iter()), 40));
            assert_matches_reference(&index, &rules, &packets, &format!("seed {seed}, step {step}"));
        }
    }
}
