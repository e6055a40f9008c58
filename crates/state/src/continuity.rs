//! Records whether the log is complete. See [`epochwall_protocol::lineage`].

use az::Az;
use epochwall_protocol::feature_level::LEVEL_3;
use epochwall_protocol::lineage::{Continuity, Era, Position, Proof, choose_later_history};
use epochwall_protocol::messages::SetStatus;
use epochwall_protocol::{HistoryId, HostIndex, Revision, Term};

use super::{State, Tables};
use crate::command::{Outcome, Refusal};

/// Revisions must stay exact in JSON, whatever a host claims.
const MAX_RESTARTED_HISTORY: HistoryId = 1 << 52;

impl Tables {
    pub fn get_position(&self) -> Position {
        let Self { history, revision, ref lineage, .. } = *self;
        Position { history, era: lineage.get_era(), revision, term: lineage.get_term() }
    }

    /// See [`Lineage::is_divergent`](epochwall_protocol::lineage::Lineage::is_divergent).
    pub fn is_divergent(&self, position: Position) -> bool {
        self.lineage.is_divergent(self.history, position)
    }

    /// Returns whether the entries that are applied include `position`, or replace its history.
    pub fn is_contained(&self, position: Position) -> bool {
        !self.is_divergent(position) && (position.history != self.history || position.revision <= self.revision)
    }

    /// Returns the id under which a restore that has never served can begin again, beyond `position` of another history.
    pub fn choose_restarted_history(&self, position: Position) -> Option<HistoryId> {
        let is_unserved = !self.restore_sources.is_empty() && !self.lineage.was_verified();
        let history = choose_later_history(Revision(position.history.max(position.revision.0)), self.history);
        let is_valid = self.revision < Revision(history) && history <= MAX_RESTARTED_HISTORY;
        (is_unserved && position.history != self.history && is_valid).then_some(history)
    }

    /// Returns the id under which this stopped restore begins again, once an operator attests that no newer one has replaced it.
    pub fn find_attestable_history(&self) -> Option<HistoryId> {
        let Continuity::Stopped(proof) = &self.lineage.continuity else { return None };
        self.choose_restarted_history(proof.position)
    }
}

impl State {
    /// Every session must acknowledge a new era, because it can refuse lost entries only afterwards.
    pub(super) fn start_era(&mut self) {
        self.publish_lineage();
        if self.lineage.continuity == Continuity::Recovered {
            self.tables.leases.announce_slots(self.tables.revision);
        }
        self.tables.fleet_rollout.suspend_revert();
        self.effects.has_new_era = true;
        self.record_change();
    }

    /// The witnesses' tables need the term too, or one with lost floors could pass for a prefix of this log.
    pub(super) fn record_last_term(&mut self, term: Term) {
        if self.feature_level >= LEVEL_3 && self.tables.lineage.record_last_term(term) {
            self.publish_lineage();
        }
    }

    fn publish_lineage(&mut self) {
        self.tables.leases.set_lineage(self.tables.revision, self.tables.lineage.copy_eras());
    }

    /// Every entry that was committed before the proof arrived is applied by now, so the judgement is exact.
    pub(super) fn stop_history(&mut self, proof: Proof) -> Result<Outcome, Refusal> {
        let Position { history, revision, .. } = proof.position;
        let is_this_entry = (history, revision) == (self.history, self.revision);
        if self.is_contained(proof.position) && !is_this_entry
            || matches!(self.lineage.continuity, Continuity::Stopped(_))
        {
            return Err(Refusal::Void);
        }
        self.tables.lineage.continuity = Continuity::Stopped(proof);
        self.publish_lineage();
        self.accept()
    }

    /// No host has had a session of this history, so it can begin again as if `store init` had chosen `history`.
    pub(super) fn restart_history(&mut self, term: Term, history: HistoryId) -> Result<Outcome, Refusal> {
        let is_attested = self.find_attestable_history() == Some(history);
        if !is_attested && (self.lineage.continuity != Continuity::Restored || history <= self.revision.0) {
            return Err(Refusal::Void);
        }
        let mut tables = self.clone().start_history(history);
        (tables.restore, tables.restore_sources) = (self.restore.clone(), self.restore_sources.clone());
        (tables.tokens, tables.suspended_tokens) = (self.tokens.clone(), self.suspended_tokens.clone());
        tables.restore_review = self.restore_review;
        tables.fleet_rollout.salt = self.fleet_rollout.salt;
        (tables.answers, tables.feature_level) = (self.answers.clone(), self.feature_level);
        tables.strides.is_unconfirmed = self.strides.is_unconfirmed;
        tables.rollback_tracking_start = self.rollback_tracking_start;
        if is_attested || self.leases.find_unlisted_set().is_some_and(|set| set.status == SetStatus::Stopped) {
            tables.leases.attest_unlisted_set();
        }
        *self = tables.into();
        let _ = self.apply(term, None);
        self.accept()
    }

    pub(super) fn inform_hosts(&mut self) -> Result<Outcome, Refusal> {
        self.effects.is_notice = true;
        self.accept()
    }

    pub(super) fn record_informed_hosts(&mut self, through: Revision) -> Result<Outcome, Refusal> {
        self.tables.recent_joins = self.recent_joins.clone().into_iter().filter(|&(_, join)| join > through).collect();
        self.accept()
    }

    pub(super) fn verify_history(&mut self, era: Era) -> Result<Outcome, Refusal> {
        let is_pending = matches!(self.lineage.continuity, Continuity::Recovered | Continuity::Restored);
        if !is_pending || era != self.lineage.get_era() {
            return Err(Refusal::Void);
        }
        let absent_hosts = (0..self.hosts.len().az::<HostIndex>()).filter(|&host| self.get_session_id(host).is_none());
        let absent_hosts = absent_hosts.collect();
        self.tables.lineage.record_verification(absent_hosts);
        self.tables.skip_start = None;
        self.publish_lineage();
        self.accept()
    }
}
