//! The comparison that all tests use.

use std::net::IpAddr;

use epochwall_classifier::{InstructionSet, Ipv4Key, Ipv6Key, Key, Lookup, Outcome, PolicyIndex, iter_fingerprints};
use epochwall_policy::{Direction, PacketHeader, Rule, RuleSet, testing::RuleGenerator};

pub type Packet = (Direction, PacketHeader);

pub fn generate_packets(generator: &mut RuleGenerator, rules: &[Rule], packet_count: usize) -> Vec<Packet> {
    (0..packet_count).map(|_| generator.generate_packet(rules)).collect()
}

/// Classifies each packet against its own index, in one batch per address family.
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
    for (position, outcome) in positions.into_iter().zip(family_outcomes) {
        outcomes[position] = outcome;
    }
}

/// Asserts that `index` gives the reference matcher's priority and action, and the token of a rule that has them.
pub fn assert_matches_reference(index: &PolicyIndex, rules: &RuleSet, packets: &[Packet], context: &str) {
    let indexed_packets: Vec<_> = packets.iter().map(|&packet| (index, packet)).collect();
    let results: Vec<_> = (InstructionSet::list_supported().into_iter())
        .map(|instruction_set| (instruction_set.get_name(), classify_packets(instruction_set, &indexed_packets)))
        .collect();
    let fingerprints: std::collections::HashMap<u64, Rule> = (rules.iter())
        .flat_map(|rule| iter_fingerprints(&rule).map(move |fingerprint| (fingerprint, rule.clone())))
        .collect();
    for (position, (direction, header)) in packets.iter().enumerate() {
        let expected = rules.find_match(*direction, header).map(|rule| (rule.priority, rule.action));
        for (name, outcomes) in &results {
            let outcome = outcomes[position];
            let actual = outcome.get_priority().zip(outcome.get_action());
            assert_eq!(actual, expected, "{context}, {name}: {direction} {header:?}");
            assert_eq!(outcome.get_action().is_some(), expected.is_some());
            if let Some(token) = outcome.get_token() {
                let rule = &fingerprints[&index.get_fingerprint(token).expect("the token is from this index")];
                assert!(rule.matches(*direction, header), "{context}, {name}: {rule:?} misses {header:?}");
                assert_eq!(Some((rule.priority, rule.action)), expected, "{context}, {name}: token of {header:?}");
            }
        }
    }
}
