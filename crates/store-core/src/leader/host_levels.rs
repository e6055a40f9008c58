//! Logs the feature levels and descriptions that agents report, where a takeover has changed those of their sessions.

use std::collections::BTreeMap;

use epochwall_protocol::feature_level::{FeatureLevel, LEVEL_4};
use epochwall_protocol::messages::{DescriptionField, Report};
use epochwall_protocol::{HostIndex, SessionId, Time};
use epochwall_state::State;
use epochwall_state::command::Command;

use super::proposals::ProposalTimer;

/// Keeps an entry under 64 KiB.
const HOSTS_PER_ENTRY: usize = 4_096;
/// Does so for zones and versions of ordinary lengths.
const DESCRIPTIONS_PER_ENTRY: usize = 1_024;

#[derive(Clone, Debug, Default)]
pub(super) struct HostLevels {
    unlogged: BTreeMap<HostIndex, (SessionId, FeatureLevel)>,
    unlogged_descriptions: BTreeMap<HostIndex, (SessionId, DescriptionField)>,
    timer: ProposalTimer,
    description_timer: ProposalTimer,
}

impl HostLevels {
    /// `report` must be of the live session of `host`.
    pub fn record_report(&mut self, state: &State, host: HostIndex, report: &Report) {
        if let Some(level) = report.feature_level.filter(|&level| level > state.get_host(host).get_feature_level()) {
            self.unlogged.insert(host, (report.session.id, level));
        }
        if report.description.is_some() && report.description != state.get_host(host).description {
            self.unlogged_descriptions.insert(host, (report.session.id, report.description.clone()));
        }
    }

    pub fn plan_description_entry(&mut self, state: &State, now: Time) -> Option<Command> {
        let unlogged = &mut self.unlogged_descriptions;
        if unlogged.is_empty() || state.feature_level < LEVEL_4 || !self.description_timer.claim_proposal(now) {
            return None;
        }
        unlogged.retain(|&host, (session, description)| {
            state.get_session_id(host) == Some(*session) && *description != state.get_host(host).description
        });
        let rows = unlogged.iter().map(|(&host, (session, description))| (host, *session, description.clone()));
        (!unlogged.is_empty()).then(|| Command::RecordHostDescriptions(rows.take(DESCRIPTIONS_PER_ENTRY).collect()))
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
