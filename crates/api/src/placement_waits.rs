//! Waits for the host of a placement, preparation, cutover or abort, or answers from its recorded outcome.

use axum::http::StatusCode;
use epochwall_protocol::Revision;
use epochwall_protocol::messages::GrantState;
use epochwall_state::{PlacementOutcome, PlacementWrite, State};
use epochwall_store_core::leader::Condition;

use crate::call::Call;
use crate::error::{ApiError, Result};

impl Call {
    pub fn find_placement_outcome(&self, revision: Revision) -> Result<Option<PlacementOutcome>> {
        Ok(self.api.store.read_leader(|leader, state, _| leader.find_placement_outcome(state, revision))?)
    }

    /// Returns whether `write` needs no wait. A staged migration whose source has its grant is examined again, because
    /// its target can lose the connection table, and the caller is about to rely on that.
    pub fn is_placement_confirmed(&self, revision: Revision, write: &PlacementWrite) -> Result<bool> {
        let is_still_staged = |state: &State| {
            let grant = state
                .vms
                .get(&write.vm)
                .filter(|vm| vm.get_placement().is_some())
                .and_then(|vm| vm.find_grant(GrantState::Staged));
            Ok(write.is_staging && grant.is_some_and(|grant| grant.epoch == write.epoch))
        };
        let is_ready = self.find_placement_outcome(revision)? == Some(PlacementOutcome::Ready);
        Ok(is_ready && !self.read_local_state(is_still_staged)?)
    }

    /// Returns true once the host of `write` is or was ready, and false at the deadline or if an isolated zone prevents that.
    pub async fn wait_for_placement(&self, revision: Revision, write: &PlacementWrite) -> Result<bool> {
        if self.is_placement_confirmed(revision, write)? {
            return Ok(true);
        }
        let result = tokio::select! {
            biased;
            result = self.wait_for(write.clone().into()) => result?,
            Some(()) = self.wait_for_isolated_grant(revision, write) => None,
        };
        match result {
            Some(false) => self.check_revoked_placement(revision, write).map(|()| true),
            result => Ok(result.is_some()),
        }
    }

    /// Returns `Some` once the change at `revision` awaits only isolated zones, if a host there has a grant on the VM.
    async fn wait_for_isolated_grant(&self, revision: Revision, write: &PlacementWrite) -> Option<()> {
        let store = &self.api.store;
        store.read_state(|state| state.leases.has_zones().then_some(()))??;
        self.wait_for(Condition::Acknowledged(revision)).await.ok()?.filter(|is_met| !is_met)?;
        store.read_state(|state| {
            state.vms.get(&write.vm)?.grants.iter().find_map(|grant| state.find_isolated_zone(grant.host)).map(drop)
        })?
    }

    /// Fails unless the host of `write`, whose epoch is revoked, was ready before that.
    pub fn check_revoked_placement(&self, revision: Revision, write: &PlacementWrite) -> Result<()> {
        let cause = format!("a later change revoked epoch {}", write.epoch);
        match self.find_placement_outcome(revision)? {
            Some(PlacementOutcome::Ready) => Ok(()),
            Some(PlacementOutcome::Superseded) => {
                Err(describe_superseded_epoch(format!("{cause} before its host had reported that it was ready")))
            }
            // A write from before level 3 has no record, and a restore clears the records and renumbers the epochs.
            Some(PlacementOutcome::Unknown) | None => Err(describe_unknown_outcome(format!(
                "{cause}, and the store has no record of whether its host was ready"
            ))),
        }
    }
}

pub fn describe_superseded_epoch(detail: String) -> ApiError {
    ApiError::new(StatusCode::CONFLICT, "superseded", detail)
}

pub fn describe_unknown_outcome(detail: String) -> ApiError {
    ApiError::new(StatusCode::CONFLICT, "outcome-unknown", detail)
}
