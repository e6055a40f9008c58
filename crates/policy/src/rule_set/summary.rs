//! What a rule set knows about its records without reading them.

use crate::{Action, MAX_POLICY_BYTES, MAX_SET_RULES_PER_POLICY, ReferenceTable, RuleError, record::Record};

#[derive(Clone, Default)]
pub(super) struct Summary {
    pub references: ReferenceTable,
    /// The rules that have a reference.
    pub set_rule_count: u32,
    pub pass_count: u32,
    pub logged_count: u32,
}

impl Summary {
    #[inline]
    pub fn add_record(&mut self, record: Record<'_>) {
        self.pass_count += u32::from(record.get_action() == Action::Pass);
        if let Some(references) = record.decode_references() {
            self.logged_count += u32::from(record.is_logged());
            self.set_rule_count += u32::from(references.iter().any(Option::is_some));
            for reference in references.iter().flatten() {
                self.references.add_use(reference);
            }
        }
    }

    /// Returns the summary after the records of `removed` are replaced by those of `added`.
    pub fn replace_records(&self, removed: &Self, added: &Self) -> Self {
        let mut references = self.references.clone();
        references.replace_uses(&removed.references, &added.references);
        Self {
            references,
            set_rule_count: self.set_rule_count + added.set_rule_count - removed.set_rule_count,
            pass_count: self.pass_count + added.pass_count - removed.pass_count,
            logged_count: self.logged_count + added.logged_count - removed.logged_count,
        }
    }

    /// Checks the limits of a policy with this summary and `byte_count` bytes of records.
    #[inline]
    pub fn check_limits(&self, byte_count: usize) -> Result<(), RuleError> {
        if self.set_rule_count as usize > MAX_SET_RULES_PER_POLICY {
            return Err(RuleError::too_many_set_rules());
        }
        if byte_count > MAX_POLICY_BYTES { Err(RuleError::too_many_bytes()) } else { Ok(()) }
    }
}
