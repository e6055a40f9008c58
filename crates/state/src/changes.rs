//! Derives who must confirm a change, and keeps that until the log records the acknowledgement.

use std::sync::Arc;

use epochwall_encoding::Extension;
use epochwall_policy::Id;
use epochwall_protocol::feature_level::LEVEL_4;
use epochwall_protocol::messages::GrantState;
use epochwall_protocol::{HostIndex, Revision};

use super::{Change, Detachment, HostSet, State};
use crate::command::{Command, Outcome, Refusal};

mod detachments;

pub(super) use self::detachments::PendingDetachments;

impl State {
    /// Records the holders of the current entry. A later leader could not derive them from later attachments.
    pub(super) fn record_change(&mut self) {
        let mut holders: HostSet = self.effects.vms.iter().map(|&(host, _)| host).collect();
        let changed = std::mem::take(&mut self.effects.changed);
        for id in &changed {
            *holders |= self.get_host_set(id).0;
            self.await_detachments(id);
        }
        self.effects.changed = changed;
        let mut prerequisites = std::mem::take(&mut self.effects.prerequisites);
        let mut host_prerequisites = std::mem::take(&mut self.effects.host_prerequisites);
        prerequisites.iter_mut().for_each(|revision| *revision = self.get_change_revision(*revision));
        prerequisites.retain(|revision| self.unacknowledged.contains_key(revision) || self.is_blocked(*revision));
        if self.effects.added_fleet_policies.is_some() {
            *holders |= &**self.get_occupied_hosts();
        }
        if self.effects.has_new_witnesses || self.effects.has_new_era {
            holders = self.get_live_hosts().clone();
        }
        *holders &= &**self.get_live_hosts();
        self.defer_to_zones(&mut holders, &mut prerequisites, &mut host_prerequisites);
        if holders.is_empty() && prerequisites.is_empty() && host_prerequisites.is_empty() {
            return;
        }
        let mut detachments = std::mem::take(&mut self.effects.detachments);
        sort_distinct(&mut prerequisites);
        sort_distinct(&mut host_prerequisites);
        sort_distinct(&mut detachments);
        self.indexes.add_detachments(self.tables.revision, &detachments);
        self.insert_change(Change {
            holders,
            prerequisites,
            detachments,
            host_prerequisites: Extension((!host_prerequisites.is_empty()).then_some(host_prerequisites)),
            first_revision: Extension(self.effects.batch_start.filter(|first| *first < self.revision)),
            is_cumulative: Extension::NONE,
        });
    }

    pub(super) fn insert_change(&mut self, change: Change) {
        let change = Arc::new(change);
        self.tables.unacknowledged.insert(self.tables.revision, change.clone());
        self.effects.change = Some(change);
    }

    /// Records an entry that is no change itself, and has activated grants, as a change of their hosts. Only an awaited host gets
    /// a floor, from which it learns that its relays have failed. A target that has confirmed a handoff already forwards.
    pub(super) fn record_activations(&mut self) {
        let is_activated = |(host, id): &&(HostIndex, Id)| {
            let Some(vm) = self.vms.get(id) else { return false };
            let handoff = vm.migration.as_ref().and_then(|migration| migration.handoff);
            vm.find_grant(GrantState::Active).is_some_and(|grant| {
                let is_open = handoff.is_some_and(|handoff| handoff.epoch == grant.epoch && handoff.gap_us.is_some());
                (grant.host, grant.since) == (*host, self.revision) && !is_open && self.get_session_id(*host).is_some()
            })
        };
        let holders: HostSet = self.effects.vms.iter().filter(is_activated).map(|&(host, _)| host).collect();
        if !holders.is_empty() {
            self.insert_change(Change { holders, ..Change::default() });
        }
    }

    /// If `command` deletes what is already deleted, returns a change that the log does not record as acknowledged, and
    /// without which a host may still use the subject.
    pub fn find_pending_deletion(&self, command: &Command) -> Option<Revision> {
        let id = match command {
            Command::DeleteVm { id } if self.get_vm(id.as_str()).is_none() => {
                // Below level 3 only the tombstone names the deletion, until the VM's own hosts have applied it.
                let last_write = self.indexes.get_detachments(&Detachment::Vm(id.clone())).last().copied();
                let revision = last_write.or_else(|| Some(self.vms.get(id)?.spec_version));
                return revision.filter(|revision| self.unacknowledged.contains_key(revision));
            }
            Command::DeletePolicy { .. } | Command::DeleteAddressSet { .. } => command.get_dependency_id()?,
            _ => return None,
        };
        if self.get_version(&id) != Revision::ZERO {
            return None;
        }
        let PendingDetachments { revisions, host_revisions, .. } = self.list_detachments(&id);
        let list_revisions = || revisions.iter().chain(host_revisions.iter().map(|(revision, _)| revision));
        let last_detachment = *list_revisions().max()?;
        if list_revisions().all(|revision| *revision == last_detachment) {
            return Some(last_detachment);
        }
        let covers_detachments = |(revision, change): &(&Revision, &Arc<Change>)| {
            revisions.iter().all(|item| item == *revision || change.prerequisites.binary_search(item).is_ok())
                && host_revisions.iter().all(|item| change.get_host_prerequisites().binary_search(item).is_ok())
        };
        let list_changes = || self.unacknowledged.range(last_detachment..).filter(covers_detachments);
        let is_deletion_alone = |(revision, change): &(&Revision, &Arc<Change>)| {
            change.holders.is_empty() && revisions.binary_search(revision).is_err()
        };
        // A deletion in a transaction shares its change with other writes.
        let find_transaction = || list_changes().next().filter(|_| self.feature_level >= LEVEL_4);
        list_changes().find(is_deletion_alone).or_else(find_transaction).map(|(&revision, _)| revision)
    }

    pub(super) fn acknowledge_changes(&mut self, through: Revision, except: &[Revision]) -> Result<Outcome, Refusal> {
        let revisions = self.unacknowledged.range(..=through).map(|(&revision, _)| revision);
        // The newest goes first, so that the index's lists shrink at their ends.
        for revision in Vec::from_iter(revisions.rev().filter(|revision| except.binary_search(revision).is_err())) {
            let change = self.tables.unacknowledged.remove(&revision).expect("the revision was listed");
            self.indexes.remove_detachments(revision, &change.detachments);
        }
        self.remove_finished_backlogs();
        self.accept()
    }
}

/// `values` is usually a few sorted runs, which the stable sort merges.
pub(super) fn sort_distinct<T: Ord>(values: &mut Vec<T>) {
    if !values.is_sorted_by(|left, right| left < right) {
        values.sort();
        values.dedup();
    }
}
