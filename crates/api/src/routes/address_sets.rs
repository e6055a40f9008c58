//! Address sets and their history.

use axum::Extension;
use axum::response::Response;
use epochwall_client::types::{
    AddressSetHistory, AddressSetMembers, AddressSetPatch, AddressSetSummary, AddressSetVersion, NamedAddressSet, Page,
    PageQuery, PolicyFilter, PolicyQuery, Rollback,
};
use epochwall_policy::{AddressDelta, AddressSet, Id, Reference};
use epochwall_protocol::Revision;
use epochwall_protocol::content::DependencyId;
use epochwall_state::command::Command;
use epochwall_state::{AddressSetWrite, State, Versioned};

use super::collections::{delete_record, list_records, list_versions, read_version};
use crate::call::{Call, CallExtension, encode_json};
use crate::error::Result;
use crate::openapi::ChangeResponses;
use crate::parameters::{ExpectedVersion, PathId, WaitQuery};
use crate::responses::encode_with_items;
use crate::write::Completion;

/// Creates an address set or replaces its addresses.
#[utoipa::path(put, path = "/v1/address-sets/{id}", tag = "address-sets", params(PathId, WaitQuery, ExpectedVersion),
    request_body = AddressSetMembers, responses(ChangeResponses))]
pub async fn put_address_set(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_policy_access(&id)?;
    let AddressSetMembers { addresses } = call.parse_body().await?;
    write_set(&call, &id, AddressSetWrite::Put(addresses)).await
}

/// Removes and then adds addresses, atomically.
#[utoipa::path(patch, path = "/v1/address-sets/{id}", tag = "address-sets", params(PathId, WaitQuery, ExpectedVersion),
    request_body = AddressSetPatch, responses(ChangeResponses))]
pub async fn patch_address_set(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_policy_access(&id)?;
    let AddressSetPatch { add, remove } = call.parse_body().await?;
    write_set(&call, &id, AddressSetWrite::Patch(AddressDelta { removed: remove, added: add })).await
}

/// Deletes an address set that no rule names.
#[utoipa::path(
    delete,
    path = "/v1/address-sets/{id}",
    tag = "address-sets",
    params(PathId, WaitQuery, ExpectedVersion),
    responses(ChangeResponses)
)]
pub async fn delete_address_set(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    delete_record(&call, &id, Command::DeleteAddressSet { id: id.clone() }).await
}

/// Restores the addresses of an earlier version as a new version.
#[utoipa::path(post, path = "/v1/address-sets/{id}/rollback", tag = "address-sets",
    params(PathId, WaitQuery, ExpectedVersion), request_body = Rollback, responses(ChangeResponses))]
pub async fn roll_back_address_set(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_policy_access(&id)?;
    let Rollback { version } = call.parse_body().await?;
    write_set(&call, &id, AddressSetWrite::Rollback(Revision(version))).await
}

async fn write_set(call: &Call, id: &Id, write: AddressSetWrite) -> Result<Response> {
    call.await_completion(call.commit_write(id, write).await?, Completion::Acknowledged).await
}

/// Returns an address set with its addresses.
#[utoipa::path(get, path = "/v1/address-sets/{id}", tag = "address-sets", params(PathId, PolicyQuery),
    responses((status = 200, description = "The address set.", body = NamedAddressSet)))]
pub async fn get_address_set(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    let count_users =
        |state: &State| (count_referrers(state, &id), state.list_hosts(&DependencyId::Set(id.clone())).len());
    let (version, addresses, (policy_count, host_count)) = read_version(&call, &id, count_users).await?;
    let create_body = move |addresses| NamedAddressSet { id, version: version.0, policy_count, host_count, addresses };
    encode_with_items(call, version.0, addresses, create_body).await
}

/// Lists the retained versions of an address set, with author and time.
#[utoipa::path(get, path = "/v1/address-sets/{id}/history", tag = "address-sets", params(PathId),
    responses((status = 200, description = "The history.", body = AddressSetHistory)))]
pub async fn get_address_set_history(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    let (rows, rollback_versions) = list_versions::<AddressSet>(&call, &id).await?;
    let versions = rows.into_iter().map(|row| AddressSetVersion {
        version: row.version.0,
        author: row.author,
        unix_time_ms: row.unix_time_ms,
        address_count: row.item_count,
        added_address_count: row.added_count,
        removed_address_count: row.removed_count,
    });
    Ok(encode_json(&AddressSetHistory {
        versions: versions.collect(),
        rollback_versions: rollback_versions.map(|versions| versions.into_iter().map(u64::from).collect()),
    }))
}

/// Lists address sets in id order, without their addresses.
#[utoipa::path(get, path = "/v1/address-sets", tag = "address-sets", params(PolicyFilter, PageQuery),
    responses((status = 200, description = "One page.", body = Page<AddressSetSummary>)))]
pub async fn list_address_sets(Extension(call): CallExtension) -> Result<Response> {
    let summarize = |id, set: &Versioned<AddressSet>, policy_count| AddressSetSummary {
        id,
        version: set.get_version().0,
        address_count: set.content.len(),
        policy_count,
    };
    list_records(&call, |_, _| None, count_referrers, summarize).await
}

fn count_referrers(state: &State, id: &Id) -> usize {
    state.list_referrers(&Reference::Set(id.clone())).count()
}
