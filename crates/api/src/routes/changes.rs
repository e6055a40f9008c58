//! The progress of committed changes.

use axum::Extension;
use axum::extract::Path;
use axum::extract::rejection::PathRejection;
use axum::http::StatusCode;
use axum::response::Response;
use epochwall_client::types::{Change, ChangeState, Page, PageQuery};
use epochwall_policy::{AddressSet, Id, RuleSet};
use epochwall_protocol::Revision;
use epochwall_state::command::Outcome;
use epochwall_state::{PlacementOutcome, PlacementWrite, State, Tables};
use epochwall_store_core::leader::Condition;

use super::collections::has_version;
use crate::call::{Call, CallExtension, encode_json};
use crate::error::{ApiError, Result};
use crate::openapi::ChangeResponses;
use crate::parameters::{Paging, WaitQuery};
use crate::placement_waits::describe_unknown_outcome;
use crate::write::{Completion, describe_timeout, encode_change, find_progress, find_progress_within_budget};

/// Waits for what the write of a change waits for. With `wait=false`, reports its progress at once.
#[utoipa::path(get, path = "/v1/changes/{revision}", tag = "changes", params(("revision" = u64, Path), WaitQuery),
    responses(ChangeResponses))]
pub async fn get_change(
    Extension(call): CallExtension,
    revision: std::result::Result<Path<Revision>, PathRejection>,
) -> Result<Response> {
    let Path(revision) = revision.map_err(ApiError::invalid)?;
    let check_revision = |state: &State| {
        if revision == Revision::ZERO || revision > state.revision {
            Err(ApiError::not_found(format!("revision {revision} does not exist")))
        } else if revision < state.get_history_start() {
            let detail =
                format!("revision {revision} precedes a restore, which may have discarded it; read the policy or VM");
            Err(ApiError::new(StatusCode::GONE, "history-replaced", detail))
        } else {
            Ok(state.is_in_stride(revision) || state.is_skipped(revision))
        }
    };
    // A deposed leader knows neither a later revert nor the token's revocation, so a success needs the barrier too.
    let is_skipped = call.read_state(check_revision).await?;
    // A tenant cannot place a VM.
    let placement = call.read_local_state(|state| Ok(state.find_placement_write(revision)))?;
    let placement = placement.filter(|_| call.caller.get_tenant().is_none());
    if is_skipped {
        if let Some(write) = placement {
            wait_for_skipped_placement(&call, revision, write).await?;
        }
        let detail = format!(
            "no write has revision {revision}, or a recovery of the store may have lost it; read the policy or VM"
        );
        return Err(ApiError::new(StatusCode::GONE, "history-replaced", detail));
    }
    if let Some(write) = placement {
        return get_placement_change(&call, revision, write).await;
    }
    let confirm_change = async || {
        super::fleet_policies::check_not_reverted(&call, revision).await?;
        if call.caller.get_tenant().is_none()
            && call.find_placement_outcome(revision)? == Some(PlacementOutcome::Unknown)
        {
            let detail = format!(
                "no host is awaited for revision {revision}, but it is too old to tell whether it was a superseded placement"
            );
            return Err(describe_unknown_outcome(detail).with_change(Change::new(revision.0, ChangeState::Committed)));
        }
        Ok(encode_change(&Change::new(revision.0, ChangeState::Enforced)))
    };
    if call.parameters.should_wait && call.wait_for(Condition::Acknowledged(revision)).await? == Some(true) {
        return confirm_change().await;
    }
    let progress = if call.parameters.should_wait || call.caller.get_tenant().is_some() {
        find_progress_within_budget(&call.api, revision)
    } else {
        find_progress(&call.api.store, revision)
    };
    let Some(mut change) = progress? else { return confirm_change().await };
    if let Some(tenant) = call.caller.get_tenant()
        && !is_change_of_tenant(&call, &change, tenant).await?
    {
        change = Change { blocked_zones: change.blocked_zones, ..Change::new(revision.0, ChangeState::Committed) };
    }
    if call.parameters.should_wait { Err(describe_timeout(change)) } else { Ok(encode_change(&change)) }
}

/// Only a recovery without confirmed strides, as by release 0.3, leaves a placement in a skipped range.
///
/// Returns once the host of `write` is ready, or its epoch is revoked. After a 410 the caller reads the VM and waits for its
/// `version`, which covers no placement. The state is unknown until then, because a lost write may have had `revision` too.
async fn wait_for_skipped_placement(call: &Call, revision: Revision, write: PlacementWrite) -> Result<()> {
    if call.is_placement_confirmed(revision, &write)? {
        return Ok(());
    }
    let detail = format!(
        "a recovery of the store may have lost revision {revision}; a write with that revision has survived, and the \
         host of epoch {} of VM {} is not yet ready",
        write.epoch, write.vm
    );
    let result = match call.parameters.should_wait {
        true => call.wait_for(write.into()).await?,
        false => call.api.store.read_leader(|leader, state, _| leader.evaluate_vm_condition(state, &write.into()))?,
    };
    result.map(drop).ok_or_else(|| ApiError::timeout(detail).with_unknown_state())
}

/// Answers as the write itself does: a staging waits for its target, and the others also for the gate.
async fn get_placement_change(call: &Call, revision: Revision, write: PlacementWrite) -> Result<Response> {
    let epoch = write.epoch;
    if call.parameters.should_wait {
        let completion = if write.is_staging { Completion::Staged(write.vm) } else { Completion::Open(write.vm) };
        return call.await_completion(Outcome { revision, epoch: Some(epoch) }, completion).await;
    }
    let condition = write.clone().into();
    let is_met = match call.api.store.read_leader(|leader, state, _| leader.evaluate_vm_condition(state, &condition))? {
        Some(false) => {
            let change = Change { epoch: Some(epoch.0), ..Change::new(revision.0, ChangeState::Committed) };
            call.check_revoked_placement(revision, &write).map_err(|error| error.with_change(change))?;
            true
        }
        result => result.is_some() || call.is_placement_confirmed(revision, &write)?,
    };
    let state = if is_met { ChangeState::Enforced } else { ChangeState::Committed };
    let change = find_progress(&call.api.store, revision)?.unwrap_or(Change::new(revision.0, state));
    Ok(encode_change(&Change { epoch: Some(epoch.0), ..change }))
}

/// Returns whether the change is known to have written one of the tenant's VMs, policies or address sets.
async fn is_change_of_tenant(call: &Call, change: &Change, tenant: &Id) -> Result<bool> {
    let revision = change.revision;
    let (tables, vms) = call.read_local_state(|state| {
        let host = change.awaited_hosts.first().and_then(|id| state.find_host(id.as_str()));
        Ok((Tables::clone(state), host.map(|host| state.get_host_vms(host).clone()).unwrap_or_default()))
    })?;
    let tenant = tenant.clone();
    call.run_blocking(move || {
        let mut vms = vms.iter().map(|id| &tables.vms[id]);
        Ok(vms.any(|vm| vm.spec.tenant == tenant && vm.spec_version == Revision(revision))
            || has_version::<RuleSet>(&tables, &tenant, Revision(revision))
            || has_version::<AddressSet>(&tables, &tenant, Revision(revision)))
    })
    .await
}

/// Lists the changes that await acknowledgement, oldest first.
#[utoipa::path(get, path = "/v1/changes", tag = "changes", params(PageQuery),
    responses((status = 200, description = "One page.", body = Page<Change>)))]
pub async fn list_changes(Extension(call): CallExtension) -> Result<Response> {
    call.caller.require_operator_or_orchestrator()?;
    let paging = Paging::parse(call.get_query())?;
    let after: Revision = match paging.after.as_str() {
        "" => Revision::ZERO,
        text => {
            text.parse().map(Revision).map_err(|_| ApiError::invalid(format!("after {text:.80?}: use a revision")))?
        }
    };
    call.read_state(|_| Ok(())).await?;
    let store = call.api.store.clone();
    call.run_blocking(move || {
        let Page { items: revisions, next } = store.read_leader(|leader, state, _| {
            paging
                .collect_page(state.list_waiting_revisions(leader.list_pending_revisions(), after), Revision::to_string)
        })?;
        let changes = revisions.into_iter().filter_map(|revision| find_progress(&store, revision).transpose());
        Ok(encode_json(&Page { items: changes.collect::<Result<_>>()?, next }))
    })
    .await
}
