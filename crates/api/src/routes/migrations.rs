//! Placement and live migration.

use axum::Extension;
use axum::response::Response;
use epochwall_client::types::{MigrationTarget, Placement, StagedEpoch};
use epochwall_policy::Id;
use epochwall_protocol::command::Command;
use epochwall_protocol::state::Decision;

use crate::call::{Call, CallExtension};
use crate::error::Result;
use crate::openapi::ChangeResponses;
use crate::parameters::{ExpectedVersion, PathId, WaitQuery};
use crate::write::Completion;

/// Places a VM for the first time, moves it cold, or recovers it from a dead host. Returns when its gate is open.
#[utoipa::path(post, path = "/v1/vms/{id}/place", tag = "vms", params(PathId, WaitQuery, ExpectedVersion),
    request_body = Placement, responses(ChangeResponses))]
pub async fn place_vm(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_operator()?;
    let Placement { host, expected_epoch } = call.parse_body().await?;
    let command = Command::PlaceVm { id: id.clone(), host, expected_epoch: expected_epoch.unwrap_or(0) };
    call.write(command, Completion::Open(id)).await
}

/// Stages a VM's rules on the target. Returns the new epoch when the target is ready for the cutover.
#[utoipa::path(post, path = "/v1/vms/{id}/migration", tag = "vms", params(PathId, WaitQuery, ExpectedVersion),
    request_body = MigrationTarget, responses(ChangeResponses))]
pub async fn prepare_migration(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_operator_or_orchestrator()?;
    let MigrationTarget { target } = call.parse_body().await?;
    call.write(Command::PrepareMigration { id: id.clone(), target }, Completion::Staged(id)).await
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
