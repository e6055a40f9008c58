//! Policy commands.

use std::sync::Arc;

use epochwall_policy::{Id, Reference, RuleDelta, RulePatch, RuleSet};
use epochwall_protocol::Revision;

use super::validation::Proposal;
use super::{Policy, State};
use crate::command::{Author, Outcome, Refusal};

impl State {
    pub(super) fn put_policy(&mut self, id: Id, rules: RuleSet, author: Option<&Author>) -> Result<Outcome, Refusal> {
        self.check_replacement_quota::<RuleSet>(&id, rules.len() as u64, author)?;
        self.check_replacement_bytes(&id, &rules, author)?;
        self.check_proposal(&Proposal::of_rules(&id, &rules), author)?;
        self.store_rules(id, rules, author)
    }

    /// The caller has checked `rules`.
    pub(super) fn store_rules(&mut self, id: Id, rules: RuleSet, author: Option<&Author>) -> Result<Outcome, Refusal> {
        let delta = self.policies.get(&id).map(|policy| policy.content.compute_delta(&rules));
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
        if let Some(old_rules) = self.policies.get(&id).map(|policy| policy.content.clone()) {
            // A whole replacement shares its rules with the neighboring versions, which halves the history's memory.
            for (part, whole) in [(&mut delta.removed, &old_rules), (&mut delta.added, &rules)] {
                if part.len() == whole.len() {
                    self.effects.discard(part.get_encoded_size(), std::mem::replace(part, whole.clone()));
                }
            }
        }
        self.replace_content(&id, rules, delta, author).inspect(|_| self.index_new_rules(&id))
    }

    pub(super) fn patch_policy(
        &mut self,
        id: Id,
        patch: &RulePatch,
        author: Option<&Author>,
    ) -> Result<Outcome, Refusal> {
        let policy = self.require_policy(&id)?;
        if let Err(refusal) = self.check_quota::<RuleSet>(&id, patch.count_net_additions() as u64, author) {
            // A patch that is also invalid is refused for that.
            policy.content.apply_patch(patch)?;
            return Err(refusal);
        }
        let get_new_bytes = || Ok(policy.content.apply_patch(patch)?.get_encoded_size());
        self.check_byte_quota(&id, patch.add.get_encoded_size(), get_new_bytes, author)?;
        self.check_proposal(&Proposal::of_rules(&id, &patch.add), author)?;
        let result = self.edit_content(&id, author, |rules: &mut RuleSet| Ok(rules.patch_in_place(patch)?));
        result.inspect(|_| self.index_new_rules(&id))
    }

    pub(super) fn roll_back_policy(
        &mut self,
        id: Id,
        version: Revision,
        author: Option<&Author>,
    ) -> Result<Outcome, Refusal> {
        let rules = self.require_policy(&id)?.reconstruct(&id, version)?;
        self.put_policy(id, rules, author)
    }

    pub(super) fn delete_policy(&mut self, id: Id, author: Option<&Author>) -> Result<Outcome, Refusal> {
        self.check_policy_unused(&id)?;
        self.check_unreferenced(&Reference::Group(id.clone()), author)?;
        self.remove_policy(&id)
    }

    /// Refuses a policy that does not exist, or that a VM or the fleet lists.
    pub(super) fn check_policy_unused(&self, id: &Id) -> Result<(), Refusal> {
        self.require_policy(id)?;
        let vm_count = self.count_policy_vms(id.as_str());
        if vm_count > 0 {
            return Err(Refusal::PolicyAttached { policy: id.clone(), vm_count });
        }
        if self.fleet.policies.contains(id) {
            return Err(Refusal::FleetPolicy(id.clone()));
        }
        if self.is_pinned_by_revert(id) {
            return Err(Refusal::PinnedByRevert(id.clone()));
        }
        Ok(())
    }

    pub(super) fn remove_policy(&mut self, id: &Id) -> Result<Outcome, Refusal> {
        let removed = self.policies[id].content.clone();
        self.index_rules(id, &RuleDelta { removed, added: RuleSet::default() }, &RuleSet::default());
        self.stop_tracking_groups(id);
        self.remove_record::<RuleSet>(id)
    }

    pub(super) fn require_policy(&self, id: &Id) -> Result<&Arc<Policy>, Refusal> {
        self.policies.get(id).ok_or_else(|| Refusal::PolicyNotFound(id.clone()))
    }
}
