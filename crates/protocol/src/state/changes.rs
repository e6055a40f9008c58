//! Derives who must confirm a change, and keeps that until the log records the acknowledgement.

use std::sync::Arc;

use super::{Change, State};
use crate::command::{Outcome, Refusal};
use crate::{HostIndex, Revision};

impl State {
    /// Records the holders of the current entry. A later leader could not derive them from later attachments.
    pub(super) fn record_change(&mut self) {
        let mut holders: Vec<_> = self.effects.vms.iter().map(|&(host, _)| host).collect();
        let mut prerequisites = std::mem::take(&mut self.effects.dependencies);
        for policy in &self.effects.policies {
            holders.extend(self.list_policy_hosts(policy.as_str()));
            prerequisites.extend(self.indexes.detachments.get(policy).into_iter().flatten());
        }
        if self.effects.has_new_witnesses || self.effects.has_new_era {
            holders.extend(0..self.hosts.len() as HostIndex);
        }
        holders.retain(|&host| self.get_session_id(host).is_some());
        if holders.is_empty() && prerequisites.is_empty() {
            return;
        }
        let mut detached_policies = std::mem::take(&mut self.effects.detached_policies);
        sort_distinct(&mut holders);
        sort_distinct(&mut prerequisites);
        sort_distinct(&mut detached_policies);
        self.indexes.add_detachments(self.tables.revision, &detached_policies);
        let change = Arc::new(Change { holders, prerequisites, detached_policies });
        self.tables.unacknowledged.insert(self.tables.revision, change.clone());
        self.effects.change = Some(change);
    }

    pub(super) fn acknowledge_changes(&mut self, through: Revision, except: &[Revision]) -> Result<Outcome, Refusal> {
        for (&revision, change) in self.tables.unacknowledged.clone().range(..=through) {
            if except.binary_search(&revision).is_err() {
                self.indexes.remove_detachments(revision, &change.detached_policies);
                self.tables.unacknowledged.remove(&revision);
            }
        }
        self.accept()
    }
}

fn sort_distinct<T: Ord>(values: &mut Vec<T>) {
    if !values.is_sorted_by(|left, right| left < right) {
        values.sort_unstable();
        values.dedup();
    }
}
