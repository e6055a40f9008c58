//! Patches, deltas and the binary form, against a `BTreeMap` as the model.

use std::collections::BTreeMap;

use az::Az;
use epochwall_policy::{
    Action, Direction, Id, PortRange, Rule, RuleErrorKind, RuleFields, RulePatch, RuleSet, rule_array,
    testing::RuleGenerator,
};
use rand::Rng;

fn copy_through_binary_form(rules: &RuleSet) -> RuleSet {
    postcard::from_bytes(&postcard::to_stdvec(rules).unwrap()).unwrap()
}

#[test]
fn patches_and_deltas_agree_with_the_model() {
    for seed in 0..40 {
        let mut generator = RuleGenerator::new(seed);
        let mut rules = generator.generate_rule_set([0, 3, 200, 1500][seed.az::<usize>() % 4]);
        let mut model: BTreeMap<Id, Rule> = rules.iter().map(|rule| (rule.id.clone(), rule)).collect();
        let mut replica = copy_through_binary_form(&rules);
        let mut edited = copy_through_binary_form(&rules);
        for step in 0..30 {
            let mut patch = generator.generate_patch(&rules, [1, 4, 300][step % 3]);
            if step % 7 == 6 {
                // A run of neighbors empties or shrinks whole chunks.
                let start = generator.random.random_range(0..=model.len());
                patch.remove.extend(model.keys().skip(start).take(250).cloned());
            }
            let old_model = model.clone();
            patch.remove.iter().for_each(|id| drop(model.remove(id)));
            model.extend(patch.add.iter().map(|rule| (rule.id.clone(), rule)));
            let next = rules.apply_patch(&patch).unwrap();
            assert!(next.len() == model.len() && next.iter().eq(model.values().cloned()), "seed {seed} step {step}");
            for id in &patch.remove {
                assert_eq!(next.get(id.as_str()).as_ref(), model.get(id), "seed {seed} step {step}");
            }

            let delta = rules.compute_delta(&next);
            for (actual, left, right) in [(&delta.removed, &old_model, &model), (&delta.added, &model, &old_model)] {
                let expected = left.values().filter(|&rule| right.get(&rule.id) != Some(rule)).cloned();
                assert!(actual.iter().eq(expected), "seed {seed} step {step}");
            }
            let clone = (step % 4 == 0).then(|| edited.clone());
            assert_eq!(edited.patch_in_place(&patch).unwrap(), delta, "seed {seed} step {step}");
            assert!(edited == next && edited.len() == next.len(), "seed {seed} step {step}");
            assert_eq!(copy_through_binary_form(&edited), next, "seed {seed} step {step}");
            assert!(clone.is_none_or(|clone| clone == rules), "seed {seed} step {step}");
            assert_eq!(patch.count_net_additions(), next.len().saturating_sub(rules.len()), "seed {seed} step {step}");
            assert_eq!(next.apply_delta(&delta.invert()).unwrap(), rules, "seed {seed} step {step}");
            let rebuilt = RuleSet::from_rules(model.values().cloned().collect()).unwrap();
            assert_eq!(replica.compute_delta(&rebuilt), delta, "seed {seed} step {step}");
            replica = copy_through_binary_form(&replica.apply_delta(&delta).unwrap());
            assert_eq!(replica.compute_digest(), rebuilt.compute_digest(), "seed {seed} step {step}");
            rules = copy_through_binary_form(&next);
        }
    }
}

#[test]
fn a_change_that_does_not_fit_the_set_is_refused() {
    let rules = RuleGenerator::new(1).generate_rule_set(1000);
    let existing = rules.iter().nth(500).unwrap();
    let edited = RuleSet::from_rules(vec![Rule { priority: existing.priority ^ 1, ..existing.clone() }]).unwrap();
    let mut patch = RulePatch { add: edited, remove: Vec::new() };
    let error = rules.apply_patch(&patch).unwrap_err();
    assert_eq!((error.kind, error.rule), (RuleErrorKind::DuplicateId, Some(existing.id.clone())));
    patch.remove.push(existing.id);
    let next = rules.apply_patch(&patch).unwrap();
    assert_eq!(next.apply_delta(&rules.compute_delta(&next)).unwrap_err().kind, RuleErrorKind::DeltaMismatch);
    patch.remove.push("unknown".parse().unwrap());
    let mut unshared = copy_through_binary_form(&rules);
    assert_eq!(unshared.patch_in_place(&patch).unwrap_err().kind, RuleErrorKind::UnknownId);
    assert_eq!(unshared, rules);
}

/// Logs and snapshots hold these bytes. A change to them needs a new format version.
#[test]
fn the_binary_form_is_stable() {
    let rules = rule_array::parse_json(
        br#"[
        {"id": "a", "priority": 0, "direction": "ingress", "action": "deny"},
        {"id": "b", "priority": 256, "direction": "ingress", "action": "allow", "protocol": "tcp",
         "source": "203.0.113.0/24", "destination": "10.0.0.5", "source_ports": "1024-65535", "destination_ports": 22},
        {"id": "c", "priority": 7, "direction": "egress", "action": "allow-stateless", "protocol": "icmpv6",
         "destination": "2001:db8::/33", "icmp_type": 128}]"#,
    )
    .unwrap();
    let expected = [
        &[1, 1, 43][..],
        &[5, 1, b'a', 0x00, 0x00],
        &[23, 1, b'b', 0x39, 0x26, 1, 0, 6, 24, 203, 0, 113, 32, 10, 0, 0, 5, 4, 0, 255, 255, 0, 22],
        &[15, 1, b'c', 0x6e, 0x11, 7, 58, 33, 0x20, 0x01, 0x0d, 0xb8, 0, 0, 128],
    ];
    let mut expected = expected.concat();
    assert_eq!(postcard::to_stdvec(&rules).unwrap(), expected);
    assert_eq!(postcard::from_bytes::<RuleSet>(&expected).unwrap(), rules);
    expected[0] = 2;
    assert!(postcard::from_bytes::<RuleSet>(&expected).is_err());
}

#[test]
fn damaged_bytes_are_refused_or_decode_to_a_canonical_set() {
    let encoded = postcard::to_stdvec(&RuleGenerator::new(2).generate_rule_set(30)).unwrap();
    let mut accepted_count = 0;
    for index in 0..encoded.len() {
        assert!(postcard::from_bytes::<RuleSet>(&encoded[..index]).is_err(), "truncated at {index}");
        for bit in 0..8 {
            let mut damaged = encoded.clone();
            damaged[index] ^= 1 << bit;
            if let Ok(rules) = postcard::from_bytes::<RuleSet>(&damaged) {
                assert_eq!(RuleSet::from_rules(rules.iter().collect()).unwrap(), rules, "byte {index} bit {bit}");
                accepted_count += 1;
            }
        }
    }
    assert!(accepted_count > 100 && accepted_count < encoded.len() * 7, "{accepted_count} accepted");
}

/// A record at the end of a chunk has no bytes after it, and the longest record fills the decoder's window.
#[test]
fn decoded_fields_equal_those_of_the_encoded_rules() {
    let mut rules = RuleGenerator::new(9).generate_rules(2_000);
    let (prefix, ports) = ("ffff::ffff/128".parse().ok(), PortRange { first: 1, last: u16::MAX });
    let mut longest = Rule::new("z".repeat(Id::MAX_LENGTH).parse().unwrap(), u32::MAX, Direction::Egress, Action::Deny);
    longest = Rule { protocol: Some(6), source: prefix, destination: prefix, ..longest };
    rules.push(Rule { source_ports: ports, destination_ports: ports, ..longest });
    rules.sort_by(|left, right| left.id.cmp(&right.id));
    let (set, mut fields) = (RuleSet::from_rules(rules.clone()).unwrap(), Vec::new());
    set.visit_fields(|rule| fields.push(*rule));
    assert_eq!(fields, Vec::from_iter(rules.iter().map(|rule| RuleFields::from_rule(rule, &Default::default()))));
    assert_eq!(Vec::from_iter(set.iter()), rules);
}

#[test]
fn an_id_of_every_length_survives_the_binary_form_and_a_long_one_is_detected() {
    for length in 1..=Id::MAX_LENGTH {
        let json =
            format!(r#"[{{"id": "{}", "priority": 1, "direction": "egress", "action": "deny"}}]"#, "a".repeat(length));
        let (rules, has_long_id) =
            Id::detect_long_ids(|| epochwall_policy::rule_array::parse_json(json.as_bytes()).unwrap());
        assert_eq!(has_long_id, length > Id::MAX_SHORT_LENGTH);
        assert_eq!(postcard::from_bytes::<RuleSet>(&postcard::to_stdvec(&rules).unwrap()).unwrap(), rules);
    }
}
