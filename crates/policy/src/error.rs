//! The error for a refused rule, rule set, patch or delta.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Id, MAX_POLICY_BYTES, MAX_RULES_PER_POLICY, MAX_SET_RULES_PER_POLICY};

/// The category of a [`RuleError`]. The variant order is part of the wire format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RuleErrorKind {
    /// A field is missing, unknown, repeated, malformed or contradicts another.
    InvalidField,
    /// Two rules would have the same id.
    DuplicateId,
    /// A rule to remove is not in the set.
    UnknownId,
    /// The set would exceed [`MAX_RULES_PER_POLICY`], [`MAX_SET_RULES_PER_POLICY`] or [`MAX_POLICY_BYTES`].
    TooManyRules,
    /// A delta was computed from a different set.
    DeltaMismatch,
}

/// Why rules were refused. `Display` names the rule, field, value and fix.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleError {
    pub kind: RuleErrorKind,
    /// The rule's id, if it has a valid one.
    pub rule: Option<Id>,
    /// The rule's 0-based index in the submitted list.
    pub index: Option<u32>,
    pub field: Option<String>,
    /// The refused value, quoted and truncated for display.
    pub value: Option<String>,
    /// The cause and the fix.
    pub reason: String,
}

impl RuleError {
    fn new(kind: RuleErrorKind, rule: Option<Id>, reason: impl Into<String>) -> Self {
        Self { kind, rule, index: None, field: None, value: None, reason: reason.into() }
    }

    pub(crate) fn invalid_field(field: &str, value: Option<String>, reason: impl Into<String>) -> Self {
        Self { field: Some(field.to_owned()), value, ..Self::new(RuleErrorKind::InvalidField, None, reason) }
    }

    pub(crate) fn duplicate_id(id: Id) -> Self {
        let reason = "duplicate id; give each rule its own id, or remove the existing rule in the same change";
        Self {
            field: Some("id".to_owned()),
            value: Some(quote(id.as_str())),
            ..Self::new(RuleErrorKind::DuplicateId, Some(id), reason)
        }
    }

    pub(crate) fn unknown_id(id: Id) -> Self {
        let reason = "cannot be removed: the policy has no rule with this id";
        Self::new(RuleErrorKind::UnknownId, Some(id), reason)
    }

    pub(crate) fn delta_mismatch(id: Id) -> Self {
        let reason = "the delta was computed from a different version of this rule";
        Self::new(RuleErrorKind::DeltaMismatch, Some(id), reason)
    }

    pub(crate) fn too_many_rules() -> Self {
        let reason =
            format!("too many rules: the limit is {MAX_RULES_PER_POLICY} per policy; split them across policies");
        Self::new(RuleErrorKind::TooManyRules, None, reason)
    }

    pub(crate) fn too_many_set_rules() -> Self {
        let reason = format!(
            "too many rules name an address set or a group: the limit is {MAX_SET_RULES_PER_POLICY} per policy; split the \
             rules across policies"
        );
        Self::new(RuleErrorKind::TooManyRules, None, reason)
    }

    pub(crate) fn too_many_bytes() -> Self {
        let reason = format!(
            "the packed rules exceed the limit of {} MiB per policy; shorten the descriptions, or split the rules \
             across policies",
            MAX_POLICY_BYTES >> 20
        );
        Self::new(RuleErrorKind::TooManyRules, None, reason)
    }

    pub(crate) fn with_rule(self, rule: Option<Id>) -> Self {
        Self { rule, ..self }
    }

    pub(crate) fn with_index(self, index: usize) -> Self {
        Self { index: u32::try_from(index).ok(), ..self }
    }
}

impl fmt::Display for RuleError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (&self.rule, self.index) {
            (Some(id), _) => write!(formatter, "rule \"{id}\": ")?,
            (None, Some(index)) => write!(formatter, "rule at index {index}: ")?,
            (None, None) => {}
        }
        match (&self.field, &self.value) {
            (Some(field), Some(value)) => write!(formatter, "{field} {value}: ")?,
            (Some(field), None) => write!(formatter, "{field}: ")?,
            (None, _) => {}
        }
        formatter.write_str(&self.reason)
    }
}

impl std::error::Error for RuleError {}

/// Quotes user text for a message: control characters are escaped and the length is bounded.
pub(crate) fn quote(text: &str) -> String {
    const MAX_CHARACTERS: usize = 80;
    match text.char_indices().nth(MAX_CHARACTERS) {
        Some((end, _)) => format!("{:?}...", &text[..end]),
        None => format!("{text:?}"),
    }
}
