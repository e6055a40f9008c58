//! Limits how often the leader repeats a proposal whose entry has not been applied yet.

use std::collections::BTreeMap;

use epochwall_protocol::Time;
use epochwall_protocol::timing::PROPOSAL_RETRY_INTERVAL;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct ProposalTimer {
    retry_at: Time,
}

impl ProposalTimer {
    /// Returns whether the proposal is due, and if so records it as made.
    pub fn claim_proposal(&mut self, now: Time) -> bool {
        let is_due = now >= self.retry_at;
        if is_due {
            self.retry_at = now + PROPOSAL_RETRY_INTERVAL;
        }
        is_due
    }
}

/// A timer for each subject `K` of a recent proposal.
#[derive(Clone, Debug)]
pub(super) struct ProposalTimers<K>(BTreeMap<K, ProposalTimer>);

impl<K> Default for ProposalTimers<K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Ord> ProposalTimers<K> {
    pub fn claim_proposal(&mut self, subject: K, now: Time) -> bool {
        self.0.entry(subject).or_default().claim_proposal(now)
    }

    pub fn remove_expired(&mut self, now: Time) {
        self.0.retain(|_, timer| now < timer.retry_at);
    }
}
