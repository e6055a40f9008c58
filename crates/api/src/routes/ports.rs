//! The state of a VM's ports. Only its host knows it, so the store keeps none and asks for each request.

use std::time::Duration;

use axum::Extension;
use axum::http::StatusCode;
use axum::response::Response;
use epochwall_client::types::{NicPort, PortState, Problem, VmPorts};
use epochwall_policy::Id;
use epochwall_protocol::messages::{GrantState, HostQuery};
use epochwall_state::command::Refusal;
use epochwall_state::{Host, Tables, Vm};
use tokio::time::{Instant, sleep, timeout_at};

use crate::call::{Call, CallExtension, encode_json};
use crate::error::{ApiError, Result};
use crate::host_queries::{QueryKind, RETRY_DELAYS, describe_failure};
use crate::parameters::PathId;

/// The question for the host that has a VM.
pub(super) struct PortQuery {
    pub host: Host,
    query: HostQuery,
}

impl PortQuery {
    /// Returns `None` if no host has the VM.
    pub fn new(tables: &Tables, id: &Id, vm: &Vm) -> Option<Self> {
        let grant = vm.get_placement().or(vm.find_grant(GrantState::Staged))?;
        let additional_nics = vm.spec.identity.additional_nics.iter().map(|(id, _)| id.clone()).collect();
        let query = HostQuery::Ports { vm: id.clone(), epoch: grant.epoch, additional_nics };
        Some(Self { host: tables.get_host(grant.host).clone(), query })
    }

    /// Asks again while the host lacks the epoch or its gate is closed, as it is just after a placement. The error says
    /// what the host does.
    pub async fn fetch_ports(&self, call: &Call, deadline: Instant) -> std::result::Result<Vec<NicPort>, String> {
        let mut retry_delays = RETRY_DELAYS.into_iter();
        loop {
            let query = call.api.host_queries.query_host::<Vec<NicPort>>(&self.host, &self.query);
            let result =
                timeout_at(deadline, query).await.unwrap_or_else(|_| Err(anyhow::anyhow!("no answer in time")));
            let nics = result.map_err(|error| describe_failure(&call.caller, &self.host, &error))?;
            let is_settled =
                nics.as_ref().is_some_and(|nics| nics.iter().all(|nic| nic.state != PortState::GateClosed));
            let has_time = |delay: &Duration| Instant::now() + 2 * *delay < deadline;
            match retry_delays.next().filter(|delay| !is_settled && has_time(delay)) {
                Some(delay) => sleep(delay).await,
                None => {
                    let nics = nics.ok_or("has not received the VM's epoch, and forwards nothing under it")?;
                    return Ok(nics.into_iter().map(|nic| hide_host_details(call, nic)).collect());
                }
            }
        }
    }
}

/// The faults name the host's interfaces, and the counters do not restart at a change of tenant.
fn hide_host_details(call: &Call, nic: NicPort) -> NicPort {
    match call.caller.get_tenant() {
        Some(_) => NicPort { faults: Vec::new(), receive_errors: None, transmit_errors: None, ..nic },
        None => nic,
    }
}

/// Returns whether each NIC's port passes frames now. 502 `host-unreachable` if the VM's host does not say.
#[utoipa::path(get, path = "/v1/vms/{id}/ports", tag = "vms", params(PathId),
    responses((status = 200, description = "The ports.", body = VmPorts),
        (status = 502, description = "The state is unknown.", body = Problem, content_type = "application/problem+json")))]
pub async fn get_vm_ports(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.api.host_queries.admit_caller(&call.caller, QueryKind::Ports)?;
    let query = call.read_state(|state| Ok(PortQuery::new(state, &id, call.caller.find_vm(state, &id)?))).await?;
    let query = query.ok_or_else(|| Refusal::NotPlaced(id.clone()))?;
    let nics = query.fetch_ports(&call, call.deadline).await.map_err(|cause| {
        let detail = format!("the state of the ports of VM {id} is unknown: host {} {cause}", query.host.id);
        ApiError::new(StatusCode::BAD_GATEWAY, "host-unreachable", detail)
    })?;
    Ok(encode_json(&VmPorts { host: query.host.id, nics }))
}
