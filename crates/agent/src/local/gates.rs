//! The state of the gates, and the hypervisor's release at a cutover. None of it needs the store.

use std::time::Duration;

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use az::SaturatingAs;
use epochwall_agent_core::{Agent, ReleaseError};
use epochwall_client::DEFAULT_TIMEOUT_MS;
use epochwall_client::local::{AgentStatus, GateStatus, GrantState, OpenQuery};
use epochwall_client::types::StagedEpoch;
use epochwall_policy::Id;
use epochwall_protocol::{Epoch, Time, messages};

use super::NodeState;
use super::problem::{LocalError, Result};
use crate::{AgentNode, Index};

/// How long a release waits for a target that is still receiving or indexing a change.
const TARGET_VERSION_TIMEOUT: Duration = Duration::from_millis(500);

impl AgentNode {
    pub(super) fn list_gates(&self, agent: &Agent<Index>, now: Time) -> impl Iterator<Item = GateStatus> {
        agent.list_vm_statuses(now).filter_map(|status| {
            let grant = match agent.get_grant_state(&status.vm)? {
                messages::GrantState::Staged => GrantState::Staged,
                messages::GrantState::Pending => GrantState::Pending,
                messages::GrantState::Active => GrantState::Active,
                messages::GrantState::Revoked => GrantState::Revoked,
            };
            let version =
                self.datapath.get_gate(status.vm.as_str()).filter(|_| status.is_open).map(|gate| gate.version);
            let (vm, epoch, is_ready, is_open) = (status.vm, status.epoch, status.is_ready, status.is_open);
            Some(GateStatus { vm, epoch: epoch.0, grant, is_ready, is_open, version })
        })
    }

    fn find_gate(&self, vm: &Id) -> Result<Json<GateStatus>> {
        let gate = self.read(|agent, now| self.list_gates(agent, now).find(|gate| gate.vm == *vm));
        gate.map(Json).ok_or_else(|| LocalError::describe_unknown_vm(vm))
    }
}

pub(super) async fn get_status(State(node): NodeState) -> Json<AgentStatus> {
    Json(node.read(|agent, now| AgentStatus {
        host: node.endpoint.get_identity().id,
        process_id: std::process::id(),
        session: agent.get_session_key().map(|key| key.id).map(u64::from),
        lease_remaining_ms: agent.get_lease_deadline().saturating_sub(now).as_millis().saturating_as::<u64>(),
        gates: node.list_gates(agent, now).collect(),
    }))
}

pub(super) async fn get_gate(State(node): NodeState, Path(vm): Path<Id>) -> Result<Json<GateStatus>> {
    node.find_gate(&vm)
}

pub(super) async fn wait_until_open(
    State(node): NodeState,
    Path(vm): Path<Id>,
    Query(OpenQuery { epoch, timeout_ms }): Query<OpenQuery>,
) -> Result<Json<GateStatus>> {
    let timeout = Duration::from_millis(timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS));
    let is_awaited = |gate: &GateStatus| gate.vm == vm && gate.is_open && gate.epoch >= epoch;
    let opening = node.wait_until(|agent, now| node.list_gates(agent, now).find(is_awaited));
    tokio::time::timeout(timeout, opening).await.map(Json).map_err(|_| {
        let detail = format!("the gate of VM {vm} did not open at epoch {epoch} or later within {timeout:?}");
        LocalError::new(StatusCode::GATEWAY_TIMEOUT, detail)
    })
}

pub(super) async fn release_vm(
    State(node): NodeState,
    Path(vm): Path<Id>,
    Json(StagedEpoch { epoch }): Json<StagedEpoch>,
) -> Result<Json<GateStatus>> {
    let deadline = tokio::time::Instant::now() + TARGET_VERSION_TIMEOUT;
    let is_behind = |error: Option<&ReleaseError>| matches!(error, Some(ReleaseError::TargetBehind { .. }));
    let release = loop {
        let release = node.update(|agent, now| agent.release_for_cutover(&vm, Epoch(epoch), now));
        if is_behind(release.as_ref().err()) {
            node.core.lock().transfers.get(&vm).into_iter().for_each(|transfer| transfer.announce_waiting_release());
        }
        let catch_up = node
            .wait_until(|agent, _| (!is_behind(agent.check_release(&vm, Epoch(epoch)).as_ref().err())).then_some(()));
        if !is_behind(release.as_ref().err()) || tokio::time::timeout_at(deadline, catch_up).await.is_err() {
            break release;
        }
    };
    release.map_err(|error| match error {
        ReleaseError::OutcomeUnknown { .. } => LocalError::describe_unknown_outcome(error),
        _ => LocalError::new(StatusCode::CONFLICT, error),
    })?;
    node.find_gate(&vm).or_else(|error| {
        let epoch = node.read(|agent, _| agent.find_completed_release(&vm, Epoch(epoch))).ok_or(error)?;
        Ok(Json(GateStatus {
            vm,
            epoch: epoch.0,
            grant: GrantState::Revoked,
            is_ready: false,
            is_open: false,
            version: None,
        }))
    })
}
