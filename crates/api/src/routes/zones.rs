//! Zones with witnesses of their own.

use axum::Extension;
use axum::http::StatusCode;
use axum::response::Response;
use epochwall_client::types::{Change, Zone, ZoneFence, ZoneState};
use epochwall_protocol::Time;
use epochwall_protocol::messages::SetStatus;
use epochwall_state::command::{Command, Refusal};
use epochwall_state::{State, ZoneBacklog, ZoneCommand};
use epochwall_store_core::leader::Leader;

use super::hosts::wait_for_fence;
use crate::call::CallExtension;
use crate::error::{ApiError, Result};
use crate::parameters::PathId;

/// Ends every session of an isolated zone after the maximum lease, so that no change or placement waits for the zone.
///
/// The caller asserts that a majority of the zone's witnesses is stopped. Otherwise its hosts may go on forwarding under old
/// rules, or beside the next hosts of their VMs. The witnesses may start again once the call has returned.
#[utoipa::path(post, path = "/v1/cluster/zones/{id}/fence", tag = "cluster", params(PathId), request_body = ZoneFence,
    responses((status = 200, description = "No host of the zone forwards under its old rules.", body = Change)))]
pub async fn fence_zone(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_operator()?;
    let ZoneFence { registration } = call.parse_body().await?;
    let (zone, store, idempotency) = (id.as_str(), &call.api.store, call.compute_idempotency().await?);
    let find_result = |state: &State| Ok(idempotency.and_then(|idempotency| state.find_repeated_result(idempotency)));
    if call.read_state(find_result).await?.is_none() {
        // A new leader takes every witness for unhealthy until its status has arrived.
        tokio::time::sleep(store.read_leader(|leader, _, now| leader.get_witness_wait(now))?).await;
        store.read_leader(|leader, state, now| check_fence(leader, state, zone, now))??;
    }
    let command = Command::Zone { zone: zone.to_owned(), command: ZoneCommand::Fence { registration } };
    let revision = call.commit(command).await?.revision;
    let has_ended = |state: &State| {
        !state.unacknowledged.contains_key(&revision)
            && !state.is_blocked(revision)
            && state.leases.list_zone_sets(zone).all(|set| set.status != SetStatus::Stopped)
    };
    wait_for_fence(&call, has_ended, &format!("the leases of zone {zone} have not yet expired")).await
}

fn check_fence(leader: &Leader, state: &State, zone: &str, now: Time) -> Result<()> {
    let ids = state.leases.list_zone_witnesses(zone);
    if ids.is_empty() {
        return Err(Refusal::ZoneNotFound(zone.to_owned()).into());
    }
    let witnesses = leader.list_witnesses(state, now);
    let is_healthy = |id: &&_| witnesses.iter().any(|witness| witness.is_healthy && witness.member.id == **id);
    let healthy_count = ids.iter().filter(is_healthy).count();
    if healthy_count > ids.len() / 2 {
        let detail = format!("{healthy_count} of the {} witnesses of zone {zone} are running", ids.len());
        return Err(ApiError::new(StatusCode::CONFLICT, "witnesses-live", detail));
    }
    if state.find_zone_backlog(zone).is_none() && leader.get_suspension().is_none() {
        let detail = format!(
            "zone {zone} is not isolated, so a fence would interrupt its traffic; if only its witnesses are stopped, run \
             `epochwall cluster fence-witnesses` with their set"
        );
        return Err(ApiError::new(StatusCode::CONFLICT, "zone-connected", detail));
    }
    Ok(())
}

pub fn describe_zones(state: &State) -> Vec<Zone> {
    let describe_zone = |zone: &str| {
        let backlog = state.find_zone_backlog(zone);
        Zone {
            id: zone.to_owned(),
            state: match backlog.map(ZoneBacklog::is_isolated) {
                None => ZoneState::Connected,
                Some(true) => ZoneState::Isolated,
                Some(false) => ZoneState::Rejoining,
            },
            host_count: state.count_zone_hosts(zone),
            blocked_change_count: backlog.map_or(0, |backlog| backlog.change_count),
            is_blocking_all_changes: backlog.is_some_and(ZoneBacklog::has_overflowed),
            witnesses: state.leases.list_zone_witnesses(zone),
            registration: state.leases.compute_zone_registration(zone),
        }
    };
    state.leases.list_zones().into_iter().map(describe_zone).collect()
}
