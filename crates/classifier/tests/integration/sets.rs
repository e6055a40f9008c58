//! Rules with references, and the action `pass`.

use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::sync::Arc;

use az::Az;
use epochwall_address_set::AddressSet;
use epochwall_classifier::{
    InstructionSet, Ipv4Key, Ipv6Key, Key, Outcome, PolicyIndex, SetBindings, SetIndex, iter_fingerprints,
};
use epochwall_policy::ipnet::IpNet;
use epochwall_policy::testing::RuleGenerator;
use epochwall_policy::{
    Action, Direction, MAX_SET_RULES_PER_POLICY, PacketHeader, PortRange, Reference, Rule, RuleSet,
};
use rand::prelude::*;

use crate::reference::{Packet, assert_matches_reference, create_delta, create_rule, generate_packets, get_verdict};

type Members = BTreeMap<Reference, Vec<IpNet>>;

/// A set and a group have each id.
fn create_reference(number: usize) -> Reference {
    [Reference::Set, Reference::Group][number % 2](format!("s{}", number / 2).parse().unwrap())
}

fn create_generator(seed: u64, reference_count: usize) -> RuleGenerator {
    let mut generator = RuleGenerator::new(seed);
    generator.references = (0..reference_count).map(create_reference).collect();
    generator.actions = &Action::ALL;
    generator
}

/// Most sets are small. Short prefixes are rare, so that large sets do not contain every address.
fn generate_members(generator: &mut RuleGenerator) -> Members {
    let mut members = Members::new();
    for reference in generator.references.clone() {
        let size = [0, 1, 3, 20, 20, 1500][generator.random.random_range(0..6)];
        let size = if generator.references.len() > 50 && generator.random.random_bool(0.95) { size % 50 } else { size };
        let mut prefixes: Vec<_> = (0..size).map(|index| generator.generate_prefix(index % 3 == 1)).collect();
        prefixes.retain(|prefix| size < 4 || prefix.max_prefix_len() - prefix.prefix_len() < 12);
        members.insert(reference, prefixes);
    }
    members
}

/// Moves most addresses to an end of a member of one of the rule's sets.
fn generate_member_packets(generator: &mut RuleGenerator, rules: &[Rule], members: &Members) -> Vec<Packet> {
    let mut packets = generate_packets(generator, rules, 60);
    for _ in 0..rules.len().min(1) * 200 {
        let rule = rules.choose(&mut generator.random).unwrap();
        let mut header = generator.generate_matching_header(rule);
        let sides =
            [(&rule.source_reference, &mut header.source), (&rule.destination_reference, &mut header.destination)];
        for (reference, address) in sides {
            let prefixes = reference.as_ref().map_or(&[][..], |reference| &members[reference]);
            let mut choices = prefixes.choose_multiple(&mut generator.random, 2);
            if let Some(prefix) = choices.find(|prefix| prefix.addr().is_ipv6() == address.is_ipv6()) {
                *address = if generator.random.random() { prefix.network() } else { prefix.broadcast() };
            }
        }
        packets.push((rule.direction, header));
    }
    packets
}

fn create_keys(header: &PacketHeader) -> (Option<Ipv4Key>, Option<Ipv6Key>) {
    let PacketHeader { protocol, source_port, destination_port, .. } = *header;
    match (header.source, header.destination) {
        (IpAddr::V4(source), IpAddr::V4(destination)) => {
            (Some(Ipv4Key::new(source.into(), destination.into(), protocol, source_port, destination_port)), None)
        }
        (IpAddr::V6(source), IpAddr::V6(destination)) => {
            (None, Some(Ipv6Key::new(source.into(), destination.into(), protocol, source_port, destination_port)))
        }
        _ => unreachable!("generated headers have one family"),
    }
}

/// Returns bindings of `members`: without a set index, with a new one, and with one that was built from other members.
fn list_bindings(members: &Members) -> [(SetBindings, Option<Arc<SetIndex>>); 3] {
    let (mut earlier, mut current) = (Vec::new(), Vec::new());
    let other_members = members.values().cycle().skip(1);
    // A set with 40 changes is missing from the earlier index.
    for (((reference, prefixes), others), change_count) in
        members.iter().zip(other_members).zip([1, 0, 2, 40, 0].into_iter().cycle())
    {
        let set = AddressSet::from_prefixes(prefixes);
        let earlier_set: AddressSet =
            prefixes.iter().skip(change_count).chain(others.iter().take(change_count)).copied().collect();
        current.push((reference.clone(), earlier_set.apply_delta(&earlier_set.compute_delta(&set)).with_host_tables()));
        earlier.push((reference.clone(), earlier_set));
    }
    let [earlier, current] = [earlier, current].map(SetBindings::from_iter);
    [None, Some(&current), Some(&earlier)].map(|indexed| (current.clone(), indexed.map(SetIndex::build).map(Arc::new)))
}

struct Comparison<'a> {
    index: &'a PolicyIndex,
    rules: &'a RuleSet,
    members: &'a Members,
    context: String,
}

impl Comparison<'_> {
    /// Returns how many packets a rule with a reference decides.
    fn check_packets(&self, packets: &[Packet]) -> usize {
        let check_direction = |direction| {
            self.check_family(packets, direction, |header| create_keys(header).0)
                + self.check_family(packets, direction, |header| create_keys(header).1)
        };
        Direction::ALL.into_iter().map(check_direction).sum()
    }

    fn check_family<K: Key>(
        &self,
        packets: &[Packet],
        direction: Direction,
        create_key: impl Fn(&PacketHeader) -> Option<K>,
    ) -> usize {
        let Self { index, rules, members, context } = self;
        let packets = packets.iter().filter(|packet| packet.0 == direction);
        let (headers, keys): (Vec<_>, Vec<_>) =
            packets.filter_map(|(_, header)| Some((header, create_key(header)?))).unzip();
        let is_member =
            |reference: &Reference, address: IpAddr| members[reference].iter().any(|prefix| prefix.contains(&address));
        let expected: Vec<_> =
            headers.iter().map(|header| rules.find_match_with(direction, header, is_member)).collect();
        let rules_by_fingerprint: HashMap<u64, Rule> = (rules.iter())
            .flat_map(|rule| iter_fingerprints(&rule).map(move |fingerprint| (fingerprint, rule.clone())))
            .collect();
        let cases = list_bindings(members)
            .map(|(bindings, set_index)| (index.plan_set_search(&bindings, set_index.as_ref()).unwrap(), bindings));
        let instruction_sets = InstructionSet::list_supported().into_iter();
        for (instruction_set, (plan, bindings)) in
            instruction_sets.flat_map(|set| cases.iter().map(move |case| (set, case)))
        {
            let mut outcomes = vec![Outcome::default(); keys.len()];
            let classify_keys = |keys: &[K], outcomes: &mut [Outcome]| {
                instruction_set.classify_keys_with_sets(index, direction, plan.bind_sets(bindings), keys, outcomes);
            };
            let mut single_outcomes = outcomes.clone();
            classify_keys(&keys, &mut outcomes);
            keys.chunks(1).zip(single_outcomes.chunks_mut(1)).for_each(|(key, outcome)| classify_keys(key, outcome));
            assert_eq!(outcomes, single_outcomes, "{context}");
            for ((outcome, expected), header) in outcomes.into_iter().zip(&expected).zip(&headers) {
                let expected = expected.as_ref().map(|rule| (rule.priority, rule.action));
                assert_eq!(get_verdict(outcome), expected, "{context}, {}: {header:?}", instruction_set.get_name());
                if let Some(token) = outcome.get_token() {
                    let rule = &rules_by_fingerprint[&index.get_fingerprint(token).unwrap()];
                    assert!(rule.matches_with(direction, header, is_member), "{context}: {rule:?}, {header:?}");
                    assert_eq!(Some((rule.priority, rule.action)), expected, "{context}: token of {header:?}");
                }
            }
        }
        expected.iter().flatten().filter(|rule| rule.iter_references().next().is_some()).count()
    }
}

#[test]
fn one_index_matches_the_reference_under_different_bindings() {
    let shapes = [(1, 1), (5, 2), (30, 4), (100, 30), (400, 6)].repeat(8).into_iter().chain([(2500, 10), (7000, 900)]);
    let mut set_match_count = 0;
    for (seed, (rule_count, reference_count)) in (0..).zip(shapes) {
        let mut generator = create_generator(seed, reference_count);
        let mut rules = generator.generate_rules(rule_count);
        // Otherwise broad rules without references would decide most packets of a large policy.
        rules.retain(|rule| seed % 2 == 0 || rule.iter_references().next().is_some());
        let rule_set = RuleSet::from_rules(rules.clone()).unwrap();
        let index = PolicyIndex::build(&rule_set);
        for has_only_hosts in [false, false, true] {
            let mut members = generate_members(&mut generator);
            // Only such sets have hash tables, and certain matches in a set index.
            if has_only_hosts {
                members.values_mut().flatten().for_each(|prefix| *prefix = prefix.addr().into());
            }
            let comparison =
                Comparison { index: &index, rules: &rule_set, members: &members, context: format!("seed {seed}") };
            set_match_count += comparison.check_packets(&generate_member_packets(&mut generator, &rules, &members));
        }
    }
    assert!(set_match_count > 5000, "{set_match_count}");
}

#[test]
fn deltas_add_and_remove_references_and_passes() {
    for (seed, (rule_count, reference_count)) in (0..).zip([(0, 3), (4, 12), (40, 40), (300, 5)]) {
        let mut generator = create_generator(seed, reference_count);
        let (mut rules, members) = (generator.generate_rule_set(rule_count), generate_members(&mut generator));
        let mut index = PolicyIndex::build(&rules);
        for step in 0..30 {
            let next_rules = rules.apply_patch(&generator.generate_patch(&rules, 6)).unwrap();
            let delta = rules.compute_delta(&next_rules);
            index = index.apply_delta(&delta).unwrap();
            rules = next_rules;
            assert_eq!(index.has_pass(), rules.has_pass());
            let references = [index.get_references(), rules.get_references()];
            assert!(references[0].iter().map(|entry| entry.1).eq(references[1].iter().map(|entry| entry.1)));
            let changed: Vec<_> = delta.removed.iter().chain(delta.added.iter()).chain(rules.iter().take(5)).collect();
            let context = format!("seed {seed}, step {step}");
            let packets = generate_member_packets(&mut generator, &changed, &members);
            Comparison { index: &index, rules: &rules, members: &members, context }.check_packets(&packets);
        }
    }
}

#[test]
fn a_delta_that_removes_an_absent_rule_with_a_reference_needs_a_build() {
    let create_set_rule =
        |number, reference| Rule { source_reference: Some(create_reference(reference)), ..create_rule(number) };
    let index = PolicyIndex::build(&RuleSet::from_rules(vec![create_set_rule(1, 0)]).unwrap());
    for absent in [create_set_rule(1, 1), create_set_rule(2, 0), create_rule(1)] {
        assert!(index.apply_delta(&create_delta(&[absent], &[])).is_none());
    }
    assert!(index.plan_set_search(&SetBindings::default(), None).is_none());
}

/// Its precedence has all bits set, like that of a miss.
#[test]
fn a_pass_with_the_last_priority_is_a_match() {
    for (seed, rule_count) in (0..).zip([1, 9, 100, 600, 3000]) {
        let mut generator = create_generator(seed, 0);
        let mut rules = generator.generate_rules(rule_count);
        for rule in rules.iter_mut().filter(|rule| seed % 2 == 0 || rule.priority < 8) {
            *rule = Rule { priority: u32::MAX, action: Action::Pass, ..rule.clone() };
        }
        let packets = generate_packets(&mut generator, &rules, 500);
        let (built, added) = rules.split_at(rule_count / 2);
        let patched = PolicyIndex::build(&RuleSet::from_rules(built.to_vec()).unwrap());
        let patched = patched.apply_large_delta(&create_delta(&[], added)).unwrap();
        let rules = RuleSet::from_rules(rules).unwrap();
        for index in [patched, PolicyIndex::build(&rules)] {
            assert_matches_reference(&index, &rules, &packets, &format!("seed {seed}"));
        }
    }
}

#[test]
fn the_lookup_cost_counts_only_the_sets_that_one_packet_can_need() {
    let estimate_cost = |reference_count, port_count: usize| {
        let rules = (0..MAX_SET_RULES_PER_POLICY).map(|number| Rule {
            source_reference: Some(create_reference(number % reference_count)),
            destination_ports: PortRange::single((number % port_count).az::<u16>()),
            ..create_rule(number.az::<u32>())
        });
        PolicyIndex::build(&RuleSet::from_rules(rules.collect()).unwrap()).get_lookup_cost(Direction::Ingress, false)
    };
    let all = MAX_SET_RULES_PER_POLICY;
    assert_eq!(estimate_cost(1, 1), estimate_cost(all, all));
    assert!(estimate_cost(all, 1) > 100 * estimate_cost(all, all));
}

#[test]
fn a_set_index_replaces_the_searches_of_single_sets() {
    let create_set_rule = |number: u32| Rule {
        source_reference: Some(create_reference(number as usize)),
        priority: number,
        ..create_rule(number)
    };
    let index = PolicyIndex::build(&RuleSet::from_rules((0..1000).map(create_set_rule).collect()).unwrap());
    let bind_set = |number: u32| {
        (create_reference(number as usize), AddressSet::from_prefixes(&[IpAddr::V4(number.into()).into()]))
    };
    let bindings: SetBindings = (0..1000).map(bind_set).collect();
    let keys = [999, 1000].map(|source| Ipv4Key::new(source, 0, 6, 0, 0));
    let [without_index, with_index] = [None, Some(Arc::new(SetIndex::build(&bindings)))].map(|set_index| {
        let (plan, mut outcomes) =
            (index.plan_set_search(&bindings, set_index.as_ref()).unwrap(), [Outcome::default(); 2]);
        let search_count =
            index.classify_keys_with_sets(Direction::Ingress, plan.bind_sets(&bindings), &keys, &mut outcomes);
        assert_eq!(outcomes.map(Outcome::get_priority), [Some(999), None]);
        assert_eq!(
            (plan.has_unindexed_sets(), search_count),
            if set_index.is_some() { (false, 0) } else { (true, 2000) }
        );
        index.get_lookup_cost_with_plan(Direction::Ingress, false, &plan)
    });
    assert!(without_index > 50 * with_index);
}
