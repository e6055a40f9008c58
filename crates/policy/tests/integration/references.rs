//! References, descriptions and `pass`: encoding, bookkeeping and matching.

use std::{collections::BTreeSet, net::IpAddr};

use epochwall_policy::{
    Action, Description, Direction, Id, MAX_SET_RULES_PER_POLICY, PacketHeader, Reference, Rule, RuleFields, RulePatch,
    RuleSet, Tier, find_tiered_match, rule_array::parse_json, testing::RuleGenerator,
};

fn parse_id(text: &str) -> Id {
    text.parse().unwrap()
}

fn create_rule(id: &str) -> Rule {
    Rule::new(parse_id(id), 1, Direction::Ingress, Action::Allow)
}

fn create_set_rule(number: usize) -> Rule {
    Rule {
        source_reference: Some(Reference::Set(parse_id(&format!("s{number}")))),
        ..create_rule(&format!("r{number}"))
    }
}

fn parse_rule(fields: &str) -> Result<RuleSet, String> {
    parse_json(format!(r#"[{{"id": "r", "priority": 1, "direction": "ingress", {fields}}}]"#).as_bytes())
        .map_err(|error| error.to_string())
}

fn check_round_trips(rules: &RuleSet) {
    let decoded: RuleSet = postcard::from_bytes(&postcard::to_allocvec(rules).unwrap()).unwrap();
    let parsed = parse_json(&serde_json::to_vec(&Vec::from_iter(rules.iter())).unwrap()).unwrap();
    for copy in [rules, &decoded, &parsed] {
        assert_eq!(copy, rules);
        let expected: BTreeSet<_> =
            rules.iter().flat_map(|rule| Vec::from_iter(rule.iter_references().cloned())).collect();
        let table = copy.get_references();
        assert!(table.iter().map(|(_, reference)| reference).eq(&expected));
        assert!(table.iter().all(|(number, reference)| table.get(number) == Some(reference)));
        assert_eq!(copy.has_pass(), rules.iter().any(|rule| rule.action == Action::Pass));
        assert!(copy.iter_rules_with_references().eq(rules.iter().filter(|rule| rule.iter_references().count() > 0)));
        let mut fields = Vec::new();
        copy.visit_fields(|rule| fields.push(*rule));
        assert_eq!(fields, Vec::from_iter(rules.iter().map(|rule| RuleFields::from_rule(&rule, table))));
    }
}

#[test]
fn edits_keep_the_references_and_their_numbers() {
    let mut generator = RuleGenerator::new(5);
    generator.actions = &Action::ALL;
    let ids = (1..=Id::MAX_LENGTH).map(|length| parse_id(&"a".repeat(length)));
    generator.references = ids.flat_map(|id| [Reference::Set(id.clone()), Reference::Group(id)]).collect();
    for rule_count in [0, 3, 300] {
        let mut rules = generator.generate_rule_set(rule_count);
        for _ in 0..60 {
            let edited = rules.apply_patch(&generator.generate_patch(&rules, 8)).unwrap();
            let delta = rules.compute_delta(&edited);
            for result in [&edited, &rules.apply_delta(&delta).unwrap()] {
                check_round_trips(result);
                for (number, reference) in rules.get_references().iter() {
                    assert!(result.get_references().get_number(reference).is_none_or(|other| other == number));
                }
            }
            check_round_trips(&delta.removed);
            rules = edited;
        }
    }
}

#[test]
fn descriptions_of_every_length_survive() {
    let create_described_rule = |length: usize| Rule {
        description: Description::parse(&"\n".repeat(length)).unwrap(),
        destination_reference: Some(Reference::Group(parse_id(&"g".repeat(Id::MAX_LENGTH)))),
        ..create_set_rule(10_000 + length)
    };
    let rules = Vec::from_iter((0..=Description::MAX_BYTES).map(create_described_rule));
    let packed = RuleSet::from_rules(rules.clone()).unwrap();
    assert_eq!(Vec::from_iter(packed.iter()), rules);
    check_round_trips(&packed);
    let text = Description::parse("it's \"é\"\n\u{1b}[0m\u{202e}").unwrap().unwrap();
    assert_eq!(text.to_string(), r#"it's "é"\n\u{1b}[0m\u{202e}"#);
}

#[test]
fn a_damaged_extension_is_refused_or_stays_canonical() {
    let rule = Rule { description: Description::parse(&"é".repeat(60)).unwrap(), ..create_set_rule(1) };
    let bytes = postcard::to_allocvec(&RuleSet::from_rules(vec![rule]).unwrap()).unwrap();
    for index in 0..bytes.len() {
        for value in 0..=u8::MAX {
            let mut damaged = bytes.clone();
            damaged[index] = value;
            if let Ok(rules) = postcard::from_bytes::<RuleSet>(&damaged) {
                assert_eq!(RuleSet::from_rules(rules.iter().collect()).unwrap(), rules, "byte {index} = {value}");
            }
        }
    }
}

#[test]
fn limits_refuse_an_edit_whole() {
    let create_rules = |numbers: std::ops::Range<usize>| RuleSet::from_rules(numbers.map(create_set_rule).collect());
    let limit = MAX_SET_RULES_PER_POLICY;
    assert!(create_rules(0..100_000).unwrap_err().to_string().contains("the limit is 4096 per policy"));
    let mut rules = create_rules(1..limit + 1).unwrap();
    let mut patch = RulePatch { add: create_rules(0..1).unwrap(), remove: Vec::new() };
    assert!(rules.patch_in_place(&patch).unwrap_err().to_string().contains("the limit is 4096 per policy"));
    assert_eq!((rules.len(), rules.get_references().len()), (limit, limit));
    patch.remove.push(parse_id("r9"));
    rules.patch_in_place(&patch).unwrap();
    assert!(rules.get_references().iter().all(|(number, _)| number.as_index() < limit));

    let description = Description::parse(&"x".repeat(Description::MAX_BYTES)).unwrap();
    let create_large_rules = |prefix: &str, rule_count: usize| {
        let create = |number| Rule { description: description.clone(), ..create_rule(&format!("{prefix}{number}")) };
        RuleSet::from_rules((0..rule_count).map(create).collect())
    };
    assert!(create_large_rules("a", 17_000).unwrap_err().to_string().contains("16 MiB"));
    for prefix in ["a", "c"] {
        let patch = RulePatch { add: create_large_rules(prefix, 9_000).unwrap(), remove: Vec::new() };
        assert!(
            create_large_rules("b", 9_000).unwrap().apply_patch(&patch).unwrap_err().to_string().contains("16 MiB")
        );
    }
}

#[test]
fn ambiguous_references_are_refused() {
    for (fields, expected) in [
        (r#""source": "10.0.0.1", "source_set": "a""#, r#"source_set "a": cannot be combined with source"#),
        (r#""destination_set": "a", "destination_group": "b""#, "cannot be combined with destination_set"),
        (r#""source_group": null"#, "source_group null: give a value"),
        (r#""source_set": """#, "use 1 to 128 characters"),
        (&format!(r#""description": "{}""#, "é".repeat(513)), "1026 bytes exceed the limit of 1024"),
    ] {
        let error = parse_rule(&format!(r#""action": "allow", {fields}"#)).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn pass_skips_the_rest_of_its_tier() {
    let (id, deny) = (parse_id("p"), parse_rule(r#""action": "deny""#).unwrap());
    let pass = parse_rule(r#""action": "pass", "source_set": "trusted""#).unwrap();
    let allow = parse_rule(r#""action": "allow", "destination_group": "web""#).unwrap();
    let policies = [(Tier::Fleet, &id, &pass), (Tier::Fleet, &id, &deny), (Tier::Tenant, &id, &allow)];
    let [trusted, web, other] = [1, 2, 3].map(|number| IpAddr::from([10, 0, 0, number]));
    let is_member =
        |reference: &Reference, address| address == if let Reference::Set(_) = reference { trusted } else { web };
    for (source, destination, pass_count, expected) in [
        (trusted, web, 1, Some((Tier::Tenant, Action::Allow))),
        (trusted, other, 1, None),
        (other, web, 0, Some((Tier::Fleet, Action::Deny))),
    ] {
        let header = PacketHeader { source, destination, protocol: 6, source_port: 1, destination_port: 2 };
        let result = find_tiered_match(policies, Direction::Ingress, &header, is_member);
        assert_eq!(result.passes.len(), pass_count);
        assert_eq!(result.decision.map(|(tier, found)| (tier, found.rule.action)), expected);
    }
}
