//! Withholds the report of a change until the datapath has judged the cached flows that it may revoke.
//!
//! Those flows are forwarded under the earlier rules meanwhile, so the change lags like one whose index is being built.

use std::ops::RangeInclusive;

use epochwall_protocol::{Revision, Time};

use super::{Agent, RuleIndex};

/// The relation of reports and lease requests to the actions that change gates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Publication {
    /// Each action is complete before the next begins, so they only need to follow it.
    #[default]
    Synchronous,
    Confirmed,
    /// They wait for [`Agent::confirm_publication`].
    Unconfirmed,
}

impl Publication {
    pub fn record_gate_action(&mut self) {
        if *self == Self::Confirmed {
            *self = Self::Unconfirmed;
        }
    }
}

#[derive(Clone, Debug)]
pub(super) struct SlotReview {
    /// Includes each change that a cached flow may not follow yet.
    pub revisions: RangeInclusive<Revision>,
    started_at: Time,
}

impl<I: RuleIndex> Agent<I> {
    /// Lets the datapath defer reviews. From now on, call [`Self::confirm_publication`] whenever no action is left.
    pub fn enable_deferred_reviews(&mut self) {
        self.publication = Publication::Confirmed;
    }

    /// `has_deferred_review` says that an action since the last call has left cached flows of its VMs to be judged, until
    /// [`Self::finish_slot_review`]. Returns whether there may be new actions.
    pub fn confirm_publication(&mut self, has_deferred_review: bool, now: Time) -> bool {
        if self.publication != Publication::Unconfirmed {
            return false;
        }
        self.publication = Publication::Confirmed;
        // No report since the start of a pending review has enforced more than the one before it.
        let first_revision = self.get_applied_revision().saturating_add(1);
        if let Some(session) = self.session.as_mut().filter(|_| has_deferred_review) {
            let started_at = session.slot_review.as_ref().map_or(now, |review| review.started_at);
            session.slot_review = Some(SlotReview { revisions: first_revision..=session.received, started_at });
        }
        self.measure_outage(now);
        self.send_reports(now);
        self.renew_lease(now);
        true
    }

    /// Returns whether the datapath must suspend the flows that it has not judged, so that the host keeps its lease.
    pub fn is_slot_review_overdue(&self, now: Time) -> bool {
        let Some(session) = &self.session else { return false };
        session.slot_review.as_ref().is_some_and(|review| {
            now >= review.started_at + session.renewer.get_lease_duration()
                || session.renewer.get_required_revision().is_some_and(|required| required >= *review.revisions.start())
        })
    }

    /// No cached flow is forwarded under rules other than those of its published gate any more.
    pub fn finish_slot_review(&mut self, now: Time) {
        self.session.iter_mut().for_each(|session| session.slot_review = None);
        self.reconcile(now);
    }
}
