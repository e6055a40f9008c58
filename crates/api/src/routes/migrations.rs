//! Placement and live migration.

use axum::Extension;
use axum::http::StatusCode;
use axum::response::Response;
use epochwall_client::types::{MigrationTarget, Placement, StagedEpoch};
use epochwall_policy::Id;
use epochwall_protocol::command::Command;
use epochwall_protocol::state::Decision;

use crate::call::{Call, CallExtension};
use crate::error::{ApiError, Result};
use crate::openapi::ChangeResponses;
use crate::parameters::{ExpectedVersion, PathId, WaitQuery};
use crate::write::Completion;

/// Places a VM for the first time, moves it cold, or recovers it from a dead host. Returns when its gate is open.
#[utoipa::path(post, path = "/v1/vms/{id}/place", tag = "vms", params(PathId, WaitQuery, ExpectedVersion),
    request_body = Placement, responses(ChangeResponses))]
pub async fn place_vm(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_operator_or_orchestrator()?;
    let Placement { host, expected_epoch } = call.parse_body().await?;
    let command = Command::PlaceVm { id: id.clone(), host, expected_epoch: expected_epoch.unwrap_or(0) };
    call.write(command, Completion::Open(id)).await
}

/// Stages a VM's rules on the target. Returns the new epoch when the target has them and the connection table.
#[utoipa::path(post, path = "/v1/vms/{id}/migration", tag = "vms", params(PathId, WaitQuery, ExpectedVersion),
    request_body = MigrationTarget, responses(ChangeResponses))]
pub async fn prepare_migration(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_operator_or_orchestrator()?;
    let MigrationTarget { target } = call.parse_body().await?;
    let command = Command::PrepareMigration { id: id.clone(), target: target.clone() };
    let result = call.write(command, Completion::Staged(id.clone())).await;
    result.map_err(|error| explain_staging_timeout(&call, &id, &target, error))
}

/// Names the link between the two hosts, if that is what a timed-out staging waits for.
fn explain_staging_timeout(call: &Call, id: &Id, target: &Id, mut error: ApiError) -> ApiError {
    let Some(epoch) = error.0.epoch.filter(|_| error.0.status == StatusCode::GATEWAY_TIMEOUT) else { return error };
    let link = call.api.store.read_leader(|leader, replica, _| {
        let state = &replica.state;
        let source = state.get_host(leader.find_unconnected_source(state, id, epoch)?).id.clone();
        Some((source, state.get_host(state.find_host(target.as_str())?).handoff_address.clone()))
    });
    if let Ok(Some((source, address))) = link {
        error.0.detail = format!(
            "epoch {epoch} is staged, but {source} has not copied the connection table of VM {id} to {target} at \
             {address}, so a cutover would drop its connections; the log of {source} says why; fix that, or abort"
        );
        error.0.awaited_hosts = vec![source];
        error.0.awaited_host_count = Some(1);
    }
    error
}

/// Completes a migration. Returns when the VM's gate is open on the target.
#[utoipa::path(post, path = "/v1/vms/{id}/migration/cutover", tag = "vms", params(PathId, WaitQuery, ExpectedVersion),
    request_body = StagedEpoch, responses(ChangeResponses))]
pub async fn cut_over_migration(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    finish_migration(&call, id, Decision::Cutover).await
}

/// Cancels a migration. Returns when the VM's gate is open on the source, at a new epoch.
#[utoipa::path(post, path = "/v1/vms/{id}/migration/abort", tag = "vms", params(PathId, WaitQuery, ExpectedVersion),
    request_body = StagedEpoch, responses(ChangeResponses))]
pub async fn abort_migration(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    finish_migration(&call, id, Decision::Abort).await
}

async fn finish_migration(call: &Call, id: Id, decision: Decision) -> Result<Response> {
    call.caller.require_operator_or_orchestrator()?;
    let StagedEpoch { epoch } = call.parse_body().await?;
    call.write(Command::FinishMigration { id: id.clone(), epoch, decision }, Completion::Open(id)).await
}
