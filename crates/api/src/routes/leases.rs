//! The lease duration and the witness sets.

use std::time::Duration;

use axum::Extension;
use axum::extract::Path;
use axum::extract::rejection::PathRejection;
use axum::http::StatusCode;
use axum::response::Response;
use az::SaturatingAs;
use epochwall_client::types::{
    Change, LeaseDuration, LeaseSettings, Witness, WitnessFence, WitnessSet, WitnessSetKind, WitnessSetState,
};
use epochwall_clock::read_authority_clock;
use epochwall_lease::{LeaseCommand, MIN_LEASE, WitnessHealth, WitnessRefusal};
use epochwall_protocol::Revision;
use epochwall_protocol::messages::{Member, SetId, SetKind, SetStatus};
use epochwall_state::State;
use epochwall_state::command::Command;
use epochwall_store_core::leader::find_open_slots_id;

use super::access::commit_setting;
use super::hosts::wait_for_fence;
use super::witness_slots::{check_registration, describe_slots};
use crate::call::CallExtension;
use crate::error::{ApiError, Result};

/// Changes the lease duration. Each host gets it at its next renewal.
#[utoipa::path(put, path = "/v1/cluster/lease", tag = "cluster", request_body = LeaseDuration,
    responses((status = 200, description = "The duration is committed.", body = Change)))]
pub async fn set_lease(Extension(call): CallExtension) -> Result<Response> {
    call.caller.require_operator()?;
    let LeaseDuration { duration_ms } = call.parse_body().await?;
    let lease = Duration::from_millis(duration_ms);
    let max_lease = call.read_state(|state| Ok(state.leases.get_max_lease())).await?;
    if !(MIN_LEASE..=max_lease).contains(&lease) {
        let [minimum, maximum] = [MIN_LEASE, max_lease].map(|lease| lease.as_millis());
        return Err(ApiError::invalid(format!(
            "duration_ms is {duration_ms}; use {minimum} to {maximum}, the maximum that `store init --max-lease-ms` sets"
        )));
    }
    commit_setting(&call, Command::Lease(LeaseCommand::SetLease(lease))).await
}

/// Drops a witness set after its longest lease, without its members' confirmation.
///
/// The caller asserts that a majority of the set is stopped, and stays stopped until the call returns. Otherwise a host
/// may go on forwarding under old rules. For a history's id or the `unlisted` set, the assertion is that every old store
/// node is stopped and stays stopped, and that every witness has been stopped since.
///
/// For the set that a recovery without fixed slots names, the caller also asserts that no other image of a voter's disk
/// will ever run. Lost entries in such an image can fix other slots than this log does.
///
/// For the set that a stopped restore names, the caller also asserts that no newer
/// restore has replaced this one, which then begins again under a later id.
#[utoipa::path(post, path = "/v1/cluster/witness-sets/{id}/fence", tag = "cluster", params(("id" = u64, Path)),
    request_body = Option<WitnessFence>,
    responses((status = 200, description = "Nothing waits for the set any more.", body = Change)))]
pub async fn fence_witness_set(
    Extension(call): CallExtension,
    id: std::result::Result<Path<SetId>, PathRejection>,
) -> Result<Response> {
    call.caller.require_operator()?;
    let Path(id) = id.map_err(ApiError::invalid)?;
    let has_body = !matches!(call.body.trim_ascii(), b"" | b"null");
    let WitnessFence { registration, are_old_images_destroyed } =
        if has_body { call.parse_body().await? } else { WitnessFence::default() };
    let idempotency = call.compute_idempotency().await?;
    let find_result = |state: &State| Ok(idempotency.and_then(|idempotency| state.find_repeated_result(idempotency)));
    let is_repeat = matches!(call.read_state(find_result).await?, Some(Ok(_)));
    if !are_old_images_destroyed && call.read_local_state(|state| Ok(find_open_slots_id(state)))? == Some(id) {
        return Err(ApiError::invalid(
            "are_old_images_destroyed is false; destroy every other image of a voter's disk, and pass \
             --confirm-images-destroyed",
        ));
    }
    let store = &call.api.store;
    let restarted_history = call.read_local_state(|state| Ok(state.find_attestable_history()))?;
    if let Some(history) = restarted_history.filter(|&history| epochwall_lease::get_unlisted_set_id(history) == id) {
        // That entry attests the new history's unlisted set, so the rest is a repeat.
        call.commit(Command::RestartHistory { history }).await?;
    }
    // A new leader takes every witness for unhealthy until its status has arrived.
    tokio::time::sleep(store.read_leader(|leader, _, now| leader.get_witness_wait(now))?).await;
    let (settings, is_attestable, history) = store.read_leader(|leader, state, now| {
        (
            describe_leases(state, &leader.list_witnesses(state, now), &[]),
            leader.is_attestable(state, id),
            state.history,
        )
    })?;
    // The attestation for absent hosts says that no unlisted set runs.
    let is_attested =
        |set: &WitnessSet| set.id == id.0 || id == Revision(history) && set.kind == WitnessSetKind::Unlisted;
    let listed_set = settings.witness_sets.into_iter().find(is_attested);
    match &listed_set {
        Some(set) => {
            let healthy_count = set.members.iter().filter(|member| member.is_healthy).count();
            if set.state != WitnessSetState::Stopped && healthy_count > set.members.len() / 2 {
                let member_count = set.members.len();
                let detail = format!("{healthy_count} of the {member_count} members of witness set {id} are running");
                return Err(ApiError::new(StatusCode::CONFLICT, "witnesses-live", detail));
            }
            if let Some((named, current)) = registration.zip(set.registration.as_ref())
                && !is_repeat
                && set.id == id.0
            {
                check_registration(&named, current)?;
            }
            call.commit(Command::Lease(LeaseCommand::AttestStopped { set: Revision(set.id) })).await.map(drop)?;
        }
        None if is_attestable => call.record_request().await?,
        // An earlier attempt has dropped the set.
        None if is_repeat => {}
        None => {
            return Err(ApiError::not_found(format!("witness set {id} does not exist, or has already been dropped")));
        }
    }
    let lease_end = store.attest_unlisted_set(id).map_err(|error| ApiError::from(error).with_unknown_state())?;
    // An unlisted set has no entry of its own in the state.
    let has_ended = |state: &State| match lease_end {
        Some(end) => read_authority_clock() >= end,
        None => state.leases.list_sets().iter().all(|set| set.id != id),
    };
    wait_for_fence(&call, has_ended, &format!("the leases of witness set {id} have not yet expired")).await
}

/// `health` and `refusals` are empty on a node that does not lead.
pub fn describe_leases(
    state: &State,
    health: &[WitnessHealth],
    refusals: &[(Member, WitnessRefusal)],
) -> LeaseSettings {
    let describe_member = |member: &Member| Witness {
        id: member.id.clone(),
        address: member.address.clone(),
        failure_domain: member.failure_domain.clone(),
        is_healthy: health.iter().any(|witness| {
            witness.is_healthy
                && witness.member.id == member.id
                && witness.member.address == state.leases.resolve_member(member).address
        }),
    };
    let describe_set = |set: &epochwall_protocol::messages::WitnessSet| WitnessSet {
        id: set.id.0,
        kind: match set.kind {
            SetKind::Dedicated => WitnessSetKind::Dedicated,
            SetKind::Store => WitnessSetKind::Store,
            SetKind::Inherited => WitnessSetKind::Relay,
            SetKind::Unlisted => WitnessSetKind::Unlisted,
        },
        state: match set.status {
            SetStatus::Current => WitnessSetState::Current,
            SetStatus::Replaced { .. } => WitnessSetState::Replaced,
            SetStatus::OtherHistory => WitnessSetState::BeforeRestore,
            SetStatus::Stopped => WitnessSetState::Stopped,
        },
        members: set.members.iter().map(describe_member).collect(),
        registration: Some(state.leases.compute_registration_digest(set.members.iter().map(|member| &member.id))),
    };
    let mut probation_hosts: Vec<_> =
        state.leases.list_probation_hosts().map(|host| state.get_host(host).id.clone()).collect();
    probation_hosts.sort();
    let view = state.leases.get_witness_view();
    let first_sets = view.sets.iter().take_while(|set| set.kind == view.sets[0].kind);
    LeaseSettings {
        duration_ms: state.leases.get_lease().as_millis().saturating_as::<u64>(),
        max_duration_ms: state.leases.get_max_lease().as_millis().saturating_as::<u64>(),
        witnesses: first_sets.flat_map(|set| &set.members).map(|member| member.id.clone()).collect(),
        witness_sets: state.leases.list_sets().iter().map(describe_set).collect(),
        witness_slots: describe_slots(state, refusals),
        probation_hosts,
    }
}
