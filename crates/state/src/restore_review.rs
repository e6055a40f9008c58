//! What a restore needs from its operator. No survivor can show that nothing is lost; see journal/restores-fail-closed.md.

use epochwall_policy::Id;
use epochwall_protocol::messages::Arrival;
use epochwall_protocol::{HistoryId, HostIndex, Revision};
use serde::{Deserialize, Serialize};

use super::{State, Tables, Vm};
use crate::command::{Outcome, Refusal};

/// Unlike [`Tables::restore`], it is kept however many VMs are deleted.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct RestoreReview {
    /// The last revision of the earliest source whose loss of the later changes no operator has accepted.
    unaccepted_revision: Option<Revision>,
    are_sessions_held: bool,
    /// The revision that released the held sessions, or 0.
    release_revision: Revision,
}

impl Tables {
    /// Call this before the tables get their new history. The lost entries may have revoked any token.
    pub(super) fn begin_restore_review(&mut self) {
        let unaccepted_revision = Some(self.find_unaccepted_restore().unwrap_or(self.revision));
        self.restore_review = Some(RestoreReview { unaccepted_revision, ..Default::default() });
        self.suspended_tokens.extend(std::mem::take(&mut self.tokens));
    }

    /// Call this only for restored tables that have not served.
    pub fn hold_sessions(&mut self) {
        self.restore_review.get_or_insert_default().are_sessions_held = true;
    }

    pub fn are_sessions_held(&self) -> bool {
        self.restore_review.is_some_and(|review| review.are_sessions_held)
    }

    /// Whether a gate may have been open within the retention of revocations, under entries that a restore or a recovery has lost.
    pub fn may_lack_guests(&self) -> bool {
        let restore_revision =
            (self.restore_review.is_some() || self.restore.is_some()).then_some(Revision(self.history));
        let recovery_revision = self.lineage.was_verified().then(|| self.lineage.get_first_revision());
        self.get_expired_revision() < restore_revision.max(recovery_revision)
    }

    /// Returns what has given `host` its newest grant on the VM `id`.
    pub fn get_arrival(&self, id: &Id, vm: &Vm, host: HostIndex) -> Arrival {
        let arrival = vm.get_arrival(host);
        let Some(review) = self.restore_review else { return arrival };
        let Some(placement) = vm.get_placement().filter(|grant| grant.host == host) else { return arrival };
        let is_reconciled = self.answers.reconciled_vms.get(id).is_some_and(|request_answers| {
            let last_request = request_answers.placement.max(Revision(self.history));
            self.answers.vms.get(id).is_some_and(|answers| answers.placement > last_request)
        });
        let precedes_sessions = review.are_sessions_held
            || placement.epoch.to_revision() <= review.release_revision.max(Revision(self.history));
        match arrival {
            _ if is_reconciled => Arrival::Reconciliation,
            Arrival::Placement if precedes_sessions => Arrival::Restore,
            _ => arrival,
        }
    }

    /// Returns the last revision of a restore's source, unless an operator has accepted the loss of the later changes.
    pub fn find_unaccepted_restore(&self) -> Option<Revision> {
        match (self.restore_review, &self.restore) {
            (Some(review), _) => review.unaccepted_revision,
            // A restore by an earlier release has no review.
            (None, Some(restore)) if self.answers.reconciled_history != Some(self.history) => {
                Some(restore.backup_revision)
            }
            (None, _) => None,
        }
    }

    /// Returns the last revision that these tables can share with the earlier `history`. That is a source of a restore, or it
    /// was itself restored from one, and has been replaced since.
    pub fn find_branch_revision(&self, history: HistoryId) -> Option<Revision> {
        let source = self.restore_sources.iter().rfind(|source| source.history <= history);
        source.filter(|_| history < self.history).map(|source| source.revision)
    }

    pub fn awaits_restore_review(&self) -> bool {
        self.find_unaccepted_restore().is_some() || self.are_sessions_held() || !self.suspended_tokens.is_empty()
    }
}

impl State {
    pub(super) fn accept_lost_changes(&mut self) -> Result<Outcome, Refusal> {
        if self.restore_review.is_none() && self.restore.is_none() {
            return Err(Refusal::NotRestored);
        }
        self.tables.restore_review.get_or_insert_default().unaccepted_revision = None;
        self.accept()
    }

    /// An acceptance does not cover the VMs of a host that the store did not know.
    pub(super) fn reopen_restore_review(&mut self, history: HistoryId) -> Result<Outcome, Refusal> {
        let source_revision = self.find_branch_revision(history).ok_or(Refusal::Void)?;
        let revision = source_revision.min(self.find_unaccepted_restore().unwrap_or(source_revision));
        self.tables.restore_review.get_or_insert_default().unaccepted_revision = Some(revision);
        self.accept()
    }

    pub(super) fn release_sessions(&mut self) -> Result<Outcome, Refusal> {
        if let Some(review) = self.tables.restore_review.as_mut().filter(|review| review.are_sessions_held) {
            (review.are_sessions_held, review.release_revision) = (false, self.tables.revision);
        }
        self.accept()
    }

    pub(super) fn approve_token(&mut self, id: Id) -> Result<Outcome, Refusal> {
        let Some(&digest) = self.token_digests.get(&id) else { return Err(Refusal::TokenNotFound(id)) };
        if let Some(token) = self.tables.suspended_tokens.remove(&digest) {
            self.tables.tokens.insert(digest, token);
        }
        self.accept()
    }

    pub(super) fn approve_suspended_tokens(&mut self) -> Result<Outcome, Refusal> {
        let tokens = std::mem::take(&mut self.tables.suspended_tokens);
        self.tables.tokens.extend(tokens);
        self.accept()
    }

    pub(super) fn revoke_suspended_tokens(&mut self) -> Result<Outcome, Refusal> {
        for (_, token) in std::mem::take(&mut self.tables.suspended_tokens) {
            self.token_digests.remove(&token.id);
        }
        self.accept()
    }
}
