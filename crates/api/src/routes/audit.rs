//! Reads the audit trail.

use axum::Extension;
use axum::response::Response;
use epochwall_client::types::{AuditPage, AuditQuery, AuditRecord};
use epochwall_policy::Id;
use epochwall_state::{AuditLog, AuditSequence};

use crate::audit::get_resource;
use crate::call::{CallExtension, encode_json};
use crate::error::Result;
use crate::parameters::{Paging, parse_query};

/// A page ends once this many records or resources have been examined, whether or not they match the filters.
const EXAMINED_ITEM_LIMIT: usize = 100_000;

/// Lists accepted writes in commit order. A tenant gets those of its own resources.
#[utoipa::path(get, path = "/v1/audit", tag = "audit", params(AuditQuery),
    responses((status = 200, description = "One page.", body = AuditPage)))]
pub async fn list_audit_records(Extension(call): CallExtension) -> Result<Response> {
    call.caller.require_operator_or_tenant()?;
    let mut query: AuditQuery = parse_query(call.get_query())?;
    query.tenant.iter().try_for_each(|tenant| call.caller.require_tenant_access(tenant))?;
    query.tenant = query.tenant.or_else(|| call.caller.get_tenant().cloned());
    let limit = Paging::parse(call.get_query())?.limit;
    let log = call.read_state(|state| Ok(state.audit.clone())).await?;
    call.run_blocking(move || Ok(encode_json(&collect_page(&log, &query, limit)))).await
}

fn collect_page(log: &AuditLog, query: &AuditQuery, limit: usize) -> AuditPage {
    let after = query.after.unwrap_or(0);
    let dropped_through = Some(log.get_dropped_through(query.tenant.as_ref())).filter(|&sequence| sequence > after);
    let dropped_through = dropped_through.max(log.find_skip_end(after));
    let mut page = AuditPage { items: Vec::new(), next: log.get_last_sequence(), has_more: false, dropped_through };
    let mut examined_count = 0;
    for (sequence, record) in log.list_records(query.tenant.as_ref(), after) {
        if page.items.len() == limit || examined_count >= EXAMINED_ITEM_LIMIT {
            return AuditPage { next: sequence - 1, has_more: true, ..page };
        }
        examined_count += list_collections(&record).iter().map(|(_, ids)| ids.len()).sum::<usize>().max(1);
        if query.author.as_ref().is_none_or(|author| *author == record.author)
            && query.since_unix_time_ms.is_none_or(|time| time <= record.unix_time_ms)
        {
            let record = describe_record(sequence, record);
            let is_written = |filter: &String| record.resources.iter().any(|resource| is_within(resource, filter));
            if query.resource.as_ref().is_none_or(is_written) {
                page.items.push(record);
            }
        }
    }
    page
}

/// Returns whether `resource` is `parent`, or an item of that collection.
fn is_within(resource: &str, parent: &str) -> bool {
    resource.strip_prefix(parent).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
}

/// Returns the name of each collection, with the ids that the record's entry wrote in it.
fn list_collections(
    epochwall_state::AuditRecord { resources, .. }: &epochwall_state::AuditRecord,
) -> [(&'static str, &[Id]); 3] {
    [("address-sets", &resources.address_sets), ("policies", &resources.policies), ("vms", &resources.vms)]
}

fn describe_record(sequence: AuditSequence, record: epochwall_state::AuditRecord) -> AuditRecord {
    let collections = list_collections(&record).into_iter();
    let mut resources: Vec<_> =
        collections.flat_map(|(name, ids)| ids.iter().map(move |id| format!("{name}/{id}"))).collect();
    if resources.is_empty() {
        resources.push(get_resource(&record.path).to_owned());
    }
    AuditRecord {
        sequence,
        revision: record.revision.0,
        unix_time_ms: record.unix_time_ms,
        author: record.author,
        user: record.user.0,
        tenant: record.tenant,
        method: record.method,
        path: record.path,
        resources,
        is_body_truncated: record.body_size_bytes > record.body.len() as u64,
        body: record.body,
    }
}
