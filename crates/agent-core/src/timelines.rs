//! Relates revisions to the host's clock: for what a gap in a connection table must consider, and for the expiry of records.

use az::SaturatingAs;
use epochwall_policy::RevisionTimeline;
use epochwall_protocol::messages::RuleChanges;
use epochwall_protocol::{Revision, Time};
use serde::{Deserialize, Serialize};

use super::{Agent, RuleIndex};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Timelines {
    /// The revisions through which the store had acknowledged every change, as of the last arrival of a VM.
    acknowledged: RevisionTimeline,
    /// The revisions that this host had received. Expiry is safe at any time, so these may precede the acknowledgements.
    received: RevisionTimeline,
    expired_revision: Revision,
}

fn to_milliseconds(time: Time) -> u64 {
    time.as_millis().saturating_as()
}

impl<I: RuleIndex> Agent<I> {
    /// Returns since when, in milliseconds of the agent's clock, no host has enforced a version before which revision.
    pub fn get_acknowledged_timeline(&self) -> &RevisionTimeline {
        &self.timelines.acknowledged
    }

    pub(super) fn record_acknowledged_ages(&mut self, changes: &RuleChanges, now: Time) {
        if let Some(ages) = &*changes.acknowledged_ages {
            self.timelines.acknowledged.merge_ages(
                &Vec::from_iter(ages.iter().map(|&(age, revision)| (age, revision.0))),
                to_milliseconds(now),
            );
        }
    }

    pub(super) fn expire_records(&mut self, now: Time) {
        let Timelines { received, expired_revision, .. } = &mut self.timelines;
        received.add_checkpoint(to_milliseconds(now), self.session.as_ref().map_or(0, |session| session.received.0));
        let revision = received.find_expired_revision(to_milliseconds(now));
        if std::mem::replace(expired_revision, Revision(revision)) < Revision(revision) {
            self.cache.expire_records(Revision(revision));
        }
    }
}
