//! The policies that VMs try first.

use std::collections::BTreeMap;

use axum::Extension;
use axum::http::StatusCode;
use axum::response::Response;
use epochwall_client::types::{
    Change, ChangeState, FleetConfirmation, FleetPolicies, FleetPolicyCounts, FleetPolicyList, FleetPreview,
    FleetScope, PendingRevert, Percent, REVERT_AFTER_MS, RevertQuery,
};
use epochwall_policy::Id;
use epochwall_protocol::Revision;
use epochwall_protocol::messages::{self, Scope};
use epochwall_state::command::Command;
use epochwall_state::{FleetWrite, Tables};
use epochwall_store_core::leader::Condition;
use tokio::time::timeout_at;

use crate::access::check_tenant_id;
use crate::call::{Call, CallExtension, encode_json, encode_versioned_json};
use crate::error::{ApiError, Result};
use crate::jobs::Cancellation;
use crate::openapi::ChangeResponses;
use crate::parameters::{ExpectedVersion, WaitQuery};
use crate::write::Completion;

/// Replaces the policies that present and future VMs try first.
#[utoipa::path(put, path = "/v1/fleet-policies", tag = "policies", params(WaitQuery, RevertQuery, ExpectedVersion),
    request_body = FleetPolicyList, responses(ChangeResponses))]
pub async fn put_fleet_policies(Extension(call): CallExtension) -> Result<Response> {
    call.caller.require_operator()?;
    let revert_after_ms = call.parameters.revert_after_ms;
    if let Some(timeout_ms) = revert_after_ms.filter(|timeout_ms| !REVERT_AFTER_MS.contains(timeout_ms)) {
        let (minimum, maximum) = REVERT_AFTER_MS.into_inner();
        return Err(ApiError::invalid(format!("revert_after_ms {timeout_ms}: use {minimum} to {maximum}")));
    }
    let write = FleetWrite { revert_after_ms, ..parse_list(&call).await? };
    if write.scopes.as_ref().is_some_and(|scopes| !scopes.is_empty()) {
        let requirement = timeout_at(call.deadline, call.require_level_4("the request has scopes")).await;
        requirement.map_err(|_| ApiError::no_leader())??;
    }
    let command = match write {
        FleetWrite { policies, scopes: None, revert_after_ms: None } => Command::SetFleetPolicies { policies },
        write => Command::WriteFleetPolicies(Box::new(write)),
    };
    let outcome = call.commit(command).await?;
    let response = call.await_completion(outcome, Completion::Acknowledged).await;
    // A repeat has the stored outcome of its first attempt, and a wait can outlast the timer.
    check_not_reverted(&call, outcome.revision).await?;
    if revert_after_ms.is_some() {
        check_revert_running(&call, outcome.revision)?;
    }
    response
}

/// A recovery may have suspended the revert since the write at `revision`, and below feature level 5 no write resumes it.
fn check_revert_running(call: &Call, revision: Revision) -> Result<()> {
    let is_suspended = |state: &Tables| {
        let pending = state.fleet_rollout.pending_revert.as_ref();
        state.fleet.version <= revision && pending.is_some_and(|pending| pending.timeout_ms.is_none())
    };
    if !call.read_local_state(|state| Ok(is_suspended(state)))? {
        return Ok(());
    }
    let detail = "the list is in force, but a restore or a recovery has suspended its revert; confirm it, or set the \
                  previous list";
    let change = Change::new(revision.0, ChangeState::Committed);
    Err(ApiError::new(StatusCode::CONFLICT, "conflict", detail).with_change(change))
}

/// Refuses to report the write at `revision` as enforced if it is a list of fleet policies that has been reverted.
pub async fn check_not_reverted(call: &Call, revision: Revision) -> Result<()> {
    if !call.read_local_state(|state| Ok(state.fleet_rollout.is_reverted(revision)))? {
        return Ok(());
    }
    let detail =
        format!("the fleet policies of revision {revision} were not confirmed in time, and have been reverted");
    let change = Change::new(revision.0, ChangeState::Committed);
    wait_for_current_list(call).await.map_err(|error| error.with_change(change.clone()))?;
    Err(ApiError::new(StatusCode::CONFLICT, "superseded", detail).with_change(change))
}

/// A caller takes 409 `superseded` as proof that no host applies its list any more, even with `wait=false`.
async fn wait_for_current_list(call: &Call) -> Result<()> {
    let version = call.read_local_state(|state| Ok(state.fleet.version))?;
    match call.wait_for(Condition::Acknowledged(version)).await? {
        Some(true) => Ok(()),
        _ => Err(ApiError::timeout(format!(
            "version {version} has replaced this list of fleet policies, and is committed but not yet enforced"
        ))),
    }
}

/// Keeps a list that was written with `revert_after_ms`. The answer is 409 if it has been reverted or replaced.
#[utoipa::path(post, path = "/v1/fleet-policies/confirm", tag = "policies", params(WaitQuery),
    request_body = FleetConfirmation, responses(ChangeResponses))]
pub async fn confirm_fleet_policies(Extension(call): CallExtension) -> Result<Response> {
    call.caller.require_operator()?;
    let FleetConfirmation { revision } = call.parse_body().await?;
    let result = call.commit(Command::ConfirmFleetPolicies { version: Revision(revision) }).await;
    if result.as_ref().is_err_and(|error| error.0.get_code() == "superseded") {
        wait_for_current_list(&call).await?;
    }
    call.await_completion(result?, Completion::Acknowledged).await
}

/// Counts the VMs that a write of this list would affect. It changes nothing.
#[utoipa::path(post, path = "/v1/fleet-policies/preview", tag = "policies", request_body = FleetPolicyList,
    responses((status = 200, description = "The counts.", body = FleetPreview)))]
pub async fn preview_fleet_policies(Extension(call): CallExtension) -> Result<Response> {
    call.caller.require_operator()?;
    let (write, tables) = (parse_list(&call).await?, call.read_tables().await?);
    call.run_cancellable_job(move |cancellation| {
        Ok(encode_json(&count_affected_vms(&tables, &tables.resolve_fleet_write(write)?, cancellation)?))
    })
    .await
}

fn count_affected_vms(
    tables: &Tables,
    list: &messages::FleetPolicies,
    cancellation: &Cancellation,
) -> Result<FleetPreview> {
    let removed_ids = tables.fleet.policies.iter().filter(|id| !list.policies.contains(id));
    let create_counts =
        |id: &Id| FleetPolicyCounts { id: id.clone(), vm_count: 0, added_vm_count: 0, removed_vm_count: 0 };
    let mut policies = Vec::from_iter(list.policies.iter().chain(removed_ids).map(create_counts));
    let (mut vm_count, mut affected_vm_count, mut old_ids, mut new_ids) = (0, 0, Vec::new(), Vec::new());
    for (id, vm) in tables.vms.iter().filter(|(_, vm)| !vm.is_deleted) {
        cancellation.require_active_request()?;
        for (ids, list) in [(&mut old_ids, &tables.fleet), (&mut new_ids, list)] {
            ids.clear();
            ids.extend(list.list_vm_policies(id, &vm.spec.tenant));
        }
        vm_count += 1;
        affected_vm_count += usize::from(old_ids != new_ids);
        for counts in &mut policies {
            let [is_old, is_new] = [&old_ids, &new_ids].map(|ids| ids.contains(&&counts.id));
            counts.vm_count += usize::from(is_new);
            counts.added_vm_count += usize::from(is_new && !is_old);
            counts.removed_vm_count += usize::from(is_old && !is_new);
        }
    }
    Ok(FleetPreview { version: list.version.0, salt: tables.get_scope_salt(), vm_count, affected_vm_count, policies })
}

/// Returns the fleet policies in evaluation order.
#[utoipa::path(get, path = "/v1/fleet-policies", tag = "policies",
    responses((status = 200, description = "The fleet policies.", body = FleetPolicies)))]
pub async fn get_fleet_policies(Extension(call): CallExtension) -> Result<Response> {
    call.caller.require_operator()?;
    let tables = call.read_tables().await?;
    let pending_revert = tables.fleet_rollout.pending_revert.as_ref().map(|pending| PendingRevert {
        policies: pending.previous.policies.clone(),
        scopes: describe_scopes(&pending.previous),
        revert_after_ms: pending.timeout_ms,
    });
    let (policies, scopes, version) =
        (tables.fleet.policies.clone(), describe_scopes(&tables.fleet), tables.fleet.version.0);
    Ok(encode_versioned_json(&FleetPolicies { policies, scopes, version, pending_revert }, version))
}

async fn parse_list(call: &Call) -> Result<FleetWrite> {
    let FleetPolicyList { policies, scopes } = call.parse_body().await?;
    for scope in scopes.iter().flat_map(BTreeMap::values) {
        if let FleetScope::Tenants(tenants) = scope {
            tenants.iter().try_for_each(check_tenant_id)?;
        }
    }
    let convert_scope = |(policy, scope)| match scope {
        FleetScope::Tenants(tenants) => (policy, Scope::Tenants(tenants.into_iter().collect())),
        FleetScope::Percent(Percent(basis_points)) => (policy, Scope::Fraction { basis_points }),
    };
    let scopes = scopes.map(|scopes| scopes.into_iter().map(convert_scope).collect());
    Ok(FleetWrite { policies, scopes, revert_after_ms: None })
}

fn describe_scopes(list: &messages::FleetPolicies) -> BTreeMap<Id, FleetScope> {
    let describe_scope = |scope: &Scope| match scope {
        Scope::Tenants(tenants) => FleetScope::Tenants(tenants.iter().cloned().collect()),
        &Scope::Fraction { basis_points } => FleetScope::Percent(Percent(basis_points)),
    };
    list.list_scopes().map(|(policy, scope)| (policy.clone(), describe_scope(scope))).collect()
}
