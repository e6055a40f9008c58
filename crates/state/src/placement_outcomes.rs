//! Whether the host of each placement, preparation, cutover and abort became ready, which the VM's grants show only until
//! it moves again. It stays empty below [`LEVEL_3`].
//!
//! Nearly every write succeeds, so only the others have a row. A tracked revision without one has succeeded.

use std::sync::Arc;

use epochwall_policy::Id;
use epochwall_protocol::feature_level::LEVEL_3;
use epochwall_protocol::{Epoch, HostIndex, Revision};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::changes::sort_distinct;
use super::{PlacementWrite, State, Tables};
use crate::command::{Command, Outcome, Refusal};

/// The number of rows of writes that have ended without success.
const FAILED_PLACEMENT_LIMIT: usize = 100_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PlacementOutcome {
    /// A leader saw the gate open, or the target staged.
    Ready,
    /// The epoch was revoked before any leader saw that.
    Superseded,
    /// A leader may have seen that without recording it, or the row may have been evicted.
    Unknown,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PlacementRecord {
    pub write: PlacementWrite,
    /// The hosts that the VM has left since one of its gates was last recorded open.
    pub origins: Vec<HostIndex>,
    /// `None` while the write is pending.
    outcome: Option<PlacementOutcome>,
}

/// The revisions for which the lack of a row means success.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct TrackedRevisions {
    first: Revision,
    evicted_through: Revision,
}

#[derive(Clone, Debug, Default)]
pub struct PlacementOutcomes {
    /// The leader decides a write once its epoch is revoked, so a VM has only a few.
    pub pending: OrdMap<Revision, Arc<PlacementRecord>>,
    pub(super) failed: OrdMap<Revision, Arc<PlacementRecord>>,
    pub(super) tracked: Option<TrackedRevisions>,
    /// The staged epoch of each [`Command::RecordRelease`] in an existing log. It decides nothing.
    pub releases: OrdMap<Id, Epoch>,
}

impl PlacementOutcomes {
    /// Returns `None` for a pending write, and before the first change at level 3. Any other `revision` is `Ready` unless it has
    /// failed, even if it placed no VM.
    pub fn find_outcome(&self, revision: Revision) -> Option<PlacementOutcome> {
        if let Some(record) = self.find_record(revision) {
            return record.outcome;
        }
        let tracked = self.tracked.filter(|tracked| revision >= tracked.first)?;
        Some(if revision <= tracked.evicted_through { PlacementOutcome::Unknown } else { PlacementOutcome::Ready })
    }

    pub(super) fn find_record(&self, revision: Revision) -> Option<&PlacementRecord> {
        self.pending.get(&revision).or_else(|| self.failed.get(&revision)).map(Arc::as_ref)
    }

    pub(super) fn insert_record(&mut self, revision: Revision, record: Arc<PlacementRecord>) {
        match record.outcome {
            None => self.pending.insert(revision, record),
            Some(_) => self.failed.insert(revision, record),
        };
    }

    fn decide_write(&mut self, revision: Revision, outcome: PlacementOutcome) {
        let Some(record) = self.pending.remove(&revision).filter(|_| outcome != PlacementOutcome::Ready) else {
            return;
        };
        let record = PlacementRecord { write: record.write.clone(), origins: Vec::new(), outcome: Some(outcome) };
        self.failed.insert(revision, Arc::new(record));
        if self.failed.len() > FAILED_PLACEMENT_LIMIT
            && let (Some(&(oldest, _)), Some(tracked)) = (self.failed.get_min(), &mut self.tracked)
        {
            tracked.evicted_through = tracked.evicted_through.max(oldest);
            self.failed.remove(&oldest);
        }
    }
}

impl Command {
    /// Returns the VM whose gate or staging the command's caller may wait for, and whether that is a staging.
    pub(super) fn find_placed_vm(&self) -> Option<(Id, bool)> {
        match self {
            Self::PrepareMigration { id, .. }
            | Self::PrepareMigrationAtEpoch { id, .. }
            | Self::RestageMigration { id, .. } => Some((id.clone(), true)),
            Self::PlaceVm { id, .. }
            | Self::FinishMigration { id, .. }
            | Self::RevertMigration { id, .. }
            | Self::CutOverAtVersion { id, .. }
            | Self::ReconcileVm { id, .. } => Some((id.clone(), false)),
            _ => None,
        }
    }
}

impl Tables {
    /// Lists the VMs that have left `host`, and whose new gate is not recorded open. It may repeat one.
    pub fn list_unconfirmed_departures(&self, host: &Id) -> impl Iterator<Item = &Id> {
        let has_left = move |record: &&Arc<PlacementRecord>| {
            let placement = self.vms.get(&record.write.vm).and_then(|vm| vm.get_placement());
            placement.is_some_and(|grant| grant.epoch == record.write.epoch && self.get_host(grant.host).id != *host)
                && record.origins.iter().any(|&origin| self.get_host(origin).id == *host)
        };
        self.placement_outcomes.pending.values().filter(has_left).map(|record| &record.write.vm)
    }
}

impl State {
    /// Call this for each accepted change. Adds a pending row, if the entry has granted `placed_vm` the epoch of `outcome`.
    pub(super) fn track_placement(&mut self, placed_vm: Option<(Id, bool)>, outcome: Outcome) {
        let revision = self.revision;
        if self.feature_level < LEVEL_3 {
            return;
        }
        let outcomes = &mut self.tables.placement_outcomes;
        outcomes.tracked.get_or_insert(TrackedRevisions { first: revision, evicted_through: Revision::ZERO });
        let Some(((vm, is_staging), epoch)) = placed_vm.zip(outcome.epoch).filter(|_| outcome.revision == revision)
        else {
            return;
        };
        let mut origins = Vec::new();
        if let Some(old) = self.effects.previous_vms.get(&vm).filter(|_| !is_staging) {
            let migration_source = old.get_undecided_migration().map(|migration| migration.source);
            origins.extend(migration_source.or(old.get_placement().map(|grant| grant.host)));
            let earlier = old.list_placement_revisions().filter_map(|revision| outcomes.pending.get(&revision));
            origins.extend(earlier.flat_map(|record| &record.origins));
            sort_distinct(&mut origins);
        }
        outcomes.releases.remove(&vm);
        let write = PlacementWrite { vm, epoch, is_staging };
        outcomes.insert_record(revision, Arc::new(PlacementRecord { write, origins, outcome: None }));
    }

    pub(super) fn record_placements(&mut self, outcomes: &[(Revision, PlacementOutcome)]) -> Result<Outcome, Refusal> {
        outcomes.iter().for_each(|&(revision, outcome)| self.tables.placement_outcomes.decide_write(revision, outcome));
        self.accept()
    }

    pub(super) fn record_release(&mut self, id: Id, epoch: Epoch) -> Result<Outcome, Refusal> {
        let migration = self.get_vm(id.as_str()).and_then(|vm| vm.get_open_migration());
        migration.filter(|migration| migration.epoch == epoch).ok_or(Refusal::Void)?;
        // A deletion leaves its row.
        let releases = self.placement_outcomes.releases.clone().into_iter();
        let releases = releases.filter(|(other, _)| self.indexes.migrating_vms.contains(other));
        self.tables.placement_outcomes.releases = releases.chain([(id, epoch)]).collect();
        self.accept()
    }
}

#[cfg(test)]
mod tests {
    use super::PlacementOutcome::{Ready, Superseded, Unknown};
    use super::*;

    #[test]
    fn revisions_through_an_evicted_failure_are_unknown() {
        let tracked = Some(TrackedRevisions { first: Revision(2), evicted_through: Revision::ZERO });
        let mut outcomes = PlacementOutcomes { tracked, ..PlacementOutcomes::default() };
        let write = PlacementWrite { vm: "vm".parse().unwrap(), epoch: Epoch(1), is_staging: false };
        let record = Arc::new(PlacementRecord { write, origins: Vec::new(), outcome: None });
        outcomes.insert_record(Revision(2), record.clone());
        for revision in (4..).step_by(2).take(FAILED_PLACEMENT_LIMIT + 1) {
            outcomes.insert_record(Revision(revision), record.clone());
            outcomes.decide_write(Revision(revision), Superseded);
        }
        assert_eq!(outcomes.failed.len(), FAILED_PLACEMENT_LIMIT);
        let actual = [1, 2, 3, 4, 5, 6].map(|revision| outcomes.find_outcome(Revision(revision)));
        assert_eq!(actual, [None, None, Some(Unknown), Some(Unknown), Some(Ready), Some(Superseded)]);
    }
}
