//! The feature level of each host's agent, so that none is given a feature that it would ignore.

use std::sync::Arc;

use epochwall_encoding::Extension;
use epochwall_policy::Id;
use epochwall_protocol::feature_level::{FeatureLevel, LEVEL_3, LEVEL_5};
use epochwall_protocol::messages::DescriptionField;
use epochwall_protocol::{HostIndex, SessionId};

use crate::command::{Outcome, Refusal};
use crate::{Host, State, Tables};

impl Host {
    /// Returns the level of the agent that holds the host's session, or that held its last one.
    pub fn get_feature_level(&self) -> FeatureLevel {
        self.feature_level.unwrap_or(LEVEL_3)
    }
}

impl Tables {
    /// Returns the level that every agent and relay needs, because a write has used one of its features.
    pub fn get_required_level(&self) -> FeatureLevel {
        self.required_level.unwrap_or(LEVEL_3)
    }

    /// Refuses a write that needs `level` unless the store and every listed host have it.
    pub fn check_fleet_level(&self, level: FeatureLevel) -> Result<(), Refusal> {
        if level <= self.get_required_level() {
            return Ok(());
        }
        if self.feature_level < level {
            return Err(Refusal::StoreNotUpgraded { required: level, actual: self.feature_level });
        }
        // The hosts' levels are the backup's, and no host has a session. `check_agent_level` judges each after the release.
        if self.are_sessions_held() && self.feature_level >= LEVEL_5 {
            return Ok(());
        }
        match self.hosts.iter().find(|host| !host.is_removed && host.get_feature_level() < level) {
            Some(host) => Err(Refusal::HostNotUpgraded {
                host: host.id.clone(),
                required: level,
                actual: host.get_feature_level(),
            }),
            None => Ok(()),
        }
    }

    /// Refuses a session to an agent that lacks a feature in use.
    pub fn check_agent_level(&self, host: &Id, level: Option<FeatureLevel>) -> Result<(), Refusal> {
        let (required, actual) = (self.get_required_level(), level.unwrap_or(LEVEL_3));
        if actual < required { Err(Refusal::HostNotUpgraded { host: host.clone(), required, actual }) } else { Ok(()) }
    }
}

impl State {
    pub(super) fn raise_required_level(&mut self, level: FeatureLevel) {
        if level > self.get_required_level() {
            self.tables.required_level = Extension::new(level);
        }
    }

    /// An agent is never taken over by one of a lower level, so a session's level only rises.
    pub(super) fn record_host_levels(
        &mut self,
        levels: &[(HostIndex, SessionId, FeatureLevel)],
    ) -> Result<Outcome, Refusal> {
        for &(host, session, level) in levels {
            if self.get_session_id(host) == Some(session) && level > self.get_host(host).get_feature_level() {
                Arc::make_mut(&mut self.tables.hosts[host as usize]).feature_level = Extension::new(level);
            }
        }
        self.accept()
    }

    pub(super) fn record_host_descriptions(
        &mut self,
        descriptions: Vec<(HostIndex, SessionId, DescriptionField)>,
    ) -> Result<Outcome, Refusal> {
        for (host, session, description) in descriptions {
            if self.get_session_id(host) == Some(session) {
                Arc::make_mut(&mut self.tables.hosts[host as usize]).description = description;
            }
        }
        self.accept()
    }
}
