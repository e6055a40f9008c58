//! A VM's connections and rule hits, from its open gate.

use axum::Extension;
use axum::http::StatusCode;
use axum::response::Response;
use az::Az;
use epochwall_client::types::{ConnectionPage, PageQuery, Problem, RuleHitPage};
use epochwall_policy::Id;
use epochwall_protocol::Revision;
use epochwall_protocol::feature_level::LEVEL_4;
use epochwall_protocol::messages::{GateSelector, HostQuery, StaleCursor};
use epochwall_state::command::Refusal;
use epochwall_state::{Host, Tables, Vm};
use serde::de::DeserializeOwned;
use tokio::time::{sleep, timeout_at};

use crate::access::Caller;
use crate::call::{Call, CallExtension, encode_json};
use crate::error::{ApiError, Result};
use crate::host_queries::{QueryKind, RETRY_DELAYS, describe_failure};
use crate::parameters::{Paging, PathId};

pub(super) const NO_OPEN_GATE: &str = "has no lease, or no open gate at the VM's current epoch and version";

/// Returns the host on which `vm` is placed, and what selects its gate at `min_version` or later.
pub(super) fn select_gate<'a>(
    tables: &'a Tables,
    (id, vm): (&Id, &Vm),
    min_version: Revision,
    caller: &Caller,
) -> Option<(&'a Host, GateSelector)> {
    let (grant, tenant, is_for_tenant) = (vm.get_placement()?, vm.spec.tenant.clone(), caller.get_tenant().is_some());
    Some((
        tables.get_host(grant.host),
        GateSelector { vm: id.clone(), epoch: grant.epoch, tenant, min_version, is_for_tenant },
    ))
}

/// Says why `host` cannot answer, if the store knows that.
pub(super) fn check_host(host: &Host) -> std::result::Result<(), String> {
    match host.session {
        None => Err("has no session".to_owned()),
        Some(_) if host.get_feature_level() < LEVEL_4 => Err("runs release 0.3, which cannot say".to_owned()),
        Some(_) => Ok(()),
    }
}

/// Returns the host's id and its answer. It follows a VM that moves meanwhile. `subject` names the answer in an error.
async fn query_gate<T: DeserializeOwned>(
    call: &Call,
    id: &Id,
    subject: &str,
    create_query: impl Fn(GateSelector) -> HostQuery,
) -> Result<(Id, T)> {
    call.caller.require_operator_or_tenant()?;
    let queries = &call.api.host_queries;
    queries.admit_caller(&call.caller, QueryKind::LiveState)?;
    let mut retry_delays = RETRY_DELAYS.into_iter();
    loop {
        let find_gate = |state: &epochwall_state::State| {
            // The VM may have been this tenant's before, in the same epoch.
            let min_version = state.tenant_changes.get(id).copied().unwrap_or(Revision::ZERO);
            let gate = select_gate(state, (id, call.caller.find_vm(state, id)?), min_version, &call.caller);
            Ok(gate.map(|(host, selector)| (host.clone(), selector)).ok_or_else(|| Refusal::NotPlaced(id.clone()))?)
        };
        let (host, selector) = call.read_state(find_gate).await?;
        let fetch_answer = async {
            check_host(&host)?;
            let result = timeout_at(call.deadline, queries.query_host(&host, &create_query(selector))).await;
            let result = result.unwrap_or_else(|_| Err(anyhow::anyhow!("no answer within timeout_ms")));
            result.map_err(|error| describe_failure(&call.caller, &host, &error))
        };
        let cause = match (fetch_answer.await, retry_delays.next()) {
            (Ok(Some(answer)), _) => return Ok((host.id, answer)),
            (Ok(None), Some(delay)) => {
                sleep(delay).await;
                continue;
            }
            (Ok(None), None) => NO_OPEN_GATE.to_owned(),
            (Err(cause), _) => cause,
        };
        let detail = format!("the {subject} of VM {id} are unknown: host {} {cause}", host.id);
        return Err(ApiError::new(StatusCode::BAD_GATEWAY, "host-unreachable", detail));
    }
}

fn parse_cursor<T>(after: &str, parse: impl FnOnce(&str) -> Option<T>) -> Result<Option<T>> {
    let create_error = || ApiError::invalid(format!("after {after:.80?}: use the `next` value of the previous page"));
    (!after.is_empty()).then(|| parse(after).ok_or_else(create_error)).transpose()
}

/// Lists a VM's tracked connections, with their verdicts. 502 `host-unreachable` if they are unknown.
#[utoipa::path(get, path = "/v1/vms/{id}/connections", tag = "vms", params(PathId, PageQuery),
    responses((status = 200, description = "One page.", body = ConnectionPage),
        (status = 502, description = "The connections are unknown.", body = Problem, content_type = "application/problem+json")))]
pub async fn list_vm_connections(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    let Paging { after, limit } = Paging::parse(call.get_query())?;
    let cursor = parse_cursor(&after, epochwall_protocol::messages::ConnectionCursor::parse)?;
    let create_query = |gate| HostQuery::Connections { gate, cursor, limit: limit.az() };
    let (host, page) =
        query_gate::<std::result::Result<ConnectionPage, StaleCursor>>(&call, &id, "connections", create_query).await?;
    let page = page.map_err(|StaleCursor| {
        let detail = format!("VM {id} has moved, or its agent has restarted, since the first page; start again");
        ApiError::new(StatusCode::CONFLICT, "stale-cursor", detail)
    })?;
    call.run_blocking(move || Ok(encode_json(&ConnectionPage { host, ..page }))).await
}

/// Lists the rules that have decided a VM's packets on its present host. A tenant gets only those of its own policies.
#[utoipa::path(get, path = "/v1/vms/{id}/rule-hits", tag = "vms", params(PathId, PageQuery),
    responses((status = 200, description = "One page.", body = RuleHitPage),
        (status = 502, description = "The hits are unknown.", body = Problem, content_type = "application/problem+json")))]
pub async fn list_vm_rule_hits(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    let Paging { after, limit } = Paging::parse(call.get_query())?;
    let parse_rule =
        |text: &str| text.split_once('/').and_then(|(policy, rule)| policy.parse().ok().zip(rule.parse().ok()));
    let after = parse_cursor(&after, parse_rule)?;
    let create_query = |gate| HostQuery::RuleHits { gate, after: after.clone(), limit: limit.az() };
    let (host, page) = query_gate::<RuleHitPage>(&call, &id, "rule hits", create_query).await?;
    call.run_blocking(move || Ok(encode_json(&RuleHitPage { host, ..page }))).await
}
