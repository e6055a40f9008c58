//! The comparison that all tests use.

use std::collections::HashMap;
use std::net::IpAddr;

use epochwall_classifier::{InstructionSet, Ipv4Key, Ipv6Key, Key, Lookup, Outcome, PolicyIndex, iter_fingerprints};
use epochwall_policy::{Action, Direction, PacketHeader, Rule, RuleDelta, RuleSet, testing::RuleGenerator};

pub type Packet = (Direction, PacketHeader);
/// The priority and the action of the best match.
pub type Verdict = Option<(u32, Action)>;

pub fn get_verdict(outcome: Outcome) -> Verdict {
    assert_eq!(outcome.get_priority().is_some(), outcome.get_action().is_some());
    outcome.get_priority().zip(outcome.get_action())
}

pub fn find_reference_verdict(rules: &RuleSet, (direction, header): &Packet) -> Verdict {
    rules.find_match(*direction, header).map(|rule| (rule.priority, rule.action))
}

/// Creates an ingress rule that matches everything. Its id and its priority are `number`.
pub fn create_rule(number: u32) -> Rule {
    Rule::new(format!("r{number}").parse().unwrap(), number, Direction::Ingress, Action::TERMINAL[number as usize % 3])
}

pub fn create_delta(removed: &[Rule], added: &[Rule]) -> RuleDelta {
    RuleDelta {
        removed: RuleSet::from_rules(removed.to_vec()).unwrap(),
        added: RuleSet::from_rules(added.to_vec()).unwrap(),
    }
}

pub fn generate_packets(generator: &mut RuleGenerator, rules: &[Rule], packet_count: usize) -> Vec<Packet> {
    (0..packet_count).map(|_| generator.generate_packet(rules)).collect()
}

/// Classifies each packet against its own index, in one batch per address family. Asserts that `classify_keys` gives
/// the same verdicts.
pub fn classify_packets(instruction_set: InstructionSet, packets: &[(&PolicyIndex, Packet)]) -> Vec<Outcome> {
    let mut outcomes = vec![Outcome::default(); packets.len()];
    classify_family(instruction_set, packets, &mut outcomes, |header| match (header.source, header.destination) {
        (IpAddr::V4(source), IpAddr::V4(destination)) => Some(Ipv4Key::new(
            source.into(),
            destination.into(),
            header.protocol,
            header.source_port,
            header.destination_port,
        )),
        _ => None,
    });
    classify_family(instruction_set, packets, &mut outcomes, |header| match (header.source, header.destination) {
        (IpAddr::V6(source), IpAddr::V6(destination)) => Some(Ipv6Key::new(
            source.into(),
            destination.into(),
            header.protocol,
            header.source_port,
            header.destination_port,
        )),
        _ => None,
    });
    outcomes
}

fn classify_family<K: Key>(
    instruction_set: InstructionSet,
    packets: &[(&PolicyIndex, Packet)],
    outcomes: &mut [Outcome],
    create_key: impl Fn(&PacketHeader) -> Option<K>,
) {
    let (positions, lookups): (Vec<_>, Vec<_>) = (packets.iter().enumerate())
        .filter_map(|(position, &(index, (direction, header)))| {
            Some((position, Lookup { index, direction, key: create_key(&header)? }))
        })
        .unzip();
    let mut family_outcomes = vec![Outcome::default(); lookups.len()];
    instruction_set.classify_batch(&lookups, &mut family_outcomes);
    let mut key_outcomes = Vec::new();
    for run in
        lookups.chunk_by(|left, right| std::ptr::eq(left.index, right.index) && left.direction == right.direction)
    {
        let (keys, start) = (Vec::from_iter(run.iter().map(|lookup| lookup.key)), key_outcomes.len());
        key_outcomes.resize(start + keys.len(), Outcome::default());
        instruction_set.classify_keys(run[0].index, run[0].direction, &keys, &mut key_outcomes[start..]);
    }
    let [key_verdicts, verdicts] =
        [&key_outcomes, &family_outcomes].map(|outcomes| Vec::from_iter(outcomes.iter().copied().map(get_verdict)));
    assert_eq!(key_verdicts, verdicts, "classify_keys and classify_batch, {}", instruction_set.get_name());
    for (position, outcome) in positions.into_iter().zip(family_outcomes) {
        outcomes[position] = outcome;
    }
}

/// Asserts that `index` gives the reference matcher's priority and action, and the token of a rule that has them.
pub fn assert_matches_reference(index: &PolicyIndex, rules: &RuleSet, packets: &[Packet], context: &str) {
    let rules_by_fingerprint: HashMap<u64, Rule> = (rules.iter())
        .flat_map(|rule| iter_fingerprints(&rule).map(move |fingerprint| (fingerprint, rule.clone())))
        .collect();
    let mut packets = packets.to_vec();
    packets.sort_by_key(|&(direction, _)| direction);
    let expected: Vec<_> = packets.iter().map(|packet| find_reference_verdict(rules, packet)).collect();
    // Alternating between two copies of the index selects the path for batches of mixed policies.
    let index_copy = index.clone();
    for (path, indexes) in [("one policy", [index, index]), ("mixed policies", [index, &index_copy])] {
        let lookups: Vec<_> = indexes.into_iter().cycle().zip(packets.iter().copied()).collect();
        for instruction_set in InstructionSet::list_supported() {
            let context = format!("{context}, {path}, {}", instruction_set.get_name());
            let outcomes = classify_packets(instruction_set, &lookups);
            for ((outcome, &expected), (direction, header)) in outcomes.into_iter().zip(&expected).zip(&packets) {
                assert_eq!(get_verdict(outcome), expected, "{context}: {direction} {header:?}");
                if let Some(token) = outcome.get_token() {
                    let rule =
                        &rules_by_fingerprint[&index.get_fingerprint(token).expect("the token is from this index")];
                    assert!(rule.matches(*direction, header), "{context}: {rule:?} does not match {header:?}");
                    assert_eq!(Some((rule.priority, rule.action)), expected, "{context}: token of {header:?}");
                }
            }
        }
    }
}
