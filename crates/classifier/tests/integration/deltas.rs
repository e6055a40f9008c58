//! Incremental changes.

use az::WrappingAs;
use epochwall_classifier::{InstructionSet, PolicyIndex};
use epochwall_policy::{Direction, PortRange, Rule, RuleSet, protocol, testing::RuleGenerator};

use crate::reference::{
    assert_matches_reference, classify_packets, create_delta, create_rule, generate_packets, get_verdict,
};

/// Removing one entry must not remove others.
#[test]
fn verdicts_after_each_random_edit_equal_those_of_a_fresh_build() {
    for (seed, rule_count) in (0..).zip([0, 3, 20, 100, 400, 3000]) {
        let mut generator = RuleGenerator::new(seed);
        let first_rules = generator.generate_rule_set(rule_count);
        let first_index = PolicyIndex::build(&first_rules);
        let (mut rules, mut index) = (first_rules.clone(), first_index.clone());
        let mut all_packets = Vec::new();
        for step in 0..50 {
            let context = format!("seed {seed}, step {step}");
            let next_rules = rules.apply_patch(&generator.generate_patch(&rules, 6)).unwrap();
            let delta = rules.compute_delta(&next_rules);
            index = index.apply_delta(&delta).expect(&context);
            rules = next_rules;
            let changed: Vec<_> = delta.removed.iter().chain(delta.added.iter()).collect();
            let mut packets = generate_packets(&mut generator, &changed, 50);
            packets.extend(generate_packets(&mut generator, &Vec::from_iter(rules.iter()), 30));
            assert_matches_reference(&index, &rules, &packets, &context);

            all_packets.extend(packets);
            let [patched_verdicts, fresh_verdicts] = [&index, &PolicyIndex::build(&rules)].map(|index| {
                let lookups: Vec<_> = all_packets.iter().map(|&packet| (index, packet)).collect();
                Vec::from_iter(
                    classify_packets(InstructionSet::list_supported()[0], &lookups).into_iter().map(get_verdict),
                )
            });
            assert_eq!(patched_verdicts, fresh_verdicts, "{context}");
        }
        assert_matches_reference(
            &first_index,
            &first_rules,
            &all_packets[..1000],
            &format!("seed {seed}, first version"),
        );
    }
}

/// A narrow rule must not beat a broad one that has precedence.
#[test]
fn nested_prefixes_give_the_same_verdicts_in_every_insertion_order() {
    let ipv4 = ["10.1.2.0/24", "10.0.0.0/8", "10.1.2.3/32", "0.0.0.0/0", "10.1.0.0/16"];
    let ipv6 = ["2001:db8:0:1::/64", "2001:db8::/33", "2001:db8:0:1::3/128", "::/0", "2001:db8::/48"];
    let mut generator = RuleGenerator::new(3);
    for prefixes in [ipv4, ipv6] {
        let rules: Vec<_> = (1..)
            .zip(prefixes)
            .map(|(number, prefix)| Rule { source: prefix.parse().ok(), ..create_rule(number) })
            .collect();
        let packets = generate_packets(&mut generator, &rules, 64);
        let mut order_count = 0;
        insert_in_every_order(&PolicyIndex::default(), &[], &rules, &mut |index, inserted| {
            let set = RuleSet::from_rules(inserted.to_vec()).unwrap();
            assert_matches_reference(index, &set, &packets, &format!("{inserted:?}"));
            order_count += usize::from(inserted.len() == rules.len());
        });
        assert_eq!(order_count, 120);
    }
}

fn insert_in_every_order(
    index: &PolicyIndex,
    inserted: &[Rule],
    rules: &[Rule],
    check: &mut impl FnMut(&PolicyIndex, &[Rule]),
) {
    check(index, inserted);
    for rule in rules.iter().filter(|rule| !inserted.contains(rule)) {
        let added = std::slice::from_ref(rule);
        let index = index.apply_delta(&create_delta(&[], added)).unwrap();
        insert_in_every_order(&index, &[inserted, added].concat(), rules, check);
    }
}

#[test]
fn removing_one_of_several_identical_rules_keeps_the_others() {
    for copy_count in [2, 40] {
        let mut rules: Vec<_> =
            (0..copy_count).map(|number| Rule { id: create_rule(number).id, ..create_rule(7) }).collect();
        let packets = generate_packets(&mut RuleGenerator::new(4), &rules, 32);
        let mut index = PolicyIndex::build(&RuleSet::from_rules(rules.clone()).unwrap());
        while let Some(rule) = rules.pop() {
            index = index.apply_delta(&create_delta(&[rule], &[])).unwrap();
            let context = format!("{} copies left", rules.len());
            assert_matches_reference(&index, &RuleSet::from_rules(rules.clone()).unwrap(), &packets, &context);
        }
        assert_eq!(index.get_lookup_cost(Direction::Ingress, false), 0);
    }
}

#[test]
fn a_delta_that_removes_an_absent_rule_is_refused() {
    let index = PolicyIndex::build(&RuleSet::from_rules(vec![create_rule(1)]).unwrap());
    assert!(index.apply_delta(&create_delta(&[create_rule(2)], &[])).is_none());
    assert!(PolicyIndex::default().apply_delta(&create_delta(&[create_rule(2)], &[])).is_none());
}

#[test]
fn an_index_lists_its_last_eight_small_deltas() {
    let rules: Vec<_> = (0..30).map(create_rule).collect();
    let mut versions = vec![PolicyIndex::build(&RuleSet::default())];
    for rule in rules[..9].chunks(1) {
        versions.push(versions.last().unwrap().apply_delta(&create_delta(&[], rule)).unwrap());
    }
    let latest = &versions[9];
    let list_deltas = |index: &PolicyIndex, base: &PolicyIndex| {
        index.iter_deltas_since(base.get_id()).map(|deltas| deltas.cloned().collect::<Vec<_>>())
    };
    let expected = rules[1..9].chunks(1).map(|rule| create_delta(&[], rule)).collect();
    assert_eq!(list_deltas(latest, &versions[1]), Some(expected));
    assert_eq!(list_deltas(latest, &versions[0]), None);
    assert_eq!(list_deltas(latest, latest), Some(vec![]));

    let after_removal = latest.apply_delta(&create_delta(&rules[..1], &[])).unwrap();
    assert_eq!(list_deltas(&after_removal, latest), Some(vec![create_delta(&rules[..1], &[])]));
    let after_large_delta = latest.apply_delta(&create_delta(&[], &rules[9..])).unwrap();
    assert_eq!(list_deltas(&after_large_delta, latest), None);
    assert_eq!(list_deltas(&after_large_delta, &after_removal), None);
}

/// Each field needs a table of its own, and the added rule one more.
#[test]
fn a_rule_that_fits_no_table_is_found_beside_any_number_of_tables() {
    let mut generator = RuleGenerator::new(6);
    for field_count in 1..=4 {
        let mut rules: Vec<_> =
            (1..=4000).map(|number| Rule { protocol: Some(protocol::TCP), ..create_rule(number) }).collect();
        for rule in &mut rules {
            let host = format!("10.0.{}.{}/32", rule.priority / 256, rule.priority % 256).parse().ok();
            match rule.priority % field_count {
                0 => rule.source = host,
                1 => rule.destination = host,
                2 => rule.source_ports = PortRange::single(rule.priority.wrapping_as::<u16>()),
                _ => rule.destination_ports = PortRange::single(rule.priority.wrapping_as::<u16>()),
            }
        }
        let set = RuleSet::from_rules(rules.clone()).unwrap();
        let delta = create_delta(&[], &[Rule { priority: 2000, ..create_rule(0) }]);
        let index = PolicyIndex::build(&set).apply_delta(&delta).unwrap();
        let packets = generate_packets(&mut generator, &rules, 200);
        assert_matches_reference(&index, &set.apply_delta(&delta).unwrap(), &packets, &format!("{field_count} fields"));
    }
}
