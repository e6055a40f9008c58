//! Placement and live migration.

use std::time::Duration;

use axum::Extension;
use axum::http::StatusCode;
use axum::response::Response;
use epochwall_client::types::{
    Change, ChangeState, MigrationAbort, MigrationTarget, Placement, StagedEpoch, Unplacement, VmTraffic,
};
use epochwall_policy::Id;
use epochwall_protocol::feature_level::LEVEL_5;
use epochwall_protocol::messages::{GrantState, HostQuery};
use epochwall_protocol::{Epoch, Revision};
use epochwall_state::command::{Command, Outcome};
use epochwall_state::{Decision, State};
use epochwall_store_core::leader::Condition;
use futures_util::future::join_all;
use tokio::time::{Instant, sleep, timeout_at};

use crate::call::{Call, CallExtension};
use crate::cutover_attempts::repeat_cutover;
use crate::error::{ApiError, Result};
use crate::openapi::ChangeResponses;
use crate::parameters::{ExpectedVersion, PathId, WaitQuery};
use crate::placement_waits::describe_superseded_epoch;
use crate::write::{Completion, describe_timeout, describe_unmet_condition};

const TARGET_POLL_INTERVAL: Duration = Duration::from_millis(2);
const COPY_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long an abort waits for a host that may be dead.
const COPY_QUERY_TIMEOUT: Duration = Duration::from_secs(2);

/// Places a VM for the first time, moves it cold, or recovers it from a dead host. Returns when its gate is open.
/// Refused while the VM has an undecided migration.
#[utoipa::path(post, path = "/v1/vms/{id}/place", tag = "vms", params(PathId, WaitQuery, ExpectedVersion),
    request_body = Placement, responses(ChangeResponses))]
pub async fn place_vm(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_operator_or_orchestrator()?;
    let Placement { host, expected_epoch } = call.parse_body().await?;
    let command = Command::PlaceVm { id: id.clone(), host, expected_epoch: Epoch(expected_epoch.unwrap_or(0)) };
    call.write(command, Completion::Open(id)).await
}

/// Leaves a VM without a host. Returns when no host forwards for it, with the epoch that its next placement must expect.
/// Refused while the VM has an undecided migration.
#[utoipa::path(post, path = "/v1/vms/{id}/unplace", tag = "vms", params(PathId, WaitQuery, ExpectedVersion),
    request_body = Unplacement, responses(ChangeResponses))]
pub async fn unplace_vm(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_operator_or_orchestrator()?;
    let Unplacement { expected_epoch } = call.parse_body().await?;
    call.write(Command::UnplaceVm { id, expected_epoch: Epoch(expected_epoch) }, Completion::Acknowledged).await
}

/// Stages a VM's rules on the target. Returns the new epoch when the target has them and the connection table.
#[utoipa::path(post, path = "/v1/vms/{id}/migration", tag = "vms", params(PathId, WaitQuery, ExpectedVersion),
    request_body = MigrationTarget, responses(ChangeResponses))]
pub async fn prepare_migration(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_operator_or_orchestrator()?;
    let MigrationTarget { target, expected_epoch } = call.parse_body().await?;
    let command =
        call.read_local_state(|state| Ok(build_preparation(state, &id, &target, expected_epoch.map(Epoch))))?;
    let result = call.write(command, Completion::Staged(id.clone())).await;
    result.map_err(|error| explain_staging_timeout(&call, &id, &target, error))
}

fn build_preparation(state: &State, id: &Id, target: &Id, expected_epoch: Option<Epoch>) -> Command {
    let (id, target) = (id.clone(), target.clone());
    let Some(expected_epoch) = expected_epoch else { return Command::PrepareMigration { id, target } };
    // A staging that has survived a recovery may never have been answered, and its caller waits for it this way.
    let is_recovered = expected_epoch < Epoch::from_revision(state.lineage.get_first_revision())
        && expected_epoch != Epoch(state.history);
    if is_recovered && state.find_open_staging(&id, &target, expected_epoch).is_some() {
        return Command::RepeatStaging { id, target, epoch: expected_epoch };
    }
    match state.get_vm(id.as_str()).and_then(|vm| vm.get_recovered_migration()) {
        Some(_) => Command::RestageMigration { id, target, expected_epoch },
        None => Command::PrepareMigrationAtEpoch { id, target, expected_epoch },
    }
}

/// Names the link between the two hosts, if that is what a timed-out staging waits for.
fn explain_staging_timeout(call: &Call, id: &Id, target: &Id, mut error: ApiError) -> ApiError {
    let Some(epoch) = error.0.epoch.filter(|_| error.0.status == StatusCode::GATEWAY_TIMEOUT) else { return error };
    let link = call.api.store.read_leader(|leader, replica, _| {
        let state = &replica.state;
        let source = state.get_host(leader.find_unconnected_source(state, id, Epoch(epoch))?).id.clone();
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
    call.caller.require_operator_or_orchestrator()?;
    let StagedEpoch { epoch } = call.parse_body().await?;
    finish_migration(&call, &id, commit_cutover(&call, &id, Epoch(epoch))).await
}

/// Leaves the gate on a forwarding source until the target has the VM's present rules. The source hands off at once
/// when it learns of the cutover, and a target with older rules could not open its gate during a store outage.
async fn commit_cutover(call: &Call, id: &Id, epoch: Epoch) -> Result<Outcome> {
    let attempt_cutover = || async {
        let read_version =
            |state: &State| Ok(state.get_vm(id.as_str()).map_or(Revision::ZERO, |vm| state.get_vm_version(id, vm)));
        let version = call.read_local_state(read_version)?;
        wait_for_target_version(call, id, epoch, version).await?;
        call.commit(Command::CutOverAtVersion { id: id.clone(), epoch, version }).await
    };
    repeat_cutover(attempt_cutover, |timeout| call.api.store.hold_writes(id, timeout)).await
}

async fn wait_for_target_version(call: &Call, id: &Id, epoch: Epoch, version: Revision) -> Result<()> {
    while let Some(cause) = call.api.store.read_leader(|leader, replica, now| {
        let target = &replica.get_host(leader.find_lagging_target(replica, id, (epoch, version), now)?).id;
        Some(format!("{target} has not confirmed version {version} of the rules of VM {id}"))
    })? {
        if Instant::now() + TARGET_POLL_INTERVAL >= call.deadline {
            let detail = format!("{cause}, so this request left the gate on the source; repeat the cutover, or abort");
            // Another attempt at this cutover may be on its way to the log.
            return Err(ApiError::timeout(detail).with_unknown_state());
        }
        sleep(TARGET_POLL_INTERVAL).await;
    }
    Ok(())
}

/// Cancels a migration. Returns when the VM's gate is open on the source, at a new epoch. A copy that a host has reported
/// is cancelled first, and the abort is refused if the guest arrives nevertheless.
#[utoipa::path(post, path = "/v1/vms/{id}/migration/abort", tag = "vms", params(PathId, WaitQuery, ExpectedVersion),
    request_body = MigrationAbort, responses(ChangeResponses))]
pub async fn abort_migration(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_operator_or_orchestrator()?;
    let MigrationAbort { epoch, unless_released, reverts_cutover } = call.parse_body().await?;
    if unless_released && reverts_cutover {
        let detail = "unless_released and reverts_cutover exclude each other, because a cutover releases the VM";
        return Err(ApiError::new(StatusCode::BAD_REQUEST, "invalid-request", detail));
    }
    if unless_released {
        check_source_forwards(&call, &id, Epoch(epoch)).await?;
    }
    if !reverts_cutover {
        wait_for_copy_end(&call, &id, Epoch(epoch)).await?;
    }
    // The source may have released the VM during that wait.
    if unless_released {
        check_source_forwards(&call, &id, Epoch(epoch)).await?;
    }
    let command = match reverts_cutover {
        true => Command::RevertMigration { id: id.clone(), epoch: Epoch(epoch) },
        false => Command::FinishMigration { id: id.clone(), epoch: Epoch(epoch), decision: Decision::Abort },
    };
    finish_migration(&call, &id, call.commit(command)).await
}

/// Asks the source itself, because its last report may be older than its release.
async fn check_source_forwards(call: &Call, id: &Id, epoch: Epoch) -> Result<()> {
    let find_source = |state: &State| {
        let vm = state.get_vm(id.as_str())?;
        let migration = vm.get_undecided_migration().filter(|migration| migration.epoch == epoch)?;
        // A source that has lost its session, or was recovered, may have released an earlier epoch.
        let grant = vm.get_open_migration().and(vm.find_grant(GrantState::Active));
        Some((state.hosts[migration.source as usize].clone(), grant.map(|grant| grant.epoch)))
    };
    let Some((source, source_epoch)) = call.read_state(|state| Ok(find_source(state))).await? else { return Ok(()) };
    let cause = match source_epoch.map(|epoch| HostQuery::Traffic { vm: id.clone(), epoch }) {
        None => "has lost its session since the staging",
        Some(query) => {
            match timeout_at(call.deadline, call.api.host_queries.query_host::<VmTraffic>(&source, &query)).await {
                Ok(Ok(Some(traffic))) if traffic.is_forwarding => return Ok(()),
                Ok(Ok(_)) => "has closed its gate",
                _ => "does not answer",
            }
        }
    };
    let detail = format!("VM {id} may run on its target, because its source {} {cause}", source.id);
    Err(ApiError::new(StatusCode::CONFLICT, "source-released", detail))
}

/// Asks both hosts to cancel their hypervisor's copy. Returns once they have decided the migration, or neither reports a copy
/// that can succeed. Each host knows of that copy, so one may be dead.
async fn wait_for_copy_end(call: &Call, id: &Id, epoch: Epoch) -> Result<()> {
    let find_hosts = |state: &State| {
        let vm = state.get_vm(id.as_str()).filter(|_| state.feature_level >= LEVEL_5)?;
        let migration = vm.get_undecided_migration().filter(|migration| migration.epoch == epoch)?;
        // An abort that the log will refuse cancels nothing.
        let expected_version = call.parameters.expected_version.as_ref();
        let is_expected = expected_version.is_none_or(|version| Revision(version.0) == state.get_vm_version(id, vm));
        is_expected.then(|| [migration.source, migration.target].map(|host| state.hosts[host as usize].clone()))
    };
    let Some(hosts) = call.read_state(|state| Ok(find_hosts(state))).await? else { return Ok(()) };
    let (query, mut has_copy) = (HostQuery::RequestAbort { vm: id.clone(), epoch }, [false; 2]);
    loop {
        let timeout = COPY_QUERY_TIMEOUT.min(call.deadline.saturating_duration_since(Instant::now()) / 2);
        let queries = hosts.iter().map(|host| call.api.host_queries.query_host_within::<bool>(host, &query, timeout));
        for (has_copy, answer) in has_copy.iter_mut().zip(join_all(queries).await) {
            *has_copy = answer.ok().flatten().unwrap_or(*has_copy);
        }
        let Some(index) = has_copy.iter().position(|&has_copy| has_copy) else { return Ok(()) };
        if Instant::now() + COPY_POLL_INTERVAL >= call.deadline {
            let detail = format!(
                "the hypervisor of {} can still move VM {id} to its target, or has moved it; it is asked to cancel the \
                 copy, and its outcome decides the migration; repeat the abort to keep waiting",
                hosts[index].id
            );
            return Err(ApiError::timeout(detail).with_unknown_state());
        }
        sleep(COPY_POLL_INTERVAL).await;
        let is_undecided = |state: &State| {
            let migration = state.get_vm(id.as_str()).and_then(|vm| vm.get_undecided_migration());
            Ok(migration.is_some_and(|migration| migration.epoch == epoch))
        };
        if !call.read_local_state(is_undecided)? {
            return Ok(());
        }
    }
}

/// `commit` commits the decision.
async fn finish_migration(call: &Call, id: &Id, commit: impl Future<Output = Result<Outcome>>) -> Result<Response> {
    let idempotency = call.compute_idempotency().await?;
    let (known_revision, is_repeat) = call.read_local_state(|state| {
        Ok((state.revision, idempotency.and_then(|key| state.find_repeated_result(key)).is_some()))
    })?;
    let outcome = commit.await?;
    if outcome.revision <= known_revision && !is_repeat {
        wait_for_present_gate(call, id, outcome).await?;
    }
    call.await_completion(outcome, Completion::Open(id.clone())).await
}

/// A new request for a decision that was already made is confirmed only if its gate is open now. With `wait=false`, it fails
/// only if that gate will never open.
async fn wait_for_present_gate(call: &Call, id: &Id, outcome: Outcome) -> Result<()> {
    let change =
        Change { epoch: outcome.epoch.map(u64::from), ..Change::new(outcome.revision.0, ChangeState::Committed) };
    let epoch = outcome.epoch.unwrap_or_default();
    let condition = Condition::Open { vm: id.clone(), epoch };
    let result = match call.parameters.should_wait {
        true => call.wait_for(condition.clone()).await,
        false => {
            let is_open =
                call.api.store.read_leader(|leader, state, _| leader.evaluate_vm_condition(state, &condition));
            is_open.map(|is_open| is_open.or(Some(true))).map_err(ApiError::from)
        }
    };
    let error = match result {
        Ok(Some(true)) => return Ok(()),
        Ok(Some(false)) => describe_superseded_epoch(format!("a later change revoked epoch {epoch}")),
        Ok(None) => return Err(describe_timeout(describe_unmet_condition(&call.api, &condition, change))),
        Err(error) => error,
    };
    Err(error.with_change(change))
}
