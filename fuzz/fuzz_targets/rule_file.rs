//! Every text parser. An accepted file must yield rules that the API accepts unchanged.

#![no_main]

use epochwall_policy::convert::{Members, Options, Reading, Source, convert_text};
use epochwall_policy::files::{Format, parse_policy};
use epochwall_policy::{Rule, RuleSet, rule_array};

fn check_rules(rules: &RuleSet) {
    let json = serde_json::to_vec(&rules.iter().collect::<Vec<Rule>>()).unwrap();
    assert_eq!(&rule_array::parse_json(&json).unwrap(), rules);
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let text = String::from_utf8_lossy(bytes);
    rule_array::parse_json(bytes).iter().for_each(check_rules);
    for format in [Format::Yaml, Format::Json, Format::Csv] {
        match parse_policy(&text, format) {
            Ok(rules) => check_rules(&rules),
            Err(error) => assert!(error.line > 0 && !error.reason.contains(char::is_control), "{error:?}"),
        }
    }
    let options = Options {
        members: Members::parse(r#"{"g1": ["10.0.0.1", "::1"], "g2": []}"#).unwrap(),
        ambiguous_icmp: Some(Reading::Zero),
        ambiguous_protocol: Some(Reading::Zero),
        ..Options::new("default".parse().unwrap())
    };
    for source in [Source::Aws, Source::Neutron, Source::Classbench] {
        if let Ok(conversion) = convert_text(source, &text, &options) {
            conversion.policies.values().for_each(check_rules);
        }
    }
});
