//! JSON rule files: a list of rules, `{"rules": [...]}`, or the output of `policy convert` with one policy.

use std::fmt;

use serde::{
    Deserialize, Deserializer,
    de::{Error, MapAccess, SeqAccess, Visitor},
};
use serde_json::value::RawValue;

use super::{FileCollector, LineCounter, ParseError, check_metadata_key};
use crate::{
    MAX_RULES_PER_POLICY, RuleError, RuleSet,
    fields::{MAX_KEYS_PER_OBJECT, RuleFields},
};

pub(super) fn parse_policy(text: &str) -> Result<RuleSet, ParseError> {
    let mut lines = LineCounter::new(text);
    let Elements(rules) = find_rules(text, &lines)?;
    let mut collector = FileCollector::default();
    for rule in rules {
        let line = lines.advance_to_slice(rule.get());
        let fields: RuleFields = parse_slice(rule.get(), &lines)?;
        collector.push_rule(&fields, line, || {
            let entries = parse_slice(rule.get(), &lines).map_or(Vec::new(), |Entries(entries)| entries);
            let mut lines = lines.clone();
            entries.into_iter().map(|(name, value)| (name, lines.advance_to_slice(value.get()))).collect()
        })?;
    }
    collector.finish()
}

fn find_rules<'a>(text: &'a str, lines: &LineCounter) -> Result<Elements<'a>, ParseError> {
    if !text.trim_start().starts_with('{') {
        return parse_slice(text, lines);
    }
    let find_line = |slice: &str| lines.clone().advance_to_slice(slice);
    let Entries(mut entries) = parse_slice(text, lines)?;
    if let [(key, value)] = &entries[..]
        && key == "policies"
    {
        let Elements(policies) = parse_slice(value.get(), lines)?;
        let [policy] = policies[..] else {
            let reason = format!("the file holds {} policies; load it with `policy import`", policies.len());
            return Err(ParseError::new(find_line(value.get()), reason));
        };
        Entries(entries) = parse_slice(policy.get(), lines)?;
    }
    let mut rules = None;
    let mut key_lines = lines.clone();
    for (key, value) in entries {
        let line = key_lines.advance_to_slice(value.get());
        if key != "rules" {
            check_metadata_key(&key, line)?;
        } else if rules.replace(value).is_some() {
            return Err(ParseError::new(line, "rules: repeated field; give it once"));
        }
    }
    parse_slice(
        rules.ok_or_else(|| ParseError::new(1, "rules: missing field; put the list of rules under it"))?.get(),
        lines,
    )
}

/// Parses `slice`, a part of the text at or after the position of `lines`.
fn parse_slice<'a, T: Deserialize<'a>>(slice: &'a str, lines: &LineCounter) -> Result<T, ParseError> {
    serde_json::from_str(slice).map_err(|error| {
        let line = lines.clone().advance_to_slice(slice) + error.line().saturating_sub(1);
        ParseError::new(line, format!("invalid JSON: {}", format_reason(&error)))
    })
}

/// Returns the message without its position. serde quotes a refused string whole, so a long message is shortened.
pub(super) fn format_reason(error: &serde_json::Error) -> String {
    const KEPT_CHARACTERS: usize = 200;
    let message = error.to_string();
    let reason = message.rsplit_once(" at line ").map_or(&*message, |(reason, _)| reason);
    match (reason.char_indices().nth(KEPT_CHARACTERS), reason.char_indices().nth_back(KEPT_CHARACTERS)) {
        (Some((head_end, _)), Some((tail_start, _))) if head_end < tail_start => {
            format!("{}...{}", &reason[..head_end], &reason[tail_start..])
        }
        _ => reason.to_owned(),
    }
}

/// An array's elements. Reading stops just past the limit on a policy's rules.
struct Elements<'a>(Vec<&'a RawValue>);

impl<'de> Deserialize<'de> for Elements<'de> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Elements(Vec::new()))
    }
}

impl<'de> Visitor<'de> for Elements<'de> {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a sequence")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut sequence: A) -> Result<Self, A::Error> {
        while let Some(element) = sequence.next_element()? {
            if self.0.len() > MAX_RULES_PER_POLICY {
                return Err(A::Error::custom(RuleError::too_many_rules()));
            }
            self.0.push(element);
        }
        Ok(self)
    }
}

/// An object's entries in file order, with any repeated keys.
struct Entries<'a>(Vec<(String, &'a RawValue)>);

impl<'de> Deserialize<'de> for Entries<'de> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Entries(Vec::new()))
    }
}

impl<'de> Visitor<'de> for Entries<'de> {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some(entry) = map.next_entry()? {
            if self.0.len() == MAX_KEYS_PER_OBJECT {
                return Err(A::Error::custom(format_args!("an object has more than {MAX_KEYS_PER_OBJECT} fields")));
            }
            self.0.push(entry);
        }
        Ok(self)
    }
}
