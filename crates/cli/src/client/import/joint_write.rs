//! The edits of an import that must take effect together. One by one, a rule that a group has gained would apply to a VM
//! that has left the group, although neither the old nor the new content allows that.

use anyhow::{Context as _, Result};
use epochwall_client::types::{
    BulkAddressSet, BulkLoad, BulkPolicy, BulkVm, Change, ItemVersion, Role, Transaction, TransactionWrite, WriteMethod,
};
use epochwall_policy::{Action, AddressSet, RuleSet};
use serde_json::json;

use super::Replacements;
use crate::client::Context;
use crate::client::apply::{ApplyArgs, Content, Snapshot, print_result};

pub struct JointWrite {
    sets: Replacements<AddressSet>,
    policies: Replacements<RuleSet>,
    vms: Vec<BulkVm>,
}

impl JointWrite {
    /// Takes the edits of existing sets and policies, unless every order of them and of the changed `vms` is safe. What is new
    /// has no effect before an edit or a VM names it.
    pub fn take_edits(
        sets: &mut Replacements<AddressSet>,
        policies: &mut Replacements<RuleSet>,
        vms: Vec<BulkVm>,
    ) -> Option<Self> {
        let set_count = sets.values().filter(|item| is_edit(item)).count();
        let edited_policies = Vec::from_iter(policies.values().filter(|item| is_edit(item)));
        // Without other actions, one rule decides that a packet passes, and that rule is an old or a new one.
        let only_allows = |rules: &RuleSet| rules.iter().all(|rule| matches!(rule.action, Action::Allow));
        let is_any_order_safe = (set_count, vms.len()) == (0, 0)
            && edited_policies.iter().all(|(rules, current)| only_allows(rules) && only_allows(&current.content));
        // Even a single VM's edit is joint, because the later loads may create other VMs first.
        let needs_joint_write = !vms.is_empty() || set_count + edited_policies.len() > 1 && !is_any_order_safe;
        needs_joint_write.then(|| Self {
            sets: sets.extract_if(.., |_, item| is_edit(item)).collect(),
            policies: policies.extract_if(.., |_, item| is_edit(item)).collect(),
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
            policies: (policies.clone())
                .map(|(id, (rules, _))| BulkPolicy { id: id.clone(), rules: rules.clone(), source_revision: None })
                .collect(),
            expected_policies: policies
                .map(|(id, (_, current))| ItemVersion { id: id.clone(), version: current.version })
                .collect(),
            vms: self.vms.clone(),
            ..BulkLoad::default()
        }
    }

    fn build_transaction(&self) -> Result<Transaction> {
        let load = json!(self.build_bulk_load());
        let sets = self.sets.iter().map(|(id, (_, current))| (format!("/v1/address-sets/{id}"), current.version));
        let policies = self.policies.iter().map(|(id, (_, current))| (format!("/v1/policies/{id}"), current.version));
        let list_bodies = |kind: &str, field: &'static str| {
            load[kind].as_array().into_iter().flatten().map(move |item| json!({field: item[field]}))
        };
        let bodies = list_bodies("address_sets", "addresses").chain(list_bodies("policies", "rules"));
        let build_write = |((path, version), body)| {
            Ok(TransactionWrite { if_match: Some(version), ..TransactionWrite::new(WriteMethod::Put, path, &body)? })
        };
        Ok(Transaction { writes: sets.chain(policies).zip(bodies).map(build_write).collect::<Result<_>>()? })
    }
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
