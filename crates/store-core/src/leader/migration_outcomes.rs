//! Decides a migration when one of its two hosts reports how the hypervisor's part has ended.
//!
//! Either decision is safe at any time, as it is through the API. A host can only choose between the two hosts that the
//! orchestrator has named, and only once.

use std::collections::BTreeSet;

use epochwall_policy::Id;
use epochwall_protocol::messages::{MIGRATION_OUTCOME_LIMIT, MigrationOutcome, Report};
use epochwall_protocol::{HostIndex, Time};
use epochwall_state::command::Command;
use epochwall_state::{Decision, State};

use super::proposals::ProposalTimers;
use super::reports::Reports;

#[derive(Clone, Debug, Default)]
pub(super) struct ReportedOutcomes {
    /// The hosts whose newest report may have the outcome of an undecided migration.
    hosts: BTreeSet<HostIndex>,
    timers: ProposalTimers<Id>,
}

impl ReportedOutcomes {
    pub fn record_report(&mut self, host: HostIndex, report: &Report) {
        self.hosts.extend(report.migration_outcomes.is_some().then_some(host));
    }

    pub fn plan_decisions(&mut self, state: &State, reports: &Reports, now: Time) -> Vec<Command> {
        let mut commands = Vec::new();
        self.timers.remove_expired(now);
        self.hosts.retain(|&host| {
            let outcomes =
                reports.find_live_report(state, host).and_then(|report| report.migration_outcomes.as_deref());
            let mut is_pending = false;
            for outcome in outcomes.unwrap_or_default().iter().take(MIGRATION_OUTCOME_LIMIT) {
                let Some(decision) = find_decision(state, host, outcome) else { continue };
                is_pending = true;
                if self.timers.claim_proposal(outcome.vm.clone(), now) {
                    commands.push(Command::FinishMigration { id: outcome.vm.clone(), epoch: outcome.epoch, decision });
                }
            }
            is_pending
        });
        commands
    }
}

/// Only the target knows that the guest has arrived.
fn find_decision(state: &State, host: HostIndex, outcome: &MigrationOutcome) -> Option<Decision> {
    let migration = state.vms.get(&outcome.vm)?.get_undecided_migration()?;
    match outcome.has_arrived {
        _ if migration.epoch != outcome.epoch => None,
        true => (host == migration.target).then_some(Decision::Cutover),
        false => [migration.source, migration.target].contains(&host).then_some(Decision::Abort),
    }
}
