//! The state of a VM's ports. Only its host knows it, so the store keeps none and asks for each request.

use std::time::Duration;

use axum::Extension;
use axum::http::StatusCode;
use axum::response::Response;
use epochwall_client::types::{NicPort, PortState, Problem, VmPorts, VmTraffic};
use epochwall_policy::Id;
use epochwall_protocol::Epoch;
use epochwall_protocol::messages::{GrantState, HostQuery};
use epochwall_state::command::Refusal;
use epochwall_state::{Host, Tables, Vm};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout_at};

use crate::call::{Call, CallExtension, encode_json};
use crate::error::{ApiError, Result};
use crate::host_queries::{QueryKind, RETRY_DELAYS, describe_failure};
use crate::parameters::PathId;

/// The question for the host that has a VM.
pub(super) struct PortQuery {
    pub host: Host,
    pub epoch: Epoch,
    vm: Id,
    additional_nics: Vec<Id>,
    /// The staged grant beside the placement. The store does not learn of a release, after which that host has the VM.
    target: Option<(Host, Epoch)>,
    selection: std::result::Result<(), String>,
}

impl PortQuery {
    /// Returns `None` if no host has the VM.
    pub fn new(tables: &Tables, id: &Id, vm: &Vm) -> Option<Self> {
        let grants = vm.get_placement().into_iter().chain(vm.find_grant(GrantState::Staged));
        let mut grants = grants.map(|grant| (tables.get_host(grant.host).clone(), grant.epoch));
        let ((host, epoch), target) = (grants.next()?, grants.next());
        let additional_nics = vm.spec.identity.additional_nics.iter().map(|(id, _)| id.clone()).collect();
        Some(Self { host, epoch, vm: id.clone(), additional_nics, target, selection: Ok(()) })
    }

    /// Returns whether the store knows that no host of the VM forwards.
    pub fn has_no_session(&self) -> bool {
        self.selection.is_ok()
            && self.host.session.is_none()
            && self.target.iter().all(|(host, _)| host.session.is_none())
    }

    /// During a migration, selects the host whose gate is open, or the source if both are closed. The error says what
    /// `self.host`, which has not answered, does.
    pub async fn select_open_gate(&mut self, call: &Call, deadline: Instant) -> std::result::Result<(), String> {
        let Some(target) = self.target.take() else { return self.selection.clone() };
        let vm = &self.vm;
        let query_gate = async |(host, epoch): (Host, Epoch)| {
            let query = HostQuery::Traffic { vm: vm.clone(), epoch };
            let result = query_host::<VmTraffic>(call, &host, &query, deadline).await;
            (result.map(|traffic| traffic.is_some_and(|traffic| traffic.is_forwarding)), host, epoch)
        };
        let mut answers = FuturesUnordered::from_iter([(self.host.clone(), self.epoch), target].map(query_gate));
        while let Some((result, host, epoch)) = answers.next().await {
            if result != Ok(false) {
                (self.host, self.epoch, self.selection) = (host, epoch, result.map(drop));
                if self.selection.is_ok() {
                    break;
                }
            }
        }
        self.selection.clone()
    }

    /// Asks again while the host lacks the epoch or its gate is closed, as it is just after a placement. The error says
    /// what the host does.
    pub async fn fetch_ports(&mut self, call: &Call, deadline: Instant) -> std::result::Result<Vec<NicPort>, String> {
        self.select_open_gate(call, deadline).await?;
        let additional_nics = self.additional_nics.clone();
        let query = HostQuery::Ports { vm: self.vm.clone(), epoch: self.epoch, additional_nics };
        let mut retry_delays = RETRY_DELAYS.into_iter();
        loop {
            let nics = query_host::<Vec<NicPort>>(call, &self.host, &query, deadline).await?;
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

/// The error says what `host` does.
async fn query_host<T: DeserializeOwned>(
    call: &Call,
    host: &Host,
    query: &HostQuery,
    deadline: Instant,
) -> std::result::Result<Option<T>, String> {
    let result = timeout_at(deadline, call.api.host_queries.query_host(host, query)).await;
    let result = result.unwrap_or_else(|_| Err(anyhow::anyhow!("no answer in time")));
    result.map_err(|error| describe_failure(&call.caller, host, &error))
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
    let mut query = query.ok_or_else(|| Refusal::NotPlaced(id.clone()))?;
    let nics = query.fetch_ports(&call, call.deadline).await.map_err(|cause| {
        let detail = format!("the state of the ports of VM {id} is unknown: host {} {cause}", query.host.id);
        ApiError::new(StatusCode::BAD_GATEWAY, "host-unreachable", detail)
    })?;
    Ok(encode_json(&VmPorts { host: query.host.id, nics }))
}
