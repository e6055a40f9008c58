//! Applies announced edits to the cached rules, which only a build or a reader needs. No gate waits for a patched edit
//! to reach them.
//!
//! An edited rule rewrites one chunk of the rules, in a few microseconds. So many edits of a large policy are left to an
//! [`EditJob`].

use std::sync::Arc;

use epochwall_policy::RuleSet;

use super::{CachedPolicy, PolicyCache};
use crate::Revision;
use crate::agent::builds::Task;
use crate::agent::{BuildPriority, RuleIndex};
use crate::state::PolicyEdit;

/// A policy this small has so few chunks that no edit is expensive.
const MAX_INLINE_POLICY_RULES: usize = 2_048;
const MAX_INLINE_EDITED_RULES: usize = 16;

/// Edits to apply to rules on another thread.
#[derive(Clone, Debug)]
pub struct EditJob {
    number: u64,
    rules: RuleSet,
    edits: Vec<Arc<PolicyEdit>>,
}

#[derive(Clone, Debug)]
pub struct EditResult {
    number: u64,
    /// `None` if an edit does not fit the rules.
    rules: Option<RuleSet>,
}

impl EditJob {
    pub fn run(mut self) -> EditResult {
        let result = self.edits.iter().try_for_each(|edit| self.rules.apply_delta_in_place(&edit.delta));
        EditResult { number: self.number, rules: result.is_ok().then_some(self.rules) }
    }
}

#[derive(Clone, Debug)]
pub(super) struct RunningEditJob {
    task: Task,
    base: Revision,
    version: Revision,
}

impl<I: RuleIndex> PolicyCache<I> {
    /// Returns the jobs that the caller must start now.
    pub fn start_edit_jobs(&mut self) -> Vec<EditJob> {
        let running: Vec<_> = self.edit_jobs.values().map(|job| &job.task).collect();
        let waiting = (self.policies.iter())
            .filter(|(id, policy)| policy.needs_edit_job() && running.iter().all(|task| task.policy != **id))
            .map(|(id, policy)| policy.create_task(id, BuildPriority::OpenGate));
        let selected = self.edit_scheduler.select_builds(waiting.collect(), &running);
        let start_job = |task: Task| {
            self.next_build += 1;
            let policy = self.policies.get_mut(&task.policy).expect("a policy that waits for a job is cached");
            policy.last_build = self.next_build;
            let (base, rules) = policy.rules.clone().expect("a policy that waits for a job has rules");
            let version = policy.get_reachable_version();
            self.edit_jobs.insert(self.next_build, RunningEditJob { task, base, version });
            EditJob { number: self.next_build, rules, edits: policy.iter_applicable_edits().cloned().collect() }
        };
        selected.into_iter().map(start_job).collect()
    }

    pub fn handle_edits_applied(&mut self, result: EditResult) {
        let Some(RunningEditJob { task, base, version }) = self.edit_jobs.remove(&result.number) else { return };
        self.has_work = true;
        if let Some(policy) = self.policies.get_mut(&task.policy).filter(|policy| policy.get_rules_version() == base) {
            policy.set_edited_rules(version, result.rules);
            policy.edits.retain(|edit| edit.base >= version);
        }
        self.deferred_ids.push(task.policy);
    }
}

/// Returns the `edits` that lead on from `version` without a gap.
pub(super) fn iter_edit_chain<'a>(
    edits: impl IntoIterator<Item = &'a Arc<PolicyEdit>>,
    mut version: Revision,
) -> impl Iterator<Item = &'a Arc<PolicyEdit>> {
    edits.into_iter().filter(move |edit| {
        let is_next = edit.base == version;
        version = if is_next { edit.version } else { version };
        is_next
    })
}

impl<I: RuleIndex> CachedPolicy<I> {
    pub(super) fn iter_applicable_edits(&self) -> impl Iterator<Item = &Arc<PolicyEdit>> {
        self.rules.iter().flat_map(|(version, _)| iter_edit_chain(&self.edits, *version))
    }

    /// Returns the version that the rules will have once the edits are applied.
    pub(super) fn get_reachable_version(&self) -> Revision {
        self.iter_applicable_edits().last().map_or(self.get_rules_version(), |edit| edit.version)
    }

    pub(super) fn needs_edit_job(&self) -> bool {
        self.get_rule_count() > MAX_INLINE_POLICY_RULES
            && self.iter_applicable_edits().map(|edit| edit.delta.count_rules()).sum::<usize>()
                > MAX_INLINE_EDITED_RULES
    }

    /// Returns the newest rules that the edits lead to.
    pub(super) fn derive_rules(&self) -> Option<(Revision, RuleSet)> {
        let (_, rules) = self.rules.clone()?;
        let job = EditJob { number: 0, rules, edits: self.iter_applicable_edits().cloned().collect() };
        Some((self.get_reachable_version(), job.run().rules?))
    }

    /// Leaves the edits that need a job.
    pub(super) fn apply_edits(&mut self) {
        if self.needs_edit_job() {
            return;
        }
        while let Some((version, rules)) = &mut self.rules
            && let Some(edit) = self.edits.pop_front_if(|edit| edit.base <= *version)
        {
            if edit.base == *version {
                let edited = rules.apply_delta_in_place(&edit.delta).is_ok().then(|| rules.clone());
                self.set_edited_rules(edit.version, edited);
            }
        }
    }

    /// Rules that an edit does not fit are discarded with their indexes, and so fetched and indexed again.
    fn set_edited_rules(&mut self, version: Revision, rules: Option<RuleSet>) {
        self.rules = rules.map(|rules| (version, rules));
        if self.rules.is_none() {
            self.index = None;
            self.outdated_index = None;
            self.last_discarded_build = self.last_build;
        }
    }
}
