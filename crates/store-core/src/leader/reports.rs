//! Each host's newest full report. Routine confirmations leave it alone, because they change no VM's status.

use std::collections::BTreeSet;

use epochwall_policy::Id;
use epochwall_protocol::messages::{GrantState, HandoffResult, Report};
use epochwall_protocol::{Epoch, HostIndex, Revision};
use epochwall_state::State;

#[derive(Clone, Debug, Default)]
pub(super) struct Reports {
    reports: Vec<Option<Report>>,
    /// The live sessions that have yet to fetch or index a body.
    fetching_hosts: BTreeSet<HostIndex>,
}

impl Reports {
    pub fn grow_hosts(&mut self, host_count: usize) {
        self.reports.resize(host_count, None);
    }

    /// Returns whether `report` is newer than the one before. A report can arrive twice, and late, through two relays.
    pub fn record_report(&mut self, host: HostIndex, report: Report) -> bool {
        let get_order = |report: &Report| (report.session.id, report.sequence, report.received);
        let current = &mut self.reports[host as usize];
        let is_newer = current.as_ref().is_none_or(|old| get_order(old) < get_order(&report));
        if is_newer {
            match report.preparing.is_empty()
                && report.lagging.is_empty()
                && report.statuses.iter().all(|status| status.is_ready)
            {
                true => self.fetching_hosts.remove(&host),
                false => self.fetching_hosts.insert(host),
            };
            *current = Some(report);
        }
        is_newer
    }

    pub fn handle_session_change(&mut self, host: HostIndex) {
        self.fetching_hosts.remove(&host);
    }

    pub fn get_fetching_hosts(&self) -> &BTreeSet<HostIndex> {
        &self.fetching_hosts
    }

    /// Returns the newest report of the host's live session.
    pub fn find_live_report(&self, state: &State, host: HostIndex) -> Option<&Report> {
        self.find_report(host).filter(|report| state.is_session_live(host, report.session))
    }

    /// Returns the revision through which the host itself has reported every change enforced. Its shard has `received`.
    pub fn get_enforced_revision(&self, state: &State, host: HostIndex, received: Revision) -> Revision {
        match self.find_live_report(state, host) {
            Some(report) if report.lagging.is_empty() => received.max(report.received),
            Some(report) => report.get_enforced_revision(),
            None => received,
        }
    }

    pub fn find_report(&self, host: HostIndex) -> Option<&Report> {
        self.reports[host as usize].as_ref()
    }

    /// Returns the host's revoked grants that it has released, and is no longer handing off.
    pub fn list_released_grants(&self, state: &State, host: HostIndex) -> Vec<(Id, Epoch, Option<HandoffResult>)> {
        let mut released = Vec::new();
        let Some(vms) = state.get_revoked_grants().get(&host) else { return released };
        let Some(report) = self.find_live_report(state, host) else { return released };
        for id in vms {
            let status = report.find_status(id);
            if status.is_some_and(|status| status.is_handing_off) {
                continue;
            }
            for grant in &state.vms[id].grants {
                if grant.host == host && grant.state == GrantState::Revoked && grant.since <= report.received {
                    released.push((id.clone(), grant.epoch, status.and_then(|status| status.handoff)));
                }
            }
        }
        released
    }
}
