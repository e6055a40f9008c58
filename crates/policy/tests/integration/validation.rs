//! The public JSON form: what it refuses, and what it matches.

use epochwall_policy::{
    Action, Direction, Id, MAX_RULES_PER_POLICY, PacketHeader, Rule, RuleErrorKind, RulePatch, RuleSet,
    find_policy_match, rule_array::parse_json, testing::RuleGenerator,
};

use crate::assert_contains;

#[test]
fn a_refusal_names_the_rule_field_value_and_fix() {
    for (fields, expected) in [
        (r#""sorce": "10.0.0.0/8""#, &["sorce", "10.0.0.0/8", "unknown field"][..]),
        (r#""source": "10.0.0.0/8", "source": "0.0.0.0/0""#, &["source", "0.0.0.0/0", "repeated"]),
        (r#""source": "10.0.0.5/24""#, &["source", "10.0.0.5/24", "10.0.0.0/24", "10.0.0.5/32"]),
        (r#""source": "010.0.0.1""#, &["source", "010.0.0.1"]),
        (r#""source": "10.0.0.0/33""#, &["source", "0 to 32"]),
        (r#""source": null"#, &["source null", "omit the field"]),
        (r#""source": """#, &["source \"\""]),
        (r#""source": ["10.0.0.0/8"]"#, &["source [...]", "one prefix"]),
        (r#""source": "10.0.0.0/8", "destination": "::/0""#, &["destination", "::/0", "mixed"]),
        (r#""protocol": "icmp", "source": "::/0""#, &["protocol", "mixed", "icmpv6"]),
        (r#""protocol": 256"#, &["protocol 256"]),
        (r#""protocol": "tcp", "destination_ports": "90-80""#, &["destination_ports", "90-80", "reversed", "80-90"]),
        (r#""protocol": "tcp", "source_ports": 65536"#, &["source_ports 65536"]),
        (r#""protocol": "tcp", "source_ports": "+22""#, &["source_ports \"+22\""]),
        (r#""destination_ports": "22""#, &["destination_ports", "22", "no ports"]),
        (r#""protocol": "icmp", "destination_ports": "0-65535""#, &["destination_ports", "icmp_type"]),
        (r#""protocol": "tcp", "icmp_type": 0"#, &["icmp_type 0", "not ICMP"]),
        (r#""protocol": "icmp", "icmp_code": -1"#, &["icmp_code -1"]),
    ] {
        let json = format!(r#"[{{"priority": 1, "direction": "ingress", "action": "allow", {fields}, "id": "web"}}]"#);
        let message = parse_json(json.as_bytes()).unwrap_err().to_string();
        assert_contains(&message, expected);
        assert_contains(&message, &["rule \"web\""]);
    }
}

#[test]
fn required_fields_and_ids_are_checked() {
    let rule = r#"{"id": "a", "priority": 4294967295, "direction": "egress", "action": "deny"}"#;
    let parse_rules = |rules: String| parse_json(format!("[{rules}]").as_bytes()).map_err(|error| error.to_string());
    assert_eq!(parse_rules(rule.replace("\"a\"", &format!("{:?}", "a".repeat(128)))).unwrap().len(), 1);
    for (rules, expected) in [
        (format!("{rule}, {rule}"), "rule \"a\": id \"a\": duplicate id"),
        (rule.replace("4294967295", "4294967296"), "priority 4294967296"),
        (rule.replace("egress", "out"), "direction \"out\": use ingress or egress"),
        (rule.replace(", \"action\": \"deny\"", ""), "action: missing field"),
        (rule.replace("\"a\"", "\"-a\""), "rule at index 0: id \"-a\""),
        (rule.replace("\"a\"", "\"a\\n\""), "id \"a\\n\""),
        (rule.replace("\"a\"", &format!("{:?}", "a".repeat(129))), "1 to 128 characters"),
    ] {
        assert_contains(&parse_rules(rules).unwrap_err(), &[expected]);
    }
}

#[test]
fn the_rule_limit_holds_for_sets_and_patches() {
    let create_rule = |index| Rule::new(Id::new(&format!("r{index}")).unwrap(), 0, Direction::Ingress, Action::Deny);
    let create_set = |indexes: std::ops::Range<usize>| RuleSet::from_rules(indexes.map(create_rule).collect());
    assert_eq!(create_set(0..MAX_RULES_PER_POLICY + 1).unwrap_err().kind, RuleErrorKind::TooManyRules);
    let full = create_set(1..MAX_RULES_PER_POLICY + 1).unwrap();
    let mut patch = RulePatch { add: create_set(0..1).unwrap(), remove: Vec::new() };
    assert_eq!(full.apply_patch(&patch).unwrap_err().kind, RuleErrorKind::TooManyRules);
    patch.remove.push(create_rule(7).id);
    assert_eq!(full.apply_patch(&patch).unwrap().len(), MAX_RULES_PER_POLICY);
}

#[test]
fn generated_rules_survive_the_json_form() {
    let rules = RuleGenerator::new(1).generate_rules(5000);
    assert_eq!(parse_json(&serde_json::to_vec(&rules).unwrap()).unwrap(), RuleSet::from_rules(rules).unwrap());
}

#[test]
fn the_reference_matcher_follows_the_documented_order() {
    let first = br#"[
        {"id": "broad", "priority": 1, "direction": "ingress", "action": "deny", "source": "10.0.0.0/8"},
        {"id": "narrow", "priority": 2, "direction": "ingress", "action": "allow", "source": "10.0.0.1"},
        {"id": "tie-a", "priority": 3, "direction": "ingress", "action": "allow", "source": "11.0.0.0/8"},
        {"id": "tie-b", "priority": 3, "direction": "ingress", "action": "deny", "source": "11.0.0.0/8"},
        {"id": "reply", "priority": 9, "direction": "ingress", "action": "allow", "protocol": "icmp", "icmp_type": 0}]"#;
    let second =
        br#"[{"id": "ipv4", "priority": 0, "direction": "ingress", "action": "allow", "source": "0.0.0.0/0"}]"#;
    let policies =
        [("first", &first[..]), ("second", second)].map(|(id, json)| (id.parse().unwrap(), parse_json(json).unwrap()));
    for (direction, source, source_port, expected) in [
        (Direction::Ingress, "10.0.0.1", 8, Some("broad")),
        (Direction::Ingress, "11.0.0.1", 8, Some("tie-b")),
        (Direction::Ingress, "12.0.0.1", 0, Some("reply")),
        (Direction::Ingress, "12.0.0.1", 8, Some("ipv4")),
        (Direction::Ingress, "::1", 8, None),
        (Direction::Egress, "10.0.0.1", 8, None),
    ] {
        let source = source.parse().unwrap();
        let header = PacketHeader { source, destination: source, protocol: 1, source_port, destination_port: 0 };
        let actual = find_policy_match(policies.iter().map(|(id, rules)| (id, rules)), direction, &header);
        assert_eq!(actual.as_ref().map(|actual| actual.rule.id.as_str()), expected, "{header:?}");
    }
}
