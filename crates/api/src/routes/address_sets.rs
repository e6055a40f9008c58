//! Address sets and their history.

use axum::Extension;
use axum::response::Response;
use epochwall_client::types::{
    AddressSetHistory, AddressSetMembers, AddressSetPatch, AddressSetSummary, AddressSetVersion, NamedAddressSet, Page,
    PageQuery, PolicyFilter, PolicyQuery, Rollback, SharingFilter,
};
use epochwall_policy::{AddressDelta, AddressSet, Id, Reference};
use epochwall_protocol::Revision;
use epochwall_protocol::content::get_policy_owner;
use epochwall_state::{AddressSetWrite, HostSet, Resource, State, Tables, Versioned};

use super::collections::{list_records, list_versions, read_version};
use crate::call::{Call, CallExtension, encode_json};
use crate::error::{ApiError, Result};
use crate::openapi::ChangeResponses;
use crate::parameters::{DeletionQuery, ExpectedVersion, HistoryQuery, PathId, WaitQuery, parse_query};
use crate::responses::encode_with_items;
use crate::source_revisions::SourceFields;
use crate::write::Completion;

/// Creates an address set or replaces its addresses.
#[utoipa::path(put, path = "/v1/address-sets/{id}", tag = "address-sets", params(PathId, WaitQuery, HistoryQuery, ExpectedVersion),
    request_body = AddressSetMembers, responses(ChangeResponses))]
pub async fn put_address_set(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_policy_access(&id)?;
    let AddressSetMembers { addresses, is_shared, source_revision } = call.parse_body().await?;
    call.set_source_revisions([(Resource::Set(id.clone()), SourceFields::Whole(source_revision))])?;
    write_set(&call, &id, AddressSetWrite::Put(addresses), is_shared).await
}

/// Removes and then adds addresses, atomically.
#[utoipa::path(patch, path = "/v1/address-sets/{id}", tag = "address-sets", params(PathId, WaitQuery, HistoryQuery, ExpectedVersion),
    request_body = AddressSetPatch, responses(ChangeResponses))]
pub async fn patch_address_set(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_policy_access(&id)?;
    let AddressSetPatch { add, remove, is_shared, source_revision: value, base_source_revision: base } =
        call.parse_body().await?;
    call.set_source_revisions([(Resource::Set(id.clone()), SourceFields::Patch { value, base })])?;
    write_set(&call, &id, AddressSetWrite::Patch(AddressDelta { removed: remove, added: add }), is_shared).await
}

/// Deletes an address set that no rule names.
#[utoipa::path(
    delete,
    path = "/v1/address-sets/{id}",
    tag = "address-sets",
    params(PathId, WaitQuery, HistoryQuery, DeletionQuery, ExpectedVersion),
    responses(ChangeResponses)
)]
pub async fn delete_address_set(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_policy_access(&id)?;
    call.write_deletion(Resource::Set(id)).await
}

/// Restores the addresses of an earlier version as a new version.
#[utoipa::path(post, path = "/v1/address-sets/{id}/rollback", tag = "address-sets",
    params(PathId, WaitQuery, ExpectedVersion), request_body = Rollback, responses(ChangeResponses))]
pub async fn roll_back_address_set(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_policy_access(&id)?;
    let Rollback { version } = call.parse_body().await?;
    write_set(&call, &id, AddressSetWrite::Rollback(Revision(version)), None).await
}

async fn write_set(call: &Call, id: &Id, write: AddressSetWrite, is_shared: Option<bool>) -> Result<Response> {
    let is_shared = match get_policy_owner(id) {
        Some(tenant) if is_shared == Some(true) => {
            let detail =
                format!("is_shared: {id} belongs to tenant {tenant}; only a set without a dot in its id can be shared");
            return Err(ApiError::invalid(detail));
        }
        Some(_) => None,
        None => is_shared,
    };
    call.await_completion(call.commit_write(id, write, is_shared).await?, Completion::Acknowledged).await
}

/// Returns an address set with its addresses.
#[utoipa::path(get, path = "/v1/address-sets/{id}", tag = "address-sets", params(PathId, PolicyQuery),
    responses((status = 200, description = "The address set.", body = NamedAddressSet)))]
pub async fn get_address_set(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_operator_or_tenant()?;
    let access = call.caller.require_policy_access(&id);
    let PolicyQuery { version } = parse_query(call.get_query())?;
    let describe_use = |state: &State| {
        // An earlier version may predate the sharing.
        let is_shared = state.shared_sets.contains(&id);
        let is_current =
            version.is_none_or(|version| state.address_sets.get(&id).is_some_and(|set| set.get_version().0 == version));
        if !is_shared || !is_current {
            access?;
        }
        let (mut policy_count, mut hosts) = (0, HostSet::default());
        for policy in list_referrers(&call, state, &id) {
            policy_count += 1;
            *hosts |= &**state.get_policy_hosts(policy.as_str());
        }
        let source_revision = state.get_source_revision(&Resource::Set(id.clone())).filter(|_| is_current);
        Ok((is_shared, policy_count, hosts.len(), source_revision))
    };
    let (version, addresses, (is_shared, policy_count, host_count, source_revision)) =
        read_version(&call, &id, describe_use).await?;
    let create_body = move |addresses| NamedAddressSet {
        id,
        version: version.0,
        is_shared,
        policy_count,
        host_count,
        source_revision,
        addresses,
    };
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
#[utoipa::path(get, path = "/v1/address-sets", tag = "address-sets", params(PolicyFilter, SharingFilter, PageQuery),
    responses((status = 200, description = "One page.", body = Page<AddressSetSummary>)))]
pub async fn list_address_sets(Extension(call): CallExtension) -> Result<Response> {
    let select_ids: Option<fn(&Tables) -> &_> = match parse_query::<SharingFilter>(call.get_query())?.is_shared {
        None => None,
        Some(true) if parse_query::<PolicyFilter>(call.get_query())?.tenant.is_none() => {
            Some(|tables| &tables.shared_sets)
        }
        Some(_) => return Err(ApiError::invalid("is_shared takes only true, and without tenant")),
    };
    let summarize = |tables: &Tables, id: Id, set: &Versioned<AddressSet>, policy_count| AddressSetSummary {
        is_shared: tables.shared_sets.contains(&id),
        source_revision: tables.get_source_revision(&Resource::Set(id.clone())),
        id,
        version: set.get_version().0,
        address_count: set.content.len(),
        policy_count,
    };
    list_records(&call, select_ids, |_, _| None, |state, id| list_referrers(&call, state, id).count(), summarize).await
}

/// A tenant learns nothing of the other users of a shared set.
fn list_referrers<'a>(call: &Call, state: &'a State, id: &Id) -> Box<dyn Iterator<Item = &'a Id> + 'a> {
    let reference = Reference::Set(id.clone());
    match call.caller.get_tenant().filter(|_| !call.caller.can_access_policy(id)) {
        Some(tenant) => Box::new(state.list_tenant_referrers(&reference, tenant)),
        None => Box::new(state.list_referrers(&reference)),
    }
}
