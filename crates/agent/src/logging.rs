//! Logs the changes of the agent's state that explain dropped traffic.

use epochwall_protocol::agent::Agent;
use epochwall_protocol::messages::SessionKey;
use epochwall_protocol::{LinkId, Time};

use crate::Index;

pub(crate) struct LoggedState {
    session: Option<SessionKey>,
    lease_deadline: Time,
    primary_link: Option<LinkId>,
}

impl LoggedState {
    pub fn read(agent: &Agent<Index>) -> Self {
        let (session, lease_deadline) = (agent.get_session_key(), agent.get_lease_deadline());
        Self { session, lease_deadline, primary_link: agent.get_primary_link().map(|(link, _)| link) }
    }

    pub fn log_changes(self, agent: &Agent<Index>, now: Time) {
        match (self.session, agent.get_session_key()) {
            (old, Some(new)) if old != Some(new) => tracing::info!(session = new.id, "session opened"),
            (Some(old), None) => tracing::info!(session = old.id, "session ended; every gate is closed"),
            _ => {}
        }
        if !self.lease_deadline.is_zero() && self.lease_deadline < now && agent.has_lease(now) {
            tracing::warn!(outage = ?now - self.lease_deadline, "lease renewed after it had run out");
        }
        let (primary_link, address) = agent.get_primary_link().unzip();
        if primary_link != self.primary_link {
            tracing::info!(address = address.unwrap_or("none"), "primary relay changed");
        }
    }
}
