//! Tells the leader what this host enforces.

use std::time::Duration;

use epochwall_policy::Id;
use serde::{Deserialize, Serialize};

use super::hosted_vms::HostedVm;
use super::{Agent, AgentAction, RuleIndex};
use crate::command::HandoffResult;
use crate::messages::{AgentToRelay, Cursor, Report, SessionKey, VmStatus};
use crate::state::GrantState;
use crate::{LinkId, Revision, Time};

/// Sums the time for which running VMs had no open gate or no lease.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct OutageMeter {
    total: Duration,
    pub measured_at: Time,
    running_count: u32,
    /// The running VMs whose gate is open.
    open_count: u32,
}

impl OutageMeter {
    pub fn new(now: Time) -> Self {
        Self { total: Duration::ZERO, measured_at: now, running_count: 0, open_count: 0 }
    }

    pub fn count_gates(&mut self, running_count: usize, open_count: usize) {
        (self.running_count, self.open_count) = (running_count as u32, open_count.min(running_count) as u32);
    }
}

impl<I: RuleIndex> Agent<I> {
    pub fn get_session_key(&self) -> Option<SessionKey> {
        self.session.as_ref().map(|session| session.key)
    }

    /// Returns the link that carries the updates.
    pub fn get_primary_link(&self) -> Option<LinkId> {
        self.uplinks.primary
    }

    pub fn get_primary_address(&self) -> Option<&str> {
        self.uplinks.get_primary_address()
    }

    /// Returns the revision that the agent last reported as applied.
    pub fn get_applied_revision(&self) -> Revision {
        self.session.iter().flat_map(|session| &session.reported).map(|(_, report)| report.applied).sum()
    }

    pub fn get_dropped_vm_time(&self) -> Duration {
        self.outage.total
    }

    pub fn list_vm_statuses(&self, now: Time) -> impl Iterator<Item = VmStatus> {
        let has_lease = self.has_lease(now);
        self.vms.iter().map(move |(id, vm)| vm.describe(id, has_lease))
    }

    /// Returns the state of this host's newest grant on `vm`.
    pub fn get_grant_state(&self, vm: &Id) -> Option<GrantState> {
        self.vms.get(vm)?.view.get_newest_own_grant().map(|grant| grant.state)
    }

    /// Call this before the lease or a gate changes.
    pub(super) fn measure_outage(&mut self, now: Time) {
        let lease_deadline = self.get_lease_deadline();
        let meter = &mut self.outage;
        meter.total += now.saturating_sub(meter.measured_at) * (meter.running_count - meter.open_count);
        meter.total += now.saturating_sub(meter.measured_at.max(lease_deadline)) * meter.open_count;
        meter.measured_at = meter.measured_at.max(now);
    }

    /// Sends a report if it would say something new. The gates that it describes must already be in an earlier action.
    pub(super) fn send_report(&mut self, now: Time) {
        let has_lease = self.has_lease(now);
        let Some(session) = self.session.as_mut().filter(|_| !self.is_stopping) else { return };
        let lags = self.vms.list_unsettled().filter_map(|(_, vm)| vm.versions.get_lag());
        let applied = lags.map(|(revision, _)| revision).fold(session.received, Revision::min);
        let statuses: Vec<_> = if has_lease {
            self.vms.list_unsettled().filter(|(_, vm)| !vm.is_routine()).map(|(id, vm)| vm.describe(id, true)).collect()
        } else {
            self.vms.iter().map(|(id, vm)| vm.describe(id, false)).collect()
        };
        let is_unchanged = |(cursor, old): &(Cursor, Report)| {
            (*cursor, old.received, old.applied, &old.statuses)
                == (session.cursor, session.received, applied, &statuses)
        };
        if session.reported.as_ref().is_some_and(is_unchanged) {
            return;
        }
        let sequence = session.reported.as_ref().map_or(0, |(_, old)| old.sequence);
        let (key, received) = (session.key, session.received);
        let report = Report { session: key, sequence, era: session.era, received, applied, statuses, dropped_vm_ms: 0 };
        session.reported = Some((session.cursor, report));
        if let (Some(link), Some((cursor, report))) = (self.uplinks.primary, self.repeat_report()) {
            self.actions.push_back(AgentAction::Send(link, AgentToRelay::Report { cursor, report }));
        }
    }

    /// Returns the last report under a new sequence number.
    pub(super) fn repeat_report(&mut self) -> Option<(Cursor, Report)> {
        let (cursor, report) = self.session.as_mut()?.reported.as_mut()?;
        report.sequence += 1;
        report.dropped_vm_ms = self.outage.total.as_millis() as u64;
        Some((*cursor, report.clone()))
    }
}

impl<I: RuleIndex> HostedVm<I> {
    pub(super) fn is_routine(&self) -> bool {
        matches!(&self.view.grants[..], [grant] if grant.state == GrantState::Active && self.open_epoch == Some(grant.epoch))
    }

    fn describe(&self, id: &Id, has_lease: bool) -> VmStatus {
        let epoch = self.view.get_newest_own_grant().map_or(0, |grant| grant.epoch);
        let transfer = self.grants.transfer.as_ref();
        let is_staged = self.view.find_own_grant(epoch).is_some_and(|grant| grant.state == GrantState::Staged);
        let holds_handoff = is_staged && self.grants.permitted_epoch == Some(epoch);
        let received_handoff = holds_handoff.then_some(HandoffResult { epoch, gap_us: None });
        VmStatus {
            vm: id.clone(),
            epoch,
            is_ready: self.versions.get_ready_version().is_some(),
            is_open: has_lease && self.open_epoch == Some(epoch),
            contacted_epoch: transfer.filter(|transfer| transfer.is_contacted).map(|transfer| transfer.epoch),
            is_handing_off: self.grants.is_handing_off(),
            handoff: received_handoff.or(transfer.and_then(|transfer| transfer.result)),
        }
    }
}
