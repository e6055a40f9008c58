//! Logs the feature levels that agents report, where their sessions began at a lower one.

use std::collections::BTreeMap;

use epochwall_protocol::feature_level::{FeatureLevel, LEVEL_4};
use epochwall_protocol::messages::Report;
use epochwall_protocol::{HostIndex, SessionId, Time};
use epochwall_state::State;
use epochwall_state::command::Command;

use super::proposals::ProposalTimer;

/// Keeps an entry under 64 KiB.
const HOSTS_PER_ENTRY: usize = 4_096;

#[derive(Clone, Debug, Default)]
pub(super) struct HostLevels {
    unlogged: BTreeMap<HostIndex, (SessionId, FeatureLevel)>,
    timer: ProposalTimer,
}

impl HostLevels {
    /// `report` must be of the live session of `host`.
    pub fn record_report(&mut self, state: &State, host: HostIndex, report: &Report) {
        if let Some(level) = report.feature_level.filter(|&level| level > state.get_host(host).get_feature_level()) {
            self.unlogged.insert(host, (report.session.id, level));
        }
    }

    pub fn plan_log_entry(&mut self, state: &State, now: Time) -> Option<Command> {
        if self.unlogged.is_empty() || state.feature_level < LEVEL_4 || !self.timer.claim_proposal(now) {
            return None;
        }
        self.unlogged.retain(|&host, &mut (session, level)| {
            state.get_session_id(host) == Some(session) && level > state.get_host(host).get_feature_level()
        });
        let levels =
            self.unlogged.iter().take(HOSTS_PER_ENTRY).map(|(&host, &(session, level))| (host, session, level));
        (!self.unlogged.is_empty()).then(|| Command::RecordHostLevels(levels.collect()))
    }
}
