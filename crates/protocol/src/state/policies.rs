//! Policy commands and version history.

use std::sync::Arc;

use epochwall_policy::{Id, RulePatch, RuleSet};

use super::{Policy, PolicyEdit, PolicyVersion, State, get_policy_owner};
use crate::Revision;
use crate::command::{Author, Outcome, Refusal};

/// The number of versions that a policy's history retains.
const HISTORY_LIMIT: usize = 32;
/// Older edits are dropped once the history exceeds twice the policy's size by this much.
const HISTORY_SLACK_BYTES: usize = 64 << 10;

impl State {
    pub(super) fn put_policy(&mut self, id: Id, rules: RuleSet, author: Option<&Author>) -> Result<Outcome, Refusal> {
        let old = self.policies.get(&id).cloned();
        if author.is_some_and(|author| author.is_tenant) {
            self.check_quota(&id, old.as_deref(), &rules)?;
        }
        let version = self.revision;
        let mut history = Vec::new();
        let mut edit = None;
        if let Some(old) = &old {
            let delta = old.rules.compute_delta(&rules);
            if delta.is_empty() {
                return Ok(Outcome { revision: old.get_version(), epoch: None });
            }
            history.extend_from_slice(select_retained_versions(old));
            edit = Some(Arc::new(PolicyEdit { base: old.get_version(), version, delta }));
        }
        history.push(Arc::new(PolicyVersion { version, author: author.cloned(), edit }));
        let policy = Policy { rules, history };
        self.indexes.replace_policy(&id, old.as_deref(), Some(&policy));
        self.tables.policies.insert(id.clone(), Arc::new(policy));
        self.effects.policies.push(id);
        self.accept()
    }

    pub(super) fn patch_policy(
        &mut self,
        id: Id,
        patch: &RulePatch,
        author: Option<&Author>,
    ) -> Result<Outcome, Refusal> {
        let rules = self.require_policy(&id)?.rules.apply_patch(patch)?;
        self.put_policy(id, rules, author)
    }

    pub(super) fn roll_back_policy(
        &mut self,
        id: Id,
        version: Revision,
        author: Option<&Author>,
    ) -> Result<Outcome, Refusal> {
        let policy = self.require_policy(&id)?;
        let edits = policy.get_edits_since(version).ok_or(Refusal::UnknownVersion { policy: id.clone(), version })?;
        let rules =
            edits.rev().try_fold(policy.rules.clone(), |rules, edit| rules.apply_delta(&edit.delta.invert()))?;
        self.put_policy(id, rules, author)
    }

    pub(super) fn delete_policy(&mut self, id: Id) -> Result<Outcome, Refusal> {
        let policy = self.require_policy(&id)?.clone();
        let vm_count = self.count_policy_vms(id.as_str());
        if vm_count > 0 {
            return Err(Refusal::PolicyAttached { policy: id, vm_count });
        }
        self.indexes.replace_policy(&id, Some(&policy), None);
        self.tables.policies.remove(&id);
        self.effects.policies.push(id);
        self.accept()
    }

    fn require_policy(&self, id: &Id) -> Result<&Arc<Policy>, Refusal> {
        self.policies.get(id).ok_or_else(|| Refusal::PolicyNotFound(id.clone()))
    }

    /// Refuses only growth, so that a tenant above a lowered quota can still revoke rules.
    fn check_quota(&self, id: &Id, old: Option<&Policy>, rules: &RuleSet) -> Result<(), Refusal> {
        let Some(tenant) = get_policy_owner(id).and_then(|tenant| tenant.parse::<Id>().ok()) else { return Ok(()) };
        let (usage, quota) = (self.get_usage(tenant.as_str()), self.get_quota(tenant.as_str()));
        let added_rule_count = rules.len().saturating_sub(old.map_or(0, |old| old.rules.len())) as u64;
        // Without this bound, filling and emptying one policy after another would use unlimited memory. The edit replaces
        // the last edit of its own policy.
        let dropped_rule_count = usage.dropped_rule_count - old.map_or(0, Policy::count_dropped_rules) as u64;
        for (resource, used, added, limit) in [
            ("policies", usage.policy_count, u64::from(old.is_none()), quota.max_policies),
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

/// Returns the versions of `policy` that stay in its history when another one is added.
fn select_retained_versions(policy: &Policy) -> &[Arc<PolicyVersion>] {
    let budget_bytes = 2 * policy.rules.get_encoded_size() + HISTORY_SLACK_BYTES;
    let mut size_bytes = 0;
    let fits_budget = |entry: &&Arc<PolicyVersion>| {
        size_bytes += entry.edit.as_ref().map_or(0, |edit| edit.get_size_bytes());
        size_bytes <= budget_bytes
    };
    let count = policy.history.iter().rev().take(HISTORY_LIMIT - 1).take_while(fits_budget).count();
    &policy.history[policy.history.len() - count..]
}
