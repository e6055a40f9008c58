//! Since when no host has enforced a version before which revision, on this node's clock.
//!
//! A lagging host enforces a rule long after its removal commits, so revocations age from their acknowledgement. A node
//! learns of that later than it happens, so every age is a lower bound, and no clock is replicated.

use az::SaturatingAs;
use epochwall_policy::{REVOCATION_RETENTION, RevisionTimeline};
use epochwall_protocol::lineage::Continuity;
use epochwall_protocol::messages::RevisionAges;
use epochwall_protocol::{Revision, Time};
use epochwall_state::State;
use epochwall_state::command::Command;

#[derive(Clone, Debug, Default)]
pub struct AcknowledgedRevisions(RevisionTimeline);

fn to_milliseconds(time: Time) -> u64 {
    time.as_millis().saturating_as()
}

impl AcknowledgedRevisions {
    /// Call this after each entry but [`Command::ExpireRevocations`], which would otherwise cause the next one for ever.
    pub fn record_entry(&mut self, state: &State, now: Time) {
        // Until the verification, hosts may enforce entries that this log has lost.
        if state.lineage.continuity == Continuity::Verified {
            self.0.add_checkpoint(to_milliseconds(now), state.get_acknowledged_revision().0);
        }
    }

    /// The expired revision outlasts this process. So after a restart, a host still disregards every expired removal.
    pub fn list_ages(&self, state: &State, now: Time) -> RevisionAges {
        let expired = state.get_expired_revision().map(|revision| (to_milliseconds(REVOCATION_RETENTION), revision));
        self.0
            .list_ages(to_milliseconds(now))
            .into_iter()
            .map(|(age, revision)| (age, Revision(revision)))
            .chain(expired)
            .collect()
    }

    pub fn plan_expiry(&self, state: &State, now: Time) -> Option<Command> {
        let through = self.0.find_expired_revision(to_milliseconds(now));
        (through > state.get_expired_revision()?.0).then_some(Command::ExpireRevocations { through: Revision(through) })
    }
}
