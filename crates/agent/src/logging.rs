//! Logs the changes of the agent's state that explain dropped traffic.

use epochwall_agent_core::Agent;
use epochwall_protocol::messages::SessionKey;
use epochwall_protocol::{LinkId, Revision, Time};

use crate::Index;

pub(crate) struct LoggedState {
    session: Option<SessionKey>,
    lease_deadline: Time,
    required_revision: Option<Revision>,
    primary_link: Option<LinkId>,
}

impl LoggedState {
    pub fn read(agent: &Agent<Index>) -> Self {
        let (session, lease_deadline) = (agent.get_session_key(), agent.get_lease_deadline());
        Self {
            session,
            lease_deadline,
            required_revision: agent.get_required_revision(),
            primary_link: agent.get_primary_link().map(|(link, _)| link),
        }
    }

    pub fn log_changes(self, agent: &Agent<Index>, now: Time) {
        match (self.session, agent.get_session_key()) {
            (old, Some(new)) if old != Some(new) => tracing::info!(session = %new.id, "session opened"),
            (Some(old), None) => tracing::info!(session = %old.id, "session ended; every gate is closed"),
            _ => {}
        }
        if !self.lease_deadline.is_zero() && self.lease_deadline < now && agent.has_lease(now) {
            tracing::warn!(outage = ?now - self.lease_deadline, "lease renewed after it had run out");
        }
        if let Some(required) = agent.get_required_revision().filter(|_| self.required_revision.is_none()) {
            let applied = agent.get_applied_revision();
            tracing::warn!(%required, %applied, "the witnesses renew the lease only once an overdue change is enforced");
        }
        let (primary_link, address) = agent.get_primary_link().unzip();
        if primary_link != self.primary_link {
            tracing::info!(address = address.unwrap_or("none"), "primary relay changed");
        }
    }
}
