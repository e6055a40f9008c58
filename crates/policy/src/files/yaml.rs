//! YAML rule files: a list of rules, alone or under `rules`.
//!
//! Scalars stay text until a field's own parser reads them, so `022` is port 22 and `no` is an id.

use std::{borrow::Cow, collections::HashMap};

use granit_parser::{Event, Parser, ScalarStyle, StrInput};

use super::{FileCollector, ParseError, check_metadata_key};
use crate::{
    MAX_RULES_PER_POLICY, RuleSet,
    error::quote,
    fields::{Field, RuleFields, Value},
};

/// More events than the largest policy has: a key and a value for each field and for `<<`, and each rule's start and end.
const MAX_EVENTS: usize = MAX_RULES_PER_POLICY * (2 * Field::ALL.len() + 5);

pub(super) fn parse_policy(text: &str) -> Result<RuleSet, ParseError> {
    let mut reader = Reader {
        parser: Parser::new_from_str(text),
        line: 1,
        event_count: 0,
        anchored_values: HashMap::new(),
        anchored_rules: HashMap::new(),
    };
    let rules = match reader.read_event()? {
        Event::SequenceStart { .. } => reader.read_rules()?,
        Event::MappingStart { .. } => reader.read_document()?,
        _ => return Err(reader.create_error("expected `rules:` followed by a list of rules")),
    };
    match reader.read_event()? {
        Event::StreamEnd { .. } => Ok(rules),
        _ => Err(reader.create_error("a second YAML document starts here; put all rules in one list")),
    }
}

struct Reader<'a> {
    parser: Parser<'a, StrInput<'a>>,
    /// The line of the last event.
    line: usize,
    event_count: usize,
    anchored_values: HashMap<usize, Value>,
    anchored_rules: HashMap<usize, RuleFields>,
}

impl<'a> Reader<'a> {
    fn create_error(&self, reason: impl std::fmt::Display) -> ParseError {
        ParseError::new(self.line, reason)
    }

    fn read_event(&mut self) -> Result<Event<'a>, ParseError> {
        loop {
            let (event, span) =
                self.parser.next().ok_or_else(|| self.create_error("unexpected end of file"))?.map_err(|error| {
                    ParseError::new(error.marker().line(), format!("invalid YAML: {}", error.info()))
                })?;
            self.line = span.start.line();
            self.event_count += 1;
            if self.event_count > MAX_EVENTS {
                let reason = format!("the file holds more than a policy of {MAX_RULES_PER_POLICY} rules can; split it");
                return Err(self.create_error(reason));
            }
            if event.tag().is_some() {
                return Err(self.create_error("YAML tags are not supported; remove the tag"));
            }
            if event.is_node()
                || matches!(event, Event::SequenceEnd { .. } | Event::MappingEnd { .. } | Event::StreamEnd { .. })
            {
                return Ok(event);
            }
        }
    }

    /// Returns `None` at the end of the mapping.
    fn read_key(&mut self) -> Result<Option<Cow<'a, str>>, ParseError> {
        match self.read_event()? {
            Event::Scalar { value, .. } => Ok(Some(value)),
            Event::MappingEnd { .. } => Ok(None),
            _ => Err(self.create_error("expected a field name")),
        }
    }

    fn read_document(&mut self) -> Result<RuleSet, ParseError> {
        let mut rules = None;
        while let Some(key) = self.read_key()? {
            if key != "rules" {
                check_metadata_key(&key, self.line)?;
                self.read_value()?;
            } else if rules.is_some() {
                return Err(self.create_error("rules: repeated field; give it once"));
            } else if matches!(self.read_event()?, Event::SequenceStart { .. }) {
                rules = Some(self.read_rules()?);
            } else {
                return Err(self.create_error("rules: expected a list; start each rule with \"- \", or write []"));
            }
        }
        rules.ok_or_else(|| ParseError::new(1, "rules: missing field; put the list of rules under it"))
    }

    fn read_rules(&mut self) -> Result<RuleSet, ParseError> {
        let mut collector = FileCollector::default();
        let mut field_lines = Vec::new();
        loop {
            let anchor_id = match self.read_event()? {
                Event::MappingStart { anchor_id, .. } => anchor_id,
                Event::SequenceEnd { .. } => return collector.finish(),
                Event::Scalar { value, .. } => {
                    let reason = format!("{} is not a rule; put a plain space after each colon", quote(&value));
                    return Err(self.create_error(reason));
                }
                _ => return Err(self.create_error("expected a rule, as lines of \"field: value\"")),
            };
            let line = self.line;
            let fields = self.read_fields(&mut field_lines)?;
            if let Err(error) = collector.push_rule(&fields, line, || std::mem::take(&mut field_lines)) {
                // Wrong indentation ends a rule early. The syntax error that follows is then the cause.
                return self.read_event().and(Err(error));
            }
            field_lines.clear();
            if anchor_id != 0 {
                self.anchored_rules.insert(anchor_id, fields);
            }
        }
    }

    fn read_fields(&mut self, field_lines: &mut Vec<(Cow<'a, str>, usize)>) -> Result<RuleFields, ParseError> {
        let mut fields = RuleFields::default();
        let mut base_anchor_id = None;
        while let Some(key) = self.read_key()? {
            let line = self.line;
            if key != "<<" {
                fields.insert_named(&key, self.read_value()?);
                field_lines.push((key, line));
            } else if let Event::Alias { anchor_id, .. } = self.read_event()?
                && base_anchor_id.is_none()
                && self.anchored_rules.contains_key(&anchor_id)
            {
                base_anchor_id = Some(anchor_id);
            } else {
                return Err(self.create_error("<<: give it once, with the alias of one earlier rule"));
            }
        }
        if let Some(anchor_id) = base_anchor_id {
            fields.inherit(&self.anchored_rules[&anchor_id]);
        }
        Ok(fields)
    }

    fn read_value(&mut self) -> Result<Value, ParseError> {
        let description = match self.read_event()? {
            Event::Scalar { value, style, anchor_id, .. } => {
                let is_null = matches!(style, ScalarStyle::Plain { .. })
                    && matches!(&*value, "" | "~" | "null" | "Null" | "NULL");
                let value = if is_null { Value::Null } else { Value::Text(value.into()) };
                if anchor_id != 0 {
                    self.anchored_values.insert(anchor_id, value.clone());
                }
                return Ok(value);
            }
            Event::Alias { anchor_id, .. } => {
                return Ok(self.anchored_values.get(&anchor_id).cloned().unwrap_or(Value::Other("(alias)".into())));
            }
            Event::SequenceStart { .. } => "[...]",
            _ => "{...}",
        };
        let mut depth = 1usize;
        while depth > 0 {
            match self.read_event()? {
                Event::SequenceStart { .. } | Event::MappingStart { .. } => depth += 1,
                Event::SequenceEnd { .. } | Event::MappingEnd { .. } => depth -= 1,
                _ => {}
            }
        }
        Ok(Value::Other(description.into()))
    }
}
