//! Input whose cost would exceed its size is refused at a limit, with a short message.

use epochwall_policy::{
    convert::{Members, Options, Source, convert_text},
    files::{Format, parse_policy},
};

use crate::assert_contains;

#[track_caller]
fn assert_short_error(message: &str, expected: &str) {
    assert!(message.len() < 1000, "the message has {} bytes", message.len());
    assert_contains(message, &[expected]);
}

#[test]
fn rule_files_stop_at_their_limits() {
    let header = "id,priority,direction,action\n";
    let padded_rule = format!("- {{id: a, priority: {}1, direction: ingress, action: allow}}", "0".repeat(10_000));
    for (format, text, expected) in [
        (Format::Yaml, padded_rule, "use an integer"),
        (Format::Yaml, "#\n".repeat(5_000_000) + "[]", "5000000 lines"),
        (Format::Yaml, format!("id:\n{}rules: []", "- a\n".repeat(4_000_000)), "100000 rules"),
        (Format::Csv, format!("{header}{}", ",".repeat(300_000)), "exceeds 256 KiB"),
        (Format::Csv, format!("{header}{}", "\"\n\",".repeat(100_000)), "exceeds 256 KiB"),
        (Format::Csv, ",".repeat(300_000), "exceeds 256 KiB"),
        (Format::Csv, format!("{header}{}", ",\n".repeat(2_000_000)), "2000000 rows"),
        (Format::Json, format!("[{}", "1,".repeat(200_000)), "too many rules"),
        (Format::Json, format!("{{{}", r#""id": 1,"#.repeat(100)), "more than 64 fields"),
        (Format::Json, format!("[{{{}\"a\": 1}}]", r#""a": 1,"#.repeat(100)), "more than 64 fields"),
        (Format::Json, format!("[\"{}\"]", "a".repeat(10_000)), "expected a rule object"),
    ] {
        assert_short_error(&parse_policy(&text, format).unwrap_err().to_string(), expected);
    }
}

#[test]
fn conversions_stop_at_their_limits() {
    let addresses: Vec<_> = (0..2001).map(|index| format!("2001:db8::{index:x}")).collect();
    let members = Members::parse(&format!(r#"{{"g": {addresses:?}}}"#)).unwrap();
    let options = Options { members, ..Options::new("default".parse().unwrap()) };
    let header = include_str!("../data/openstack.csv").lines().next().unwrap();
    let references: String = (0..1000).map(|index| format!("\nr{index},tcp,IPv4,,,ingress,g,")).collect();
    for (source, text, expected) in [
        (Source::Neutron, format!("{header}{references}\n"), "more than 2000000 members"),
        (Source::Neutron, format!("[{}", "{},".repeat(2_000_000)), "2000000 objects"),
        (Source::Aws, format!(r#"{{"SecurityGroups": "{}"}}"#, "a".repeat(10_000)), "expected a sequence"),
        (Source::Classbench, "@0.0.0.0/0 0.0.0.0/0 1 : 1 1 : 1 0x2f/0xFF\n".repeat(100_001), "100000 filters"),
    ] {
        assert_short_error(&format!("{:#}", convert_text(source, &text, &options).unwrap_err()), expected);
    }
    let members = format!(r#"{{"g": [{}"#, r#""::","#.repeat(2_000_000));
    assert_short_error(&Members::parse(&members).unwrap_err().to_string(), "2000000 members");
}
