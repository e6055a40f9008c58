//! A VM's counters, rule hits and recent drops, and the replay of captured frames against its rules.

use std::collections::HashSet;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use bytes::Bytes;
use epochwall_client::local::{DroppedPacket, FrameVerdict, PacketCounts, ReplayQuery, RuleHits, VmCounters};
use epochwall_datapath::{ConnectionTable, DropRecord, PacketCounters, read_capture};
use epochwall_policy::{Direction, Id, RuleSet};
use tokio::task::spawn_blocking;

use super::NodeState;
use super::problem::{LocalError, Result};
use crate::AgentNode;
use crate::rule_names::RuleIds;

type Policies = Vec<(Id, RuleSet)>;

impl AgentNode {
    /// Returns the VM's table, and the policies of its gate if that is open.
    fn copy_vm_state(&self, vm: &Id) -> Result<(Arc<ConnectionTable>, Policies)> {
        let core = self.core.lock();
        let table = core.tables.get(vm).ok_or_else(|| LocalError::describe_unknown_vm(vm))?;
        let gate = self.datapath.get_gate(vm.as_str());
        let mut listed_ids = HashSet::new();
        let policy_ids =
            gate.iter().flat_map(|gate| &gate.policies).map(|(id, _)| id).filter(|&id| listed_ids.insert(id));
        let policies = policy_ids.filter_map(|id| Some((id.clone(), core.agent.get_policy_rules(id)?)));
        Ok((table.clone(), policies.collect()))
    }
}

pub(super) async fn get_counters(State(node): NodeState, Path(vm): Path<Id>) -> Result<Json<VmCounters>> {
    let (table, policies) = node.copy_vm_state(&vm)?;
    let read_counters = move || {
        let counters = table.get_counters();
        let list_hits = |(policy, rules): &(Id, RuleSet)| {
            let hits = table.get_rule_hits(policy, rules).into_iter();
            hits.map(|(rule, hits)| RuleHits { policy: policy.clone(), rule, hits }).collect::<Vec<_>>()
        };
        VmCounters {
            ingress: convert_counters(counters.ingress),
            egress: convert_counters(counters.egress),
            connections: counters.connections,
            created_connections: counters.created_connections,
            evicted_connections: counters.evicted_connections,
            rules: policies.iter().flat_map(list_hits).collect(),
        }
    };
    Ok(Json(spawn_blocking(read_counters).await?))
}

pub(crate) fn convert_counters(PacketCounters { forwarded, dropped }: PacketCounters) -> PacketCounts {
    PacketCounts {
        forwarded,
        dropped: dropped.into_iter().map(|(reason, count)| (reason.to_string(), count)).collect(),
    }
}

pub(super) async fn list_drops(State(node): NodeState, Path(vm): Path<Id>) -> Result<Json<Vec<DroppedPacket>>> {
    let (table, policies) = node.copy_vm_state(&vm)?;
    Ok(Json(spawn_blocking(move || describe_drops(&table.get_drop_log(), &policies)).await?))
}

pub(crate) fn describe_drops(records: &[DropRecord], policies: &Policies) -> Vec<DroppedPacket> {
    let rule_ids = RuleIds::find(
        records.iter().filter_map(|record| record.policy.as_ref().zip(record.rule_fingerprint)),
        policies,
    );
    let describe_drop = |record: &DropRecord| DroppedPacket {
        rule: record
            .policy
            .as_ref()
            .zip(record.rule_fingerprint)
            .and_then(|(policy, key)| rule_ids.get_id(policy, key)),
        sequence: record.sequence,
        unix_time_ms: record.unix_time_ms,
        version: record.version,
        direction: record.direction,
        reason: record.reason.to_string(),
        header: record.header,
        policy: record.policy.clone(),
    };
    records.iter().map(describe_drop).collect()
}

pub(super) async fn replay_capture(
    State(node): NodeState,
    Path(vm): Path<Id>,
    Query(ReplayQuery { direction, nic }): Query<ReplayQuery>,
    capture: Bytes,
) -> Result<Json<Vec<FrameVerdict>>> {
    let refuse = |detail: String| LocalError::new(StatusCode::UNPROCESSABLE_ENTITY, detail);
    let gate = node.datapath.get_gate(vm.as_str());
    let gate = gate.ok_or_else(|| LocalError::new(StatusCode::NOT_FOUND, format!("VM {vm} has no open gate here")))?;
    let identity = gate.identity.find_nic(nic.as_ref().map(Id::as_str)).cloned();
    let identity = identity.ok_or_else(|| refuse(format!("`nic` is not one of the additional_nics of VM {vm}")))?;
    if direction.is_none() && identity.mac.is_none() {
        return Err(refuse(format!("VM {vm} has no mac by which to tell its own frames; give a direction")));
    }
    let replay_frames = move || {
        let frames = read_capture(&capture[..]).map_err(|error| refuse(error.to_string()))?;
        let own_macs = identity.mac.iter().chain(&identity.additional_macs);
        let is_from_vm = |frame: &Bytes| own_macs.clone().any(|mac| frame.get(6..12) == Some(&mac.0));
        let get_direction =
            |frame| direction.unwrap_or(if is_from_vm(frame) { Direction::Egress } else { Direction::Ingress });
        let directions: Vec<_> = frames.iter().map(get_direction).collect();
        let verdicts = node.datapath.replay_frames(vm, nic, directions.iter().copied().zip(frames).collect());
        let drop_reasons = verdicts.into_iter().map(|verdict| verdict.err().map(|reason| reason.to_string()));
        let verdicts = directions.into_iter().zip(drop_reasons);
        Ok(Json(verdicts.map(|(direction, drop_reason)| FrameVerdict { direction, drop_reason }).collect()))
    };
    spawn_blocking(replay_frames).await?
}
