//! Fresh builds.

use epochwall_classifier::{InstructionSet, Ipv4Key, Lookup, Outcome, PolicyIndex, classify_batch};
use epochwall_policy::{Action, Direction, PacketHeader, PortRange, Rule, RuleSet, protocol, testing::RuleGenerator};
use rand::Rng;

use crate::reference::{
    Packet, assert_matches_reference, classify_packets, create_rule, find_reference_verdict, generate_packets,
    get_verdict,
};

fn create_packet(protocol: u8, source_port: u16, destination_port: u16) -> Packet {
    let (source, destination) = ([10, 0, 0, 1].into(), [10, 0, 0, 2].into());
    (Direction::Ingress, PacketHeader { source, destination, protocol, source_port, destination_port })
}

#[test]
fn random_rule_sets_match_the_reference() {
    let rule_counts = [0, 1, 2, 7, 8, 9, 17, 40, 100, 300].repeat(10).into_iter().chain([1500, 6000, 20_000]);
    for (seed, rule_count) in (0..).zip(rule_counts) {
        let mut generator = RuleGenerator::new(seed);
        let rules = generator.generate_rules(rule_count);
        let packets = generate_packets(&mut generator, &rules, 500);
        let rules = RuleSet::from_rules(rules).unwrap();
        assert_matches_reference(&PolicyIndex::build(&rules), &rules, &packets, &format!("seed {seed}"));
    }
}

#[test]
fn a_batch_may_mix_policies_in_runs_of_any_length() {
    let mut generator = RuleGenerator::new(1);
    let policies = [0, 1, 30, 200, 3000].map(|rule_count| {
        let rules = generator.generate_rules(rule_count);
        let set = RuleSet::from_rules(rules.clone()).unwrap();
        (PolicyIndex::build(&set), set, rules)
    });
    let (mut lookups, mut expected) = (Vec::new(), Vec::new());
    for (index, set, rules) in policies.iter().cycle().take(300) {
        let run_length = 1 + (generator.random.random_range(0..150) >> generator.random.random_range(0..8));
        let mut packets = generate_packets(&mut generator, rules, run_length);
        packets.sort_by_key(|&(direction, _)| direction);
        expected.extend(packets.iter().map(|packet| find_reference_verdict(set, packet)));
        lookups.extend(packets.into_iter().map(|packet| (index, packet)));
    }
    for instruction_set in InstructionSet::list_supported() {
        let actual: Vec<_> = classify_packets(instruction_set, &lookups).into_iter().map(get_verdict).collect();
        assert_eq!(actual, expected, "{}", instruction_set.get_name());
    }
}

#[test]
fn each_lookup_of_a_batch_searches_its_own_index_and_direction() {
    let indexes = [1, 2].map(|number| PolicyIndex::build(&RuleSet::from_rules(vec![create_rule(number)]).unwrap()));
    let lookups = [(1, Direction::Ingress), (0, Direction::Egress), (0, Direction::Ingress)]
        .map(|(policy, direction)| Lookup { index: &indexes[policy], direction, key: Ipv4Key::default() });
    let mut outcomes = [Outcome::default(); 3];
    classify_batch(&lookups, &mut outcomes);
    assert_eq!(outcomes.map(Outcome::get_priority), [Some(2), None, Some(1)]);
}

/// A conversion of ranges to masks can open ports beside a range.
#[test]
fn all_65536_ports_match_the_reference() {
    let ranges = [(0, 0), (1, 1), (22, 23), (255, 256), (1023, 1025), (1000, 1999), (32767, 32768), (65535, 65535)];
    let wide_ranges = [(3000, 4096), (8191, 16383), (30000, 32767), (40001, 65534)];
    let mut random = RuleGenerator::new(2).random;
    let narrow_ranges = (0..60).map(|_| random.random_range(2000..30_000)).map(|first| (first, first + first % 97));
    let all_ranges: Vec<_> = ranges.into_iter().chain(wide_ranges).chain(narrow_ranges).collect();
    for (is_source, range_count) in [(false, 8), (false, all_ranges.len()), (true, all_ranges.len())] {
        let rules = (0..).zip(&all_ranges[..range_count]).map(|(number, &(first, last))| {
            let mut rule = Rule { protocol: Some(protocol::TCP), ..create_rule(number) };
            *(if is_source { &mut rule.source_ports } else { &mut rule.destination_ports }) = PortRange { first, last };
            rule
        });
        let rules = RuleSet::from_rules(rules.collect()).unwrap();
        let packets: Vec<_> = (0..=u16::MAX).map(|port| create_packet(protocol::TCP, port, port)).collect();
        assert_matches_reference(&PolicyIndex::build(&rules), &rules, &packets, &format!("{range_count} ranges"));
    }
}

#[test]
fn each_protocol_matches_only_itself() {
    let packets: Vec<_> = (0..=u8::MAX).map(|number| create_packet(number, 0, 0)).collect();
    let rules: Vec<_> =
        (0..=u8::MAX).map(|number| Rule { protocol: Some(number), ..create_rule(number.into()) }).collect();
    for rules in rules.chunks(1).chain([&rules[..], &rules[100..200]]) {
        let set = RuleSet::from_rules(rules.to_vec()).unwrap();
        assert_matches_reference(&PolicyIndex::build(&set), &set, &packets, &format!("{:?}", rules[0].protocol));
    }
}

#[test]
fn deny_wins_a_tie_at_the_lowest_and_highest_priority() {
    for priority in [0, 255, 256, u32::MAX] {
        let rules = (0..3).map(|number| Rule { priority, ..create_rule(number + 1) }).collect();
        let rules = RuleSet::from_rules(rules).unwrap();
        let index = PolicyIndex::build(&rules);
        let (direction, header) = create_packet(protocol::UDP, 1, 2);
        let outcome = index.classify(direction, &header);
        assert_eq!(get_verdict(outcome), Some((priority, Action::Deny)));
        assert_eq!(index.find_rule(&rules, outcome.get_token().unwrap()), rules.get("r3"));
        assert_eq!(get_verdict(index.classify(Direction::Egress, &header)), None);
    }
}
