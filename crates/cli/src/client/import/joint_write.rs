//! The edits of an import that must take effect together. One by one, a rule that a group has gained would apply to a VM
//! that has left the group, although neither the old nor the new content allows that.

use std::collections::BTreeSet;

use anyhow::{Context as _, Result};
use epochwall_client::types::{
    AddressSetPatch, BulkAddressSet, BulkLoad, BulkPolicy, BulkVm, Change, ItemVersion, Role, Transaction,
    TransactionWrite, WriteMethod,
};
use epochwall_policy::{Action, AddressSet, Reference, RuleSet};
use serde::Serialize;

use super::Replacements;
use crate::client::Context;
use crate::client::apply::{ApplyArgs, Content, Snapshot, print_result};

pub struct JointWrite {
    sets: Replacements<AddressSet>,
    policies: Replacements<RuleSet>,
    vms: Vec<BulkVm>,
}

impl JointWrite {
    /// Takes the edits of existing sets and policies whose order matters. What is new has no effect before an edit or a VM names it.
    pub fn take_edits(
        sets: &mut Replacements<AddressSet>,
        policies: &mut Replacements<RuleSet>,
        vms: Vec<BulkVm>,
    ) -> Option<Self> {
        let edited_sets = BTreeSet::from_iter(sets.iter().filter(|(_, item)| is_edit(item)).map(|(id, _)| id.clone()));
        let edit_count = edited_sets.len() + policies.values().filter(|item| is_edit(item)).count();
        let only_allows = |rules: &RuleSet| rules.iter().all(|rule| matches!(rule.action, Action::Allow));
        let has_other_actions = policies.values().any(|(new, old)| !only_allows(new) || !only_allows(&old.content));
        // Even a single VM's edit is joint, because the later loads may create other VMs first.
        let takes_all = !vms.is_empty() || has_other_actions && edit_count > 1;
        // Otherwise one rule decides that a packet passes, so only that rule and its sets must be of one version.
        let (mut joint_sets, mut joint_policies) = (BTreeSet::new(), BTreeSet::new());
        for (id, item) in policies.iter() {
            let references = [&item.0, &item.1.content].into_iter().flat_map(|rules| rules.get_references().iter());
            let named_sets = BTreeSet::from_iter(references.filter_map(|(_, reference)| match reference {
                Reference::Set(id) => edited_sets.get(id),
                Reference::Group(_) => None,
            }));
            if named_sets.len() + usize::from(is_edit(item)) > 1 {
                joint_sets.extend(named_sets);
                joint_policies.insert(id.clone());
            }
        }
        (takes_all || !joint_sets.is_empty()).then(|| Self {
            sets: sets.extract_if(.., |id, item| is_edit(item) && (takes_all || joint_sets.contains(id))).collect(),
            policies: policies
                .extract_if(.., |id, item| is_edit(item) && (takes_all || joint_policies.contains(id)))
                .collect(),
            vms,
        })
    }

    pub async fn submit(self, context: &Context, apply: &ApplyArgs) -> Result<()> {
        print_plans(context, apply, &self.sets)?;
        print_plans(context, apply, &self.policies)?;
        let result = if context.client.get_identity().await?.role == Role::Operator {
            let load = self.build_bulk_load();
            apply.submit(context, None, async |options| context.client.load_bulk(&load, options).await).await
        } else {
            let transaction = self.build_transaction()?;
            apply
                .submit(context, None, async |options| context.client.submit_transaction(&transaction, options).await)
                .await
        };
        let change = result.with_context(|| {
            let (set_count, policy_count, vm_count) = (self.sets.len(), self.policies.len(), self.vms.len());
            format!("the one write of {set_count} changed address sets, {policy_count} policies and {vm_count} VMs")
        })?;
        print_results(context, &self.sets, &change)?;
        print_results(context, &self.policies, &change)
    }

    fn build_bulk_load(&self) -> BulkLoad {
        let (sets, policies) = (self.sets.iter(), self.policies.iter());
        BulkLoad {
            address_sets: sets
                .map(|(id, (addresses, _))| BulkAddressSet {
                    id: id.clone(),
                    addresses: addresses.clone(),
                    source_revision: None,
                })
                .collect(),
            policies: policies
                .map(|(id, (rules, _))| BulkPolicy { id: id.clone(), rules: rules.clone(), source_revision: None })
                .collect(),
            expected_policies: list_versions(&self.policies),
            expected_address_sets: list_versions(&self.sets),
            vms: self.vms.clone(),
            ..BulkLoad::default()
        }
    }

    fn build_transaction(&self) -> Result<Transaction> {
        let sets = self.sets.iter().map(|(id, (addresses, current))| {
            let plan = addresses.plan_change(id, current);
            let patch = AddressSetPatch { add: plan.added, remove: plan.removed, ..Default::default() };
            build_patch(format!("/v1/address-sets/{id}"), &patch, current.version)
        });
        let policies = self.policies.iter().map(|(id, (rules, current))| {
            build_patch(format!("/v1/policies/{id}"), &rules.plan_change(id, current).to_patch(), current.version)
        });
        Ok(Transaction { writes: sets.chain(policies).collect::<Result<_>>()? })
    }
}

fn build_patch(path: String, body: &impl Serialize, version: u64) -> Result<TransactionWrite> {
    Ok(TransactionWrite { if_match: Some(version), ..TransactionWrite::new(WriteMethod::Patch, path, body)? })
}

fn list_versions<C>(items: &Replacements<C>) -> Vec<ItemVersion> {
    items.iter().map(|(id, (_, current))| ItemVersion { id: id.clone(), version: current.version }).collect()
}

fn is_edit<C: PartialEq>((content, current): &(C, Snapshot<C>)) -> bool {
    current.version > 0 && *content != current.content
}

fn print_plans<C: Content>(context: &Context, apply: &ApplyArgs, items: &Replacements<C>) -> Result<()> {
    items
        .iter()
        .try_for_each(|(id, (content, current))| apply.print_plan::<C>(context, id, &content.plan_change(id, current)))
}

fn print_results<C: Content>(context: &Context, items: &Replacements<C>, change: &Option<Change>) -> Result<()> {
    items.iter().try_for_each(|(id, (content, current))| {
        print_result(context, id, content.plan_change(id, current), current.version, change.clone())
    })
}
