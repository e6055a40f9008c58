//! What the routes of policies and of address sets share.

use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;

use axum::response::Response;
use epochwall_client::types::{PolicyFilter, PolicyQuery};
use epochwall_policy::Id;
use epochwall_protocol::Revision;
use epochwall_protocol::content::{DependencyId, Difference, get_policy_owner};
use epochwall_state::command::{Author, Refusal};
use epochwall_state::{Collection, HISTORY_LIMIT, State, Tables, TokenRole, Versioned};
use imbl::OrdSet;
use serde::Serialize;

use super::ROWS_PER_LOCK;
use crate::call::{Call, encode_json};
use crate::error::{ApiError, Result};
use crate::parameters::{Paging, parse_query};

/// One retained version.
pub struct VersionRow {
    pub version: Revision,
    pub author: Option<Id>,
    pub unix_time_ms: Option<u64>,
    pub item_count: usize,
    pub added_count: usize,
    pub removed_count: usize,
}

/// Returns the version that the query asks for, its content, and what `describe_use` reads from the same state. The
/// caller checks the access, at the latest in `describe_use`.
pub async fn read_version<C: Collection, T>(
    call: &Call,
    id: &Id,
    describe_use: impl FnOnce(&State) -> Result<T>,
) -> Result<(Revision, C, T)> {
    let query: PolicyQuery = parse_query(call.get_query())?;
    let (usage, record) = call.read_state(|state| Ok((describe_use(state)?, find_record::<C>(state, id)?))).await?;
    let (id, version) = (id.clone(), query.version.map_or(record.get_version(), Revision));
    if version == record.get_version() {
        return Ok((version, record.content.clone(), usage));
    }
    Ok((version, call.run_blocking(move || Ok(record.reconstruct(&id, version)?)).await?, usage))
}

/// Returns the newest version first, and the caller's [rollbacks](Tables::list_rollbacks).
pub async fn list_versions<C: Collection>(call: &Call, id: &Id) -> Result<(Vec<VersionRow>, Option<Vec<Revision>>)> {
    call.caller.require_policy_access(id)?;
    let list_rollbacks = |state: &State| state.list_rollbacks(&C::qualify_id(id.clone()), &call.caller.token.id);
    let (record, rollbacks) =
        call.read_state(|state| Ok((find_record::<C>(state, id)?, list_rollbacks(state)))).await?;
    let create_row = |version, author: Option<&Author>, item_count, (removed_count, added_count)| VersionRow {
        version,
        author: author.map(|author| author.name.clone()),
        unix_time_ms: author.map(|author| author.unix_time_ms),
        item_count,
        added_count,
        removed_count,
    };
    let (mut item_count, mut rows) = (record.content.count_items(), Vec::new());
    for entry in record.history.iter().rev() {
        let (removed_count, added_count) =
            entry.edit.as_ref().map_or((0, item_count), |edit| edit.delta.get_edit_counts());
        rows.push(create_row(entry.version, entry.author.as_ref(), item_count, (removed_count, added_count)));
        item_count = item_count + removed_count - added_count;
    }
    // The oldest edit still leads back to its base, whose own edit and author are no longer retained.
    if let Some(edit) = record.history[0].edit.as_ref().filter(|_| rows.len() < HISTORY_LIMIT) {
        rows.push(create_row(edit.base, None, item_count, (0, item_count)));
    }
    Ok((rows, rollbacks))
}

/// Answers with one page of the records that the caller reaches, or of those in the result of `select_ids`. The last argument of `summarize` is the result of
/// `count_in_job`, which may be slow, or else of `count_users`, which runs under the apply lock.
pub async fn list_records<C: Collection, T: Serialize + 'static>(
    call: &Call,
    select_ids: Option<fn(&Tables) -> &OrdSet<Id>>,
    count_in_job: fn(&Tables, &Id) -> Option<usize>,
    count_users: impl Fn(&State, &Id) -> usize,
    summarize: fn(&Tables, Id, &Versioned<C>, usize) -> T,
) -> Result<Response> {
    // A delegate could list each tenant's records in turn.
    let hides_operator_records = call.caller.token.role == TokenRole::Delegate && select_ids.is_none();
    if !hides_operator_records {
        call.caller.require_operator_or_tenant()?;
    }
    let PolicyFilter { tenant } = parse_query(call.get_query())?;
    tenant.iter().try_for_each(|tenant| call.caller.require_tenant_access(tenant))?;
    let prefix = tenant.as_ref().or(call.caller.get_tenant()).map_or_else(String::new, |tenant| format!("{tenant}."));
    let paging = Paging::parse(call.get_query())?;
    let tables = call.read_tables().await?;
    let collect_page = move || {
        let records: Box<dyn Iterator<Item = _>> = match select_ids {
            Some(select_ids) => {
                let ids = select_ids(&tables).range::<_, str>(paging.get_range());
                Box::new(ids.map(|id| (id, &C::get_table(&tables)[id])))
            }
            None => Box::new(list_by_prefix::<C>(&tables, &prefix, &paging.after)),
        };
        let records = records.filter(|(id, _)| !hides_operator_records || get_policy_owner(id).is_some());
        let rows = records.map(|(id, record)| (id.clone(), record.clone(), None));
        let mut page = paging.collect_page(rows, |(id, ..)| id.to_string());
        page.items.iter_mut().for_each(|(id, _, user_count)| *user_count = count_in_job(&tables, id));
        Ok((page, tables))
    };
    let (mut page, tables) = call.run_blocking(collect_page).await?;
    // A tenant's job may have a low priority, so it must not take the apply lock.
    for rows in page.items.chunks_mut(ROWS_PER_LOCK) {
        call.api.store.read_state(|state| {
            rows.iter_mut().for_each(|(id, _, user_count)| _ = user_count.get_or_insert_with(|| count_users(state, id)))
        });
        tokio::task::yield_now().await;
    }
    call.run_blocking(move || {
        let items = page
            .items
            .into_iter()
            .map(|(id, record, user_count)| summarize(&tables, id, &record, user_count.unwrap_or(0)));
        Ok(encode_json(&epochwall_client::types::Page { items: items.collect(), next: page.next }))
    })
    .await
}

/// Returns whether `revision` is a retained version of a record of `tenant`.
pub fn has_version<C: Collection>(tables: &Tables, tenant: &Id, revision: Revision) -> bool {
    let prefix = format!("{tenant}.");
    list_by_prefix::<C>(tables, &prefix, "")
        .flat_map(|(_, record)| &record.history)
        .any(|entry| entry.version == revision)
}

/// Returns the records whose id starts with `prefix` and is greater than `after`.
fn list_by_prefix<'a, C: Collection>(
    tables: &'a Tables,
    prefix: &'a str,
    after: &'a str,
) -> impl Iterator<Item = (&'a Id, &'a Arc<Versioned<C>>)> {
    let start = if after < prefix { Included(prefix) } else { Excluded(after) };
    C::get_table(tables).range::<_, str>((start, Unbounded)).take_while(move |(id, _)| id.as_str().starts_with(prefix))
}

fn find_record<C: Collection>(tables: &Tables, id: &Id) -> Result<Arc<Versioned<C>>> {
    C::get_table(tables).get(id).cloned().ok_or_else(|| {
        ApiError::from(match C::qualify_id(id.clone()) {
            DependencyId::Set(id) => Refusal::AddressSetNotFound(id),
            _ => Refusal::PolicyNotFound(id.clone()),
        })
    })
}
