//! Policies and their history.

use std::sync::Arc;

use axum::Extension;
use axum::response::Response;
use epochwall_client::types::{
    Page, PageQuery, Policy, PolicyFilter, PolicyHistory, PolicyPatch, PolicyQuery, PolicyRules, PolicySummary,
    PolicyVersion, Rollback,
};
use epochwall_policy::{Id, RulePatch};
use epochwall_protocol::Revision;
use epochwall_protocol::command::{Command, Refusal};
use epochwall_protocol::state::{self, HISTORY_LIMIT, PolicyWrite, State, Tables};

use super::ROWS_PER_LOCK;
use crate::call::{Call, CallExtension, encode_json};
use crate::error::Result;
use crate::openapi::ChangeResponses;
use crate::parameters::{ExpectedVersion, Paging, PathId, WaitQuery, parse_query};
use crate::responses::encode_policy;
use crate::write::Completion;

/// Creates a policy or replaces its rules.
#[utoipa::path(put, path = "/v1/policies/{id}", tag = "policies", params(PathId, WaitQuery, ExpectedVersion),
    request_body = PolicyRules, responses(ChangeResponses))]
pub async fn put_policy(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_policy_access(&id)?;
    let PolicyRules { rules } = call.parse_body().await?;
    write_policy(&call, &id, PolicyWrite::Put(rules)).await
}

/// Removes and then adds rules, atomically.
#[utoipa::path(patch, path = "/v1/policies/{id}", tag = "policies", params(PathId, WaitQuery, ExpectedVersion),
    request_body = PolicyPatch, responses(ChangeResponses))]
pub async fn patch_policy(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_policy_access(&id)?;
    let PolicyPatch { add, remove } = call.parse_body().await?;
    write_policy(&call, &id, PolicyWrite::Patch(RulePatch { add, remove })).await
}

/// Deletes a policy that no VM uses.
#[utoipa::path(
    delete,
    path = "/v1/policies/{id}",
    tag = "policies",
    params(PathId, WaitQuery, ExpectedVersion),
    responses(ChangeResponses)
)]
pub async fn delete_policy(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_policy_access(&id)?;
    call.write_deletion(Command::DeletePolicy { id: id.clone() }, |state| find_deletion(state, &id)).await
}

/// Returns a change that waits for every unacknowledged detachment of the deleted policy `id`, as its deletion does.
fn find_deletion(state: &State, id: &Id) -> Option<Revision> {
    let detachments = state.list_detachments(&state::DependencyId::Policy(id.clone()));
    let last_detachment = *detachments.last().filter(|_| !state.policies.contains_key(id))?;
    if detachments.len() == 1 {
        return Some(last_detachment);
    }
    let mut changes = state.unacknowledged.range(last_detachment..);
    let covers_detachments = |change: &state::Change| {
        detachments.iter().all(|detachment| change.prerequisites.binary_search(detachment).is_ok())
    };
    changes.find(|(_, change)| change.holders.is_empty() && covers_detachments(change)).map(|(&revision, _)| revision)
}

/// Restores the rules of an earlier version as a new version.
#[utoipa::path(post, path = "/v1/policies/{id}/rollback", tag = "policies", params(PathId, WaitQuery, ExpectedVersion),
    request_body = Rollback, responses(ChangeResponses))]
pub async fn roll_back_policy(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_policy_access(&id)?;
    let Rollback { version } = call.parse_body().await?;
    write_policy(&call, &id, PolicyWrite::Rollback(version)).await
}

async fn write_policy(call: &Call, id: &Id, write: PolicyWrite) -> Result<Response> {
    call.await_completion(call.commit_write(id, write).await?, Completion::Acknowledged).await
}

/// Returns a policy with its rules.
#[utoipa::path(get, path = "/v1/policies/{id}", tag = "policies", params(PathId, PolicyQuery),
    responses((status = 200, description = "The policy.", body = Policy)))]
pub async fn get_policy(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_policy_access(&id)?;
    let query: PolicyQuery = parse_query(call.get_query())?;
    let (policy, vm_count, host_count) = call
        .read_state(|state| {
            Ok((
                find_policy(state, &id)?,
                state.count_policy_vms(id.as_str()),
                state.list_policy_hosts(id.as_str()).count(),
            ))
        })
        .await?;
    let version = query.version.unwrap_or(policy.get_version());
    let rules = if version == policy.get_version() {
        policy.content.clone()
    } else {
        let id = id.clone();
        call.run_blocking(move || Ok(policy.reconstruct(&id, version)?)).await?
    };
    encode_policy(call, Policy { id, version, vm_count, host_count, rules }).await
}

/// Lists the retained versions of a policy, with author and time.
#[utoipa::path(get, path = "/v1/policies/{id}/history", tag = "policies", params(PathId),
    responses((status = 200, description = "The history.", body = PolicyHistory)))]
pub async fn get_policy_history(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_policy_access(&id)?;
    let policy = call.read_state(|state| find_policy(state, &id)).await?;
    let mut rule_count = policy.content.len();
    let mut versions = Vec::new();
    for entry in policy.history.iter().rev() {
        let delta = entry.edit.as_ref().map(|edit| &edit.delta);
        let (added_rule_count, removed_rule_count) =
            delta.map_or((rule_count, 0), |delta| (delta.added.len(), delta.removed.len()));
        versions.push(PolicyVersion {
            version: entry.version,
            author: entry.author.as_ref().map(|author| author.name.clone()),
            unix_time_ms: entry.author.as_ref().map(|author| author.unix_time_ms),
            rule_count,
            added_rule_count,
            removed_rule_count,
        });
        rule_count = rule_count + removed_rule_count - added_rule_count;
    }
    // The oldest edit still leads back to its base, whose own edit and author are no longer retained.
    if let Some(edit) = policy.history[0].edit.as_ref().filter(|_| versions.len() < HISTORY_LIMIT) {
        versions.push(PolicyVersion {
            version: edit.base,
            author: None,
            unix_time_ms: None,
            rule_count,
            added_rule_count: rule_count,
            removed_rule_count: 0,
        });
    }
    Ok(encode_json(&PolicyHistory { versions }))
}

/// Lists policies in id order, without their rules.
#[utoipa::path(get, path = "/v1/policies", tag = "policies", params(PolicyFilter, PageQuery),
    responses((status = 200, description = "One page.", body = Page<PolicySummary>)))]
pub async fn list_policies(Extension(call): CallExtension) -> Result<Response> {
    call.caller.require_operator_or_tenant()?;
    let PolicyFilter { tenant } = parse_query(call.get_query())?;
    tenant.iter().try_for_each(|tenant| call.caller.require_tenant_access(tenant))?;
    let prefix = tenant.as_ref().or(call.caller.get_tenant()).map_or_else(String::new, |tenant| format!("{tenant}."));
    let paging = Paging::parse(call.get_query())?;
    let tables = call.read_tables().await?;
    let collect_page = move || {
        let policies = list_policies_by_prefix(&tables, &prefix, &paging.after).map(|(id, policy)| PolicySummary {
            id: id.clone(),
            version: policy.get_version(),
            rule_count: policy.content.len(),
            vm_count: 0,
        });
        Ok(paging.collect_page(policies, |policy| policy.id.to_string()))
    };
    let mut page = call.run_blocking(collect_page).await?;
    // A tenant's job may have a low priority, so it must not take the apply lock.
    for policies in page.items.chunks_mut(ROWS_PER_LOCK) {
        call.api.store.read_state(|state| {
            policies.iter_mut().for_each(|policy| policy.vm_count = state.count_policy_vms(policy.id.as_str()));
        });
        tokio::task::yield_now().await;
    }
    call.run_blocking(move || Ok(encode_json(&page))).await
}

/// Returns the policies whose id starts with `prefix` and is greater than `after`.
pub fn list_policies_by_prefix<'a>(
    tables: &'a Tables,
    prefix: &'a str,
    after: &'a str,
) -> impl Iterator<Item = (&'a Id, &'a Arc<state::Policy>)> {
    use std::ops::Bound::{Excluded, Included, Unbounded};
    let start = if after < prefix { Included(prefix) } else { Excluded(after) };
    tables.policies.range::<_, str>((start, Unbounded)).take_while(move |(id, _)| id.as_str().starts_with(prefix))
}

fn find_policy(tables: &Tables, id: &Id) -> Result<Arc<state::Policy>> {
    Ok(tables.policies.get(id).cloned().ok_or_else(|| Refusal::PolicyNotFound(id.clone()))?)
}
