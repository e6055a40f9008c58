//! What a write of policies, address sets or VMs must satisfy before it changes anything.

use std::collections::{BTreeMap, BTreeSet};

use epochwall_policy::{Id, Reference, RuleSet};
use epochwall_protocol::content::{DependencyId, get_policy_owner};
use epochwall_protocol::messages::VmSpec;

use super::groups::GroupSize;
use super::{State, Vm};
use crate::command::{Author, Refusal};
use crate::released;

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

pub(super) fn is_tenant(author: Option<&Author>) -> bool {
    author.is_some_and(|author| author.is_tenant)
}

/// A tenant's policy names that tenant's sets and groups, and the operator's if the operator writes the rule.
pub fn may_reference(policy: &Id, reference: &Reference, is_tenant_author: bool) -> bool {
    match (get_policy_owner(policy), get_policy_owner(reference.get_id())) {
        (Some(owner), Some(other)) => owner == other,
        _ => !is_tenant_author,
    }
}

/// Refuses the deletion of `reference` while it has any of `referrers`.
pub(super) fn check_no_referrer<'a>(
    reference: &Reference,
    mut referrers: impl Iterator<Item = &'a Id>,
    author: Option<&Author>,
) -> Result<(), Refusal> {
    let Some(policy) = referrers.next() else { return Ok(()) };
    let is_visible = !is_tenant(author) || may_reference(policy, reference, true);
    Err(Refusal::Referenced { reference: reference.clone(), policy: is_visible.then(|| policy.clone()) })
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
                let is_shared = matches!(reference, Reference::Set(id) if self.shared_sets.contains(id));
                // One refusal for both, so that a tenant cannot probe for another's ids.
                if !exists || !(is_shared || may_reference(policy, reference, is_tenant(author))) {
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
        check_no_referrer(reference, self.list_referrers(reference).filter(is_other), author)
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
}
