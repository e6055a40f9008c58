//! Writes several policies and address sets at one revision, or none. Each write's checks apply to the final state.

use std::collections::BTreeSet;

use epochwall_address_set::AddressSet;
use epochwall_policy::{Id, Reference, RuleSet};
use epochwall_protocol::content::{DependencyId, Difference};
use epochwall_protocol::feature_level::LEVEL_5;
use epochwall_protocol::{HostIndex, Revision};
use serde::{Deserialize, Serialize};

use super::address_sets::reduce_patch;
use super::quotas::Growth;
use super::validation::{Proposal, check_no_referrer, is_tenant};
use super::{Collection, State};
use crate::command::{Author, Command, Outcome, Refusal};

/// Removed and added rules. An effect carries as many, so no host waits for an index build.
const MAX_EDITED_RULES: usize = 1_024;
/// The same for prefixes.
const MAX_EDITED_PREFIXES: usize = 8_192;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TransactionWrite {
    /// Puts, patches or deletes a policy or an address set.
    pub command: Command,
    pub expected_version: Option<Revision>,
}

/// The result of one write, which is not stored yet.
struct Edit<C: Collection> {
    id: Id,
    content: C,
    /// Empty for a new record.
    delta: C::Delta,
}

#[derive(Default)]
struct Plan {
    sets: Vec<Edit<AddressSet>>,
    policies: Vec<Edit<RuleSet>>,
    deleted_sets: Vec<Id>,
    deleted_policies: Vec<Id>,
    /// The unacknowledged deletions that the transaction repeats.
    prerequisites: Vec<Revision>,
    host_prerequisites: Vec<(Revision, HostIndex)>,
    edited_rule_count: usize,
    edited_prefix_count: usize,
}

impl State {
    pub(super) fn apply_transaction(
        &mut self,
        writes: Vec<TransactionWrite>,
        author: Option<&Author>,
    ) -> Result<Outcome, Refusal> {
        let (mut plan, mut ids) = (Plan::default(), BTreeSet::new());
        for write in writes {
            let id = write.command.get_dependency_id().ok_or(Refusal::Void)?;
            let result = match ids.insert(id.clone()) {
                true => self.plan_write(&mut plan, &id, write, author),
                false => Err(Refusal::RepeatedWrite),
            };
            result.map_err(|refusal| Refusal::InTransaction { id, refusal: Box::new(refusal) })?;
        }
        self.check_final_state(&plan, &ids, author)?;
        let Plan { sets, policies, deleted_sets, deleted_policies, mut prerequisites, host_prerequisites, .. } = plan;
        // A write that turns out to change nothing depends on an earlier change.
        for Edit { id, content, delta } in sets {
            prerequisites.push(self.replace_content(&id, content, delta, author)?.revision);
        }
        for Edit { id, content, delta } in policies {
            prerequisites.push(self.replace_rules(id, content, delta, author)?.revision);
        }
        deleted_policies.iter().try_for_each(|id| self.remove_policy(id).map(drop))?;
        deleted_sets.iter().try_for_each(|id| self.remove_address_set(id).map(drop))?;
        ids.into_iter().for_each(|id| self.track_rollback(id, None));
        self.effects.prerequisites.extend(prerequisites);
        self.effects.host_prerequisites.extend(host_prerequisites);
        self.effects.is_transaction = true;
        self.accept()
    }

    fn plan_write(
        &self,
        plan: &mut Plan,
        id: &DependencyId,
        TransactionWrite { command, expected_version }: TransactionWrite,
        author: Option<&Author>,
    ) -> Result<(), Refusal> {
        let actual = self.get_version(id);
        let mut mismatch = expected_version
            .filter(|expected| *expected != actual)
            .map(|expected| Refusal::VersionMismatch { expected, actual });
        // The other writes depend on this condition, also if another client's deletion is not yet enforced.
        mismatch.take_if(|_| self.feature_level >= LEVEL_5).map_or(Ok(()), Err)?;
        if let Some(pending) = self.find_blocked_deletion(&command) {
            plan.prerequisites.extend(pending.revisions);
            plan.host_prerequisites.extend(pending.host_revisions);
            return Ok(());
        }
        if let Some(revision) = self.find_pending_deletion(&command) {
            plan.prerequisites.push(revision);
            return Ok(());
        }
        mismatch.map_or(Ok(()), Err)?;
        self.check_author(id, author)?;
        match command {
            Command::PutPolicy { id, rules } => {
                let edit = self.plan_replacement(id, rules, &mut plan.edited_rule_count, MAX_EDITED_RULES);
                plan.policies.extend(edit);
            }
            Command::PatchPolicy { id, patch } => {
                let mut content = self.require_policy(&id)?.content.clone();
                let delta = content.patch_in_place(&patch)?;
                plan.edited_rule_count += delta.count_edits();
                plan.policies.push(Edit { id, content, delta });
            }
            Command::PutAddressSet { id, addresses } => {
                let edit = self.plan_replacement(id, addresses, &mut plan.edited_prefix_count, MAX_EDITED_PREFIXES);
                plan.sets.extend(edit);
            }
            Command::PatchAddressSet { id, patch } => {
                let addresses = &self.require_address_set(&id)?.content;
                let delta = reduce_patch(&id, addresses, &patch)?;
                plan.edited_prefix_count += delta.count_edits();
                plan.sets.push(Edit { content: addresses.apply_delta(&delta), id, delta });
            }
            Command::DeletePolicy { id } => self.check_policy_unused(&id).map(|()| plan.deleted_policies.push(id))?,
            Command::DeleteAddressSet { id } => self.require_address_set(&id).map(|_| plan.deleted_sets.push(id))?,
            _ => return Err(Refusal::Void),
        }
        for (count, resource, limit) in [
            (plan.edited_rule_count, "rules", MAX_EDITED_RULES),
            (plan.edited_prefix_count, "prefixes", MAX_EDITED_PREFIXES),
        ] {
            if count > limit {
                return Err(Refusal::TransactionTooLarge { resource, limit });
            }
        }
        Ok(())
    }

    /// Adds to `edit_count`. Returns `None`, without comparing the items, if their numbers alone differ by more than `limit`.
    fn plan_replacement<C: Collection>(
        &self,
        id: Id,
        content: C,
        edit_count: &mut usize,
        limit: usize,
    ) -> Option<Edit<C>> {
        let old = C::get_table(self).get(&id).map(|record| &record.content);
        let count_difference = old.map_or(0, C::count_items).abs_diff(content.count_items());
        let delta =
            old.filter(|_| count_difference <= limit).map(|old| old.compute_delta(&content)).unwrap_or_default();
        *edit_count += count_difference.max(delta.count_edits());
        (count_difference <= limit).then_some(Edit { id, content, delta })
    }

    /// `ids` are the subjects of all writes.
    fn check_final_state(
        &self,
        plan: &Plan,
        ids: &BTreeSet<DependencyId>,
        author: Option<&Author>,
    ) -> Result<(), Refusal> {
        let proposal = Proposal {
            sets: plan.sets.iter().map(|edit| &edit.id).collect(),
            policies: plan.policies.iter().map(|edit| (&edit.id, &edit.content)).collect(),
            vms: Vec::new(),
        };
        self.check_proposal(&proposal, author)?;
        let deleted_sets = plan.deleted_sets.iter().cloned().map(Reference::Set);
        for reference in deleted_sets.chain(plan.deleted_policies.iter().cloned().map(Reference::Group)) {
            let is_unwritten = |policy: &&Id| !ids.contains(&DependencyId::Policy((*policy).clone()));
            let written = plan.policies.iter().filter(|edit| edit.content.get_references().contains(&reference));
            let referrers = self.list_referrers(&reference).filter(is_unwritten).chain(written.map(|edit| &edit.id));
            check_no_referrer(&reference, referrers, author)?;
        }
        // The API lets a tenant write only what it owns.
        let owner = ids.first().and_then(DependencyId::get_owner).filter(|_| is_tenant(author));
        let Some(tenant) = owner.and_then(|tenant| tenant.parse::<Id>().ok()) else { return Ok(()) };
        let mut growth = Growth::default();
        self.add_growth(&mut growth, &plan.sets, &plan.deleted_sets);
        self.add_growth(&mut growth, &plan.policies, &plan.deleted_policies);
        self.check_growth(tenant, &growth)
    }

    fn add_growth<C: Collection>(&self, growth: &mut Growth, edits: &[Edit<C>], deleted_ids: &[Id]) {
        let edits = edits.iter().map(|edit| (&edit.id, Some(&edit.content)));
        for (id, content) in edits.chain(deleted_ids.iter().map(|id| (id, None))) {
            let old = C::get_table(self).get(id).map(|record| record.get_usage()).unwrap_or_default();
            growth
                .add_write(old, content.map(|content| (content.count_items() as u64, content.get_size_bytes() as u64)));
        }
    }
}

/// Counts the cluster's audit trail, and that of each tenant whose policies or sets `writes` name.
pub(super) fn count_audit_trails(writes: &[TransactionWrite]) -> usize {
    let ids = Vec::from_iter(writes.iter().filter_map(|write| write.command.get_dependency_id()));
    1 + BTreeSet::from_iter(ids.iter().filter_map(DependencyId::get_owner)).len()
}
