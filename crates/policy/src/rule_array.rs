//! A [`RuleSet`] as an array of public rule objects: `#[serde(with = "epochwall_policy::rule_array")]`.

use std::fmt;

use serde::{
    Deserializer, Serializer,
    de::{Error, SeqAccess, Visitor},
};

use crate::{
    Rule, RuleError, RuleSet,
    fields::{RuleFields, check_input_rule},
    rule_set::RuleCollector,
};

/// Writes the rules in evaluation order: by priority, then action, then id.
pub fn serialize<S: Serializer>(rules: &RuleSet, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(rules.iter_by_precedence())
}

/// Validates and packs each rule as it is read, and stops at the first error or at the rule limit.
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<RuleSet, D::Error> {
    deserializer.deserialize_seq(ArrayVisitor { check_rule: |_| Ok(()) })
}

/// Like [`deserialize`], for rules that are about to be written: also refuses a rule that no packet can match. A stored
/// policy may hold such a rule, and must stay readable.
pub fn deserialize_input<'de, D: Deserializer<'de>>(deserializer: D) -> Result<RuleSet, D::Error> {
    deserializer.deserialize_seq(ArrayVisitor { check_rule: check_input_rule })
}

struct ArrayVisitor {
    check_rule: fn(&Rule) -> Result<(), RuleError>,
}

impl<'de> Visitor<'de> for ArrayVisitor {
    type Value = RuleSet;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an array of rules")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<RuleSet, A::Error> {
        let mut collector = RuleCollector::default();
        while let Some(fields) = sequence.next_element::<RuleFields>()? {
            collector.push_fields(&fields, self.check_rule).map_err(A::Error::custom)?;
        }
        collector.finish().map_err(A::Error::custom)
    }
}

/// Parses a JSON array of rules.
///
/// # Errors
/// Malformed JSON or an invalid rule; the message ends with the line and column.
pub fn parse_json(json: &[u8]) -> Result<RuleSet, serde_json::Error> {
    let mut deserializer = serde_json::Deserializer::from_slice(json);
    let rules = deserialize(&mut deserializer)?;
    deserializer.end()?;
    Ok(rules)
}
