//! Tells the leader what this host enforces.

use std::ops::RangeInclusive;
use std::time::Duration;

use az::{Az, SaturatingAs};
use epochwall_policy::Id;
use epochwall_protocol::feature_level::{AgentLevel, FEATURE_LEVEL};
use epochwall_protocol::lineage::{Position, encode_era_field};
use epochwall_protocol::messages::{
    AgentToRelay, DropCause, DropTimes, GrantState, HandoffResult, Report, SessionKey, VmStatus,
};
use epochwall_protocol::{Epoch, LinkId, Revision, Time};
use serde::{Deserialize, Serialize};

use super::hosted_vms::HostedVm;
use super::rule_versions::SharedRules;
use super::slot_reviews::Publication;
use super::{Agent, AgentAction, RuleIndex};

/// Beyond this many ranges, a report joins the oldest ones, which only makes more changes wait.
const LAGGING_RANGE_LIMIT: usize = 64;
/// While nothing else changes, an outage is reported in steps of this much time for each running VM.
const OUTAGE_REPORT_STEP_MS: u64 = 1000;

/// Sums the time for which running VMs had no open gate or no lease.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct OutageMeter {
    /// In the order of [`DropCause::ALL`].
    pub totals: [Duration; DropCause::ALL.len()],
    measured_at: Time,
    running_count: u32,
    /// The running VMs whose gate is open.
    open_count: u32,
}

impl OutageMeter {
    pub fn new(now: Time) -> Self {
        Self { totals: Default::default(), measured_at: now, running_count: 0, open_count: 0 }
    }

    pub fn get_measurement_time(&self) -> Time {
        self.measured_at
    }

    pub fn count_gates(&mut self, running_count: usize, open_count: usize) {
        self.running_count = running_count.az::<u32>();
        self.open_count = open_count.min(running_count).az::<u32>();
    }
}

#[cfg(debug_assertions)]
thread_local! {
    /// The statuses that this thread has listed. A scan allocates nothing, so tests of other crates count it here.
    pub static LISTED_STATUS_COUNT: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

impl<I: RuleIndex> Agent<I> {
    pub fn get_session_key(&self) -> Option<SessionKey> {
        self.session.as_ref().map(|session| session.key)
    }

    /// Returns the newest entry that the session's view reflects.
    pub fn get_position(&self) -> Option<Position> {
        self.session.as_ref().map(|session| session.get_position())
    }

    /// Returns the link that the leader prefers, with its relay's address.
    pub fn get_primary_link(&self) -> Option<(LinkId, &str)> {
        self.uplinks.get_primary()
    }

    /// Returns the revision through which the agent has reported every change of this host enforced.
    pub fn get_applied_revision(&self) -> Revision {
        self.session
            .as_ref()
            .and_then(|session| session.report.as_ref())
            .map_or(Revision::ZERO, Report::get_enforced_revision)
    }

    /// Returns the revision without which the witnesses do not renew the lease.
    pub fn get_required_revision(&self) -> Option<Revision> {
        self.get_renewer()?.get_required_revision()
    }

    pub fn get_dropped_vm_time(&self) -> Duration {
        self.outage.totals.iter().sum()
    }

    pub fn list_vm_statuses(&self, now: Time) -> impl Iterator<Item = VmStatus> {
        let has_lease = self.has_lease(now);
        self.vms.iter().map(move |(id, vm)| {
            #[cfg(debug_assertions)]
            LISTED_STATUS_COUNT.set(LISTED_STATUS_COUNT.get() + 1);
            vm.build_status(id, has_lease, &self.vms.shared)
        })
    }

    pub fn find_vm_status(&self, vm: &Id, now: Time) -> Option<VmStatus> {
        Some(self.vms.get(vm)?.build_status(vm, self.has_lease(now), &self.vms.shared))
    }

    /// Returns the state of this host's newest grant on `vm`.
    pub fn get_grant_state(&self, vm: &Id) -> Option<GrantState> {
        self.vms.get(vm)?.view.get_newest_own_grant().map(|grant| grant.state)
    }

    /// Call this before the lease or a gate changes.
    pub(super) fn measure_outage(&mut self, now: Time) {
        let lease_deadline = self.get_lease_deadline();
        let gate_cause = if self.has_session() { DropCause::LaggingRules } else { DropCause::NoSession };
        let is_refused = self.get_required_revision().is_some();
        let lease_cause = if is_refused { DropCause::OverdueChange } else { DropCause::LateRenewal };
        let meter = &mut self.outage;
        meter.totals[gate_cause as usize] +=
            now.saturating_sub(meter.measured_at) * (meter.running_count - meter.open_count);
        meter.totals[lease_cause as usize] +=
            now.saturating_sub(meter.measured_at.max(lease_deadline)) * meter.open_count;
        meter.measured_at = meter.measured_at.max(now);
    }

    /// Answers updates, and tells every link what is new. The gates that it describes must already be in an earlier action.
    pub(super) fn send_reports(&mut self, now: Time) {
        if self.publication == Publication::Unconfirmed {
            return;
        }
        if !self.is_stopping && self.update_report(now) {
            self.uplinks.request_reports();
        }
        let report = self.session.as_ref().and_then(|session| session.report.as_ref());
        for (link, update_count) in self.uplinks.take_report_links() {
            self.actions
                .push_back(AgentAction::Send(link, AgentToRelay::Report { update_count, report: report.cloned() }));
        }
    }

    /// Returns the statuses that a report lists, or `None` if they are those of the last one.
    fn list_new_statuses(&mut self, now: Time) -> Option<Vec<VmStatus>> {
        let (has_lease, has_report) = (self.has_lease(now), self.session.as_ref()?.report.is_some());
        let has_same_inputs = (self.status_inputs.as_ref())
            .is_some_and(|(had_lease, orphans)| *had_lease == has_lease && orphans.iter().eq(&self.unreleased_orphans));
        if !self.vms.take_has_new_status() && has_report && has_same_inputs {
            return None;
        }
        self.status_inputs = Some((has_lease, self.unreleased_orphans.clone()));
        let (vms, shared) = (&self.vms, &self.vms.shared);
        let mut statuses: Vec<_> = if has_lease {
            let unusual_vms = vms.list_unsettled().filter(|(_, vm)| !vm.is_active_and_open());
            unusual_vms.map(|(id, vm)| vm.build_status(id, true, shared)).collect()
        } else {
            vms.iter().map(|(id, vm)| vm.build_status(id, false, shared)).collect()
        };
        statuses.extend(self.unreleased_orphans.iter().map(|(id, epoch)| build_orphan_status(id, *epoch)));
        statuses.extend(self.inherited_sources.list_epochs().map(|(id, epoch)| build_orphan_status(id, epoch)));
        Some(statuses)
    }

    /// Returns whether anything but the received revision has changed.
    fn update_report(&mut self, now: Time) -> bool {
        let new_statuses = self.list_new_statuses(now);
        let Some(session) = &mut self.session else { return false };
        if let Some(statuses) = &new_statuses {
            let held = statuses.iter().filter(|status| status.handoff.is_some_and(|it| it.epoch == status.epoch));
            session.renewer.set_handoff_epochs(held.map(|status| status.epoch).collect());
        }
        let outdated = self.vms.get_outdated_revision().map(|revision| revision.saturating_add(1)..=session.received);
        let unreviewed = session.slot_review.as_ref().map(|review| review.revisions.clone());
        let outdated = outdated.into_iter().chain(unreviewed).filter(|range| !range.is_empty());
        let lagging = self.vms.shared.list_lagging_ranges();
        let lagging = merge_ranges(lagging.chain(outdated).collect());
        let preparing = self.fetches.list_unfinished_preparations(&self.cache);
        let dropped_vm_ms = DropTimes(self.outage.totals.map(|total| total.as_millis().saturating_as::<u64>()));
        let outage_step_ms = OUTAGE_REPORT_STEP_MS * u64::from(self.outage.running_count.max(1));
        let migration_outcomes = self.recent_outcomes.list_unexpired(now);
        if !std::mem::take(&mut self.has_new_view)
            && let Some(old) = &mut session.report
            && (&old.lagging, &old.preparing) == (&lagging, &preparing)
            && old.description == self.reported_description
            && old.migration_outcomes == migration_outcomes
            && new_statuses.as_ref().is_none_or(|statuses| *statuses == old.statuses)
            && (dropped_vm_ms == old.dropped_vm_ms
                || !old.statuses.is_empty()
                    && dropped_vm_ms.get_total() < old.dropped_vm_ms.get_total() + outage_step_ms)
        {
            (old.received, old.era) = (session.received, encode_era_field(session.era, session.term));
            return false;
        }
        let sequence = session.report.as_ref().map_or(0, |old| old.sequence) + 1;
        let received = session.received;
        let statuses = new_statuses.or_else(|| Some(session.report.take()?.statuses)).unwrap_or_default();
        session.report = Some(Report {
            feature_level: AgentLevel::new(FEATURE_LEVEL),
            description: self.reported_description.clone(),
            session: session.key,
            sequence,
            era: encode_era_field(session.era, session.term),
            received,
            lagging,
            preparing,
            statuses,
            dropped_vm_ms,
            migration_outcomes,
        });
        true
    }
}

/// Lets the leader return the VM to this host without an answer from its target.
fn build_orphan_status(id: &Id, epoch: Epoch) -> VmStatus {
    // The leader would take a VM that is not ready for one whose rules are being fetched.
    let (is_ready, is_open, is_handing_off) = (true, false, false);
    VmStatus { vm: id.clone(), epoch, is_ready, is_open, contacted_epoch: None, is_handing_off, handoff: None }
}

/// Sorts `ranges`, and joins those that touch.
fn merge_ranges(mut ranges: Vec<RangeInclusive<Revision>>) -> Vec<RangeInclusive<Revision>> {
    ranges.sort_unstable_by_key(|range| *range.start());
    let mut surplus_count = ranges.len().saturating_sub(LAGGING_RANGE_LIMIT);
    ranges.dedup_by(|next, previous| {
        let is_joined = surplus_count > 0 || *next.start() <= previous.end().saturating_add(1);
        if is_joined {
            surplus_count = surplus_count.saturating_sub(1);
            *previous = *previous.start()..=*previous.end().max(next.end());
        }
        is_joined
    });
    ranges
}

impl HostedVm {
    pub(super) fn is_active_and_open(&self) -> bool {
        matches!(&self.view.grants[..], [grant] if grant.state == GrantState::Active && self.open_epoch == Some(grant.epoch))
    }

    fn build_status<I: RuleIndex>(&self, id: &Id, has_lease: bool, shared: &SharedRules<I>) -> VmStatus {
        let epoch = self.view.get_newest_own_grant().map_or(Epoch::ZERO, |grant| grant.epoch);
        let transfer = self.grants.transfer.as_ref();
        let is_staged = self.view.find_own_grant(epoch).is_some_and(|grant| grant.state == GrantState::Staged);
        let holds_handoff = is_staged && self.grants.permitted_epoch == Some(epoch);
        let received_handoff = holds_handoff.then_some(HandoffResult { epoch, gap_us: None });
        VmStatus {
            vm: id.clone(),
            epoch,
            is_ready: self.versions.get_ready_version(shared).is_some(),
            is_open: has_lease && self.open_epoch == Some(epoch),
            contacted_epoch: transfer.filter(|transfer| transfer.is_contacted).map(|transfer| transfer.epoch),
            is_handing_off: self.grants.is_handing_off(),
            handoff: received_handoff.or(transfer.and_then(|transfer| transfer.result)),
        }
    }
}
