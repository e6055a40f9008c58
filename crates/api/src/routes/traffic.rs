//! A VM's counters and recent drops, from its host.

use axum::Extension;
use axum::http::StatusCode;
use axum::response::Response;
use epochwall_client::types::VmTraffic;
use epochwall_protocol::Revision;
use epochwall_protocol::messages::HostQuery;
use epochwall_state::State;
use epochwall_state::command::Refusal;
use tokio::time::{sleep, timeout_at};

use super::ports::PortQuery;
use crate::call::{CallExtension, encode_json};
use crate::error::{ApiError, Result};
use crate::host_queries::{QueryKind, RETRY_DELAYS, describe_failure};
use crate::parameters::PathId;

/// Returns a VM's packet counters and a sample of its recent drops. 502 `host-unreachable` if its host does not answer.
#[utoipa::path(get, path = "/v1/vms/{id}/drops", tag = "vms", params(PathId),
    responses((status = 200, description = "The counters and drops.", body = VmTraffic),
        (status = 502, description = "The VM's host does not answer.", body = epochwall_client::types::Problem,
            content_type = "application/problem+json")))]
pub async fn get_vm_drops(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_operator_or_tenant()?;
    let queries = &call.api.host_queries;
    queries.admit_caller(&call.caller, QueryKind::Traffic)?;
    let find_host = |state: &State| {
        let vm = call.caller.find_vm(state, &id)?;
        let port_query = PortQuery::new(state, &id, vm).ok_or_else(|| Refusal::NotPlaced(id.clone()))?;
        // A host that has not applied a change of tenant has the previous tenant's figures.
        let first_version =
            call.caller.get_tenant().and(state.tenant_changes.get(&id)).copied().unwrap_or(Revision::ZERO);
        Ok((first_version, port_query))
    };
    let mut retry_delays = RETRY_DELAYS.into_iter();
    loop {
        let (first_version, mut port_query) = call.read_state(find_host).await?;
        let selection = port_query.select_open_gate(&call, call.deadline).await;
        let (host, epoch) = (port_query.host.clone(), port_query.epoch);
        let describe_unknown_drops = |cause: String| {
            let detail = format!("the drops of VM {id} are kept on host {}, which {cause}", host.id);
            ApiError::new(StatusCode::BAD_GATEWAY, "host-unreachable", detail)
        };
        selection.map_err(describe_unknown_drops)?;
        let query = match call.caller.get_tenant().filter(|_| first_version > Revision::ZERO) {
            Some(tenant) => HostQuery::TenantTraffic { vm: id.clone(), epoch, tenant: tenant.clone() },
            None => HostQuery::Traffic { vm: id.clone(), epoch },
        };
        let result = timeout_at(call.deadline, queries.query_host::<VmTraffic>(&host, &query)).await;
        let cause = match result.unwrap_or_else(|_| Err(anyhow::anyhow!("no answer within timeout_ms"))) {
            Ok(Some(mut traffic)) => {
                traffic.ports = port_query.fetch_ports(&call, call.deadline).await.ok();
                traffic.is_forwarding &=
                    traffic.ports.as_ref().is_none_or(|ports| ports.iter().any(|port| port.state.passes_frames()));
                // The VM may have left the caller's tenant while its host answered.
                call.read_local_state(|state| call.caller.find_vm(state, &id).map(drop))?;
                traffic.drops.retain(|drop| drop.version >= first_version.0);
                // As in an explanation, a tenant learns which of the operator's policies decides, but not its rules.
                let drops = traffic.drops.iter_mut();
                drops
                    .filter(|drop| !drop.policy.as_ref().is_some_and(|policy| call.caller.can_access_policy(policy)))
                    .for_each(|drop| drop.rule = None);
                return call
                    .run_blocking(move || Ok(encode_json(&VmTraffic { host: host.id.clone(), ..traffic })))
                    .await;
            }
            Ok(None) => match retry_delays.next() {
                Some(delay) => {
                    sleep(delay).await;
                    continue;
                }
                None if first_version > Revision::ZERO => {
                    format!("has not received epoch {epoch}, or the VM's change of tenant")
                }
                None => format!("has not received epoch {epoch}, and forwards nothing under it"),
            },
            Err(error) => describe_failure(&call.caller, &host, &error),
        };
        return Err(describe_unknown_drops(cause));
    }
}
