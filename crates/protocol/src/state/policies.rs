//! Policy commands and version history.

use std::sync::Arc;

use epochwall_policy::{Id, RuleDelta, RuleError, RulePatch, RuleSet};

use super::{Policy, PolicyEdit, PolicyVersion, State, Usage, get_policy_owner};
use crate::Revision;
use crate::command::{Author, Outcome, Refusal};

/// Older edits are dropped once the history exceeds twice the policy's size by this much.
const HISTORY_SLACK_BYTES: usize = 64 << 10;

impl State {
    pub(super) fn put_policy(&mut self, id: Id, rules: RuleSet, author: Option<&Author>) -> Result<Outcome, Refusal> {
        let old = self.policies.get(&id).map(|policy| policy.get_usage());
        let added_rule_count = (rules.len() as u64).saturating_sub(old.map_or(0, |old| old.rule_count));
        self.check_quota(&id, old.unwrap_or_default(), added_rule_count, author)?;
        if old.is_some() {
            return self.edit_policy(id, author, |current| {
                let delta = current.compute_delta(&rules);
                if !delta.is_empty() {
                    *current = rules;
                }
                Ok(delta)
            });
        }
        let first_version = PolicyVersion { version: self.revision, author: author.cloned(), edit: None };
        let policy = Policy::from((rules, vec![Arc::new(first_version)]));
        self.indexes.replace_usage(&id, Usage::default(), policy.get_usage());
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
        policy
            .add_version(PolicyVersion { version, author: author.cloned(), edit }, 2 * old_bytes + HISTORY_SLACK_BYTES);
        self.indexes.replace_usage(&id, old_usage, policy.get_usage());
        self.effects.policies.push(id);
        self.accept()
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
        let usage = self.require_policy(&id)?.get_usage();
        let vm_count = self.count_policy_vms(id.as_str());
        if vm_count > 0 {
            return Err(Refusal::PolicyAttached { policy: id, vm_count });
        }
        self.indexes.replace_usage(&id, usage, Usage::default());
        self.tables.policies.remove(&id);
        self.effects.policies.push(id);
        self.accept()
    }

    fn require_policy(&self, id: &Id) -> Result<&Arc<Policy>, Refusal> {
        self.policies.get(id).ok_or_else(|| Refusal::PolicyNotFound(id.clone()))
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
