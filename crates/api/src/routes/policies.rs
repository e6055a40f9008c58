//! Policies and their history.

use axum::Extension;
use axum::response::Response;
use epochwall_client::types::{
    Page, PageQuery, Policy, PolicyFilter, PolicyHistory, PolicyPatch, PolicyQuery, PolicyRules, PolicySummary,
    PolicyVersion, Rollback,
};
use epochwall_policy::{Id, RulePatch, RuleSet};
use epochwall_protocol::Revision;
use epochwall_state::{PolicyWrite, Resource, State, Tables, Versioned};

use super::collections::{list_records, list_versions, read_version};
use crate::call::{Call, CallExtension, encode_json};
use crate::error::Result;
use crate::openapi::ChangeResponses;
use crate::parameters::{DeletionQuery, ExpectedVersion, HistoryQuery, PathId, WaitQuery};
use crate::responses::encode_with_items;
use crate::source_revisions::SourceFields;
use crate::write::Completion;

/// Creates a policy or replaces its rules.
#[utoipa::path(put, path = "/v1/policies/{id}", tag = "policies", params(PathId, WaitQuery, HistoryQuery, ExpectedVersion),
    request_body = PolicyRules, responses(ChangeResponses))]
pub async fn put_policy(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_policy_access(&id)?;
    let PolicyRules { rules, source_revision } = call.parse_body().await?;
    call.set_source_revisions([(Resource::Policy(id.clone()), SourceFields::Whole(source_revision))])?;
    write_policy(&call, &id, PolicyWrite::Put(rules)).await
}

/// Removes and then adds rules, atomically.
#[utoipa::path(patch, path = "/v1/policies/{id}", tag = "policies", params(PathId, WaitQuery, HistoryQuery, ExpectedVersion),
    request_body = PolicyPatch, responses(ChangeResponses))]
pub async fn patch_policy(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_policy_access(&id)?;
    let PolicyPatch { add, remove, source_revision: value, base_source_revision: base } = call.parse_body().await?;
    call.set_source_revisions([(Resource::Policy(id.clone()), SourceFields::Patch { value, base })])?;
    write_policy(&call, &id, PolicyWrite::Patch(RulePatch { add, remove })).await
}

/// Deletes a policy that no VM uses and no other policy names as a group.
#[utoipa::path(
    delete,
    path = "/v1/policies/{id}",
    tag = "policies",
    params(PathId, WaitQuery, HistoryQuery, DeletionQuery, ExpectedVersion),
    responses(ChangeResponses)
)]
pub async fn delete_policy(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_policy_access(&id)?;
    call.write_deletion(Resource::Policy(id)).await
}

/// Restores the rules of an earlier version as a new version.
#[utoipa::path(post, path = "/v1/policies/{id}/rollback", tag = "policies", params(PathId, WaitQuery, ExpectedVersion),
    request_body = Rollback, responses(ChangeResponses))]
pub async fn roll_back_policy(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_policy_access(&id)?;
    let Rollback { version } = call.parse_body().await?;
    write_policy(&call, &id, PolicyWrite::Rollback(Revision(version))).await
}

async fn write_policy(call: &Call, id: &Id, write: PolicyWrite) -> Result<Response> {
    call.await_completion(call.commit_write(id, write, None).await?, Completion::Acknowledged).await
}

/// Returns a policy with its rules.
#[utoipa::path(get, path = "/v1/policies/{id}", tag = "policies", params(PathId, PolicyQuery),
    responses((status = 200, description = "The policy.", body = Policy)))]
pub async fn get_policy(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_policy_access(&id)?;
    let count_users = |state: &State| {
        let scoped_tables = state.fleet.get_scope(&id).map(|_| Tables::clone(state));
        let source = (state.get_policy_version(&id), state.get_source_revision(&Resource::Policy(id.clone())));
        (count_affected_vms(state, &id), state.list_policy_hosts(id.as_str()).count(), scoped_tables, source)
    };
    let (version, rules, (mut vm_count, host_count, scoped_tables, (current_version, source_revision))) =
        read_version(&call, &id, |state| Ok(count_users(state))).await?;
    if let Some(tables) = scoped_tables {
        let id = id.clone();
        vm_count = call.run_blocking(move || Ok(tables.count_scoped_vms(&id))).await?.unwrap_or(vm_count);
    }
    encode_with_items(call, version.0, rules, move |rules| Policy {
        id,
        version: version.0,
        vm_count,
        host_count,
        source_revision: source_revision.filter(|_| version == current_version),
        rules,
    })
    .await
}

/// Lists the retained versions of a policy, with author and time.
#[utoipa::path(get, path = "/v1/policies/{id}/history", tag = "policies", params(PathId),
    responses((status = 200, description = "The history.", body = PolicyHistory)))]
pub async fn get_policy_history(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    let (rows, rollback_versions) = list_versions::<RuleSet>(&call, &id).await?;
    let versions = rows.into_iter().map(|row| PolicyVersion {
        version: row.version.0,
        author: row.author,
        unix_time_ms: row.unix_time_ms,
        rule_count: row.item_count,
        added_rule_count: row.added_count,
        removed_rule_count: row.removed_count,
    });
    Ok(encode_json(&PolicyHistory {
        versions: versions.collect(),
        rollback_versions: rollback_versions.map(|versions| versions.into_iter().map(u64::from).collect()),
    }))
}

/// Lists policies in id order, without their rules.
#[utoipa::path(get, path = "/v1/policies", tag = "policies", params(PolicyFilter, PageQuery),
    responses((status = 200, description = "One page.", body = Page<PolicySummary>)))]
pub async fn list_policies(Extension(call): CallExtension) -> Result<Response> {
    let summarize = |tables: &Tables, id: Id, policy: &Versioned<RuleSet>, vm_count| PolicySummary {
        source_revision: tables.get_source_revision(&Resource::Policy(id.clone())),
        id,
        version: policy.get_version().0,
        rule_count: policy.content.len(),
        vm_count,
    };
    list_records(&call, None, Tables::count_scoped_vms, count_affected_vms, summarize).await
}

fn count_affected_vms(state: &State, policy: &Id) -> usize {
    if state.fleet.policies.contains(policy) { state.count_vms() } else { state.count_policy_vms(policy.as_str()) }
}
