//! Passes a hypervisor's verdict on a migration to the leader, for a host that has no API token, and tells an abort
//! whether that verdict is still to come.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use epochwall_policy::Id;
use epochwall_protocol::messages::{MIGRATION_OUTCOME_LIMIT, MigrationOutcome, MigrationOutcomes, VmView};
use epochwall_protocol::{Epoch, Time};

use super::{Agent, RuleIndex};

/// A view does not show whether a recovered migration is decided, so an outcome is reported for at least this long.
const OUTCOME_RETENTION: Duration = Duration::from_secs(60);

/// What the hypervisor and the store nodes have said of one staged epoch.
#[derive(Clone, Copy, Debug)]
struct CopyRecord {
    /// The copy can succeed until then. `None` is until the next report.
    deadline: Option<Time>,
    is_abort_requested: bool,
    /// The record is kept until then, even if the VM's view lacks its epoch.
    retention_deadline: Time,
}

#[derive(Clone, Debug, Default)]
pub(super) struct RecentOutcomes {
    /// At most one for each VM, oldest first, each with the end of its retention.
    outcomes: VecDeque<(MigrationOutcome, Time)>,
    copies: BTreeMap<(Id, Epoch), CopyRecord>,
}

impl RecentOutcomes {
    pub fn list_unexpired(&mut self, now: Time) -> MigrationOutcomes {
        self.outcomes.retain(|(_, deadline)| now < *deadline);
        match self.outcomes.is_empty() {
            true => MigrationOutcomes::NONE,
            false => MigrationOutcomes::new(self.outcomes.iter().map(|(outcome, _)| outcome.clone()).collect()),
        }
    }
}

impl<I: RuleIndex> Agent<I> {
    /// No later process inherits `outcome`, so the caller repeats it until the VM's grants show the decision.
    pub fn report_migration_outcome(&mut self, outcome: MigrationOutcome, now: Time) {
        let (outcomes, deadline) = (&mut self.recent_outcomes.outcomes, now + OUTCOME_RETENTION);
        if let Some(entry) = outcomes.iter_mut().find(|(other, _)| other.vm == outcome.vm) {
            *entry = (outcome, deadline);
        } else {
            outcomes.drain(..(outcomes.len() + 1).saturating_sub(MIGRATION_OUTCOME_LIMIT));
            outcomes.push_back((outcome, deadline));
        }
        self.reconcile(now);
    }

    /// The hypervisor's copy for the staged `epoch` can succeed for `timeout`, or until the next call. Returns whether an
    /// abort waits for its end. No later process inherits the report, so the caller repeats it.
    pub fn report_copy(&mut self, vm: Id, epoch: Epoch, timeout: Option<Duration>, now: Time) -> bool {
        let record = self.get_copy_record(vm, epoch, now);
        record.deadline = timeout.map(|timeout| now + timeout);
        record.is_abort_requested
    }

    /// Asks the hypervisor to end its copy for the staged `epoch`, and to start no other. Returns whether the guest can still
    /// arrive, or has arrived.
    pub fn request_abort(&mut self, vm: Id, epoch: Epoch, now: Time) -> bool {
        let arrival = MigrationOutcome { vm, epoch, has_arrived: true };
        let has_arrived = self.recent_outcomes.outcomes.iter().any(|(outcome, _)| *outcome == arrival);
        let record = self.get_copy_record(arrival.vm, epoch, now);
        record.is_abort_requested = true;
        has_arrived || record.deadline.is_none_or(|deadline| now < deadline)
    }

    fn get_copy_record(&mut self, vm: Id, epoch: Epoch, now: Time) -> &mut CopyRecord {
        let (copies, vms) = (&mut self.recent_outcomes.copies, &self.vms);
        let key = (vm, epoch);
        if !copies.contains_key(&key) {
            copies.retain(|(vm, epoch), record| {
                now < record.retention_deadline
                    || vms.get(vm).is_some_and(|vm| vm.view.grants.iter().any(|grant| grant.epoch == *epoch))
            });
        }
        let retention_deadline = now + OUTCOME_RETENTION;
        copies.entry(key).or_insert(CopyRecord { deadline: Some(now), is_abort_requested: false, retention_deadline })
    }

    pub fn find_vm_view(&self, vm: &Id) -> Option<&VmView> {
        self.vms.get(vm).map(|vm| &vm.view)
    }
}
