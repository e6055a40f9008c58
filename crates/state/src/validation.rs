//! What a write of policies, address sets or VMs must satisfy before it changes anything.

use std::collections::{BTreeMap, BTreeSet};

use epochwall_policy::{Id, Reference, RuleSet};
use epochwall_protocol::content::{DependencyId, get_policy_owner};
use epochwall_protocol::feature_level::LEVEL_3;
use epochwall_protocol::messages::VmSpec;

use super::groups::GroupSize;
use super::{Collection, Quota, State, Vm};
use crate::command::{Author, Refusal};
use crate::released;

/// The average that a quota allows. A description alone can have 1,024 bytes.
const QUOTA_BYTES_PER_RULE: u64 = 256;

/// The items of one entry. They are checked together, because they may name each other.
#[derive(Default)]
pub(super) struct Proposal<'a> {
    pub sets: BTreeSet<&'a Id>,
    /// Each policy with its new rules, or with those that a patch adds.
    pub policies: BTreeMap<&'a Id, &'a RuleSet>,
    /// Each VM's record, if it has one, with its new specification.
    pub vms: Vec<(Option<&'a Vm>, &'a VmSpec)>,
}

impl<'a> Proposal<'a> {
    pub fn of_rules(id: &'a Id, rules: &'a RuleSet) -> Self {
        // Other rules pass every check.
        let needs_checks = rules.has_pass() || !rules.get_references().is_empty();
        Self { policies: needs_checks.then_some((id, rules)).into_iter().collect(), ..Self::default() }
    }
}

fn is_tenant(author: Option<&Author>) -> bool {
    author.is_some_and(|author| author.is_tenant)
}

/// A tenant's policy names that tenant's sets and groups, and the operator's if the operator writes the rule.
pub fn may_reference(policy: &Id, reference: &Reference, is_tenant_author: bool) -> bool {
    match (get_policy_owner(policy), get_policy_owner(reference.get_id())) {
        (Some(owner), Some(other)) => owner == other,
        _ => !is_tenant_author,
    }
}

impl State {
    /// Refuses the preview of a patch of `policy` that `author` may not write, or whose `added_rules` name what it may not.
    pub fn check_previewed_rules(&self, policy: &Id, added_rules: &RuleSet, author: &Author) -> Result<(), Refusal> {
        self.check_author(&DependencyId::Policy(policy.clone()), Some(author))?;
        self.check_proposal(&Proposal::of_rules(policy, added_rules), Some(author))
    }

    pub(super) fn check_proposal(&self, proposal: &Proposal<'_>, author: Option<&Author>) -> Result<(), Refusal> {
        let mut new_groups = BTreeSet::new();
        for (&policy, rules) in &proposal.policies {
            let references = rules.get_references().iter().map(|(_, reference)| reference);
            for reference in references.filter(|reference| !self.is_referrer(policy, reference)) {
                let exists = match reference {
                    Reference::Set(id) => self.address_sets.contains_key(id) || proposal.sets.contains(id),
                    Reference::Group(id) => self.policies.contains_key(id) || proposal.policies.contains_key(id),
                };
                // One refusal for both, so that a tenant cannot probe for another's ids.
                if !exists || !may_reference(policy, reference, is_tenant(author)) {
                    return Err(Refusal::UnknownReference { policy: policy.clone(), reference: reference.clone() });
                }
                if let Reference::Group(id) = reference {
                    new_groups.insert(id);
                }
            }
        }
        self.check_pass_rules(proposal)?;
        self.check_group_sizes(proposal, &new_groups)
    }

    /// No tier follows the tenant's, so `pass` has no meaning there.
    fn check_pass_rules(&self, proposal: &Proposal<'_>) -> Result<(), Refusal> {
        let has_pass = |id: &&Id| match proposal.policies.get(id) {
            Some(rules) => rules.has_pass(),
            None => self.indexes.passing_policies.contains(*id),
        };
        let is_kept = |policy: &&Id| {
            let replaced_vms = proposal.vms.iter().filter_map(|(old, _)| *old);
            self.count_tenant_tier_vms(policy)
                > replaced_vms.filter(|vm| vm.spec.iter_tenant_policies().any(|other| other == *policy)).count()
        };
        let attached = proposal.vms.iter().flat_map(|(_, spec)| spec.iter_tenant_policies()).find(has_pass);
        match attached.or_else(|| proposal.policies.keys().copied().filter(has_pass).find(is_kept)) {
            Some(policy) => Err(Refusal::PassInTenantPolicy(policy.clone())),
            None => Ok(()),
        }
    }

    /// Only a group that a rule names has a limit.
    fn check_group_sizes(&self, proposal: &Proposal<'_>, new_groups: &BTreeSet<&Id>) -> Result<(), Refusal> {
        if new_groups.is_empty() && (proposal.vms.is_empty() || self.tracked_groups.is_empty()) {
            return Ok(());
        }
        let mut sizes: BTreeMap<(&Id, &Id), GroupSize> = BTreeMap::new();
        for &policy in new_groups {
            sizes.extend(self.list_group_sizes(policy).iter().map(|(tenant, size)| ((policy, tenant), *size)));
        }
        let is_referenced = |policy: &&Id| {
            new_groups.contains(policy) || self.list_referrers(&Reference::Group((*policy).clone())).next().is_some()
        };
        // A bulk load gives an unchanged specification as that of the record.
        for &(old, new) in proposal.vms.iter().filter(|(old, new)| old.is_none_or(|old| !std::ptr::eq(&old.spec, *new)))
        {
            let old = old.map(|vm| (&vm.spec, GroupSize::remove_vm as fn(&mut _, &_, &_)));
            for (spec, update_size) in old.into_iter().chain([(new, GroupSize::add_vm as fn(&mut _, &_, &_))]) {
                for policy in spec.list_policies().filter(is_referenced) {
                    let get_size = || self.get_group_size(policy, &spec.tenant);
                    update_size(sizes.entry((policy, &spec.tenant)).or_insert_with(get_size), spec, policy);
                }
            }
        }
        sizes.into_iter().try_for_each(|((policy, tenant), size)| size.check_limits(policy, tenant, self.feature_level))
    }

    /// A policy that only its own rules name can be deleted.
    pub(super) fn check_unreferenced(&self, reference: &Reference, author: Option<&Author>) -> Result<(), Refusal> {
        let is_other = |policy: &&Id| !matches!(reference, Reference::Group(id) if id == *policy);
        let Some(policy) = self.list_referrers(reference).find(is_other) else { return Ok(()) };
        let is_visible = !is_tenant(author) || may_reference(policy, reference, true);
        Err(Refusal::Referenced { reference: reference.clone(), policy: is_visible.then(|| policy.clone()) })
    }

    /// Refuses a tenant's write of anything that restricts a VM on the operator's behalf, whatever its name.
    pub(super) fn check_author(&self, id: &DependencyId, author: Option<&Author>) -> Result<(), Refusal> {
        if !is_tenant(author) || self.feature_level <= released::FEATURE_LEVEL {
            return Ok(());
        }
        match id {
            DependencyId::Policy(id) if self.is_operator_policy(id) => Err(Refusal::OperatorPolicy(id.clone())),
            DependencyId::Set(id)
                if self.list_referrers(&Reference::Set(id.clone())).any(|policy| self.is_operator_policy(policy)) =>
            {
                Err(Refusal::OperatorSet(id.clone()))
            }
            _ => Ok(()),
        }
    }

    pub(super) fn check_replacement_quota<C: Collection>(
        &self,
        id: &Id,
        item_count: u64,
        author: Option<&Author>,
    ) -> Result<(), Refusal> {
        let old_count = C::get_table(self).get(id).map_or(0, |record| record.content.count_items());
        self.check_quota::<C>(id, item_count.saturating_sub(old_count as u64), author)
    }

    /// Refuses a tenant's write that grows the policy `id` beyond the bytes of its quota. `get_new_bytes` is called only if
    /// `added_bytes`, an upper bound of the growth, might not fit.
    pub(super) fn check_byte_quota(
        &self,
        id: &Id,
        added_bytes: usize,
        get_new_bytes: impl FnOnce() -> Result<usize, Refusal>,
        author: Option<&Author>,
    ) -> Result<(), Refusal> {
        let owner = get_policy_owner(id).filter(|_| is_tenant(author) && self.feature_level >= LEVEL_3);
        let Some(tenant) = owner.and_then(|tenant| tenant.parse::<Id>().ok()) else { return Ok(()) };
        let max_rules = self.get_quota(tenant.as_str()).max_rules.max(Quota::default().max_rules);
        let (used, limit) =
            (self.get_usage(tenant.as_str()).rule_bytes, max_rules.saturating_mul(QUOTA_BYTES_PER_RULE));
        if used + added_bytes as u64 <= limit {
            return Ok(());
        }
        let old_bytes = self.policies.get(id).map_or(0, |policy| policy.content.get_encoded_size());
        let count = used + get_new_bytes()?.saturating_sub(old_bytes) as u64;
        match count > used.max(limit) {
            true => Err(Refusal::QuotaExceeded { tenant, resource: "bytes of rules and set addresses", count, limit }),
            false => Ok(()),
        }
    }

    /// Like [`Self::check_byte_quota`], for a write that replaces all rules.
    pub(super) fn check_replacement_bytes(
        &self,
        id: &Id,
        rules: &RuleSet,
        author: Option<&Author>,
    ) -> Result<(), Refusal> {
        self.check_byte_quota(id, rules.get_encoded_size(), || Ok(rules.get_encoded_size()), author)
    }

    /// Refuses only growth, so that a tenant above a lowered quota can still revoke rules.
    pub(super) fn check_quota<C: Collection>(
        &self,
        id: &Id,
        added_count: u64,
        author: Option<&Author>,
    ) -> Result<(), Refusal> {
        let owner = get_policy_owner(id).filter(|_| is_tenant(author));
        let Some(tenant) = owner.and_then(|tenant| tenant.parse::<Id>().ok()) else { return Ok(()) };
        let old = C::get_table(self).get(id).map(|record| record.get_usage()).unwrap_or_default();
        let (usage, quota) = (self.get_usage(tenant.as_str()), self.get_quota(tenant.as_str()));
        // Without this bound, filling and emptying one policy after another would use unlimited memory. The edit replaces
        // the last edit of its own policy.
        let dropped_rule_count = usage.dropped_rule_count - old.dropped_rule_count;
        for (resource, used, added, limit) in [
            ("policies and address sets", usage.policy_count, 1 - old.policy_count, quota.max_policies),
            ("rules and set addresses", usage.rule_count, added_count, quota.max_rules),
            (
                "rules including those kept for rollback (edit or delete the policies that shrank)",
                usage.rule_count + dropped_rule_count,
                added_count,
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
