//! Decides a migration when one of its two hosts reports how the hypervisor's part has ended.
//!
//! Either decision is safe at any time, as it is through the API. A host can only choose between the two hosts that the
//! orchestrator has named, and only once. Only both together can overrule an abort, which has not reached them in time.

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
                let command = find_decision(state, reports, host, outcome)
                    .map(|decision| Command::FinishMigration { id: outcome.vm.clone(), epoch: outcome.epoch, decision })
                    .or_else(|| find_late_arrival(state, reports, outcome));
                is_pending |= command.is_some();
                commands.extend(command.filter(|_| self.timers.claim_proposal(outcome.vm.clone(), now)));
            }
            is_pending
        });
        commands
    }
}

/// A source's report of an arrival counts only if it has handed its gate off, so it gives that host no further choice.
fn find_decision(state: &State, reports: &Reports, host: HostIndex, outcome: &MigrationOutcome) -> Option<Decision> {
    let migration = state.vms.get(&outcome.vm)?.get_undecided_migration()?;
    let has_handed_off = || {
        let status = reports.find_live_report(state, host).and_then(|report| report.find_status(&outcome.vm));
        status.and_then(|status| status.handoff).is_some_and(|handoff| handoff.epoch == migration.epoch)
    };
    match outcome.has_arrived {
        _ if migration.epoch != outcome.epoch => None,
        true => (host == migration.target || host == migration.source && has_handed_off()).then_some(Decision::Cutover),
        false => [migration.source, migration.target].contains(&host).then_some(Decision::Abort),
    }
}

/// Returns the placement on the target of a VM whose abort both hosts contradict, unless it was placed since that abort.
fn find_late_arrival(state: &State, reports: &Reports, outcome: &MigrationOutcome) -> Option<Command> {
    let vm = state.get_vm(outcome.vm.as_str()).filter(|_| outcome.has_arrived)?;
    let migration = vm.get_current_migration().filter(|migration| migration.epoch == outcome.epoch)?;
    let has_reported = |host| {
        let outcomes = reports.find_live_report(state, host).and_then(|report| report.migration_outcomes.as_deref());
        outcomes.unwrap_or_default().iter().take(MIGRATION_OUTCOME_LIMIT).any(|other| other == outcome)
    };
    let is_aborted = matches!(migration.result, Some((Decision::Abort, _)));
    (is_aborted && has_reported(migration.source) && has_reported(migration.target)).then(|| Command::PlaceVm {
        id: outcome.vm.clone(),
        host: state.get_host(migration.target).id.clone(),
        expected_epoch: vm.latest_epoch,
    })
}
