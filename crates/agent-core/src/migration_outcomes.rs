//! Passes a hypervisor's verdict on a migration to the leader, for a host that has no API token.

use std::collections::VecDeque;
use std::time::Duration;

use epochwall_policy::Id;
use epochwall_protocol::Time;
use epochwall_protocol::messages::{MIGRATION_OUTCOME_LIMIT, MigrationOutcome, MigrationOutcomes, VmView};

use super::{Agent, RuleIndex};

/// A view does not show whether a recovered migration is decided, so an outcome is reported for at least this long.
const OUTCOME_RETENTION: Duration = Duration::from_secs(60);

/// At most one outcome for each VM, oldest first, each with the end of its retention.
#[derive(Clone, Debug, Default)]
pub(super) struct RecentOutcomes(VecDeque<(MigrationOutcome, Time)>);

impl RecentOutcomes {
    pub fn list_unexpired(&mut self, now: Time) -> MigrationOutcomes {
        self.0.retain(|(_, deadline)| now < *deadline);
        match self.0.is_empty() {
            true => MigrationOutcomes::NONE,
            false => MigrationOutcomes::new(self.0.iter().map(|(outcome, _)| outcome.clone()).collect()),
        }
    }
}

impl<I: RuleIndex> Agent<I> {
    /// No later process inherits `outcome`, so the caller repeats it until the VM's grants show the decision.
    pub fn report_migration_outcome(&mut self, outcome: MigrationOutcome, now: Time) {
        let (outcomes, deadline) = (&mut self.recent_outcomes.0, now + OUTCOME_RETENTION);
        if let Some(entry) = outcomes.iter_mut().find(|(other, _)| other.vm == outcome.vm) {
            *entry = (outcome, deadline);
        } else {
            outcomes.drain(..(outcomes.len() + 1).saturating_sub(MIGRATION_OUTCOME_LIMIT));
            outcomes.push_back((outcome, deadline));
        }
        self.reconcile(now);
    }

    pub fn find_vm_view(&self, vm: &Id) -> Option<&VmView> {
        self.vms.get(vm).map(|vm| &vm.view)
    }
}
