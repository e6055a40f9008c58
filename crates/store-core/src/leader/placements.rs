//! Watches every pending placement write as its caller would, and logs the outcomes in batches. No caller waits for that.

use std::collections::BTreeMap;

use epochwall_policy::Id;
use epochwall_protocol::{HostIndex, Revision, Time};
use epochwall_state::command::Command;
use epochwall_state::{PlacementOutcome, PlacementWrite, State};

use super::proposals::ProposalTimer;
use super::reports::Reports;
use super::watches::{Condition, Watches};

/// The most outcomes in one entry, so that applying it stays short.
const BATCH_LIMIT: usize = 1024;

#[derive(Clone, Debug)]
pub(super) struct Placements {
    /// An earlier leader may have confirmed a write up to this revision.
    pub inherited_through: Revision,
    /// The id of each watch is the revision of its write.
    watches: Watches,
    unlogged: BTreeMap<Revision, (PlacementOutcome, ProposalTimer)>,
}

impl From<PlacementWrite> for Condition {
    fn from(PlacementWrite { vm, epoch, is_staging }: PlacementWrite) -> Self {
        if is_staging { Self::Staged { vm, epoch } } else { Self::Open { vm, epoch } }
    }
}

impl Placements {
    pub fn new(state: &State) -> Self {
        Self { inherited_through: state.revision, watches: Watches::default(), unlogged: BTreeMap::new() }
    }

    /// Does nothing unless a pending write has `revision`.
    pub fn watch_write(&mut self, state: &State, reports: &Reports, revision: Revision) {
        if let Some(record) = state.placement_outcomes.pending.get(&revision) {
            self.watches.add_watch(state, reports, revision.0, record.write.clone().into());
            self.collect_outcomes();
        }
    }

    pub fn check_vm(&mut self, state: &State, reports: &Reports, id: &Id) {
        self.watches.check_vm(state, reports, id);
        self.collect_outcomes();
    }

    pub fn check_host(&mut self, state: &State, reports: &Reports, host: HostIndex) {
        self.watches.check_host(state, reports, host);
        self.collect_outcomes();
    }

    fn collect_outcomes(&mut self) {
        while let Some((revision, resolution)) = self.watches.poll_resolution() {
            let outcome = match resolution.is_met {
                true => PlacementOutcome::Ready,
                false if revision <= self.inherited_through.0 => PlacementOutcome::Unknown,
                false => PlacementOutcome::Superseded,
            };
            self.unlogged.insert(Revision(revision), (outcome, ProposalTimer::default()));
        }
    }

    pub fn find_outcome(&self, state: &State, revision: Revision) -> Option<PlacementOutcome> {
        let logged = state.placement_outcomes.find_outcome(revision);
        logged.or_else(|| self.unlogged.get(&revision).map(|&(outcome, _)| outcome))
    }

    pub fn plan_log_entry(&mut self, state: &State, now: Time) -> Option<Command> {
        self.unlogged.retain(|revision, _| state.placement_outcomes.pending.contains_key(revision));
        let due = (self.unlogged.iter_mut())
            .filter_map(|(&revision, (outcome, timer))| timer.claim_proposal(now).then_some((revision, *outcome)));
        let outcomes: Vec<_> = due.take(BATCH_LIMIT).collect();
        (!outcomes.is_empty()).then_some(Command::RecordPlacements(outcomes))
    }
}
