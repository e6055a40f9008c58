//! Policy commands and version history.

use std::sync::Arc;

use epochwall_policy::{Id, RuleDelta, RuleError, RulePatch, RuleSet};

use super::{Policy, PolicyEdit, PolicyVersion, State, Usage, get_policy_owner};
use crate::command::{Author, Outcome, Refusal};
use crate::{Revision, released};

/// Older edits are dropped once the history exceeds twice the policy's size by this much.
const HISTORY_SLACK_BYTES: usize = 64 << 10;

impl State {
    pub(super) fn put_policy(&mut self, id: Id, rules: RuleSet, author: Option<&Author>) -> Result<Outcome, Refusal> {
        self.check_replacement_quota(&id, rules.len() as u64, author)?;
        let delta = self.policies.get(&id).map(|policy| policy.rules.compute_delta(&rules));
        self.replace_rules(id, rules, delta.unwrap_or_default(), author)
    }

    /// Creates the policy, or gives it `rules`, which `delta` leads to from its current rules.
    pub(super) fn replace_rules(
        &mut self,
        id: Id,
        rules: RuleSet,
        mut delta: RuleDelta,
        author: Option<&Author>,
    ) -> Result<Outcome, Refusal> {
        let Some(old_rules) = self.policies.get(&id).map(|policy| policy.rules.clone()) else {
            let first_version = PolicyVersion { version: self.revision, author: author.cloned(), edit: None };
            let policy = Policy::from((rules, vec![Arc::new(first_version)]));
            self.indexes.replace_usage(&id, Usage::default(), policy.get_usage());
            self.tables.policies.insert(id.clone(), Arc::new(policy));
            self.effects.policies.push(id);
            return self.accept();
        };
        // A whole replacement shares its rules with the neighboring versions, which halves the history's memory.
        for (part, whole) in [(&mut delta.removed, &old_rules), (&mut delta.added, &rules)] {
            if part.len() == whole.len() {
                self.effects.discard(part.get_encoded_size(), std::mem::replace(part, whole.clone()));
            }
        }
        self.effects.discard(old_rules.get_encoded_size(), old_rules);
        self.edit_policy(id, author, |current| {
            if !delta.is_empty() {
                *current = rules;
            }
            Ok(delta)
        })
    }

    pub(super) fn patch_policy(
        &mut self,
        id: Id,
        patch: &RulePatch,
        author: Option<&Author>,
    ) -> Result<Outcome, Refusal> {
        let policy = self.require_policy(&id)?;
        if let Err(refusal) = self.check_quota(&id, policy.get_usage(), patch.count_net_additions() as u64, author) {
            // A patch that is also invalid is refused for that.
            policy.rules.apply_patch(patch)?;
            return Err(refusal);
        }
        self.edit_policy(id, author, |rules| rules.patch_in_place(patch))
    }

    /// Adds a version to an existing policy, which is copied only if a snapshot or a reader shares it. `edit_rules` must
    /// leave the rules unchanged if it fails or returns an empty delta.
    fn edit_policy(
        &mut self,
        id: Id,
        author: Option<&Author>,
        edit_rules: impl FnOnce(&mut RuleSet) -> Result<RuleDelta, RuleError>,
    ) -> Result<Outcome, Refusal> {
        let version = self.revision;
        let policy = Arc::make_mut(self.tables.policies.get_mut(&id).expect("the caller found the policy"));
        let (base, old_usage, old_bytes) = (policy.get_version(), policy.get_usage(), policy.rules.get_encoded_size());
        let delta = edit_rules(&mut policy.rules)?;
        if delta.is_empty() {
            return Ok(Outcome { revision: base, epoch: None });
        }
        let edit = Some(Arc::new(PolicyEdit { base, version, delta }));
        let entry = PolicyVersion { version, author: author.cloned(), edit };
        for dropped in policy.add_version(entry, 2 * old_bytes + HISTORY_SLACK_BYTES) {
            self.effects.discard(dropped.get_size_bytes(), dropped);
        }
        self.indexes.replace_usage(&id, old_usage, policy.get_usage());
        self.trim_histories(&id);
        self.effects.policies.push(id);
        self.accept()
    }

    pub(super) fn roll_back_policy(
        &mut self,
        id: Id,
        version: Revision,
        author: Option<&Author>,
    ) -> Result<Outcome, Refusal> {
        let rules = self.require_policy(&id)?.reconstruct_rules(&id, version)?;
        self.put_policy(id, rules, author)
    }

    pub(super) fn delete_policy(&mut self, id: Id) -> Result<Outcome, Refusal> {
        let policy = self.require_policy(&id)?.clone();
        let vm_count = self.count_policy_vms(id.as_str());
        if vm_count > 0 {
            return Err(Refusal::PolicyAttached { policy: id, vm_count });
        }
        self.indexes.replace_usage(&id, policy.get_usage(), Usage::default());
        self.tables.policies.remove(&id);
        self.effects.discard(policy.get_size_bytes(), policy);
        self.trim_histories(&id);
        self.effects.policies.push(id);
        self.accept()
    }

    fn require_policy(&self, id: &Id) -> Result<&Arc<Policy>, Refusal> {
        self.policies.get(id).ok_or_else(|| Refusal::PolicyNotFound(id.clone()))
    }

    /// Refuses a tenant's write of a policy that restricts a VM on the operator's behalf, whatever the policy's name.
    pub(super) fn check_policy_author(&self, id: &Id, author: Option<&Author>) -> Result<(), Refusal> {
        let is_tenant = author.is_some_and(|author| author.is_tenant);
        match is_tenant && self.feature_level > released::FEATURE_LEVEL && self.is_operator_policy(id) {
            true => Err(Refusal::OperatorPolicy(id.clone())),
            false => Ok(()),
        }
    }

    pub(super) fn check_replacement_quota(
        &self,
        id: &Id,
        rule_count: u64,
        author: Option<&Author>,
    ) -> Result<(), Refusal> {
        let old = self.policies.get(id).map(|policy| policy.get_usage()).unwrap_or_default();
        self.check_quota(id, old, rule_count.saturating_sub(old.rule_count), author)
    }

    /// Refuses only growth, so that a tenant above a lowered quota can still revoke rules.
    fn check_quota(&self, id: &Id, old: Usage, added_rule_count: u64, author: Option<&Author>) -> Result<(), Refusal> {
        if !author.is_some_and(|author| author.is_tenant) {
            return Ok(());
        }
        let Some(tenant) = get_policy_owner(id).and_then(|tenant| tenant.parse::<Id>().ok()) else { return Ok(()) };
        let (usage, quota) = (self.get_usage(tenant.as_str()), self.get_quota(tenant.as_str()));
        // Without this bound, filling and emptying one policy after another would use unlimited memory. The edit replaces
        // the last edit of its own policy.
        let dropped_rule_count = usage.dropped_rule_count - old.dropped_rule_count;
        for (resource, used, added, limit) in [
            ("policies", usage.policy_count, 1 - old.policy_count, quota.max_policies),
            ("rules", usage.rule_count, added_rule_count, quota.max_rules),
            (
                "rules including those kept for rollback (edit or delete the policies that shrank)",
                usage.rule_count + dropped_rule_count,
                added_rule_count,
                quota.max_rules.saturating_mul(2),
            ),
        ] {
            if added > 0 && used + added > limit {
                return Err(Refusal::QuotaExceeded { tenant, resource, count: used + added, limit });
            }
        }
        Ok(())
    }
}
